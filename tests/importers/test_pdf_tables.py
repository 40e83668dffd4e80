"""A PDF's table is read as its cells were, however close they are, and prose stays prose."""

import io

import pypdf
import pytest
from reportlab import platypus

from fedanswer.member.disclosure import disclose_document
from tests.importers.writers import draw_pdf, serialize

HEADER = ["Name", "Account", "Passport", "PIN", "Amount"]
ROWS = [
    ["Lena Marchetti", "5501288170", "K4820917", "7316", "500.00"],
    ["Devon Pike", "77310045", "K4820918", "7317", "20.00"],
]
GROUPED_ROW = ["Lena Marchetti", "5501288170", "K4820917", "Italy"]
ALL = (0, 0), (-1, -1)
STYLES = {
    "no rules": [],
    "grid": [("GRID", *ALL, 0.5, "black")],
    "light grid": [("GRID", *ALL, 0.5, "#dddddd")],
    "inner rules": [("INNERGRID", *ALL, 0.5, "black")],
    "lines": [("LINEBELOW", *ALL, 0.5, "gray")],
    "centered": [("ALIGN", *ALL, "CENTER")],
    "centered header": [("ALIGN", (0, 0), (-1, 0), "CENTER")],
    "right-aligned": [("ALIGN", *ALL, "RIGHT")],
    "dark header": [
        ("GRID", *ALL, 0.5, "black"),
        ("BACKGROUND", (0, 0), (-1, 0), "black"),
        ("TEXTCOLOR", (0, 0), (-1, 0), "white"),
    ],
}


def write_table(rows, style):
    """Its columns are a space apart."""
    paddings = [(f"{side}PADDING", *ALL, 1.5) for side in ("LEFT", "RIGHT")]
    table = platypus.Table(rows, style=[*paddings, *style])
    platypus.SimpleDocTemplate(buffer := io.BytesIO()).build([table])
    return buffer.getvalue()


def format_row(row):
    return (
        "; ".join(f"{name}: {cell}" for name, cell in zip(HEADER, row, strict=True) if cell) + "."
    )


@pytest.mark.parametrize("name", STYLES)
@pytest.mark.parametrize(
    "rows",
    [ROWS[:1], ROWS, [*ROWS, ["Bo Li", "77310046", "", "7318", ""]], ROWS * 30],
    ids=["one row", "two rows", "empty cells", "two pages"],
)
def test_close_columns_keep_their_headings(read_file, name, rows):
    rows = [[row[0], f"{row[1]}{index:02}", *row[2:]] for index, row in enumerate(rows)]
    [document], rejections = read_file("a.pdf", write_table([HEADER, *rows], STYLES[name]))
    assert (document.text.split("\n\n"), rejections) == (list(map(format_row, rows)), [])


@pytest.mark.parametrize("name", ["no rules", "grid"])
def test_headings_hold_below_a_section_row(read_file, name):
    rows = [HEADER, ROWS[0], ["Other parties to the wires"], ROWS[1]]
    style = [*STYLES[name], ("SPAN", (0, 2), (-1, 2))]
    [document], _ = read_file("a.pdf", write_table(rows, style))
    assert document.text.split("\n\n") == [format_row(ROWS[0]), rows[2][0], format_row(ROWS[1])]


@pytest.mark.parametrize("name", ["no rules", "grid"])
@pytest.mark.parametrize(
    ("header", "spans"),
    [
        ([["Name", "Account", "Passport", ""], ["", "", "Number", "Country"]], [0, 1]),
        ([["", "", "Passport", ""], ["Name", "Account", "Number", "Country"]], []),
    ],
)
def test_group_heading_labels_its_columns(read_file, name, header, spans):
    style = [*STYLES[name], ("SPAN", (2, 0), (3, 0)), ("VALIGN", *ALL, "MIDDLE")]
    style += [("SPAN", (column, 0), (column, 1)) for column in spans]
    [document], _ = read_file("a.pdf", write_table([*header, GROUPED_ROW], style))
    assert "Account: 5501288170; Passport Number: K4820917;" in document.text
    assert "4820917" not in disclose_document(document).text


@pytest.mark.parametrize("angle", [90, 180, 270])
def test_rules_of_a_rotated_table_are_read(read_file, angle):
    rows = [HEADER, ["Lena\nMarchetti", *ROWS[0][1:]], ["Suspects"], ROWS[1]]
    content = write_table(rows, [*STYLES["grid"], ("SPAN", (0, 2), (-1, 2))])
    (page := (writer := pypdf.PdfWriter(io.BytesIO(content))).pages[0]).rotate(angle)
    page.transfer_rotation_to_content()
    [document], _ = read_file("a.pdf", serialize(writer.write))
    assert document.text.split("\n\n") == [format_row(ROWS[0]), "Suspects", format_row(ROWS[1])]


@pytest.mark.parametrize("title", ["Customer details", "Accounts", "Case file"])
@pytest.mark.parametrize("empty_index", [2, 3, 4])
def test_title_is_no_part_of_the_header_above_an_incomplete_row(read_file, title, empty_index):
    rows = [[cell * (index != empty_index) for index, cell in enumerate(ROWS[0])], ROWS[1]]
    items = [
        (72 + 100 * x, 700 - 20 * y, cell)
        for y, row in enumerate([[title], HEADER, *rows])
        for x, cell in enumerate(row)
    ]
    [document], _ = read_file("a.pdf", draw_pdf(items))
    assert document.text.endswith("\n\n".join(map(format_row, rows)))


@pytest.mark.parametrize(
    ("paragraph", "expected"),
    [
        ("Attorney work product", True),
        ("PRIVILEGED AND CONFIDENTIAL", True),
        ("Restricted", False),
        ("Account restricted", False),
        ("Not privileged", False),
    ],
)
def test_legend_among_the_paragraphs_of_a_cell_marks_its_file(read_file, paragraph, expected):
    paragraphs = [paragraph, "The branch reviewed three wires."]
    rows = [["Date", "Notes"], ["5 May", "\n\n".join(paragraphs)], ["6 May", "Closed."]]
    markup = f"<table><tr><th>Date<th>Notes<tr><td>5 May<td><p>{'<p>'.join(paragraphs)}"
    for name, content in (("a.pdf", write_table(rows, STYLES["grid"])), ("a.html", markup)):
        assert read_file(name, content)[0][0].is_restricted == expected


def test_paragraphs_of_a_ruled_cell_are_withheld_apart(read_file):
    notes = "Wire to account 5501288170\n\nA SAR was filed on the customer"
    content = write_table([["Date", "Notes"], ["2026-01-05", notes]], STYLES["grid"])
    shown = disclose_document(read_file("a.pdf", content)[0][0]).text
    assert ("5501288170" in shown, "SAR" in shown) == (True, False)


INCOMPLETE_ROWS = [[*ROWS[0][:2], "", *ROWS[0][3:]], [ROWS[1][0], "", ROWS[1][2], "", ""]]


@pytest.mark.parametrize("rows", [ROWS, INCOMPLETE_ROWS])
def test_rows_between_vertical_rules_stay_apart(read_file, rows):
    style = [("BOX", *ALL, 0.5, "black"), ("LINEAFTER", *ALL, 0.5, "black")]
    style.append(("LINEBELOW", (0, 0), (-1, 0), 0.5, "black"))
    [document], _ = read_file("a.pdf", write_table([HEADER, *rows], style))
    assert document.text.split("\n\n") == list(map(format_row, rows))


@pytest.mark.parametrize("cells", [((0, 0), (-1, 0)), ((0, 1), (-1, -1))], ids=["header", "body"])
@pytest.mark.parametrize("rows", [ROWS, INCOMPLETE_ROWS])
def test_header_labels_rows_that_are_ruled_otherwise(read_file, cells, rows):
    [document], _ = read_file("a.pdf", write_table([HEADER, *rows], [("GRID", *cells, 1, "black")]))
    assert document.text.split("\n\n") == list(map(format_row, rows))


@pytest.mark.parametrize("repeated_count", [0, 1])
def test_sentence_continues_in_a_row_that_a_page_break_divides(read_file, repeated_count):
    header = ["Name", "Notes", "PIN"]
    first = [header, ["Bo Li", "She said that her password is", "7316"]]
    second = [
        *[header] * repeated_count,
        ["", "marigold and hung up.", ""],
        ["Al Wu", "None", "7317"],
    ]
    tables = [platypus.Table(rows, 150, style=STYLES["grid"]) for rows in (first, second)]
    template = platypus.SimpleDocTemplate(buffer := io.BytesIO())
    template.build([tables[0], platypus.PageBreak(), tables[1]])
    [document], _ = read_file("a.pdf", buffer.getvalue())
    assert document.text.split("\n\n") == [
        "Name: Bo Li; Notes: She said that her password is marigold and hung up.; PIN: 7316.",
        "Name: Al Wu; Notes: None; PIN: 7317.",
    ]


def test_changes_of_font_divide_no_prose_at_the_top_of_a_page(read_file):
    lines = [
        ["It then went to", "IBAN", "GB29 NWBK 6016"],
        ["1331 9268 19 and", "Bo Li", "Ruiz 77310045"],
    ]

    def draw_runs(canvas):
        for index, runs in enumerate(lines):
            x = 160 + index - canvas.stringWidth(runs[0])
            for run in runs:
                canvas.drawString(x, 700 - 14 * index, run)
                x += canvas.stringWidth(run) + 5

    [document], _ = read_file("a.pdf", draw_pdf([(72, 700, "Cover.")], [draw_runs]))
    assert document.text.splitlines()[-2:] == list(map(" ".join, lines))


def test_changes_of_font_divide_no_card_number(read_file):
    lines = ["4111 1111 1111 1111", "5500 0000 0000 0004"]
    [document], _ = read_file("a.pdf", draw_pdf([place_words(lines), (72, 600, "Bo Li called.")]))
    assert document.text.splitlines()[:2] == lines


def place_words(lines):
    """Draw each word by itself, and no space."""

    def draw_lines(canvas):
        for index, line in enumerate(lines):
            x = 72
            for word in line.split():
                canvas.drawString(x, 700 - 14 * index, word)
                x += canvas.stringWidth(f"{word} ")

    return draw_lines


@pytest.mark.parametrize(
    "lines",
    [
        ["The caller read out the card", "The caller gave no other number"],
        ["4111 1111 1111 1111", "5500 0000 0000 0004"],
        ["Lena Marchetti", "Devon Pike"],
    ],
)
def test_words_that_are_placed_singly_are_no_cells(read_file, lines):
    [document], _ = read_file("a.pdf", draw_pdf([place_words(lines)]))
    assert document.text.splitlines() == lines


def test_highlight_and_frame_divide_no_sentence(read_file):
    def draw_boxes(canvas):
        canvas.rect(66, 660, 400, 60)
        canvas.setFillColor("yellow")
        canvas.rect(72 + canvas.stringWidth("Her PIN is "), 697, 25, 12, stroke=0, fill=1)
        canvas.setFillColor("black")

    text = "Her PIN is 7316 and she has not changed it."
    [document], _ = read_file("a.pdf", draw_pdf([draw_boxes, (72, 700, text)]))
    assert document.text == text

import io
import random

import pypdf
import pypdfium2
import pytest
from PIL import Image
from pypdf.generic import NameObject
from reportlab.lib.utils import ImageReader
from reportlab.pdfbase.pdfmetrics import stringWidth

from fedanswer.member.disclosure import disclose_document
from tests.importers.documents import get_legacy_id
from tests.importers.writers import draw_pdf, serialize, write_pdf

VISIBLE = (72, 700, "The tip came from")
SECRET = (165, 700, "Perpetua Lindqvist")
NOISE = Image.frombytes("L", (200, 30), random.Random(0).randbytes(6000))


def edit_pdf(content, edit_writer):
    edit_writer(writer := pypdf.PdfWriter(io.BytesIO(content)))
    return serialize(writer.write)


def annotate_pdf(content, subtype, **entries):
    annotation = {"/Subtype": NameObject(subtype), "/Rect": [163, 696, 280, 712]}
    annotation |= {f"/{key}": value for key, value in entries.items()}
    return edit_pdf(content, lambda writer: writer.add_annotation(0, annotation))


def clip_page(canvas):
    (path := canvas.beginPath()).rect(0, 0, 163, 792)
    canvas.clipPath(path, stroke=0)


def draw_invisible_text(canvas):
    for x, y, text in (VISIBLE, SECRET):
        canvas.drawString(x, y, text, mode=3)


def draw_scan(items):
    image = pypdfium2.PdfDocument(draw_pdf(items))[0].render(2).to_pil()
    return lambda canvas: canvas.drawImage(ImageReader(image), 0, 0, 612, 792)


def draw_box(canvas):
    canvas.rect(163, 696, 120, 15, stroke=0, fill=1)


CONCEALMENTS = {
    "box above": [SECRET, draw_box],
    "box below": [draw_box, SECRET],
    "low box": [SECRET, lambda canvas: canvas.rect(163, 699, 120, 8, stroke=0, fill=1)],
    "white box": [SECRET, lambda canvas: canvas.setFillGray(1), draw_box],
    "thick line": [SECRET, lambda c: c.setLineWidth(14), lambda c: c.line(163, 703, 280, 703)],
    "image": [SECRET, lambda canvas: canvas.drawImage(ImageReader(NOISE), 163, 696, 120, 15)],
    "white text": [lambda canvas: canvas.setFillGray(1), SECRET],
    "transparent text": [lambda canvas: canvas.setFillAlpha(0), SECRET],
    "invisible text": [lambda canvas: canvas.drawString(*SECRET, mode=3)],
    "clipped": [clip_page, SECRET],
    "outside the page": [(700, 700, SECRET[2])],
}


@pytest.mark.parametrize("name", CONCEALMENTS)
def test_concealed_text_is_not_imported(read_file, name):
    [document], rejections = read_file("a.pdf", draw_pdf([VISIBLE, *CONCEALMENTS[name]]))
    assert (document.text, rejections) == (VISIBLE[2], [])


@pytest.mark.parametrize("subtype", ["/Redact", "/Square"])
def test_text_under_an_annotation_is_not_imported(read_file, subtype):
    content = annotate_pdf(draw_pdf([VISIBLE, SECRET]), subtype, IC=[0, 0, 0], F=4)
    assert read_file("a.pdf", content)[0][0].text == VISIBLE[2]


def test_caption_on_a_box_does_not_reveal_the_text_below(read_file):
    caption = [draw_box, lambda canvas: canvas.setFillGray(1), (170, 700, "REDACTED (b)(6)")]
    [document], rejections = read_file("a.pdf", draw_pdf([VISIBLE, SECRET, *caption]))
    assert (document.text.rstrip(".").replace(";", ""), rejections) == (
        "The tip came from REDACTED (b)(6)",
        [],
    )


def test_scan_gives_its_recognized_text_outside_black_boxes(read_file):
    content = draw_pdf([draw_scan([VISIBLE, SECRET, draw_box]), draw_invisible_text])
    [document], rejections = read_file("a.pdf", content)
    assert (document.text, rejections) == (VISIBLE[2], [])


def test_stamped_scan_is_named_by_its_page(read_file):
    content = draw_pdf([VISIBLE], [draw_scan([SECRET]), (400, 20, "ALD-000412")])
    _, [rejection] = read_file("a.pdf", content)
    assert (rejection.row, rejection.code) == (2, "no_text_layer")


def test_page_with_overlapping_texts_is_refused(read_file):
    overlapping = [(72, 700, "Password: marigoldfield"), (80, 701, "Beneficiary: Wrenfield")]
    [document], [rejection] = read_file("a.pdf", draw_pdf([VISIBLE], overlapping))
    assert (document.text, rejection.row, rejection.code) == (VISIBLE[2], 2, "ambiguous_layout")


@pytest.mark.parametrize(
    ("head", "tail", "secret"),
    [
        ("The caller read out card 4111 1111", "1111 1111 and hung up.", "4111"),
        ("After the review the bank decided to file a SAR naming", "Tobias Wrenfield.", "Tobias"),
        ("The account was opened with passport number", "K4820917 last spring.", "4820917"),
    ],
)
@pytest.mark.parametrize("footer", ["Page {} of 2", "{}", "Printed 4 May 2026   ALD-00041{}"])
def test_sentence_continues_across_a_footer_and_a_header(read_file, head, tail, secret, footer):
    pages = (
        [(72, 750, "Alder Bank"), (400, 750, "Case 7710"), line, (280, 50, footer.format(number))]
        for number, line in enumerate([(72, 90, head), (72, 710, tail)], 1)
    )
    [document], _ = read_file("a.pdf", draw_pdf(*pages))
    assert f"{head}\n{tail}" in document.text
    assert document.text.count("Case 7710") == 1
    assert secret not in disclose_document(document).text


def test_columns_of_prose_are_read_one_after_the_other(read_file):
    left = [
        "The caller said that her password is",
        "marigoldfield and then she hung up",
        "before the teller could ask for",
    ]
    right = ["the name of the man who had", "collected all of the checks."]
    items = [
        (x, 700 - 14 * index, text)
        for x, lines in ((320, right), (72, left))
        for index, text in enumerate(lines)
    ]
    [document], _ = read_file("a.pdf", draw_pdf(items))
    assert document.text.splitlines() == left + right


def draw_columns():
    """The columns' baselines differ, and the left one has a heading."""
    left = [(72, 700 - 14 * index, f"the left column has its line {index}") for index in range(4)]
    right = [
        (320, 721 - 14 * index, f"the right column has its line {index}") for index in range(4)
    ]
    return [(72, 730, "Findings"), *left, *right, (72, 600, "The end.")]


def test_columns_follow_the_order_of_drawing(read_file):
    [document], _ = read_file("a.pdf", draw_pdf(draw_columns()))
    assert list(filter(None, document.text.splitlines())) == [text for *_, text in draw_columns()]


def test_columns_that_are_drawn_in_no_order_are_refused(read_file):
    documents, [rejection] = read_file(
        "a.pdf", draw_pdf(sorted(draw_columns(), key=lambda item: -item[1]))
    )
    assert (documents, rejection.code) == ([], "ambiguous_layout")


@pytest.mark.parametrize("alignment", ["TOP", "MIDDLE", "BOTTOM"])
def test_table_with_wrapped_and_empty_cells(read_file, alignment):
    note = "She said that the caller knew the name of her branch."
    rows = [
        ["Name", "Mother's maiden name", "PIN", "Notes"],
        ["Perpetua Lindqvist", "Okonedo", "", note],
        ["Bo Ruiz", "", "7294", "No answer."],
    ]
    content = write_pdf([rows, "Closed."], column_width=80, alignment=alignment)
    [document], rejections = read_file("a.pdf", content)
    assert rejections == []
    assert document.text.split("\n\n")[1:] == [
        f"Name: Perpetua Lindqvist; Mother's maiden name: Okonedo; Notes: {note}",
        "Name: Bo Ruiz; PIN: 7294; Notes: No answer.",
        "Closed.",
    ]


@pytest.mark.parametrize("order", ["rows", "columns", "random"])
@pytest.mark.parametrize("is_transposed", [False, True])
def test_table_does_not_depend_on_the_order_of_drawing(read_file, order, is_transposed):
    rows = [["Name", "Password", "Branch"], ["Orla Venkmann", "tulip", "Eastgate"]]
    rows = list(zip(*rows, strict=True)) if is_transposed else rows
    items = [
        (72 + 150 * x, 700 - 14 * y, text)
        for y, row in enumerate(rows)
        for x, text in enumerate(row)
    ]
    orders = {
        "rows": items,
        "columns": sorted(items, key=lambda item: item[0]),
        "random": random.Random(0).sample(items, 6),
    }
    [document], _ = read_file("a.pdf", draw_pdf([(72, 714, "Fraud referral"), *orders[order]]))
    assert (
        document.text == "Fraud referral\n\nName: Orla Venkmann; Password: tulip; Branch: Eastgate."
    )


def create_form(account):
    def add_fields(canvas):
        for name, value, y in (("f1", account, 695), ("f2", "tulip", 655), ("txtPIN", "7294", 500)):
            canvas.acroForm.textfield(name=name, value=value, x=200, y=y, height=18)

    return draw_pdf([(72, 700, "Account"), (72, 660, "Password:"), add_fields])


def test_form_fields_follow_their_printed_labels_or_their_names(read_file):
    [document], _ = read_file("a.pdf", create_form("71100050"))
    for field in ("Account: 71100050", "Password: tulip", "PIN: 7294"):
        assert field in document.text


def test_filled_copies_of_one_form_have_distinct_ids(read_file):
    [first], _ = read_file("a/form.pdf", create_form("71100050"))
    [second], _ = read_file("b/form.pdf", create_form("71100061"))
    assert get_legacy_id(first) != get_legacy_id(second)


def test_comments_and_link_targets_are_read(read_file):
    content = draw_pdf([VISIBLE, lambda c: c.linkURL("https://a.example/b", (72, 690, 99, 710))])
    [document], _ = read_file("a.pdf", annotate_pdf(content, "/Text", Contents="See 71100050."))
    assert "https://a.example/b" in document.text
    assert "See 71100050." in document.text


def test_attachment_is_named(read_file):
    content = edit_pdf(draw_pdf([VISIBLE]), lambda writer: writer.add_attachment("a", b"CANARY"))
    [_], [rejection] = read_file("a.pdf", content)
    assert rejection.code == "unsupported_format"


@pytest.mark.parametrize("angle", [0, 45])
def test_watermark_does_not_reveal_covered_text(read_file, angle):
    def draw_covers(canvas):
        for _, y, _ in lines:
            canvas.rect(205, y - 3, 170, 14, stroke=0, fill=1)
        canvas.setFillGray(0.6, 0.4)
        canvas.setFont("Helvetica-Bold", 150)
        canvas.translate(100, 250)
        canvas.rotate(angle)
        canvas.drawString(0, 0, "DRAFT")

    lines = [(210, y, "71100050 71100061 71100072") for y in range(210, 590, 16)]
    [document], _ = read_file("a.pdf", draw_pdf([VISIBLE, *lines, draw_covers]))
    assert VISIBLE[2] in document.text
    assert not any(map(str.isdigit, document.text))


@pytest.mark.parametrize("size", [4, 5, 6, 6.5])
def test_small_text_keeps_every_character(read_file, size):
    texts = [f"I billed it to bill.ellis{number}@mail.example, in full." for number in range(16)]
    lines = [(72 + index * 0.07, 700 - 12.03 * index, text) for index, text in enumerate(texts)]
    [document], _ = read_file("a.pdf", draw_pdf([lambda canvas: canvas.setFontSize(size), *lines]))
    assert document.text.split() == " ".join(texts).split()


@pytest.mark.parametrize("spacing", [2, 3, 5])
def test_spaced_letters_form_their_words(read_file, spacing):
    line = "Wire to account 82200061 of Bo Lee"
    content = draw_pdf([lambda canvas: canvas.drawString(72, 600, line, charSpace=spacing)])
    assert read_file("a.pdf", content)[0][0].text == line


def test_single_letters_without_drawn_spaces_stay_words(read_file):
    """TeX separates words by position alone."""
    line, items, x = "Plans a b c d e of the branch", [], 72
    for word in line.split():
        items.append((x, 600, word))
        x += stringWidth(word, "Helvetica", 11) + 3.6
    assert read_file("a.pdf", draw_pdf(items))[0][0].text == line

"""Tables and forms in plain text give the masks and matches of labelled fields."""

import random

import pytest

from fedanswer.member.disclosure import disclose_text, normalize_text
from tests.text.support import is_match

SENSITIVE_CELLS = {
    "SSN": ["536228174", "412-90-3318", "219 09 9999"],
    "Applicant TIN": ["93-1184420", "931184421"],
    "Passport No.": ["K4820917", "548201977"],
    "Driver's License": ["D7731902", "R200-415-84-057-0"],
    "PIN": ["7294", "553017"],
    "CVV": ["731", "9046"],
    "Password": ["Tulip#8841x", "sunshine", "wicked"],
    "Mother's maiden name": ["Quillfeather", "Okonedo"],
}
OTHER_CELLS = {
    "Name": ["Orla Venkmann", "Piet Vandersloot"],
    "Account": ["48392017", "483920174", "6200830388"],
    "Phone": ["415-555-0134", "612345678"],
    "Branch": ["Eastgate", "Millbrook"],
    "Amount": ["950", "1250.00"],
}


def join_cells(delimiter, line_end="\n", edge=""):
    return lambda rows: line_end.join(edge + delimiter.join(row) + edge[::-1] for row in rows)


def align_cells(rows):
    widths = [max(map(len, column)) + 2 for column in zip(*rows, strict=True)]
    return "\n".join("".join(map(str.ljust, row, widths)) for row in rows)


def write_markdown(rows):
    return join_cells(" | ", edge="| ")([rows[0], ["---"] * len(rows[0]), *rows[1:]])


def write_html(rows):
    cells = ["\n".join(f"<td><p>{cell}</p></td>" for cell in row) for row in rows]
    return f"<table><tr>{'</tr><tr>'.join(cells)}</tr></table>"


WRITERS = {
    **{repr(delimiter): join_cells(delimiter) for delimiter in (",", ", ", ";", "\t", "|", " | ")},
    "quoted": join_cells('","', edge='"'),
    "paragraphs": join_cells("\t", "\n\n"),
    "reply": lambda rows: "> " + join_cells(",", "\r\n> ")(rows),
    "aligned": align_cells,
    "markdown": write_markdown,
    "html": write_html,
}


def generate_rows(generator, record_count):
    cells = dict(generator.sample(sorted(SENSITIVE_CELLS.items()), generator.randint(1, 3)))
    cells |= generator.sample(sorted(OTHER_CELLS.items()), generator.randint(1, 5))
    header = generator.sample(list(cells), len(cells))
    return [
        header,
        *[[generator.choice(cells[name]) for name in header] for _ in range(record_count)],
    ]


def assert_masks_and_matches(table, rows):
    document = f"These people received the wires.\n{table}\nThey were recalled, with thanks."
    text = disclose_text(document).text
    assert text.startswith("These people received the wires.\n"), document
    assert text.endswith("They were recalled, with thanks."), document
    for row in rows[1:]:
        for heading, cell in zip(rows[0], row, strict=True):
            assert (cell in text) == (heading in OTHER_CELLS), (document, text)
            if heading in ("Account", "Phone"):
                assert is_match(heading.lower(), cell, document), (document, text)


@pytest.mark.parametrize("is_transposed", [False, True])
@pytest.mark.parametrize("writer", WRITERS)
def test_table_masks_exactly_its_sensitive_cells(writer, is_transposed, table_count=60):
    generator = random.Random(writer)
    for _ in range(table_count):
        rows = generate_rows(generator, generator.randint(1, 3))
        table = WRITERS[writer](list(zip(*rows, strict=True)) if is_transposed else rows)
        assert_masks_and_matches(table, rows)


@pytest.mark.parametrize(
    "write_form",
    [
        pytest.param(join_cells(" "), id="spaces"),
        pytest.param(join_cells("\n"), id="labels-then-values"),
        pytest.param(join_cells("\n\n", "\n\n"), id="paragraphs"),
        pytest.param(lambda rows: join_cells("\n")(zip(*rows, strict=True)), id="alternating"),
        pytest.param(lambda rows: join_cells(": ")(zip(*rows, strict=True)), id="colons"),
        pytest.param(lambda rows: join_cells(": ", "   ")(zip(*rows, strict=True)), id="one-line"),
    ],
)
def test_form_masks_exactly_its_sensitive_fields(write_form, form_count=100):
    generator = random.Random(0)
    for _ in range(form_count):
        rows = generate_rows(generator, 1)
        assert_masks_and_matches(write_form(rows), rows)


@pytest.mark.parametrize(
    "table",
    [
        "Name,Password,Branch\nVenkmann, Orla,sunshine,Eastgate",
        "Amount,Password,Branch\n$1,250.00,sunshine,Eastgate",
        "Name\tBranch\tPassword\nOrla\t\tsunshine",
        "Name\t\tPassword\nOrla Venkmann\tsunshine",
        "Name    Branch    Password\nOrla              sunshine",
        ",Name,Password\n1,Orla,sunshine",
        "Src Sys,Rev By,Password\nA,Orla,sunshine",
        "Name,Password\nPiet,tulip\nOrla\nInes,sunshine",
        "Password\tsunshine",
        "Password\ntulip\nsunshine",
    ],
)
def test_irregular_table_leaks_nothing(table):
    assert "sunshine" not in disclose_text(table).text


@pytest.mark.parametrize(
    "text",
    [
        "I gave them my name, address, SSN\nThen, later, they called.",
        "First, the wire left.\nLast, the card closed.",
        "Stolen password\nThe customer called us.",
        "ALERT 7710 | PH 314-555-0187 | MOBILE DEP 3,100.00 REVERSED",
    ],
)
def test_prose_is_no_table(text):
    assert normalize_text(text) == text

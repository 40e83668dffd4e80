"""Retractions and references are by ID, so each file keeps the ID that release 0.2.0 gave it."""

import pytest

from tests.importers import writers
from tests.importers.documents import get_legacy_id

BLOCKS = ["Funds were wired.", [["Name", "PIN"], ["Ana Ruiz", "7294"]]]
FILES = {
    "a.pdf": lambda: writers.draw_pdf([(72, 700, "PIN"), (72, 686, "Name"), (200, 700, "7294")]),
    "a.docx": lambda: writers.write_docx(BLOCKS),
    "a.html": lambda: writers.write_html(BLOCKS),
    "a.eml": lambda: bytes(
        writers.create_mail(writers.write_text(BLOCKS), writers.write_html(BLOCKS))
    ),
}
EXPECTED_IDS = {
    "a.pdf": "a-8ad0da31f409129ac00c14a3",
    "a.docx": "a-ecff179855d84fd43617fbab",
    "a.html": "a-ecff179855d84fd43617fbab",
    "a.eml": "mail-12e5960753fb87477a195dbd",
}


@pytest.mark.parametrize("name", FILES)
def test_file_keeps_its_id(read_file, name):
    [document], _ = read_file(name, FILES[name]())
    assert get_legacy_id(document) == EXPECTED_IDS[name]


LINK = '<a href="https://a.example/b">case</a>'
STYLE = "p {display: none} @media (min-width: 9px) {p {display: block}}"
PAGE = f"<style>{STYLE}</style><p>A</p>7<sup>1</sup> {LINK}"


def add_raised_digit(document):
    (run := document.paragraphs[0].add_run("1")).font.superscript = True
    document.add_comment([run], "Checked.")


def write_small_text():
    lines = [
        (72 + n * 0.07, 700 - 12.03 * n, f"I billed bill.ellis{n}@mail.example") for n in range(16)
    ]
    return writers.draw_pdf([lambda canvas: canvas.setFontSize(5), *lines])


MISREAD_FILES = {
    "a.html": (lambda: PAGE, "a-b92a5d1981eee7badd43aaae"),
    "a.docx": (
        lambda: writers.write_docx(["Account 71100050"], add_raised_digit),
        "a-a995617090fb1238fd40c3f3",
    ),
    "a.eml": (lambda: bytes(writers.create_mail("", PAGE)), "mail-00005b8b6afa9c1962e61988"),
    "a.pdf": (write_small_text, "a-8fb9379d8c82e2c30bec36b0"),
}


@pytest.mark.parametrize("name", MISREAD_FILES)
def test_file_that_is_now_read_otherwise_has_its_id_of_release_0_3_0(read_file, name):
    create_content, expected_id = MISREAD_FILES[name]
    [document], _ = read_file(name, create_content())
    assert expected_id in (document.id, *document.alias_ids)

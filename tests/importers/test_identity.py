"""Retractions and references are by ID, so each file keeps the ID that release 0.2.0 gave it."""

import pytest

from tests.importers import writers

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
    assert document.id == EXPECTED_IDS[name]

"""`Restricted` in a header, a footer or a title marks a file, unless it is a status."""

import json

import pytest

from fedanswer.member.disclosure import disclose_document
from fedanswer.member.importers.markings import UNMARKED
from tests.importers import writers
from tests.importers.test_marking_spellings import RESTRICTED, SAR, TEXT, read_marking


@pytest.mark.parametrize(
    ("footer", "expected"),
    [
        ("Alder Bank\nRestricted", RESTRICTED),
        ("Restricted\nAlder Bank Fraud Unit", RESTRICTED),
        ("Copyright 2026 Alder Bank. Restricted.", RESTRICTED),
        ("Restricted. Not for distribution.", RESTRICTED),
        ("Restricted          Page 1", RESTRICTED),
        ("Harbor Credit Union Restricted", RESTRICTED),
        ("Alder Bank Account Restricted", UNMARKED),
        ("Use of this card is\nrestricted.", UNMARKED),
        ("Card Status     Restricted", UNMARKED),
        ("Account status\nRestricted", UNMARKED),
        ("Restricted     No", UNMARKED),
        ("Do not share passwords with anyone.", UNMARKED),
        ("The information in this fax is confidential and/or privileged.", UNMARKED),
        ("This document is privileged and confidential.", RESTRICTED),
        ("The information in this fax is privileged attorney work product.", RESTRICTED),
        ("The information in this fax or e-mail is privileged.", RESTRICTED),
    ],
)
def test_footer_of_a_word_file(read_file, footer, expected):
    content = writers.write_docx([TEXT], lambda d: d.sections[0].footer.add_paragraph(footer))
    assert read_marking(read_file, "a.docx", content) == expected


@pytest.mark.parametrize(
    "footer",
    [
        "The information in this fax is confidential and/or privileged.",
        "This transmission contains privileged and confidential data. Do not copy it.",
        "This document and its enclosures are strictly confidential and legally privileged.",
    ],
)
@pytest.mark.parametrize("name", ["a.docx", "a.pdf"])
def test_file_with_a_stock_footer_is_found_and_not_quoted(read_file, name, footer):
    content = writers.write_docx([TEXT], lambda d: d.sections[0].footer.add_paragraph(footer))
    if name == "a.pdf":
        content = writers.draw_pdf([(72, 700, TEXT), (72, 40, footer)])
    [document], [] = read_file(name, content)
    disclosed = disclose_document(document)
    assert not document.is_restricted
    assert TEXT in disclosed.text
    assert any(TEXT in disclosed.text[span.start : span.end] for span in disclosed.unquoted_spans)


@pytest.mark.parametrize(
    ("left", "right", "expected"),
    [
        ("Restricted", "Page 1 of 2", RESTRICTED),
        ("Page 1", "Restricted", RESTRICTED),
        ("Restricted", "Alder Bank", RESTRICTED),
        ("Account 5501288171", "Restricted", UNMARKED),
    ],
)
def test_footer_of_a_pdf(read_file, left, right, expected):
    content = writers.draw_pdf([(72, 700, TEXT), (72, 40, left), (480, 40, right)])
    assert read_marking(read_file, "a.pdf", content) == expected


def test_title_of_a_sheet_above_an_empty_row(read_file):
    content = writers.write_xlsx([["Fraud cases", "Restricted"], [], ["ID", "Notes"], [1, TEXT]])
    assert read_marking(read_file, "a.xlsx", content) == RESTRICTED


def test_second_line_of_a_sheets_header(read_file):
    def set_header(sheet):
        sheet.oddHeader.center.text = "Alder Bank\nRestricted"

    content = writers.edit_workbook([["ID", "Notes"], [1, TEXT]], set_header)
    assert read_marking(read_file, "a.xlsx", content) == RESTRICTED


@pytest.mark.parametrize(
    ("markup", "expected"),
    [
        ("<footer>Restricted</footer>", RESTRICTED),
        ("<div><header><b>Alder Bank</b><p>Restricted</p></header></div>", RESTRICTED),
        ("<article><p>Savings<footer>Restricted</footer></article>", UNMARKED),
        ("<header><li>All<li>Open<li>Closed<li>Restricted</header>", UNMARKED),
        ("<header><li>Open<li>Restricted<li>Closed</header>", UNMARKED),
        ("<header><p>Checking 5501288171<p>Restricted</header>", UNMARKED),
        ("<footer hidden>Restricted</footer>", UNMARKED),
    ],
)
def test_margin_of_a_page(read_file, markup, expected):
    assert read_marking(read_file, "a.html", f"<p>{TEXT}</p>{markup}") == expected


@pytest.mark.parametrize(
    ("preamble", "expected"),
    [
        ("Fraud cases Q1,,,Restricted", RESTRICTED),
        ("Fraud cases Q1,Restricted\nPrepared by Ann Lee", RESTRICTED),
        ('"Alder Bank\nRestricted"', RESTRICTED),
        ("Fraud cases Q1,,Restricted", UNMARKED),
        ("Restricted,No\nPrepared by Ann Lee", UNMARKED),
        ("Status,Restricted\nPrepared by Ann Lee", UNMARKED),
        ("Open,Closed,Restricted\n3,4,2", UNMARKED),
    ],
)
def test_title_of_a_table(read_file, preamble, expected):
    assert read_marking(read_file, "a.csv", f"{preamble}\nID,Notes\n1,{TEXT}\n") == expected


@pytest.mark.parametrize(
    ("name", "value", "expected"),
    [
        ("Categories", "Fraud;Restricted", RESTRICTED),
        ("Case Categories", ["Privileged"], RESTRICTED),
        ("Category 2", "SAR", SAR),
        ("tags/0", "privileged", RESTRICTED),
        ("Merchant Categories", "Restricted", UNMARKED),
        ("Account Type 2", "Restricted", UNMARKED),
        ("Subject", "RE: Privileged & Confidential", RESTRICTED),
        ("Email Subject", "Attorney-Client Privileged - wire review", RESTRICTED),
        ("Subject", "RE: Restricted", UNMARKED),
        ("Subject", "Is this privileged and confidential?", UNMARKED),
    ],
)
def test_category_or_subject_of_a_row(read_file, name, value, expected):
    content = json.dumps({"id": "1", "text": TEXT, name: value})
    assert read_marking(read_file, "a.jsonl", content) == expected

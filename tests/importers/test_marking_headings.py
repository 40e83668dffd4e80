"""The headings, subjects and cover sheets that mark a file, and the similar ones that do not."""

import json

import openpyxl
import pytest

from fedanswer.member.importers import read_documents
from fedanswer.member.importers.markings import UNMARKED, get_marking
from tests.importers import writers
from tests.importers.test_marking_spellings import RESTRICTED, ROWS, SAR, TEXT, read_marking

LINE_WRITERS = {
    "a.txt": "\n\n".join,
    "a.docx": writers.write_docx,
    "a.html": lambda lines: f"<title>Case viewer</title>{writers.write_html(lines)}",
}
HEADINGS = {
    "CONFIDENTIAL|Suspicious Activity Report": SAR,
    "Case 2026-0417|March 3, 2026|SAR Narrative": SAR,
    "Alder FCU|For official use only|SUSPICIOUS ACTIVITY REPORT (SAR)": SAR,
    "DRAFT|SAR Narrative \u2013 Bo Lee": SAR,
    "Alder FCU|FinCEN Suspicious Activity Report #2026-114": SAR,
    "Restricted": RESTRICTED,
    "Documents reviewed|Suspicious Activity Report": UNMARKED,
    "Case 12|To do:|SAR Narrative": UNMARKED,
    "Home|Cases|Suspicious Activity Report|Log out": UNMARKED,
    "The caller asked for a refund.|Suspicious Activity Report": UNMARKED,
    "Case 12|SAR filed": UNMARKED,
    "Case 12|SAR Narrative: N/A": UNMARKED,
    "Case 12|Suspicious Activity Report: No": UNMARKED,
    "Case 12|Suspicious Activity Report:|Not filed": UNMARKED,
    "Case 12|Suspicious Activity Report \u2610": UNMARKED,
    "Case 12|Suspicious Activity": UNMARKED,
    "Case 12|Status|Restricted": UNMARKED,
}
SUBJECTS = {
    "Caller posing as FinCEN": UNMARKED,
    "Fake FinCEN letter": UNMARKED,
    "FinCEN advisory on check fraud": UNMARKED,
    "Shared under FinCEN Section 314(b)": UNMARKED,
    "Wire to Hong Kong SAR": UNMARKED,
    "Wire of SAR 35,000 to Riyadh": UNMARKED,
    "Wire from Sar Kimheng": UNMARKED,
    "Do not mention any SAR in this form.": UNMARKED,
    "Hong Kong SAR filing": SAR,
    "SAR: wire to Hong Kong SAR": SAR,
    "Wire SAR 2026-114": SAR,
    "SAR 114,115": SAR,
    "Update to Sar Narrative": SAR,
    "Caller posing as FinCEN - SAR draft": SAR,
    "Sent to FinCEN": SAR,
}


@pytest.mark.parametrize("name", LINE_WRITERS)
def test_heading_marks_its_file_below_other_short_lines(read_file, name):
    contents = {each: LINE_WRITERS[name]([*each.split("|"), TEXT]) for each in HEADINGS}
    assert {key: read_marking(read_file, name, each) for key, each in contents.items()} == HEADINGS


@pytest.mark.parametrize(
    ("line", "expected"),
    [("Restricted", RESTRICTED), ("SAR Narrative", SAR), ("SAR filed", UNMARKED)],
)
def test_heading_below_a_print_header(read_file, line, expected):
    content = writers.draw_pdf([(30, 770, "3/14/26, 9:30 AM"), (72, 650, line), (72, 600, TEXT)])
    assert read_marking(read_file, "a.pdf", content) == expected


@pytest.mark.parametrize(("subject", "expected"), SUBJECTS.items())
def test_subject_marks_a_sar_with_a_notice(tmp_path, subject, expected):
    (path := tmp_path / "a.eml").write_bytes(bytes(writers.create_mail(TEXT, subject=subject)))
    notices = []
    [document] = read_documents([path], report_notice=notices.append)
    assert get_marking(document) == expected
    assert [notice.code for notice in notices] == ["marked_sar"] * expected.is_sar


@pytest.mark.parametrize(
    "fields",
    [{"source": "FinCEN advisory"}, {"source": "Hong Kong SAR"}, {"currency": {"label": "SAR"}}],
)
def test_homonym_in_a_category_marks_nothing(read_file, fields):
    content = json.dumps({"id": 1, "text": TEXT} | fields)
    assert read_marking(read_file, "a.jsonl", content) == UNMARKED


@pytest.mark.parametrize(
    ("first_rows", "expected"),
    [
        ([["Privileged and Confidential - Attorney Work Product"]], RESTRICTED),
        ([["Fraud review"], ["March"], ["Privileged & Confidential"]], RESTRICTED),
        ([["Fraud review"], ["Classification:", "Restricted"]], RESTRICTED),
        ([["Suspicious Activity Reports 2026"]], SAR),
        ([["Class", "Count"], ["Privileged", 3], ["Restricted", 1], ["Privileged", 0.3]], UNMARKED),
        ([["Allowed values"], ["Public"], ["Restricted"], ["Privileged"]], UNMARKED),
        ([["Field", "Meaning"], ["Restricted", "Do not share"]], UNMARKED),
        ([["Privileged and Confidential"], ["ID", "Notes"], [5, "Paid."]], UNMARKED),
        ([], UNMARKED),
    ],
)
def test_cover_sheet_marks_the_other_sheets(read_file, first_rows, expected):
    workbook = openpyxl.Workbook()
    for sheet, rows in ((workbook.active, first_rows), (workbook.create_sheet(), ROWS)):
        for row in rows:
            sheet.append(row)
    documents, _ = read_file("a.xlsx", writers.serialize(workbook.save))
    assert get_marking(documents[-1]) == expected


@pytest.mark.parametrize(
    ("names", "values", "expected"),
    [
        (",Privileged and Confidential", "", RESTRICTED),
        (",Do Not Share", ",N", UNMARKED),
        ("Privileged and Confidential", "", UNMARKED),
    ],
)
def test_legend_beside_the_header(read_file, names, values, expected):
    assert read_marking(read_file, "a.csv", f"ID,Notes,{names}\n1,{TEXT},{values}\n") == expected


@pytest.mark.parametrize(
    ("title", "expected"),
    [("Privileged and Confidential", RESTRICTED), ("Privileged access review", UNMARKED)],
)
def test_legend_in_the_title_property(read_file, title, expected):
    content = writers.write_docx([TEXT], lambda file: setattr(file.core_properties, "title", title))
    assert read_marking(read_file, "a.docx", content) == expected

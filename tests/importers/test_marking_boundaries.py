"""Inputs on both sides of the marking rules' exceptions, and of the rejections of hidden data."""

from datetime import date

import openpyxl
import pytest
from openpyxl.formatting.rule import ColorScaleRule, FormulaRule
from openpyxl.styles import Color, Font, PatternFill
from openpyxl.worksheet.table import Table, TableStyleInfo

from fedanswer.member.importers import read_documents
from fedanswer.member.importers.markings import UNMARKED, get_marking
from tests.importers import writers
from tests.importers.test_marking_spellings import RESTRICTED, ROWS, SAR, TEXT, read_marking

FORM_NAME = "Suspicious Activity Report"


@pytest.mark.parametrize(
    ("lines", "expected"),
    [
        (f"Alder Bank|This document is confidential and for internal use.|{FORM_NAME}", SAR),
        (f"Alder Bank|Prepared by:|Ann Lee|{FORM_NAME}", SAR),
        (f"Alder Bank is a member of the FDIC.|{FORM_NAME}", SAR),
        (f"Case 14|{FORM_NAME}|Not for distribution", SAR),
        (f"Case 14|{FORM_NAME}|No. 2026-14", SAR),
        (f"Case 14|*** {FORM_NAME} ***", SAR),
        ("SAR Narrative: Pending wires were recalled.", SAR),
        ("SAR narrative for None Such LLC", SAR),
        ("DRAFT|SAR narrative: No business purpose was found for these wires.", SAR),
        ("DRAFT|SAR Narrative: Not long after opening, the subject wired funds.", SAR),
        ("Case 14|SAR narrative: Not required, since the loss is below the threshold", UNMARKED),
        ("Case 14|SAR narrative: No SAR was filed.", UNMARKED),
        ("Case 14|SAR narrative: to be drafted by BSA", UNMARKED),
        ("Case 14|SAR Narrative:|None", UNMARKED),
        (f"Case 14|{FORM_NAME}|Not required", UNMARKED),
        (f"Case 14|* Call customer|* {FORM_NAME}", UNMARKED),
        (f"Case 14|To do|{FORM_NAME}", UNMARKED),
        ("Account   Type   Balance|5501288171   Restricted savings   $40", UNMARKED),
        ("Card   Status   Restricted|1234   Open   Y", UNMARKED),
        ("Date   Type   Description|3/2   Wire SAR   Rent", UNMARKED),
        ("ID   Type   Notes|14   SAR   Rent", SAR),
        ("Case   Analyst   Restricted|14   Bo   Y", RESTRICTED),
        ("Case Number   Opened   Privileged|14   3/2   Yes", RESTRICTED),
        ("Case   Analyst   Restricted|14   Bo   N", UNMARKED),
        ("Case   Opened   Restricted|14   3/2   3/4", UNMARKED),
        ("Case   Opened   SAR|14   3/2   Declined", UNMARKED),
        ("Case   Name   Restricted|14   Bo Ray   Y", UNMARKED),
        ("Alert   Branch   Restricted|14   Elm   Y", UNMARKED),
        ("Case   Account   Restricted|14   5501288171   Y", UNMARKED),
        ("Case   Type   Analyst|14   SAR   Bo", UNMARKED),
        ("ID   Name   Restricted|14   Bo   Y", UNMARKED),
        ("THIS MAY HAVE DATA THAT IS|PRIVILEGED AND CONFIDENTIAL AND EXEMPT BY LAW.", UNMARKED),
        ("Thanks|Privileged and Confidential Information is in this message.", UNMARKED),
        ('The letter was headed|"PRIVILEGED AND CONFIDENTIAL" and demanded $4,000.', UNMARKED),
        ("Case 14|Privileged and Confidential Review of Branch 12", RESTRICTED),
    ],
)
def test_first_lines_of_a_note(read_file, lines, expected):
    content = lines.replace("|", "\n") + f"\n\n{TEXT}"
    assert read_marking(read_file, "a.txt", content) == expected


@pytest.mark.parametrize(("tag", "expected"), [("a", UNMARKED), ("h1", SAR)])
def test_first_link_of_a_page_is_no_heading(read_file, tag, expected):
    content = f"<title>Case 14</title><{tag}>SARs</{tag}><p>{TEXT}</p>"
    assert read_marking(read_file, "a.html", content) == expected


@pytest.mark.parametrize(
    ("subject", "expected"),
    [
        ("RESTRICTED Merchant fraud case", RESTRICTED),
        ("RESTRICTED BUSINESS CASE 12", RESTRICTED),
        ("Restricted merchant alert", UNMARKED),
        ("Account RESTRICTED funds held", UNMARKED),
        ("Wire SAR 03.14.26", SAR),
        ("Payment SAR 12.25", SAR),
        ("Amendment to Sar", SAR),
        ("Exhibits from Sar on Pike", SAR),
        ("Wire of SAR 1,250.50", UNMARKED),
    ],
)
def test_stamp_or_sar_in_a_subject(read_file, subject, expected):
    content = bytes(writers.create_mail(TEXT, subject=subject))
    assert read_marking(read_file, "a.eml", content) == expected


@pytest.mark.parametrize(
    ("above", "names", "values", "expected"),
    [
        *(("", f"Restricted {noun}", "Y", RESTRICTED) for noun in ("Tickets", "Narratives")),
        ("Case,,Restricted,", "Escalated to Legal,HR", "Y,N", RESTRICTED),
        ("Case,,Restricted,", "Open Litigation,HR", "Y,N", RESTRICTED),
        ("Case,,Restricted,", "Owner,Subpoena", "Bo,Y", RESTRICTED),
        ("Case,,Confidential,", "Grand Jury,HR", "Y,N", RESTRICTED),
        *(
            ("", "SAR Filing Date", value, UNMARKED)
            for value in (
                "1753-01-01", "1/1/0001 12:00:00 AM", "12/30/1899", "01-JAN-1900", "1/1/1970",
                "99991231", "2999-12-31", "1970-01-01T00:00:00Z", "12/31/99",
            )
        ),
        *(
            ("", "SAR Filing Date", value, SAR)
            for value in ("3/14/26", "14-MAR-2026", "20260314", "03142026", "46095", "1773480600")
        ),
        ("", "SAR Tracking Number", "T-0001", SAR),
        ("", "SAR File Date", "3/14/26", SAR),
        ("", "SAR File Date", "1/1/1900", UNMARKED),
        *(("", "SAR Status", value, SAR) for value in ("Submitted", "Filed", "E-Filed")),
        ("", "sar_filing_status", "ACKNOWLEDGED", SAR),
        *(
            ("", "SAR Status", value, UNMARKED)
            for value in ("", "Not Filed", "Not Submitted", "Not Required", "N/A", "No SAR")
        ),
        *(("", name, "Submitted", UNMARKED) for name in ("Status", "DSAR Status", "CTR Status")),
        ("", "Restricted Chemicals", "N", UNMARKED),
    ],
)  # fmt: skip
def test_flag_or_filing_date_of_a_row(read_file, above, names, values, expected):
    content = f"{above}\nID,Notes,{names}\n1,{TEXT},{values}\n".lstrip()
    assert read_marking(read_file, "a.csv", content) == expected


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ("Column\tMeaning|id\tCase number|Restricted\tY = do not share", UNMARKED),
        ("Field\tRequired|Restricted\tYes", UNMARKED),
        ("Key|Sensitivity\tPublic, Internal, Restricted", UNMARKED),
        ("Instructions|Restricted: Yes, if Legal has a hold on the case", UNMARKED),
        ("Instructions|Attorney Work Product - enter Y in column C", UNMARKED),
        ("Classification|Public|Internal|Attorney-Client Privileged", UNMARKED),
        (f"Allowed values|Case Note|Call Transcript|{FORM_NAME}", UNMARKED),
        ("Field\tValue|Classification\tRestricted", RESTRICTED),
        ("Case Referral Form|March|Privileged & Confidential", RESTRICTED),
        ("Classification|Attorney-Client Privileged", RESTRICTED),
        ("Classification|Attorney-Client Privileged|Ann Lee|March", RESTRICTED),
        ("Instructions|Enter one case per row.|Privileged & Confidential", RESTRICTED),
        ("Privileged & Confidential|Column\tMeaning|id\tCase number", RESTRICTED),
        ("Column\tMeaning|id\tCase number|Privileged & Confidential", RESTRICTED),
    ],
)
def test_instructions_in_the_first_sheet_mark_nothing(read_file, rows, expected):
    workbook = openpyxl.Workbook()
    cover_rows = [row.split("\t") for row in rows.split("|")]
    for sheet, sheet_rows in ((workbook.active, cover_rows), (workbook.create_sheet(), ROWS)):
        for row in sheet_rows:
            sheet.append(row)
    documents, _ = read_file("a.xlsx", writers.serialize(workbook.save))
    assert get_marking(documents[-1]) == expected


@pytest.mark.parametrize(
    ("reference", "style", "expected_codes"),
    [
        ("A2:B9", "C00000", []),
        ("A2:B9", "000000", []),
        ("A2:A9", "C00000", ["hidden_cells"]),
        ("A1:B2", "TableStyleDark2", []),
        ("A1:B2", "TableStyleLight1", ["hidden_cells"]),
        ("A2:B9", "FFFFFF", ["hidden_cells"]),
    ],
)
def test_white_text_on_the_fill_of_a_range(read_file, reference, style, expected_codes):
    def set_styles(sheet):
        sheet["B2"].font = Font(color="FFFFFF")
        if style.startswith("Table"):
            style_info = TableStyleInfo(name=style)
            sheet.add_table(Table(displayName="Cases", ref=reference, tableStyleInfo=style_info))
        else:
            rule = FormulaRule(formula=["TRUE"], fill=PatternFill("solid", bgColor=style))
            sheet.conditional_formatting.add(reference, rule)

    content = writers.edit_workbook([["ID", "Notes"], [1, TEXT]], set_styles)
    assert [each.code for each in read_file("a.xlsx", content)[1]] == expected_codes


@pytest.mark.parametrize(
    ("rule", "expected_codes"),
    [
        (FormulaRule(formula=["TRUE"], font=Font(bold=True)), ["hidden_cells"]),
        (FormulaRule(formula=["TRUE"], font=Font(color="FFFFFF")), ["hidden_cells"]),
        (FormulaRule(formula=["TRUE"], font=Font(color="C00000")), []),
        (FormulaRule(formula=["TRUE"], fill=PatternFill("solid", fgColor="000080")), []),
        (FormulaRule(formula=["TRUE"], fill=PatternFill(bgColor=Color(theme=4))), []),
        (ColorScaleRule("min", None, "000080", end_type="max", end_color="C00000"), []),
    ],
)
def test_white_text_is_imported_only_if_a_rule_can_show_it(read_file, rule, expected_codes):
    def set_styles(sheet):
        sheet["B2"].font = Font(color="FFFFFF")
        sheet.conditional_formatting.add("A2:B9", rule)

    content = writers.edit_workbook([["ID", "Notes"], [1, TEXT]], set_styles)
    assert [each.code for each in read_file("a.xlsx", content)[1]] == expected_codes


@pytest.mark.parametrize("flags", [",Y,", "N,Y,,"])
def test_uneven_trailing_delimiters_shift_no_marking(read_file, flags):
    content = f"ID,Notes,Restricted,Closed\n1,{TEXT},{flags}\n2,Paid.,N,N{',' * (len(flags) > 3)}\n"
    documents, rejections = read_file("a.csv", content)
    assert (list(map(get_marking, documents)), rejections) == ([UNMARKED, UNMARKED], [])


@pytest.mark.parametrize("value", ["25/03/24", "25.03.24 09:30"])
def test_slashed_date_with_its_year_first_is_not_misdated(read_file, value):
    content = f"ID,Notes,Date\n1,{TEXT},{value}\n"
    documents, [rejection] = read_file("a.csv", content)
    assert (documents, rejection.code) == ([], "ambiguous_date")
    for date_order, expected in (("ymd", date(2025, 3, 24)), ("dmy", date(2024, 3, 25))):
        [document], [] = read_file("a.csv", content, date_order=date_order)
        assert document.created_at.date() == expected


@pytest.mark.parametrize("name", ["Restricted Chemicals", "is_restricted_firearm"])
def test_flag_of_an_unknown_subject_needs_a_declaration(read_file, name):
    content = f"ID,Notes,{name}\n1,{TEXT},Y\n"
    documents, [rejection] = read_file("a.csv", content)
    assert (documents, rejection.code) == ([], "ambiguous_column")
    for column, expected in ((name, RESTRICTED), ("", UNMARKED)):
        [document], [] = read_file("a.csv", content, [f"is_restricted={column}"])
        assert get_marking(document) == expected


def test_form_name_that_may_be_a_list_item_marks_the_note_with_a_notice(tmp_path):
    (path := tmp_path / "a.txt").write_text(
        f"Case 14\nClose account\n{FORM_NAME}\nMonitor\n\n{TEXT}"
    )
    notices = []
    [document] = read_documents([path], report_notice=notices.append)
    assert get_marking(document) == SAR
    assert [(each.path, each.code) for each in notices] == [(str(path), "marked_sar")]

"""A cell that may be a note or a password waits for a selection, and an error is no subject."""

import openpyxl
import pytest

from fedanswer import Candidate
from fedanswer.member.screening.subject_list import create_subject_list
from tests.screening.test_cell_boundaries import REJECTED, read_single_cell
from tests.screening.test_subject_list import list_notices, list_values, read_content
from tests.support import expect_error

LIST = "name,dob\nBranch Visit,\nAna Ruiz,\nBest Buy,\nBranch Visit,1984-02-17\n"


@pytest.mark.parametrize(
    ("heading", "cell", "value"),
    [
        *[
            ("name", cell, cell)
            for cell in ("Branch Visit", "MARA QUILLON CALLED BRANCH", "MARA QUILLON PW TULIP")
        ],
        ("subject", "Pending Review", "Pending Review"),
        ("identifier", "dragon:482135", "482135"),
        ("identifier", "Monkey:19850302", "19850302"),
    ],
)
def test_doubtful_cell_is_sent_only_if_selected(heading, cell, value):
    assert read_single_cell(heading, cell) == ([], REJECTED)
    selected = read_content(f"ref,{heading}\nA,{cell}\n", select="all")
    assert (list_values(selected), list_notices(selected)) == ([value], [])


@pytest.mark.parametrize(
    ("heading", "cell"),
    [
        *[("name", name) for name in ("Bill White", "Rachel Juliet Fox", "Red Maple Outfitters")],
        *[("name", name) for name in ("Blue Harbor Trading", "Branch Visit LLC")],
        ("company", "Best Buy"),
    ],
)
def test_ordinary_or_declared_name_is_not_held(heading, cell):
    assert read_single_cell(heading, cell) == ([cell], [])


def test_selection_applies_to_every_row_of_a_candidate():
    candidates = [Candidate(1, "Branch Visit", "name"), Candidate(2, "Best Buy", "name")]
    assert read_content(LIST).create_preview().candidates == candidates
    selected = read_content(LIST, select=[2])
    assert list_values(selected) == ["Ana Ruiz", "Best Buy"]
    assert list_notices(selected) == [(2, "ignored"), (5, "ignored")]


@pytest.mark.parametrize("select", [[3], ["Ana Ruiz"]])
def test_selection_of_no_candidate_is_refused(select):
    with expect_error("invalid_request"):
        read_content(LIST, select=select)


@pytest.mark.parametrize("heading", ["name", "account", "subject", "last name"])
@pytest.mark.parametrize("error", ["#N/A", "#REF!", "#DIV/0!", "#NAME?", "#BEZUG!", "########"])
def test_spreadsheet_error_is_rejected(heading, error):
    assert read_single_cell(heading, error) == ([], REJECTED)


def test_error_cell_of_a_workbook_is_rejected(tmp_path):
    workbook = openpyxl.Workbook()
    for row in [["Name", "Account"], ["#N/A", "#REF!"], ["Ana Ruiz", "#N/A"], ["Devon Pike"]]:
        workbook.active.append(row)
    assert workbook.active["A2"].data_type == "e"
    workbook.save(tmp_path / "list.xlsx")
    subject_list = create_subject_list(tmp_path / "list.xlsx")
    assert list_values(subject_list) == ["Ana Ruiz", "Devon Pike"]
    assert list_notices(subject_list) == [(2, "rejected"), (2, "rejected"), (3, "rejected")]

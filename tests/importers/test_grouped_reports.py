"""A grouped report shows a group's value only in the group's first row."""

import pytest

from tests.importers import writers
from tests.importers.documents import get_legacy_id

UP, DOWN = "\u2191", "\u2193"


@pytest.mark.parametrize(
    ("names", "values", "expected"),
    [
        (f"Restricted {UP}", "No||Yes|", [0, 0, 1, 1]),
        (f"Restricted  {DOWN}", "Yes||-|", [1, 1, 0, 0]),
        (f"Case Type {UP}", "SAR||Scam|", [1, 1, 0, 0]),
        (f",Owner {UP},Restricted {UP}", ",Ann,Y|,,|,Bo,N|,,", [1, 1, 0, 0]),
        (f"Restricted {UP}", "|Yes", [0, 1]),
        (f"Restricted {DOWN}", "Yes|Yes||", [1, 1, 0, 0]),
        (f"Owner {UP},Restricted {UP}", "Ann,Y|,|Bo,|,", [1, 1, 0, 0]),
        (f"Restricted {DOWN}", "Yes||Yes|", [1, 1, 1, 1]),
        ("Restricted", "Yes||Yes|", [1, 0, 1, 0]),
        (f"Owner,Restricted {DOWN}", "Ann,Yes|Bo,", [1, 0]),
        (f"Owner {UP},Restricted", "Ann,Yes|,", [1, 0]),
        ("Case,Restricted", "C-1,Y|,|C-2,N|,", [1, 1, 0, 0]),
        ("Case,Restricted", "C-1,Y|,N|C-2,|,", [1, 0, 0, 0]),
        (",Owner,Case Type,Privileged", ",Ann,SAR,|,,,|,Bo,Scam,|,,,", [1, 1, 0, 0]),
    ],
)
@pytest.mark.parametrize("suffix", ["csv", "xlsx"])
def test_group_value_marks_all_its_rows(read_file, suffix, names, values, expected):
    rows = [[*names.split(","), "Notes"]]
    rows += (
        [*cells.split(","), f"Account 550128817{index} got three wires."]
        for index, cells in enumerate(values.split("|"))
    )
    documents, [] = read_file(f"a.{suffix}", getattr(writers, f"write_{suffix}")(rows))
    assert [each.is_restricted or each.type == "sar" for each in documents] == expected


def test_group_value_changes_no_legacy_id(read_file):
    content = "{},Date{},Notes\nY,2026-03-14,First note.\n,,Second note.\n"
    grouped, [] = read_file("a.csv", content.format(f"Restricted {UP}", f" {UP}"))
    plain, [] = read_file("a.csv", content.format("Restricted", ""))
    assert [*map(get_legacy_id, grouped)] == [*map(get_legacy_id, plain)]
    assert grouped[1].created_at == grouped[0].created_at

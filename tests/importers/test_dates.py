"""A record gets its own date or a rejection, and keeps the ID that it had without that date."""

import json
from datetime import UTC, date, datetime

import pytest
from openpyxl.utils.datetime import CALENDAR_MAC_1904

from tests.importers import writers
from tests.importers.documents import get_legacy_id

MARCH_14 = datetime(2026, 3, 14, tzinfo=UTC)


@pytest.mark.parametrize(
    ("value", "date_order"),
    [
        ("26-03-14", None),
        ("26-03-14", "mdy"),
        ("260314", None),
        ("20526", None),
        ("26073", None),
    ],
)
def test_date_with_two_readings_is_rejected(read_file, value, date_order):
    documents, [rejection] = read_file(
        "a.csv", f"text,date\nPaid.,{value}\n", date_order=date_order
    )
    assert (documents, rejection.code) == ([], "invalid_date")


@pytest.mark.parametrize(
    ("value", "date_order"),
    [
        ("14-03-26", "dmy"),
        ("03-14-26", None),
        ("14/03/26", "dmy"),
        ("03/14/26", None),
        ("26/03/14", "ymd"),
        ("26.3.14", "ymd"),
        ("260314", "ymd"),
        ("3/14/2026", "ymd"),
        ("14-MAR-26", None),
        ("20260314", None),
        ("46095", None),
    ],
)
def test_short_date_with_one_reading_is_read(read_file, value, date_order):
    [document], _ = read_file("a.csv", f"text,date\nPaid.,{value}\n", date_order=date_order)
    assert document.created_at == MARCH_14


def test_date_order_does_not_apply_to_an_iso_date_after_a_weekday(read_file):
    [document], _ = read_file("a.csv", "text,date\nPaid.,Wed 2026-03-04\n", date_order="dmy")
    assert document.created_at.date() == date(2026, 3, 4)


def test_merged_cell_dates_all_its_rows_and_changes_no_legacy_id(read_file):
    rows = [["Notes", "Date"], ["Opened.", date(2026, 3, 14)], ["Paid."], ["Closed.", "#N/A"]]
    documents, _ = read_file(
        "a.xlsx", writers.edit_workbook(rows, lambda sheet: sheet.merge_cells("B2:B3"))
    )
    assert [each.created_at for each in documents] == [MARCH_14, MARCH_14, None]
    assert get_legacy_id(documents[1]) == get_legacy_id(
        read_file("b.xlsx", writers.write_xlsx(rows))[0][1]
    )


def test_serial_number_counts_from_the_epoch_of_its_workbook(read_file):
    rows = [["Notes", "Date"], ["Paid.", (MARCH_14.date() - CALENDAR_MAC_1904.date()).days]]
    content = writers.edit_workbook(
        rows, lambda sheet: setattr(sheet.parent, "epoch", CALENDAR_MAC_1904)
    )
    assert [each.created_at for each in read_file("a.xlsx", content)[0]] == [MARCH_14]


def test_transcript_keeps_its_id_and_date(read_file):
    record = {"Transcript": [{"ParticipantRole": "CUSTOMER", "Content": "I paid."}]}
    [unnamed], _ = read_file("a.json", json.dumps(record))
    [document], _ = read_file(
        "a.json", json.dumps(record | {"id": "F1", "created_at": "2026-03-14"})
    )
    assert (document.id, document.created_at, document.alias_ids) == (
        "F1",
        MARCH_14,
        (get_legacy_id(unnamed),),
    )

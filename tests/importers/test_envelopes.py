"""A change event's operation and log time are no columns of its row."""

from datetime import UTC, datetime

import pytest

from fedanswer.common.protocol.document import Deletion, Document
from fedanswer.member.importers import ImportOptions
from fedanswer.member.importers.records import parse_records
from tests.importers.test_changes import TEXT, summarize, write_rows

LOG_TIME = "2026-03-14 09:30:00+00"
DATE = datetime(2024, 2, 1, tzinfo=UTC)


def create_debezium_event(row, is_deleted):
    return {"op": "d", "before": row} if is_deleted else {"op": "c", "after": row}


# Each adds an envelope to a row.
FEEDS = {
    "debezium": create_debezium_event,
    "flattened": lambda row, is_deleted: row | {"__op": "cd"[is_deleted]},
    "rewritten": lambda row, is_deleted: row | {"__deleted": is_deleted},
    "trigger": lambda row, is_deleted: (
        row | {"op": ("UPSERT", "DELETE")[is_deleted], "logged_at": LOG_TIME}
    ),
    "delta": lambda row, is_deleted: row | {"_change_type": ("insert", "delete")[is_deleted]},
    "dms": lambda row, is_deleted: {"Op": "ID"[is_deleted]} | row,
    "flink": lambda row, is_deleted: row | {"row_kind": ("+I", "-D")[is_deleted]},
    "snowflake": lambda row, is_deleted: (
        row | {"METADATA$ACTION": ("INSERT", "DELETE")[is_deleted]}
    ),
    "sql_server": lambda row, is_deleted: row | {"__$operation": (2, 1)[is_deleted]},
}


def write_events(feed, columns):
    row = {"id": 1, "text": TEXT} | columns
    return write_rows("jsonl", [FEEDS[feed](row, is_deleted) for is_deleted in (False, True)])


@pytest.mark.parametrize("feed", FEEDS)
@pytest.mark.parametrize(
    ("columns", "declared"),
    [
        ({"voided": False}, "voided"),
        ({"operation": "D"}, ""),
        ({"change_type": "Removed"}, ""),
        ({"deleted": True}, ""),
    ],
)
def test_declaration_does_not_disable_the_envelope(read_changes, feed, columns, declared):
    rows = read_changes("a.jsonl", write_events(feed, columns), [f"is_deleted={declared}"])
    assert summarize(rows) == [(Document, "1"), (Deletion, "1")]


def test_debezium_deletes_even_if_its_image_has_only_the_key(read_changes):
    content = write_rows("jsonl", [create_debezium_event({"id": 1}, True)])
    assert summarize(read_changes("a.jsonl", content, ["is_deleted="])) == [(Deletion, "1")]


@pytest.mark.parametrize("feed", FEEDS)
@pytest.mark.parametrize(("name", "value"), [("change_type", "Removed"), ("operation", "D")])
def test_row_that_contradicts_its_envelope_needs_a_declaration(read_changes, feed, name, value):
    content = write_events(feed, {name: value})
    assert summarize(read_changes("a.jsonl", content)) == ["ambiguous_column", (Deletion, "1")]
    rows = read_changes("a.jsonl", content, [f"is_deleted={name}"])
    assert summarize(rows) == [(Deletion, "1")] * 2


@pytest.mark.parametrize("declared", ["", "deleted"])
def test_declaration_disables_the_op_of_a_payment(read_changes, declared):
    content = f"id,text,op,deleted\n1,{TEXT},D,N\n"
    assert read_changes("a.csv", content, [f"is_deleted={declared}"])[0].text == TEXT


@pytest.mark.parametrize("name", ["ts", "event_time"])
def test_op_of_a_payment_may_precede_its_time(read_changes, name):
    content = f"id,text,op,{name},deleted\n1,{TEXT},D,{LOG_TIME},N\n"
    assert summarize(read_changes("a.csv", content, ["is_deleted="])) == [(Document, "1")]
    assert summarize(read_changes("a.csv", content, ["is_deleted=deleted"])) == [(Deletion, "1")]
    [notice] = read_changes.notices
    assert notice.cause.startswith("columns ['op'] delete records")


def test_declared_flag_deletes_without_a_notice(read_changes):
    rows = read_changes("a.csv", f"id,text,Voided\n1,{TEXT},Y\n", ["is_deleted=voided"])
    assert (summarize(rows), read_changes.notices) == ([(Deletion, "1")], [])


@pytest.mark.parametrize("feed", FEEDS)
@pytest.mark.parametrize("name", ["incident_date", "Date Logged", "event_time", "recorded_at", "x"])
def test_event_has_the_date_of_its_exported_row(read_changes, feed, name):
    content = write_events(feed, {"dt": "2026-03-14", name: "2024-02-01"})
    assert read_changes("a.jsonl", content)[0].inferred_date == (None if name == "x" else DATE)


@pytest.mark.parametrize("declarations", [[], ["is_deleted="], ["version="]])
@pytest.mark.parametrize(
    "envelope", ["op,logged_at", "operation,logged_at", "op,ts", "op,event_time", "op,recorded_at"]
)
def test_log_time_dates_no_row(read_changes, envelope, declarations):
    content = f"id,text,{envelope}\n1,{TEXT},INSERT,{LOG_TIME}\n"
    assert read_changes("a.csv", content, declarations)[0].inferred_date is None


def test_table_may_have_a_logged_at_of_its_own(read_changes):
    row = {"id": 1, "text": TEXT, "ts": LOG_TIME, "logged_at": "2024-02-01"}
    rows = read_changes("a.jsonl", write_rows("jsonl", [row, create_debezium_event(row, False)]))
    assert [each.inferred_date for each in rows] == [DATE, DATE]


def test_feed_of_a_table_without_a_text_column_equals_its_export(read_changes):
    row = {"id": 1, "Name": "Ana Ruiz", "Account": "48392017", "version": 4}
    [exported] = read_changes("a.csv", write_rows("csv", [row]))
    [changed] = read_changes("a.csv", write_rows("csv", [FEEDS["trigger"](row, False)]))
    assert changed.text == exported.text


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("type", "call_transcript"),
        ("title", "Wire"),
        ("created_at", "2024-02-01"),
        ("is_restricted", True),
        ("is_deleted", True),
        ("role", "victim"),
        ("disposition", "cleared"),
        ("version", 7),
    ],
)
def test_program_states_a_field_that_the_files_of_its_source_lack(field, value):
    records = [{"id": "1", "text": TEXT, field: value}]
    options = ImportOptions(column_map=((field, ""),))
    [actual], [expected] = parse_records(records, options), parse_records(records)
    assert actual.is_restricted if field == "is_restricted" else actual == expected


def test_program_keeps_the_doubtful_columns_disabled():
    record = {"id": "1", "text": TEXT, "Operation": "D", "Restricted Chemicals": "yes"}
    options = ImportOptions(column_map=(("is_deleted", ""), ("is_restricted", "")))
    [row] = parse_records([record | {"is_deleted": False, "is_restricted": False}], options)
    assert (row.text, row.is_restricted) == (TEXT, False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The columns resemble an envelope")
@pytest.mark.parametrize("operation", ["D", "C"])
def test_payment_keeps_its_op_and_the_time_after_it(read_changes, operation):
    content = f"id,text,op,event_time,deleted\n1,{TEXT},{operation},2024-02-01,N\n"
    [row] = read_changes("a.csv", content, ["is_deleted=deleted"])
    assert getattr(row, "inferred_date", None) == DATE

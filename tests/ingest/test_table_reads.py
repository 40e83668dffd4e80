"""Debezium's read of a table has the position of its start, which later commits may precede."""

import pytest

from tests.ingest.test_connectors import format_lines

TIME_MS = 1_773_480_600_000


def create_event(connector, operation, position, text="Read.", delay_s=0, **columns):
    """MySQL's read has no server, the time of the server's zone, and an earlier position."""
    row, is_read = {"id": 1, "text": text, "restricted": False} | columns, operation == "r"
    time_ms = TIME_MS + (position + delay_s) * 1000
    origin = {"db": "cases", "table": "notes", "lsn": position, "ts_ms": time_ms}
    if connector == "mysql":
        time_ms += is_read * 13 * 3_600_000
        origin |= {"lsn": None, "ts_ms": time_ms, "server_id": 7 * (not is_read)}
        origin |= {"file": "log.000003", "pos": position - 15 * is_read, "row": 0}
    image = {"before" if operation == "d" else "after": row}
    return image | {"op": operation, "source": origin}


@pytest.fixture(params=["mysql", "postgresql"])
def import_events(request, import_file):
    def write_and_import(*events, **columns):
        lines = format_lines(*(create_event(request.param, *e, **columns) for e in events))
        return import_file("a.jsonl", lines, source="notes", mode="upsert").get("1")

    return write_and_import


@pytest.mark.parametrize(
    ("operation", "columns", "expected_text"),
    [("u", {}, "New."), ("d", {}, None), ("u", {"restricted": True}, None)],
)
def test_streamed_change_follows_a_read(machine, import_events, operation, columns, expected_text):
    events = [("r", 100), ("u", 90, "Edited."), (operation, 95, "New.")]
    assert [import_events(each) for each in events[:2]] == ["Read.", "Edited."]
    assert import_events(events[2], **columns) == expected_text
    machine.start_silo()
    assert [import_events(each) for each in events[:2]] == [expected_text] * 2


def test_events_of_one_import_restore_a_lost_disk(machine, import_events):
    for _ in range(2):
        assert import_events(("r", 100), ("u", 90, "Edited."), ("u", 95, "New.")) == "New."
        assert machine.is_complete
        machine.replace_disk()


def test_streamed_change_lifts_the_marking_of_a_read(import_events):
    assert import_events(("r", 100), restricted=True) is None
    assert import_events(("u", 90, "Lifted.")) == "Lifted."


def test_streamed_marking_of_a_rejected_row_outlasts_a_repeated_read(import_events):
    import_events(("r", 100))
    assert import_events(("u", 90, ""), restricted=True) is None
    assert import_events(("r", 100)) is None


def test_second_read_outranks_the_changes_that_it_has_replaced(import_events):
    import_events(("r", 100), ("u", 150, "Edited."))
    assert import_events(("r", 200, "Second."), ("u", 150, "Edited."), ("r", 100)) == "Second."
    assert import_events(("u", 190, "New."), ("r", 200, "Second.")) == "New."


@pytest.mark.parametrize("operation", ["u", "d"])
def test_change_from_days_before_a_read_is_skipped(import_events, operation):
    import_events(("r", 100))
    assert import_events((operation, 90, "Old.", -3 * 86_400)) == "Read."


@pytest.mark.parametrize("operation", ["u", "d"])
def test_change_from_just_before_a_read_is_skipped(request, import_events, operation):
    if request.node.callspec.params["import_events"] == "postgresql":
        reason = "Neither its position nor its time shows whether the read has seen it"
        request.applymarker(pytest.mark.xfail(strict=True, reason=reason))
    import_events(("r", 100))
    assert import_events((operation, 50, "Old.")) == "Read."

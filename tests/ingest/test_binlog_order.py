"""MySQL's log orders its events, whatever counter or time their rows have."""

import random

import pytest

from tests.ingest.test_connectors import format_lines
from tests.ingest.test_table_reads import TIME_MS, create_event

OPTIONS = {"source": "notes", "mode": "upsert"}
# The values of a row's own version, ascending.
VERSIONS = {
    "version": [0, 1, 2],
    "updated_at": [TIME_MS + days * 86_400_000 for days in (-9, -5, 1)],
}


def generate_events(generator, column):
    """Yield the events of one key, each with the searchable text after it."""
    operation = generator.choice("rc")
    for position in range(100, 112):
        columns = {column: generator.choice(VERSIONS[column])}
        columns["restricted"] = generator.random() < 0.3
        text = f"Note {generator.randrange(3)}."
        is_hidden = operation == "d" or columns["restricted"]
        yield (
            create_event("mysql", operation, position, text, **columns),
            None if is_hidden else text,
        )
        operation = "c" if operation == "d" else generator.choice("uud")


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("column", VERSIONS)
def test_silo_follows_the_log(import_file, column, seed):
    """Each import has the next events, or repeats earlier ones."""
    generator = random.Random(seed)
    events, expected_texts = zip(*generate_events(generator, column), strict=True)
    end = 0
    while end < len(events):
        start, end = end, min(end + generator.randint(1, 3), len(events))
        for batch in (events[start:end], [generator.choice(events[:end])]):
            texts = import_file("a.jsonl", format_lines(*batch), **OPTIONS)
            assert texts.get("1") == expected_texts[end - 1]


@pytest.mark.parametrize("column", VERSIONS)
def test_row_keeps_its_order_with_an_export(machine, import_file, column):
    def import_export(text, version):
        row = {"id": 1, "text": text, "restricted": False, column: version}
        return import_file("all.jsonl", format_lines(row), source="notes", mode="snapshot")

    def import_event(position, text, version):
        event = create_event("mysql", "u", position, text, **{column: version})
        return import_file("a.jsonl", format_lines(event), **OPTIONS)

    first, second, third = VERSIONS[column]
    assert import_event(1, "Second.", second) == import_export("First.", first) == {"1": "Second."}
    assert import_export("Third.", third) == import_event(1, "Second.", second) == {"1": "Third."}
    import_event(2, "Third.", third)
    import_export("Third.", third)
    assert import_event(3, "Reverted.", first) == {"1": "Reverted."}
    machine.replace_disk()
    assert import_export("Reverted.", first) == {"1": "Reverted."}
    assert not machine.list_missing_sources()


@pytest.mark.xfail(strict=True, reason="The event resembles one that precedes a wait for a lock")
def test_event_follows_a_reset_of_the_log_within_an_hour(import_file):
    first = create_event("mysql", "u", 900, version=1)
    second = create_event("mysql", "u", 4, delay_s=1000, version=2, restricted=True)
    assert import_file("a.jsonl", format_lines(first, second), **OPTIONS) == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only times order two servers' logs")
def test_event_follows_a_failover_to_a_server_with_an_earlier_clock(import_file):
    first = create_event("mysql", "u", 900, version=1)
    second = create_event("mysql", "u", 4, delay_s=890, version=2, restricted=True)
    second["source"]["server_id"] = 8
    assert import_file("a.jsonl", format_lines(first, second), **OPTIONS) == {}

"""A text key has only 2 bytes for a record's time, and 2 for its title."""

from datetime import UTC, datetime, timedelta
from itertools import count

import pytest

from fedanswer.common.protocol.document import Document
from fedanswer.member.compat.retraction_keys import compute_text_key

TEXT = "Card blocked after a velocity alert."
DIGEST_GAP = pytest.mark.xfail(strict=True, reason="Tombstones and the ledger have only digests")
VALUE_FUNCTIONS = {
    "title": lambda number: f"Account {71100000 + number}",
    "created_at": lambda number: datetime(2026, 1, 1, 0, 0, 1, tzinfo=UTC) + timedelta(number),
}


def find_colliding_values(column, get_reference):
    values_by_key, values = {}, map(VALUE_FUNCTIONS[column], count())
    while True:
        value = next(values)
        key = compute_text_key(Document("-", TEXT, **{column: value}), get_reference)
        if values_by_key.setdefault(key, value) != value:
            return values_by_key[key], value


@pytest.mark.parametrize("column", VALUE_FUNCTIONS)
@pytest.mark.parametrize(
    "state", ["live", *(pytest.param(name, marks=DIGEST_GAP) for name in ("deleted", "recovered"))]
)
def test_retraction_keeps_a_row_with_the_same_digest(machine, import_file, column, state):
    values = find_colliding_values(column, machine.collection.get_reference)
    table = f"Notes,{column}\n" + "".join(f"{TEXT},{value}\n" for value in values)
    retracted_id, other_id = import_file("a.csv", table, source="alerts", mode="snapshot")
    machine.delete_documents([retracted_id] * (state == "deleted"))
    machine.retract_documents([retracted_id])
    assert list(machine.read_texts()) == [other_id]
    if state == "recovered":
        machine.replace_disk()
    assert list(import_file("a.csv", table, source="alerts", mode="snapshot")) == [other_id]

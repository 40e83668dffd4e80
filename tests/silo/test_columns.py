"""The compiled tables of accounts and of call IDs, against dictionaries."""

from random import Random

import numpy as np
import pytest

from fedanswer.common.protocol.pages import SHORT_CALL_ID_BYTES
from fedanswer.member.index.kernels.accounts import MEMBER_TEMPLATE
from fedanswer.member.index.kernels.calls import CALL_TABLE_DTYPE, RING_SIZE, add_call_ids
from fedanswer.member.silo.release import account_table
from fedanswer.member.silo.release.account_table import AccountTable


@pytest.mark.parametrize("multiplier", [0, 0x9E3779B97F4A7C1], ids=["colliding", "random"])
def test_each_name_keeps_one_row_under_its_member_while_the_table_grows(multiplier, monkeypatch):
    for name in ("MIN_SLOT_ROWS", "MIN_ROW_CAPACITY", "MIN_NAME_CAPACITY"):
        monkeypatch.setattr(account_table, name, 1)
    random, table, expected_rows = Random(0), AccountTable(), {}
    table.counts["key"], table.counts["free_count"][MEMBER_TEMPLATE] = multiplier, 10**6
    for _ in range(150):
        names = [
            f"bank-{random.randrange(30)}/{'é' * random.choice([0, 20, 200])}{random.randrange(99)}"
            for _ in range(random.randint(1, 64))
        ]
        rows = table.find_rows(names)
        assert [expected_rows.setdefault(*pair) for pair in zip(names, rows, strict=True)] == [
            *rows
        ]
        assert list(table.get_names(rows)) == names
        members = table.get_names(table.counts["parent_row"][rows])
        assert list(members) == [name.partition("/")[0] for name in names]
    assert len(list(table.list_accounts())) == len(expected_rows) + 2 * 30


@pytest.mark.parametrize("multiplier", [1, 0x9E3779B97F4A7C1], ids=["colliding", "random"])
def test_call_is_linked_to_its_latest_attempt_that_has_not_expired(multiplier):
    random, table, latest_numbers, number = Random(0), np.zeros(1, CALL_TABLE_DTYPE), {}, 1
    table["multiplier"] = multiplier
    while number < 2 * RING_SIZE:
        keys = [random.randrange(RING_SIZE) for _ in range(random.randint(1, 256))]
        oldest_number, expected = max(number + len(keys) - RING_SIZE, 1), {}
        for index, key in enumerate(keys):
            if latest_numbers.get(key, 0) >= oldest_number:
                expected[index] = latest_numbers[key]
            latest_numbers[key] = number + index
        call_ids = b"".join(key.to_bytes(SHORT_CALL_ID_BYTES, "little") for key in keys)
        count = add_call_ids(table, call_ids, oldest_number, number)
        assert dict(table["repeats"][0, :count].tolist()) == expected
        number += len(keys)

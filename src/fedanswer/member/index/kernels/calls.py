"""Finds the earlier attempts of a batch's calls, in hash chains (`member.silo.calls`).

Attempts are numbered from 1. A chain ends at a number that has expired, so nothing is ever removed.
"""

import numpy as np

from fedanswer.common.protocol.fanout import MAX_SILO_BATCH_QUERIES
from fedanswer.common.protocol.pages import SHORT_CALL_ID_BYTES
from fedanswer.member.index.kernels.compiler import short_kernel
from fedanswer.member.index.kernels.intrinsics import get_pointer, prefetch_line
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.kernels.strings import read_word

RING_BITS = 14
RING_SIZE = 1 << RING_BITS

CALL_TABLE_DTYPE = np.dtype(
    [
        ("multiplier", "i8"),  # Odd and secret, because clients choose their call IDs.
        # Of the latest batch: a query's index, and the number of its earlier attempt.
        ("repeats", "i8", (MAX_SILO_BATCH_QUERIES, 2)),
        ("keys", "i8", MAX_SILO_BATCH_QUERIES),
        ("heads", "i8", RING_SIZE),  # The latest attempt with each hash.
        ("ring", [("key", "i8"), ("previous", "i8")], RING_SIZE),
    ]
)


@short_kernel
def add_call_ids(tables: Array, call_ids: bytes, oldest_number: int, first_number: int) -> int:
    """Add the next attempts, and return how many `repeats` have an earlier one's key."""
    table, repeat_count, count = tables[0], 0, len(call_ids) // SHORT_CALL_ID_BYTES
    for index in range(count):
        key = read_word(call_ids, index * SHORT_CALL_ID_BYTES)
        table.keys[index] = key = key * table.multiplier
        prefetch_line(get_pointer(table.heads, key >> 64 - RING_BITS & RING_SIZE - 1))
    for index in range(count):
        key = table.keys[index]
        slot = key >> 64 - RING_BITS & RING_SIZE - 1
        number = table.heads[slot]
        while number >= oldest_number and table.ring[number % RING_SIZE].key != key:
            number = table.ring[number % RING_SIZE].previous
        table.repeats[repeat_count, 0], table.repeats[repeat_count, 1] = index, number
        repeat_count += number >= oldest_number
        entry = table.ring[(first_number + index) % RING_SIZE]
        entry.key, entry.previous = key, table.heads[slot]
        table.heads[slot] = first_number + index
    return repeat_count

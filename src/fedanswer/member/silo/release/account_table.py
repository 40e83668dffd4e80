"""The accounts of one budget on one day, as arrays in which a kernel finds and creates them."""

import secrets
from collections.abc import Iterator, Sequence

import numpy as np

from fedanswer.common.protocol.fanout import MAX_SILO_BATCH_QUERIES
from fedanswer.member.index.arrays import create_slots
from fedanswer.member.index.kernels.accounts import (
    ACCOUNT_DTYPE,
    TEMPLATE_COUNT,
    find_accounts,
)
from fedanswer.member.index.kernels.dictionary import fill_slots
from fedanswer.member.index.kernels.layout import Array

NO_COUNTS = np.empty(0, np.int64)
MIN_CAPACITY = 4096


class AccountTable:
    """`counts` has a row for each template, and then for each account. Not thread-safe."""

    def __init__(self) -> None:
        self.counts = np.zeros(TEMPLATE_COUNT, ACCOUNT_DTYPE)
        self.counts["key"] = secrets.randbits(63) | 1
        self.row_count, self._name_size = TEMPLATE_COUNT, 0
        self._slots, self._names = create_slots(0), np.empty(0, np.uint8)
        self.flags = np.zeros(MAX_SILO_BATCH_QUERIES, np.uint8)  # From the latest kernel call.

    def find_rows(
        self, encoded_names: bytes, count: int, max_counts: Array, bulk_flags: bytes = b""
    ) -> tuple[Array, int]:
        """Return the rows of a MessagePack array of `count` names, and whether any is exhausted.

        `max_counts` may be empty.
        """
        # Each name can also add the two accounts of its member.
        if (row_count := self.row_count + 3 * count) > len(self.counts):
            self.counts = _grow(self.counts, row_count)
            self._slots = create_slots(len(self.counts))
            fill_slots(self.counts["key"][: self.row_count].astype(np.uint64), self._slots)
        if (name_size := self._name_size + 3 * len(encoded_names)) > len(self._names):
            self._names = _grow(self._names, name_size)
        rows, table = np.empty(count, np.int64), (self.counts, self._slots, self._names)
        self.row_count, self._name_size, exhausted = find_accounts(
            *table, self.row_count, encoded_names, rows, max_counts, bulk_flags, self.flags
        )
        return rows, exhausted

    def list_flagged_queries(self, flag: int, query_count: int) -> list[int]:
        return np.flatnonzero(self.flags[:query_count] & flag).tolist()

    def get_names(self, rows: Sequence[int]) -> Iterator[str]:
        names, accounts = self._names.data, self.counts[np.array(rows, np.int64)]
        for start, stop in accounts[["name_start", "name_stop"]].tolist():
            yield str(names[start:stop], "utf-8")

    def list_accounts(self, first_row: int = TEMPLATE_COUNT) -> Iterator[tuple[int, str]]:
        """Yield the row and name of each account from `first_row` on."""
        rows = range(first_row, self.row_count)
        return zip(rows, self.get_names(rows), strict=True)


def _grow(values: Array, min_length: int) -> Array:
    grown = np.zeros(max(2 * min_length, MIN_CAPACITY), values.dtype)
    grown[: len(values)] = values
    return grown

"""The accounts of one budget on one day, as arrays in which a kernel finds and creates them."""

import mmap
import secrets
from collections.abc import Iterator, Sequence

import numpy as np

from fedanswer.common.protocol.encoding import encode_message
from fedanswer.member.index.arrays import create_slots
from fedanswer.member.index.kernels.accounts import (
    ACCOUNT_DTYPE,
    ENTRY_DTYPE,
    NO_ROOM,
    TEMPLATE_COUNT,
    find_accounts,
    find_upcoming_rows,
)
from fedanswer.member.index.kernels.dictionary import fill_slots
from fedanswer.member.index.kernels.layout import Array

MIN_SLOT_ROWS = 2048
# All silos outgrow an array in the same batch, so these rarely grow. Unused pages take no memory.
MIN_ROW_CAPACITY, MIN_NAME_CAPACITY = 2**17, 2**22


class AccountTable:
    """`counts` has a row for each template, and then for each account. Not thread-safe.

    `arrays` is what kernels take: `counts`, their hash table, and the bytes of their names.
    """

    def __init__(self) -> None:
        self.counts = np.zeros(TEMPLATE_COUNT, ACCOUNT_DTYPE)
        self.counts["key"], self.counts["row_count"] = secrets.randbits(63) | 1, TEMPLATE_COUNT
        self.arrays = self.counts, create_slots(0), np.empty(0, np.uint8)

    @property
    def row_count(self) -> int:
        return int(self.counts["row_count"][0])

    def reserve_room(self, encoded_names: bytes, count: int) -> None:
        """Grow the arrays until `has_room` holds for a MessagePack array of `count` names."""
        counts, slots, names = self.arrays
        used_counts = counts[: self.row_count]
        used_names, row_count = names[: used_counts[-1]["name_stop"]], len(used_counts) + 3 * count
        if row_count > len(counts):
            self.counts = counts = _grow(used_counts, max(2 * row_count, MIN_ROW_CAPACITY))
        if row_count > len(slots) // 2:
            slots = create_slots(max(2 * row_count, MIN_SLOT_ROWS))
            fill_slots(used_counts["key"].astype(np.uint64), slots)
        if (name_size := len(used_names) + 3 * len(encoded_names)) > len(names):
            names = _grow(used_names, max(2 * name_size, MIN_NAME_CAPACITY))
        self.arrays = counts, slots, names

    def admit_entries(self, names: Sequence[str], entries: Array, bulk_flags: bytes = b"") -> int:
        """Apply the kernel `admit_entries`, and return its flags."""
        encoded_names = encode_message(names)
        while (flags := find_accounts(*self.arrays, encoded_names, entries, bulk_flags)) == NO_ROOM:
            self.reserve_room(encoded_names, len(entries))
        return flags

    def find_rows(self, names: Sequence[str]) -> Array:
        """Return the rows of `names`, after creating the missing accounts."""
        self.admit_entries(names, entries := np.zeros(len(names), ENTRY_DTYPE))
        return entries["row"]

    def list_upcoming_rows(self, is_review: bool = False) -> list[int]:
        """Return the accounts that pass half of their block by the next review, at their rate."""
        rows = np.empty(self.row_count, np.int64)
        upcoming_rows: list[int] = rows[: find_upcoming_rows(self.counts, rows, is_review)].tolist()
        return upcoming_rows

    def get_names(self, rows: Sequence[int]) -> Iterator[str]:
        names, indexes = self.arrays[2].data, np.array(rows, np.int64)
        starts, stops = (self.counts[end][indexes].tolist() for end in ("name_start", "name_stop"))
        for start, stop in zip(starts, stops, strict=True):
            yield str(names[start:stop], "utf-8")

    def list_accounts(self, first_row: int = TEMPLATE_COUNT) -> Iterator[tuple[int, str]]:
        """Yield the row and name of each account from `first_row` on."""
        rows = range(first_row, self.row_count)
        return zip(rows, self.get_names(rows), strict=True)


def _grow(values: Array, length: int) -> Array:
    grown = np.frombuffer(mmap.mmap(-1, length * values.itemsize, mmap.MAP_PRIVATE), values.dtype)
    grown[: len(values)] = values
    return grown

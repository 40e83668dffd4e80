"""Checks and charges a whole batch against one day's accounts (`member.silo.quota`).

`rows` has the account of each query's investigator. Results are bitmaps of queries.
"""

import numpy as np

from fedanswer.member.index.kernels.compiler import short_kernel, subroutine
from fedanswer.member.index.kernels.layout import Array, Struct

ACCOUNT_DTYPE = np.dtype(
    [
        ("parent_row", "i8"),  # Of an investigator's member.
        ("limit", "i8"),
        ("remaining_count", "i8"),
        ("planned_count", "i8"),
        ("due_count", "i8"),  # The `planned_count` at which a top-up is sent.
        ("covered_count", "i8"),
    ]
)


@subroutine
def _is_exhausted(accounts: Array, row: int, max_count: int) -> bool:
    member = accounts[accounts[row].parent_row]
    return bool(max_count > max(min(accounts[row].remaining_count, member.remaining_count), 0))


@subroutine
def _keeps_half(account: Struct, count: int) -> bool:
    """Return whether more than half of the limit remains before the last of `count` is charged."""
    return bool(2 * (account.remaining_count - count + 1) > account.limit)


@short_kernel
def find_exhausted_queries(accounts: Array, rows: Array, max_counts: Array) -> int:
    """Return the queries whose investigator or member has less than their `max_counts` left."""
    exhausted = 0
    for index in range(len(rows)):
        exhausted |= _is_exhausted(accounts, rows[index], max_counts[index]) << index
    return exhausted


@short_kernel
def charge_accounts(
    accounts: Array, rows: Array, max_counts: Array, counts: Array, optional_counts: Array
) -> tuple[int, int]:
    """Charge `counts` in order. Return the exhausted queries, and those that make a top-up due.

    `optional_counts` may be empty. Each is added to its query's `counts` and `max_counts` if over
    half of both limits remains. Counts that are not charged become zero.
    """
    exhausted = due = 0
    for index in range(len(rows)):
        account = accounts[rows[index]]
        member = accounts[account.parent_row]
        if len(optional_counts) and optional_counts[index]:
            total = max_counts[index] + optional_counts[index]
            optional_counts[index] *= _keeps_half(account, total) and _keeps_half(member, total)
            counts[index] += optional_counts[index]
            max_counts[index] += optional_counts[index]
        if _is_exhausted(accounts, rows[index], max_counts[index]):
            counts[index], exhausted = 0, exhausted | 1 << index
        for level in (account, member):
            level.remaining_count -= counts[index]
            level.planned_count += max_counts[index]
            due |= (max_counts[index] > 0 and level.planned_count >= level.due_count) << index
    return exhausted, due

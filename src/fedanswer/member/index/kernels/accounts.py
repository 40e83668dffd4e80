"""Finds, checks and charges a whole batch in one day's accounts (`member.silo.quota`).

`rows` has the account of each query's investigator. `flags` gets EXHAUSTED and DUE for each query.
`bulk_flags` is that of the batch.
"""

import numpy as np

from fedanswer.member.index.kernels.compiler import short_kernel, subroutine
from fedanswer.member.index.kernels.dictionary import get_first_slot
from fedanswer.member.index.kernels.intrinsics import get_pointer, prefetch_line
from fedanswer.member.index.kernels.layout import ABSENT, Array, Struct
from fedanswer.member.index.kernels.strings import SLASH, locate_string, open_array

# The first rows are the initial values of each kind of account. A member's investigators beyond its
# `free_count` share the account `MEMBER/`, which refuses everything. The row after a member's is
# its account `MEMBER*`, which bulk queries charge too.
INVESTIGATOR_TEMPLATE, MEMBER_TEMPLATE, BULK_TEMPLATE, OVERFLOW_TEMPLATE, TEMPLATE_COUNT = range(5)
BULK_SUFFIX = "*"
_BULK_SUFFIX_BYTE = ord(BULK_SUFFIX)
EXHAUSTED, DUE = 1, 2

ACCOUNT_DTYPE = np.dtype(
    [
        ("key", "i8"),  # The name's hash. In a template, its odd and secret multiplier.
        ("name_start", "i8"),
        ("name_stop", "i8"),
        ("parent_row", "i8"),  # Of an investigator's member.
        ("limit", "i8"),
        ("remaining_count", "i8"),
        ("planned_count", "i8"),
        ("due_count", "i8"),  # The `planned_count` at which a top-up is sent.
        ("covered_count", "i8"),
        ("block", "i8"),
        ("reviewed_count", "i8"),  # The `planned_count` at the last periodic review.
        ("allowance", "i8"),  # The limit, less the reservations of earlier boots.
        ("inherited_count", "i8"),  # What those certainly charged.
        ("free_count", "i8"),  # Of a member's investigator accounts.
    ]
)

Table = tuple[Array, Array, Array]  # The accounts, their hash table, and the bytes of their names.


@subroutine
def _is_bulk(bulk_flags: bytes, index: int) -> bool:
    return bool(len(bulk_flags) > 0 and bulk_flags[index] != 0)


@subroutine
def _is_exhausted(accounts: Array, row: int, max_count: int, is_bulk: bool) -> bool:
    parent_row = accounts[row].parent_row
    remaining_count = min(accounts[row].remaining_count, accounts[parent_row].remaining_count)
    remaining_count = min(remaining_count, accounts[parent_row + is_bulk].remaining_count)
    return bool(max_count > max(remaining_count, 0))


@subroutine
def _keeps_half(accounts: Array, row: int, count: int, is_bulk: bool) -> bool:
    """Return whether over half of each limit remains before the last of `count` is charged.

    What bulk queries have spent lowers the member's limit, so that it affects no investigator more.
    """
    account = accounts[row]
    member, bulk = accounts[account.parent_row], accounts[account.parent_row + 1]
    bulk_count = bulk.inherited_count + bulk.allowance - bulk.remaining_count
    return bool(
        2 * (account.remaining_count - count + 1) > account.limit
        and 2 * (member.remaining_count - count + 1) > member.limit - bulk_count
        and (not is_bulk or 2 * (bulk.remaining_count - count + 1) > bulk.limit)
    )


@subroutine
def _charge_account(account: Struct, count: int, max_count: int) -> int:
    account.remaining_count -= count
    account.planned_count += max_count
    return int(DUE * (max_count > 0 and account.planned_count >= account.due_count))


@subroutine
def _hash_name(accounts: Array, content: bytes, start: int, stop: int) -> int:
    key, multiplier = stop - start, accounts[0].key
    for first in range(start, stop, 8):
        for index in range(first, min(first + 8, stop)):
            key ^= int(np.int64(content[np.uint64(index)])) << 8 * (index - first)
        key *= multiplier
        key = (key ^ key >> 32 & 0xFFFFFFFF) * multiplier
    return int(key)


@subroutine
def _find_slot(table: Table, content: bytes, start: int, stop: int, key: int) -> int:
    """Return the slot that holds the row of a name, or else an empty slot."""
    accounts, slots, names = table
    slot = get_first_slot(key, len(slots))
    while slots[slot] != ABSENT:
        account = accounts[slots[slot]]
        is_candidate = account.key == key and slots[slot] >= TEMPLATE_COUNT
        if is_candidate and account.name_stop - account.name_start == stop - start:
            name, differences = get_pointer(names, account.name_start - start), 0
            for index in range(start, stop):
                differences |= name[index] ^ content[np.uint64(index)]
            if not differences:
                break
        slot = slot + 1 if slot + 1 < len(slots) else 0
    return slot


@subroutine
def _open_account(
    table: Table, row_count: int, content: bytes, name: tuple[int, int], template: int
) -> int:
    """Return the row of the range `name` of `content`. A new account gets row `row_count`."""
    (accounts, slots, names), (start, stop) = table, name
    key = _hash_name(accounts, content, start, stop)
    slot = _find_slot(table, content, start, stop, key)
    if slots[slot] == ABSENT:
        accounts[row_count] = accounts[template]
        account, slots[slot] = accounts[row_count], row_count
        account.key, account.parent_row = key, row_count
        account.name_start = accounts[row_count - 1].name_stop
        account.name_stop = account.name_start + stop - start
        for index in range(stop - start):
            names[account.name_start + index] = content[start + index]
    return int(slots[slot])


@subroutine
def _add_bulk_account(table: Table, row: int) -> None:
    """Create it in `row`, after its member. Only that position finds it."""
    accounts, _, names = table
    accounts[row] = accounts[BULK_TEMPLATE]
    account, member = accounts[row], accounts[row - 1]
    size = member.name_stop - member.name_start
    account.key, account.parent_row = ~member.key, row - 1
    account.name_start, account.name_stop = member.name_stop, member.name_stop + size + 1
    for index in range(size):
        names[account.name_start + index] = names[member.name_start + index]
    names[account.name_start + size] = _BULK_SUFFIX_BYTE


@subroutine
def _add_account(
    table: Table, row_count: int, content: bytes, start: int, stop: int
) -> tuple[int, int]:
    """Return the row of a name that has no account yet, and the new number of rows."""
    accounts, slash = table[0], start
    while slash < stop and content[slash] != SLASH:
        slash += 1
    parent_row = _open_account(table, row_count, content, (start, slash), MEMBER_TEMPLATE)
    if parent_row == row_count:
        _add_bulk_account(table, row_count + 1)
        row_count += 2
    if slash == stop:
        return parent_row, row_count
    if accounts[parent_row].free_count and slash + 1 < stop:
        accounts[parent_row].free_count -= 1
        row = _open_account(table, row_count, content, (start, stop), INVESTIGATOR_TEMPLATE)
    else:
        row = _open_account(table, row_count, content, (start, slash + 1), OVERFLOW_TEMPLATE)
    accounts[row].parent_row = parent_row
    return row, max(row_count, row + 1)


@short_kernel
def find_accounts(
    accounts: Array,
    slots: Array,
    names: Array,
    row_count: int,
    askers: bytes,
    rows: Array,
    max_counts: Array,
    bulk_flags: bytes,
    flags: Array,
) -> tuple[int, int, int]:
    """Fill `rows` for a MessagePack array of names, and create the missing accounts.

    Return the new numbers of rows and of name bytes, and whether any query's investigator or member
    has less than its `max_counts` left. The first two passes overlap the batch's cache misses.
    """
    table, exhausted = (accounts, slots, names), 0
    stop = first_offset = open_array(askers)[0]
    for index in range(len(rows)):
        start, stop = locate_string(askers, stop)
        rows[index] = _hash_name(accounts, askers, start, stop)
        prefetch_line(get_pointer(slots, get_first_slot(rows[index], len(slots))))
    for key in rows:
        account = accounts[max(slots[get_first_slot(key, len(slots))], 0)]
        prefetch_line(get_pointer(names, account.name_start))
    stop = first_offset
    for index in range(len(rows)):
        start, stop = locate_string(askers, stop)
        rows[index] = slots[_find_slot(table, askers, start, stop, rows[index])]
        if rows[index] == ABSENT:
            rows[index], row_count = _add_account(table, row_count, askers, start, stop)
    for index in range(len(max_counts)):
        is_bulk = _is_bulk(bulk_flags, index)
        flags[index] = EXHAUSTED * _is_exhausted(accounts, rows[index], max_counts[index], is_bulk)
        exhausted |= flags[index]
    return row_count, accounts[row_count - 1].name_stop, exhausted


@short_kernel
def charge_accounts(
    accounts: Array,
    rows: Array,
    max_counts: Array,
    counts: Array,
    optional_counts: Array,
    bulk_flags: bytes,
    flags: Array,
) -> int:
    """Charge `counts` in order, and return the union of `flags`. DUE makes a top-up due.

    `optional_counts` may be empty. Each is added to its query's `counts` and `max_counts` if over
    half of each limit remains. Counts that are not charged become zero.
    """
    union = 0
    for index in range(len(rows)):
        row, is_bulk = rows[index], _is_bulk(bulk_flags, index)
        if len(optional_counts) and optional_counts[index]:
            total = max_counts[index] + optional_counts[index]
            optional_counts[index] *= _keeps_half(accounts, row, total, is_bulk)
            counts[index] += optional_counts[index]
            max_counts[index] += optional_counts[index]
        flags[index] = EXHAUSTED * _is_exhausted(accounts, row, max_counts[index], is_bulk)
        if flags[index]:
            counts[index] = 0
        count, max_count, parent_row = counts[index], max_counts[index], accounts[row].parent_row
        flags[index] |= _charge_account(accounts[row], count, max_count)
        flags[index] |= _charge_account(accounts[parent_row], count, max_count)
        if is_bulk:
            flags[index] |= _charge_account(accounts[parent_row + 1], count, max_count)
        union |= flags[index]
    return union

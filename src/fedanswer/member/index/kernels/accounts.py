"""Finds, checks and charges a whole batch in one day's accounts (`member.silo.quota`).

`entries` has an ENTRY_DTYPE record for each query, and `bulk_flags` is that of the batch.
"""

import numpy as np

from fedanswer.member.index.kernels.compiler import short_kernel, subroutine
from fedanswer.member.index.kernels.dictionary import get_first_slot
from fedanswer.member.index.kernels.intrinsics import get_pointer, prefetch_line
from fedanswer.member.index.kernels.layout import ABSENT, Array, Struct
from fedanswer.member.index.kernels.strings import SLASH, hash_string, locate_string, open_array
from fedanswer.member.index.kernels.structs import define_struct

# The first rows are the initial values of each kind of account. A member's investigators beyond its
# `free_count` share the account `MEMBER/`, which refuses everything. The row after a member's is
# its account `MEMBER*`, which bulk queries charge too.
INVESTIGATOR_TEMPLATE, MEMBER_TEMPLATE, BULK_TEMPLATE, OVERFLOW_TEMPLATE, TEMPLATE_COUNT = range(5)
BULK_SUFFIX = "*"
_BULK_SUFFIX_BYTE = ord(BULK_SUFFIX)
EXHAUSTED, DUE, NO_ROOM = 1, 2, 4  # Flags that kernels return for a whole batch.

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
        ("row_count", "i8"),  # Of the table, in its first row.
        ("padding", "i8"),  # A query reads only the first of an account's two cache lines.
    ]
)
ENTRY_DTYPE = define_struct(
    row="i8",  # Of the investigator's account.
    max_count="i4",
    count="i4",  # What is charged.
    optional_count="i4",  # See `charge_entries`.
    refused_count="i4",  # The `max_count` that an account lacked, or 0.
    sequence="i4",  # Of the first top-up after the charge. It is 0 before the charge.
    is_due="u1",  # The charge made a top-up due.
    is_exempt="u1",  # Its `count` is not charged.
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
    key = hash_string(content, start, stop, accounts[0].key)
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


@subroutine
def _check_entry(accounts: Array, entry: Struct, is_bulk: bool) -> int:
    if entry.refused_count or not _is_exhausted(accounts, entry.row, entry.max_count, is_bulk):
        return 0
    entry.refused_count = entry.max_count
    return EXHAUSTED


@subroutine
def has_room(table: Table, askers: bytes, count: int) -> bool:
    """Each of `count` names can add its own account, and the two of its member."""
    accounts, slots, names = table
    name_size = accounts[accounts[0].row_count - 1].name_stop + 3 * len(askers)
    row_count = accounts[0].row_count + 3 * count
    return bool(row_count <= min(len(accounts), len(slots) // 2) and name_size <= len(names))


@subroutine
def admit_entries(table: Table, askers: bytes, entries: Array, bulk_flags: bytes) -> int:
    """Find or create the accounts of a MessagePack array of names, for which `table` has room.

    Return EXHAUSTED if any query's investigator or member has less than its `max_count` left. The
    first three passes overlap the batch's cache misses.
    """
    (accounts, slots, names), flags = table, 0
    stop = first_offset = open_array(askers)[0]
    for entry in entries:
        start, stop = locate_string(askers, stop)
        entry.row = hash_string(askers, start, stop, accounts[0].key)
        prefetch_line(get_pointer(slots, get_first_slot(entry.row, len(slots))))
    for entry in entries:
        prefetch_line(get_pointer(accounts, slots[get_first_slot(entry.row, len(slots))]))
    for entry in entries:
        account = accounts[max(slots[get_first_slot(entry.row, len(slots))], 0)]
        prefetch_line(get_pointer(names, account.name_start))
        prefetch_line(get_pointer(accounts, account.parent_row))
        prefetch_line(get_pointer(accounts, account.parent_row + 1))
    stop = first_offset
    for index, entry in enumerate(entries):
        start, stop = locate_string(askers, stop)
        entry.row = slots[_find_slot(table, askers, start, stop, entry.row)]
        if entry.row == ABSENT:
            row_count = accounts[0].row_count
            entry.row, accounts[0].row_count = _add_account(table, row_count, askers, start, stop)
        flags |= _check_entry(accounts, entry, _is_bulk(bulk_flags, index))
    return flags


@subroutine
def charge_entries(accounts: Array, entries: Array, bulk_flags: bytes, sequence: int) -> int:
    """Charge each `count` in order, or make it zero. Return EXHAUSTED and DUE.

    An `optional_count` is added to its `count` and `max_count` if over half of each limit remains,
    and otherwise becomes zero.
    """
    flags = 0
    for index, entry in enumerate(entries):
        row, is_bulk = entry.row, _is_bulk(bulk_flags, index)
        if entry.optional_count:
            total = entry.max_count + entry.optional_count
            entry.optional_count *= _keeps_half(accounts, row, total, is_bulk)
            entry.count += entry.optional_count
            entry.max_count += entry.optional_count
        flags |= _check_entry(accounts, entry, is_bulk)
        if entry.refused_count or entry.is_exempt:
            entry.count = 0
        count, max_count, parent_row = entry.count, entry.max_count, accounts[row].parent_row
        due = _charge_account(accounts[row], count, max_count)
        due |= _charge_account(accounts[parent_row], count, max_count)
        if is_bulk:
            due |= _charge_account(accounts[parent_row + 1], count, max_count)
        entry.is_due, entry.sequence, flags = due != 0, sequence, flags | due
    return flags


@short_kernel
def find_accounts(
    accounts: Array, slots: Array, names: Array, askers: bytes, entries: Array, bulk_flags: bytes
) -> int:
    """Apply `admit_entries`, or change nothing and return NO_ROOM."""
    if not has_room((accounts, slots, names), askers, len(entries)):
        return NO_ROOM
    return admit_entries((accounts, slots, names), askers, entries, bulk_flags)


@short_kernel
def charge_accounts(accounts: Array, entries: Array, bulk_flags: bytes, sequence: int) -> int:
    return charge_entries(accounts, entries, bulk_flags, sequence)


@short_kernel
def find_upcoming_rows(accounts: Array, rows: Array, is_review: bool) -> int:
    """List and count the accounts that pass half of their block by the next review."""
    count = 0
    for row in range(accounts[0].row_count):
        account = accounts[row]
        used_count = account.planned_count + account.block - account.covered_count
        expected_count = used_count + account.planned_count - account.reviewed_count
        if used_count > 0 and 2 * expected_count >= account.block:
            rows[count], count = row, count + 1
        if is_review and account.reviewed_count != account.planned_count:
            account.reviewed_count = account.planned_count
    return count

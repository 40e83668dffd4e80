"""One budget's daily limits, spent within reservations that are in the ledger. Sans-IO.

A batch is admitted before its search and charged after it. Each account counts twice:

- `remaining_count` falls by the real cost. It decides refusals.
- `planned_count` rises by `max_count`, the most that a plan can cost. It alone decides when a
  top-up is sent and when a reply waits for one, so neither reveals a hit.

A top-up reserves what is charged plus one block, which bounds the charges of all plans up to
`covered_count`. That count never falls. So every later top-up, committed or not, also bounds what
left under an earlier one, and a successor uses the last that it sees.
"""

import threading
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.fanout import MAX_BATCH_QUERIES, SECONDS_PER_DAY
from fedanswer.member.index.kernels.accounts import (
    ACCOUNT_DTYPE,
    charge_accounts,
    find_exhausted_queries,
)
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.silo.ledger import AccountRecord, Budget, Reservation

BLOCKS_PER_LIMIT = 20  # A crash forfeits at most one block: 5% of the limit.
NEXT_DAY_LEAD_S = 30
RETAINED_DAY_COUNT = 8
MAX_INVESTIGATORS_PER_MEMBER = 50_000  # Per day. It bounds the memory that one member can claim.

_MAX_LIMIT = 2**60  # No count reaches it, and twice as much fits an int64.
_COUNT = np.dtype(np.int64)
_NO_COUNTS = np.empty(0, _COUNT)


def get_day(timestamp_s: float) -> int:
    """Return the UTC day of `timestamp_s`, counted from 1970-01-01."""
    return int(timestamp_s // SECONDS_PER_DAY)


class _Account(NamedTuple):
    """What is constant about one investigator or member on one day."""

    name: str
    limit: int
    block: int
    allowance: int
    inherited_count: int


@dataclass(slots=True)
class _Day:
    """The accounts of one day. `accounts` and `counts` have the same rows."""

    history: list[Reservation] = field(default_factory=list)  # Of earlier boots.
    rows: dict[str, int] = field(default_factory=dict)
    accounts: list[_Account] = field(default_factory=list)
    counts: Array = field(default_factory=lambda: np.zeros(2, ACCOUNT_DTYPE))
    overstated_rows: set[int] = field(default_factory=set)  # The ledger may hold a refunded charge.
    investigator_counts: Counter[str] = field(default_factory=Counter)
    is_requested: bool = False  # This boot's opening block may be in the ledger.
    is_open: bool = False  # It is in the ledger.

    def add_account(self, name: str, limit: int, block: int, parent_row: int | None = None) -> int:
        """Return the row of the account `name`, which is created if it is new."""
        if name not in self.rows:
            row = self.rows[name] = len(self.accounts)
            records = [reservation.get_record(name) for reservation in self.history]
            allowance = limit - sum(record.reserved_count for record in records)
            inherited_count = sum(record.charged_count for record in records)
            self.accounts.append(_Account(name, limit, block, allowance, inherited_count))
            if row == len(self.counts):
                self.counts = np.frombuffer(bytearray(self.counts.data) * 2, ACCOUNT_DTYPE)
            parent_row = row if parent_row is None else parent_row
            self.counts[row] = parent_row, limit, allowance, 0, _halve_block(block), block
        return self.rows[name]

    def list_levels(self, row: int) -> tuple[int, int]:
        """Return the rows of an investigator and of its member."""
        return int(row), self.counts["parent_row"].item(row)

    def get_charged_count(self, row: int) -> int:
        return self.accounts[row].allowance - int(self.counts["remaining_count"][row])

    def is_due(self, row: int) -> bool:
        return bool(self.counts["planned_count"][row] >= self.counts["due_count"][row])

    def extend_cover(self, row: int, planned_count: int) -> None:
        """Record that the ledger holds a block beyond the first `planned_count`."""
        block = self.accounts[row].block
        self.counts["covered_count"][row] = planned_count + block
        self.counts["due_count"][row] = planned_count + _halve_block(block)

    def get_refusal(self, row: int, max_count: int) -> Outcome:
        """Return why fewer than `max_count` remain in an investigator's account or its member's.

        A refusal blocks the query at all silos. An account that lost more than half of its limit
        to crashes is therefore reported as QUOTA_FORFEITED, which only marks this silo as missed.
        """
        for level in self.list_levels(row):
            account, charged_count = self.accounts[level], self.get_charged_count(level)
            spent_count = account.inherited_count + charged_count
            if account.allowance - charged_count < max_count and (
                account.limit < max_count
                or (spent_count and 2 * (spent_count + max_count) > account.limit)
            ):
                return Outcome.LIMIT_EXCEEDED
        return Outcome.QUOTA_FORFEITED


def _halve_block(block: int) -> int:
    return (block + 1) // 2


def _list_query_indexes(bitmap: int) -> list[int]:
    return [index for index in range(MAX_BATCH_QUERIES) if bitmap >> index & 1]


@dataclass(slots=True)
class Admission:
    """An admitted batch, with an element of each array for each query."""

    day_number: int
    day: _Day
    rows: Array
    max_counts: Array
    refusals: dict[int, Outcome]  # By the indexes of the queries that must release nothing.
    required_counts: dict[int, int]  # By row, the `covered_count` that the reply waits for.
    charged_counts: Array | None = None
    sequence: int = 0  # Of the last top-up before the charge.


class TopUp(NamedTuple):
    """`entries` to append to the ledger before `Quota.commit_top_up`."""

    sequence: int
    entries: list[Reservation]
    planned_counts: list[tuple[_Day, int, int]]  # With the day and row of each.


class Quota:
    """The accounts of one boot, given the merged reservations of all earlier boots. Thread-safe.

    A block is at least `top_k`. With a block of 0, each charge is in the ledger before its reply.
    """

    def __init__(
        self,
        boot_key: bytes,
        history: Iterable[Reservation],
        *,
        investigator_limit: int,
        member_limit: int,
        now_s: float,
        top_k: int = 0,
        budget: Budget = "passages",
    ) -> None:
        self._boot_key = boot_key
        self._budget = budget
        self._investigator_limit = investigator_limit = min(investigator_limit, _MAX_LIMIT)
        self._member_limit = member_limit = min(member_limit, _MAX_LIMIT)
        self._investigator_block = max(top_k, investigator_limit // BLOCKS_PER_LIMIT)
        self._member_block = max(top_k, member_limit // BLOCKS_PER_LIMIT)
        self._lock = threading.Lock()
        self._days: dict[int, _Day] = {}
        self._last_forgotten_day = -1
        self._due: dict[int, set[int]] = {}  # Rows, by day number.
        self._new_accounts: dict[int, dict[str, AccountRecord]] = {}
        self._sequence = self._committed_sequence = 0
        self._is_closed = False
        for reservation in history:
            if reservation.budget == budget:
                self._days.setdefault(reservation.day, _Day()).history.append(reservation)
        self._request_day(get_day(now_s))

    @property
    def is_top_up_due(self) -> bool:
        return bool(self._due)

    @property
    def has_new_accounts(self) -> bool:
        return bool(self._new_accounts)

    def request_days(self, timestamp_s: float) -> None:
        """Open the days that `admit_batch` would, for a batch that costs this budget nothing."""
        with self._lock:
            self._request_days(timestamp_s)

    def admit_batch(
        self, timestamp_s: float, askers: Sequence[str], max_counts: Array
    ) -> Admission | None:
        """Find the accounts of `askers`, each MEMBER/INVESTIGATOR, and refuse the exhausted ones.

        Return None after `close`, and for a day whose counts are no longer in memory.
        """
        day_number = get_day(timestamp_s)
        with self._lock:
            if (day := self._request_days(timestamp_s)) is None:
                return None
            try:
                rows = np.fromiter(map(day.rows.__getitem__, askers), _COUNT, len(askers))
            except KeyError:
                rows = np.array([self._add_account(day_number, name) for name in askers], _COUNT)
            admission = Admission(day_number, day, rows, max_counts, {}, {})
            if exhausted := find_exhausted_queries(day.counts, rows, max_counts):
                _refuse_queries(admission, exhausted)
        return admission

    def charge_batch(
        self, admission: Admission, counts: Array, optional_counts: Array = _NO_COUNTS
    ) -> dict[int, Outcome]:
        """Apply `charge_accounts`, and return the queries that must release nothing.

        The limit is checked again, because concurrent queries may have spent it. The check never
        uses a query's own count, so a refusal reveals nothing about its matches.
        """
        day, rows = admission.day, admission.rows
        with self._lock:
            if self._is_closed:
                return dict.fromkeys(range(len(counts)), Outcome.RECOVERING)
            for index in admission.refusals:
                counts[index] = 0
                optional_counts[index : index + 1] = 0
            admission.charged_counts, admission.sequence = counts, self._sequence
            exhausted, due = charge_accounts(
                day.counts, rows, admission.max_counts, counts, optional_counts
            )
            if exhausted:
                _refuse_queries(admission, exhausted)
            for index in _list_query_indexes(due) if due else ():
                for row in filter(day.is_due, day.list_levels(rows[index])):
                    self._due.setdefault(admission.day_number, set()).add(row)
                    admission.required_counts[row] = day.counts["planned_count"].item(row)
        return admission.refusals

    def is_reserved(self, admission: Admission) -> bool:
        """Return whether the ledger covers the charged `admission`, so that its reply may leave."""
        for row, required_count in admission.required_counts.items():
            if admission.day.counts["covered_count"][row] < required_count:
                return False
        return admission.day.is_open

    def refund_queries(self, admission: Admission, indexes: Iterable[int]) -> None:
        """Return the charges, if any, of queries whose results will never be sent."""
        day, counts = admission.day, admission.charged_counts
        if counts is None:
            return
        with self._lock:
            for index in filter(admission.max_counts.item, indexes):
                for row in day.list_levels(admission.rows[index]):
                    day.counts["remaining_count"][row] += counts[index]
                    if admission.sequence < self._sequence and not self._is_closed:
                        day.overstated_rows.add(row)
                        self._due.setdefault(admission.day_number, set()).add(row)
                counts[index] = 0

    def create_top_up(self) -> TopUp | None:
        """Return the reservations that are due. Commit one top-up before creating the next."""
        with self._lock:
            if not self._due or self._sequence > self._committed_sequence:
                return None
            self._sequence += 1
            top_up = TopUp(self._sequence, [], [])
            for day_number in self._due.keys() & self._days.keys():
                day, rows = self._days[day_number], self._due[day_number]
                records = {day.accounts[row].name: _reserve_block(day, row, top_up) for row in rows}
                top_up.entries.append(self._create_entry(day_number, records))
            self._due = {}
            return top_up

    def commit_top_up(self, top_up: TopUp) -> None:
        """Record that a majority of stores holds all of `top_up.entries`."""
        with self._lock:
            self._committed_sequence = top_up.sequence
            for day, row, planned_count in top_up.planned_counts:
                day.extend_cover(row, planned_count)
            for day_number in self._days.keys() & {entry.day for entry in top_up.entries}:
                day = self._days[day_number]
                day.is_open = True
                for row in self._due.pop(day_number, ()):
                    if row in day.overstated_rows or day.is_due(row):
                        self._due.setdefault(day_number, set()).add(row)

    def add_askers(self, timestamp_s: float, askers: Iterable[str]) -> None:
        """Have `get_usage` list `askers`, whom an earlier boot served but may not have named."""
        day_number = get_day(timestamp_s)
        with self._lock:
            if (day := self._days.get(day_number)) and day.is_requested and day.history:
                named = (entry.accounts for entry in day.history)
                for name in set(askers).difference(day.rows, *named):
                    self._add_account(day_number, name)

    def pop_new_accounts(self) -> list[Reservation]:
        """Return entries that name new investigators, so that `get_usage` lists them after a crash.

        They only repeat the opening block, so no limit depends on their durability.
        """
        with self._lock:
            new_accounts, self._new_accounts = self._new_accounts, {}
        return [self._create_entry(day, records) for day, records in new_accounts.items()]

    def close(self) -> list[Reservation]:
        """End all charging, and return the exact counts, which free the unspent reservations."""
        with self._lock:
            self._is_closed = True
            self._due = {}
            sequence = self._sequence + 1
            entries = []
            for day_number, day in self._days.items():
                if day.is_requested:
                    counts = {name: day.get_charged_count(row) for name, row in day.rows.items()}
                    records = {name: AccountRecord(sequence, n, n) for name, n in counts.items()}
                    entries.append(self._create_entry(day_number, records, len(records)))
            return entries

    def get_usage(self, now_s: float) -> dict[str, int]:
        """Return what counts against each investigator's limit today, forfeits included."""
        with self._lock:
            day = self._days.get(get_day(now_s), _Day())
            charged = {name: day.get_charged_count(row) for name, row in day.rows.items()}
        usage = {}
        for name in sorted(set(charged).union(*(entry.accounts for entry in day.history))):
            records = [entry.get_record(name) for entry in day.history]
            certain_count = charged.get(name, 0) + sum(r.charged_count for r in records)
            possible_count = charged.get(name, 0) + sum(r.reserved_count for r in records)
            if name.partition("/")[2] and possible_count:
                usage[name] = max(certain_count, min(possible_count, self._investigator_limit))
        return usage

    def _request_days(self, timestamp_s: float) -> _Day | None:
        day_number = get_day(timestamp_s)
        if self._is_closed or day_number <= self._last_forgotten_day:
            return None
        day = self._request_day(day_number)
        if (timestamp_s + NEXT_DAY_LEAD_S) // SECONDS_PER_DAY > day_number:
            self._request_day(day_number + 1)
        return day

    def _request_day(self, day_number: int) -> _Day:
        day = self._days.get(day_number) or self._days.setdefault(day_number, _Day())
        if not day.is_requested:
            day.is_requested = True
            self._due.setdefault(day_number, set())
            earlier_days = sorted(number for number in self._days if number < day_number)
            for number in earlier_days[:-RETAINED_DAY_COUNT]:
                del self._days[number]
                self._last_forgotten_day = number
        return day

    def _add_account(self, day_number: int, name: str) -> int:
        day = self._days[day_number]
        if name in day.rows:
            return day.rows[name]
        member = name[: name.index("/")]
        parent_row = day.add_account(member, self._member_limit, self._member_block)
        limit, block = self._investigator_limit, self._investigator_block
        day.investigator_counts[member] += 1
        if day.investigator_counts[member] > MAX_INVESTIGATORS_PER_MEMBER:
            name, limit = f"{member}/", 0  # The others share an account that refuses everything.
        else:
            self._new_accounts.setdefault(day_number, {})[name] = AccountRecord(0, 0, block)
        return day.add_account(name, limit, block, parent_row)

    def _create_entry(
        self, day_number: int, records: dict[str, AccountRecord], final_count: int | None = None
    ) -> Reservation:
        blocks = (self._investigator_block, self._member_block)
        return Reservation(self._boot_key, day_number, *blocks, records, final_count, self._budget)


def _refuse_queries(admission: Admission, bitmap: int) -> None:
    for index in _list_query_indexes(bitmap):
        max_count = admission.max_counts.item(index)
        admission.refusals[index] = admission.day.get_refusal(admission.rows[index], max_count)


def _reserve_block(day: _Day, row: int, top_up: TopUp) -> AccountRecord:
    account, charged_count = day.accounts[row], day.get_charged_count(row)
    top_up.planned_counts.append((day, row, day.counts["planned_count"].item(row)))
    day.overstated_rows.discard(row)
    reserved_count = min(charged_count + account.block, max(account.allowance, 0))
    return AccountRecord(top_up.sequence, charged_count, reserved_count)

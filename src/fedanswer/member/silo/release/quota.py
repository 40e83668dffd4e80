"""One budget's daily limits, spent within reservations that are in the ledger. Sans-IO.

A batch is admitted before its search and charged after it. Each account counts twice:

- `remaining_count` falls by the real cost. It decides refusals.
- `planned_count` rises by `max_count`, the most that a plan can cost. It alone decides when a
  top-up is sent and when a reply waits for one, so neither reveals a hit.

A top-up reserves what is charged plus one block, which bounds the charges of all plans up to
`covered_count`. That count never falls. So every later top-up, committed or not, also bounds what
left under an earlier one, and a successor uses the last that it sees.

All silos see the same queries, so a top-up that a batch causes reaches the stores in a wave. A
periodic review therefore adds the accounts that will soon be due to an append that is sent anyway,
and each boot's accounts become due at its own share of a block (journal/ledger-traffic.md).
"""

import math
import threading
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, field
from random import Random
from typing import NamedTuple

import numpy as np

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.fanout import SECONDS_PER_DAY
from fedanswer.member.index.kernels.accounts import (
    BULK_SUFFIX,
    BULK_TEMPLATE,
    ENTRY_DTYPE,
    INVESTIGATOR_TEMPLATE,
    MEMBER_TEMPLATE,
    OVERFLOW_TEMPLATE,
    charge_accounts,
)
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.silo.ledger.entries import (
    RETAINED_DAY_COUNT,
    AccountRecord,
    Budget,
    Reservation,
    get_bulk_share,
    get_day,
)
from fedanswer.member.silo.release.account_table import AccountTable

BLOCKS_PER_LIMIT = 20  # A crash forfeits at most one block: 5% of the limit.
# After n crashes in a day, a block is (c / (c + n))^2 of its size. Any number forfeit under 43%.
BLOCK_DECAY_CRASHES = 8
NEXT_DAY_LEAD_S = 30
DUE_SHARES = 0.55, 0.75  # Of a block.
MAX_INVESTIGATORS_PER_MEMBER = 50_000  # Per day. It bounds the memory that one member can claim.

_MAX_LIMIT = 2**60  # No count reaches it, and twice as much fits an int64.


class Day(AccountTable):
    """The accounts of one day."""

    def __init__(self, number: int, due_share: float) -> None:
        super().__init__()
        self.number, self.due_share = number, due_share
        self.history: list[Reservation] = []  # Of earlier boots.
        self.overstated_rows: set[int] = set()  # The ledger may hold a refunded charge.
        self.first_new_row = self.row_count  # The accounts before it are from `history`.
        self.unnamed_row = self.row_count  # The ledger has the names of all before it.
        self.is_requested = False  # This boot's opening block may be in the ledger.
        self.is_open = False  # It is in the ledger.
        self.investigator_block = self.member_block = 0

    def count_crashes(self) -> int:
        return sum(len(entry.accounts) != entry.final_account_count for entry in self.history)

    def scale_block(self, block: int) -> int:
        scale = BLOCK_DECAY_CRASHES
        return block * scale**2 // (scale + self.count_crashes()) ** 2

    def set_template(self, row: int, name: str, limit: int, block: int) -> None:
        """`name` is any account of that kind that `history` does not list."""
        template = self.counts[row]
        template["limit"], template["free_count"] = limit, MAX_INVESTIGATORS_PER_MEMBER
        template["block"] = block
        self.extend_cover(row, 0)
        self._inherit_records(row, [entry.get_default_record(name) for entry in self.history])

    def restore_accounts(self) -> None:
        """Create the accounts that `history` has a top-up or a final count of, even one of 0.

        The rows decide which names are appended later, so they must not depend on a charge.
        """
        names = sorted(
            {
                name if "/" in name else name.removesuffix(BULK_SUFFIX)
                for entry in self.history
                for name, record in entry.accounts.items()
                if record != entry.get_default_record(name)
            }
        )
        self.find_rows(names)
        for row, name in self.list_accounts():
            self._inherit_records(row, [entry.get_record(name) for entry in self.history])
        self.first_new_row = self.unnamed_row = self.row_count

    def _inherit_records(self, row: int, records: list[AccountRecord]) -> None:
        account = self.counts[row]
        allowance = int(account["limit"]) - sum(record.reserved_count for record in records)
        account["allowance"] = account["remaining_count"] = max(allowance, -_MAX_LIMIT)
        inherited_count = sum(record.charged_count for record in records)
        account["inherited_count"] = min(inherited_count, _MAX_LIMIT)

    def count_charges(self) -> dict[str, int]:
        """Omit the accounts that no query has used, unless this boot may have named them."""
        accounts = self.counts[: self.row_count]
        counts = (accounts["allowance"] - accounts["remaining_count"]).tolist()
        planned_counts = accounts["planned_count"].tolist()
        return {
            name: counts[row]
            for row, name in self.list_accounts()
            if planned_counts[row] or (row >= self.first_new_row and "/" in name)
        }

    def get_charged_count(self, row: int) -> int:
        return int(self.counts["allowance"][row] - self.counts["remaining_count"][row])

    def is_due(self, row: int) -> bool:
        return bool(self.counts["planned_count"][row] >= self.counts["due_count"][row])

    def extend_cover(self, row: int, planned_count: int) -> None:
        """Record that the ledger holds a block beyond the first `planned_count`."""
        block = self.counts["block"].item(row)
        self.counts["covered_count"][row] = planned_count + block
        self.counts["due_count"][row] = planned_count + math.ceil(self.due_share * block)

    def get_refusal(self, rows: Sequence[int], max_count: int) -> Outcome:
        """Return why fewer than `max_count` remain in one of a query's accounts.

        A refusal blocks the query at all silos. An account that lost more than half of its limit
        to crashes is therefore reported as QUOTA_FORFEITED, which only marks this silo as missed.
        """
        for level in rows:
            account = self.counts[level]
            spent_count = int(account["inherited_count"]) + self.get_charged_count(level)
            limit = int(account["limit"])
            if account["remaining_count"] < max_count and (
                limit < max_count or (spent_count and 2 * (spent_count + max_count) > limit)
            ):
                return Outcome.LIMIT_EXCEEDED
        return Outcome.QUOTA_FORFEITED


@dataclass(slots=True)
class Admission:
    """An admitted batch, with an ENTRY_DTYPE record for each query."""

    day: Day
    entries: Array
    bulk_flags: bytes
    # By the indexes of the queries that must release nothing.
    refusals: dict[int, Outcome] = field(default_factory=dict)
    # By row, the `covered_count` that the reply waits for.
    required_counts: dict[int, int] = field(default_factory=dict)

    def list_rows(self, index: int) -> list[int]:
        """Return the rows of all accounts that query `index` charges."""
        parent_row = self.day.counts["parent_row"].item(row := self.entries["row"].item(index))
        is_bulk = any(self.bulk_flags[index : index + 1])
        return [row, parent_row, *[parent_row + 1] * is_bulk]


class TopUp(NamedTuple):
    """`entries` to append to the ledger before `Quota.commit_top_up`."""

    sequence: int
    entries: list[Reservation]
    planned_counts: list[tuple[Day, int, int]]  # With the day and row of each.


class Quota:
    """The accounts of one boot, given the merged reservations of all earlier boots. Thread-safe.

    The day's first block is at least `top_k`. With a block of 0, each charge is in the ledger
    before its reply. `next_sequence` is that of the next top-up.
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
        lock: "threading.RLock | None" = None,
    ) -> None:
        self._boot_key = boot_key
        self._budget = budget
        self._investigator_limit = investigator_limit = min(investigator_limit, _MAX_LIMIT)
        self._member_limit = member_limit = min(member_limit, _MAX_LIMIT)
        self._investigator_block = max(top_k, investigator_limit // BLOCKS_PER_LIMIT)
        self._member_block = max(top_k, member_limit // BLOCKS_PER_LIMIT)
        self._lock = lock or threading.RLock()
        self._due_share = Random(boot_key).uniform(*DUE_SHARES)
        self._days: dict[int, Day] = {}
        self._last_forgotten_day = -1
        self._due: dict[int, set[int]] = {}  # Rows, by day number.
        self.next_sequence, self._committed_sequence = 1, 0
        self._is_closed = False
        for reservation in history:
            if reservation.budget == budget:
                self._get_day(reservation.day).history.append(reservation)
        self._request_day(get_day(now_s))

    @property
    def is_top_up_due(self) -> bool:
        return bool(self._due)

    def request_days(self, timestamp_s: float) -> Day | None:
        """Open the days that `admit_batch` would. Return that of `timestamp_s`, or None as it."""
        with self._lock:
            return self._request_days(timestamp_s)

    def review_accounts(self, now_s: float, interval_s: float) -> None:
        """Make due now what would be by the next call, after about `interval_s`."""
        with self._lock:
            if (day := self._request_days(now_s, NEXT_DAY_LEAD_S + 2 * interval_s)) is None:
                return
            if rows := day.list_upcoming_rows(is_review=True):
                self._due.setdefault(get_day(now_s), set()).update(rows)

    def admit_batch(
        self, timestamp_s: float, askers: Sequence[str], max_counts: Array, bulk_flags: bytes = b""
    ) -> Admission | None:
        """Find the accounts of `askers`, each MEMBER/INVESTIGATOR, and refuse the exhausted ones.

        Return None after `close`, and for a day whose counts are no longer in memory.
        """
        with self._lock:
            if (day := self._request_days(timestamp_s)) is None:
                return None
            admission = Admission(day, np.zeros(len(askers), ENTRY_DTYPE), bulk_flags)
            admission.entries["max_count"] = max_counts
            if day.admit_entries(askers, admission.entries, bulk_flags):
                self.review_entries(admission)
        return admission

    def charge_batch(self, admission: Admission, counts: Array) -> dict[int, Outcome]:
        """Apply `charge_entries`, and return the queries that must release nothing.

        The limit is checked again, because concurrent queries may have spent it. The check never
        uses a query's own count, so a refusal reveals nothing about its matches.
        """
        day, entries = admission.day, admission.entries
        with self._lock:
            if self._is_closed:
                return dict.fromkeys(range(len(counts)), Outcome.RECOVERING)
            entries["count"] = counts
            if charge_accounts(day.counts, entries, admission.bulk_flags, self.next_sequence):
                self.review_entries(admission)
        return admission.refusals

    def review_entries(self, admission: Admission) -> None:
        """Record the refusals and the due top-ups, after a kernel has returned their flags."""
        day, entries = admission.day, admission.entries
        with self._lock:
            for index in entries["refused_count"].nonzero()[0].tolist():
                if index not in admission.refusals:  # A block takes precedence.
                    max_count = entries["refused_count"].item(index)
                    refusal = day.get_refusal(admission.list_rows(index), max_count)
                    admission.refusals[index] = refusal
            for index in entries["is_due"].nonzero()[0].tolist():
                for row in filter(day.is_due, admission.list_rows(index)):
                    self._due.setdefault(day.number, set()).add(row)
                    admission.required_counts[row] = day.counts["planned_count"].item(row)

    def is_reserved(self, admission: Admission) -> bool:
        """Return whether the ledger covers the charged `admission`, so that its reply may leave."""
        for row, required_count in admission.required_counts.items():
            if admission.day.counts["covered_count"][row] < required_count:
                return False
        return admission.day.is_open

    def refund_queries(self, admission: Admission, indexes: Iterable[int]) -> None:
        """Return the charges, if any, of queries whose results will never be sent."""
        day, entries = admission.day, admission.entries
        max_counts, counts, sequences = entries["max_count"], entries["count"], entries["sequence"]
        with self._lock:
            for index in filter(sequences.item, filter(max_counts.item, indexes)):
                for row in admission.list_rows(index):
                    day.counts["remaining_count"][row] += counts[index]
                    if sequences[index] < self.next_sequence and not self._is_closed:
                        day.overstated_rows.add(row)
                        self._due.setdefault(day.number, set()).add(row)
                counts[index] = 0

    def create_top_up(self) -> TopUp | None:
        """Return the reservations that are due. Commit one top-up before creating the next."""
        with self._lock:
            if not self._due or self.next_sequence > self._committed_sequence + 1:
                return None
            top_up = TopUp(self.next_sequence, [], [])
            self.next_sequence += 1
            for day_number in self._due.keys() & self._days.keys():
                day = self._days[day_number]
                rows = list(self._due[day_number].union(day.list_upcoming_rows()))
                blocks = [_reserve_block(day, row, top_up) for row in rows]
                records = dict(zip(day.get_names(rows), blocks, strict=True))
                top_up.entries.append(self._create_entry(day_number, day, records))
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

    def has_crashed(self, now_s: float) -> bool:
        """Return whether an earlier boot may have charged today's accounts without naming them."""
        with self._lock:
            return bool((day := self._days.get(get_day(now_s))) and day.count_crashes())

    def is_forfeited(self, now_s: float, max_count: int) -> bool:
        """Return whether crashes left a new investigator less than `max_count` today."""
        with self._lock:
            if not ((day := self._days.get(get_day(now_s))) and day.is_requested and day.history):
                return False
            templates = day.counts[[INVESTIGATOR_TEMPLATE, MEMBER_TEMPLATE]]
            return bool(templates["allowance"].min() < max_count <= templates["limit"].min())

    def add_askers(self, timestamp_s: float, askers: Collection[str]) -> None:
        """Have `get_usage` list `askers`, whom an earlier boot served but may not have named."""
        day_number = get_day(timestamp_s)
        with self._lock:
            if (day := self._days.get(day_number)) and day.is_requested and day.history:
                day.find_rows(list(askers))

    def pop_new_accounts(self) -> list[Reservation]:
        """Return entries that name new investigators, so that `get_usage` lists them after a crash.

        They only repeat the opening block, so no limit depends on their durability.
        """
        entries = []
        with self._lock:
            for day_number, day in self._days.items():
                if day.unnamed_row == day.row_count:
                    continue
                names = [name for _, name in day.list_accounts(day.unnamed_row)]
                day.unnamed_row, record = day.row_count, AccountRecord(0, 0, day.investigator_block)
                if records := {name: record for name in names if name.partition("/")[2]}:
                    entries.append(self._create_entry(day_number, day, records))
        return entries

    def close(self) -> list[Reservation]:
        """End all charging, and return the exact counts, which free the unspent reservations."""
        with self._lock:
            self._is_closed = True
            self._due = {}
            sequence = self.next_sequence
            entries = []
            for day_number, day in self._days.items():
                if day.is_requested:
                    counts = day.count_charges()
                    records = {name: AccountRecord(sequence, n, n) for name, n in counts.items()}
                    entries.append(self._create_entry(day_number, day, records, len(records)))
            return entries

    def get_usage(self, now_s: float) -> dict[str, int]:
        """Return what counts against each investigator's limit today, forfeits included."""
        with self._lock:
            if (day := self._days.get(get_day(now_s))) is None:
                return {}
            charged = day.count_charges()
        usage = {}
        for name in sorted(set(charged).union(*(entry.accounts for entry in day.history))):
            records = [entry.get_record(name) for entry in day.history]
            certain_count = charged.get(name, 0) + sum(r.charged_count for r in records)
            possible_count = charged.get(name, 0) + sum(r.reserved_count for r in records)
            if name.partition("/")[2] and possible_count:
                usage[name] = max(certain_count, min(possible_count, self._investigator_limit))
        return usage

    def _request_days(self, timestamp_s: float, lead_s: float = NEXT_DAY_LEAD_S) -> Day | None:
        day_number = get_day(timestamp_s)
        if self._is_closed or day_number <= self._last_forgotten_day:
            return None
        day = self._request_day(day_number)
        if (timestamp_s + lead_s) // SECONDS_PER_DAY > day_number:
            self._request_day(day_number + 1)
        return day

    def _get_day(self, number: int) -> Day:
        return self._days.get(number) or self._days.setdefault(number, Day(number, self._due_share))

    def _request_day(self, day_number: int) -> Day:
        day = self._get_day(day_number)
        if not day.is_requested:
            day.investigator_block = day.scale_block(self._investigator_block)
            day.member_block = day.scale_block(self._member_block)
            limit, block = self._investigator_limit, day.investigator_block
            day.set_template(INVESTIGATOR_TEMPLATE, "/", limit, block)
            day.set_template(OVERFLOW_TEMPLATE, "/", 0, block)
            day.set_template(MEMBER_TEMPLATE, "", self._member_limit, day.member_block)
            limit, block = map(get_bulk_share, (self._member_limit, day.member_block))
            day.set_template(BULK_TEMPLATE, BULK_SUFFIX, limit, block)
            day.restore_accounts()
            day.is_requested = True
            self._due.setdefault(day_number, set())
            earlier_days = sorted(number for number in self._days if number < day_number)
            for number in earlier_days[:-RETAINED_DAY_COUNT]:
                del self._days[number]
                self._last_forgotten_day = number
        return day

    def _create_entry(
        self,
        day_number: int,
        day: Day,
        records: dict[str, AccountRecord],
        final_count: int | None = None,
    ) -> Reservation:
        blocks = day.investigator_block, day.member_block
        return Reservation(self._boot_key, day_number, *blocks, records, final_count, self._budget)


def _reserve_block(day: Day, row: int, top_up: TopUp) -> AccountRecord:
    account, charged_count = day.counts[row], day.get_charged_count(row)
    top_up.planned_counts.append((day, row, day.counts["planned_count"].item(row)))
    day.overstated_rows.discard(row)
    reserved_count = min(charged_count + int(account["block"]), max(int(account["allowance"]), 0))
    return AccountRecord(top_up.sequence, charged_count, reserved_count)

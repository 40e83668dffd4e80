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

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.fanout import SECONDS_PER_DAY
from fedanswer.member.silo.ledger import AccountRecord, Budget, Reservation

BLOCKS_PER_LIMIT = 20  # A crash forfeits at most one block: 5% of the limit.
NEXT_DAY_LEAD_S = 30
RETAINED_DAY_COUNT = 8
MAX_INVESTIGATORS_PER_MEMBER = 50_000  # Per day. It bounds the memory that one member can claim.


def get_day(timestamp_s: float) -> int:
    """Return the UTC day of `timestamp_s`, counted from 1970-01-01."""
    return int(timestamp_s // SECONDS_PER_DAY)


class _Account:
    """One investigator or member on one day. An investigator's `parent` is its member."""

    __slots__ = (
        "allowance",
        "block",
        "covered_count",
        "due_count",
        "inherited_count",
        "is_overstated",
        "limit",
        "name",
        "parent",
        "planned_count",
        "remaining_count",
    )

    def __init__(self, name: str, limit: int, block: int, history: list[Reservation]) -> None:
        records = [reservation.get_record(name) for reservation in history]
        self.name = name
        self.limit = limit
        self.block = block
        self.parent = self
        self.allowance = limit - sum(record.reserved_count for record in records)
        self.inherited_count = sum(record.charged_count for record in records)
        self.remaining_count = self.allowance
        self.is_overstated = False  # The ledger may hold a charge that was refunded.
        self.planned_count = 0
        self.extend_cover(0)

    @property
    def charged_count(self) -> int:
        return self.allowance - self.remaining_count

    def extend_cover(self, planned_count: int) -> None:
        """Record that the ledger holds a block beyond the first `planned_count`."""
        self.covered_count = planned_count + self.block
        self.due_count = planned_count + (self.block + 1) // 2

    def get_refusal(self, max_count: int) -> Outcome:
        """Return why fewer than `max_count` passages remain in this account or its parent.

        A refusal blocks the query at all silos. An account that lost more than half of its limit
        to crashes is therefore reported as QUOTA_FORFEITED, which only marks this silo as missed.
        """
        exhausted = [a for a in (self, self.parent) if a.remaining_count < max_count]
        for account in exhausted:
            spent_count = account.inherited_count + account.charged_count
            if account.limit < max_count or (
                spent_count and 2 * (spent_count + max_count) > account.limit
            ):
                return Outcome.LIMIT_EXCEEDED
        return Outcome.QUOTA_FORFEITED


@dataclass(slots=True)
class _Day:
    history: list[Reservation] = field(default_factory=list)  # Of earlier boots.
    accounts: dict[str, _Account] = field(default_factory=dict)
    investigator_counts: Counter[str] = field(default_factory=Counter)
    is_requested: bool = False  # This boot's opening block may be in the ledger.
    is_open: bool = False  # It is in the ledger.


@dataclass(slots=True)
class Admission:
    """An admitted batch. `refusals` maps the indexes of queries that must release nothing."""

    day_number: int
    day: _Day
    max_count: int
    accounts: list[_Account]
    refusals: dict[int, Outcome]
    required_counts: dict[_Account, int]  # The `covered_count` that the reply waits for.
    charged_counts: Sequence[int] = ()
    sequence: int = 0  # Of the last top-up before the charge.


class TopUp(NamedTuple):
    """`entries` to append to the ledger before `Quota.commit_top_up`."""

    sequence: int
    entries: list[Reservation]
    planned_counts: list[tuple[_Account, int]]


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
        self._investigator_limit = investigator_limit
        self._member_limit = member_limit
        self._investigator_block = max(top_k, investigator_limit // BLOCKS_PER_LIMIT)
        self._member_block = max(top_k, member_limit // BLOCKS_PER_LIMIT)
        self._lock = threading.Lock()
        self._days: dict[int, _Day] = {}
        self._last_forgotten_day = -1
        self._due: dict[int, dict[str, _Account]] = {}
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

    def admit_batch(
        self, timestamp_s: float, askers: Sequence[str], max_count: int
    ) -> Admission | None:
        """Find the accounts of `askers`, each MEMBER/INVESTIGATOR, and refuse the exhausted ones.

        Return None after `close`, and for a day whose counts are no longer in memory.
        """
        day_number = get_day(timestamp_s)
        with self._lock:
            if self._is_closed or day_number <= self._last_forgotten_day:
                return None
            day = self._request_day(day_number)
            if (timestamp_s + NEXT_DAY_LEAD_S) // SECONDS_PER_DAY > day_number:
                self._request_day(day_number + 1)
            known = day.accounts
            try:
                accounts = list(map(known.__getitem__, askers))
            except KeyError:
                accounts = [
                    known.get(name) or self._add_account(day_number, name) for name in askers
                ]
            refusals = {
                index: account.get_refusal(max_count)
                for index, account in enumerate(accounts)
                if account.remaining_count < max_count or account.parent.remaining_count < max_count
            }
        return Admission(day_number, day, max_count, accounts, refusals, {})

    def charge_batch(self, admission: Admission, counts: list[int]) -> dict[int, Outcome]:
        """Charge `counts` per query, and return the queries that must release nothing.

        The limit is checked again, because concurrent queries may have spent it. The check never
        uses a query's own count, so a refusal reveals nothing about its matches.
        """
        max_count, refusals = admission.max_count, admission.refusals
        with self._lock:
            if self._is_closed:
                return dict.fromkeys(range(len(counts)), Outcome.RECOVERING)
            admission.charged_counts, admission.sequence = counts, self._sequence
            for index, account in enumerate(admission.accounts):
                parent = account.parent
                if account.remaining_count < max_count or parent.remaining_count < max_count:
                    refusals[index] = account.get_refusal(max_count)
                elif index not in refusals:
                    account.remaining_count -= counts[index]
                    parent.remaining_count -= counts[index]
                for level in (account, parent):
                    level.planned_count += max_count
                    if level.planned_count >= level.due_count:
                        self._due.setdefault(admission.day_number, {})[level.name] = level
                        admission.required_counts[level] = level.planned_count
        return refusals

    def is_reserved(self, admission: Admission) -> bool:
        """Return whether the ledger covers the charged `admission`, so that its reply may leave."""
        for account, required_count in admission.required_counts.items():
            if account.covered_count < required_count:
                return False
        return admission.day.is_open

    def refund_batch(self, admission: Admission) -> None:
        """Return the charge, if any, of a reply that will never be sent."""
        with self._lock:
            counts, admission.charged_counts = admission.charged_counts, ()
            for index, count in enumerate(counts):
                for level in (admission.accounts[index], admission.accounts[index].parent):
                    level.remaining_count += 0 if index in admission.refusals else count
                    if admission.sequence < self._sequence and not self._is_closed:
                        level.is_overstated = True
                        self._due.setdefault(admission.day_number, {})[level.name] = level

    def create_top_up(self) -> TopUp | None:
        """Return the reservations that are due. Commit one top-up before creating the next."""
        with self._lock:
            if not self._due or self._sequence > self._committed_sequence:
                return None
            self._sequence += 1
            top_up = TopUp(self._sequence, [], [])
            for day_number, accounts in self._due.items():
                records = {name: self._reserve_block(a, top_up) for name, a in accounts.items()}
                top_up.entries.append(self._create_entry(day_number, records))
            self._due = {}
            return top_up

    def commit_top_up(self, top_up: TopUp) -> None:
        """Record that a majority of stores holds all of `top_up.entries`."""
        with self._lock:
            self._committed_sequence = top_up.sequence
            for account, planned_count in top_up.planned_counts:
                account.extend_cover(planned_count)
            for entry in top_up.entries:
                if entry.day in self._days:
                    self._days[entry.day].is_open = True
                for name, account in self._due.pop(entry.day, {}).items():
                    if account.is_overstated or account.planned_count >= account.due_count:
                        self._due.setdefault(entry.day, {})[name] = account

    def add_askers(self, timestamp_s: float, askers: Iterable[str]) -> None:
        """Have `get_usage` list `askers`, whom an earlier boot served but may not have named."""
        day_number = get_day(timestamp_s)
        with self._lock:
            if (day := self._days.get(day_number)) and day.is_requested and day.history:
                named = (entry.accounts for entry in day.history)
                for name in set(askers).difference(day.accounts, *named):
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
                    counts = {name: account.charged_count for name, account in day.accounts.items()}
                    records = {name: AccountRecord(sequence, n, n) for name, n in counts.items()}
                    entries.append(self._create_entry(day_number, records, len(records)))
            return entries

    def get_usage(self, now_s: float) -> dict[str, int]:
        """Return what counts against each investigator's limit today, forfeits included."""
        with self._lock:
            day = self._days.get(get_day(now_s), _Day())
            charged = {name: account.charged_count for name, account in day.accounts.items()}
        usage = {}
        for name in sorted(set(charged).union(*(entry.accounts for entry in day.history))):
            records = [entry.get_record(name) for entry in day.history]
            certain_count = charged.get(name, 0) + sum(r.charged_count for r in records)
            possible_count = charged.get(name, 0) + sum(r.reserved_count for r in records)
            if name.partition("/")[2] and possible_count:
                usage[name] = max(certain_count, min(possible_count, self._investigator_limit))
        return usage

    def _request_day(self, day_number: int) -> _Day:
        day = self._days.get(day_number) or self._days.setdefault(day_number, _Day())
        if not day.is_requested:
            day.is_requested = True
            self._due.setdefault(day_number, {})
            earlier_days = sorted(number for number in self._days if number < day_number)
            for number in earlier_days[:-RETAINED_DAY_COUNT]:
                del self._days[number]
                self._last_forgotten_day = number
        return day

    def _add_account(self, day_number: int, name: str) -> _Account:
        day = self._days[day_number]
        member = name[: name.index("/")]
        if member not in day.accounts:
            limit, block = self._member_limit, self._member_block
            day.accounts[member] = _Account(member, limit, block, day.history)
        limit, block = self._investigator_limit, self._investigator_block
        day.investigator_counts[member] += 1
        if day.investigator_counts[member] > MAX_INVESTIGATORS_PER_MEMBER:
            name, limit = f"{member}/", 0  # The others share an account that refuses everything.
        else:
            self._new_accounts.setdefault(day_number, {})[name] = AccountRecord(0, 0, block)
        account = day.accounts.setdefault(name, _Account(name, limit, block, day.history))
        account.parent = day.accounts[member]
        return account

    def _reserve_block(self, account: _Account, top_up: TopUp) -> AccountRecord:
        top_up.planned_counts.append((account, account.planned_count))
        account.is_overstated = False
        reserved_count = min(account.charged_count + account.block, max(account.allowance, 0))
        return AccountRecord(top_up.sequence, account.charged_count, reserved_count)

    def _create_entry(
        self, day_number: int, records: dict[str, AccountRecord], final_count: int | None = None
    ) -> Reservation:
        blocks = (self._investigator_block, self._member_block)
        return Reservation(self._boot_key, day_number, *blocks, records, final_count, self._budget)

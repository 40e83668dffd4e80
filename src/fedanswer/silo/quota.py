"""Daily release limits, spent within reservations that are already in the ledger. Sans-IO.

A batch is admitted before its search and settled after it. Each account counts twice:

- `charged_count` is the real passages. It decides refusals.
- `planned_count` and `settled_count` assume `top_k` passages for every plan. They alone decide when
  a top-up is sent and when a batch waits for one, so neither reveals a hit.

A top-up reserves `charged_count` plus the larger of a block and the plans in flight. That bounds
the charges of all plans up to `covered_count`, which never falls. So every later top-up, committed
or not, also bounds what was admitted under an earlier one, so a successor uses the last it sees.
"""

import threading
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from fedanswer.protocol.answer import Outcome
from fedanswer.silo.ledger import AccountRecord, Reservation

SECONDS_PER_DAY = 86_400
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
        "charged_count",
        "covered_count",
        "due_count",
        "inherited_count",
        "limit",
        "name",
        "parent",
        "planned_count",
        "settled_count",
    )

    def __init__(self, name: str, limit: int, block: int, history: list[Reservation]) -> None:
        records = [reservation.get_record(name) for reservation in history]
        self.name = name
        self.limit = limit
        self.block = block
        self.parent = self
        self.allowance = limit - sum(record.reserved_count for record in records)
        self.inherited_count = sum(record.charged_count for record in records)
        self.charged_count = self.planned_count = self.settled_count = 0
        self.covered_count = block
        self.due_count = block // 2

    def get_refusal(self, top_k: int) -> Outcome:
        """Return why fewer than `top_k` passages remain in this account or its parent.

        A refusal blocks the query at all silos. An account that lost more than half of its limit
        to crashes is therefore reported as QUOTA_FORFEITED, which only marks this silo as missed.
        """
        exhausted = [a for a in (self, self.parent) if a.charged_count + top_k > a.allowance]
        for account in exhausted:
            spent_count = account.inherited_count + account.charged_count
            if account.limit < top_k or (spent_count and 2 * (spent_count + top_k) > account.limit):
                return Outcome.LIMIT_EXCEEDED
        return Outcome.QUOTA_FORFEITED


@dataclass(slots=True)
class _Day:
    history: list[Reservation] = field(default_factory=list)  # Of earlier boots.
    accounts: dict[str, _Account] = field(default_factory=dict)
    investigator_counts: Counter[str] = field(default_factory=Counter)
    is_requested: bool = False  # This boot's opening block may be in the ledger.
    is_open: bool = False  # It is in the ledger.


class Admission(NamedTuple):
    """An admitted batch. `refusals` maps the indexes of queries that must not be searched."""

    day: int
    top_k: int
    accounts: list[_Account]
    refusals: dict[int, Outcome]
    required_sequence: int


class TopUp(NamedTuple):
    """`entries` to append to the ledger before `Quota.commit_top_up`."""

    sequence: int
    entries: list[Reservation]
    covered_counts: list[tuple[_Account, int]]


class Quota:
    """The accounts of one boot, given the merged reservations of all earlier boots. Thread-safe."""

    def __init__(
        self,
        boot_key: bytes,
        history: Iterable[Reservation],
        *,
        investigator_limit: int,
        member_limit: int,
        top_k: int,
        now_s: float,
    ) -> None:
        self._boot_key = boot_key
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
            self._days.setdefault(reservation.day, _Day()).history.append(reservation)
        self._request_day(get_day(now_s))

    @property
    def is_top_up_due(self) -> bool:
        return bool(self._due)

    @property
    def has_new_accounts(self) -> bool:
        return bool(self._new_accounts)

    def admit_batch(
        self, timestamp_s: float, askers: Sequence[str], top_k: int
    ) -> Admission | None:
        """Count the plans of `askers`, each MEMBER/INVESTIGATOR. Settle every admission once.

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
            accounts = [known.get(name) or self._add_account(day_number, name) for name in askers]
            refusals = {}
            if must_wait := not day.is_open:
                self._due.setdefault(day_number, {})
            for index, account in enumerate(accounts):
                for level in (account, account.parent):
                    level.planned_count += top_k
                    if level.planned_count > level.covered_count:
                        self._due.setdefault(day_number, {})[level.name] = level
                        must_wait = True
                    if level.charged_count + top_k > level.allowance:
                        refusals[index] = account.get_refusal(top_k)
            required_sequence = self._sequence + 1 if must_wait else 0
        return Admission(day_number, top_k, accounts, refusals, required_sequence)

    def is_reserved(self, admission: Admission) -> bool:
        """Return whether the ledger covers `admission`, so that it may be charged."""
        return admission.required_sequence <= self._committed_sequence

    def settle_batch(self, admission: Admission, counts: Sequence[int]) -> dict[int, Outcome]:
        """Charge `counts` passages per query, and return the queries that must release nothing.

        The limit is checked again, because concurrent queries may have spent it. The check never
        uses a query's own count, so a refusal reveals nothing about its matches.
        """
        top_k = admission.top_k
        if any(counts) and not (self.is_reserved(admission) and max(counts) <= top_k):
            raise RuntimeError("counts exceed the reservation of this admission")
        refusals = dict(admission.refusals)
        with self._lock:
            if self._is_closed:
                return dict.fromkeys(range(len(counts)), Outcome.RECOVERING)
            for index, (account, count) in enumerate(zip(admission.accounts, counts, strict=True)):
                parent = account.parent
                for level in (account, parent):
                    level.settled_count += top_k
                    if level.settled_count >= level.due_count:
                        self._due.setdefault(admission.day, {})[level.name] = level
                    if level.charged_count + top_k > level.allowance:
                        refusals[index] = account.get_refusal(top_k)
                if index not in refusals:
                    account.charged_count += count
                    parent.charged_count += count
        return refusals

    def cancel_batch(self, admission: Admission) -> None:
        """Settle a batch that releases nothing."""
        self.settle_batch(admission, [0] * len(admission.accounts))

    def refund_batch(self, admission: Admission, counts: Sequence[int]) -> None:
        """Return `counts` passages per query that were charged and will never be sent."""
        with self._lock:
            for account, count in zip(admission.accounts, counts, strict=True):
                account.charged_count -= count
                account.parent.charged_count -= count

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
            for entry in top_up.entries:
                if entry.day in self._days:
                    self._days[entry.day].is_open = True
            for account, covered_count in top_up.covered_counts:
                account.covered_count = covered_count

    def add_askers(self, timestamp_s: float, askers: Iterable[str]) -> None:
        """Have `get_usage` list `askers`, whom an earlier boot served but may not have named."""
        day_number = get_day(timestamp_s)
        with self._lock:
            if (day := self._days.get(day_number)) and day.is_requested:
                for name in set(askers).difference(day.accounts):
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
        headroom = max(account.block, account.planned_count - account.settled_count)
        top_up.covered_counts.append((account, account.settled_count + headroom))
        account.due_count = account.settled_count + account.block // 2
        reserved_count = min(account.charged_count + headroom, max(account.allowance, 0))
        return AccountRecord(top_up.sequence, account.charged_count, reserved_count)

    def _create_entry(
        self, day_number: int, records: dict[str, AccountRecord], final_count: int | None = None
    ) -> Reservation:
        blocks = (self._investigator_block, self._member_block)
        return Reservation(self._boot_key, day_number, *blocks, records, final_count)

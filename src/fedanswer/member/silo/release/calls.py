"""Recognizes the attempts of one call, so that it is charged once. Sans-IO, and not thread-safe.

A batch costs one kernel call. Only a query whose call ID is already known gets objects of its
own, and is compared with the earlier attempt.
"""

import secrets
from bisect import bisect_right
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.fanout import Section
from fedanswer.common.protocol.requests import MAX_CLOCK_SKEW_S
from fedanswer.member.index.kernels.accounts import ENTRY_DTYPE
from fedanswer.member.index.kernels.budgets import LOOKUPS, PASSAGES
from fedanswer.member.index.kernels.calls import CALL_TABLE_DTYPE, RING_SIZE, add_call_ids
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.search import Search
from fedanswer.member.index.types import FINDING_BYTES
from fedanswer.member.silo.release.batches import ReceivedBatch
from fedanswer.member.silo.release.quota import Admission, Day, Quota

MAX_WAIVER_COUNT = 3
# Aggregators accept a request within MAX_CLOCK_SKEW_S on either side of its client's time, and a
# partition can delay it that long. The rest covers the deadlines of the call and of its batch.
WAIVER_INTERVAL_S = 2 * MAX_CLOCK_SKEW_S + 10

Result = tuple[bytes, int]  # A query's findings, and the digest of its excerpts.


@dataclass(slots=True)
class Payment:
    """The charges of query `index` of `admissions`, and the attempts whose replies they cover."""

    admissions: list[tuple[Quota, Admission]]
    index: int
    result: Result
    charged_at_s: float
    section: Section  # Of the attempt that paid.
    attempt_count: int = 1  # Zero once it is refunded.
    waiver_count: int = 0

    def add_attempt(self, result: Result, monotonic_s: float, section: Section) -> bool:
        """Return whether this payment now also covers an attempt that found `result`."""
        was_overtaken = self.section.is_resent and self.section.batch_key == section.batch_key
        is_copy = section.is_resent or was_overtaken
        is_waived = (
            self.attempt_count > 0
            and (is_copy or self.waiver_count < MAX_WAIVER_COUNT)
            and monotonic_s - self.charged_at_s <= WAIVER_INTERVAL_S
            and result == self.result
        )
        self.attempt_count += is_waived
        self.waiver_count += is_waived and not is_copy
        return is_waived

    def remove_attempt(self) -> None:
        """Record that one attempt's reply will never be sent, and refund after the last."""
        self.attempt_count -= 1
        if not self.attempt_count:
            for quota, admission in self.admissions:
                quota.refund_queries(admission, [self.index])


@dataclass(slots=True)
class Call:
    """A call with several attempts, of which the first is query `first_index` of a batch."""

    first_shape_counts: Array
    first_index: int
    payment: Payment | None = None

    def get_shape_count(self) -> int:
        """Every attempt searches what the first did, whatever is left of the lookup budget."""
        return int(self.first_shape_counts.item(self.first_index))


class Days(NamedTuple):
    """One day of both budgets."""

    passage_quota: Quota
    passage_day: Day
    lookup_quota: Quota
    lookup_day: Day


class Charge:
    """What one batch costs. `calls` and `payments` have only queries with several attempts.

    Kernels fill `entries`. The cached properties describe them, and most batches need none.
    """

    repeat_indexes: Sequence[int] = ()
    waived_indexes = b""
    charged_at_s: float | None = None  # None before the search, and after a refund.
    findings: bytes = b""
    text_digests: bytes = b""
    first_number = 0  # Of its first query, among all attempts.
    may_need_top_up = False

    def __init__(self, batch: ReceivedBatch, search: Search, days: Days, monotonic_s: float):
        self.batch, self.days, self.admitted_at_s = batch, days, monotonic_s
        self.query_count, self._plan_starts = search.query_count, search.copy_bytes("plan_offsets")
        self.entries = np.zeros((2, search.query_count), ENTRY_DTYPE)
        # The queries that must release nothing, whichever budget or control refused them.
        self.refusals: dict[int, Outcome] = {}
        self.calls: dict[int, Call] = {}
        self.payments: dict[int, Payment] = {}

    @cached_property
    def admissions(self) -> list[tuple[Quota, Admission]]:
        """Of passages and, if the batch has any, of lookups. Read it only after the admission."""
        days, bulk_flags = self.days, self.batch.bulk_flags
        passages = Admission(days.passage_day, self.entries[PASSAGES], bulk_flags, self.refusals)
        lookups = Admission(days.lookup_day, self.entries[LOOKUPS], bulk_flags)
        admissions = [(days.passage_quota, passages), (days.lookup_quota, lookups)]
        return admissions if lookups.entries["sequence"][0] else admissions[:1]

    @cached_property
    def shape_counts(self) -> Array:
        """The lookups of values that are masked only for their shape, which each query may do."""
        return self.entries["optional_count"][LOOKUPS, :]

    @cached_property
    def identities(self) -> list[tuple[object, ...]]:
        """For each query, what must be equal in all attempts of its call, beside the call ID."""
        plans, day_number = self.batch.plans, self.days.passage_day.number
        bounds = pairwise([*memoryview(self._plan_starts).cast("q"), len(plans)])
        pairs = zip(self.askers, bounds, strict=True)
        return [(asker, plans[start:stop], day_number) for asker, (start, stop) in pairs]

    @cached_property
    def query_sections(self) -> list[Section]:
        return [each for each in self.batch.sections for _ in range(each.query_count)]

    @cached_property
    def results(self) -> list[Result]:
        """What each query reveals about records. Read it only after the search."""
        findings, content = [b""] * self.query_count, self.findings
        for start in range(0, len(content), FINDING_BYTES):
            findings[content[start]] += content[start + 1 : start + FINDING_BYTES]
        return list(zip(findings, memoryview(self.text_digests).cast("Q"), strict=True))

    def get_call(self, index: int) -> Call:
        """Return the call of query `index`, which is created when its second attempt arrives."""
        if index not in self.calls:
            self.calls[index] = Call(self.shape_counts, index)
            self.share_payment(index)
        return self.calls[index]

    def share_payment(self, index: int) -> None:
        """Let the charge of first attempt `index`, if it has been made, cover further attempts."""
        if self.charged_at_s is not None and index not in self.refusals:
            result, section = self.results[index], self.query_sections[index]
            payment = Payment(self.admissions, index, result, self.charged_at_s, section)
            self.calls[index].payment = self.payments[index] = payment

    def refund_queries(self, indexes: list[int]) -> None:
        for quota, admission in self.admissions:
            quota.refund_queries(admission, indexes)

    @cached_property
    def askers(self) -> list[str]:
        return self.batch.list_askers()


class RecentCalls:
    """The charges of the last WAIVER_INTERVAL_S, by their call IDs.

    It holds at most RING_SIZE calls. One that is forgotten is only charged again.
    """

    def __init__(self) -> None:
        self._charges: deque[Charge] = deque()
        self._table = np.zeros(1, CALL_TABLE_DTYPE)
        self._table["multiplier"] = secrets.randbits(63) | 1
        self._next_number = 1

    def add_attempts(self, charge: Charge) -> None:
        """Remember `charge`, and fill its `repeat_indexes` and `calls`."""
        charges, charge.first_number = self._charges, self._next_number
        self._next_number += charge.query_count
        charges.append(charge)
        while (
            self._next_number - charges[0].first_number > RING_SIZE
            or charge.admitted_at_s - charges[0].admitted_at_s > WAIVER_INTERVAL_S
        ):
            charges.popleft()
        numbers = charges[0].first_number, charge.first_number
        if count := add_call_ids(self._table, charge.batch.call_ids, *numbers):
            self._link_repeats(charge, self._table["repeats"][0, :count].tolist())

    def _link_repeats(self, charge: Charge, repeats: list[tuple[int, int]]) -> None:
        repeat_indexes, earlier = [], charge
        for index, number in repeats:
            if not 0 <= number - earlier.first_number < earlier.query_count:
                position = bisect_right(self._charges, number, key=attrgetter("first_number"))
                earlier = self._charges[position - 1]
            earlier_index = number - earlier.first_number
            if earlier.identities[earlier_index] == charge.identities[index]:
                charge.calls[index] = earlier.get_call(earlier_index)
                repeat_indexes.append(index)
        charge.repeat_indexes = repeat_indexes
        charge.entries[PASSAGES]["is_exempt"][repeat_indexes] = True

"""Recognizes the attempts of one call, so that it is charged once. Sans-IO, and not thread-safe.

A batch costs one kernel call. Only a query whose call ID is already known gets objects of its
own, and is compared with the earlier attempt.
"""

import secrets
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from operator import attrgetter

import numpy as np

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.grades import CALL_ID_BYTES
from fedanswer.common.protocol.plans import Plan, decode_plans
from fedanswer.common.protocol.requests import MAX_CLOCK_SKEW_S
from fedanswer.member.index.kernels.calls import CALL_TABLE_DTYPE, RING_SIZE, add_call_ids
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.types import FINDING_BYTES
from fedanswer.member.silo.ledger.entries import get_day
from fedanswer.member.silo.release.batches import ReceivedBatch
from fedanswer.member.silo.release.quota import Admission, Quota

MAX_WAIVER_COUNT = 3
# Aggregators accept a request within MAX_CLOCK_SKEW_S on either side of its client's time, and a
# partition can delay it that long. The rest covers the deadlines of the call and of its batch.
WAIVER_INTERVAL_S = 2 * MAX_CLOCK_SKEW_S + 10

Result = tuple[bytes, bytes]  # A query's findings, and the digest of its excerpts.


@dataclass(slots=True)
class Payment:
    """The charges of query `index` of `admissions`, and the attempts whose replies they cover."""

    admissions: list[tuple[Quota, Admission]]
    index: int
    result: Result
    charged_at_s: float
    attempt_count: int = 1  # Zero once it is refunded.
    waiver_count: int = 0

    def add_attempt(self, result: Result, monotonic_s: float, is_resent: bool) -> bool:
        """Return whether this payment now also covers an attempt that found `result`."""
        is_waived = (
            self.attempt_count > 0
            and (is_resent or self.waiver_count < MAX_WAIVER_COUNT)
            and monotonic_s - self.charged_at_s <= WAIVER_INTERVAL_S
            and result == self.result
        )
        self.attempt_count += is_waived
        self.waiver_count += is_waived and not is_resent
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
        return int(self.first_shape_counts[self.first_index])


class Charge:
    """What one batch costs. `calls` and `payments` have only queries with several attempts."""

    admissions: Sequence[tuple[Quota, Admission]] = ()  # Of passages, and of lookups.
    repeat_indexes: Sequence[int] = ()
    waived_indexes = b""
    charged_at_s: float | None = None  # None before the search, and after a refund.
    findings: bytes | bytearray = b""
    text_digests: bytes | bytearray = b""

    def __init__(self, batch: ReceivedBatch, monotonic_s: float, shape_counts: Array) -> None:
        self.batch, self.admitted_at_s, self.shape_counts = batch, monotonic_s, shape_counts
        self.first_number = 0  # Of its first query, among all attempts.
        self.calls: dict[int, Call] = {}
        self.payments: dict[int, Payment] = {}

    @property
    def refusals(self) -> dict[int, Outcome]:
        """The queries that must release nothing, whichever budget or control refused them."""
        return self.admissions[0][1].refusals

    def get_identity(self, index: int) -> tuple[object, ...]:
        """Return what must be equal in all attempts of the call of query `index`."""
        batch = self.batch
        call_id = batch.call_ids[index * CALL_ID_BYTES : (index + 1) * CALL_ID_BYTES]
        return call_id, self.askers[index], self._plans[index], get_day(batch.timestamp_s)

    def get_result(self, index: int) -> Result:
        """Return what query `index` reveals about records."""
        query_indexes = self.findings[::FINDING_BYTES]
        rows = range(bisect_left(query_indexes, index), bisect_right(query_indexes, index))
        findings = [self.findings[FINDING_BYTES * n + 1 : FINDING_BYTES * (n + 1)] for n in rows]
        return b"".join(findings), bytes(self.text_digests[8 * index : 8 * (index + 1)])

    def get_call(self, index: int) -> Call:
        """Return the call of query `index`, which is created when its second attempt arrives."""
        if index not in self.calls:
            call = self.calls[index] = Call(self.shape_counts, index)
            if self.charged_at_s is not None and index not in self.refusals:
                call.payment = self.payments[index] = Payment(
                    list(self.admissions), index, self.get_result(index), self.charged_at_s
                )
        return self.calls[index]

    def refund_queries(self, indexes: list[int]) -> None:
        for quota, admission in self.admissions:
            quota.refund_queries(admission, indexes)

    @cached_property
    def askers(self) -> list[str]:
        return self.batch.list_askers()

    @cached_property
    def _plans(self) -> list[Plan]:
        return decode_plans(self.batch.plans)


class RecentCalls:
    """The charges of the last WAIVER_INTERVAL_S, by the first bytes of their call IDs.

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
        self._next_number += len(charge.shape_counts)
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
        repeat_indexes = []
        for index, number in repeats:
            position = bisect_right(self._charges, number, key=attrgetter("first_number"))
            earlier = self._charges[position - 1]
            earlier_index = number - earlier.first_number
            if earlier.get_identity(earlier_index) == charge.get_identity(index):
                charge.calls[index] = earlier.get_call(earlier_index)
                repeat_indexes.append(index)
        charge.repeat_indexes = repeat_indexes

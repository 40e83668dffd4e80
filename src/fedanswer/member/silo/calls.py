"""Recognizes the attempts of one call, so that it is charged once. Sans-IO, and not thread-safe.

A batch costs one dictionary update. Only a query whose call ID is already there gets objects of its
own, and is compared with the earlier attempt byte for byte.
"""

from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import repeat

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.fanout import SearchBatch
from fedanswer.common.protocol.grades import CALL_ID_BYTES
from fedanswer.common.protocol.plans import decode_plans
from fedanswer.common.protocol.replies import PlanBatch
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.types import decode_findings
from fedanswer.member.silo.quota import Admission, Quota, get_day

MAX_WAIVER_COUNT = 3
WAIVER_INTERVAL_S = 10.0
MAX_RECENT_CALLS = 16_384  # Bounds the memory. A call that is forgotten is only charged again.

_KEY_BYTES = 8

Result = tuple[list[tuple[int, int, bytes]], bytes]  # A query's findings and excerpts.


@dataclass(slots=True)
class Payment:
    """The charges of query `index` of `admissions`, and the attempts whose replies they cover."""

    admissions: list[tuple[Quota, Admission]]
    index: int
    result: Result
    charged_at_s: float
    attempt_count: int = 1  # Zero once it is refunded.
    waiver_count: int = 0

    def add_attempt(self, result: Result, monotonic_s: float) -> bool:
        """Return whether this payment now also covers an attempt that found `result`."""
        is_waived = (
            self.attempt_count > 0
            and self.waiver_count < MAX_WAIVER_COUNT
            and monotonic_s - self.charged_at_s <= WAIVER_INTERVAL_S
            and result == self.result
        )
        self.attempt_count += is_waived
        self.waiver_count += is_waived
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
    texts: bytes | bytearray = b""
    _plans: PlanBatch | None = None

    def __init__(self, batch: SearchBatch, monotonic_s: float, shape_counts: Array) -> None:
        self.batch, self.admitted_at_s, self.shape_counts = batch, monotonic_s, shape_counts
        self.keys = memoryview(batch.call_ids).cast("q")[:: CALL_ID_BYTES // _KEY_BYTES].tolist()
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
        plan = self._get_plans().plans[index]
        return call_id, batch.askers[index], plan, get_day(batch.timestamp_s)

    def get_result(self, index: int) -> Result:
        """Return what query `index` reveals about records."""
        start, stop = self._get_plans().text_offsets[index : index + 2]
        findings = [row[1:] for row in decode_findings(self.findings) if row.query_index == index]
        return findings, bytes(self.texts[start:stop])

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

    def _get_plans(self) -> PlanBatch:
        if self._plans is None:
            self._plans = PlanBatch(decode_plans(self.batch.plans), self.batch.top_k)
        return self._plans


class RecentCalls:
    """The charges of the last WAIVER_INTERVAL_S, by the first bytes of their call IDs."""

    def __init__(self) -> None:
        self._charges: deque[Charge] = deque()
        self._latest_charges: dict[int, Charge] = {}
        self._query_count = 0

    def add_attempts(self, charge: Charge) -> None:
        """Remember `charge`, and fill its `repeat_indexes` and `calls`."""
        latest, keys = self._latest_charges, charge.keys
        while self._charges and (
            self._query_count > MAX_RECENT_CALLS
            or charge.admitted_at_s - self._charges[0].admitted_at_s > WAIVER_INTERVAL_S
        ):
            expired_keys = self._charges.popleft().keys
            self._query_count -= len(list(map(latest.pop, expired_keys, repeat(None))))
        added = dict.fromkeys(keys, charge)
        if len(added) < len(keys) or not latest.keys().isdisjoint(keys):
            self._link_repeats(charge)
        latest.update(added)
        self._charges.append(charge)
        self._query_count += len(keys)

    def _link_repeats(self, charge: Charge) -> None:
        repeat_indexes = []
        for index, key in enumerate(charge.keys):
            earlier = self._latest_charges.get(key, charge)
            earlier_index = earlier.keys.index(key)
            is_other_query = earlier is not charge or earlier_index < index
            if is_other_query and earlier.get_identity(earlier_index) == charge.get_identity(index):
                charge.calls[index] = earlier.get_call(earlier_index)
                repeat_indexes.append(index)
        charge.repeat_indexes = repeat_indexes

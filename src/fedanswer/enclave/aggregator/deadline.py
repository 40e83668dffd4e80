"""Sans-IO rules for when a batch stops waiting for silos."""

import math
from collections import deque
from dataclasses import dataclass

import numpy as np

from fedanswer.common.protocol.answer import DeadlineRule, Outcome

STALL_THRESHOLD = 3
MAX_TRACKED_BATCHES = 256

_REPORTABLE_OUTCOMES = bytes(
    [Outcome.CONTRIBUTED, *(outcome for outcome in Outcome if outcome >= Outcome.LIMIT_EXCEEDED)]
)


@dataclass(slots=True)
class BatchDeadline:
    """When a reply to the batch becomes late, even if the batch was answered earlier."""

    batch_id: int
    expires_at_s: float


class StallDetector:
    """Tracks the batches that were sent to one silo after the last one that it replied to."""

    def __init__(self) -> None:
        self.unanswered: deque[BatchDeadline] = deque(maxlen=MAX_TRACKED_BATCHES)

    def record_reply(self, batch_id: int) -> None:
        while self.unanswered and self.unanswered[0].batch_id <= batch_id:
            self.unanswered.popleft()

    def is_stalled(self, now_s: float) -> bool:
        """Return whether STALL_THRESHOLD batches are overdue. Catching up ends the stall."""
        return (
            len(self.unanswered) >= STALL_THRESHOLD
            and self.unanswered[STALL_THRESHOLD - 1].expires_at_s <= now_s
        )


class Collector:
    """Each silo's outcomes for one batch. `grace_period_s` is infinite for `wait_for_all`."""

    def __init__(
        self,
        deadline: BatchDeadline,
        silo_count: int,
        query_count: int,
        quorum: int,
        grace_period_s: float,
    ) -> None:
        self.deadline = deadline
        self.pending_silos: set[int] = set()
        self.has_quorum = False
        self._awaited_silos: set[int] = set()
        self._quorum = quorum
        self._grace_period_s = grace_period_s
        self._timeout_rule: DeadlineRule = "maximum"
        self._query_count = query_count
        self._all_contributed = bytes([Outcome.CONTRIBUTED]) * query_count
        self._rows = [bytes([Outcome.TIMEOUT]) * query_count] * silo_count
        # AdmittedQuery q has _full_count + _partial_counts[q] contributors.
        self._full_count = 0
        self._partial_counts = np.zeros(query_count, np.int32)
        self._min_partial_count = 0

    def expect_reply(self, silo: int, is_stalled: bool) -> None:
        self.pending_silos.add(silo)
        if not is_stalled or math.isinf(self._grace_period_s):
            self._awaited_silos.add(silo)

    def record_absence(self, silo: int, outcome: Outcome) -> None:
        self._record_row(silo, bytes([outcome]) * self._query_count)

    def record_reply(self, silo: int, outcomes: bytes, now_s: float) -> None:
        """Record the untrusted per-query `outcomes` of a silo in `pending_silos`."""
        if outcomes == self._all_contributed:
            self._full_count += 1
        elif outcomes.translate(None, _REPORTABLE_OUTCOMES):
            self.record_absence(silo, Outcome.MALFORMED_REPLY)
            return
        else:
            row = np.frombuffer(outcomes, np.uint8)
            self._partial_counts += row == Outcome.CONTRIBUTED
            # A refused query needs no quorum, so it must not hold up the rest of the batch.
            self._partial_counts[row == Outcome.LIMIT_EXCEEDED] = self._quorum
            self._min_partial_count = int(self._partial_counts.min())
        self._record_row(silo, outcomes)
        if not self.has_quorum and self._full_count + self._min_partial_count >= self._quorum:
            self.has_quorum = True
            if now_s + self._grace_period_s < self.deadline.expires_at_s:
                self.deadline.expires_at_s = now_s + self._grace_period_s
                self._timeout_rule = "grace_period"

    def get_closing_rule(self, now_s: float) -> DeadlineRule | None:
        """Return why the batch is complete at `now_s`, or None while it must wait."""
        if not self.pending_silos:
            return "all_replied"
        if self.has_quorum and not self._awaited_silos:
            return "responsive_replied"
        return self._timeout_rule if now_s >= self.deadline.expires_at_s else None

    def get_outcomes(self) -> np.typing.NDArray[np.uint8]:
        """Return a new array indexed by silo and query."""
        rows = bytearray().join(self._rows)
        return np.frombuffer(rows, np.uint8).reshape(-1, self._query_count)

    def _record_row(self, silo: int, outcomes: bytes) -> None:
        self._rows[silo] = outcomes
        self.pending_silos.discard(silo)
        self._awaited_silos.discard(silo)

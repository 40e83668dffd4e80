"""Sans-IO rules for when a batch stops waiting for silos."""

import math
from collections import deque

import numpy as np

from fedanswer.common.protocol.answer import DeadlineRule, Outcome
from fedanswer.common.protocol.policy import Policy

STALL_THRESHOLD = 3
MAX_TRACKED_BATCHES = 256
INITIAL_ROUND_TRIP_S = 0.1
MAX_SAMPLE_EXCESS_S = 0.1  # Over the estimate, so that a pause is not taken for distance.

_REPORTABLE_OUTCOMES = bytes(
    [Outcome.CONTRIBUTED, *(outcome for outcome in Outcome if outcome >= Outcome.LIMIT_EXCEEDED)]
)


class SiloMonitor:
    """One link's round trip, estimated as in TCP (RFC 6298), and its overdue batches."""

    def __init__(self) -> None:
        self.round_trip_s = INITIAL_ROUND_TRIP_S  # The mean plus four deviations.
        self.silent_since_s = math.inf  # Finite while an acknowledgment is outstanding.
        self.overdue_ids: deque[int] = deque(maxlen=MAX_TRACKED_BATCHES)
        self._mean_s = self._deviation_s = self._timed_at_s = 0.0
        self._sent_id = self._acknowledged_id = self._timed_id = 0

    @property
    def is_stalled(self) -> bool:
        """Whether it is still silent after it was given up, or is several batches behind."""
        ids = self.overdue_ids
        return bool(ids) and (len(ids) >= STALL_THRESHOLD or ids[-1] > self._acknowledged_id)

    def record_send(self, batch_id: int, now_s: float) -> None:
        self._sent_id, self.silent_since_s = batch_id, min(self.silent_since_s, now_s)
        if not self._timed_id:
            self._timed_id, self._timed_at_s = batch_id, now_s

    def record_acknowledgment(self, batch_id: int, now_s: float) -> None:
        self._acknowledged_id = batch_id
        self.silent_since_s = now_s if batch_id < self._sent_id else math.inf
        if 0 < self._timed_id <= batch_id:
            sample_s = min(now_s - self._timed_at_s, self.round_trip_s + MAX_SAMPLE_EXCESS_S)
            mean_s = self._mean_s or sample_s
            self._deviation_s += (abs(sample_s - mean_s) - self._deviation_s) / 4
            self._mean_s = mean_s + (sample_s - mean_s) / 8
            self._timed_id, self.round_trip_s = 0, self._mean_s + 4 * self._deviation_s

    def clear_overdue(self, batch_id: int) -> None:
        if batch_id in self.overdue_ids:
            self.overdue_ids.remove(batch_id)


class Collector:
    """Each silo's outcomes for one batch, which was sent at `sent_at_s` to `monitors`' silos."""

    def __init__(
        self, policy: Policy, query_count: int, monitors: dict[int, SiloMonitor], sent_at_s: float
    ) -> None:
        self.pending_silos = set(monitors)
        self.has_quorum = False
        self._monitors = monitors
        self._awaited_silos = {silo for silo, each in monitors.items() if not each.is_stalled}
        self._acknowledged_silos: set[int] = set()
        self._round_trips = sorted((each.round_trip_s, silo) for silo, each in monitors.items())
        self._policy, self._quorum = policy, policy.quorum
        self._sent_at_s = self._progress_at_s = sent_at_s
        self._grace_ends_at_s = math.inf
        self._query_count = query_count
        self._all_contributed = bytes([Outcome.CONTRIBUTED]) * query_count
        self._rows = [bytes([Outcome.TIMEOUT]) * query_count] * len(policy.members)
        # Query q has _full_count + _partial_counts[q] contributors.
        self._full_count = 0
        self._partial_counts = np.zeros(query_count, np.int32)
        self._min_partial_count = 0

    def record_acknowledgment(self, silo: int, now_s: float) -> None:
        # A delay that a quorum shares is the aggregator's or the network's, and not a silence.
        if silo not in self._acknowledged_silos and len(self._acknowledged_silos) < self._quorum:
            self._progress_at_s = now_s
        self._acknowledged_silos.add(silo)
        if not self._monitors[silo].is_stalled:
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
            is_refused = (row == Outcome.LIMIT_EXCEEDED) | (row == Outcome.LOOKUP_LIMIT_EXCEEDED)
            self._partial_counts[is_refused] = self._quorum
            self._min_partial_count = int(self._partial_counts.min())
        self._record_row(silo, outcomes)
        if not self.has_quorum and self._full_count + self._min_partial_count >= self._quorum:
            self.has_quorum = True
            self._grace_ends_at_s = now_s + self._policy.grace_period_ms / 1000

    def get_wait_limit(self) -> tuple[float, DeadlineRule]:
        """Return when and why no more replies are expected, unless a frame arrives before."""
        silos = self._awaited_silos if self.has_quorum else self.pending_silos
        if not silos:
            return -math.inf, "responsive_replied" if self.pending_silos else "all_replied"
        if self._acknowledged_silos.isdisjoint(silos):
            round_trip_s = next(s for s, silo in reversed(self._round_trips) if silo in silos)
            expected_at_s = max(self._sent_at_s + round_trip_s, self._progress_at_s)
            silent_at_s = expected_at_s + self._policy.silence_margin_ms / 1000
            if silent_at_s < self._grace_ends_at_s:
                return silent_at_s, "responsive_replied"
        return self._grace_ends_at_s, "grace_period"

    def mark_overdue(self, batch_id: int) -> None:
        for silo in self.pending_silos:
            self._monitors[silo].overdue_ids.append(batch_id)

    def clear_overdue(self, batch_id: int) -> None:
        for silo in self.pending_silos:
            self._monitors[silo].clear_overdue(batch_id)

    def get_outcomes(self) -> np.typing.NDArray[np.uint8]:
        """Return a new array indexed by silo and query."""
        rows = bytearray().join(self._rows)
        return np.frombuffer(rows, np.uint8).reshape(-1, self._query_count)

    def _record_row(self, silo: int, outcomes: bytes) -> None:
        self._rows[silo] = outcomes
        self.pending_silos.discard(silo)
        self._awaited_silos.discard(silo)

"""Sans-IO rules for when a batch stops waiting for silos (journal/slow-silos.md)."""

import math

import numpy as np

from fedanswer.common.protocol.answer import DeadlineRule, Outcome
from fedanswer.common.protocol.policy import Policy

INITIAL_ROUND_TRIP_S = 0.1
MAX_SAMPLE_EXCESS_S = 0.1  # Over the estimate, so that a pause is not taken for distance.
# A late batch adds 1 to a silo's lag score. It lags from LAGGING_SCORE until the score is 0 again.
LAGGING_SCORE, MAX_LAG_SCORE = 3, 6
TIMELY_CREDIT = 0.25  # For a timely batch, or 1 for each second since the last if that is more.
LAGGING_GRACE_S = 0.01  # So a silo that has caught up is rarely missed while its score falls.
REVIEW_INTERVAL_S = 0.005
# A silo also lags while so many replicas have lately found it late, with no timely batch since.
MIN_REPORTING_REPLICAS, REPORT_LIFETIME_S = 2, 1.0

_REPORTABLE_OUTCOMES = bytes(
    [Outcome.CONTRIBUTED, *(outcome for outcome in Outcome if outcome >= Outcome.LIMIT_EXCEEDED)]
)
_SHED_OUTCOMES = bytes([Outcome.OVERLOADED, Outcome.EXPIRED])
_IS_ASKER_SPECIFIC = np.isin(np.arange(256), [Outcome.BLOCKED, Outcome.QUOTA_FORFEITED])


class SiloMonitor:
    """One link's time to a first response, estimated as in TCP (RFC 6298), and its lag."""

    def __init__(self) -> None:
        self.round_trip_s = INITIAL_ROUND_TRIP_S  # The mean plus four deviations.
        self.silent_since_s = math.inf  # Finite while an acknowledgment is outstanding.
        self.heard_at_s = -math.inf
        self._is_lagging = False
        self._reported_at_s: dict[int, float] = {}  # By replica slot.
        self._suspect_until_s = -math.inf
        self._mean_s = self._deviation_s = self._timed_at_s = 0.0
        self._lag_score = self._judged_at_s = 0.0
        self._sent_id = self._acknowledged_id = self._timed_id = self._late_id = 0

    def is_lagging(self, now_s: float) -> bool:
        return self._is_lagging or now_s < self._suspect_until_s

    def is_keeping_up(self, now_s: float) -> bool:
        return self._late_id <= self._acknowledged_id and not self.is_lagging(now_s)

    def inherit_lag(self, previous: "SiloMonitor") -> None:
        """A starved process loses its links, and is no faster on new ones."""
        self._is_lagging, self._lag_score = previous._is_lagging, previous._lag_score
        self._judged_at_s = previous._judged_at_s

    @property
    def is_recovering(self) -> bool:
        return self._lag_score <= MAX_LAG_SCORE - 1 and self._late_id <= self._acknowledged_id

    def record_send(self, batch_id: int, now_s: float) -> None:
        self._sent_id, self.silent_since_s = batch_id, min(self.silent_since_s, now_s)
        if not self._timed_id:
            self._timed_id, self._timed_at_s = batch_id, now_s

    def record_acknowledgment(self, batch_id: int, now_s: float) -> None:
        """A reply counts as one too."""
        self.heard_at_s = now_s
        if batch_id <= self._acknowledged_id:
            return
        self._acknowledged_id = batch_id
        self.silent_since_s = now_s if batch_id < self._sent_id else math.inf
        if 0 < self._timed_id <= batch_id:
            sample_s = min(now_s - self._timed_at_s, self.round_trip_s + MAX_SAMPLE_EXCESS_S)
            mean_s = self._mean_s or sample_s
            self._deviation_s += (abs(sample_s - mean_s) - self._deviation_s) / 4
            self._mean_s = mean_s + (sample_s - mean_s) / 8
            self._timed_id, self.round_trip_s = 0, self._mean_s + 4 * self._deviation_s

    def record_late_batch(self, batch_id: int, now_s: float) -> None:
        self._lag_score, self._judged_at_s = min(self._lag_score + 1, MAX_LAG_SCORE), now_s
        self._is_lagging |= self._lag_score >= LAGGING_SCORE
        self._late_id = max(self._late_id, batch_id)

    def record_late_report(self, slot: int, now_s: float) -> None:
        """One replica's word is not enough, because its own link or process may be the cause."""
        self._reported_at_s[slot] = now_s
        if len(times_s := sorted(self._reported_at_s.values())) >= MIN_REPORTING_REPLICAS:
            self._suspect_until_s = times_s[-MIN_REPORTING_REPLICAS] + REPORT_LIFETIME_S

    def record_timely_batch(self, now_s: float) -> None:
        if self._reported_at_s:
            self._reported_at_s, self._suspect_until_s = {}, -math.inf
        if self._lag_score:
            credit = max(TIMELY_CREDIT, now_s - self._judged_at_s)
            self._lag_score, self._judged_at_s = max(self._lag_score - credit, 0), now_s
            self._is_lagging &= self._lag_score > 0


class Collector:
    """Each silo's outcomes for one batch, which was sent at `sent_at_s` to `monitors`' silos.

    Each silo is judged once. It is late if the first answer gave it up, or if it trails the
    quorum by more than both the silence margin and the quorum's own time. The work for one frame
    does not grow with the roster. A silo that refuses only some askers counts toward `has_quorum`,
    so their queries wait alone for `has_own_quorum`.
    """

    def __init__(
        self,
        batch_id: int,
        policy: Policy,
        query_count: int,
        monitors: dict[int, SiloMonitor],
        sent_at_s: float,
    ) -> None:
        self.pending_silos = set(monitors)
        self.acknowledged_silos: set[int] = set()
        self.has_quorum = False
        self.quorum_at_s = self.late_from_s = math.inf  # The latter until the silos are judged.
        self._is_quorum_reviewed = False
        self._batch_id = batch_id
        self._monitors = monitors
        self._awaited_silos = {
            silo for silo, each in monitors.items() if each.is_keeping_up(sent_at_s)
        }
        self._late_silos: set[int] = set()
        self._unreported_silos: list[int] = []
        self._policy, self._quorum = policy, policy.quorum
        self._margin_s = policy.silence_margin_ms / 1000
        self._sent_at_s = self._progress_at_s = sent_at_s
        self._query_count = query_count
        self._all_contributed = bytes([Outcome.CONTRIBUTED]) * query_count
        self._rows = [bytes([Outcome.TIMEOUT]) * query_count] * len(policy.members)
        # Query q has _full_count + _partial_counts[q] contributors.
        self._full_count = self._reply_count = 0
        self._partial_counts = np.zeros(query_count, np.int32)
        self._min_partial_count = 0
        self.excludes_exhausted = np.zeros(query_count, np.bool_)  # `Ask.exclude_exhausted`
        self._declined_counts = np.zeros(query_count, np.int32)  # Silos that refuse the asker.

    def record_acknowledgment(self, silo: int, now_s: float) -> None:
        # A delay that a quorum shares is the aggregator's or the network's, and not a silence.
        if silo not in self.acknowledged_silos and len(self.acknowledged_silos) < self._quorum:
            self._progress_at_s = now_s
        self.acknowledged_silos.add(silo)
        if silo not in self._awaited_silos and self._monitors[silo].is_keeping_up(now_s):
            self._awaited_silos.add(silo)

    def record_absence(self, silo: int, outcome: Outcome) -> None:
        self._record_row(silo, bytes([outcome]) * self._query_count)

    def record_resend(self, silo: int, monitor: SiloMonitor) -> None:
        """Await `silo` on a new link. It is not judged, since it got the batch after the others."""
        self._record_row(silo, bytes([Outcome.TIMEOUT]) * self._query_count)
        self._monitors[silo] = monitor
        self._late_silos.add(silo)
        self.pending_silos.add(silo)

    def record_reply(self, silo: int, outcomes: bytes, now_s: float) -> None:
        """Record the untrusted per-query `outcomes` of a silo in `pending_silos`."""
        if silo not in self._late_silos and outcomes[0] not in _SHED_OUTCOMES:
            self._monitors[silo].record_timely_batch(now_s)
        if outcomes == self._all_contributed:
            self._full_count += 1
        elif outcomes.translate(None, _REPORTABLE_OUTCOMES):
            self.record_absence(silo, Outcome.MALFORMED_REPLY)
            return
        else:
            row = np.frombuffer(outcomes, np.uint8)
            self._partial_counts += row == Outcome.CONTRIBUTED
            # A refused query needs no contributors, so it must not hold up the rest of the batch.
            is_refused = (row == Outcome.LIMIT_EXCEEDED) | (row == Outcome.LOOKUP_LIMIT_EXCEEDED)
            self._partial_counts[is_refused & ~self.excludes_exhausted] = self._quorum
            self._declined_counts += _IS_ASKER_SPECIFIC[row] | is_refused & self.excludes_exhausted
            self._min_partial_count = int((self._partial_counts + self._declined_counts).min())
        self._record_row(silo, outcomes)
        # One silo can refuse every query, and its time must not stand for a quorum's.
        self._reply_count += 1
        if not self.has_quorum and self.served_count >= self._quorum:
            self.has_quorum, self.quorum_at_s = True, now_s
            self.late_from_s = now_s + max(self._margin_s, now_s - self._sent_at_s)

    @property
    def served_count(self) -> int:
        """The number of replies that count toward `has_quorum`."""
        return min(self._full_count + self._min_partial_count, self._reply_count)

    def has_own_quorum(self, query_index: int) -> bool:
        """Whether the query has enough contributors, or is refused whatever else arrives."""
        return bool(self._full_count + self._partial_counts[query_index] >= self._quorum)

    @property
    def needs_review(self) -> bool:
        """Whether the latest reply needs `review_silos` at once. Others leave it to the timer."""
        return self.has_quorum > self._is_quorum_reviewed or not self._awaited_silos

    def get_review_time_s(self, now_s: float) -> float:
        """Return when further replies could next have lowered `get_wait_limit` to the present."""
        earliest_s = max(self._progress_at_s + self._margin_s, now_s + REVIEW_INTERVAL_S)
        return earliest_s if self.has_quorum else math.inf

    def get_wait_limit(self) -> tuple[float, DeadlineRule]:
        """Return when and why the first answer stops waiting, unless a frame arrives before."""
        if not self.pending_silos:
            return -math.inf, "all_replied"
        grace_ends_at_s = self.quorum_at_s + self._policy.grace_period_ms / 1000
        if not (self.has_quorum and self.acknowledged_silos.isdisjoint(self._awaited_silos)):
            return grace_ends_at_s, "grace_period"
        if self._awaited_silos:
            round_trip_s = max([self._monitors[silo].round_trip_s for silo in self._awaited_silos])
            limit_s = max(self._sent_at_s + round_trip_s, self._progress_at_s) + self._margin_s
        else:
            is_recovering = any(self._monitors[silo].is_recovering for silo in self.pending_silos)
            limit_s = self.quorum_at_s + LAGGING_GRACE_S if is_recovering else -math.inf
        if limit_s < grace_ends_at_s:
            return limit_s, "responsive_replied"
        return grace_ends_at_s, "grace_period"

    def review_silos(self, now_s: float, read_until_s: float) -> None:
        """Stop waiting for silos that lag. Every frame before `read_until_s` is recorded."""
        if read_until_s >= self.late_from_s:
            self.late_from_s = math.inf
            self._record_late_silos(self.pending_silos, now_s)
        if self.has_quorum:
            self._is_quorum_reviewed = True
            lagging = [s for s in self._awaited_silos if self._monitors[s].is_lagging(now_s)]
            self._awaited_silos.difference_update(lagging)

    def pop_late_silos(self) -> list[int]:
        """Return the silos that were judged late since the last call."""
        silos, self._unreported_silos = self._unreported_silos, []
        return silos

    def record_first_answer(self, now_s: float) -> None:
        if self.has_quorum:
            self._record_late_silos(self._awaited_silos, now_s)

    def record_close(self, now_s: float) -> None:
        if self.has_quorum:
            self._record_late_silos(self.pending_silos, now_s)

    def get_outcomes(self) -> np.typing.NDArray[np.uint8]:
        """Return a new array indexed by silo and query."""
        rows = bytearray().join(self._rows)
        return np.frombuffer(rows, np.uint8).reshape(-1, self._query_count)

    def _record_late_silos(self, silos: set[int], now_s: float) -> None:
        for silo in silos - self._late_silos:
            self._monitors[silo].record_late_batch(self._batch_id, now_s)
            self._unreported_silos.append(silo)
        self._late_silos |= silos

    def _record_row(self, silo: int, outcomes: bytes) -> None:
        self._rows[silo] = outcomes
        self.pending_silos.discard(silo)
        self._awaited_silos.discard(silo)

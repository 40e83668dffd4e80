"""Sans-IO judgement of whether this aggregator keeps up, and how much traffic it asks for."""

import math
from collections.abc import Hashable

TARGET_UTILIZATION = 0.87
IDLE_UTILIZATION = 0.3
# Below this, a backlog means that other processes have the CPUs, and spreading would add work.
MIN_SATURATED_UTILIZATION = 0.6
# A saturated loop gets only about 90% of a CPU, but its timers fire late by more than this.
MAX_LOOP_LAG_S = 0.06
MAX_SHARE_DECREASE = 0.5
# Clients learn of a decrease at their next ping, and the backlog drains only after that.
DECREASE_HOLD_S = 0.7
MIN_TRAFFIC_SHARE = 0.02
MAX_SHARE_INCREASE = 0.01
MIN_SURGE_REQUEST_COUNT = 120  # In one sample of 250 ms: about an aggregator's capacity.
SURGE_RATIO = 3
SLOW_STAGE_S = 0.15
STALL_TIMEOUT_S = 0.7
MAX_STAGE_S = 1.2
# A cut-off aggregator that clients have left has no batches, and its links take 10 s to time out.
FAILURE_HOLD_S = 9.0


class Stage:
    """The batches in one stage of a query: waiting for a quorum, or being saved."""

    def __init__(self) -> None:
        self.started_at_s: dict[Hashable, float] = {}
        self._succeeded_at_s = 0.0
        self._stalled_until_s = 0.0
        self.last_duration_s = 0.0
        self._max_duration_s = 0.0

    def start_batch(self, batch: Hashable, now_s: float) -> None:
        self.started_at_s[batch] = now_s

    def finish_batch(self, batch: Hashable, now_s: float, has_succeeded: bool) -> None:
        if (started_at_s := self.started_at_s.pop(batch, None)) is not None:
            self._max_duration_s = max(self._max_duration_s, now_s - started_at_s)
            if has_succeeded:
                self._succeeded_at_s, self.last_duration_s = now_s, now_s - started_at_s
                self._stalled_until_s = 0.0
            elif now_s - max(started_at_s, self._succeeded_at_s) > STALL_TIMEOUT_S:
                self._stalled_until_s = now_s + FAILURE_HOLD_S

    def is_stalled(self, now_s: float) -> bool:
        """Return whether batches wait and none succeeds, or only too late to be of use."""
        if now_s < self._stalled_until_s:
            return True
        age_s = self._get_oldest_age_s(now_s)
        return min(age_s, now_s - self._succeeded_at_s) > STALL_TIMEOUT_S or age_s > MAX_STAGE_S

    def pop_is_slow(self, now_s: float) -> bool:
        """Return whether any batch has exceeded SLOW_STAGE_S since the last call."""
        duration_s, self._max_duration_s = self._max_duration_s, 0.0
        return max(self._get_oldest_age_s(now_s), duration_s) > SLOW_STAGE_S

    def _get_oldest_age_s(self, now_s: float) -> float:
        return now_s - min(self.started_at_s.values(), default=now_s)


class SurgeDetector:
    """Notices a step in the request rate, about a second before TrafficController could react."""

    def __init__(self) -> None:
        self.request_count = 0
        self._last_count = 0
        self._mean_count = 0.0  # Of the samples before the last.

    @property
    def is_surging(self) -> bool:
        threshold = max(MIN_SURGE_REQUEST_COUNT, SURGE_RATIO * self._mean_count)
        return max(self.request_count, self._last_count) > threshold

    def finish_sample(self) -> None:
        self._mean_count += (self._last_count - self._mean_count) / 4
        self._last_count, self.request_count = self.request_count, 0


class TrafficController:
    """Lowers the share of traffic quickly under pressure, and raises it slowly."""

    def __init__(self, now_s: float, cpu_s: float) -> None:
        self._share = 1.0
        self._sampled_at_s = now_s
        self._cpu_s = cpu_s
        self._held_until_s = now_s

    @property
    def share(self) -> float:
        """Rounded up to one decimal, because the exact CPU time depends on what matched."""
        return math.ceil(10 * self._share) / 10

    def update_share(
        self, now_s: float, cpu_s: float, is_slow: bool, loop_lag_s: float = 0
    ) -> None:
        """CPU time shows neither a saturated link (`is_slow`) nor time lost to preemption."""
        utilization = (cpu_s - self._cpu_s) / (now_s - self._sampled_at_s)
        self._sampled_at_s, self._cpu_s = now_s, cpu_s
        if now_s < self._held_until_s:
            return
        if loop_lag_s > MAX_LOOP_LAG_S and utilization > MIN_SATURATED_UTILIZATION:
            utilization = 1 + loop_lag_s - MAX_LOOP_LAG_S  # A longer lag means a greater excess.
            self._held_until_s = now_s + DECREASE_HOLD_S
        elif is_slow:
            utilization = max(utilization, 1)
        headroom = TARGET_UTILIZATION - utilization
        if headroom < 0:
            change = max(2 * headroom, -MAX_SHARE_DECREASE) * self._share
        elif utilization < IDLE_UTILIZATION:
            change = headroom * self._share / 2
        else:
            change = min(headroom * self._share / 2, MAX_SHARE_INCREASE)
        self._share = min(1.0, max(MIN_TRAFFIC_SHARE, self._share + change))

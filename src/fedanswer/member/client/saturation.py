"""Whether a client lacks CPU time for its calls, which shows in a late timer. Sans-IO."""

import math
from collections import deque

from fedanswer.member.client.window import DEADLINE_S

MAX_TICK_LAG_S = 0.1
MAX_PEAK_LAG_S = DEADLINE_S / 4
MAX_LAG_GROWTH = 4  # From one late tick to the next. A single stall predicts no other.
LAG_HOLD_S = 0.2  # After a late tick. The next can be found late by then.
ONSET_S = 1.4  # In an overload, a client that lags has heard of it by then.


class SaturationDetector:
    """A caller that only blocks its event loop lags too, and fewer calls would not help it.

    So lag counts only at its onset, and while the service is overloaded.
    """

    def __init__(self) -> None:
        self._due_at_s = math.inf  # Finite while there are calls.
        self._last_lag_s = 0.0  # Of the last late tick.
        self._late_tick_at_s = self._reviewed_at_s = self._saturated_until_s = -math.inf
        self._stopped_at_s, self._stopped_s = -math.inf, 0.0  # The clock's latest stop.
        self._peaks: deque[tuple[float, float]] = deque()  # Times, and lags that decrease.

    def expect_tick(self, due_at_s: float) -> None:
        self._due_at_s = min(self._due_at_s, due_at_s)

    def record_tick(self, now_s: float, stopped_s: float, interval_s: float) -> None:
        """The clock has just stood still for `stopped_s`. The next tick is in `interval_s`."""
        if stopped_s:
            self._stopped_at_s, self._stopped_s = now_s, min(stopped_s, MAX_PEAK_LAG_S)
        if now_s < self._due_at_s < math.inf and interval_s < math.inf:
            interval_s = max(interval_s, self._due_at_s - now_s)  # A pong does not move the timer.
        lag_s, self._due_at_s = max(now_s + stopped_s - self._due_at_s, 0), now_s + interval_s
        previous_s = self._last_lag_s if now_s < self._late_tick_at_s + DEADLINE_S / 2 else 0
        if lag_s > MAX_TICK_LAG_S:
            self._late_tick_at_s, self._last_lag_s = now_s, lag_s
        lag_s = min(lag_s, MAX_LAG_GROWTH * previous_s)
        while self._peaks and self._peaks[-1][1] <= lag_s:
            self._peaks.pop()
        self._peaks.append((now_s, lag_s))
        while self._peaks[0][0] < now_s - DEADLINE_S / 2:
            self._peaks.popleft()

    def get_peak_lag_s(self) -> float:
        """Return the greatest recurring lag of the last DEADLINE_S / 2, up to a bound."""
        return min(self._peaks[0][1], MAX_PEAK_LAG_S) if self._peaks else 0.0

    def get_stopped_s(self, since_s: float) -> float:
        """Return how long the clock has stood still after `since_s`, up to a bound."""
        return self._stopped_s if self._stopped_at_s > since_s else 0.0

    def is_lagging(self, now_s: float) -> bool:
        return now_s > self._due_at_s + MAX_TICK_LAG_S or now_s < self._late_tick_at_s + LAG_HOLD_S

    def review_lag(self, is_overloaded: bool, now_s: float) -> bool:
        """Call it while `is_lagging`. Return whether the client counts as saturated.

        The onset ends early enough for a held call's two late steps: its start, and its answer.
        """
        if is_overloaded or now_s > self._reviewed_at_s + DEADLINE_S:
            self._saturated_until_s = now_s + ONSET_S
        self._reviewed_at_s = now_s
        return is_overloaded or now_s + 2 * self.get_peak_lag_s() < self._saturated_until_s

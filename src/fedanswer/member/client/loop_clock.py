"""A clock for deadlines that omits the time in which the caller blocks its event loop."""

import math
import time

from fedanswer.member.client.window import DEADLINE_S

# A wait for all silos leaves 0.4 s for its answer, so a longer stall must not count even in part.
MAX_TICK_GAP_S = 0.25


class LoopClock:
    """A stall within DEADLINE_S of another counts in full: that caller is overloaded."""

    def __init__(self) -> None:
        self._stops_at_s = math.inf
        self._stopped_s, self._stalled_at_s = 0.0, -math.inf
        self._due_at_s = self._read_at_s = time.monotonic()

    def read_time(self) -> float:
        return self._read_unstalled_time(time.monotonic()) - self._stopped_s

    def record_tick(self, interval_s: float) -> None:
        """The next tick is due in `interval_s`."""
        now_s = time.monotonic()
        self._stopped_s += now_s - self._read_unstalled_time(now_s)
        if now_s - self._due_at_s >= MAX_TICK_GAP_S:
            self._stalled_at_s = now_s
        can_stop = now_s > self._stalled_at_s + DEADLINE_S
        self._due_at_s = now_s + interval_s
        self._stops_at_s = self._due_at_s + MAX_TICK_GAP_S if can_stop else math.inf

    def _read_unstalled_time(self, now_s: float) -> float:
        """Return `now_s`, or the start of the stall that the next `record_tick` will omit."""
        if now_s > self._stops_at_s:
            return max(self._due_at_s, self._read_at_s)
        self._read_at_s = now_s
        return now_s

"""Tell a wait for the disk from a stop of the whole process, as by a CPU quota."""

import threading
import time

TICK_INTERVAL_S = 0.1
ACTIVE_DURATION_S = 60.0


class RunClock:
    """A thread counts ticks. It continues while another waits for the disk, but not in a stop.

    It runs only for ACTIVE_DURATION_S after a long interval, because each tick wakes the process.
    """

    def __init__(self) -> None:
        self.tick_count: int | None = None  # None while no thread counts.
        self._active_until_s = 0.0
        self._is_closed = threading.Event()

    def subtract_stops(self, elapsed_s: float, initial_tick_count: int | None) -> float:
        """Return a bound on the part of `elapsed_s` in which the process could run."""
        if elapsed_s <= TICK_INTERVAL_S:
            return elapsed_s
        tick_count, self._active_until_s = self.tick_count, time.monotonic() + ACTIVE_DURATION_S
        if tick_count is None:
            self.tick_count = 0
            threading.Thread(target=self._count_ticks, name="run-clock", daemon=True).start()
        if tick_count is None or initial_tick_count is None:
            return elapsed_s
        return min(elapsed_s, (abs(tick_count - initial_tick_count) + 1) * TICK_INTERVAL_S)

    def close(self) -> None:
        self._is_closed.set()

    def _count_ticks(self) -> None:
        tick_count = 0
        while not self._is_closed.wait(TICK_INTERVAL_S) and time.monotonic() < self._active_until_s:
            self.tick_count = tick_count = tick_count + 1
        self.tick_count = None

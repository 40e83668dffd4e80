"""Tell a wait for the disk from a wait for a CPU, and from a stop by a CPU quota."""

import math
import threading
import time
from pathlib import Path

TICK_INTERVAL_S = 0.1
ACTIVE_DURATION_S = 60.0
MAX_READING_AGE_S = 1.0
_STATISTICS_PATH = Path("/proc/thread-self/schedstat")


def read_cpu_wait_s() -> float:
    """Return how long this thread has been runnable without running, or 0 if that is unknown."""
    try:
        return int(_STATISTICS_PATH.read_bytes().split()[1]) / 1e9
    except OSError:
        return 0.0


class RunClock:
    """A thread counts ticks. It continues while another waits for the disk, but not in a stop.

    It runs only for ACTIVE_DURATION_S after a long interval, because each tick wakes the process.
    """

    def __init__(self) -> None:
        self.tick_count: int | None = None  # None while no thread counts.
        self._active_until_s = 0.0
        self._is_closed = threading.Event()
        self._cpu_waits_s: dict[int, tuple[float, float]] = {}  # By thread: when, and the total.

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

    def subtract_cpu_waits(self, elapsed_s: float) -> float:
        """Subtract this thread's waits for a CPU since its last call, if that was recent.

        A reading before every interval would be exact, but every batch would pay for it.
        """
        thread, now_s, total_s = threading.get_ident(), time.monotonic(), read_cpu_wait_s()
        read_at_s, earlier_s = self._cpu_waits_s.get(thread, (-math.inf, 0.0))
        self._cpu_waits_s[thread] = now_s, total_s
        is_recent = now_s - read_at_s <= MAX_READING_AGE_S
        return max(elapsed_s - (total_s - earlier_s), 0) if is_recent else elapsed_s

    def close(self) -> None:
        self._is_closed.set()

    def _count_ticks(self) -> None:
        tick_count = 0
        while not self._is_closed.wait(TICK_INTERVAL_S) and time.monotonic() < self._active_until_s:
            self.tick_count = tick_count = tick_count + 1
        self.tick_count = None

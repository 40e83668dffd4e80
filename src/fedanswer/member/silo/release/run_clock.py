"""Tell a wait for the disk from a stop of the whole process, as by a CPU quota."""

import threading

TICK_INTERVAL_S = 0.1


class RunClock:
    """A thread counts ticks. It continues while another waits for the disk, but not in a stop."""

    def __init__(self) -> None:
        self.tick_count = 0
        self._is_closed = threading.Event()
        threading.Thread(target=self._count_ticks, name="run-clock", daemon=True).start()

    def subtract_stops(self, elapsed_s: float, initial_tick_count: int) -> float:
        """Return a bound on the part of `elapsed_s` in which the process could run."""
        return min(elapsed_s, (self.tick_count - initial_tick_count + 1) * TICK_INTERVAL_S)

    def close(self) -> None:
        self._is_closed.set()

    def _count_ticks(self) -> None:
        while not self._is_closed.wait(TICK_INTERVAL_S):
            self.tick_count += 1

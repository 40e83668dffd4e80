"""Decide which batches may run on the event loop. Sans-IO.

The hand-off to a thread and back is a large part of a small silo's cost per batch
(journal/release-path.md). The event loop must stay responsive, though, and only threads can overlap
slow disk accesses or use several cores. A small silo's backlog is no reason for threads, which
would make it costlier when it has the least CPU time (journal/slow-silos.md).
"""

from collections import deque
from statistics import median_low

MAX_WORK = 10**9  # Of a batch on the event loop, or of a thread's group: a few milliseconds.
# Of a group on the event loop. A small silo logs a second of the national load in one write.
MAX_BACKLOG_WORK = 4 * MAX_WORK
COLUMN_OVERHEAD = 200_000  # The work of a term or subject in an empty index.
# A plan's bytes beyond this many are long values, which the interpreter may have to read.
ORDINARY_PLAN_BYTES, PLAN_BYTE_WORK = 512, 200_000
MAX_DURATION_S = 0.02
MAX_THROTTLED_S = 0.25  # Above the two ticks that RunClock leaves of a stop of any length.
WRITE_SAMPLE_COUNT = 16


def estimate_work(passage_count: int, column_count: int) -> int:
    """Return a bound on the postings that a search reads, plus its cost for each column."""
    return (passage_count + COLUMN_OVERHEAD) * column_count


def estimate_reading_work(plan_size: int, query_count: int) -> int:
    """Return the work of deriving the terms of a batch's unusually long values."""
    return PLAN_BYTE_WORK * max(plan_size - ORDINARY_PLAN_BYTES * query_count, 0)


class InlineBudget:
    """After a slow group, the event loop runs none for as long, nor until a thread ran a fast one.

    `last_duration_s` is of the latest group on any thread.
    """

    def __init__(self, is_enabled: bool) -> None:
        self.last_duration_s = 0.0
        self._is_enabled = is_enabled
        self._suspended_until_s = 0.0
        self._write_durations_s: deque[float] = deque(maxlen=WRITE_SAMPLE_COUNT)

    def admit_work(self, work: int, monotonic_s: float) -> bool:
        """Return whether the event loop may run `work` now."""
        is_fast = self.last_duration_s <= MAX_DURATION_S and monotonic_s >= self._suspended_until_s
        return self._is_enabled and is_fast and work <= MAX_WORK

    def estimate_write_s(self, elapsed_s: float) -> float:
        """Record a log write's `elapsed_s`, and return the part of it that the disk took.

        A CPU quota also stops the process during some writes, but a slow disk delays most of them.
        """
        self._write_durations_s.append(elapsed_s)
        if not MAX_DURATION_S / 4 < elapsed_s <= MAX_THROTTLED_S:
            return elapsed_s
        return min(elapsed_s, median_low(self._write_durations_s))

    def record_duration(self, duration_s: float, monotonic_s: float) -> None:
        """Record a group's CPU time plus its waits for the disk."""
        self.last_duration_s = duration_s
        if duration_s > MAX_DURATION_S:
            self._suspended_until_s = monotonic_s + duration_s

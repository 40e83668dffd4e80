"""Decide which batches may run on the event loop. Sans-IO.

The hand-off to a thread and back is a large part of a small silo's cost per batch
(journal/release-path.md). The event loop must stay responsive, though, and only threads can overlap
slow disk writes.
"""

MAX_WORK = 10**8  # Passages times columns, which bounds the postings that a search can read.
MAX_DURATION_S = 0.02
MAX_UTILIZATION = 0.5


class InlineBudget:
    """A leaky bucket of event loop time. `last_duration_s` is of the latest batch on any thread."""

    def __init__(self, is_enabled: bool) -> None:
        self.last_duration_s = 0.0
        self._is_enabled = is_enabled
        self._admitted_at_s = self._drained_at_s = 0.0

    def admit_work(self, work: int, monotonic_s: float) -> bool:
        """Return whether to run a batch now. If so, call `charge_work` when it has finished."""
        self._admitted_at_s = monotonic_s
        debt_s = (self._drained_at_s - monotonic_s) * MAX_UTILIZATION
        is_cheap = work <= MAX_WORK and self.last_duration_s <= MAX_DURATION_S
        return self._is_enabled and is_cheap and debt_s <= MAX_DURATION_S

    def charge_work(self, monotonic_s: float) -> None:
        drain_time_s = (monotonic_s - self._admitted_at_s) / MAX_UTILIZATION
        self._drained_at_s = max(self._drained_at_s, self._admitted_at_s) + drain_time_s

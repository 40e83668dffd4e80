"""The order in which a silo serves the batches that wait for a thread. Sans-IO."""

import threading
from collections import deque
from typing import Generic, Protocol, TypeVar

OVERLOAD_HOLD_S = 1.0  # After a batch has expired in the queue.
MAX_EXPECTED_DURATION_S = 0.25  # A longer batch was probably paused, and predicts nothing.


class _HasDeadline(Protocol):
    deadline_s: float


Job = TypeVar("Job", bound=_HasDeadline)


class BatchQueue(Generic[Job]):
    """Thread-safe. Oldest-first order meets every deadline after a pause, and none under overload.

    So the newest job comes first for as long as others expire.
    """

    def __init__(self, max_length: int) -> None:
        self._max_length = max_length
        self._lock = threading.Lock()
        self._jobs: deque[Job] = deque()
        self._overloaded_until_s = 0.0

    def add_job(self, job: Job) -> Job | None:
        """Add `job`. If the queue was full, remove and return the oldest job."""
        with self._lock:
            self._jobs.append(job)
            return self._jobs.popleft() if len(self._jobs) > self._max_length else None

    def pop_jobs(self, now_s: float, expected_duration_s: float) -> tuple[list[Job], Job | None]:
        """Remove and return the jobs that cannot meet their deadlines, and the next one to run."""
        end_s = now_s + min(expected_duration_s, MAX_EXPECTED_DURATION_S)
        with self._lock:
            if expired := [job for job in self._jobs if job.deadline_s <= end_s]:
                self._jobs = deque(job for job in self._jobs if job.deadline_s > end_s)
                self._overloaded_until_s = now_s + OVERLOAD_HOLD_S
            pop_job = self._jobs.pop if now_s < self._overloaded_until_s else self._jobs.popleft
            return expired, pop_job() if self._jobs else None

"""Plan long questions within a bounded share of the event loop's time."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable
from weakref import WeakValueDictionary

from fedanswer.common.errors import RefusalError

LONG_QUESTION_LENGTH = 1500
MAX_LOOP_SHARE = 0.25
MAX_WAITING_PER_MEMBER = 128


class LongQuestionThrottle:
    """Runs one job at a time, round-robin over askers, and idles in proportion to its cost."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._asker_locks: WeakValueDictionary[tuple[str, ...], asyncio.Lock] = (
            WeakValueDictionary()
        )
        self._waiting_counts: Counter[str] = Counter()
        self._next_job_at_s = 0.0

    async def run_job(self, member: str, investigator: str, job: Callable[[], None]) -> None:
        if self._waiting_counts[member] >= MAX_WAITING_PER_MEMBER:
            message = f"{MAX_WAITING_PER_MEMBER} long questions of this member are already waiting"
            raise RefusalError("overloaded", message)
        investigator_lock = self._asker_locks.setdefault((member, investigator), asyncio.Lock())
        member_lock = self._asker_locks.setdefault((member,), asyncio.Lock())
        self._waiting_counts[member] += 1
        try:
            async with investigator_lock, member_lock, self._lock:
                await asyncio.sleep(self._next_job_at_s - time.monotonic())
                started_at_s, initial_cpu_s = time.monotonic(), time.thread_time()
                try:
                    job()
                finally:
                    cpu_s = time.thread_time() - initial_cpu_s
                    self._next_job_at_s = started_at_s + cpu_s / MAX_LOOP_SHARE
        finally:
            self._waiting_counts[member] -= 1

"""Bounds the share of an event loop that one party's input can use."""

import asyncio
import math
import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

MAX_DUTY_CYCLE = 0.2
BURST_S = 0.25
MAX_TURN_S = 0.02  # The work for one connection, after which the others are served.


class WorkBudget:
    """A leaky bucket of CPU time. `next_start_s` is on the monotonic clock."""

    def __init__(self, max_delay_s: float = math.inf) -> None:
        self.next_start_s = 0.0
        self._max_delay_s = max_delay_s

    def charge_work(self, started_at_s: float, cpu_time_s: float) -> None:
        earliest_s = started_at_s - BURST_S / MAX_DUTY_CYCLE
        due_at_s = max(self.next_start_s, earliest_s) + cpu_time_s / MAX_DUTY_CYCLE
        self.next_start_s = min(due_at_s, started_at_s + cpu_time_s + self._max_delay_s)


class WorkPacer:
    """Runs jobs in arrival order, and leaves the loop to other tasks between them."""

    def __init__(self, get_cpu_time: Callable[[], float] = time.thread_time) -> None:
        self._get_cpu_time = get_cpu_time
        self._lock = asyncio.Lock()
        self._budget = WorkBudget()

    async def run_job(self, job: Callable[[], T]) -> T:
        async with self._lock:
            await asyncio.sleep(self._budget.next_start_s - time.monotonic())
            started_at_s, start_cpu_s = time.monotonic(), self._get_cpu_time()
            try:
                return job()
            finally:
                self._budget.charge_work(started_at_s, self._get_cpu_time() - start_cpu_s)

"""Bounds the share of an event loop that the requests of unauthenticated peers can use."""

import asyncio
import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

MAX_DUTY_CYCLE = 0.2
BURST_S = 0.25


class WorkPacer:
    """Runs jobs in arrival order, and leaves the loop to other tasks between them."""

    def __init__(self, get_cpu_time: Callable[[], float] = time.thread_time) -> None:
        self._get_cpu_time = get_cpu_time
        self._lock = asyncio.Lock()
        self._next_start_s = 0.0

    async def run_job(self, job: Callable[[], T]) -> T:
        async with self._lock:
            await asyncio.sleep(self._next_start_s - time.monotonic())
            earliest_s = time.monotonic() - BURST_S / MAX_DUTY_CYCLE
            start_cpu_s = self._get_cpu_time()
            try:
                return job()
            finally:
                delay_s = (self._get_cpu_time() - start_cpu_s) / MAX_DUTY_CYCLE
                self._next_start_s = max(self._next_start_s, earliest_s) + delay_s

"""A saved answer never changes and costs nothing, so its fetch waits out any lack of capacity."""

import asyncio
import math
import random
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from fedanswer.common.errors import RefusalError
from fedanswer.member.client.calls import TIMED_OUT

T = TypeVar("T")

MAX_CONCURRENT_FETCHES = 256
MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S = 0.25, 8.0
MAX_WAIT_S = 60.0  # Without any answer to this client's fetches.
MAX_ATTEMPTS = 30


class FetchQueue:
    """A fetch keeps its slot between attempts, so that failures lower the concurrency."""

    def __init__(self) -> None:
        self._slots = asyncio.Semaphore(MAX_CONCURRENT_FETCHES)
        self._answered_at_s = -math.inf

    async def run_fetch(self, send_request: Callable[[], Awaitable[T]]) -> T:
        async with self._slots:
            first_start_s, attempt_count = time.monotonic(), 0
            while True:
                started_at_s, attempt_count = time.monotonic(), attempt_count + 1
                try:
                    result = await send_request()
                except RefusalError as error:
                    wait_s = time.monotonic() - max(first_start_s, self._answered_at_s)
                    is_over = wait_s > MAX_WAIT_S or attempt_count >= MAX_ATTEMPTS
                    if is_over or not self._is_congestion(error, started_at_s):
                        raise
                else:
                    self._answered_at_s = time.monotonic()
                    return result
                delay_s = min(MIN_RETRY_DELAY_S * 2**attempt_count, MAX_RETRY_DELAY_S)
                await asyncio.sleep(random.uniform(0, delay_s))

    def _is_congestion(self, error: RefusalError, started_at_s: float) -> bool:
        """A call without any response is one too, if other fetches were answered meanwhile."""
        is_displaced = error.message == TIMED_OUT.message and self._answered_at_s > started_at_s
        return error.code == "overloaded" or is_displaced

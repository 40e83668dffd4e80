"""Bound a client's requests in flight, and tell many concurrent callers from overload."""

import asyncio
import time

from fedanswer.errors import RefusalError

MAX_REQUESTS_IN_FLIGHT = 512
STANDING_QUEUE_S = 0.5


class RequestWindow:
    """Queues any number of callers, and refuses calls only when a standing queue keeps growing.

    A fixed set of callers never exceeds the number of calls with which it started. Arrivals that
    outpace the service do, and are then refused until the queue has drained.
    """

    def __init__(self) -> None:
        self._slots = asyncio.Semaphore(MAX_REQUESTS_IN_FLIGHT)
        self._call_count = 0
        self._peak_call_count = 0
        self._queue_delay_s = 0.0

    async def __aenter__(self) -> None:
        if not self._slots.locked():
            self._peak_call_count = 0
        elif self._queue_delay_s <= STANDING_QUEUE_S:
            self._peak_call_count = max(self._peak_call_count, self._call_count + 1)
        elif self._call_count >= self._peak_call_count:
            self._peak_call_count = 0
            raise RefusalError("overloaded", "Calls arrive faster than they are answered")
        queued_at_s = time.monotonic()
        self._call_count += 1
        try:
            await self._slots.acquire()
        except BaseException:
            self._call_count -= 1
            raise
        self._queue_delay_s = time.monotonic() - queued_at_s

    async def __aexit__(self, *exception: object) -> None:
        self._call_count -= 1
        self._slots.release()

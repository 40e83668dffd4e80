"""Bound a client's queued requests, and tell many concurrent callers from overload."""

import asyncio
import time

from fedanswer.common.errors import RefusalError

SLOT_COUNT = 512
STANDING_QUEUE_S = 0.5


class RequestWindow:
    """Queues any number of callers, and refuses calls only when a standing queue keeps growing.

    A fixed set of callers never exceeds the number of calls with which it started. Arrivals that
    outpace the service do, and are then refused until the queue has drained.
    """

    def __init__(self) -> None:
        self._slots = asyncio.Semaphore(SLOT_COUNT)
        self._slot_holders: set[object] = set()
        self._call_count = 0
        self._peak_call_count = 0
        self._queue_delay_s = 0.0

    async def start_call(self, call: object) -> None:
        """Wait for a slot. `finish_call` must follow, also after an exception."""
        self._call_count += 1
        if not self._slots.locked():
            self._peak_call_count = 0
        elif self._queue_delay_s <= STANDING_QUEUE_S:
            self._peak_call_count = max(self._peak_call_count, self._call_count)
        elif self._call_count > self._peak_call_count:
            self._peak_call_count = 0
            raise RefusalError("overloaded", "Calls arrive faster than they are answered")
        queued_at_s = time.monotonic()
        await self._slots.acquire()
        self._slot_holders.add(call)
        self._queue_delay_s = time.monotonic() - queued_at_s

    def release_slot(self, call: object) -> None:
        """A call that waits only for silos, such as a paused one, needs no slot."""
        if call in self._slot_holders:
            self._slot_holders.remove(call)
            self._slots.release()

    def finish_call(self, call: object) -> None:
        self._call_count -= 1
        self.release_slot(call)

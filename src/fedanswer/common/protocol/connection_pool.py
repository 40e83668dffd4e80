"""A bound and a timeout for a listener's unauthenticated connections."""

import asyncio
import resource
from collections import OrderedDict

# Timeouts count ticks and not seconds, so a pause of this process times out no peer.
TICK_INTERVAL_S = 1.0
TIMEOUT_TICKS = 30


def get_descriptor_limit() -> int:
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


class ConnectionPool:
    """A full pool closes its least recently active connection, so idle ones block no new one."""

    def __init__(self, max_size: int) -> None:
        self._max_size = max_size
        self._tick = 0
        self._active_ticks: OrderedDict[asyncio.Transport, int] = OrderedDict()

    def mark_active(self, transport: asyncio.Transport | None) -> None:
        """Add `transport` or restart its timeout. A part of a request is not activity."""
        if transport is None or transport.is_closing():
            return
        self._active_ticks[transport] = self._tick
        self._active_ticks.move_to_end(transport)
        if len(self._active_ticks) > self._max_size:
            self._close_oldest()

    def discard(self, transport: asyncio.Transport | None) -> None:
        if transport is not None:
            self._active_ticks.pop(transport, None)

    def handle_tick(self) -> None:
        self._tick += 1
        while self._tick - next(iter(self._active_ticks.values()), self._tick) > TIMEOUT_TICKS:
            self._close_oldest()

    async def tick_forever(self) -> None:
        while True:
            await asyncio.sleep(TICK_INTERVAL_S)
            self.handle_tick()

    def _close_oldest(self) -> None:
        transport, _ = self._active_ticks.popitem(last=False)
        transport.abort()

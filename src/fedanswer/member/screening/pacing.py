"""Sends a screening's requests at a fixed rate, and abandons none that may have been charged."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from typing import TypeVar

from fedanswer.common.errors import RefusalError

T = TypeVar("T")

# A member that does not reply holds each query for 2.5 s, which must not slow the screening much.
MAX_CONCURRENT_REQUESTS = 32
RETRY_DELAYS_S = (0.5, 2, 8)


class Pacer:
    """After the first failure or a cancellation, it starts no further request or retry."""

    def __init__(self) -> None:
        self._stop = asyncio.Event()
        self._retrying_count = 0

    async def run_tasks(
        self,
        handle_item: Callable[[T], Awaitable[None]],
        items: Iterable[T],
        interval_s: float,
        is_serial: Callable[[T], bool] = lambda item: False,
    ) -> None:
        """Start one item each `interval_s`. Raise the first failure once all started ones end.

        No item starts before an earlier one that `is_serial` has ended.
        """
        tasks: set[asyncio.Task[None]] = set()
        failures: list[Exception] = []
        next_start_s = time.monotonic()

        async def run_task(item: T) -> None:
            try:
                await handle_item(item)
            except Exception as error:
                failures.append(error)
                self._stop.set()

        try:
            for count, item in enumerate(items):
                # Other members charge a query that one refuses, so the window grows with each
                # success. It is closed while a request waits for its retry.
                while tasks and (
                    self._retrying_count
                    or len(tasks) > min(count - len(tasks), MAX_CONCURRENT_REQUESTS - 1)
                ):
                    _, tasks = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                if failures:
                    break
                tasks.add(task := asyncio.create_task(run_task(item)))
                next_start_s = max(next_start_s + interval_s, time.monotonic())
                await asyncio.sleep(next_start_s - time.monotonic())
                if is_serial(item):
                    await asyncio.wait([task])
            if tasks:
                await asyncio.wait(tasks)
        except asyncio.CancelledError:
            self._stop.set()
            await asyncio.gather(*tasks)
            raise
        if failures:
            raise failures[0]

    async def retry_request(self, send_request: Callable[[], Awaitable[T]]) -> T:
        """Return the result of `send_request`, which is repeated while the service is busy."""
        for delay_s in RETRY_DELAYS_S:
            try:
                return await send_request()
            except RefusalError as error:
                if error.code not in ("overloaded", "unavailable") or await self._back_off(delay_s):
                    raise
        return await send_request()

    async def _back_off(self, delay_s: float) -> bool:
        """Wait for `delay_s`, and return whether the screening stopped meanwhile."""
        self._retrying_count += 1
        with suppress(TimeoutError):
            await asyncio.wait_for(self._stop.wait(), delay_s)
        self._retrying_count -= 1
        return self._stop.is_set()

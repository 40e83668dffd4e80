"""Learn which silos a standby has superseded, before their replies enter an answer (P4)."""

import asyncio
import math
import time
from collections.abc import Coroutine
from contextlib import suppress
from typing import Any, NamedTuple

from fedanswer.common.replication.client import StoreClient

SPARE_TIME_SHARE, MAX_SPARE_TIME_STEP_S = 0.75, 0.01


class _Append(NamedTuple):
    number: int  # From 1, in the order of their starts.
    started_at_s: float

    def is_after(self, append_count: int, since_s: float) -> bool:
        return self.number > append_count and self.started_at_s >= since_s


class FenceReader:
    """Every acknowledged append returns the fences, so a busy root's saves replace its reads.

    The host controls the clock, so only `append_count` proves that an append followed a query.
    """

    def __init__(self, store: StoreClient) -> None:
        self.append_count = 0  # Of those that have started.
        self._store = store
        self._latest = _Append(0, -math.inf)  # Of the successful ones.
        self._appends: dict[asyncio.Future[None], _Append] = {}  # The unfinished ones.
        self._prefetched_count = -1
        self._spare_s = self._append_duration_s = 0.0

    async def run_append(self, append: Coroutine[Any, Any, None]) -> None:
        """Run `append`, which must succeed only if a majority of stores has acknowledged it.

        It gets no task, since each further iteration of a busy event loop delays an answer.
        """
        finished = self._track_append(asyncio.Future[None]())
        try:
            await append
            finished.set_result(None)
        except Exception as error:
            finished.set_exception(error)
            raise
        finally:
            finished.cancel()

    def prefetch_fences(self, append_count: int) -> None:
        """Have them read before the silos' replies are due, unless a save starts in time."""
        if append_count > self._prefetched_count:
            self._prefetched_count = append_count
            delay_s = max(self._spare_s - 2 * self._append_duration_s, 0)
            asyncio.get_running_loop().call_later(delay_s, self._find_append, append_count)

    def record_reply_time(self, duration_s: float) -> None:
        """Record how long a first answer waited for the silos."""
        self._spare_s = min(SPARE_TIME_SHARE * duration_s, self._spare_s + MAX_SPARE_TIME_STEP_S)

    async def wait_for_fences(self, append_count: int, since_s: float = -math.inf) -> None:
        """Return once `writer.fences` has every boot before both values, or raise RefusalError."""
        if append := self._find_append(append_count, since_s):
            await asyncio.shield(append)

    def _find_append(self, count: int, since_s: float = -math.inf) -> asyncio.Future[None] | None:
        if self._latest.is_after(count, since_s):
            return None
        tasks = (task for task, each in self._appends.items() if each.is_after(count, since_s))
        return next(tasks, None) or self._track_append(self._store.start_fence_read())

    def _track_append(self, task: asyncio.Future[None]) -> asyncio.Future[None]:
        self.append_count += 1
        self._appends[task] = _Append(self.append_count, time.monotonic())
        task.add_done_callback(self._finish_append)
        return task

    def _finish_append(self, task: asyncio.Future[None]) -> None:
        append = self._appends.pop(task)
        with suppress(Exception, asyncio.CancelledError):  # Whoever awaits it gets the error.
            task.result()
            self._latest = max(self._latest, append)
            self._append_duration_s = time.monotonic() - append.started_at_s

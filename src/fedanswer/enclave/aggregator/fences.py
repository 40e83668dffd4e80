"""Learn which silos a standby has superseded, before their replies enter an answer (P4)."""

import asyncio
import math
import time
from collections.abc import Coroutine
from contextlib import suppress
from typing import Any

from fedanswer.common.replication.client import StoreClient

SPARE_TIME_SHARE, MAX_SPARE_TIME_STEP_S = 0.75, 0.01


class FenceReader:
    """Every acknowledged append returns the fences, so a busy root's saves replace its reads."""

    def __init__(self, store: StoreClient) -> None:
        self._store = store
        self._read_at_s = -math.inf  # When the latest successful append started.
        self._appends: dict[asyncio.Future[None], float] = {}  # When each unfinished one started.
        self._prefetched_s = -math.inf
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

    def prefetch_fences(self, since_s: float) -> None:
        """Have them read before the silos' replies are due, unless a save starts in time."""
        if since_s > self._prefetched_s:
            self._prefetched_s = since_s
            delay_s = max(self._spare_s - 2 * self._append_duration_s, 0)
            asyncio.get_running_loop().call_later(delay_s, self._find_append, since_s)

    def record_reply_time(self, duration_s: float) -> None:
        """Record how long a first answer waited for the silos."""
        self._spare_s = min(SPARE_TIME_SHARE * duration_s, self._spare_s + MAX_SPARE_TIME_STEP_S)

    async def wait_for_fences(self, since_s: float) -> None:
        """Return once `writer.fences` has every boot before `since_s`, or raise RefusalError."""
        if append := self._find_append(since_s):
            await asyncio.shield(append)

    def _find_append(self, since_s: float) -> asyncio.Future[None] | None:
        if self._read_at_s >= since_s:
            return None
        appends = (task for task, started_at_s in self._appends.items() if started_at_s >= since_s)
        return next(appends, None) or self._track_append(self._store.start_fence_read())

    def _track_append(self, task: asyncio.Future[None]) -> asyncio.Future[None]:
        self._appends[task] = time.monotonic()
        task.add_done_callback(self._finish_append)
        return task

    def _finish_append(self, task: asyncio.Future[None]) -> None:
        started_at_s = self._appends.pop(task)
        with suppress(Exception, asyncio.CancelledError):  # Whoever awaits it gets the error.
            task.result()
            self._read_at_s = max(self._read_at_s, started_at_s)
            self._append_duration_s = time.monotonic() - started_at_s

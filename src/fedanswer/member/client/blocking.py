"""The blocking client."""

import asyncio
import os
import threading
from collections.abc import Callable, Coroutine
from contextlib import suppress
from functools import partial, wraps
from typing import Any, ParamSpec, Self, TypeVar

from fedanswer.common.errors import RefusalError
from fedanswer.member.client.asynchronous import AsyncClient
from fedanswer.member.client.transport import CLOSED

P = ParamSpec("P")
T = TypeVar("T")


class _LoopThread:
    """An event loop on a thread of the process that created it. Thread-safe."""

    def __init__(self) -> None:
        self._loop = asyncio.new_event_loop()
        self._lock = threading.Lock()
        self._is_closed = False
        self._tasks: set[asyncio.Task[Any]] = set()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)

    def run_call(self, start_call: Callable[[], Coroutine[Any, Any, T]]) -> T:
        """An interrupted call has ended when this raises, and so sends nothing more."""
        ended = threading.Event()
        tasks: list[asyncio.Task[T]] = []

        def start_task() -> None:
            tasks.append(task := self._loop.create_task(coroutine))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
            task.add_done_callback(lambda _: ended.set())

        with self._lock:
            if self._is_closed:
                raise RefusalError(CLOSED.code, CLOSED.message)
            coroutine = start_call()
            if self._thread.ident is None:
                self._thread.start()
            self._loop.call_soon_threadsafe(start_task)
        try:
            ended.wait()
        except BaseException:
            with suppress(RuntimeError):  # The loop was closed, after every task had ended.
                self._loop.call_soon_threadsafe(lambda: tasks[0].cancel())
            ended.wait()
            raise
        if tasks[0].cancelled():
            raise RefusalError(CLOSED.code, CLOSED.message)
        return tasks[0].result()

    def close(self, close_client: Callable[[], Coroutine[Any, Any, None]]) -> None:
        async def end_calls() -> None:
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)
            await close_client()

        with self._lock:
            was_closed, self._is_closed = self._is_closed, True
        if was_closed:
            return
        if self._thread.ident is not None:
            asyncio.run_coroutine_threadsafe(end_calls(), self._loop).result()
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
        self._loop.close()


class Client:
    """The methods of AsyncClient as blocking, thread-safe calls, run on a background thread."""

    def __init__(self, client: AsyncClient) -> None:
        self.credential = client.credential
        self.member = client.member
        self.ask = self._make_blocking(client.ask)
        self.wait_for_missed = self._make_blocking(client.wait_for_missed)
        self.preview_screening = self._make_blocking(client.preview_screening)
        self.screen = self._make_blocking(client.screen)
        self.fetch = self._make_blocking(client.fetch)
        self.fetch_policy = self._make_blocking(client.fetch_policy)
        self.list_answers = self._make_blocking(client.list_answers)
        self.fetch_receipt = self._make_blocking(client.fetch_receipt)
        self.encode_receipt = client.encode_receipt
        self._client = client
        self._threads: dict[int, _LoopThread] = {}  # By PID, because a fork copies no thread.

    @classmethod
    def from_profile(cls, profile_path: str | os.PathLike[str]) -> Self:
        return cls(AsyncClient.from_profile(profile_path))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """End the calls in progress. They and all later ones raise RefusalError."""
        self._get_thread().close(self._client.close)

    def _get_thread(self) -> _LoopThread:
        if (pid := os.getpid()) not in self._threads:
            self._threads.setdefault(pid, _LoopThread())
        return self._threads[pid]

    def _make_blocking(self, method: Callable[P, Coroutine[Any, Any, T]]) -> Callable[P, T]:
        @wraps(method)
        def call_method(*args: P.args, **kwargs: P.kwargs) -> T:
            return self._get_thread().run_call(partial(method, *args, **kwargs))

        return call_method

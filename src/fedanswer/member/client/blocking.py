"""The blocking client."""

import asyncio
import os
import threading
from collections.abc import Callable, Coroutine
from functools import wraps
from typing import Any, ParamSpec, Self, TypeVar

from fedanswer.member.client.asynchronous import AsyncClient

P = ParamSpec("P")
T = TypeVar("T")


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
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    @classmethod
    def from_profile(cls, profile_path: str | os.PathLike[str]) -> Self:
        return cls(AsyncClient.from_profile(profile_path))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        if not self._loop.is_closed():
            self._make_blocking(self._client.close)()
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()

    def _make_blocking(self, method: Callable[P, Coroutine[Any, Any, T]]) -> Callable[P, T]:
        @wraps(method)
        def call_method(*args: P.args, **kwargs: P.kwargs) -> T:
            return asyncio.run_coroutine_threadsafe(method(*args, **kwargs), self._loop).result()

        return call_method

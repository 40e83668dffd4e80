"""Hand the items of an iterable from an event loop to a thread, in bounded memory."""

import asyncio
from collections.abc import AsyncIterable, AsyncIterator, Iterable, Iterator, Mapping
from queue import SimpleQueue
from typing import Generic, TypeVar, cast

T = TypeVar("T")

CHUNK_ITEM_COUNT = 256
MAX_QUEUED_CHUNKS = 4


class Feed(Generic[T]):
    """Lets another thread iterate over `items`, which only the event loop's thread consumes."""

    def __init__(self, items: Iterable[T] | AsyncIterable[T]) -> None:
        self._loop = asyncio.get_running_loop()
        self._chunks: SimpleQueue[list[T] | None] = SimpleQueue()
        self._capacity = asyncio.Semaphore(MAX_QUEUED_CHUNKS)
        self._task = asyncio.create_task(self._produce_chunks(items))
        self._task.add_done_callback(lambda _: self._chunks.put(None))

    def __iter__(self) -> Iterator[T]:
        while (chunk := self._chunks.get()) is not None:
            self._loop.call_soon_threadsafe(self._capacity.release)
            yield from chunk
        self._task.result()  # Raises the producer's exception, or its cancellation.

    def close(self) -> None:
        self._task.cancel()

    async def _produce_chunks(self, items: Iterable[T] | AsyncIterable[T]) -> None:
        chunk: list[T] = []
        async for item in _iterate_asynchronously(items):
            # The generator may reuse a mapping for its next record.
            chunk.append(cast(T, dict(item)) if isinstance(item, Mapping) else item)
            if len(chunk) == CHUNK_ITEM_COUNT:
                await self._capacity.acquire()
                self._chunks.put(chunk)
                chunk = []
        self._chunks.put(chunk)


async def _iterate_asynchronously(items: Iterable[T] | AsyncIterable[T]) -> AsyncIterator[T]:
    if isinstance(items, AsyncIterable):
        async for item in items:
            yield item
    else:
        for item in items:
            yield item

"""Reads the bodies of unauthenticated requests within one bound on their total size."""

from collections import OrderedDict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from aiohttp import web

MAX_BUFFERED_BYTES = 256 * 2**20


class BodyBuffers:
    """A request costs only the bytes that it has sent, and the least active one is closed first."""

    def __init__(self, max_total_size: int = MAX_BUFFERED_BYTES) -> None:
        self._max_total_size = max_total_size
        self._total_size = 0
        self._incomplete: OrderedDict[int, tuple[web.Request, bytearray]] = OrderedDict()

    @asynccontextmanager
    async def read_body(self, request: web.Request, max_size: int) -> AsyncIterator[bytearray]:
        """Yield the body. It counts toward the total until the context ends."""
        body = bytearray()
        try:
            async for chunk in request.content.iter_any():
                if (size := len(body) + len(chunk)) > max_size:
                    raise web.HTTPRequestEntityTooLarge(max_size, size)
                self._incomplete.pop(id(request), None)
                self._reserve_bytes(len(chunk))
                body += chunk
                self._incomplete[id(request)] = request, body
            self._incomplete.pop(id(request), None)
            yield body
        finally:
            self._incomplete.pop(id(request), None)
            self._total_size -= len(body)

    def _reserve_bytes(self, size: int) -> None:
        while self._total_size + size > self._max_total_size:
            if not self._incomplete:
                raise web.HTTPServiceUnavailable(text="MAX_BUFFERED_BYTES is reached")
            _, (request, body) = self._incomplete.popitem(last=False)
            self._total_size -= len(body)
            body.clear()
            request.content.set_exception(web.HTTPRequestTimeout())
        self._total_size += size

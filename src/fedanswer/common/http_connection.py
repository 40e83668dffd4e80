"""An HTTP server's connection that a ConnectionPool can close."""

import asyncio
from typing import Any, cast

from aiohttp import web

from fedanswer.common.protocol.connection_pool import ConnectionPool


class PooledConnection(web.RequestHandler):
    """aiohttp itself does not limit connections. `options` are those of its RequestHandler."""

    def __init__(self, runner: web.AppRunner, pool: ConnectionPool, **options: Any) -> None:
        super().__init__(
            cast(web.Server, runner.server),
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]
            # aiohttp would also inflate the body of a refused request, on the event loop.
            auto_decompress=False,
            **options,
        )
        self._pool = pool
        self._pooled_transport: asyncio.Transport | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._pooled_transport = self.transport  # aiohttp clears `transport` before it is closed.
        self._pool.mark_active(self.transport)

    def connection_lost(self, exc: BaseException | None) -> None:
        self._pool.discard(self._pooled_transport)
        super().connection_lost(exc)

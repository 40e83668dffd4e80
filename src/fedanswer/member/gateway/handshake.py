"""A TLS handshake that counts toward the gateway's connection limit."""

import asyncio
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from typing import cast

from fedanswer.common.protocol.connection_pool import ConnectionPool
from fedanswer.common.tasks import start_task

HANDSHAKE_TIMEOUT_S = 30


class PooledHandshake(asyncio.Protocol, asyncio.Transport):
    """A listener with an SSL context shows a connection only after its handshake.

    This accepts it without TLS, and represents it in `pool` until the handshake ends.
    """

    def __init__(
        self,
        create_connection: Callable[[], asyncio.Protocol],
        pool: ConnectionPool,
        context: ssl.SSLContext,
    ) -> None:
        super().__init__()
        self._create_connection = create_connection
        self._pool = pool
        self._context = context

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        # With `start_tls`, uvloop could read the client's first bytes before the handshake starts.
        try:
            self._socket: socket.socket = transport.get_extra_info("socket").dup()
        finally:
            cast(asyncio.Transport, transport).abort()
        self._task = start_task(self._run_handshake())
        self._pool.mark_active(self)

    def is_closing(self) -> bool:
        return False

    def abort(self) -> None:
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    async def _run_handshake(self) -> None:
        with suppress(OSError):
            await asyncio.get_running_loop().connect_accepted_socket(
                self._create_connection,
                self._socket,
                ssl=self._context,
                ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S,
            )
        self._pool.discard(self)

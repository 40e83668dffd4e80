"""Accept connections on the event loop, and serve each on a thread."""

import asyncio
import socket
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, suppress

from fedanswer.common.logs import log_error

MAX_CONNECTIONS = 128


@asynccontextmanager
async def serve_connections(
    listener: socket.socket, handle_connection: Callable[[socket.socket], object]
) -> AsyncIterator[None]:
    """Own and serve `listener`. On exit, end all input and wait for the handlers."""
    loop = asyncio.get_running_loop()
    executor = ThreadPoolExecutor(MAX_CONNECTIONS, "connection")
    capacity = asyncio.Semaphore(MAX_CONNECTIONS)
    connections: set[socket.socket] = set()

    def run_handler(connection: socket.socket) -> None:
        try:
            with connection, suppress(ConnectionError):
                handle_connection(connection)
        except Exception as error:
            log_error("request_failed", error)
        connections.discard(connection)
        loop.call_soon_threadsafe(capacity.release)

    async def accept_connections() -> None:
        while await capacity.acquire():
            connection, _ = await loop.sock_accept(listener)
            connection.setblocking(True)
            connections.add(connection)
            executor.submit(run_handler, connection)

    listener.setblocking(False)
    acceptor = asyncio.create_task(accept_connections())
    try:
        yield
    finally:
        acceptor.cancel()
        await asyncio.wait([acceptor])
        listener.close()
        for connection in list(connections):
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
        await asyncio.to_thread(executor.shutdown)

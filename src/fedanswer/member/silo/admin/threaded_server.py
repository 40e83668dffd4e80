"""Accept connections on the event loop, and give each a thread once it has sent its opening."""

import asyncio
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, suppress
from typing import TypeVar

from fedanswer.common.logs import log_error
from fedanswer.common.tasks import start_supervised_task, start_task

THREAD_COUNT = 128
MAX_WAITING_CONNECTIONS = 256  # Past this, the oldest one that has no thread is closed.
OPENING_TIMEOUT_S = 10.0
IDLE_TIMEOUT_S = 30.0
ACCEPT_RETRY_DELAY_S = 0.5

T = TypeVar("T")


@asynccontextmanager
async def serve_connections(
    listener: socket.socket,
    receive_opening: Callable[[socket.socket], Awaitable[T]],
    handle_connection: Callable[[socket.socket, T], object],
) -> AsyncIterator[None]:
    """Own and serve `listener`. On exit, end all input and wait for the handlers."""
    loop = asyncio.get_running_loop()
    executor = ThreadPoolExecutor(THREAD_COUNT, "connection")
    free_threads = asyncio.Semaphore(THREAD_COUNT)
    waiting: dict[socket.socket, asyncio.Task[None]] = {}
    served: set[socket.socket] = set()

    def run_handler(connection: socket.socket, opening: T) -> None:
        try:
            with connection, suppress(ConnectionError, TimeoutError):
                connection.settimeout(IDLE_TIMEOUT_S)
                handle_connection(connection, opening)
        except Exception as error:
            log_error("request_failed", error)
        served.discard(connection)
        loop.call_soon_threadsafe(free_threads.release)

    async def admit_connection(connection: socket.socket) -> None:
        try:
            async with asyncio.timeout(OPENING_TIMEOUT_S):
                opening = await receive_opening(connection)
            await free_threads.acquire()
        except (OSError, asyncio.CancelledError):
            connection.close()
        else:
            served.add(connection)
            executor.submit(run_handler, connection, opening)
        waiting.pop(connection, None)

    async def accept_connections() -> None:
        while True:
            try:
                connection, _ = await loop.sock_accept(listener)
            except OSError as error:  # Such as a lack of descriptors.
                log_error("accept_failed", error)
                await asyncio.sleep(ACCEPT_RETRY_DELAY_S)
                continue
            if len(waiting) >= MAX_WAITING_CONNECTIONS:
                waiting.pop(next(iter(waiting))).cancel()
            waiting[connection] = start_task(admit_connection(connection))
            await asyncio.sleep(0)  # A task that is cancelled before it starts closes nothing.

    listener.setblocking(False)
    acceptor = start_supervised_task(accept_connections)
    try:
        yield
    finally:
        tasks = [acceptor, *waiting.values()]
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        listener.close()
        for connection in list(served):
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
        await asyncio.to_thread(executor.shutdown)

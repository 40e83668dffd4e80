"""uvloop's server accepts one connection per iteration, which takes seconds on a busy loop."""

import asyncio
import errno
import socket
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from fedanswer.common.config import parse_address
from fedanswer.common.logs import log_error
from fedanswer.common.tasks import start_task

ACCEPT_RETRY_DELAY_S = 0.2
LISTEN_BACKLOG = 4096
MAX_HTTP_BATCH_SIZE = 64  # More handshakes at once would delay the open connections.
# A full pool closes a connection only some iterations after its successor was accepted.
SPARE_DESCRIPTORS_PER_ACCEPT = 10


@asynccontextmanager
async def accept_connections(
    address: str, create_protocol: Callable[[], asyncio.BaseProtocol], spare_descriptor_count: int
) -> AsyncIterator[None]:
    """Serve HTTP at every IP address of the host in `address`, while the body runs."""
    listeners = []
    results = socket.getaddrinfo(*parse_address(address), type=socket.SOCK_STREAM)
    for family, *_, endpoint in dict.fromkeys(results):
        try:
            listeners.append(socket.create_server(endpoint, family=family, backlog=LISTEN_BACKLOG))
        except OSError as error:  # A name can have an IPv6 address on a kernel without IPv6.
            if error.errno != errno.EAFNOSUPPORT or len(results) == 1:
                raise
    size = min(spare_descriptor_count // SPARE_DESCRIPTORS_PER_ACCEPT, MAX_HTTP_BATCH_SIZE)
    tasks = [start_task(accept_forever(each, create_protocol, size)) for each in listeners]
    try:
        yield
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)


async def accept_forever(
    listener: socket.socket,
    create_protocol: Callable[[], asyncio.BaseProtocol],
    max_batch_size: int = LISTEN_BACKLOG,
) -> None:
    """Accept up to `max_batch_size` connections in each iteration, and close `listener` at last."""
    loop, tasks = asyncio.get_running_loop(), set[object]()
    has_failed = asyncio.Event()

    def accept_backlog() -> None:
        try:
            for _ in range(max_batch_size):
                connection, _ = listener.accept()
                task = loop.create_task(loop.connect_accepted_socket(create_protocol, connection))
                tasks.add(task)
                task.add_done_callback(tasks.discard)
        except (BlockingIOError, ConnectionAbortedError):
            pass
        except OSError as error:  # Without a free descriptor, the listener stays readable.
            log_error("accept_failed", error)
            has_failed.set()

    listener.setblocking(False)
    try:
        while True:
            loop.add_reader(listener, accept_backlog)
            await has_failed.wait()
            loop.remove_reader(listener)
            has_failed.clear()
            await asyncio.sleep(ACCEPT_RETRY_DELAY_S)
    finally:
        loop.remove_reader(listener)
        listener.close()

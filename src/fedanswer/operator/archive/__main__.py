"""The archive proxy's process. See `ProxyProcess`."""

import asyncio
import os
import socket
import sys
from functools import partial

from aiohttp import web
from aiohttp.typedefs import Handler

from fedanswer.common.http_connection import PooledConnection
from fedanswer.common.logs import run_service
from fedanswer.common.protocol.connection_pool import ConnectionPool, get_descriptor_limit
from fedanswer.common.protocol.encoding import decode_message
from fedanswer.operator.archive.backends import open_backend
from fedanswer.operator.archive.process import MAX_MESSAGE_BYTES, ProxyConfig
from fedanswer.operator.archive.proxy import ArchiveProxy
from fedanswer.operator.archive.segments import Archive

MAX_CONNECTIONS = 4096  # That have not shown the token.


async def serve_proxy(
    launcher: socket.socket,
    listener: socket.socket,
    application: web.Application,
    stop: asyncio.Event,
) -> None:
    pool = ConnectionPool(min(MAX_CONNECTIONS, get_descriptor_limit() // 2))

    @web.middleware
    async def exempt_store(request: web.Request, handler: Handler) -> web.StreamResponse:
        if not request.match_info.http_exception:  # Only the store knows the token.
            pool.discard(request.transport)
        return await handler(request)

    application.middlewares.append(exempt_store)
    runner = web.AppRunner(application, handler_cancellation=True)
    await runner.setup()
    create_connection = partial(PooledConnection, runner, pool)
    await asyncio.get_running_loop().create_server(create_connection, sock=listener, backlog=128)
    launcher.send(b"ready")
    asyncio.get_running_loop().add_reader(launcher, stop.set)
    await stop.wait()
    os._exit(0)  # A thread may be blocked on an archive. Every write is atomic.


def main() -> None:
    launcher = socket.socket(fileno=os.dup(sys.stdin.fileno()))
    config = decode_message(launcher.recv(MAX_MESSAGE_BYTES), ProxyConfig)
    try:
        archives = [
            Archive(index, location, open_backend(location))
            for index, location in enumerate(config.locations)
        ]
    except OSError as error:
        sys.exit(str(error.__cause__ or error))
    proxy = ArchiveProxy(archives, config.service_id, config.scrub_bytes_per_s)
    listener = socket.socket(fileno=config.listener_descriptor)
    run_service(partial(serve_proxy, launcher, listener, proxy.create_application(config.token)))


if __name__ == "__main__":
    main()

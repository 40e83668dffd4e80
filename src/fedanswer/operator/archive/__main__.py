"""The archive proxy's process. See `ProxyProcess`."""

import asyncio
import os
import socket
import sys
from functools import partial

from aiohttp import web

from fedanswer.common.logs import run_service
from fedanswer.common.protocol.encoding import decode_message
from fedanswer.operator.archive.backends import open_backend
from fedanswer.operator.archive.process import MAX_MESSAGE_BYTES, ProxyConfig
from fedanswer.operator.archive.proxy import ArchiveProxy
from fedanswer.operator.archive.segments import Archive


async def serve_proxy(
    launcher: socket.socket,
    listener: socket.socket,
    application: web.Application,
    stop: asyncio.Event,
) -> None:
    runner = web.AppRunner(application, access_log=None, handler_cancellation=True)
    await runner.setup()
    await web.SockSite(runner, listener).start()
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

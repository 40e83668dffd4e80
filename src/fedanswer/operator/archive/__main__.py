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
from fedanswer.operator.archive.proxy import Archive, ArchiveProxy


async def serve_proxy(
    launcher: socket.socket, application: web.Application, stop: asyncio.Event
) -> None:
    runner = web.AppRunner(application, access_log=None, handler_cancellation=True)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    launcher.send("{}:{}".format(*runner.addresses[0]).encode())
    asyncio.get_running_loop().add_reader(launcher, stop.set)
    await stop.wait()
    os._exit(0)  # A thread may be blocked on an archive. Every write is atomic.


def main() -> None:
    launcher = socket.socket(fileno=os.dup(sys.stdin.fileno()))
    config = decode_message(launcher.recv(MAX_MESSAGE_BYTES), ProxyConfig)
    try:
        archives = [Archive(location, open_backend(location)) for location in config.locations]
    except OSError as error:
        sys.exit(str(error))
    application = ArchiveProxy(archives, config.scrub_bytes_per_s).create_application(config.token)
    run_service(partial(serve_proxy, launcher, application))


if __name__ == "__main__":
    main()

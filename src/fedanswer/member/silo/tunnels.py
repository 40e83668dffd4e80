"""Links to the enclaves as WebSockets to a coordinator, for networks that allow only HTTPS."""

import asyncio
import random
import socket
from collections.abc import Sequence
from contextlib import AsyncExitStack

import aiohttp

from fedanswer.common.websocket_bridge import MAX_CHUNK_BYTES, bridge_stream
from fedanswer.member.client.connector import create_connector


class WebSocketTunnels:
    """Each attempt takes a random coordinator, so that none can keep an enclave from the silo."""

    def __init__(self, coordinators: Sequence[str], https_proxy: str | None) -> None:
        self._coordinators = coordinators
        self._proxy = https_proxy
        self._bridges: set[asyncio.Task[None]] = set()

    async def open_tunnel(self, host: str, port: int) -> socket.socket:
        """Return a socket that is connected to the enclave at `host`, or raise OSError."""

        async def run_bridge(resources: AsyncExitStack) -> None:
            async with resources:
                await bridge_stream(websocket, *await asyncio.open_connection(sock=bridge_socket))

        url = f"{random.choice(self._coordinators).rstrip('/')}/v1/tunnel"
        async with AsyncExitStack() as stack:
            session = aiohttp.ClientSession(connector=create_connector(self._proxy))
            await stack.enter_async_context(session)
            try:
                websocket = await session.ws_connect(
                    url, params={"host": host, "port": port}, max_msg_size=2 * MAX_CHUNK_BYTES
                )
            except aiohttp.ClientError as error:
                raise ConnectionError(f"{url}: {error}") from None
            link_socket, bridge_socket = socket.socketpair()
            self._bridges.add(bridge := asyncio.create_task(run_bridge(stack.pop_all())))
            bridge.add_done_callback(self._bridges.discard)
            return link_socket

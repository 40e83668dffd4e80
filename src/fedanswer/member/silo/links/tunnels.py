"""Links to the enclaves as WebSockets to a coordinator, for networks that allow only HTTPS."""

import asyncio
import random
import socket
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import AsyncExitStack, suppress
from functools import partial

import aiohttp

from fedanswer.common.tasks import start_supervised_task, start_task
from fedanswer.common.websocket_bridge import MAX_CHUNK_BYTES, bridge_stream
from fedanswer.member.client.connector import create_session

PROBE_INTERVAL_S = 0.3
PROBE_TIMEOUT_S = 5.0
MAX_MISSED_PROBES = 3  # That another coordinator answers.
MAX_SILENCE_S = MAX_MISSED_PROBES * PROBE_INTERVAL_S


class WebSocketTunnels:
    """Each attempt tries the coordinators in random order, so none can keep an enclave away.

    A paused coordinator holds its connections open, and with them a share of every aggregator's
    quorum. Its tunnels are therefore closed as soon as only the others answer their probes.
    """

    def __init__(self, coordinators: Sequence[str], https_proxy: str | None) -> None:
        urls = [url.rstrip("/") for url in coordinators]
        self._proxy = https_proxy
        self._bridges: dict[str, set[asyncio.Task[None]]] = {url: set() for url in urls}
        self._heard_at_s = dict.fromkeys(urls, time.monotonic())
        self._missed_counts = {url: Counter[str]() for url in urls}  # By answering coordinator.
        self._silent_urls: set[str] = set()
        self._prober: asyncio.Task[None] | None = None

    async def open_tunnel(self, host: str, port: int) -> socket.socket:
        """Return a socket that is connected to the enclave at `host`, or raise OSError."""
        if len(self._bridges) > 1 and self._prober is None:
            self._prober = start_task(self._probe_coordinators())
        urls = list(self._bridges.keys() - self._silent_urls)
        random.shuffle(urls)
        for url in urls[1:]:
            with suppress(ConnectionError):
                return await self._open_bridge(url, host, port)
        return await self._open_bridge(urls[0], host, port)

    async def _open_bridge(self, url: str, host: str, port: int) -> socket.socket:
        async def run_bridge(resources: AsyncExitStack) -> None:
            async with resources:
                await bridge_stream(websocket, *await asyncio.open_connection(sock=bridge_socket))

        async with AsyncExitStack() as stack:
            session = await stack.enter_async_context(create_session(self._proxy))
            try:
                websocket = await session.ws_connect(
                    f"{url}/v1/tunnel",
                    params={"host": host, "port": port},
                    max_msg_size=2 * MAX_CHUNK_BYTES,
                )
            except aiohttp.ClientError as error:
                raise ConnectionError(f"{url}/v1/tunnel: {error}") from None
            link_socket, bridge_socket = socket.socketpair()
            self._bridges[url].add(bridge := start_task(run_bridge(stack.pop_all())))
            bridge.add_done_callback(self._bridges[url].discard)
            return link_socket

    async def _probe_coordinators(self) -> None:
        """Probes have their own connections, so that no upload on a tunnel delays them."""

        async def probe_coordinator(url: str) -> None:
            while True:
                with suppress(aiohttp.ClientError, OSError):
                    async with session.get(f"{url}/healthz") as response:
                        await response.content.read(MAX_CHUNK_BYTES)
                    self._record_response(url, time.monotonic())
                await asyncio.sleep(PROBE_INTERVAL_S)

        async with create_session(self._proxy, aiohttp.ClientTimeout(PROBE_TIMEOUT_S)) as session:
            probers = [partial(probe_coordinator, url) for url in self._bridges]
            await asyncio.gather(*map(start_supervised_task, probers))

    def _record_response(self, url: str, now_s: float) -> None:
        """Silence is counted in another coordinator's answers, which stop with this process."""
        is_regular = now_s - self._heard_at_s[url] <= MAX_SILENCE_S
        self._heard_at_s[url] = now_s
        self._missed_counts[url].clear()
        self._silent_urls.discard(url)
        for other in self._bridges.keys() - {url} if is_regular else ():
            self._missed_counts[other][url] += 1
            if self._missed_counts[other][url] > MAX_MISSED_PROBES:
                self._silent_urls.add(other)
                for bridge in self._bridges[other]:
                    bridge.cancel()

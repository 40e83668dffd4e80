"""A mock coordinator that relays through a real one, and mishandles some encrypted messages."""

import asyncio
import threading
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random

import aiohttp
from aiohttp import web
from msgspec.structs import replace

from fedanswer.cluster.ports import HOST
from fedanswer.common.config import read_config, write_config
from fedanswer.common.protocol.host import REQUEST_ID, HostKind
from fedanswer.member.client.profile import Profile

FAULTS = ("replay", "reorder", "drop", "alter")
REORDER_DELAY_S = 0.1
HEADER_BYTES = 1 + REQUEST_ID.size

WebSocket = web.WebSocketResponse | aiohttp.ClientWebSocketResponse


class FaultyCoordinator:
    """Applies a fault to `fault_share` of the encrypted requests and of their responses."""

    def __init__(self, fault_share: float, faults: tuple[str, ...] = FAULTS) -> None:
        self.intact_request_count = 0  # Without replays.
        self.fault_counts: Counter[str] = Counter()
        self.response_sizes: set[int] = set()
        self._fault_share = fault_share
        self._faults = faults
        self._random = Random(0)

    @contextmanager
    def serve_profile(self, profile_path: Path, *other_urls: str) -> Iterator[Path]:
        """Yield a copy of `profile_path` that knows only this coordinator and `other_urls`."""
        profile = read_config(profile_path, Profile)
        self._upstream_url = profile.coordinators[0]
        application = web.Application()
        application.router.add_get("/v1/relay", self._relay_messages)
        runner = web.AppRunner(application, shutdown_timeout=1)
        with asyncio.Runner() as loop_runner:
            loop_runner.run(runner.setup())
            loop_runner.run(web.TCPSite(runner, HOST, 0).start())
            url = f"http://{HOST}:{runner.addresses[0][1]}"
            new_path = profile_path.with_name("faulty-coordinator.toml")
            write_config(new_path, replace(profile, coordinators=[url, *other_urls]))
            loop = loop_runner.get_loop()
            thread = threading.Thread(target=loop.run_forever)
            thread.start()
            try:
                yield new_path
            finally:
                loop.call_soon_threadsafe(loop.stop)
                thread.join()
                loop_runner.run(runner.cleanup())

    async def _relay_messages(self, request: web.Request) -> web.StreamResponse:
        client = web.WebSocketResponse()
        await client.prepare(request)
        encrypted_ids: set[bytes] = set()

        async def forward_messages(source: WebSocket, destination: WebSocket) -> None:
            async for message in source:
                data, fault = message.data, None
                if data[0] == HostKind.ENCRYPTED_REQUEST:
                    encrypted_ids.add(data[1:HEADER_BYTES])
                if data[1:HEADER_BYTES] in encrypted_ids:
                    if data[0] == HostKind.RESPONSE:
                        self.response_sizes.add(len(data))
                    if self._random.random() < self._fault_share:
                        self.fault_counts[fault := self._random.choice(self._faults)] += 1
                if data[0] == HostKind.ENCRYPTED_REQUEST and fault not in ("drop", "alter"):
                    self.intact_request_count += 1
                tasks.create_task(_deliver_message(destination, data, fault))
            await destination.close()

        async with (
            aiohttp.ClientSession() as session,
            session.ws_connect(self._upstream_url + request.path_qs) as upstream,
            asyncio.TaskGroup() as tasks,
        ):
            tasks.create_task(forward_messages(client, upstream))
            tasks.create_task(forward_messages(upstream, client))
        return client


async def _deliver_message(destination: WebSocket, data: bytes, fault: str | None) -> None:
    with suppress(ConnectionError):
        if fault in (None, "replay"):
            await destination.send_bytes(data)
        if fault in ("replay", "reorder"):
            await asyncio.sleep(REORDER_DELAY_S)
            await destination.send_bytes(data)
        if fault == "alter":
            await destination.send_bytes(data[:-1] + bytes([data[-1] ^ 1]))

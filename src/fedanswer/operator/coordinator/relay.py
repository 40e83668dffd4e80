"""Relay one client's WebSocket messages to an aggregator and back."""

import asyncio
import contextlib
from collections.abc import Callable

from aiohttp import WSMsgType, web

from fedanswer.common.protocol.credentials import VetoRegistry
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.framing import MAX_FRAME_BYTES
from fedanswer.common.protocol.host import REQUEST_ID, HostError, HostKind
from fedanswer.common.protocol.host_client import HostConnection

CONNECT_TIMEOUT_S = 2.0
CLIENT_KINDS = frozenset(
    {
        HostKind.STATUS,
        HostKind.EXCHANGE_POLICIES,
        HostKind.PING,
        HostKind.ENCRYPTED_REQUEST,
        HostKind.FIND_ABSENT,
        HostKind.GET_VETOES,
    }
)


class Relay:
    """A request is pending until its response is written, which also bounds a slow reader."""

    def __init__(
        self,
        websocket: web.WebSocketResponse,
        max_pending_requests: int,
        vetoes: VetoRegistry,
        mark_active: Callable[[], None],
    ) -> None:
        self._vetoes = vetoes
        self._mark_active = mark_active
        self._queued_bytes = 0
        self._websocket = websocket
        self._max_pending_requests = max_pending_requests
        self._pending_count = 0
        self._responses: asyncio.Queue[bytes | None] = asyncio.Queue()
        self._connection = HostConnection(self._queue_response)

    async def run(self, address: str) -> None:
        """Return when either side has closed."""
        writer = asyncio.create_task(self._forward_responses())
        try:
            with contextlib.suppress(OSError):
                await asyncio.wait_for(self._connection.connect(address), CONNECT_TIMEOUT_S)
                await self._forward_requests()
        finally:
            writer.cancel()
            self._connection.close()

    async def drain(self) -> None:
        """Refuse new requests, and close once the pending ones are answered."""
        self._max_pending_requests = 0
        while self._pending_count and self._connection.is_open:
            await asyncio.sleep(0.02)
        self._connection.close()

    async def _forward_requests(self) -> None:
        async for message in self._websocket:
            request = message.data
            is_binary = message.type == WSMsgType.BINARY
            if not is_binary or len(request) <= REQUEST_ID.size or request[0] not in CLIENT_KINDS:
                return
            self._mark_active()
            if request[0] == HostKind.GET_VETOES:
                member = request[1 + REQUEST_ID.size :].decode(errors="replace")
                veto_list = self._vetoes.signed_lists.get(member)
                await self._send_own_response(request, HostKind.RESPONSE, veto_list)
                continue
            if self._pending_count < self._max_pending_requests:
                self._pending_count += 1
                self._connection.send_frame(request[0], request[1:])
                continue
            limit = self._max_pending_requests
            error = (
                HostError("overloaded", f"The connection has max_pending_requests={limit}")
                if limit
                else HostError("unavailable", "The coordinator is stopping")
            )
            await self._send_own_response(request, HostKind.ERROR, error)

    async def _send_own_response(self, request: bytes, kind: HostKind, message: object) -> None:
        header = bytes([kind]) + request[1 : 1 + REQUEST_ID.size]
        await self._websocket.send_bytes(header + encode_message(message))

    def _queue_response(self, response: bytes | None) -> None:
        self._responses.put_nowait(response)
        self._queued_bytes += len(response or b"")
        if self._queued_bytes > MAX_FRAME_BYTES:  # The client does not read.
            self._connection.close()

    async def _forward_responses(self) -> None:
        with contextlib.suppress(OSError):
            while response := await self._responses.get():
                await self._websocket.send_bytes(response)
                self._pending_count -= 1
                self._queued_bytes -= len(response)
        await self._websocket.close()

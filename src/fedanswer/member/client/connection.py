"""One multiplexed WebSocket to a coordinator, which is reopened whenever it closes."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable
from typing import Any

import aiohttp

from fedanswer.common.errors import FedanswerError, ProtocolError
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.protocol.framing import MAX_FRAME_BYTES
from fedanswer.common.protocol.host import REQUEST_ID, HostError, HostKind
from fedanswer.common.protocol.relay import (
    PING_ID,
    RELAY_HEADER_BYTES,
    UNSOLICITED_ID,
    RelayRequest,
    RelayResponse,
)
from fedanswer.member.client.calls import RETRY_DELAY_S, TICK_INTERVAL_S
from fedanswer.member.client.routes import Coordinator, RouteTable

CONNECTION_TIMEOUT_S = 10.0  # For the handshake, and for any response while a ping is outstanding.
_PASSED_ERROR_CODES = ("overloaded", "misdirected", "invalid_ciphertext")


class Connection:
    """Keeps `table` current, and calls `handle_open` when routes become available."""

    def __init__(
        self,
        session: aiohttp.ClientSession,
        table: RouteTable,
        coordinator: Coordinator,
        read_clock: Callable[[], float],
        handle_open: Callable[[float], None],
    ) -> None:
        self._session = session
        self._table = table
        self._coordinator = coordinator
        self._read_clock = read_clock
        self._handle_open = handle_open
        self._websocket: aiohttp.ClientWebSocketResponse[Any] | None = None
        self._timeout = asyncio.timeout(None)
        self._request_ids = itertools.count(UNSOLICITED_ID + 1)
        self._pending: dict[int, tuple[asyncio.Future[bytes | None], float]] = {}

    async def reconnect_forever(self) -> None:
        while True:
            with contextlib.suppress(aiohttp.ClientError, OSError, ProtocolError):
                await self._receive_responses()
            await asyncio.sleep(RETRY_DELAY_S)

    async def send_ping(self) -> None:
        if self._websocket is not None:
            self._restart_timeout()
            await self._send_message(HostKind.PING, PING_ID, RelayRequest("", b""))

    def _restart_timeout(self) -> None:
        if not self._timeout.expired():
            self._timeout.reschedule(asyncio.get_running_loop().time() + CONNECTION_TIMEOUT_S)

    async def send_request(
        self,
        aggregator: str,
        kind: HostKind,
        payload: bytes,
        waits_for_all: bool = False,
        is_last_attempt: bool = False,
    ) -> bytes:
        """Return the unauthenticated response, or raise FedanswerError."""
        request_id, future = next(self._request_ids), asyncio.Future[bytes | None]()
        self._pending[request_id] = future, self._read_clock()
        try:
            request = RelayRequest(aggregator, payload, waits_for_all, is_last_attempt)
            is_sent = await self._send_message(kind, request_id, request)
            response = await future if is_sent else None
        finally:
            del self._pending[request_id]
        if response is None:
            message = f"No aggregator is reachable through coordinator={self._coordinator.url}"
            raise FedanswerError("unavailable", message)
        return response

    async def _send_message(self, kind: HostKind, request_id: int, request: RelayRequest) -> bool:
        if self._websocket is not None:
            with contextlib.suppress(OSError):
                header = bytes((kind,)) + REQUEST_ID.pack(request_id)
                await self._websocket.send_bytes(header + encode_message(request))
                return True
        return False

    async def _receive_responses(self) -> None:
        connecting = self._session.ws_connect(
            f"{self._coordinator.url}/v1/relay",
            max_msg_size=MAX_FRAME_BYTES,
            timeout=aiohttp.ClientWSTimeout(ws_close=TICK_INTERVAL_S),
        )
        async with asyncio.timeout(CONNECTION_TIMEOUT_S) as self._timeout, connecting as websocket:
            try:
                self._websocket, self._coordinator.pinged_at_s = websocket, self._read_clock()
                await self.send_ping()
                async for message in websocket:
                    self._handle_message(message.data)
            finally:
                self._websocket = None
                self._table.record_disconnection(self._coordinator)
                for future, _ in self._pending.values():
                    if not future.done():
                        future.set_result(None)

    def _handle_message(self, message: object) -> None:
        if not isinstance(message, bytes):
            raise ProtocolError("malformed_message", "The response is not binary")
        response = decode_message(memoryview(message)[RELAY_HEADER_BYTES:], RelayResponse)
        (request_id,) = REQUEST_ID.unpack_from(message, 1)
        coordinator, now_s = self._coordinator, self._read_clock()
        if request_id == PING_ID and coordinator.pinged_at_s <= now_s:
            self._table.record_pong(coordinator, response, now_s)
            if not self._timeout.expired():
                self._timeout.reschedule(None)
            self._handle_open(now_s)
        elif request_id in self._pending:
            future, sent_at_s = self._pending[request_id]
            self._table.record_response(coordinator, response, sent_at_s, now_s)
            if coordinator.pinged_at_s <= now_s:  # The pong is queued behind this response.
                self._restart_timeout()
            if future.done():
                return
            if message[0] == HostKind.RESPONSE:
                future.set_result(response.payload)
            else:  # The coordinator can forge a HostError, so its text is never shown to the user.
                code = decode_message(response.payload, HostError).code
                code = code if code in _PASSED_ERROR_CODES else "unavailable"
                future.set_exception(
                    FedanswerError(code, "The service is unavailable; ask again shortly")
                )
        elif coordinator.routes:
            self._table.record_report(coordinator, response.report, now_s)

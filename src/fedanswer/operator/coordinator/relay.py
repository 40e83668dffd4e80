"""Relay one client's WebSocket messages to the aggregators and back."""

import asyncio
import contextlib
from collections.abc import Callable
from functools import partial
from itertools import count

from aiohttp import WSMsgType, web

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.credentials import VetoRegistry
from fedanswer.common.protocol.encoding import Buffer, decode_message, encode_message
from fedanswer.common.protocol.framing import MAX_FRAME_BYTES
from fedanswer.common.protocol.host import REQUEST_ID, HostError, HostKind
from fedanswer.common.protocol.relay import (
    RELAY_HEADER_BYTES,
    UNSOLICITED_ID,
    HealthReport,
    RelayRequest,
)
from fedanswer.common.tasks import start_task
from fedanswer.operator.coordinator.health import is_misdirected
from fedanswer.operator.coordinator.upstreams import UNREACHABLE, Upstreams

# aiohttp does not yield to other connections while this one has a buffered message.
MESSAGES_PER_TURN = 256

_CLIENT_NUMBERS = count(1)
_REPORT_ID = REQUEST_ID.pack(UNSOLICITED_ID)
_MISDIRECTED = encode_message(HostError("misdirected", "The client's report is out of date"))
_FULL = encode_message(HostError("overloaded", "The connection has too many pending requests"))


class Relay:
    """A request is pending until its response is written, which also bounds a slow reader."""

    def __init__(
        self,
        websocket: web.WebSocketResponse,
        upstreams: Upstreams,
        max_pending_requests: int,
        vetoes: VetoRegistry,
        record_request: Callable[[int], None],
    ) -> None:
        self._websocket = websocket
        self.number = next(_CLIENT_NUMBERS)
        self._upstreams = upstreams
        self._max_pending_requests = max_pending_requests
        self._vetoes = vetoes
        self._record_request = record_request
        self._sent_report: HealthReport | None = None
        self._is_draining = False
        self._pending_count = self._request_bytes = self._response_bytes = 0
        self._responses: asyncio.Queue[bytes | None] = asyncio.Queue()
        self._tasks: set[asyncio.Task[None]] = set()

    async def run(self) -> None:
        """Return when the client has closed, sent a malformed message or stopped reading."""
        self._tasks.add(start_task(self._forward_requests()))
        self._tasks.add(start_task(self._forward_responses()))
        try:
            await asyncio.wait([*self._tasks], return_when=asyncio.FIRST_COMPLETED)
        finally:
            self._cancel_tasks()

    async def drain(self) -> None:
        """Refuse new requests, and close once the pending ones are answered."""
        self._is_draining = True
        while self._pending_count and self._tasks:
            await asyncio.sleep(0.02)
        self._responses.put_nowait(None)

    def send_report(self) -> None:
        """Queue the current report if it has changed. The first one answers the client's ping."""
        report = self._upstreams.health.report
        if self._sent_report and self._sent_report is not report:
            self._sent_report = report
            self._pending_count += 1
            self._queue_response(_REPORT_ID, 0, HostKind.RESPONSE, encode_message(report))

    def _cancel_tasks(self) -> None:
        while self._tasks:
            self._tasks.pop().cancel()

    async def _forward_requests(self) -> None:
        message_numbers = count(1)
        with contextlib.suppress(ProtocolError):
            async for message in self._websocket:
                if message.type != WSMsgType.BINARY:
                    return
                self._handle_request(message.data)
                self._record_request(message.data[0])
                if not next(message_numbers) % MESSAGES_PER_TURN:
                    await asyncio.sleep(0)

    def _handle_request(self, message: bytes) -> None:
        request = decode_message(memoryview(message)[RELAY_HEADER_BYTES:], RelayRequest)
        kind, payload, request_id = message[0], request.payload, message[1:RELAY_HEADER_BYTES]
        respond = partial(self._queue_response, request_id, len(payload))
        upstream = self._upstreams.by_address.get(request.aggregator)
        self._pending_count += 1
        self._request_bytes += len(payload)
        if kind == HostKind.PING:
            previous, self._sent_report = self._sent_report, self._upstreams.health.report
            is_changed = previous is not self._sent_report
            respond(HostKind.RESPONSE, encode_message(self._sent_report) if is_changed else b"")
        elif kind == HostKind.GET_VETOES:
            veto_list = self._vetoes.signed_lists.get(payload.decode(errors="replace"))
            respond(HostKind.RESPONSE, encode_message(veto_list))
        elif upstream is None or self._is_draining:
            respond(HostKind.ERROR, UNREACHABLE)
        elif (
            self._pending_count > self._max_pending_requests
            or self._request_bytes > MAX_FRAME_BYTES
        ):
            respond(HostKind.ERROR, _FULL)
        elif kind == HostKind.ENCRYPTED_REQUEST:
            current = self._upstreams.health.report
            reports = self._sent_report or current, current
            if not request.is_last_attempt and is_misdirected(request.aggregator, *reports):
                respond(HostKind.ERROR, _MISDIRECTED)
            else:
                upstream.relay_request(payload, respond, self, request.is_light)
        elif kind == HostKind.STATUS:
            upstream.request_status(respond)
        elif kind == HostKind.EXCHANGE_POLICIES:
            task = start_task(upstream.exchange_policies(payload, respond))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        else:
            raise ProtocolError("unexpected_frame", f"kind={kind} is not a client's message")

    def _queue_response(
        self, request_id: bytes, request_size: int, kind: int, payload: Buffer
    ) -> None:
        self.send_report()
        self._responses.put_nowait(response := b"".join((bytes((kind,)), request_id, payload)))
        self._request_bytes -= request_size
        self._response_bytes += len(response)
        if self._response_bytes > MAX_FRAME_BYTES:
            self._cancel_tasks()

    async def _forward_responses(self) -> None:
        with contextlib.suppress(OSError):
            while response := await self._responses.get():
                await self._websocket.send_bytes(response)
                self._pending_count -= 1
                self._response_bytes -= len(response)

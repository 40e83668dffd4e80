"""Relay one client's WebSocket messages to the aggregators and back."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from functools import partial
from itertools import count

from aiohttp import WSMsgType, web

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.credentials import VetoRegistry
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.protocol.framing import MAX_FRAME_BYTES
from fedanswer.common.protocol.host import REQUEST_ID, HostError, HostKind
from fedanswer.common.protocol.relay import (
    HEARTBEAT_DELAY_S,
    HEARTBEAT_INTERVAL_S,
    RELAY_HEADER_BYTES,
    UNSOLICITED_ID,
    RelayRequest,
    RelayResponse,
)
from fedanswer.common.tasks import start_task
from fedanswer.operator.coordinator.health import has_ended_stall, has_new_failure, is_misdirected
from fedanswer.operator.coordinator.upstreams import UNREACHABLE, Upstreams

# aiohttp does not yield to other connections while this one has a buffered message.
MESSAGES_PER_TURN = 256

_CLIENT_NUMBERS = count(1)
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
        self._client_number = next(_CLIENT_NUMBERS)
        self._upstreams = upstreams
        self._max_pending_requests = max_pending_requests
        self._vetoes = vetoes
        self._record_request = record_request
        self._sent_report = upstreams.health.report
        self._is_draining = self._is_in_use = False
        self._pending_count = self._request_bytes = self._response_bytes = 0
        self._responses: asyncio.Queue[bytes | None] = asyncio.Queue()
        self._tasks: set[asyncio.Task[None]] = set()
        self._waiting_since_s: dict[bytes, float] = {}  # Of `waits_for_all` requests, by ID.
        self._has_waiting_request = asyncio.Event()
        self._responded_at_s = 0.0

    async def run(self) -> None:
        """Return when the client has closed, sent a malformed message or stopped reading."""
        self._tasks.add(start_task(self._forward_requests()))
        self._tasks.add(start_task(self._forward_responses()))
        self._tasks.add(start_task(self._send_heartbeats()))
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

    def announce_failure(self) -> None:
        """The end of a stall also goes to a client that has only pinged, as a waiting one does."""
        reports = self._sent_report, self._upstreams.health.report
        is_affected = self._pending_count or self._is_in_use
        if (is_affected and has_new_failure(*reports)) or has_ended_stall(*reports):
            self._send_report()

    def _send_report(self) -> None:
        self._pending_count += 1
        self._queue_response(REQUEST_ID.pack(UNSOLICITED_ID), 0, 0.0, HostKind.RESPONSE, b"")

    async def _send_heartbeats(self) -> None:
        """Let the client tell a wait for silos from a pause of this process or its link."""
        while await self._has_waiting_request.wait():
            if not self._waiting_since_s:
                self._has_waiting_request.clear()
                continue
            since_s = next(iter(self._waiting_since_s.values()))
            due_at_s = max(since_s + HEARTBEAT_DELAY_S, self._responded_at_s + HEARTBEAT_INTERVAL_S)
            if (delay_s := due_at_s - time.monotonic()) > 0:
                await asyncio.sleep(delay_s)
            else:
                self._send_report()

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
        respond = partial(self._queue_response, request_id, len(payload), time.monotonic())
        upstream = self._upstreams.by_address.get(request.aggregator)
        self._pending_count += 1
        self._request_bytes += len(payload)
        self._is_in_use = kind != HostKind.PING
        if kind == HostKind.PING:
            respond(HostKind.RESPONSE, b"")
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
            reports = self._sent_report, self._upstreams.health.report
            if not request.is_last_attempt and is_misdirected(request.aggregator, *reports):
                respond(HostKind.ERROR, _MISDIRECTED)
            else:
                if request.waits_for_all:
                    self._waiting_since_s[request_id] = time.monotonic()
                    self._has_waiting_request.set()
                upstream.send_request(kind, payload, respond, self._client_number)
        elif kind == HostKind.STATUS:
            upstream.request_status(respond)
        elif kind == HostKind.EXCHANGE_POLICIES:
            task = start_task(upstream.exchange_policies(payload, respond))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        else:
            raise ProtocolError("unexpected_frame", f"kind={kind} is not a client's message")

    def _queue_response(
        self, request_id: bytes, request_size: int, received_at_s: float, kind: int, payload: bytes
    ) -> None:
        report = self._sent_report = self._upstreams.health.report
        self._responded_at_s = time.monotonic()
        self._waiting_since_s.pop(request_id, None)
        body = encode_message(RelayResponse(received_at_s, self._responded_at_s, report, payload))
        self._responses.put_nowait(response := b"".join((bytes((kind,)), request_id, body)))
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

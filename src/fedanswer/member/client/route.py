"""One multiplexed, self-healing connection through a coordinator to an aggregator."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, NamedTuple

import aiohttp

from fedanswer.common.errors import FedanswerError, ProtocolError
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.protocol.framing import MAX_FRAME_BYTES
from fedanswer.common.protocol.host import (
    REQUEST_ID,
    Health,
    HostError,
    HostKind,
    get_request_tag,
)
from fedanswer.member.client.rotation import TICK_INTERVAL_S, RouteState
from fedanswer.member.client.verification import AggregatorVerifier, VerifiedAggregator

SLOW_PING_TICKS = 2
BUSY_PING_TICKS = 4
IDLE_PING_TICKS = 40
RECONNECT_TICKS = 200
RECONNECT_DELAY_S = 0.25
STANDBY_RETRY_DELAY_S = 5.0
LONG_RESPONSE_S = 0.15
SLOW_RESPONSE_S = 0.5
LOSS_CHECK_INTERVAL_S = 0.25
LOSS_CHECK_STEP_TIMEOUT_S = 0.75
LOSS_PENALTY_S = 30.0


class _PendingRequest(NamedTuple):
    response: asyncio.Future[bytes]
    task: asyncio.Task[Any] | None
    tag: bytes
    due_at_s: float  # From then on, waiting for its response is monitored.


class Route(RouteState):
    """Connects on first use, verifies the aggregator's evidence, and then monitors it.

    `handle_loss` receives the task of each request whose message was dropped.
    """

    def __init__(
        self,
        session: aiohttp.ClientSession,
        verifier: AggregatorVerifier,
        coordinator: str,
        aggregator: str,
        handle_loss: Callable[[asyncio.Task[Any]], None],
    ) -> None:
        super().__init__(coordinator, aggregator)
        self._handle_loss = handle_loss
        self._session = session
        self._verifier = verifier
        self._tasks: dict[str, asyncio.Task[Any]] = {}
        self._websocket: aiohttp.ClientWebSocketResponse[Any] | None = None
        self._first_attempt_done = asyncio.Event()
        self._pending: dict[int, _PendingRequest] = {}
        self._request_ids = itertools.count(1)  # 0 is the ID of pings.
        self._ticks_since_ping = 0
        self._pinged_at_s = 0.0
        self._is_ping_pending = False
        self._attestation_lock = asyncio.Lock()
        self._verified: VerifiedAggregator | None = None

    async def close(self) -> None:
        tasks = list(self._tasks.values())
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def verify_aggregator(self, minimum_version: int = 0) -> VerifiedAggregator:
        """Return the aggregator, verified under the newest policy that either side has."""
        if verified := self._get_verified(minimum_version):
            return verified
        await self._await_first_connection()
        async with self._attestation_lock:
            verified = self._get_verified(minimum_version)
            self._verified = verified or await self._verifier.verify_aggregator(self.send_request)
            return self._verified

    def prepare_standby(self) -> bool:
        """Start to connect and verify, so that a failover need not. Return whether that was due."""
        if is_due := "verify" not in self._tasks and not self._get_verified(0):
            self._start_task("verify", self._verify_standby())
        return is_due

    async def send_request(
        self, kind: HostKind, payload: bytes = b"", expected_delay_s: float = 0
    ) -> bytes:
        """Return the unauthenticated response, or raise FedanswerError."""
        request_id, future = next(self._request_ids), asyncio.get_running_loop().create_future()
        self._pending[request_id] = _PendingRequest(
            future,
            asyncio.current_task(),
            get_request_tag(payload),
            time.monotonic() + expected_delay_s,
        )
        try:
            message = await future if await self._send(kind, request_id, payload) else b""
        finally:
            del self._pending[request_id]
        if not message:
            raise self._create_connection_error()
        response = message[1 + REQUEST_ID.size :]
        if message[0] == HostKind.RESPONSE:
            return response
        # The coordinator can forge a HostError, so its text is never shown to the user.
        is_overloaded = decode_message(response, HostError).code == "overloaded"
        code = "overloaded" if is_overloaded else "unavailable"
        raise FedanswerError(code, f"The service is {code}; ask again shortly")

    def handle_tick(self, now_s: float, alternatives: Sequence["Route"], is_degraded: bool) -> None:
        """Monitor the connection. `alternatives` are all routes to this aggregator.

        `is_degraded` means that some route's health is imperfect, so ranking needs that of all.
        """
        if "receive" not in self._tasks:
            return
        self._ticks_since_ping += 1
        wait_s = now_s - min((each.due_at_s for each in self._pending.values()), default=now_s)
        self.silent_ticks += wait_s > 0 or self._is_ping_pending
        if self._is_ping_pending and self._ticks_since_ping == RECONNECT_TICKS:
            self._tasks["receive"].cancel()
        is_slow = wait_s > SLOW_RESPONSE_S
        if is_slow or self.silent_ticks > 2 or not self.is_healthy:
            ping_ticks = SLOW_PING_TICKS
        else:
            is_busy = is_degraded or wait_s > LONG_RESPONSE_S or len(self.clock_offsets_s) < 3
            ping_ticks = BUSY_PING_TICKS if is_busy else IDLE_PING_TICKS
        if self._ticks_since_ping >= ping_ticks and not self._is_ping_pending:
            # A task, because sending blocks when the coordinator does not read.
            self._start_task("ping", self._send_ping())
        if is_slow and self.is_healthy and "check_loss" not in self._tasks:
            others = (route for route in alternatives if route is not self and route.is_alive)
            self._start_task("check_loss", self._find_lost_requests(next(others, self)))

    def _start_task(self, name: str, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = self._tasks[name] = asyncio.create_task(coroutine)
        task.add_done_callback(lambda _: self._tasks.pop(name, None))
        return task

    async def _verify_standby(self) -> None:
        try:
            await self.verify_aggregator()
        except FedanswerError:  # A request that needs this route reports the cause.
            await asyncio.sleep(STANDBY_RETRY_DELAY_S)

    async def _find_lost_requests(self, probe_route: "Route") -> None:
        """Mark the slow requests that the aggregator is not processing, so none is sent twice.

        The check uses `probe_route`, because this route's coordinator could forge the reply.
        Messages on a route are ordered, so the pings flush requests and responses in transit.
        """
        due_before_s = time.monotonic() - LOSS_CHECK_INTERVAL_S
        slow = {key: each for key, each in self._pending.items() if each.due_at_s < due_before_s}
        tags = encode_message([request.tag for request in slow.values()])
        with contextlib.suppress(FedanswerError):
            await self._send_probe(HostKind.PING)
            response = await probe_route._send_probe(HostKind.FIND_ABSENT, tags)
            if absent_tags := decode_message(response, set[bytes]):
                await self._send_probe(HostKind.PING)
            for request_id, request in slow.items():
                is_waiting = request_id in self._pending and not request.response.done()
                if is_waiting and request.task and request.tag in absent_tags:
                    self.lossy_until_s = time.monotonic() + LOSS_PENALTY_S
                    self._handle_loss(request.task)
        await asyncio.sleep(LOSS_CHECK_INTERVAL_S)

    async def _send_probe(self, kind: HostKind, payload: bytes = b"") -> bytes:
        """Return the response, which is empty after LOSS_CHECK_STEP_TIMEOUT_S."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LOSS_CHECK_STEP_TIMEOUT_S):
                await self._await_first_connection()
                return await self.send_request(kind, payload)
        return b""

    async def _await_first_connection(self) -> None:
        if not ("reconnect" in self._tasks or self._first_attempt_done.is_set()):
            self._start_task("reconnect", self._reconnect_forever())
        await self._first_attempt_done.wait()

    def _get_verified(self, minimum_version: int) -> VerifiedAggregator | None:
        is_current = self._verified and self._verifier.is_current(self._verified, minimum_version)
        return self._verified if is_current else None

    async def _send_ping(self) -> None:
        self._ticks_since_ping, self._is_ping_pending = 0, True
        self._pinged_at_s = time.monotonic()
        await self._send(HostKind.PING, 0)

    def _create_connection_error(self) -> FedanswerError:
        message = f"No aggregator is reachable through coordinator={self.coordinator}"
        return FedanswerError("unavailable", message)

    async def _send(self, kind: HostKind, request_id: int, payload: bytes = b"") -> bool:
        if self._websocket is not None:
            with contextlib.suppress(OSError):
                header = bytes((kind,)) + REQUEST_ID.pack(request_id)
                await self._websocket.send_bytes(header + payload)
                return True
        return False

    async def _reconnect_forever(self) -> None:
        while True:
            await asyncio.wait([self._start_task("receive", self._receive_responses())])
            await asyncio.sleep(RECONNECT_DELAY_S)

    async def _receive_responses(self) -> None:
        self.silent_ticks, self._ticks_since_ping, self._is_ping_pending = 0, 0, True
        try:
            with contextlib.suppress(aiohttp.ClientError, OSError, ProtocolError):
                async with self._session.ws_connect(
                    f"{self.coordinator}/v1/relay",
                    params={"aggregator": self.aggregator},
                    max_msg_size=MAX_FRAME_BYTES,
                    timeout=aiohttp.ClientWSTimeout(ws_close=TICK_INTERVAL_S),
                ) as websocket:
                    self._websocket = websocket
                    self._first_attempt_done.set()
                    await self._send_ping()
                    async for message in websocket:
                        self._handle_response(message.data)
        finally:
            self._websocket = self._verified = None
            self.is_disconnected = True
            self.clock_offsets_s.clear()
            self._first_attempt_done.set()
            for request in self._pending.values():
                if not request.response.done():
                    request.response.set_result(b"")

    def _handle_response(self, message: object) -> None:
        if not isinstance(message, bytes) or len(message) <= REQUEST_ID.size:
            raise ProtocolError("malformed_message", "The response has no request ID")
        self.silent_ticks, self.is_disconnected = 0, False
        (request_id,) = REQUEST_ID.unpack_from(message, 1)
        if request_id == 0:
            self._is_ping_pending = False
            if message[0] == HostKind.RESPONSE:
                health = decode_message(message[1 + REQUEST_ID.size :], Health)
                self.record_health(health, self._pinged_at_s)
        elif (request := self._pending.get(request_id)) and not request.response.done():
            request.response.set_result(message)

"""One multiplexed, self-healing connection through a coordinator to an aggregator."""

import asyncio
import contextlib
import itertools
import time
from typing import Any

import aiohttp

from fedanswer.attestation.enclave import VerifiedEnclave, verify_enclave
from fedanswer.client.profile import Profile
from fedanswer.errors import FedanswerError, ProtocolError, VerificationError
from fedanswer.protocol.encoding import decode_message, encode_message
from fedanswer.protocol.framing import MAX_FRAME_BYTES
from fedanswer.protocol.host import REQUEST_ID, EnclaveStatus, Health, HostError, HostKind
from fedanswer.protocol.policy import PolicyChain, SignedPolicy

TICK_INTERVAL_S = 0.05
# Timeouts count ticks, so a stall of the caller's own event loop does not cause a failover.
PING_TICKS = 2
IDLE_PING_TICKS = 40
SUSPECT_TICKS = 10
RECONNECT_TICKS = 200
RECONNECT_DELAY_S = 0.25
EVIDENCE_CHECK_INTERVAL_S = 600.0


class Route:
    """Connects on first use, verifies the aggregator's evidence, and then monitors it."""

    def __init__(
        self,
        session: aiohttp.ClientSession,
        profile: Profile,
        chain: PolicyChain,
        coordinator: str,
        aggregator: str,
    ) -> None:
        self.coordinator = coordinator
        self.aggregator = aggregator
        self.health = Health(is_progressing=True, traffic_share=1.0, disconnected_silo_count=0)
        self.failure = asyncio.Future[Any]()  # Completed and replaced at each unhealthy tick.
        self._session = session
        self._profile = profile
        self._chain = chain
        self._task: asyncio.Task[None] | None = None
        self._websocket: aiohttp.ClientWebSocketResponse[Any] | None = None
        self._first_attempt_done = asyncio.Event()
        self._is_disconnected = False
        self._pending: dict[int, asyncio.Future[bytes]] = {}
        self._request_ids = itertools.count(1)  # 0 is the ID of pings.
        self._silent_ticks = 0
        self._is_ping_pending = False
        self._attestation_lock = asyncio.Lock()
        self._enclave: VerifiedEnclave | None = None
        self._verified_version = 0
        self._verified_until_s = 0.0

    @property
    def is_alive(self) -> bool:
        return not self._is_disconnected and self._silent_ticks < SUSPECT_TICKS

    @property
    def is_healthy(self) -> bool:
        return self.is_alive and self.health.is_progressing

    async def close(self) -> None:
        if self._task:
            self._task.cancel()
            await asyncio.wait([self._task])

    async def verify_aggregator(self, minimum_version: int = 0) -> VerifiedEnclave:
        """Return the aggregator, verified under the newest policy that either side has."""
        self._task = self._task or asyncio.create_task(self._reconnect_forever())
        await self._first_attempt_done.wait()
        async with self._attestation_lock:
            is_current = self._verified_version >= max(minimum_version, self._chain.version)
            if not (self._enclave and is_current and time.time() < self._verified_until_s):
                self._enclave = await self._verify_evidence()
            return self._enclave

    async def send_request(self, kind: HostKind, payload: bytes = b"") -> bytes:
        """Return the unauthenticated response, or raise FedanswerError."""
        request_id = next(self._request_ids)
        future = self._pending[request_id] = asyncio.get_running_loop().create_future()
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

    async def _verify_evidence(self) -> VerifiedEnclave:
        chain, profile = self._chain, self._profile
        status = decode_message(await self.send_request(HostKind.STATUS), EnclaveStatus)
        if status.policy_version != chain.version:
            newer_policies = encode_message(chain.signed_policies[status.policy_version :])
            response = await self.send_request(HostKind.EXCHANGE_POLICIES, newer_policies)
            chain.extend(decode_message(response, list[SignedPolicy]))
        if chain.version < profile.minimum_policy_version:
            raise VerificationError(
                "policy_outdated",
                f"policy_version={chain.version} is below "
                f"minimum_policy_version={profile.minimum_policy_version}",
            )
        now_s = time.time()
        policy = chain.get_unexpired(now_s)
        enclave = verify_enclave(
            status.evidence, chain.service_id, policy, now_s, profile.vetoed_measurements
        )
        if enclave.role != "aggregator":
            raise VerificationError("wrong_role", f"role={enclave.role} is not aggregator")
        self._verified_version = chain.version
        self._verified_until_s = min(
            enclave.expires_at_s, policy.expires_at_s, now_s + EVIDENCE_CHECK_INTERVAL_S
        )
        return enclave

    async def _reconnect_forever(self) -> None:
        while True:
            receiver = asyncio.create_task(self._receive_responses())
            try:
                await self._monitor_liveness(receiver)
            finally:
                receiver.cancel()
                await asyncio.wait([receiver])
            await asyncio.sleep(RECONNECT_DELAY_S)

    async def _monitor_liveness(self, receiver: asyncio.Task[None]) -> None:
        self._silent_ticks, self._is_ping_pending = 0, True
        ping = None
        for tick in itertools.count(1):
            await asyncio.sleep(TICK_INTERVAL_S)
            if receiver.done() or self._silent_ticks >= RECONNECT_TICKS:
                break
            if self._pending or self._is_ping_pending:
                self._silent_ticks += 1
            if not self.is_healthy:
                self.failure.set_result(None)
                self.failure = asyncio.Future()
            is_idle = self.is_healthy and self.health.traffic_share == 1 and not self._pending
            is_due = tick % (IDLE_PING_TICKS if is_idle else PING_TICKS) == 0
            if is_due and not self._is_ping_pending:
                self._is_ping_pending = True
                # A task, because sending blocks when the coordinator does not read.
                ping = asyncio.create_task(self._send(HostKind.PING, 0))
        if ping:
            ping.cancel()

    async def _receive_responses(self) -> None:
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
                    await self._send(HostKind.PING, 0)
                    async for message in websocket:
                        self._handle_response(message.data)
        finally:
            self._websocket = self._enclave = None
            self._is_disconnected = True
            self._first_attempt_done.set()
            for future in self._pending.values():
                if not future.done():
                    future.set_result(b"")

    def _handle_response(self, message: object) -> None:
        if not isinstance(message, bytes) or len(message) <= REQUEST_ID.size:
            raise ProtocolError("malformed_message", "The response has no request ID")
        self._silent_ticks, self._is_disconnected = 0, False
        (request_id,) = REQUEST_ID.unpack_from(message, 1)
        if request_id == 0:
            self._is_ping_pending = False
            if message[0] == HostKind.RESPONSE:
                self.health = decode_message(message[1 + REQUEST_ID.size :], Health)
        elif (future := self._pending.get(request_id)) and not future.done():
            future.set_result(message)

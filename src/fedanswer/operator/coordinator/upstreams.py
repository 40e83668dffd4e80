"""The coordinator's one connection to each aggregator, which all clients share."""

import asyncio
import contextlib
import itertools
import math
import time
from collections.abc import Callable, Iterable
from random import Random
from typing import Protocol

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.encoding import Buffer, decode_message, encode_message
from fedanswer.common.protocol.framing import MAX_FRAME_BYTES
from fedanswer.common.protocol.host import (
    CLIENT_NUMBER_BYTES,
    REQUEST_ID,
    TRANSIT_UNIT_S,
    Health,
    HostError,
    HostKind,
)
from fedanswer.common.protocol.host_client import HostConnection, call_enclave
from fedanswer.common.protocol.relay import RELAY_HEADER_BYTES
from fedanswer.operator.coordinator.health import (
    PING_INTERVAL_S,
    HealthTracker,
    PingHistory,
    sample_ping_interval_s,
)
from fedanswer.operator.coordinator.read_window import ReadWindow

CONNECT_TIMEOUT_S = 2.0
RESPONSE_TIMEOUT_S = 10.0
MAX_POLICY_CONNECTIONS = 8  # To each aggregator.
UNREACHABLE = encode_message(HostError("unavailable", "The aggregator is unreachable"))
_BACKLOGGED = encode_message(HostError("overloaded", "The aggregator reads too slowly"))

Respond = Callable[[int, Buffer], None]  # Takes the kind and the payload of a response.


class Client(Protocol):
    number: int

    def send_report(self) -> None: ...


class Upstream:
    """Pings share the connection with requests, so their round trip includes its backlog."""

    def __init__(self, address: str, history: PingHistory) -> None:
        self._history = history
        self._address = address
        self._connection = HostConnection(self._handle_message)
        self._request_ids = itertools.count()
        self._pending: dict[bytes, tuple[Respond, Client | None]] = {}
        self._window = ReadWindow[tuple[bytes, Respond, Client, float]]()
        self._status_waiters: list[Respond] = []
        self._policy_slots = asyncio.Semaphore(MAX_POLICY_CONNECTIONS)

    async def reconnect_forever(self) -> None:
        while True:
            self._connection = HostConnection(self._handle_message)
            with contextlib.suppress(OSError), contextlib.closing(self._connection):
                async with asyncio.timeout(CONNECT_TIMEOUT_S):
                    await self._connection.connect(self._address)
                await self._connection.closed.wait()
            await asyncio.sleep(PING_INTERVAL_S)

    def send_ping(self, is_probe: bool, now_s: float) -> None:
        if now_s - self._history.pinged_at_s > RESPONSE_TIMEOUT_S:
            self._connection.close()
        elif self._connection.is_open and self._history.pinged_at_s == math.inf:
            self._history.pinged_at_s = now_s
            self._window.record_ping()
            self.send_request(HostKind.PING, bytes(is_probe), self._handle_pong)

    def relay_request(
        self, payload: bytes, respond: Respond, client: Client, is_light: bool
    ) -> None:
        """Send an encrypted request once the aggregator has read enough of the earlier ones."""
        request = payload, respond, client, (now_s := time.monotonic())
        if not self._connection.is_open:
            respond(HostKind.ERROR, UNREACHABLE)
        elif self._window.add_request(request, client.number, is_light, now_s):
            self._forward_request(*request)
        else:
            self.send_ping(False, now_s)

    def send_request(
        self,
        kind: int,
        payload: Buffer,
        respond: Respond,
        client: Client | None = None,
        transit_s: float = 0,
    ) -> None:
        """Call `respond` exactly once. Requests without a credential take turns by client."""
        if self._connection.is_open and self._connection.queued_bytes < MAX_FRAME_BYTES:
            number = client.number % 256**CLIENT_NUMBER_BYTES if client else 0
            unit_count = min(int(transit_s / TRANSIT_UNIT_S), 255)
            prefix = number.to_bytes(CLIENT_NUMBER_BYTES) + unit_count.to_bytes()
            request_id = prefix + REQUEST_ID.pack(next(self._request_ids))[len(prefix) :]
            self._pending[request_id] = respond, client
            self._connection.send_frame(kind, request_id + payload)
        else:
            respond(HostKind.ERROR, UNREACHABLE)

    def notify_clients(self) -> None:
        """Send the current report to the clients that await this aggregator."""
        for _, client in self._pending.values():
            if client:
                client.send_report()

    def request_status(self, respond: Respond) -> None:
        """Clients that ask together, as after a restart, share one request."""

        def respond_to_all(kind: int, payload: Buffer) -> None:
            while self._status_waiters:
                self._status_waiters.pop()(kind, payload)

        self._status_waiters.append(respond)
        if len(self._status_waiters) == 1:
            self.send_request(HostKind.STATUS, b"", respond_to_all)

    async def exchange_policies(self, payload: bytes, respond: Respond) -> None:
        """Use a new connection: anyone may ask for these responses, which can be large."""
        try:
            async with self._policy_slots:
                response = await call_enclave(
                    self._address, HostKind.EXCHANGE_POLICIES, payload, RESPONSE_TIMEOUT_S
                )
        except FedanswerError as error:
            respond(HostKind.ERROR, encode_message(HostError(error.code, error.message)))
        else:
            respond(HostKind.RESPONSE, response)

    def _forward_request(
        self, payload: bytes, respond: Respond, client: Client, received_at_s: float
    ) -> None:
        """The request will wait to be read for about as long as a ping does."""
        now_s = time.monotonic()
        transit_s = now_s - received_at_s + self._history.get_round_trip_s(now_s)
        self.send_request(HostKind.ENCRYPTED_REQUEST, payload, respond, client, transit_s)

    def _handle_pong(self, kind: int, payload: Buffer) -> None:
        if kind == HostKind.RESPONSE:
            self._history.record_health(decode_message(payload, Health), now_s := time.monotonic())
            for _, respond, *_ in self._window.pop_excess(now_s):
                respond(HostKind.ERROR, _BACKLOGGED)
            for request in self._window.record_pong(self._history.get_round_trip_s(now_s)):
                self._forward_request(*request)
            if self._window.is_full:
                self.send_ping(False, now_s)
        else:
            self._connection.close()

    def _handle_message(self, message: bytes | None) -> None:
        if message is None:
            self._history.record_disconnection()
            window, self._window = self._window, ReadWindow()
            for _, respond, *_ in window.pop_excess(math.inf):
                respond(HostKind.ERROR, UNREACHABLE)
            while self._pending:
                self._pending.popitem()[1][0](HostKind.ERROR, UNREACHABLE)
        elif (request_id := message[1:RELAY_HEADER_BYTES]) in self._pending:
            self._pending.pop(request_id)[0](message[0], memoryview(message)[RELAY_HEADER_BYTES:])


class Upstreams:
    """Pings every aggregator, however many clients there are."""

    def __init__(self, addresses: Iterable[str], spare_count: int) -> None:
        self.health = HealthTracker(addresses, spare_count)
        self.by_address = {item[0]: Upstream(*item) for item in self.health.histories.items()}

    async def run_forever(self) -> None:
        random = Random()
        async with asyncio.TaskGroup() as tasks:
            for upstream in self.by_address.values():
                tasks.create_task(upstream.reconnect_forever())
            while True:
                due_at_s = time.monotonic() + (delay_s := sample_ping_interval_s(random))
                await asyncio.sleep(delay_s)
                for address in self.health.update_report(due_at_s, now_s := time.monotonic()):
                    self.by_address[address].notify_clients()
                probed = self.health.choose_probed_aggregator(random)
                for address in self.health.list_pinged_aggregators(probed):
                    self.by_address[address].send_ping(address == probed, now_s)

"""What every enclave process does: attest its boot keys, listen, and answer the host."""

import asyncio
import contextlib
import socket
import time
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from functools import partial

import msgspec

from fedanswer.common.attestation.device import read_launch_config, request_quote
from fedanswer.common.attestation.enclave import EnclaveClaims
from fedanswer.common.attestation.nitro import read_own_document
from fedanswer.common.config import parse_address
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.errors import FedanswerError, ProtocolError
from fedanswer.common.logs import log_error, log_event, run_service
from fedanswer.common.network.links import Link, LinkHandler, Network
from fedanswer.common.network.session import Identity
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.protocol.host import (
    REQUEST_ID,
    EnclaveStatus,
    HostError,
    HostKind,
    get_request_tag,
)
from fedanswer.common.protocol.launch import EnclaveConfig, EnclaveRole
from fedanswer.common.protocol.policy import PolicyChain, SignedPolicy

EVIDENCE_CHECK_INTERVAL_S = 0.5
LISTEN_BACKLOG = 4096
# Above the largest padded request. A request's size sets its record's, and a batch is saved whole.
MAX_REQUEST_BYTES = 136 * 1024


@dataclass(slots=True)
class HostRequest:
    """A request from the host. Its handler responds exactly once, or raises FedanswerError."""

    connection: "_InboundConnection"
    request_id: bytes
    payload: bytes
    tag: bytes = b""

    def send_response(self, payload: bytes) -> None:
        self.connection.complete_request(self, HostKind.RESPONSE, payload)

    def send_error(self, error: FedanswerError) -> None:
        payload = encode_message(HostError(error.code, error.message))
        self.connection.complete_request(self, HostKind.ERROR, payload)


HostHandlers = Mapping[int, Callable[[HostRequest], None]]


class _InboundConnection(Link):
    """An accepted connection, which carries an attested session or the host's requests."""

    def __init__(
        self,
        network: Network,
        handler: LinkHandler,
        host_handlers: HostHandlers,
        pending_tags: set[bytes],
    ) -> None:
        super().__init__(network, handler)
        self._host_handlers = host_handlers
        self._pending_tags = pending_tags  # Of the encrypted requests of all connections.
        self._pending_count = 0

    def complete_request(self, request: HostRequest, kind: HostKind, payload: bytes) -> None:
        self._pending_count -= 1
        self._pending_tags.discard(request.tag)
        self.send_frame(kind, request.request_id + payload)

    def handle_tick(self) -> None:
        if self._pending_count:  # A host that waits for a slow response is not idle.
            self._ticks_since_receive = 0
        super().handle_tick()

    def handle_frame(self, kind: int, body: memoryview) -> None:
        if kind not in self._host_handlers:
            super().handle_frame(kind, body)
            return
        if len(body) < REQUEST_ID.size:
            raise ProtocolError("malformed_message", "The request has no ID")
        request = HostRequest(self, bytes(body[: REQUEST_ID.size]), bytes(body[REQUEST_ID.size :]))
        if kind == HostKind.ENCRYPTED_REQUEST:
            request.tag = get_request_tag(request.payload)
            if request.tag in self._pending_tags:
                return  # The refusal of a replay would overtake the answer.
            self._pending_tags.add(request.tag)
        self._pending_count += 1
        try:
            if len(body) > MAX_REQUEST_BYTES and kind != HostKind.EXCHANGE_POLICIES:
                message = f"size={len(body)} exceeds MAX_REQUEST_BYTES={MAX_REQUEST_BYTES}"
                raise ProtocolError("message_too_large", message)
            self._host_handlers[kind](request)
        except FedanswerError as error:
            request.send_error(error)


class Enclave:
    """One enclave boot. `stop` is set when the process should shut down."""

    def __init__(self, role: EnclaveRole, config: EnclaveConfig, stop: asyncio.Event) -> None:
        self.config = config
        self.stop = stop
        self.keys = PrivateKeys.generate()
        self.chain = PolicyChain.from_genesis(config.policies)
        self.identity = Identity(self.keys, self.chain)
        self.network = Network(self.identity)
        self.measurement = ""
        self._claims = EnclaveClaims(
            self.chain.service_id, role, config.slot, self.keys.signing_key
        )
        self._attested_at_s = 0.0
        self._refresh_interval_s = 0.0

    async def refresh_evidence(self) -> None:
        claims = encode_message(self._claims)
        evidence = await asyncio.to_thread(request_quote, self.keys.encryption_key, claims)
        document = read_own_document(evidence)
        self.identity.evidence = evidence
        self.measurement = document.measurement
        self._attested_at_s = time.time()
        self._refresh_interval_s = (document.expires_at_s - document.issued_at_s) / 3

    async def refresh_evidence_forever(self) -> None:
        while True:
            await asyncio.sleep(EVIDENCE_CHECK_INTERVAL_S)
            # After the clock is set back, peers would see the evidence as not yet valid.
            if not 0 <= time.time() - self._attested_at_s < self._refresh_interval_s:
                try:
                    await self.refresh_evidence()
                except (FedanswerError, OSError) as error:
                    log_error("quote_failed", error)

    async def listen(
        self,
        handler: LinkHandler,
        get_status: Callable[[], EnclaveStatus],
        host_handlers: HostHandlers | None = None,
    ) -> None:
        """Accept links from members and approved enclaves; `handler` must check `link.peer`."""

        def send_status(request: HostRequest) -> None:
            status = msgspec.structs.replace(
                get_status(), policy_version=self.chain.version, evidence=self.identity.evidence
            )
            request.send_response(encode_message(status))

        def exchange_policies(request: HostRequest) -> None:
            self.chain.extend(decode_message(request.payload, list[SignedPolicy]))
            request.send_response(encode_message(self.chain.signed_policies))

        def find_absent_requests(request: HostRequest) -> None:
            tags = decode_message(request.payload, set[bytes])
            request.send_response(encode_message(tags - pending_tags))

        pending_tags: set[bytes] = set()
        handlers: HostHandlers = {
            HostKind.FIND_ABSENT: find_absent_requests,
            HostKind.STATUS: send_status,
            HostKind.EXCHANGE_POLICIES: exchange_policies,
            **(host_handlers or {}),
        }
        family, *_, endpoint = socket.getaddrinfo(*parse_address(self.config.listen_address))[0]
        listener = socket.create_server(endpoint, family=family, backlog=LISTEN_BACKLOG)
        create_protocol = partial(_InboundConnection, self.network, handler, handlers, pending_tags)
        self._acceptor = asyncio.create_task(_accept_forever(listener, create_protocol))


async def _accept_forever(listener: socket.socket, create_protocol: Callable[[], Link]) -> None:
    """uvloop's server accepts one connection per iteration, which takes seconds on a busy loop."""
    loop, tasks = asyncio.get_running_loop(), set[object]()

    def accept_backlog() -> None:
        with contextlib.suppress(OSError):
            for _ in range(LISTEN_BACKLOG):
                connection, _ = listener.accept()
                task = loop.create_task(loop.connect_accepted_socket(create_protocol, connection))
                tasks.add(task)
                task.add_done_callback(tasks.discard)

    listener.setblocking(False)
    loop.add_reader(listener, accept_backlog)
    try:
        await asyncio.Future()
    finally:
        loop.remove_reader(listener)
        listener.close()


def run_enclave(role: EnclaveRole, serve: Callable[[Enclave], Awaitable[None]]) -> None:
    """Attest this process and run `serve`, which should return once `enclave.stop` is set."""

    async def boot_enclave(stop: asyncio.Event) -> None:
        enclave = Enclave(role, decode_message(read_launch_config(), EnclaveConfig), stop)
        await enclave.refresh_evidence()
        log_event("attested", role=role, slot=enclave.config.slot, measurement=enclave.measurement)
        refresher = asyncio.create_task(enclave.refresh_evidence_forever())
        try:
            await serve(enclave)
        finally:
            refresher.cancel()
            enclave.network.close()

    run_service(boot_enclave)

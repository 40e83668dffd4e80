"""What every enclave process does: attest its boot keys, listen, and answer the host."""

import asyncio
import gc
import socket
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field
from functools import partial

import msgspec

from fedanswer.common.acceptor import LISTEN_BACKLOG, accept_forever
from fedanswer.common.attestation.device import read_launch_config, request_quote
from fedanswer.common.attestation.enclave import EnclaveClaims, VerifiedEnclave
from fedanswer.common.attestation.nitro import read_own_document
from fedanswer.common.config import parse_address
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.errors import FedanswerError, ProtocolError, RefusalError
from fedanswer.common.heap_freezer import HeapFreezer
from fedanswer.common.logs import log_error, log_event, run_service
from fedanswer.common.network.links import LinkHandler, Network
from fedanswer.common.network.session import Identity
from fedanswer.common.protocol.connection_pool import ConnectionPool, get_descriptor_limit
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.protocol.host import (
    CLIENT_NUMBER_BYTES,
    REQUEST_ID,
    TRANSIT_UNIT_S,
    EnclaveStatus,
    HostError,
    HostKind,
    get_request_tag,
)
from fedanswer.common.protocol.launch import EnclaveConfig, EnclaveRole
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.policy_exchange import MAX_POLICY_MESSAGE_BYTES, answer_exchange
from fedanswer.common.protocol.requests import REQUEST_CAPACITIES, SESSION_HEADER_BYTES
from fedanswer.common.tasks import start_supervised_task, start_task
from fedanswer.common.work_pacer import WorkBudget
from fedanswer.enclave.paced_link import PacedLink, SliceQueue
from fedanswer.enclave.request_pacer import RequestPacer

EVIDENCE_CHECK_INTERVAL_S = 0.5
# Above the largest padded request. A request's size sets its record's, and a batch is saved whole.
MAX_REQUEST_BYTES = REQUEST_CAPACITIES[-1] + 2 * SESSION_HEADER_BYTES
MAX_UNAUTHENTICATED_CONNECTIONS = 32_768
MAX_LINKS_PER_PEER = 16
# Only MAX_LARGE_CONNECTIONS unauthenticated connections may buffer more than LARGE_BUFFER_BYTES.
LARGE_BUFFER_BYTES = 16 * 1024
MAX_LARGE_CONNECTIONS = 128
MAX_BUFFER_BYTES = 2 * MAX_POLICY_MESSAGE_BYTES
MAX_UNPACED_POLICY_BYTES = 256  # Such a request holds no policy.
# A member's first frame can hold every revocation, whose verification is no reason for a long wait.
MAX_FRAME_DELAY_S = 1.0
_POLICY_KINDS = (HostKind.EXCHANGE_POLICIES, HostKind.CREATE_STORAGE_KEY)


@dataclass(slots=True, eq=False)
class HostRequest:
    """A request from the host. Its handler responds exactly once, or raises FedanswerError."""

    connection: "_InboundConnection"
    request_id: bytes
    kind: int
    payload: bytes
    tag: bytes = b""

    @property
    def transit_s(self) -> float:
        """The host can forge it, but it can also delay or drop the request."""
        return TRANSIT_UNIT_S * self.request_id[CLIENT_NUMBER_BYTES]

    def send_response(self, payload: bytes) -> None:
        self.connection.complete_request(self, HostKind.RESPONSE, payload)

    def send_error(self, error: FedanswerError) -> None:
        payload = encode_message(HostError(error.code, error.message))
        self.connection.complete_request(self, HostKind.ERROR, payload)


HostHandlers = Mapping[int, Callable[[HostRequest], None]]


class HostRequestPacer(RequestPacer[HostRequest]):
    """Paces `handler`. The senders are the connections, and a coordinator's clients."""

    def __init__(self, handler: Callable[[HostRequest], bool | None]) -> None:
        def handle_request(request: HostRequest) -> bool | None:
            try:
                return handler(request)
            except FedanswerError as error:
                request.send_error(error)
                return False

        refusal = RefusalError("overloaded", "Too many requests wait for their authentication")
        super().__init__(handle_request, lambda request: request.send_error(refusal))

    def add_host_request(self, request: HostRequest) -> None:
        sender = str(id(request.connection)), request.request_id[:CLIENT_NUMBER_BYTES].hex()
        self.add_request(request, sender, len(request.payload))


@dataclass(slots=True)
class _ListenerState:
    """What the connections of one listener share."""

    unauthenticated: ConnectionPool
    policies: HostRequestPacer
    defers_members: Callable[[], bool]
    large: ConnectionPool = field(default_factory=partial(ConnectionPool, MAX_LARGE_CONNECTIONS))
    # The replays of each encrypted request in progress, by its tag.
    replays: dict[bytes, list[HostRequest]] = field(default_factory=dict)
    link_counts: Counter[bytes] = field(default_factory=Counter)  # By the peer's signing key.
    member_budgets: dict[bytes, WorkBudget] = field(default_factory=dict)  # By the same key.
    # A new connection costs nothing, so the large frames of all handshakes share one budget.
    handshake_budget: WorkBudget = field(default_factory=partial(WorkBudget, MAX_FRAME_DELAY_S))
    deferred: SliceQueue = field(default_factory=SliceQueue)


class _InboundConnection(PacedLink):
    """An accepted connection, which carries an attested session or the host's requests."""

    def __init__(
        self,
        network: Network,
        handler: LinkHandler,
        host_handlers: HostHandlers,
        state: _ListenerState,
    ) -> None:
        super().__init__(network, handler)
        self._host_handlers = host_handlers
        self._state = state
        self._pending_count = 0
        self._is_counted = False
        self._budget: WorkBudget | None = WorkBudget(MAX_FRAME_DELAY_S)

    def get_budget(self, kind: int, size: int) -> WorkBudget | None:
        if not self._is_established:
            if kind == HostKind.ENCRYPTED_REQUEST:  # Its handler paces those without a credential.
                return None
            if size > LARGE_BUFFER_BYTES and kind not in self._host_handlers:
                return self._state.handshake_budget
        return self._budget

    def get_queue(self, kind: int) -> SliceQueue | None:
        if self._is_established:
            is_deferred = self._state.defers_members() and self.peer.role == "member"
        else:
            is_deferred = kind not in self._host_handlers  # A handshake.
        return self._state.deferred if is_deferred else None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._state.unauthenticated.mark_active(self.transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._leave_pools()
        if self._is_counted:
            counts, key = self._state.link_counts, self.peer.signing_key
            counts[key] -= 1
            if not counts[key]:
                del counts[key]
        super().connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        super().data_received(data)
        if not self._is_established:
            self._limit_buffers()

    def complete_request(self, request: HostRequest, kind: HostKind, payload: bytes) -> None:
        self._pending_count -= 1
        self.send_frame(kind, request.request_id + payload)
        for replay in self._state.replays.pop(request.tag, ()):
            replay.send_error(ProtocolError("request_replayed", "The request was in progress"))

    def handle_tick(self) -> None:
        if self._pending_count:  # A host that waits for a slow response is not idle.
            self._ticks_since_receive = 0
            self._state.unauthenticated.mark_active(self.transport)
        if not self._is_established:
            self._limit_buffers()
        super().handle_tick()

    def handle_frame(self, kind: int, body: memoryview) -> None:
        if self._is_established:
            super().handle_frame(kind, body)
        elif kind in self._host_handlers:
            self._state.unauthenticated.mark_active(self.transport)
            self._handle_host_request(kind, body)
        else:
            super().handle_frame(kind, body)
            if self._is_established:
                self._admit_peer()

    def _admit_peer(self) -> None:
        self._leave_pools()
        self._state.link_counts[self.peer.signing_key] += 1
        self._is_counted = True
        if self.peer.role == "member":
            budgets, key = self._state.member_budgets, self.peer.signing_key
            self._budget = budgets.setdefault(key, WorkBudget(MAX_FRAME_DELAY_S))
        else:
            self._budget = None  # The peer is approved code.
        if self._state.link_counts[self.peer.signing_key] > MAX_LINKS_PER_PEER:
            raise ProtocolError("too_many_links", "The peer exceeds MAX_LINKS_PER_PEER")

    def _leave_pools(self) -> None:
        self._state.unauthenticated.discard(self.transport)
        self._state.large.discard(self.transport)

    def _limit_buffers(self) -> None:
        size = self._parser.incomplete_frame_bytes + self.queued_bytes
        if size > MAX_BUFFER_BYTES:
            self.close(ProtocolError("buffer_full", f"size={size} exceeds MAX_BUFFER_BYTES"))
        elif size > LARGE_BUFFER_BYTES:
            self._state.large.mark_active(self.transport)
        else:
            self._state.large.discard(self.transport)

    def _handle_host_request(self, kind: int, body: memoryview) -> None:
        if len(body) < REQUEST_ID.size:
            raise ProtocolError("malformed_message", "The request has no ID")
        request_id, payload = bytes(body[: REQUEST_ID.size]), bytes(body[REQUEST_ID.size :])
        request = HostRequest(self, request_id, kind, payload)
        self._pending_count += 1
        if kind == HostKind.ENCRYPTED_REQUEST:
            if (tag := get_request_tag(request.payload)) in self._state.replays:
                # An immediate refusal would overtake the answer.
                self._state.replays[tag].append(HostRequest(self, request_id, kind, b""))
                return
            request.tag, self._state.replays[tag] = tag, []
        try:
            if kind in _POLICY_KINDS and len(body) > MAX_UNPACED_POLICY_BYTES:
                self._state.policies.add_host_request(request)
            elif len(body) > MAX_REQUEST_BYTES:
                message = f"size={len(body)} exceeds MAX_REQUEST_BYTES={MAX_REQUEST_BYTES}"
                raise ProtocolError("message_too_large", message)
            else:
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
        evidence = await asyncio.to_thread(request_quote, self.keys.signing_key, claims)
        document = read_own_document(evidence)
        self.identity.evidence = evidence
        self.measurement = document.measurement
        self._attested_at_s = time.time()
        self._refresh_interval_s = (document.expires_at_s - document.issued_at_s) / 3

    def describe_self(self) -> VerifiedEnclave:
        """Return this boot as its peers see it. Its policy need not approve it yet."""
        document, claims = read_own_document(self.identity.evidence), self._claims
        return VerifiedEnclave(
            role=claims.role,
            slot=claims.slot,
            signing_key=claims.signing_key,
            measurement=document.measurement,
            root=document.root,
            issued_at_s=document.issued_at_s,
            expires_at_s=document.expires_at_s,
            evidence=self.identity.evidence,
        )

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
        get_silo_metrics: Callable[[], dict[str, dict[str, float]]] = dict,
        defers_members: Callable[[], bool] = bool,
    ) -> None:
        """Accept links from members and approved enclaves; `handler` must check `link.peer`.

        While `defers_members` returns True, members' frames get only a share of the event loop.
        """

        def send_status(request: HostRequest) -> None:
            status = get_status()
            status = msgspec.structs.replace(
                status,
                silo_metrics=get_silo_metrics() if request.payload else {},
                policy_version=self.chain.version,
                evidence=self.identity.evidence,
            )
            request.send_response(encode_message(status))

        def exchange_policies(request: HostRequest) -> None:
            request.send_response(answer_exchange(self.chain, request.payload))

        # The other half of the descriptors is for attested links and files.
        max_size = min(MAX_UNAUTHENTICATED_CONNECTIONS, get_descriptor_limit() // 2)
        policies = HostRequestPacer(lambda request: handlers[request.kind](request))
        state = _ListenerState(ConnectionPool(max_size), policies, defers_members)
        self._pool_ticker = start_supervised_task(state.unauthenticated.tick_forever)
        handlers: HostHandlers = {
            HostKind.STATUS: send_status,
            HostKind.EXCHANGE_POLICIES: exchange_policies,
            **(host_handlers or {}),
        }
        family, *_, endpoint = socket.getaddrinfo(*parse_address(self.config.listen_address))[0]
        listener = socket.create_server(endpoint, family=family, backlog=LISTEN_BACKLOG)
        create_protocol = partial(_InboundConnection, self.network, handler, handlers, state)
        self._acceptor = start_task(accept_forever(listener, create_protocol))


def run_enclave(role: EnclaveRole, serve: Callable[[Enclave], Awaitable[None]]) -> None:
    """Attest this process and run `serve`, which should return once `enclave.stop` is set."""

    async def boot_enclave(stop: asyncio.Event) -> None:
        enclave = Enclave(role, decode_message(read_launch_config(), EnclaveConfig), stop)
        await enclave.refresh_evidence()
        log_event("attested", role=role, slot=enclave.config.slot, measurement=enclave.measurement)
        refresher = start_supervised_task(enclave.refresh_evidence_forever)
        try:
            await serve(enclave)
        finally:
            refresher.cancel()
            enclave.network.close()

    gc.callbacks.append(HeapFreezer().handle_collection)
    run_service(boot_enclave)

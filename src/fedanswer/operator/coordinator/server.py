"""The coordinator's HTTP endpoints."""

import asyncio
import contextlib
import sys
import time
from collections.abc import Callable
from functools import partial
from typing import TypeVar

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CollectorRegistry, Gauge, ProcessCollector
from prometheus_client.aiohttp import make_aiohttp_handler

from fedanswer.common.acceptor import accept_connections
from fedanswer.common.config import parse_address
from fedanswer.common.errors import FedanswerError
from fedanswer.common.http_connection import PooledConnection
from fedanswer.common.logs import log_event
from fedanswer.common.protocol.connection_pool import ConnectionPool, get_descriptor_limit
from fedanswer.common.protocol.credentials import VetoRegistry
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.protocol.host import HostKind
from fedanswer.common.protocol.host_client import call_enclave
from fedanswer.common.protocol.policy import AttestedManifest, Policy, PolicyChain, SignedPolicy
from fedanswer.common.protocol.policy_exchange import MAX_POLICY_MESSAGE_BYTES
from fedanswer.common.protocol.proposals import Ballot, combine_approvals
from fedanswer.common.protocol.signatures import Signed
from fedanswer.common.tasks import start_supervised_task
from fedanswer.common.websocket_bridge import MAX_CHUNK_BYTES, bridge_stream
from fedanswer.common.work_pacer import WorkPacer
from fedanswer.operator.coordinator.bodies import BodyBuffers
from fedanswer.operator.coordinator.config import CoordinatorConfig
from fedanswer.operator.coordinator.monitor import Monitor
from fedanswer.operator.coordinator.proposals import ProposalRegistry
from fedanswer.operator.coordinator.relay import Relay
from fedanswer.operator.coordinator.upstreams import CONNECT_TIMEOUT_S, Upstreams

T = TypeVar("T")
Result = TypeVar("Result")

DRAIN_TIMEOUT_S = 3.0
KEY_CREATION_TIMEOUT_S = 240.0
MAX_HTTP_CONNECTIONS = 1024  # Beside the relays.
MAX_CONCURRENT_CALLS = 32  # Of each kind that a POST makes to the enclaves.
MAX_VETO_LIST_BYTES = 2**16
RESERVED_DESCRIPTORS = 128


def _respond_with_json(value: object, status: int = 200) -> web.Response:
    body = msgspec.json.encode(value)
    return web.Response(body=body, status=status, content_type="application/json")


class Coordinator:
    """Serves the directory and relays ciphertext. Clients and silos trust nothing that it says."""

    def __init__(self, config: CoordinatorConfig) -> None:
        self._config = config
        self._monitor = Monitor(config)
        self._upstreams = Upstreams(config.aggregator_addresses, config.spare_aggregator_count)
        self._relays: set[Relay] = set()
        self._vetoes = VetoRegistry()
        self._proposals = ProposalRegistry()
        self._tunnel_count = 0
        self._tunnel_writers: set[asyncio.StreamWriter] = set()  # To the enclaves.
        self._bodies = BodyBuffers()
        self._pacer = WorkPacer()
        self._exchange_slots = asyncio.Semaphore(MAX_CONCURRENT_CALLS)
        self._key_request_slots = asyncio.Semaphore(MAX_CONCURRENT_CALLS)
        # A tunnel has a second descriptor, for its connection to the enclave.
        capacity = (get_descriptor_limit() - RESERVED_DESCRIPTORS) // 2
        self._pool = ConnectionPool(min(config.max_connections + MAX_HTTP_CONNECTIONS, capacity))

    async def serve(self, stop: asyncio.Event) -> None:
        runner = web.AppRunner(self._create_application(), shutdown_timeout=0.5)
        await runner.setup()
        create_protocol = partial(PooledConnection, runner, self._pool)
        address, spare_count = self._config.listen_address, get_descriptor_limit() // 2
        async with accept_connections(address, create_protocol, spare_count):
            log_event("listening", address=address)
            loops = self._monitor.poll_forever, self._pool.tick_forever, self._upstreams.run_forever
            tasks = list(map(start_supervised_task, loops))
            await stop.wait()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(DRAIN_TIMEOUT_S):
                    await asyncio.gather(*(relay.drain() for relay in self._relays))
            for task in tasks:
                task.cancel()
        # `cleanup` stops reading at once, but would keep the tunnels open for another second.
        for writer in self._tunnel_writers:
            writer.transport.abort()
        await runner.cleanup()

    def _create_application(self) -> web.Application:
        registry = CollectorRegistry()
        registry.register(self._monitor)
        ProcessCollector(registry=registry)
        connections = Gauge("fedanswer_coordinator_connections", "Open relays", registry=registry)
        connections.set_function(lambda: len(self._relays))
        application = web.Application(middlewares=[self._handle_request])
        application.add_routes(
            [
                web.get("/healthz", self._get_health),
                web.get("/readyz", self._get_readiness),
                web.get("/metrics", make_aiohttp_handler(registry)),
                web.get("/v1/clock", self._get_clock),
                web.get("/v1/directory", self._get_directory),
                web.get("/v1/relay", self._open_relay),
                web.get("/v1/tunnel", self._open_tunnel),
                web.get("/v1/proposals", self._list_ballots),
                web.post("/v1/proposals", self._add_ballot),
                web.post("/v1/policies", self._apply_policies),
                web.post("/v1/storage-key", self._create_storage_key),
                web.post("/v1/vetoes", self._add_veto_list),
            ]
        )
        return application

    @web.middleware
    async def _handle_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        self._pool.mark_active(request.transport)
        try:
            return await handler(request)
        except ConnectionResetError:  # The peer has timed out. aiohttp would log a traceback.
            raise web.HTTPRequestTimeout() from None
        except (ValueError, RecursionError, FedanswerError) as error:
            if request.method != "POST":
                raise
            raise web.HTTPBadRequest(text=str(error)) from None

    async def _process_body(
        self, request: web.Request, body_type: type[T], process: Callable[[T], Result]
    ) -> Result:
        """Decode and process a body that can be as costly as a policy, in its turn."""
        async with self._bodies.read_body(request, MAX_POLICY_MESSAGE_BYTES) as body:
            return await self._pacer.run_job(
                lambda: process(msgspec.json.decode(body, type=body_type))
            )

    async def _get_health(self, request: web.Request) -> web.Response:
        return _respond_with_json({"state": "ready"})

    async def _get_readiness(self, request: web.Request) -> web.Response:
        aggregators = self._monitor.build_directory(sys.maxsize).aggregators
        count = sum(entry.state == "ready" for entry in aggregators)
        return _respond_with_json({"ready_aggregator_count": count}, 200 if count else 503)

    async def _get_clock(self, request: web.Request) -> web.Response:
        """The common reference of load generators on different machines."""
        return _respond_with_json(time.monotonic())

    async def _get_directory(self, request: web.Request) -> web.Response:
        try:
            policy_version = max(0, int(request.query.get("policy_version", "0")))
        except ValueError:
            raise web.HTTPBadRequest(text="policy_version is not an integer") from None
        has_evidence = request.query.get("evidence") != "0"
        return _respond_with_json(self._monitor.build_directory(policy_version, has_evidence))

    async def _open_relay(self, request: web.Request) -> web.StreamResponse:
        self._check_connection_count()
        websocket = web.WebSocketResponse(
            compress=False, max_msg_size=MAX_POLICY_MESSAGE_BYTES, timeout=1
        )
        await websocket.prepare(request)

        def record_request(kind: int) -> None:
            self._pool.mark_active(request.transport)
            self._monitor.request_counts[kind] += 1

        relay = Relay(
            websocket,
            self._upstreams,
            self._config.max_pending_requests,
            self._vetoes,
            record_request,
        )
        self._relays.add(relay)
        try:
            await relay.run()
        finally:
            self._relays.remove(relay)
        return websocket

    async def _open_tunnel(self, request: web.Request) -> web.StreamResponse:
        """Carry a silo's link. The enclave authenticates it, and closes it if it is idle."""
        endpoints = map(
            parse_address, self._config.aggregator_addresses + self._config.store_addresses
        )
        requested = request.query.get("host"), request.query.get("port")
        endpoint = next((each for each in endpoints if (each[0], str(each[1])) == requested), None)
        if endpoint is None:
            raise web.HTTPNotFound(text="host and port are not a configured address")
        self._check_connection_count()
        self._tunnel_count += 1
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                reader, writer = await asyncio.open_connection(*endpoint)
            with contextlib.closing(writer), contextlib.ExitStack() as stack:
                self._tunnel_writers.add(writer)
                stack.callback(self._tunnel_writers.remove, writer)
                websocket = web.WebSocketResponse(
                    compress=False, max_msg_size=2 * MAX_CHUNK_BYTES, timeout=1
                )
                await websocket.prepare(request)
                self._pool.discard(request.transport)
                await bridge_stream(websocket, reader, writer)
            return websocket
        except OSError:
            raise web.HTTPServiceUnavailable(text="The enclave is unreachable") from None
        finally:
            self._tunnel_count -= 1

    def _check_connection_count(self) -> None:
        if len(self._relays) + self._tunnel_count >= self._config.max_connections:
            raise web.HTTPServiceUnavailable(text="max_connections is reached")

    def _get_chain(self) -> PolicyChain:
        if self._monitor.chain is None:
            raise web.HTTPServiceUnavailable(text="No enclave has supplied the policy yet")
        return self._monitor.chain

    async def _list_ballots(self, request: web.Request) -> web.Response:
        return _respond_with_json(self._proposals.list_ballots(self._get_chain()))

    async def _add_ballot(self, request: web.Request) -> web.Response:
        chain = self._get_chain()

        def merge_ballot(ballot: Ballot) -> bool:
            """Return whether `ballot` has completed a policy."""
            if ballot.proposal.digest in chain.digests:
                return False
            ballot = self._proposals.merge_ballot(ballot, chain)
            if is_complete := len(ballot.approvals) >= chain.current.signature_threshold:
                chain.extend([combine_approvals(ballot.proposal, ballot.approvals)])
            return is_complete

        if await self._process_body(request, Ballot, merge_ballot):
            await self._monitor.spread_policies()
        return _respond_with_json(chain.version)

    async def _apply_policies(self, request: web.Request) -> web.Response:
        async with self._exchange_slots:
            chain = await self._monitor.load_chain()
        await self._process_body(request, list[SignedPolicy], chain.extend)
        async with self._exchange_slots:
            return _respond_with_json(await self._monitor.spread_policies())

    async def _add_veto_list(self, request: web.Request) -> web.Response:
        async with self._bodies.read_body(request, MAX_VETO_LIST_BYTES) as body:
            self._vetoes.add_list(msgspec.json.decode(body, type=Signed), self._get_chain().current)
        return _respond_with_json(None)

    async def _create_storage_key(self, request: web.Request) -> web.Response:
        draft = await self._process_body(request, Policy, encode_message)
        if self._key_request_slots.locked():
            raise web.HTTPServiceUnavailable(text="MAX_CONCURRENT_CALLS is reached")
        self._pool.discard(request.transport)  # KEY_CREATION_TIMEOUT_S applies instead.
        try:
            async with self._key_request_slots:
                return _respond_with_json(await self._request_manifest(draft))
        finally:
            self._pool.mark_active(request.transport)

    async def _request_manifest(self, draft: bytes) -> AttestedManifest:
        failures = []
        for address in self._monitor.list_aggregators():
            try:
                response = await call_enclave(
                    address, HostKind.CREATE_STORAGE_KEY, draft, KEY_CREATION_TIMEOUT_S
                )
                return decode_message(response, AttestedManifest)
            except FedanswerError as error:
                failures.append(error.message)
        raise web.HTTPServiceUnavailable(text="; ".join(dict.fromkeys(failures)))

"""The coordinator's HTTP endpoints."""

import asyncio
import contextlib
import time

import msgspec
from aiohttp import web
from prometheus_client import CollectorRegistry, Gauge, ProcessCollector
from prometheus_client.aiohttp import make_aiohttp_handler

from fedanswer.common.config import parse_address
from fedanswer.common.errors import FedanswerError
from fedanswer.common.logs import log_event
from fedanswer.common.protocol.encoding import decode_message
from fedanswer.common.protocol.framing import MAX_FRAME_BYTES
from fedanswer.common.protocol.host import HostKind
from fedanswer.common.protocol.host_client import call_enclave
from fedanswer.common.protocol.policy import AttestedManifest, SignedPolicy
from fedanswer.operator.coordinator.config import CoordinatorConfig
from fedanswer.operator.coordinator.monitor import Monitor
from fedanswer.operator.coordinator.relay import Relay

DRAIN_TIMEOUT_S = 3.0
KEY_CREATION_TIMEOUT_S = 240.0


def _respond_with_json(value: object, status: int = 200) -> web.Response:
    body = msgspec.json.encode(value)
    return web.Response(body=body, status=status, content_type="application/json")


class Coordinator:
    """Serves the directory and relays ciphertext. Clients and silos trust nothing that it says."""

    def __init__(self, config: CoordinatorConfig) -> None:
        self._config = config
        self._monitor = Monitor(config)
        self._relays: set[Relay] = set()

    async def serve(self, stop: asyncio.Event) -> None:
        runner = web.AppRunner(self._create_application(), access_log=None, shutdown_timeout=0.5)
        await runner.setup()
        await web.TCPSite(runner, *parse_address(self._config.listen_address), backlog=4096).start()
        log_event("listening", address=self._config.listen_address)
        poller = asyncio.create_task(self._monitor.poll_forever())
        await stop.wait()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(DRAIN_TIMEOUT_S):
                await asyncio.gather(*(relay.drain() for relay in self._relays))
        poller.cancel()
        await runner.cleanup()

    def _create_application(self) -> web.Application:
        registry = CollectorRegistry()
        registry.register(self._monitor)
        ProcessCollector(registry=registry)
        connections = Gauge("fedanswer_coordinator_connections", "Open relays", registry=registry)
        connections.set_function(lambda: len(self._relays))
        application = web.Application(client_max_size=MAX_FRAME_BYTES)
        application.add_routes(
            [
                web.get("/healthz", self._get_health),
                web.get("/readyz", self._get_readiness),
                web.get("/metrics", make_aiohttp_handler(registry)),
                web.get("/v1/aggregators", self._list_aggregators),
                web.get("/v1/clock", self._get_clock),
                web.get("/v1/directory", self._get_directory),
                web.get("/v1/relay", self._open_relay),
                web.post("/v1/policies", self._apply_policies),
                web.post("/v1/storage-key", self._create_storage_key),
            ]
        )
        return application

    async def _get_health(self, request: web.Request) -> web.Response:
        return _respond_with_json({"state": "ready"})

    async def _get_readiness(self, request: web.Request) -> web.Response:
        aggregators = self._monitor.build_directory(0).aggregators
        count = sum(entry.state == "ready" for entry in aggregators)
        return _respond_with_json({"ready_aggregator_count": count}, 200 if count else 503)

    async def _list_aggregators(self, request: web.Request) -> web.Response:
        return _respond_with_json(self._monitor.list_aggregators())

    async def _get_clock(self, request: web.Request) -> web.Response:
        """The common reference of load generators on different machines."""
        return _respond_with_json(time.monotonic())

    async def _get_directory(self, request: web.Request) -> web.Response:
        try:
            policy_version = max(0, int(request.query.get("policy_version", "0")))
        except ValueError:
            raise web.HTTPBadRequest(text="policy_version is not an integer") from None
        return _respond_with_json(self._monitor.build_directory(policy_version))

    async def _open_relay(self, request: web.Request) -> web.StreamResponse:
        address = request.query.get("aggregator", "")
        if address not in self._config.aggregator_addresses:
            raise web.HTTPNotFound(text="aggregator is not a configured address")
        if len(self._relays) >= self._config.max_connections:
            raise web.HTTPServiceUnavailable(text="max_connections is reached")
        websocket = web.WebSocketResponse(compress=False, max_msg_size=MAX_FRAME_BYTES, timeout=1)
        await websocket.prepare(request)
        relay = Relay(websocket, self._config.max_pending_requests)
        self._relays.add(relay)
        try:
            await relay.run(address)
        finally:
            self._relays.remove(relay)
        return websocket

    async def _apply_policies(self, request: web.Request) -> web.Response:
        try:
            signed_policies = msgspec.json.decode(await request.read(), type=list[SignedPolicy])
            return _respond_with_json(await self._monitor.apply_policies(signed_policies))
        except (ValueError, FedanswerError) as error:
            raise web.HTTPBadRequest(text=str(error)) from None

    async def _create_storage_key(self, request: web.Request) -> web.Response:
        failures = []
        for address in self._monitor.list_aggregators():
            try:
                response = await call_enclave(
                    address, HostKind.CREATE_STORAGE_KEY, timeout_s=KEY_CREATION_TIMEOUT_S
                )
                return _respond_with_json(decode_message(response, AttestedManifest))
            except FedanswerError as error:
                failures.append(error.message)
        raise web.HTTPServiceUnavailable(text="; ".join(failures))

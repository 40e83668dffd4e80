"""The gateway's HTTP server: routes, logs, metrics and shutdown."""

import asyncio
import logging
import ssl
import time
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager, closing
from functools import partial
from pathlib import Path

import prometheus_client
from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from fedanswer.common.acceptor import accept_connections
from fedanswer.common.config import read_config
from fedanswer.common.errors import UsageError
from fedanswer.common.http_connection import PooledConnection
from fedanswer.common.logs import log_event
from fedanswer.common.protocol.connection_pool import ConnectionPool, get_descriptor_limit
from fedanswer.common.protocol.credentials import Credential
from fedanswer.common.protocol.encoding import decode_message
from fedanswer.common.tasks import start_supervised_task
from fedanswer.member.client.asynchronous import AsyncClient
from fedanswer.member.client.profile import Profile
from fedanswer.member.gateway.api import Api
from fedanswer.member.gateway.config import GatewayConfig
from fedanswer.member.gateway.database import Database
from fedanswer.member.gateway.handshake import PooledHandshake
from fedanswer.member.gateway.openapi import build_openapi
from fedanswer.member.gateway.people import People
from fedanswer.member.gateway.responses import (
    SECURITY_HEADERS,
    create_error_response,
    create_json_response,
)
from fedanswer.member.gateway.sign_in import SignIn, create_sign_in
from fedanswer.member.gateway.webhook import Webhook

# An access token that lists many groups exceeds aiohttp's default of 8 KiB.
MAX_HEADER_BYTES = 2**15
MAX_CONNECTIONS = 32_768
RESERVED_DESCRIPTORS = 128
SHUTDOWN_TIMEOUT_S = 10
IDLE_TIMEOUT_S = 30  # Until the headers of a connection's next request are complete.

_CONSOLE_DIRECTORY = Path(__file__).with_name("console")
_CONTENT_TYPES = {
    ".css": "text/css",
    ".html": "text/html",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
}


async def serve_gateway(config: GatewayConfig, stop: asyncio.Event) -> None:
    """Serve until `stop` is set, and then finish the requests in progress."""
    # aiohttp logs the bytes of a malformed request, which may be a question.
    logging.getLogger("aiohttp.server").disabled = True
    async with AsyncClient.from_profile(config.profile) as client:
        if client.credential.investigator is not None or client.credential.role != "investigator":
            message = f"profile={config.profile} is not from `silo issue --any-investigator`"
            raise UsageError("invalid_config", message)
        profile, desk_profile = (
            read_config(config.profile, Profile),
            _read_desk_profile(config, client.member),
        )
        with closing(Database(config.data_directory, profile.private_seed)) as database:
            people = People(database)
            sign_in = create_sign_in(config, people)
            api = Api(client, database, people, sign_in, profile, desk_profile)
            loops = [api.watches.run_schedule, database.retry_writes_forever]
            if config.webhook:
                loops.append(
                    Webhook(config.webhook, config.origin, database, desk_profile).announce_forever
                )
            pool = ConnectionPool(
                min(MAX_CONNECTIONS, get_descriptor_limit() - RESERVED_DESCRIPTORS)
            )
            application = _create_application(api, sign_in, client.member, pool)
            runner = web.AppRunner(application, shutdown_timeout=SHUTDOWN_TIMEOUT_S)
            await runner.setup()
            tasks = list(map(start_supervised_task, loops))
            try:
                async with _start_listener(config, runner, pool):
                    log_event("gateway_started", url=config.origin, sign_in=sign_in.method)
                    await stop.wait()
            finally:
                for task in tasks:
                    task.cancel()
                await runner.cleanup()
                await api.screenings.close()
    log_event("gateway_stopped")


def _read_desk_profile(config: GatewayConfig, member: str) -> Profile | None:
    if not config.desk_profile:
        return None
    profile = read_config(config.desk_profile, Profile)
    credential = decode_message(profile.credential.body, Credential)
    if (credential.member, credential.role, credential.investigator) != (member, "desk", None):
        message = (
            f"{config.desk_profile} is not from `silo issue --desk --any-investigator` of {member=}"
        )
        raise UsageError("invalid_config", message)
    return profile


def _start_listener(
    config: GatewayConfig, runner: web.AppRunner, pool: ConnectionPool
) -> AbstractAsyncContextManager[None]:
    options = {"max_field_size": MAX_HEADER_BYTES, "keepalive_timeout": IDLE_TIMEOUT_S}
    create_protocol: Callable[[], asyncio.Protocol]
    create_protocol = partial(PooledConnection, runner, pool, **options)
    if context := _load_tls_context(config):
        create_protocol = partial(PooledHandshake, create_protocol, pool, context)
    return accept_connections(config.listen_address, create_protocol, RESERVED_DESCRIPTORS)


def _load_tls_context(config: GatewayConfig) -> ssl.SSLContext | None:
    if config.tls_certificate_file is None:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(config.tls_certificate_file, config.tls_key_file)
    except OSError as error:
        message = f"Cannot load {config.tls_certificate_file} and {config.tls_key_file}: {error}"
        raise UsageError("invalid_config", message) from None
    return context


def _create_application(
    api: Api, sign_in: SignIn, member: str, pool: ConnectionPool
) -> web.Application:
    registry = prometheus_client.CollectorRegistry()

    async def get_metrics(request: web.Request) -> web.Response:
        headers = {"Content-Type": prometheus_client.CONTENT_TYPE_LATEST}
        return web.Response(body=prometheus_client.generate_latest(registry), headers=headers)

    documents = {
        "/health": {"state": "ready"},
        "/auth/method": {"method": sign_in.method, "member": member},
        "/openapi.json": build_openapi(api.operations),
    }
    files = {"/": _CONSOLE_DIRECTORY / "index.html"} | {
        f"/console/{path.relative_to(_CONSOLE_DIRECTORY)}": path
        for path in _CONSOLE_DIRECTORY.rglob("*")
        if path.suffix in _CONTENT_TYPES
    }
    application = web.Application(middlewares=[_create_middleware(registry, pool)])
    application.add_routes(
        [
            *api.get_routes(pool),
            *sign_in.get_routes(),
            *(web.get(route, _create_json_handler(value)) for route, value in documents.items()),
            *(web.get(route, _create_file_handler(path)) for route, path in files.items()),
            web.get("/metrics", get_metrics),
        ]
    )
    return application


def _create_json_handler(value: object) -> Handler:
    async def get_document(request: web.Request) -> web.Response:
        return create_json_response(value)

    return get_document


def _create_file_handler(path: Path) -> Handler:
    content = path.read_bytes()

    async def get_file(request: web.Request) -> web.Response:
        return web.Response(body=content, content_type=_CONTENT_TYPES[path.suffix], charset="utf-8")

    return get_file


def _create_middleware(
    registry: prometheus_client.CollectorRegistry, pool: ConnectionPool
) -> Middleware:
    durations = prometheus_client.Histogram(
        "fedanswer_gateway_request_duration_seconds",
        "Time from a request's headers to its response.",
        ["route", "status"],
        buckets=(0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 3, 10),
        registry=registry,
    )

    @web.middleware
    async def handle_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        started_at_s = time.monotonic()
        pool.mark_active(request.transport)
        try:
            response = await handler(request)
        except Exception as exception:
            response = create_error_response(exception)
        pool.mark_active(request.transport)
        response.headers.update(SECURITY_HEADERS)
        # Record the route's template: the actual URL holds an answer ID or an authorization code.
        matched = request.match_info.route
        route = f"{matched.method} {matched.resource.canonical}" if matched.resource else "other"
        duration_s = time.monotonic() - started_at_s
        durations.labels(route, response.status).observe(duration_s)
        if request.path.startswith(("/api/", "/auth/")):
            duration_ms = round(duration_s * 1000)
            log_event("request", route=route, status=response.status, duration_ms=duration_ms)
        return response

    return handle_request

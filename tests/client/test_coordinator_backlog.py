"""A coordinator or a gateway whose event loop is slow must still empty its listener's backlog."""

import asyncio
import gc
import select
import socket
from contextlib import ExitStack, asynccontextmanager, suppress
from unittest.mock import Mock

import psutil
import pytest
import uvloop
from aiohttp import web

from fedanswer.cluster.ports import reserve_addresses
from fedanswer.common.config import parse_address
from fedanswer.common.protocol.connection_pool import ConnectionPool
from fedanswer.member.gateway import server as gateway_server
from fedanswer.operator.coordinator import server as coordinator_server
from fedanswer.operator.coordinator.config import CoordinatorConfig
from fedanswer.operator.coordinator.server import Coordinator

HEALTH_REQUEST = b"GET /healthz HTTP/1.1\r\nHost: coordinator\r\n\r\n"
RELAY_REQUEST = (
    b"GET /v1/relay HTTP/1.1\r\nHost: coordinator\r\nConnection: upgrade\r\nUpgrade: websocket\r\n"
    b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
)


@asynccontextmanager
async def run_coordinator():
    """Yield the coordinator's endpoint."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        endpoint = listener.getsockname()
    config = CoordinatorConfig(
        listen_address=f"127.0.0.1:{endpoint[1]}", aggregator_addresses=[], store_addresses=[]
    )
    serving = asyncio.create_task(Coordinator(config).serve(stop := asyncio.Event()))
    while not serving.done():
        with suppress(ConnectionRefusedError), socket.create_connection(endpoint):
            break
        await asyncio.sleep(0.01)
    try:
        yield endpoint
    finally:
        stop.set()
        await serving


@asynccontextmanager
async def run_gateway_listener():
    """Yield the endpoint of a gateway without routes."""
    with reserve_addresses(1) as [address]:
        await (runner := web.AppRunner(web.Application())).setup()
        config = Mock(listen_address=address, tls_certificate_file=None)
        async with gateway_server._start_listener(config, runner, ConnectionPool(1000)):
            yield parse_address(address)
        await runner.cleanup()


async def count_iterations_until_readable(connections):
    poller, iteration_count = select.poll(), 0
    for connection in connections:
        poller.register(connection, select.POLLIN)
    while len(poller.poll(10)) < len(connections):
        iteration_count += 1
        await asyncio.sleep(0)
    return iteration_count


def test_burst_leaves_descriptors_under_a_low_limit(monkeypatch):
    async def measure_descriptor_count():
        async with run_coordinator() as endpoint:
            with ExitStack() as stack:
                for _ in range(500):
                    stack.enter_context(socket.create_connection(endpoint))
                counts = []
                for _ in range(100):
                    counts.append(psutil.Process().num_fds())
                    await asyncio.sleep(0)
                return max(counts) - counts[0]

    monkeypatch.setattr(coordinator_server, "get_descriptor_limit", lambda: 256)
    assert 64 <= uvloop.run(measure_descriptor_count()) <= 256 - 128


@pytest.mark.parametrize("run_server", [run_coordinator, run_gateway_listener])
def test_backlog_needs_fewer_iterations_than_connections(run_server):
    async def count_iterations():
        async with run_server() as endpoint:
            with ExitStack() as stack:
                connections = [
                    stack.enter_context(socket.create_connection(endpoint)) for _ in range(120)
                ]
                for connection in connections:
                    connection.sendall(HEALTH_REQUEST)
                return await count_iterations_until_readable(connections)

    assert uvloop.run(count_iterations()) < 120


def test_abandoned_handshake_logs_nothing(monkeypatch, caplog):
    open_relay, handled = Coordinator._open_relay, asyncio.Event()

    async def open_closed_relay(coordinator, request):
        request.transport.close()
        handled.set()
        return await open_relay(coordinator, request)

    async def abandon_handshake():
        async with run_coordinator() as endpoint:
            with socket.create_connection(endpoint) as connection:
                connection.sendall(RELAY_REQUEST)
                await handled.wait()

    monkeypatch.setattr(Coordinator, "_open_relay", open_closed_relay)
    gc.collect()  # asyncio logs other tests' abandoned tasks when they are collected.
    caplog.clear()
    uvloop.run(abandon_handshake())
    assert caplog.records == []

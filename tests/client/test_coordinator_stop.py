"""aiohttp's shutdown reads no more from any connection, so no tunnel may be open by then."""

import asyncio
import socket

import aiohttp
from aiohttp import web

from fedanswer.operator.coordinator.config import CoordinatorConfig
from fedanswer.operator.coordinator.server import Coordinator


async def connect_websocket(session, url):
    while True:
        try:
            return await session.ws_connect(url)
        except aiohttp.ClientConnectorError:
            await asyncio.sleep(0.01)


async def test_stop_closes_tunnels_before_the_http_server_shuts_down(monkeypatch):
    async def echo_bytes(reader, writer):
        while chunk := await reader.read(1024):
            writer.write(chunk)
        writer.close()

    async def record_message_and_clean_up(runner):
        message_types.append(await asyncio.wait_for(receive_message_type(), 60))
        await clean_up(runner)

    async def receive_message_type():
        await websocket.send_bytes(b"after the stop")
        return (await websocket.receive()).type

    message_types, clean_up, stop = [], web.AppRunner.cleanup, asyncio.Event()
    monkeypatch.setattr(web.AppRunner, "cleanup", record_message_and_clean_up)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    enclave = await asyncio.start_server(echo_bytes, "127.0.0.1", 0)
    port = enclave.sockets[0].getsockname()[1]
    config = CoordinatorConfig(
        listen_address=address, aggregator_addresses=[], store_addresses=[f"127.0.0.1:{port}"]
    )
    serving = asyncio.create_task(Coordinator(config).serve(stop))
    async with asyncio.timeout(120), aiohttp.ClientSession() as session:
        url = f"http://{address}/v1/tunnel?host=127.0.0.1&port={port}"
        websocket = await connect_websocket(session, url)
        assert await receive_message_type() == aiohttp.WSMsgType.BINARY
        stop.set()
        await serving
    enclave.close()
    assert message_types == [aiohttp.WSMsgType.CLOSE]

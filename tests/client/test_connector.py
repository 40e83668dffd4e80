import asyncio
import ssl
from contextlib import closing
from unittest import mock

import aiohttp
import pytest

from fedanswer.common.errors import FedanswerError
from fedanswer.member.client.connector import create_session
from fedanswer.member.client.directory import CoordinatorApi
from fedanswer.member.silo.links.tunnels import WebSocketTunnels


async def start_http_server(response, requests):
    async def send_response(reader, writer):
        with closing(writer):
            requests.append(await reader.readuntil(b"\r\n\r\n"))
            writer.write(response.encode())

    server = await asyncio.start_server(send_response, "127.0.0.1", 0)
    return server, f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"


@pytest.mark.parametrize("status", [301, 302, 303, 307, 308])
async def test_no_connection_follows_a_coordinators_redirect(status):
    requests, redirected_requests = [], []
    target, target_url = await start_http_server("HTTP/1.1 404 No\r\n\r\n", redirected_requests)
    response = f"HTTP/1.1 {status} Moved\r\nLocation: {target_url}\r\nContent-Length: 0\r\n\r\n"
    coordinator, url = await start_http_server(response, requests)
    async with target, coordinator, create_session(None) as session:
        with pytest.raises(aiohttp.ClientError):
            await session.ws_connect(url)
        with pytest.raises(ConnectionError):
            await WebSocketTunnels([url], None).open_tunnel("enclave", 1)
        with pytest.raises(FedanswerError):
            await asyncio.to_thread(CoordinatorApi([url]).fetch_directory)
    assert (len(requests), redirected_requests) == (3, [])


async def test_redials_through_a_proxy_load_certificates_once(monkeypatch):
    load_certificates = mock.Mock()
    monkeypatch.setattr(ssl.SSLContext, "load_default_certs", load_certificates)
    monkeypatch.setenv("SSL_CERT_FILE", __file__)  # No other test has this context.
    requests, url = [], "https://unused.invalid"
    proxy, proxy_url = await start_http_server("HTTP/1.1 200 OK\r\n\r\n", requests)
    async with proxy:
        for _ in range(3):
            with pytest.raises(ConnectionError):
                await WebSocketTunnels([url], proxy_url).open_tunnel("enclave", 1)
            with pytest.raises(FedanswerError):
                await asyncio.to_thread(CoordinatorApi([url], proxy_url).fetch_directory)
    assert len(requests) >= 6
    assert load_certificates.call_count == 1

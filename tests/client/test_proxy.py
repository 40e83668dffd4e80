import asyncio
from base64 import b64encode
from contextlib import closing, suppress

import pytest

from fedanswer.common.errors import FedanswerError
from fedanswer.member.client import proxy
from fedanswer.member.client.directory import CoordinatorApi


async def test_rejected_password_is_sent_once_by_all_connections(monkeypatch):
    monkeypatch.setattr(proxy, "PROBE_INTERVAL_S", 60)
    requests = []

    async def reject_login(reader, writer):
        with closing(writer):
            requests.append(await reader.readuntil(b"\r\n\r\n"))
            writer.write(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")

    async with await asyncio.start_server(reject_login, "127.0.0.1", 0) as server:
        url = f"http://silo:wrong@127.0.0.1:{server.sockets[0].getsockname()[1]}"
        results = await asyncio.gather(
            asyncio.to_thread(CoordinatorApi(["http://unused.invalid"], url).fetch_directory),
            *(proxy.open_proxy_tunnel(url, "unused.invalid", port) for port in range(1, 20)),
            return_exceptions=True,
        )
    assert len(requests) == 1
    assert all(isinstance(each, ConnectionError | FedanswerError) for each in results)
    assert all("407" in str(each) for each in results)


def test_login_is_retried_rarely_and_recovers():
    backoff, attempt_times_s = proxy.ProxyBackoff(), []
    for now_s in range(3600):
        with suppress(ConnectionError):
            if backoff.reserve_attempt("a", now_s):
                attempt_times_s.append(now_s)
                backoff.record_response("a", 407, "", now_s)
    assert attempt_times_s == [0, 15, 45, 105, 225, 465, 945, 1845, 2745]
    assert backoff.reserve_attempt("a", 3645)
    backoff.record_response("a", 200, "", 3645)
    assert backoff.reserve_attempt("b", 3645)


def test_forbidden_target_does_not_block_others():
    backoff = proxy.ProxyBackoff()
    backoff.record_response("a", 403, "", 0)
    assert backoff.reserve_attempt("b", 0)
    with pytest.raises(ConnectionError):
        backoff.reserve_attempt("a", 5)


@pytest.mark.parametrize("is_blocking", [False, True])
@pytest.mark.parametrize("split_index", [5, 17, 25, 30, 40])
async def test_tunnel_starts_after_the_whole_response_header(is_blocking, split_index):
    content = b"HTTP/1.1 200 OK\r\nVia: squid\r\n\r\nevidence"
    requests = []

    async def accept_tunnel(reader, writer):
        with closing(writer):
            requests.append(await reader.readuntil(b"\r\n\r\n"))
            writer.write(content[:split_index])
            await asyncio.sleep(0.05)
            writer.write(content[split_index:])

    async with await asyncio.start_server(accept_tunnel, "127.0.0.1", 0) as server:
        url = f"http://silo:p%40ss@127.0.0.1:{server.sockets[0].getsockname()[1]}"
        tunnel = await (
            asyncio.to_thread(proxy.open_blocking_tunnel, url, "::1", 7, 30)
            if is_blocking
            else proxy.open_proxy_tunnel(url, "::1", 7)
        )
        reader, writer = await asyncio.open_connection(sock=tunnel)
        with closing(writer):
            assert await reader.read() == b"evidence"
    assert requests[0].startswith(b"CONNECT [::1]:7 HTTP/1.1\r\n")
    assert b"Proxy-Authorization: Basic " + b64encode(b"silo:p@ss") in requests[0]


@pytest.mark.parametrize(
    "response", [b"", b"HTTP/1.1 200 OK\r\n", b"SSH-2.0\n\n", b"x" * 2**17], ids=len
)
async def test_incomplete_response_is_a_connection_error(response):
    async def send_response(reader, writer):
        with closing(writer):
            await reader.readuntil(b"\r\n\r\n")
            writer.write(response)

    async with await asyncio.start_server(send_response, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        with pytest.raises(ConnectionError, match="no complete HTTP response"):
            await proxy.open_proxy_tunnel(url, "unused.invalid", 7)

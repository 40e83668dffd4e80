import asyncio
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

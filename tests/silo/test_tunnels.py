"""A silo leaves a coordinator that has fallen silent, unless the silence is its own."""

import time
from unittest import mock

import pytest

from fedanswer.member.silo.links.tunnels import MAX_SILENCE_S, PROBE_INTERVAL_S, WebSocketTunnels

URLS = ["http://127.0.0.1:1", "http://127.0.0.1:2"]


@pytest.mark.parametrize(
    ("interval_s", "expected_silent"), [(PROBE_INTERVAL_S, {URLS[1]}), (2 * MAX_SILENCE_S, set())]
)
def test_tunnels_close_if_only_another_coordinator_answers(
    monkeypatch, interval_s, expected_silent
):
    monkeypatch.setattr(time, "monotonic", clock := mock.Mock(return_value=0.0))
    tunnels, bridges = WebSocketTunnels(URLS, None), {url: mock.Mock() for url in URLS}
    for url, bridge in bridges.items():
        tunnels._bridges[url].add(bridge)
    for _ in range(5):
        clock.return_value += interval_s
        tunnels._record_response(URLS[0], clock.return_value)
    assert {url for url in URLS if bridges[url].cancel.called} == expected_silent
    assert tunnels._silent_urls == expected_silent
    tunnels._record_response(URLS[1], clock.return_value)
    assert tunnels._silent_urls == set()


@pytest.mark.parametrize("pause_s", [0.2, 0.65, 0.85, 5])
def test_own_pause_closes_no_tunnel(monkeypatch, pause_s):
    """The silo pauses before it reads the second answer of a round, and then gets it last."""
    monkeypatch.setattr(time, "monotonic", clock := mock.Mock(return_value=0.0))
    tunnels = WebSocketTunnels(URLS, None)
    for delay_s in (PROBE_INTERVAL_S, pause_s):
        clock.return_value += delay_s
        tunnels._record_response(URLS[0], clock.return_value)
        assert tunnels._silent_urls == set()


async def test_attempt_passes_over_a_coordinator_that_refuses_connections(monkeypatch):
    async def open_bridge(url, host, port):
        if url == URLS[0]:
            raise ConnectionError
        return url

    monkeypatch.setattr("aiohttp.ClientSession", None)
    tunnels = WebSocketTunnels(URLS, None)
    tunnels._prober, tunnels._open_bridge = mock.Mock(), open_bridge
    assert {await tunnels.open_tunnel("enclave", 1) for _ in range(30)} == {URLS[1]}

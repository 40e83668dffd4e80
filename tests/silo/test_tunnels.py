"""A silo leaves a coordinator that has fallen silent, unless the silence is its own."""

import time
from unittest import mock

import pytest

from fedanswer.member.silo.tunnels import MAX_SILENCE_S, PROBE_INTERVAL_S, WebSocketTunnels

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

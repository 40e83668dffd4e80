import random
from collections import Counter

import pytest
from msgspec.structs import replace

from fedanswer.member.client import routing_table
from fedanswer.member.client.route import SUSPECT_TICKS, Route
from fedanswer.member.client.routing_table import SLOW_START_S, RoutingTable

SAMPLE_COUNT = 2000


def sample_shares(table, now_s):
    table.handle_tick(now_s)
    counts = Counter(table.choose_route((), now_s).aggregator for _ in range(SAMPLE_COUNT))
    return [counts[route.aggregator] / SAMPLE_COUNT for route in table.routes]


@pytest.fixture
def table(monkeypatch):
    monkeypatch.setattr(routing_table, "random", random.Random(0))
    table = RoutingTable()
    table.routes = [Route(None, None, "coordinator", name) for name in "abc"]
    return table


def test_light_load_stays_concentrated_after_an_aggregator_fails(table):
    assert sample_shares(table, 100) == [1, 0, 0]
    table.routes[0]._silent_ticks = SUSPECT_TICKS
    assert sample_shares(table, 200) == [0, 1, 0]


def test_heavy_load_is_spread_after_an_aggregator_fails_or_returns(table):
    table.handle_tick(0)
    table.routes[0].health = replace(table.routes[0].health, traffic_share=0.6)
    assert sample_shares(table, 100) == pytest.approx([0.6, 0.4, 0], abs=0.05)

    table.routes[0]._silent_ticks = SUSPECT_TICKS
    assert sample_shares(table, 200) == pytest.approx([0, 0.5, 0.5], abs=0.05)
    assert sample_shares(table, 200 + SLOW_START_S / 2) == pytest.approx([0, 0.75, 0.25], abs=0.05)
    assert sample_shares(table, 200 + SLOW_START_S) == [0, 1, 0]

    table.routes[0]._silent_ticks = 0
    assert sample_shares(table, 300) == pytest.approx([0.2, 0.4, 0.4], abs=0.05)
    assert sample_shares(table, 300 + SLOW_START_S) == pytest.approx([0.6, 0.4, 0], abs=0.05)


def test_queries_are_concentrated_gradually_after_a_surge(table):
    first, health = table.routes[0], table.routes[0].health
    first.health = replace(health, concentrates_load=False)
    assert sample_shares(table, 100) == pytest.approx([1 / 3] * 3, abs=0.05)
    first.health = health
    assert sample_shares(table, 100 + SLOW_START_S / 2)[0] == pytest.approx(2 / 3, abs=0.05)
    assert sample_shares(table, 100 + SLOW_START_S) == [1, 0, 0]

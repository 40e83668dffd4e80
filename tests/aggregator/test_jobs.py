"""Processes that are only roots or only leaves."""

import time
from unittest import mock

import pytest

from fedanswer.enclave.aggregator import routes
from fedanswer.enclave.aggregator.jobs import assign_jobs
from fedanswer.enclave.aggregator.leaf_status import JOIN_PAUSE_S
from fedanswer.enclave.aggregator.peer_messages import PeerKind
from tests.aggregator.harness import Harness, Node, create_query, list_outcomes
from tests.aggregator.test_leaves import FAILOVER_TICKS, list_served_silos

SILOS = range(24)


@pytest.mark.parametrize(
    ("member_count", "expected"),
    [
        (256, ["both"] * 5),
        (257, ["both"]),
        (257, ["leaf", "root"]),
        (2700, ["leaf"] * 2 + ["root"] * 3),
    ],
)
def test_each_replica_of_a_large_roster_divides_its_aggregators(member_count, expected):
    config = mock.Mock(
        aggregator_count=len(expected), aggregator_addresses=[""] * 3 * len(expected)
    )
    for config.aggregator_index, name in enumerate(expected):
        root_count = 3 * (len(expected) - expected.count("leaf"))
        assert assign_jobs(config, member_count) == (name != "leaf", name != "root", root_count)


@pytest.fixture
async def harness(monkeypatch):
    """Three roots, and then three leaves."""
    monkeypatch.setattr(routes, "MIN_SILOS_PER_LEAF", 8)
    harness = Harness(len(SILOS), ["code"] * 6)
    for node in harness.nodes[:3]:
        node.leaf.set_withdrawn(True)
    harness.run_ticks()
    return harness


async def test_roots_agree_on_the_leaves_and_send_each_other_nothing(harness):
    between_roots = harness.peer_links[harness.nodes[0], harness.nodes[1]].sent
    batches = [node.root.send_batch([create_query()], False) for node in harness.nodes[:3]]
    harness.run_ticks(FAILOVER_TICKS)
    harness.send_replies(batches[0], *SILOS)
    served = [list_served_silos(harness, batches[0], node) for node in harness.nodes]
    assert list(map(bool, served)) == [False] * 3 + [True] * 3
    assert [set(list_outcomes(each)) for each in batches] == [{"CONTRIBUTED"}] * 3
    assert [kind for kind, _ in between_roots] == [PeerKind.ROOT_HELLO]


async def test_root_serves_only_the_silo_that_no_leaf_reaches(harness):
    for node in harness.nodes[3:]:
        node.silo_links[5].close()
    harness.nodes[3].is_paused = True
    batch = harness.send_batch()
    harness.run_ticks(FAILOVER_TICKS)
    harness.send_replies(batch, *SILOS)
    assert list_served_silos(harness, batch, harness.nodes[0]) == [5]
    assert set(list_outcomes(batch)) == {"CONTRIBUTED"}


async def test_new_leaf_is_used_once_silos_have_stopped_connecting_to_it(harness, monkeypatch):
    now_s = time.monotonic()
    monkeypatch.setattr(time, "monotonic", lambda: now_s)
    monkeypatch.setattr(routes, "MIN_SILOS_PER_LEAF", 1)
    harness.nodes.append(node := Node(harness.chain, 6, "code"))
    harness.connect_nodes(harness.nodes[0], node)
    for name in harness.chain.current.member_names[:-1]:
        node.silo_links.append(harness.open_link(name, node=node))
        now_s += JOIN_PAUSE_S / 2
        harness.run_ticks(2)
        harness.send_batch()
    assert not any(link.list_batches() for link in node.silo_links)
    now_s += JOIN_PAUSE_S
    harness.run_ticks(2)
    harness.send_batch()
    assert any(link.list_batches() for link in node.silo_links)


async def test_leaf_that_pauses_after_it_withdrew_is_replaced(harness):
    batch, node = harness.send_batch(), harness.nodes[3]
    node.leaf.set_withdrawn(True)
    node.is_paused = True
    harness.run_ticks(FAILOVER_TICKS)
    harness.send_replies(batch, *SILOS)
    assert set(list_outcomes(batch)) == {"CONTRIBUTED"}

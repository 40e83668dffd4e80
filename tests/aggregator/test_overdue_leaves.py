"""A large roster's leaf that answers its pings, but through which silos do not respond."""

import time

import pytest

from fedanswer.common.protocol.fanout import FanoutKind
from fedanswer.enclave.aggregator import routes
from fedanswer.enclave.aggregator.overdue_leaves import OVERDUE_S
from tests.aggregator.harness import Harness, list_outcomes
from tests.aggregator.test_leaves import list_leaves
from tests.aggregator.test_starvation import advance_clock, run_reviews

__all__ = ["advance_clock"]

SILO_COUNT = routes.MANY_LEAVES * routes.MIN_SILOS_PER_LEAF
SILOS = set(range(SILO_COUNT))


@pytest.fixture
async def harness(advance_clock):
    return Harness(SILO_COUNT, ["code"] * routes.MANY_LEAVES)


def list_silos(node):
    return [silo for silo in SILOS if node.silo_links[silo].list_batches()]


@pytest.mark.parametrize("has_slow_leaf", [False, True])
@pytest.mark.parametrize("step", [1, 2])
async def test_second_answer_has_the_silos_of_a_leaf_that_does_not_deliver(
    harness, advance_clock, has_slow_leaf, step
):
    """One slow leaf, such as a restarted one, is all that so few leaves' votes may exclude."""
    if has_slow_leaf:
        harness.nodes[2].leaf._status._slow_until_s = time.monotonic() + 100
        harness.run_ticks(2)
        assert len(harness.root.router.avoided) == 1
    batch, leaf = harness.send_batch(timeout_s=2.5), harness.nodes[1]
    stuck = list_silos(leaf)[::step]
    harness.send_replies(batch, *SILOS.difference(stuck))
    run_reviews(harness, advance_clock, OVERDUE_S + 0.1)
    leaf.is_paused = True
    harness.send_replies(batch, *stuck)
    assert set(list_outcomes(batch)) == {"CONTRIBUTED"}
    leaf.is_paused = False
    for duration_s, is_used in [(routes.AVOIDANCE_S - 1, False), (2, True)]:
        run_reviews(harness, advance_clock, duration_s)
        later = harness.send_batch()
        assert any(link.node is leaf for link, _ in harness.list_deliveries(later, stuck[0])) is (
            is_used
        )
        harness.send_replies(later, *SILOS)


@pytest.mark.parametrize("step", [1, 2, 4, 50])
async def test_silence_that_all_leaves_share_resends_nothing(harness, advance_clock, step):
    batch = harness.send_batch()
    silent = {silo for node in harness.nodes for silo in list_silos(node)[::step]}
    harness.send_replies(batch, *SILOS - silent)
    run_reviews(harness, advance_clock, 2 * OVERDUE_S)
    assert (harness.root.resend_count, harness.root.router.avoided) == (0, set())


async def test_silos_that_have_acknowledged_do_not_count_against_their_leaf(harness, advance_clock):
    batch = harness.send_batch()
    searching = list_silos(harness.nodes[1])
    for silo in searching:
        harness.send_response(batch, silo, FanoutKind.ACKNOWLEDGMENT)
    harness.send_replies(batch, *SILOS.difference(searching))
    run_reviews(harness, advance_clock, 2 * OVERDUE_S)
    assert harness.root.resend_count == 0


async def test_overdue_leaves_move_at_most_an_eighth_of_the_load(harness, advance_clock):
    batch = harness.send_batch()
    stuck = [list_silos(node) for node in harness.nodes[1:5]]
    harness.send_replies(batch, *SILOS.difference(*stuck))
    run_reviews(harness, advance_clock, 2 * OVERDUE_S)
    assert sorted(len(list_leaves(harness, batch, silos[0])) for silos in stuck) == [1, 1, 1, 2]

"""A large roster's leaf that answers its pings, but through which silos do not respond."""

import time

import pytest

from fedanswer.common.protocol.fanout import FanoutKind
from fedanswer.enclave.aggregator import routes
from fedanswer.enclave.aggregator.overdue_leaves import OVERDUE_S
from fedanswer.enclave.aggregator.roster import MAX_SMALL_ROSTER
from tests.aggregator.harness import Harness, create_query, list_outcomes
from tests.aggregator.test_leaves import list_leaves
from tests.aggregator.test_starvation import advance_clock, run_reviews

__all__ = ["advance_clock"]

SILO_COUNT = routes.MANY_LEAVES * routes.MIN_SILOS_PER_LEAF
SILOS = set(range(SILO_COUNT))


@pytest.fixture
async def harness(advance_clock):
    return Harness(SILO_COUNT, ["code"] * routes.MANY_LEAVES)


def list_silos(node, silos=SILOS):
    return [silo for silo in silos if node.silo_links[silo].list_batches()]


@pytest.mark.parametrize("step", [1, 2])
async def test_second_answer_has_the_silos_of_a_leaf_that_does_not_deliver(
    harness, advance_clock, step
):
    batch, leaf = harness.send_batch(timeout_s=2.5), harness.nodes[1]
    stuck = list_silos(leaf)[::step]
    harness.send_replies(batch, *SILOS.difference(stuck))
    run_reviews(harness, advance_clock, OVERDUE_S + 0.1)
    leaf.is_paused = True
    harness.send_replies(batch, *stuck)
    assert set(list_outcomes(batch)) == {"CONTRIBUTED"}


@pytest.mark.parametrize("leaf_count", [2, 3, 9, routes.MANY_LEAVES])
async def test_smallest_large_roster_replaces_an_overdue_leaf(advance_clock, leaf_count):
    silos = set(range(MAX_SMALL_ROSTER + 1))
    harness = Harness(len(silos), ["code"] * leaf_count)
    batch = harness.send_batch(timeout_s=2.5)
    leaf = max(harness.nodes[1:], key=lambda node: len(list_silos(node, silos)))
    stuck = list_silos(leaf, silos)
    harness.send_replies(batch, *silos.difference(stuck))
    run_reviews(harness, advance_clock, OVERDUE_S + 0.1)
    leaf.is_paused = True
    harness.send_replies(batch, *stuck)
    assert set(list_outcomes(batch)) == {"CONTRIBUTED"}


@pytest.mark.parametrize("fault", ["overdue", "timeout"])
@pytest.mark.parametrize(("slow_index", "failed_index"), [(1, 2), (2, 1)])
async def test_leaf_that_fails_is_avoided_instead_of_one_that_is_only_slow(
    harness, advance_clock, fault, slow_index, failed_index
):
    """One of MANY_LEAVES is avoided at most, and a restarted one is slow for up to MAX_JOIN_S."""

    def list_avoided_keys():
        return [[leaf.peer.signing_key for leaf in each.root.router.avoided] for each in roots]

    slow, failed, roots = harness.nodes[slow_index], harness.nodes[failed_index], harness.nodes[3:]
    slow.leaf._status._joined_at_s = time.monotonic() + 100
    harness.run_ticks(2)
    batches = [each.root.send_batch([create_query()], False) for each in roots]
    failed.is_paused = fault == "timeout"
    harness.flush_leaves()
    harness.send_replies(batches[0], *SILOS.difference(list_silos(failed), [0]))
    assert list_avoided_keys() == [[slow.peer.signing_key]] * len(roots)
    run_reviews(harness, advance_clock, OVERDUE_S + 0.1)
    failed.is_paused = False
    for duration_s, expected in [(2, failed), (routes.AVOIDANCE_S - 3, failed), (20, slow)]:
        run_reviews(harness, advance_clock, duration_s)
        assert list_avoided_keys() == [[expected.peer.signing_key]] * len(roots)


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


async def test_overdue_leaves_are_given_up_an_eighth_at_a_time(harness, advance_clock):
    batch = harness.send_batch()
    stuck = [list_silos(node) for node in harness.nodes[1:5]]
    harness.send_replies(batch, *SILOS.difference(*stuck))
    advance_clock(OVERDUE_S + 0.1)
    harness.run_ticks()
    assert sorted(len(list_leaves(harness, batch, silos[0])) for silos in stuck) == [1, 1, 1, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A known issue")
async def test_second_answer_has_the_silos_of_many_overdue_leaves(harness, advance_clock):
    batch = harness.send_batch()
    stuck = [list_silos(node) for node in harness.nodes[1:5]]
    harness.send_replies(batch, *SILOS.difference(*stuck))
    run_reviews(harness, advance_clock, 2 * OVERDUE_S)
    for node in harness.nodes[1:5]:
        node.is_paused = True
    harness.send_replies(batch, *SILOS)
    assert set(list_outcomes(batch)) == {"CONTRIBUTED"}

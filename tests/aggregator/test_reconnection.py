"""A silo's link reconnects while a batch or a new question needs that silo for its quorum."""

import asyncio
import math

import pytest

from fedanswer.common.protocol.answer import Outcome
from fedanswer.enclave.aggregator import silo_states
from fedanswer.enclave.aggregator.root import MAX_RESEND_COUNT
from tests.aggregator.harness import Harness, create_query, list_outcomes


def reconnect_silo(harness, silo, boot_counter=1):
    """Return the batches that the new link gets."""
    harness.links[silo].close()
    harness.run_ticks(2)
    return replace_link(harness, silo, boot_counter)


def replace_link(harness, silo, boot_counter=1):
    """The same, while the earlier link stays open."""
    harness.links[silo] = harness.open_link(f"bank-{silo}", boot_counter)
    harness.run_ticks(2)
    return harness.links[silo].list_batches()


@pytest.mark.parametrize("is_sent_before_close", [True, False])
async def test_batch_without_a_quorum_is_sent_again_when_its_silo_reconnects(is_sent_before_close):
    """Silo 2 is paused."""
    harness = Harness()
    if not is_sent_before_close:
        harness.links[1].close()
    harness.send_replies(batch := harness.send_batch(), 0)
    [first], [repeat] = harness.links[0].list_batches(), reconnect_silo(harness, 1)
    assert repeat.call_ids == first.call_ids
    sections = [(each.batch_key, each.is_resent) for each in first.sections + repeat.sections]
    assert sections == [(batch.key, False), (batch.key, True)]
    assert repeat.timeout_s < first.timeout_s
    harness.send_replies(batch, 1)
    assert await batch.wait_for_replies(batch.expires_at_s, False) == "responsive_replied"
    assert list_outcomes(batch) == ["CONTRIBUTED", "CONTRIBUTED", "TIMEOUT"]
    assert batch.boot_stamps[1]  # Its fence is checked.


async def test_late_close_of_the_replaced_link_does_not_abandon_the_repeat():
    harness = Harness()
    harness.send_replies(batch := harness.send_batch(), 0)
    old_link = harness.links[1]
    replace_link(harness, 1)
    old_link.close()
    harness.run_ticks(2)
    harness.send_replies(batch, 1)
    assert batch.collector.has_quorum


async def test_batch_is_sent_again_when_its_last_pending_silo_replaces_an_open_link():
    harness = Harness()
    harness.links[2].close()
    harness.send_replies(batch := harness.send_batch(), 0)
    assert len(replace_link(harness, 1)) == 1
    harness.send_replies(batch, 1)
    assert (batch.is_closed.is_set(), batch.collector.has_quorum) == (True, True)


async def test_batch_closes_when_its_last_pending_silo_keeps_replacing_its_link():
    harness = Harness()
    harness.links[2].close()
    harness.send_replies(batch := harness.send_batch(), 0)
    counts = [len(replace_link(harness, 1)) for _ in range(MAX_RESEND_COUNT + 1)]
    assert counts == [1] * MAX_RESEND_COUNT + [0]
    assert (batch.is_closed.is_set(), batch.collector.has_quorum) == (True, False)


async def test_batch_is_sent_again_for_an_asker_whom_another_silo_blocks():
    harness = Harness(member_count=6)
    batch = harness.send_batch(create_query(), create_query())
    harness.send_replies(batch, 0, 1, 2)
    harness.send_replies(batch, 3, outcomes=[Outcome.CONTRIBUTED, Outcome.BLOCKED])
    waiter = asyncio.create_task(batch.wait_for_own_quorum(1, batch.expires_at_s))
    await asyncio.sleep(0)
    assert len(reconnect_silo(harness, 4)) == 1
    harness.send_replies(batch, 4)
    assert await waiter == "grace_period"


@pytest.mark.parametrize("case", ["has_quorum", "has_replied", "excluded", "new_boot", "repeated"])
async def test_batch_is_not_sent_again(case):
    harness = Harness()
    batch = harness.send_batch(create_query(["bank-1"] * (case == "excluded")))
    if case == "has_quorum":
        harness = Harness(member_count=6)
        harness.send_replies(harness.send_batch(), 0, 2, 3, 4)
    elif case == "has_replied":
        harness.send_replies(batch, 1, outcomes=Outcome.RECOVERING)
    elif case == "repeated":
        assert all(reconnect_silo(harness, 1) for _ in range(MAX_RESEND_COUNT))
    assert reconnect_silo(harness, 1, boot_counter=1 + (case == "new_boot")) == []


async def test_silo_does_not_lag_for_batches_that_it_got_late():
    harness = Harness()
    batches = [harness.send_batch(timeout_s=0.1) for _ in range(4)]
    reconnect_silo(harness, 1)
    for batch in batches:
        harness.send_replies(batch, 0, 2)
    await asyncio.gather(*(batch.is_closed.wait() for batch in batches))
    assert not harness.root.silos.get_lagging()[1]


@pytest.mark.parametrize(
    ("closed_silos", "excluded", "is_held"),
    [([], [], False), ([1], [], False), ([1, 2], [], True), ([1], [2], True), ([1], [1, 2], False)],
)
async def test_question_waits_only_for_a_reconnection_that_restores_its_quorum(
    monkeypatch, closed_silos, excluded, is_held
):
    monkeypatch.setattr(silo_states, "RECONNECTION_TIMEOUT_S", 10)
    harness, names = Harness(), frozenset(f"bank-{silo}" for silo in excluded)
    for silo in closed_silos:
        harness.links[silo].close()
    waiter = asyncio.create_task(harness.root.silos.wait_for_reconnections(names, math.inf))
    await asyncio.sleep(0)
    assert waiter.done() is not is_held
    harness.open_link("bank-1")
    await waiter


@pytest.mark.parametrize(("timeout_s", "deadline_s"), [(0.05, math.inf), (1000, 0)])
async def test_wait_for_a_silo_that_stays_away_ends(monkeypatch, timeout_s, deadline_s):
    monkeypatch.setattr(silo_states, "RECONNECTION_TIMEOUT_S", timeout_s)
    harness = Harness()
    for link in harness.links:
        link.close()
    waiter = asyncio.create_task(harness.root.silos.wait_for_reconnections(frozenset(), deadline_s))
    assert (await asyncio.wait([waiter], timeout=30))[0] == {waiter}

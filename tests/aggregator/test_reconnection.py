"""A silo's link reconnects while a batch or a new question needs that silo for its quorum."""

import asyncio
import math
import time

import pytest

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.encoding import decode_message
from fedanswer.common.protocol.fanout import FanoutKind, SearchBatch
from fedanswer.enclave.aggregator import fanout
from tests.aggregator.test_fanout import Harness, create_query, send_outcomes


def list_batches(link):
    calls = [call.args for call in link.send.call_args_list if call.args[0] == FanoutKind.BATCH]
    return [decode_message(payload, SearchBatch) for _, payload in calls]


def reconnect_silo(harness, silo, boot_counter=1):
    """Return the batches that the new link gets."""
    harness.fan_out.handle_close(harness.links[silo])
    harness.links[silo] = harness.open_link(f"bank-{silo}", boot_counter)
    return list_batches(harness.links[silo])


def get_outcomes(batch):
    return [Outcome(each).name for each in batch.collector.get_outcomes()[:, -1]]


@pytest.mark.parametrize("is_sent_before_close", [True, False])
async def test_batch_without_a_quorum_is_sent_again_when_its_silo_reconnects(is_sent_before_close):
    """Silo 2 is paused."""
    harness = Harness()
    if not is_sent_before_close:
        harness.fan_out.handle_close(harness.links[1])
    harness.send_replies(batch := harness.send_batch(), 0)
    [first], [repeat] = list_batches(harness.links[0]), reconnect_silo(harness, 1)
    [first_section], [section] = first.sections, repeat.sections
    assert (section.batch_key, repeat.call_ids) == (first_section.batch_key, first.call_ids)
    assert (first_section.is_resent, section.is_resent) == (False, True)
    assert repeat.timeout_s < first.timeout_s
    harness.send_replies(batch, 1)
    assert await batch.wait_for_replies(batch.expires_at_s, False) == "responsive_replied"
    assert get_outcomes(batch) == ["CONTRIBUTED", "CONTRIBUTED", "TIMEOUT"]
    assert 1 in batch.boots  # Its fence is checked.


async def test_late_close_of_the_replaced_link_does_not_abandon_the_repeat():
    harness = Harness()
    harness.send_replies(batch := harness.send_batch(), 0)
    old_link, harness.links[1] = harness.links[1], harness.open_link("bank-1")
    harness.fan_out.handle_close(old_link)
    harness.send_replies(batch, 1)
    assert batch.collector.has_quorum


async def test_batch_is_sent_again_when_its_last_pending_silo_replaces_an_open_link():
    harness = Harness()
    harness.fan_out.handle_close(harness.links[2])
    harness.send_replies(batch := harness.send_batch(), 0)
    harness.links[1] = harness.open_link("bank-1")
    assert len(list_batches(harness.links[1])) == 1
    harness.send_replies(batch, 1)
    assert (batch.is_closed.is_set(), batch.collector.has_quorum) == (True, True)


async def test_batch_closes_when_its_last_pending_silo_replaces_a_link_twice():
    harness = Harness()
    harness.fan_out.handle_close(harness.links[2])
    harness.send_replies(batch := harness.send_batch(), 0)
    assert [len(list_batches(harness.open_link("bank-1"))) for _ in range(2)] == [1, 0]
    assert (batch.is_closed.is_set(), batch.collector.has_quorum) == (True, False)


async def test_batch_is_sent_again_for_an_asker_whom_another_silo_blocks():
    harness = Harness(member_count=6)
    batch = harness.fan_out.send_batch([create_query(), create_query()])
    harness.send_replies(batch, 0, 1, 2)
    send_outcomes(harness, batch, 3, [Outcome.CONTRIBUTED, Outcome.BLOCKED])
    waiter = asyncio.create_task(batch.wait_for_own_quorum(1, batch.expires_at_s))
    await asyncio.sleep(0)
    assert len(reconnect_silo(harness, 4)) == 1
    harness.send_replies(batch, 4)
    assert await waiter == "grace_period"


@pytest.mark.parametrize("case", ["has_quorum", "has_replied", "excluded", "new_boot", "repeated"])
async def test_batch_is_not_sent_again(case):
    harness = Harness()
    batch = harness.fan_out.send_batch([create_query(["bank-1"] * (case == "excluded"))])
    if case == "has_quorum":
        harness = Harness(member_count=6)
        harness.send_replies(harness.send_batch(), 0, 2, 3, 4)
    elif case == "has_replied":
        send_outcomes(harness, batch, 1, Outcome.RECOVERING)
    elif case == "repeated":
        reconnect_silo(harness, 1)
    assert reconnect_silo(harness, 1, boot_counter=1 + (case == "new_boot")) == []


async def test_silo_does_not_lag_for_batches_that_it_got_late():
    harness = Harness()
    batches = [harness.send_batch(timeout_s=0.1) for _ in range(4)]
    reconnect_silo(harness, 1)
    for batch in batches:
        harness.send_replies(batch, 0, 2)
    await asyncio.gather(*(batch.is_closed.wait() for batch in batches))
    assert harness.fan_out.active_sessions["bank-1"].monitor.is_keeping_up(time.monotonic())


@pytest.mark.parametrize(
    ("closed_silos", "excluded", "is_held"),
    [([], [], False), ([1], [], False), ([1, 2], [], True), ([1], [2], True), ([1], [1, 2], False)],
)
async def test_question_waits_only_for_a_reconnection_that_restores_its_quorum(
    monkeypatch, closed_silos, excluded, is_held
):
    monkeypatch.setattr(fanout, "RECONNECTION_TIMEOUT_S", 10)
    harness, names = Harness(), frozenset(f"bank-{silo}" for silo in excluded)
    for silo in closed_silos:
        harness.fan_out.handle_close(harness.links[silo])
    waiter = asyncio.create_task(harness.fan_out.wait_for_reconnections(names, math.inf))
    await asyncio.sleep(0)
    assert waiter.done() is not is_held
    harness.open_link("bank-1")
    await waiter


@pytest.mark.parametrize(("timeout_s", "deadline_s"), [(0.05, math.inf), (1000, 0)])
async def test_wait_for_a_silo_that_stays_away_ends(monkeypatch, timeout_s, deadline_s):
    monkeypatch.setattr(fanout, "RECONNECTION_TIMEOUT_S", timeout_s)
    harness = Harness()
    for link in harness.links:
        harness.fan_out.handle_close(link)
    waiter = asyncio.create_task(harness.fan_out.wait_for_reconnections(frozenset(), deadline_s))
    assert (await asyncio.wait([waiter], timeout=30))[0] == {waiter}


async def test_new_askers_name_outlives_the_aggregator_and_a_silos_disk():
    """Only another replica could tell the restored silo, whose `usage` otherwise omits it."""
    harness = Harness()
    [asker] = harness.send_batch().askers
    assert asker in repr([harness.peers.mock_calls, harness.fan_out._store.mock_calls])

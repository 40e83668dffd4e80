"""Batches and their timers, with the links replaced."""

import asyncio
import itertools
import math
import sys
import time
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from fedanswer.common.network.session import VerifiedMember
from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.protocol.credentials import RevocationSet
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.fanout import REPLY_HEADER, FanoutKind, SiloHello
from fedanswer.common.protocol.query import Query
from fedanswer.common.protocol.requests import Ask, AuditRecord, SavedAnswer
from fedanswer.enclave.aggregator.askers import AskerHistory
from fedanswer.enclave.aggregator.completion import Completer, Completion
from fedanswer.enclave.aggregator.fanout import FanOut
from fedanswer.enclave.aggregator.key_manager import PeerKind
from fedanswer.enclave.aggregator.metrics import Metrics
from fedanswer.enclave.aggregator.query import AdmittedQuery
from tests.consortium import MemoryConsortium
from tests.support import expect_error


class Harness:
    def __init__(self, member_count=3):
        policy = MemoryConsortium().chain.current
        members = [replace(policy.members[0], name=f"bank-{n}") for n in range(member_count)]
        quorum = 2 * member_count // 3
        policy = replace(policy, members=tuple(members), quorum=quorum, grace_period_ms=60_000)
        self.chain = SimpleNamespace(current=policy, listeners=[], get_policy=lambda _: policy)
        self.peers = mock.Mock(slot=0, askers=AskerHistory())
        dependencies = mock.Mock(), mock.Mock(), mock.Mock(), self.peers, mock.Mock()
        self.fan_out = FanOut(self.chain, mock.Mock(), RevocationSet(), *dependencies)
        self.links = [self.open_link(member.name) for member in policy.members]

    def open_link(self, member, boot_counter=1):
        link = mock.Mock(peer=VerifiedMember(member, b""), queued_bytes=0)
        self.fan_out.handle_open(link)
        hello = encode_message(SiloHello(Boot(boot_counter, bytes(32)), []))
        self.fan_out.handle_message(link, FanoutKind.SILO_HELLO, hello)
        return link

    def send_late_report(self, slot, member):
        link = mock.Mock(peer=SimpleNamespace(role="aggregator", slot=slot))
        self.fan_out.handle_message(link, PeerKind.LATE_SILOS, encode_message([member]))

    def send_batch(self, timeout_s=120):
        deadline_s, ask = time.monotonic() + timeout_s, Ask(Query(pattern="mule"))
        return self.fan_out.send_batch([AdmittedQuery("a", "b", 1, 0, 0, deadline_s, None, ask)])

    def send_acknowledgment(self, batch, silo):
        header = REPLY_HEADER.pack(batch.id)
        self.fan_out.handle_message(self.links[silo], FanoutKind.ACKNOWLEDGMENT, header)

    def send_replies(self, batch, *silos):
        reply = np.zeros_like(batch.replies.cells[0])
        reply[batch.replies.cell_offsets[:-1]] = Outcome.CONTRIBUTED
        for silo in silos:
            self.send_acknowledgment(batch, silo)
            payload = REPLY_HEADER.pack(batch.id) + reply.tobytes()
            self.fan_out.handle_message(self.links[silo], FanoutKind.REPLY, payload)


@pytest.fixture
def harness():
    return Harness()


async def test_grace_period_never_passes_the_maximum(harness):
    batch = harness.send_batch(timeout_s=0.1)
    harness.send_acknowledgment(batch, 2)
    harness.send_replies(batch, 0, 1)
    assert await batch.wait_for_replies(time.monotonic() + 30, wait_for_all=False) == "maximum"
    assert (harness.fan_out.batches, harness.fan_out.outstanding_cost) == ({}, 0)


async def test_stalled_silo_is_awaited_only_by_wait_for_all(harness):
    harness.send_replies(first := harness.send_batch(), 0, 1)
    rule = await first.wait_for_replies(first.expires_at_s, wait_for_all=False)
    assert rule == "responsive_replied"
    harness.send_replies(second := harness.send_batch(), 0, 1)
    await second.wait_for_replies(second.expires_at_s, wait_for_all=False)
    assert not second.is_closed.is_set()
    harness.send_replies(second, 2)
    await second.wait_for_replies(second.expires_at_s, wait_for_all=True)
    assert second.is_closed.is_set()


async def test_batches_that_never_got_a_reply_do_not_stall_a_silo_forever(harness):
    for batch in (batches := [harness.send_batch(timeout_s=0.1) for _ in range(5)]):
        harness.send_acknowledgment(batch, 2)
        harness.send_replies(batch, 0, 1)
    await asyncio.gather(*(batch.is_closed.wait() for batch in batches))
    for _ in range(30):
        harness.send_replies(harness.send_batch(), 2, 0, 1)
    harness.send_acknowledgment(batch := harness.send_batch(), 2)
    harness.send_replies(batch, 0, 1)
    assert batch.collector.get_wait_limit()[1] == "grace_period"


async def test_late_silo_is_reported_and_a_second_replicas_report_ends_the_wait(harness):
    is_reported = asyncio.Event()
    harness.peers.report_late_silos.side_effect = lambda _: is_reported.set()
    harness.send_acknowledgment(batch := harness.send_batch(), 2)
    harness.send_replies(batch, 0, 1)
    await is_reported.wait()
    harness.peers.report_late_silos.assert_called_once_with(["bank-2"])
    assert batch.collector.get_wait_limit()[1] == "grace_period"
    harness.send_late_report(1, "bank-2")
    assert await batch.wait_for_replies(batch.expires_at_s, False) == "responsive_replied"


@pytest.mark.parametrize(("boot_counter", "is_lagging"), [(1, True), (2, False)])
async def test_lag_survives_a_reconnection_but_not_a_restart(harness, boot_counter, is_lagging):
    for batch in (batches := [harness.send_batch(timeout_s=0.1) for _ in range(3)]):
        harness.send_replies(batch, 0, 1)
    await asyncio.gather(*(batch.is_closed.wait() for batch in batches))
    harness.fan_out.handle_close(harness.links[2])
    harness.open_link("bank-2", boot_counter)
    monitor = harness.fan_out.active_sessions["bank-2"].monitor
    assert monitor.is_lagging(time.monotonic()) is is_lagging


async def test_lines_run_for_each_reply_do_not_grow_with_the_roster(monkeypatch):
    def count_lines(member_count):
        def trace_lines(_frame, event, _argument):
            events.append(event)
            return trace_lines

        batch, events = (harness := Harness(member_count)).send_batch(), []
        previous_trace = sys.gettrace()
        sys.settrace(trace_lines)
        try:
            harness.send_replies(batch, *range(member_count))
        finally:
            sys.settrace(previous_trace)
        assert batch.is_closed.is_set()
        return len(events) / member_count

    monkeypatch.setattr(time, "monotonic", lambda: 1000.0)
    assert count_lines(900) <= count_lines(90)


async def test_window_is_freed_at_the_quorum_and_a_silent_quorum_is_a_stall(harness):
    fan_out = harness.fan_out
    harness.send_replies(batch := harness.send_batch(), 0)
    assert (fan_out.outstanding_cost, batch.is_answerable.is_set()) == (1, False)
    assert (fan_out.is_stalled(time.monotonic()), fan_out.is_stalled(-math.inf)) == (True, False)
    harness.send_acknowledgment(batch, 2)
    harness.send_replies(batch, 1)
    assert (fan_out.outstanding_cost, batch.is_answerable.is_set()) == (0, False)
    assert not fan_out.is_stalled(time.monotonic())


async def test_second_answer_omits_a_silo_that_was_superseded_after_the_first(harness):
    harness.send_replies(batch := harness.send_batch(), 0, 1, 2)
    batch.fence_read, fences = asyncio.create_task(asyncio.sleep(0)), {}

    async def read_fences():
        fences[batch.policy.members[2].name] = Boot(2, bytes(32))

    store = SimpleNamespace(writer=SimpleNamespace(fences=fences), start_fence_read=read_fences)
    record = AuditRecord(
        **dict.fromkeys(["member", "investigator", "purpose", "case_reference", "measurement"], ""),
        format_version=3,
        asked_at_s=0,
        policy_version=batch.policy.version,
        deadline_rule="grace_period",
        outcomes=bytes([Outcome.CONTRIBUTED, Outcome.CONTRIBUTED, Outcome.TIMEOUT]),
    )
    first = SavedAnswer("first", encode_message(record), b"", 1)
    completion = Completion(batch.queries[0], "maximum", first)
    assert (
        await Completer(harness, store, None, Metrics(), None).complete_query(batch, completion)
        is first
    )


@pytest.mark.parametrize("change", ["removed", "suspended", "new_key", "superseded", "top_k"])
async def test_reply_is_rechecked_before_each_answer(harness, change):
    harness.send_replies(batch := harness.send_batch(), 0, 1, 2)
    *others, last = batch.policy.members
    fields = {
        "removed": {"members": others},
        "suspended": {"members": [*others, replace(last, is_suspended=True)]},
        "new_key": {"members": [*others, replace(last, signing_key=bytes(32))]},
        "top_k": {"top_k": 1},
    }
    harness.chain.current = replace(batch.policy, **fields.get(change, {}))
    fences = {last.name: Boot(2, bytes(32))} if change == "superseded" else {}
    store = SimpleNamespace(writer=SimpleNamespace(fences=fences))
    received = batch.collector.get_outcomes()
    outcomes = Completer(harness, store, None, None, None)._get_valid_outcomes(batch, received)[
        :, 0
    ]
    assert (outcomes == Outcome.CONTRIBUTED).tolist() == [change != "top_k"] * 2 + [False]


def send_outcomes(harness, batch, silo, outcomes):
    reply = np.zeros_like(batch.replies.cells[0])
    reply[batch.replies.cell_offsets[:-1]] = outcomes
    payload = REPLY_HEADER.pack(batch.id) + reply.tobytes()
    harness.fan_out.handle_message(harness.links[silo], FanoutKind.REPLY, payload)


def create_query(exclude_silos=()):
    ask = Ask(Query(pattern="mule"), exclude_silos=frozenset(exclude_silos))
    return AdmittedQuery("a", "b", 1, 0, 0, time.monotonic() + 120, None, ask)


async def test_replies_that_wait_for_the_stores_hold_no_window_and_give_no_quorum():
    harness, costs = Harness(member_count=6), []
    batch = harness.send_batch()
    for silo in (0, 1, 2, 2, 3):
        header = REPLY_HEADER.pack(batch.id)
        harness.fan_out.handle_message(harness.links[silo], FanoutKind.DEFERRAL, header)
        harness.send_replies(batch, 0)  # A silo counts once.
        costs.append(harness.fan_out.outstanding_cost)
    assert (costs, batch.is_answerable.is_set()) == ([1, 1, 1, 1, 0], False)
    harness.send_replies(batch, 1, 2, 3, 4, 5)
    assert batch.is_answerable.is_set()


@pytest.mark.parametrize(("recovering_count", "expected_cost"), [(2, 1), (3, 0)])
async def test_batch_that_cannot_reach_a_quorum_holds_no_window(recovering_count, expected_cost):
    harness = Harness(member_count=6)
    batch = harness.send_batch()
    for silo in range(recovering_count):
        send_outcomes(harness, batch, silo, Outcome.RECOVERING)
    assert harness.fan_out.outstanding_cost == expected_cost


async def test_exclusion_that_needs_a_paused_silo_holds_no_window_and_is_no_stall():
    harness = Harness(member_count=6)
    fan_out = harness.fan_out
    batch = fan_out.send_batch([query := create_query(["bank-3", "bank-4"])])
    harness.send_replies(batch, 0, 1, 2)
    assert (fan_out.outstanding_cost, batch.is_answerable.is_set()) == (0, False)
    assert not fan_out.is_stalled(time.monotonic())
    assert fan_out.list_short_queries() == {query}
    harness.send_replies(batch, 5)
    assert batch.is_answerable.is_set()


@pytest.mark.parametrize("outcome", [Outcome.BLOCKED, Outcome.QUOTA_FORFEITED])
async def test_refused_asker_waits_alone_for_a_paused_silo(harness, outcome):
    fan_out = harness.fan_out
    batch = fan_out.send_batch([create_query(), blocked_query := create_query()])
    send_outcomes(harness, batch, 0, Outcome.CONTRIBUTED)
    send_outcomes(harness, batch, 1, [Outcome.CONTRIBUTED, outcome])
    assert fan_out.outstanding_cost == 0
    assert await batch.wait_for_replies(batch.expires_at_s, False) == "responsive_replied"
    assert [batch.collector.has_own_quorum(index) for index in range(2)] == [True, False]
    waiter = asyncio.create_task(batch.wait_for_own_quorum(1, batch.expires_at_s))
    await asyncio.sleep(0)
    assert (waiter.done(), fan_out.list_short_queries()) == (False, {blocked_query})
    send_outcomes(harness, batch, 2, Outcome.CONTRIBUTED)
    assert await waiter == "grace_period"


async def test_late_first_answer_omits_a_silo_that_was_superseded_during_its_wait(harness):
    harness.send_replies(batch := harness.send_batch(), 0, 1)
    batch.fence_read, fences = asyncio.create_task(asyncio.sleep(0)), {}
    batch.sent_at_s -= batch.policy.grace_period_ms / 1000

    async def read_fences():
        fences["bank-1"] = Boot(2, bytes(32))

    store = SimpleNamespace(writer=SimpleNamespace(fences=fences), start_fence_read=read_fences)
    completer, completion = (
        Completer(harness, store, None, Metrics(), None),
        Completion(batch.queries[0], "maximum"),
    )
    result = await completer.complete_query(batch, completion)
    assert (result.code, result.silos) == ("quorum_not_met", ["bank-1", "bank-2"])


async def test_member_whose_revocations_took_too_long_is_refused_alone(harness, monkeypatch):
    monkeypatch.setattr(time, "thread_time", itertools.count(step=100).__next__)
    for link in harness.links[:2]:
        harness.fan_out.handle_message(link, FanoutKind.REVOCATIONS, encode_message([]))
        with expect_error("overloaded"):
            harness.fan_out.handle_message(link, FanoutKind.REVOCATIONS, encode_message([]))


@pytest.mark.parametrize("replied_count", [1, 2])
async def test_batch_stops_waiting_for_a_link_that_its_silo_has_replaced(harness, replied_count):
    harness.send_replies(batch := harness.send_batch(), *range(replied_count))
    for silo in range(replied_count, 3):
        harness.links[silo] = harness.open_link(f"bank-{silo}")
    harness.send_replies(batch, *range(replied_count, 3))
    assert (batch.is_closed.is_set(), batch.collector.has_quorum) == (True, True)


async def test_unknown_message_kind_leaves_the_link_usable(harness):
    harness.fan_out.handle_message(harness.links[0], max(FanoutKind) + 1, b"added kind")
    harness.send_replies(batch := harness.send_batch(), 0, 1, 2)
    assert (batch.collector.get_outcomes() == Outcome.CONTRIBUTED).all()

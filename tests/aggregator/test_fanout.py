"""Batches and their timers, with the links replaced."""

import asyncio
import math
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
from fedanswer.enclave.aggregator.completion import Completer, Completion
from fedanswer.enclave.aggregator.fanout import FanOut
from fedanswer.enclave.aggregator.metrics import Metrics
from fedanswer.enclave.aggregator.query import AdmittedQuery
from tests.consortium import MemoryConsortium


class Harness:
    def __init__(self):
        policy = MemoryConsortium().chain.current
        policy = replace(policy, members=policy.members[:3], quorum=2, grace_period_ms=60_000)
        self.chain = SimpleNamespace(current=policy, listeners=[])
        self.fan_out = FanOut(
            self.chain, mock.Mock(), RevocationSet(), *(mock.Mock() for _ in range(4))
        )
        peers = [VerifiedMember(member.name, b"") for member in policy.members]
        self.links = [mock.Mock(peer=peer, queued_bytes=0) for peer in peers]
        for link in self.links:
            self.fan_out.handle_open(link)
            hello = encode_message(SiloHello(Boot(1, bytes(32)), []))
            self.fan_out.handle_message(link, FanoutKind.SILO_HELLO, hello)

    def send_batch(self, timeout_s=120):
        deadline_s, ask = time.monotonic() + timeout_s, Ask(Query(pattern="mule"))
        return self.fan_out.send_batch([AdmittedQuery("a", "b", 1, 0, 0, deadline_s, None, ask)])

    def send_acknowledgment(self, batch, silo):
        header = REPLY_HEADER.pack(batch.id)
        self.fan_out.handle_message(self.links[silo], FanoutKind.ACKNOWLEDGMENT, header)

    def send_replies(self, batch, *silos):
        reply = np.zeros((), batch.replies.dtype)
        reply["outcomes"] = Outcome.CONTRIBUTED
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
        await Completer(harness, store, None, Metrics()).complete_query(batch, completion) is first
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
    outcomes = Completer(harness, store, None, None)._get_valid_outcomes(batch)[:, 0]
    assert (outcomes == Outcome.CONTRIBUTED).tolist() == [change != "top_k"] * 2 + [False]

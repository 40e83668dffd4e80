"""What must survive both tiers when askers, policies, boots or links differ within one tick."""

import time

import numpy as np
import pytest
from msgspec.structs import replace

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.credentials import Revocation
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.fanout import REPLY_HEADER, FanoutKind
from fedanswer.enclave.aggregator import reports
from fedanswer.enclave.aggregator.leaf import SILO_SILENCE_S
from fedanswer.enclave.aggregator.peer_messages import BOOT_STAMP_DTYPE
from tests.aggregator.harness import Harness, create_query, encode_reply, list_outcomes
from tests.aggregator.test_leaves import (  # noqa: F401
    FAILOVER_TICKS,
    SILO_COUNT,
    SILOS,
    list_served_silos,
    use_every_leaf,
)
from tests.consortium import MemoryConsortium


def add_policy(harness, **fields):
    current = harness.chain.current
    harness.chain.policies.append(replace(current, version=current.version + 1, **fields))
    for listener in harness.chain.listeners:
        listener()


async def test_one_askers_veto_keeps_the_whole_batch_from_that_leaf():
    harness = Harness(SILO_COUNT, ["code", "other code", "code"])
    harness.verify_roots(harness.links[0], harness.nodes[::2])
    batch = harness.send_batch(create_query(member="bank-1"), create_query(member="bank-0"))
    harness.send_replies(batch, *SILOS)
    sent = harness.peer_links[harness.nodes[0], harness.nodes[1]].sent
    assert not any(b"alice" in payload for _, payload in sent)
    assert set(list_outcomes(batch)) == {"CONTRIBUTED"}


@pytest.mark.parametrize("event", ["new_link", "new_policy"])
async def test_leaf_repeats_a_revocation_that_a_root_lacks(event):
    consortium = MemoryConsortium(SILO_COUNT)
    harness = Harness(measurements=["code"] * 2, policy=consortium.chain.current)
    (root, leaf), member = harness.nodes, consortium.chain.current.member_names[0]
    revocation = Revocation(member=member, investigator="alice", revoked_at_s=time.time())
    signed = consortium.keys[member].sign_message("revocation", revocation)
    leaf.silo_links[0].receive(FanoutKind.REVOCATIONS, encode_message([signed]))
    root.inbox.clear()
    if event == "new_link":
        harness.peer_links[root, leaf].close()
        harness.connect_nodes(root, leaf)
    else:
        add_policy(harness)
    harness.deliver_messages()
    assert root.revocations.signed_revocations == {signed}


async def test_sections_of_two_rosters_reach_their_own_silos_and_rows():
    """The new roster lacks bank-0, so every other silo's index changes."""
    harness = Harness(SILO_COUNT, ["code"] * 3)
    old = harness.root.send_batch([create_query(["bank-4"])], False)
    harness.deliver_messages()
    add_policy(harness, members=harness.chain.current.members[1:])
    harness.deliver_messages()
    new = harness.send_batch(create_query(["bank-4"]))
    for batch, absent_silos in ((old, [4]), (new, [0, 4])):
        assert [silo for silo in SILOS if not harness.list_deliveries(batch, silo)] == absent_silos
        harness.send_replies(batch, 7, outcomes=Outcome.FAILED)
        harness.send_replies(batch, *SILOS)
        expected = dict.fromkeys(batch.policy.member_names, "CONTRIBUTED")
        expected |= {"bank-4": "EXCLUDED", "bank-7": "FAILED"}
        assert list_outcomes(batch) == list(expected.values())


@pytest.mark.parametrize("max_report_bytes", [1, reports.MAX_REPORT_BYTES])
async def test_each_reply_keeps_its_own_boot_in_split_and_partly_repeated_reports(
    monkeypatch, max_report_bytes
):
    """P4: the root checks that boot against the silo's fence."""
    monkeypatch.setattr(reports, "MAX_REPORT_BYTES", max_report_bytes)
    harness = Harness(SILO_COUNT, ["code"] * 3)
    for node in harness.nodes:
        node.silo_links = [harness.open_link(f"bank-{n}", 2 + n, node) for n in SILOS]
    harness.run_ticks()
    batch, paused = harness.send_batch(), harness.nodes[1]
    first_silo, *other_silos = list_served_silos(harness, batch, paused)
    assert other_silos
    paused.is_paused = True
    harness.run_ticks(FAILOVER_TICKS)
    harness.send_replies(batch, first_silo)
    paused.is_paused = False
    for link, received in (each for n in SILOS for each in harness.list_deliveries(batch, n)):
        if link.node is paused or int(link.peer.name[5:]) not in other_silos:
            reply = encode_reply(received, Outcome.CONTRIBUTED)
            link.receive(FanoutKind.REPLY, REPLY_HEADER.pack(received.batch_id) + reply)
    harness.flush_leaves()
    sessions = map(paused.sessions.connected.get, batch.policy.member_names)
    expected = np.array([session.boot_stamp for session in sessions], BOOT_STAMP_DTYPE).tolist()
    assert (batch.boot_stamps.tolist(), len(set(expected))) == (expected, SILO_COUNT)


@pytest.mark.parametrize("stage", ["forwarding", "reading"])
async def test_silo_is_not_asked_again_because_its_leaf_is_behind(monkeypatch, stage):
    """The leaf answers pings, but has yet to forward the batch, or to read the reply."""
    now_s = time.monotonic()
    monkeypatch.setattr(time, "monotonic", lambda: now_s)
    harness = Harness(SILO_COUNT, ["code"] * 3)
    node = harness.nodes[1]
    harness.send_replies(first := harness.send_batch(), *SILOS)
    silo = list_served_silos(harness, first, node)[0]
    batch = harness.root.send_batch([create_query()], False)
    if stage == "reading":
        harness.flush_leaves()
    for step in range(3):
        now_s += 1
        for each in (node.leaf, harness.root):
            each.handle_tick()
            harness.deliver_messages()
        harness.confirm_challenges(harness.links[silo])
        if step == 1:
            harness.send_replies(batch, *SILOS, is_flushed=False)
    challenges = [kind for kind, _ in harness.links[silo].sent if kind == FanoutKind.CHALLENGE]
    assert (harness.root.resend_count, len(challenges)) == (0, stage == "reading")


async def test_stall_ends_when_silos_resume_after_their_last_batch_has_expired():
    harness = Harness(SILO_COUNT, ["code"] * 3)
    await harness.send_batch(timeout_s=0.01).is_closed.wait()
    harness.run_ticks(2)
    assert harness.root.is_stalled(time.monotonic())
    for link in harness.links:
        harness.confirm_challenges(link)
    assert not harness.root.is_stalled(time.monotonic())


async def test_every_batch_that_awaits_a_broken_link_is_resent(monkeypatch):
    """One was acknowledged before the link broke, one is silent, and one follows the probe."""
    now_s = time.monotonic()
    monkeypatch.setattr(time, "monotonic", lambda: now_s)
    harness = Harness(SILO_COUNT, ["code"] * 3)
    batches = [harness.send_batch(), harness.send_batch()]
    silo = list_served_silos(harness, batches[0], harness.nodes[1])[0]
    harness.send_acknowledgment(batches[0], silo)
    now_s += 2 * SILO_SILENCE_S
    harness.run_ticks(2)
    batches.append(harness.send_batch())
    harness.confirm_challenges(harness.links[silo])
    now_s += 1
    harness.run_ticks(3)
    assert [len(harness.list_deliveries(batch, silo)) for batch in batches] == [2, 2, 2]

"""Open bugs of overload, outages and restarts (README.md#known-issues)."""

import time
from unittest.mock import Mock

import pytest

from fedanswer.common.protocol.encoding import encode_message
from fedanswer.enclave.aggregator.witnesses import Witnesses
from tests.aggregator.test_revocation_exchange import NAMES, Network, Silo, sign_revocation
from tests.replication.test_replica import ScriptedGroup

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="A known issue")


def test_store_that_restarts_cleanly_votes_while_another_is_down():
    group = ScriptedGroup(3)
    group.restart_store(0, group.logs[0])
    for slot in (0, 1, 0, 1):
        group.synchronize_store(slot, reachable_slots=[0, 1])
    assert group.replicas[0].is_ready


def test_silo_knows_of_a_save_before_its_answer_leaves():
    """Otherwise an audit misses it if the aggregator and most stores' disks fail at once."""
    witnesses, link = Witnesses(Mock(keys=[bytes(32)])), Mock()
    witnesses.set_link("bank-0", link)
    witnesses.record_save(b"stream", 0, int(time.time()))
    assert link.send.called


async def test_starting_silo_does_not_read_all_revocations_of_the_other_members():
    issued = [sign_revocation(name, number) for name in NAMES[1:] for number in range(50)]
    (node,) = (network := Network(0)).nodes
    node.sessions.add_revocations(issued)
    aggregator_end, _ = network.connect_silo(Silo(NAMES[0]), node)
    network.deliver_all()
    assert sum(len(payload) for _, payload in aggregator_end.sent) < len(encode_message(issued)) / 4

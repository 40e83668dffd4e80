import time
from unittest import mock

from fedanswer.common.protocol.encoding import decode_message, remove_padding
from fedanswer.common.protocol.fanout import SECONDS_PER_DAY, KnownAskers
from fedanswer.enclave.aggregator.askers import MAX_ASKERS, AskerHistory, AskerReport, encode_askers
from fedanswer.enclave.aggregator.peer_messages import PeerKind
from fedanswer.enclave.aggregator.root import MAX_QUEUED_BATCH_BYTES
from tests.aggregator.harness import Harness, create_query


def add_askers(history, timestamp_s, askers, excluded=frozenset()):
    history.add_report(AskerReport(timestamp_s, dict.fromkeys(askers, excluded)))


def test_silo_learns_only_todays_askers_that_did_not_always_exclude_it():
    history = AskerHistory()
    add_askers(history, 0, ["a/yesterday"], frozenset())
    add_askers(history, SECONDS_PER_DAY, ["a/alice", "a/bob"], frozenset("bc"))
    add_askers(history, SECONDS_PER_DAY, ["a/bob"], frozenset("cd"))
    expected = [[], ["a/bob"], ["a/alice", "a/bob"]]
    assert [history.get_askers(silo, SECONDS_PER_DAY).askers for silo in "cbd"] == expected


def test_invented_askers_displace_the_oldest():
    history = AskerHistory()
    for index in range(3 * MAX_ASKERS):
        add_askers(history, 0, [f"a/{index}"], frozenset())
    askers = history.get_askers("b", 0).askers
    assert len(askers) <= MAX_ASKERS + 1
    assert askers[-1] == f"a/{index}"


def test_message_keeps_its_size_and_the_newest_of_too_many_long_names():
    askers = [f"a/{index}" + "\U0001f642" * 120 for index in range(MAX_ASKERS)]
    payload = encode_askers(KnownAskers(0.0, askers))
    assert len(payload) == len(encode_askers(KnownAskers(0.0, ["a/alice"])))
    assert set(askers[-500:]) <= set(decode_message(remove_padding(payload), KnownAskers).askers)


def test_late_report_of_yesterday_does_not_erase_todays_askers():
    history = AskerHistory()
    for timestamp_s, asker in ((-1, "a/alice"), (0, "a/bob"), (-1, "a/carol"), (1, "a/dave")):
        add_askers(history, SECONDS_PER_DAY + timestamp_s, [asker])
    assert history.get_askers("b", SECONDS_PER_DAY).askers == ["a/bob", "a/dave"]


def test_day_report_keeps_its_size_and_the_newest_of_too_many_long_names():
    askers = [f"a/{index}" + "\U0001f642" * 120 for index in range(MAX_ASKERS)]
    add_askers(short := AskerHistory(), 0, ["a/alice"])
    add_askers(long := AskerHistory(), 0, askers, frozenset("bc"))
    assert len(payload := long.encode_day_report(0.0)) == len(short.encode_day_report(0.0))
    assert [*decode_message(remove_padding(payload), AskerReport).exclusions][-500:] == askers[
        -500:
    ]


def list_known_askers(node, silo):
    return node.sessions.askers.get_askers(silo, time.time()).askers


async def test_every_aggregator_learns_a_batchs_askers_and_whom_they_excluded():
    """Only another replica could tell a restored silo, whose `usage` otherwise omits the name."""
    harness = Harness(measurements=["code"] * 3)
    harness.send_batch(create_query(["bank-1"]))
    for node in harness.nodes:
        assert [list_known_askers(node, f"bank-{n}") for n in (1, 2)] == [[], ["bank-0/alice"]]


async def test_only_a_new_peer_of_the_same_code_learns_the_earlier_askers():
    harness = Harness(measurements=["code", "code", "other code"])
    first, *others = harness.nodes
    add_askers(first.sessions.askers, time.time(), ["a/alice"])
    for node in others:
        harness.peer_links[first, node].close()
        harness.connect_nodes(first, node)
    harness.deliver_messages()
    assert [list_known_askers(node, "bank-1") for node in others] == [["a/alice"], []]


async def test_peer_that_stops_reading_is_dialed_again():
    harness = Harness(measurements=["code"] * 2)
    link = harness.peer_links[tuple(harness.nodes)]
    link.queued_bytes, link.close = MAX_QUEUED_BATCH_BYTES + 1, mock.Mock()
    harness.send_batch()
    assert (link.close.call_count, PeerKind.BATCH in dict(link.sent)) == (1, False)

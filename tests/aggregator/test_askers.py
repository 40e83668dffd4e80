from types import SimpleNamespace
from unittest import mock

from fedanswer.common.protocol.encoding import decode_message, remove_padding
from fedanswer.common.protocol.fanout import SECONDS_PER_DAY, KnownAskers
from fedanswer.enclave.aggregator.askers import MAX_ASKERS, AskerHistory, AskerReport, encode_askers
from fedanswer.enclave.aggregator.peers import MAX_QUEUED_ASKER_BYTES, PeerLinks
from tests.aggregator.test_fanout import Harness, create_query


def add_askers(history, timestamp_s, askers, excluded=frozenset()):
    history.add_report(AskerReport(timestamp_s, dict.fromkeys(askers, excluded)))


def open_peer_link(peers, measurement="code"):
    link = mock.Mock(peer=SimpleNamespace(measurement=measurement), queued_bytes=0)
    peers.handle_open(link)
    return link


def list_payloads(link):
    return [call.args[1] for call in link.send.call_args_list]


def list_reports(link):
    return [decode_message(remove_padding(each), AskerReport) for each in list_payloads(link)]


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


def test_peers_of_the_same_code_learn_of_earlier_and_later_askers(monkeypatch):
    peers, now_s = PeerLinks(0, "code"), 1000.0
    monkeypatch.setattr("time.time", lambda: now_s)
    peers.report_askers(AskerReport(now_s, {"a/alice": frozenset("b")}), 256)
    same, other = open_peer_link(peers), open_peer_link(peers, "other code")
    peers.report_askers(AskerReport(now_s, {"a/bob": frozenset()}), 256)
    expected = [{"a/alice": frozenset("b")}, {"a/bob": frozenset()}]
    assert [report.exclusions for report in list_reports(same)] == expected
    assert list_reports(other) == []


def test_batch_report_reveals_neither_new_askers_nor_their_number():
    link = open_peer_link(peers := PeerLinks(0, "code"))
    for askers in (["a/alice"], ["a/alice"], ["a/alice", "a/" + "b" * 128]):
        peers.report_askers(AskerReport(0.0, dict.fromkeys(askers, frozenset("b"))), 512)
    first_size, *other_sizes = map(len, list_payloads(link))
    assert other_sizes == [first_size] * 2


def test_day_report_keeps_its_size_and_the_newest_of_too_many_long_names():
    askers = [f"a/{index}" + "\U0001f642" * 120 for index in range(MAX_ASKERS)]
    add_askers(short := AskerHistory(), 0, ["a/alice"])
    add_askers(long := AskerHistory(), 0, askers, frozenset("bc"))
    assert len(payload := long.encode_day_report(0.0)) == len(short.encode_day_report(0.0))
    assert [*decode_message(remove_padding(payload), AskerReport).exclusions][-500:] == askers[
        -500:
    ]


def test_peer_that_stops_reading_is_dialed_again():
    link = open_peer_link(peers := PeerLinks(0, "code"))
    link.queued_bytes = MAX_QUEUED_ASKER_BYTES
    peers.report_askers(AskerReport(0.0, {"a/alice": frozenset()}), 256)
    assert (link.close.call_count, link.send.call_count) == (1, 0)


async def test_batch_report_does_not_reveal_that_a_disconnected_silo_was_excluded():
    harness = Harness(member_count=6)
    link = open_peer_link(peers := PeerLinks(0, "code"))
    harness.peers.report_askers = peers.report_askers
    harness.fan_out.handle_close(harness.links[4])
    known = []
    for excluded in (["bank-4"], []):
        batch = harness.fan_out.send_batch([create_query(excluded)])
        (history := AskerHistory()).add_report(list_reports(link)[-1])
        known.append(history.get_askers("bank-4", batch.timestamp_s).askers)
    assert len(set(map(len, list_payloads(link)))) == 1
    assert known == [[], ["a/b"]]

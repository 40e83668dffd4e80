from fedanswer.common.protocol.encoding import decode_message, remove_padding
from fedanswer.common.protocol.fanout import SECONDS_PER_DAY, KnownAskers
from fedanswer.enclave.aggregator.askers import MAX_ASKERS, AskerHistory, encode_askers


def test_silo_learns_only_todays_askers_that_did_not_always_exclude_it():
    history = AskerHistory()
    history.add_askers(0, ["a/yesterday"], frozenset())
    history.add_askers(SECONDS_PER_DAY, ["a/alice", "a/bob"], frozenset("bc"))
    history.add_askers(SECONDS_PER_DAY, ["a/bob"], frozenset("cd"))
    expected = [[], ["a/bob"], ["a/alice", "a/bob"]]
    assert [history.get_askers(silo).askers for silo in "cbd"] == expected


def test_invented_askers_displace_the_oldest():
    history = AskerHistory()
    for index in range(3 * MAX_ASKERS):
        history.add_askers(0, [f"a/{index}"], frozenset())
    askers = history.get_askers("b").askers
    assert len(askers) <= MAX_ASKERS + 1
    assert askers[-1] == f"a/{index}"


def test_message_keeps_its_size_and_the_newest_of_too_many_long_names():
    askers = [f"a/{index}" + "\U0001f642" * 120 for index in range(MAX_ASKERS)]
    payload = encode_askers(KnownAskers(0.0, askers))
    assert len(payload) == len(encode_askers(KnownAskers(0.0, ["a/alice"])))
    assert set(askers[-500:]) <= set(decode_message(remove_padding(payload), KnownAskers).askers)

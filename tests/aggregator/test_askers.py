from fedanswer.enclave.aggregator.askers import MAX_ASKERS, AskerHistory
from fedanswer.protocol.fanout import SECONDS_PER_DAY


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

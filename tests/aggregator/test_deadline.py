import math
from types import SimpleNamespace

import pytest

from fedanswer.common.protocol.answer import Outcome
from fedanswer.enclave.aggregator.deadline import STALL_THRESHOLD, Collector, SiloMonitor

CONTRIBUTED = bytes([Outcome.CONTRIBUTED] * 2)
POLICY = SimpleNamespace(members="abc", quorum=2, grace_period_ms=250, silence_margin_ms=60)


def create_monitor(*round_trips_s):
    monitor = SiloMonitor()
    for batch_id, round_trip_s in enumerate(round_trips_s, 1):
        monitor.record_send(batch_id, 0)
        monitor.record_acknowledgment(batch_id, round_trip_s)
    return monitor


def create_collector(last_monitor=None, reply_times_s=(0.01, 0.02), acknowledged_at_s=0.005):
    monitors = {0: SiloMonitor(), 1: SiloMonitor(), 2: last_monitor or create_monitor(0.04)}
    collector = Collector(POLICY, 2, monitors, 0)
    for silo, now_s in enumerate(reply_times_s):
        collector.record_acknowledgment(silo, acknowledged_at_s)
        collector.record_reply(silo, CONTRIBUTED, now_s)
    return collector


def test_wait_ends_when_all_have_replied():
    assert create_collector(reply_times_s=(0, 0, 0)).get_wait_limit() == (-math.inf, "all_replied")


def test_silo_that_acknowledged_keeps_the_grace_period_from_quorum():
    collector = create_collector(reply_times_s=(0.25, 0.5))
    collector.record_acknowledgment(2, 0.04)
    assert collector.get_wait_limit() == (0.75, "grace_period")
    assert collector.get_outcomes()[:, 0].tolist() == [*CONTRIBUTED, Outcome.TIMEOUT]


@pytest.mark.parametrize("round_trip_s", [0.01, 0.04, 0.15])
def test_silent_silo_is_given_up_after_its_own_round_trip_and_the_margin(round_trip_s):
    limit = create_collector(create_monitor(round_trip_s)).get_wait_limit()
    assert limit == (pytest.approx(round_trip_s + 0.06), "responsive_replied")


def test_delay_that_a_quorum_shares_is_not_a_silence():
    collector = create_collector(reply_times_s=(1, 1), acknowledged_at_s=1)
    assert collector.get_wait_limit()[0] == pytest.approx(1.06)


def test_pause_barely_raises_the_round_trip_and_distance_does():
    assert create_monitor(0.04, 0.04, 2).round_trip_s < 0.16
    assert create_monitor(0.04, *[0.5] * 30).round_trip_s > 0.5


def test_silo_that_was_given_up_is_awaited_only_for_quorum_until_it_acknowledges():
    monitor = create_monitor(0.04)
    create_collector(monitor).mark_overdue(2)
    assert create_collector(monitor).get_wait_limit() == (-math.inf, "responsive_replied")
    assert not create_collector(monitor, reply_times_s=(0,)).has_quorum
    collector = create_collector(monitor)
    monitor.record_acknowledgment(3, 0)
    collector.record_acknowledgment(2, 0)
    assert collector.get_wait_limit()[1] == "grace_period"


def test_silo_that_only_acknowledges_is_stalled_until_it_catches_up():
    monitor, states = create_monitor(*[0.04] * 5), []
    for batch_id in range(1, STALL_THRESHOLD + 3):
        create_collector(monitor).mark_overdue(batch_id)
        states.append(monitor.is_stalled)
    assert states == [False, False, True, True, True]
    monitor.clear_overdue(1)
    monitor.clear_overdue(5)
    assert monitor.is_stalled
    monitor.clear_overdue(4)
    assert not monitor.is_stalled


def test_quorum_counts_each_query_separately():
    collector = create_collector(reply_times_s=(0,))
    collector.record_reply(1, bytes([Outcome.CONTRIBUTED, Outcome.TRUNCATED]), 0)
    assert not collector.has_quorum
    collector.record_reply(2, bytes([Outcome.FAILED, Outcome.CONTRIBUTED]), 0)
    assert collector.has_quorum


def test_silo_cannot_report_itself_as_excluded():
    collector = create_collector()
    collector.record_reply(2, bytes([Outcome.EXCLUDED, Outcome.CONTRIBUTED]), 0.5)
    assert collector.get_outcomes()[2].tolist() == [Outcome.MALFORMED_REPLY] * 2

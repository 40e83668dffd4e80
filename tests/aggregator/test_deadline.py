import math
from random import Random
from types import SimpleNamespace

import pytest

from fedanswer.common.protocol.answer import Outcome
from fedanswer.enclave.aggregator.deadline import (
    LAGGING_GRACE_S,
    REPORT_LIFETIME_S,
    Collector,
    SiloMonitor,
)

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
    collector = Collector(2, POLICY, 2, monitors, 0)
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
    create_collector(monitor).record_first_answer(0.1)
    expected_limit = -math.inf, "responsive_replied"
    assert create_collector(monitor).get_wait_limit() == expected_limit
    assert create_collector(monitor, reply_times_s=(0,)).get_wait_limit()[0] == math.inf
    collector = create_collector(monitor)
    monitor.record_acknowledgment(2, 0)
    collector.record_acknowledgment(2, 0)
    assert collector.get_wait_limit()[1] == "grace_period"


def test_open_batches_stop_waiting_once_a_silo_has_trailed_three():
    monitor = create_monitor(0.04, 0.04)
    collectors = [create_collector(monitor) for _ in range(3)]
    for collector in collectors:
        collector.record_acknowledgment(2, 0)
    for collector in collectors:
        assert collectors[0].get_wait_limit()[1] == "grace_period"
        collector.review_silos(0.1, 0.1)
        collectors[0].review_silos(0.1, -math.inf)
    assert collectors[0].get_wait_limit()[1] == "responsive_replied"


@pytest.mark.parametrize(
    ("reports", "expected_rule"),
    [
        ([(1, 0.02)], "grace_period"),
        ([(1, 0.01), (1, 0.02)], "grace_period"),
        ([(1, 0.02 - REPORT_LIFETIME_S), (2, 0.02)], "grace_period"),
        ([(1, 0.01), (2, 0.02)], "responsive_replied"),
    ],
)
def test_silo_is_not_awaited_once_two_replicas_have_lately_found_it_late(reports, expected_rule):
    collector = create_collector(monitor := create_monitor(0.04))
    collector.record_acknowledgment(2, 0)
    for slot, now_s in reports:
        monitor.record_late_report(slot, now_s)
    collector.review_silos(0.03, -math.inf)
    assert collector.get_wait_limit()[1] == expected_rule
    collector.record_reply(2, CONTRIBUTED, 0.04)
    assert monitor.is_keeping_up(0.04)


def test_silo_that_is_not_awaited_is_judged_before_it_replies():
    monitor = create_monitor(0.04)
    create_collector(monitor).record_first_answer(0.1)
    for _ in range(2):
        (collector := create_collector(monitor)).review_silos(0.1, 0.1)
        assert (collector.pop_late_silos(), collector.pop_late_silos()) == ([2], [])
    monitor.record_acknowledgment(2, 0.2)
    assert not monitor.is_keeping_up(0.2)


def list_waits(delays_s, interval_s=0.1):
    """Return each first answer's wait, if one silo acknowledges and then takes `delays_s`."""
    monitors, waits_s = {silo: SiloMonitor() for silo in range(3)}, []
    for batch_id, delay_s in enumerate(delays_s, 1):
        collector = Collector(batch_id, POLICY, 2, monitors, sent_at_s := batch_id * interval_s)
        for silo, monitor in monitors.items():
            monitor.record_send(batch_id, sent_at_s)
            monitor.record_acknowledgment(batch_id, sent_at_s)
            collector.record_acknowledgment(silo, sent_at_s)
        for silo in (0, 1):
            collector.record_reply(silo, CONTRIBUTED, sent_at_s)
        waits_s.append(min(collector.get_wait_limit()[0] - sent_at_s, delay_s))
        if waits_s[-1] < delay_s:
            collector.record_first_answer(sent_at_s + waits_s[-1])
        collector.review_silos(sent_at_s + delay_s, sent_at_s + delay_s)
        collector.record_reply(2, CONTRIBUTED, sent_at_s + delay_s)
    return waits_s


def test_silo_with_occasional_slow_batches_is_always_awaited():
    delays_s = ([0.03] * 18 + [0.2] * 2) * 20
    assert list_waits(delays_s) == delays_s


@pytest.mark.parametrize(("min_delay_s", "max_delay_s"), [(0, 0.15), (0.2, 0.2), (1, 2)])
def test_slow_or_jittery_silo_soon_stops_setting_the_latency(min_delay_s, max_delay_s):
    random = Random(0)
    waits_s = list_waits([random.uniform(min_delay_s, max_delay_s) for _ in range(1000)])
    assert max(waits_s[10:]) < 1.01 * LAGGING_GRACE_S
    assert sum(waits_s[10:]) < 200 * LAGGING_GRACE_S


@pytest.mark.parametrize(
    ("timely_count", "interval_s", "expected_wait_s"),
    [(5, 0.1, LAGGING_GRACE_S), (30, 0.1, 0.05), (1, 10, 0.05)],
)
def test_silo_is_awaited_again_only_after_it_has_stayed_current(
    timely_count, interval_s, expected_wait_s
):
    waits_s = list_waits([0.3] * 10 + [0] * timely_count + [0.05], interval_s)
    assert waits_s[-1] == pytest.approx(expected_wait_s)


def test_quorum_counts_each_query_separately():
    collector = create_collector(reply_times_s=(0,))
    collector.record_reply(1, bytes([Outcome.CONTRIBUTED, Outcome.TRUNCATED]), 0)
    assert not collector.has_quorum
    collector.record_reply(2, bytes([Outcome.FAILED, Outcome.CONTRIBUTED]), 0)
    assert collector.has_quorum


def test_one_silos_refusal_is_no_quorum_and_makes_no_other_silo_late():
    collector = create_collector(reply_times_s=())
    collector.record_reply(0, bytes([Outcome.LIMIT_EXCEEDED] * 2), 0.005)
    collector.review_silos(0.1, 0.1)
    assert (collector.has_quorum, collector.pop_late_silos()) == (False, [])
    collector.record_reply(1, CONTRIBUTED, 0.11)
    assert collector.quorum_at_s == 0.11


def test_silo_cannot_report_itself_as_excluded():
    collector = create_collector()
    collector.record_reply(2, bytes([Outcome.EXCLUDED, Outcome.CONTRIBUTED]), 0.5)
    assert collector.get_outcomes()[2].tolist() == [Outcome.MALFORMED_REPLY] * 2

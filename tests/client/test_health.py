"""The coordinator's grades of aggregators."""

import math

import pytest

from fedanswer.common.protocol.host import Health
from fedanswer.member.client.circuit_breaker import CircuitBreaker
from fedanswer.operator.coordinator.health import PING_INTERVAL_S, HealthTracker, has_new_failure


def grade_aggregators(round_trips_s=(0, 0, 0), fields=({}, {}, {}), tick_count=20):
    tracker = HealthTracker("abc")
    for tick in range(tick_count):
        for history, delay_s, values in zip(
            tracker.histories.values(), round_trips_s, fields, strict=True
        ):
            history.pinged_at_s = min(history.pinged_at_s, now_s := tick * PING_INTERVAL_S)
            if delay_s < math.inf or not tick:
                history.record_health(Health(now_s, **values), now_s + (delay_s if tick else 0))
        tracker.update_report(now_s + PING_INTERVAL_S, now_s + PING_INTERVAL_S)
    return " ".join(each.state.name for each in tracker.report.aggregators.values())


@pytest.mark.parametrize(
    ("round_trips_s", "tick_count", "expected"),
    [
        ((0.002, 0.06, 0.005), 20, "READY SLOW READY"),
        ((0.06, 0.06, 0.05), 20, "READY READY READY"),
        ((0, math.inf, 0), 6, "READY SUSPECT READY"),
        ((math.inf, math.inf, 0), 20, "DOWN DOWN READY"),
    ],
)
def test_only_an_outlier_is_slow(round_trips_s, tick_count, expected):
    assert grade_aggregators(round_trips_s, tick_count=tick_count) == expected


@pytest.mark.parametrize(("has_heard_quorum", "expected"), [(False, "STALLED"), (True, "SUSPECT")])
def test_stalled_aggregator_is_suspect_only_if_another_hears_the_silos(has_heard_quorum, expected):
    fields = {"is_stalled": True}, {"has_heard_quorum": has_heard_quorum}, {}
    assert grade_aggregators(fields=fields) == f"{expected} READY READY"


@pytest.mark.parametrize(
    ("has_heard_quorum", "expected"),
    [(False, "STALLED STALLED STALLED"), (True, "SUSPECT SUSPECT READY")],
)
def test_last_aggregator_to_notice_a_stall_attracts_no_load(has_heard_quorum, expected):
    fields = {"is_stalled": True}, {"is_stalled": True}, {"has_heard_quorum": has_heard_quorum}
    assert grade_aggregators(fields=fields) == expected


@pytest.mark.parametrize(
    ("short_wait_s", "heard_count", "expected"),
    [(1, 3, "SUSPECT"), (1, 2, "READY"), (0, 3, "READY")],
)
def test_query_without_its_own_quorum_moves_only_if_another_aggregator_hears_the_silo(
    short_wait_s, heard_count, expected
):
    waiting = {"short_wait_s": short_wait_s, "oldest_ages_s": (short_wait_s, 0)}
    fields = {**waiting, "responsive_share": 2 / 3}, {"heard_share": heard_count / 3}, {}
    assert grade_aggregators(fields=fields) == f"{expected} READY READY"


@pytest.mark.parametrize(
    ("counts", "expected"),
    [
        ([(2, 3), (0, 5), (1, 4)], "READY READY READY"),
        ([(1, 5), (0, 5), (0, 5)], "PARTIAL READY READY"),
        ([(0, 5), (0, 0), (0, 0)], "READY READY READY"),
    ],
)
def test_starved_silos_neither_move_the_load_nor_hide_a_broken_link(counts, expected):
    fields = [
        {"unreachable_share": unreachable_count / 120, "lagging_share": lagging_count / 120}
        for unreachable_count, lagging_count in counts
    ]
    assert grade_aggregators(fields=fields) == expected


@pytest.mark.parametrize(("share", "expected"), [(1 / 120, "PARTIAL"), (5 / 2700, "READY")])
def test_few_broken_links_of_a_large_roster_change_no_grade(share, expected):
    fields = {"unreachable_share": share}, {}, {}
    assert grade_aggregators(fields=fields) == f"{expected} READY READY"


def test_aggregator_that_was_slow_is_passed_over_until_it_is_needed():
    tracker, states = HealthTracker("abc"), []
    phases = [(3, 0.2, False), (400, 0, False), (1, 0, True), (800, 0, False)]
    for tick_count, delay_s, is_saturated in phases:
        for _ in range(tick_count):
            for name, history in tracker.histories.items():
                history.pinged_at_s = 0
                health = Health(0, is_saturated=is_saturated and name == "c")
                history.record_health(health, delay_s * (name == "b"))
            tracker.update_report(0, 0)
        states.append(tracker.report.get_state("b").name)
    assert states == ["SLOW", "SLOW", "READY", "READY"]


def test_coordinator_announces_its_first_stall_and_reports_it_for_long():
    tracker = HealthTracker("abc")
    healthy_report = tracker.report
    assert tracker.update_report(0, 0.08)
    assert not any(tracker.update_report(0, 0) for _ in range(200))
    assert has_new_failure(healthy_report, tracker.report)


def test_breaker_stays_open_for_as_long_as_failures_have_lasted():
    breaker, durations_s = CircuitBreaker(), []
    for now_s in (0, 0.25, 1, 3, 60):
        breaker.record_failure(now_s)
        durations_s.append(breaker.open_until_s - now_s)
    assert durations_s == [0.5, 0.5, 1, 3, 0.5]


def test_overload_without_one_aggregator_does_not_prolong_an_earlier_outage():
    tracker, flags = HealthTracker("abc"), []
    for now_s, names in enumerate(["abc", "", *["ab"] * 20]):
        for name, history in tracker.histories.items():
            history.record_disconnection()
            if name in names:
                history.pinged_at_s = now_s
                history.record_health(Health(now_s, is_saturated=True), now_s)
        tracker.update_report(now_s, now_s)
        flags.append(tracker.report.has_recent_outage)
    assert flags == [False] + [True] * 9 + [False] * 12


@pytest.mark.parametrize(
    ("round_trips_s", "expected_backlog_s"), [((0, 1), 1), ((0, 1, 0), 0), ((1, 0.8, 0), 0.8)]
)
def test_one_pause_that_has_ended_is_no_backlog(round_trips_s, expected_backlog_s):
    history = HealthTracker("a").histories["a"]
    for round_trip_s in round_trips_s:
        history.pinged_at_s = 0
        history.record_health(Health(0), round_trip_s)
    assert history.get_backlog_s() == expected_backlog_s + PING_INTERVAL_S

"""A client whose timer is late, in an overload and beside a service that has spare capacity."""

import pytest
from msgspec.structs import replace

from fedanswer.common.protocol.host import Health
from fedanswer.common.protocol.relay import AggregatorState as State
from fedanswer.common.protocol.requests import OVERLOADED
from fedanswer.member.client.calls import Cause
from fedanswer.operator.coordinator.health import HealthTracker, has_new_failure
from tests.client.test_calls import Harness


def run_late_tick(harness, interval_s, stopped_s=0.0):
    harness.now_s += interval_s
    harness.send_reports()
    harness.scheduler.handle_tick(harness.now_s, stopped_s)
    harness.run_callers()


def create_harness(state, has_long_queue=True):
    def create_response():
        response = Harness.create_response(harness)
        return replace(response, report=replace(response.report, has_long_queue=has_long_queue))

    harness = Harness()
    harness.create_response = create_response
    harness.send_reports(**dict.fromkeys("abc", state))
    return harness


@pytest.mark.parametrize(("interval_s", "expected_count"), [(0.05, 21), (0.4, 11)])
def test_only_a_lagging_client_holds_a_heavy_investigators_calls(interval_s, expected_count):
    harness = create_harness(State.CONGESTED)
    harness.add_calls(10)
    run_late_tick(harness, interval_s)
    harness.add_calls(10)
    harness.add_calls(1, "light")
    assert len(harness.attempts) == expected_count
    assert harness.attempts[-1].call.investigator == "light"


def test_lagging_client_also_holds_the_calls_of_many_light_investigators():
    harness = create_harness(State.CONGESTED)
    harness.add_calls(1)
    run_late_tick(harness, 0.4)
    for index in range(20):
        harness.add_calls(1, f"investigator-{index}")
    assert len(harness.attempts) == 4


@pytest.mark.parametrize("blocked_s", [0.2, 0.5, 1])
@pytest.mark.parametrize("waited_s", [0.05, 1.5])
def test_single_stall_beside_a_congested_service_refuses_nothing(blocked_s, waited_s):
    harness = create_harness(State.CONGESTED)
    harness.add_calls(10)
    harness.advance_time(waited_s)
    run_late_tick(harness, blocked_s)
    harness.add_calls(10)
    harness.advance_time(0.25)
    assert (len(harness.attempts), harness.refused) == (20, [])


def test_pong_before_the_first_tick_is_no_lag():
    harness = create_harness(State.CONGESTED)
    harness.add_calls(10)
    for interval_s in (0.01, 0.19):
        run_late_tick(harness, interval_s)
    harness.add_calls(10)
    assert len(harness.attempts) == 20


@pytest.mark.parametrize("blocked_s", [0.15, 0.3, 0.5, 1])
@pytest.mark.parametrize("calls_per_tick", [1, 5, 30])
@pytest.mark.parametrize("tick_count", [1, 40])
@pytest.mark.parametrize("state", [State.READY, State.CONGESTED])
def test_caller_that_blocks_its_event_loop_is_never_refused(
    blocked_s, calls_per_tick, tick_count, state
):
    """Slow silos alone make the service CONGESTED."""
    harness = create_harness(state, has_long_queue=False)
    harness.add_calls(1)
    for interval_s in [blocked_s] * tick_count + [0.05] * 20:
        sent_count = len(harness.attempts)
        run_late_tick(harness, interval_s)
        harness.add_calls(calls_per_tick)
        harness.answer_attempts(sent_count)
    assert harness.refused == []


@pytest.mark.parametrize(("interval_s", "stopped_s"), [(0.3, 0), (0.1, 0.3)])
def test_lagging_client_ends_calls_early_enough_in_an_overload(interval_s, stopped_s):
    harness = create_harness(State.CONGESTED)
    harness.add_calls(10)
    while not harness.refused:
        run_late_tick(harness, interval_s, stopped_s)
    assert harness.refused[0][2] + interval_s + stopped_s < 3


@pytest.mark.parametrize(
    ("state", "fields"),
    [(State.READY, {}), (State.CONGESTED, {"waits_for_all": True}), (State.CONGESTED, {"cost": 0})],
)
def test_lag_shortens_no_other_deadline(state, fields):
    harness = create_harness(state)
    harness.add_calls(10, **fields)
    for _ in range(9):
        run_late_tick(harness, 0.3)
    assert harness.refused == []


def test_client_that_was_refused_keeps_a_margin_for_its_bulk_calls():
    harness = create_harness(State.CONGESTED)
    harness.add_calls(10)
    harness.add_calls(1, "light")
    harness.scheduler.handle_failure(harness.attempts[9], Cause.OVERLOADED, OVERLOADED, 0)
    harness.advance_time(2.6)
    # Her first two calls count as light.
    assert [each[:2] for each in harness.refused] == [("alice", "overloaded")] * 8


def test_lagging_client_holds_no_wait_for_all_silos():
    harness = create_harness(State.READY)
    harness.add_calls(10, waits_for_all=True)
    run_late_tick(harness, 0.4)
    harness.add_calls(10, waits_for_all=True)
    assert len(harness.attempts) == 20


@pytest.mark.parametrize(
    ("queue_wait_s", "queued_cost", "expected"),
    [(0.3, 500, False), (1, 20, False), (0.6, 200, True)],
)
def test_coordinator_reports_only_a_long_wait_of_many_queries(queue_wait_s, queued_cost, expected):
    tracker = HealthTracker("a")
    tracker.histories["a"].pinged_at_s = 0
    tracker.histories["a"].record_health(
        Health(0, True, queue_wait_s=queue_wait_s, queued_cost=queued_cost), 0
    )
    tracker.update_report(0, 0)
    assert tracker.report.has_long_queue is expected


def test_clients_hear_at_once_of_an_overloads_onset_but_not_of_its_end():
    calm = HealthTracker("a").report
    overloaded = replace(calm, has_long_queue=True)
    pairs = (calm, overloaded), (overloaded, overloaded), (overloaded, calm)
    assert [has_new_failure(*pair) for pair in pairs] == [True, False, False]


@pytest.mark.parametrize("has_long_queue", [False, True])
def test_early_stall_of_the_caller_extends_a_call_only_outside_an_overload(has_long_queue):
    harness = create_harness(State.CONGESTED, has_long_queue)
    harness.add_calls(1)
    run_late_tick(harness, 0.45, stopped_s=0.4)
    while not harness.refused:
        run_late_tick(harness, 0.05)
    assert (harness.refused[0][2] + 0.4 < 3) is has_long_queue


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-overload-on-10-cpus.md")
def test_call_ends_in_time_although_its_clients_lag_grows_near_the_deadline():
    harness = create_harness(State.CONGESTED)
    harness.add_calls(1)
    for interval_s in [0.2] * 13 + [0.5]:
        run_late_tick(harness, interval_s)
    assert harness.refused[0][2] < 3

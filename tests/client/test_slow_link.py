"""Calls behind a link that cannot carry all their responses within one deadline."""

from collections import Counter

import pytest

from fedanswer.common.protocol.relay import AggregatorState as State
from fedanswer.common.protocol.relay import RelayResponse
from fedanswer.member.client import calls, window
from tests.client.test_calls import Harness


def deliver_responses(harness, responses_per_tick, max_count=None):
    """The service answers at once, and its responses queue. Return the attempts that they end."""
    delivered = []
    while harness.attempts and len(delivered) != max_count:
        harness.settled_until_s = harness.now_s
        harness.advance_time(calls.TICK_INTERVAL_S)
        for _ in range(min(responses_per_tick, len(harness.attempts))):
            delivered.append(attempt := harness.attempts.popleft())
            link, sent_at_s = attempt.route.coordinator, attempt.sent_at_s
            response = RelayResponse(sent_at_s, sent_at_s, link.report, b"")
            harness.table.record_response(link, response, sent_at_s, harness.now_s)
            harness.scheduler.remove_call(attempt.call, harness.now_s)
            harness.run_callers()
    return delivered


@pytest.fixture
def harness():
    """One coordinator, as one queue holds all responses."""
    harness = Harness()
    harness.table.record_disconnection(harness.table.coordinators[1])
    return harness


@pytest.mark.parametrize(
    ("count", "cost", "responses_per_tick"), [(200, 1, 1), (500, 1, 4), (1000, 1, 4), (256, 0, 2)]
)
def test_burst_is_slowed_and_neither_refused_nor_repeated(harness, count, cost, responses_per_tick):
    harness.add_calls(count, cost=cost)
    attempts = deliver_responses(harness, responses_per_tick)
    assert (len(attempts), harness.refused) == (count, [])
    assert min(each.get_timeout_s(each.sent_at_s) for each in attempts) > 1


def test_verification_that_queued_on_the_link_leaves_a_burst_its_time(harness):
    harness.add_calls(500)
    deliver_responses(harness, 4, max_count=320)
    attempt = harness.attempts.pop()
    harness.scheduler.record_verification(attempt, harness.now_s)
    assert attempt.get_timeout_s(harness.now_s) > 2.5


def test_window_shrinks_to_what_the_link_carries(harness):
    harness.add_calls(1500)
    deliver_responses(harness, 4, max_count=1000)
    assert 20 < len(harness.attempts) < 80 * 1.5


@pytest.mark.parametrize("round_trip_s", [0.75, 0.95])
@pytest.mark.parametrize("fast_round_count", [0, 2])
def test_window_recovers_from_latency_that_it_does_not_cause(
    harness, round_trip_s, fast_round_count
):
    """The bandwidth is unlimited, so each round trip returns all responses."""
    harness.add_calls(6000)
    window_sizes = []
    for duration_s in [calls.TICK_INTERVAL_S] * fast_round_count + [round_trip_s] * 12:
        harness.advance_time(duration_s - calls.TICK_INTERVAL_S)
        window_sizes.append(count := len(harness.attempts))
        deliver_responses(harness, count, max_count=count)
    assert harness.refused == []
    assert min(window_sizes) > calls.MIN_BURST_SIZE
    assert window_sizes[-1] == calls.MAX_CALLS_IN_FLIGHT


def test_calls_end_once_a_backlogged_link_stops(harness):
    harness.add_calls(500)
    deliver_responses(harness, 4, max_count=320)
    harness.advance_time(6)
    assert Counter(code for _, code, _ in harness.refused) == {"unavailable": 180}


def test_calls_below_the_size_of_a_burst_are_slowed_and_not_refused(harness):
    harness.add_calls(calls.MIN_BURST_SIZE)
    assert (len(deliver_responses(harness, 1)), harness.refused) == (calls.MIN_BURST_SIZE, [])


def test_call_that_joins_a_backlog_leaves_its_aggregator_time(harness):
    harness.add_calls(calls.MIN_BURST_SIZE)
    deliver_responses(harness, 1, max_count=60)
    harness.add_calls(1)
    assert harness.attempts[-1].get_timeout_s(harness.now_s) > 2.5


@pytest.mark.parametrize("cause", ["congested_service", "slow_coordinator", "one_late_response"])
def test_other_delays_extend_no_deadline_outside_a_burst(harness, cause):
    link = harness.table.coordinators[0]
    if cause == "congested_service":
        harness.states = dict.fromkeys("abc", State.CONGESTED)
    harness.add_calls(calls.MIN_BURST_SIZE)
    interval_s = 2.5 if cause == "one_late_response" else 0.5
    for _ in range(round(2.5 / interval_s)):
        harness.now_s += interval_s
        relayed_at_s = harness.now_s if cause == "slow_coordinator" else 0
        response = RelayResponse(relayed_at_s, relayed_at_s, harness.create_response().report, b"")
        harness.table.record_response(link, response, 0, harness.now_s)
    harness.scheduler.handle_tick(window.DEADLINE_S)
    assert len(harness.refused) == calls.MIN_BURST_SIZE


@pytest.mark.parametrize("round_trip_s", [0.5, 0.8])
def test_lasting_rise_of_latency_is_no_backlog(harness, round_trip_s):
    link = harness.table.coordinators[0]
    for index in range(20):
        sent_at_s = 0.2 * index
        relayed_at_s, harness.now_s = sent_at_s + round_trip_s / 2, sent_at_s + round_trip_s
        response = RelayResponse(relayed_at_s, relayed_at_s, link.report, b"")
        harness.table.record_response(link, response, sent_at_s, harness.now_s)
    harness.add_calls(1, waits_for_all=True)
    assert harness.attempts[0].get_timeout_s(harness.now_s) + round_trip_s < window.DEADLINE_S


@pytest.mark.parametrize("round_trip_s", [0.3, 0.6, 1.2])
@pytest.mark.parametrize("waits_for_all", [False, True])
def test_gradual_rise_of_latency_leaves_a_call_its_deadline(harness, round_trip_s, waits_for_all):
    link = harness.table.coordinators[0]
    for index in range(40):
        sent_at_s = 0.25 * index
        harness.now_s = sent_at_s + round_trip_s * min(index / 20, 1)
        response = RelayResponse(sent_at_s, sent_at_s, link.report, b"")
        harness.table.record_response(link, response, sent_at_s, harness.now_s)
    harness.add_calls(1, waits_for_all=waits_for_all)
    assert 2.5 < harness.attempts[0].get_timeout_s(harness.now_s) + round_trip_s < window.DEADLINE_S

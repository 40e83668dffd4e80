"""Routes, retries and refusals of single calls."""

import asyncio
import itertools
import math
from collections import Counter
from string import ascii_lowercase
from types import SimpleNamespace
from unittest import mock

import pytest

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.relay import AggregatorState as State
from fedanswer.common.protocol.relay import HealthReport
from fedanswer.common.protocol.requests import NOT_HELD, OVERLOADED
from fedanswer.member.client import calls, connection, loop_clock
from fedanswer.member.client.routes import Link
from fedanswer.member.client.transport import Transport
from fedanswer.member.silo.release.calls import MAX_WAIVER_COUNT
from tests.client.harness import BELOW_QUORUM, UNAVAILABLE, Harness

FOLLOW_UP = {"waits_for_all": True, "is_follow_up": True, "cost": 0}


@pytest.fixture
def harness():
    return Harness()


def count_calls_by_aggregator(harness, call_count):
    counts = Counter()
    for _ in range(call_count):
        harness.add_calls(1)
        counts[harness.attempts[0].aggregator] += 1
        harness.answer_attempts(1)
    return counts


def test_busy_client_verifies_all_aggregators_and_spreads_its_calls():
    harness = Harness(ascii_lowercase[:24])
    harness.verified.clear()
    count_calls_by_aggregator(harness, 7)
    assert len(harness.verified) == 1
    count_calls_by_aggregator(harness, 500)
    counts = count_calls_by_aggregator(harness, 4800)
    assert len(counts) == 24
    assert 150 < min(counts.values()) < max(counts.values()) < 250


@pytest.mark.parametrize("state", [*State][1:])
def test_unhealthy_aggregator_gets_no_call_until_it_recovers(harness, state):
    harness.send_reports(c=state)
    assert count_calls_by_aggregator(harness, 50).keys() == {*"ab"}
    harness.send_reports(c=State.READY)
    assert count_calls_by_aggregator(harness, 50).keys() == {*"abc"}


@pytest.mark.parametrize("report", [HealthReport({"a": State.READY}, lag_s=0.2), HealthReport({})])
def test_slow_or_disconnected_coordinator_is_passed_over_until_it_recovers(harness, report):
    first, second = harness.table.links
    harness.table.record_report(first, report)
    harness.add_calls(1)
    harness.send_reports()
    harness.add_calls(1)
    assert [attempt.link for attempt in harness.attempts] == [second, first]


@pytest.mark.parametrize("fields", [{"waits_for_all": True}, {"cost": 16}])
def test_call_that_waits_for_silos_is_not_repeated_and_pings_stay_bounded(harness, fields):
    harness.set_flags(is_busy="cost" in fields)
    harness.add_calls(100, **fields)
    harness.advance_time(2.55)
    assert (len(harness.attempts), harness.refused) == (100, [])
    assert 1 <= harness.ping_count <= (6 if "cost" in fields else 9)


@pytest.mark.parametrize(("waits_for_all", "min_timeout_s"), [(False, 1.2), (True, 0.2)])
def test_dropped_request_is_sent_again_through_both_other_ends(
    harness, waits_for_all, min_timeout_s
):
    harness.add_calls(1, waits_for_all=waits_for_all)
    while not (harness.attempts[-1].sent_at_s or harness.refused):
        harness.advance_time()
    first, second = harness.attempts
    assert first.link is not second.link
    assert first.aggregator != second.aggregator
    assert second.call.get_timeout_s(second.link, harness.now_s) > min_timeout_s


def test_light_call_that_is_dropped_is_repeated_although_the_service_is_busy(harness):
    harness.set_flags(is_busy=True)
    harness.add_calls(1)
    harness.advance_time(2.1)
    assert len(harness.attempts) == 2


def test_call_that_later_ones_overtake_is_repeated_although_the_service_is_busy():
    harness = Harness("a")
    harness.set_flags(is_busy=True)
    harness.add_calls(1, cost=16)
    harness.advance_time(1.8)
    dropped = harness.attempts.pop()
    harness.add_calls(1, cost=16)
    harness.answer_attempts(1)
    harness.advance_time()
    assert [attempt.call for attempt in harness.attempts] == [dropped.call]


@pytest.mark.parametrize("state", [State.SUSPECT, State.DOWN])
def test_call_leaves_a_failed_aggregator_within_one_ping(harness, state):
    harness.add_calls(1)
    harness.states[harness.attempts[0].aggregator] = state
    harness.advance_time(0.35)
    first, second = harness.attempts
    assert (second.link, second.aggregator != first.aggregator) == (first.link, True)


@pytest.mark.parametrize(("waited_s", "expected_count"), [(1, 1), (2, 2)])
def test_only_an_urgent_wait_for_all_leaves_a_suspect_aggregator(harness, waited_s, expected_count):
    harness.add_calls(1, waits_for_all=True)
    harness.advance_time(waited_s)
    harness.send_reports(**{harness.attempts[0].aggregator: State.SUSPECT})
    harness.advance_time(0.1)
    assert len(harness.attempts) == expected_count


@pytest.mark.parametrize(
    ("paused_at_s", "min_timeout_s"), [(0, 1.9), (1.2, 0.8), (1.8, 0.3), (2.2, 0.1), (2.5, 0.2)]
)
def test_wait_for_all_leaves_a_paused_coordinator_in_time(harness, paused_at_s, min_timeout_s):
    harness.add_calls(1, waits_for_all=True)
    harness.advance_time(paused_at_s)
    harness.paused_links.add((first := harness.attempts.pop()).link)
    while not (harness.attempts or harness.refused):
        harness.advance_time()
    [retry] = harness.attempts
    assert retry.link is not first.link
    assert retry.aggregator != first.aggregator
    assert retry.call.get_timeout_s(retry.link, harness.now_s) > min_timeout_s


@pytest.mark.parametrize("waited_s", [2.4, 2.5, 2.6])
def test_call_is_retried_if_its_aggregator_dies_at_the_end_of_a_wait_for_all(harness, waited_s):
    harness.add_calls(1, waits_for_all=True)
    harness.now_s = waited_s
    harness.fail_attempt()
    [retry] = harness.attempts
    assert retry.call.get_timeout_s(retry.link, waited_s) > 0.1
    harness.advance_time(2.95 - waited_s)
    assert harness.list_refusal_codes() == ["unavailable"]


def test_late_failover_that_lacks_time_is_not_overloaded(harness):
    harness.add_calls(1, waits_for_all=True)
    harness.now_s = 2.6
    harness.fail_attempt()
    harness.fail_until_refused(OVERLOADED)
    assert harness.list_refusal_codes() == ["unavailable"]


@pytest.mark.parametrize("is_bulk", [False, True])
@pytest.mark.parametrize("lost_count", [0, 2, 4])
def test_searches_do_not_exceed_what_silos_charge_once(lost_count, is_bulk):
    harness, count = Harness(ascii_lowercase), 0
    harness.add_calls(1, is_bulk=is_bulk)
    while not harness.refused:
        while harness.attempts:
            harness.fail_attempt(calls.TIMED_OUT if count < lost_count else BELOW_QUORUM)
            count += 1
        harness.advance_time()
    assert count == (1 + MAX_WAIVER_COUNT if lost_count else calls.MAX_REFUSAL_COUNT)


def test_one_wave_of_losses_leaves_the_last_attempt(harness):
    harness.add_calls(1)
    while harness.now_s < 1.3:
        while harness.attempts:
            harness.fail_attempt()
        harness.advance_time()
    harness.advance_time(0.2)
    assert (len(harness.attempts), harness.refused) == (1, [])


def test_call_waits_for_a_recovery_without_repeating_its_request(harness):
    harness.send_reports(State.UNAVAILABLE)
    harness.add_calls(1)
    aggregators = []
    while harness.now_s < 2:
        aggregators += [harness.fail_attempt(UNAVAILABLE).aggregator] if harness.attempts else []
        harness.advance_time()
    assert (sorted(aggregators), harness.refused) == ([*"abc"], [])
    harness.states["b"] = State.READY
    harness.advance_time(0.35)
    assert [attempt.aggregator for attempt in harness.attempts] == ["b"]


def test_refusal_by_every_aggregator_is_final(harness):
    harness.add_calls(1)
    assert sorted(harness.fail_until_refused(BELOW_QUORUM)) == [*"abc"]
    assert (harness.list_refusal_codes(), harness.now_s < 0.2) == (["quorum_not_met"], True)


def test_call_that_met_one_overload_outlasts_a_short_stall(harness):
    harness.add_calls(1)
    harness.fail_attempt(OVERLOADED)
    harness.advance_time(0.5)
    harness.send_reports(State.STALLED)
    harness.fail_attempt(BELOW_QUORUM)
    harness.advance_time(0.5)
    harness.send_reports(State.READY)
    harness.advance_time()
    assert (len(harness.attempts), harness.refused) == (1, [])


def test_refused_hedge_does_not_end_a_call_whose_first_attempt_is_pending(harness):
    harness.add_calls(1, cost=16)
    harness.advance_time(1.4)
    harness.fail_attempt(OVERLOADED)
    harness.advance_time(0.5)
    assert (harness.answer_attempts(1), harness.refused) == (1, [])


def test_one_askers_quorum_refusals_leave_others_their_retries(harness):
    for _ in range(1000):
        harness.add_calls(1, "mallory")
        harness.fail_until_refused(BELOW_QUORUM)
        harness.run_callers()
        harness.refused.clear()
    harness.add_calls(1)
    harness.fail_attempt()
    assert len(harness.attempts) == 1


def test_follow_up_ends_when_no_live_aggregator_holds_the_replies():
    harness = Harness("abcdefgh")
    harness.send_reports(h=State.DOWN)
    harness.add_calls(1, **FOLLOW_UP)
    assert sorted(harness.fail_until_refused(NOT_HELD)) == [*"abcdefg"]
    assert harness.refused == [("alice", "unavailable", 0)]


@pytest.mark.parametrize(("state", "waited_s"), [(State.DOWN, 0), (State.SUSPECT, 2)])
def test_follow_up_whose_aggregator_fails_is_unavailable_at_once(harness, state, waited_s):
    harness.set_flags(is_busy=True)
    harness.add_calls(1, aggregator="c", **FOLLOW_UP)
    harness.advance_time(waited_s)
    harness.send_reports(c=state)
    harness.advance_time(0.1)
    assert harness.list_refusal_codes() == ["unavailable"]


@pytest.mark.parametrize(
    ("gaps_s", "expected_s"),
    [([20], 0.05), ([20, 20], 20.05), ([20, *[0.05] * 60, 20], 3.1), ([0.45], 0.05), ([0.2], 0.2)],
)
def test_only_an_isolated_stall_of_the_event_loop_is_omitted(monkeypatch, gaps_s, expected_s):
    now_s = 0
    monkeypatch.setattr(loop_clock, "time", SimpleNamespace(monotonic=lambda: now_s))
    (clock := loop_clock.LoopClock()).record_tick(calls.TICK_INTERVAL_S)
    for gap_s in gaps_s:
        now_s += gap_s
        clock.record_tick(calls.TICK_INTERVAL_S)
    assert clock.read_time() == pytest.approx(expected_s)


def test_late_tick_finds_no_coordinator_silent_whose_pong_is_unread(harness):
    harness.add_calls(1)
    harness.paused_links.update(harness.table.links)
    harness.advance_time(0.3)
    harness.now_s += 0.5
    harness.advance_time()
    assert len(harness.attempts) == 1


@pytest.mark.parametrize(("is_renewed", "expected_count"), [(False, 0), (True, 4)])
def test_stale_request_key_drops_every_key_once(is_renewed, expected_count):
    transport = mock.Mock(_verified={address: object() for address in "abcd"})
    used_key = object() if is_renewed else transport._verified["a"]
    error = FedanswerError("invalid_ciphertext", "")
    Transport._handle_response(transport, mock.Mock(aggregator="a"), used_key, None, error)
    assert len(transport._verified) == expected_count


@pytest.mark.parametrize("fields", [FOLLOW_UP, {"cost": 0}])
@pytest.mark.parametrize("quiet_s", [0, 0.05, 0.1, 0.15, 0.2])
def test_read_without_a_response_ends_in_time_between_two_pings(harness, fields, quiet_s):
    harness.set_flags(is_busy=True)
    harness.advance_time(0.25)
    harness.now_s -= quiet_s
    harness.send_reports()
    harness.now_s += quiet_s
    harness.add_calls(1, **fields)
    harness.advance_time(4)
    [(_, _, duration_s)] = harness.refused
    assert duration_s < 3


@pytest.mark.parametrize("fields", [FOLLOW_UP | {"aggregator": "c"}, {}])
def test_first_report_of_a_restarted_coordinator_ends_no_call_on_another(harness, fields):
    restarted = harness.table.links[1]
    harness.table.record_report(restarted, HealthReport(dict.fromkeys("abc", State.DOWN)))
    harness.add_calls(1, **fields)
    if not fields:
        harness.fail_attempt(BELOW_QUORUM)
    assert (len(harness.attempts), harness.refused) == (1, [])
    assert harness.table.report.get_state("c") is State.READY  # DOWN would discard its evidence.


@pytest.mark.parametrize(("outage_s", "expected_code"), [(0.2, "overloaded"), (2, "unavailable")])
def test_call_that_an_outage_delayed_is_not_overloaded(harness, outage_s, expected_code):
    for link in harness.table.links:  # A restarted coordinator has seen no outage.
        harness.table.record_disconnection(link)
    harness.add_calls(1)
    harness.advance_time(outage_s)
    harness.send_reports()
    harness.fail_until_refused(OVERLOADED)
    assert harness.list_refusal_codes() == [expected_code]


def test_calls_that_take_their_usual_time_need_few_ticks_and_pings(harness):
    for _ in range(2):
        harness.tick_count = harness.ping_count = 0
        harness.add_calls(1)
        harness.advance_time(0.4)
        harness.answer_attempts(1)
    assert harness.ping_count == 0
    harness.add_calls(1, aggregator="a", **FOLLOW_UP)
    harness.advance_time(2)
    assert (harness.ping_count, harness.tick_count <= 6) == (1, True)


@pytest.mark.parametrize("paused_at_s", [0, 0.5, 1.1, 1.6, 2.1, 2.4])
def test_follow_up_leaves_a_paused_coordinator_in_time(harness, paused_at_s):
    harness.add_calls(1, aggregator="a", **FOLLOW_UP)
    harness.advance_time(paused_at_s)
    harness.paused_links.add((first := harness.attempts.pop()).link)
    while not (harness.attempts or harness.refused):
        harness.advance_time()
    [retry] = harness.attempts
    assert (retry.link is first.link, retry.aggregator) == (False, "a")


@pytest.mark.parametrize(("stall_s", "expected_count"), [(0.2, 1), (0.5, 2)])
def test_short_stall_of_an_aggregator_repeats_no_call_that_is_not_yet_late(
    harness, stall_s, expected_count
):
    harness.add_calls(1)
    harness.advance_time(0.4)
    harness.answer_attempts(1)
    harness.add_calls(1)
    harness.advance_time(0.1)
    harness.send_reports(**{harness.attempts[0].aggregator: State.SUSPECT})
    harness.advance_time(stall_s)
    assert len(harness.attempts) == expected_count


def test_response_to_a_follow_up_is_no_sign_of_a_slow_link(harness):
    harness.add_calls(1, aggregator="a", **FOLLOW_UP)
    link = harness.attempts[0].link
    harness.advance_time(1.9)
    harness.answer_attempts(1)
    assert harness.table.links[0] is link


def test_any_response_corrects_a_round_trip_that_a_busy_start_overstated(harness):
    link = harness.table.links[0]
    link.round_trip_s = 1.0
    harness.table.record_response(link, harness.now_s - 0.04, harness.now_s)
    assert link.round_trip_s == pytest.approx(0.04)


@pytest.mark.parametrize("failed_at_count", [0, 50, math.inf])
async def test_failed_coordinator_is_dialed_rarely_while_another_serves(
    harness, monkeypatch, failed_at_count
):
    async def sleep(delay_s):
        harness.now_s += delay_s
        if (count := next(sleep_counts)) == failed_at_count:
            harness.send_reports(State.DOWN)
        elif count == 100:
            raise asyncio.CancelledError

    sleep_counts, session = itertools.count(), mock.Mock()
    session.ws_connect.side_effect = ConnectionRefusedError
    monkeypatch.setattr(connection, "asyncio", mock.Mock(sleep=sleep))
    arguments = harness.table, Link("failed"), lambda: harness.now_s, mock.Mock()
    with pytest.raises(asyncio.CancelledError):
        await connection.Connection(session, *arguments).reconnect_forever()
    min_count = max(100 - failed_at_count, 4)
    assert min_count <= session.ws_connect.call_count <= min_count + 12


@pytest.mark.parametrize(("waited_s", "is_reported"), [(0, False), (2, True)])
def test_urgent_follow_up_reports_a_suspect_aggregator_and_waits_until_it_is_down(
    harness, waited_s, is_reported
):
    harness.add_calls(1, aggregator="c", handle_suspicion=(handler := mock.Mock()), **FOLLOW_UP)
    harness.advance_time(waited_s)
    harness.send_reports(c=State.SUSPECT)
    harness.advance_time(0.2)
    assert (handler.called, harness.refused) == (is_reported, [])
    harness.send_reports(c=State.DOWN)
    harness.advance_time(0.1)
    assert harness.list_refusal_codes() == ["unavailable"]

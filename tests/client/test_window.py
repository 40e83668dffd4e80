"""Many calls of one client: which wait, and which are shed."""

from collections import Counter

import pytest

from fedanswer.common.protocol.relay import AggregatorState as State
from fedanswer.common.protocol.requests import OVERLOADED
from fedanswer.member.client.calls import TICK_INTERVAL_S, Call
from fedanswer.member.client.window import (
    BACKOFF_S,
    MAX_BULK_DELAY_S,
    MAX_BULK_STALL_S,
    MAX_WINDOW_SIZE,
    MIN_WINDOW_SIZE,
)
from tests.client.harness import BELOW_QUORUM, UNAVAILABLE, Harness


@pytest.fixture
def harness():
    return Harness()


def refuse_all_attempts(harness):
    for _ in range(len(harness.attempts)):
        harness.attempts.rotate(-1)
        harness.fail_attempt(OVERLOADED)


@pytest.mark.parametrize("is_bulk", [False, True])
@pytest.mark.parametrize("start_tick_count", [1, 10])
def test_thousands_of_calls_wait_while_they_are_answered(harness, is_bulk, start_tick_count):
    for _ in range(start_tick_count):
        harness.add_calls(10_000 // start_tick_count, is_bulk=is_bulk)
        harness.advance_time()
    assert (harness.answer_all(), harness.refused) == (10_000, [])


@pytest.mark.parametrize("name_count", [1, 1000])
@pytest.mark.parametrize("earlier_tick_count", [0, 10, 50])
def test_backlog_that_builds_up_over_a_second_waits(harness, name_count, earlier_tick_count):
    harness.set_flags(is_busy=True)
    for _ in range(earlier_tick_count):
        harness.add_calls(1, "bob")
        harness.advance_time()
        harness.answer_attempts(1)
    for index in range(1000):
        harness.add_calls(1, f"investigator-{index % name_count}")
        if index % 50 == 49:
            harness.advance_time()
    assert (harness.answer_all(15), harness.refused) == (1000, [])


def test_backlog_waits_although_answers_precede_a_late_tick(harness):
    harness.add_calls(2000)
    harness.now_s += 1.5
    harness.answer_attempts(20)
    assert (harness.answer_all(15), harness.refused) == (1980, [])


@pytest.mark.parametrize("answers_per_tick", [20, 75])
def test_fixed_set_of_callers_is_never_refused(harness, answers_per_tick):
    harness.add_calls(3000)
    for _ in range(200):
        assert len(harness.attempts) == MAX_WINDOW_SIZE
        harness.advance_time()
        harness.add_calls(harness.answer_attempts(answers_per_tick))
    assert harness.refused == []


@pytest.mark.parametrize("is_bulk", [False, True])
def test_waiting_call_is_held_again_after_overloaded(harness, is_bulk):
    harness.set_flags(is_busy=True)
    harness.add_calls(2000, is_bulk=is_bulk, cost=3)
    harness.advance_time(1.1)
    for _ in range(300):
        harness.fail_attempt(OVERLOADED)
    harness.advance_time()
    assert len(harness.attempts) <= MAX_WINDOW_SIZE - 300
    assert (harness.answer_all(), harness.refused) == (2000, [])


@pytest.mark.parametrize("is_bulk", [False, True])
def test_growing_backlog_is_shed_in_time_unless_it_is_bulk(harness, is_bulk):
    for _ in range(200):
        harness.add_calls(90, is_bulk=is_bulk)
        harness.add_calls(2, "bob")
        harness.advance_time()
        harness.answer_attempts(60)
    assert {each[:2] for each in harness.refused} <= {("alice", "overloaded")}
    assert max((latency_s for *_, latency_s in harness.refused), default=0) < 3
    assert not harness.refused if is_bulk else len(harness.refused) > 0.8 * 200 * 32


def test_restarted_deadline_ends_if_the_backlog_grows_again(harness):
    harness.set_flags(is_busy=True)
    harness.add_calls(MAX_WINDOW_SIZE + 1, cost=3)
    harness.advance_time(1.5)
    harness.answer_attempts(MAX_WINDOW_SIZE)
    assert harness.attempts[0].call.deadline_s > 4
    harness.add_calls(1000, "bob")
    harness.advance_time(1.45)
    assert ("alice", "unavailable") in [each[:2] for each in harness.refused]


def test_bulk_call_outlasts_an_overload_for_a_bounded_time(harness):
    harness.add_calls(1, is_bulk=True)
    assert len(harness.fail_until_refused(OVERLOADED)) <= 21 * MAX_BULK_STALL_S
    assert harness.refused == [("alice", "overloaded", pytest.approx(MAX_BULK_STALL_S, abs=0.1))]


def test_calls_that_wait_for_a_paused_silo_are_all_sent_during_its_pause(harness):
    harness.add_calls(1000, waits_for_all=True)
    assert len(harness.attempts) == 1000


def test_bulk_calls_leave_slots_for_the_others(harness):
    harness.add_calls(2000, "program", is_bulk=True)
    harness.add_calls(100)
    assert sum(each.call.investigator == "alice" for each in harness.attempts) == 100


@pytest.mark.parametrize("fields", [{"cost": 0}, {}])
def test_fetch_or_light_call_needs_no_slot(harness, fields):
    harness.add_calls(2 * MAX_WINDOW_SIZE)
    harness.add_calls(1, "reader", **fields)
    assert harness.attempts[-1].call.investigator == "reader"


def test_only_some_calls_of_many_light_investigators_bypass_the_window(harness):
    for index in range(2 * MAX_WINDOW_SIZE):
        harness.add_calls(1, f"investigator-{index}")
    assert len(harness.attempts) == MAX_WINDOW_SIZE


def test_call_that_is_shed_is_never_prepared_and_the_window_recovers(harness):
    harness.set_flags(is_busy=True)
    harness.add_calls(20, cost=3)
    refuse_all_attempts(harness)
    harness.add_calls(20, cost=3)
    harness.advance_time(1.5)
    assert (len(harness.attempts), len(harness.refused)) == (MIN_WINDOW_SIZE, 40 - MIN_WINDOW_SIZE)
    harness.answer_all()
    harness.advance_time(3)
    harness.add_calls(50)
    assert len(harness.attempts) == 50


@pytest.mark.parametrize("is_bulk", [False, True])
@pytest.mark.parametrize(
    ("state", "refusal"),
    [(State.UNAVAILABLE, UNAVAILABLE), (State.STALLED, BELOW_QUORUM), (State.DOWN, UNAVAILABLE)],
)
def test_calls_that_an_outage_holds_back_report_its_cause(harness, state, refusal, is_bulk):
    harness.send_reports(state)
    harness.set_flags(has_recent_outage=True, is_busy=state is State.STALLED)
    harness.add_calls(2000, is_bulk=is_bulk)
    while harness.now_s < 2.9:
        while harness.attempts:
            harness.fail_attempt(refusal)
        harness.advance_time()
    assert Counter(harness.list_refusal_codes()) == {refusal.code: 2000}


def test_backlog_of_a_silo_pause_drains_without_refusing_the_busiest_investigator(harness):
    for tick in range(160):
        harness.add_calls(4, "busiest", waits_for_all=True)
        for index in range(16):
            harness.add_calls(1, f"investigator-{tick}-{index}", waits_for_all=True)
        if tick >= 40:  # The pause lasts 2 s, and then the capacity is 1.2 times the load.
            harness.answer_attempts(24)
        harness.advance_time()
    assert harness.refused == []


@pytest.mark.parametrize(
    ("count", "fields", "responses_per_tick"),
    [(200, {}, 1), (1000, {}, 4), (60, {"is_bulk": True}, 1), (256, {"cost": 0}, 2)],
)
def test_responses_that_queue_on_a_slow_link_are_neither_refused_nor_repeated(
    harness, count, fields, responses_per_tick
):
    harness.add_calls(count, **fields)
    assert (harness.answer_all(responses_per_tick), harness.refused) == (count, [])


def test_calls_end_once_a_slow_link_stops(harness):
    harness.add_calls(1000, is_bulk=True)
    for _ in range(100):
        harness.advance_time()
        harness.answer_attempts(2)
    harness.paused_links.update(harness.table.links)
    harness.advance_time(6)
    assert Counter(harness.list_refusal_codes()) == {"unavailable": 800}


@pytest.mark.parametrize("count", [10, 100])
@pytest.mark.parametrize("parse_s", [0.05, 1])
def test_long_questions_wait_for_the_parser_and_keep_half_of_their_time(harness, count, parse_s):
    scheduler, parsed = harness.scheduler, []
    harness.run_callers = lambda: None
    for call in [Call("alice", cost=16, uses_thread=True) for _ in range(count)]:
        if scheduler.add_call(call, 0):
            harness.admitted.append(call)
            scheduler.window.set_preparing(call, True)
    while harness.admitted:
        assert len(harness.admitted) <= 2
        harness.advance_time(parse_s)
        scheduler.start_call(call := harness.admitted.popleft(), harness.now_s)
        parsed.append(call.deadline_s - harness.now_s)
        harness.answer_attempts(1)
    assert (len(parsed), harness.refused) == (count, [])
    assert min(parsed) > 1.39


def refuse_investigator_and_answer_others(harness, investigator, duration_s):
    for _ in range(round(duration_s / TICK_INTERVAL_S)):
        for _ in range(len(harness.attempts)):
            harness.attempts.rotate(-1)
            if harness.attempts[-1].call.investigator == investigator:
                harness.fail_attempt(OVERLOADED)
        harness.answer_attempts(1)
        harness.advance_time()


@pytest.mark.parametrize("is_bulk", [False, True])
@pytest.mark.parametrize("fields", [{}, {"cost": 3}, {"cost": 16, "uses_thread": True}])
def test_investigators_call_ends_within_3_s_beside_a_programs_backlog(harness, is_bulk, fields):
    harness.set_flags(is_busy=True)
    harness.add_calls(450, "program", is_bulk=is_bulk)
    harness.add_calls(1, "alice", **fields)
    harness.advance_time(1.1)
    refuse_investigator_and_answer_others(harness, "alice", 1.9)
    assert ("alice", "overloaded") in [each[:2] for each in harness.refused]


def test_held_call_expires_behind_an_older_one_that_may_wait(harness):
    harness.set_flags(is_busy=True)
    harness.add_calls(400, "program", cost=3)
    harness.advance_time(1.1)
    harness.answer_attempts(1)
    refuse_all_attempts(harness)
    harness.advance_time(BACKOFF_S + 0.1)
    harness.add_calls(1, "alice", cost=3)
    harness.advance_time(1.5)
    assert [each[:2] for each in harness.refused] == [("alice", "overloaded")]


@pytest.mark.parametrize("name_count", [1, 1500])
def test_burst_waits_although_an_outage_has_just_ended(harness, name_count):
    harness.set_flags(is_busy=True, has_recent_outage=True)
    for index in range(1500):
        harness.add_calls(1, f"investigator-{index % name_count}")
    assert (harness.answer_all(10), harness.refused) == (1500, [])


def test_thousands_of_calls_in_different_names_wait_while_they_are_answered(harness):
    for index in range(5000):
        harness.add_calls(1, f"investigator-{index}")
    assert (harness.answer_all(), harness.refused) == (5000, [])


def test_bulk_backlog_stops_growing_and_other_programs_still_wait(harness):
    pending_counts, tick_count = [0], round(MAX_BULK_DELAY_S / TICK_INTERVAL_S)
    for tick in range(2 * tick_count):
        harness.add_calls(10, "program", is_bulk=True)
        harness.add_calls(100 * (tick == 1.8 * tick_count), "screening", is_bulk=True)
        harness.advance_time()
        pending_counts.append(pending_counts[-1] + 10 - harness.answer_attempts(2))
    assert pending_counts[-1] - len(harness.refused) < 12 * tick_count
    assert {each[:2] for each in harness.refused} == {("program", "overloaded")}
    assert max(latency_s for *_, latency_s in harness.refused) < 3


def test_refusals_slow_a_client_whose_investigators_each_make_few_calls(harness):
    harness.set_flags(is_busy=True)
    attempts = []
    for tick in range(200):
        harness.add_calls(tick % 4 == 0, f"investigator-{tick}")
        while harness.attempts:
            attempts.append(harness.attempts[-1].call.is_light)
            harness.fail_attempt(OVERLOADED)
        harness.advance_time()
    assert len(attempts) <= MIN_WINDOW_SIZE * 10 / BACKOFF_S
    assert sum(attempts) < 8
    harness.advance_time(6)
    harness.add_calls(1)
    assert harness.attempts[-1].call.is_light


def test_calls_that_a_light_member_sheds_do_not_renew_its_throttle(harness):
    harness.set_flags(is_busy=True)
    harness.add_calls(1)
    harness.fail_until_refused(OVERLOADED)
    for index in range(100):  # Five calls a second, each of which is answered after 1.6 s.
        if index == 20:
            refusal_count = len(harness.refused)
        harness.add_calls(1, f"investigator-{index}")
        harness.advance_time(0.2)
        harness.answer_attempts(sum(harness.now_s > a.sent_at_s + 1.5 for a in harness.attempts))
    assert len(harness.refused) == refusal_count


@pytest.mark.parametrize(("count", "name_count"), [(1500, 1500), (300, 1)])
def test_rest_of_a_burst_that_drained_fast_still_waits(harness, count, name_count):
    harness.set_flags(is_busy=True)
    for index in range(count):
        harness.add_calls(1, f"investigator-{index % name_count}")
    harness.advance_time(0.5)
    for _ in range(count - 60):
        harness.answer_attempts(1)
    refuse_all_attempts(harness)
    harness.advance_time(1)
    assert (harness.answer_all(), harness.refused) == (60, [])


def test_window_of_a_bulk_backlog_doubles_once_the_refusals_end(harness):
    harness.set_flags(is_busy=True)
    harness.add_calls(5000, is_bulk=True)
    refuse_all_attempts(harness)
    for _ in range(12):
        harness.advance_time(0.5)
        harness.answer_attempts(len(harness.attempts))
    assert len(harness.attempts) == 384


@pytest.mark.parametrize("is_bulk", [False, True])
def test_frequent_investigator_has_priority_only_beside_a_backlog(harness, is_bulk):
    harness.add_calls(4)
    assert not harness.attempts[-1].call.is_light
    harness.add_calls(1000, "program", is_bulk=is_bulk)
    harness.advance_time(0.9)
    harness.add_calls(5)
    assert [each.call.is_light for each in list(harness.attempts)[-5:]] == [True] * 5

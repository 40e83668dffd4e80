"""A call's refusal names its cause, and `overloaded` means that no silo has searched it."""

from collections import Counter, deque
from random import Random

import msgspec
import pytest

from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.protocol.relay import AggregatorState as State
from fedanswer.common.protocol.requests import OVERLOADED, Refusal
from fedanswer.member.client.calls import MAX_SEARCH_COUNT, RETURNED, TIMED_OUT, UNREAD
from fedanswer.member.client.window import MAX_BULK_SLOTS, MAX_BULK_STALL_S, MAX_WINDOW_SIZE
from tests.client.harness import BELOW_QUORUM, FAILED_SAVE, SEARCHED_LATE, UNAVAILABLE, Harness

SHED_BY_0_5_0 = Refusal("overloaded", "Too many silos are overloaded", ["bank-1"])
BEFORE_SEARCH = [OVERLOADED, OVERLOADED, OVERLOADED, UNAVAILABLE, RETURNED]
AFTER_SEARCH = [SEARCHED_LATE, FAILED_SAVE, BELOW_QUORUM, SHED_BY_0_5_0, TIMED_OUT, None]


def fail_attempts(harness, refusal):
    while harness.attempts:
        harness.fail_attempt(refusal)


@pytest.mark.parametrize("fields", [{}, {"cost": 16}, {"is_bulk": True}, {"waits_for_all": True}])
def test_searched_call_is_never_overloaded_nor_searched_more_than_four_times(fields):
    """Each attempt gets a random result. None is no response."""
    codes = Counter()
    for seed in range(300):
        harness, random, search_count = Harness("abcde"), Random(seed), 0
        harness.set_flags(is_busy=random.random() < 0.5)
        harness.add_calls(1, **fields)
        while not harness.refused:
            if harness.attempts:
                is_searched = random.random() < 0.4
                search_count += is_searched
                refusal = random.choice(AFTER_SEARCH if is_searched else BEFORE_SEARCH)
                harness.fail_attempt(refusal) if refusal else harness.attempts.pop()
            if not harness.attempts:
                harness.advance_time(random.choice([0.05, 0.05, 0.5]))
        search_count += len(harness.attempts)
        [code] = harness.list_refusal_codes()
        assert search_count <= (0 if code == "overloaded" else MAX_SEARCH_COUNT), seed
        codes[code] += 1
    assert codes["unavailable"]
    assert codes["quorum_not_met"]


@pytest.mark.parametrize(
    ("first_refusal", "expected_code"),
    [
        (RETURNED, "overloaded"),
        (BELOW_QUORUM, "quorum_not_met"),
        (SEARCHED_LATE, "unavailable"),
        (FAILED_SAVE, "unavailable"),
        (TIMED_OUT, "unavailable"),
    ],
)
def test_later_overload_does_not_hide_an_earlier_search(first_refusal, expected_code):
    harness = Harness()
    harness.add_calls(1)
    harness.fail_attempt(first_refusal)
    harness.fail_until_refused(OVERLOADED)
    assert harness.list_refusal_codes() == [expected_code]


def test_sent_call_without_a_response_is_not_overloaded_although_the_service_is_busy():
    harness = Harness()
    harness.set_flags(is_busy=True)
    harness.add_calls(1, cost=16)
    harness.advance_time(3)
    assert harness.list_refusal_codes() == ["unavailable"]


@pytest.mark.parametrize("is_bulk", [False, True])
def test_call_whose_saves_fail_is_searched_four_times(is_bulk):
    harness = Harness()
    harness.add_calls(1, is_bulk=is_bulk)
    assert len(harness.fail_until_refused(FAILED_SAVE)) == MAX_SEARCH_COUNT


@pytest.mark.parametrize("refusal", [SEARCHED_LATE, SHED_BY_0_5_0])
def test_shedding_shrinks_the_window_and_fails_no_bulk_call(refusal):
    harness = Harness()
    harness.add_calls(1000, is_bulk=True)
    for _ in range(300):
        harness.fail_attempt(refusal)
    harness.advance_time()
    assert len(harness.attempts) <= MAX_BULK_SLOTS - 300
    assert (harness.answer_all(), harness.refused) == (1000, [])


@pytest.mark.parametrize("is_stalled_first", [False, True])
def test_shed_bulk_calls_outlast_a_short_stall(is_stalled_first):
    harness = Harness()
    harness.add_calls(50, is_bulk=True)
    harness.advance_time(0.5)
    for _ in range(3):
        if is_stalled_first:
            harness.send_reports(State.STALLED)
        fail_attempts(harness, SEARCHED_LATE)
        harness.send_reports(State.STALLED)
        harness.advance_time(1)
        harness.send_reports(State.READY)
        harness.advance_time(0.2)
    assert (harness.answer_all(), harness.refused) == (50, [])


@pytest.mark.parametrize("refusal", [BELOW_QUORUM, FAILED_SAVE])
def test_bulk_call_that_fails_while_others_are_answered_is_sent_again(refusal):
    harness = Harness()
    harness.add_calls(2, is_bulk=True)
    harness.advance_time(0.5)
    harness.answer_attempts(1)
    harness.now_s = 2.6
    harness.fail_attempt(refusal)
    harness.advance_time(0.5)
    assert (harness.answer_all(), harness.refused) == (1, [])


def test_bulk_backlog_outlasts_searches_that_reach_their_deadline():
    harness = Harness()
    harness.add_calls(2000, is_bulk=True)
    harness.advance_time(MAX_BULK_STALL_S - 1)
    assert not harness.refused
    harness.advance_time(5)
    assert len(harness.refused) == 2000


@pytest.mark.parametrize("refusal", [BELOW_QUORUM, FAILED_SAVE])
def test_bulk_backlog_behind_failing_calls_ends_with_their_cause(refusal):
    """No coordinator reports this outage."""
    harness = Harness()
    harness.add_calls(5000, is_bulk=True)
    while harness.now_s < 6:
        harness.advance_time(0.5)
        fail_attempts(harness, refusal)
    assert Counter(harness.list_refusal_codes()) == {refusal.code: 5000}


@pytest.mark.parametrize(("cost", "expected_count"), [(16, 0), (1, 1)])
def test_busy_service_gets_no_late_first_attempt_without_priority(cost, expected_count):
    harness = Harness()
    harness.set_flags(is_busy=True)
    harness.add_calls(1, cost=cost)
    harness.now_s = 2.1
    harness.fail_attempt(RETURNED)
    harness.run_callers()
    assert len(harness.attempts) == expected_count
    assert harness.list_refusal_codes() == ["overloaded"] * (1 - expected_count)


@pytest.mark.parametrize(("stall_s", "expected_code"), [(0.3, "overloaded"), (1, "quorum_not_met")])
def test_brief_stall_does_not_rename_an_overloads_refusals(stall_s, expected_code):
    harness = Harness()
    harness.add_calls(1, cost=16)
    harness.set_flags(is_busy=True)
    harness.advance_time(1.2)
    harness.send_reports(State.STALLED)
    harness.advance_time(stall_s)
    harness.fail_attempt(OVERLOADED)
    assert harness.list_refusal_codes() == [expected_code]


def test_held_repeat_of_a_searched_call_is_sent_although_it_has_little_time():
    harness = Harness()
    harness.add_calls(MAX_WINDOW_SIZE, cost=3)
    harness.add_calls(1, waits_for_all=True, spent_s=2, search_count=1)
    harness.answer_attempts(1)
    assert (harness.attempts[-1].call.spent_s, harness.refused) == (2, [])


def test_refusal_is_compatible_with_release_0_5_0():
    fields = [("code", str), ("message", str), ("silos", list[str]), ("is_retryable", bool)]
    old_type = msgspec.defstruct("Refusal", fields, tag=True)
    old = decode_message(encode_message(SEARCHED_LATE), old_type)
    assert decode_message(encode_message(old), Refusal) == BELOW_QUORUM


@pytest.mark.parametrize("is_bulk", [False, True])
@pytest.mark.parametrize("investigator_count", [1, 2000])
def test_searched_call_is_repeated_before_the_backlog(is_bulk, investigator_count):
    """Silos waive a repeat's charge only for a limited time and number of queries."""
    harness = Harness()
    for index in range(2000):
        harness.add_calls(1, f"investigator-{index % investigator_count}", is_bulk=is_bulk)
    searched_calls = {harness.fail_attempt(SEARCHED_LATE).call for _ in range(5)}
    harness.attempts, earlier_attempts = deque(), harness.attempts
    for attempt in list(earlier_attempts)[:10]:
        harness.scheduler.remove_call(attempt.call, True, harness.now_s)
        harness.run_callers()
    assert {attempt.call for attempt in list(harness.attempts)[:5]} == searched_calls


@pytest.mark.parametrize(
    ("refusal", "call_count", "expected_repeat_count"),
    [(OVERLOADED, 2, 2), (OVERLOADED, 8, 2), (UNREAD, 8, 8)],
)
def test_third_refusal_by_a_root_ends_the_priority_of_all_calls_in_flight(
    refusal, call_count, expected_repeat_count
):
    harness = Harness()
    for index in range(call_count):
        harness.add_calls(1, f"investigator-{index}")
    first_attempts = list(harness.attempts)
    assert all(each.call.is_light for each in first_attempts)
    harness.advance_time(0.5)
    harness.now_s = 1.5  # Only a call with priority is now sent again.
    for attempt in first_attempts:
        harness.attempts.remove(attempt)
        harness.attempts.append(attempt)
        harness.fail_attempt(refusal)
    assert len(harness.attempts) == expected_repeat_count


def test_refused_light_call_is_not_sent_again_too_late_for_a_response():
    harness = Harness()
    harness.add_calls(1)
    harness.now_s = 2
    harness.fail_attempt(OVERLOADED)
    harness.advance_time(1)
    assert (len(harness.attempts), harness.list_refusal_codes()) == (0, ["overloaded"])


def test_late_hedge_does_not_make_an_overloads_refusal_unavailable():
    harness = Harness()
    harness.set_flags(is_busy=True)
    harness.add_calls(2, cost=16)
    harness.advance_time(1.5)
    harness.fail_attempt(OVERLOADED)
    harness.send_reports(**{harness.attempts[0].aggregator: State.SUSPECT})
    harness.advance_time(0.5)
    assert len(harness.attempts) == 1
    harness.fail_attempt(OVERLOADED)
    harness.advance_time(1)
    assert harness.list_refusal_codes() == ["overloaded"] * 2

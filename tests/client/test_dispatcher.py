from collections import Counter, deque

import pytest

from fedanswer.common.protocol.host import Health
from fedanswer.common.protocol.requests import OVERLOADED, TURN_S
from fedanswer.member.client.dispatcher import (
    MAX_RETRY_TOKENS,
    RETRY_TOKENS_PER_CALL,
    THROTTLED_WINDOW_SIZE,
    Call,
    Cause,
    Dispatcher,
)
from fedanswer.member.client.rotation import LAGGING_TICKS, TICK_INTERVAL_S, Rotation, RouteState


class Harness:
    """A service that answers the oldest attempts at each tick."""

    def __init__(self):
        self.now_s, self.attempts, self.refused = 0.0, deque(), []
        self.rotation = Rotation(0)
        self.rotation.routes = [RouteState("coordinator", name) for name in "cab"]
        self.dispatcher = Dispatcher(self.rotation, self.attempts.append, self.record_refusal)

    def record_refusal(self, call, refusal):
        self.refused.append((call.investigator, refusal.code, self.now_s - call.called_at_s))

    def add_calls(self, count, investigator="alice"):
        for _ in range(count):
            self.dispatcher.add_call(Call(investigator), self.now_s)

    def answer_attempts(self, count):
        self.now_s += TICK_INTERVAL_S
        self.dispatcher.handle_tick(self.now_s)
        for _ in range(count):
            self.dispatcher.remove_call(self.attempts.popleft().call, self.now_s)

    def refuse_light_investigators(self, count):
        for index in range(count):
            self.add_calls(1, str(index))
        while self.attempts:
            self.dispatcher.handle_failure(self.attempts.pop(), Cause.OVERLOADED, OVERLOADED, 0)

    def list_turns(self):
        times_s = [(turn + 0.5) * TURN_S for turn in range(6)]
        return "".join(self.rotation.choose_first_route(now_s).aggregator for now_s in times_s)


@pytest.fixture
def harness():
    return Harness()


def test_fixed_set_of_callers_is_never_refused(harness):
    harness.add_calls(3000)
    for _ in range(300):
        harness.answer_attempts(30)
        harness.add_calls(30)
    assert harness.refused == []


def test_growing_standing_queue_refuses_only_the_investigator_who_fills_it(harness):
    for _ in range(200):
        harness.add_calls(90)
        harness.add_calls(2, "bob")
        harness.answer_attempts(30)
    assert {each[:2] for each in harness.refused} == {("alice", "overloaded")}
    assert max(latency_s for *_, latency_s in harness.refused) < 3
    assert len(harness.refused) > 0.8 * 200 * 60


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("silent_ticks", LAGGING_TICKS),
        ("is_disconnected", True),
        ("lossy_until_s", 30),
        ("health", Health(is_progressing=False)),
        ("health", Health(queue_wait_s=0.5)),
        ("health", Health(unreachable_share=1 / 120)),
    ],
)
def test_others_share_the_turns_of_a_degraded_aggregator_until_it_recovers(harness, name, value):
    route = harness.rotation.routes[0]
    healthy_value = getattr(route, name)
    setattr(route, name, value)
    assert harness.list_turns() == "abaabb"
    setattr(route, name, healthy_value)
    assert harness.list_turns() == "abcabc"


def test_few_broken_links_of_a_large_roster_change_no_turn(harness):
    harness.rotation.routes[0].health = Health(unreachable_share=5 / 2700)
    assert harness.list_turns() == "abcabc"


def test_burst_is_spread_over_the_aggregators(harness):
    for index in range(384):
        harness.add_calls(1, str(index))
    assert set(Counter(attempt.route for attempt in harness.attempts).values()) == {128}


def test_budget_bounds_the_retries(harness):
    call_count, attempt_count = 4000, 0
    for _ in range(call_count):
        harness.add_calls(1)
        while harness.attempts:
            attempt_count += 1
            harness.dispatcher.handle_failure(
                harness.attempts.pop(), Cause.OVERLOADED, OVERLOADED, 0
            )
    assert len(harness.refused) == call_count
    expected_retry_count = MAX_RETRY_TOKENS + RETRY_TOKENS_PER_CALL * call_count
    assert attempt_count - call_count == pytest.approx(expected_retry_count, abs=2)


@pytest.mark.parametrize(("stall_count", "expected_refusal_count"), [(2, 0), (3, 1)])
def test_only_isolated_stalls_extend_a_deadline(harness, stall_count, expected_refusal_count):
    harness.add_calls(1)
    for index in range(1, stall_count + 1):
        harness.dispatcher.handle_tick(20 * index)
    assert len(harness.refused) == expected_refusal_count


def test_client_sheds_load_itself_while_light_investigators_are_refused(harness):
    harness.refuse_light_investigators(20)
    for index in range(100):
        harness.add_calls(1, str(index))
    assert len(harness.attempts) == THROTTLED_WINDOW_SIZE
    while harness.attempts:
        harness.answer_attempts(len(harness.attempts))
    for index in range(200):
        harness.add_calls(1, str(index))
    assert (len(harness.attempts), len(harness.refused)) == (200, 20)


def test_throttled_client_sheds_its_queue_between_rare_answers(harness):
    harness.refuse_light_investigators(20)
    for tick in range(1, 61):
        harness.add_calls(2)
        harness.answer_attempts(tick % 8 == 0)
    assert len(harness.refused) > 20 + 60

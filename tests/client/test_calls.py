from collections import Counter, deque
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedanswer.common.protocol.relay import AggregatorReport, HealthReport, RelayResponse
from fedanswer.common.protocol.relay import AggregatorState as State
from fedanswer.common.protocol.requests import NOT_HELD, OVERLOADED, TURN_S, Refusal
from fedanswer.member.client import calls, transport
from fedanswer.member.client.calls import Call, CallScheduler, Cause, classify_refusal
from fedanswer.member.client.routes import RouteTable
from fedanswer.member.silo.release.calls import MAX_WAIVER_COUNT

UNAVAILABLE = Refusal("unavailable", "Starting", is_retryable=True)
BELOW_QUORUM = Refusal("quorum_not_met", "", is_retryable=True)


class Harness:
    """A client of two coordinators and the aggregators a, b and c."""

    def __init__(self):
        self.now_s, self.attempts, self.refused, self.ping_count = 0.0, deque(), [], 0
        self.states, self.settled_until_s = dict.fromkeys("abc", State.READY), -1.0
        self.table = RouteTable(["first", "second"], "abc")
        self.admitted, self.called_at_s, self.ended = deque(), {}, deque()
        self.scheduler = CallScheduler(
            self.table, self.admitted.append, self.attempts.append, self.record_refusal
        )
        self.send_reports()

    def record_refusal(self, call, refusal):
        self.refused.append((call.investigator, refusal.code, self.now_s - self.called_at_s[call]))
        self.ended.append(call)

    def run_callers(self):
        while self.ended:
            self.scheduler.remove_call(self.ended.popleft(), self.now_s)
        while self.admitted:
            self.scheduler.start_call(self.admitted.popleft(), self.now_s)

    def create_response(self):
        times_s = self.settled_until_s, self.settled_until_s
        reports = {name: AggregatorReport(state, times_s) for name, state in self.states.items()}
        return RelayResponse(self.now_s, self.now_s, HealthReport(0, reports), b"")

    def send_reports(self, **states):
        self.states.update(states)
        for coordinator in self.table.coordinators:
            self.table.record_response(coordinator, self.create_response(), self.now_s, self.now_s)

    def add_calls(self, count, investigator="alice", **fields):
        for _ in range(count):
            self.called_at_s[call := Call(investigator, **fields)] = self.now_s
            self.scheduler.add_call(call, self.now_s)
            self.run_callers()

    def advance_time(self, duration_s):
        for _ in range(round(duration_s / calls.TICK_INTERVAL_S)):
            self.now_s += calls.TICK_INTERVAL_S
            self.scheduler.handle_tick(self.now_s)
            self.run_callers()
            if pinged := self.table.start_ping(self.scheduler.get_oldest_start_s(), self.now_s):
                self.ping_count += 1
                self.table.record_pong(pinged, self.create_response(), self.now_s)

    def answer_attempts(self, count):
        for _ in range(min(count, len(self.attempts))):
            self.scheduler.remove_call(self.attempts.popleft().call, self.now_s)
            self.run_callers()

    def refuse_attempts(self, refusal, **refusals):
        """Refuse until no attempt is left, and return the aggregators that were asked."""
        aggregators = []
        while self.attempts:
            aggregators.append((attempt := self.attempts.pop()).route.aggregator)
            chosen = refusals.get(aggregators[-1], refusal)
            self.scheduler.handle_failure(attempt, classify_refusal(chosen), chosen, self.now_s)
            self.run_callers()
        return aggregators

    def list_turns(self):
        times_s = [self.now_s + (turn + 0.5) * TURN_S for turn in range(6)]
        return "".join(
            self.table.choose_route(self.table.routes, (), s)[0].aggregator for s in times_s
        )


@pytest.fixture
def harness():
    return Harness()


@pytest.mark.parametrize("answers_per_tick", [20, 75])
def test_fixed_set_of_callers_is_never_refused(harness, answers_per_tick):
    harness.add_calls(3000)
    for _ in range(200):
        assert len(harness.attempts) == calls.MAX_CALLS_IN_FLIGHT
        harness.advance_time(calls.TICK_INTERVAL_S)
        harness.answer_attempts(answers_per_tick)
        harness.add_calls(answers_per_tick)
    assert harness.refused == []


def answer_all(harness):
    """Answer 400 calls a second, and return the number of answers."""
    count = 0
    while harness.attempts:
        harness.advance_time(calls.TICK_INTERVAL_S)
        count += min(len(harness.attempts), 20)
        harness.answer_attempts(20)
    return count


def test_burst_waits_for_any_time_while_it_is_answered(harness):
    harness.add_calls(10_000)
    assert (answer_all(harness), harness.refused) == (10_000, [])


def test_call_of_a_burst_is_held_again_after_overloaded(harness):
    harness.send_reports(**dict.fromkeys("abc", State.CONGESTED))
    harness.add_calls(2000)
    for _ in range(400):
        attempt = harness.attempts.pop()
        harness.scheduler.handle_failure(attempt, Cause.OVERLOADED, OVERLOADED, harness.now_s)
    harness.advance_time(calls.TICK_INTERVAL_S)
    assert len(harness.attempts) == calls.MAX_CALLS_IN_FLIGHT - 400
    assert (answer_all(harness), harness.refused) == (2000, [])


def test_fixed_set_of_callers_is_held_if_the_service_slows_down_later(harness):
    harness.add_calls(300)
    for _ in range(100):
        harness.advance_time(calls.TICK_INTERVAL_S)
        harness.answer_attempts(20)
        harness.add_calls(20)
    harness.send_reports(**dict.fromkeys("abc", State.CONGESTED))
    harness.scheduler.handle_failure(
        harness.attempts.pop(), Cause.OVERLOADED, OVERLOADED, harness.now_s
    )
    assert (answer_all(harness), harness.refused) == (300, [])


def test_burst_is_held_although_an_earlier_one_got_no_answer(harness):
    harness.add_calls(2000)
    harness.advance_time(2.95)
    assert len(harness.refused) == 2000
    harness.attempts.clear()
    harness.add_calls(2000)
    assert (answer_all(harness), len(harness.refused)) == (2000, 2000)


def test_call_that_is_shed_is_never_prepared(harness):
    harness.send_reports(**dict.fromkeys("abc", State.CONGESTED))
    harness.add_calls(20)
    harness.refuse_attempts(OVERLOADED)
    harness.add_calls(20)
    harness.advance_time(0.6)
    assert (len(harness.attempts), len(harness.refused)) == (1, 39)


def test_overload_promptly_refuses_only_the_investigator_who_causes_it(harness):
    for _ in range(200):
        harness.add_calls(90)
        harness.add_calls(2, "bob")
        harness.advance_time(calls.TICK_INTERVAL_S)
        harness.answer_attempts(60)
    assert {each[:2] for each in harness.refused} == {("alice", "overloaded")}
    assert max(latency_s for *_, latency_s in harness.refused) < 3
    assert len(harness.refused) > 0.8 * 200 * 32


@pytest.mark.parametrize("state", [*State][1:])
def test_others_share_the_turns_of_a_degraded_aggregator_until_it_recovers(harness, state):
    harness.send_reports(c=state)
    assert harness.list_turns() == "abaabb"
    harness.send_reports(c=State.READY)
    assert harness.list_turns() == "abcabc"


def test_route_with_an_open_breaker_is_passed_over_until_it_closes(harness):
    harness.table.routes[2].breaker.record_failure(0)
    assert harness.list_turns() == "abaabb"
    harness.now_s = 1.5
    assert harness.list_turns() == "abcabc"


def test_slow_coordinator_is_passed_over(harness):
    first, second = harness.table.coordinators
    harness.add_calls(1)
    harness.table.record_response(first, harness.create_response(), -0.1, 0)
    harness.add_calls(1)
    assert [attempt.route.coordinator for attempt in harness.attempts] == [first, second]


def test_burst_is_spread_over_the_aggregators(harness):
    harness.add_calls(384)
    assert set(Counter(attempt.route for attempt in harness.attempts).values()) == {128}


def test_answer_that_waits_for_silos_is_not_retried_and_pings_stay_bounded(harness):
    harness.add_calls(100)
    harness.advance_time(2.5)
    assert (len(harness.attempts), harness.refused) == (100, [])
    assert 1 <= harness.ping_count <= 3


def test_dropped_request_is_sent_again_through_both_other_ends(harness):
    harness.add_calls(1)
    harness.settled_until_s = 0.2
    harness.advance_time(1)
    first, second = (attempt.route for attempt in harness.attempts)
    assert first.coordinator is not second.coordinator
    assert first.aggregator != second.aggregator


def test_backlog_of_a_silo_pause_drains_without_refusing_the_busiest_investigator(harness):
    for tick in range(160):
        harness.add_calls(4, "busiest", waits_for_all=True)
        for index in range(16):
            harness.add_calls(1, f"investigator-{tick}-{index}", waits_for_all=True)
        if tick >= 40:  # The pause lasts 2 s, and then the capacity is 1.2 times the load.
            harness.answer_attempts(24)
        harness.advance_time(calls.TICK_INTERVAL_S)
    assert harness.refused == []


def test_lost_attempts_do_not_exceed_what_silos_charge_once(harness):
    harness.add_calls(1)
    attempt_count = 0
    while not harness.refused:
        while harness.attempts:
            attempt_count += 1
            (attempt := harness.attempts.pop()).record_send(harness.now_s)
            harness.scheduler.handle_failure(attempt, Cause.LOST, calls.TIMED_OUT, harness.now_s)
        harness.advance_time(0.1)
    assert attempt_count == 1 + MAX_WAIVER_COUNT


@pytest.mark.parametrize("waited_s", [2.4, 2.5, 2.6])
def test_call_is_retried_if_its_aggregator_dies_at_the_end_of_a_wait_for_all(harness, waited_s):
    harness.add_calls(1, waits_for_all=True)
    harness.advance_time(waited_s)
    harness.scheduler.handle_failure(harness.attempts.pop(), Cause.LOST, calls.TIMED_OUT, waited_s)
    [retry] = harness.attempts
    assert retry.get_timeout_s(waited_s) > 0.1
    harness.advance_time(2.95 - waited_s)
    assert len(harness.refused) == 1


def test_budget_bounds_the_retries(harness):
    call_count, attempt_count = 4000, 0
    for _ in range(call_count):
        harness.add_calls(1)
        attempt_count += len(harness.refuse_attempts(BELOW_QUORUM))
        harness.advance_time(3 * (len(harness.refused) < call_count and attempt_count % 50 == 0))
    expected_retry_count = calls.MAX_RETRY_TOKENS + calls.RETRY_TOKENS_PER_CALL * call_count
    assert attempt_count - call_count == pytest.approx(expected_retry_count, abs=2)


def test_overloaded_call_is_retried_once_and_only_where_the_queue_is_short(harness):
    harness.add_calls(1)
    assert len(harness.refuse_attempts(OVERLOADED)) == 2
    harness.send_reports(**dict.fromkeys("abc", State.CONGESTED))
    harness.add_calls(1)
    assert len(harness.refuse_attempts(OVERLOADED)) == 1


def test_call_that_an_outages_backlog_displaced_is_retried_once(harness):
    harness.send_reports(**dict.fromkeys("abc", State.CONGESTED))
    for link in harness.table.coordinators:
        link.report = replace(link.report, has_recent_outage=True)
    harness.add_calls(10)
    harness.answer_attempts(9)  # Her last call has no priority.
    assert len(harness.refuse_attempts(OVERLOADED)) == 2


def test_only_a_refused_investigator_is_throttled_and_only_for_a_while(harness):
    harness.send_reports(**dict.fromkeys("abc", State.CONGESTED))
    harness.add_calls(50)
    harness.refuse_attempts(OVERLOADED)
    harness.add_calls(10)
    harness.add_calls(40, "bob")
    assert Counter(each.call.investigator for each in harness.attempts) == {"alice": 1, "bob": 40}
    answer_all(harness)
    harness.advance_time(3)
    harness.add_calls(50)
    assert len(harness.attempts) == 50


def test_call_waits_for_a_recovery_without_polling(harness):
    harness.send_reports(**dict.fromkeys("abc", State.UNAVAILABLE))
    harness.add_calls(1)
    assert sorted(harness.refuse_attempts(UNAVAILABLE)) == [*"abc"]
    harness.advance_time(2)
    assert (len(harness.attempts), harness.refused) == (0, [])
    harness.send_reports(b=State.READY)
    harness.advance_time(0.1)
    assert [attempt.route.aggregator for attempt in harness.attempts] == ["b"]


def test_call_whose_time_an_outage_used_up_is_not_overloaded(harness):
    harness.send_reports(**dict.fromkeys("abc", State.UNAVAILABLE))
    harness.add_calls(1)
    harness.refuse_attempts(UNAVAILABLE)
    harness.advance_time(2.3)
    harness.send_reports(**dict.fromkeys("abc", State.READY))
    harness.advance_time(0.05)
    assert harness.refuse_attempts(OVERLOADED)
    assert [code for _, code, _ in harness.refused] == ["unavailable"]


def test_refusal_by_every_aggregator_is_final(harness):
    harness.add_calls(1)
    assert sorted(harness.refuse_attempts(BELOW_QUORUM)) == [*"abc"]
    assert harness.refused == [("alice", "quorum_not_met", 0)]


def test_healthy_aggregators_overload_replaces_a_quorum_refusal(harness):
    harness.add_calls(1)
    assert harness.refuse_attempts(OVERLOADED, a=BELOW_QUORUM)[0] == "a"
    assert harness.refused == [("alice", "overloaded", 0)]


def test_only_an_isolated_stall_extends_a_deadline(monkeypatch):
    now_s = 0
    monkeypatch.setattr(transport, "time", SimpleNamespace(monotonic=lambda: now_s))
    clock, times_s = transport.LoopClock(), []
    for now_s in (0, 20, 40):  # noqa: B007
        clock.record_tick(calls.TICK_INTERVAL_S)
        times_s.append(clock.read_time())
    assert times_s == pytest.approx([0, 0.3, 20.3])


def test_local_refusal_does_not_end_the_wait_for_an_unavailable_aggregator(harness):
    harness.add_calls(1)
    harness.refuse_attempts(BELOW_QUORUM, b=UNAVAILABLE)
    harness.advance_time(0.5)
    assert [attempt.route.aggregator for attempt in harness.attempts] == ["b"]


def test_calls_that_an_outage_holds_back_report_its_cause(harness):
    harness.send_reports(**dict.fromkeys("abc", State.UNAVAILABLE))
    harness.add_calls(2000)
    harness.refuse_attempts(UNAVAILABLE)
    harness.advance_time(2.9)
    assert Counter(code for _, code, _ in harness.refused) == {"unavailable": 2000}


def test_follow_up_ends_when_no_live_aggregator_holds_the_replies(harness):
    harness.send_reports(c=State.DOWN)
    harness.add_calls(1, waits_for_all=True, is_follow_up=True)
    assert sorted(harness.refuse_attempts(NOT_HELD)) == [*"ab"]
    assert harness.refused == [("alice", "unavailable", 0)]


@pytest.mark.parametrize("responded_at_s", [0.0, 1.25])
def test_request_that_spans_a_clock_stop_makes_no_later_request_overdue(responded_at_s):
    """The event loop blocks from 0 to 1.25 s, and the client's clock then trails by 1 s."""
    table = Harness().table
    route, other = table.routes[0], table.coordinators[1]
    table.record_clock_stop(1)
    table.record_response(other, RelayResponse(0, responded_at_s, other.report, b""), 0, 0.25)
    for settled_until_s, is_expected_overdue in ((2.9, False), (3.2, True)):
        reports = dict.fromkeys("abc", AggregatorReport(State.READY, (settled_until_s,) * 2))
        table.record_response(other, RelayResponse(4, 4, HealthReport(0, reports), b""), 3, 3)
        assert table.is_overdue(route, 2, True, 3) == is_expected_overdue


def test_follow_up_whose_aggregator_died_is_unavailable_although_the_others_are_congested(harness):
    harness.send_reports(a=State.CONGESTED, b=State.CONGESTED, c=State.DOWN)
    harness.add_calls(1, waits_for_all=True, is_follow_up=True, aggregator="c")
    assert harness.refused == [("alice", "unavailable", 0)]


def test_light_investigators_are_throttled_only_after_a_second_failure(harness):
    harness.send_reports(**dict.fromkeys("abc", State.CONGESTED))
    harness.add_calls(1)
    harness.advance_time(2.9)
    assert [each[:2] for each in harness.refused] == [("alice", "overloaded")]
    harness.attempts.clear()
    for name in ("bob", "carol", "dan"):
        harness.add_calls(1, name)
    assert len(harness.refuse_attempts(OVERLOADED)) == 3
    for name in ("erin", "frank", "grace"):
        harness.add_calls(1, name)
    assert len(harness.attempts) == 1


def test_first_light_call_that_is_refused_is_retried_at_a_congested_aggregator(harness):
    harness.send_reports(**dict.fromkeys("abc", State.CONGESTED))
    for name, cost, expected_count in (("heavy", 16, 1), ("bob", 1, 2), ("carol", 1, 1)):
        harness.add_calls(1, name, cost=cost)
        assert len(harness.refuse_attempts(OVERLOADED)) == expected_count


def test_retry_avoids_a_coordinator_whose_ping_is_overdue(harness):
    first, second = harness.table.coordinators
    harness.add_calls(1)
    second.pinged_at_s = 0
    harness.scheduler.handle_failure(harness.attempts.pop(), Cause.LOST, calls.TIMED_OUT, 0.2)
    assert harness.attempts.pop().route.coordinator is first


def test_late_loss_is_retried_in_time_although_the_service_is_busy(harness):
    harness.send_reports(**dict.fromkeys("abc", State.CONGESTED))
    harness.add_calls(1)
    harness.advance_time(2)
    harness.settled_until_s = 0.2
    harness.send_reports()
    harness.advance_time(0.8)
    assert len(harness.attempts) == 2


def test_retry_avoids_an_aggregator_that_only_an_earlier_report_shows_as_down(harness):
    first, second = harness.table.coordinators
    stale_report = second.report
    harness.send_reports(b=State.DOWN)
    harness.table.record_report(second, stale_report, 0.1)
    for turn in range(6):
        route, _ = harness.table.choose_route(harness.table.routes, first.routes[:1], turn * TURN_S)
        assert (route.coordinator, route.aggregator) == (second, "c")


def test_recurring_stalls_extend_a_deadline_only_once(monkeypatch):
    now_s = 0
    monkeypatch.setattr(transport, "time", SimpleNamespace(monotonic=lambda: now_s))
    clock, stops_s = transport.LoopClock(), []
    for gap_s in [0.05, 1.3] * 3 + [0.05] * 60 + [1.3]:
        now_s += gap_s
        stops_s.append(clock.record_tick(calls.TICK_INTERVAL_S))
    assert stops_s == pytest.approx([0, 1] + [0] * 64 + [1])


def test_retry_keeps_a_coordinator_whose_report_explains_the_failure(harness):
    harness.add_calls(1)
    first = harness.attempts.pop()
    harness.send_reports(**{first.route.aggregator: State.DOWN})
    harness.scheduler.handle_failure(first, Cause.RETURNED, calls.TIMED_OUT, 0)
    assert harness.attempts.pop().route.coordinator is first.route.coordinator


def test_fetches_neither_start_nor_meet_a_throttle(harness):
    harness.send_reports(**dict.fromkeys("abc", State.CONGESTED))
    for cost, expected_count in ((0, 20), (1, 20), (0, 20), (1, 1)):
        harness.add_calls(20, cost=cost)
        assert len(harness.attempts) == expected_count
        harness.refuse_attempts(OVERLOADED)


def test_fetch_takes_no_slot_of_a_full_window(harness):
    harness.add_calls(2 * calls.MAX_CALLS_IN_FLIGHT)
    harness.add_calls(1, "reader", cost=0)
    assert harness.attempts[-1].call.investigator == "reader"


def test_outage_is_not_explained_by_an_old_refusal(harness):
    harness.add_calls(1)
    harness.refuse_attempts(BELOW_QUORUM)
    harness.advance_time(15)
    harness.send_reports(**dict.fromkeys("abc", State.DOWN))
    harness.add_calls(1000, "bob")
    harness.advance_time(10)
    assert Counter(code for name, code, _ in harness.refused if name == "bob") == {
        "unavailable": 1000
    }


@pytest.mark.parametrize("lost_count", [0, 2])
def test_quorum_refusals_do_not_exceed_what_silos_charge_once(harness, lost_count):
    harness.send_reports(**dict.fromkeys("abcdefgh", State.READY))
    harness.add_calls(1)
    for _ in range(lost_count):
        (attempt := harness.attempts.pop()).record_send(harness.now_s)
        harness.scheduler.handle_failure(attempt, Cause.LOST, calls.TIMED_OUT, harness.now_s)
    assert lost_count + len(harness.refuse_attempts(BELOW_QUORUM)) == 1 + MAX_WAIVER_COUNT
    assert harness.refused == [("alice", "quorum_not_met", 0)]


@pytest.mark.parametrize(
    ("state", "expected_code"), [(State.CONGESTED, "overloaded"), (State.READY, "unavailable")]
)
def test_call_that_lost_three_attempts_is_overloaded_only_in_congestion(
    harness, state, expected_code
):
    harness.send_reports(**dict.fromkeys("abc", state))
    harness.add_calls(1)
    for _ in range(calls.MAX_LOST_ATTEMPTS - 1):
        (attempt := harness.attempts.pop()).record_send(harness.now_s)
        harness.scheduler.handle_failure(attempt, Cause.LOST, calls.TIMED_OUT, harness.now_s)
    while not harness.attempts:
        harness.advance_time(calls.TICK_INTERVAL_S)
    harness.refuse_attempts(OVERLOADED)
    assert [each[:2] for each in harness.refused] == [("alice", expected_code)]

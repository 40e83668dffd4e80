"""When a call is sent, sent again and refused. Sans-IO (journal/routing-model.md)."""

import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import IntEnum, auto
from itertools import islice

from fedanswer.common.protocol.relay import HEARTBEAT_DELAY_S, AggregatorState
from fedanswer.common.protocol.requests import NOT_HELD, OVERLOADED, SHORT_TIMEOUT_S, Refusal
from fedanswer.member.client.link_latency import LatencyFilter
from fedanswer.member.client.routes import (
    PING_DELAY_S,
    SILENCE_S,
    TRANSIT_MARGIN_S,
    Coordinator,
    Route,
    RouteTable,
)
from fedanswer.member.client.saturation import MAX_TICK_LAG_S, SaturationDetector
from fedanswer.member.client.window import (
    DEADLINE_S,
    MAX_CALLS_IN_FLIGHT,
    MIN_ATTEMPT_S,
    MIN_BURST_SIZE,
    CallWindow,
    WindowEntry,
)

TICK_INTERVAL_S = 0.05
FIRST_TICK_S = 2 * TRANSIT_MARGIN_S  # No attempt is overdue sooner, and most are answered by then.
MAX_SILO_WAIT_S = 2.5  # The upper bound of a policy's `max_deadline_ms`.
WAIT_EXTENSION_S = 0.1  # Leaves time for a retry after MAX_SILO_WAIT_S.
MIN_SAVE_S = 0.02
MAX_PREPARING_CALLS = 16  # Their parsing blocks the event loop, and so all calls in flight.
MAX_LOST_ATTEMPTS = 4  # Each may have been searched, and silos waive the charge of three repeats.
BUSY_MARGIN_S = 0.6  # When every process is slow, a needless retry is likely and costs most.
RETRY_DELAY_S = 0.25  # On the same route.
OUTAGE_REFUSAL_LIFETIME_S = 10.0  # No longer can a report show the outage that it explained.
RETRY_TOKENS_PER_CALL = 0.25
MAX_RETRY_TOKENS = 2 * MAX_CALLS_IN_FLIGHT

TIMED_OUT = Refusal("unavailable", "No aggregator responded in time")
DISCONNECTED = Refusal("unavailable", "None of the profile's coordinators is reachable")


class Cause(IntEnum):
    """Why an attempt failed. A call that fails reports the greatest cause that it met."""

    NONE = 0
    NOT_HELD = auto()  # The aggregator lacks the replies that a follow-up needs.
    RETURNED = auto()  # Unread: it followed an old report, or used a former boot's key.
    LOST = auto()  # No authentic response came back.
    UNVERIFIED = auto()  # The aggregator's evidence or policy was rejected.
    UNAVAILABLE = auto()  # The aggregator starts, stops or waits for a dependency.
    LOCAL = auto()  # Any other refusal that another aggregator may not repeat.
    BELOW_QUORUM = auto()
    OVERLOADED = auto()
    FINAL = auto()  # Every aggregator would refuse.


_RETRYABLE_CAUSES = {
    "unavailable": Cause.UNAVAILABLE,
    "quorum_not_met": Cause.BELOW_QUORUM,
    "overloaded": Cause.OVERLOADED,
}


def classify_refusal(refusal: Refusal) -> Cause:
    """Return the cause of an authentic `refusal`."""
    if not refusal.is_retryable:
        return Cause.FINAL
    cause = _RETRYABLE_CAUSES.get(refusal.code, Cause.LOCAL)
    return Cause.NOT_HELD if refusal == NOT_HELD else cause


@dataclass(slots=True, eq=False)
class Call(WindowEntry):
    """One request of a caller.

    A follow-up needs state that only one aggregator holds: `aggregator`, if known. It causes no
    search, so neither the window nor the retry budget applies to it.
    """

    waits_for_all: bool = False
    is_follow_up: bool = False
    has_exclusions: bool = False
    allows_backlog: bool = False  # Its deadline omits the time that it queues on the client's link.
    aggregator: str | None = None
    spent_s: float = 0.0  # By the caller's earlier request for the same result.
    attempt: "Attempt | None" = None  # The one that is expected to be answered.
    overdue_attempts: set["Attempt"] = field(default_factory=set)  # They still may be.
    tried_at_s: dict[Route, float] = field(default_factory=dict)
    refusing_aggregators: dict[str, Cause] = field(default_factory=dict)  # Never asked again.
    lost_count: int = 0
    quorum_refusal_count: int = 0  # Like lost attempts, these may have been searched and charged.
    has_met_outage: bool = False  # No aggregator served while it was urgent.
    has_met_failure: bool = False  # An aggregator that it had tried was DOWN, and not merely busy.
    cause: Cause = Cause.NONE
    refusal: Refusal = TIMED_OUT

    @property
    def extension_s(self) -> float:
        return WAIT_EXTENSION_S * self.waits_for_all

    @property
    def retry_budget(self) -> tuple[bool, bool]:
        """The key of the budget for its next retry. One asker can provoke refusals at will."""
        is_refused = bool(self.refusing_aggregators)
        return is_refused, is_refused and self.has_exclusions

    def is_urgent(self, now_s: float) -> bool:
        """Whether half of its time has passed."""
        return self.deadline_s - now_s < DEADLINE_S / 2


@dataclass(slots=True, eq=False)
class Attempt:
    call: Call
    route: Route
    turn_ends_at_s: float
    sent_at_s: float
    transit_s: float  # The expected round trip, without the time that the aggregator works.
    in_flight_count: int  # The started calls, with its own.
    is_last: bool = False  # No other may follow if it is lost.
    is_sent: bool = False  # The aggregator may first have to be verified.
    overdue_since_s: float = math.inf

    def get_timeout_s(self, now_s: float) -> float:
        """Return the aggregator's time, which leaves enough to save the answer and return it.

        A late attempt of a wait for all silos reserves none: its aggregator divides the time.
        """
        remaining_s = self.call.deadline_s - now_s
        timeout_s = remaining_s - min(MIN_ATTEMPT_S, remaining_s) / 2
        if self.call.waits_for_all:
            timeout_s = max(timeout_s, min(remaining_s, SHORT_TIMEOUT_S) - MIN_SAVE_S)
        return max(timeout_s - self.transit_s, 0)

    def record_send(self, now_s: float) -> None:
        self.is_sent, self.sent_at_s, coordinator = True, now_s, self.route.coordinator
        if not self.call.waits_for_all:
            coordinator.silent_since_s = min(coordinator.silent_since_s, now_s)


class CallScheduler:
    """Its callbacks must not call back before they return.

    After `admit_call`, the caller prepares the request and passes the call to `start_call`.
    """

    def __init__(
        self,
        table: RouteTable,
        admit_call: Callable[[Call], None],
        start_attempt: Callable[[Attempt], None],
        refuse_call: Callable[[Call, Refusal], None],
    ) -> None:
        self._table = table
        self._admit_call = admit_call
        self._start_attempt = start_attempt
        self._refuse_call = refuse_call
        self._window: CallWindow[Call] = CallWindow()
        self._latency_filter = LatencyFilter()
        self._saturation = SaturationDetector()
        self._preparing: set[Call] = set()  # Admitted after a wait, and not yet started.
        self._started: dict[Call, None] = {}  # An ordered set, so the oldest retry first.
        self._fetches: set[Call] = set()  # Those of `_started`.
        self._retry_tokens = defaultdict[tuple[bool, bool], float](lambda: MAX_RETRY_TOKENS)
        self._outage_refusal, self._outage_at_s = TIMED_OUT, -math.inf

    def get_oldest_start_s(self) -> float:
        return next((call.deadline_s - DEADLINE_S for call in self._started), math.inf)

    def add_call(self, call: Call, now_s: float) -> None:
        call.deadline_s = now_s + DEADLINE_S + call.extension_s - call.spent_s
        self._saturation.expect_tick(now_s + FIRST_TICK_S)
        self._update_saturation(now_s)
        if (
            call.is_follow_up
            or not call.cost
            or self._window.add_entry(call, now_s, call.waits_for_all)
        ):
            self._admit_call(call)

    def start_call(self, call: Call, now_s: float) -> None:
        self._started[call] = None
        if not call.cost:
            self._fetches.add(call)
        for budget, count in self._retry_tokens.items():
            self._retry_tokens[budget] = min(count + RETRY_TOKENS_PER_CALL, MAX_RETRY_TOKENS)
        self._update_call(call, now_s)
        self._preparing.discard(call)
        self._admit_held_calls(now_s)

    def remove_call(self, call: Call, now_s: float) -> None:
        """Forget a call that was answered, refused or cancelled."""
        if not call.is_follow_up and (call in self._started or call.cause is Cause.FINAL):
            backlog_s = 0.0
            if attempt := call.attempt:
                backlog_s = self._latency_filter.subtract_latency(
                    self._get_backlog_s(attempt, now_s),
                    attempt.in_flight_count,
                    attempt.sent_at_s,
                    now_s,
                )
            self._window.record_answer(now_s, backlog_s)
        self._stop_call(call)
        self._preparing.discard(call)
        self._window.remove_entry(call)
        self._admit_held_calls(now_s)

    def record_verification(self, attempt: Attempt, now_s: float) -> None:
        """Call it before `attempt` is sent. Its verification may have queued on the link too."""
        backlog_s = self._get_backlog_s(attempt, now_s)
        if attempt.call.allows_backlog or not self._window.is_burst(now_s):
            attempt.call.deadline_s += min(now_s - attempt.sent_at_s, backlog_s)

    def handle_failure(
        self, attempt: Attempt, cause: Cause, refusal: Refusal, now_s: float
    ) -> None:
        if attempt.call in self._started:
            attempt.call.overdue_attempts.discard(attempt)
            self._record_failure(attempt, cause, refusal, now_s)
            self._update_call(attempt.call, now_s)

    def handle_tick(self, now_s: float, stopped_s: float = 0.0) -> None:
        """Call it when a coordinator connects, and every TICK_INTERVAL_S while there are calls.

        After an idle period, the first tick may wait for FIRST_TICK_S. The clock stood still for
        `stopped_s` since the last.
        """
        has_calls = self._started or self._window.has_entries
        self._saturation.record_tick(now_s, stopped_s, TICK_INTERVAL_S if has_calls else math.inf)
        self._update_saturation(now_s)
        for call in list(self._started):
            if not call.attempt or now_s - call.attempt.sent_at_s >= FIRST_TICK_S:
                self._update_call(call, now_s)
        for call in self._window.pop_expired(now_s):
            self._fail_call(call, OVERLOADED, now_s)
        self._admit_held_calls(now_s)

    def _update_saturation(self, now_s: float) -> None:
        is_saturated = False
        if self._saturation.is_lagging(now_s) and not self._window.is_burst(now_s):
            is_saturated = self._saturation.review_lag(self._table.is_overloaded(), now_s)
        self._window.set_saturated(is_saturated)

    def _is_congested(self) -> bool:
        return bool(self._window.held) or self._table.get_best_state() is AggregatorState.CONGESTED

    def _allows_backlog(self, call: Call, now_s: float) -> bool:
        """An overload starts as a burst too, but is none when its first calls become urgent."""
        is_burst = self._window.is_burst(now_s) or len(self._fetches) > MIN_BURST_SIZE
        call.allows_backlog |= not call.cost or (is_burst and call.is_urgent(now_s))
        return call.allows_backlog or is_burst

    def _get_backlog_s(self, attempt: Attempt, now_s: float) -> float:
        """Return the time that `attempt` may spend behind other messages on the client's link."""
        return self._get_link_backlog_s(attempt.call, attempt.route.coordinator, now_s)

    def _get_link_backlog_s(self, call: Call, link: Coordinator, now_s: float) -> float:
        """Outside a burst, an overload's delays must not pass for those of the link."""
        if self._allows_backlog(call, now_s):
            return link.get_backlog_s(now_s, includes_uplink=True)
        backlog_s = link.get_backlog_s(now_s, includes_uplink=False)
        is_queued = backlog_s > TRANSIT_MARGIN_S
        is_queued = is_queued and self._table.get_best_state() < AggregatorState.CONGESTED
        return backlog_s if is_queued else 0

    def _is_late_in_overload(self, call: Call, now_s: float) -> bool:
        """A further stop of the clock, the tick and the caller's wake-up can each add the lag."""
        margin_s = self._saturation.get_peak_lag_s()
        if self._window.is_bulk(call, now_s):  # A client that sheds calls can lag at any moment.
            margin_s = 3 * max(margin_s, MAX_TICK_LAG_S * self._window.is_throttling)
        margin_s += self._saturation.get_stopped_s(call.deadline_s - DEADLINE_S)
        return (
            margin_s > 0
            and now_s >= call.deadline_s - margin_s
            and self._table.is_overloaded()
            and not (call.waits_for_all or self._allows_backlog(call, now_s))
        )

    def _is_expired(self, call: Call, now_s: float) -> bool:
        if self._is_late_in_overload(call, now_s):
            return True
        attempts = (each for each in (call.attempt, *call.overdue_attempts) if each)
        return now_s >= call.deadline_s and all(
            now_s >= call.deadline_s + self._get_backlog_s(each, now_s) for each in attempts
        )

    def _admit_held_calls(self, now_s: float) -> None:
        count = MAX_PREPARING_CALLS - len(self._preparing)
        for call in islice(self._window.pop_admitted(now_s), count):
            self._preparing.add(call)
            call.tried_at_s, call.refusing_aggregators, call.overdue_attempts = {}, {}, set()
            call.cause, call.refusal = Cause.NONE, OVERLOADED
            self._admit_call(call)

    def _stop_call(self, call: Call) -> None:
        self._started.pop(call, None)
        self._fetches.discard(call)
        call.attempt = None

    def _fail_call(self, call: Call, refusal: Refusal, now_s: float) -> None:
        self._stop_call(call)
        if not self._table.routes and call.cause <= Cause.LOST:
            refusal = DISCONNECTED
        elif refusal.code == "overloaded":
            if call.lost_count < MAX_LOST_ATTEMPTS and self._window.record_overload(call, now_s):
                return
            is_serving = self._table.get_best_state() <= AggregatorState.SLOW
            has_many_losses = call.lost_count >= MAX_LOST_ATTEMPTS - 1
            is_serving &= not (call.has_met_outage or has_many_losses) or self._is_congested()
            is_serving &= not (has_many_losses and call.has_met_failure)
            # An outage fills every queue at any load.
            if not is_serving or self._table.get_newest_report().has_recent_outage:
                is_current = now_s < self._outage_at_s + OUTAGE_REFUSAL_LIFETIME_S
                refusal = self._outage_refusal if is_current else TIMED_OUT
        self._refuse_call(call, refusal)

    def _record_failure(
        self, attempt: Attempt, cause: Cause, refusal: Refusal, now_s: float
    ) -> None:
        call, route = attempt.call, attempt.route
        if attempt is call.attempt:
            call.attempt = None
            # A coordinator can claim to have returned a request that it delivered.
            call.lost_count += attempt.is_sent and cause in (Cause.RETURNED, Cause.LOST)
            call.quorum_refusal_count += cause is Cause.BELOW_QUORUM
        had_little_time = call.lost_count and call.deadline_s - attempt.sent_at_s < MIN_ATTEMPT_S
        if cause is Cause.OVERLOADED and had_little_time and not self._is_congested():
            cause, refusal = Cause.UNAVAILABLE, TIMED_OUT  # An earlier fault had used its time.
        if cause > call.cause:
            call.cause, call.refusal = cause, refusal
        if cause > Cause.UNAVAILABLE or cause is Cause.NOT_HELD:
            call.refusing_aggregators[route.aggregator] = cause
        if cause is Cause.BELOW_QUORUM and call.has_exclusions:
            return  # It says nothing about other calls.
        if cause in (Cause.UNAVAILABLE, Cause.BELOW_QUORUM):
            self._outage_refusal, self._outage_at_s = refusal, now_s
        # A failure that the report explains needs no breaker, because reports show its end too.
        if Cause.LOST <= cause < Cause.OVERLOADED and route.state <= AggregatorState.SLOW:
            route.breaker.record_failure(now_s)

    def _update_call(self, call: Call, now_s: float) -> None:
        """Keep waiting, start another attempt, or refuse the call."""
        if (attempt := call.attempt) and self._is_lost(attempt, now_s):
            call.overdue_attempts.add(attempt)
            self._record_failure(attempt, Cause.LOST, call.refusal, now_s)
        can_send = call.deadline_s - now_s > MIN_ATTEMPT_S - 2 * call.extension_s
        remaining_count = MAX_LOST_ATTEMPTS - call.lost_count - call.quorum_refusal_count
        can_send &= remaining_count > 0
        if not call.attempt and can_send and (routes := self._list_candidates(call, now_s)):
            self._retry_tokens[call.retry_budget] -= bool(call.tried_at_s) and not call.is_follow_up
            self._window.update_class(call, now_s)
            route, turn_ends_at_s = self._table.choose_route(routes, call.tried_at_s, now_s)
            call.has_met_failure |= any(r.state is AggregatorState.DOWN for r in call.tried_at_s)
            call.tried_at_s[route] = now_s
            # A backlog or a past pause inflates the mean, which could leave the aggregator no time.
            uses_minimum = self._allows_backlog(call, now_s) or call.is_urgent(now_s)
            # A failover takes an idle link, whose mean has had few responses to correct it.
            uses_minimum |= call.lost_count > 0 and not call.waits_for_all
            link = route.coordinator
            transit_s = link.transit_s
            if transit_s > DEADLINE_S / 2:  # A shorter backlog may be latency, and leaves time.
                transit_s -= self._get_link_backlog_s(call, link, now_s)
            transit_s = link.min_transit_s if uses_minimum else max(transit_s, 0)
            call.attempt = Attempt(
                call,
                route,
                turn_ends_at_s,
                now_s,
                transit_s,
                len(self._started),
                remaining_count == 1,
            )
            self._start_attempt(call.attempt)
        elif self._is_expired(call, now_s) or not self._can_succeed(call, can_send, now_s):
            # A follow-up waits in no queue, and its caller repeats it only after `unavailable`.
            is_queued = call.cause <= Cause.LOST and self._is_congested() and not call.is_follow_up
            self._fail_call(call, OVERLOADED if is_queued else call.refusal, now_s)
        elif not call.attempt and call.is_urgent(now_s):
            call.has_met_outage |= self._table.get_best_state() > AggregatorState.SLOW

    def _is_lost(self, attempt: Attempt, now_s: float) -> bool:
        """A report can overtake a response through another coordinator, so both get a margin."""
        call, backlog_s = attempt.call, self._get_backlog_s(attempt, now_s)
        if (
            call.waits_for_all
            and attempt.is_sent
            and self._has_failed_wait(attempt, now_s - backlog_s)
        ):
            return True
        if not self._table.is_overdue(
            attempt.route, attempt.sent_at_s, call.waits_for_all, now_s, backlog_s
        ):
            attempt.overdue_since_s = math.inf
            return False
        attempt.overdue_since_s = min(attempt.overdue_since_s, now_s)
        is_busy = self._table.get_best_state() is AggregatorState.CONGESTED
        is_busy &= not call.is_urgent(now_s)
        margin_s = BUSY_MARGIN_S if is_busy else TRANSIT_MARGIN_S
        if self._window.is_saturated:  # The response may only be unread.
            margin_s += self._saturation.get_peak_lag_s()
        return now_s - attempt.overdue_since_s >= margin_s

    def _has_failed_wait(self, attempt: Attempt, now_s: float) -> bool:
        """Whether a wait for every silo shows a fault too late for the reports to confirm it.

        Its heartbeats have stopped, its aggregator is SUSPECT, or its response is late.
        """
        link = attempt.route.coordinator
        arrives_at_s = attempt.sent_at_s + link.min_transit_s
        is_late = now_s > arrives_at_s + MAX_SILO_WAIT_S + TRANSIT_MARGIN_S
        return attempt.call.is_urgent(now_s) and (
            now_s > max(link.heard_at_s, arrives_at_s + HEARTBEAT_DELAY_S) + SILENCE_S
            or attempt.route.state is AggregatorState.SUSPECT
            or (is_late and not self._is_congested())
        )

    def _can_succeed(self, call: Call, can_send: bool, now_s: float) -> bool:
        if call.cause is Cause.FINAL:
            return False
        is_connecting = not (call.cause or self._table.routes)
        if call.attempt or is_connecting or (call.overdue_attempts and not call.is_follow_up):
            return True
        if call.cause is Cause.OVERLOADED or not can_send:
            return False
        # Once an aggregator has refused for good, only one that is alive is worth a wait.
        return not (call.refusing_aggregators or call.is_follow_up) or any(
            call.aggregator in (None, each) and each not in call.refusing_aggregators
            for each in self._list_live_aggregators(call, now_s)
        )

    def _list_live_aggregators(self, call: Call, now_s: float) -> list[str]:
        """An urgent follow-up leaves a SUSPECT one, while its caller can still ask again."""
        is_leaving = call.aggregator and call.is_urgent(now_s)
        return self._table.list_live_aggregators(
            AggregatorState.SUSPECT if is_leaving else AggregatorState.DOWN
        )

    def _list_candidates(self, call: Call, now_s: float) -> list[Route]:
        if not (call.tried_at_s or call.aggregator):
            return self._table.routes
        overloaded_count = [*call.refusing_aggregators.values()].count(Cause.OVERLOADED)
        # The last attempt waits for a later report, so one wave of failures cannot take them all.
        heard_at_s = max(now_s - PING_DELAY_S, *(c.heard_at_s for c in self._table.coordinators))
        is_backing_off = call.lost_count == MAX_LOST_ATTEMPTS - 1 and not call.is_urgent(heard_at_s)
        if is_backing_off or overloaded_count > 1 or call.cause is Cause.FINAL:
            return []
        routes = [
            route
            for route in self._table.routes
            if call.aggregator in (None, route.aggregator)
            and route.aggregator not in call.refusing_aggregators
            and now_s - call.tried_at_s.get(route, -math.inf) > RETRY_DELAY_S
        ]
        if call.is_follow_up:
            live_aggregators = self._list_live_aggregators(call, now_s)
            return [route for route in routes if route.aggregator in live_aggregators]
        if not call.refusing_aggregators:
            worst_state = AggregatorState.SLOW
        elif (
            call.lost_count
            or self._window.has_priority(call, now_s)
            or self._table.get_newest_report().has_recent_outage
        ):
            worst_state = AggregatorState.CONGESTED  # As all are for a moment after a fault.
        else:
            worst_state = AggregatorState.PARTIAL
        token_count = self._retry_tokens[call.retry_budget]
        if serving := [each for each in routes if each.is_serving(now_s)]:
            return [each for each in serving if each.state <= worst_state and token_count >= 1]
        # Each of these refuses a question at once and names the cause, and may still serve a fetch.
        tried_aggregators = {route.aggregator for route in call.tried_at_s}
        return [
            route
            for route in routes
            if route.state is AggregatorState.UNAVAILABLE
            and route.aggregator not in tried_aggregators
            and token_count > MAX_RETRY_TOKENS / 2
        ]

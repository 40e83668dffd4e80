"""When a client sends, retries and gives up. Sans-IO (docs/architecture.md)."""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import IntEnum, auto

from msgspec.structs import replace

from fedanswer.common.fair_queue import FairQueue
from fedanswer.common.protocol.requests import NOT_HELD, OVERLOADED, Refusal
from fedanswer.member.client.rotation import Rotation, RouteState

DEADLINE_S = 2.8
# An aggregator that reports progress is awaited this long while nothing fails, as on a slow host.
LATE_DEADLINE_S = 10.0
MIN_ATTEMPT_S = 0.35
# Each may have been charged. With a coordinator and a replica paused, three routes can be silent.
MAX_UNANSWERED_ATTEMPTS = 4
RETRY_DELAY_S = 0.25
MAX_REORDERING_S = 1.75  # The longest wait in an aggregator's queue, and one batch.
UNHEALTHY_RETRY_DELAY_S = 1.5  # Pings show a recovery sooner.
# The window is sized so that its calls take at most TARGET_LATENCY_S.
MIN_WINDOW_SIZE, MAX_WINDOW_SIZE = 64, 512
THROTTLED_WINDOW_SIZE = 4
TARGET_LATENCY_S = 0.9
INTERACTIVE_CALL_COUNT = 8  # So many calls of each investigator may pass a full window.
MAX_RETRY_TOKENS = 2 * MAX_WINDOW_SIZE
RETRY_TOKENS_PER_CALL = 0.25
STANDING_QUEUE_S = 0.5
OUTAGE_S = 2.0
MAX_TICK_GAP_S = 0.3
MAX_CONSECUTIVE_STALLS = 2  # More mean that the caller is overloaded, and must shed calls.
MAX_QUEUE_GROWTH = 1.25

TIMED_OUT = Refusal("unavailable", "No aggregator responded in time")


class Cause(IntEnum):
    """Why an attempt failed. A call that fails reports the greatest cause that it met."""

    NOT_HELD = auto()  # The aggregator lacks the replies that a follow-up needs.
    UNREACHABLE = auto()  # The request was not sent.
    LOST = auto()  # It was sent, and no authentic response came back.
    UNVERIFIED = auto()  # The aggregator's evidence or policy was rejected.
    UNAVAILABLE = auto()  # The aggregator starts, stops or waits for a dependency.
    LOCAL = auto()  # Any other refusal that another aggregator may not repeat.
    BELOW_QUORUM = auto()
    OVERLOADED = auto()
    FINAL = auto()  # Every aggregator would refuse.


# A coordinator can cause these, so they say nothing of other routes to the aggregator.
_ROUTE_CAUSES = (Cause.UNREACHABLE, Cause.LOST, Cause.UNVERIFIED)


def classify_refusal(refusal: Refusal, route: RouteState) -> Cause:
    """Return the cause of an authentic `refusal`."""
    if refusal.code == "request_replayed":  # The coordinator withheld the first response.
        return Cause.LOST
    if not refusal.is_retryable:
        return Cause.FINAL
    causes = {
        "unavailable": Cause.NOT_HELD if refusal == NOT_HELD else Cause.UNAVAILABLE,
        "quorum_not_met": Cause.BELOW_QUORUM,
        # The queue of an aggregator that makes no progress fills at any load.
        "overloaded": Cause.OVERLOADED if route.is_healthy else Cause.LOCAL,
    }
    return causes.get(refusal.code, Cause.LOCAL)


@dataclass(slots=True, eq=False)
class Call:
    """One request of a caller.

    A follow-up needs state that only one aggregator holds: `aggregator`, if known. It causes
    no search, so it needs neither a slot in the window nor retry tokens.
    """

    investigator: str
    is_follow_up: bool = False
    aggregator: str | None = None
    wait_for_all: bool = False
    called_at_s: float = 0.0
    started_at_s: float = 0.0
    attempts: list["Attempt"] = field(default_factory=list)  # Those that are awaited.
    tried_at_s: dict[RouteState, float] = field(default_factory=dict)  # Infinite: never again.
    lost_count: int = 0
    cause: Cause | None = None
    refusal: Refusal = TIMED_OUT


@dataclass(slots=True, eq=False)
class Attempt:
    call: Call
    route: RouteState
    sent_at_s: float
    timeout_s: float
    turn_remaining_s: float


class Dispatcher:
    """Calls `send_attempt` and `refuse_call`, which must not call back before they return."""

    def __init__(
        self,
        rotation: Rotation,
        send_attempt: Callable[[Attempt], None],
        refuse_call: Callable[[Call, Refusal], None],
    ) -> None:
        self._rotation = rotation
        self._send_attempt = send_attempt
        self._refuse_call = refuse_call
        self._queue: FairQueue[Call] = FairQueue()
        self._started: dict[Call, None] = {}  # An ordered set, so the oldest retry first.
        self._window: set[Call] = set()  # Started calls that load the service.
        self._window_counts: Counter[str] = Counter()  # By investigator.
        self._answered_at_s = -math.inf
        self._newest_answered_s = -math.inf  # The latest start of an answered call.
        self._window_size: float = MIN_WINDOW_SIZE
        self._retry_tokens: float = MAX_RETRY_TOKENS
        self._burst_size = 0  # The number of calls before the queue became a standing one.
        self._failing_until_s = -math.inf
        self._failure = OVERLOADED  # What queued calls are refused with until then.
        self._ticked_at_s = math.inf
        self._stall_count = 0

    @property
    def _is_throttled(self) -> bool:
        """Whether aggregators get more requests than they can even refuse fairly.

        Refusing costs them CPU time too, so the client then sheds load and does not retry it.
        """
        return self._window_size < MIN_WINDOW_SIZE

    def add_call(self, call: Call, now_s: float) -> None:
        call.called_at_s, self._ticked_at_s = now_s, min(self._ticked_at_s, now_s)
        if call.is_follow_up:
            self._start_call(call, now_s)
        elif (
            self._window_counts[call.investigator] < INTERACTIVE_CALL_COUNT
            and len(self._window) < self._window_size + MAX_WINDOW_SIZE
            and not self._is_throttled
        ):
            self._admit_call(call, now_s)
        else:
            self._queue.add_item(call, (call.investigator,))
            self._fill_window(now_s)

    def remove_call(self, call: Call, now_s: float) -> None:
        """Forget a call that was answered, refused or cancelled."""
        if call in self._started:
            self._answered_at_s = now_s
        if call in self._window:
            self._newest_answered_s = max(self._newest_answered_s, call.started_at_s)
            # Per round trip, the window halves or doubles.
            if (latency_s := now_s - call.started_at_s) > TARGET_LATENCY_S:
                min_size = 1 if self._is_throttled else MIN_WINDOW_SIZE
                self._window_size = max(self._window_size - 0.5, min_size)
            elif (self._queue or self._is_throttled) and 2 * latency_s < TARGET_LATENCY_S:
                self._window_size = min(self._window_size + 1, MAX_WINDOW_SIZE)
        self._forget_call(call)
        self._fill_window(now_s)

    def handle_failure(
        self, attempt: Attempt, cause: Cause, refusal: Refusal, now_s: float
    ) -> None:
        """An attempt that was reported as LOST may still be answered, or fail again."""
        call, route = attempt.call, attempt.route
        if call not in self._started:
            return
        if attempt in call.attempts:
            call.attempts.remove(attempt)
            call.lost_count += cause is Cause.LOST
        if call.cause is None or cause > call.cause:
            call.cause, call.refusal = cause, refusal
        is_interactive = 0 < self._window_counts[call.investigator] < INTERACTIVE_CALL_COUNT
        if refusal == OVERLOADED and is_interactive and len(self._window) > INTERACTIVE_CALL_COUNT:
            self._window_size = min(self._window_size, THROTTLED_WINDOW_SIZE)
        if cause in _ROUTE_CAUSES:
            call.tried_at_s[route] = max(call.tried_at_s[route], now_s)
        else:
            for other in self._rotation.routes:
                if other.aggregator == route.aggregator:
                    call.tried_at_s[other] = now_s if cause is Cause.UNAVAILABLE else math.inf
        if cause is Cause.UNAVAILABLE:  # Until the next ping.
            route.health = replace(route.health, is_progressing=False)
        self._update_call(call, now_s)

    def handle_tick(self, now_s: float) -> None:
        self._extend_deadlines_after_stall(now_s)
        self._rotation.synchronize_clock()
        for call in list(self._started):
            self._update_call(call, now_s)
        self._shed_queued_calls(now_s)
        self._fill_window(now_s)

    def _extend_deadlines_after_stall(self, now_s: float) -> None:
        """While the caller blocked its own event loop, no request could be sent or received."""
        stall_s, self._ticked_at_s = now_s - self._ticked_at_s, now_s
        self._stall_count = self._stall_count + 1 if stall_s > MAX_TICK_GAP_S else 0
        if 0 < self._stall_count <= MAX_CONSECUTIVE_STALLS:
            for call in (*self._queue, *self._started):
                call.called_at_s = min(call.called_at_s + stall_s, now_s)
                call.started_at_s = min(call.started_at_s + stall_s, now_s)

    def _shed_queued_calls(self, now_s: float) -> None:
        """A burst or a fixed set of callers only waits. A standing queue that grows is overload."""
        overdue = [call for call in self._queue if now_s - call.called_at_s > STANDING_QUEUE_S]
        call_count = len(self._queue) + len(self._window)
        is_down = not any(route.is_healthy for route in self._rotation.routes)
        # A queue also grows, at any load, during a failover or an outage.
        is_interrupted = (
            now_s - self._answered_at_s > RETRY_DELAY_S
            and call_count < MAX_WINDOW_SIZE
            and not self._is_throttled
            and not any(route.is_congested for route in self._rotation.routes)
        )
        if not (overdue and self._burst_size) or is_down or is_interrupted:
            self._burst_size = call_count if self._queue else 0
        elif call_count > MAX_QUEUE_GROWTH * self._burst_size:
            self._failure, self._failing_until_s = OVERLOADED, now_s + DEADLINE_S
        if now_s < self._failing_until_s:
            for call in overdue:
                self._forget_call(call)
                self._refuse_call(call, self._failure)
            self._burst_size = call_count

    def _fill_window(self, now_s: float) -> None:
        while self._queue and len(self._window) < self._window_size:
            self._admit_call(self._queue.pop_next(), now_s)

    def _admit_call(self, call: Call, now_s: float) -> None:
        self._window.add(call)
        self._window_counts[call.investigator] += 1
        self._retry_tokens = min(self._retry_tokens + RETRY_TOKENS_PER_CALL, MAX_RETRY_TOKENS)
        self._start_call(call, now_s)

    def _release_slot(self, call: Call) -> None:
        if call in self._window:
            self._window.remove(call)
            self._window_counts[call.investigator] -= 1
            if not self._window_counts[call.investigator]:
                del self._window_counts[call.investigator]

    def _start_call(self, call: Call, now_s: float) -> None:
        call.started_at_s, self._started[call] = now_s, None
        self._update_call(call, now_s)

    def _forget_call(self, call: Call) -> None:
        if call in self._queue:
            self._queue.remove_item(call)
        self._started.pop(call, None)
        self._release_slot(call)
        call.attempts.clear()

    def _update_call(self, call: Call, now_s: float) -> None:
        """Wait for a healthy attempt, or add an attempt, or refuse the call."""
        is_failing = now_s < self._failing_until_s
        is_refused = call.cause is not None and call.cause >= Cause.UNAVAILABLE
        # Time in the client's queue counts in an outage or overload, but not while a burst drains.
        is_draining = len(self._queue) + len(self._window) < self._burst_size / MAX_QUEUE_GROWTH
        counts_wait = is_failing or (call.cause is Cause.OVERLOADED and not is_draining)
        remaining_s = (call.called_at_s if counts_wait else call.started_at_s) + DEADLINE_S - now_s
        is_exhausted = call.lost_count + len(call.attempts) >= MAX_UNANSWERED_ATTEMPTS
        healthy = next((each for each in call.attempts if each.route.is_healthy), None)
        if call.cause is Cause.FINAL:
            can_wait = False
        elif healthy:
            if call.wait_for_all and healthy.sent_at_s < healthy.route.dispatched_until_s:
                self._release_slot(call)  # Its long wait is no sign of load.
            may_hedge = remaining_s > MIN_ATTEMPT_S and not (is_refused or is_exhausted)
            if may_hedge and self._is_overtaken(healthy):
                self._add_attempt(call, remaining_s - MIN_ATTEMPT_S / 2, now_s)
            may_run_late = not (is_failing or is_refused or healthy.route.is_congested)
            can_wait = remaining_s > (DEADLINE_S - LATE_DEADLINE_S if may_run_late else 0)
        elif remaining_s <= (MIN_ATTEMPT_S if is_refused or call.attempts else 0) or is_exhausted:
            can_wait = bool(call.attempts) and remaining_s > 0
        else:
            self._add_attempt(call, max(remaining_s, MIN_ATTEMPT_S) - MIN_ATTEMPT_S / 2, now_s)
            can_wait = bool(call.attempts) or self._can_recover(call)
        if not can_wait:
            is_queued = healthy and healthy.route.is_congested and not is_refused
            refusal = OVERLOADED if is_queued else call.refusal
            is_outage = remaining_s <= MIN_ATTEMPT_S and now_s - self._answered_at_s > OUTAGE_S
            if (is_outage or is_failing) and not call.is_follow_up:
                self._failing_until_s = now_s + DEADLINE_S
                self._failure = refusal if is_outage else self._failure
            self._forget_call(call)
            self._refuse_call(call, refusal)

    def _is_overtaken(self, attempt: Attempt) -> bool:
        """Whether the answer to a much later call shows that a call's only attempt is stuck."""
        if attempt.call.wait_for_all or attempt.call.is_follow_up or len(attempt.call.attempts) > 1:
            return False
        passed_s = min(self._newest_answered_s, attempt.route.dispatched_until_s)
        return attempt.sent_at_s < passed_s - MAX_REORDERING_S

    def _list_open_routes(self, call: Call) -> list[RouteState]:
        return [
            route
            for route in self._rotation.routes
            if call.aggregator in (None, route.aggregator)
            and call.tried_at_s.get(route) != math.inf
        ]

    def _can_recover(self, call: Call) -> bool:
        """Once an aggregator has refused for good, only one that is alive is worth a wait."""
        routes = self._list_open_routes(call)
        is_open = len(routes) == len(self._rotation.routes) and not call.is_follow_up
        return call.cause is not Cause.OVERLOADED and (is_open or any(r.is_alive for r in routes))

    def _add_attempt(self, call: Call, timeout_s: float, now_s: float) -> None:
        """An attempt on a suspect route is hedged, not abandoned."""
        if call.tried_at_s or call.aggregator:
            routes = [r for r in self._list_open_routes(call) if self._can_retry(call, r, now_s)]
            if not routes:
                return
            route = self._rotation.choose_route(routes, call.tried_at_s, now_s)
            self._retry_tokens -= route.is_healthy and not call.is_follow_up
        else:
            route = self._rotation.choose_first_route(now_s)
        call.tried_at_s[route] = now_s
        attempt = Attempt(call, route, now_s, timeout_s, self._rotation.get_turn_remaining_s(now_s))
        call.attempts.append(attempt)
        self._send_attempt(attempt)

    def _can_retry(self, call: Call, route: RouteState, now_s: float) -> bool:
        elapsed_s = now_s - call.tried_at_s.get(route, -math.inf)
        if call.cause is Cause.OVERLOADED and (route.is_congested or not route.is_healthy):
            return False
        if self._is_throttled and len(self._window) > self._window_size + 1:
            return False
        if route.is_healthy:
            return elapsed_s >= RETRY_DELAY_S and (call.is_follow_up or self._retry_tokens >= 1)
        # It may still serve a fetch, but a hedge to it would only multiply load and charges.
        return elapsed_s >= UNHEALTHY_RETRY_DELAY_S and not call.attempts

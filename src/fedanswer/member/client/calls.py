"""When a call is sent, sent again and refused. Sans-IO (journal/simpler-clients.md)."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from enum import IntEnum, auto

from msgspec.structs import replace

from fedanswer.common.protocol.relay import MIN_OUTAGE_S, AggregatorState
from fedanswer.common.protocol.requests import NOT_HELD, OVERLOADED, SHORT_TIMEOUT_S, Refusal
from fedanswer.member.client.routes import (
    MAX_BACKLOG_S,
    PING_INTERVAL_S,
    SILENCE_S,
    Link,
    RouteTable,
)
from fedanswer.member.client.window import DEADLINE_S, CallWindow, WindowEntry

TICK_INTERVAL_S, MAX_TICK_DELAY_S, IDLE_TICK_INTERVAL_S = 0.05, 0.1, 5.0
MAX_SILO_WAIT_S = 2.5  # The upper bound of a policy's `max_deadline_ms`.
WAIT_EXTENSION_S = 0.1  # Leaves time for a retry after MAX_SILO_WAIT_S.
MIN_SAVE_S = 0.02
HEDGE_DELAY_S, BUSY_HEDGE_DELAY_S = 1.0, 1.7
BUSY_ATTEMPT_S = 0.9  # The wait at a busy coordinator or root, and then a batch.
# Only a call that is later than usual needs a ping, or leaves a SUSPECT aggregator.
LATE_FACTOR, MAX_LATE_S, MIN_PING_DELAY_S = 1.5, 0.5, PING_INTERVAL_S / 2
LONG_PING_DELAY_S = 1.0  # In an overload, and for follow-ups, every client has a call that waits.
RETRY_DELAY_S = 0.1  # Times the number of earlier retries.
MAX_SEARCH_COUNT = 4  # Silos waive the charge of three repeats.
MAX_REFUSAL_COUNT = 3  # By different aggregators.

TIMED_OUT = Refusal("unavailable", "No aggregator responded in time")
RETURNED = Refusal(TIMED_OUT.code, TIMED_OUT.message)  # By a coordinator, undelivered.
UNREAD = replace(OVERLOADED)  # By a coordinator, which cannot tell the members apart.
DISCONNECTED = Refusal("unavailable", "None of the profile's coordinators is reachable")
TOO_SLOW = Refusal(
    "unavailable", "The service was too busy to answer in time; silos may have charged the call"
)
STALLED = Refusal("quorum_not_met", "Too few silos are responding")


class Cause(IntEnum):
    """Why an attempt failed. A call that fails reports the greatest cause that it met."""

    NONE = 0
    NOT_HELD = auto()  # The aggregator lacks the replies that a follow-up needs.
    LOST = auto()  # No authentic response came back.
    UNVERIFIED = auto()  # The aggregator's evidence or policy was rejected.
    UNAVAILABLE = auto()  # The aggregator starts, stops or waits for a dependency.
    LOCAL = auto()  # Any other refusal that another aggregator may not repeat.
    BELOW_QUORUM = auto()
    OVERLOADED = auto()
    FINAL = auto()  # Every aggregator would refuse.


_RETRYABLE_CAUSES = {"unavailable": Cause.UNAVAILABLE, "quorum_not_met": Cause.BELOW_QUORUM}
_OUTAGE_CAUSES = tuple(_RETRYABLE_CAUSES.values())


def classify_refusal(refusal: Refusal) -> Cause:
    """Return the cause of an authentic `refusal`."""
    if refusal.lacks_capacity or refusal.code == OVERLOADED.code:
        return Cause.OVERLOADED
    if not refusal.is_retryable:
        return Cause.FINAL
    cause = _RETRYABLE_CAUSES.get(refusal.code, Cause.LOCAL)
    return Cause.NOT_HELD if refusal == NOT_HELD else cause


def _precedes_search(refusal: Refusal) -> bool:
    """0.5.0 sets no `was_searched`, so only the refusals that it sends before a search count."""
    is_early = refusal.is_retryable and refusal.code in ("unavailable", OVERLOADED.code)
    return is_early and not refusal.was_searched


@dataclass(slots=True, eq=False)
class Call(WindowEntry):
    """One request of a caller. One without a `cost` causes no search, and needs no slot.

    A follow-up needs state that only one aggregator holds: `aggregator`, if known. With
    `handle_suspicion`, it reports a DOWN aggregator there. An urgent one also reports a SUSPECT
    aggregator, and keeps waiting for it.
    """

    is_follow_up: bool = False
    aggregator: str | None = None
    handle_suspicion: Callable[[], None] | None = None
    spent_s: float = 0.0  # By the caller's earlier request for the same result.
    deadline_s: float = 0.0
    earlier_outage_s: float = 0.0  # The scheduler's total when the call was added.
    attempts: list["Attempt"] = field(default_factory=list)  # Since it was last admitted.
    cause: Cause = Cause.NONE
    refusal: Refusal = TIMED_OUT
    outage_refusal: Refusal | None = None  # The last. Unlike `refusal`, it outlasts a hold.

    def is_urgent(self, now_s: float) -> bool:
        return self.deadline_s - now_s < DEADLINE_S / 2

    def get_timeout_s(self, link: Link, now_s: float) -> float:
        """Return the aggregator's time, which leaves enough to save the answer and return it.

        A late attempt of a wait for all silos reserves none: its aggregator divides the time.
        """
        remaining_s = self.deadline_s - now_s
        timeout_s = remaining_s - min(SHORT_TIMEOUT_S, remaining_s) / 2
        if self.waits_for_all:
            timeout_s = max(timeout_s, min(remaining_s, SHORT_TIMEOUT_S) - MIN_SAVE_S)
        return max(timeout_s - link.round_trip_s, 0)


@dataclass(slots=True, eq=False)
class Attempt:
    call: Call
    link: Link
    aggregator: str
    sent_at_s: float
    is_sent: bool = False  # The aggregator may first have to be verified.
    failure: Cause = Cause.NONE

    def record_send(self, now_s: float) -> None:
        self.is_sent, self.sent_at_s = True, now_s
        self.call.search_count += 1


class CallScheduler:
    """Its callbacks must not call back before they return.

    Once a call is admitted, its caller prepares the request and passes the call to `start_call`.
    `start_attempt` also receives an aggregator to verify for later calls, or None.
    """

    def __init__(
        self,
        table: RouteTable,
        admit_call: Callable[[Call], None],
        start_attempt: Callable[[Attempt, str | None], None],
        refuse_call: Callable[[Call, Refusal], None],
    ) -> None:
        self.window: CallWindow[Call] = CallWindow()
        self.tick_due_s = math.inf  # Most methods can move it forward.
        self._table = table
        self._admit_call, self._start_attempt = admit_call, start_attempt
        self._refuse_call = refuse_call
        self._started: dict[Call, None] = {}  # An ordered set, so the oldest retry first.
        self._outage_refusal: Refusal | None = None
        self._outage_s = 0.0  # The total time for which calls have waited without a serving route.
        self._unserved_at_s = math.inf
        self._outage_refused_at_s = -math.inf  # Of the last call that an outage ended.
        self._usual_latency_s = 0.0
        self._answered_s: dict[str, float] = {}  # The newest answered send, by aggregator.

    def add_call(self, call: Call, now_s: float) -> bool:
        """Return whether `call` is admitted at once. Otherwise `admit_call` may follow."""
        call.deadline_s = now_s + DEADLINE_S + WAIT_EXTENSION_S * call.waits_for_all - call.spent_s
        call.earlier_outage_s = self._outage_s
        is_admitted = not call.cost or self.window.add_entry(call, now_s)
        if call.uses_thread or not is_admitted:
            self._request_tick(now_s, now_s)
        return is_admitted

    def start_call(self, call: Call, now_s: float) -> None:
        is_serving = self._table.links[0].best_state <= AggregatorState.DEGRADED
        has_waited = call.is_bulk or (call.is_urgent(now_s) and is_serving)
        if has_waited and self.window.can_wait(call, now_s):
            # An outage ends a backlog DEADLINE_S after its start.
            start_s = now_s if is_serving else max(self.window.served_at_s, call.called_at_s)
            call.deadline_s = start_s + DEADLINE_S + WAIT_EXTENSION_S * call.waits_for_all
        self._started[call] = None
        self._update_call(call, now_s)
        self.window.set_preparing(call, False)
        self._admit_held_calls(now_s)
        self._request_tick(self._get_review_time(call), now_s)

    def remove_call(self, call: Call, is_answered: bool, now_s: float) -> None:
        """Forget a call that was answered, refused or cancelled."""
        if is_answered and call.cost and len(call.attempts) == 1 and not call.is_light:
            self._answered_s[call.attempts[0].aggregator] = call.attempts[0].sent_at_s
        if is_answered and call.attempts and not call.waits_for_all:
            latency_s, usual_s = now_s - call.attempts[-1].sent_at_s, self._usual_latency_s
            self._usual_latency_s = usual_s + (latency_s - usual_s) / (8 if usual_s else 1)
        if is_answered and call.cost:
            self._outage_refused_at_s = -math.inf
        is_answered |= call.cause is Cause.FINAL
        self._started.pop(call, None)
        if call.cost:
            is_shed = not is_answered and call.cause is Cause.OVERLOADED
            self.window.remove_entry(call, now_s, is_answered, is_shed)
            self._admit_held_calls(now_s)
        call.attempts = []  # Ends the reference cycle, so no garbage collection is needed.

    def handle_failure(
        self, attempt: Attempt, cause: Cause, refusal: Refusal, now_s: float
    ) -> None:
        attempt.failure, call = cause, attempt.call
        call.search_count -= attempt.is_sent and _precedes_search(refusal)
        call.returned_count += attempt.is_sent and refusal is RETURNED
        if cause in _OUTAGE_CAUSES:
            self._outage_refusal = call.outage_refusal = refusal
        if call in self._started and attempt in call.attempts:
            had_little_time = call.deadline_s - attempt.sent_at_s < SHORT_TIMEOUT_S
            if cause is Cause.OVERLOADED and had_little_time and not attempt.link.report.is_busy:
                cause, refusal = Cause.UNAVAILABLE, TIMED_OUT  # An earlier fault had used its time.
            if cause is Cause.OVERLOADED and call.is_light and refusal is not UNREAD:
                self.window.record_light_refusal(now_s)
            if cause > call.cause:
                call.cause, call.refusal = cause, refusal
            self._update_call(call, now_s)
            self._request_tick(now_s, now_s)

    def handle_tick(self, now_s: float) -> list[Link]:
        """Return the links to ping. Call it at `tick_due_s`, and when a report changes."""
        table, due_s = self._table, now_s + IDLE_TICK_INTERVAL_S
        if now_s > self.tick_due_s + MAX_TICK_DELAY_S and self._started and table.report.is_busy:
            self.window.record_lag(now_s)
        self._outage_s += max(now_s - self._unserved_at_s, 0)
        is_unserved = self._started and table.links[0].best_state > AggregatorState.DEGRADED
        self._unserved_at_s = now_s if is_unserved else math.inf
        if table.has_serving_link and now_s > self._outage_refused_at_s + DEADLINE_S:
            self.window.served_at_s = now_s
        awaited: set[Link] = set()
        reviewed = []
        for call in list(self._started):
            if (review_at_s := self._get_review_time(call)) > now_s:
                due_s = min(due_s, review_at_s)
                continue
            reviewed.append(call)
            last = call.attempts[-1] if call.attempts else None
            if not last or last.failure or now_s - last.sent_at_s > TICK_INTERVAL_S:
                self._update_call(call, now_s)
            if not last or last.failure or self._is_overdue(last, now_s):
                awaited.update(table.links)
            elif now_s >= self._get_ping_time(last, last.link.heard_at_s):
                awaited.add(last.link)
        for call in self.window.pop_expired(now_s):
            self._shed_call(call, now_s)
        self._admit_held_calls(now_s)
        pinged, self.tick_due_s = table.start_pings(awaited, now_s), math.inf
        self._request_tick(min([due_s, *map(self._get_review_time, reviewed)]), now_s)
        return pinged

    def has_time_to_send(self, call: Call, now_s: float) -> bool:
        """In an overload, a late first search would probably be charged and not answered."""
        report, remaining_s = self._table.report, call.deadline_s - now_s
        is_shed = report.is_busy and self.window.is_overloaded(now_s) and not call.is_light
        if is_shed and call.cost and call.attempts:  # Not even its refusal might arrive in time.
            return not call.is_urgent(now_s)
        is_overloaded = report.is_busy or call.cause is Cause.OVERLOADED
        is_exempt = call.is_light and call.cause is not Cause.OVERLOADED
        is_exempt |= call.may_be_charged or report.has_recent_outage
        if is_overloaded and call.cost and not is_exempt:
            return remaining_s > BUSY_ATTEMPT_S
        return remaining_s > SHORT_TIMEOUT_S - 2 * WAIT_EXTENSION_S * call.waits_for_all

    def _request_tick(self, due_s: float, now_s: float) -> None:
        if due_s < now_s + TICK_INTERVAL_S or not self.window.is_idle:
            due_s = now_s + TICK_INTERVAL_S
        self.tick_due_s = min(self.tick_due_s, due_s)

    def _get_ping_time(self, attempt: Attempt, heard_at_s: float) -> float:
        """Return the time from which `attempt` needs its link pinged, if that stays quiet."""
        call, sent_at_s = attempt.call, attempt.sent_at_s
        if call.is_follow_up:  # It needs little time on another link, but a pong before it ends.
            ping_at_s = max(sent_at_s, heard_at_s) + LONG_PING_DELAY_S
            return min(ping_at_s, call.deadline_s - MAX_BACKLOG_S + TICK_INTERVAL_S)
        if self._table.report.is_busy:
            return sent_at_s + LONG_PING_DELAY_S
        return max(self._get_late_time(attempt), sent_at_s + MIN_PING_DELAY_S)

    def _get_late_time(self, attempt: Attempt) -> float:
        return attempt.sent_at_s + min(LATE_FACTOR * self._usual_latency_s, MAX_LATE_S)

    def _get_review_time(self, call: Call) -> float:
        """Return the time before which only a response or a report can affect `call`."""
        if len(call.attempts) != 1 or (attempt := call.attempts[0]).failure:
            return -math.inf
        link, is_waiting = attempt.link, call.waits_for_all and attempt.is_sent
        if link.is_silent or link.report.get_state(attempt.aggregator) > AggregatorState.DEGRADED:
            return -math.inf
        heard_at_s = link.pinged_at_s if link.pinged_at_s < math.inf else link.heard_at_s
        ping_at_s = self._get_ping_time(attempt, heard_at_s)
        return min(
            max(ping_at_s, heard_at_s + PING_INTERVAL_S),
            link.pinged_at_s + SILENCE_S,
            attempt.sent_at_s + (MAX_SILO_WAIT_S if is_waiting else HEDGE_DELAY_S),
            call.called_at_s + DEADLINE_S if call.cost else math.inf,
            call.deadline_s,
        )

    def _admit_held_calls(self, now_s: float) -> None:
        for call in self.window.pop_admitted():
            is_late = call.is_urgent(now_s) and not self.window.can_wait(call, now_s)
            if is_late and not call.may_be_charged:
                self._shed_call(call, now_s)  # Silos could charge it, and reply too late.
            else:
                call.attempts, call.cause, call.refusal = [], Cause.NONE, TIMED_OUT
                self._admit_call(call)

    def _shed_call(self, call: Call, now_s: float) -> None:
        call.cause = Cause.OVERLOADED
        self._refuse_call(call, self._explain_overload(call, now_s))

    def _update_call(self, call: Call, now_s: float) -> None:
        """Keep waiting, start another attempt, or end the call."""
        pending = [attempt for attempt in call.attempts if not attempt.failure]
        can_send = call.search_count < MAX_SEARCH_COUNT and self.has_time_to_send(call, now_s)
        if call.handle_suspicion and self._is_suspected(call, pending, now_s):
            call.handle_suspicion()
        if call.cause is Cause.FINAL or self._is_expired(call, pending, now_s):
            self._end_call(call, now_s)
        elif pending and not self._is_overdue(pending[-1], now_s):
            return
        elif not can_send or self._is_refused(call, now_s):
            if not pending or (call.is_follow_up and can_send):
                self._end_call(call, now_s)
        elif route := self._choose_route(call, now_s):
            link, (aggregator, unverified) = route[0], self._table.choose_aggregator(route[1])
            call.attempts.append(attempt := Attempt(call, link, aggregator, now_s))
            self._start_attempt(attempt, unverified)

    def _is_suspected(self, call: Call, pending: list[Attempt], now_s: float) -> bool:
        state = self._table.report.get_state(call.aggregator or "")
        states = [state, *(each.link.report.get_state(each.aggregator) for each in pending)]
        is_suspect = AggregatorState.SUSPECT in states and call.is_urgent(now_s)
        return is_suspect or state is AggregatorState.DOWN

    def _is_expired(self, call: Call, pending: list[Attempt], now_s: float) -> bool:
        """A call that may wait does not expire while its response may queue on a slow link."""
        if now_s < call.deadline_s:
            return self._has_lost_extension(call, now_s)
        links = [attempt.link for attempt in pending if not attempt.link.is_silent]
        # A lag below MAX_BACKLOG_S is only the interval between two pings.
        backlog_before_s = min(call.deadline_s, now_s - MAX_BACKLOG_S)
        is_queued = any(link.acknowledged_s < backlog_before_s for link in links)
        is_draining = self.window.is_draining(now_s) and not self._table.report.is_busy
        return not (
            is_queued and (not call.cost or is_draining or self.window.can_wait(call, now_s))
        )

    def _has_lost_extension(self, call: Call, now_s: float) -> bool:
        """An undeclared call keeps a restarted deadline only while its backlog does not grow."""
        first_deadline_s = call.called_at_s + DEADLINE_S + WAIT_EXTENSION_S * call.waits_for_all
        is_extended = bool(call.cost) and not call.is_bulk and now_s >= first_deadline_s
        return is_extended and self.window.is_outgrown(call)

    def _get_failed_state(self, call: Call, now_s: float) -> AggregatorState:
        """A false suspicion must not repeat every call that waits for a paused silo."""
        can_stay = call.handle_suspicion or (call.waits_for_all and not call.is_urgent(now_s))
        return AggregatorState.DOWN if can_stay else AggregatorState.SUSPECT

    def _is_overdue(self, attempt: Attempt, now_s: float) -> bool:
        """Whether another attempt is due. A response to this one is still accepted."""
        call, link = attempt.call, attempt.link
        state = link.report.get_state(attempt.aggregator)
        if link.is_silent or state is AggregatorState.DOWN:
            return True
        if state >= self._get_failed_state(call, now_s):  # Most stalls end before a repeat would.
            return not attempt.is_sent or now_s >= self._get_late_time(attempt)
        # Even a busy aggregator answers a client's calls of one class in about their order.
        answered_s = self._answered_s.get(attempt.aggregator, -math.inf)
        is_overtaken = answered_s > attempt.sent_at_s + BUSY_HEDGE_DELAY_S
        is_outlier = state is AggregatorState.DEGRADED and link.best_state < state
        is_queued = link.report.is_busy and not (call.is_light or is_overtaken or is_outlier)
        if state is AggregatorState.STALLED or is_queued:
            return False
        if call.waits_for_all and attempt.is_sent:  # Too little time remains to await a pong.
            is_backlogged = link.acknowledged_s + HEDGE_DELAY_S < link.heard_at_s
            late_at_s = attempt.sent_at_s + MAX_SILO_WAIT_S + link.round_trip_s + WAIT_EXTENSION_S
            return now_s > late_at_s and not is_backlogged
        delay_s = BUSY_HEDGE_DELAY_S if link.report.is_busy else HEDGE_DELAY_S
        return link.acknowledged_s > attempt.sent_at_s + delay_s

    def _list_refusing_aggregators(self, call: Call) -> set[str]:
        return {
            attempt.aggregator
            for attempt in call.attempts
            if attempt.failure > Cause.UNAVAILABLE or attempt.failure is Cause.NOT_HELD
        }

    def _is_refused(self, call: Call, now_s: float) -> bool:
        """Whether no further aggregator is worth asking or waiting for."""
        report = self._table.report
        if not (call.cause or (call.is_follow_up and report.states)):
            return False
        refusing, is_last = self._list_refusing_aggregators(call), call.attempts[-1:]
        if any(each.failure is Cause.OVERLOADED for each in is_last) and not call.is_light:
            return True
        failed_state = self._get_failed_state(call, now_s)
        live = {name for name, state in report.states.items() if state < failed_state}
        if call.is_follow_up:
            return not any(call.aggregator in (None, name) for name in live - refusing)
        return bool(refusing) and (len(refusing) >= MAX_REFUSAL_COUNT or live <= refusing)

    def _choose_route(self, call: Call, now_s: float) -> tuple[Link, Sequence[str]] | None:
        """Return the link of the next attempt and its equally good aggregators, if it is due."""
        link, attempts = self._table.links[0], call.attempts
        if not (attempts or call.aggregator):
            is_open = link.best_state < AggregatorState.SUSPECT
            return (link, link.best_aggregators) if is_open else None
        if attempts and attempts[-1].failure is not Cause.NOT_HELD:
            last = attempts[-1]
            # The last attempt waits, so that one wave of failures cannot take them all.
            is_reserved = call.search_count == MAX_SEARCH_COUNT - 1 and not call.is_urgent(now_s)
            if is_reserved or now_s < last.sent_at_s + RETRY_DELAY_S * (len(attempts) - 1):
                return None
            is_explained = last.link.report.get_state(last.aggregator) > AggregatorState.READY
            if last.failure <= Cause.UNVERIFIED and not (is_explained or last.link.is_silent):
                self._table.demote_link(last.link)
                link = self._table.links[0]
        refusing, tried = self._list_refusing_aggregators(call), {a.aggregator for a in attempts}
        # An unavailable one refuses a question at once and names the cause, and may serve a fetch.
        is_open = call.is_follow_up or len(tried) < MAX_REFUSAL_COUNT
        ranks = {
            name: (state > AggregatorState.DEGRADED, name in tried, state)
            for name, state in link.report.states.items()
            if call.aggregator in (None, name) and name not in refusing
            if state <= AggregatorState.DEGRADED
            or (call.is_follow_up and state < AggregatorState.DOWN)
            or (state is AggregatorState.UNAVAILABLE and is_open and name not in tried)
        }
        if link.is_silent or not ranks:
            return None
        best_rank = min(ranks.values())
        return link, [name for name, rank in ranks.items() if rank == best_rank]

    def _end_call(self, call: Call, now_s: float) -> None:
        del self._started[call]
        refusal, link = call.refusal, self._table.links[0]
        # A follow-up waits in no queue, and its caller repeats it only after `unavailable`.
        is_queued = link.report.is_busy or (
            now_s < call.deadline_s and self._has_lost_extension(call, now_s)
        )
        is_queued |= call.is_bulk and self._table.has_serving_link
        is_queued = is_queued and call.cause <= Cause.LOST and not call.is_follow_up
        if call.is_bulk and call.may_be_charged and call.cause in _OUTAGE_CAUSES:
            # While other calls are answered, it has met starved nodes and no outage.
            is_queued = self.window.answered_at_s > call.attempts[0].sent_at_s
        if call.cause is Cause.OVERLOADED or is_queued:
            # A bulk call that has met an overload also outlasts a short stall.
            is_serving = link.best_state <= AggregatorState.DEGRADED
            can_repeat = is_serving or (call.is_bulk and not is_queued)
            can_repeat &= bool(call.cost and call.attempts) and call.search_count < MAX_SEARCH_COUNT
            if not (can_repeat and self.window.record_overload(call, now_s)):
                self._shed_call(call, now_s)
            return
        if call.cause <= Cause.LOST and not link.report.states:
            refusal = DISCONNECTED
        elif call.cause in _OUTAGE_CAUSES and call.cost:
            self._outage_refused_at_s = now_s
        self._refuse_call(call, refusal)

    def _explain_overload(self, call: Call, now_s: float) -> Refusal:
        """Return `overloaded` only for a call that no silo has searched.

        An outage fills every queue at any load, so its cause also replaces that code.
        """
        link, known = self._table.links[0], self._outage_refusal
        if link.is_silent or not link.report.states:
            return DISCONNECTED
        # A coordinator that has restarted knows of no outage.
        has_met_outage = self._outage_s > call.earlier_outage_s + MIN_OUTAGE_S
        has_met_outage |= link.report.has_recent_outage
        is_brief = now_s < self.window.served_at_s + MIN_OUTAGE_S
        worst_state = AggregatorState.STALLED if is_brief else AggregatorState.DEGRADED
        if link.best_state <= worst_state and not has_met_outage:
            if known and call.called_at_s < self._outage_refused_at_s:
                return known  # The calls that it waited for ended so.
            if self._outage_refused_at_s == -math.inf:
                self._outage_refusal = None
            return call.outage_refusal or TOO_SLOW if call.may_be_charged else OVERLOADED
        if link.best_state is AggregatorState.STALLED:
            return known if known and known.code == STALLED.code else STALLED
        return known if known and link.best_state < AggregatorState.SUSPECT else TIMED_OUT

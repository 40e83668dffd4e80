"""What a client knows of its routes, and which one a request takes. Sans-IO."""

import math
from collections import deque
from collections.abc import Collection, Container, Iterable, Sequence
from dataclasses import dataclass, field
from statistics import median_low

from fedanswer.common.protocol.fanout import MAX_BATCH_QUERIES
from fedanswer.common.protocol.relay import (
    AggregatorState,
    HealthReport,
    RelayResponse,
    is_far_slower,
)
from fedanswer.common.protocol.requests import TURN_S
from fedanswer.member.client.circuit_breaker import CircuitBreaker

MIN_PING_INTERVAL_S = 1.0  # Over all coordinators.
KEEPALIVE_INTERVAL_S = 5.0
SILENCE_S = 0.4
PING_DELAY_S = 0.6  # An earlier report could not yet show that a request is lost.
TRANSIT_MARGIN_S = 0.1
MAX_RESPONSE_GAP_S = 1.0  # A link that delivers nothing for longer is faulty, not backlogged.


@dataclass(slots=True, eq=False)
class Coordinator:
    """Times are on the client's clock."""

    url: str
    routes: list["Route"] = field(default_factory=list)  # Empty while it is disconnected.
    report: HealthReport = field(default_factory=lambda: HealthReport(0, {}))
    heard_at_s: float = -math.inf
    pinged_at_s: float = math.inf  # Finite while a ping is outstanding.
    silent_since_s: float = math.inf  # The first request since `heard_at_s`.
    transit_s: float = 0.0  # The mean round trip, without the time that aggregators work.
    min_transit_s: float = math.inf
    queueing_s: float = 0.0  # The latest response's round trip beyond `min_transit_s`.
    downlink_queueing_s: float = 0.0  # The part of it that built up on the way back.
    downlink_step_s: float = 0.0  # Its largest single rise. A queue builds up in many.
    responded_at_s: float = -math.inf
    return_offset_s: float = 0.0  # `responded_at_s` minus the time that the coordinator gave it.
    # These include the one-way delay, so that near and far clients' turns arrive together.
    clock_offsets_s: deque[float] = field(default_factory=lambda: deque(maxlen=16))

    def is_silent(self, now_s: float, timeout_s: float = SILENCE_S) -> bool:
        return now_s - max(self.pinged_at_s, self.heard_at_s) > timeout_s

    def get_backlog_s(self, now_s: float, includes_uplink: bool) -> float:
        """Return how long messages now queue on the link, behind this client's other messages.

        A delay on the uplink may as well be a pause of the coordinator.
        """
        downlink_s = self.downlink_queueing_s - self.downlink_step_s
        backlog_s = self.queueing_s if includes_uplink else downlink_s
        return backlog_s if now_s - self.responded_at_s < MAX_RESPONSE_GAP_S else 0.0

    def add_clock_offset(self, offset_s: float, min_offset_s: float) -> None:
        """Samples below `min_offset_s` are of requests that spanned a stop of the client clock."""
        (offsets_s := self.clock_offsets_s).append(offset_s)
        if min(offsets_s) < min_offset_s:
            valid_offsets_s = [each for each in offsets_s if each >= min_offset_s]
            self.clock_offsets_s = deque(valid_offsets_s or [min_offset_s], offsets_s.maxlen)


@dataclass(slots=True, eq=False)
class Route:
    """One path through a coordinator to an aggregator."""

    coordinator: Coordinator
    aggregator: str
    breaker: CircuitBreaker = field(default_factory=CircuitBreaker)

    @property
    def state(self) -> AggregatorState:
        return self.coordinator.report.get_state(self.aggregator)

    def is_serving(self, now_s: float) -> bool:
        return self.state <= AggregatorState.SLOW and not self.coordinator.is_silent(now_s)


class RouteTable:
    """Clients that hold the same report choose the same aggregator at the same time."""

    def __init__(self, coordinator_urls: Iterable[str], verified: Container[str]) -> None:
        self.coordinators = list(map(Coordinator, coordinator_urls))
        self.routes: list[Route] = []
        self.turn_s = TURN_S
        self._verified = verified  # The aggregators that a request can be encrypted to.
        self._pinged_at_s = -math.inf
        self._turn = self._turn_call_count = 0

    def record_response(
        self, coordinator: Coordinator, response: RelayResponse, sent_at_s: float, now_s: float
    ) -> None:
        self.record_report(coordinator, response.report, now_s)
        coordinator.add_clock_offset(
            response.received_at_s - sent_at_s, min_offset_s=response.responded_at_s - now_s
        )
        transit_s = max(now_s - sent_at_s - (response.responded_at_s - response.received_at_s), 0)
        weight = 1 / min(len(coordinator.clock_offsets_s), 4)
        coordinator.transit_s += weight * (transit_s - coordinator.transit_s)
        coordinator.min_transit_s = min(coordinator.min_transit_s, transit_s)
        coordinator.queueing_s = transit_s - coordinator.min_transit_s
        offset_s = now_s - response.responded_at_s
        step_s, downlink_s = offset_s - coordinator.return_offset_s, 0.0
        if now_s - coordinator.responded_at_s < MAX_RESPONSE_GAP_S:
            downlink_s = max(coordinator.downlink_queueing_s + step_s, 0)
        coordinator.downlink_queueing_s = downlink_s = min(downlink_s, coordinator.queueing_s)
        coordinator.downlink_step_s = min(max(coordinator.downlink_step_s, step_s), downlink_s)
        coordinator.responded_at_s, coordinator.return_offset_s = now_s, offset_s

    def record_pong(self, coordinator: Coordinator, response: RelayResponse, now_s: float) -> None:
        self.record_response(coordinator, response, coordinator.pinged_at_s, now_s)
        coordinator.pinged_at_s = math.inf

    def record_disconnection(self, coordinator: Coordinator) -> None:
        self.record_report(coordinator, HealthReport(0, {}), -math.inf)
        coordinator.pinged_at_s = coordinator.min_transit_s = math.inf
        coordinator.clock_offsets_s.clear()

    def record_clock_stop(self, stopped_s: float) -> None:
        for offsets_s in (each.clock_offsets_s for each in self.coordinators):
            offsets_s.extend([offsets_s.popleft() + stopped_s for _ in range(len(offsets_s))])

    def start_ping(self, waiting_since_s: float, now_s: float) -> Coordinator | None:
        """Return the coordinator to ping now, if any. The oldest attempt left at `waiting_since_s`.

        The one that has been quiet longest is asked, so no coordinator alone vouches for itself.
        """
        idle = [each for each in self.coordinators if each.routes and each.pinged_at_s == math.inf]
        if not idle or now_s - self._pinged_at_s < MIN_PING_INTERVAL_S:
            return None
        chosen = min(idle, key=lambda each: each.heard_at_s)
        is_needed = now_s - max(waiting_since_s, chosen.heard_at_s) > PING_DELAY_S
        if not is_needed and now_s - chosen.heard_at_s < KEEPALIVE_INTERVAL_S:
            return None
        chosen.pinged_at_s = self._pinged_at_s = now_s
        return chosen

    def get_newest_report(self) -> HealthReport:
        return max(self.coordinators, key=lambda each: each.heard_at_s).report

    def get_best_state(self) -> AggregatorState:
        reports = self.get_newest_report().aggregators.values()
        return min((each.state for each in reports), default=AggregatorState.DOWN)

    def is_overloaded(self) -> bool:
        """Whether the service has more queries than it can take, and not only slow silos."""
        has_long_queue = self.get_newest_report().has_long_queue
        return has_long_queue and self.get_best_state() is AggregatorState.CONGESTED

    def list_live_aggregators(
        self, failed_state: AggregatorState = AggregatorState.DOWN
    ) -> list[str]:
        reports = self.get_newest_report().aggregators
        return [address for address, each in reports.items() if each.state < failed_state]

    def is_overdue(
        self,
        route: Route,
        sent_at_s: float,
        waits_for_all: bool,
        now_s: float,
        backlog_s: float = 0.0,
    ) -> bool:
        """Whether the response should be here by now. Time spent waiting for silos never counts.

        `backlog_s` is allowed twice, because it was measured on an earlier message and may grow.
        """
        return route.coordinator.is_silent(now_s, SILENCE_S + backlog_s) or any(
            sent_at_s + min(each.clock_offsets_s) + TRANSIT_MARGIN_S + 2 * backlog_s
            < report.settled_until_s[waits_for_all]
            for each in self.coordinators
            if (report := each.report.aggregators.get(route.aggregator))
        )

    def choose_route(
        self, candidates: Sequence[Route], tried: Collection[Route], now_s: float
    ) -> tuple[Route, float]:
        """Return the route for a call that has already used `tried`, and the end of its turn."""
        connected = [each for each in self.coordinators if each.routes]
        min_lag_s = min(each.report.lag_s for each in connected)
        min_transit_s = min(each.transit_s for each in connected)
        # A retry avoids both ends of a failed route, unless its report blames the aggregator.
        tried_aggregators = [route.aggregator for route in tried]
        suspects = [route.coordinator for route in tried if route.state < AggregatorState.SLOW]
        # It also checks every report, because a coordinator's first one after a pause is stale.
        worst_states = {
            route.aggregator: max(each.report.get_state(route.aggregator) for each in connected)
            for route in (candidates if tried else ())
        }
        penalties = {
            each: (
                each.is_silent(now_s),
                now_s - each.silent_since_s > SILENCE_S,
                each.is_silent(now_s, each.transit_s + TRANSIT_MARGIN_S),
                suspects.count(each),
                is_far_slower(each.report.lag_s, min_lag_s),
                is_far_slower(each.transit_s, min_transit_s),
                now_s - each.silent_since_s > TRANSIT_MARGIN_S,
            )
            for each in connected
        }
        newest = self.get_newest_report()  # The route's own report may be seconds old.
        stuck_aggregators = _find_stuck_aggregators(newest) if tried else ()
        ranks = [
            (
                max(state := route.state, AggregatorState.SLOW),
                penalties[route.coordinator],
                (newest_state := newest.get_state(route.aggregator)) >= AggregatorState.SLOW,
                route.aggregator in tried_aggregators,
                now_s < route.breaker.open_until_s,
                worst_states.get(route.aggregator, max(state, newest_state)),
                route.aggregator in stuck_aggregators,
                connected.index(route.coordinator),
            )
            for route in candidates
        ]
        coordinator = candidates[ranks.index(best_rank := min(ranks))].coordinator
        best = [route for route, rank in zip(candidates, ranks, strict=True) if rank == best_rank]
        offset_s = min(coordinator.clock_offsets_s) + coordinator.report.turn_offset_s
        turn = int((now_s + offset_s) // self.turn_s)
        self._turn_call_count = self._turn_call_count + 1 if turn == self._turn else 0
        self._turn = turn
        # The rest of a large burst goes to the next aggregators.
        chosen = _get_scheduled_route(best, turn + self._turn_call_count // MAX_BATCH_QUERIES)
        if chosen.aggregator not in self._verified and self._turn_call_count < MAX_BATCH_QUERIES:
            # Verifying takes a round trip, and a request that misses its turn costs a whole batch.
            turn = int((now_s + offset_s + coordinator.transit_s) / self.turn_s + 0.5)
            chosen = _get_scheduled_route(best, turn)
        return chosen, (turn + 1) * self.turn_s - offset_s

    def record_report(self, coordinator: Coordinator, report: HealthReport, now_s: float) -> None:
        if report.aggregators.keys() != coordinator.report.aggregators.keys():
            coordinator.routes = [Route(coordinator, address) for address in report.aggregators]
            self.routes = [route for each in self.coordinators for route in each.routes]
        coordinator.report, coordinator.heard_at_s = report, now_s
        coordinator.silent_since_s = math.inf


def _find_stuck_aggregators(report: HealthReport) -> set[str]:
    """Return those with an unusually old request, which precedes any change of state in a fault."""
    times_s = {
        address: each.settled_until_s[0]
        for address, each in report.aggregators.items()
        if each.state < AggregatorState.SLOW
    }
    usual_s = median_low(times_s.values()) if times_s else 0
    return {address for address, time_s in times_s.items() if time_s < usual_s - TRANSIT_MARGIN_S}


def _get_scheduled_route(routes: Sequence[Route], turn: int) -> Route:
    """`routes` keep their own turns, and share those of the aggregators that are passed over."""
    schedule = routes[0].coordinator.routes
    cycle, index = divmod(turn, len(schedule))
    return schedule[index] if schedule[index] in routes else routes[(cycle + index) % len(routes)]

"""Choose a route: the best-ranked ones take turns by the clock. Sans-IO."""

import statistics
from collections import deque
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field

from fedanswer.common.protocol.host import Health
from fedanswer.common.protocol.requests import TURN_S

TICK_INTERVAL_S = 0.05
# Silence counts ticks, so a stall of the caller's own event loop does not cause a failover.
LAGGING_TICKS = 4
SUSPECT_TICKS = 10
SHORT_QUEUE_S = 0.3
# On a large roster some link is always down, and that must not send all load to one aggregator.
UNREACHABLE_SHARE_STEP = 0.005
MAX_TURN_CALLS = 32
CLOCK_SAMPLE_COUNT = 8


@dataclass(eq=False)
class RouteState:
    """What a client knows of one path through a coordinator to an aggregator."""

    coordinator: str
    aggregator: str
    health: Health = field(default_factory=Health)
    is_disconnected: bool = False
    silent_ticks: int = 0
    lossy_until_s: float = 0.0
    dispatched_until_s: float = 0.0  # Requests sent before it have passed a short queue.
    clock_offsets_s: deque[float] = field(default_factory=lambda: deque(maxlen=CLOCK_SAMPLE_COUNT))

    @property
    def is_alive(self) -> bool:
        return not self.is_disconnected and self.silent_ticks < SUSPECT_TICKS

    @property
    def is_healthy(self) -> bool:
        return self.is_alive and self.health.is_progressing

    @property
    def is_congested(self) -> bool:
        return self.health.queue_wait_s > SHORT_QUEUE_S

    def record_health(self, health: Health, pinged_at_s: float) -> None:
        """The offset includes the one-way delay, so near and far clients' turns arrive together."""
        self.health = health
        self.clock_offsets_s.append(health.time_s - pinged_at_s)
        if not self.is_congested:
            self.dispatched_until_s = pinged_at_s - health.queue_wait_s


class Rotation:
    """Clients that see the same aggregators choose the same one at the same time."""

    def __init__(self, clock_offset_s: float) -> None:
        self.routes: list[RouteState] = []  # Of equal routes to an aggregator, the first is used.
        self._clock_offset_s = clock_offset_s  # From the caller's clock to the aggregators'.
        self._current_route: RouteState | None = None
        self._turn = self._turn_call_count = 0

    def synchronize_clock(self) -> None:
        if offsets_s := [min(r.clock_offsets_s) for r in self.routes if r.clock_offsets_s]:
            self._clock_offset_s = statistics.median_low(offsets_s)

    def get_turn(self, now_s: float) -> int:
        return int((now_s + self._clock_offset_s) // TURN_S)

    def get_turn_remaining_s(self, now_s: float) -> float:
        return -(now_s + self._clock_offset_s) % TURN_S

    def choose_first_route(self, now_s: float) -> RouteState:
        """Return a new call's route. The rest of a large burst goes to the next aggregators."""
        if self._turn != (turn := self.get_turn(now_s)):
            self._turn, self._turn_call_count = turn, 0
        batch_index, position = divmod(self._turn_call_count, MAX_TURN_CALLS)
        self._turn_call_count += 1
        if not (position and self._current_route and self._current_route.is_healthy):
            self._current_route = self.choose_route(self.routes, (), now_s, batch_index)
        return self._current_route

    def choose_route(
        self,
        candidates: Iterable[RouteState],
        tried: Collection[RouteState],
        now_s: float,
        turn_offset: int = 0,
    ) -> RouteState:
        """Return one of `candidates` for a call that has already used the routes `tried`."""
        # Either end of a failed route may be at fault, so a retry avoids both.
        tried_aggregators = [route.aggregator for route in tried]
        tried_coordinators = [route.coordinator for route in tried]
        ranks = {
            route: (
                not route.is_healthy,
                not route.is_alive,
                now_s < route.lossy_until_s,
                tried_aggregators.count(route.aggregator),
                route.silent_ticks >= LAGGING_TICKS,
                not route.clock_offsets_s,  # It has yet to connect.
                tried_coordinators.count(route.coordinator),
                route.is_congested,
                route.health.unreachable_share // UNREACHABLE_SHARE_STEP,
            )
            for route in candidates
        }
        best_rank = min(ranks.values())
        best = {route.aggregator: route for route in reversed(ranks) if ranks[route] == best_rank}
        aggregators = sorted({route.aggregator for route in self.routes})
        cycle, index = divmod(self.get_turn(now_s) + turn_offset, len(aggregators))
        # The others keep their own turns, and share those of an aggregator that is passed over.
        return best.get(aggregators[index]) or best[sorted(best)[(cycle + index) % len(best)]]

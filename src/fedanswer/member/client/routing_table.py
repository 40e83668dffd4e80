"""Choose a route from what the routes last reported."""

import random
from collections.abc import Collection

from fedanswer.member.client.route import Route

# When an aggregator fails or returns, or the load surges, the first one in order would get more
# than it can take. So queries are spread, and concentrated again over this time.
SLOW_START_S = 4.0


class RoutingTable:
    """`routes` is in order of preference, and the routes to one aggregator are adjacent.

    `failing_until_s` is in the future if a request has recently timed out or met overload.
    """

    def __init__(self) -> None:
        self.routes: list[Route] = []
        self.routes_by_aggregator: dict[str, list[Route]] = {}
        self.failing_until_s = 0.0
        self._cached_candidates: list[Route] = []
        self._healthy_aggregators: set[str] = set()
        self._slow_start_until_s = 0.0

    def handle_tick(self, now_s: float) -> None:
        """Call this after the routes have handled the tick."""
        self._cached_candidates = []
        healthy = {route.aggregator for route in self.routes if route.is_healthy}
        if healthy != self._healthy_aggregators and self._needs_several_aggregators(now_s):
            self._slow_start_until_s = now_s + SLOW_START_S
        self._healthy_aggregators = healthy

    def is_overloaded(self, since_s: float) -> bool:
        return any(route.overloaded_until_s > since_s for route in self.routes)

    def choose_route(self, excluded: Collection[Route], now_s: float) -> Route | None:
        """Return the first healthy aggregator with spare capacity, else the least suspect."""
        if self._cached_candidates and not excluded:
            route = self._sample_by_traffic_share(self._cached_candidates, now_s)
            if route.is_healthy and now_s >= route.overloaded_until_s:
                return route
        candidates = self._list_candidates(excluded, now_s)
        if not candidates:
            return None
        if excluded:  # All of a failed aggregator's requests retry at once, too many for one other.
            return random.choice(candidates)
        self._cached_candidates = candidates
        return self._sample_by_traffic_share(candidates, now_s)

    def _needs_several_aggregators(self, now_s: float) -> bool:
        """Spreading a load that one aggregator can take only costs the silos CPU time."""
        is_spreading = now_s < self._slow_start_until_s
        return is_spreading or any(route.health.traffic_share < 1 for route in self.routes)

    def _list_candidates(self, excluded: Collection[Route], now_s: float) -> list[Route]:
        unhealthy = [route for route in self.routes if route in excluded or not route.is_healthy]
        # Either end of a silent route may be at fault, so avoid both.
        aggregators = [route.aggregator for route in unhealthy]
        coordinators = [route.coordinator for route in unhealthy if route.health.is_progressing]
        ranks = {
            route: (
                not route.is_healthy,
                aggregators.count(route.aggregator),
                coordinators.count(route.coordinator),
                now_s < route.lossy_until_s,
                # After a restart or a partition, one aggregator can miss silos that others reach.
                route.health.disconnected_silo_count,
            )
            for route in self.routes
            if route not in excluded and now_s >= route.overloaded_until_s
        }
        best_rank = min(ranks.values(), default=None)
        return [route for route, rank in ranks.items() if rank == best_rank]

    def _sample_by_traffic_share(self, candidates: list[Route], now_s: float) -> Route:
        """Candidates are tried in order where silos share CPUs, and otherwise evenly."""
        if not candidates[0].health.concentrates_load:
            self._slow_start_until_s = now_s + SLOW_START_S
        if random.uniform(0, SLOW_START_S) < self._slow_start_until_s - now_s:
            routes = list({route.aggregator: route for route in reversed(candidates)}.values())
            candidates = random.sample(routes, len(routes))
        previous = None
        for route in candidates:
            if route.aggregator != previous and random.random() < route.health.traffic_share:
                return route
            previous = route.aggregator
        return random.choice(candidates)

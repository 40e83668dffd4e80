"""Choose an aggregator for each request, and fail over to another."""

import asyncio
import contextlib
import random
import time
from collections.abc import Awaitable, Callable, Collection
from typing import Annotated

import aiohttp
import msgspec

from fedanswer.client.connector import create_connector
from fedanswer.client.profile import Profile
from fedanswer.client.route import TICK_INTERVAL_S, Route
from fedanswer.errors import FedanswerError, RefusalError, VerificationError
from fedanswer.protocol.policy import PolicyChain
from fedanswer.protocol.requests import OVERLOADED, Refusal, SavedAnswer

DEADLINE_S = 2.85
# An aggregator that is alive and has refused nothing is awaited this long, as on a slow host.
LATE_DEADLINE_S = 10.0
MIN_ATTEMPT_S = 0.35
MIN_TIMEOUT_S = 0.25
# With a coordinator and a replica both paused, the first three routes can all be silent.
MAX_CONCURRENT_ATTEMPTS = 4
# Each attempt whose response is lost may have been charged to the investigator.
MAX_LOST_RESPONSES = 4
OVERLOAD_BACKOFF_S = 0.05
DIRECTORY_REFRESH_INTERVAL_S = 10.0

AggregatorList = Annotated[list[str], msgspec.Meta(min_length=1, max_length=256)]
Result = tuple[SavedAnswer, bytes]  # With the evidence of the aggregator that signed it.
Attempt = Callable[[Route, float], Awaitable[Result | Refusal]]


class ResponseLostError(FedanswerError):
    """A request was sent, and no authentic response came back."""


class Router:
    """One Route for each pair of a coordinator and an aggregator."""

    def __init__(self, profile: Profile, chain: PolicyChain) -> None:
        self._profile = profile
        self._chain = chain
        self._session = aiohttp.ClientSession(
            connector=create_connector(profile.https_proxy),
            timeout=aiohttp.ClientTimeout(total=LATE_DEADLINE_S),
        )
        self._coordinators = [url.rstrip("/") for url in profile.coordinators]
        random.shuffle(self._coordinators)
        self._routes: dict[str, list[Route]] = {}
        self._aggregators: list[str] = []
        self._lists_by_coordinator: dict[str, list[str]] = {}
        self._overloaded_until_s: dict[str, float] = {}
        self._has_directory = asyncio.Event()
        self._tasks = [asyncio.create_task(self._poll_directory(url)) for url in self._coordinators]

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*(route.close() for row in self._routes.values() for route in row))
        await self._session.close()

    async def run_request(self, attempt: Attempt) -> Result:
        """Call `attempt(route, timeout_s)` until one succeeds, or raise RefusalError."""
        if not self._has_directory.is_set():
            try:
                await asyncio.wait_for(self._has_directory.wait(), DEADLINE_S)
            except TimeoutError:
                message = f"None of coordinators={self._coordinators} is reachable"
                raise RefusalError("unavailable", message) from None
        return await _Failover(self, attempt).run()

    def get_routes(self, aggregator: str) -> list[Route]:
        return self._routes[aggregator]

    def record_overload(self, route: Route) -> None:
        self._overloaded_until_s[route.aggregator] = time.monotonic() + OVERLOAD_BACKOFF_S

    def is_overloaded(self, now_s: float) -> bool:
        return any(now_s < until_s for until_s in self._overloaded_until_s.values())

    def choose_route(self, excluded: Collection[Route], now_s: float) -> Route | None:
        """Return the first healthy aggregator with spare capacity, else the least suspect."""
        routes = [route for aggregator in self._aggregators for route in self._routes[aggregator]]
        candidates = [
            route
            for route in routes
            if route not in excluded and now_s >= self._overloaded_until_s.get(route.aggregator, 0)
        ]
        if not candidates:
            return None
        if unhealthy := [route for route in routes if route in excluded or not route.is_healthy]:
            # Either end of a silent route may be at fault, so avoid both.
            suspicions = [
                sum(
                    (route.aggregator == other.aggregator) * len(routes)
                    + (route.coordinator == other.coordinator and other.health.is_progressing)
                    for other in unhealthy
                )
                + (not route.is_healthy) * len(routes) ** 2
                for route in candidates
            ]
            lowest = min(suspicions)
            candidates = [r for r, n in zip(candidates, suspicions, strict=True) if n == lowest]
        # After a restart or a partial partition, one aggregator can miss silos that others reach.
        fewest = min(route.health.disconnected_silo_count for route in candidates)
        candidates = [r for r in candidates if r.health.disconnected_silo_count == fewest]
        if excluded:  # All of a failed aggregator's requests retry at once, too many for one other.
            return random.choice(candidates)
        previous = None
        for route in candidates:
            if route.aggregator != previous and random.random() < route.health.traffic_share:
                return route
            previous = route.aggregator
        return random.choice(candidates)

    async def _poll_directory(self, url: str) -> None:
        while True:
            with contextlib.suppress(aiohttp.ClientError, OSError, ValueError):
                async with self._session.get(f"{url}/v1/aggregators") as response:
                    addresses = msgspec.json.decode(await response.read(), type=AggregatorList)
                self._update_routes(url, addresses)
            is_known = url in self._lists_by_coordinator
            await asyncio.sleep(DIRECTORY_REFRESH_INTERVAL_S if is_known else MIN_ATTEMPT_S)

    def _update_routes(self, url: str, addresses: list[str]) -> None:
        """Use the union of the lists, so that one coordinator cannot hide an aggregator."""
        self._lists_by_coordinator[url] = addresses
        lists = [addresses, *self._lists_by_coordinator.values()]
        self._aggregators = list(dict.fromkeys(address for row in lists for address in row))
        for address in set(addresses) - self._routes.keys():
            self._routes[address] = [
                Route(self._session, self._profile, self._chain, coordinator, address)
                for coordinator in self._coordinators
            ]
        self._has_directory.set()


class _Failover:
    """The attempts of one request. An attempt on a suspect route is hedged, not abandoned."""

    def __init__(self, router: Router, attempt: Attempt) -> None:
        self._router = router
        self._attempt = attempt
        self._started_at_s = time.monotonic()
        self._running: dict[asyncio.Task[Result | Refusal | None], Route] = {}
        self._tried: set[Route] = set()
        self._lost_count = 0
        self._refusal: Refusal | None = None
        self._error = FedanswerError("unavailable", "No aggregator responded in time")

    async def run(self) -> Result:
        try:
            while self._update_attempts(time.monotonic()):
                await self._wait_for_change()
                for task in [task for task in self._running if task.done()]:
                    route, result = self._running.pop(task), task.result()
                    if isinstance(result, tuple):
                        return result
                    if result:
                        self._record_refusal(route, result)
        finally:
            for task in self._running:
                task.cancel()
        if self._refusal:
            raise RefusalError(self._refusal.code, self._refusal.message, self._refusal.silos)
        raise RefusalError(self._error.code, self._error.message)

    async def _wait_for_change(self) -> None:
        """Poll only after a failure, because polling every request doubles a busy client's CPU."""
        failures = [route.failure for route in self._running.values() if route.is_healthy]
        timeout_s = TICK_INTERVAL_S
        if failures and not self._refusal:
            timeout_s = self._started_at_s + LATE_DEADLINE_S - time.monotonic()
        if futures := [*self._running, *failures]:
            await asyncio.wait(futures, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
        else:
            # Exponential backoff, so that waiting clients do not overload a service that recovers.
            elapsed_s = time.monotonic() - self._started_at_s
            await asyncio.sleep(min(max(elapsed_s, TICK_INTERVAL_S), MIN_ATTEMPT_S))

    def _record_refusal(self, route: Route, refusal: Refusal) -> None:
        if not refusal.is_retryable:
            raise RefusalError(refusal.code, refusal.message, refusal.silos)
        self._tried.update(self._router.get_routes(route.aggregator))
        if self._refusal is None or refusal.code == "quorum_not_met":  # The most specific cause.
            self._refusal = refusal

    def _update_attempts(self, now_s: float) -> bool:
        """Start another attempt if one is needed, and return whether to keep waiting."""
        remaining_s = self._started_at_s + DEADLINE_S - now_s
        routes = self._running.values()
        if any(route.is_healthy for route in routes):
            return now_s < self._started_at_s + (DEADLINE_S if self._refusal else LATE_DEADLINE_S)
        # An aggregator can die just before it would have answered, which leaves no time to retry.
        may_run_late = self._lost_count == 1 and not (routes or self._refusal)
        may_start = self._lost_count < MAX_LOST_RESPONSES and (
            remaining_s >= (0 if may_run_late else MIN_ATTEMPT_S)
        )
        if not may_start:
            is_cause_known = self._refusal is not None and self._refusal.code == "quorum_not_met"
            return bool(routes) and remaining_s > 0 and not is_cause_known
        route = self._router.choose_route(self._tried, now_s)
        # Hedging to another unhealthy aggregator would only multiply the load and the charges.
        if route and (not routes or (route.is_healthy and len(routes) < MAX_CONCURRENT_ATTEMPTS)):
            self._tried.add(route)
            attempt = self._run_attempt(route, max(remaining_s - MIN_ATTEMPT_S / 2, MIN_TIMEOUT_S))
            self._running[asyncio.create_task(attempt)] = route
        elif not routes:
            if self._router.is_overloaded(now_s) and not self._has_final_refusal():
                self._refusal = OVERLOADED
            self._tried.clear()
            return not self._has_final_refusal()
        return True

    def _has_final_refusal(self) -> bool:
        return self._refusal is not None and self._refusal.code != "unavailable"

    async def _run_attempt(self, route: Route, timeout_s: float) -> Result | Refusal | None:
        try:
            return await self._attempt(route, timeout_s)
        except FedanswerError as error:
            if error.code == "overloaded":
                self._router.record_overload(route)
            self._lost_count += isinstance(error, ResponseLostError)
            if not isinstance(self._error, VerificationError):
                self._error = error
            return None

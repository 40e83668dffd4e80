"""The attempts of one request (journal/failover-and-overload.md)."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable
from typing import Any, cast

from fedanswer.common.errors import FedanswerError, RefusalError, VerificationError
from fedanswer.common.protocol.requests import OVERLOADED, AnswerList, Refusal, SavedAnswer
from fedanswer.member.client.route import SHORT_QUEUE_S, TICK_INTERVAL_S, Route
from fedanswer.member.client.routing_table import RoutingTable

DEADLINE_S = 2.8
# An aggregator that is alive and has refused nothing is awaited this long, as on a slow host.
LATE_DEADLINE_S = 10.0
MIN_ATTEMPT_S = 0.35
MIN_TIMEOUT_S = 0.25
# With a coordinator and a replica both paused, the first three routes can all be silent.
MAX_CONCURRENT_ATTEMPTS = 4
# Each attempt whose response is lost may have been charged to the investigator.
MAX_LOST_RESPONSES = 4
OVERLOAD_BACKOFF_S = 0.05
# While other requests fail, a later `overloaded` is final: a second queue would only delay it.
OVERLOAD_RETRY_S = 0.3
# Pings show a recovery sooner. Polling with every waiting request would overload the aggregators.
UNHEALTHY_RETRY_S = 1.5

Result = tuple[SavedAnswer | AnswerList, bytes]  # With the aggregator's evidence.
Attempt = Callable[[Route, float], Awaitable[Result | Refusal]]


class ResponseLostError(FedanswerError):
    """A request was sent, and no authentic response came back."""


def _get_current_task() -> asyncio.Task[Any]:
    return cast("asyncio.Task[Any]", asyncio.current_task())


class Failover:
    """An attempt on a suspect route is hedged, not abandoned.

    The first attempt runs in the caller's task, and `update_attempts` must be called at every tick,
    so a request that succeeds at once needs no task or timer of its own.
    """

    def __init__(self, table: RoutingTable, attempt: Attempt) -> None:
        self._table = table
        self._attempt = attempt
        self._called_at_s = self._started_at_s = self._attempted_at_s = time.monotonic()
        self._retry_at_s = self._unhealthy_retry_at_s = 0.0
        self._running: dict[asyncio.Task[Any], Route] = {}
        self._tried: set[Route] = set()
        self._lost_count = 0
        self._refusal: Refusal | None = None
        self._round_refusal_codes: set[str] = set()
        self._below_quorum_routes: set[Route] = set()  # Asking again could be charged again.
        self._error: FedanswerError | None = None
        self._outcome: Result | Exception | None = None
        self._caller = _get_current_task()
        self._cancel_scope = asyncio.timeout(None)

    @property
    def is_dispatched(self) -> bool:
        """Whether the request has left the queue of a healthy aggregator that has room for more."""
        return any(
            route.is_healthy and self._attempted_at_s < route.dispatched_until_s
            for route in self._running.values()
        )

    async def run(self) -> Result:
        now_s = self._started_at_s = time.monotonic()
        try:
            with contextlib.suppress(TimeoutError):
                async with self._cancel_scope:
                    if route := self._choose_next_route(now_s):
                        self._running[self._caller] = route
                        await self._run_attempt(route, now_s)
                    if self._outcome is None:
                        await asyncio.Future()
        finally:
            for task in self._running:
                if task is not self._caller:
                    task.cancel()
        if isinstance(self._outcome, Exception):
            raise self._outcome
        return cast(Result, self._outcome)

    def update_attempts(self, now_s: float) -> None:
        """Start another attempt if one is needed, or fail the request if none can succeed."""
        if self._outcome is None and (route := self._choose_next_route(now_s)):
            self._running[asyncio.create_task(self._run_attempt(route, now_s))] = route

    def set_outcome(self, outcome: Result | Exception) -> None:
        """Make `run` return or raise `outcome`, unless it already has one."""
        if self._outcome is None:
            self._outcome = outcome
            if asyncio.current_task() is not self._caller:
                self._cancel_scope.reschedule(0)

    def _get_remaining_s(self, now_s: float) -> float:
        """While the service fails requests, the wait in the client's window counts too."""
        is_failing = now_s < self._table.failing_until_s
        return (self._called_at_s if is_failing else self._started_at_s) + DEADLINE_S - now_s

    def _choose_next_route(self, now_s: float) -> Route | None:
        remaining_s = self._get_remaining_s(now_s)
        awaited = [route for task, route in self._running.items() if task not in route.lost_tasks]
        if any(route.is_healthy for route in awaited):
            if remaining_s <= 0 and (
                self._refusal
                or now_s < self._table.failing_until_s
                or self._table.is_overloaded(self._started_at_s)
                or now_s >= self._started_at_s + LATE_DEADLINE_S
            ):
                self._fail_request(now_s)
            return None
        lost_count = self._lost_count + len(self._running) - len(awaited)
        # An aggregator can die just before it would have answered, which leaves no time to retry.
        may_run_late = lost_count == 1 and not (awaited or self._refusal)
        if lost_count >= MAX_LOST_RESPONSES or remaining_s < (0 if may_run_late else MIN_ATTEMPT_S):
            if not self._running or remaining_s <= 0 or self._is_below_quorum():
                self._fail_request(now_s)
            return None
        if now_s < self._retry_at_s or len(awaited) >= MAX_CONCURRENT_ATTEMPTS:
            return None
        route = self._table.choose_route(self._tried, now_s)
        # Hedging to another unhealthy aggregator would only multiply the load and the charges.
        if route and (route.is_healthy or (not awaited and now_s >= self._unhealthy_retry_at_s)):
            self._tried.add(route)
            return route
        if not awaited:
            self._finish_round(now_s)
        return None

    def _finish_round(self, now_s: float) -> None:
        """Every route has failed. Only an unavailable aggregator is worth asking again.

        Another one's refusal may have a local cause, such as its start-up or its clock.
        """
        codes = self._round_refusal_codes
        if self._table.is_overloaded(now_s) or (codes and "unavailable" not in codes):
            self._fail_request(now_s)
        codes.clear()
        if self._tried != self._below_quorum_routes and self._refusal:
            self._unhealthy_retry_at_s = now_s + UNHEALTHY_RETRY_S
        self._tried = set(self._below_quorum_routes)
        # Exponential backoff, so that waiting clients do not overload a service that recovers.
        elapsed_s = now_s - self._started_at_s
        self._retry_at_s = now_s + min(max(elapsed_s, TICK_INTERVAL_S), MIN_ATTEMPT_S)

    def _is_below_quorum(self) -> bool:
        return self._refusal is not None and self._refusal.code == "quorum_not_met"

    def _fail_request(self, now_s: float) -> None:
        """Report the most specific cause."""
        refusal = self._refusal
        if refusal is None or refusal.code == "unavailable":
            is_queued = any(
                route.is_alive and route.health.queue_wait_s > SHORT_QUEUE_S
                for route in self._tried
            )
            if is_queued or self._table.is_overloaded(now_s - DEADLINE_S):
                refusal = OVERLOADED
            elif refusal is None:
                error = self._error or FedanswerError(
                    "unavailable", "No aggregator responded in time"
                )
                refusal = Refusal(error.code, error.message)
        if refusal.code == OVERLOADED.code or self._get_remaining_s(now_s) < MIN_ATTEMPT_S:
            self._table.failing_until_s = now_s + DEADLINE_S
        self.set_outcome(RefusalError(refusal.code, refusal.message, refusal.silos))

    async def _run_attempt(self, route: Route, now_s: float) -> None:
        self._attempted_at_s = now_s
        timeout_s = max(self._get_remaining_s(now_s) - MIN_ATTEMPT_S / 2, MIN_TIMEOUT_S)
        try:
            result = await self._attempt(route, timeout_s)
        except FedanswerError as error:
            self._record_error(route, error)
        except Exception as error:
            self.set_outcome(error)
        else:
            if isinstance(result, Refusal):
                self._record_refusal(route, result)
            else:
                self.set_outcome(result)
        del self._running[_get_current_task()]
        self.update_attempts(time.monotonic())

    def _record_error(self, route: Route, error: FedanswerError) -> None:
        self._lost_count += isinstance(error, ResponseLostError)
        if not isinstance(self._error, VerificationError):
            self._error = error
        if error.code == OVERLOADED.code:
            self._record_overload(route, OVERLOAD_BACKOFF_S)

    def _record_refusal(self, route: Route, refusal: Refusal) -> None:
        if refusal.code == "request_replayed":  # The coordinator withheld the first response.
            self._lost_count += 1
            return
        routes = self._table.routes_by_aggregator[route.aggregator]
        self._tried.update(routes)
        if refusal.code == "quorum_not_met":
            self._below_quorum_routes.update(routes)
        self._round_refusal_codes.add(refusal.code)
        # Without a quorum, retries fill the other aggregators' queues, so overload is a symptom.
        is_symptom = refusal.code == OVERLOADED.code and not route.is_healthy
        is_cause = not (refusal.is_retryable or (is_symptom and self._is_below_quorum()))
        if self._refusal is None or refusal.code == "quorum_not_met" or is_cause:
            self._refusal = refusal
        if refusal.code == OVERLOADED.code and not refusal.silos:
            self._record_overload(route, 0)  # It may concern only this asker.
        elif not refusal.is_retryable:
            self._fail_request(time.monotonic())

    def _record_overload(self, route: Route, backoff_s: float) -> None:
        """A coordinator can forge the report, so other routes to the aggregator stay open."""
        now_s = time.monotonic()
        route.overloaded_until_s = max(route.overloaded_until_s, now_s + backoff_s)
        is_only_attempt = len(self._running) == 1
        if (
            is_only_attempt
            and self._started_at_s + OVERLOAD_RETRY_S < now_s < self._table.failing_until_s
        ):
            self._fail_request(now_s)

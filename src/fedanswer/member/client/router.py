"""Keep the routes to all aggregators, and run the dispatcher's attempts over them."""

import asyncio
import contextlib
import random
import time
from collections.abc import Awaitable, Callable
from typing import Annotated, Any, NamedTuple, cast

import aiohttp
import msgspec

from fedanswer.common.errors import FedanswerError, RefusalError, VerificationError
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.requests import AnswerList, Refusal, SavedAnswer
from fedanswer.member.client.connector import create_connector
from fedanswer.member.client.dispatcher import (
    DEADLINE_S,
    LATE_DEADLINE_S,
    MAX_TICK_GAP_S,
    MIN_ATTEMPT_S,
    TIMED_OUT,
    Attempt,
    Call,
    Cause,
    Dispatcher,
    classify_refusal,
)
from fedanswer.member.client.profile import Profile
from fedanswer.member.client.rotation import TICK_INTERVAL_S, Rotation
from fedanswer.member.client.route import Route
from fedanswer.member.client.verification import AggregatorVerifier

DIRECTORY_REFRESH_INTERVAL_S = 10.0
CLOSED = Refusal("unavailable", "The client was closed")

AggregatorList = Annotated[list[str], msgspec.Meta(min_length=1, max_length=256)]


class Result(NamedTuple):
    """A response, with the evidence and the address of the aggregator that sent it."""

    content: SavedAnswer | AnswerList
    evidence: bytes
    aggregator: str


SendRequest = Callable[[Route, Attempt], Awaitable[Result | Refusal]]


class ResponseLostError(FedanswerError):
    """A request was sent, and no authentic response came back."""


_ERROR_CAUSES = {ResponseLostError: Cause.LOST, VerificationError: Cause.UNVERIFIED}


class _Caller(NamedTuple):
    send_request: SendRequest
    outcome: asyncio.Future[Result | Refusal | Exception]
    tasks: list[asyncio.Task[None]]


class Router:
    """One Route for each pair of a coordinator and an aggregator, and one timer for them all."""

    def __init__(self, profile: Profile, chain: PolicyChain) -> None:
        self._verifier = AggregatorVerifier(profile, chain)
        self._session = aiohttp.ClientSession(
            connector=create_connector(profile.https_proxy),
            timeout=aiohttp.ClientTimeout(total=LATE_DEADLINE_S),
        )
        self._coordinators = [url.rstrip("/") for url in profile.coordinators]
        random.shuffle(self._coordinators)
        self._routes: dict[str, list[Route]] = {}  # By aggregator.
        self._rotation = Rotation(time.time() - time.monotonic())
        self._dispatcher = Dispatcher(self._rotation, self._start_attempt, self._set_outcome)
        self._callers: dict[Call, _Caller] = {}
        self._attempts: dict[asyncio.Task[Any], Attempt] = {}
        self._lists_by_coordinator: dict[str, list[str]] = {}
        self._has_directory = asyncio.Event()
        self._has_finished_request = False
        self._tasks = [asyncio.create_task(self._poll_directory(url)) for url in self._coordinators]
        self._timer = asyncio.get_running_loop().call_later(TICK_INTERVAL_S, self._handle_tick)

    async def close(self) -> None:
        self._timer.cancel()
        for task in self._tasks:
            task.cancel()
        for call in self._callers:
            self._set_outcome(call, CLOSED)
        await asyncio.gather(*(route.close() for row in self._routes.values() for route in row))
        await self._session.close()

    async def run_call(self, call: Call, send_request: SendRequest) -> Result:
        """Call `send_request` for each attempt until one succeeds, or raise RefusalError."""
        if not self._has_directory.is_set():
            await self._wait_for_directory()
        if self._timer.cancelled():
            raise RefusalError(CLOSED.code, CLOSED.message)
        future = asyncio.get_running_loop().create_future()
        caller = self._callers[call] = _Caller(send_request, future, [])
        try:
            self._dispatcher.add_call(call, time.monotonic())
            outcome = await caller.outcome
        finally:
            self._has_finished_request = True
            for task in self._callers.pop(call).tasks:
                task.cancel()
                del self._attempts[task]
            self._dispatcher.remove_call(call, time.monotonic())
        if isinstance(outcome, Refusal):
            raise RefusalError(outcome.code, outcome.message, outcome.silos)
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    async def _wait_for_directory(self) -> None:
        """A stall of the event loop uses up at most MAX_TICK_GAP_S of the timeout."""
        remaining_s = DEADLINE_S
        while remaining_s > TICK_INTERVAL_S:
            started_at_s = time.monotonic()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(2 * TICK_INTERVAL_S):
                    await self._has_directory.wait()
                    return
            remaining_s -= min(time.monotonic() - started_at_s, MAX_TICK_GAP_S)
        raise RefusalError("unavailable", f"None of coordinators={self._coordinators} is reachable")

    def _set_outcome(self, call: Call, outcome: Result | Refusal | Exception) -> None:
        if (caller := self._callers.get(call)) and not caller.outcome.done():
            caller.outcome.set_result(outcome)

    def _start_attempt(self, attempt: Attempt) -> None:
        caller = self._callers[attempt.call]
        if not caller.outcome.done():
            task = asyncio.create_task(self._run_attempt(caller.send_request, attempt))
            caller.tasks.append(task)
            self._attempts[task] = attempt

    async def _run_attempt(self, send_request: SendRequest, attempt: Attempt) -> None:
        outcome: Result | Refusal | Exception
        try:
            outcome = await send_request(cast(Route, attempt.route), attempt)
        except Exception as error:
            outcome = error
        if isinstance(outcome, FedanswerError):
            cause = _ERROR_CAUSES.get(type(outcome), Cause.UNREACHABLE)
            refusal = Refusal(outcome.code, outcome.message)
            self._dispatcher.handle_failure(attempt, cause, refusal, time.monotonic())
        elif isinstance(outcome, Refusal):
            cause = classify_refusal(outcome, attempt.route)
            refusal = TIMED_OUT if cause is Cause.LOST else outcome
            self._dispatcher.handle_failure(attempt, cause, refusal, time.monotonic())
        else:
            self._set_outcome(attempt.call, outcome)

    def _handle_loss(self, task: asyncio.Task[Any]) -> None:
        if attempt := self._attempts.get(task):
            self._dispatcher.handle_failure(attempt, Cause.LOST, TIMED_OUT, time.monotonic())

    def _handle_tick(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(TICK_INTERVAL_S, self._handle_tick)
        now_s = time.monotonic()
        is_degraded = bool(self._callers) and any(
            route.is_alive and (route.is_congested or route.health.unreachable_share)
            for route in self._rotation.routes
        )
        for routes in self._routes.values():
            for route in routes:
                route.handle_tick(now_s, routes, is_degraded)
        self._dispatcher.handle_tick(now_s)
        if self._has_finished_request:  # A command that asks once needs no standby.
            self._prepare_next_standby()

    def _prepare_next_standby(self) -> None:
        for routes in self._routes.values():
            route = next((route for route in routes if route.is_alive), None)
            if route and route.prepare_standby():
                return

    async def _poll_directory(self, url: str) -> None:
        while True:
            addresses = []
            with contextlib.suppress(aiohttp.ClientError, OSError, ValueError):
                async with self._session.get(f"{url}/v1/aggregators") as response:
                    addresses = msgspec.json.decode(await response.read(), type=AggregatorList)
            await self._update_routes(url, addresses)
            await asyncio.sleep(DIRECTORY_REFRESH_INTERVAL_S if self._routes else MIN_ATTEMPT_S)

    async def _update_routes(self, url: str, addresses: list[str]) -> None:
        """Use the union of the lists, so that one coordinator cannot hide an aggregator."""
        self._lists_by_coordinator[url] = addresses
        listed = {address for row in self._lists_by_coordinator.values() for address in row}
        if not listed:
            return
        for address in listed - self._routes.keys():
            self._routes[address] = [
                Route(self._session, self._verifier, coordinator, address, self._handle_loss)
                for coordinator in self._coordinators
            ]
        delisted = [self._routes.pop(address) for address in self._routes.keys() - listed]
        self._rotation.routes = [route for row in self._routes.values() for route in row]
        self._has_directory.set()
        await asyncio.gather(*(route.close() for row in delisted for route in row))

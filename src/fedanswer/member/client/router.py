"""Keep the routes to all aggregators, and run requests over them."""

import asyncio
import contextlib
import random
import time
from typing import Annotated

import aiohttp
import msgspec

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.member.client.connector import create_connector
from fedanswer.member.client.failover import (
    DEADLINE_S,
    LATE_DEADLINE_S,
    MIN_ATTEMPT_S,
    Attempt,
    Failover,
    Result,
)
from fedanswer.member.client.profile import Profile
from fedanswer.member.client.route import TICK_INTERVAL_S, Route
from fedanswer.member.client.routing_table import RoutingTable
from fedanswer.member.client.verification import AggregatorVerifier
from fedanswer.member.client.window import RequestWindow

DIRECTORY_REFRESH_INTERVAL_S = 10.0

AggregatorList = Annotated[list[str], msgspec.Meta(min_length=1, max_length=256)]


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
        self._table = RoutingTable()
        self._window = RequestWindow()
        self._requests: dict[Failover, None] = {}  # An ordered set, so the oldest retry first.
        self._lists_by_coordinator: dict[str, list[str]] = {}
        self._has_directory = asyncio.Event()
        self._has_finished_request = False
        self._tasks = [asyncio.create_task(self._poll_directory(url)) for url in self._coordinators]
        self._timer = asyncio.get_running_loop().call_later(TICK_INTERVAL_S, self._handle_tick)

    async def close(self) -> None:
        self._timer.cancel()
        for task in self._tasks:
            task.cancel()
        for request in self._requests:
            request.set_outcome(_create_closed_error())
        rows = self._table.routes_by_aggregator.values()
        await asyncio.gather(*(route.close() for row in rows for route in row))
        await self._session.close()

    async def run_request(self, attempt: Attempt) -> Result:
        """Call `attempt(route, timeout_s)` until one succeeds, or raise RefusalError."""
        if not self._has_directory.is_set():
            try:
                await asyncio.wait_for(self._has_directory.wait(), DEADLINE_S)
            except TimeoutError:
                message = f"None of coordinators={self._coordinators} is reachable"
                raise RefusalError("unavailable", message) from None
        request = Failover(self._table, attempt)
        try:
            await self._window.start_call(request)
            if self._timer.cancelled():
                raise _create_closed_error()
            self._requests[request] = None
            return await request.run()
        finally:
            self._has_finished_request = True
            self._requests.pop(request, None)
            self._window.finish_call(request)

    def _handle_tick(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(TICK_INTERVAL_S, self._handle_tick)
        now_s = time.monotonic()
        for routes in self._table.routes_by_aggregator.values():
            for route in routes:
                route.handle_tick(now_s, routes)
        self._table.handle_tick(now_s)
        for request in self._requests:
            request.update_attempts(now_s)
            if request.is_dispatched:
                self._window.release_slot(request)
        if self._has_finished_request:  # A command that asks once needs no standby.
            self._prepare_next_standby()

    def _prepare_next_standby(self) -> None:
        for routes in self._table.routes_by_aggregator.values():
            route = next((route for route in routes if route.is_alive), None)
            if route and route.prepare_standby():
                return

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
        aggregators = dict.fromkeys(address for row in lists for address in row)
        routes = self._table.routes_by_aggregator
        for address in set(addresses) - routes.keys():
            routes[address] = [
                Route(self._session, self._verifier, coordinator, address)
                for coordinator in self._coordinators
            ]
        self._table.routes = [route for address in aggregators for route in routes[address]]
        self._has_directory.set()


def _create_closed_error() -> RefusalError:
    return RefusalError("unavailable", "The client was closed")

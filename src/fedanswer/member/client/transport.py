"""Run the call scheduler on the event loop: connections, verification, encryption and a timer."""

import asyncio
import contextlib
import math
import os
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from functools import partial
from random import Random
from typing import Any, NamedTuple, TypeVar

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.symmetric import KEY_BYTES, decrypt_record
from fedanswer.common.errors import FedanswerError, RefusalError, VerificationError
from fedanswer.common.protocol.encoding import decode_message, remove_padding
from fedanswer.common.protocol.host import HostKind
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.requests import (
    MAX_TURN_WAIT_S,
    OVERLOADED,
    AnswerList,
    Ask,
    Operation,
    Refusal,
    Request,
    Response,
    SavedAnswer,
    get_turn_s,
)
from fedanswer.common.tasks import start_supervised_task
from fedanswer.member.client.calls import (
    FIRST_TICK_S,
    TICK_INTERVAL_S,
    TIMED_OUT,
    Attempt,
    Call,
    CallScheduler,
    Cause,
    classify_refusal,
)
from fedanswer.member.client.connection import Connection
from fedanswer.member.client.connector import create_session
from fedanswer.member.client.profile import Profile
from fedanswer.member.client.routes import MIN_PING_INTERVAL_S, Route, RouteTable
from fedanswer.member.client.session import RequestSession
from fedanswer.member.client.verification import AggregatorVerifier, VerifiedAggregator
from fedanswer.member.client.window import DEADLINE_S

T = TypeVar("T")

MAX_TICK_GAP_S = 0.25
CLOSED = Refusal("unavailable", "The client was closed")
_HOST_ERRORS = {
    "overloaded": (Cause.OVERLOADED, OVERLOADED),
    "misdirected": (Cause.RETURNED, TIMED_OUT),
    "invalid_ciphertext": (Cause.RETURNED, TIMED_OUT),
}


class Result(NamedTuple):
    """The response to `operation`, with the evidence and the address of its aggregator."""

    operation: Operation
    content: SavedAnswer | AnswerList
    evidence: bytes
    aggregator: str


@dataclass(slots=True)
class _Caller:
    """`wakeup` is set whenever the call is admitted, and when it has its `outcome`."""

    wakeup: asyncio.Future[None] = field(default_factory=asyncio.Future)
    outcome: Result | Refusal | Exception | None = None
    operation: Operation | None = None
    tasks: list[asyncio.Task[None]] = field(default_factory=list)


class LoopClock:
    """Monotonic time that stops while the caller blocks its event loop, and so all requests.

    A stall within DEADLINE_S of another counts in full: that caller is overloaded.
    """

    def __init__(self) -> None:
        self._stops_at_s = math.inf
        self._stopped_s, self._stalled_at_s = 0.0, -math.inf
        self._ticked_at_s = time.monotonic()

    def read_time(self) -> float:
        return min(time.monotonic(), self._stops_at_s) - self._stopped_s

    def record_tick(self, interval_s: float) -> float:
        """Return how long the clock has just stood still. The next tick is in `interval_s`."""
        now_s = time.monotonic()
        self._stopped_s += (stopped_s := max(now_s - self._stops_at_s, 0))
        if now_s - self._ticked_at_s >= MAX_TICK_GAP_S:
            self._stalled_at_s = now_s
        can_stop = now_s > self._stalled_at_s + DEADLINE_S
        self._ticked_at_s = now_s + interval_s
        self._stops_at_s = self._ticked_at_s + MAX_TICK_GAP_S if can_stop else math.inf
        return stopped_s


class Transport:
    """One connection to each coordinator. Create it on the running event loop."""

    def __init__(self, profile: Profile, chain: PolicyChain) -> None:
        self._profile = profile
        self._chain = chain
        self._keys = PrivateKeys(profile.private_seed)
        self._verifier = AggregatorVerifier(profile, chain)
        self._verified: dict[str, VerifiedAggregator] = {}  # By address, like `_sessions`.
        self._sessions: dict[str, RequestSession] = {}
        self._verifications: dict[Route, asyncio.Task[FedanswerError | None]] = {}
        self._callers: dict[Call, _Caller] = {}
        self._tasks: set[asyncio.Task[Any]] = set()
        urls = [url.rstrip("/") for url in profile.coordinators]
        Random().shuffle(urls)
        self._table = RouteTable(urls, self._verified)
        self._scheduler = CallScheduler(
            self._table, self._notify_caller, self._start_attempt, self._notify_caller
        )
        self._http_session = create_session(profile.https_proxy)
        self._clock = LoopClock()
        self._connections = {
            each: Connection(
                self._http_session,
                self._table,
                each,
                self._clock.read_time,
                self._scheduler.handle_tick,
            )
            for each in self._table.coordinators
        }
        for connection in self._connections.values():
            self._tasks.add(start_supervised_task(connection.reconnect_forever))
        self._schedule_tick(MIN_PING_INTERVAL_S)

    async def close(self) -> None:
        self._timer.cancel()
        for call in self._callers:
            self._notify_caller(call, CLOSED)
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await self._http_session.close()

    async def run_call(self, call: Call, operation: Operation | Callable[[], Operation]) -> Result:
        """Return the first answer that an attempt gets, or raise RefusalError.

        A callable `operation` runs only if the call is admitted, so shedding costs no parsing.
        """
        caller = self._callers[call] = _Caller()
        if self._tick_interval_s > FIRST_TICK_S:
            self._timer.cancel()
            self._schedule_tick(FIRST_TICK_S)
        try:
            self._scheduler.add_call(call, self._clock.read_time())
            await caller.wakeup
            while not (outcome := caller.outcome):
                caller.wakeup = asyncio.Future()
                caller.operation = operation = operation() if callable(operation) else operation
                call.has_exclusions = isinstance(operation, Ask) and bool(operation.exclude_silos)
                self._scheduler.start_call(call, self._clock.read_time())
                await caller.wakeup
        finally:
            for task in self._callers.pop(call).tasks:
                task.cancel()
            self._scheduler.remove_call(call, self._clock.read_time())
        if isinstance(outcome, Refusal):
            raise RefusalError(outcome.code, outcome.message, outcome.silos)
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    def _start_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)
        return task

    def _schedule_tick(self, interval_s: float) -> float:
        """Return how long the clock has just stood still."""
        self._tick_interval_s = interval_s
        if stopped_s := self._clock.record_tick(interval_s):
            self._table.record_clock_stop(stopped_s)
        self._timer = asyncio.get_running_loop().call_later(interval_s, self._handle_tick)
        return stopped_s

    def _handle_tick(self) -> None:
        stopped_s = self._schedule_tick(TICK_INTERVAL_S if self._callers else MIN_PING_INTERVAL_S)
        now_s = self._clock.read_time()
        self._scheduler.handle_tick(now_s, stopped_s)
        if coordinator := self._table.start_ping(self._scheduler.get_oldest_start_s(), now_s):
            # A task, because sending blocks when the coordinator does not read.
            self._start_task(self._connections[coordinator].send_ping())
        for address in self._verified.keys() - self._table.list_live_aggregators():
            del self._verified[address]  # Its next boot has other keys.

    def _notify_caller(
        self, call: Call, outcome: Result | Refusal | Exception | None = None
    ) -> None:
        if caller := self._callers.get(call):
            caller.outcome = caller.outcome or outcome
            if not caller.wakeup.done():
                caller.wakeup.set_result(None)

    def _start_attempt(self, attempt: Attempt) -> None:
        caller = self._callers[attempt.call]
        if caller.operation and not caller.outcome:
            caller.tasks.append(asyncio.create_task(self._run_attempt(attempt, caller.operation)))

    async def _run_attempt(self, attempt: Attempt, operation: Operation) -> None:
        aggregator = None
        try:
            aggregator = await self._verify_aggregator(attempt.route)
            if attempt.call.attempt not in (attempt, None):
                raise FedanswerError(TIMED_OUT.code, TIMED_OUT.message)
            outcome = await self._send_request(attempt, operation, aggregator)
        except FedanswerError as error:
            cause = Cause.UNVERIFIED if isinstance(error, VerificationError) else Cause.LOST
            refusal = Refusal(error.code, error.message)
            cause, refusal = _HOST_ERRORS.get(error.code, (cause, refusal))
            cached = self._verified.get(attempt.route.aggregator)
            if error.code == "invalid_ciphertext" and cached is aggregator:
                self._verified.clear()  # The others may have restarted unnoticed too.
        except Exception as error:
            return self._notify_caller(attempt.call, error)
        else:
            if isinstance(outcome, Result):
                return self._notify_caller(attempt.call, outcome)
            cause, refusal = classify_refusal(outcome), outcome
        return self._scheduler.handle_failure(attempt, cause, refusal, self._clock.read_time())

    async def _verify_aggregator(
        self, route: Route, minimum_version: int = 0
    ) -> VerifiedAggregator:
        """Return the aggregator, verified under the newest policy that either side has."""
        while True:
            verified = self._verified.get(route.aggregator)
            if verified and self._verifier.is_current(verified, minimum_version):
                if time.time() > verified.renews_at_s:
                    self._start_verification(route)
                return verified
            # A download of many policies may outlast this call, and then serves the next.
            if error := await asyncio.shield(self._start_verification(route)):
                raise error

    def _start_verification(self, route: Route) -> asyncio.Task[FedanswerError | None]:
        async def run_verification() -> FedanswerError | None:
            send = partial(self._connections[route.coordinator].send_request, route.aggregator)
            try:
                self._verified[route.aggregator] = await self._verifier.verify_aggregator(send)
                self._table.turn_s = get_turn_s(len(self._chain.current.members))
            except FedanswerError as error:
                return error
            finally:
                del self._verifications[route]
            return None

        if route not in self._verifications:
            self._verifications[route] = self._start_task(run_verification())
        return self._verifications[route]

    async def _send_request(
        self, attempt: Attempt, operation: Operation, aggregator: VerifiedAggregator
    ) -> Result | Refusal:
        route, key, time_s = attempt.route, aggregator.request_key, time.time()
        session = self._sessions.get(route.aggregator)
        if not (session and session.is_valid(key, time_s)):
            session = RequestSession(self._keys, self._profile.credential, key, time_s)
            self._sessions[route.aggregator] = session
        now_s = self._clock.read_time()
        self._scheduler.record_verification(attempt, now_s)
        request = Request(
            operation=operation,
            investigator=attempt.call.investigator,
            response_key=os.urandom(KEY_BYTES),
            policy_version=self._chain.version,
            issued_at_s=time_s,
            timeout_s=attempt.get_timeout_s(now_s),
            turn_remaining_s=min(max(attempt.turn_ends_at_s - now_s, 0), MAX_TURN_WAIT_S),
            is_light=attempt.call.is_light,
        )
        try:
            payload = session.encrypt_request(request)
        except RefusalError as error:
            return Refusal(error.code, error.message)
        attempt.record_send(now_s)
        ciphertext = await self._connections[route.coordinator].send_request(
            route.aggregator,
            HostKind.ENCRYPTED_REQUEST,
            payload,
            attempt.call.waits_for_all,
            attempt.is_last,
        )
        result = None
        with contextlib.suppress(VerificationError):
            plaintext = decrypt_record(request.response_key, "response", ciphertext)
            result = decode_message(remove_padding(plaintext), Response).result
        if isinstance(result, Refusal) and result.code != "request_replayed":
            return result
        if result is None or isinstance(result, Refusal):
            raise FedanswerError("unavailable", "A coordinator altered or withheld the response")
        if isinstance(result, SavedAnswer) and result.policy_version > self._chain.version:
            await self._verify_aggregator(route, result.policy_version)
            aggregator.enclave.check_approval(self._chain.get_policy(result.policy_version))
        return Result(operation, result, aggregator.enclave.evidence, route.aggregator)

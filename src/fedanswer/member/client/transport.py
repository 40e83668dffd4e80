"""Run the call scheduler on the event loop: connections, verification, encryption and a timer."""

import asyncio
import contextlib
import math
import os
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from random import Random
from typing import Any, NamedTuple

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.symmetric import KEY_BYTES, decrypt_record
from fedanswer.common.errors import FedanswerError, RefusalError, VerificationError
from fedanswer.common.protocol.encoding import decode_message, remove_padding
from fedanswer.common.protocol.host import HostKind
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.relay import AggregatorState, RelayRequest
from fedanswer.common.protocol.requests import (
    AnswerList,
    Operation,
    Refusal,
    Request,
    Response,
    SavedAnswer,
)
from fedanswer.common.tasks import start_supervised_task
from fedanswer.member.client.calls import (
    IDLE_TICK_INTERVAL_S,
    MAX_SEARCH_COUNT,
    RETURNED,
    TICK_INTERVAL_S,
    TIMED_OUT,
    UNREAD,
    Attempt,
    Call,
    CallScheduler,
    Cause,
    classify_refusal,
)
from fedanswer.member.client.connection import Connection
from fedanswer.member.client.connector import create_session
from fedanswer.member.client.loop_clock import LoopClock
from fedanswer.member.client.profile import Profile
from fedanswer.member.client.routes import Link, RouteTable
from fedanswer.member.client.session import RequestSession
from fedanswer.member.client.verification import AggregatorVerifier, VerifiedAggregator

CLOSED = Refusal("unavailable", "The client was closed")
_ALTERED = Refusal("unavailable", "A coordinator altered or withheld the response")
_HOST_ERRORS = {
    "overloaded": (Cause.OVERLOADED, UNREAD),
    "misdirected": (Cause.LOST, RETURNED),
    "invalid_ciphertext": (Cause.LOST, RETURNED),
}

Verification = asyncio.Task[VerifiedAggregator | FedanswerError]


class Result(NamedTuple):
    """The response to `operation`, with the evidence and the address of its aggregator."""

    operation: Operation
    content: SavedAnswer | AnswerList
    evidence: bytes
    aggregator: str


@dataclass(slots=True)
class _Caller:
    """`wakeup` is set whenever the call is admitted after a wait, and when it has its `outcome`."""

    wakeup: asyncio.Future[None]
    outcome: Result | Refusal | Exception | None = None
    operation: Operation | None = None
    requests: list[tuple[Connection, int]] = field(default_factory=list)


class Transport:
    """One connection to each coordinator. Create it on the running event loop."""

    def __init__(self, profile: Profile, chain: PolicyChain) -> None:
        self._profile, self._chain = profile, chain
        self._loop = asyncio.get_running_loop()
        self._keys = PrivateKeys(profile.private_seed)
        self._verifier = AggregatorVerifier(profile, chain)
        self._verified: dict[str, VerifiedAggregator] = {}  # By address, like `_sessions`.
        self._sessions: dict[str, RequestSession] = {}
        self._verifications: dict[tuple[Link, str], Verification] = {}
        self._callers: dict[Call, _Caller] = {}
        self._parser_lock = asyncio.Lock()  # More threads would take the GIL from the event loop.
        urls = [url.rstrip("/") for url in profile.coordinators]
        (random := Random()).shuffle(urls)
        self._table = RouteTable(urls, self._verified, random)
        self._scheduler = CallScheduler(
            self._table, self._notify_caller, self._start_attempt, self._notify_caller
        )
        self._http_session = create_session(profile.https_proxy)
        self._clock = LoopClock()
        self._connections = {
            link: Connection(
                self._http_session, self._table, link, self._clock.read_time, self._handle_change
            )
            for link in self._table.links
        }
        connections = self._connections.values()
        self._tasks = [start_supervised_task(each.reconnect_forever) for each in connections]
        self._schedule_tick(self._clock.read_time() + IDLE_TICK_INTERVAL_S)

    async def close(self) -> None:
        self._timer.cancel()
        self._tick_due_s = -math.inf  # No failure that follows may start another timer.
        for call in self._callers:
            self._notify_caller(call, CLOSED)
        tasks: list[asyncio.Task[Any]] = [*self._tasks, *self._verifications.values()]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await self._http_session.close()

    async def run_call(self, call: Call, operation: Operation | Callable[[], Operation]) -> Result:
        """Return the first answer that an attempt gets, or raise RefusalError.

        A callable `operation` runs only if the call is admitted, so shedding costs no parsing.
        """
        caller = self._callers[call] = _Caller(self._loop.create_future())
        try:
            if not self._scheduler.add_call(call, self._clock.read_time()):
                self._advance_tick()
                await caller.wakeup
            while not (outcome := caller.outcome):
                if callable(operation) and call.uses_thread:
                    self._scheduler.window.set_preparing(call, True)
                    self._advance_tick()
                    async with self._parser_lock:
                        operation = await asyncio.to_thread(operation)
                    continue
                if caller.wakeup.done():
                    caller.wakeup = self._loop.create_future()
                caller.operation = operation = operation() if callable(operation) else operation
                self._scheduler.start_call(call, self._clock.read_time())
                self._advance_tick()
                await caller.wakeup
        finally:
            for connection, request_id in self._callers.pop(call).requests:
                connection.cancel_request(request_id)
            is_answered = isinstance(caller.outcome, Result)
            self._scheduler.remove_call(call, is_answered, self._clock.read_time())
        if isinstance(outcome, Refusal):
            raise RefusalError(outcome.code, outcome.message, outcome.silos)
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    def _schedule_tick(self, due_s: float) -> None:
        self._tick_due_s, delay_s = due_s, max(due_s - self._clock.read_time(), 0)
        self._clock.record_tick(delay_s)
        self._timer: asyncio.TimerHandle = self._loop.call_later(delay_s, self._handle_tick)

    def _advance_tick(self) -> None:
        if self._scheduler.tick_due_s < self._tick_due_s - TICK_INTERVAL_S / 2:
            self._timer.cancel()
            self._schedule_tick(self._scheduler.tick_due_s)

    def _handle_tick(self) -> None:
        try:
            self._update_calls()
        finally:
            earliest_s = self._clock.read_time() + TICK_INTERVAL_S
            self._schedule_tick(max(self._scheduler.tick_due_s, earliest_s))

    def _handle_change(self) -> None:
        self._update_calls()
        self._advance_tick()

    def _update_calls(self) -> None:
        for link in self._scheduler.handle_tick(self._clock.read_time()):
            self._connections[link].send_ping()
        now_s, report = time.time(), self._table.report
        for address, each in list(self._verified.items()):  # Its next boot has other keys.
            if report.get_state(address) is AggregatorState.DOWN or now_s >= each.expires_at_s:
                del self._verified[address]

    def _notify_caller(
        self, call: Call, outcome: Result | Refusal | Exception | None = None
    ) -> None:
        if caller := self._callers.get(call):
            caller.outcome = caller.outcome or outcome
            if not caller.wakeup.done():
                caller.wakeup.set_result(None)

    def _start_attempt(self, attempt: Attempt, unverified: str | None = None) -> None:
        verified = self._verified.get(attempt.aggregator)
        if verified and self._verifier.is_current(verified):
            self._send_request(attempt, verified)
            unverified = attempt.aggregator if time.time() > verified.renews_at_s else unverified
        else:
            self._verify_first(attempt, partial(self._resume_attempt, attempt))
        if unverified:
            self._start_verification(attempt.link, unverified)

    def _resume_attempt(self, attempt: Attempt) -> None:
        has_time = self._scheduler.has_time_to_send(attempt.call, self._clock.read_time())
        if has_time and attempt.call.attempts[-1:] == [attempt]:
            self._start_attempt(attempt)
        else:
            self._fail_attempt(attempt, Cause.LOST, TIMED_OUT)

    def _verify_first(self, attempt: Attempt, resume: Callable[[], None]) -> None:
        """A download of many policies may outlast this call, and then serves the next."""

        def handle_verification(task: Verification) -> None:
            if task.cancelled() or attempt.call not in self._callers:
                return
            try:
                if isinstance(result := task.result(), FedanswerError):
                    raise result
                resume()
            except FedanswerError as error:
                self._handle_error(attempt, error)
            except Exception as error:
                self._notify_caller(attempt.call, error)

        verification = self._start_verification(attempt.link, attempt.aggregator)
        verification.add_done_callback(handle_verification)

    def _start_verification(self, link: Link, address: str) -> Verification:
        async def run_verification() -> VerifiedAggregator | FedanswerError:
            send = partial(self._connections[link].send_request, address)
            try:
                verified = self._verified[address] = await self._verifier.verify_aggregator(send)
            except FedanswerError as error:
                return error
            finally:
                del self._verifications[link, address]
            return verified

        if (link, address) not in self._verifications:
            self._verifications[link, address] = asyncio.create_task(run_verification())
        return self._verifications[link, address]

    def _send_request(self, attempt: Attempt, aggregator: VerifiedAggregator) -> None:
        call, key, time_s = attempt.call, aggregator.request_key, time.time()
        caller, session = self._callers[call], self._sessions.get(attempt.aggregator)
        if caller.outcome or not caller.operation:
            return
        if not (session and session.is_valid(key, time_s)):
            session = RequestSession(self._keys, self._profile.credential, key, time_s)
            self._sessions[attempt.aggregator] = session
        now_s = self._clock.read_time()
        request = Request(
            operation=caller.operation,
            investigator=call.investigator,
            response_key=os.urandom(KEY_BYTES),
            policy_version=self._chain.version,
            issued_at_s=time_s,
            timeout_s=call.get_timeout_s(attempt.link, now_s),
            is_light=call.is_light,
        )
        try:
            payload = session.encrypt_request(request)
        except RefusalError as error:
            self._notify_caller(call, error)
            return
        attempt.record_send(now_s)
        is_last = call.search_count == MAX_SEARCH_COUNT
        connection = self._connections[attempt.link]
        request_id = connection.start_request(
            HostKind.ENCRYPTED_REQUEST,
            RelayRequest(attempt.aggregator, payload, call.is_light, is_last),
            partial(self._handle_response, attempt, aggregator, request),
            call.is_follow_up,
        )
        caller.requests.append((connection, request_id))

    def _handle_response(
        self,
        attempt: Attempt,
        aggregator: VerifiedAggregator,
        request: Request,
        response: memoryview | FedanswerError,
    ) -> None:
        if isinstance(response, FedanswerError):
            is_stale = response.code == "invalid_ciphertext"
            if is_stale and self._verified.get(attempt.aggregator) is aggregator:
                self._verified.clear()  # The others may have restarted unnoticed too.
            self._handle_error(attempt, response)
            return
        content = None
        with contextlib.suppress(FedanswerError):
            plaintext = decrypt_record(request.response_key, "response", response)
            content = decode_message(remove_padding(plaintext), Response).result
        if isinstance(content, Refusal) and content.code != "request_replayed":
            self._fail_attempt(attempt, classify_refusal(content), content)
        elif content is None or isinstance(content, Refusal):
            self._fail_attempt(attempt, Cause.LOST, _ALTERED)
        else:
            evidence = aggregator.enclave.evidence
            result = Result(request.operation, content, evidence, attempt.aggregator)
            if isinstance(content, SavedAnswer) and content.policy_version > self._chain.version:
                self._accept_newer_answer(attempt, aggregator, content.policy_version, result)
            else:
                self._notify_caller(attempt.call, result)

    def _accept_newer_answer(
        self, attempt: Attempt, aggregator: VerifiedAggregator, version: int, result: Result
    ) -> None:
        if version > self._chain.version:
            resume = partial(self._accept_newer_answer, attempt, aggregator, version, result)
            self._verify_first(attempt, resume)
        else:
            aggregator.enclave.check_approval(self._chain.get_policy(version))
            self._notify_caller(attempt.call, result)

    def _handle_error(self, attempt: Attempt, error: FedanswerError) -> None:
        cause = Cause.UNVERIFIED if isinstance(error, VerificationError) else Cause.LOST
        default = cause, Refusal(error.code, error.message)
        self._fail_attempt(attempt, *_HOST_ERRORS.get(error.code, default))

    def _fail_attempt(self, attempt: Attempt, cause: Cause, refusal: Refusal) -> None:
        self._scheduler.handle_failure(attempt, cause, refusal, self._clock.read_time())
        self._advance_tick()

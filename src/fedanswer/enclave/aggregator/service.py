"""The aggregator's request handling, readiness and shutdown."""

import asyncio
import math
import time
from collections import Counter
from collections.abc import Awaitable, Coroutine
from typing import Any

from fedanswer.common.errors import FedanswerError, RefusalError
from fedanswer.common.logs import log_error
from fedanswer.common.protocol.answer import DeadlineRule
from fedanswer.common.protocol.credentials import Credential, RevocationSet
from fedanswer.common.protocol.encoding import (
    LENGTH_BYTES,
    decode_message,
    encode_message,
    remove_padding,
)
from fedanswer.common.protocol.host import EnclaveStatus, Health, HostKind
from fedanswer.common.protocol.plans import create_plan
from fedanswer.common.protocol.query import validate_query
from fedanswer.common.protocol.requests import (
    INTERNAL_ERROR,
    OVERLOADED,
    Ask,
    AuditRecord,
    Fetch,
    ListAnswers,
    Refusal,
    Request,
    SavedAnswer,
    encode_receipt_statement,
)
from fedanswer.common.replication.client import StoreClient
from fedanswer.enclave.aggregator.admission import MAX_WAIT_S
from fedanswer.enclave.aggregator.archive import LIST_CAPACITY, fetch_record, list_answers
from fedanswer.enclave.aggregator.authentication import Authenticator, AuthorizedResponder
from fedanswer.enclave.aggregator.batch import Batch
from fedanswer.enclave.aggregator.completion import BatchCompleter, create_quorum_refusal
from fedanswer.enclave.aggregator.fanout import FanOut
from fedanswer.enclave.aggregator.freshness import FreshnessChecker
from fedanswer.enclave.aggregator.health import Stage, SurgeDetector, TrafficController
from fedanswer.enclave.aggregator.intake import Intake
from fedanswer.enclave.aggregator.key_manager import KeyManager
from fedanswer.enclave.aggregator.metrics import Metrics
from fedanswer.enclave.aggregator.query import AdmittedQuery, Responder
from fedanswer.enclave.aggregator.scheduler import BatchScheduler
from fedanswer.enclave.runtime import Enclave, HostRequest

TICK_INTERVAL_S = 0.25
SILENT_LINK_S = 2.0
JOIN_WINDOW_S = 1.0
DRAIN_TIMEOUT_S = 5.0
MAX_STORE_OPERATIONS = 2048
MAX_UNSAVED_QUERIES = 1024


class Aggregator:
    """Serves clients' encrypted requests."""

    def __init__(self, enclave: Enclave) -> None:
        self._enclave = enclave
        self._chain = enclave.chain
        self._metrics = Metrics()
        self._intake = Intake(self._handle_request)
        revocations = RevocationSet()
        self._freshness = FreshnessChecker(self._chain)
        self._key_manager = KeyManager(enclave, self._freshness)
        self._store = StoreClient(self._chain.current.store_slot_count, enclave.keys.signing_key)
        self._fan_out = FanOut(
            self._chain,
            self._key_manager,
            revocations,
            self._freshness,
            self._store,
            self._handle_quorum,
            self._handle_batch,
        )
        self._scheduler = BatchScheduler(
            self._fan_out, self._send_refusal, enclave.config.concentrates_load
        )
        self._authenticator = Authenticator(self._chain, enclave.keys, revocations)
        self._tasks: set[asyncio.Task[None]] = set()
        self._unsaved_count = 0
        self._save_stage = Stage()
        self._stages = (self._fan_out.quorum_stage, self._save_stage)
        self._traffic = TrafficController(time.monotonic(), time.process_time())
        self._surge = SurgeDetector()
        self._joined_at_s = math.inf

    async def serve(self) -> None:
        enclave = self._enclave
        for address in enclave.config.store_addresses:
            enclave.network.dial(address, "store", self._store)
        await enclave.listen(
            self._fan_out,
            self._get_status,
            {
                HostKind.PING: self._handle_ping,
                HostKind.ENCRYPTED_REQUEST: self._receive_request,
                HostKind.CREATE_STORAGE_KEY: self._key_manager.handle_create_request,
            },
        )
        async with asyncio.TaskGroup() as group:
            sender = group.create_task(self._scheduler.send_forever())
            while not enclave.stop.is_set():
                due_at_s = time.monotonic() + TICK_INTERVAL_S
                await asyncio.sleep(TICK_INTERVAL_S)
                now_s = time.monotonic()
                # Slow silos are no reason to spill: more aggregators would send them more batches.
                # On shared CPUs, slow saves have the same cause.
                is_slow = (
                    self._save_stage.pop_is_slow(now_s) and not enclave.config.concentrates_load
                )
                self._traffic.update_share(now_s, time.process_time(), is_slow, now_s - due_at_s)
                self._surge.finish_sample()
                self._authenticator.rotate_request_key_if_due(now_s)
                self._find_missing_dependency()
            deadline_s = time.monotonic() + DRAIN_TIMEOUT_S
            while time.monotonic() < deadline_s and (
                self._scheduler.queue.query_count or self._fan_out.batches or self._tasks
            ):
                await asyncio.sleep(TICK_INTERVAL_S)
            sender.cancel()
        self._store.close()

    def _find_missing_dependency(self) -> str:
        """Return what the aggregator waits for before it takes questions, or an empty string."""
        policy, now_s = self._chain.current, time.monotonic()
        connected_count = len(self._fan_out.connected_members)
        if connected_count < policy.quorum:
            self._joined_at_s = math.inf
            sessions = self._fan_out.active_sessions.values()
            absences = Counter(each.absence.name.lower() for each in sessions if each.absence)
            causes = "".join(f", {count} {cause}" for cause, count in absences.items())
            return f"a quorum of silos: {connected_count} of {policy.quorum}{causes}"
        # Answering as soon as a quorum has joined would miss the silos that are about to.
        window_s = 0 if connected_count == len(policy.members) else JOIN_WINDOW_S
        self._joined_at_s = min(self._joined_at_s, now_s + window_s)
        if now_s < self._joined_at_s:
            return "the remaining silos"
        if not self._key_manager.can_save:
            return "the storage key"
        return self._store.find_missing_dependency()

    def _get_status(self) -> EnclaveStatus:
        dependency = self._find_missing_dependency()
        is_stopping = self._enclave.stop.is_set()
        names = self._chain.current.member_names
        return EnclaveStatus(
            state="stopping" if is_stopping else "recovering" if dependency else "ready",
            waiting_for=dependency,
            request_key=self._authenticator.sign_request_key(),
            metrics=self._metrics.get_values(),
            silo_metrics={
                "silo_connected": {n: int(n in self._fan_out.connected_members) for n in names},
                "silo_sessions_total": {n: self._fan_out.session_counts[n] for n in names},
                "silo_missed_total": {n: self._metrics.missed_counts[n] for n in names},
            },
        )

    def _handle_ping(self, request: HostRequest) -> None:
        now_s = time.monotonic()
        is_stalled = any(stage.is_stalled(now_s) for stage in self._stages)
        is_progressing = not (
            is_stalled or self._enclave.stop.is_set() or self._find_missing_dependency()
        )
        disconnected_count = len(self._chain.current.members) - len(self._fan_out.connected_members)
        sessions = map(self._fan_out.active_sessions.__getitem__, self._fan_out.connected_members)
        # A link that drops every packet stays open for 10 s, and other aggregators' links may work.
        silent_count = sum(
            each.stall_detector.is_stalled(now_s - SILENT_LINK_S) for each in sessions
        )
        queues = (self._intake, self._scheduler.queue)
        oldest_arrival_s = min(now_s, *(queue.get_oldest_arrival_s() for queue in queues))
        health = Health(
            is_progressing=is_progressing,
            traffic_share=self._traffic.share,
            disconnected_silo_count=disconnected_count + silent_count,
            queue_wait_s=math.ceil(10 * (now_s - oldest_arrival_s)) / 10,
            concentrates_load=self._enclave.config.concentrates_load and not self._surge.is_surging,
        )
        request.send_response(encode_message(health))

    def _receive_request(self, host_request: HostRequest) -> None:
        now_s = time.monotonic()
        self._surge.request_count += 1
        self._refuse_if(self._intake.is_full(now_s) or self._scheduler.queue.is_full(now_s))
        self._intake.submit_request(host_request, now_s)

    def _refuse_if(self, is_overloaded: bool) -> None:
        """Refuse a request before its decryption, which is most of the cost of refusing."""
        if is_overloaded:
            self._metrics.count_refusal(OVERLOADED.code)
            raise RefusalError(OVERLOADED.code, OVERLOADED.message)

    def _handle_request(self, host_request: HostRequest, received_at_s: float) -> None:
        self._refuse_if(
            time.monotonic() - received_at_s > MAX_WAIT_S
            or self._scheduler.queue.is_full(received_at_s)
            or self._unsaved_count >= MAX_UNSAVED_QUERIES
            or len(self._tasks) >= MAX_STORE_OPERATIONS
        )
        session, request = self._authenticator.decrypt_request(host_request.payload)
        responder = AuthorizedResponder(
            host_request,
            request.response_key,
            lambda: self._authenticator.authorize(session, request, time.time()),
        )
        try:
            if self._enclave.stop.is_set() or request.policy_version > self._chain.version:
                raise RefusalError("unavailable", "The aggregator is stopping or out of date")
            now_s = time.time()
            self._chain.get_unexpired(now_s)
            credential = self._authenticator.authenticate(session, request, now_s)
            self._dispatch_request(responder, credential, request, received_at_s)
        except Exception as error:
            self._send_error(responder, error)

    def _dispatch_request(
        self, responder: Responder, credential: Credential, request: Request, received_at_s: float
    ) -> None:
        operation, investigator = request.operation, request.investigator
        if isinstance(operation, Ask):
            member = credential.member
            return self._admit_question(responder, member, request, operation, received_at_s)
        if isinstance(operation, ListAnswers):
            job = self._list_answers(responder, credential, operation)
        else:
            job = self._fetch_answer(responder, credential, investigator, operation)
        return self._start_task(self._report_failure(responder, job))

    async def _report_failure(self, responder: Responder, job: Awaitable[None]) -> None:
        try:
            await job
        except Exception as error:
            self._send_error(responder, error)

    def _admit_question(
        self, responder: Responder, member: str, request: Request, ask: Ask, received_at_s: float
    ) -> None:
        policy = self._chain.current
        if unknown := [name for name in ask.exclude_silos if name not in policy.members_by_name]:
            raise RefusalError("unknown_silo", f"exclude_silos={unknown} are not on the roster")
        validate_query(ask.query)
        connected = self._fan_out.connected_members
        if len(connected) - len(ask.exclude_silos & connected) < policy.quorum:
            absent = [
                n for n in policy.member_names if n in ask.exclude_silos or n not in connected
            ]
            self._send_refusal(responder, create_quorum_refusal(policy, absent, is_retryable=True))
        elif dependency := self._find_missing_dependency():
            raise RefusalError("unavailable", f"The service is waiting for {dependency}")
        else:
            query = AdmittedQuery(
                responder=responder,
                member=member,
                investigator=request.investigator,
                ask=ask,
                plan=create_plan(ask.query, ask.page),
                received_at_s=received_at_s,
                deadline_s=received_at_s + min(request.timeout_s, policy.max_deadline_ms / 1000),
            )
            self._scheduler.submit_query(query)

    async def _prepare_read(self, member: str) -> None:
        if not self._key_manager.keys:
            raise RefusalError("unavailable", "The service is waiting for the storage key")
        confirmed_time_s = await self._freshness.wait_for_confirmation(member)
        self._authenticator.record_confirmed_time(confirmed_time_s)

    async def _list_answers(
        self, responder: Responder, credential: Credential, request: ListAnswers
    ) -> None:
        if credential.role != "auditor":
            raise RefusalError("forbidden", "Only an auditor can list a member's answers")
        await self._prepare_read(member := credential.member)
        result = await list_answers(self._store, self._key_manager.keys, member, request.extent)
        responder.send_result(result, LIST_CAPACITY)

    async def _fetch_answer(
        self, responder: Responder, credential: Credential, investigator: str, fetch: Fetch
    ) -> None:
        answer_id = fetch.answer_id
        await self._prepare_read(credential.member)
        padded = await fetch_record(self._store, self._key_manager.keys, answer_id)
        encoded = remove_padding(padded)
        record = decode_message(encoded, AuditRecord)
        # `authorize` checks the revocation of `investigator`, who is the actual reader.
        owners = (investigator, fetch.owner if credential.investigator is None else None)
        is_reader = credential.role == "auditor" or record.investigator in owners
        if record.member != credential.member or not is_reader:
            message = "Only the asker and an auditor of the asker's member can fetch an answer"
            raise RefusalError("forbidden", message)
        self._send_answer(responder, answer_id, encoded, len(padded) - LENGTH_BYTES)

    def _handle_quorum(self) -> None:
        self._scheduler.handle_progress()

    def _handle_batch(self, batch: Batch, rule: DeadlineRule) -> None:
        self._scheduler.handle_progress()
        self._start_task(self._complete_batch(batch, rule))

    async def _complete_batch(self, batch: Batch, rule: DeadlineRule) -> None:
        self._save_stage.start_batch(batch, time.monotonic())
        self._unsaved_count += len(batch.queries)
        completer = BatchCompleter(batch, rule, self._enclave.measurement)
        has_succeeded = await completer.complete_queries(self._store, self._key_manager.keys)
        self._unsaved_count -= len(batch.queries)
        now_s = time.monotonic()
        self._save_stage.finish_batch(batch, now_s, has_succeeded)
        self._metrics.count_batch(batch.policy.member_names, completer.outcomes)
        for index, query in enumerate(batch.queries):
            completion, capacity = completer.completions[index], completer.capacities[index]
            if isinstance(completion, Refusal):
                self._send_refusal(query.responder, completion, capacity)
            else:
                self._authenticator.record_confirmed_time(batch.timestamp_s)
                self._metrics.count_answer(now_s - query.received_at_s)
                self._send_answer(query.responder, *completion, capacity)

    def _send_answer(
        self, responder: Responder, answer_id: str, record: bytes, capacity: int
    ) -> None:
        statement = encode_receipt_statement(answer_id, record)
        signature = self._enclave.keys.sign_bytes("receipt", statement).signature
        responder.send_result(
            SavedAnswer(answer_id, record, signature, self._chain.version), capacity
        )

    def _send_refusal(self, responder: Responder, refusal: Refusal, capacity: int = 0) -> None:
        self._metrics.count_refusal(refusal.code)
        responder.send_result(refusal, capacity)

    def _send_error(self, responder: Responder, error: Exception) -> None:
        if isinstance(error, FedanswerError):
            is_retryable = error.code in ("unavailable", "overloaded", "request_expired")
            self._send_refusal(responder, Refusal(error.code, error.message, [], is_retryable))
        else:
            log_error("request_failed", error)
            self._send_refusal(responder, INTERNAL_ERROR)

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

"""The aggregator's request handling, readiness and shutdown."""

import asyncio
import math
import time
from operator import attrgetter

from fedanswer.common.errors import RefusalError
from fedanswer.common.network.links import MAX_UNSTRETCHED_MEMBERS
from fedanswer.common.protocol.answer import EARLY_RULES
from fedanswer.common.protocol.credentials import Credential, RevocationSet
from fedanswer.common.protocol.encoding import (
    decode_message,
    encode_message,
)
from fedanswer.common.protocol.host import EnclaveStatus, Health, HostKind
from fedanswer.common.protocol.query import validate_query
from fedanswer.common.protocol.requests import (
    NOT_HELD,
    OVERLOADED,
    SESSION_HEADER_BYTES,
    AnswerList,
    AnswerRecord,
    Ask,
    AuditRecord,
    Fetch,
    ListAnswers,
    Refusal,
    Request,
    SavedAnswer,
    WaitForMissed,
)
from fedanswer.common.replication.client import StoreClient
from fedanswer.common.tasks import call_after_reading, start_supervised_task, start_task
from fedanswer.enclave.aggregator.admission import STALL_TIMEOUT_S, AdmissionQueue
from fedanswer.enclave.aggregator.archive import LIST_CAPACITY, fetch_record, list_answers
from fedanswer.enclave.aggregator.authentication import Authenticator, AuthorizedResponder
from fedanswer.enclave.aggregator.completion import Completer, sign_answer
from fedanswer.enclave.aggregator.freshness import FreshnessChecker
from fedanswer.enclave.aggregator.inbound import InboundLinks, connect_own_leaf
from fedanswer.enclave.aggregator.jobs import assign_jobs
from fedanswer.enclave.aggregator.key_manager import KeyManager
from fedanswer.enclave.aggregator.late_replies import LateReplies
from fedanswer.enclave.aggregator.leaf import Leaf
from fedanswer.enclave.aggregator.lost_answers import LossDetector
from fedanswer.enclave.aggregator.metrics import Metrics
from fedanswer.enclave.aggregator.query import AdmittedQuery, Responder, compute_cost
from fedanswer.enclave.aggregator.records import (
    Completion,
    compute_record_capacity,
    list_late_silos,
)
from fedanswer.enclave.aggregator.refusals import (
    convert_error,
    create_quorum_refusal,
    find_declining_silos,
    mark_searched,
)
from fedanswer.enclave.aggregator.root import Root
from fedanswer.enclave.aggregator.roster import MAX_SMALL_ROSTER
from fedanswer.enclave.aggregator.routes import REVIEW_INTERVAL_S
from fedanswer.enclave.aggregator.scheduler import BatchScheduler
from fedanswer.enclave.aggregator.sessions import SiloSessions
from fedanswer.enclave.runtime import Enclave, HostRequest, HostRequestPacer

TICK_INTERVAL_S = 0.1
SILENT_LINK_S = 2.5
JOIN_WINDOW_S = 1.0
CONFIRMATION_WAIT_S = 0.5
DRAIN_TIMEOUT_S = 5.0
MAX_REQUESTS = 8192  # Of ordinary ones, and again of those that wait for every silo.

# With the capacity that its response is padded to.
PaddedResult = tuple[SavedAnswer | AnswerList | Refusal, int]


def _check_reader(
    credential: Credential, investigator: str, fetch: Fetch, asker: AuditRecord | AdmittedQuery
) -> None:
    """`authorize` checks the revocation of `investigator`, who is the actual reader."""
    owners = (investigator, fetch.owner if credential.investigator is None else None)
    is_reader = credential.role == "auditor" or asker.investigator in owners
    if asker.member != credential.member or not is_reader:
        message = "Only the asker and an auditor of the asker's member can fetch an answer"
        raise RefusalError("forbidden", message)


class Aggregator:
    """Serves clients' encrypted requests."""

    def __init__(self, enclave: Enclave) -> None:
        self._enclave = enclave
        self._chain = enclave.chain
        self._metrics = Metrics()
        revocations = RevocationSet()
        self._freshness = FreshnessChecker(self._chain)
        self._key_manager = KeyManager(enclave, self._freshness)
        self._store = StoreClient(self._chain.current.store_slot_count, enclave.keys.signing_key)
        self._jobs = assign_jobs(enclave.config, len(self._chain.current.members))
        queue = AdmissionQueue[AdmittedQuery](self._jobs.root_count)
        self._sessions = SiloSessions(self._chain, self._key_manager, revocations, self._freshness)
        own, witnesses = enclave.describe_self(), self._sessions.witnesses
        self._leaf = Leaf(self._chain, self._sessions, own)
        self._root = Root(self._chain, self._sessions, own, self._metrics, queue.record_duration)
        connect_own_leaf(own, self._root, self._leaf)
        self._loss_detector = LossDetector(self._store, self._key_manager, witnesses)
        self._completer = Completer(
            enclave, self._store, self._key_manager, self._metrics, witnesses
        )
        self._scheduler = BatchScheduler(
            self._chain, self._root, queue, self._completer.get_delay_s
        )
        self._late_replies = LateReplies(self._completer)
        self._authenticator = Authenticator(self._chain, enclave.keys, revocations)
        self._new_sessions = HostRequestPacer(self._start_request)
        # The ordinary requests, and those that wait for every silo.
        self._requests: list[set[asyncio.Task[None]]] = [set(), set()]
        self._is_stalled, self._stall_refusal = False, OVERLOADED
        self._joined_at_s = math.inf
        self._silent_count = self._lagging_count = 0  # Of connected silos, at the last tick.
        self._update_jobs()
        self._chain.listeners.append(self._update_jobs)

    async def serve(self) -> None:
        enclave = self._enclave
        for address in enclave.config.store_addresses:
            enclave.network.dial(address, "store", self._store)
        for address in enclave.config.aggregator_addresses:
            enclave.network.dial(address, "aggregator", self._root)
        await enclave.listen(
            InboundLinks(self._sessions, self._leaf, self._root, self._key_manager),
            self._get_status,
            {
                HostKind.PING: self._handle_ping,
                HostKind.ENCRYPTED_REQUEST: self._handle_request,
                HostKind.CREATE_STORAGE_KEY: self._key_manager.handle_create_request,
            },
            self._get_silo_metrics,
        )
        witnesses = self._sessions.witnesses
        loops = witnesses.broadcast_forever, self._loss_detector.review_forever, self._tick_forever
        tasks = list(map(start_supervised_task, loops))
        while not enclave.stop.is_set():
            slept_at_s = time.monotonic()
            await asyncio.sleep(TICK_INTERVAL_S)
            self._authenticator.rotate_request_key_if_due(time.monotonic())
            self._find_missing_dependency()
            lag_s = (now_s := time.monotonic()) - slept_at_s - TICK_INTERVAL_S
            self._scheduler.queue.record_loop_lag(lag_s)
            self._update_stall(now_s, may_have_unread_reports=lag_s >= TICK_INTERVAL_S)
        self._leaf.set_withdrawn(True)
        deadline_s = time.monotonic() + DRAIN_TIMEOUT_S
        while time.monotonic() < deadline_s and (
            any(self._requests) or self._root.batches or self._leaf.is_awaited
        ):
            await asyncio.sleep(TICK_INTERVAL_S)
        for task in tasks:
            task.cancel()
        witnesses.broadcast_saves()
        self._store.close()

    def _update_jobs(self) -> None:
        member_count, queue = len(self._chain.current.members), self._scheduler.queue
        self._jobs = assign_jobs(self._enclave.config, member_count)
        self._leaf.set_withdrawn(not self._jobs.is_leaf or self._enclave.stop.is_set())
        queue.root_count = self._jobs.root_count
        queue.set_member_count(member_count)

    async def _tick_forever(self) -> None:
        while True:
            call_after_reading(REVIEW_INTERVAL_S, (is_due := asyncio.Event()).set)
            await is_due.wait()
            self._leaf.handle_tick()
            self._root.handle_tick()

    def _find_missing_dependency(self) -> str:
        """Return what the aggregator waits for before it takes questions, or an empty string."""
        policy, now_s = self._chain.current, time.monotonic()
        connected_count = len(self._sessions.connected)
        if connected_count < policy.quorum:
            self._joined_at_s = math.inf
            recovering_count = len(self._sessions.active) - connected_count
            causes = f", {recovering_count} recovering" if recovering_count else ""
            return f"a quorum of silos: {connected_count} of {policy.quorum}{causes}"
        # Answering as soon as a quorum has joined would miss the silos that are about to.
        window_s = 0 if connected_count == len(policy.members) else JOIN_WINDOW_S
        self._joined_at_s = min(self._joined_at_s, now_s + window_s)
        # A large roster's silos dial less often, and its handshakes are paced.
        extension_s = JOIN_WINDOW_S * (len(policy.members) / MAX_UNSTRETCHED_MEMBERS - 1)
        if now_s < self._joined_at_s + max(extension_s, 0) * self._leaf.is_joining:
            return "the remaining silos"
        if not self._key_manager.can_save:
            return "the storage key"
        return self._store.find_missing_dependency()

    def _check_dependencies(self) -> None:
        if dependency := self._find_missing_dependency():
            raise RefusalError("unavailable", f"The service is waiting for {dependency}")

    def _get_status(self) -> EnclaveStatus:
        dependency = self._find_missing_dependency()
        is_stopping = self._enclave.stop.is_set()
        return EnclaveStatus(
            state="stopping" if is_stopping else "recovering" if dependency else "ready",
            waiting_for=dependency,
            request_key=self._authenticator.sign_request_key(),
            metrics={
                "is_root": int(self._jobs.is_root),
                "is_leaf": int(self._jobs.is_leaf),
                "batches_total": self._root.batch_count,
                "resent_batches_total": self._root.resend_count,
                "failed_leaves_total": self._root.failed_leaf_count,
                "failed_links_total": self._root.failed_link_count,
                "avoided_leaves": len(self._root.router.avoided),
                "silo_batches_total": self._leaf.frame_count,
                "reports_total": self._leaf.report_count,
                "late_sections_total": self._leaf.late_section_count,
                "challenge_broadcasts_total": self._freshness.broadcast_count,
                "batch_bytes_total": self._leaf.byte_count,
                **self._metrics.get_values(),
            },
            stage_counts=self._metrics.stage_counts,
        )

    def _get_silo_metrics(self) -> dict[str, dict[str, float]]:
        names = self._chain.current.member_names
        lagging = self._root.silos.get_lagging().astype(int).tolist()
        return {
            "silo_connected": {n: int(n in self._sessions.connected) for n in names},
            "silo_lagging": dict(zip(names, lagging, strict=True)),
            "silo_sessions_total": {n: self._sessions.open_counts[n] for n in names},
            "silo_missed_total": {n: self._metrics.missed_counts.get(n, 0) for n in names},
        }

    def _update_stall(self, now_s: float, may_have_unread_reports: bool = False) -> None:
        """Unread reports look like silence, so with those a stall can end, but not start."""
        silos, queue = self._root.silos, self._scheduler.queue
        since_s = now_s - max(STALL_TIMEOUT_S, 4 * queue.fan_out_s)
        may_stall = self._is_stalled or not may_have_unread_reports
        self._is_stalled = may_stall and self._root.is_stalled(since_s)
        if not may_have_unread_reports:
            is_reachable = silos.get_reachable(now_s - SILENT_LINK_S)
            self._silent_count = len(self._sessions.connected) - int(is_reachable.sum())
            self._lagging_count = int((is_reachable & silos.get_lagging()).sum())
        may_be_silent = queue.is_stalled or not may_have_unread_reports
        if absent := self._list_stalling_silos(since_s) if may_be_silent else []:
            policy = self._chain.current
            self._stall_refusal = create_quorum_refusal(policy, absent, is_retryable=True)
        queue.set_stalled(bool(absent), now_s)

    def _list_stalling_silos(self, since_s: float) -> list[str]:
        """Return the absent silos, if silence since `since_s` keeps batches from their quorum."""
        silos, policy = self._root.silos, self._chain.current
        is_reachable = silos.get_reachable(since_s)
        if self._is_stalled and not silos.has_heard_quorum(since_s):
            if is_reachable.sum() >= policy.quorum:  # A new link owes no acknowledgment yet.
                is_reachable = silos.get_heard(since_s)
            return silos.list_names(~is_reachable)
        oldest = next((each for each in self._root.batches.values() if each.outstanding_cost), None)
        if not oldest or oldest.sent_at_s > since_s or oldest.policy is not policy:
            return []
        # A silo that its member has paused is heard, but is no part of a quorum.
        is_declining = find_declining_silos(oldest.collector)
        is_able = is_reachable & ~is_declining
        is_short = is_declining.any() and is_able.sum() < policy.quorum
        return silos.list_names(~is_able) if is_short else []

    def _handle_ping(self, request: HostRequest) -> None:
        if request.payload:
            self._freshness.probe_links()
        now_s = time.monotonic()
        reachable_count = max(len(self._sessions.connected) - self._silent_count, 0)
        health = Health(
            is_accepting=not (self._enclave.stop.is_set() or self._find_missing_dependency()),
            can_finish=not self._store.find_missing_dependency(),
            is_stalled=self._is_stalled,
            has_heard_quorum=self._root.silos.has_heard_quorum(now_s - STALL_TIMEOUT_S / 2),
            unreachable_share=1 - reachable_count / len(self._chain.current.members),
            lagging_share=self._lagging_count / len(self._chain.current.members),
            queue_wait_s=self._scheduler.queue.get_wait_s(now_s),
            is_saturated=self._scheduler.queue.is_saturated(now_s),
            is_root=self._jobs.is_root,
            is_joining=self._leaf.is_joining,
        )
        request.send_response(encode_message(health))

    def _handle_request(self, host_request: HostRequest) -> None:
        if self._authenticator.has_verified_session(host_request.payload):
            self._start_request(host_request)
        else:
            self._new_sessions.add_host_request(host_request)

    def _start_request(self, host_request: HostRequest) -> bool:
        """Return whether a member has issued the request's credential."""
        session, request = self._authenticator.decrypt_request(host_request.payload)
        responder = AuthorizedResponder(
            host_request,
            request.response_key,
            lambda: self._authenticator.authorize(session, request, time.time()),
        )
        try:
            is_new = not isinstance(request.operation, WaitForMissed)
            if (
                is_new and self._enclave.stop.is_set()
            ) or request.policy_version > self._chain.version:
                raise RefusalError("unavailable", "The aggregator is stopping or out of date")
            now_s = time.time()
            self._chain.get_unexpired(now_s)
            credential = self._authenticator.authenticate(session, request, now_s)
            waits_for_all = isinstance(request.operation, Ask) and request.operation.wait_for_all
            tasks = self._requests[waits_for_all or not is_new]
            if len(tasks) >= MAX_REQUESTS:
                raise RefusalError(OVERLOADED.code, OVERLOADED.message)
        except Exception as error:
            self._send_result(responder, (convert_error(error), 0))
        else:
            task = start_task(self._serve_request(responder, credential, request))
            tasks.add(task)
            task.add_done_callback(tasks.remove)
        return session.credential is not None

    async def _serve_request(
        self, responder: Responder, credential: Credential, request: Request
    ) -> None:
        try:
            match operation := request.operation:
                case Ask():
                    result = await self._answer_question(responder, credential, request, operation)
                case WaitForMissed():
                    result = await self._answer_again(credential, request.investigator, operation)
                case Fetch():
                    result = await self._fetch_answer(credential, request.investigator, operation)
                case ListAnswers():
                    result = await self._list_answers(credential, operation)
        except Exception as error:
            result = convert_error(error), 0
        self._send_result(responder, result)

    def _send_result(self, responder: Responder, result: PaddedResult) -> None:
        if isinstance(result[0], Refusal) and result[0] is not NOT_HELD:
            self._metrics.count_refusal(result[0].code)
        responder.send_result(*result)

    async def _answer_question(
        self, responder: Responder, credential: Credential, request: Request, ask: Ask
    ) -> PaddedResult:
        policy, now_s = self._chain.current, time.monotonic()
        for option in ("exclude_silos", "excerpt_silos"):
            if unknown := [n for n in getattr(ask, option) if n not in policy.members_by_name]:
                raise RefusalError("unknown_silo", f"{option}={unknown} are not on the roster")
        validate_query(ask.query)
        # A record's public size is that of the request, and the record repeats every default.
        if (
            len(encode_message(request))
            > len(responder.host_request.payload) - SESSION_HEADER_BYTES
        ):
            raise RefusalError("invalid_request", "The request is shorter than its full encoding")
        await self._root.silos.wait_for_reconnections(
            ask.exclude_silos, now_s + request.timeout_s / 2
        )
        connected = self._sessions.connected.keys()
        if len(connected) - len(connected & ask.exclude_silos) < policy.quorum:
            absent = [
                n for n in policy.member_names if n in ask.exclude_silos or n not in connected
            ]
            is_retryable = len(policy.members) - len(ask.exclude_silos) >= policy.quorum
            # Silos recover from the stores, so an outage of those is the cause to name.
            if is_retryable and (dependency := self._store.find_missing_dependency()):
                raise RefusalError("unavailable", f"The service is waiting for {dependency}")
            return create_quorum_refusal(policy, absent, is_retryable), 0
        self._check_dependencies()
        previous = await self._fetch_previous_answer(credential.member, request.investigator, ask)
        query = AdmittedQuery(
            member=credential.member,
            investigator=request.investigator,
            cost=compute_cost(ask, len(responder.host_request.payload)),
            received_at_s=now_s,
            deadline_s=now_s + min(request.timeout_s, policy.max_deadline_ms / 1000),
            is_light=request.is_light,
            transit_s=responder.host_request.transit_s,
            responder=responder,
            ask=ask,
            append_count=self._completer.fences.append_count,
            timeout_at_s=now_s + request.timeout_s,
        )
        batch = await self._scheduler.send_query(query)
        if batch is None:
            self._check_dependencies()
            has_met_stall = self._scheduler.queue.has_met_stall(query)
            return self._stall_refusal if has_met_stall else OVERLOADED, 0
        self._completer.prefetch_fences(batch)
        measurement = self._enclave.measurement
        late_silos = list_late_silos(previous, batch, measurement) if previous else None
        rule = await batch.wait_for_query(query, request.timeout_s, late_silos)
        self._scheduler.send_due_batches()
        first = Completion(batch, query, rule, previous)
        result = await self._completer.complete_query(first)
        if isinstance(result, SavedAnswer):
            self._authenticator.record_confirmed_time(batch.timestamp_s)
            self._metrics.count_answer(time.monotonic() - now_s)
            if first.rule in EARLY_RULES:
                self._late_replies.add_answer(first, result)
        elif isinstance(result, Refusal):
            result = mark_searched(result)
        return result, compute_record_capacity(batch.policy, query) + len(first.supplement)

    async def _fetch_previous_answer(self, member: str, name: str, ask: Ask) -> SavedAnswer | None:
        if (answer_id := ask.previous_answer_id) is None:
            return None
        self._metrics.repeat_count += 1
        encoded, _ = await fetch_record(self._store, self._key_manager.keys, answer_id)
        record = decode_message(encoded, AnswerRecord)
        # A supplement keeps the first record's audit fields.
        get_call = attrgetter("query", "page", "purpose", "case_reference")
        if (record.member, record.investigator, get_call(record)) != (member, name, get_call(ask)):
            raise RefusalError("forbidden", "previous_answer_id is the answer to another call")
        return sign_answer(self._enclave, answer_id, encoded)

    async def _answer_again(
        self, credential: Credential, investigator: str, request: WaitForMissed
    ) -> PaddedResult:
        answer = self._late_replies.answers.get(request.answer_id)
        if answer is None:
            return NOT_HELD, 0
        _check_reader(credential, investigator, request, answer.first.query)
        last_batch_id, batch = self._root.batch_count, answer.first.batch
        due_at_s = batch.get_reply_deadline_s(answer.first.query) - CONFIRMATION_WAIT_S
        await batch.wait_for_replies(min(time.monotonic() + CONFIRMATION_WAIT_S, due_at_s), True)
        await self._prepare_read(credential.member, last_batch_id)
        second = await self._late_replies.wait_for_second(answer)
        return answer.pad_result(second, request.has_record)

    async def _prepare_read(self, member: str, last_batch_id: int | None = None) -> None:
        """A batch after `last_batch_id` is a challenge to all silos that costs no further frame.

        On a large roster, a busy root uses those for every read.
        """

        def get_batch_time_s() -> float:
            return root.confirmed_time_s * (root.confirmed_batch_id > (last_batch_id or 0))

        def has_later_batch() -> bool:
            return is_large and last_batch_id is not None and root.batch_count > last_batch_id

        root, is_large = self._root, len(self._root.silos.absences) > MAX_SMALL_ROSTER
        if last_batch_id is None and root.batches and is_large:
            last_batch_id = root.batch_count
        if not self._key_manager.keys:
            raise RefusalError("unavailable", "The service is waiting for the storage key")
        confirmed_time_s = await self._freshness.wait_for_confirmation(
            member, None if last_batch_id is None else get_batch_time_s, has_later_batch
        )
        self._authenticator.record_confirmed_time(confirmed_time_s)

    async def _list_answers(self, credential: Credential, request: ListAnswers) -> PaddedResult:
        if credential.role != "auditor":
            raise RefusalError("forbidden", "Only an auditor can list a member's answers")
        await self._prepare_read(member := credential.member)
        if request.extent is None:
            return await self._loss_detector.list_extents(member), LIST_CAPACITY
        return await list_answers(self._store, self._key_manager.keys, member, request.extent)

    async def _fetch_answer(
        self, credential: Credential, investigator: str, fetch: Fetch
    ) -> PaddedResult:
        answer_id = fetch.answer_id
        await self._prepare_read(credential.member)
        encoded, capacity = await fetch_record(self._store, self._key_manager.keys, answer_id)
        _check_reader(credential, investigator, fetch, decode_message(encoded, AuditRecord))
        return sign_answer(self._enclave, answer_id, encoded), capacity

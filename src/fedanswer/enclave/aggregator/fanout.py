"""The aggregator's sessions with silos, and the batches that wait for their replies."""

import asyncio
import itertools
import math
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from fedanswer.common.errors import ProtocolError
from fedanswer.common.network.links import Link
from fedanswer.common.network.session import VerifiedMember
from fedanswer.common.protocol.answer import DeadlineRule, Outcome
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.protocol.credentials import RevocationSet
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.protocol.fanout import (
    REPLY_HEADER,
    Confirmation,
    FanoutKind,
    SiloHello,
)
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.signatures import Signed
from fedanswer.common.replication.client import StoreClient
from fedanswer.enclave.aggregator.admission import Lane
from fedanswer.enclave.aggregator.askers import AskerHistory, encode_askers
from fedanswer.enclave.aggregator.batch import Batch
from fedanswer.enclave.aggregator.deadline import StallDetector
from fedanswer.enclave.aggregator.freshness import FreshnessChecker
from fedanswer.enclave.aggregator.health import Stage
from fedanswer.enclave.aggregator.key_manager import KeyManager
from fedanswer.enclave.aggregator.query import AdmittedQuery

MAX_SESSIONS_PER_MEMBER = 4
MAX_QUEUED_PLAN_BYTES = 2**20


@dataclass(slots=True, eq=False)
class SiloSession:
    link: Link
    member: str
    boot: Boot | None = None
    absence: Outcome | None = Outcome.RECOVERING  # Why the silo cannot be asked.
    stall_detector: StallDetector = field(default_factory=StallDetector)


class FanOut:
    """Sends batches to every silo. It is the LinkHandler of the aggregator's inbound links."""

    def __init__(
        self,
        chain: PolicyChain,
        key_manager: KeyManager,
        revocations: RevocationSet,
        freshness: FreshnessChecker,
        store: StoreClient,
        handle_quorum: Callable[[], None],
        handle_batch: Callable[[Batch, DeadlineRule], None],
    ) -> None:
        self._revocations = revocations
        self._freshness = freshness
        self._store = store
        self.last_reply_at_s = 0.0
        self.quorum_stage = Stage()
        self.batches: dict[int, Batch] = {}
        self.active_sessions: dict[str, SiloSession] = {}
        self.connected_members: set[str] = set()
        self.session_counts: Counter[str] = Counter()
        self._chain = chain
        self._key_manager = key_manager
        self._handle_quorum = handle_quorum
        self._handle_batch = handle_batch
        self._sessions: dict[Link, SiloSession] = {}
        self._sessions_by_member: dict[str, list[SiloSession]] = {}
        self._askers = AskerHistory()
        self._batch_ids = itertools.count(1)
        chain.listeners.append(self._request_shares)

    def send_batch(self, lane: Lane, queries: list[AdmittedQuery]) -> None:
        now_s = time.monotonic()
        batch = Batch(next(self._batch_ids), lane, queries, self._chain.current)
        payload = batch.encode_plans(now_s)
        collector = batch.collector
        for silo, member in enumerate(batch.policy.members):
            session = self.active_sessions.get(member.name)
            if member.name in lane.exclude_silos:
                collector.record_absence(silo, Outcome.EXCLUDED)
            elif not member.is_active(batch.timestamp_s):
                collector.record_absence(silo, Outcome.SUSPENDED)
            elif session is None:
                collector.record_absence(silo, Outcome.DISCONNECTED)
            elif session.absence or session.boot is None:
                collector.record_absence(silo, session.absence or Outcome.RECOVERING)
            elif session.link.queued_bytes > MAX_QUEUED_PLAN_BYTES:
                collector.record_absence(silo, Outcome.OVERLOADED)
            else:
                collector.expect_reply(silo, session.stall_detector.is_stalled(now_s))
                session.stall_detector.unanswered.append(batch.deadline)
                batch.silo_indexes[session.link] = silo
                batch.boots[silo] = session.boot
                session.link.send(FanoutKind.BATCH, payload)
        batch.fence_read = self._store.start_fence_read()
        self._askers.add_askers(batch.timestamp_s, batch.askers, lane.exclude_silos)
        self.batches[batch.deadline.batch_id] = batch
        self.quorum_stage.start_batch(batch, now_s)
        self._await_deadline(batch)

    def handle_open(self, link: Link) -> None:
        if not isinstance(link.peer, VerifiedMember):
            if link.peer.role != "aggregator":
                raise ProtocolError(
                    "wrong_role", f"role={link.peer.role} cannot dial an aggregator"
                )
            return
        session = self._sessions[link] = SiloSession(link, link.peer.name)
        sessions = self._sessions_by_member.setdefault(session.member, [])
        sessions.insert(0, session)
        for oldest in sessions[MAX_SESSIONS_PER_MEMBER:]:
            oldest.link.close()
        self.session_counts[session.member] += 1
        if self._key_manager.is_key_missing:
            link.send(FanoutKind.SHARE_REQUEST)

    def handle_message(self, link: Link, kind: int, payload: bytes) -> None:
        session = self._sessions.get(link)
        if session is None:
            self._key_manager.handle_message(link, kind, payload)
        elif kind == FanoutKind.REPLY and len(payload) >= REPLY_HEADER.size:
            self._handle_reply(session, payload)
        elif kind == FanoutKind.SILO_HELLO:
            self._handle_hello(session, decode_message(payload, SiloHello))
        elif kind == FanoutKind.SHARE:
            self._key_manager.handle_share(session.member, payload)
        elif kind == FanoutKind.CONFIRMATION:
            confirmation = decode_message(payload, Confirmation)
            self._freshness.add_confirmation(session.member, link, confirmation)
        elif kind == FanoutKind.REVOCATIONS:
            self._add_revocations(decode_message(payload, list[Signed]))
        else:
            raise ProtocolError("unexpected_frame", f"kind={kind} is not a valid silo message")

    def handle_close(self, link: Link) -> None:
        session = self._sessions.pop(link, None)
        if session is None:
            return
        self._sessions_by_member[session.member].remove(session)
        self._select_session(session.member)
        for batch in list(self.batches.values()):
            silo = batch.silo_indexes.get(session.link, -1)
            if silo in batch.collector.pending_silos:
                batch.collector.record_absence(silo, Outcome.DISCONNECTED)
                self._close_if_complete(batch)

    def _handle_hello(self, session: SiloSession, hello: SiloHello) -> None:
        if hello.boot and not session.boot:
            self._send_askers(session)
        session.boot = hello.boot
        session.absence = None if hello.boot else Outcome.RECOVERING
        self._select_session(session.member)
        if missing := self._revocations.signed_revocations.difference(hello.revocations):
            session.link.send(FanoutKind.REVOCATIONS, encode_message(missing))
        self._add_revocations(hello.revocations)

    def _send_askers(self, session: SiloSession) -> None:
        member = self._chain.current.members_by_name[session.member]
        if member.is_active(time.time()) and (known := self._askers.get_askers(member.name)).askers:
            session.link.send(FanoutKind.ASKERS, encode_askers(known))

    def _select_session(self, member: str) -> None:
        """Use the latest boot, so that a standby replaces a predecessor that is only paused."""
        self.active_sessions.pop(member, None)
        self.connected_members.discard(member)
        if sessions := self._sessions_by_member[member]:
            active = max(sessions, key=lambda session: session.boot or ())
            self.active_sessions[member] = active
            if active.absence is None:
                self.connected_members.add(member)
        self._freshness.set_link(member, active.link if sessions and active.boot else None)

    def _add_revocations(self, revocations: list[Signed]) -> None:
        if added := self._revocations.add(revocations, self._chain.current):
            payload = encode_message(added)
            for link in self._sessions:
                link.send(FanoutKind.REVOCATIONS, payload)

    def _request_shares(self) -> None:
        if self._key_manager.is_key_missing:
            for link in self._sessions:
                link.send(FanoutKind.SHARE_REQUEST)

    def _handle_reply(self, session: SiloSession, payload: bytes) -> None:
        (batch_id,) = REPLY_HEADER.unpack_from(payload)
        session.stall_detector.record_reply(batch_id)
        batch = self.batches.get(batch_id)
        if batch is None:
            return
        silo = batch.silo_indexes.get(session.link, -1)
        collector = batch.collector
        if silo not in collector.pending_silos:
            return
        now_s = self.last_reply_at_s = time.monotonic()
        had_quorum = collector.has_quorum
        batch.record_reply(silo, memoryview(payload)[REPLY_HEADER.size :], now_s)
        if collector.has_quorum == had_quorum:
            self._close_if_complete(batch)
        else:
            self.quorum_stage.finish_batch(batch, now_s, has_succeeded=True)
            self._await_deadline(batch)
            self._handle_quorum()

    def _await_deadline(self, batch: Batch) -> None:
        if batch.timer:
            batch.timer.cancel()
        now_s = time.monotonic()
        if not self._close_if_complete(batch, now_s):
            # After a pause of this process, the extra millisecond lets it read the replies that
            # arrived in time before it declares their silos late.
            loop = asyncio.get_running_loop()
            delay_s = batch.deadline.expires_at_s - now_s
            batch.timer = loop.call_later(
                delay_s, loop.call_later, 0.001, self._handle_timeout, batch
            )

    def _handle_timeout(self, batch: Batch) -> None:
        if batch.deadline.batch_id in self.batches:
            self._await_deadline(batch)

    def _close_if_complete(self, batch: Batch, now_s: float = -math.inf) -> bool:
        """Only the timer passes `now_s`, so replies that are already received are never late."""
        rule = batch.collector.get_closing_rule(now_s)
        if rule is None:
            return False
        if batch.timer:
            batch.timer.cancel()
        del self.batches[batch.deadline.batch_id]
        self.quorum_stage.finish_batch(batch, time.monotonic(), has_succeeded=False)
        self._handle_batch(batch, rule)
        return True

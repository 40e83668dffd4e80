"""The aggregator's sessions with silos, and the batches that wait for their replies."""

import asyncio
import math
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from fedanswer.common.errors import ProtocolError
from fedanswer.common.network.links import Link
from fedanswer.common.network.session import VerifiedMember
from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.protocol.credentials import Revocation, RevocationSet
from fedanswer.common.protocol.encoding import decode_message, encode_message, remove_padding
from fedanswer.common.protocol.envelopes import ENVELOPE_KIND
from fedanswer.common.protocol.fanout import (
    REPLY_HEADER,
    Confirmation,
    FanoutKind,
    SiloHello,
)
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.signatures import Signed
from fedanswer.common.replication.client import StoreClient
from fedanswer.common.work_pacer import WorkBudget
from fedanswer.enclave.aggregator.askers import AskerReport, encode_askers
from fedanswer.enclave.aggregator.batch import Batch
from fedanswer.enclave.aggregator.deadline import SiloMonitor
from fedanswer.enclave.aggregator.envelope_router import EnvelopeRouter
from fedanswer.enclave.aggregator.freshness import FreshnessChecker
from fedanswer.enclave.aggregator.key_manager import KeyManager, PeerKind
from fedanswer.enclave.aggregator.metrics import Metrics
from fedanswer.enclave.aggregator.peers import PeerLinks
from fedanswer.enclave.aggregator.query import AdmittedQuery
from fedanswer.enclave.aggregator.witnesses import Witnesses

MAX_SESSIONS_PER_MEMBER = 4
MAX_QUEUED_PLAN_BYTES = 2**20
RECONNECTION_TIMEOUT_S = 1.0
_BATCH_RESPONSE_KINDS = frozenset(
    {FanoutKind.ACKNOWLEDGMENT, FanoutKind.DEFERRAL, FanoutKind.REPLY}
)


@dataclass(slots=True, eq=False)
class SiloSession:
    link: Link
    member: str
    boot: Boot | None = None  # None while the silo recovers.
    monitor: SiloMonitor = field(default_factory=SiloMonitor)


class FanOut:
    """Sends batches to every silo. It is the LinkHandler of the aggregator's inbound links."""

    def __init__(
        self,
        chain: PolicyChain,
        key_manager: KeyManager,
        revocations: RevocationSet,
        freshness: FreshnessChecker,
        store: StoreClient,
        metrics: Metrics,
        peers: PeerLinks,
        record_duration: Callable[[float, int], None],
    ) -> None:
        self._revocations = revocations
        self._freshness = freshness
        self.witnesses = Witnesses(key_manager)
        self._store = store
        self._metrics = metrics
        self._peers = peers
        self._record_duration = record_duration
        self.batch_count = self.byte_count = 0
        self.outstanding_cost = 0  # Of the batches that have yet to reach a quorum.
        self.batches: dict[int, Batch] = {}
        self.active_sessions: dict[str, SiloSession] = {}
        self.connected_members: set[str] = set()
        self.session_counts: Counter[str] = Counter()
        self._chain = chain
        self._envelopes = EnvelopeRouter()
        self._key_manager = key_manager
        self._sessions: dict[Link, SiloSession] = {}
        self._sessions_by_member: dict[str, list[SiloSession]] = {}
        self._last_sessions: dict[str, SiloSession] = {}  # The latest with a boot, open or not.
        # Of those not in `connected_members`. At a boot, every silo is about to reconnect.
        self._disconnected_at_s = dict.fromkeys(chain.current.member_names, time.monotonic())
        self._quorum_heard_at_s, self._has_new_frames = -math.inf, False
        self._work_budgets = defaultdict[str, WorkBudget](WorkBudget)
        chain.listeners += [self._request_shares, lambda: revocations.discard_replaced_keys(chain)]

    def send_batch(self, queries: list[AdmittedQuery]) -> Batch:
        """Send `queries`, which all exclude the same silos."""
        policy, excluded, now_s = self._chain.current, queries[0].ask.exclude_silos, time.time()
        absences, sessions, boots = {}, {}, {}
        for silo, member in enumerate(policy.members):
            session = self.active_sessions.get(member.name)
            if member.name in excluded:
                absences[silo] = Outcome.EXCLUDED
            elif not member.is_active(now_s):
                absences[silo] = Outcome.SUSPENDED
            elif session is None:
                absences[silo] = Outcome.DISCONNECTED
            elif session.boot is None:
                absences[silo] = Outcome.RECOVERING
            elif session.link.queued_bytes > MAX_QUEUED_PLAN_BYTES:
                absences[silo] = Outcome.OVERLOADED
            else:
                sessions[silo], boots[silo] = session, session.boot
        self.batch_count += 1
        monitors = {silo: session.monitor for silo, session in sessions.items()}
        batch = Batch(self.batch_count, queries, policy, monitors)
        batch.excluded_count = len(self.connected_members & excluded)
        payload = batch.encode_plans()
        self.byte_count += len(sessions) * len(payload) + batch.replies.get_size(0, len(queries))
        for silo, outcome in absences.items():
            batch.collector.record_absence(silo, outcome)
            if outcome in (Outcome.DISCONNECTED, Outcome.RECOVERING):
                batch.unreached_silos.add(silo)
        for silo, session in sessions.items():
            batch.silo_indexes[session.link] = silo
            session.monitor.record_send(batch.id, batch.sent_at_s)
            session.link.send(FanoutKind.BATCH, payload)
        batch.boots, batch.fence_read = boots, self._store.start_fence_read()
        # The host sees the batch's size and which silos did not get it, but not why.
        absent = frozenset(policy.member_names[silo] for silo in absences)
        askers = dict.fromkeys(batch.askers, frozenset[str]())
        report = AskerReport(batch.timestamp_s, askers, excluded & absent)
        self._peers.report_askers(report, len(payload) + len(encode_message(absent)))
        self.batches[batch.id] = batch
        oldest_s = min(query.received_at_s for query in queries)
        self._metrics.count_stage("queue", batch.sent_at_s - oldest_s)
        self.outstanding_cost += batch.outstanding_cost
        self._update_batch(batch)
        return batch

    async def wait_for_reconnections(self, excluded: frozenset[str], deadline_s: float) -> None:
        """Wait while a quorum without `excluded` lacks only silos whose links have just closed."""
        connected, quorum = self.connected_members, self._chain.current.quorum
        while (missing_count := quorum - len(connected) + len(excluded & connected)) > 0:
            since_s = (now_s := time.monotonic()) - RECONNECTION_TIMEOUT_S
            recent = {name for name, time_s in self._disconnected_at_s.items() if time_s > since_s}
            if len(recent - excluded) < missing_count or now_s >= deadline_s:
                return
            await asyncio.sleep(RECONNECTION_TIMEOUT_S / 20)

    def list_reachable_silos(self, since_s: float) -> list[str]:
        """Omit those that are silent since `since_s`: a link that drops packets stays open."""
        sessions = self.active_sessions
        return [n for n in self.connected_members if sessions[n].monitor.silent_since_s > since_s]

    def has_heard_quorum(self, since_s: float) -> bool:
        """Scan the sessions only if the last scan is too old to prove it, and frames followed."""
        quorum, sessions = self._chain.current.quorum, self.active_sessions.values()
        if self._quorum_heard_at_s <= since_s and self._has_new_frames and len(sessions) >= quorum:
            times_s = sorted([each.monitor.heard_at_s for each in sessions])
            self._quorum_heard_at_s, self._has_new_frames = times_s[-quorum], False
        return self._quorum_heard_at_s > since_s and len(sessions) >= quorum

    def list_heard_silos(self, since_s: float) -> list[str]:
        sessions = self.active_sessions
        return [n for n in self.connected_members if sessions[n].monitor.heard_at_s > since_s]

    def count_slow_silos(self, since_s: float, now_s: float) -> tuple[int, int]:
        """Return how many connected silos are silent since `since_s`, and how many others lag."""
        monitors = [self.active_sessions[n].monitor for n in self.list_reachable_silos(since_s)]
        lagging_count = sum(not each.is_keeping_up(now_s) for each in monitors)
        return len(self.connected_members) - len(monitors), lagging_count

    def list_short_queries(self) -> set[AdmittedQuery]:
        """Return the queries that lack a quorum only by exclusions, blocks or deferred replies."""
        queries: set[AdmittedQuery] = set()
        for batch in self.batches.values():
            if not (batch.outstanding_cost or batch.collector.has_quorum):
                queries.update(batch.queries)
            queries.update(batch.queries[index] for index in batch.short_queries)
        return queries

    def is_stalled(self, since_s: float) -> bool:
        """Whether a quorum is connected, and has owed an acknowledgment since `since_s`."""
        quorum = self._chain.current.quorum
        counts = [
            len(batch.collector.acknowledged_silos) + batch.excluded_count
            for batch in self.batches.values()
            if batch.sent_at_s < since_s and batch.outstanding_cost
        ]
        responsive_count = min([len(self.list_reachable_silos(since_s)), *counts])
        return responsive_count < quorum <= len(self.connected_members)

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
        session, self._has_new_frames = self._sessions.get(link), True
        if session is None:
            self._handle_peer_message(link, kind, payload)
        elif kind in _BATCH_RESPONSE_KINDS and len(payload) >= REPLY_HEADER.size:
            self._handle_batch_response(session, kind, payload)
        elif kind in (FanoutKind.SILO_HELLO, FanoutKind.REVOCATIONS):
            self._handle_revocation_frame(session, kind, payload)
        elif kind == FanoutKind.SHARE:
            self._key_manager.handle_share(session.member, payload)
        elif kind == FanoutKind.CONFIRMATION:
            confirmation = decode_message(payload, Confirmation)
            session.monitor.heard_at_s = time.monotonic()
            self._freshness.add_confirmation(session.member, link, confirmation)
        elif kind == ENVELOPE_KIND:
            state = self._chain.current, time.monotonic(), time.time()
            link.send(kind, self._envelopes.exchange_envelope(session.member, payload, *state))
        elif kind == FanoutKind.KNOWN_RANGES:
            self.witnesses.handle_reply(link, payload)
        elif kind in _BATCH_RESPONSE_KINDS:
            raise ProtocolError("malformed_message", f"The message of kind={kind} has no batch_id")

    def handle_close(self, link: Link) -> None:
        session = self._sessions.pop(link, None)
        if session is None:
            return
        self._sessions_by_member[session.member].remove(session)
        self._select_session(session.member)
        for batch in self._abandon_replies(session):
            self._update_batch(batch)

    def _abandon_replies(self, session: SiloSession) -> list[Batch]:
        """Return the batches that awaited `session`, which the caller must update."""
        batches = []
        for batch in self.batches.values():
            silo = batch.silo_indexes.get(session.link, -1)
            if silo in batch.collector.pending_silos:
                del batch.silo_indexes[session.link]
                batch.collector.record_absence(silo, Outcome.DISCONNECTED)
                batch.unreached_silos.add(silo)
                batches.append(batch)
        return batches

    def _resend_batches(self, session: SiloSession, boot: Boot) -> None:
        """Repeat on a new link the batches that lack both this silo's reply and a quorum.

        Each is repeated at most once, and to the same boot, which waives the second charge.
        """
        for batch in self.batches.values():
            is_short = batch.short_queries or not batch.collector.has_quorum
            for silo in batch.unreached_silos - batch.resent_silos if is_short else ():
                if batch.policy.member_names[silo] == session.member:
                    batch.resent_silos.add(silo)
                    batch.silo_indexes[session.link], batch.boots[silo] = silo, boot
                    batch.collector.record_resend(silo, session.monitor)
                    session.monitor.record_send(batch.id, time.monotonic())
                    session.link.send(FanoutKind.BATCH, batch.encode_plans(is_resent=True))

    def _handle_peer_message(self, link: Link, kind: int, payload: bytes) -> None:
        if kind == PeerKind.LATE_SILOS and not isinstance(link.peer, VerifiedMember):
            self._add_late_report(link.peer.slot, decode_message(payload, list[str]))
        elif kind == PeerKind.ASKERS and not isinstance(link.peer, VerifiedMember):
            self._peers.askers.add_report(decode_message(remove_padding(payload), AskerReport))
        else:
            self._key_manager.handle_message(link, kind, payload)

    def _add_late_report(self, slot: int, members: list[str]) -> None:
        now_s = time.monotonic()
        for session in filter(None, map(self.active_sessions.get, members)):
            session.monitor.record_late_report(slot, now_s)
        for batch in [each for each in self.batches.values() if not each.is_answerable.is_set()]:
            self._update_batch(batch)

    def _handle_revocation_frame(self, session: SiloSession, kind: int, payload: bytes) -> None:
        """Charge a member for this work, unless it supplies other members' revocations."""
        budget, started_at_s = self._work_budgets[session.member], time.monotonic()
        if started_at_s < budget.next_start_s:
            raise ProtocolError("overloaded", "The member's revocations exceed its share of time")
        start_cpu_s, issuers = time.thread_time(), set[str]()
        try:
            if kind == FanoutKind.SILO_HELLO:
                self._handle_hello(session, hello := decode_message(payload, SiloHello))
                revocations = hello.revocations
            else:
                revocations = decode_message(payload, list[Signed])
            if added := self._revocations.add_from_peer(revocations, self._chain):
                issuers = {decode_message(each.body, Revocation).member for each in added}
                encoded = encode_message(added)
                for link in self._sessions:
                    link.send(FanoutKind.REVOCATIONS, encoded)
        finally:
            if issuers <= {session.member}:
                budget.charge_work(started_at_s, time.thread_time() - start_cpu_s)

    def _handle_hello(self, session: SiloSession, hello: SiloHello) -> None:
        if hello.boot and not session.boot:
            if hello.needs_askers:
                self._send_askers(session)
            previous = self._last_sessions.get(session.member)
            if previous and previous.boot == hello.boot:
                session.monitor.inherit_lag(previous.monitor)
                batches = self._abandon_replies(previous)  # A paused coordinator keeps it open.
                self._resend_batches(session, hello.boot)
                for batch in batches:  # An update before the resend could close the batch.
                    self._update_batch(batch)
            self._last_sessions[session.member] = session
        session.boot = hello.boot
        session.link.send(FanoutKind.CLOCK, encode_message(time.time()))
        self._select_session(session.member)
        if missing := self._revocations.signed_revocations.difference(hello.revocations):
            session.link.send(FanoutKind.REVOCATIONS, encode_message(missing))

    def _send_askers(self, session: SiloSession) -> None:
        member = self._chain.current.members_by_name[session.member]
        known = self._peers.askers.get_askers(member.name, now_s := time.time())
        if member.is_active(now_s) and known.askers:
            session.link.send(FanoutKind.ASKERS, encode_askers(known))

    def _select_session(self, member: str) -> None:
        """Use the latest boot, so that a standby replaces a predecessor that is only paused."""
        self.active_sessions.pop(member, None)
        if member in self.connected_members:
            self.connected_members.remove(member)
            self._disconnected_at_s[member] = time.monotonic()
        if sessions := self._sessions_by_member[member]:
            active = max(sessions, key=lambda session: session.boot or ())
            self.active_sessions[member] = active
            if active.boot:
                self.connected_members.add(member)
                self._disconnected_at_s.pop(member, None)
        link = active.link if sessions and active.boot else None
        self._freshness.set_link(member, link)
        self.witnesses.set_link(member, link)

    def _request_shares(self) -> None:
        if self._key_manager.is_key_missing:
            for link in self._sessions:
                link.send(FanoutKind.SHARE_REQUEST)

    def _handle_batch_response(self, session: SiloSession, kind: int, payload: bytes) -> None:
        (batch_id,), now_s = REPLY_HEADER.unpack_from(payload), time.monotonic()
        session.monitor.record_acknowledgment(batch_id, now_s)
        batch = self.batches.get(batch_id)
        silo = batch.silo_indexes.get(session.link, -1) if batch else -1
        if batch is None or silo not in batch.collector.pending_silos:
            return
        batch.collector.record_acknowledgment(silo, now_s)
        if kind == FanoutKind.REPLY:
            batch.record_reply(silo, memoryview(payload)[REPLY_HEADER.size :], now_s)
            batch.wake_short_queries()
            if batch.collector.needs_review or (batch.outstanding_cost and batch.is_served):
                self._update_batch(batch)
        elif kind == FanoutKind.DEFERRAL:
            batch.deferring_silos.add(silo)
            if batch.outstanding_cost and batch.is_served:
                self._update_batch(batch)

    def _handle_timeout(self, batch_id: int) -> None:
        if batch := self.batches.get(batch_id):
            due_at_s, batch.timer_due_at_s = batch.timer_due_at_s, math.inf
            self._update_batch(batch, min(due_at_s, time.monotonic()))

    def _update_batch(self, batch: Batch, read_until_s: float = -math.inf) -> None:
        """Only the timer passes `read_until_s`, so frames already received are never late."""
        collector, now_s = batch.collector, time.monotonic()
        is_closed = read_until_s >= batch.expires_at_s or not collector.pending_silos
        if batch.outstanding_cost and (batch.is_served or is_closed):
            self.outstanding_cost -= batch.outstanding_cost
            self._record_duration(now_s - batch.sent_at_s, batch.outstanding_cost)
            batch.outstanding_cost = 0
            self._metrics.count_stage("quorum", now_s - batch.sent_at_s)
        collector.review_silos(now_s, read_until_s)
        due_at_s = min(batch.expires_at_s, collector.late_from_s)
        if not batch.is_answerable.is_set():
            limit_s, rule = collector.get_wait_limit()
            if read_until_s < limit_s and not is_closed:
                due_at_s = min(due_at_s, limit_s, collector.get_review_time_s(now_s))
            else:
                batch.rule = "maximum" if read_until_s >= batch.expires_at_s else rule
                collector.record_first_answer(now_s)
                self._metrics.count_stage("remaining_silos", now_s - collector.quorum_at_s)
                batch.is_answerable.set()
        if batch.timer and (is_closed or due_at_s < batch.timer_due_at_s):
            batch.timer.cancel()
        if is_closed:
            del self.batches[batch.id]
            collector.record_close(now_s)
            batch.is_closed.set()
            batch.wake_short_queries()
        elif due_at_s < batch.timer_due_at_s:
            # After a pause of this process, the extra millisecond lets it read the frames that
            # arrived in time before it declares their silos late.
            call_later, delay_s = asyncio.get_running_loop().call_later, due_at_s - now_s
            batch.timer = call_later(delay_s, call_later, 0.001, self._handle_timeout, batch.id)
            batch.timer_due_at_s = due_at_s
        if members := [batch.policy.member_names[silo] for silo in collector.pop_late_silos()]:
            self._peers.report_late_silos(members)
            self._add_late_report(self._peers.slot, members)

"""The root: sends batches through the leaves, and collects their reports (journal/leaves.md)."""

import math
import time
from collections.abc import Callable
from functools import partial

import numpy as np

from fedanswer.common.attestation.enclave import VerifiedEnclave
from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.revocation_exchange import RevocationExchange
from fedanswer.common.protocol.signatures import Signed
from fedanswer.common.tasks import call_after_reading
from fedanswer.enclave.aggregator.batch import Batch
from fedanswer.enclave.aggregator.broken_links import BrokenLinkDetector
from fedanswer.enclave.aggregator.deadline import MAX_SLOW_SHARE
from fedanswer.enclave.aggregator.metrics import Metrics
from fedanswer.enclave.aggregator.overdue_leaves import OVERDUE_S, list_overdue_leaves
from fedanswer.enclave.aggregator.peer_messages import (
    URGENT_BATCH_BYTES,
    LeafReport,
    LeafStatus,
    PeerKind,
    PeerLink,
)
from fedanswer.enclave.aggregator.query import AdmittedQuery
from fedanswer.enclave.aggregator.roster import (
    MAX_SMALL_ROSTER,
    Mask,
    get_roster,
    pack_bitmap,
)
from fedanswer.enclave.aggregator.routes import LeafState, Router, Routes
from fedanswer.enclave.aggregator.sessions import SiloSessions
from fedanswer.enclave.aggregator.silo_states import SiloStates
from fedanswer.enclave.aggregator.tick_clock import TickClock

MAX_QUEUED_BATCH_BYTES = 8 * 2**20  # To one leaf.
MAX_RESEND_COUNT = 3  # Of one batch to one silo.
# A hedge asks for a late reply only this long before its deadline, when a leaf's timeout would not.
HEDGE_LEAD_S = 1.0
TIMER_RESOLUTION_S = 0.001
RECORDING_DELAY_S = 0.03  # A silent silo is awaited for longer than this after the last report.


class Root:
    """The LinkHandler of the links to leaves. `record_duration` gets each time to a quorum."""

    def __init__(
        self,
        chain: PolicyChain,
        sessions: SiloSessions,
        own: VerifiedEnclave,
        metrics: Metrics,
        record_duration: Callable[[float, int], None],
    ) -> None:
        self.batch_count = self.resend_count = self.failed_leaf_count = self.failed_link_count = 0
        self.confirmed_batch_id = 0  # The newest that a quorum accepted, and its `timestamp_s`.
        self.confirmed_time_s = 0.0
        self.outstanding_cost = 0  # Of the batches that have yet to reach a quorum.
        self.batches: dict[int, Batch] = {}
        self._reviewed_batch_id = 0  # The newest that was checked for overdue leaves.
        self.router = Router(own)
        self.clock = TickClock()
        self.silos = SiloStates(chain, sessions)
        self._broken_links = BrokenLinkDetector(sessions)
        self._exchanges: dict[PeerLink, RevocationExchange] = {}
        self._chain = chain
        self._sessions = sessions
        self._own = own
        self._metrics = metrics
        self._record_duration = record_duration
        sessions.change_listeners.append(self._handle_silo_change)
        chain.listeners.append(self._handle_policy_change)

    def send_batch(self, queries: list[AdmittedQuery], is_immediate: bool) -> Batch:
        """Send `queries`, which all exclude the same silos."""
        self.batch_count += 1
        silos, roster, offset_s = self.silos, get_roster(self._chain), self.clock.offset_s
        batch = Batch(self.batch_count, queries, roster, silos, self._own, is_immediate, offset_s)
        self.batches[batch.id] = batch
        try:
            routes = self._get_routes(batch)
            batch.leaf_numbers = routes.numbers.copy()
            self._send_section(batch, routes, batch.collector.is_pending, is_resent=False)
        except Exception:
            del self.batches[batch.id]  # It has no timer that would end it.
            raise
        oldest_s = min(query.received_at_s for query in queries)
        self._metrics.count_stage("queue", batch.sent_at_s - oldest_s)
        self.outstanding_cost += batch.outstanding_cost
        self._update_batch(batch)
        return batch

    def is_stalled(self, since_s: float) -> bool:
        """Whether a quorum is connected, and has owed an acknowledgment since `since_s`."""
        quorum = self._chain.current.quorum
        counts = [
            batch.collector.responded_count + batch.excluded_count
            for batch in self.batches.values()
            if batch.sent_at_s < since_s and batch.outstanding_cost
        ]
        responsive_count = min([int(self.silos.get_reachable(since_s).sum()), *counts])
        return responsive_count < quorum <= len(self._sessions.connected)

    def handle_tick(self) -> None:
        """Call this every REVIEW_INTERVAL_S. It finds failed leaves and links, and resends."""
        router, now_s = self.router, time.monotonic()
        self.clock.update_offset()
        for batch in self.batches.values():
            if batch.id > self._reviewed_batch_id and now_s > batch.sent_at_s + OVERDUE_S:
                self._reviewed_batch_id = batch.id
                if batch.roster.count > MAX_SMALL_ROSTER:
                    router.record_overdue_leaves(list_overdue_leaves(batch), now_s)
        previously_silent = router.silent
        router.review_leaves(now_s)
        for leaf in router.silent - previously_silent:
            leaf.send_frame(PeerKind.CANCELLATION)
            self._abandon_leaf(leaf)
        for leaf in router.hedged:
            self._hedge_leaf(leaf, now_s)
        roster = get_roster(self._chain)
        silent_links = router.iterate_silent_links(roster) if self.batches else ()
        links = self._broken_links.review_links(silent_links, roster.count, now_s, time.time())
        for leaf, member in links:
            self._abandon_link(leaf, member, now_s)
        for leaf in router.pop_due_pings(now_s) if self.batches else ():
            leaf.link.send(PeerKind.PING, encode_message(max(leaf.slow_until_s - now_s, 0.0)))
        self._resend_batches()
        if not self.batches:
            self.silos.probe_silent_silos()

    def record_confirmation(self, member: str) -> None:
        self.silos.record_confirmation(member, bool(self.batches))
        self._broken_links.record_confirmation(member, time.monotonic())

    def handle_open(self, link: PeerLink) -> None:
        peer = link.peer
        if not isinstance(peer, VerifiedEnclave):
            raise ProtocolError("wrong_role", f"role={peer.role} cannot be a leaf")
        # Two addresses can lead to one process, and one usually leads to this one.
        if any(peer.signing_key == each.peer.signing_key for each in self.router.leaves.values()):
            return
        self.router.add_leaf(link, peer)
        self._exchanges[link] = self._sessions.create_peer_exchange(link)
        self._send_hello(link)
        # A member may have vetoed any other code.
        is_same_code = peer.measurement == self._own.measurement and peer is not self._own
        if is_same_code and (report := self._sessions.askers.encode_day_report(time.time())):
            link.send(PeerKind.ASKERS, report)

    def handle_message(self, link: PeerLink, kind: int, payload: bytes) -> None:
        if (leaf := self.router.leaves.get(link)) is None:
            return
        leaf.silence_s, leaf.heard_at_s = 0.0, time.monotonic()
        if kind == PeerKind.REPORT:
            for report in decode_message(payload, list[LeafReport]):
                if batch := self.batches.get(report.batch_id):
                    self._handle_report(batch, leaf, report)
        elif kind == PeerKind.PING:
            self.router.record_ping_response(leaf, time.monotonic())
            if payload:
                self.clock.add_sample(link, decode_message(payload, float), time.time())
        elif kind == PeerKind.LEAF_STATUS:
            # A leaf gets no batch before its status, so its reports follow its revocations.
            status = decode_message(payload, LeafStatus)
            self._exchanges[link].call_when_complete(partial(self._record_status, leaf, status))
        elif kind == PeerKind.REVOCATION_EXCHANGE:
            self._exchanges[link].handle_frame(payload)
        elif kind == PeerKind.REVOCATIONS:
            self._sessions.add_revocations(decode_message(payload, list[Signed]))

    def handle_close(self, link: PeerLink) -> None:
        if leaf := self.router.leaves.get(link):
            del self._exchanges[link]
            self.clock.remove_link(link)
            self.router.remove_leaf(leaf)
            self._abandon_leaf(leaf)
            self._resend_batches()

    def _record_status(self, leaf: LeafState, status: LeafStatus) -> None:
        chain, version = self._chain, status.policy_version
        roster = get_roster(chain, version) if version <= chain.version else None
        self.router.record_status(leaf, status, roster)

    def _handle_report(self, batch: Batch, leaf: LeafState, report: LeafReport) -> None:
        """A large roster's reports are recorded together, unless one may end a wait."""
        count, previous_count = batch.roster.count, batch.awaited_count
        batch.store_report(leaf.number, report, now_s := time.monotonic())
        has_most = batch.awaited_count <= MAX_SLOW_SHARE * count < previous_count
        if count <= MAX_SMALL_ROSTER or batch.awaited_count <= 0 or has_most:
            self._update_batch(batch)
        elif (
            batch.is_urgent or report.absences
        ):  # Otherwise its last reply or its deadline does it.
            self._schedule_update(batch, now_s + RECORDING_DELAY_S, now_s)

    def _get_routes(self, batch: Batch) -> Routes:
        """A leaf of other code gets a batch only if every asker's own silo has verified it."""
        members = {query.member for query in batch.queries}
        sessions = list(map(self._sessions.connected.get, members))
        leaves = tuple(
            leaf
            for leaf in self.router.serving
            if leaf.peer.measurement == self._own.measurement
            or all(each and leaf.peer.measurement in each.other_code for each in sessions)
        )
        return self.router.get_routes(batch.roster, leaves)

    def _send_section(self, batch: Batch, routes: Routes, silos: Mask, is_resent: bool) -> None:
        """A leaf without recipients also gets a new batch, so that the askers' names survive."""
        monitor, now_s = batch.collector.monitor, time.monotonic()
        monitor.record_send(silos, batch.id, now_s)
        awaited = pack_bitmap(monitor.get_recovering()).tobytes()
        urgent = b"" if is_resent else self._list_urgent_batches(batch)
        bitmaps = routes.bitmaps & pack_bitmap(silos)
        has_silos = bitmaps.max(axis=1).tolist()
        for leaf, row, is_used in zip(routes.leaves, bitmaps, has_silos, strict=True):
            leaf.sent_at_s = now_s if is_used else leaf.sent_at_s
            if leaf.queued_bytes > MAX_QUEUED_BATCH_BYTES:
                leaf.link.close()  # The next link starts with all of today's askers.
            elif is_used or not is_resent:
                section = batch.encode_section(row.tobytes(), awaited, urgent, is_resent)
                leaf.send_frame(PeerKind.BATCH, section, batch.policy.version)

    def _list_urgent_batches(self, newest: Batch) -> bytes:
        """On a large roster, slow silos' replies would otherwise cost a report in every tick."""
        if newest.roster.count <= MAX_SMALL_ROSTER:
            return b""
        ages = [newest.id - each.id for each in self.batches.values() if each.is_urgent]
        bits = sum(1 << age for age in ages if age < 8 * URGENT_BATCH_BYTES)
        return bits.to_bytes(URGENT_BATCH_BYTES, "little")

    def _abandon_leaf(self, leaf: LeafState) -> None:
        self.failed_leaf_count += not leaf.is_withdrawn
        for batch in self.batches.values():
            batch.is_lost |= batch.leaf_numbers == leaf.number

    def _hedge_leaf(self, leaf: LeafState, now_s: float) -> None:
        """Resend each batch once. A slow silo's backlog is spared, since `leaf` may resume."""
        for batch in self.batches.values():
            if batch.is_urgent or now_s > batch.first_deadline_s - HEDGE_LEAD_S:
                is_owed = (batch.leaf_numbers == leaf.number) & batch.collector.is_pending
                is_owed &= self.silos.get_connected(batch.roster)
                batch.is_lost |= is_owed & (batch.resend_counts == 0)

    def _abandon_link(self, leaf: LeafState, member: str, now_s: float) -> None:
        """A large roster's answered batches keep waiting on that link, in case it is only slow."""
        self.failed_link_count += 1
        self.router.record_broken_link(leaf.number, member, now_s)
        for batch in self.batches.values():
            silo = batch.policy.member_indexes.get(member)
            if silo is not None and (batch.roster.count <= MAX_SMALL_ROSTER or batch.is_urgent):
                batch.is_lost[silo] |= batch.leaf_numbers[silo] == leaf.number

    def _resend_batches(self) -> None:
        """Ask through another leaf the silos whose link or leaf has failed.

        One that has reconnected is asked only if the batch lacks a quorum. Either must be the same
        boot, which searches again and waives the charge.
        """
        for batch in list(self.batches.values()):
            collector = batch.collector
            is_short = bool(batch.short_queries or not collector.has_quorum)
            is_due = batch.is_lost
            if is_short:
                is_due = is_due | batch.is_unreached & self.silos.get_connected(batch.roster)
            if not np.count_nonzero(is_due):
                continue
            batch.record_reports()
            is_lost = batch.is_lost & collector.is_pending
            may_resend = self.silos.get_connected(batch.roster)
            may_resend &= batch.resend_counts < MAX_RESEND_COUNT
            silos = (is_lost | batch.is_unreached & is_short) & may_resend
            collector.record_absences(is_lost & ~silos, Outcome.DISCONNECTED)
            batch.is_unreached = (batch.is_unreached | is_lost) & ~silos
            batch.is_lost[:] = False
            if silos.any():
                self.resend_count, batch.is_resent = self.resend_count + 1, True
                routes = self._get_routes(batch)
                batch.resend_counts += silos
                batch.leaf_numbers[silos] = routes.numbers[silos]
                collector.record_resend(silos)
                collector.monitor.reset_silence(silos)
                self._send_section(batch, routes, silos, is_resent=True)
            self._update_batch(batch)

    def _handle_silo_change(self, member: str) -> None:
        if self.silos.update_silo(member):
            for batch in self.batches.values():  # A new boot would charge it again.
                if (silo := batch.policy.member_indexes.get(member)) is not None:
                    batch.resend_counts[silo] = MAX_RESEND_COUNT

    def _handle_policy_change(self) -> None:
        """A leaf repeats its revocations, since some may be of members that this root lacked."""
        for link, leaf in list(self.router.leaves.items()):
            self._send_hello(link)
            if leaf.status:
                self._record_status(leaf, leaf.status)

    def _send_hello(self, link: PeerLink) -> None:
        link.send(PeerKind.ROOT_HELLO, encode_message(self._sessions.revocations.get_digests()))

    def _schedule_update(self, batch: Batch, due_at_s: float, now_s: float) -> None:
        if due_at_s < batch.timer_due_at_s:
            if batch.timer:
                batch.timer.cancel()
            delay_s = max(due_at_s - now_s, 0) + TIMER_RESOLUTION_S
            batch.timer = call_after_reading(delay_s, self._handle_timeout, batch.id, due_at_s)
            batch.timer_due_at_s = due_at_s

    def _handle_timeout(self, batch_id: int, due_at_s: float) -> None:
        if (batch := self.batches.get(batch_id)) and batch.timer_due_at_s == due_at_s:
            batch.timer_due_at_s = math.inf
            self._update_batch(batch, min(due_at_s, time.monotonic()))

    def _update_batch(self, batch: Batch, read_until_s: float = -math.inf) -> None:
        """Only the timer passes `read_until_s`, so reports already received are never late."""
        collector, now_s = batch.collector, time.monotonic()
        previous_share = collector.replied_share
        reported_at_s = min(batch.record_reports(), now_s)
        elapsed_s = reported_at_s - batch.sent_at_s
        self._metrics.count_replies(previous_share, collector.replied_share, elapsed_s)
        is_closed = read_until_s >= batch.expires_at_s or not collector.pending_count
        if batch.outstanding_cost and (is_closed or batch.is_served):
            self.outstanding_cost -= batch.outstanding_cost
            if (duration_s := batch.get_load_sample_s(now_s)) is not None:
                self._record_duration(duration_s, batch.outstanding_cost)
            batch.outstanding_cost = 0
            self._metrics.count_stage("quorum", now_s - batch.sent_at_s)
        if collector.is_confirmed and batch.id > self.confirmed_batch_id:
            self.confirmed_batch_id, self.confirmed_time_s = batch.id, batch.timestamp_s
        has_late_silos, due_at_s = collector.judge_silos(now_s, read_until_s)
        if batch.roster.count > MAX_SMALL_ROSTER:  # Each leaf's silos would need another update.
            due_at_s = max(due_at_s, now_s + RECORDING_DELAY_S)
        due_at_s = min(due_at_s, batch.expires_at_s)
        if not batch.is_answerable.is_set():
            limit_s, rule = collector.get_wait_limit(reported_at_s)
            if read_until_s < limit_s and not is_closed:
                due_at_s = min(due_at_s, limit_s)
            else:
                batch.rule = "maximum" if read_until_s >= batch.expires_at_s else rule
                has_late_silos |= collector.record_first_answer(now_s)
                self._metrics.count_stage("remaining_silos", now_s - collector.quorum_at_s)
                batch.is_answerable.set()
        if is_closed:
            if batch.timer:
                batch.timer.cancel()
            del self.batches[batch.id]
            collector.record_close(now_s)
            batch.is_closed.set()
        else:
            self._schedule_update(batch, due_at_s, now_s)
        batch.wake_short_queries()
        for other in list(self.batches.values()) if has_late_silos else ():
            # Without a quorum no wait ends, and unrecorded reports have their own timer.
            is_waiting = other.collector.has_quorum and not other.is_answerable.is_set()
            if is_waiting and other.id in self.batches:
                self._update_batch(other)

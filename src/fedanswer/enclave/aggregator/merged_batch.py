"""Several roots' batches as one frame for silos, and its replies as reports to each. Sans-IO."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import accumulate, compress, pairwise

import numpy as np
from msgspec.structs import replace

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.fanout import MAX_SILO_BATCH_QUERIES, SECONDS_PER_DAY, SearchBatch
from fedanswer.common.protocol.replies import ReplyTable
from fedanswer.enclave.aggregator.excerpt_slots import ReportEncoder
from fedanswer.enclave.aggregator.peer_messages import (
    SILO_INDEX_DTYPE,
    LeafReport,
    PeerLink,
    RootBatch,
    get_measurement,
)
from fedanswer.enclave.aggregator.roster import Indexes, Mask, Roster, get_tick_s, unpack_bitmap
from fedanswer.enclave.aggregator.sessions import SiloSession

MAX_TIME_DIFFERENCE_S = 1.0  # A silo checks one timestamp, and a wrong clock must fail alone.
# A report costs every root's process, so it leaves early only when no awaited silo is left.
# Otherwise the first waits until responses pause for REPORT_DELAY_S, or none came in SILENCE_S or
# SILENCE_TICKS. A later one waits REPORT_DELAY_S after an awaited silo's response. No response
# waits over MAX_DELAY_S.
REPORT_DELAY_S, SILENCE_S, SILENCE_TICKS, MAX_DELAY_S = 0.025, 0.06, 1.5, 0.1
MAX_REPORT_BYTES = 4 * 2**20
# A SearchBatch's other fields, and so much padding that its own length prefix has a constant size.
ENVELOPE_BYTES = 80 + 256


@dataclass(slots=True, eq=False)
class Request:
    """`silos` is the batch's bitmap as an integer, and `deadline_s` is on the monotonic clock."""

    link: PeerLink
    batch: RootBatch
    silos: int
    deadline_s: float


def _get_group_key(batch: RootBatch) -> tuple[int, bool]:
    """A resent section is for few silos, and must not divide the others' batch."""
    return batch.policy_version, batch.section.is_resent


def group_requests(requests: list[Request]) -> list[list[Request]]:
    """Return groups that a silo can check, charge and log as one batch."""
    groups: list[list[Request]] = []
    query_count = 0
    for request in sorted(requests, key=lambda r: (*_get_group_key(r.batch), r.batch.timestamp_s)):
        batch, first = request.batch, groups[-1][0].batch if groups else None
        query_count += len(batch.askers)
        if not (
            first
            and query_count <= MAX_SILO_BATCH_QUERIES
            and _get_group_key(batch) == _get_group_key(first)
            and batch.timestamp_s - first.timestamp_s <= MAX_TIME_DIFFERENCE_S
            and batch.timestamp_s // SECONDS_PER_DAY == first.timestamp_s // SECONDS_PER_DAY
        ):
            groups.append([])
            query_count = len(batch.askers)
        groups[-1].append(request)
    return groups


def partition_silos(requests: list[Request]) -> list[tuple[int, list[Request]]]:
    """Return each set of silos that get the same requests, with those. Usually there is one."""
    parts: list[tuple[int, list[Request]]] = [(-1, [])]
    for request in requests:
        for index, (silos, included) in enumerate(list(parts)):
            if common := silos & request.silos:
                if common != silos:
                    parts.append((silos & ~common, list(included)))
                included.append(request)
                parts[index] = common, included
    return [part for part in parts if part[1]]


class MergedBatch:
    """`pending` has the index of each session that owes a reply. The other collections hold what
    has yet to be reported.

    A root gets one report for all of its silos, even if some have only a part of the requests.
    """

    def __init__(self, batch_id: int, roster: Roster, requests: list[Request], now_s: float):
        self.id = batch_id
        self.requests = requests
        self.expires_at_s = max(request.deadline_s for request in requests)
        self.partial_requests: dict[int, list[Request]] = {}  # By silo, unless it has all.
        self.pending: dict[SiloSession, int] = {}
        self.silent: set[SiloSession] = set()  # Those of `pending` that have not responded.
        self.awaited: set[int] = set()
        self.acknowledged: set[int] = set()
        self.deferred: set[int] = set()
        self.absences: list[tuple[int, int]] = []
        self.replies: list[tuple[SiloSession, int, memoryview]] = []
        self.report_at_s = now_s + max(SILENCE_S, SILENCE_TICKS * get_tick_s(roster.count))
        self.timer_at_s = math.inf
        self._max_report_at_s = math.inf
        self._roster = roster
        self.sent_at_s = now_s
        self._is_reported = False
        bounds = accumulate([len(request.batch.askers) for request in requests], initial=0)
        self._query_ranges = dict(zip(requests, pairwise(bounds), strict=True))

    def encode_frame(self, requests: list[Request], wall_time_s: float) -> bytes:
        """Return a SearchBatch whose size depends only on the sections' public capacities."""
        batches = [request.batch for request in requests]
        search = SearchBatch(
            batch_id=self.id,
            policy_version=batches[0].policy_version,
            timestamp_s=batches[0].timestamp_s,
            timeout_s=max(request.deadline_s for request in requests) - self.sent_at_s,
            top_k=self._roster.policy.top_k,
            plans=b"".join([each.plans for each in batches]),
            askers=[asker for each in batches for asker in each.askers],
            purposes=[purpose for each in batches for purpose in each.purposes],
            call_ids=b"".join([each.call_ids for each in batches]),
            page_keys=b"".join([each.page_keys for each in batches]),
            sections=[each.section for each in batches],
            padding=b"",
            bulk_flags=b"".join([each.bulk_flags for each in batches]),
            forwarded_at_s=wall_time_s,
        )
        size = ENVELOPE_BYTES + sum([each.capacity for each in batches])
        padding = bytes(size - len(encode_message(search)))
        return encode_message(replace(search, padding=padding))

    def record_response(self, silo: int, now_s: float) -> None:
        """Update `report_at_s` for something that `silo` did."""
        if self._is_reported:
            delay_s = REPORT_DELAY_S if silo in self.awaited else MAX_DELAY_S
            self.report_at_s = min(self.report_at_s, now_s + delay_s)
        else:
            self._max_report_at_s = min(self._max_report_at_s, now_s + MAX_DELAY_S)
            self.report_at_s = min(self._max_report_at_s, now_s + REPORT_DELAY_S)

    def pop_reports(self, own_code: str, now_s: float) -> Iterator[tuple[PeerLink, LeafReport]]:
        """Yield each root's reports. Every session has verified the measurement `own_code`."""
        table, sessions, silos = self._pop_replies()
        stamps = np.array([session.boot_stamp for session in sessions], "V16")
        pending = set(self.pending.values())
        common = LeafReport(
            batch_id=0,
            age_s=now_s - self.sent_at_s,
            replied=silos.astype(SILO_INDEX_DTYPE).tobytes(),
            boot_stamps=stamps.tobytes(),
            silent=[] if self._is_reported else list(pending - self.acknowledged - self.deferred),
            acknowledged=list(pending & self.acknowledged),
            deferred=list(pending & self.deferred),
            absences=self.absences,
        )
        self._is_reported, self.report_at_s = True, math.inf
        self.acknowledged, self.deferred, self.absences = set(), set(), []
        quoted = b"".join([request.batch.quoted_silos for request in self.requests])
        encoder, all_silos = ReportEncoder(table, silos, quoted, self._roster.count), 0
        for request in self.requests:
            all_silos |= request.silos
        for request, (start, stop) in self._query_ranges.items():
            code, size = get_measurement(request.link), table.get_size(start, stop)
            if request.silos == all_silos and code == own_code and size <= MAX_REPORT_BYTES:
                replies = memoryview(encoder.encode_queries(start, stop))
                yield (
                    request.link,
                    replace(common, batch_id=request.batch.batch_id, replies=replies),
                )
            else:
                # P6: a silo may have vetoed a root since it got that root's section.
                is_vetoing = np.array(
                    [code not in (own_code, *s.other_code) for s in sessions], "?"
                )
                for report in self._select_reports(request, common, table, silos, is_vetoing):
                    yield request.link, report

    def _select_reports(
        self,
        request: Request,
        common: LeafReport,
        table: ReplyTable,
        silos: Indexes,
        is_vetoing: Mask,
    ) -> Iterator[LeafReport]:
        """Yield the part of `common` that is for `request`, in reports of a bounded size."""
        batch, (start, stop), roster = request.batch, self._query_ranges[request], self._roster
        is_asked = unpack_bitmap(request.silos.to_bytes(roster.bitmap_size, "little"), roster.count)
        rows = np.flatnonzero(is_asked[silos] & ~is_vetoing)
        vetoes = [(silo, Outcome.DISCONNECTED) for silo in silos[is_vetoing].tolist()]
        empty = LeafReport(batch.batch_id, common.age_s)
        last = replace(
            empty,
            silent=[silo for silo in common.silent if is_asked[silo]],
            acknowledged=[silo for silo in common.acknowledged if is_asked[silo]],
            deferred=[silo for silo in common.deferred if is_asked[silo]],
            absences=[each for each in [*common.absences, *vetoes] if is_asked[each[0]]],
        )
        count = min(1 + table.get_size(start, stop, rows) // MAX_REPORT_BYTES, len(rows))
        for index, chunk in enumerate(np.array_split(rows, count) if count else (), 1):
            selected = table.select_replies(start, stop, chunk)
            encoder = ReportEncoder(selected, silos[chunk], batch.quoted_silos, roster.count)
            yield replace(
                last if index == count else empty,
                replied=silos[chunk].astype(SILO_INDEX_DTYPE).tobytes(),
                boot_stamps=np.frombuffer(common.boot_stamps, "V16")[chunk].tobytes(),
                replies=memoryview(encoder.encode_queries(0, stop - start)),
            )
        if not count and last != empty:
            yield last

    def _pop_replies(self) -> tuple[ReplyTable, list[SiloSession], Indexes]:
        """Return the replies that have a valid size, with the session and silo of each row."""
        replies, self.replies = self.replies, []
        silos = np.array([silo for _, silo, _ in replies], np.intp)
        table = self._create_table(self.requests, silos)
        is_valid = [
            self._store_partial_reply(table, row, silo, reply)
            if silo in self.partial_requests
            else table.store_reply(row, reply)
            for row, (_, silo, reply) in enumerate(replies)
        ]
        if not all(is_valid):
            rows = np.flatnonzero(is_valid)
            self.absences += [(s, Outcome.MALFORMED_REPLY) for s in np.delete(silos, rows).tolist()]
            table, silos = table.select_replies(0, len(table.size_classes), rows), silos[rows]
        return table, [session for session, _, _ in compress(replies, is_valid)], silos

    def _store_partial_reply(
        self, table: ReplyTable, row: int, silo: int, reply: memoryview
    ) -> bool:
        """Store it as a reply to all requests, with zeros for those that `silo` did not get."""
        requests = self.partial_requests[silo]
        if not (partial := self._create_table(requests, np.array([silo]))).store_reply(0, reply):
            return False
        first = 0
        for start, stop in map(self._query_ranges.__getitem__, requests):
            table.copy_replies(row, start, partial, first, first := first + stop - start)
        return True

    def _create_table(self, requests: list[Request], silos: Indexes) -> ReplyTable:
        size_classes = b"".join([request.batch.size_classes for request in requests])
        roster = self._roster
        return ReplyTable(size_classes, roster.policy.top_k, roster.has_full_excerpts[silos])

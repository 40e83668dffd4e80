"""Several roots' batches as one frame for silos, and its replies as reports to each. Sans-IO."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

import msgspec
import numpy as np

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.fanout import MAX_SILO_BATCH_QUERIES, SECONDS_PER_DAY, SearchBatch
from fedanswer.common.protocol.replies import ReplyTable
from fedanswer.enclave.aggregator.peer_messages import (
    SILO_INDEX_DTYPE,
    LeafReport,
    PeerLink,
    RootBatch,
    get_measurement,
)
from fedanswer.enclave.aggregator.roster import Roster
from fedanswer.enclave.aggregator.sessions import SiloSession

MAX_TIME_DIFFERENCE_S = 1.0  # A silo checks one timestamp, and a wrong clock must fail alone.
# A report costs every root's process, so it leaves early only when no awaited silo is left.
# Otherwise the first waits until responses pause for REPORT_DELAY_S, or none came in SILENCE_S. A
# later one waits REPORT_DELAY_S after an awaited silo's response. None waits over MAX_DELAY_S.
REPORT_DELAY_S, SILENCE_S, MAX_DELAY_S = 0.025, 0.06, 0.1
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


def group_requests(requests: list[Request]) -> list[list[Request]]:
    """Return groups that a silo can check, charge and log as one batch."""
    groups: list[list[Request]] = []
    query_count = 0
    for request in sorted(requests, key=lambda r: (r.batch.policy_version, r.batch.timestamp_s)):
        batch, first = request.batch, groups[-1][0].batch if groups else None
        query_count += len(batch.askers)
        if not (
            first
            and query_count <= MAX_SILO_BATCH_QUERIES
            and batch.policy_version == first.policy_version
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
    """

    def __init__(self, batch_id: int, roster: Roster, requests: list[Request], now_s: float):
        self.id = batch_id
        self.requests = requests
        self.expires_at_s = max(request.deadline_s for request in requests)
        self.pending: dict[SiloSession, int] = {}
        self.silent: set[SiloSession] = set()  # Those of `pending` that have not responded.
        self.awaited: set[int] = set()
        self.acknowledged: set[int] = set()
        self.deferred: set[int] = set()
        self.absences: list[tuple[int, int]] = []
        self.replies: list[tuple[SiloSession, int, memoryview]] = []
        self.report_at_s, self.timer_at_s = now_s + SILENCE_S, math.inf
        self._max_report_at_s = math.inf
        self._roster = roster
        self.sent_at_s = now_s
        self._is_reported = False

    def encode_frame(self, wall_time_s: float) -> bytes:
        """Return a SearchBatch whose size depends only on the sections' public capacities."""
        batches = [request.batch for request in self.requests]
        search = SearchBatch(
            batch_id=self.id,
            policy_version=batches[0].policy_version,
            timestamp_s=batches[0].timestamp_s,
            timeout_s=self.expires_at_s - self.sent_at_s,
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
        return encode_message(msgspec.structs.replace(search, padding=padding))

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
        replies, self.replies = self.replies, []
        table = ReplyTable(
            b"".join([request.batch.size_classes for request in self.requests]),
            self._roster.policy.top_k,
            self._roster.has_full_excerpts[[silo for _, silo, _ in replies]],
        )
        sessions = {}  # By row.
        for row, (session, silo, reply) in enumerate(replies):
            if table.store_reply(row, reply):
                sessions[row] = session
            else:
                self.absences.append((silo, Outcome.MALFORMED_REPLY))
        silos = np.array([silo for _, silo, _ in replies], SILO_INDEX_DTYPE)
        stamps = np.array([session.boot_stamp for session, _, _ in replies], "V16")
        pending = set(self.pending.values())
        silent = [] if self._is_reported else list(pending - self.acknowledged - self.deferred)
        acknowledged, deferred = list(pending & self.acknowledged), list(pending & self.deferred)
        # P6: a silo may have vetoed a root since it got that root's section.
        valid_rows, stop = np.array(list(sessions), np.intp), 0
        for request in self.requests:
            start, stop = stop, stop + len(request.batch.askers)
            code, rows, absences = get_measurement(request.link), valid_rows, self.absences
            if code != own_code:
                rows = np.array([r for r, s in sessions.items() if code in s.other_code], np.intp)
                vetoing = silos[np.setdiff1d(valid_rows, rows)].tolist()
                absences = absences + [(silo, Outcome.DISCONNECTED) for silo in vetoing]
            count = min(1 + table.get_size(start, stop) // MAX_REPORT_BYTES, len(rows))
            chunks = np.array_split(rows, count) if count > 1 else [rows]
            for chunk in chunks:
                is_last = chunk is chunks[-1]
                report = LeafReport(
                    batch_id=request.batch.batch_id,
                    age_s=now_s - self.sent_at_s,
                    replied=silos[chunk].tobytes(),
                    boot_stamps=stamps[chunk].tobytes(),
                    replies=memoryview(table.encode_section(start, stop, chunk)),
                    silent=silent * is_last,
                    acknowledged=acknowledged * is_last,
                    deferred=deferred * is_last,
                    absences=absences * is_last,
                )
                yield request.link, report
        self._is_reported, self.report_at_s = True, math.inf
        self.acknowledged, self.deferred, self.absences = set(), set(), []

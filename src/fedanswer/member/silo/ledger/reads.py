"""A silo's operations on the segments in the stores. Sans-IO."""

import math
from bisect import bisect_right
from collections.abc import Iterable

from fedanswer.common.replication import messages
from fedanswer.common.replication.messages import Reply, Request
from fedanswer.common.replication.operations import Operation, QuorumOperation
from fedanswer.common.replication.streams import TAG_BYTES, Extent, RecordKey
from fedanswer.member.silo.ledger.entries import Segment
from fedanswer.member.silo.ledger.replay import compute_segment_digest


class LedgerListing(QuorumOperation):
    """Finds which of the member's records each store of a majority holds."""

    def __init__(self, request_id: int, slot_count: int) -> None:
        super().__init__(messages.ListLedger(request_id), slot_count)

    def count_copies(self, key: RecordKey) -> int:
        """Return how many of `voters` hold the record `key`."""
        copy_count = 0
        for slot in self.voters:
            extents = self.listed_extents[slot]
            if index := bisect_right(extents, (*key, math.inf)):
                copy_count += key < (extents[index - 1].stream, extents[index - 1].end)
        return copy_count


class SegmentRead(Operation):
    """Reads `segments` from one store at a time, starting with `slot`, which tracks the last one.

    A digest identifies each segment, so it needs no majority. `payloads`, by digest, finally lacks
    those of which no store has an intact copy.
    """

    def __init__(
        self, request_id: int, slot_count: int, segments: Iterable[Segment], slot: int
    ) -> None:
        super().__init__(messages.ReadLedger(request_id, []), slot_count)
        self.slot = slot
        self.payloads: dict[bytes, bytes] = {}
        self._missing = {segment.digest: segment for segment in segments}
        self._is_started = False

    def create_requests(self, now_s: float) -> list[tuple[int, Request]]:
        if not self._is_started:
            self._is_started = True
            slots = sorted(self._send_at_s, key=lambda slot: slot != self.slot)
            for rank, slot in enumerate(slots):
                self._send_at_s[slot] = now_s + rank * self.retransmit_interval_s
        return super().create_requests(now_s)

    def _get_request(self, slot: int) -> Request:
        extents = [Extent(*item.key, item.record_index + 1) for item in self._missing.values()]
        return messages.ReadLedger(self.request.request_id, extents)

    def _process_reply(self, slot: int, reply: Reply) -> None:
        if not isinstance(reply, messages.Records):
            return
        payloads = [record.payload[:-TAG_BYTES] for record in reply.records]
        received = {compute_segment_digest(payload): payload for payload in payloads}
        if found := received.keys() & self._missing.keys():
            self.slot = slot
            for digest in found:
                self.payloads[digest] = received[digest]
                del self._missing[digest]
        elif received.keys() & self.payloads.keys():
            return  # The reply to an earlier request.
        else:
            del self._send_at_s[slot]
        self._is_started = False
        self.is_complete = not self._missing or not self._send_at_s

"""Copies what peers hold and this store lacks. Recovery and background repair are this one loop.

For each peer: list its changes since a cursor, copy the missing records, then advance the cursor.
A peer is *covered* once this store holds everything in a complete listing that was requested under
the current incarnation vector.
"""

from collections import defaultdict, deque
from dataclasses import dataclass, field
from itertools import count, filterfalse

from fedanswer.common.replication.messages import (
    Changes,
    CopyRecords,
    Cursor,
    ListChanges,
    Records,
    Request,
    get_majority,
)
from fedanswer.common.replication.streams import Extent, RecordKey, is_ledger_stream
from fedanswer.enclave.store.inventory import Inventory
from fedanswer.enclave.store.manifests import MANIFEST_PREFIX
from fedanswer.enclave.store.storage import Storage

LIST_INTERVAL_S = 0.2
REPAIR_INTERVAL_S = 1.0
COPY_TIMEOUT_S = 3.0
MAX_COPIES_PER_PEER = 2  # A longer queue would delay the other traffic of both machines.
# Each record can cost the peer a disk read, during which it neither votes nor sends heartbeats.
MAX_RECORDS_PER_COPY = 256
# An answer counts as this many ledger entries, so that one request copies about 2 MB.
ANSWER_WEIGHT = 4


@dataclass
class _Copy:
    extents: list[Extent]
    deadline_s: float


@dataclass
class _Peer:
    request_id: int
    cursor: Cursor = field(default_factory=Cursor)
    list_at_s: float = float("-inf")
    copy_at_s: float = float("-inf")
    listing: Changes | None = None
    backlog: deque[Extent] = field(default_factory=deque)
    copies: dict[int, _Copy] = field(default_factory=dict)
    is_covered: bool = False
    is_ready: bool = False
    is_disk_new: bool = False


class Synchronizer:
    def __init__(self, slot: int, storage: Storage) -> None:
        self._storage = storage
        self._vector = storage.vector
        self._request_ids = count()
        self._listed_manifests: dict[bytes, Inventory] = defaultdict(Inventory)  # By boot key.
        peer_slots = (peer_slot for peer_slot in range(len(storage.vector)) if peer_slot != slot)
        self._peers = {peer_slot: _Peer(next(self._request_ids)) for peer_slot in peer_slots}

    def is_caught_up(self) -> bool:
        """Return whether every other slot, or a majority of ready stores, is covered."""
        covered = [peer for peer in self._peers.values() if peer.is_covered]
        ready_count = sum(peer.is_ready for peer in covered)
        majority = get_majority(len(self._vector))
        return len(covered) == len(self._peers) or ready_count >= majority

    def has_new_majority(self) -> bool:
        """Return whether the covered slots with new disks could be all that saved some record."""
        peer_count = sum(peer.is_covered and peer.is_disk_new for peer in self._peers.values())
        return peer_count + self._storage.is_disk_new >= get_majority(len(self._vector))

    def is_on_majority(self, manifest_key: RecordKey) -> bool:
        """Count this store, and the peers whose latest process has listed the manifest."""
        listings = (self._listed_manifests[boot.key] for boot in self._storage.vector)
        copy_count = sum(manifest_key in each for each in (self._storage.inventory, *listings))
        return copy_count >= get_majority(len(self._vector))

    def list_uncovered_slots(self) -> list[int]:
        return [slot for slot, peer in self._peers.items() if not peer.is_covered]

    def reset_cursors(self) -> None:
        """List everything again, because this store has lost a record."""
        self._peers = {slot: _Peer(next(self._request_ids)) for slot in self._peers}

    def handle_changes(self, slot: int, changes: Changes) -> None:
        self._storage.merge_vector(changes.vector)
        for member, head in changes.heads.items():
            self._storage.merge_head(member, head)
        peer = self._peers.get(slot)
        if peer and peer.listing is None and changes.request_id == peer.request_id:
            for extent in changes.extents:
                if extent.stream.startswith(MANIFEST_PREFIX):
                    self._listed_manifests[changes.cursor.boot_key].add_extent(extent)
            peer.listing = changes
            peer.backlog = deque(filterfalse(self._storage.inventory.has_extent, changes.extents))

    def handle_records(self, slot: int, reply: Records) -> None:
        """Complete a copy. The caller commits `reply.records` before `create_requests`."""
        peer = self._peers.get(slot)
        if peer and peer.copies.pop(reply.request_id, None) and not reply.records:
            self._discard_listing(peer)  # The peer no longer holds what it listed.

    def create_requests(self, now_s: float) -> list[tuple[int, Request]]:
        """Update coverage from the committed state, and return the requests to send, by slot."""
        if self._storage.vector != self._vector:
            self._vector = self._storage.vector
            self._discard_coverage()
        requests: list[tuple[int, Request]] = []
        for slot, peer in self._peers.items():
            if peer.backlog and now_s < peer.copy_at_s:
                continue
            if any(copy.deadline_s <= now_s for copy in peer.copies.values()):
                self._discard_listing(peer)
            while len(peer.copies) < MAX_COPIES_PER_PEER and (extents := self._claim_extents(peer)):
                request = CopyRecords(next(self._request_ids), extents)
                peer.copies[request.request_id] = _Copy(extents, now_s + COPY_TIMEOUT_S)
                requests.append((slot, request))
            if peer.listing and not peer.backlog:
                peer.cursor = peer.listing.cursor
                if peer.listing.is_complete:
                    peer.is_covered, peer.is_ready = True, peer.listing.is_ready
                    peer.is_disk_new = peer.listing.is_disk_new
                else:
                    peer.list_at_s = now_s
                self._discard_listing(peer)
            if peer.listing is None and now_s >= peer.list_at_s:
                is_repair = peer.is_covered and self.is_caught_up()
                peer.list_at_s = now_s + (REPAIR_INTERVAL_S if is_repair else LIST_INTERVAL_S)
                # Most records that a repair finds missing are still in transit from their writer.
                peer.copy_at_s = peer.list_at_s if is_repair else now_s
                requests.append((slot, ListChanges(peer.request_id, self._vector, peer.cursor)))
        return requests

    def _discard_coverage(self) -> None:
        # Discarding only the listing of the slot that changed is not enough for a cold start: the
        # listings must all date from a time at which all of their incarnations were running.
        # See journal/store-recovery.md.
        self._peers = {
            slot: _Peer(next(self._request_ids), peer.cursor) for slot, peer in self._peers.items()
        }

    def _discard_listing(self, peer: _Peer) -> None:
        peer.request_id = next(self._request_ids)
        peer.listing = None
        peer.backlog.clear()
        peer.copies.clear()

    def _claim_extents(self, peer: _Peer) -> list[Extent]:
        """Return the next part of the backlog that is neither stored nor requested of any peer."""
        stored = self._storage
        while peer.backlog and not stored.list_missing(peer.backlog[0]):
            peer.backlog.popleft()
        if not peer.backlog:
            return []
        requested = Inventory()
        for other in self._peers.values():
            for copy in other.copies.values():
                for extent in copy.extents:
                    requested.add_extent(extent)
        missing = (part for extent in peer.backlog for part in stored.list_missing(extent))
        unclaimed = (part for extent in missing for part in requested.list_missing(extent))
        claimed, capacity = [], MAX_RECORDS_PER_COPY
        for stream, start, end in unclaimed:
            weight = 1 if is_ledger_stream(stream) else ANSWER_WEIGHT
            record_count = min(end - start, capacity // weight)
            if record_count == 0:
                break
            claimed.append(Extent(stream, start, start + record_count))
            capacity -= record_count * weight
        return claimed

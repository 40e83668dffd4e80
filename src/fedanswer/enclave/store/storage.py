"""One store's durable state, on an append-only log.

The log holds records, metadata and the nodes of one copy-on-write radix tree per stream, which maps
a record's index to its log position. A snapshot holds the tree roots and the inventory, so start-up
reads the snapshot and at most one snapshot interval of the log. A node refers only to earlier
positions, so deleting the start of the log leaves the trees of all later records whole.
"""

from array import array
from bisect import bisect_left
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import lru_cache
from typing import Any, Protocol, cast

import msgspec

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.protocol.encoding import Buffer, decode_message, encode_message
from fedanswer.common.replication.messages import NO_BOOT, LedgerHead, Vector, merge_vectors
from fedanswer.common.replication.streams import (
    FIRST_HEAD_INDEX,
    FIRST_KEY,
    INDEX_BITS,
    LEDGER_PREFIX_BYTES,
    Extent,
    Record,
    RecordKey,
    get_ledger_prefix,
)
from fedanswer.enclave.store.inventory import ChangeHistory, Inventory, iterate_keys
from fedanswer.enclave.store.manifests import MANIFEST_PREFIX, ManifestIndex

SNAPSHOT_INTERVAL_BYTES = 256 * 2**20
# A frame counts as at least this much, which bounds the number of small frames to replay.
MIN_FRAME_WEIGHT_BYTES = 8192
# The interval is at least this multiple of the snapshot's size, which bounds write amplification.
SNAPSHOT_AMORTIZATION = 16
DIGIT_BITS = 8
LEAF_CAPACITY = 2**DIGIT_BITS
CACHED_NODE_COUNT = 256
# A snapshot updates the trees of this share of the streams, and of those with a full leaf. It holds
# the other positions itself, because updating every member's tree stalls all commits.
TREE_UPDATE_SHARE = 1 / 16
TREE_UPDATES_PER_STEP, TREE_POSITIONS_PER_STEP = 16, 2048  # About 2 ms, for which saves wait.

Payloads = dict[bytes, dict[int, bytes]]  # By stream and index.


class Log(Protocol):
    """Checksummed frames at integer positions, and one snapshot. I/O raises OSError."""

    def stage_frame(self, body: bytes) -> int:
        """Buffer `body`, and return its position."""

    def discard_frames(self) -> None:
        """Drop the buffered frames."""

    def sync_frames(self) -> None:
        """Make the buffered frames durable. After a failure, their positions are used again."""

    def read_frame(self, position: int) -> Buffer | None:
        """Return the frame at `position`, or None if it is corrupt."""

    def write_snapshot(self, body: bytes) -> None:
        """Replace the snapshot with one that covers every durable frame."""

    def write_reserved_frame(self, body: bytes) -> None:
        """Durably replace the reserved frame. Only the first call needs free space."""

    def replay_frames(self) -> Iterator[tuple[int, Buffer]]:
        """Yield the intact ones of the reserved frame, the snapshot and the frames after it."""

    def iterate_intact_frames(self) -> Iterator[list[tuple[int, Buffer]]]:
        """Yield the whole log's intact frames with their ascending positions, a few at a time."""


class _Owner(msgspec.Struct, array_like=True, kw_only=True):
    service_id: str = ""  # Encoded after a subclass's fields. Version 0.1 wrote none.
    is_disk_new: bool = False


class _Metadata(_Owner, tag=1):
    vector: Vector
    heads: dict[str, LedgerHead]


class _TreeNode(msgspec.Struct, array_like=True, tag=2):
    children: dict[int, int]


class _Snapshot(_Metadata, tag=3):
    roots: dict[bytes, int]
    extents: list[Extent]
    recent_positions: dict[bytes, dict[int, int]]


class _RecordHeader(msgspec.Struct, array_like=True, tag=0, gc=False):
    """The first fields of a Record."""

    stream: bytes
    index: int


_decode_record_header = msgspec.msgpack.Decoder(_RecordHeader).decode
_Frame = Record | _Metadata | _TreeNode | _Snapshot


def _decode_frame(body: Buffer | None) -> _Frame | None:
    with suppress(ProtocolError):
        return cast(_Frame, decode_message(body or b"", cast(Any, _Frame)))
    return None


def collect_payloads(frames: Iterable[tuple[int, Buffer]]) -> tuple[list[Extent], Payloads]:
    """Return the extents and the payloads of the records in `frames`."""
    inventory, payloads = Inventory(), Payloads()
    for _, body in frames:
        if isinstance(record := _decode_frame(body), Record):
            inventory.add_extent(record.extent)
            payloads.setdefault(record.stream, {})[record.index] = record.payload
    return list(inventory.iterate_extents(b"", FIRST_KEY)), payloads


class Storage:
    """`vector` and the ledger heads are durable after each commit.

    `committed` lists the records in `log`, and `retained` holds those that outlived their log file.
    `inventory` lists both, but omits a record whose last read failed. That failure may be
    transient, so it is never persisted. `archived` lists the answers that `manifests` cover.
    `discovered` has the archives' other segments. It is not trusted, and only directs reads.
    `is_disk_new` holds until a store has caught up on this disk. `was_disk_new` is durable.
    """

    def __init__(
        self,
        log: Log,
        slot_count: int,
        snapshot_interval_bytes: int = SNAPSHOT_INTERVAL_BYTES,
        retained_log: Log | None = None,
    ) -> None:
        self.vector: Vector = (NO_BOOT,) * slot_count
        self.is_disk_new = True
        self.committed = Inventory()
        self.inventory = Inventory()
        self.manifests = ManifestIndex()
        self.archived = self.manifests.records
        self.discovered = ManifestIndex()
        self.retained = (
            Storage(retained_log, slot_count, snapshot_interval_bytes) if retained_log else None
        )
        self.head_history = ChangeHistory[str]()
        self.fence_history = ChangeHistory[str]()
        self._fences: dict[str, Boot] = {}
        self._log = log
        self._service_id = ""
        self._heads: dict[str, LedgerHead] = {}
        self._checkpoint_starts: dict[bytes, RecordKey] = {}  # By ledger prefix.
        self._roots: dict[bytes, int] = {}
        self._recent_positions: dict[bytes, dict[int, int]] = {}  # Not yet in the trees.
        self._due_streams: list[bytes] = []  # Their trees are updated before the next snapshot.
        self._snapshot_interval_bytes = snapshot_interval_bytes
        self._bytes_until_snapshot = snapshot_interval_bytes
        self._read_node = lru_cache(CACHED_NODE_COUNT)(self._read_uncached_node)
        for position, body in log.replay_frames():
            self._replay_frame(position, body)
        if self.retained:
            for extent in self.retained.committed.iterate_extents(b"", FIRST_KEY):
                self.inventory.add_extent(extent)
            keys = iterate_keys(list(self.inventory.iterate_extents(MANIFEST_PREFIX, FIRST_KEY)))
            self._add_manifests(filter(None, map(self.read_record, keys)))
        self._durable_vector, self.was_disk_new = self.vector, self.is_disk_new
        self._durable_head_version = self.head_history.version

    def bind_service(self, service_id: str) -> None:
        """Raise if the log is another service's. The boot's first commit stores `service_id`."""
        if self._service_id not in ("", service_id):
            raise ProtocolError("wrong_service", f"The volume has service_id={self._service_id}")
        self._service_id = service_id

    def get_head(self, member: str) -> LedgerHead:
        return self._heads.get(member, LedgerHead())

    def get_changed_heads(self, after_version: int) -> dict[str, LedgerHead]:
        changes = self.head_history.list_changes(after_version)
        return {member: self._heads[member] for member, _ in changes}

    def get_changed_fences(self, after_version: int) -> dict[str, Boot]:
        if not after_version:
            return dict(self._fences)
        changes = self.fence_history.list_changes(after_version)
        return {member: self._fences[member] for member, _ in changes}

    def merge_head(self, member: str, head: LedgerHead) -> None:
        known = self.get_head(member)
        merged = LedgerHead(max(known.fence, head.fence), max(known.checkpoint, head.checkpoint))
        if merged != known:
            self._heads[member] = merged
            self._checkpoint_starts[get_ledger_prefix(member)] = merged.checkpoint.start
            self.head_history.record_change(member)
        if merged.fence != known.fence:
            self._fences[member] = merged.fence
            self.fence_history.record_change(member)

    def merge_vector(self, vector: Vector) -> None:
        self.vector = merge_vectors(self.vector, vector)

    @property
    def is_vector_durable(self) -> bool:
        return self.vector == self._durable_vector

    def write_reserved_vector(self) -> None:
        """Make only the vector durable, which a full disk allows once this has succeeded."""
        metadata = _Metadata(self.vector, {}, **self._get_owner_fields())
        self._log.write_reserved_frame(encode_message(metadata))
        self._durable_vector = self.vector

    def commit_records(self, records: Iterable[Record]) -> None:
        """Make `records`, the vector and the heads durable with one sync, or raise OSError."""
        heads = self.get_changed_heads(self._durable_head_version)
        if heads or not self.is_vector_durable or self.is_disk_new != self.was_disk_new:
            self._stage_frame(_Metadata(self.vector, heads, **self._get_owner_fields()))
        staged = [(record, self._stage_frame(record)) for record in records]
        self._log.sync_frames()
        self._durable_vector, self.was_disk_new = self.vector, self.is_disk_new
        self._durable_head_version = self.head_history.version
        self._index_records(staged)
        self._add_manifests(record for record, _ in staged)

    def list_missing(self, extent: Extent) -> list[Extent]:
        """Return the parts of `extent` that this store needs and lacks."""
        parts = self.inventory.list_missing(extent)
        return [needed for part in parts for needed in self._list_needed(part)]

    def release_unneeded(self, extent: Extent) -> list[Extent]:
        """Stop holding the unneeded parts of `extent`, and return the other parts."""
        needed = Inventory()
        for part in self._list_needed(extent):
            needed.add_extent(part)
        for part in needed.list_missing(extent):
            self.committed.remove_extent(part)
            self.inventory.remove_extent(part)
        return needed.list_extents(extent.stream)

    def retain_records(self, records: list[Record]) -> None:
        """Move `records` from the log to the retained log."""
        retained = cast(Storage, self.retained)
        retained.write_snapshot_if_due()
        retained.commit_records(records)
        for record in records:
            self.committed.remove_extent(record.extent)

    def restate_metadata(self) -> None:
        """Make the vector, the heads and `committed` independent of the existing log files."""
        self._durable_vector, self._durable_head_version, self._bytes_until_snapshot = (), 0, 0
        self.commit_records([])
        self.write_snapshot_if_due()
        while self._due_streams:
            self.write_snapshot_if_due()

    def read_record(self, key: RecordKey) -> Record | None:
        """Return the record, or None if it is absent or unreadable, and update `inventory`."""
        record = None
        with suppress(OSError):
            frame = key in self.committed and self._read_frame(self._find_position(*key))
            record = frame if isinstance(frame, Record) and frame.key == key else None
        if self.retained and not record:
            record = self.retained.read_record(key)
        if record and key not in self.inventory:
            self.inventory.add_extent(record.extent)
        elif not record and key in self.inventory:
            self.inventory.remove_extent(Extent(*key, key.record_index + 1))
        return record

    def find_suspect_records(self) -> Iterator[tuple[int, list[RecordKey]]]:
        """Check every frame, and then that each committed record's index leads to its own.

        A misdirected write leaves intact frames of other records. Each step yields its number of
        frames, and the records that must be read to be certain.
        """
        extents = self.committed.list_all_extents()
        positions, identities = array("q"), array("q")  # Of the intact records.
        for frames in self._log.iterate_intact_frames():
            for position, body in frames:
                try:
                    header = _decode_record_header(body)
                except msgspec.DecodeError:
                    continue
                positions.append(position)
                identities.append(hash((position, header.stream, header.index)))
            yield len(frames), []
        identities.append(0)  # For a position after the last.
        for stream, start, end in extents:
            for first in range(start - start % LEAF_CAPACITY, end, LEAF_CAPACITY):
                leaf, recent, suspects = {}, self._recent_positions.get(stream, {}), []
                with suppress(OSError):
                    leaf = self._find_leaf(stream, first)
                for index in range(max(first, start), min(first + LEAF_CAPACITY, end)):
                    position = recent.get(index, leaf.get(index - first, -1))
                    identity = identities[bisect_left(positions, position)]
                    if identity != hash((position, stream, index)):
                        suspects.append(RecordKey(stream, index))
                yield INDEX_BITS // DIGIT_BITS + len(suspects), suspects

    def write_snapshot_if_due(self) -> None:
        """Update some trees, and after the last write the snapshot. Repeat it after an OSError."""
        if self._bytes_until_snapshot > 0:
            return
        recent = self._recent_positions
        self._due_streams = self._due_streams or [
            stream
            for rank, (stream, positions) in enumerate(recent.items())
            if rank < TREE_UPDATE_SHARE * len(recent) or len(positions) >= LEAF_CAPACITY
        ]
        roots, position_count = {}, 0
        try:
            for stream in self._due_streams[:TREE_UPDATES_PER_STEP]:
                positions = sorted(recent[stream].items())
                roots[stream] = self._stage_tree(self._roots.get(stream), positions)
                if (position_count := position_count + len(positions)) >= TREE_POSITIONS_PER_STEP:
                    break
        except OSError:
            self._log.discard_frames()
            raise
        self._log.sync_frames()
        self._roots |= roots
        for stream in roots:
            del recent[stream]
        del self._due_streams[: len(roots)]
        if self._due_streams:
            return
        extents = self.committed.list_all_extents()
        fields = self.vector, self._heads, self._roots, extents, self._recent_positions
        body = encode_message(_Snapshot(*fields, **self._get_owner_fields()))
        self._log.write_snapshot(body)
        self._bytes_until_snapshot = max(
            self._snapshot_interval_bytes, SNAPSHOT_AMORTIZATION * len(body)
        )

    def _get_owner_fields(self) -> dict[str, Any]:
        return {"service_id": self._service_id, "is_disk_new": self.is_disk_new}

    def _list_needed(self, extent: Extent) -> list[Extent]:
        """Omit the archived answers, and the ledger entries that a checkpoint has superseded."""
        stream, unneeded = extent.stream, self.archived
        checkpoint = self._checkpoint_starts.get(stream[:LEDGER_PREFIX_BYTES], FIRST_KEY)
        if stream <= checkpoint.stream:
            end = checkpoint.record_index if stream == checkpoint.stream else extent.end
            (unneeded := Inventory()).add_extent(Extent(stream, FIRST_HEAD_INDEX, end))
        return unneeded.list_missing(extent)

    def _find_position(self, stream: bytes, index: int) -> int | None:
        position = self._recent_positions.get(stream, {}).get(index)
        if position is None:
            return self._find_leaf(stream, index).get(index % LEAF_CAPACITY)
        return position

    def _find_leaf(self, stream: bytes, index: int) -> dict[int, int]:
        node = self._read_node(self._roots.get(stream))
        for shift in reversed(range(DIGIT_BITS, INDEX_BITS, DIGIT_BITS)):
            node = self._read_node(node.get(_get_digit(index, shift)))
        return node

    def _stage_tree(
        self, root: int | None, positions: list[tuple[int, int]], bit_count: int = INDEX_BITS
    ) -> int:
        """Stage a copy of the tree at `root` with the sorted (index, position) pairs added."""
        children, shift = dict(self._read_node(root)), bit_count - DIGIT_BITS
        if shift == 0:
            children |= {index % LEAF_CAPACITY: position for index, position in positions}
            return self._stage_frame(_TreeNode(children))
        start = 0
        while start < len(positions):
            index = positions[start][0]
            end = bisect_left(positions, (((index >> shift) + 1) << shift,), start)
            digit = _get_digit(index, shift)
            children[digit] = self._stage_tree(children.get(digit), positions[start:end], shift)
            start = end
        return self._stage_frame(_TreeNode(children))

    def _stage_frame(self, frame: _Frame) -> int:
        body = encode_message(frame)
        self._bytes_until_snapshot -= max(len(body), MIN_FRAME_WEIGHT_BYTES)
        return self._log.stage_frame(body)

    def _read_frame(self, position: int | None) -> _Frame | None:
        return None if position is None else _decode_frame(self._log.read_frame(position))

    def _read_uncached_node(self, position: int | None) -> dict[int, int]:
        # The records below a corrupt node read as corrupt, and repair inserts them again.
        frame = self._read_frame(position)
        return frame.children if isinstance(frame, _TreeNode) else {}

    def _index_records(self, located: Iterable[tuple[Record, int]]) -> None:
        """Record each position, and add one extent for each run of consecutive records."""
        stream, start, end = b"", 0, 0
        for record, position in located:
            if record.index != end or record.stream != stream:
                if start < end:
                    self._add_extent(Extent(stream, start, end))
                stream, start = record.stream, record.index
            self._recent_positions.setdefault(stream, {})[record.index] = position
            end = record.index + 1
        if start < end:
            self._add_extent(Extent(stream, start, end))

    def _add_manifests(self, records: Iterable[Record]) -> None:
        for record in records:
            if self.retained and record.stream.startswith(MANIFEST_PREFIX):
                with suppress(ProtocolError):  # An edited disk must not stop its peers.
                    self.manifests.add_manifest(record)

    def _add_extent(self, extent: Extent) -> None:
        self.committed.add_extent(extent)
        self.inventory.add_extent(extent)

    def _replay_frame(self, position: int, body: Buffer) -> None:
        self._bytes_until_snapshot -= max(len(body), MIN_FRAME_WEIGHT_BYTES)
        frame = _decode_frame(body)
        if isinstance(frame, Record):
            self._index_records([(frame, position)])
        if isinstance(frame, _Metadata):
            if len(frame.vector) != len(self.vector):
                message = f"The log has {len(frame.vector)} slots, not {len(self.vector)}"
                raise ProtocolError("wrong_slot_count", message)
            self._service_id = frame.service_id or self._service_id
            self.is_disk_new = frame.is_disk_new
            self.merge_vector(frame.vector)
            for member, head in frame.heads.items():
                self.merge_head(member, head)
        if isinstance(frame, _Snapshot):
            self._roots, self._recent_positions = frame.roots, frame.recent_positions
            for extent in frame.extents:
                self._add_extent(extent)


def _get_digit(index: int, shift: int) -> int:
    return (index >> shift) & ((1 << DIGIT_BITS) - 1)

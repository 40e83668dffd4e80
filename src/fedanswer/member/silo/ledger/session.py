"""One boot's use of the ledger: recovery, appends, checkpoints and repair. Sans-IO.

The ledger is a head and segments. The head is the last checkpoint and the records after it, and
every boot reads it from a majority of stores. Segments hold the history. Each is uploaded once, and
downloaded only by a silo that lacks it (journal/ledger-history.md).

The methods are generators of steps, which `DurableLedger` and the simulation execute.
"""

from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from copy import copy, deepcopy
from functools import partial
from itertools import chain
from random import Random
from typing import Any, NamedTuple, Protocol, TypeVar, Union

from fedanswer.common.errors import FedanswerError, RefusalError, VerificationError
from fedanswer.common.replication.messages import NO_BOOT, Vector
from fedanswer.common.replication.operations import FencedError, Operation
from fedanswer.common.replication.streams import (
    FIRST_HEAD_INDEX,
    FIRST_KEY,
    RecordKey,
    get_ledger_boot,
)
from fedanswer.common.replication.writer import Writer
from fedanswer.member.silo.ledger import tickets
from fedanswer.member.silo.ledger.entries import (
    TARGET_ENTRY_BYTES,
    Bundle,
    Checkpoint,
    Entry,
    LedgerState,
    LogAnchor,
    Manifest,
    Reservation,
    Retraction,
    Segment,
    split_by_size,
    split_entry,
)
from fedanswer.member.silo.ledger.reads import LedgerListing, SegmentRead
from fedanswer.member.silo.ledger.replay import (
    Codec,
    Replay,
    compute_segment_digest,
    describe_segment,
    is_segment,
)
from fedanswer.member.silo.release_chain import create_gap

RETRY_DELAY_S, MAX_RETRY_DELAY_S = 0.2, 2.0
MIN_CHECKPOINT_BYTES = 256 * 1024
# All ledgers grow in step, so each boot raises its threshold by a random share of up to this.
CHECKPOINT_JITTER = 0.5
MIN_BULK_BYTES = 32 * 1024
# The link stays busy while some downloads wait for the disk. A store queues 8 MiB for a member.
DOWNLOAD_BYTES = 2**20
DOWNLOAD_CONCURRENCY = 6

T = TypeVar("T")
OperationType = TypeVar("OperationType", bound=Operation)


class DiskCall(NamedTuple):
    """A step whose result is that of the blocking `function`."""

    function: Callable[[], object]


class Condition(NamedTuple):
    """A step that ends once other steps have made `predicate` true."""

    predicate: Callable[[], bool]


# A float is a delay in seconds, and the items of a list run concurrently.
Step = Union[Operation, DiskCall, Condition, float, list["Steps[Any]"]]  # noqa: UP007
Steps = Generator[Step, Any, T]


class LedgerDisk(Protocol):
    """The local copy, and the high-water mark. Only the last two methods raise OSError."""

    def read_log(self) -> list[tuple[RecordKey, bytes]]:
        """Return the intact records of the log, ordered by key."""

    def append_log(self, records: Sequence[tuple[RecordKey, bytes]]) -> None: ...

    def start_checkpoint(self) -> None:
        """Separate the records that `finish_checkpoint` deletes from all later ones."""

    def finish_checkpoint(self) -> None:
        """Delete the records before `start_checkpoint`, unless a write has failed since."""

    def list_segments(self) -> set[bytes]:
        """Return the digests of the stored segments."""

    def read_segments(self, digests: Iterable[bytes]) -> dict[bytes, bytes]:
        """Return the payloads of the intact ones of `digests`."""

    def write_segments(self, payloads: Mapping[bytes, bytes]) -> None: ...

    def read_mark(self) -> RecordKey | None: ...

    def write_mark(self, mark: RecordKey) -> None:
        """Durably raise the mark to at least `mark`."""

    def record_store_loss(self) -> None:
        """Durably note that a majority of stores lost confirmed records."""


class IncompleteLedgerError(FedanswerError):
    """Neither the stores nor the local copy can supply a confirmed entry."""

    def __init__(self, cause: str) -> None:
        super().__init__("incomplete_ledger", cause)


class LedgerSession:
    """Steps wait for the stores indefinitely, and raise FencedError once a later boot takes over.

    Run `recover_ledger` first. After it, any steps may be concurrent with one `maintain_ledger`.
    A bulk read is repeated only after `read_timeout_s`, because its reply may fill a slow link.
    """

    def __init__(
        self, writer: Writer, key: bytes, codec: Codec, disk: LedgerDisk, read_timeout_s: float
    ) -> None:
        self.confirmed_bytes = 0
        self.checkpoint_count = 0
        self.repair_count = 0
        self.is_loss_accepted = False
        self.was_disk_current = False  # At the boot, it had every record that the stores had.
        # In a pair: the disk's ticket, without which the takeover is unconditional, and its writer.
        self.condition: RecordKey | None = None
        self.write_ticket: Callable[[RecordKey], None] | None = None
        self.condition_listing: LedgerListing | None = None  # After a conditional takeover's fence.
        self._writer = self._segment_writer = self._ticket_writer = writer
        self._confirmed_index = FIRST_HEAD_INDEX  # A majority holds this boot's head up to here.
        self._stalled_index = FIRST_HEAD_INDEX  # New uploads wait until this one is confirmed.
        self._key = key
        self._codec = codec
        self._disk = disk
        self._read_timeout_s = read_timeout_s
        self._replay = Replay()
        self._fenced_error: FencedError | None = None
        self._head_index = self._head_bytes = self._checkpoint_bytes = 0
        self._threshold_factor = 1.0
        self._audited_vector: Vector = ()
        self._download_slot = 0
        self._bulk_uploads: list[Steps[Any]] = []  # The first is in flight.

    @property
    def state(self) -> LedgerState:
        return self._replay.state

    @property
    def ticket(self) -> RecordKey:
        """The ticket that the next `revoke_ticket` revokes."""
        return RecordKey(self._writer.stream, self._ticket_writer.next_index)

    def recover_ledger(self, unix_time_s: float) -> Steps[None]:
        """Fence earlier boots, and make both copies hold their union.

        Raises IncompleteLedgerError unless `is_loss_accepted`, and can then be repeated.
        Raises OutOfSyncError, and writes no record, unless `condition` holds after the fence.
        """
        mark = yield DiskCall(self._disk.read_mark)
        reservations = []
        for key, payload in (yield DiskCall(self._disk.read_log)):
            if isinstance(entry := self._codec.decode_entry(payload), Reservation):
                reservations.append((key.stream, entry))
                entry = Bundle(())
            self._replay.apply_record(key, entry)
        local_ends = dict(self._replay.end_indexes)
        if not (is_first_attempt := self._writer.boot == NO_BOOT):
            stored = yield from self._read_head()
        else:
            try:
                stored = yield from self._start_boot(mark, unix_time_s)
            except FencedError:  # A dead predecessor's fence may have reached only a minority.
                stored = yield from self._start_boot(mark, unix_time_s)
        # A later boot has served with the stores' reservations. What only this disk has of a
        # superseded boot was never confirmed, and would change the usage now.
        last_stream = max(stored.end_indexes, default=b"") if stored.has_reached(mark) else b""
        for stream, reservation in reservations:
            if stream >= last_stream:
                self.state.apply_entry(reservation)
        listing = yield from self._check_condition()
        if self.write_ticket:
            if self.condition != (ticket := tickets.create_owner_ticket(self._writer.stream)):
                self.condition, self.condition_listing = ticket, listing
            yield DiskCall(partial(self.write_ticket, self.condition))
        self.was_disk_current = is_first_attempt and local_ends == self._replay.end_indexes
        if not self._replay.has_reached(mark):
            self._report_loss("the stores and data_directory are older than the high-water mark")
        listing = yield from self._list_records()
        confirmed = [s.key for s in stored.state.segments.values() if mark and s.key < mark]
        if not (stored.has_reached(mark) and all(map(listing.count_copies, confirmed))):
            yield DiskCall(self._disk.record_store_loss)
        local_digests = yield DiskCall(self._disk.list_segments)
        segments = sorted(self.state.segments.values())
        missing = (segment for segment in segments if segment.digest not in local_digests)
        groups = split_by_size(missing, lambda segment: segment.size, DOWNLOAD_BYTES)
        yield [self._download_groups(groups) for _ in range(DOWNLOAD_CONCURRENCY)]
        # An unconfirmed segment may be on a minority, and no checkpoint may depend on that.
        unsafe = [s for s in segments if listing.count_copies(s.key) < len(listing.voters)]
        for segment in unsafe:  # No record is written until nothing can fail.
            yield from self.read_segments([segment])
        yield from self._restore_segments(unsafe)
        if self.is_loss_accepted:
            self.state.apply_entry(create_gap(self.state.get_entries(LogAnchor), unix_time_s))
        yield from self.write_checkpoint()
        self._audited_vector, self.is_loss_accepted = listing.vector, False

    def append_entries(self, entries: Iterable[Entry]) -> Steps[None]:
        """End once the stores and the mark have `entries`, and all that `state` has now."""
        end_index = self._writer.next_index
        yield from self._append_parts(chain.from_iterable(map(split_entry, entries)))
        yield from self._wait_for_confirmation(end_index)
        mark = RecordKey(self._writer.stream, self._confirmed_index)
        yield DiskCall(partial(self._disk.write_mark, mark))

    def defer_uploads(self) -> None:
        """Write later appends only to the disk, until the stores have confirmed the pending ones.

        Otherwise the retransmissions of all silos would grow for as long as an outage lasts.
        """
        if self._confirmed_index >= self._stalled_index:
            self._stalled_index = self._writer.next_index

    def revoke_ticket(self) -> Steps[None]:
        """End once no takeover on the condition of `ticket` can succeed."""
        for append in self._ticket_writer.create_appends([self._codec.encode_entry(Bundle(()))]):
            yield from self._run_operation(append)
        yield from self._confirm_revocation()

    def _confirm_revocation(self) -> Steps[None]:
        """A takeover that had fenced by now may have listed the stores before their append."""
        yield from self._run_operation(self._writer.create_fence_read())
        if (fence := max(self._writer.fences.values())) > self._writer.boot:
            raise FencedError(fence)

    def _check_condition(self) -> Steps[LedgerListing | None]:
        if self.condition is None:
            return None
        listing = yield from self._list_records()
        tickets.check_ticket(self.condition, listing)
        return listing

    def maintain_ledger(self, vector: Vector = ()) -> Steps[None]:
        """Refill stores that lost records, and replace a head that has doubled.

        `vector` is that of a recent fence read. Without one, this reads and checks the fence.
        """
        if not vector:
            vector = (yield from self._run_operation(self._writer.create_fence_read())).vector
        if (fence := max(self._writer.fences.values())) > self._writer.boot:
            raise FencedError(fence)
        if vector != self._audited_vector:  # A store has restarted.
            yield from self._repair_stores()
        if self._head_bytes > self._threshold_factor * max(
            2 * self._checkpoint_bytes, MIN_CHECKPOINT_BYTES
        ):
            yield from self.write_checkpoint()

    def write_checkpoint(self) -> Steps[None]:
        """Restate `state`, and start the head there. Appends continue meanwhile."""
        yield DiskCall(self._disk.start_checkpoint)
        start, self._head_bytes = self._writer.next_index, 0
        parts = chain.from_iterable(map(split_entry, list(self.state)))
        yield from self._wait_for_confirmation(start)  # `parts` refer to earlier segments.
        self._checkpoint_bytes = yield from self._append_parts(parts)
        yield from self._append_parts([Checkpoint(start, dict(self._replay.end_indexes))])
        yield from self._run_operation(self._writer.create_checkpoint_marker(start))
        self._head_index = start
        yield DiskCall(self._disk.finish_checkpoint)
        self.checkpoint_count += 1

    def read_segments(self, segments: Sequence[Segment]) -> Steps[dict[bytes, bytes]]:
        """Return the payloads of `segments` by digest, and restore the local copies of them."""
        digests = [segment.digest for segment in segments]
        payloads: dict[bytes, bytes] = yield DiskCall(partial(self._disk.read_segments, digests))
        if missing := [segment for segment in segments if segment.digest not in payloads]:
            request_id, slot_count = self._writer.create_request_id(), self._writer.slot_count
            read = SegmentRead(request_id, slot_count, missing, self._download_slot)
            read = yield from self._run_bulk_read(read)
            self._download_slot = read.slot
            yield DiskCall(partial(self._disk.write_segments, read.payloads))
            payloads |= read.payloads
        for digest in set(digests) - payloads.keys():
            self._report_loss("neither the stores nor data_directory hold one of its segments")
            self.state.segments.pop(digest, None)
        return payloads

    def _report_loss(self, cause: str) -> None:
        if not self.is_loss_accepted:
            raise IncompleteLedgerError(cause)

    def _start_boot(self, mark: RecordKey | None, unix_time_s: float) -> Steps[Replay]:
        yield from self._check_condition()  # This only spares the active silo a fence.
        yield from self._run_operation(self._writer.create_fence_read())
        marked_boot = get_ledger_boot(mark.stream) if mark else NO_BOOT
        self._writer.start_boot(self._key, unix_time_s, marked_boot)
        self._threshold_factor = 1 + Random(self._writer.boot.key).uniform(0, CHECKPOINT_JITTER)
        self._writer.next_index = 0
        self._segment_writer = copy(self._writer)
        self._writer.next_index = tickets.FIRST_TICKET_INDEX
        self._ticket_writer = copy(self._writer)
        self._writer.next_index = FIRST_HEAD_INDEX
        return (yield from self._read_head())

    def _read_head(self) -> Steps[Replay]:
        """Merge the stores' head into `state`, and return what the stores alone hold."""
        stored = Replay()
        start: RecordKey | None = FIRST_KEY
        while start:
            try:
                read = yield from self._run_bulk_read(self._writer.create_ledger_read(start))
            except VerificationError as error:
                self._report_loss(error.message)
                break
            segments = {}
            for key, payload in read.get_records():
                entry = self._codec.decode_entry(payload)
                if is_segment(key, entry, payload):
                    segments[compute_segment_digest(payload)] = payload
                    entry = describe_segment(key, entry, payload)
                for replay in (self._replay, stored):
                    replay.apply_record(key, entry)
            yield DiskCall(partial(self._disk.write_segments, segments))
            start = read.get_next_start()
        return stored

    def _list_records(self) -> Steps[LedgerListing]:
        listing = LedgerListing(self._writer.create_request_id(), self._writer.slot_count)
        listing = yield from self._run_operation(listing)
        self._download_slot = next(iter(listing.voters))  # It replied first.
        return listing

    def _download_groups(self, groups: Iterator[Sequence[Segment]]) -> Steps[None]:
        for group in groups:
            yield from self.read_segments(group)

    def _repair_stores(self) -> Steps[None]:
        """Every majority holds each confirmed record, unless the stores were rolled back."""
        end = RecordKey(self._writer.stream, self._confirmed_index)
        segments = list(self.state.segments.values())
        listing = yield from self._list_records()
        lost = [segment for segment in segments if not listing.count_copies(segment.key)]
        head = (RecordKey(end.stream, index) for index in range(self._head_index, end.record_index))
        if lost or not all(map(listing.count_copies, head)):
            yield DiskCall(self._disk.record_store_loss)
            yield from self._restore_segments(lost)
            yield from self.write_checkpoint()
            self.repair_count += 1
        self._audited_vector = listing.vector

    def _restore_segments(self, segments: Iterable[Segment]) -> Steps[None]:
        """Upload `segments` again. The next checkpoint records their new keys."""
        for segment in segments:
            for payload in (yield from self.read_segments([segment])).values():
                entry = self._codec.decode_entry(payload)
                self.state.apply_entry((yield from self._upload_segment(entry, payload)))

    def _upload_segment(self, entry: Entry, payload: bytes) -> Steps[Manifest]:
        key = RecordKey(self._writer.stream, self._segment_writer.next_index)
        write = partial(self._disk.write_segments, {compute_segment_digest(payload): payload})
        yield from self._write_copies(self._segment_writer, [payload], DiskCall(write))
        return describe_segment(key, entry, payload)

    def _append_parts(self, parts: Iterable[Entry]) -> Steps[int]:
        """Return the bytes added to the head. Other appends pass between the bounded requests."""
        group, segment_entries = [], []
        group_size = total_size = 0
        for entry in parts:
            payload = self._codec.encode_entry(entry)
            if isinstance(entry, Retraction | Bundle) and len(payload) >= TARGET_ENTRY_BYTES:
                segment_entries.append(entry)
                upload = self._upload_segment(entry, payload)
                entry = yield from self._pace_upload(upload, len(payload))
                payload = self._codec.encode_entry(entry)
            group.append((entry, payload))
            if (group_size := group_size + len(payload)) >= TARGET_ENTRY_BYTES:
                total_size += yield from self._pace_upload(self._append_records(group), group_size)
                group, group_size = [], 0
        if group:
            total_size += yield from self._pace_upload(self._append_records(group), group_size)
        for entry in segment_entries:
            self.state.discard_entry(entry)
        return total_size

    def _pace_upload(self, upload: Steps[T], size: int) -> Steps[T]:
        """Run one bulk upload at a time, so that a small append queues behind at most one."""
        if size < MIN_BULK_BYTES:
            return (yield from upload)
        self._bulk_uploads.append(upload)
        try:
            yield Condition(lambda: self._bulk_uploads[0] is upload)
            return (yield from upload)
        finally:
            self._bulk_uploads.remove(upload)

    def _append_records(self, records: Sequence[tuple[Entry, bytes]]) -> Steps[int]:
        start, payloads = self._writer.next_index, [payload for _, payload in records]
        log_records, size = [], sum(map(len, payloads))
        for index, (entry, payload) in enumerate(records, start):
            self._replay.apply_record(key := RecordKey(self._writer.stream, index), entry)
            log_records.append((key, payload))
        self._head_bytes += size
        try:
            write = DiskCall(partial(self._disk.append_log, log_records))
            yield from self._write_copies(self._writer, payloads, write)
        except FencedError as error:
            self._fenced_error = error
        yield from self._wait_for_confirmation(start)
        self._confirmed_index = start + len(records)
        return size

    def _write_copies(
        self, writer: Writer, payloads: list[bytes], local_write: DiskCall
    ) -> Steps[None]:
        def write_locally() -> Steps[None]:
            yield local_write

        def upload(append: Operation, stalled_index: int = self._stalled_index) -> Steps[None]:
            if self._confirmed_index < stalled_index:
                yield from self._wait_for_confirmation(stalled_index)
            yield from self._run_operation(append)

        yield [write_locally(), *map(upload, writer.create_appends(payloads))]
        self.confirmed_bytes += sum(map(len, payloads))

    def _wait_for_confirmation(self, end_index: int) -> Steps[None]:
        yield Condition(lambda: self._confirmed_index >= end_index or bool(self._fenced_error))
        if self._fenced_error:
            raise self._fenced_error

    def _run_bulk_read(self, operation: OperationType) -> Steps[OperationType]:
        operation.retransmit_interval_s = self._read_timeout_s
        return self._run_operation(operation)

    def _run_operation(self, operation: OperationType) -> Steps[OperationType]:
        """Return a copy of `operation` that succeeded. A repeated append keeps its indexes."""
        delay_s = RETRY_DELAY_S
        while True:
            attempt = deepcopy(operation, {id(operation.request): operation.request})
            try:
                yield attempt
                return attempt
            except RefusalError:
                yield delay_s
                delay_s = min(delay_s + RETRY_DELAY_S, MAX_RETRY_DELAY_S)

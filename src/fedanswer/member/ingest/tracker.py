"""Record each document's version in the ledger, and compare the disk with it at each boot.

A silo is complete if it has each unretracted document's last recorded version, or that of a later
import that failed. The catalog holds the token of each entry at which the disk was complete, so the
other versions of a disk that has the newest token are later ones, which a boot records. The number
of the catalog's tokens follows that token. While both are current, a boot has nothing to compare.
"""

import secrets
import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import compress, filterfalse, islice, zip_longest

import msgspec
import numpy as np

from fedanswer.common.errors import FedanswerError
from fedanswer.common.logs import log_event
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.sources import DEFAULT_SOURCE
from fedanswer.member.index.arrays import find_sorted, get_prefixes, pack_references
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.types import (
    ANY_VERSION,
    DELETED_VERSION,
    KEYLESS_FLAG,
    NO_VERSION,
    RESTRICTED_FLAG,
    SAR_FLAG,
    TOMBSTONE_FLAG,
)
from fedanswer.member.ingest.changes import (
    NO_TEXT,
    Rules,
    apply_change,
    get_marking_level,
    release_record,
    withhold_record,
)
from fedanswer.member.ingest.history import (
    PAIR_BYTES,
    VersionTable,
    create_table,
    encode_pairs,
    list_versions,
    resolve_losses,
    select_chain,
)
from fedanswer.member.ingest.legacy_imports import BatchReplay, describe_batches, list_lost_batches
from fedanswer.member.ingest.possible_copies import CopyState, PossibleCopies
from fedanswer.member.ingest.recovery import Origin, Recovery, Selection
from fedanswer.member.ingest.sources import SourceRegistry
from fedanswer.member.ingest.upgrade_review import list_corrections
from fedanswer.member.ingest.version_plan import DETAILS_DTYPE, VersionPlan, describe_records
from fedanswer.member.silo.admin.messages import MAX_BATCH_DOCUMENTS, MissingImport
from fedanswer.member.silo.ledger.entries import (
    TARGET_ENTRY_BYTES,
    LedgerState,
    SourceValue,
    Versions,
    split_by_size,
)
from fedanswer.member.storage.building import compute_digests
from fedanswer.member.storage.collection import Collection

TOKEN_BYTES = 16
MAX_ENTRY_PAIRS = TARGET_ENTRY_BYTES // PAIR_BYTES
UNKNOWN_SOURCE = "the imports before release 0.4.0"
_BASELINE = Origin(None, "")
_DELETION = Document("-", NO_TEXT, tombstone="absence")

# Receives which written versions to store, and a token. It returns as `commit_write` does.
WriteDocuments = Callable[[Array, bytes | None], Array | None]


def _append_count(token: bytes, token_count: int) -> bytes:
    return token + token_count.to_bytes(8)


def _split_bytes(content: bytes, size: int) -> Iterator[bytes]:
    return (content[start : start + size] for start in range(0, len(content), size))


def _split_documents(documents: Iterable[Document]) -> Iterator[list[Document]]:
    remaining = iter(documents)
    while batch := list(islice(remaining, MAX_BATCH_DOCUMENTS)):
        yield batch


class ImportTracker:
    """Creates the entries for `collection`, which wait in `pending_entries` for the ledger.

    `replay` is set while the disk lacks batches of a release before 0.4.0, and `recovery` while it
    lacks versions or an import that started then runs. A commit and its entry both hold `lock`, so
    entries have the order of commits. While it `has_searchable_copies`, a write has failed to
    restrict a possible copy, so the silo must not answer until `withhold_copies` succeeds.
    """

    def __init__(self, collection: Collection) -> None:
        self.collection = collection
        self.lock = threading.RLock()
        # An import takes it before `lock`. A transaction holds it while it resolves its conflicts.
        self.commit_lock = threading.Lock()
        # Its holder clears this while a client's new retraction must wait for its commit.
        self.admits_retractions = threading.Event()
        self.admits_retractions.set()
        self.sources = SourceRegistry(self.lock, self._add_source_value)
        self.possible_copies = PossibleCopies(self._add_source_value)
        self.has_searchable_copies = False
        self.pending_entries: deque[Versions | SourceValue] = deque()
        self.entry_count = 0
        self.recovery: Recovery | None = None
        self.replay: BatchReplay | None = None
        self._store = collection.store
        self._recovery_user_count = 0
        self._lost_keys = np.empty(0, np.uint64)  # Given up by `accept-loss`, until their import.
        self._unlabeled_keys = self._lost_keys  # Recorded at boot, until an import has them.
        self._legacy_imports: list[MissingImport] = []
        self._head_token = self._stored_token = b""
        self._is_upgraded = True
        self._epoch = self._token_count = self._last_arrival_s = 0

    def load_ledger(self, state: LedgerState, boot_counter: int) -> None:
        """Call this once, after the ledger's retractions are applied and before any import."""
        entries, tokens = state.get_entries(Versions), self.collection.get_import_tokens()
        chain, legacy_entries = select_chain(entries), state.get_required_imports()
        values = state.get_entries(SourceValue)
        with self.lock:
            sequences = (entry.sequence for group in (entries, values) for entry in group)
            self._epoch = max([boot_counter, *(epoch + 1 for epoch, _ in sequences)])
            self.sources.load_values(values)
            self.possible_copies.load_values(values)
            self._token_count, self._head_token = len(tokens), chain[-1].token if chain else b""
            self._last_arrival_s = max((entry.last_arrival_s for entry in chain), default=0)
            self._legacy_imports = describe_batches(list_lost_batches(legacy_entries, ()))
            lacks_baseline = bool(legacy_entries) and all(entry.source for entry in chain)
            if lacks_baseline and (lost_batches := list_lost_batches(legacy_entries, tokens)):
                self.replay = BatchReplay(lost_batches)
            # An interrupted review has deleted documents without a token or an entry.
            self._is_upgraded = is_upgraded = chain[-1].is_upgraded if chain else not legacy_entries
            if (token := _append_count(self._head_token, len(tokens))) in tokens and is_upgraded:
                self._stored_token = token
            else:
                if self._head_token in {token[:TOKEN_BYTES] for token in tokens}:
                    self._stored_token = self._head_token
                self._compare_versions(chain)
            if lacks_baseline and not self.replay:
                self._record_baseline()
            if not is_upgraded:
                self._review_earlier_documents(chain)
            if self.recovery:  # A disk from before a retraction has its possible copies' content.
                ids = self.possible_copies.list_withheld_ids()
                stored = self._store.read_by_ids(self._store.snapshot, ids).values()
                self.restore_documents([withhold_record(d) for d in stored if not d.tombstone])
            with suppress(FedanswerError):
                self.withhold_copies()
            self._finish_recovery()

    @property
    def is_complete(self) -> bool:
        recovery = self.recovery
        return not (self.replay or (recovery and recovery.missing_counts))

    def has_stale_source(self, now_s: float) -> bool:
        """Return whether a source is overdue, or rows wait for the member. This takes no lock."""
        return self.sources.has_stale_source(now_s) or bool(self.possible_copies.stored_ids)

    def get_missing_imports(self) -> list[MissingImport]:
        """Return the imports of the missing documents, oldest first. This takes no lock."""
        missing = describe_batches(replay.remaining) if (replay := self.replay) else []
        counts = recovery.missing_counts if (recovery := self.recovery) else {}
        for origin, count in counts.items():
            if origin.label is not None:
                missing.append(MissingImport(origin.label, count, origin.source))
            else:  # The ledger does not say which of an earlier release's imports has a document.
                missing += self._legacy_imports or [MissingImport(UNKNOWN_SOURCE, count)]
        return missing

    @contextmanager
    def use_recovery(self) -> Iterator[Recovery | None]:
        """Yield the recovery of an incomplete silo, which stays current until the block ends."""
        with self.lock:
            recovery = None if self.is_complete else self.recovery
            self._recovery_user_count += bool(recovery)
        try:
            yield recovery
        finally:
            with self.lock:
                self._recovery_user_count -= bool(recovery)
                self._finish_recovery()

    def select_versions(self, plan: VersionPlan, rules: Rules) -> Selection:
        with self.lock:
            if self.recovery and plan.candidates:
                return self.recovery.select_versions(plan.candidates, rules)
        is_recorded = np.ones(len(plan.keys), np.bool_)
        return Selection(is_recorded, ~is_recorded, ~is_recorded)

    def commit_batch(
        self, plan: VersionPlan, write_documents: WriteDocuments, rules: Rules, origin: Origin
    ) -> tuple[Selection, Array] | None:
        """Return which records were confirmed and which were blocked, or None if `plan` is stale.

        Even an unchanged batch gets an entry, which supersedes other disks' failed imports.
        """
        token, keys, digests = secrets.token_bytes(TOKEN_BYTES), plan.keys, plan.digests
        with self.lock:
            selection, stored_token = self.select_versions(plan, rules), self._get_token(token)
            is_selected = (selection.is_recorded | selection.is_provisional)[plan.is_written]
            blocked = write_documents(is_selected, stored_token)
            if blocked is None:
                return None
            if stored_token:
                self._stored_token, self._token_count = stored_token, self._token_count + 1
            is_blocked = np.zeros(len(keys), np.bool_)
            is_blocked[plan.is_written] = blocked
            is_lost = find_sorted(self._lost_keys, keys)[0]
            is_recorded = plan.is_written | self.find_unrecorded(keys)
            if self.recovery:
                is_recorded |= self.recovery.find_unconfirmed(keys, digests)
                # Recovering an accepted version does not make it newer than the lost one.
                is_lost &= self.recovery.find_repeated(keys, digests)
                self.recovery.discard_keys(keys[is_lost])
                is_recorded &= ~is_lost
            is_recorded &= selection.is_recorded & ~is_blocked
            is_listed = find_sorted(np.sort(keys[is_recorded]), plan.earlier_pairs[0])[0]
            earlier_pairs = encode_pairs(*(column[is_listed] for column in plan.earlier_pairs))
            details = plan.describe_records(is_recorded)
            keys, digests = keys[is_recorded], digests[is_recorded]
            self._record_versions(keys, digests, origin, details, earlier_pairs, token)
        return selection, is_blocked

    def find_unrecorded(self, keys: Array) -> Array:
        """Return which of `keys` an import must record even if it leaves them unchanged."""
        is_lost = find_sorted(self._lost_keys, keys)[0]
        return np.asarray(is_lost | find_sorted(self._unlabeled_keys, keys)[0])

    def follow_replay(self, documents: Sequence[Document]) -> None:
        """Note that an import has committed `documents`."""
        with self.lock:
            if self.replay:
                self.replay.add_documents(documents)
                if not self.replay.remaining:
                    self._record_baseline()

    def record_absence(self, keys: Array, origin: Origin) -> int:
        """Give up and count those of `keys`, which a snapshot lacks, that are still missing."""
        with self.lock:
            if not self.recovery:
                return 0
            keys = np.intersect1d(keys, self.recovery.list_missing_keys())
            self._record_versions(keys, np.full(len(keys), DELETED_VERSION, np.uint64), origin)
        return len(keys)

    def find_expected_ids(self, document_ids: list[str]) -> set[str]:
        """Return those of `document_ids` that a recovery knows to have been imported."""
        recovery = self.recovery
        return set(filter(recovery.is_id_known, document_ids)) if recovery else set()

    def restrict_outdated_documents(self) -> int:
        """Record the result too, because it satisfies no outdated document on another disk."""
        with self.lock:
            keys, digests, *_ = self._store.list_versions()
            outdated_keys = keys[digests == ANY_VERSION]
            document_count = self.collection.restrict_outdated_documents()
            if self.is_complete:
                keys, digests, *_ = self._store.list_versions()
                is_changed = np.isin(keys, outdated_keys)
                self._record_versions(keys[is_changed], digests[is_changed], _BASELINE)
                self._finish_recovery()
        return document_count

    def withhold_copies(self, new_ids: Iterable[str] = ()) -> None:
        """Add `new_ids` to the possible copies, and restrict any stored one that is searchable."""
        copies = self.possible_copies
        if not (new_ids or copies.has_states):
            return
        with self.lock:
            copies.set_states(new_ids, CopyState.WITHHELD)
            ids = copies.list_withheld_ids()
            references = pack_references(map(self._store.get_reference, ids))
            digests, flags = self._store.find_digests_and_flags(references)
            is_stored = (digests != NO_VERSION) & (flags & TOMBSTONE_FLAG == 0)
            copies.stored_ids = list(compress(ids, is_stored))
            is_searchable = is_stored & (flags & RESTRICTED_FLAG == 0)
            try:
                self._rewrite_documents(compress(ids, is_searchable), withhold_record)
            except FedanswerError:
                self.has_searchable_copies = True
                raise
            self.has_searchable_copies = False

    def release_copies(self, document_ids: set[str]) -> None:
        """The member has confirmed that these possible copies are other records."""
        with self.lock:
            self.possible_copies.set_states(document_ids, CopyState.CONFIRMED)
            self._rewrite_documents(document_ids, release_record)

    def _rewrite_documents(
        self, ids: Iterable[str], rewrite: Callable[[Document], Document]
    ) -> None:
        """The import that supplies a missing document gives it that form instead."""
        is_missing = self.recovery.is_id_missing if self.recovery else set[str]().__contains__
        stored = self._store.read_by_ids(self._store.snapshot, filterfalse(is_missing, ids))
        for batch in _split_documents(rewrite(d) for d in stored.values() if not d.tombstone):
            self.collection.add_documents(batch)
            self._record_documents(batch)
            self._finish_recovery()

    def discard_retracted(self) -> None:
        """Stop waiting for the documents that are retracted."""
        with self.lock:
            if self.recovery:
                keys = self.recovery.list_missing_keys()
                self.recovery.discard_keys(keys[self.collection.find_retracted_keys(keys)])
            self._finish_recovery()

    def list_missing_content_keys(self) -> Array:
        with self.lock:
            recovery = self.recovery
            return recovery.list_missing_content_keys() if recovery else np.empty(0, np.uint64)

    def restore_documents(self, documents: Sequence[Document]) -> None:
        """Store those of another disk's `documents` that are the confirmed, missing versions.

        A stricter stored version stays, because it may be a later import's provisional one.
        """
        with self.lock:
            if recovery := self.recovery:
                missing = {item.id: item for item in filter(recovery.is_version_missing, documents)}
                for name, stored in self._store.read_by_ids(self._store.snapshot, missing).items():
                    is_stricter = get_marking_level(stored) > get_marking_level(missing[name])
                    if is_stricter or (stored.tombstone and not missing[name].tombstone):
                        del missing[name]
                for batch in _split_documents(missing.values()):
                    self.collection.add_documents(batch)
                    recovery.discard_keys(self._get_keys(batch))
                self.withhold_copies()
                self._finish_recovery()

    def accept_loss(self) -> list[MissingImport]:
        """Expect what the disk has instead of the missing documents, and return their imports.

        An older version of a document that was marked since then is restricted.
        """
        with self.lock:
            missing = self.get_missing_imports()
            if recovery := self.recovery:
                restriction = Document("-", NO_TEXT, is_restricted=True, tombstone="restriction")
                self._change_documents(recovery.list_marked_keys(), restriction)
                self._remove_retracted_copies(recovery.list_missing_keys(), recovery.known_versions)
                keys = recovery.list_missing_keys()
                stored = self._read_table()[0].find_versions(keys)[0]
                for part, digests, origin in list(recovery.group_losses(keys, stored)):
                    self._record_versions(part, digests, origin)
                self._lost_keys = np.union1d(self._lost_keys, keys)
            if self.replay:
                self._record_baseline()
            self.withhold_copies()
            self._finish_recovery()
        return missing

    def _get_token(self, token: bytes) -> bytes | None:
        """Return what the next commit stores for the entry `token`."""
        if not self.is_complete:
            return None
        return token if len(self._lost_keys) else _append_count(token, self._token_count + 1)

    def _finish_recovery(self) -> None:
        """Note on the disk that it is complete. If that fails, a boot only expects more imports."""
        if self.is_complete and not self._recovery_user_count:
            self.recovery = None
        token = self._head_token and self._get_token(self._head_token)
        is_stored = self._stored_token[:TOKEN_BYTES] == self._head_token
        if token and not (is_stored and len(self._stored_token) >= len(token)):
            with suppress(FedanswerError):
                self.collection.add_import_token(token)
                self._stored_token, self._token_count = token, self._token_count + 1

    def _read_table(self) -> tuple[VersionTable, Array, Array]:
        """Return the disk's versions, whose entry indexes are rows of its flags and source keys."""
        keys, digests, flags, source_keys = self._store.list_versions()
        return create_table(keys, digests, np.arange(len(keys), dtype=np.int32)), flags, source_keys

    def _record_baseline(self) -> None:
        """Record the documents of a release whose ledger had no versions."""
        keys, digests, _, source_keys = self._store.list_versions()
        is_legacy = source_keys <= KEYLESS_FLAG
        if self.recovery:
            is_legacy &= ~np.isin(keys, self.recovery.list_missing_keys())
        # Releases before 0.3.0 stored no arrival times.
        self._last_arrival_s = self.collection.get_last_arrival_time() or int(time.time()) - 1
        self._record_versions(keys[is_legacy], digests[is_legacy], _BASELINE)
        self.replay = None

    def _review_earlier_documents(self, chain: list[Versions]) -> None:
        """Remove retracted copies, and record markings. An incomplete disk repeats this at boot."""
        keys, digests, flags, source_keys = self._store.list_versions()
        is_current = flags & TOMBSTONE_FLAG == 0
        if self.recovery:
            is_current &= ~np.isin(keys, self.recovery.list_missing_keys())
        if self._store.retractions.has_rows:
            versions = np.sort(np.bitwise_xor(*list_versions(chain)[:2]))
            self._remove_retracted_copies(keys[is_current], versions)
        if self.is_complete:
            is_marked = (flags & (RESTRICTED_FLAG | SAR_FLAG) > 0) & (digests != ANY_VERSION)
            marked_versions = (keys ^ digests)[is_marked & (source_keys <= KEYLESS_FLAG)]
            self._is_upgraded = True
            self._record_versions(
                keys[:0], keys[:0], Origin("", ""), marked_versions=marked_versions
            )

    def _remove_retracted_copies(self, keys: Array, versions: Array) -> None:
        ids, copies = set[str](), self.possible_copies
        for batch in _split_documents(list_corrections(self._store, keys, versions, ids)):
            self.collection.add_documents(batch)
            self._record_documents(batch)
            log_event("retracted_copies_removed", document_count=len(batch))
        copies.set_states(filterfalse(copies.get_state, ids), CopyState.WITHHELD)

    def _compare_versions(self, chain: list[Versions]) -> None:
        history = list_versions(chain)
        expected, outdated_keys = create_table(*history), history[0][history[1] == ANY_VERSION]
        del history
        if not self._stored_token:
            self._mark_outdated_versions(chain)
        disk, flags, source_keys = self._read_table()
        stored, rows = disk.find_versions(expected.keys)
        is_held = rows >= 0
        is_held[is_held] = flags[rows[is_held]] & TOMBSTONE_FLAG == 0
        is_given_up = expected.digests == NO_VERSION  # It may be absent, but not be replaced text.
        self._lost_keys = expected.keys[resolve_losses(chain, expected, stored)]
        # No file gives the restricted copy of a document that was given up as outdated.
        is_baseline = np.array([*(entry.label is None for entry in chain), False])
        is_waived = np.isin(expected.keys, outdated_keys) & (expected.digests != ANY_VERSION)
        is_waived &= is_baseline[expected.entry_indexes]
        expected.digests[is_waived] = ANY_VERSION
        is_waived |= (expected.digests == DELETED_VERSION) & ~is_held
        is_different = (stored != expected.digests) & ~is_waived
        is_missing = is_different & ~np.where(rows < 0, is_given_up, bool(self._stored_token))
        is_missing[is_missing] = ~self.collection.find_retracted_keys(expected.keys[is_missing])
        is_unknown = ~find_sorted(expected.keys, disk.keys)[0]
        if not self._stored_token:
            is_returned = np.isin(self._lost_keys, expected.keys[is_held & ~is_different])
            self._renew_arrival_times(np.append(disk.keys[is_unknown], expected.keys[is_different]))
            self._renew_arrival_times(
                self._lost_keys[is_returned & self._find_later(chain, disk)], -1
            )
        if is_missing.any():
            self.recovery = Recovery(chain, expected, is_missing.copy(), self._store.get_reference)
            self._restore_tombstones(chain, self.recovery, expected, is_missing)
            self._delete_moved_documents(self.recovery)
        # An import of an earlier release's unrecorded document changes its source, and records it.
        is_unknown &= source_keys[disk.entry_indexes] > KEYLESS_FLAG
        later_keys = expected.keys[is_different & ~is_missing & (rows >= 0)]
        later_keys = np.union1d(disk.keys[is_unknown], later_keys)
        self._record_documents(self._store.read_by_keys(later_keys))
        self._unlabeled_keys = later_keys
        if self.is_complete and self._find_later(chain, disk).sum() < len(self._lost_keys):
            # The disk that has the lost versions lacks this entry when it returns.
            self._record_versions(disk.keys[:0], disk.digests[:0], Origin("", ""))

    def _find_later(self, chain: list[Versions], disk: VersionTable) -> Array:
        """Return which of the lost documents this disk has in another version than the accepted."""
        if not len(self._lost_keys):
            return np.zeros(0, np.bool_)
        accepted = create_table(*list_versions(chain)).find_versions(self._lost_keys)[0]
        stored = disk.find_versions(self._lost_keys)[0]
        return np.asarray((stored != accepted) & (stored != NO_VERSION))

    def _renew_arrival_times(self, keys: Array, after_s: int | None = None) -> None:
        """Another disk may have answered watches without this disk's versions of `keys`."""
        if len(keys):
            self.collection.renew_arrival_times(keys, after_s or self._last_arrival_s)

    def _restore_tombstones(
        self, chain: list[Versions], recovery: Recovery, expected: VersionTable, is_missing: Array
    ) -> None:
        """Repeat the deletions and markings that the ledger holds whole, since no file has them."""
        missing_digests = np.sort(expected.digests[is_missing])
        deleted_keys = expected.keys[is_missing & (expected.digests == DELETED_VERSION)]
        encoded = [item for entry in chain for item in entry.tombstones]
        # Tombstones with one digest may differ in their provenance.
        encoded = list(dict(zip(compute_digests(encoded).tolist(), encoded, strict=True)).values())
        is_needed = find_sorted(missing_digests, compute_digests(encoded))[0].tolist()
        tombstones = (
            msgspec.msgpack.decode(e, type=Document) for e in compress(encoded, is_needed)
        )
        for batch in _split_documents(tombstones):
            self.collection.add_documents(batch)
            recovery.discard_keys(self._get_keys(batch))
        self._change_documents(deleted_keys, _DELETION)

    def _delete_moved_documents(self, recovery: Recovery) -> None:
        """Repeat the deletion by which a source gave up a key that another one has taken since."""
        keys, digests, flags, _ = self._store.list_versions()
        is_missing = np.isin(keys, recovery.list_missing_keys()) & (flags & TOMBSTONE_FLAG == 0)
        keys = keys[is_missing][recovery.find_deleted(keys[is_missing], digests[is_missing])]
        moved = (
            item
            for item in self._store.read_by_keys(keys)
            if Rules(recovery.get_confirmed_source(item.id)).is_foreign(item.source)
        )
        for batch in _split_documents(moved):
            self._write_change(batch, _DELETION)

    def _change_documents(self, keys: Array, change: Document) -> None:
        for batch in _split_documents(self._store.read_by_keys(keys)):
            self._record_documents(self._write_change(batch, change))

    def _write_change(self, batch: list[Document], change: Document) -> list[Document]:
        changes = (msgspec.structs.replace(change, id=d.id, alias_ids=d.alias_ids) for d in batch)
        results = [apply_change(*pair, Rules(None))[1] for pair in zip(batch, changes, strict=True)]
        self.collection.add_documents(documents := list(filter(None, results)))
        return documents

    def _mark_outdated_versions(self, chain: list[Versions]) -> None:
        """This disk's upgrade may not have seen the files that showed documents to be outdated.

        Only a version that an import has recorded since then stays searchable.
        """
        keys, digests, _ = list_versions(chain)
        if not len(rows := np.flatnonzero(digests == ANY_VERSION)):
            return
        outdated = create_table(keys[rows], digests[rows], rows)
        is_found, positions = find_sorted(outdated.keys, keys)
        rows = np.flatnonzero(is_found)
        rows = rows[rows > outdated.entry_indexes[positions]]
        later_versions = keys[rows] ^ digests[rows]
        keys, digests, flags, _ = self._store.list_versions()
        is_outdated = np.isin(keys, outdated.keys) & ~np.isin(keys ^ digests, later_versions)
        self.collection.mark_outdated(
            keys[is_outdated & (flags & TOMBSTONE_FLAG == 0)], UNKNOWN_SOURCE
        )

    def _get_keys(self, documents: Sequence[Document]) -> Array:
        return get_prefixes(pack_references(self._store.get_reference(d.id) for d in documents))

    def _record_documents(self, documents: Iterable[Document]) -> None:
        """Record stored versions that no import has. Their source's name is their label."""
        for batch in _split_documents(
            d for d in documents if d.is_restricted or not d.outdated_source
        ):
            groups = defaultdict(list)
            for item in batch:
                groups[item.source or DEFAULT_SOURCE].append(item)
            for source, group in groups.items():
                digests = compute_digests(map(encode_message, group))
                origin, details = Origin(source, source), describe_records(group)
                self._record_versions(self._get_keys(group), digests, origin, details)

    def _record_versions(
        self,
        keys: Array,
        digests: Array,
        origin: Origin,
        details: Array | None = None,
        earlier_pairs: bytes = b"",
        token: bytes = b"",
        marked_versions: Array | None = None,
    ) -> None:
        """Add entries that count only all together. The last one has `token`, if that is set.

        `details` is the result of `describe_records` for the versions.
        """
        details = np.zeros(len(keys), DETAILS_DTYPE) if details is None else details
        encoded_tombstones = list(filter(None, details["tombstone"]))
        if self.recovery:
            self.recovery.add_versions(keys, digests, origin, encoded_tombstones)
        if len(self._lost_keys) or len(self._unlabeled_keys):
            self._lost_keys = np.setdiff1d(self._lost_keys, keys)
            self._unlabeled_keys = np.setdiff1d(self._unlabeled_keys, keys)
        if marked_versions is None:
            marked_versions = (keys ^ digests)[details["is_marked"]]
        file_versions = (keys ^ digests ^ details["file_digest"])[details["file_digest"] != 0]
        size = MAX_ENTRY_PAIRS * PAIR_BYTES
        parts = zip_longest(
            _split_bytes(earlier_pairs + encode_pairs(keys, digests), size),
            split_by_size(encoded_tombstones, len),
            _split_bytes(marked_versions.astype("<u8").tobytes(), size),
            _split_bytes(file_versions.astype("<u8").tobytes(), size // 2),
        )
        contents = list(parts) or [(b"", (), b"", b"")]
        for number, (pairs, tombstones, markings, file_part) in enumerate(contents, 1):
            is_continued = number < len(contents)
            entry = Versions(
                token if token and not is_continued else secrets.token_bytes(TOKEN_BYTES),
                self._head_token,
                (self._epoch, self.entry_count),
                origin.label,
                b"",
                b"",
                pairs or b"",
                is_continued,
                last_arrival_s=self._last_arrival_s * (origin.label is None),
                is_loss=origin.is_loss,
                source=origin.source,
                tombstones=tombstones or (),
                marked_versions=markings or b"",
                snapshot_token=origin.snapshot_token,
                is_upgraded=self._is_upgraded,
                file_versions=file_part or b"",
            )
            self.pending_entries.append(entry)
            self._head_token = entry.token
            self.entry_count += 1

    def _add_source_value(self, key: tuple[str, str], value: bytes) -> None:
        self.pending_entries.append(SourceValue(key, (self._epoch, self.entry_count), value))
        self.entry_count += 1

"""The durable document store: immutable segments, and a catalog that names them.

Writers build segment files with no lock held. Under the lock they write one catalog transaction
and then publish a new snapshot, so a search never sees what a crash could undo.
"""

import gc
import os
import sqlite3
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from itertools import compress
from pathlib import Path
from typing import NamedTuple
from weakref import WeakSet

import msgspec
import numpy as np

from fedanswer.common.config import create_directory, sync_directory
from fedanswer.common.errors import FedanswerError, UsageError
from fedanswer.common.logs import log_error
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.grades import REFERENCE_BYTES
from fedanswer.member.compat import retraction_keys
from fedanswer.member.index.arrays import (
    compute_offsets,
    find_sorted,
    get_prefixes,
    pack_references,
)
from fedanswer.member.index.kernels.layout import ABSENT, INDEX_MASK, Array
from fedanswer.member.index.records import get_encoded_document
from fedanswer.member.index.segment import NEVER_REPLACED, NOTHING_DISCLOSED, Segment
from fedanswer.member.index.snapshot import SegmentView, Snapshot
from fedanswer.member.index.types import (
    ANY_VERSION,
    NO_VERSION,
    OUTDATED_FLAG,
    WITHHELD_PARTIES_FLAG,
    CollectionStatistics,
)
from fedanswer.member.storage.building import (
    SegmentBuilder,
)
from fedanswer.member.storage.catalog import INHERITED_SUFFIX, Catalog, Commit
from fedanswer.member.storage.file_watching import FileWatcher
from fedanswer.member.storage.references import create_reference_function
from fedanswer.member.storage.retractions import (
    NEVER_STORED,
    NOT_RETRACTED,
    RETRACTION_DIRECTORY_NAME,
    WAS_STORED,
    RetractionSet,
)

# The retraction set has this token once it has the hash keys of the IDs of releases before 0.4.0.
_HASH_KEYS_TOKEN = b"hash keys"
_AT_COMMIT = 2**32 - 1  # The arrival time of a new or visibly changed document, until its commit.
_decode_document = msgspec.msgpack.Decoder(Document).decode


class WritePlan(NamedTuple):
    """Stores the distinct `encoded` documents, which is all that a replica of the store needs.

    It holds while `read_references` have `read_digests`, with NO_VERSION for an absent document.
    `find_blocked` returns which documents a retraction after `retraction_version` has blocked.
    Each of `rereadings` is the XOR of the digests of two versions that are one unedited row.
    """

    encoded: list[bytes]
    references: Array
    read_references: Array
    read_digests: Array
    retraction_version: int
    find_blocked: Callable[[], Array]
    rereadings: Sequence[int] = ()


class Versions(NamedTuple):
    """Of some live documents: the first 8 bytes of each reference, and further columns."""

    keys: Array
    digests: Array
    flags: Array
    source_keys: Array


class StoreState(NamedTuple):
    """One commit. Each of `files` is a path, a version that identifies its content, and that."""

    version: object
    catalog: bytes
    files: list[tuple[Path, bytes, memoryview]]


@contextmanager
def report_storage_errors() -> Iterator[None]:
    """Give disk and database failures a stable code."""
    try:
        yield
    except (OSError, sqlite3.Error) as error:
        raise FedanswerError("storage_failed", f"The document store failed: {error}") from error


class DocumentStore:
    """Thread-safe upserts, retractions and segment replacement. `snapshot` is always current."""

    def __init__(
        self,
        directory: Path,
        reference_key: bytes,
        builder: SegmentBuilder,
        loaded_segments: dict[str, Segment],
    ) -> None:
        self._loaded_segments = loaded_segments
        self.builder = builder
        self.retraction_version = 0
        self._pending_tokens: list[bytes] = []  # For the next commit of the retraction set.
        self.changed = threading.Event()
        # Encloses the commit of a merge's outputs, which a standby receives before it.
        self.upload_outputs: Callable[[Sequence[Segment]], AbstractContextManager[object]] = (
            nullcontext
        )
        self._lock = threading.Lock()
        self._stagings: set[threading.Event] = set()  # Each is set when its writer has ended.
        self._discarded_segments = WeakSet[Segment]()
        self._watcher = FileWatcher()
        self.get_reference = create_reference_function(reference_key)
        create_directory(directory, 0o700)
        self._directory, self._directory_status = directory, directory.stat()
        has_segments = any(builder.directory.glob("*"))
        self._catalog = Catalog(directory, self.get_reference(""), has_segments)
        try:
            builder.directory.mkdir(exist_ok=True)
            self.retractions = RetractionSet(directory / RETRACTION_DIRECTORY_NAME)
            sync_directory(directory)
            views = [
                self._delete_from_view(SegmentView(self._open_segment(name)), documents, deleted_at)
                for name, documents, deleted_at in self._catalog.read_segments()
            ]
        except BaseException:
            self._catalog.close()
            self._watcher.close()
            raise
        loaded_segments.clear()
        self.snapshot = Snapshot(views)
        self._remove_unlisted_segments(builder.list_segments())
        self._migrate_retractions()
        self._migrate_hash_keys()
        self.rewrite_catalog()
        self._delete_retracted_documents()

    def check_mappings(self, snapshot: Snapshot) -> None:
        """Call this before kernels read `snapshot`, and again before their results are used."""
        for segment in snapshot.paged_segments:
            segment.check_paged_blocks()
        if self._watcher.needs_polling():
            for view in (*snapshot.views, *self.snapshot.views):
                view.segment.check_mapping()

    def find_documents(
        self, snapshot: Snapshot, references: Array, older: Snapshot | None = None
    ) -> tuple[Array, Array]:
        """Return the result of `Snapshot.find_documents`, or raise if a segment was modified."""
        self.check_mappings(snapshot)
        result = snapshot.find_documents(references, older)
        self.check_mappings(snapshot)
        return result

    def read_documents(self, snapshot: Snapshot, locations: Array) -> Iterator[Document]:
        """Yield the documents at `locations`, in ascending order of location."""
        for index in sorted(set((locations >> 32).tolist())):
            documents = np.sort(locations[locations >> 32 == index] & INDEX_MASK).tolist()
            records = snapshot.views[index].segment.read_records(documents)
            yield from map(_decode_document, map(get_encoded_document, records))

    def read_by_references(self, snapshot: Snapshot, references: Array) -> list[Document | None]:
        """Return the document or tombstone of each of `references`."""
        if not len(references):
            return []
        locations, _ = self.find_documents(snapshot, references)
        documents = self._read_by_locations(snapshot, locations[locations != ABSENT])
        return list(map(documents.get, locations.tolist()))

    def read_by_ids(self, snapshot: Snapshot, document_ids: Iterable[str]) -> dict[str, Document]:
        references = pack_references(map(self.get_reference, document_ids))
        return {item.id: item for item in self.read_by_references(snapshot, references) if item}

    def read_by_aliases(self, snapshot: Snapshot, alias_keys: Array) -> dict[int, list[Document]]:
        """Return the documents that have each of `alias_keys`."""
        keys: dict[int, int] = {}
        for index, view in enumerate(snapshot.views if len(alias_keys) else ()):
            sorted_keys, documents = view.segment.alias_index
            if not len(sorted_keys):
                continue
            starts = np.searchsorted(sorted_keys, alias_keys)
            stops = np.searchsorted(sorted_keys, alias_keys, "right")
            for row in np.flatnonzero(starts < stops).tolist():
                group = documents[starts[row] : stops[row]]
                for document in group[view.is_live[group]].tolist():
                    keys[index << 32 | document] = int(alias_keys[row])
        groups = defaultdict(list)
        for location, item in self._read_by_locations(snapshot, np.fromiter(keys, int)).items():
            groups[keys[location]].append(item)
        return groups

    def _read_by_locations(self, snapshot: Snapshot, locations: Array) -> dict[int, Document]:
        if not len(locations):
            return {}
        locations = np.unique(locations)
        pairs = zip(locations.tolist(), self.read_documents(snapshot, locations), strict=True)
        documents = dict(pairs)
        self.check_mappings(snapshot)
        return documents

    def read_by_keys(self, keys: Array) -> Iterator[Document]:
        """Yield the documents and tombstones whose references start with `keys`."""
        snapshot, keys = self.snapshot, np.sort(keys)
        for index, view in enumerate(snapshot.views if len(keys) else ()):
            prefixes = get_prefixes(view.segment.columns.references.reshape(-1, 3))
            documents = np.flatnonzero(view.is_live & find_sorted(keys, prefixes)[0])
            for document in self.read_documents(snapshot, index << 32 | documents):
                self.check_mappings(snapshot)
                yield document

    def find_digests(self, snapshot: Snapshot, references: Array) -> Array:
        """Return the digest of each of `references`, or NO_VERSION."""
        locations, digests = self.find_documents(snapshot, references)
        digests[locations == ABSENT] = NO_VERSION
        return digests

    def commit_write(
        self, plan: WritePlan, segments: Sequence[Segment], is_selected: Array, token: bytes | None
    ) -> Array | None:
        """Add the selected documents of `segments`, which hold those of `plan` in order.

        Return which ones a retraction has blocked meanwhile. If another write has made `plan`
        stale, return None and commit nothing. The caller has loaded the segments' indexes.
        """
        with self._lock:
            snapshot, is_blocked = self.snapshot, np.zeros(len(plan.encoded), np.bool_)
            digests = self.find_digests(snapshot, plan.read_references)
            is_stale = digests != plan.read_digests
            if plan.retraction_version != self.retraction_version:
                is_blocked = plan.find_blocked() | self.retractions.find_blocked(plan.references)
                is_stale &= ~self.retractions.find_blocked(plan.read_references)
            if is_stale.any():
                return None
            is_written = is_selected & ~is_blocked
            self._add_segments(segments, plan.references, is_written, token, plan.rereadings)
        return is_blocked

    def commit_views(
        self,
        views: Sequence[SegmentView],
        is_current: Callable[[], bool],
        token: bytes | None,
        rereadings: Sequence[int],
    ) -> bool:
        """Add the live documents of the new `views`, if `is_current` holds under the lock."""
        references = list_references(views)
        is_live = np.concatenate([np.empty(0, np.bool_), *(view.is_live for view in views)])
        with self._lock:
            if not is_current():
                return False
            segments = [view.segment for view in views]
            self._add_segments(segments, references, is_live, token, rereadings)
        return True

    def _add_segments(
        self,
        segments: Sequence[Segment],
        references: Array,
        is_written: Array,
        token: bytes | None,
        rereadings: Sequence[int],
    ) -> None:
        locations, stored_digests = self.find_documents(snapshot := self.snapshot, references)
        locations[~is_written] = ABSENT
        is_reread = np.zeros(len(locations), np.bool_)
        if rereadings:
            digests = np.concatenate([stored_digests[:0], *(s.columns.digests for s in segments)])
            is_reread = np.isin(digests ^ stored_digests, np.asarray(rereadings, np.uint64))
        _inherit_times(snapshot, locations, segments, is_reread)
        deletions = group_locations(snapshot, locations[locations != ABSENT])
        if segments or token:
            commit = Commit(deletions=deletions, import_token=token)
            self._apply_commit(commit, segments, is_written, is_import=True)

    def retract_documents(
        self,
        items: Sequence[str],
        tokens: Sequence[bytes] = (),
        report_snapshot: Callable[[Snapshot], object] = lambda snapshot: None,
    ) -> list[str]:
        """Delete and block the IDs and keys `items`. Return the IDs that were never stored.

        If a write fails, the retraction is still in effect until the store is closed.
        `report_snapshot` receives the last snapshot that has the documents.
        """
        ids, keys = retraction_keys.decode_items(items)
        labelled = retraction_keys.find_labelled_ids(
            ids, self.retractions, self.get_reference, {*keys}
        )
        hashed_ids = (name for name in ids if name not in labelled)
        keys += dict.fromkeys(retraction_keys.list_hash_keys(hashed_ids, self.get_reference))
        references = pack_references([*map(self.get_reference, ids), *keys])
        with self._lock:
            report_snapshot(self.snapshot)
            locations, _ = self.find_documents(self.snapshot, references[: len(ids)])
            states = self.retractions.find_states(references)
            is_new = states == NOT_RETRACTED
            is_stored = np.append(locations != ABSENT, np.zeros(len(keys), np.bool_))
            states[is_new] = np.where(is_stored[is_new], WAS_STORED, NEVER_STORED)
            try:
                if tokens or is_new.any():
                    new_ids = list(compress([*ids, *[""] * len(keys)], is_new.tolist()))
                    tokens, self._pending_tokens = [*tokens, *self._pending_tokens], []
                    self.retractions.add_retractions(
                        references[is_new], new_ids, states[is_new], tokens
                    )
            finally:
                self._delete_documents(locations)
        return list(compress(ids, (states == NEVER_STORED).tolist()))

    def find_retracted(self, document_ids: Sequence[str]) -> list[str]:
        """Return those of `document_ids` that are retracted."""
        references = pack_references(map(self.get_reference, document_ids))
        return list(compress(document_ids, self.retractions.find_states(references).tolist()))

    def find_withheld_parties(self, references: Array) -> Array:
        """Return whether all the parties of each of `references` occur in withheld text."""
        return np.asarray(self.find_digests_and_flags(references)[1] & WITHHELD_PARTIES_FLAG != 0)

    def find_digests_and_flags(self, references: Array) -> tuple[Array, Array]:
        """Return the digest of each of `references` or NO_VERSION, and its `document_types`."""
        snapshot = self.snapshot
        locations, digests = self.find_documents(snapshot, references)
        digests[locations == ABSENT] = NO_VERSION
        flags, indexes = np.zeros(len(locations), np.uint8), locations >> 32
        for index in np.flatnonzero(np.bincount(indexes[locations != ABSENT])).tolist():
            rows = np.flatnonzero(indexes == index)
            types = snapshot.views[index].segment.columns.document_types
            flags[rows] = types[locations[rows] & INDEX_MASK]
        return digests, flags

    def replace_segments(self, sources: Sequence[SegmentView], outputs: Sequence[Segment]) -> None:
        """Replace `sources` by `outputs`, which hold their live documents in the same order.

        Documents that were deleted after `sources` was read stay deleted.
        """
        for view in sources:  # Otherwise `outputs` would give damaged text a valid checksum.
            view.segment.verify_mapping()
        for segment in outputs:
            segment.load_index()
        with self.upload_outputs(outputs), self._lock:
            times = np.concatenate([view.segment.arrival_times[view.is_live] for view in sources])
            inherited = np.concatenate([v.segment.inherited_times[v.is_live] for v in sources])
            for segment in outputs:
                count = [segment.document_count]
                segment.arrival_times[:], times = np.split(times, count)
                segment.inherited_times[:], inherited = np.split(inherited, count)
            current = {view.segment: view.is_live for view in self.snapshot.views}
            is_live = np.concatenate([current[view.segment][view.is_live] for view in sources])
            commit = Commit(removed_segments=[view.segment.name for view in sources])
            self._apply_commit(commit, outputs, is_live)
        for name in commit.removed_segments:
            self.builder.remove_segment(name)

    def replace_legacy_segments(
        self, sources: Sequence[SegmentView], outputs: Sequence[Segment], is_live: Array
    ) -> None:
        """Replace `sources` before any other thread writes. Deleted text is compacted at once."""
        for segment in outputs:
            segment.load_index()
        commit = Commit(deleted_at=0, removed_segments=[view.segment.name for view in sources])
        self._apply_commit(commit, outputs, is_live)
        for name in commit.removed_segments:
            self.builder.remove_segment(name)

    @contextmanager
    def stage_segments(self) -> Iterator[list[Segment]]:
        """Yield a list for new segments, and on exit remove the files of the uncommitted ones."""
        segments: list[Segment] = []
        self._stagings.add(ended := threading.Event())
        try:
            yield segments
        finally:
            self._stagings.remove(ended)
            ended.set()
            for segment in segments:
                if not segment.may_be_committed:
                    self._discarded_segments.add(segment)
                    self.builder.remove_segment(segment.name)

    def close_discarded_segments(self) -> None:
        """Free their disk space. A failed write's exception holds them in a reference cycle."""
        if self._discarded_segments:
            gc.collect()

    def remove_orphaned_segments(self) -> None:
        """Remove the files that a dead worker, a failed commit or a failed removal has left."""
        names = self.builder.list_segments() - {view.segment.name for view in self.snapshot.views}
        if names:
            for ended in self._stagings.copy():  # One of them may still commit a listed file.
                ended.wait()
            with self._lock:
                self._catalog.rewrite_file()  # A commit whose sync failed may be in the file.
            self._remove_unlisted_segments(names)

    def restore_deleted_files(self) -> None:
        """Write each file that another process has deleted or replaced, from its open copy."""
        with suppress(FileNotFoundError):  # A directory that was moved away is not created again.
            if not os.path.samestat(self._directory.stat(), self._directory_status):
                return
            if self._catalog.is_file_deleted():
                with self._lock:
                    self._catalog.restore_file()
            for segment in (view.segment for view in self.snapshot.views):
                if segment.is_file_deleted():
                    self._restore_segment(segment)

    def resolve_references(self, references: Sequence[bytes]) -> list[str | None]:
        """Return the document ID of each live or retracted reference, or None."""
        keys = [key for key in references if len(key) == REFERENCE_BYTES]
        snapshot, packed = self.snapshot, pack_references(keys)
        retracted = self.retractions.find_ids(packed)
        ids = {self.get_reference(document_id): document_id for document_id in retracted}
        locations, _ = self.find_documents(snapshot, packed)
        for key, location in zip(keys, locations.tolist(), strict=True):
            if location != ABSENT:
                [document] = self.read_documents(snapshot, np.array([location]))
                ids[key] = document.id
        return [ids.get(reference) for reference in references]

    def get_import_tokens(self) -> set[bytes]:
        """Return the token of every committed import."""
        with self._lock:
            return self._catalog.read_import_tokens()

    def add_import_token(self, token: bytes) -> None:
        with self._lock:
            self._catalog.write_commit(Commit(import_token=token))

    def find_arrival_times(self, references: Array) -> list[int]:
        """Return when each of `references` got its version, in Unix seconds, or 0 if unknown."""
        locations = self.find_documents(snapshot := self.snapshot, references)[0].tolist()
        times = [view.segment.arrival_times for view in snapshot.views]
        return [0 if n == ABSENT else int(times[n >> 32][n & INDEX_MASK]) for n in locations]

    def renew_arrival_times(self, keys: Array, after_s: int) -> None:
        """Let the documents of `keys` arrive now, unless they arrived by `after_s`."""
        with self._lock:
            views, commit = list(self.snapshot.views), Commit()
            for index, view in enumerate(views):
                segment = view.segment
                is_renewed = np.isin(get_prefixes(segment.columns.references.reshape(-1, 3)), keys)
                if (is_renewed := is_renewed & (segment.arrival_times > after_s)).any():
                    segment.arrival_times[is_renewed] = int(time.time())
                    commit.arrival_times[segment.name] = segment.arrival_times
                    is_searchable = self.builder.is_searchable(segment)
                    views[index] = SegmentView(
                        segment, view.is_live, view.deleted_at, view, is_searchable
                    )
            if commit.arrival_times:
                self._catalog.write_commit(commit)
                self.snapshot = Snapshot(views)

    def list_versions(self) -> Versions:
        """Return all documents and tombstones. An outdated document has ANY_VERSION."""
        parts = [[np.empty(0, dtype) for dtype in (np.uint64, np.uint64, np.uint8, np.uint32)]]
        for view in (snapshot := self.snapshot).views:
            columns = view.segment.columns
            keys, flags = get_prefixes(columns.references.reshape(-1, 3)), columns.document_types
            digests = np.where(flags >= OUTDATED_FLAG, ANY_VERSION, columns.digests)
            parts.append(
                [c[view.is_live] for c in (keys, digests, flags, view.segment.source_keys)]
            )
        self.check_mappings(snapshot)
        return Versions(*map(np.concatenate, zip(*parts, strict=True)))

    def count_by_source(self) -> Counter[int]:
        """Return the number of documents of each of `Segment.source_keys`."""
        counts = Counter[int]()
        for view in self.snapshot.views:
            for key, count in view.source_counts.items():
                counts[key] += count
        return counts

    def get_statistics(self) -> CollectionStatistics:
        """Return the current counts."""
        views = self.snapshot.views
        return CollectionStatistics(
            document_count=self.count_by_source().total(),
            passage_count=sum(view.passage_count for view in views),
            retracted_count=len(self.retractions),
            segment_count=len(views),
            disk_bytes=sum(len(view.segment.content) for view in views),
        )

    def export_state(self, known_version: object) -> StoreState | None:
        """Return the current state for a standby, unless it has `known_version`."""
        with self._lock:
            version = self._catalog.change_count, self.retraction_version
            if version == known_version:
                return None
            self.check_mappings(self.snapshot)
            files = [(v.segment.path, b"", v.segment.content) for v in self.snapshot.views]
            files += self.retractions.list_files()
            return StoreState(version, self._catalog.serialize_file(), files)

    def write_backup(self, output_directory: Path) -> None:
        """Copy one commit's state. `output_directory` appears only when the copy is complete."""
        if output_directory.exists() and any(output_directory.iterdir()):
            raise UsageError(
                "directory_not_empty", f"output_directory={output_directory} has files."
            )
        parent = output_directory.absolute().parent
        create_directory(parent)
        with tempfile.TemporaryDirectory(dir=parent, prefix=".backup-") as name:
            with self._lock:
                snapshot = self.snapshot
                self._catalog.write_backup(Path(name))
            self.retractions.write_backup(Path(name, self.retractions.directory.name))
            create_directory(segment_directory := Path(name, self.builder.directory.name))
            for view in snapshot.views:
                view.segment.write_copy(segment_directory / view.segment.path.name)
            sync_directory(segment_directory)
            Path(name).replace(output_directory)
        sync_directory(parent)

    def rewrite_catalog(self) -> None:
        """Repair the catalog's file from memory. A full disk must not prevent searches."""
        with self._lock:
            try:
                self._catalog.rewrite_file()
            except sqlite3.Error as error:
                log_error("catalog_rewrite_failed", error)

    def close(self) -> None:
        """Release the catalog."""
        try:
            self.restore_deleted_files()
        except (FedanswerError, OSError, sqlite3.Error) as error:
            log_error("scrub_failed", error)
        self.rewrite_catalog()
        with self._lock:
            self._catalog.close()
        self._watcher.close()

    def _remove_unlisted_segments(self, names: set[str]) -> None:
        for name in names - {view.segment.name for view in self.snapshot.views}:
            self.builder.remove_segment(name)

    def _restore_segment(self, segment: Segment) -> None:
        """A merge removes its sources only after their replacement, which holds the lock."""
        self.builder.directory.mkdir(exist_ok=True)
        copy_path = segment.path.with_suffix(".copy")
        try:
            segment.write_copy(copy_path)
            with self._lock:
                if any(view.segment is segment for view in self.snapshot.views):
                    segment.replace_file(copy_path)
        finally:
            copy_path.unlink(missing_ok=True)
        sync_directory(self._directory)

    def _open_segment(self, name: str) -> Segment:
        if not (segment := self._loaded_segments.pop(name, None)):
            self.builder.load_index(segment := self.builder.open_segment(name))
        segment.arrival_times[:] = self._catalog.read_arrival_times(name)
        segment.inherited_times[:] = self._catalog.read_arrival_times(
            name + INHERITED_SUFFIX, NEVER_REPLACED
        )
        self._watch_segment(segment)
        return segment

    def _watch_segment(self, segment: Segment) -> None:
        segment.handle_damage = self._watcher.require_polling
        if segment.is_compressed:
            self._watcher.add_file(segment.path)
            segment.check_mapping()

    def _migrate_retractions(self) -> None:
        """Move the rows of version 0.1 out of the catalog. The ledger replaces a damaged one."""
        for rows in self._catalog.pop_retractions():
            rows = [row for row in rows if row[0] == self.get_reference(row[1])]
            references = pack_references(key for key, _, _ in rows)
            is_new = self.retractions.find_states(references) == NOT_RETRACTED
            rows = list(compress(rows, is_new.tolist()))
            states = np.where([was_stored for _, _, was_stored in rows], WAS_STORED, NEVER_STORED)
            self.retractions.add_retractions(references[is_new], [row[1] for row in rows], states)

    def _migrate_hash_keys(self) -> None:
        """Block the hash keys of earlier releases' retractions, or mark the first new commit."""
        self._pending_tokens = list({_HASH_KEYS_TOKEN} - self.retractions.get_tokens())
        if self._pending_tokens and len(self.retractions):
            keys = retraction_keys.list_hash_keys(self.retractions.list_ids(), self.get_reference)
            references = pack_references(dict.fromkeys(keys))
            references = references[self.retractions.find_states(references) == NOT_RETRACTED]
            states = np.full(len(references), NEVER_STORED)
            tokens, self._pending_tokens = self._pending_tokens, []
            with suppress(OSError):  # A full disk must not prevent searches.
                self.retractions.add_retractions(references, [""] * len(states), states, tokens)

    def _delete_retracted_documents(self) -> None:
        """Check every live document, because a crash or damage can have lost its deletion."""
        # `find_documents` would read index columns, which may be corrupt until they are rebuilt.
        views = self.snapshot.views
        references = list_references(views)
        is_live = np.concatenate([np.empty(0, np.bool_), *(view.is_live for view in views)])
        retracted = self.retractions.find_retracted_indexes(references)
        retracted = retracted[is_live[retracted]]
        offsets = compute_offsets([view.segment.document_count for view in views])
        view_indexes = np.searchsorted(offsets, retracted, "right") - 1
        self._delete_documents(view_indexes << 32 | (retracted - offsets[view_indexes]))

    def _delete_documents(self, locations: Array) -> None:
        """The catalog may fail or lose this: each start applies the ledger's retractions."""
        try:
            if deletions := group_locations(self.snapshot, locations[locations != ABSENT]):
                commit = Commit(deletions=deletions, is_synced=False)
                self.snapshot = self._create_snapshot(commit, [])
                self.changed.set()
                self._catalog.write_commit(commit)
        finally:
            self.retraction_version += 1

    def _apply_commit(
        self, commit: Commit, segments: Sequence[Segment], is_live: Array, is_import: bool = False
    ) -> None:
        """Commit and publish. `is_live` has one element for each document of the new `segments`.

        An import arrives in the second of its publication, so `imported_since` the time of any
        search that did not see it finds it. A commit that ends in a later second is amended.
        """
        commit_time = int(time.time())
        arrivals = [(each, each.arrival_times == _AT_COMMIT) for each in segments if is_import]
        for segment, is_new in arrivals:
            segment.arrival_times[is_new] = commit_time
        for segment in segments:
            self.builder.check_new_segment(segment)
            self._watch_segment(segment)
            commit.added_segments.append(segment.name)
            commit.arrival_times[segment.name] = segment.arrival_times
            if (segment.inherited_times != NEVER_REPLACED).any():
                commit.arrival_times[segment.name + INHERITED_SUFFIX] = segment.inherited_times
            deleted = np.flatnonzero(~is_live[: segment.document_count])
            is_live = is_live[segment.document_count :]
            if len(deleted):
                commit.deletions[segment.name] = deleted
        snapshot, may_be_committed = self._create_snapshot(commit, segments), True
        try:
            self._catalog.write_commit(commit)
        except sqlite3.Error as error:
            # After any other failure, such as that of fsync, the commit may still be on the disk.
            may_be_committed = getattr(error, "sqlite_errorcode", None) != sqlite3.SQLITE_FULL
            raise
        finally:
            for segment in segments:
                segment.may_be_committed = may_be_committed
        is_late = is_import and (arrival_time := int(time.time())) > commit_time
        if is_late:
            for segment, is_new in arrivals:
                segment.arrival_times[is_new] = arrival_time
            snapshot = self._create_snapshot(commit, segments)
        self.snapshot = snapshot
        self.changed.set()
        if is_late:
            try:
                self._catalog.write_commit(Commit(arrival_times=commit.arrival_times))
            except sqlite3.Error as error:  # The documents are committed, and must be recorded.
                log_error("arrival_time_not_stored", error)

    def _delete_from_view(
        self, view: SegmentView, documents: Array, deleted_at: float
    ) -> SegmentView:
        return view.delete_documents(
            documents, deleted_at, self.builder.is_searchable(view.segment)
        )

    def _create_snapshot(self, commit: Commit, segments: Sequence[Segment]) -> Snapshot:
        views = []
        for view in (*map(SegmentView, reversed(segments)), *self.snapshot.views):
            name = view.segment.name
            if name in commit.deletions:
                views.append(
                    self._delete_from_view(view, commit.deletions[name], commit.deleted_at)
                )
            elif name not in commit.removed_segments:
                views.append(view)
        return Snapshot(views)


def _inherit_times(
    snapshot: Snapshot, locations: Array, segments: Sequence[Segment], is_reread: Array
) -> None:
    """Set the times of the documents of `segments`, which replace those at `locations`.

    A version that discloses the same as its predecessor keeps that one's arrival time, and one
    whose predecessor disclosed nothing is new. So no time depends on withheld text (P7).
    """
    digests = np.concatenate([np.empty(0, np.uint32), *(s.disclosed_digests for s in segments)])
    arrival_times = np.full(len(locations), _AT_COMMIT, np.uint32)
    inherited_times = np.full(len(locations), NEVER_REPLACED, np.uint32)
    for index in set((locations[locations != ABSENT] >> 32).tolist()):
        rows, segment = np.flatnonzero(locations >> 32 == index), snapshot.views[index].segment
        rows = rows[segment.disclosed_digests[locations[rows] & INDEX_MASK] != NOTHING_DISCLOSED]
        documents = locations[rows] & INDEX_MASK
        inherited_times[rows] = segment.get_first_arrival_times(documents)
        is_same = (segment.disclosed_digests[documents] == digests[rows]) | is_reread[rows]
        arrival_times[rows[is_same]] = segment.arrival_times[documents[is_same]]
    for segment in segments:
        count = [segment.document_count]
        segment.arrival_times[:], arrival_times = np.split(arrival_times, count)
        segment.inherited_times[:], inherited_times = np.split(inherited_times, count)


def list_references(views: Sequence[SegmentView]) -> Array:
    """Return the packed references of `views`, with those of deleted documents."""
    references = (view.segment.columns.references.reshape(-1, 3) for view in views)
    return np.concatenate([pack_references([]), *references])


def group_locations(snapshot: Snapshot, locations: Array) -> dict[str, Array]:
    """Return the documents of `locations` by the name of their segment."""
    indexes = locations >> 32
    return {
        snapshot.views[index].segment.name: locations[indexes == index] & INDEX_MASK
        for index in set(indexes.tolist())
    }

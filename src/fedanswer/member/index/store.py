"""The durable document store: immutable segments, and a catalog that names them.

Writers build segment files with no lock held. Under the lock they write one catalog transaction
and then publish a new snapshot, so a search never sees what a crash could undo.
"""

import os
import sqlite3
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence, Set
from contextlib import contextmanager, suppress
from itertools import compress
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from fedanswer.common.config import create_directory, sync_directory
from fedanswer.common.errors import FedanswerError, UsageError
from fedanswer.common.logs import log_error
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.grades import REFERENCE_BYTES
from fedanswer.member.index import content_keys
from fedanswer.member.index.arrays import compute_offsets, get_prefixes, pack_references
from fedanswer.member.index.building import (
    SegmentBuilder,
    compute_digests,
)
from fedanswer.member.index.catalog import Catalog, Commit
from fedanswer.member.index.file_watching import FileWatcher
from fedanswer.member.index.kernels.layout import ABSENT, INDEX_MASK, Array
from fedanswer.member.index.records import get_encoded_document
from fedanswer.member.index.references import create_reference_function
from fedanswer.member.index.retractions import (
    NEVER_STORED,
    NOT_RETRACTED,
    WAS_STORED,
    RetractionSet,
)
from fedanswer.member.index.row_text import normalize_words
from fedanswer.member.index.segment import Segment
from fedanswer.member.index.snapshot import SegmentView, Snapshot
from fedanswer.member.index.types import (
    ANY_VERSION,
    OUTDATED_FLAG,
    WITHHELD_PARTIES_FLAG,
    CollectionStatistics,
    ImportCounts,
)

# The retraction set has this token once it has the hash keys of the IDs of releases before 0.4.0.
_HASH_KEYS_TOKEN = b"hash keys"
_decode_document = msgspec.msgpack.Decoder(Document).decode


class VersionSelection(NamedTuple):
    """Of a batch, what is not written, and what no content key blocks because it was confirmed."""

    is_skipped: Array
    is_expected: Array


SelectVersions = Callable[[list[Document], Array, Array], VersionSelection]


def select_all_versions(
    documents: list[Document], references: Array, digests: Array
) -> VersionSelection:
    return VersionSelection(*np.zeros((2, len(documents)), np.bool_))


class ImportPlan(NamedTuple):
    """A batch of distinct documents, compared with the store at `snapshot`."""

    snapshot: Snapshot
    retraction_version: int
    documents: list[Document]
    document_ids: list[str]
    own_ids: Set[str]
    references: Array
    encoded: list[bytes]
    digests: Array
    was_stored: Array
    stored_digests: Array
    is_equal: Array  # To the stored version.
    selection: VersionSelection
    is_retracted: Array
    is_changed: Array
    content_keys: content_keys.ContentKeys
    repeated_indexes: Array  # Of the documents that have a retracted content key.
    # The references and digests of the batch's rows that a later row replaces.
    replaced_rows: tuple[Array, Array]


class ImportCommit(NamedTuple):
    """What a commit did with each document of its plan."""

    counts: ImportCounts
    is_written: Array
    is_retracted: Array


@contextmanager
def report_storage_errors() -> Iterator[None]:
    """Give disk and database failures a stable code."""
    try:
        yield
    except (OSError, sqlite3.Error) as error:
        raise FedanswerError("storage_failed", f"The document store failed: {error}") from error


class DocumentStore:
    """Thread-safe upserts, retractions and segment replacement. `snapshot` is always current."""

    def __init__(self, directory: Path, reference_key: bytes, builder: SegmentBuilder) -> None:
        self.builder = builder
        self.retraction_version = 0
        self._pending_tokens: list[bytes] = []  # For the next commit of the retraction set.
        self.changed = threading.Event()
        self._lock = threading.Lock()
        self._stagings: set[threading.Event] = set()  # Each is set when its writer has ended.
        self._watcher = FileWatcher()
        self.get_reference = create_reference_function(reference_key)
        create_directory(directory, 0o700)
        self._directory, self._directory_status = directory, directory.stat()
        has_segments = any(builder.directory.glob("*"))
        self._catalog = Catalog(directory, self.get_reference(""), has_segments)
        try:
            builder.directory.mkdir(exist_ok=True)
            self.retractions = RetractionSet(directory / "retractions")
            sync_directory(directory)
            views = [
                self._delete_from_view(SegmentView(self._open_segment(name)), documents, deleted_at)
                for name, documents, deleted_at in self._catalog.read_segments()
            ]
        except BaseException:
            self._catalog.close()
            self._watcher.close()
            raise
        self.snapshot = Snapshot(views)
        self._remove_unlisted_segments(builder.list_segments())
        self._migrate_retractions()
        self._migrate_hash_keys()
        self.rewrite_catalog()
        self._delete_retracted_documents()

    def check_mappings(self, snapshot: Snapshot) -> None:
        """Call this before kernels read `snapshot`, and again before their results are used."""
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
        for index in np.unique(locations >> 32).tolist():
            documents = np.sort(locations[locations >> 32 == index] & INDEX_MASK).tolist()
            records = snapshot.views[index].segment.read_records(documents)
            yield from map(_decode_document, map(get_encoded_document, records))

    def plan_import(
        self,
        documents: Sequence[Document],
        select_versions: SelectVersions,
        own_ids: Set[str],
        earlier: ImportPlan | None = None,
    ) -> ImportPlan:
        """Find the `documents` that need analysis. Of those with one ID, the last counts.

        Content keys do not apply to `own_ids`. The plan has the snapshot of an `earlier` one.
        """
        latest = {document.id: document for document in documents}
        replaced = [item for item in documents if item is not latest[item.id]]
        replaced_rows = (
            pack_references(self.get_reference(item.id) for item in replaced),
            compute_digests(map(msgspec.msgpack.encode, map(_remove_column_spans, replaced))),
        )
        rows = list(latest.values())
        documents = list(map(_remove_column_spans, rows))
        encoded = list(map(msgspec.msgpack.Encoder().encode, documents))
        references = pack_references(map(self.get_reference, latest))
        digests = compute_digests(encoded)
        with self._lock:
            snapshot, version = self.snapshot, self.retraction_version
            is_retracted = self.retractions.find_blocked(references)
        if earlier:
            snapshot, version = earlier.snapshot, earlier.retraction_version
        locations, stored_digests = self.find_documents(snapshot, references)
        was_stored = locations != ABSENT
        is_equal = was_stored & (stored_digests == digests)
        selection = select_versions(documents, references, digests)
        is_changed = ~is_retracted & ~is_equal & ~selection.is_skipped
        is_checked = is_changed & ~selection.is_expected
        is_checked &= np.fromiter((name not in own_ids for name in latest), np.bool_)
        keys = content_keys.compute_content_keys(rows, is_checked, self.get_reference)
        repeated_indexes = content_keys.find_blocked_indexes(
            keys, self.retractions, self.get_reference
        )
        for index in repeated_indexes.tolist():
            stored = self.read_documents(snapshot, locations[[index]][was_stored[[index]]])
            if not any(_is_own_update(each, documents[index]) for each in stored):
                is_retracted[index], is_changed[index] = True, False
        return ImportPlan(
            snapshot,
            version,
            documents,
            list(latest),
            own_ids,
            references,
            encoded,
            digests,
            was_stored,
            stored_digests,
            is_equal,
            selection,
            is_retracted,
            is_changed,
            keys,
            repeated_indexes,
            replaced_rows,
        )

    def commit_import(
        self, plan: ImportPlan, segments: Sequence[Segment], token: bytes | None
    ) -> ImportCommit | None:
        """Add the `segments` that hold the changed documents of `plan`, in order.

        Return None and commit nothing if another import has changed a document that `plan` skipped
        or may not replace, or a retraction has blocked one of its content keys.
        """
        for segment in segments:
            segment.load_index()
        with self._lock:
            snapshot, is_retracted = self.snapshot, plan.is_retracted
            if plan.retraction_version != self.retraction_version:
                is_retracted = is_retracted | self.retractions.find_blocked(plan.references)
                indexes = content_keys.find_blocked_indexes(
                    plan.content_keys, self.retractions, self.get_reference
                )
                if not is_retracted[np.setdiff1d(indexes, plan.repeated_indexes)].all():
                    return None
            locations, digests = self.find_documents(snapshot, plan.references, older=plan.snapshot)
            found = self.find_documents(snapshot, plan.references[plan.was_stored])
            locations[plan.was_stored], digests[plan.was_stored] = found
            is_unchanged, is_written = (
                ~plan.is_changed & ~is_retracted,
                plan.is_changed & ~is_retracted,
            )
            if (digests != plan.digests)[is_unchanged & ~plan.selection.is_skipped].any():
                return None
            is_raced = (locations != ABSENT) & (digests != plan.stored_digests)
            is_raced &= is_written & (digests != plan.digests)
            if any(item.id_column for item in compress(plan.documents, is_raced.tolist())):
                return None
            replaced = locations[is_written & (locations != ABSENT)]
            commit = Commit(deletions=_group_locations(snapshot, replaced), import_token=token)
            self._apply_commit(commit, segments, is_written[plan.is_changed], is_import=True)
        counts = ImportCounts(
            added_count=int(is_written.sum()) - len(replaced),
            updated_count=len(replaced),
            unchanged_count=int(is_unchanged.sum()),
            retracted_count=int(is_retracted.sum()),
        )
        return ImportCommit(counts, is_written, is_retracted)

    def list_text_keys(
        self, document_ids: Sequence[str], snapshot: Snapshot, older: Snapshot | None = None
    ) -> list[str]:
        """Return an item with its content keys for each of `document_ids` that `older` lacks."""
        references = pack_references(map(self.get_reference, document_ids))
        locations, _ = self.find_documents(snapshot, references, older)
        documents = list(self.read_documents(snapshot, locations[locations != ABSENT]))
        documents.sort(
            key=lambda item: (item.id[: content_keys.BASE_ID_LENGTH], len(item.id), item.id)
        )
        sibling_ids = list(map(content_keys.list_sibling_ids, documents))
        remaining_ids = set[str]().union(*sibling_ids).difference(document_ids)
        references = pack_references(map(self.get_reference, remaining_ids))
        locations, _ = self.find_documents(snapshot, references)
        searched = {
            item.id: item
            for item in self.read_documents(snapshot, locations[locations != ABSENT])
            if not (item.is_restricted or item.type == "sar")
        }
        items = []
        for item, ids in zip(documents, sibling_ids, strict=True):
            siblings = [searched[name] for name in ids if name in searched]
            keys = content_keys.list_retraction_keys(item, siblings, self.get_reference)
            items.append(content_keys.encode_item(keys, item.id))
        self.check_mappings(snapshot)
        return items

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
        ids, keys = content_keys.decode_items(items)
        labelled = content_keys.find_labelled_ids(
            ids, self.retractions, self.get_reference, {*keys}
        )
        hashed_ids = (name for name in ids if name not in labelled)
        keys += dict.fromkeys(content_keys.list_hash_keys(hashed_ids, self.get_reference))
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

    def find_repeated(self, documents: Sequence[Document]) -> list[int]:
        """Return the indexes of the `documents` that have a retracted content key."""
        is_selected = np.ones(len(documents), np.bool_)
        keys = content_keys.compute_content_keys(documents, is_selected, self.get_reference)
        return [
            *content_keys.find_blocked_indexes(keys, self.retractions, self.get_reference).tolist()
        ]

    def find_retracted(self, document_ids: Sequence[str]) -> list[str]:
        """Return those of `document_ids` that are retracted."""
        references = pack_references(map(self.get_reference, document_ids))
        return list(compress(document_ids, self.retractions.find_states(references).tolist()))

    def find_withheld_parties(self, document_ids: Sequence[str]) -> list[str]:
        """Return those of `document_ids` whose parties all occur in withheld text."""
        snapshot = self.snapshot
        references = pack_references(map(self.get_reference, document_ids))
        locations, _ = self.find_documents(snapshot, references)
        flags = np.zeros(len(locations), np.uint8)
        for index in set((locations[locations != ABSENT] >> 32).tolist()):
            is_here = locations >> 32 == index
            types = snapshot.views[index].segment.columns.document_types
            flags[is_here] = types[locations[is_here] & INDEX_MASK] & WITHHELD_PARTIES_FLAG
        return list(compress(document_ids, flags.tolist()))

    def replace_segments(self, sources: Sequence[SegmentView], outputs: Sequence[Segment]) -> None:
        """Replace `sources` by `outputs`, which hold their live documents in the same order.

        Documents that were deleted after `sources` was read stay deleted.
        """
        for view in sources:  # Otherwise `outputs` would give damaged text a valid checksum.
            view.segment.verify_mapping()
        for segment in outputs:
            segment.load_index()
        with self._lock:
            times = np.concatenate([view.segment.arrival_times[view.is_live] for view in sources])
            for segment in outputs:
                segment.arrival_times[:], times = np.split(times, [segment.document_count])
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
                    self.builder.remove_segment(segment.name)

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

    def list_versions(self) -> tuple[Array, Array]:
        """Return the first 8 bytes of each live document's reference, and its digest."""
        keys, digests = [np.empty(0, np.uint64)], [np.empty(0, np.uint64)]
        for view in (snapshot := self.snapshot).views:
            columns = view.segment.columns
            keys.append(get_prefixes(columns.references.reshape(-1, 3))[view.is_live])
            is_outdated = columns.document_types >= OUTDATED_FLAG
            digests.append(np.where(is_outdated, ANY_VERSION, columns.digests)[view.is_live])
        self.check_mappings(snapshot)
        return np.concatenate(keys), np.concatenate(digests)

    def get_statistics(self) -> CollectionStatistics:
        """Return the current counts."""
        views = self.snapshot.views
        return CollectionStatistics(
            document_count=sum(view.document_count for view in views),
            passage_count=sum(view.passage_count for view in views),
            retracted_count=len(self.retractions),
            segment_count=len(views),
            disk_bytes=sum(len(view.segment.content) for view in views),
        )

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
        segment = self.builder.open_segment(name)
        if self.builder.is_searchable(segment) and not segment.is_legacy:
            segment.load_index()
        segment.arrival_times[:] = self._catalog.read_arrival_times(name)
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
            keys = content_keys.list_hash_keys(self.retractions.list_ids(), self.get_reference)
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
        stored = [view.segment.columns.references.reshape(-1, 3) for view in views]
        references = np.concatenate([pack_references([]), *stored])
        is_live = np.concatenate([np.empty(0, np.bool_), *(view.is_live for view in views)])
        retracted = self.retractions.find_retracted_indexes(references)
        retracted = retracted[is_live[retracted]]
        offsets = compute_offsets(list(map(len, stored)))
        view_indexes = np.searchsorted(offsets, retracted, "right") - 1
        self._delete_documents(view_indexes << 32 | (retracted - offsets[view_indexes]))

    def _delete_documents(self, locations: Array) -> None:
        """Publish even if the catalog fails, because each start deletes retracted documents."""
        try:
            if deletions := _group_locations(self.snapshot, locations[locations != ABSENT]):
                self.snapshot = self._create_snapshot(commit := Commit(deletions=deletions), [])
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
        for segment in segments:
            if segment.fingerprint != self.builder.fingerprint:
                message = "A new segment's index is corrupt, or a worker ran an upgraded analyzer."
                raise FedanswerError("import_failed", f"{message} Restart the silo.")
            self._watch_segment(segment)
            commit.added_segments.append(segment.name)
            commit.arrival_times[segment.name] = segment.arrival_times
            if is_import:
                segment.arrival_times[:] = commit_time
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
            for segment in segments:
                segment.arrival_times[:] = arrival_time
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


def _remove_column_spans(document: Document) -> Document:
    if document.column_spans:
        return msgspec.structs.replace(document, column_spans=())
    return document


def _is_own_update(stored: Document, document: Document) -> bool:
    """Return whether `document` updates a record that only shares a key with a retracted one."""
    words = {normalize_words(item.text) for item in (stored, document)}
    is_marked = document.is_restricted or (document.type == "sar" != stored.type)
    return len(words) == 1 or is_marked or bool(stored.outdated_source)


def _group_locations(snapshot: Snapshot, locations: Array) -> dict[str, Array]:
    indexes = locations >> 32
    return {
        snapshot.views[index].segment.name: locations[indexes == index] & INDEX_MASK
        for index in set(indexes.tolist())
    }

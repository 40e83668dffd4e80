"""One import: which of its documents the silo writes, and whether it may report success."""

import re
import secrets
from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from copy import copy
from itertools import compress, islice

import numpy as np
from msgspec.structs import replace

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import Document, remove_import_fields
from fedanswer.common.protocol.encoding import compute_digest, encode_message
from fedanswer.member.index.arrays import get_prefixes, pack_references
from fedanswer.member.index.building import compute_digests
from fedanswer.member.index.content_keys import ROW_ID
from fedanswer.member.index.importing import decode_documents
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.outdated import is_link
from fedanswer.member.index.row_ids import ImportContext, RowMatcher
from fedanswer.member.index.store import (
    DocumentStore,
    ImportCommit,
    ImportPlan,
    VersionSelection,
    select_all_versions,
)
from fedanswer.member.index.superseded import compute_row_keys
from fedanswer.member.index.types import ANY_VERSION, NO_VERSION, ImportBatch
from fedanswer.member.silo.admin.batching import create_batches
from fedanswer.member.silo.admin.file_spans import FileSpan
from fedanswer.member.silo.admin.messages import list_source_roots
from fedanswer.member.silo.import_recovery import Origin, Recovery
from fedanswer.member.silo.import_repetition import RepeatedBatch, Repetition
from fedanswer.member.silo.imports import TOKEN_BYTES, ImportTracker
from fedanswer.member.silo.legacy_imports import (
    BatchReplay,
    EarlierImports,
    compute_batch_digest,
    list_fingerprints,
    remove_numbers,
)

MAX_NAMED_IDS = 3
_FILE_SOURCE = re.compile(r"/(?!dev/(?:std|fd/)).*(?<!/-)", re.DOTALL)
MAX_REFUSED_IDS = 20
_LOSS_REMEDY = (
    "If the files that it names no longer exist, or no longer give the same records, run "
    "`fedanswer silo accept-loss` and then import them or a current export."
)


@contextmanager
def open_session(
    tracker: ImportTracker,
    source: str,
    options_digest: bytes = b"",
    is_dry_run: bool = False,
) -> Iterator["ImportSession"]:
    """Yield a session, whose batches must all be committed unless the block raises."""
    origin = Origin(source, secrets.token_bytes(TOKEN_BYTES), options_digest)
    if is_dry_run:
        session = ImportSession(
            tracker, origin, tracker.get_recovery(source), copy(tracker.replay), True
        )
        yield session
        session.withhold_versions()
        return
    with tracker.replay_lock:
        if replay := copy(tracker.replay):
            yield ImportSession(tracker, origin, replay=replay)
            if replay.remaining:
                tracker.replay = replay
            else:
                tracker.record_baseline()
            return
    with tracker.use_recovery(source) as recovery:
        yield (session := ImportSession(tracker, origin, recovery))
        session.withhold_versions()
        session.record_completion()


class ImportSession:
    """An import that starts during a `recovery` or a `replay` obeys its rules until it ends."""

    def __init__(
        self,
        tracker: ImportTracker,
        origin: Origin,
        recovery: Recovery | None = None,
        replay: BatchReplay | None = None,
        is_dry_run: bool = False,
    ) -> None:
        self.tracker, self.recovery, self.replay = tracker, recovery, replay
        self.origin, self.is_dry_run, source = origin, is_dry_run, str(origin.source)
        self.is_source_missing = self._is_source_named()
        self.skipped_ids: set[str] = set()
        self.refused_ids: list[str] = []
        self.kept_ids: deque[str] = deque()  # The caller removes those that it has reported.
        self.guessed_ids: deque[str] = deque()  # Likewise. See `RowAssignment`.
        self.superseded_keys = tracker.collection.read_superseded_keys(list_source_roots(source))
        self.has_progressed = False
        self.confirmed_count = 0  # Of the expected versions in its committed batches.
        context = ImportContext(
            self.find_expected_digests,
            EarlierImports(tracker.legacy_entries, source, str).has_document,
            EarlierImports(tracker.legacy_entries, source, remove_numbers).has_document,
            self.is_source_missing,
            replay is not None,
        )
        self.row_matcher = RowMatcher(context)
        self._repetition = Repetition(tracker, source)
        self._received_count = 0
        self._rejected_count: int | None = None  # Until the client has sent its last batch.
        self._is_last_batch_recorded = False  # By an earlier release.
        self._import_digest = b""
        self._repeated_imports: set[bytes] = set()  # Missing ones with the same batches so far.

    def create_batch(
        self,
        encoded: bytes,
        report_blocked: Callable[[list[str]], object],
        spans: Sequence[FileSpan] = (),
    ) -> ImportBatch:
        """Call this for each batch in order. `encoded` is a MessagePack list of documents.

        `spans` are their files, if they have any.
        """
        is_first = not self._import_digest
        self._import_digest = compute_digest(self._import_digest + encoded)[:TOKEN_BYTES]
        recorder = _BatchRecorder(self, self._import_digest)
        if self.replay:
            documents = decode_documents(encoded)
            selected = {item.id: item for item in self.replay.select_documents(documents)}
            latest = {item.id: item for item in documents}
            recorder.selected_ids = {n for d in selected.values() for n in (d.id, *d.alias_ids)}
            recorder.reordered_ids = {n for n, item in selected.items() if item != latest[n]}
            self.has_progressed |= bool(selected)
            encoded = encode_message([selected.get(item.id, item) for item in documents])
        elif self.recovery:
            imports = self.recovery.find_imports(self._import_digest)
            if is_first:
                self._repeated_imports = set(filter(self.recovery.is_import_missing, imports))
            self._repeated_imports &= imports
            if self.is_source_missing and self.tracker.legacy_digests:
                digests = map(compute_batch_digest, list_fingerprints(decode_documents(encoded)))
                recorder.is_repetition = not self.tracker.legacy_digests.isdisjoint(digests)
            self._is_last_batch_recorded = recorder.is_repetition
        if not self.replay:
            recorder.repeated_batch = self._repetition.create_batch(encoded, spans)
        self._received_count += sum(span.document_count for span in spans)
        return ImportBatch(encoded, None, report_blocked, recorder, self.is_dry_run)

    def end_input(self, rejected_count: int = 0) -> None:
        """Note that the client has sent all of the source, except for the rows that it rejected."""
        self._rejected_count = rejected_count

    def record_completion(self) -> None:
        """Count the source as repeated, unless another attempt may have more of its documents."""
        source = str(self.origin.source)
        if self._rejected_count is None:
            return
        if not self._rejected_count or self.skipped_ids:
            self.tracker.end_late_repetition(source)
        has_all_rows = self._received_count >= self.tracker.count_legacy_documents(source)
        if not self._rejected_count or has_all_rows or self._is_last_batch_recorded:
            self.tracker.add_repeated_source(source)

    def withhold_versions(self) -> None:
        """Replace the rows that may be versions of marked ones. Call this after the last commit."""
        self.row_matcher.resolve_candidates()
        copies = list(self.row_matcher.withheld_copies.values())
        for batch in create_batches(copies):
            recorder = _BatchRecorder(self, self._import_digest)
            self.tracker.collection.import_batch(
                ImportBatch(batch.documents, recorder=recorder, is_dry_run=self.is_dry_run)
            )
        self.guessed_ids += (item.id for item in copies)

    def check_result(self) -> None:
        """Raise unless all documents are stored, or the import only repeats a missing one."""
        if self.skipped_ids and not self._repeated_imports:
            examples = ", ".join(map(repr, islice(sorted(self.skipped_ids), MAX_NAMED_IDS)))
            message = (
                f"The silo's recovery skipped document_count={len(self.skipped_ids)} "
                f"(such as {examples}) whose versions may be older than the confirmed ones. Import "
                "what `fedanswer silo status` names, in order and with the original options. "
                "If this import is newer, then repeat it."
            )
            raise FedanswerError("recovery_incomplete", f"{message} {_LOSS_REMEDY}")
        is_fruitless = self.is_source_missing and not self.has_progressed
        # The calls of a program, and of a pipe, share a source.
        if (
            is_fruitless
            and _FILE_SOURCE.fullmatch(str(self.origin.source))
            and self._is_source_named()
        ):
            message = "This import has none of the documents that `fedanswer silo status` awaits."
            raise FedanswerError("recovery_incomplete", f"{message} {_LOSS_REMEDY}")
        if self.refused_ids:
            examples = ", ".join(map(repr, self.refused_ids[:MAX_REFUSED_IDS]))
            message = (
                f"document_count={len(self.refused_ids)} (such as {examples}) are not imported, "
                "because their inferred IDs are those of stored records with other text. The "
                "others are imported. Set --column id=COLUMN to replace those records, or --column "
                "id= to keep both under derived IDs."
            )
            raise FedanswerError("duplicate_id", message)

    def find_expected_digests(self, document_ids: list[str]) -> dict[str, int]:
        if not self.recovery:
            return {}
        references = pack_references(map(self.tracker.collection.get_reference, document_ids))
        with self.tracker.lock:
            digests, _ = self.recovery.find_expected(get_prefixes(references))
        pairs = zip(document_ids, digests.tolist(), strict=True)
        return {name: digest for name, digest in pairs if digest != NO_VERSION}

    def _is_source_named(self) -> bool:
        return any(item.source == self.origin.source for item in self.tracker.get_missing_imports())


class _BatchRecorder:
    """Implements `ImportRecorder` for one batch."""

    def __init__(self, session: ImportSession, import_digest: bytes) -> None:
        self.lock, self.row_matcher = session.tracker.lock, session.row_matcher
        self.repeated_batch: RepeatedBatch | None = None
        self.is_repetition = False  # Of a batch that an earlier release recorded.
        self.selected_ids: set[str] = set()  # What a replay may write.
        self.reordered_ids: set[str] = set()  # Those whose last row the batch does not write.
        self._session, self._tracker = session, session.tracker
        self._import_digest = import_digest
        self._token = secrets.token_bytes(TOKEN_BYTES)

    def omit_superseded(self, documents: list[Document]) -> list[Document]:
        if self._session.recovery:
            if self._session.is_source_missing:
                documents = self._omit_outranked(documents)
        elif batch := self.repeated_batch:
            documents = list(compress(documents, batch.is_selected))
        if keys := self._session.superseded_keys:
            documents = [d for d in documents if not any(k in keys for k in compute_row_keys(d))]
        return documents

    def find_kept_ids(self, store: DocumentStore, plan: ImportPlan) -> set[str]:
        batch = None if self._session.recovery else self.repeated_batch
        return batch.find_kept_ids(store, plan) if batch else set()

    def record_exceptions(
        self,
        refused_ids: list[str],
        kept_ids: set[str],
        deferred_ids: list[str],
        guessed_ids: list[str],
    ) -> None:
        if not self.is_repetition:
            self._session.skipped_ids.update(deferred_ids)
        self._session.guessed_ids += guessed_ids
        self._session.refused_ids += refused_ids
        self._session.kept_ids += sorted(kept_ids)

    def select_versions(
        self, documents: list[Document], references: Array, digests: Array
    ) -> VersionSelection:
        session = self._session
        if session.replay:
            is_selected = np.array([item.id in self.selected_ids for item in documents], np.bool_)
            return VersionSelection(~is_selected, is_selected)
        if not session.recovery:
            return select_all_versions(documents, references, digests)
        keys, rank = get_prefixes(references), self._tracker.get_legacy_rank(session.origin.source)
        has_no_correction = np.full(len(documents), session.is_source_missing)
        if self.repeated_batch:
            has_no_correction |= self.repeated_batch.find_old_rows(documents)
        with self.lock:
            selection = session.recovery.select_versions(
                documents,
                keys,
                digests,
                session.origin,
                has_no_correction,
                session.confirmed_count,
            )
            if rank is not None:
                selection.is_skipped[session.recovery.find_outranked(keys, rank)] = True
        return selection

    def get_token(self) -> bytes | None:
        return self._tracker.get_catalog_token(self._token)

    def _omit_outranked(self, documents: list[Document]) -> list[Document]:
        """Omit the rows that follow the expected version of their ID."""
        counts = Counter(item.id for item in documents if not ROW_ID.fullmatch(item.id))
        expected = self._session.find_expected_digests([n for n in counts if counts[n] > 1])
        found_ids, selected = set[str](), []
        for item in documents:
            if item.id in expected:
                encoded = encode_message(replace(remove_import_fields(item), column_spans=()))
                if compute_digests([encoded]).item() == expected[item.id]:
                    found_ids.add(item.id)
                    self.reordered_ids.discard(item.id)
                elif item.id in found_ids:
                    self.reordered_ids.add(item.id)
                    continue
            selected.append(item)
        return selected

    def record_commit(self, plan: ImportPlan, commit: ImportCommit) -> None:
        session = self._session
        is_skipped = plan.selection.is_skipped & ~commit.is_retracted
        is_stored = ~is_skipped & ~commit.is_retracted
        if session.replay and session.is_source_missing:  # Unchanged batches were not recorded.
            is_skipped &= ~plan.is_equal
        if session.skipped_ids:  # The ID under which a row was skipped may be another row's.
            stored_ids = compress(plan.document_ids, is_stored.tolist())
            session.skipped_ids.difference_update(
                name for name in stored_ids if session.replay or not ROW_ID.fullmatch(name)
            )
        if not self.is_repetition:
            session.skipped_ids.update(compress(plan.document_ids, is_skipped.tolist()))
            session.skipped_ids |= self.reordered_ids
        if session.replay:
            return
        session.confirmed_count += int(plan.selection.is_expected.sum())
        if session.is_dry_run:
            session.has_progressed |= bool(commit.is_written.any())
            return
        batch = self.repeated_batch
        if session.recovery and batch:
            batch.assign_recovered_origins(plan)
        is_repeated = batch.find_repeated_rows(plan) if batch else np.zeros_like(is_stored)
        recovered_count = self._tracker.record_batch(
            self._token,
            session.origin,
            self._import_digest,
            get_prefixes(plan.references[is_stored]),
            plan.digests[is_stored],
            commit.is_written[is_stored],
            _list_replaced_versions(plan, commit),
            batch.list_origins(plan, is_stored, commit.is_written) if batch else (),
            is_repeated[is_stored],
        )
        session.has_progressed |= bool(recovered_count or commit.is_written.any())


def _list_replaced_versions(plan: ImportPlan, commit: ImportCommit) -> tuple[Array, Array]:
    """Return keys and digests. Replaced merged messages count as outdated, also on other disks."""
    is_merged = np.fromiter(map(is_link, plan.documents), np.bool_) & commit.is_written
    references = np.concatenate([plan.replaced_rows[0], plan.references[is_merged]])
    digests = np.append(plan.replaced_rows[1], np.full(is_merged.sum(), ANY_VERSION, np.uint64))
    return get_prefixes(references), digests

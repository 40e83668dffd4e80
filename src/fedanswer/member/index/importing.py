"""Runs imports: analysis in this process or in workers, and commits in the caller's order."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack
from functools import partial
from itertools import compress
from typing import Protocol

import msgspec
import numpy as np

from fedanswer.common.errors import UsageError
from fedanswer.common.protocol.document import Document
from fedanswer.member.index.collisions import find_refused_ids, find_renamed_ids
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.outdated import AliasResolver
from fedanswer.member.index.records import COMPRESSION_THRESHOLD_BYTES
from fedanswer.member.index.row_ids import RowMatcher
from fedanswer.member.index.segment import Segment
from fedanswer.member.index.store import (
    DocumentStore,
    ImportCommit,
    ImportPlan,
    VersionSelection,
    report_storage_errors,
    select_all_versions,
)
from fedanswer.member.index.types import ImportBatch, ImportCounts
from fedanswer.member.index.workers import WorkerPool, build_segments

# A larger document can hold the GIL long enough to delay searches, so a worker analyzes it.
MAX_IN_PROCESS_DOCUMENT_BYTES = 64 << 10


class ImportRecorder(Protocol):
    """Selects and records what one batch writes. The commit and its record both hold `lock`."""

    @property
    def lock(self) -> AbstractContextManager[object]: ...

    @property
    def row_matcher(self) -> RowMatcher: ...

    def omit_superseded(self, documents: list[Document]) -> list[Document]:
        """Return the batch's `documents` without the rows that a later file has replaced."""

    def find_kept_ids(self, store: DocumentStore, plan: ImportPlan) -> set[str]:
        """Return the IDs of `plan` whose current version in `store` may be newer."""

    def record_exceptions(
        self,
        refused_ids: list[str],
        kept_ids: set[str],
        deferred_ids: list[str],
        guessed_ids: list[str],
    ) -> None:
        """Receive the IDs that would have replaced other records, and newer versions.

        The others are of `RowAssignment`.
        """

    def select_versions(
        self, documents: list[Document], references: Array, digests: Array
    ) -> VersionSelection: ...

    def get_token(self) -> bytes | None: ...

    def record_commit(self, plan: ImportPlan, commit: ImportCommit) -> None: ...


class Importer:
    """Imports batches into `store`. `wait_for_merges` blocks while merging is too far behind."""

    def __init__(
        self, store: DocumentStore, workers: WorkerPool, wait_for_merges: Callable[[], None]
    ) -> None:
        self._store, self._workers, self._wait_for_merges = store, workers, wait_for_merges
        self._aliases = AliasResolver(store)

    @report_storage_errors()
    def import_batch(
        self,
        batch: ImportBatch,
        executor: Executor | None = None,
        predecessor: Future[ImportCounts] | None = None,
    ) -> ImportCounts:
        """Analyze `batch`, on `executor` if given, and commit it if `predecessor` succeeds."""
        originals, recorder, commit = decode_documents(batch.documents), batch.recorder, None
        select_versions = recorder.select_versions if recorder else select_all_versions
        matcher = recorder.row_matcher if recorder else RowMatcher()
        find_expected = matcher.context.find_expected
        current = recorder.omit_superseded(originals) if recorder else originals
        renamed_ids = find_renamed_ids(self._store, current, find_expected)
        accepted = [item for item in current if item.id not in renamed_ids]
        aliases = AliasResolver(self._store) if batch.is_dry_run else self._aliases
        documents = aliases.resolve_aliases(accepted, find_expected)
        own_ids = {item.id for item in current if item.has_own_id}
        while commit is None:
            self._wait_for_merges()
            is_provisional = predecessor is not None and not predecessor.done()
            plan = self._store.plan_import(documents, select_versions, own_ids)
            assign_ids = partial(matcher.assign_ids, self._store, plan, documents)
            rows = assign_ids(plan.snapshot, is_provisional)
            refused_ids = find_refused_ids(self._store, plan, matcher.context)
            assigned = rows.apply_to_documents(documents)
            if (remaining := _omit_documents(assigned, {*refused_ids})) != documents:
                plan = self._store.plan_import(remaining, select_versions, own_ids, plan)
            whole_plan = plan
            if kept_ids := recorder.find_kept_ids(self._store, plan) if recorder else set():
                remaining = _omit_documents(remaining, kept_ids)
                plan = self._store.plan_import(remaining, select_versions, own_ids, plan)
            if batch.is_dry_run:
                commit = _predict_commit(plan, recorder)
                break
            with self._store.stage_segments() as segments:
                segments.extend(self._build_segments(plan, executor))
                if predecessor:
                    predecessor.result()
                if is_provisional:
                    rows = assign_ids(self._store.snapshot, False)
                if not is_provisional or rows.apply_to_documents(documents) == assigned:
                    commit = self._commit_plan(batch, plan, segments, whole_plan, kept_ids)
        matcher.record_assignment(documents, rows)
        blocked_ids = compress(plan.document_ids, commit.is_retracted.tolist())
        batch.report_blocked([*sorted(renamed_ids), *blocked_ids])
        deferred_ids = rows.list_deferred_ids(documents)
        if recorder:
            guessed_ids = [name for name in rows.guessed_ids if name not in kept_ids]
            recorder.record_exceptions(refused_ids, kept_ids, deferred_ids, guessed_ids)
        placeholder_ids = {
            item.id for item in (*documents[len(accepted) :], *rows.recovered_copies)
        }
        counts = _count_without_placeholders(plan, commit, placeholder_ids)
        skipped_count = len(kept_ids) + len(deferred_ids)
        repeated_count = len(accepted) - len(refused_ids) - skipped_count - sum(counts)
        return counts._replace(
            updated_count=counts.updated_count + repeated_count,
            unchanged_count=counts.unchanged_count + len(originals) - len(current) + skipped_count,
            retracted_count=counts.retracted_count + len(current) - len(accepted),
        )

    def import_batches(
        self, batches: Iterable[ImportBatch], process_count: int
    ) -> Iterator[ImportCounts]:
        """Yield each batch's counts once it is durable. Few batches are in memory at a time."""
        max_pending_count = process_count + 1 + process_count // 2
        pending: deque[Future[ImportCounts]] = deque()
        with (
            self._workers.acquire_executor(process_count) as executor,
            ThreadPoolExecutor(max_pending_count, "import") as threads,
        ):
            for batch in batches:
                predecessor = pending[-1] if pending else None
                pending.append(threads.submit(self.import_batch, batch, executor, predecessor))
                while pending and (len(pending) == max_pending_count or pending[0].done()):
                    yield pending.popleft().result()
            while pending:
                yield pending.popleft().result()

    def _commit_plan(
        self,
        batch: ImportBatch,
        plan: ImportPlan,
        segments: list[Segment],
        whole_plan: ImportPlan,
        kept_ids: set[str],
    ) -> ImportCommit | None:
        """Return None if `plan`, which is `whole_plan` without `kept_ids`, is stale."""
        if not (recorder := batch.recorder):
            return self._store.commit_import(plan, segments, batch.token)
        with recorder.lock:
            selection = recorder.select_versions(plan.documents, plan.references, plan.digests)
            if not np.array_equal(selection.is_skipped, plan.selection.is_skipped):
                return None
            if recorder.find_kept_ids(self._store, whole_plan) != kept_ids:
                return None
            if commit := self._store.commit_import(plan, segments, recorder.get_token()):
                recorder.record_commit(plan, commit)
            return commit

    def _build_segments(self, plan: ImportPlan, executor: Executor | None) -> Iterator[Segment]:
        encoded = list(compress(plan.encoded, plan.is_changed.tolist()))
        record_bytes = plan.snapshot.record_bytes + 2 * sum(map(len, encoded))
        is_compressed = record_bytes > COMPRESSION_THRESHOLD_BYTES
        references = plan.references[plan.is_changed]
        with ExitStack() as stack:
            if (
                executor is None
                and max(map(len, encoded), default=0) > MAX_IN_PROCESS_DOCUMENT_BYTES
            ):
                executor = stack.enter_context(self._workers.acquire_executor(1))
            yield from build_segments(
                self._store.builder, encoded, references, is_compressed, executor
            )


def _omit_documents(documents: list[Document], ids: set[str]) -> list[Document]:
    return [item for item in documents if item.id not in ids]


def _predict_commit(plan: ImportPlan, recorder: ImportRecorder | None) -> ImportCommit:
    counts = _count_documents(plan, plan.is_changed, plan.is_retracted, np.True_)
    commit = ImportCommit(counts, plan.is_changed, plan.is_retracted)
    if recorder:
        recorder.record_commit(plan, commit)
    return commit


def _count_without_placeholders(
    plan: ImportPlan, commit: ImportCommit, placeholder_ids: set[str]
) -> ImportCounts:
    if not placeholder_ids:
        return commit.counts
    is_counted = np.array([name not in placeholder_ids for name in plan.document_ids])
    return _count_documents(plan, commit.is_written, commit.is_retracted, is_counted)


def _count_documents(
    plan: ImportPlan, is_written: Array, is_retracted: Array, is_counted: Array | np.bool_
) -> ImportCounts:
    is_added, is_updated = is_written & ~plan.was_stored, is_written & plan.was_stored
    masks = is_added, is_updated, ~is_written & ~is_retracted, is_retracted
    return ImportCounts(*(int((mask & is_counted).sum()) for mask in masks))


def decode_documents(encoded: Sequence[Document] | bytes) -> list[Document]:
    """Return a batch's valid documents. Constructing a `Document` does not check its limits."""
    try:
        if not isinstance(encoded, bytes):
            encoded = msgspec.msgpack.encode(list(encoded))
        return msgspec.msgpack.decode(encoded, type=list[Document])
    except (msgspec.DecodeError, UnicodeError) as error:
        raise UsageError("invalid_document", f"The batch was not imported: {error}") from None

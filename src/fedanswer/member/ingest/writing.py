"""Commits the batches of one import in order, and reports what became of each change."""

import threading
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from itertools import compress, starmap
from typing import NamedTuple, cast

import numpy as np

from fedanswer.common.protocol.document import Document
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.segment import Segment
from fedanswer.member.index.types import ImportCounts
from fedanswer.member.ingest.changes import (
    UNMARKED,
    Outcome,
    Rules,
    compare_versions,
    get_marking_level,
)
from fedanswer.member.ingest.dry_run import PredictedStore
from fedanswer.member.ingest.planning import BatchPlan, plan_batch
from fedanswer.member.ingest.recovery import Origin, Recovery, Selection
from fedanswer.member.ingest.retraction_completion import list_completing_items
from fedanswer.member.ingest.row_cache import RowCache
from fedanswer.member.ingest.tracker import ImportTracker
from fedanswer.member.silo.admin.messages import MAX_BATCH_DOCUMENTS, BatchResult
from fedanswer.member.storage.staging import StagedStore
from fedanswer.member.storage.store import DocumentStore, WritePlan

# Less is analyzed in this process: sooner than a worker could start, or for a stream.
MAX_IN_PROCESS_IMPORT_BYTES = 2 * 2**20
MAX_IN_PROCESS_BATCH_BYTES = 128 * 2**10

REJECTIONS = (
    Outcome.FOREIGN_KEY,
    Outcome.MISSING_KEY,
    Outcome.CHANGED_ROW,
    Outcome.MISSING_TEXT,
    Outcome.DUPLICATE_ID,
    Outcome.MISSING_VERSION,
)
_COUNTED = (
    Outcome.ADDED,
    Outcome.UPDATED,
    Outcome.UNCHANGED,
    Outcome.RETRACTED,
    Outcome.DELETED,
    Outcome.SUPERSEDED,
)  # In the order of ImportCounts.
_WRITES = Outcome.ADDED, Outcome.UPDATED, Outcome.DELETED, Outcome.UNCHANGED

ReportResult = Callable[[BatchResult], object]
RetractItems = Callable[[list[str]], object]
CommitPlan = Callable[[BatchPlan, list[Segment]], bool]  # It returns False for a stale plan.


class BatchOutcomes(NamedTuple):
    """What a report needs of a BatchPlan. Its `records` may lack their content."""

    ids: list[str]
    references: Array
    outcomes: list[Outcome]
    records: list[Document]


class ImportWriter:
    """`report_result` receives each batch's result, in order.

    `unconfirmed_ids` are those that a recovery did not confirm, with whether their version is old.
    """

    def __init__(
        self,
        tracker: ImportTracker,
        rules: Rules,
        origin: Origin,
        report_result: ReportResult,
        process_count: int = 1,
        is_dry_run: bool = False,
    ) -> None:
        self.tracker, self.rules, self.origin, self.is_dry_run = tracker, rules, origin, is_dry_run
        self.recovery: Recovery | None = None
        self.row_cache: RowCache | None = None
        self.rewritten_keys: list[Array] = []  # Of each commit that changed only provenances.
        self.retract_items: RetractItems | None = None
        self.interrupt_input: Callable[[], object] = lambda: None  # After a failed commit.
        self.predicted_store: PredictedStore | StagedStore | None = None  # With uncommitted plans.
        self.marked_ids: set[str] = set()  # Their rows wait, and their markings have applied.
        self.possible_copy_ids: set[str] = set()  # The withheld records that it has rows of.
        self.counts = ImportCounts()
        self.unconfirmed_ids: dict[str, bool] = {}
        self.replaced_row_count = self.new_marked_count = 0
        self._report_result, self._process_count = report_result, process_count
        self._batch_count, self._lock = 0, threading.Lock()

    def plan_changes(self, changes: Sequence[Document]) -> BatchPlan:
        store = self.tracker.collection.store
        predicted_store = cast(DocumentStore, self.predicted_store or store)
        source, copies = self.rules.source, self.tracker.possible_copies
        plan = plan_batch(predicted_store, changes, self.rules, self.recovery, copies)
        while self.retract_items and source and not self.is_dry_run:
            rows = plan.blocked_rows
            items, ids = list_completing_items(store, changes, rows, source, self.recovery)
            if not (items or plan.possible_copy_ids):
                break
            self.tracker.withhold_copies(plan.possible_copy_ids.union(ids if items else ()))
            if items:
                self.retract_items(items)
            plan = plan_batch(predicted_store, changes, self.rules, self.recovery, copies)
        if copies.has_states:
            self.possible_copy_ids.update(filter(copies.is_withheld, plan.ids))
        if self.row_cache:
            self.row_cache.add_plan(changes, plan)
        return plan

    def write_batches(self, batches: Iterable[Sequence[Document]]) -> None:
        self.write_plans((changes, None) for changes in batches)

    def write_plans(self, batches: Iterable[tuple[Sequence[Document], BatchPlan | None]]) -> None:
        """Each batch may come with its plan, which is replaced if it is stale."""
        self.run_plans(
            (changes, partial(self._commit_plan, changes), plan)
            for changes, plan in batches
            if changes
        )

    def run_plans(
        self, batches: Iterable[tuple[Sequence[Document], CommitPlan, BatchPlan | None]]
    ) -> None:
        """Plan and analyze the batches concurrently, and call their CommitPlan in order."""
        writers = starmap(self._create_writer, batches)
        if self.is_dry_run:  # No commit would find a plan stale, so none may run ahead.
            for writer in writers:
                writer.plan_write()
                writer.commit_write([])
        run_writers = self.tracker.collection.run_writers
        for _ in run_writers(writers, self._process_count, self.interrupt_input):
            pass

    def _commit_plan(
        self, changes: Sequence[Document], plan: BatchPlan, segments: list[Segment]
    ) -> bool:
        tracker = self.tracker
        if isinstance(self.predicted_store, PredictedStore):
            self.predicted_store.add_plan(plan)
        if self.is_dry_run:
            commit = tracker.select_versions(plan, self.rules), np.zeros(len(plan.keys), np.bool_)
        else:
            write = partial(tracker.collection.store.commit_write, plan.write, segments)
            with tracker.commit_lock:
                result = tracker.commit_batch(plan, write, self.rules, self.origin)
            if not result:
                return False
            commit = result
        outcomes = BatchOutcomes(plan.ids, plan.references, plan.outcomes, plan.records)
        self.finish_commit(changes, outcomes, *commit)
        return True

    def report_counts(self, counts: ImportCounts, **skipped_ids: list[str]) -> None:
        self._add_result(BatchResult(counts, skipped_ids))

    def finish_commit(
        self,
        changes: Sequence[Document],
        plan: BatchOutcomes,
        selection: Selection,
        is_blocked: Array,
    ) -> None:
        """Update the tracker, and report what became of `changes`."""
        if not self.is_dry_run:
            self.tracker.follow_replay(changes)
            if self.possible_copy_ids:  # It may have deleted or restored one.
                self.tracker.withhold_copies()
        outcomes = self._amend_outcomes(plan, selection, is_blocked)
        for index, name in enumerate(plan.ids if self.marked_ids else ()):
            if name in self.marked_ids and outcomes[index] in (Outcome.UNCHANGED, Outcome.UPDATED):
                self.marked_ids.remove(name)
                outcomes[index] = Outcome.UPDATED
        totals = Counter(outcomes)
        rejected_count = sum(totals[each] for each in REJECTIONS)
        counts = ImportCounts(*map(totals.__getitem__, _COUNTED))._replace(
            rejected_count=rejected_count
        )

        def select_changes(outcome: Outcome) -> list[Document]:
            pairs = zip(changes, outcomes, strict=True) if totals[outcome] else ()
            return [change for change, each in pairs if each is outcome]

        skipped_ids = {
            outcome.name.lower(): [item.id for item in select_changes(outcome)]
            for outcome in (Outcome.RETRACTED, Outcome.SUPERSEDED, *REJECTIONS)
            if totals[outcome]
        }
        if kept_ids := _list_kept_markings(changes, plan, outcomes, self.possible_copy_ids):
            skipped_ids["marking_kept"] = kept_ids
            superseded_ids = {*skipped_ids.pop("superseded", ())}.difference(kept_ids)
            skipped_ids |= {"superseded": sorted(superseded_ids)} if superseded_ids else {}
        has_withheld = self.tracker.collection.store.find_withheld_parties(plan.references)
        party_ids = [] if self.is_dry_run else compress(plan.ids, has_withheld.tolist())
        result = BatchResult(counts, skipped_ids, list(dict.fromkeys(party_ids)))
        self._add_result(result)

    def _amend_outcomes(
        self, plan: BatchOutcomes, selection: Selection, is_blocked: Array
    ) -> list[Outcome]:
        """Account for what the recovery, and the retractions since `plan`, have kept out."""
        for item in compress(plan.records if self.unconfirmed_ids else (), selection.is_recorded):
            self.unconfirmed_ids.pop(item.id, None)
        amended = {plan.records[i].id: Outcome.RETRACTED for i in np.flatnonzero(is_blocked)}
        for index in np.flatnonzero(~selection.is_recorded & ~is_blocked).tolist():
            self.unconfirmed_ids[plan.records[index].id] = bool(selection.is_known[index])
            amended[plan.records[index].id] = Outcome.SUPERSEDED
        if not amended:
            return plan.outcomes
        pairs = zip(plan.ids, plan.outcomes, strict=True)
        return [amended.get(name, each) if each in _WRITES else each for name, each in pairs]

    def _add_result(self, result: BatchResult) -> None:
        with self._lock:
            self.counts = ImportCounts(*map(sum, zip(self.counts, result.counts, strict=True)))
            self._report_result(result)

    def _create_writer(
        self, changes: Sequence[Document], commit_plan: CommitPlan, plan: BatchPlan | None
    ) -> "_BatchWriter":
        is_whole = not self._batch_count and len(changes) < MAX_BATCH_DOCUMENTS
        self._batch_count += 1
        byte_limit = MAX_IN_PROCESS_IMPORT_BYTES if is_whole else MAX_IN_PROCESS_BATCH_BYTES
        return _BatchWriter(self, changes, commit_plan, plan, byte_limit)


def _list_kept_markings(
    changes: Sequence[Document],
    plan: BatchOutcomes,
    outcomes: list[Outcome],
    withheld_ids: set[str],
) -> list[str]:
    """Return the records whose last row is not older than they are, but is less marked."""
    records = {d.id: d for d in plan.records if d.is_restricted or d.type == "sar"}
    rows = zip(plan.ids, changes, outcomes, strict=True) if records else ()
    last_rows = {name: (row, outcome) for name, row, outcome in rows if name in records}
    return [
        row.id
        for name, (row, outcome) in last_rows.items()
        if outcome in (Outcome.ADDED, Outcome.UPDATED, Outcome.SUPERSEDED)
        and not (row.tombstone or row.keeps_text or records[name].tombstone)
        and get_marking_level(row) < get_marking_level(records[name])
        and compare_versions(row, records[name]) != -1
        and name not in withheld_ids
    ]


class _BatchWriter:
    def __init__(
        self,
        owner: ImportWriter,
        changes: Sequence[Document],
        commit_plan: CommitPlan,
        plan: BatchPlan | None,
        byte_limit: float,
    ) -> None:
        self.max_in_process_bytes = byte_limit
        self.is_trivial = plan is not None and not plan.write.encoded
        self._commit_plan = commit_plan
        self._owner, self._changes, self._first_plan = owner, changes, plan
        self._rewrite_count = 0

    def plan_write(self) -> WritePlan:
        if not self._first_plan:
            self._rewrite_count = len(self._owner.rewritten_keys)
        self._plan = self._first_plan or self._owner.plan_changes(self._changes)
        self._first_plan = None
        return self._plan.write

    def _has_stale_provenance(self) -> bool:
        """The store compares only digests, which an earlier batch's new provenance leaves equal."""
        rewritten_keys = self._owner.rewritten_keys[self._rewrite_count :]
        return bool(rewritten_keys and np.isin(self._plan.keys, np.hstack(rewritten_keys)).any())

    def commit_write(self, segments: list[Segment]) -> bool | None:
        owner, plan = self._owner, self._plan
        if self._has_stale_provenance() or not self._commit_plan(plan, segments):
            return None
        is_rewritten = plan.is_written & np.isin(plan.digests, plan.write.read_digests)
        if is_rewritten.any() and not owner.is_dry_run:
            owner.rewritten_keys.append(plan.keys[is_rewritten])
        owner.replaced_row_count += plan.replaced_row_count
        owner.new_marked_count += sum(
            get_marking_level(self._changes[i]) > UNMARKED for i in plan.new_indexes
        )
        return True

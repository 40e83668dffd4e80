"""Applies any number of spooled changes in one commit (journal/snapshot-transaction.md).

Each batch is planned after the earlier ones, and its segments wait on the disk. Only arrays stay in
memory. If another write changes a record meanwhile, that record's changes alone are planned again.
"""

from array import array
from collections.abc import Iterable
from functools import partial
from itertools import compress
from typing import NamedTuple
from weakref import ref

import msgspec
import numpy as np
from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.member.index.arrays import find_sorted, get_prefixes, pack_references
from fedanswer.member.index.kernels.layout import ABSENT, Array
from fedanswer.member.index.segment import Segment
from fedanswer.member.ingest.changes import NO_TEXT, Outcome
from fedanswer.member.ingest.planning import BatchPlan
from fedanswer.member.ingest.recovery import Candidates, Selection
from fedanswer.member.ingest.retraction_watch import RetractionWatch
from fedanswer.member.ingest.spool import Spool
from fedanswer.member.ingest.version_plan import describe_records
from fedanswer.member.ingest.writing import BatchOutcomes, ImportWriter
from fedanswer.member.storage.staging import StagedStore
from fedanswer.member.storage.store import report_storage_errors

MAX_CONCURRENT_ROUNDS = 2  # After them, other imports wait for the commit.
MAX_PREEMPTED_COMMITS = 2  # After them, retractions wait too.


class _Versions(NamedTuple):
    """A VersionPlan. `details` is the result of `describe_records`."""

    keys: Array
    digests: Array
    is_written: Array
    earlier_pairs: tuple[Array, Array]
    candidates: Candidates | None
    details: Array

    def describe_records(self, is_selected: Array) -> Array:
        return np.asarray(self.details[is_selected])


class _Batch:
    """The plan of the changes at `indexes` of `spool`.

    `is_stored` selects the references that it has read from the store, and not from another batch.
    `has_change` and `has_record` are False for what a later batch has planned again.
    """

    def __init__(
        self,
        spool: Spool,
        indexes: list[int],
        plan: BatchPlan,
        is_stored: Array,
        watch: RetractionWatch,
    ) -> None:
        self.indexes, self.watch, self._spool = np.array(indexes), watch, spool
        self.read_references = plan.write.read_references[is_stored]
        self.read_digests = plan.write.read_digests[is_stored]
        self.change_keys = np.stack(
            [get_prefixes(plan.own_versions[0]), get_prefixes(plan.references)]
        )
        self.versions = _Versions(
            plan.keys,
            plan.digests,
            plan.is_written,
            plan.earlier_pairs,
            plan.candidates,
            describe_records(plan.records),
        )
        self.has_change = np.ones(len(indexes), np.bool_)
        self.has_record = np.ones(len(plan.keys), np.bool_)
        self._has_pair = np.ones(len(plan.earlier_pairs[0]), np.bool_)
        self._references = plan.references
        self._is_further = ~np.isin(plan.keys, self.change_keys)  # Such as a copy that a row marks.
        records = [replace(item, text=NO_TEXT, title=None, fields=()) for item in plan.records]
        self._report_index = spool.add_encoded(
            msgspec.msgpack.encode((plan.ids, plan.outcomes, records))
        )

    def read_changes(self) -> tuple[list[Document], list[str]]:
        """Return all changes, and their stored IDs."""
        return self._spool.read_changes(self.indexes.tolist()), self._read_report()[0]

    def read_outcomes(self) -> tuple[list[Document], BatchOutcomes]:
        ids, outcomes, records = self._read_report()
        has_change = self.has_change.tolist()
        return self._spool.read_changes(self.indexes[has_change].tolist()), BatchOutcomes(
            list(compress(ids, has_change)),
            self._references[has_change],
            list(compress(outcomes, has_change)),
            list(compress(records, self.has_record.tolist())),
        )

    def _read_report(self) -> tuple[list[str], list[Outcome], list[Document]]:
        encoded = self._spool.read_encoded(self._report_index)
        return msgspec.msgpack.decode(encoded, type=tuple[list[str], list[Outcome], list[Document]])

    def list_earlier_pairs(self, last_keys: Array, last_digests: Array) -> Array:
        """Return the keys and digests of the versions that this or a later batch replaces."""
        keys, digests, is_written, earlier_pairs, *_ = self.versions
        pairs = np.stack([keys, digests])[:, is_written & self.has_record]
        is_replaced = pairs[1] != last_digests[last_keys.searchsorted(pairs[0])]
        return np.hstack([np.stack(earlier_pairs)[:, self._has_pair], pairs[:, is_replaced]])

    def list_related_keys(self, keys: Array) -> Array:
        """Return the keys that must be planned together with the sorted `keys`."""
        change_keys, record_keys = self.change_keys[:, self.has_change], self.versions.keys
        if find_sorted(keys, record_keys[self._is_further & self.has_record])[0].any():
            return np.append(change_keys, record_keys[self.has_record])  # Any change may cause it.
        return np.ravel(change_keys[:, find_sorted(keys, change_keys)[0].any(axis=0)])

    def discard_keys(self, keys: Array) -> Array:
        """Return the spool indexes of the changes that have one of the sorted `keys`."""
        is_discarded = self.has_change & find_sorted(keys, self.change_keys[0])[0]
        self.has_change &= ~is_discarded
        self.has_record &= ~find_sorted(keys, self.versions.keys)[0]
        self._has_pair &= ~find_sorted(keys, self.versions.earlier_pairs[0])[0]
        is_kept = ~find_sorted(keys, get_prefixes(self.read_references))[0]
        self.read_references = self.read_references[is_kept]
        self.read_digests = self.read_digests[is_kept]
        return np.asarray(self.indexes[is_discarded])


@report_storage_errors()
def write_transaction(writer: ImportWriter, spool: Spool, indexes: Iterable[int]) -> None:
    """Commit the changes of a snapshot, which are at `indexes` of `spool`, or none of them."""
    store = writer.tracker.collection.store
    with store.stage_segments() as segments:
        writer.predicted_store = staging = StagedStore(store, segments)
        try:
            _Transaction(writer, spool, staging).write_changes(indexes)
        finally:
            writer.predicted_store = None


class _Transaction:
    def __init__(self, writer: ImportWriter, spool: Spool, staging: StagedStore) -> None:
        self._writer, self._spool, self._staging = writer, spool, staging
        self._tracker, self._store = writer.tracker, writer.tracker.collection.store
        self._batches: list[_Batch] = []
        self._rereadings = array("Q")
        self._conflicts = np.empty(0, np.uint64)  # The keys that must be planned again.
        self._checked_snapshot = ref(self._store.snapshot)  # It must not keep merged files open.
        self._checked_version = self._store.retraction_version
        self._withheld_ids = self._list_withheld_ids()

    def write_changes(self, indexes: Iterable[int]) -> None:
        self._stage_changes(indexes)
        if not self._batches:
            return
        with self._store.upload_outputs([view.segment for view in self._staging.staged.views]):
            for _ in range(MAX_CONCURRENT_ROUNDS):
                self._resolve_conflicts()
            with self._tracker.commit_lock:
                keys, selection, is_blocked = self._commit_versions()
        for batch in self._batches:
            rows = keys.searchsorted(batch.versions.keys[batch.has_record])
            selected = Selection(*(column[rows] for column in selection))
            self._writer.finish_commit(*batch.read_outcomes(), selected, is_blocked[rows])

    def _commit_versions(self) -> tuple[Array, Selection, Array]:
        """Return the committed keys, and the result of `commit_batch` for them."""
        writer, tracker, failure_count = self._writer, self._tracker, 0
        try:
            while True:
                self._resolve_conflicts()
                versions = self._combine_versions()
                arguments = versions, self._write_documents, writer.rules, writer.origin
                if commit := tracker.commit_batch(*arguments):
                    return versions.keys, *commit
                if (failure_count := failure_count + 1) == MAX_PREEMPTED_COMMITS:
                    tracker.admits_retractions.clear()
        finally:
            tracker.admits_retractions.set()

    def _stage_changes(self, indexes: Iterable[int]) -> None:
        self._writer.run_plans(
            (self._spool.read_changes(batch), partial(self._stage_plan, batch), None)
            for batch in self._spool.split_indexes(indexes)
        )

    def _stage_plan(self, indexes: list[int], plan: BatchPlan, segments: list[Segment]) -> bool:
        """Only an earlier batch makes `plan` stale. Other writes cause conflicts."""
        store, write = self._store, plan.write
        locations, digests = store.find_documents(self._staging.staged, write.read_references)
        if ((locations != ABSENT) & (digests != write.read_digests)).any():
            return False
        self._staging.take_segments(segments)
        self._rereadings.extend(write.rereadings)
        watch = RetractionWatch(store, self._writer.rules, write.retraction_version)
        self._batches.append(_Batch(self._spool, indexes, plan, locations == ABSENT, watch))
        return True

    def _list_withheld_ids(self) -> set[str]:
        with self._tracker.lock:
            return set(self._tracker.possible_copies.list_withheld_ids())

    def _find_conflicts(self) -> bool:
        """Add the keys whose plans may have become stale. Return whether there are any."""
        store, keys = self._store, [self._conflicts]
        withheld_ids = self._list_withheld_ids()
        changed_ids, self._withheld_ids = withheld_ids ^ self._withheld_ids, withheld_ids
        keys.append(get_prefixes(pack_references(map(store.get_reference, changed_ids))))
        if self._checked_version != (version := store.retraction_version):
            self._checked_version, references = version, self._staging.list_live_references()
            keys.append(get_prefixes(references[store.retractions.find_blocked(references)]))
            for batch in self._batches:
                rows = batch.watch.list_matches(batch.read_changes)
                keys.append(batch.change_keys[0, rows][batch.has_change[rows]])
        if self._checked_snapshot() is not (snapshot := store.snapshot):
            self._checked_snapshot = ref(snapshot)
            for batch in self._batches:
                is_stale = store.find_digests(snapshot, batch.read_references) != batch.read_digests
                keys.append(get_prefixes(batch.read_references[is_stale]))
        self._conflicts = np.unique(np.concatenate(keys))
        return bool(len(self._conflicts))

    def _resolve_conflicts(self) -> None:
        if not self._find_conflicts():
            return
        keys, self._conflicts, key_count = self._conflicts, self._conflicts[:0], 0
        while key_count < (key_count := len(keys)):
            keys = np.unique(
                np.concatenate([keys, *(b.list_related_keys(keys) for b in self._batches)])
            )
        self._staging.discard_keys(keys)
        indexes = np.concatenate([batch.discard_keys(keys) for batch in self._batches])
        self._stage_changes(np.sort(indexes).tolist())

    def _combine_versions(self) -> _Versions:
        """Return each record's last version, by ascending key. The others become earlier pairs."""
        plans = [batch.versions for batch in reversed(self._batches)]
        has_record = np.concatenate([batch.has_record for batch in reversed(self._batches)])
        keys, digests, is_written, details = (
            np.concatenate(column)[has_record]
            for column in zip(
                *((p.keys, p.digests, p.is_written, p.details) for p in plans), strict=True
            )
        )
        last_keys, rows = np.unique(keys, return_index=True)
        last_digests = digests[rows]
        pairs = np.hstack(
            [batch.list_earlier_pairs(last_keys, last_digests) for batch in self._batches]
        )
        columns = zip(*filter(None, (plan.candidates for plan in plans)), strict=True)
        candidates = [np.concatenate(column)[has_record][rows] for column in columns]
        return _Versions(
            last_keys,
            last_digests,
            find_sorted(np.sort(keys[is_written]), last_keys)[0],
            (pairs[0], pairs[1]),
            Candidates(*candidates) if candidates else None,
            details[rows],
        )

    def _write_documents(self, is_selected: Array, token: bytes | None) -> Array | None:
        """A recovery selects every version of a snapshot, and a blocked one is a conflict."""
        views = self._staging.staged.views
        is_committed = self._store.commit_views(
            views, lambda: not self._find_conflicts(), token, self._rereadings
        )
        return np.zeros_like(is_selected) if is_committed else None

"""One import: which changes wait for the end of its input, and whether it succeeds."""

import math
import secrets
import time
from array import array
from collections.abc import Callable, Iterable, Sequence
from contextlib import ExitStack, closing
from functools import partial
from itertools import chain, compress
from operator import attrgetter
from typing import NoReturn, Self

import numpy as np
from msgspec.structs import replace

from fedanswer.common.errors import FedanswerError, UsageError
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.sources import (
    ALWAYS_DELETABLE_COUNT,
    DEFAULT_MAX_DELETED_PERCENT,
    DEFAULT_SOURCE,
    LEGACY_SOURCE,
)
from fedanswer.member.importers.known_rows import KNOWN_ROW_DTYPE
from fedanswer.member.index.arrays import get_prefixes, pack_references
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.types import ImportCounts
from fedanswer.member.ingest.changes import (
    UNMARKED,
    Outcome,
    Rules,
    extract_restriction,
    get_marking_level,
)
from fedanswer.member.ingest.commands import list_source_keys, split_deletions
from fedanswer.member.ingest.dry_run import PredictedStore
from fedanswer.member.ingest.file_rows import FileRows
from fedanswer.member.ingest.former_keys import FormerKeys
from fedanswer.member.ingest.keyless import KeylessReview, count_keyless_rows
from fedanswer.member.ingest.merged_rows import MergedRows
from fedanswer.member.ingest.planning import BatchPlan
from fedanswer.member.ingest.possible_copies import CopyState
from fedanswer.member.ingest.recovery import Origin
from fedanswer.member.ingest.row_cache import RowCache
from fedanswer.member.ingest.snapshot_age import SnapshotReview
from fedanswer.member.ingest.snapshot_order import SnapshotOrder, select_latest_versions
from fedanswer.member.ingest.sources import SourceState, merge_settings
from fedanswer.member.ingest.spool import Spool
from fedanswer.member.ingest.tracker import TOKEN_BYTES, ImportTracker
from fedanswer.member.ingest.transaction import write_transaction
from fedanswer.member.ingest.writing import ImportWriter, ReportResult, RetractItems
from fedanswer.member.silo.admin.messages import StartImport

MAX_NAMED_IDS = 3
_MAX_FILE_TIME_ERROR_S = 2.0  # A file system rounds its times down.
_LOCK_POLL_INTERVAL_S = 0.1
_CHANGES = Outcome.ADDED, Outcome.UPDATED, Outcome.DELETED


def _format_examples(document_ids: list[str]) -> str:
    return ", ".join(map(repr, sorted(document_ids)[:MAX_NAMED_IDS]))


class ImportSession:
    """A context manager. Pass it all batches, and then call `finish_import`.

    A snapshot of a source that has documents applies only markings until it has been read whole,
    and then all else in one commit. While it waits for another, `check_client` may raise.
    Its methods raise FedanswerError for an import that is refused, or applied only in part.
    """

    def __init__(
        self,
        tracker: ImportTracker,
        command: StartImport,
        report_result: ReportResult,
        process_count: int = 1,
        retract_items: RetractItems | None = None,
        check_client: Callable[[], object] = lambda: None,
    ) -> None:
        self._tracker, self._command, self._check_client = tracker, command, check_client
        self._source = source = command.source or DEFAULT_SOURCE
        if source == LEGACY_SOURCE:
            raise UsageError("invalid_option", f"{source=} is reserved for earlier releases")
        state = tracker.sources.get_state(source) or SourceState()
        self._settings = self._remembered = merge_settings(state.settings, command.settings)
        if not command.source:  # It deletes nothing and rejects no row, unless it says so.
            self._settings = command.settings
            changes = replace(command.settings, max_deleted_percent=None, reader_options=None)
            self._remembered = merge_settings(state.settings, changes)
        self._mode, self._is_append = self._settings.mode, self._settings.mode == "append"
        keeps_legacy_markings = self._mode is None and tracker.collection.outdated_count > 0
        snapshot_token = secrets.token_bytes(TOKEN_BYTES) * (self._mode == "snapshot")
        confirms_feed = self._mode == "snapshot" and bool(state.feed_versions)
        rules = Rules(source, self._mode, keeps_legacy_markings, confirms_feed=confirms_feed)
        earlier_s = state.get_earlier_release_at_s()
        is_repeated = self._mode == "snapshot" or (command.exported_at_s or math.inf) <= earlier_s
        rules = rules._replace(rereads_rows=bool(earlier_s) and is_repeated)
        self._writer = ImportWriter(
            tracker,
            rules._replace(table_names=frozenset(state.table_names)),
            Origin(command.label, source, snapshot_token=snapshot_token),
            report_result,
            process_count,
            command.is_dry_run,
        )
        self._writer.retract_items = retract_items
        self._changes, self._new_rows = array("q"), array("q")  # Indexes of the spool.
        self._queues_by_id: dict[str, array[int]] = {}
        self._file_rows = FileRows(tracker, source)
        self._former_keys = FormerKeys(tracker, source)
        self._deleted_count = 0
        self._deleted_versions: set[int] = set()
        self._review: SnapshotReview | None = None

    def __enter__(self) -> Self:
        tracker, source = self._tracker, self._source
        with ExitStack() as stack:
            if self._mode == "snapshot" and not self._command.is_dry_run:
                lock = tracker.sources.get_snapshot_lock(source)
                while not lock.acquire(timeout=_LOCK_POLL_INTERVAL_S):
                    self._check_client()
                stack.callback(lock.release)
            self._writer.recovery = stack.enter_context(tracker.use_recovery())
            directory = tracker.collection.store.builder.directory.parent
            self._spool = stack.enter_context(closing(Spool(directory)))
            self._keyless = KeylessReview(tracker, self._command, self._mode)
            if self._command.is_dry_run:
                spool = stack.enter_context(closing(Spool(directory)))
                self._writer.predicted_store = PredictedStore(tracker.collection.store, spool)
            self._source_keys = self._list_source_keys()
            versions = self._get_state().snapshot_versions
            self._order = SnapshotOrder(versions)
            if (recovery := self._writer.recovery) and self._mode == "snapshot":
                with tracker.lock:
                    history = recovery.get_source_history(self._is_own_import)
                self._review = (
                    SnapshotReview(recovery, source, history)
                    if len(history.keys) or len(self._source_keys)
                    else None
                )
            self._is_missing = self._is_label_missing()
            # The ledger of a release before 0.4.0 cannot tell that these rows are not new.
            self._is_replay = self._is_missing and tracker.replay is not None
            has_history = bool(len(self._source_keys) or self._review or versions)
            self._is_guarded = self._mode == "snapshot" and has_history
            self._merged_rows = MergedRows(self._spool)
            self._writer.rules = self._writer.rules._replace(has_merged_rows=self._is_guarded)
            if not self._is_guarded:
                self._remember_settings()
            self._resources = stack.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        with self._resources:
            self._record_feed_versions()
            if not self._command.is_dry_run:
                self._tracker.withhold_copies()

    def _remember_settings(self) -> None:
        """A snapshot must not make a job that passes only changes, and no mode, delete the rest."""
        sources, source, command = self._tracker.sources, self._source, self._command
        if command.is_dry_run:
            return
        state, settings = self._get_state(), self._remembered
        is_replaceable = state.is_mode_replaceable or state.settings.mode == "snapshot"
        if command.source and len(self._source_keys) and state.updated_at_s and not is_replaceable:
            settings = replace(settings, mode=state.settings.mode)
        is_replaceable &= bool(command.settings.mode)
        times = {} if state.updated_at_s else {"updated_at_s": time.time()}
        sources.update_state(source, settings=settings, is_mode_replaceable=is_replaceable, **times)
        if self._mode == "snapshot" and command.source:
            sources.update_state(source, has_snapshots=True)

    def load_known_rows(self) -> Array | None:
        """Return the rows that the readers may skip, or None if their hashes are of no use."""
        if self._mode != "snapshot":
            return None
        self._writer.row_cache = cache = RowCache(self._tracker, self._source)
        is_complete = self._tracker.is_complete and not self._writer.recovery
        if self._command.row_cache == "use" and is_complete and len(self._source_keys):
            return cache.load_known_rows()
        return np.empty(0, KNOWN_ROW_DTYPE)

    def import_batches(
        self,
        batches: Iterable[Sequence[Document]],
        interrupt_input: Callable[[], object] = lambda: None,
    ) -> None:
        """Return once each change is committed, or waits for `finish_import`.

        After a failed commit, `interrupt_input` makes a blocked `batches` raise ConnectionError.
        """
        self._writer.interrupt_input = interrupt_input
        self._writer.write_plans(map(self._defer_changes, batches))

    def handle_pause(self) -> None:
        """Note that a stream is alive, and has no more rows for now. It may never finish."""
        if not all(self._writer.unconfirmed_ids.copy().values()):
            self._check_recovery()
        if self._tracker.is_complete and not self._is_missing:
            self._writer.recovery = None
        if self._mode != "snapshot" and not self._command.is_dry_run:
            self._record_update()
        self._record_feed_versions()

    def _record_feed_versions(self) -> None:
        sources, versions = self._tracker.sources, self._order.own_versions
        if versions and self._mode != "snapshot" and not self._command.is_dry_run:
            with self._tracker.lock:
                versions += self._get_state().feed_versions
                sources.update_state(self._source, feed_versions=select_latest_versions(versions))
        if (names := self._writer.rules.table_names) and not self._command.is_dry_run:
            with self._tracker.lock:
                if state := sources.get_state(self._source):
                    names = names.union(state.table_names)
                    sources.update_state(self._source, table_names=tuple(sorted(names)))

    def _get_state(self) -> SourceState:
        return self._tracker.sources.get_state(self._source) or SourceState()

    def finish_import(self, rejected_count: int, skipped: tuple[bytes, int] = (b"", 0)) -> None:
        """Call this after the whole input, of which the readers rejected `rejected_count` rows.

        `skipped` has a bit for each result of `load_known_rows`, and the number of skipped rows.
        """
        writer, keyless = self._writer, self._keyless
        if cache := writer.row_cache:
            writer.row_cache = None
            bitmap, skipped_count = skipped
            keyless.skipped_keys = cache.skip_rows(bitmap)
            self._order.add_current_keys(keyless.skipped_keys)
            if skipped_count:
                writer.report_counts(ImportCounts(unchanged_count=skipped_count))
        rejected_count += writer.counts.rejected_count
        store = self._tracker.collection.store
        self._merged_rows.complete_rows(store, [self._changes, self._new_rows])
        conflicts = self._order.list_conflicts()
        absent_keys, newer_ids = self._find_absent_keys()
        if self._review and self._is_snapshot_old(self._review, absent_keys):
            self._refuse_old_snapshot()
        self._check_deleted_count(len(absent_keys) + self._deleted_count)
        ambiguity = None if self._is_append else self._find_ambiguity()
        # A new row may also be the edit of a possible copy.
        copy_ids = self._tracker.possible_copies.stored_ids
        is_copy = np.isin(absent_keys, self._get_keys(copy_ids))
        vanished_count = keyless.count_vanished_rows() + int(is_copy.sum())
        needs_confirmation = bool(vanished_count and self._new_rows)
        is_unconfirmed = needs_confirmation and not self._command.confirms_new_rows
        withheld_count = len(self._new_rows) if ambiguity or is_unconfirmed else 0
        if withheld_count:
            absent_keys = absent_keys[~is_copy]
            writer.report_counts(ImportCounts(withheld_count=withheld_count))
        indexes = self._changes if withheld_count else self._changes + self._new_rows
        self._apply_changes(
            indexes, absent_keys[:0] if rejected_count or conflicts else absent_keys
        )
        self._delete_former_keys(rejected_count)
        if newer_ids:
            counts = ImportCounts(superseded_count=len(newer_ids))
            writer.report_counts(counts, newer_than_snapshot=newer_ids)
        if not self._command.is_dry_run:
            if cache:
                cache.save_entries()
            if not withheld_count:
                self._file_rows.save_files()
        if conflicts:
            message = (
                f"row_count={len(conflicts)} rows (such as {_format_examples(conflicts)}) were "
                "skipped, because they differ from an earlier snapshot's and have older versions. "
                "Nothing absent was deleted. Import a current export. If this one is current, "
                "repeat it with --column version= , and the next with --column version=COLUMN."
            )
            raise FedanswerError("stale_snapshot", message)
        if ambiguity and withheld_count:
            if not self._command.is_dry_run:
                self._tracker.sources.update_state(self._source, is_mode_replaceable=True)
            message = (
                f"row_count={withheld_count} new rows without a key were not imported. They may be "
                f"edits of stored rows, because {ambiguity}. Name the key with --column id=COLUMN, "
                "or pass --mode snapshot if the input has all of the source's rows, or --mode "
                "append if its rows never change."
            )
            raise FedanswerError("mode_required", message)
        self._record_completion(rejected_count, withheld_count)
        self._review_possible_copies(needs_confirmation)
        if withheld_count:
            message = (
                f"row_count={withheld_count} new rows wait, because the input lacks "
                f"row_count={vanished_count} retracted records, and a new row may be one of "
                "those that was edited, moved or given another key. Remove any such row from the "
                "source, and then repeat the import with --confirm-new-rows."
            )
            raise FedanswerError("confirmation_required", message)
        if len(absent_keys) and rejected_count:
            message = (
                f"document_count={len(absent_keys)} documents that the snapshot lacks were not "
                f"deleted, because it had {rejected_count=} rows. Correct them, and repeat it."
            )
            raise FedanswerError("incomplete_snapshot", message)
        self._check_recovery()
        self._check_unadopted_rows()

    def _delete_former_keys(self, rejected_count: int) -> None:
        """A rejected row may be the after image that keeps a key."""
        is_snapshot = self._mode == "snapshot"
        if not (is_snapshot or self._writer.recovery):
            deletions = self._former_keys.list_deletions(self._order.own_versions)
            self._writer.write_batches([] if rejected_count else [deletions])
        if not self._command.is_dry_run:
            self._former_keys.save_images(is_snapshot)

    def _find_absent_keys(self) -> tuple[Array, list[str]]:
        """Return the keys that a snapshot proves absent, and the IDs that it is too old to have."""
        store, order, keys = self._tracker.collection.store, self._order, self._source_keys
        keys = order.find_absent_keys(keys) if len(keys) else keys
        has_versions = order.latest_versions or self._get_state().feed_versions
        newer_ids, unordered_ids = list[str](), list[str]()
        for record in store.read_by_keys(keys) if has_versions else ():
            if order.is_newer(record):
                newer_ids.append(record.id)
            elif order.is_unordered(record):
                unordered_ids.append(record.id)
        if exported_at_s := self._command.exported_at_s:
            references = pack_references(map(store.get_reference, unordered_ids))
            times = store.find_arrival_times(references)
            newer_ids += compress(unordered_ids, (each > exported_at_s for each in times))
        return np.setdiff1d(keys, self._get_keys(newer_ids)), newer_ids

    def _get_keys(self, document_ids: list[str]) -> Array:
        get_reference = self._tracker.collection.get_reference
        return get_prefixes(pack_references(map(get_reference, document_ids)))

    def _review_possible_copies(self, has_other_question: bool) -> None:
        """A confirmation releases only the rows that an import without one has named.

        So neither a job that always confirms, nor the answer to another question, releases any.
        """
        tracker, command, copies = self._tracker, self._command, self._tracker.possible_copies
        if not self._writer.possible_copy_ids:
            return
        with tracker.lock:
            store = tracker.collection.store
            stored = store.read_by_ids(store.snapshot, self._writer.possible_copy_ids).values()
            ids = {d.id for d in stored if copies.is_withheld(d.id) and not d.tombstone}
            if has_other_question:  # This or the next confirmation answers it.
                copies.set_states(() if command.is_dry_run else ids, CopyState.WITHHELD)
            elif command.confirms_new_rows:
                confirmed_ids = {n for n in ids if copies.get_state(n) is CopyState.REPORTED}
                ids -= confirmed_ids
                if not command.is_dry_run:
                    tracker.release_copies(confirmed_ids)
            elif not command.is_dry_run:
                copies.set_states(ids, CopyState.REPORTED)
        if ids:
            self._writer.report_counts(ImportCounts(), possible_copy=sorted(ids))

    def _is_snapshot_old(self, review: SnapshotReview, absent_keys: Array) -> bool:
        """A lost record's version is unknown, so it may be the latest that its source has had."""
        state, recovery = self._get_state(), self._writer.recovery
        if recovery and self._order.precedes_versions(
            state.snapshot_versions + state.feed_versions
        ):
            with self._tracker.lock:
                if np.isin(absent_keys, recovery.list_missing_keys()).any():
                    return True
        find_retracted_keys = self._tracker.collection.find_retracted_keys
        return review.is_snapshot_old(find_retracted_keys, self._is_written_earlier())

    def _is_written_earlier(self) -> bool:
        return (self._command.exported_at_s or math.inf) < self._get_state().exported_at_s

    def _find_ambiguity(self) -> str | None:
        row_count, ambiguity = self._file_rows.count_vanished_rows(), self._keyless.find_ambiguity()
        if row_count and self._new_rows and not ambiguity:
            return f"the input lacks {row_count=} rows of an earlier file that it repeats"
        return ambiguity

    def _apply_changes(self, indexes: Iterable[int], absent_keys: Array) -> None:
        """Commit the spool's changes at `indexes`, and delete the documents of `absent_keys`."""
        writer, store = self._writer, self._tracker.collection.store
        absent_ids = {d.id: d.version for d in store.read_by_keys(absent_keys) if not d.tombstone}
        writer.rules = writer.rules._replace(
            is_reinserted=partial(self._order.is_reinserted, absent_ids)
        )
        deletions = chain.from_iterable(split_deletions(absent_ids))
        indexes = chain(indexes, array("q", map(self._spool.add_change, deletions)))
        if self._is_guarded:
            self._remember_settings()
        if self._mode == "snapshot" and not self._command.is_dry_run:
            versions = self._order.latest_versions
            self._tracker.sources.update_state(self._source, snapshot_versions=versions)
        if self._is_guarded and not self._command.is_dry_run:
            write_transaction(writer, self._spool, indexes)
        else:
            writer.write_batches(self._spool.read_batches(indexes))
        if not (writer.recovery and len(absent_keys)):
            return
        for name in absent_ids:  # A tombstone may equal an earlier one.
            writer.unconfirmed_ids.pop(name, None)
        if self._command.is_dry_run:
            deleted_count = len(absent_keys) - len(absent_ids)
        else:
            deleted_count = self._tracker.record_absence(absent_keys, writer.origin)
        writer.report_counts(ImportCounts(deleted_count=deleted_count))

    def _refuse_old_snapshot(self) -> NoReturn:
        """It still supplies the confirmed versions that it has."""
        writer, label, source = self._writer, self._command.label, self._source
        writer.rules = writer.rules._replace(is_old_snapshot=True)
        for indexes in (self._changes, self._new_rows):
            writer.write_batches(self._spool.read_batches(indexes))
        if writer.recovery and not self._command.is_dry_run:
            writer.recovery.old_snapshot_labels[source] = label
            writer.recovery.old_snapshot_tokens.add(writer.origin.snapshot_token)
        remedy = (
            "Import a current export. If this one is current, or no later one exists, run "
            "`fedanswer silo accept-loss` and repeat the import."
        )
        if self._is_written_earlier():
            remedy = (
                "Its modification time precedes the source's last input. If that time is wrong, "
                f"`touch` the file and repeat the import. {remedy}"
            )
        if self._tracker.is_complete:
            remedy = "The silo now has all of them. If the export is current, repeat the import."
        message = (
            f"The snapshot matches an earlier state of {source=}, so it would undo confirmed "
            f"additions, edits or deletions. It supplied only confirmed versions. {remedy}"
        )
        raise FedanswerError("recovery_incomplete", message)

    def _is_own_import(self, origin: Origin) -> bool:
        """Release 0.4.0 knew only the paths."""
        return origin.source == self._source or origin == Origin(self._command.label, "")

    def _is_label_missing(self) -> bool:
        label = self._command.label
        return any(item.source == label for item in self._tracker.get_missing_imports())

    def _list_source_keys(self) -> Array:
        """Return what a snapshot deletes unless it has it, missing documents included."""
        if self._mode != "snapshot":
            return np.empty(0, np.uint64)
        keys = list_source_keys(self._tracker, self._source)
        if recovery := self._writer.recovery:
            with self._tracker.lock:
                keys = np.setdiff1d(keys, recovery.list_missing_keys())
                own_keys = recovery.list_missing_keys(self._is_own_import)
            keys = np.append(keys, own_keys)
        return keys

    def _find_reinserted_rows(self, changes: Sequence[Document]) -> Sequence[Document]:
        """Return `changes` with `follows_deletion`. Within a version, the input's order decides."""
        versions = self._deleted_versions
        if not (versions or any(map(attrgetter("tombstone"), changes))):
            return changes
        results = list(changes)
        for index, change in enumerate(changes):
            if change.tombstone == "deletion":
                versions.add(hash((change.id, change.version)))
            elif hash((change.id, change.version)) in versions:
                results[index] = replace(change, follows_deletion=True)
        return results

    def _add_table_names(self, changes: Sequence[Document]) -> None:
        rules = self._writer.rules
        names = {item.provenance.table_name for item in changes if not item.tombstone} - {""}
        if not names <= rules.table_names:
            self._writer.rules = rules._replace(table_names=rules.table_names | names)

    def _defer_changes(
        self, changes: Sequence[Document]
    ) -> tuple[Sequence[Document], BatchPlan | None]:
        """Return the changes to commit now, with their plan if they are all. Spool the others."""
        keyless, is_guarded = self._keyless, self._is_guarded
        changes = self._find_reinserted_rows(self._former_keys.remove_images(changes))
        self._add_table_names(changes)
        keyless.count_rows(changes)
        self._order.add_changes(changes)
        if not (self._mode or self._is_append):
            self._file_rows.add_changes(changes)
        is_declared = self._is_append or self._is_replay
        is_reviewed = not is_declared and keyless.needs_review(changes)
        if not (is_guarded or is_reviewed or self._queues_by_id):
            return changes, None
        changes = self._merged_rows.merge_batch(changes) if is_guarded else changes
        plan, immediate = self._writer.plan_changes(changes), []
        spooled_count = len(self._changes) + len(self._new_rows)
        keyless.add_plan(changes, plan)
        replaced_ids: set[str] = set()
        if self._review:
            with self._tracker.lock:
                replaced_ids = self._review.add_plan(changes, plan)
        if is_guarded:
            self._order.add_plan(changes, plan)
            self._merged_rows.add_plan(changes, plan)
            self._deleted_count += plan.outcomes.count(Outcome.DELETED)
        is_unchanged = plan.outcomes.count(Outcome.UNCHANGED) == len(changes)
        written = {item.id: item for item in compress(plan.records, plan.is_written.tolist())}
        if is_unchanged and not (self._queues_by_id or replaced_ids or written):
            return changes, plan
        is_different = (plan.own_versions[1] != plan.write.read_digests[: len(changes)]).tolist()
        marked_count = len(self._writer.marked_ids)
        for index, (change, outcome) in enumerate(zip(changes, plan.outcomes, strict=True)):
            queue = self._queues_by_id.get(change.id)
            if plan.ids[index] in replaced_ids:
                queue = self._queues_by_id.setdefault(change.id, self._changes)
            elif queue is None:
                # An unchanged row may still change its record's source or version.
                is_written = outcome is Outcome.UNCHANGED and plan.ids[index] in written
                is_written &= bool(
                    is_different[index] or change.version or get_marking_level(change)
                )
                is_added = index in plan.new_indexes or index in plan.restored_indexes
                if is_reviewed and is_added and keyless.is_suspect(change):
                    queue = self._queues_by_id[change.id] = self._new_rows
                elif is_guarded and (outcome in _CHANGES or is_written):
                    queue = self._queues_by_id[change.id] = self._changes
            if (
                queue is not None
                and index in plan.marking_indexes
                and not self._is_id_missing(plan.ids[index])
            ):
                immediate.append(replace(extract_restriction(change), id=plan.ids[index]))
                self._writer.marked_ids.update([plan.ids[index]] * (outcome is Outcome.UPDATED))
            if queue is not None:
                queue.append(self._spool.add_change(change))
                if is_guarded:
                    self._merged_rows.add_spooled(change, plan.change_keys[index], queue[-1])
            else:
                immediate.append(change)
        if len(self._writer.marked_ids) > marked_count:  # Other copies have those markings too.
            copies = map(written.__getitem__, sorted(written.keys() - plan.ids))
            marked = [d for d in copies if get_marking_level(d) != UNMARKED and not d.tombstone]
            immediate += (replace(extract_restriction(item), version=b"") for item in marked)
            self._writer.marked_ids.update(item.id for item in marked)
        is_whole = spooled_count == len(self._changes) + len(self._new_rows)
        return immediate, plan if is_whole else None

    def _is_id_missing(self, document_id: str) -> bool:
        """A silo that lacks a document answers nothing, so its marking can wait."""
        return bool(self._writer.recovery and self._writer.recovery.is_id_missing(document_id))

    def _check_deleted_count(self, deleted_count: int) -> None:
        max_deleted_percent = self._settings.max_deleted_percent
        if max_deleted_percent is None:
            max_deleted_percent = DEFAULT_MAX_DELETED_PERCENT
        document_count = len(self._source_keys)
        if deleted_count > max(ALWAYS_DELETABLE_COUNT, document_count * max_deleted_percent / 100):
            message = (
                f"The snapshot would delete {deleted_count=} of {document_count=} documents of "
                f"source={self._source!r}, more than {max_deleted_percent=:g} allows. "
                "Only its markings were applied. If it is complete, raise --max-deleted-percent, "
                "which a named source remembers."
            )
            raise FedanswerError("too_many_deletions", message)

    def _record_completion(self, rejected_count: int, withheld_count: int) -> None:
        """An input of which every row was rejected does not make its source current."""
        counts = self._writer.counts
        is_unread = rejected_count and sum(counts) == counts.rejected_count
        if self._command.is_dry_run or is_unread:
            return
        is_confirmed = self._command.confirms_new_rows and not rejected_count
        self._keyless.record_result(not withheld_count, is_confirmed)
        is_resolved = is_confirmed or self._is_append or not self._keyless.count_vanished_rows()
        is_current = withheld_count or is_resolved or self._mode == "snapshot"
        changes = {"withheld_count": withheld_count} if is_current else {}
        times = {"earlier_release_at_s": 0.0} if self._mode == "snapshot" else {}
        self._record_update(**changes, **times)

    def _record_update(self, **changes: float) -> None:
        """An input without a time is as old as its import. No later export precedes the loss."""
        now_s = time.time()
        with self._tracker.lock:
            if not self._writer.recovery:
                exported_at_s = self._command.exported_at_s or now_s - _MAX_FILE_TIME_ERROR_S
                earlier_s = self._get_state().exported_at_s
                changes["exported_at_s"] = min(max(exported_at_s, earlier_s), now_s)
            self._tracker.sources.update_state(self._source, updated_at_s=now_s, **changes)

    def _check_recovery(self) -> None:
        """An import that `status` names may have rows that later imports have replaced."""
        unconfirmed = self._writer.unconfirmed_ids.copy()
        is_awaited = self._is_missing
        if ids := [name for name, is_old in unconfirmed.items() if not (is_old and is_awaited)]:
            examples = _format_examples(ids)
            message = (
                f"The silo's recovery did not confirm document_count={len(ids)} (such as "
                f"{examples}), whose versions may be older than the lost ones. Import a current "
                "export of the source with --mode snapshot, or what `fedanswer silo status` names, "
                "in order and with the original options. If this import is newer, then repeat it. "
                "If neither exists, run `fedanswer silo accept-loss`."
            )
            raise FedanswerError("recovery_incomplete", message)

    def _check_unadopted_rows(self) -> None:
        """A marked row's original may be among the rows that this import did not take over."""
        if not (self._writer.replaced_row_count and self._writer.new_marked_count):
            return
        if self._is_append or self._command.is_dry_run:
            return
        sources = {DEFAULT_SOURCE, "", self._source}
        if self._keyless.has_rows:
            sources.remove(self._source)
        if row_count := count_keyless_rows(self._tracker, list(sources)):
            message = (
                f"The import is complete, but {row_count=} rows without a key remain from earlier "
                "imports, and may be the originals of its new marked rows. `fedanswer silo list "
                f"--source {DEFAULT_SOURCE}` and `--source {LEGACY_SOURCE}` list them, and "
                "`fedanswer silo delete` removes them."
            )
            raise FedanswerError("unadopted_rows", message)

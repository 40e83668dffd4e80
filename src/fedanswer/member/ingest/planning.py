"""Compares a batch of changes with the store, and decides what it writes."""

from collections.abc import Callable, Sequence
from itertools import compress, repeat
from operator import attrgetter
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.sources import DEFAULT_SOURCE
from fedanswer.member.importers.identity import get_legacy_form
from fedanswer.member.index.arrays import get_prefixes, pack_references
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.types import NO_VERSION
from fedanswer.member.ingest.blocking import BlockCheck, BlockedRow
from fedanswer.member.ingest.changes import (
    NO_TEXT,
    UNMARKED,
    Outcome,
    Rules,
    apply_change,
    compare_versions,
    extract_restriction,
    get_marking_level,
    get_stored_form,
    has_qualifiers,
    remove_qualifiers,
)
from fedanswer.member.ingest.possible_copies import PossibleCopies
from fedanswer.member.ingest.recovery import Candidates, Recovery
from fedanswer.member.ingest.rereading import list_rereadings
from fedanswer.member.ingest.resolution import Resolver
from fedanswer.member.ingest.version_plan import describe_records
from fedanswer.member.storage.building import compute_digests, compute_document_digests
from fedanswer.member.storage.identity_keys import get_own_id
from fedanswer.member.storage.record_copies import encode_deleted_content
from fedanswer.member.storage.store import DocumentStore, WritePlan

_encode_document = msgspec.msgpack.Encoder().encode


class _Record(msgspec.Struct, gc=False):
    """One ID's stored version, its version after the batch, and the last change that applied."""

    stored: Document | None
    result: Document | None
    change: Document


class BatchPlan(NamedTuple):
    """`ids` to `marking_indexes` describe the changes, and the others the records that they leave.

    A change of `new_indexes` adds a record that the silo has never had, one of `restored_indexes`
    a deleted one, and one of `marking_indexes` raises a stored record's marking. A blocked change
    with other text than its record's has no key. `write` has the records that `is_written`.
    `earlier_pairs` are the keys and digests of the versions that the batch itself replaces.
    Without a recovery or a tombstone, an unchanged record is the change that repeats it.
    `own_versions` are the references and digests of the changes' stored forms. The
    `possible_copy_ids` must be withheld before the batch is planned again.
    """

    ids: list[str]
    change_keys: Array
    references: Array
    outcomes: list[Outcome]
    new_indexes: set[int]
    restored_indexes: set[int]
    marking_indexes: set[int]
    replaced_row_count: int
    replaces_files: bool
    blocked_rows: list[BlockedRow]
    records: list[Document]
    keys: Array
    digests: Array
    is_written: Array
    earlier_pairs: tuple[Array, Array]
    candidates: Candidates | None
    write: WritePlan
    own_versions: tuple[Array, Array]
    possible_copy_ids: set[str]

    def describe_records(self, is_selected: Array) -> Array:
        return describe_records(list(compress(self.records, is_selected.tolist())))


def plan_batch(
    store: DocumentStore,
    changes: Sequence[Document],
    rules: Rules,
    recovery: Recovery | None,
    copies: PossibleCopies,
) -> BatchPlan:
    rules = rules._replace(is_withheld=copies.is_withheld)
    return _Planner(store, changes, rules, recovery).create_plan(copies)


class _Planner:
    def __init__(
        self,
        store: DocumentStore,
        changes: Sequence[Document],
        rules: Rules,
        recovery: Recovery | None,
    ) -> None:
        self._store, self._changes, self._rules, self._recovery = store, changes, rules, recovery
        self._retraction_version, self._snapshot = store.retraction_version, store.snapshot
        # An unchanged row's stored form is freed at once, while it is still in the cache.
        self._source = rules.source or DEFAULT_SOURCE
        self._digests = compute_document_digests(
            map(get_stored_form, changes, repeat(self._source))
        )
        self._ids = [item.id for item in changes]
        self._references = pack_references(map(store.get_reference, self._ids))
        self._stored_digests = store.find_digests(self._snapshot, self._references)
        self._outcomes = [Outcome.UNCHANGED] * len(changes)
        self._new_indexes: set[int] = set()
        self._restored_indexes: set[int] = set()
        self._marking_indexes: set[int] = set()
        self._records: dict[str, _Record] = {}
        self._earlier_versions: list[Document] = []

    def create_plan(self, copies: PossibleCopies) -> BatchPlan:
        store, ids = self._store, self._ids
        changed_ids = set(compress(ids, (self._stored_digests != self._digests).tolist()))
        # No digest covers a marking's cause, a recurring Message-ID or a binlog position.
        changed_ids.update(
            item.id
            for item in self._changes
            if item.is_restricted
            or item.type == "sar"
            or item.provenance.message_id
            or item.provenance.log_version
        )
        changed_ids.update(filter(copies.is_withheld, ids) if copies.has_states else ())
        if self._rules.confirms_feed:  # Nor whether a snapshot has had a version.
            changed_ids.update(item.id for item in self._changes if item.version)
        is_changed = np.zeros(len(ids), np.bool_)
        if changed_ids:
            is_changed[:] = list(map(changed_ids.__contains__, ids))
        indexes = np.flatnonzero(is_changed).tolist()
        was_stored = is_changed & (self._stored_digests != NO_VERSION)
        documents = store.read_by_references(self._snapshot, self._references[was_stored])
        changes = [self._changes[index] for index in indexes]
        stored = {item.id: item for item in documents if item}
        resolver = Resolver(store, self._snapshot, changes, stored, self._rules, self._recovery)
        for index, change in zip(indexes, changes, strict=True):
            ids[index] = resolver.resolve_id(change)
        self._stored = resolver.stored
        stored_ids = [ids[index] for index in indexes]
        check = BlockCheck(
            store, self._rules, changes, stored_ids, self._find_held, copies, self._has_record
        )
        blocked = {indexes[row]: item for row, item in check.find_blocked().items()}
        self._retracted_ids = set(store.find_retracted([ids[index] for index in blocked]))
        for index in indexes:
            if index in blocked:
                self._skip_row(index, blocked[index])
            else:
                self._apply_row(index, resolver)
        further = resolver.list_further_changes({r.stored_id: r.change for r in blocked.values()})
        retracted_ids = set(store.find_retracted([item.id for item in further]))
        for change in further:
            if change.id not in retracted_ids:
                self._apply_change(change, change, resolver.stored, Rules(None))

        def find_blocked_ids() -> set[str]:
            rows = check.find_blocked().items()
            return {item.stored_id for row, item in rows if indexes[row] not in blocked}

        plan = self._finish_plan(is_changed, resolver, blocked, find_blocked_ids)
        return plan._replace(possible_copy_ids=check.possible_copy_ids.copy())

    def _has_record(self, stored_id: str) -> bool:
        if (record := self._stored.get(stored_id)) and not record.tombstone:
            return True
        return bool(self._recovery and self._recovery.is_id_missing(stored_id))

    def _find_held(self, change: Document, stored_id: str) -> Document | None:
        """Return the stored or else the confirmed version of `stored_id`, if it has this text."""
        record, recovery = self._stored.get(stored_id), self._recovery
        is_stored = record and not record.tombstone
        if record and is_stored and (record.outdated_source or _has_same_text(record, change)):
            return record
        if not (recovery and recovery.is_id_missing(stored_id)):
            return None
        if recovery.is_any_version_expected(stored_id):
            return Document(stored_id, NO_TEXT, outdated_source=NO_TEXT)
        return recovery.find_confirmed_form(change, stored_id)

    def _skip_row(self, index: int, row: BlockedRow) -> None:
        """A blocked row adds no content, but it marks its record, and supplies a lost version.

        A blocked file deletes the one that it has overwritten. A snapshot does that at its end.
        """
        change, stored_id, held, is_held_retracted, is_namesake = row
        if not change.tombstone:
            self._outcomes[index] = Outcome.DUPLICATE_ID if is_namesake else Outcome.RETRACTED
        if stored_id in self._retracted_ids:
            return
        stored = self._stored.get(stored_id)
        if held and held is not stored and not (is_held_retracted or held.outdated_source):
            self._records.setdefault(stored_id, _Record(stored, held, change))
        elif not stored or stored.tombstone:
            return
        if get_marking_level(change) > get_marking_level(held or stored):
            restriction = replace(extract_restriction(change), id=stored_id, source=self._source)
            self._apply_change(restriction, restriction, self._stored, self._rules)
            self._marking_indexes.add(index)
        is_overwritten = stored and not held and stored.id_column == change.id_column
        if is_overwritten and change.identity == "path" and self._rules.mode in (None, "upsert"):
            deletion = Document(stored_id, NO_TEXT, source=self._source, tombstone="absence")
            self._apply_change(deletion, deletion, self._stored, self._rules)

    def _apply_row(self, index: int, resolver: Resolver) -> None:
        document_id, change = self._ids[index], self._changes[index]
        row = get_stored_form(change, self._source)
        stored = resolver.stored.get(document_id)
        own_id = get_own_id(stored) if stored and row.id == document_id else row.id
        linked_ids = resolver.linked_ids.get(document_id) or ()
        if stored and stored.identity != "legacy" and not stored.tombstone:
            linked_ids = stored.linked_ids
        if own_id != document_id or linked_ids:
            alias_ids = (own_id,) * (own_id != document_id)
            row = replace(row, id=document_id, alias_ids=alias_ids, linked_ids=linked_ids)
        outcome = self._outcomes[index] = self._apply_change(
            row, change, resolver.stored, self._rules
        )
        if stored and stored.tombstone == "restriction" and outcome is Outcome.ADDED:
            self._new_indexes.add(index)
        elif stored and stored.tombstone and outcome is Outcome.ADDED:
            self._restored_indexes.add(index)
        elif stored:
            if get_marking_level(row) > get_marking_level(stored) and not stored.tombstone:
                self._marking_indexes.add(index)
        elif outcome in (Outcome.ADDED, Outcome.UNCHANGED) and not row.tombstone:
            is_known = self._recovery and self._recovery.is_id_known(document_id)
            if not is_known and change.id not in resolver.replaced_row_ids:
                self._new_indexes.add(index)
            elif self._recovery and is_known and not self._recovery.is_id_missing(document_id):
                self._restored_indexes.add(index)

    def _apply_change(
        self, row: Document, change: Document, stored: dict[str, Document], rules: Rules
    ) -> Outcome:
        if not (record := self._records.get(row.id)):
            record = self._records[row.id] = _Record(stored.get(row.id), stored.get(row.id), change)
        outcome, result = apply_change(previous := record.result, row, rules, change)
        if outcome is Outcome.DELETED and previous and result:
            text = encode_deleted_content(previous, self._store.get_reference)
            result = replace(result, text=text)
        elif previous is None and row.tombstone == "absence":
            is_missing = self._recovery and self._recovery.is_id_missing(row.id)
            outcome, result = (Outcome.DELETED, result) if is_missing else (outcome, None)
        if previous and previous is not record.stored:
            self._earlier_versions.append(previous)
        if result is not row and (row.tombstone or get_marking_level(row) != UNMARKED):
            self._earlier_versions.append(row)  # A recovery then knows that this change is old.
        record.result, record.change = result, change
        return outcome

    def _finish_plan(
        self,
        is_changed: Array,
        resolver: Resolver,
        blocked: dict[int, BlockedRow],
        find_blocked_ids: Callable[[], set[str]],
    ) -> BatchPlan:
        store = self._store
        changed = [item for item in self._records.values() if item.result]
        results = [item.result for item in changed if item.result]
        encoded = list(map(_encode_document, results))
        references = pack_references(store.get_reference(item.id) for item in results)
        digests, stored_digests = (
            compute_digests(encoded),
            store.find_digests(self._snapshot, references),
        )
        is_written = digests != stored_digests
        is_written |= np.array(list(map(_has_other_provenance, changed)), np.bool_)
        is_written &= np.array([item.result != item.stored for item in changed], np.bool_)
        digests[~is_written] = stored_digests[~is_written]
        written_ids = [item.id for item in compress(results, is_written.tolist())]
        pairs = ((item.stored, item.result) for item in changed)
        write = WritePlan(
            list(compress(encoded, is_written.tolist())),
            references[is_written],
            np.concatenate([self._references, references]),
            np.concatenate([self._stored_digests, stored_digests]),
            self._retraction_version,
            lambda: np.fromiter(map(find_blocked_ids().__contains__, written_ids), np.bool_),
            list_rereadings(store.builder, pairs) if self._rules.rereads_rows else (),
        )
        change_keys = get_prefixes(self._references)
        if len(unchanged := np.flatnonzero(~is_changed)) > 1:
            unchanged = unchanged[np.sort(np.unique(change_keys[unchanged], return_index=True)[1])]
        keys = np.append(get_prefixes(references), change_keys[unchanged])
        digests = np.append(digests, self._digests[unchanged])
        rows = list(map(self._changes.__getitem__, unchanged.tolist()))
        if self._recovery or any(map(attrgetter("tombstone"), self._changes)):
            rows = [get_stored_form(row, self._source) for row in rows]
        references_of_ids = self._references
        if resolver.has_other_ids:
            references_of_ids = pack_references(map(store.get_reference, self._ids))
            change_keys = get_prefixes(references_of_ids)
        if displacing := [
            i for i, row in blocked.items() if not (row.held or row.change.tombstone)
        ]:
            change_keys = change_keys.copy()
            change_keys[displacing] = 0  # A snapshot then lacks the record that had this ID.
        earlier_keys = pack_references(store.get_reference(d.id) for d in self._earlier_versions)
        earlier_digests = compute_digests(map(_encode_document, self._earlier_versions))
        candidates = None
        if self._recovery:
            records = changed + [_Record(row, row, row) for row in rows]
            candidates = _describe_candidates(records, keys, digests, self._rules, self._recovery)
        return BatchPlan(
            self._ids,
            change_keys,
            references_of_ids,
            self._outcomes,
            self._new_indexes,
            self._restored_indexes,
            self._marking_indexes,
            len(resolver.replaced_row_ids),
            resolver.replaces_files,
            list(blocked.values()),
            results + rows,
            keys,
            digests,
            np.append(is_written, np.zeros(len(rows), np.bool_)),
            (get_prefixes(earlier_keys), earlier_digests),
            candidates,
            write,
            (self._references, self._digests),
            set(),
        )


def _has_other_provenance(record: _Record) -> bool:
    stored, result = record.stored, record.result
    return bool(stored and result and stored.provenance != result.provenance)


def _has_same_text(record: Document, change: Document) -> bool:
    return record.text.split() == change.text.split()


def _describe_candidates(
    records: list[_Record], keys: Array, digests: Array, rules: Rules, recovery: Recovery
) -> Candidates:
    results = [item.result or item.change for item in records]
    forms = []
    for record, result in zip(records, results, strict=True):
        if record.change.tombstone or result.tombstone:
            row = get_stored_form(record.change, rules.source or DEFAULT_SOURCE)
            forms.append(replace(row, id=result.id, alias_ids=result.alias_ids))
        else:
            legacy = get_legacy_form(record.change)
            if result.id in legacy.alias_ids:
                legacy = replace(legacy, alias_ids=(legacy.id,))
            forms.append(replace(legacy, id=result.id))
    other_digests = compute_digests(map(_encode_document, forms))
    if indexes := [index for index, item in enumerate(results) if has_qualifiers(item)]:
        plain_digests = compute_document_digests(remove_qualifiers(results[i]) for i in indexes)
        is_imported = recovery.find_imported(keys[indexes], plain_digests)
        other_digests[indexes] = np.where(is_imported, plain_digests, other_digests[indexes])
    return Candidates(
        keys,
        digests,
        other_digests,
        is_hidden=np.array([bool(d.tombstone) or d.is_restricted for d in results], np.bool_),
        is_ordered=np.array([bool(item.version) for item in results], np.bool_),
        is_stricter_or_newer=np.array(list(map(_is_stricter_or_newer, records, results)), np.bool_),
    )


def _is_stricter_or_newer(record: _Record, result: Document) -> bool:
    if not (stored := record.stored):
        return False
    is_stricter = not stored.tombstone and get_marking_level(result) > get_marking_level(stored)
    return is_stricter or compare_versions(result, stored) == 1

"""Match the rows of a table without IDs with the stored rows that have the same hash.

A reader numbers such rows by position. Here a row takes the ID under which it is stored, so that
an ID keeps naming one record whatever the order of an export. See journal/import-identity.md.
"""

import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import compress
from operator import attrgetter

import numpy as np
from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.importers.marking_words import get_marking
from fedanswer.member.index.arrays import find_sorted, pack_references
from fedanswer.member.index.content_keys import BASE_ID_LENGTH, ROW_ID, format_row_id
from fedanswer.member.index.kernels.layout import ABSENT, Array
from fedanswer.member.index.row_assignment import GroupAssigner, RowAssignment
from fedanswer.member.index.row_features import Row
from fedanswer.member.index.row_groups import (
    FindExpected,
    RowGroup,
    list_variant_ids,
    refresh_groups,
)
from fedanswer.member.index.row_redactions import Redactions
from fedanswer.member.index.row_versions import Record, link_versions
from fedanswer.member.index.snapshot import Snapshot
from fedanswer.member.index.store import DocumentStore, ImportPlan

MIN_CACHED_ROWS = 256  # An import reads a smaller group again for each batch.
MAX_RECOVERED_COPY_COUNT = 8


@dataclass(frozen=True)
class ImportContext:
    """What all batches of one import share.

    `find_expected` returns the digests that a recovering store must have under some IDs.
    `has_same_path` tells whether an earlier release stored a document from this import's paths,
    and `has_similar_path` whether from paths that differ only in their numbers.
    """

    find_expected: FindExpected = lambda document_ids: {}
    has_same_path: Callable[[Document], bool] = lambda stored: False
    has_similar_path: Callable[[Document], bool] = lambda stored: False
    is_source_missing: bool = False
    is_replay: bool = False  # An earlier release's ledger then decides every ID.


class _HashSet:
    """Takes 8 bytes for each value, in sorted runs of descending length."""

    def __init__(self) -> None:
        self._runs: list[Array] = []

    def add_values(self, values: Iterable[object]) -> None:
        run = np.fromiter(map(hash, values), np.int64)
        while self._runs and len(self._runs[-1]) <= 2 * len(run):
            run = np.concatenate([self._runs.pop(), run])
        self._runs.append(np.sort(run, kind="stable"))

    def find_values(self, values: Iterable[object]) -> Array:
        keys = np.fromiter(map(hash, values), np.int64)
        is_found = np.zeros(len(keys), np.bool_)
        for run in self._runs:
            is_found |= find_sorted(run, keys)[0]
        return is_found


@dataclass
class RowMatcher:
    """Assigns the IDs of one import's rows. Thread-safe.

    After its last batch, the import must call `resolve_candidates`, and write `withheld_copies`,
    which are by ID.
    """

    context: ImportContext = field(default_factory=ImportContext)
    withheld_copies: dict[str, Document] = field(default_factory=dict)
    _redactions: dict[str, dict[str, Redactions]] = field(default_factory=dict)  # By hash, origin.
    _claims: _HashSet = field(default_factory=_HashSet)  # Each file's rows, and the IDs they took.
    _groups: dict[str, RowGroup] = field(default_factory=dict)
    _lock: threading.Lock = field(default_factory=threading.Lock)

    def assign_ids(
        self,
        store: DocumentStore,
        plan: ImportPlan,
        documents: Sequence[Document],
        snapshot: Snapshot,
        is_provisional: bool,
    ) -> RowAssignment:
        """`plan` is that of `documents`. If `is_provisional`, earlier batches are uncommitted."""
        result = RowAssignment()
        if self.context.is_replay:
            return result
        groups = self._select_unsettled(store, snapshot, plan, documents, is_provisional)
        rows = [documents[index] for indexes in groups.values() for index in indexes]
        blocked = {rows[i] for i in store.find_repeated(rows)} if len(store.retractions) else set()
        with self._lock:
            members = {
                self._groups.get(base_id) or RowGroup(base_id): [
                    Row(documents[i], i) for i in indexes
                ]
                for base_id, indexes in groups.items()
            }
            other_ids = {g: self._list_other_ids(g, each) for g, each in members.items()}
            refresh_groups(store, snapshot, self.context.find_expected, other_ids)
            records = {group: link_versions(each, group.index) for group, each in members.items()}
            self._find_imported_ids(
                [g for g, each in members.items() if any(any(r.marking) for r in each)]
            )
            self._reserve_ids(records)
            for group, each in records.items():
                for record in each:
                    record.is_blocked = record.last_version.document in blocked
                GroupAssigner(group, each, self.context.has_same_path, result).assign_ids(
                    self.context.is_source_missing, is_provisional
                )
                if len(group.index.rows) >= MIN_CACHED_ROWS:
                    self._groups[group.base_id] = group
        return result

    def record_assignment(self, documents: Sequence[Document], assignment: RowAssignment) -> None:
        """Call this after the commit of each batch, in their order."""
        pairs = [
            (row, target.id)
            for index, row in enumerate(documents)
            if row.id.startswith("row-") and (target := assignment.documents.get(index, row))
        ]
        with self._lock:
            self._claims.add_values(
                key
                for row, name in pairs
                for key in (name, (row.id_column, name), _get_row_key(row))
            )
            for _, name in pairs if self.withheld_copies else ():
                self.withheld_copies.pop(name, None)
            for copy in assignment.withheld_copies:
                self.withheld_copies[copy.id] = replace(copy, has_own_id=True)
            for _, name in pairs if self._redactions else ():
                for each in self._redactions.get(name[:BASE_ID_LENGTH], {}).values():
                    each.candidates.pop(name, None)
            for each in assignment.redactions:
                files = self._redactions.setdefault(each.row.document.id[:BASE_ID_LENGTH], {})
                if (first := files.setdefault(each.row.origin, each)) is not each:
                    first.add_batch(each)

    def resolve_candidates(self) -> None:
        """Withhold the stored rows that a file with new placeholders has turned out to lack."""
        for each in (each for files in self._redactions.values() for each in files.values()):
            origin = each.row.origin
            ids = sorted(each.candidates.keys() - self.withheld_copies.keys())
            ids = list(compress(ids, ~self._claims.find_values((origin, name) for name in ids)))
            is_repeating = (
                each.is_repeating
                or self._claims.find_values((origin, name) for name in each.earlier_ids).any()
            )
            if is_repeating and len({each.candidates[name] for name in ids}) <= each.count:
                for name in ids:
                    self.withheld_copies[name] = replace(
                        each.row.create_copy(name), has_own_id=True
                    )

    def _select_unsettled(
        self,
        store: DocumentStore,
        snapshot: Snapshot,
        plan: ImportPlan,
        documents: Sequence[Document],
        is_provisional: bool,
    ) -> dict[str, list[int]]:
        """Return the indexes of each group's rows, unless all are unchanged or all are new."""
        groups: dict[str, list[int]] = defaultdict(list)
        for index, item in enumerate(documents):
            if (match := ROW_ID.fullmatch(item.id)) and item.id not in plan.own_ids:
                groups[match[1]].append(index)
        if not groups:
            return {}
        # A marked row may have versions under other IDs, and a recovered one withheld copies.
        second_ids = {
            base_id: format_row_id(base_id, 2)
            for base_id, indexes in groups.items()
            if any(any(get_marking(documents[index])) for index in indexes)
            or (self.context.is_source_missing and documents[indexes[0]].id_column)
        }
        ids = [*plan.document_ids, *second_ids.values(), *groups.keys() - plan.document_ids]
        references = pack_references(map(store.get_reference, ids[len(plan.document_ids) :]))
        references = np.concatenate([plan.references, references])
        locations, digests = store.find_documents(snapshot, references)
        expected = self.context.find_expected(ids)
        is_taken = (locations != ABSENT) | store.retractions.find_blocked(references)
        taken_ids = {ids[index] for index in np.flatnonzero(is_taken).tolist()}.union(expected)
        pairs = zip(plan.document_ids, plan.digests.tolist(), digests.tolist(), strict=False)
        equal_ids = {name for name, digest, stored in pairs if expected.get(name, stored) == digest}
        rows = [documents[index] for indexes in groups.values() for index in indexes]
        with self._lock:  # An identical row of an earlier batch may have taken a row's own ID.
            is_claimed = self._claims.find_values((row.id_column, row.id) for row in rows)
        equal_ids.difference_update(row.id for row in compress(rows, is_claimed.tolist()))
        blocked_ids = {plan.document_ids[index] for index in plan.repeated_indexes.tolist()}

        def is_settled(base_id: str, rows: list[Document]) -> bool:
            own_ids = {row.id for row in rows}
            if len(rows) > 1 and len({(row.id, row.text) for row in rows}) > len(own_ids):
                return False
            if base_id in second_ids and (own_ids != {base_id} or second_ids[base_id] in taken_ids):
                return False
            if own_ids <= equal_ids:
                return True
            if base_id in taken_ids or not own_ids.isdisjoint(taken_ids):
                return False
            if own_ids == {base_id}:
                return True
            numbered_ids = {format_row_id(base_id, n + 1) for n in range(len(own_ids))}
            is_one_file = len({row.id_column for row in rows}) == 1
            is_numbered = is_provisional or own_ids == numbered_ids
            return is_one_file and is_numbered and own_ids.isdisjoint(blocked_ids)

        return {
            base_id: indexes
            for base_id, indexes in groups.items()
            if not is_settled(base_id, [documents[index] for index in indexes])
        }

    def _find_imported_ids(self, groups: list[RowGroup]) -> None:
        pairs = [(group, name) for group in groups for name in group.index.rows]
        is_imported = self._claims.find_values(name for _, name in pairs)
        for group, name in compress(pairs, is_imported.tolist()):
            group.imported_ids.add(name)

    def _list_other_ids(self, group: RowGroup, members: list[Row]) -> list[str]:
        rows = {(row.document.id, row.words_key): row.document for row in members}.values()
        copy_counts, ids = Counter(row.text for row in rows), [row.id for row in rows]
        min_count = MAX_RECOVERED_COPY_COUNT if self.context.is_source_missing else 1
        for row in {row.text: row for row in rows if row.id_column}.values():
            for index in range(max(copy_counts[row.text], min_count)):
                ids += list_variant_ids(group.base_id, row, index + 1)
        return ids

    def _reserve_ids(self, records: dict[RowGroup, list[Record]]) -> None:
        """Only the first file of a group can have rows in earlier batches."""
        first_rows = {
            group: min((row for record in each for row in record.versions), key=attrgetter("index"))
            for group, each in records.items()
        }
        is_new = ~self._claims.find_values(
            _get_row_key(row.document) for row in first_rows.values()
        )
        groups = list(compress(first_rows, is_new.tolist()))
        pairs = [(group, name) for group in groups for name in group.references]
        is_claimed = self._claims.find_values((first_rows[g].origin, name) for g, name in pairs)
        reserved_ids: dict[RowGroup, set[str]] = defaultdict(set)
        for group, name in compress(pairs, is_claimed.tolist()):
            reserved_ids[group].add(name)
        for group, ids in reserved_ids.items():
            for row in (row for record in records[group] for row in record.versions):
                if row.origin == first_rows[group].origin:
                    row.reserved_ids = ids


def _get_row_key(row: Document) -> tuple[str, str, str]:
    """It recurs if a command has a file twice, or several files whose rows have no origin."""
    return row.id_column, row.id, row.text

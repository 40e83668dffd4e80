"""Give the rows of one batch that share a hash the IDs under which the silo stores them."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import count, pairwise

import msgspec
from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.importers.identity import derive_variant_id
from fedanswer.member.index.content_keys import format_row_id, get_row_number
from fedanswer.member.index.row_features import MAX_CANDIDATE_COUNT, Row
from fedanswer.member.index.row_groups import RowGroup, find_matching_ids
from fedanswer.member.index.row_redactions import Redactions, list_redactions
from fedanswer.member.index.row_versions import Record, VersionMatcher
from fedanswer.member.index.types import ANY_VERSION

MAX_RECOVERY_TRIALS = 200_000_000  # Of a group's rows in one batch, under any of its missing IDs.


@dataclass
class RowAssignment:
    """What a batch writes in place of its rows.

    `documents` are by the row's index. A row is None if it must wait for the end of a recovery.
    `recovered_copies` and `withheld_copies` are restricted copies of marked rows, under the IDs of
    their possible versions. The import writes the latter at its end, unless another row has taken
    that ID. `guessed_ids` replace text that may be another record's.
    """

    documents: dict[int, Document | None] = field(default_factory=dict)
    recovered_copies: list[Document] = field(default_factory=list)
    withheld_copies: list[Document] = field(default_factory=list)
    guessed_ids: list[str] = field(default_factory=list)
    redactions: list[Redactions] = field(default_factory=list)

    def apply_to_documents(self, documents: list[Document]) -> list[Document]:
        rows = (self.documents.get(index, item) for index, item in enumerate(documents))
        return [*filter(None, rows), *self.recovered_copies]

    def list_deferred_ids(self, documents: list[Document]) -> list[str]:
        return [documents[index].id for index, row in self.documents.items() if row is None]


class GroupAssigner:
    """Matches `records` with `group`. It adds the outcome to `result`."""

    def __init__(
        self,
        group: RowGroup,
        records: list[Record],
        has_same_path: Callable[[Document], bool],
        result: RowAssignment,
    ) -> None:
        self._group, self._records, self._result = group, records, result
        self._missing = {
            name: (msgspec.msgpack.encode(name), group.expected[name])
            for name in group.list_missing_ids()
            if group.expected[name] != ANY_VERSION
        }
        self._stale_ids = self._missing.keys() & group.index.rows.keys()
        self._reserved_ids = max((record.reserved_ids for record in records), key=len)
        excluded_ids = (
            self._reserved_ids if all(r.last_version.reserved_ids for r in records) else ()
        )
        candidate_ids = (
            n for n in group.index.rows if n not in excluded_ids and n not in self._missing
        )
        self._matcher = VersionMatcher(group.index, records, candidate_ids, has_same_path)
        self._trial_count = self._recovered_number = 0
        self._recovered: dict[Row, str] = {}
        self._restricted_records: set[Record] = set()  # The ledger has them with a restriction.

    def assign_ids(self, is_source_missing: bool, is_provisional: bool) -> None:
        """If `is_provisional`, earlier batches may still take the numbers before a row's own."""
        matcher = self._matcher
        self._recover_own_ids()
        matcher.match_copies(lambda record: [record.last_version.content_key])
        if self._missing:
            self._recover_other_ids()
        matcher.match_words()
        if not (self._missing or self._restricted_records):
            matcher.match_edits()
            self._match_correction()
        deferred = {
            record
            for record in matcher.list_unmatched()
            if not record.is_blocked and self._may_be_superseded(record, is_source_missing)
        }
        self._assign_free_ids(
            [r for r in matcher.list_unmatched() if r not in deferred], is_provisional
        )
        for record in self._records:
            self._add_documents(record)
        if not (is_source_missing or self._group.expected):
            self._result.redactions += list_redactions(self._group, self._records, matcher)

    def _recover_own_ids(self) -> None:
        """An upgrade's outdated row is whatever its file now gives under its ID."""
        outdated_ids = {n for n, digest in self._group.expected.items() if digest == ANY_VERSION}
        outdated_ids -= self._reserved_ids
        for record in self._records if self._group.expected else ():
            if self._recover_row(record, record.last_version, record.last_version.document.id):
                continue
            for name in (row.document.id for row in record.versions):
                if name in outdated_ids and not record.id:
                    outdated_ids.remove(name)
                    self._matcher.assign_id(record, name)

    def _recover_other_ids(self) -> None:
        """The ledger has only digests, which cover the ID, so each row must be tried under each."""
        pending = [(each, each.last_version) for each in self._matcher.list_unmatched()]
        for record in self._records:  # An earlier version may be stored under an ID of its own.
            rows = {row.content_key: row for row in record.versions}
            del rows[record.last_version.content_key]
            pending += ((record, row) for row in reversed(rows.values()))
        for record, row in pending:
            next_id = format_row_id(self._group.base_id, self._recovered_number + 1)
            if not self._recover_row(record, row, next_id):
                self._recover_row(record, row, next(self._find_missing_ids(row.document), ""))
        # A withheld copy is of a marked row, unless that has since lost its marking.
        is_few = len(self._missing) <= MAX_CANDIDATE_COUNT
        originals = {
            row.content_key: (row, record)
            for record in self._records
            for row in record.versions
            if any(row.marking) or (is_few and record.id)
        }
        for row, record in originals.values():
            for name in list(self._find_missing_ids(row.create_copy(""))):
                del self._missing[name]
                self._result.recovered_copies.append(row.create_copy(name))
                self._restricted_records.add(record)

    def _find_missing_ids(self, document: Document) -> Iterator[str]:
        if self._trial_count < MAX_RECOVERY_TRIALS:
            self._trial_count += len(self._missing)
            yield from find_matching_ids(document, self._missing)

    def _recover_row(self, record: Record, row: Row, name: str) -> bool:
        candidates = {name: self._missing[name]} if name in self._missing else {}
        if not any(find_matching_ids(row.document, candidates)):
            return False
        del self._missing[name]
        self._recovered[row], record.id = name, record.id or name
        self._recovered_number = get_row_number(self._group.base_id, name)
        return True

    def _match_correction(self) -> None:
        """If a file has changed nothing else in the group, even another identifier is a correction.

        It must keep its position or lie between others, since a rolling export changes its ends.
        """
        unmatched, matcher = self._matcher.list_unmatched(), self._matcher
        if len(unmatched) != 1 or (record := unmatched[0]).is_blocked or record.reserved_ids:
            return
        rows, first = self._group.index.rows, record.versions[0]
        ids = [name for name in matcher.candidate_ids if matcher.is_of_same_file(rows[name], first)]
        file = [each for each in self._records if each.versions[0].origin == first.origin]
        if len(ids) != 1:
            return
        numbers = (
            get_row_number(self._group.base_id, each.id or ids[0])
            for each in file
            if not each.is_blocked
        )
        if record in file[1:-1] or all(left < right for left, right in pairwise(numbers)):
            matcher.assign_id(record, ids[0])
            record.is_guess = not rows[ids[0]].marking.is_restricted

    def _may_be_superseded(self, record: Record, is_source_missing: bool) -> bool:
        """Return whether the ledger may have a later version of `record`, which no ID fits."""
        if self._missing or self._restricted_records:
            return True
        if is_source_missing and self._matcher.has_withheld_copy:  # It may have this record's ID.
            return True
        rows, last = self._group.index.rows, record.last_version
        if not self._stale_ids.isdisjoint(self._group.index.find_copies(last.words_key)):
            return True
        return is_source_missing and any(
            rows[name].adds_marking(last) and self._matcher.may_be_version(name, last, record)
            for name in self._matcher.list_candidates(last, record)
        )

    def _assign_free_ids(self, records: list[Record], is_provisional: bool) -> None:
        """Numbers have no gaps, so that a later import finds all rows of the group."""
        group, used_ids = self._group, {*self._reserved_ids, *(each.id for each in self._records)}

        def is_free(name: str) -> bool:
            return not (name in used_ids or group.is_taken(name))

        free_ids = filter(is_free, (format_row_id(group.base_id, n) for n in count(1)))
        for record in sorted(records, key=lambda record: record.is_blocked):
            row = record.last_version.document
            if record.is_blocked:  # It is not stored, and is reported under this ID.
                variant_ids = (derive_variant_id(group.base_id, row.text, n) for n in count(1))
                is_own = is_free(row.id) or (
                    row.id in group.retracted_ids and row.id not in used_ids
                )
                record.id = row.id if is_own else next(filter(is_free, variant_ids))
            elif is_provisional and row.id in group.references and is_free(row.id):
                record.id = row.id
            else:
                record.id = next(free_ids)
            used_ids.add(record.id)

    def _add_documents(self, record: Record) -> None:
        result, last = self._result, record.last_version
        final = next((row for row, name in self._recovered_rows(record) if name == record.id), last)
        kept = self._group.index.rows[record.id] if record.is_contained else final
        for position, row in enumerate(record.versions):
            document: Document | None = replace(
                row.document, id=self._recovered.get(row, record.id)
            )
            if not record.id or (final is not last and position > record.versions.index(final)):
                document = None
            elif row not in self._recovered and (record.is_contained or row.index > final.index):
                document = replace(kept.document, id=record.id)
            result.documents[row.index] = document
        if record.id and final not in self._recovered:
            ids = self._matcher.find_unmarked_versions(record, self._group.imported_ids)
            ids += self._matcher.find_stale_copies(record)
            result.withheld_copies += (last.create_copy(name) for name in ids)
            result.guessed_ids += [record.id] * record.is_guess

    def _recovered_rows(self, record: Record) -> Iterator[tuple[Row, str]]:
        return ((row, self._recovered[row]) for row in record.versions if row in self._recovered)

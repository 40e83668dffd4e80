"""Finds the stored record of each change, which may have another ID than the change."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from functools import cached_property

import numpy as np
from msgspec.structs import replace

from fedanswer.common.protocol.document import MAX_DOCUMENT_ID_LENGTH, Document
from fedanswer.member.compat import adoption
from fedanswer.member.compat.retraction_keys import ROW_ID
from fedanswer.member.importers.debezium import list_encoded_ids
from fedanswer.member.importers.markings import read_legends
from fedanswer.member.index.snapshot import Snapshot
from fedanswer.member.index.types import KEYLESS_FLAG
from fedanswer.member.ingest.changes import (
    NO_TEXT,
    UNMARKED,
    Rules,
    extract_restriction,
    get_marking_level,
)
from fedanswer.member.ingest.recovery import Recovery
from fedanswer.member.storage.identity_keys import (
    compute_content_alias,
    compute_id_alias,
    compute_source_key,
    get_own_id,
    is_keyless,
)
from fedanswer.member.storage.record_copies import is_numbered_row
from fedanswer.member.storage.store import DocumentStore

_SHARED_IDENTITIES = ("content", "message_id")  # Two sources that have one hold the same record.


def _get_member_path(document_id: str) -> str:
    """Return the path of a file within its archive, or "" if it is in none."""
    return document_id.lower().partition(".zip/")[2]


def _list_unmarked_forms(change: Document) -> list[Document]:
    """Return an archived file as it was before a legend became its first or last line."""
    if not (
        change.identity == "path" and get_marking_level(change) and _get_member_path(change.id)
    ):
        return []
    text = change.text.strip()
    (first, _, tail), (head, _, last) = text.partition("\n"), text.rpartition("\n")
    bodies = (b for line, b in ((first, tail), (last, head)) if any(read_legends([], line)))
    return [
        replace(change, text=body.strip() + end) for body in bodies for end in ("", "\n", "\r\n")
    ]


class Resolver:
    """Resolves `changes` against `snapshot`. `stored` has every document that it has read.

    `replaced_row_ids` are the own IDs of the changes that continue a row without a key, of another
    source or of an earlier release. `replaces_files` says whether one does so with a file.
    """

    def __init__(
        self,
        store: DocumentStore,
        snapshot: Snapshot,
        changes: Sequence[Document],
        stored: dict[str, Document],
        rules: Rules,
        recovery: Recovery | None,
    ) -> None:
        self.stored = stored
        self._restrictions: list[Document] = []
        self._links: list[Document] = []
        self.replaces_files = False
        self.replaced_row_ids: set[str] = set()
        self.linked_ids: dict[str, tuple[str, ...]] = {}
        self._store, self._snapshot, self._changes = store, snapshot, changes
        self._rules, self._recovery = rules, recovery
        self._targets: dict[str, str] = {}
        self._claimed_ids: set[str] = set()
        self._has_aliases = any(len(view.segment.alias_index[0]) for view in snapshot.views)
        self._copies: Mapping[int, list[Document]] = {}
        if self._has_aliases:
            keys = [compute_id_alias(item.id) for item in changes]
            keys += (compute_content_alias(item) for item in changes if not item.tombstone)
            keys += (compute_content_alias(d) for c in changes for d in _list_unmarked_forms(c))
            self._copies = store.read_by_aliases(snapshot, np.array(keys, np.uint64))
            stored |= {item.id: item for group in self._copies.values() for item in group}
        ids = {
            n for d in changes if d.identity == "path" and get_marking_level(d) for n in d.alias_ids
        }
        self._has_legacy_documents = bool(store.count_by_source().keys() & {0, KEYLESS_FLAG})
        if self._has_legacy_documents:
            ids |= {n for d in changes for n in (*d.alias_ids, *adoption.list_merged_ids(d))}
        ids.update(item.padded_id for item in changes if item.padded_id)
        self._encoded_ids = {
            item.id: list_encoded_ids(item.id) for item in changes if item.id not in stored
        }
        ids.update(*self._encoded_ids.values())
        stored |= store.read_by_ids(snapshot, ids)

    def resolve_id(self, change: Document) -> str:
        """Return the ID under which the record of `change` is stored."""
        if not (self.stored or self._recovery or change.deleted_text):
            return change.id
        records = [self.stored[change.id]] if change.id in self.stored else []
        if self._copies:
            copies = self._copies.get(compute_id_alias(change.id), ())
            records += (item for item in copies if get_own_id(item) == change.id)
        padded = self.stored.get(change.padded_id) or self._find_encoded_record(change)
        if padded and padded not in records and not self._rules.is_foreign(padded.source):
            if not records:
                records.append(padded)
            else:  # Release 0.5.0 stored the record twice.
                self._add_link(padded.id, [records[0].id])
        if change.id not in self._targets:
            self._targets[change.id] = self._choose_id(change, records)
            self._claimed_ids.add(self._targets[change.id])
        elif change.identity == "content" and not change.tombstone:
            # An earlier release stored each of several identical rows.
            for item in self._list_earlier_forms(change)[:1]:
                self._add_link(item.id, [self._targets[change.id]])
        target = self._targets[change.id]
        if get_marking_level(change) != UNMARKED:
            is_file = change.identity == "path"
            records += (d for d in self._list_copies(change) if d.identity == "legacy" or is_file)
            records += self._list_earlier_members(change)
            adopted = self.stored.get(change.alias_ids[0]) if is_file and change.alias_ids else None
            records += [adopted] if adopted and adopted.text == change.text else []
            if get_marking_level(self.stored.get(target)) >= get_marking_level(change):
                # An earlier release has seen this marking, and stored the other rows without it.
                records = [item for item in records if not is_numbered_row(item)]
            self._restrictions += (
                replace(extract_restriction(change), id=item.id, version=b"")
                for item in records
                if item.id != target and (is_file or item.id not in self._claimed_ids)
            )
        return target

    def _find_encoded_record(self, change: Document) -> Document | None:
        """Base64 without padding may be another record's key, so its text must be the same."""
        for name in self._encoded_ids.get(change.id, ()):
            record = self.stored.get(name)
            is_own = record and record.source == self._rules.source
            if record and is_own and ("=" in name or (record.text == change.text != NO_TEXT)):
                return record
        return None

    def list_further_changes(self, blocked: Mapping[str, Document]) -> list[Document]:
        """Return the changes of other copies, after the last `resolve_id`.

        A row of `blocked`, which is by ID, replaces no copy but still marks it. A numbered row that
        a change has claimed, and a copy that one gives other text, follow that change.
        """
        files = (d for d in self._changes if d.identity == "path") if self._restrictions else ()
        texts = {self._targets.get(d.id): d.text for d in files if d.id not in blocked}

        def is_replaced(copy: Document) -> bool:
            is_claimed_row = copy.id in self._claimed_ids and is_numbered_row(copy)
            return is_claimed_row or texts.get(copy.id, copy.text) != copy.text

        changes = [item for item in self._restrictions if not is_replaced(self.stored[item.id])]
        for link in self._links:
            rows = [blocked[name] for name in link.linked_ids if name in blocked]
            changes += [link] * (not rows)
            changes += (
                replace(extract_restriction(row), id=link.id, version=b"")
                for row in rows
                if get_marking_level(row) != UNMARKED and link.id in self.stored
            )
        return changes

    def _choose_id(self, change: Document, records: list[Document]) -> str:
        rules = self._rules
        if own := [item for item in records if not rules.is_foreign(item.source)]:
            record = max(own, key=lambda item: (item.source == rules.source, not item.tombstone))
            if is_keyless(record) and record.source != rules.source and not record.tombstone:
                self.replaced_row_ids.add(change.id)
            self.replaces_files |= record.identity == "path" and record.source != rules.source
            return record.id
        shared_id, recovery = self._get_shared_id(change), self._recovery
        if shared_id and recovery:
            # The order of the lost imports gave each source its ID, and the ledger has the result.
            if recovery.is_id_known(shared_id) or self._is_confirmed_foreign(change.id):
                return shared_id
            ids = change.id, *adoption.list_legacy_ids(change, recovery.is_id_known)
            if any(recovery.is_id_missing(n) and not self._is_confirmed_foreign(n) for n in ids):
                records = []
            elif any(
                self._is_confirmed_foreign(n) and recovery.find_confirmed_form(change, n)
                for n in ids
            ):
                return shared_id
        if records:
            return shared_id or records[0].id
        if change.tombstone:
            return self._find_deleted_row(change)
        # The retracted row has had its document. Another with its text is another row's.
        is_retracted = change.identity == "content" and change.id in self._retracted_ids
        return change.id if change.keeps_text or is_retracted else self._adopt_record(change)

    def _is_confirmed_foreign(self, document_id: str) -> bool:
        recovery = self._recovery
        return bool(recovery and self._rules.is_foreign(recovery.get_confirmed_source(document_id)))

    @cached_property
    def _retracted_ids(self) -> set[str]:
        if not self._store.retractions.has_row_ids:
            return set()
        return set(self._store.find_retracted([item.id for item in self._changes]))

    def _find_deleted_row(self, change: Document) -> str:
        """Return the ID of the earlier release's row that the deleted row `change` is."""
        if not (change.deleted_text and self._has_legacy_documents):
            return change.id
        row = replace(change, text=change.deleted_text)
        for name in adoption.list_legacy_ids(row, self._is_known):
            is_free = name in self.stored and name not in self._claimed_ids
            if is_free and adoption.is_earlier_form(self.stored[name], row):
                return name
        return change.id

    def _is_known(self, document_id: str) -> bool:
        if document_id not in self.stored:
            self.stored |= self._store.read_by_ids(self._snapshot, [document_id])
        return document_id in self.stored or bool(self._store.find_retracted([document_id]))

    def _get_shared_id(self, change: Document) -> str | None:
        """Return the ID of this source's copy of a record that another source has too."""
        if change.identity not in _SHARED_IDENTITIES:
            return None
        suffix = f"@{compute_source_key(str(self._rules.source)):08x}"
        return change.id[: MAX_DOCUMENT_ID_LENGTH - len(suffix)] + suffix

    def _list_copies(self, change: Document) -> list[Document]:
        """Return the documents without a key that have exactly the content of `change`."""
        if not self._copies or change.tombstone:
            return []
        return [
            item
            for item in self._copies.get(compute_content_alias(change), ())
            if item.text == change.text and item.fields in ((), change.fields)
        ]

    def _list_earlier_members(self, change: Document) -> list[Document]:
        """Return the unmarked forms of `change` that its source has from other archives."""
        copies = (item for form in _list_unmarked_forms(change) for item in self._list_copies(form))
        key = self._rules.source, _get_member_path(change.id)
        return [item for item in copies if (item.source, _get_member_path(item.id)) == key]

    def _list_earlier_forms(self, change: Document) -> list[Document]:
        """Return an earlier release's documents for `change` that no other change has claimed."""
        ids = adoption.list_legacy_ids(change, self.stored.__contains__)
        unclaimed = (self.stored[name] for name in ids if name not in self._claimed_ids)
        forms = [item for item in unclaimed if adoption.is_earlier_form(item, change)]
        level = get_marking_level(change)  # Rows with one text can differ in nothing else.
        return sorted(forms, key=lambda d: is_keyless(d) and get_marking_level(d) != level)

    def _adopt_record(self, change: Document) -> str:
        """Return the ID of a new record. Unless it has a key, it keeps an earlier release's."""
        forms = self._list_earlier_forms(change)
        rows = [item for item in forms if is_keyless(item)]
        forms = [item for item in forms if item not in rows] or rows[:1]
        identities = ("legacy", "content") if change.identity == "key" else ("legacy",)
        copies = [
            item
            for item in self._list_copies(change)
            if item.identity in identities
            and not (item.id in self._claimed_ids or self._rules.is_foreign(item.source))
        ]
        target = change.id
        if forms or (copies and change.identity != "key"):
            record, *forms = forms or copies[:1]
            target = record.id
            siblings = (n for name in change.linked_ids for n in self._successors.get(name, ()))
            self.linked_ids[target] = (*(item.id for item in forms), *siblings)
            self.replaced_row_ids.update([change.id] * is_keyless(record))
        elif copies:
            forms = copies[:1]
            self.replaced_row_ids.update([change.id] * is_keyless(copies[0]))
        elif self._recovery:
            target = self._find_expected_id(change, self._recovery)
        for item in forms:
            self._add_link(item.id, [target])
        for name in adoption.list_merged_ids(change):
            merged = self.stored.get(name)
            is_stored = merged and adoption.is_earlier_form(merged, change)
            is_expected = not merged and self._recovery and self._recovery.is_id_missing(name)
            if (is_stored or is_expected) and name not in self._claimed_ids:
                self._add_link(name, [change.id, *self._successors[name]])
        return target

    def _find_expected_id(self, change: Document, recovery: Recovery) -> str:
        """Return the ID of an earlier release under which the lost disk had `change`.

        The numbers of rows depended on their order, so only the confirmed version shows whose an ID
        is. An ID without numbered siblings goes to any row, unless another has that version.
        """
        if recovery.is_id_known(change.id):
            return change.id
        for name in filter(None, (change.padded_id, *self._encoded_ids.get(change.id, ()))):
            if recovery.is_id_missing(name) and recovery.find_confirmed_form(change, name):
                return name
        known_ids = list(adoption.list_legacy_ids(change, recovery.is_id_known))
        free_ids = [n for n in known_ids if n not in self._claimed_ids and n not in self.stored]
        free_ids = list(filter(recovery.is_id_missing, free_ids))
        if self._get_shared_id(change):
            free_ids = [name for name in free_ids if not self._is_confirmed_foreign(name)]
        if not (change.identity == "content" and free_ids and ROW_ID.fullmatch(free_ids[0])):
            return free_ids[0] if free_ids else change.id
        if copies := [name for name in free_ids if recovery.find_confirmed_form(change, name)]:
            for name in () if change.fields else copies[1:]:  # Identical rows are now one record.
                self._add_link(name, copies[:1])
            return copies[0]
        if len(known_ids) == 1:
            rows = self._rows_by_legacy_id[change.alias_ids[0]]
            if not any(recovery.find_confirmed_form(item, free_ids[0]) for item in rows):
                return free_ids[0]
        return next(filter(recovery.is_any_version_expected, free_ids), change.id)

    @cached_property
    def _rows_by_legacy_id(self) -> Mapping[str, list[Document]]:
        rows = defaultdict(list)
        for item in self._changes:
            rows["".join(item.alias_ids[:1])].append(item)
        return rows

    def _add_link(self, stored_id: str, linked_ids: list[str]) -> None:
        self._claimed_ids.add(stored_id)
        self._links.append(adoption.create_link(stored_id, linked_ids))

    @cached_property
    def _successors(self) -> Mapping[str, list[str]]:
        return adoption.list_successors(self._changes)

    @property
    def has_other_ids(self) -> bool:
        return any(own_id != target for own_id, target in self._targets.items())

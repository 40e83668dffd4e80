"""The one check that keeps retracted content out of the store. It follows the choice of IDs.

A row is blocked by a retracted ID, or by a retracted record's content. The keys of releases before
0.5.0 also match records that are merely similar. Such a row passes only if the silo already holds
what it says, so that passing it makes nothing searchable. A possible copy then stays withheld.
"""

from collections.abc import Callable, Iterator, Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedanswer.common.protocol.document import NO_PARTY, Document
from fedanswer.common.protocol.sources import DEFAULT_SOURCE
from fedanswer.member.compat import retraction_keys
from fedanswer.member.compat.retraction_keys import ROW_ID, ContentKeys
from fedanswer.member.importers.debezium import list_encoded_ids
from fedanswer.member.importers.identity import restore_legacy_id
from fedanswer.member.index.arrays import pack_references
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.ingest.changes import Rules
from fedanswer.member.ingest.possible_copies import PossibleCopies
from fedanswer.member.storage.content_matching import find_retracted_content, get_content_id
from fedanswer.member.storage.distinct_rows import Match, classify_retracted
from fedanswer.member.storage.identity_keys import is_keyed
from fedanswer.member.storage.retraction_items import compute_directory_key, compute_file_key
from fedanswer.member.storage.store import DocumentStore


class BlockedRow(NamedTuple):
    """`held` is the version with its text that the silo has or awaits under `stored_id`.

    If `is_held_retracted`, that version is itself a copy of the retracted record. If
    `is_namesake`, a file of another directory had the retracted ID, and no mode says they are one.
    """

    change: Document
    stored_id: str
    held: Document | None
    is_held_retracted: bool
    is_namesake: bool


class BlockCheck:
    """Compares the retractions with `changes`, which will have the `stored_ids`.

    `find_held` returns the `BlockedRow.held` of a change and its ID. `possible_copy_ids` are the
    passed rows that `copies` lacks, as after a retraction during which the disk lacked them.
    `has_record` says whether the silo has or awaits any version of an ID.
    """

    def __init__(
        self,
        store: DocumentStore,
        rules: Rules,
        changes: Sequence[Document],
        stored_ids: Sequence[str],
        find_held: Callable[[Document, str], Document | None],
        copies: PossibleCopies,
        has_record: Callable[[str], bool] = lambda document_id: False,
    ) -> None:
        self.possible_copy_ids: set[str] = set()
        self._copies, self._has_record = copies, has_record
        self._store, self._rules, self._documents = store, rules, changes
        self._stored_ids, self._find_held = stored_ids, find_held

    def find_blocked(self) -> dict[int, BlockedRow]:
        """Return the blocked changes by index. A deletion or a marking has no content."""
        if not self._store.retractions.has_rows:
            return {}
        changes, blocked = self._documents, {}
        is_retracted, has_own_id, has_alias = map(self._find_by_ids, self._id_references)
        is_same = np.zeros(len(changes), np.bool_)
        is_same[self._whole_indexes] = find_retracted_content(
            self._store, [changes[index] for index in self._whole_indexes]
        )
        for index, name in self._find_encoded_ids():
            has_alias[index] |= self._check_encoded_id(index, name)
        is_match = is_retracted | has_own_id | has_alias | is_same
        is_match[self._find_similar_indexes()] = True
        self.possible_copy_ids.update(self._list_keyed_copies() if self._copies.has_states else ())
        for index in np.flatnonzero(is_match).tolist():
            change, stored_id = changes[index], self._stored_ids[index]
            if change.tombstone and not is_retracted[index]:
                continue
            held = None if is_retracted[index] else self._find_held(change, stored_id)
            is_copy = has_own_id[index] and not self._may_be_namesake(change)
            is_known = self._copies.get_state(stored_id) is not None
            is_held = bool(held and _may_be_copy(change, stored_id, held))
            if is_same[index] and (is_known or is_held):
                [match] = classify_retracted(self._store, [change])
                is_copy |= is_held and match is Match.COPY
                is_named = is_retracted[index] or has_own_id[index] or has_alias[index]
                if match is Match.POSSIBLE_COPY and not is_named:
                    if is_known:
                        continue
                    self.possible_copy_ids.add(stored_id)
            needs_all = is_same[index] or has_own_id[index]
            if (
                is_copy
                or has_alias[index]
                or not held
                or (needs_all and _adds_content(change, held))
            ):
                is_other = is_retracted[index] and not (is_same[index] or has_alias[index])
                is_namesake = bool(is_other and self._is_of_other_directory(change))
                blocked[index] = BlockedRow(
                    change, stored_id, held, bool(held and is_copy), is_namesake
                )
        return blocked

    def _find_encoded_ids(self) -> list[tuple[int, str]]:
        """Return the rows whose numeric key is retracted in base64, each with that ID."""
        rows = (pair for pair in enumerate(self._documents) if not pair[1].tombstone)
        pairs = [(index, name) for index, item in rows for name in list_encoded_ids(item.id)]
        retracted = set(self._store.find_retracted([name for _, name in pairs]))
        return [pair for pair in pairs if pair[1] in retracted]

    def _check_encoded_id(self, index: int, name: str) -> bool:
        """Return whether the retracted `name` blocks a row. Note a possible copy otherwise.

        Base64 without padding may be a text key, and a stored number may be another table's key.
        """
        change, stored_id = self._documents[index], self._stored_ids[index]
        if name == change.padded_id:
            return True
        if self._copies.get_state(stored_id) is not None:
            return False
        if "=" in name and not self._has_record(stored_id):
            return True
        held = self._find_held(change, stored_id)
        if not held or _adds_content(change, held):
            self.possible_copy_ids.add(stored_id)
        return False

    def _list_keyed_copies(self) -> Iterator[str]:
        """Yield each new key that has the content of a withheld row without one."""
        for index in self._whole_indexes:
            change, stored_id = self._documents[index], self._stored_ids[index]
            is_new = is_keyed(change) and not self._copies.get_state(stored_id)
            if is_new and self._copies.is_withheld(get_content_id(change)):
                yield from () if self._find_held(change, stored_id) else (stored_id,)

    def _may_be_namesake(self, change: Document) -> bool:
        """A file with the path of `change` was retracted, possibly in another directory."""
        sources, get_reference = (
            {str(self._rules.source), DEFAULT_SOURCE},
            self._store.get_reference,
        )
        keys = pack_references(compute_file_key(change.id, name, get_reference) for name in sources)
        return bool(self._store.retractions.find_blocked(keys).any())

    def _is_of_other_directory(self, change: Document) -> bool:
        if self._rules.mode or change.identity != "path" or not change.id_column:
            return False
        get_reference, digests = self._store.get_reference, ("", change.id_column)
        keys = (compute_directory_key(change.id, each, get_reference) for each in digests)
        is_located, is_same = self._store.retractions.find_blocked(pack_references(keys))
        return bool(is_located and not is_same)

    def _find_by_ids(self, id_references: tuple[Array, Array]) -> Array:
        indexes, references = id_references
        is_retracted = np.zeros(len(self._documents), np.bool_)
        is_retracted[indexes[self._store.retractions.find_blocked(references)]] = True
        return is_retracted

    @cached_property
    def _id_references(self) -> list[tuple[Array, Array]]:
        """The stored IDs, the other own IDs, and the IDs in earlier releases.

        Distinct rows shared an ID of 0.4.0, so only their content keys decide.
        """
        own_ids, alias_ids = list[tuple[int, str]](), list[tuple[int, str]]()
        for index, item in enumerate(self._documents):
            if item.id != self._stored_ids[index]:
                own_ids.append((index, item.id))
            if item.provenance.message_id:
                own_ids.append((index, item.provenance.message_id))
            alias_ids += ((index, name) for name in item.alias_ids if not ROW_ID.fullmatch(name))
        return [
            (
                np.array([index for index, _ in pairs], np.int64),
                pack_references(self._store.get_reference(name) for _, name in pairs),
            )
            for pairs in (list(enumerate(self._stored_ids)), own_ids, alias_ids)
        ]

    @cached_property
    def _whole_indexes(self) -> list[int]:
        return [i for i, d in enumerate(self._documents) if not (d.tombstone or d.keeps_text)]

    def _find_blocked_indexes(self, keys: ContentKeys) -> Array:
        store = self._store
        return retraction_keys.find_blocked_indexes(keys, store.retractions, store.get_reference)

    def _find_similar_indexes(self) -> list[int]:
        """Return the documents that match a retraction as release 0.4.0 compared them."""
        indexes, keys = self._legacy_keys
        return [*indexes[self._find_blocked_indexes(keys)].tolist(), *self._find_renamed_indexes()]

    @cached_property
    def _legacy_keys(self) -> tuple[Array, ContentKeys]:
        indexes = [index for index in self._whole_indexes if not is_keyed(self._documents[index])]
        copies = [restore_legacy_id(self._documents[index]) for index in indexes]
        keys = retraction_keys.compute_content_keys(copies, self._store.get_reference)
        return np.array(indexes, np.int64), keys

    def _find_renamed_indexes(self) -> list[int]:
        """Return the documents that an earlier release retracted under one of their former IDs."""
        store, documents = self._store, self._documents
        retracted = set(store.find_retracted([n for item in documents for n in item.former_ids]))
        if not retracted:
            return []
        labelled = retraction_keys.find_labelled_ids(
            retracted, store.retractions, store.get_reference
        )
        pairs = [(i, n) for i, d in enumerate(documents) for n in retracted & {*d.former_ids}]
        indexes = [index for index, name in pairs if name not in labelled]
        pairs = [pair for pair in pairs if pair[1] in labelled]
        copies = [replace(documents[index], id=name) for index, name in pairs]
        keys = retraction_keys.compute_content_keys(copies, store.get_reference)
        indexes += (pairs[row][0] for row in self._find_blocked_indexes(keys).tolist())
        return [index for index in indexes if not self._has_other_party(documents[index])]

    def _has_other_party(self, document: Document) -> bool:
        """A party is the title's last paragraph. A retracted row without one is another record."""
        title = (document.title or "").rpartition("\n\n")[0]
        copy = replace(document, title=title, id_column=NO_PARTY)
        key = retraction_keys.compute_text_key(copy, self._store.get_reference)
        return bool(document.title and self._store.retractions.find_blocked(pack_references([key])))


def _may_be_copy(change: Document, stored_id: str, held: Document) -> bool:
    """Numbered rows were stored as distinct ones, and a key may hold other content than its row."""
    if is_keyed(change) and (_adds_content(change, held) or change.created_at != held.created_at):
        return False
    return not ROW_ID.fullmatch(stored_id)


def _adds_content(change: Document, held: Document) -> bool:
    return bool(held.outdated_source) or (change.title, change.fields) != (held.title, held.fields)

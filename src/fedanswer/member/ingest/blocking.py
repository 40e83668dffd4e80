"""Which imported records a retraction blocks."""

import re
from collections.abc import Iterable, Sequence
from functools import cached_property
from itertools import compress

import numpy as np
from msgspec.structs import replace

from fedanswer.common.protocol.document import NO_PARTY, Document
from fedanswer.member.compat import retraction_keys
from fedanswer.member.compat.retraction_keys import ROW_ID, ROW_PREFIX, ContentKeys
from fedanswer.member.importers.identity import compute_content_id, restore_legacy_id
from fedanswer.member.index.arrays import pack_references
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.storage.identity_keys import get_own_id
from fedanswer.member.storage.retraction_items import (
    compute_file_key,
    compute_owner_key,
    find_records,
    join_fields,
    list_content_keys,
)
from fedanswer.member.storage.store import DocumentStore

_CONTENT_ID_LENGTH = len(compute_content_id(Document("-", "-")))
_LEGACY_FILE_ID = re.compile(r"(?!(?:mail|row|sar)-[0-9a-f]{24})(.+)-[0-9a-f]{24}")
_ANY_ROW_ID = ROW_PREFIX + "0" * 24  # Its hash key is never retracted.


class BlockCheck:
    """Compares the retractions with `documents`, whose keys are computed once they are needed."""

    def __init__(self, store: DocumentStore, documents: Sequence[Document]) -> None:
        self._store, self._documents = store, documents

    def find_retracted(self) -> Array:
        """Return whether each document's ID, or one that it had in any release, is retracted."""
        is_retracted = np.zeros(len(self._documents), np.bool_)
        if self._store.retractions.has_rows:
            indexes, references = self._id_references
            is_retracted[indexes[self._store.retractions.find_blocked(references)]] = True
        return is_retracted

    def find_repeated(self) -> Array:
        """Return whether each document repeats the content of a retracted record."""
        is_repeated, store = np.zeros(len(self._documents), np.bool_), self._store
        if store.retractions.has_rows:
            indexes, keys = self._content_keys
            is_repeated[indexes[self._find_blocked_indexes(keys)]] = True
            is_repeated[self._find_renamed_indexes()] = True
        if store.retractions.has_row_ids:
            is_repeated |= store.retractions.find_blocked(self._content_references)
        return is_repeated

    def _find_blocked_indexes(self, keys: ContentKeys) -> Array:
        store = self._store
        return retraction_keys.find_blocked_indexes(keys, store.retractions, store.get_reference)

    @cached_property
    def _id_references(self) -> tuple[Array, Array]:
        """Distinct rows shared an ID of 0.4.0, so only their content keys decide."""
        indexes, ids = [], []
        for index, item in enumerate(self._documents):
            for name in (item.id, *(n for n in item.alias_ids if not ROW_ID.fullmatch(n))):
                indexes.append(index)
                ids.append(name)
        return np.array(indexes, np.int64), pack_references(map(self._store.get_reference, ids))

    @cached_property
    def _content_references(self) -> Array:
        """A table that gains a key must not bring back its retracted rows."""
        ids = map(get_content_id, self._documents)
        return pack_references(map(self._store.get_reference, ids))

    @cached_property
    def _content_keys(self) -> tuple[Array, ContentKeys]:
        indexes, copies = [], []
        for index, item in enumerate(self._documents):
            if not (item.has_own_id or item.tombstone or item.keeps_text):
                indexes.append(index)
                copies.append(legacy := restore_legacy_id(item))
                if legacy is not item:
                    indexes.append(index)
                    copies.append(replace(join_fields(item), id=_ANY_ROW_ID))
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


def get_content_id(document: Document) -> str:
    return document.id if document.identity == "content" else compute_content_id(document)


def list_row_ids(document: Document) -> list[str]:
    """Return the results of `list_retracted_rows` that a blocked `document` shows to be present."""
    return [get_content_id(document), *filter(ROW_ID.fullmatch, document.alias_ids)]


def find_repeated_texts(store: DocumentStore, documents: Sequence[Document]) -> list[Document]:
    """Return the `documents` that a retraction would block if they had no key."""
    copies = [
        replace(form, id=_ANY_ROW_ID, column_spans=())
        for item in documents
        for form in (item, join_fields(item))
    ]
    keys = retraction_keys.compute_content_keys(copies, store.get_reference)
    indexes = retraction_keys.find_blocked_indexes(keys, store.retractions, store.get_reference)
    return [documents[index] for index in np.unique(indexes // 2).tolist()]


def list_retracted_files(store: DocumentStore, source: str) -> set[str]:
    """Return the paths of the retracted files that `source` had."""
    ids = list(store.retractions.iterate_ids())
    keys = pack_references(compute_file_key(name, source, store.get_reference) for name in ids)
    return set(compress(ids, store.retractions.find_blocked(keys).tolist()))


def get_legacy_stem(document_id: str) -> str | None:
    """Return the stem in a file's ID before 0.5.0. Messages, rows and SARs had fixed prefixes."""
    return match[1] if (match := _LEGACY_FILE_ID.fullmatch(document_id)) else None


def group_retracted_stems(store: DocumentStore) -> dict[str | None, set[str]]:
    """Return the retracted IDs by their `get_legacy_stem`."""
    groups: dict[str | None, set[str]] = {}
    for name in store.retractions.iterate_ids():
        if stem := get_legacy_stem(name):
            groups.setdefault(stem, set()).add(name)
    return groups


def list_retracted_rows(store: DocumentStore, source: str) -> set[str]:
    """Return the retracted rows without a key that `source` had, or that had no named source."""

    def find_owned(ids: list[str], owner: str) -> Array:
        keys = pack_references(compute_owner_key(n, owner, store.get_reference) for n in ids)
        return store.retractions.find_blocked(keys)

    ids = store.retractions.list_row_ids()
    ids = [name for name in ids if len(name) == _CONTENT_ID_LENGTH or ROW_ID.fullmatch(name)]
    ids = list(compress(ids, (find_owned(ids, source) | ~find_owned(ids, "")).tolist()))
    return {match[1] if (match := ROW_ID.fullmatch(name)) else name for name in ids}


def list_unblocked_content(store: DocumentStore, documents: Iterable[Document]) -> list[str]:
    """Return the items that complete retractions which lacked the text of `documents`."""
    items = []
    for item in documents:
        is_whole = not (item.tombstone or item.keeps_text or item.id.startswith(ROW_PREFIX))
        if is_whole and store.find_retracted([item.id]):
            keys = list_content_keys(item, store.get_reference)
            if not store.retractions.find_blocked(pack_references(keys[:1])).all():
                items.append(retraction_keys.encode_item(keys))
    return items


def list_moved_files(store: DocumentStore, documents: Iterable[Document], source: str) -> list[str]:
    """Return the items that retract the IDs of blocked files and messages, so no edit returns."""
    identities = {d.id: d.identity for d in documents if d.identity in ("message_id", "path")}
    if not (ids := set(identities).difference(store.find_retracted(list(identities)))):
        return []
    ids -= {get_own_id(item) for item in find_records(store, store.snapshot, ids)}
    return [
        retraction_keys.encode_item([compute_file_key(name, source, store.get_reference)], name)
        if identities[name] == "path"
        else name
        for name in sorted(ids)
    ]

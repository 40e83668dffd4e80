"""The documents that an upgrade keeps unsearched until their files are imported again."""

import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from fedanswer.common.protocol.document import Document, remove_import_fields
from fedanswer.member.index.arrays import get_prefixes, pack_references
from fedanswer.member.index.building import compute_digests
from fedanswer.member.index.kernels.layout import ABSENT, INDEX_MASK, Array
from fedanswer.member.index.records import get_encoded_document
from fedanswer.member.index.row_text import normalize_words
from fedanswer.member.index.segment import Segment
from fedanswer.member.index.snapshot import Snapshot
from fedanswer.member.index.store import DocumentStore
from fedanswer.member.index.types import ANY_VERSION

_BATCH_SIZE = 1000


def _read_documents(segment: Segment, indexes: list[int]) -> Iterator[Document]:
    for record in segment.read_records(indexes):
        yield msgspec.msgpack.decode(get_encoded_document(record), type=Document)


def restrict_outdated_documents(store: DocumentStore) -> Iterator[list[Document]]:
    """Yield restricted copies of outdated documents. The caller imports each batch in turn."""
    while view := next((v for v in store.snapshot.views if len(v.outdated_documents)), None):
        documents = _read_documents(view.segment, view.outdated_documents[:_BATCH_SIZE].tolist())
        yield [replace(item, is_restricted=True) for item in documents]


def copy_as_outdated(snapshot: Snapshot, keys: Array, source: str) -> Iterator[list[Document]]:
    """Yield outdated copies of the searched documents whose references start with `keys`."""
    for view in snapshot.views:
        prefixes = get_prefixes(view.segment.columns.references.reshape(-1, 3))
        is_selected = view.is_live & np.isin(prefixes, keys)
        is_selected[view.outdated_documents] = False
        indexes = np.flatnonzero(is_selected).tolist()
        for start in range(0, len(indexes), _BATCH_SIZE):
            documents = _read_documents(view.segment, indexes[start : start + _BATCH_SIZE])
            if batch := [
                replace(d, outdated_source=source) for d in documents if not d.is_restricted
            ]:
                yield batch


def count_outdated_sources(snapshot: Snapshot, max_source_count: int) -> dict[str, int]:
    """Return the number of outdated documents of the sources that have the most."""
    counts: Counter[int] = Counter()
    examples: dict[int, tuple[Segment, list[int]]] = {}
    for view in snapshot.views:
        digests = view.segment.columns.digests[view.outdated_documents]  # Of their sources.
        groups = np.unique(digests, return_index=True, return_counts=True)
        for digest, index, count in zip(*(array.tolist() for array in groups), strict=True):
            counts[digest] += count
            examples[digest] = view.segment, [int(view.outdated_documents[index])]
    return {
        str(next(_read_documents(*examples[digest])).outdated_source): count
        for digest, count in counts.most_common(max_source_count)
    }


class AliasResolver:
    """Gives a document the one of its `alias_ids` by which the store knows it. Thread-safe.

    The stored document then has its own ID as its alias, so that a later import finds it again.
    """

    def __init__(self, store: DocumentStore) -> None:
        self._store = store
        self._lock = threading.Lock()
        self._owners: dict[str, str] = {}  # Of outdated IDs, whose batches may be uncommitted.

    def resolve_aliases(
        self,
        documents: Sequence[Document],
        find_expected: Callable[[list[str]], dict[str, int]] = lambda document_ids: {},
    ) -> list[Document]:
        """Return `documents` as they are stored, and then placeholders for surplus aliases.

        `find_expected` returns the digests that a recovering store must have under some IDs.
        """
        documents = list(map(_add_whole_ids, documents))
        ids = {name for item in documents if item.alias_ids for name in (item.id, *item.alias_ids)}
        if not ids:
            return list(map(remove_import_fields, documents))
        results, placeholders, expected = [], [], find_expected(list(ids))
        with self._lock:
            # In this order, a concurrent retraction cannot hide an ID from both lookups.
            stored = read_stored_documents(self._store, list(ids))
            retracted = set(self._store.find_retracted(list(ids)))
            known_ids = stored.keys() | expected.keys()
            self._owners |= {
                d.id: d.id for d in documents if d.id in known_ids and not d.outdated_source
            }
            successors = defaultdict(list)  # The other messages that a merged ID stood for.
            for item in documents:
                for name in ids.intersection(item.former_ids):
                    successors[name].append(item.id)
            for item in documents:
                document = remove_import_fields(item)
                names = [
                    n
                    for n in item.alias_ids
                    if (n in stored and self._claim_id(stored[n], item))
                    or (n in expected and self._claim_expected_id(n, item, expected, successors[n]))
                ]
                placeholders += [
                    _choose_link(item, n, successors[n], expected)
                    for n in names
                    if n in item.merged_ids
                ]
                names = [name for name in names if name not in item.merged_ids]
                claimed = [_take_alias(item, name, names) for name in names]
                if blocked := retracted.intersection((item.id, *item.alias_ids)):
                    results.append(replace(document, id=min(blocked)))
                else:
                    results.append(
                        claimed.pop(0) if claimed and item.id not in known_ids else document
                    )
                placeholders += [replace(each, is_restricted=True) for each in claimed]
        return results + placeholders

    def _claim_id(self, stored: Document, document: Document) -> bool:
        is_copy = not stored.alias_ids and (
            stored.text == document.text or _is_part(document, stored)
        )
        if stored.outdated_source or is_copy or is_legacy_reading(stored, document):
            return self._owners.setdefault(stored.id, document.id) == document.id
        return stored.alias_ids == (document.id,)

    def _claim_expected_id(
        self, name: str, document: Document, expected: dict[str, int], successor_ids: list[str]
    ) -> bool:
        if expected[name] == ANY_VERSION:
            return self._owners.setdefault(name, document.id) == document.id
        names = [n for n in document.alias_ids if n in expected and n not in document.merged_ids]
        is_merged = name in document.merged_ids
        claimed = (
            _choose_link(document, name, successor_ids, expected)
            if is_merged
            else _take_alias(document, name, names)
        )
        versions = map(msgspec.msgpack.encode, (claimed, replace(claimed, is_restricted=True)))
        return expected[name] in compute_digests(versions).tolist()


def _add_whole_ids(document: Document) -> Document:
    """A message with several documents may be stored whole, under one of their `former_ids`."""
    ids = [name for name in document.former_ids if name not in document.alias_ids]
    if not (document.linked_ids and ids):
        return document
    merged_ids = (*document.merged_ids, *ids)
    return replace(document, alias_ids=(*document.alias_ids, *ids), merged_ids=merged_ids)


def _is_part(document: Document, stored: Document) -> bool:
    """Return whether `stored` has all of a message that a marking now splits."""
    if not document.linked_ids:
        return False
    return {*normalize_words(document.text).split()} <= {*normalize_words(stored.text).split()}


def is_legacy_reading(stored: Document, document: Document) -> bool:
    """Return whether `stored`, whose ID is an alias of `document`, is its file as 0.3.0 read it.

    It then has the same flat ID as an alias, or the IDs of merged messages. Another filled copy of
    a form has only its own ID.
    """
    return has_merged_messages(stored) or not {*stored.alias_ids}.isdisjoint(document.alias_ids)


def has_merged_messages(stored: Document) -> bool:
    """Release 0.3.0 gave such a document the ID of each message as an alias."""
    return stored.id.startswith("mail-") and len(stored.alias_ids) > 1


def _take_alias(document: Document, alias_id: str, claimed_ids: list[str]) -> Document:
    """An earlier release's ID stands for a whole message, which may now have several documents."""
    others = (*(name for name in claimed_ids if name != alias_id), *document.linked_ids)
    return replace(
        remove_import_fields(document), id=alias_id, alias_ids=(document.id,), linked_ids=others
    )


def _choose_link(
    document: Document, merged_id: str, successor_ids: list[str], expected: dict[str, int]
) -> Document:
    """A recovery may expect a link that has no `successor_ids`."""
    link = _create_link(document, merged_id, [])
    if expected.get(merged_id) == compute_digests([msgspec.msgpack.encode(link)]).item():
        return link
    return _create_link(document, merged_id, successor_ids)


def _create_link(document: Document, merged_id: str, successor_ids: list[str]) -> Document:
    """Return a placeholder without content, whose retraction covers all the messages.

    `merged_id` changes as the mailbox grows, so a later import could not find `document` by it.
    """
    linked_ids = (document.id, *document.linked_ids, *successor_ids)
    return Document(
        merged_id, merged_id, is_restricted=True, alias_ids=(document.id,), linked_ids=linked_ids
    )


def is_link(document: Document) -> bool:
    """Return whether `document` is the placeholder that replaces merged messages."""
    return bool(document.linked_ids) and document.text == document.id


def list_linked_ids(store: DocumentStore, document_ids: Sequence[str]) -> list[str]:
    """Return the further IDs that a retraction of `document_ids` must cover."""
    stored = read_stored_documents(
        store, [each for each in document_ids if each.startswith("mail-")]
    )
    linked_ids = (name for item in stored.values() for name in item.linked_ids)
    return [name for name in dict.fromkeys(linked_ids) if name not in stored]


def read_stored_documents(
    store: DocumentStore, ids: list[str], snapshot: Snapshot | None = None
) -> dict[str, Document]:
    snapshot = snapshot or store.snapshot
    locations, _ = store.find_documents(snapshot, pack_references(map(store.get_reference, ids)))
    return {
        name: next(_read_documents(snapshot.views[index >> 32].segment, [index & INDEX_MASK]))
        for name, index in zip(ids, locations.tolist(), strict=True)
        if index != ABSENT
    }

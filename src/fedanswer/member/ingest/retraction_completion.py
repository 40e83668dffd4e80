"""What the blocked rows of an import add to the retractions that blocked them.

A retraction may have lacked its record's text, and the record may since have moved. These items
enter the ledger before the batch is planned again and committed, so no copy passes in between.
"""

from collections.abc import Iterable, Sequence
from functools import lru_cache
from itertools import chain, compress, islice
from typing import cast
from weakref import ref

import numpy as np
from msgspec.structs import replace

from fedanswer.common.protocol.document import Document, Identity
from fedanswer.member.compat.retraction_keys import ROW_PREFIX, decode_items, encode_item
from fedanswer.member.index.arrays import get_prefixes, pack_references
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.ingest.blocking import BlockedRow
from fedanswer.member.ingest.changes import NO_TEXT, get_stored_form
from fedanswer.member.ingest.recovery import Recovery
from fedanswer.member.storage.content_matching import list_content_keys
from fedanswer.member.storage.identity_keys import compute_file_digest, get_own_id, is_keyed
from fedanswer.member.storage.record_copies import group_copies
from fedanswer.member.storage.retraction_items import (
    compute_file_key,
    compute_owner_key,
    find_records,
    list_file_keys,
    list_items,
)
from fedanswer.member.storage.store import DocumentStore


def list_completing_items(
    store: DocumentStore,
    changes: Sequence[Document],
    rows: Iterable[BlockedRow],
    source: str,
    recovery: Recovery | None,
) -> tuple[list[str], set[str]]:
    """Return the items that the retraction set lacks, and the IDs of their possible copies.

    `rows` are the blocked ones of `changes`.
    """
    items, records = _list_row_items(store, rows, source, recovery)
    if recovery and (copies := [d for d in changes if not (d.tombstone or is_keyed(d))]):
        records += _find_lost_files(store, copies, recovery)
    if not (items or records):
        return [], set()
    record_items, possible_copy_ids = list_items(store, store.snapshot, records)
    items += record_items
    return list(compress(items, _find_new_items(store, items))), possible_copy_ids


@lru_cache(maxsize=1)
def _list_textless_files(store_reference: "ref[DocumentStore]", version: int) -> list[str]:
    """Return the IDs with a suffix whose retraction had no text, at the retraction `version`."""
    store = cast(DocumentStore, store_reference())
    ids = [name for name in store.retractions.iterate_ids() if "." in name]
    return list(compress(ids, ~_find_known_texts(store, ids, "path")))


def _find_lost_files(
    store: DocumentStore, changes: list[Document], recovery: Recovery
) -> list[Document]:
    """Return the files that were retracted while the disk lacked them, if `changes` have a copy."""
    ids = [
        *filter(recovery.is_id_known, _list_textless_files(ref(store), store.retraction_version))
    ]
    file_digests = np.fromiter(map(compute_file_digest, changes if ids else ()), np.uint64)
    files, records = [item for item in changes if item.identity == "path"], list[Document]()
    for name in ids:
        source = recovery.get_confirmed_source(name)
        forms = [replace(get_stored_form(d, source), id=name, id_column="") for d in files]
        rows = compress(changes, recovery.find_file_copies(name, file_digests))
        copies = chain(compress(forms, recovery.find_confirmed(name, forms)), rows)
        records += (
            Document(
                name, d.text, title=d.title, created_at=d.created_at, source=source, identity="path"
            )
            for d in islice(copies, 1)
        )
    return records


def _list_row_items(
    store: DocumentStore, rows: Iterable[BlockedRow], source: str, recovery: Recovery | None
) -> tuple[list[str], list[Document]]:
    """Return items, and the records to retract with their copies."""
    rows = [row for row in rows if not (row.change.tombstone or row.change.keeps_text)]
    rows = [row for row in rows if not row.is_namesake]
    if not rows:
        return [], []
    snapshot = store.snapshot
    own_ids = [row.change.id for row in rows]
    retracted_ids = set(store.find_retracted([*own_ids, *(row.stored_id for row in rows)]))
    used_ids = set(map(get_own_id, find_records(store, snapshot, own_ids)))
    records, edits, items = list[Document](), list[Document](), list[str]()
    retracted_rows: list[Document] = []
    for change, stored_id, _, is_held_retracted, _ in rows:
        record = get_stored_form(change, source)
        if stored_id != change.id and (is_held_retracted or stored_id in retracted_ids):
            records.append(replace(record, id=stored_id, alias_ids=(change.id,)))
        elif is_held_retracted:
            records.append(record)
        elif change.id in retracted_ids:
            if not change.id.startswith(ROW_PREFIX):
                (edits if _has_content(store, record) else records).append(record)
                items.append(encode_item(_list_location_keys(store, change, record)))
            elif change.identity == "content":
                retracted_rows.append(record)
        elif change.identity in ("message_id", "path"):
            is_used = change.id in used_ids or (recovery and recovery.is_id_known(change.id))
            if not is_used:  # So that no edit returns.
                items.append(encode_item(_list_location_keys(store, change, record), change.id))
    has_text = _find_known_texts(store, [item.id for item in retracted_rows], "content")
    records += compress(retracted_rows, ~has_text)
    items += [] if recovery else _list_edit_items(store, edits)
    return items, records


def _list_edit_items(store: DocumentStore, edits: list[Document]) -> list[str]:
    """Text that the silo has had under another ID is another record's, which has taken this ID."""
    items = {item.id: encode_item(list_content_keys(item, store.get_reference)) for item in edits}
    new_ids = set(compress(items, _find_new_items(store, list(items.values()))))
    edits = list({item.id: item for item in edits if item.id in new_ids}.values())
    groups = group_copies(store, store.snapshot, edits)
    return [items[record.id] for record, *copies in groups if not copies]


def _find_known_texts(store: DocumentStore, ids: list[str], identity: Identity) -> Array:
    """Return whether the retraction of each of `ids` had a text. Its last key is of the ID."""
    documents = (Document(name, NO_TEXT, identity=identity) for name in ids)
    keys = (list_content_keys(item, store.get_reference)[-1] for item in documents)
    return store.retractions.find_prefixes(get_prefixes(pack_references(keys)))


def _has_content(store: DocumentStore, record: Document) -> bool:
    """Release 0.5.0 retracted the path of a moved file with its file key alone."""
    file_key = compute_file_key(record.id, record.source, store.get_reference)
    is_moved = store.retractions.find_blocked(pack_references([file_key]))[0]
    return bool(is_moved or _find_known_texts(store, [record.id], record.identity)[0])


def _list_location_keys(store: DocumentStore, change: Document, record: Document) -> list[bytes]:
    """The path now stands for the ID that an earlier release retracted."""
    if record.identity != "path":
        return []
    legacy_ids = store.find_retracted(change.alias_ids)
    keys = [compute_owner_key(name, "", store.get_reference) for name in legacy_ids]
    return keys + list_file_keys(record, store.get_reference)


def _find_new_items(store: DocumentStore, items: list[str]) -> Array:
    contents = (decode_items([item]) for item in items)
    groups = [[*map(store.get_reference, ids), *keys] for ids, keys in contents]
    is_known = store.retractions.find_blocked(pack_references(chain.from_iterable(groups)))
    indexes = np.repeat(np.arange(len(items)), np.fromiter(map(len, groups), np.int64))
    return np.isin(np.arange(len(items)), indexes[~is_known])

"""What a retraction blocks beside its ID: other IDs of the record, and keys of its content."""

import re
from collections.abc import Iterable, Sequence
from itertools import compress

from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.grades import REFERENCE_BYTES
from fedanswer.common.protocol.sources import DEFAULT_SOURCE
from fedanswer.member.compat import retraction_keys
from fedanswer.member.compat.retraction_keys import ROW_ID, ReferenceFunction, encode_item
from fedanswer.member.index.arrays import pack_references
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.snapshot import Snapshot
from fedanswer.member.index.types import RESTRICTED_FLAG, TOMBSTONE_FLAG
from fedanswer.member.storage.content_matching import KeyTable, find_same_texts, list_content_keys
from fedanswer.member.storage.identity_keys import get_own_id
from fedanswer.member.storage.record_copies import find_records as find_records
from fedanswer.member.storage.record_copies import group_copies, split_copies
from fedanswer.member.storage.store import DocumentStore

_REFERENCE = re.compile(f"[0-9a-f]{{{2 * REFERENCE_BYTES}}}")


def compute_owner_key(row_id: str, source: str, get_reference: ReferenceFunction) -> bytes:
    """Return the key that assigns a retracted row to `source`, or to any one if that is empty."""
    return get_reference(f"\0owner {row_id} {source}")


def compute_file_key(file_id: str, source: str, get_reference: ReferenceFunction) -> bytes:
    """Return the key that marks a retracted ID as the path of a file of `source`."""
    return get_reference(f"\0file {file_id}\0{source}")


def compute_directory_key(file_id: str, digest: str, get_reference: ReferenceFunction) -> bytes:
    """Return the key of a retracted file that was in the directory `digest`, or in a known one."""
    return get_reference(f"\0directory {file_id}\0{digest}")


def list_file_keys(document: Document, get_reference: ReferenceFunction) -> list[bytes]:
    """Return the keys that say where the retracted file `document` was."""
    own_id, digests = get_own_id(document), ("", document.id_column) if document.id_column else ()
    keys = [compute_directory_key(own_id, digest, get_reference) for digest in digests]
    return [compute_file_key(own_id, document.source, get_reference), *keys]


def _compute_group_key(group_id: str, reference: bytes, get_reference: ReferenceFunction) -> bytes:
    """Return the key that makes `reference` a copy of the retracted `group_id`."""
    return get_reference(f"\0copy {group_id}\0{reference[:8].hex()}")


def list_items(
    store: DocumentStore, snapshot: Snapshot, records: Sequence[Document]
) -> tuple[list[str], set[str]]:
    """Return the ledger items that retract `records`, what they link, and their copies.

    The second result has the IDs of their possible copies, which the caller must withhold first.
    """
    items, get_reference = [name for d in records for name in d.linked_ids], store.get_reference
    possible_copy_ids: set[str] = set()
    for group, ids in split_copies(store, snapshot, records):
        possible_copy_ids |= ids
        record = group[0]
        names = ids.union(name for item in group for name in (item.id, get_own_id(item)))
        if len(names) > 1:
            references = b"", *map(get_reference, sorted(names))
            items += (
                encode_item([_compute_group_key(record.id, each, get_reference)])
                for each in references
            )
        for item in group:
            # A deleted row's ID says no more than the content keys, and a path may be used again.
            is_named = get_own_id(item) in (get_own_id(record), *record.linked_ids)
            is_named |= item.id in record.linked_ids
            if is_named or item.identity == "message_id" or not item.tombstone:
                items += _list_own_items(item, record, get_reference)
    return list(dict.fromkeys(items)), possible_copy_ids


def _list_own_items(
    item: Document, record: Document, get_reference: ReferenceFunction
) -> list[str]:
    keys, own_id = list_content_keys(item, get_reference), get_own_id(item)
    if item is not record and item.identity == "content" and not item.tombstone:
        # If this copy lacks a time or fields, its own keys would block other customers' rows.
        table = KeyTable(list_content_keys(record, get_reference))
        if find_same_texts([item], table, get_reference)[0]:
            keys = retraction_keys.list_id_keys(replace(item, id=own_id), get_reference)
    if ROW_ID.fullmatch(item.id):
        keys.append(retraction_keys.compute_label_key(item.id, get_reference))
    if own_id != item.id:
        keys.append(compute_owner_key(item.id, "", get_reference))
    if item.identity == "content" and item.source != DEFAULT_SOURCE:
        keys += (compute_owner_key(own_id, name, get_reference) for name in ("", item.source))
    if item.identity == "path":
        keys += list_file_keys(item, get_reference)
    return [encode_item(keys, item.id), *[own_id] * (own_id != item.id)]


def select_retracted(store: DocumentStore, ids: Sequence[str], keys: Iterable[bytes]) -> list[str]:
    """Return those of `ids` whose element of `keys` is in the retraction set."""
    return list(compress(ids, store.retractions.find_blocked(pack_references(keys)).tolist()))


def list_copy_references(store: DocumentStore, document: str, references: list[str]) -> list[str]:
    """Return the references of a record and of its copies, even deleted and retracted ones.

    The record has the ID `document`, or one of the hexadecimal `references`.
    """
    snapshot, get_reference = store.snapshot, store.get_reference
    values = [bytes.fromhex(each) for each in references if _REFERENCE.fullmatch(each)]
    names = {document, *filter(None, store.resolve_references(values))}
    groups = group_copies(store, snapshot, find_records(store, snapshot, names))
    ids = names | {item.id for group in groups for item in group}
    retracted_ids = list(store.retractions.iterate_ids())
    keys = (_compute_group_key(name, b"", get_reference) for name in retracted_ids)
    all_group_ids = select_retracted(store, retracted_ids, keys)
    for reference in map(get_reference, names):
        keys = (_compute_group_key(name, reference, get_reference) for name in all_group_ids)
        for group_id in select_retracted(store, all_group_ids, keys):
            ids.update(_list_group_members(store, group_id, retracted_ids))
    return sorted(get_reference(name).hex() for name in ids)


def _list_group_members(store: DocumentStore, group_id: str, retracted_ids: list[str]) -> list[str]:
    """A member is retracted, deleted, or withheld as a possible copy."""

    def find_members(references: Iterable[bytes]) -> Array:
        keys = (_compute_group_key(group_id, each, store.get_reference) for each in references)
        return store.retractions.find_blocked(pack_references(keys))

    keys, _, flags, _ = store.list_versions()
    keys = keys[flags & (TOMBSTONE_FLAG | RESTRICTED_FLAG) > 0]
    keys = keys[find_members(key.to_bytes(8, "little") for key in keys.tolist())]
    is_member = find_members(map(store.get_reference, retracted_ids))
    return [*compress(retracted_ids, is_member), *(item.id for item in store.read_by_keys(keys))]

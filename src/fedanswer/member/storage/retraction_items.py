"""What a retraction blocks beside its ID: other IDs of the record, and keys of its content."""

from collections.abc import Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.sources import DEFAULT_SOURCE
from fedanswer.member.compat import retraction_keys
from fedanswer.member.compat.retraction_keys import ROW_ID, ReferenceFunction, encode_item
from fedanswer.member.index.snapshot import Snapshot
from fedanswer.member.storage.identity_keys import (
    compute_content_alias,
    compute_id_alias,
    get_own_id,
)
from fedanswer.member.storage.store import DocumentStore

_FIELDLESS_PREFIX = "text without its fields: "


def join_fields(document: Document) -> Document:
    """Return the text by which `document` equals a retracted record that had fields."""
    values = sorted(item.value for item in document.fields)
    text = " ".join([document.text, *values]) if values else _FIELDLESS_PREFIX + document.text
    return replace(document, text=text, column_spans=())


def list_content_keys(document: Document, get_reference: ReferenceFunction) -> list[bytes]:
    """Return the keys that block the same text with the same fields, or without any."""
    if document.tombstone:
        return retraction_keys.decode_items([document.text])[1]
    if document.identity in ("message_id", "path"):
        document = replace(document, id=f"mail-{document.id}")
    copies = [document]
    if document.fields:
        copies = [join_fields(document), join_fields(replace(document, fields=()))]
    keys = [key for item in copies for key in retraction_keys.list_text_keys(item, get_reference)]
    return keys + retraction_keys.list_id_keys(document, get_reference)


def compute_owner_key(row_id: str, source: str, get_reference: ReferenceFunction) -> bytes:
    """Return the key that assigns a retracted row to `source`, or to any one if that is empty."""
    return get_reference(f"\0owner {row_id} {source}")


def compute_file_key(file_id: str, source: str, get_reference: ReferenceFunction) -> bytes:
    """Return the key that marks a retracted ID as the path of a file of `source`."""
    return get_reference(f"\0file {file_id}\0{source}")


def find_records(store: DocumentStore, snapshot: Snapshot, ids: Iterable[str]) -> list[Document]:
    """Return the documents and tombstones that are stored under `ids`, or have one as their own."""
    ids = set(ids)
    records = store.read_by_ids(snapshot, ids)
    groups = store.read_by_aliases(snapshot, np.fromiter(map(compute_id_alias, ids), np.uint64))
    records |= {d.id: d for group in groups.values() for d in group if get_own_id(d) in ids}
    return list(records.values())


def _find_file_copies(
    store: DocumentStore, snapshot: Snapshot, records: Sequence[Document]
) -> list[Document]:
    texts = {compute_content_alias(d): d.text for d in records if d.identity == "path"}
    groups = store.read_by_aliases(snapshot, np.fromiter(texts, np.uint64))
    copies = ((item, texts[key]) for key, group in groups.items() for item in group)
    return [item for item, text in copies if item.identity == "path" and item.text == text]


def list_items(store: DocumentStore, snapshot: Snapshot, records: Sequence[Document]) -> list[str]:
    """Return the ledger items that retract `records`, what they link, and their files' copies."""
    linked_ids = [name for item in records for name in item.linked_ids]
    items, get_reference = list(linked_ids), store.get_reference
    copies = _find_file_copies(store, snapshot, records)
    for item in (*records, *copies, *find_records(store, snapshot, linked_ids)):
        keys, own_id = list_content_keys(item, get_reference), get_own_id(item)
        if ROW_ID.fullmatch(item.id):
            keys.append(retraction_keys.compute_label_key(item.id, get_reference))
        if own_id != item.id:
            keys.append(compute_owner_key(item.id, "", get_reference))
        if item.identity == "content" and item.source != DEFAULT_SOURCE:
            keys += (compute_owner_key(own_id, name, get_reference) for name in ("", item.source))
        if item.identity == "path":
            keys.append(compute_file_key(own_id, item.source, get_reference))
        items += [encode_item(keys, item.id), *[own_id] * (own_id != item.id)]
    return list(dict.fromkeys(items))

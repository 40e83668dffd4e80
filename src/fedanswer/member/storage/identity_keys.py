"""The values of a segment's `source_keys` and `alias_keys`, by which imports find documents."""

from functools import lru_cache

import msgspec
from xxhash import xxh3_64_intdigest

from fedanswer.common.protocol.document import DERIVED_ID_SUFFIX, Document
from fedanswer.member.compat.retraction_keys import ROW_ID
from fedanswer.member.index.types import KEYLESS_FLAG


@lru_cache(maxsize=1024)
def compute_source_key(source: str) -> int:
    """Return a uint32 without KEYLESS_FLAG. It is 0 for the documents of earlier releases."""
    return (xxh3_64_intdigest(source.encode()) % (2**31 - 1) + 1) << 1 if source else 0


def is_keyless(document: Document) -> bool:
    if document.identity == "legacy":
        return bool(ROW_ID.fullmatch(document.id))
    return document.identity == "content"


def get_source_key(document: Document) -> int:
    return compute_source_key(document.source) | KEYLESS_FLAG * is_keyless(document)


def compute_id_alias(document_id: str) -> int:
    return xxh3_64_intdigest(document_id.encode())


def compute_content_alias(document: Document) -> int:
    content = document.text, document.title, document.created_at
    return xxh3_64_intdigest(msgspec.msgpack.encode(content))


def get_own_id(document: Document) -> str:
    """Return the ID that imports give a stored `document`, which may have kept an earlier one."""
    is_adopted = document.identity != "legacy" and document.alias_ids
    return document.alias_ids[0] if is_adopted else document.id


def get_alias_key(document: Document) -> int:
    """An adopted document is found by its ID, and a file or a row without a key by content."""
    if (own_id := get_own_id(document)) != document.id:
        return compute_id_alias(own_id)
    is_derived = document.identity in ("content", "path") or (
        document.identity == "legacy" and DERIVED_ID_SUFFIX.search(document.id)
    )
    return compute_content_alias(document) if is_derived and not document.tombstone else 0

"""The values of a segment's `source_keys` and `alias_keys`, by which documents are found.

An alias key has two uint32. An import looks up the low one, the alias, and a retraction the high
one, the copy key. A record with a key needs no alias. It has KEY_DIGEST_FLAG and its key's digest,
by which a retraction skips the other keys of one text. All can collide, so their users compare
the documents that they find.
"""

from functools import lru_cache

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest, xxh32_intdigest

from fedanswer.common.protocol.document import DERIVED_ID_SUFFIX, Document
from fedanswer.member.compat.resaved_records import normalize_document, normalize_id
from fedanswer.member.compat.retraction_keys import ROW_ID, decode_items
from fedanswer.member.compat.row_text import normalize_words
from fedanswer.member.index.segment import KEY_DIGEST_FLAG
from fedanswer.member.index.types import KEYLESS_FLAG

_ADDRESS_HEADER_NAMES = ("From: ", "Sender: ", "Reply-To: ", "To: ", "Cc: ", "Bcc: ")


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


def is_keyed(document: Document) -> bool:
    """Return whether the member chose the ID of `document`, so that its text does not define it."""
    if document.identity == "legacy":
        return document.has_own_id or not DERIVED_ID_SUFFIX.search(document.id)
    return document.identity == "key"


def compute_id_alias(document_id: str) -> int:
    return xxh32_intdigest(document_id.encode()) or 1


def compute_content_alias(document: Document) -> int:
    content = document.text, document.title, document.created_at
    return xxh32_intdigest(msgspec.msgpack.encode(content)) or 1


def get_own_id(document: Document) -> str:
    """Return the ID that imports give a stored `document`, which may have kept an earlier one."""
    is_adopted = document.identity != "legacy" and document.alias_ids
    return document.alias_ids[0] if is_adopted else document.id


def compute_copy_key(text: str) -> int:
    """Return a nonzero uint32. Its lowest bit is left for KEY_DIGEST_FLAG."""
    return xxh32_intdigest(text.encode()) & ~1 or 2


def compute_key_digest(document_id: str) -> int:
    """Return KEY_DIGEST_FLAG and a uint32 that all forms of one number or GUID share."""
    return KEY_DIGEST_FLAG | compute_id_alias(normalize_id(document_id) or document_id)


def compute_words_key(document: Document) -> int:
    """Return the copy key of the records that have the words of `document`, with any fields."""
    if document.text.startswith(_ADDRESS_HEADER_NAMES):
        document = replace(document, id="mail-")
    return compute_copy_key(normalize_words(normalize_document(document).text))


def compute_file_digest(document: Document) -> int:
    """Return a uint64 that a file shares with its copies in other formats."""
    texts = map(normalize_words, (document.text, document.title or ""))
    return xxh3_64_intdigest(msgspec.msgpack.encode([*texts, document.created_at]))


def get_successor_id(document: Document) -> str | None:
    """Return the key under which the deleted row `document` continues."""
    is_replaced = document.tombstone and document.linked_ids and is_keyless(document)
    return document.linked_ids[0] if is_replaced else None


def read_deleted_keys(tombstone: Document) -> tuple[list[int], list[bytes]]:
    """Return the copy keys and the text keys that follow the content keys. 0.5.0 stored none."""
    numbers, _, items = "".join(decode_items([tombstone.text])[0]).partition(";")
    return [int(each) for each in numbers.split() if each.isdigit()], decode_items([items])[1]


def get_copy_key(document: Document) -> int:
    """A tombstone has that of its record, if it is known."""
    if successor_id := get_successor_id(document):
        return compute_copy_key(successor_id)
    if document.tombstone:
        return next(iter(read_deleted_keys(document)[0]), 0)
    if message_id := document.provenance.message_id:
        return compute_copy_key(message_id)
    return compute_words_key(document)


def get_alias_key(document: Document) -> int:
    """An adopted document is found by its ID, and a file or a row without a key by content."""
    alias = 0
    if (own_id := get_own_id(document)) != document.id:
        alias = compute_id_alias(own_id)
    elif is_keyed(document):
        alias = compute_key_digest(own_id)
    elif not (document.tombstone or document.identity == "message_id"):
        alias = compute_content_alias(document)
    return get_copy_key(document) << 32 | alias

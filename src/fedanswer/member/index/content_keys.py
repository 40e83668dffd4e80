"""The keys by which a retraction also blocks its record under another derived ID.

Both kinds are rows of the retraction set. A hash key is the HASH of `PREFIX-HASH[-N]`. A text key
has 8 bytes for a document's words, and 2 each for its date and its title, which are zero if it has
none. Only the text gives that key, so an item of the ledger's retractions has it before the ID.
"""

import re
from base64 import b64decode, b64encode
from collections.abc import Callable, Iterable, Sequence
from datetime import UTC
from itertools import compress
from typing import NamedTuple
from unicodedata import normalize

import numpy as np

from fedanswer.common.protocol.document import DERIVED_ID_SUFFIX, NO_PARTY, Document
from fedanswer.member.index.arrays import pack_references
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.retractions import NOT_RETRACTED, RetractionSet

ReferenceFunction = Callable[[str], bytes]

# No importable ID has a control character.
_ENCODED_TEXT_KEY = re.compile(r"\0([A-Za-z0-9+/]{16})")
_ROW_PREFIX = "row-"
_PUNCTUATION_TO_SPACE = bytes(c if c > 127 or chr(c).isalnum() else 32 for c in range(256))
_WORDS_BYTES, _FIELD_BYTES = 8, 2


class ContentKeys(NamedTuple):
    """The packed keys of the documents at `indexes` of a batch."""

    indexes: Array
    hash_keys: Array
    text_keys: Array


def normalize_words(text: str) -> str:
    """Return `text` without the case, ASCII punctuation and white space that a format changes."""
    encoded = normalize("NFKC", text).casefold().encode()
    return b" ".join(encoded.translate(_PUNCTUATION_TO_SPACE).split()).decode()


def list_hash_keys(document_ids: Iterable[str], get_reference: ReferenceFunction) -> list[bytes]:
    """Return the hash key of each derived one of `document_ids`."""
    matches = filter(None, map(DERIVED_ID_SUFFIX.search, document_ids))
    return [get_reference(f"\0hash {match[1]}") for match in matches]


def compute_text_key(document: Document, get_reference: ReferenceFunction) -> bytes:
    key = get_reference(f"\0text {normalize_words(document.text)}")[:_WORDS_BYTES]
    date = document.created_at
    timestamp = repr(date.replace(tzinfo=date.tzinfo or UTC).timestamp()) if date else ""
    title = (document.title or "") + NO_PARTY * document.id_column.endswith(NO_PARTY)
    for value in (timestamp, normalize_words(title)):
        digest = int.from_bytes(get_reference(f"\0field {value}")[:_FIELD_BYTES]) or 1
        key += (digest if value else 0).to_bytes(_FIELD_BYTES)
    return key


def encode_item(text_key: bytes, document_id: str = "") -> str:
    return f"\0{b64encode(text_key).decode()}{document_id}"


def decode_items(items: Iterable[str]) -> tuple[list[str], list[bytes]]:
    """Return the distinct document IDs and text keys of a retraction's `items`."""
    document_ids, text_keys = [], []
    for item in items:
        if match := _ENCODED_TEXT_KEY.match(item):
            text_keys.append(b64decode(match[1]))
        document_ids.append(item[match.end() :] if match else item)
    return list(filter(None, dict.fromkeys(document_ids))), list(dict.fromkeys(text_keys))


def list_unblocked_text_keys(
    documents: Sequence[Document], retractions: RetractionSet, get_reference: ReferenceFunction
) -> list[str]:
    """Return items for the text keys that the retractions of these documents' IDs lack.

    A row's ID depends on its position, so its text may be another record's.
    """
    documents = [item for item in documents if not item.id.startswith(_ROW_PREFIX)]
    states = retractions.find_states(pack_references(get_reference(d.id) for d in documents))
    keys = [compute_text_key(item, get_reference) for item in compress(documents, states.tolist())]
    is_new = retractions.find_states(pack_references(keys)) == NOT_RETRACTED
    return list(map(encode_item, compress(keys, is_new.tolist())))


def compute_content_keys(
    documents: Sequence[Document], is_selected: Array, get_reference: ReferenceFunction
) -> ContentKeys:
    """Return the keys of the selected `documents` whose ID is derived."""
    selected = np.flatnonzero(is_selected).tolist()
    indexes = [index for index in selected if DERIVED_ID_SUFFIX.search(documents[index].id)]
    return ContentKeys(
        np.array(indexes, np.int64),
        pack_references(list_hash_keys((documents[i].id for i in indexes), get_reference)),
        pack_references(compute_text_key(documents[i], get_reference) for i in indexes),
    )


def find_blocked_indexes(keys: ContentKeys, retractions: RetractionSet) -> Array:
    """Return those of `keys.indexes` that have a retracted key.

    An absent date or title equals any other, because an import's options select those columns.
    """
    if not len(keys.indexes):
        return keys.indexes
    is_blocked = retractions.find_blocked(keys.hash_keys)
    fields = keys.text_keys[:, 2:].copy().view("<u2")
    for index, suffixes in retractions.find_suffixes(keys.text_keys):
        retracted = suffixes.view("<u2").reshape(-1, 2)
        is_compatible = (retracted == fields[index]) | (retracted == 0) | (fields[index] == 0)
        is_blocked[index] |= is_compatible.all(axis=1).any()
    return np.asarray(keys.indexes[is_blocked])

"""The keys by which a retraction also blocks its record under another ID.

All are rows of the retraction set. A hash key is the HASH of `PREFIX-HASH[-N]`. A text key has 8
bytes for the words of a document or of a row's main column, and 2 each for its date and its title,
which are zero if it has none. A row whose HASH covers only a label has no hash key. It has a label
key for that HASH and one for its ID, and a key for each specific value of its further text. Further
keys cover the forms of `resaved_records`. Only release 0.4.0 wrote the keys of columns and values.

Only the text gives those keys, so an item of the ledger's retractions has them before the ID.
"""

import re
from base64 import b64decode, b64encode
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from datetime import UTC, datetime
from itertools import compress
from typing import NamedTuple, Protocol

import numpy as np
from msgspec.structs import replace

from fedanswer.common.protocol.document import DERIVED_ID_SUFFIX, NO_PARTY, Document
from fedanswer.member.compat import row_text
from fedanswer.member.compat.resaved_records import (
    list_coarser_times,
    normalize_document,
    normalize_id,
)
from fedanswer.member.compat.row_text import normalize_words
from fedanswer.member.index.arrays import pack_references
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.storage.retractions import NOT_RETRACTED, RetractionSet

ReferenceFunction = Callable[[str], bytes]

ROW_PREFIX = "row-"
ROW_ID = re.compile(r"(row-[0-9a-f]{24})(?:-(\d+))?")
MAX_REPEATED_IDENTIFIER_ROWS = 2

# No importable ID has a control character.
_ENCODED_KEY = re.compile(r"\0([A-Za-z0-9+/]{16})")
WORDS_BYTES, _FIELD_BYTES = 8, 2


class KeyLookup(Protocol):
    """The methods of a RetractionSet that compare keys."""

    def find_blocked(self, references: Array) -> Array: ...

    def find_suffixes(self, references: Array) -> Iterator[tuple[int, Array]]: ...


class ContentKeys(NamedTuple):
    """The packed keys of the documents at `indexes` of a batch.

    `text_keys` are those of `text_indexes`, and `id_keys`, without their words, of `id_indexes`.
    `rows` has the base ID of each row, by its index.
    """

    documents: Sequence[Document]
    indexes: Array
    hash_keys: Array
    text_indexes: Array
    text_keys: Array
    id_indexes: list[int]
    id_keys: Array
    rows: dict[int, str]


def list_hash_keys(document_ids: Iterable[str], get_reference: ReferenceFunction) -> list[bytes]:
    """Return the hash key of each derived one of `document_ids`."""
    matches = filter(None, map(DERIVED_ID_SUFFIX.search, document_ids))
    return [get_reference(f"\0hash {match[1]}") for match in matches]


def compute_text_key(document: Document, get_reference: ReferenceFunction) -> bytes:
    return _compute_key(f"text {normalize_words(document.text)}", document, get_reference)


def _format_time_and_title(document: Document) -> tuple[str, str]:
    title = (document.title or "") + NO_PARTY * document.id_column.endswith(NO_PARTY)
    return _format_time(document.created_at), normalize_words(title)


def has_digest_collision(
    first: Document, second: Document, get_reference: ReferenceFunction
) -> bool:
    """Return whether two documents differ in a time or title that their text keys equate."""
    pairs = zip(_format_time_and_title(first), _format_time_and_title(second), strict=True)
    return any(
        a != b and _digest_field(a, get_reference) == _digest_field(b, get_reference)
        for a, b in pairs
    )


def _compute_key(words: str, document: Document, get_reference: ReferenceFunction) -> bytes:
    values = _format_time_and_title(document)
    fields = (_digest_field(value, get_reference).to_bytes(_FIELD_BYTES) for value in values)
    return get_reference(f"\0{words}")[:WORDS_BYTES] + b"".join(fields)


def _format_time(time: datetime | None) -> str:
    return repr(time.replace(tzinfo=time.tzinfo or UTC).timestamp()) if time else ""


def _digest_field(value: str, get_reference: ReferenceFunction) -> int:
    return (int.from_bytes(get_reference(f"\0field {value}")[:_FIELD_BYTES]) or 1) if value else 0


def _list_text_keys(
    document: Document, times: Iterable[datetime | None], get_reference: ReferenceFunction
) -> list[bytes]:
    """Return the text keys of `document` in both forms, and of a row a key for each of `times`."""
    keys = [compute_text_key(document, get_reference)]
    if (normalized := normalize_document(document)) is not document:
        keys.append(compute_text_key(normalized, get_reference))
    for time in filter(None, times) if document.id.startswith(ROW_PREFIX) else ():
        words = f"time {_format_time(time)} {normalize_words(normalized.text)}"
        keys.append(_compute_key(words, replace(normalized, created_at=None), get_reference))
    return keys


def _compute_id_key(value: str, words: str, get_reference: ReferenceFunction) -> bytes:
    """The first bytes depend only on the ID's `value`, so an import needs few documents' words."""
    suffix = get_reference(f"\0text {words}")[WORDS_BYTES:] if words else bytes(2 * _FIELD_BYTES)
    return get_reference(f"\0id {value}")[:WORDS_BYTES] + suffix


def list_id_keys(document: Document, get_reference: ReferenceFunction) -> list[bytes]:
    if not (value := normalize_id(document.id)):
        return []
    words = normalize_words(normalize_document(document).text)
    return [_compute_id_key(value, words, get_reference)]


def _compute_label_keys(names: Iterable[str], get_reference: ReferenceFunction) -> list[bytes]:
    return [get_reference(f"\0label {name}") for name in names]


def _compute_value_keys(
    base_id: str, values: Iterable[str], get_reference: ReferenceFunction
) -> list[bytes]:
    return [get_reference(f"\0value {base_id} {value}") for value in values]


def list_text_keys(document: Document, get_reference: ReferenceFunction) -> list[bytes]:
    """Return the keys of the whole text of a retracted `document`."""
    return _list_text_keys(document, list_coarser_times(document.created_at), get_reference)


def compute_label_key(row_id: str, get_reference: ReferenceFunction) -> bytes:
    """Return the key with which the retraction of `row_id` has no hash key."""
    return _compute_label_keys([row_id], get_reference)[0]


def find_labelled_ids(
    document_ids: Iterable[str],
    retractions: RetractionSet,
    get_reference: ReferenceFunction,
    new_keys: Set[bytes] = frozenset(),
) -> set[str]:
    """Return those of `document_ids` that have a label key, in `retractions` or `new_keys`."""
    row_ids = list(filter(ROW_ID.fullmatch, document_ids))
    label_keys = _compute_label_keys(row_ids, get_reference)
    states = retractions.find_states(pack_references(label_keys)).tolist()
    return {
        name
        for name, key, state in zip(row_ids, label_keys, states, strict=True)
        if state != NOT_RETRACTED or key in new_keys
    }


def encode_item(keys: Iterable[bytes], document_id: str = "") -> str:
    """The ledger never splits an item, so a label key is never without its value keys."""
    return "".join(f"\0{b64encode(key).decode()}" for key in keys) + document_id


def decode_items(items: Iterable[str]) -> tuple[list[str], list[bytes]]:
    """Return the distinct document IDs and keys of a retraction's `items`."""
    document_ids, keys = [], []
    for item in items:
        offset = 0
        while match := _ENCODED_KEY.match(item, offset):
            keys.append(b64decode(match[1]))
            offset = match.end()
        document_ids.append(item[offset:])
    return list(filter(None, dict.fromkeys(document_ids))), list(dict.fromkeys(keys))


def compute_content_keys(
    documents: Sequence[Document], get_reference: ReferenceFunction
) -> ContentKeys:
    """Return the text keys of the `documents` with derived IDs, and the ID keys of the others."""
    selected = range(len(documents))
    indexes = [index for index in selected if DERIVED_ID_SUFFIX.search(documents[index].id)]
    columns = _find_main_columns(documents, indexes)
    texts = [documents[index] for index in indexes]
    texts += (replace(documents[index], text=text) for index, text in columns.items())
    text_keys = [
        (index, key)
        for index, item in zip([*indexes, *columns], texts, strict=True)
        for key in _list_text_keys(item, [item.created_at], get_reference)
    ]
    values = {index: value for index in selected if (value := normalize_id(documents[index].id))}
    return ContentKeys(
        documents,
        np.array(indexes, np.int64),
        pack_references(list_hash_keys((documents[i].id for i in indexes), get_reference)),
        np.array([index for index, _ in text_keys], np.int64),
        pack_references(key for _, key in text_keys),
        list(values),
        pack_references(_compute_id_key(value, "", get_reference) for value in values.values()),
        {i: match[1] for i in indexes if (match := ROW_ID.fullmatch(documents[i].id))},
    )


def _find_main_columns(documents: Sequence[Document], indexes: list[int]) -> dict[int, str]:
    """Omit boilerplate: a column that distinct rows of one file have."""
    columns = {
        index: column
        for index in indexes
        if documents[index].column_spans and (column := row_text.find_main_column(documents[index]))
    }
    texts: dict[tuple[str, str], set[str]] = defaultdict(set)
    for row in documents if columns else ():
        for column in row_text.split_columns(row):
            texts[row.id_column, column].add(row.text)
    return {
        index: column
        for index, column in columns.items()
        if (row_count := len(texts[documents[index].id_column, column])) == 1
        or (row_count <= MAX_REPEATED_IDENTIFIER_ROWS and any(row_text.find_identifiers(column)))
    }


def find_compatible(suffixes: Array, text_key: Array) -> Array:
    """Return for each of `suffixes` whether its date, and its title, may be that of `text_key`."""
    retracted, fields = suffixes.view(">u2").reshape(-1, 2), text_key[2:].view(">u2")
    return np.asarray((retracted == fields) | (retracted == 0) | (fields == 0))


def find_blocked_indexes(
    keys: ContentKeys, retractions: KeyLookup, get_reference: ReferenceFunction
) -> Array:
    """Return the indexes of the documents that have a retracted key.

    An absent date or title equals any other, because an import's options select those columns.
    """
    blocked = keys.indexes[retractions.find_blocked(keys.hash_keys)].tolist()
    for index, suffixes in retractions.find_suffixes(keys.id_keys):
        [key] = list_id_keys(keys.documents[keys.id_indexes[index]], get_reference)
        if int.from_bytes(key[WORDS_BYTES:], "little") in suffixes:
            blocked.append(keys.id_indexes[index])
    for index, suffixes in retractions.find_suffixes(keys.text_keys):
        is_compatible = find_compatible(suffixes, keys.text_keys[index])
        if keys.text_indexes[index] in keys.rows:  # The retracted copy may have a coarser time.
            times = list_coarser_times(keys.documents[keys.text_indexes[index]].created_at)
            digests = [_digest_field(_format_time(time), get_reference) for time in times]
            is_compatible[:, 0] |= np.isin(suffixes.view(">u2")[::2], digests)
        if is_compatible.all(axis=1).any():
            blocked.append(keys.text_indexes[index])
    label_keys = _compute_label_keys((f"hash {n}" for n in keys.rows.values()), get_reference)
    has_label_key = retractions.find_blocked(pack_references(label_keys)).tolist()
    value_indexes, value_keys = [], []
    for index, base_id in compress(keys.rows.items(), has_label_key):
        if not row_text.get_further_text(row := keys.documents[index]):
            blocked.append(index)  # Its further columns were dropped.
        values = row_text.list_values(row.text) | row_text.list_amount_forms(row.text)
        value_indexes += [index] * len(values)
        value_keys += _compute_value_keys(base_id, values, get_reference)
    blocked += compress(value_indexes, retractions.find_blocked(pack_references(value_keys)))
    return np.unique(np.array(blocked, np.int64))

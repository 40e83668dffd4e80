"""Whether a record has the whole content of another, of which only the content keys are known.

Imports, retractions, reports and the upgrade all decide by this module which records are copies.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from itertools import accumulate, islice
from typing import NamedTuple, cast
from weakref import ref

import numpy as np
from msgspec.structs import replace

from fedanswer.common.protocol.document import DERIVED_ID_SUFFIX, Document
from fedanswer.member.compat import retraction_keys, row_text
from fedanswer.member.compat.retraction_keys import ROW_ID, ROW_PREFIX, KeyLookup, ReferenceFunction
from fedanswer.member.importers.identity import compute_content_id, derive_id
from fedanswer.member.index.arrays import get_prefixes, pack_references
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.storage.identity_keys import is_keyed
from fedanswer.member.storage.store import DocumentStore

ANY_ROW_ID = ROW_PREFIX + "0" * 24  # Its hash key is never retracted.
CONTENT_ID_LENGTH = len(compute_content_id(Document("-", "-")))

_ANY_MAIL_ID = "mail-" + "0" * 24
_FIELDLESS_PREFIX = "text without its fields: "
_MAX_FIRST_COLUMN_PARAGRAPHS = 8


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


class KeyTable:
    """The lookups of a RetractionSet, for `keys` and references that are not retracted yet."""

    def __init__(self, keys: Iterable[bytes]) -> None:
        self._suffixes: dict[int, list[int]] = defaultdict(list)
        for prefix, suffix in self._split_keys(pack_references(keys)):
            self._suffixes[prefix].append(suffix)

    def find_blocked(self, references: Array) -> Array:
        pairs = self._split_keys(references)
        return np.array([s in self._suffixes.get(prefix, ()) for prefix, s in pairs], np.bool_)

    def find_suffixes(self, references: Array) -> Iterator[tuple[int, Array]]:
        for index, (prefix, _) in enumerate(self._split_keys(references)):
            if suffixes := self._suffixes.get(prefix):
                yield index, np.array(suffixes, "<u4")

    @staticmethod
    def _split_keys(references: Array) -> Iterator[tuple[int, int]]:
        return zip(get_prefixes(references).tolist(), references[:, 2].tolist(), strict=True)


class RowIds(NamedTuple):
    """Of rows without a key: their IDs, and those of releases before 0.5.0 without the number."""

    content_ids: set[str]
    base_ids: set[str]


def select_row_ids(ids: Iterable[str]) -> RowIds:
    ids = [name for name in ids if name.startswith(ROW_PREFIX)]
    base_ids = {match[1] for match in map(ROW_ID.fullmatch, ids) if match}
    return RowIds({name for name in ids if len(name) == CONTENT_ID_LENGTH}, base_ids)


@lru_cache(maxsize=1)
def select_retracted_row_ids(store: "ref[DocumentStore]", version: int) -> RowIds:
    return select_row_ids(cast(DocumentStore, store()).retractions.list_row_ids())


def find_retracted_content(store: DocumentStore, documents: Sequence[Document]) -> Array:
    """Return whether each of `documents` is a copy of a retracted record."""
    row_ids = select_retracted_row_ids(ref(store), store.retraction_version)
    return find_same_content(documents, store.retractions, store.get_reference, row_ids)


def get_content_id(document: Document) -> str:
    is_derived = document.identity == "content" and len(document.id) == CONTENT_ID_LENGTH
    return document.id if is_derived else compute_content_id(document)


def get_text_form(document: Document) -> Document:
    """Return `document` with an ID that gives it only the keys of its whole text."""
    is_message = document.identity in ("message_id", "path") or document.id.startswith("mail-")
    return replace(document, id=_ANY_MAIL_ID if is_message else ANY_ROW_ID, column_spans=())


def find_same_texts(
    documents: Sequence[Document], keys: KeyLookup, get_reference: ReferenceFunction
) -> Array:
    """Return whether `keys` have the words, time, title and fields of each of `documents`."""
    forms = [each for form in map(get_text_form, documents) for each in (form, join_fields(form))]
    content_keys = retraction_keys.compute_content_keys(forms, get_reference)
    indexes = retraction_keys.find_blocked_indexes(content_keys, keys, get_reference)
    return np.isin(np.arange(len(documents)), indexes // 2)


def find_contained_rows(
    rows: Sequence[Document], keys: KeyLookup, get_reference: ReferenceFunction
) -> Array:
    """Return whether a record of `keys` had the words, fields, title and time of each of `rows`.

    Unlike in `find_same_texts`, a value that the record lacked equals no other.
    """
    forms, indexes = list[Document](), list[int]()
    for index, row in enumerate(rows):
        id_column = row.id_column if row.title else ""  # It would stand for a title.
        form = replace(row, id=ANY_ROW_ID, id_column=id_column, column_spans=())
        forms += [join_fields(form)] if row.fields else [form, join_fields(form)]
        indexes += [index] * (len(forms) - len(indexes))
    content_keys = retraction_keys.compute_content_keys(forms, get_reference)
    ids = (derive_id("", row.text, row.title, row.created_at) for row in rows)
    hash_keys = pack_references(retraction_keys.list_hash_keys(ids, get_reference))
    is_contained = keys.find_blocked(hash_keys) & np.array([not d.fields for d in rows], np.bool_)
    digests = content_keys.text_keys[:, 2:].copy().view(">u2")  # Of the time and the title.
    for position, suffixes in keys.find_suffixes(content_keys.text_keys):
        is_equal = suffixes.view(">u2").reshape(-1, 2) == digests[position]
        if (is_equal | (digests[position] == 0)).all(axis=1).any():
            is_contained[indexes[content_keys.text_indexes[position]]] = True
    return np.asarray(is_contained)


def find_same_content(
    documents: Sequence[Document],
    keys: KeyLookup,
    get_reference: ReferenceFunction,
    row_ids: RowIds,
) -> Array:
    """Return whether each of `documents`, imported or stored, is a copy of a record of `keys`.

    `row_ids` has the IDs of those that are rows without a key. A record with a key equals only such
    a row, or one with the same number as its key, since distinct records can have one text.
    """
    is_same = np.zeros(len(documents), np.bool_)
    keyed = [index for index, item in enumerate(documents) if is_keyed(item)]
    others = np.setdiff1d(np.arange(len(documents)), keyed).tolist()
    is_same[others] = find_same_texts([documents[i] for i in others], keys, get_reference)
    ids = (derive_id("", (d := documents[i]).text, d.title, d.created_at) for i in others)
    hash_keys = retraction_keys.list_hash_keys(ids, get_reference)
    is_same[others] |= keys.find_blocked(pack_references(hash_keys))
    numbered = [index for index in keyed if not DERIVED_ID_SUFFIX.search(documents[index].id)]
    id_keys = retraction_keys.compute_content_keys([documents[i] for i in numbered], get_reference)
    rows = retraction_keys.find_blocked_indexes(id_keys, keys, get_reference)
    is_same[np.array(numbered, np.int64)[rows]] = True
    if row_ids.content_ids:
        is_same |= np.fromiter((get_content_id(d) in row_ids.content_ids for d in documents), bool)
    for index in keyed if row_ids.base_ids else ():
        is_same[index] |= is_earlier_row(documents[index], row_ids.base_ids, keys, get_reference)
    return is_same


def is_earlier_row(
    document: Document, base_ids: set[str], keys: KeyLookup, get_reference: ReferenceFunction
) -> bool:
    """Before 0.5.0, a row's ID covered its first column. Before 0.4.0, no key covered the rest."""
    if not base_ids:
        return False
    paragraphs = islice(document.text.split("\n\n"), _MAX_FIRST_COLUMN_PARAGRAPHS)
    for text in {document.text, *accumulate(paragraphs, "{}\n\n{}".format)}:
        if (base_id := derive_id("row", text, document.title, document.created_at)) in base_ids:
            hash_keys = pack_references(retraction_keys.list_hash_keys([base_id], get_reference))
            is_specific = text == document.text or any(row_text.find_identifiers(text))
            if is_specific and keys.find_blocked(hash_keys)[0]:
                return True
            if find_same_texts([document], keys, get_reference)[0]:
                return True
    return False

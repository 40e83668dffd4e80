"""Whether a row that matches a retraction's content keys is its record, may be, or is another.

An import skips any such row if it is new, and names it. A stored one is removed only if it says
nothing that the retracted record did not say.
"""

import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from enum import IntEnum, auto
from itertools import chain, islice, permutations, product
from weakref import ref

from msgspec.structs import replace

from fedanswer.common.protocol.document import Document, Field
from fedanswer.member.compat import row_text
from fedanswer.member.compat.retraction_keys import KeyLookup, ReferenceFunction
from fedanswer.member.importers.identity import compute_content_id
from fedanswer.member.storage.content_matching import (
    RowIds,
    find_contained_rows,
    find_same_texts,
    get_content_id,
    is_earlier_row,
    join_fields,
    select_retracted_row_ids,
)
from fedanswer.member.storage.identity_keys import is_keyed, is_keyless
from fedanswer.member.storage.store import DocumentStore

_MAX_ARRANGEMENTS = 64
_ACRONYM = re.compile(r"\b[A-Z]{3}s?\b")


class Match(IntEnum):
    COPY = auto()
    POSSIBLE_COPY = auto()  # It has fields, a title or a time that the retracted record lacked.
    DISTINCT = auto()


def classify_retracted(store: DocumentStore, documents: Sequence[Document]) -> list[Match]:
    """Return `classify_matches` for all retracted records."""
    row_ids = select_retracted_row_ids(ref(store), store.retraction_version)
    return classify_matches(documents, store.retractions, store.get_reference, row_ids)


def classify_matches(
    documents: Sequence[Document],
    keys: KeyLookup,
    get_reference: ReferenceFunction,
    row_ids: RowIds,
) -> list[Match]:
    """Return what each of `documents` is, for which `find_same_content` holds.

    A row is distinct if only a text that names no party matches, or if it reverses a retracted one.
    """
    indexes = [
        index
        for index, item in enumerate(documents)
        if (is_keyed(item) or is_keyless(item)) and get_content_id(item) not in row_ids.content_ids
    ]
    rows, matches = [documents[index] for index in indexes], [Match.COPY] * len(documents)
    forms = [replace(join_fields(row), fields=()) for row in rows]
    has_same_values = find_same_texts(forms, keys, get_reference).tolist()
    is_contained = find_contained_rows(rows, keys, get_reference).tolist()
    for index, row, has_values, adds_nothing in zip(
        indexes, rows, has_same_values, is_contained, strict=True
    ):
        if not row.fields or is_earlier_row(row, row_ids.base_ids, keys, get_reference):
            is_distinct = False  # Releases before 0.5.0 stored no party's columns.
        elif has_values:
            is_distinct = not row_ids.content_ids.isdisjoint(_iterate_reversal_ids(row))
        else:
            is_distinct = not has_party(row.text) or _has_other_values(row, keys, get_reference)
        if is_distinct or not adds_nothing:
            matches[index] = Match.DISTINCT if is_distinct else Match.POSSIBLE_COPY
    return matches


def _has_other_values(row: Document, keys: KeyLookup, get_reference: ReferenceFunction) -> bool:
    """A key matches by its number and text, even if the retracted record had other fields."""
    if not is_keyed(row):
        return False
    is_same, has_text = find_same_texts([row, replace(row, fields=())], keys, get_reference)
    return bool(has_text and not is_same)


def has_party(text: str) -> bool:
    return any(row_text.find_identifiers(text)) or bool(row_text.list_names(_ACRONYM.sub("", text)))


def _iterate_reversal_ids(row: Document) -> Iterator[str]:
    """Yield the content IDs of `row` with its values in other columns, or with another sign."""
    groups: dict[tuple[bool, bool], list[Field]] = defaultdict(list)
    for item in row.fields:
        has_digit = any(map(str.isdigit, item.value))
        groups[has_digit, any(row_text.find_identifiers(item.value))].append(item)
    labels = [item.label for group in groups.values() for item in group]
    orders = (islice(permutations(group), _MAX_ARRANGEMENTS) for group in groups.values())
    for arrangement in islice(product(*orders), _MAX_ARRANGEMENTS):
        values = [item.value for item in chain.from_iterable(arrangement)]
        negations = (
            [*values[:index], value[1:] if value[:1] == "-" else f"-{value}", *values[index + 1 :]]
            for index, value in enumerate(values)
            if any(map(str.isdigit, value))
        )
        for cells in chain([values], negations):
            yield compute_content_id(replace(row, fields=tuple(map(Field, labels, cells))))

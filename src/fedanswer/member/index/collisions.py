"""Keep a record whose ID was inferred or derived from replacing another command's record."""

import re
from collections.abc import Callable, Sequence
from itertools import compress
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedanswer.common.protocol.document import NO_PARTY, SHARED_ID_NAMES, Document
from fedanswer.importers.identity import derive_variant_id
from fedanswer.importers.marking_words import get_marking
from fedanswer.member.index.arrays import pack_references
from fedanswer.member.index.content_keys import compute_text_key, normalize_words
from fedanswer.member.index.outdated import read_stored_documents
from fedanswer.member.index.store import DocumentStore, ImportPlan

_ROW_ID = re.compile(r"(row-[0-9a-f]{24})(?:-\d+)?")


class Collisions(NamedTuple):
    """`variant_ids` has the ID that each colliding row takes instead of its own."""

    refused_ids: list[str]
    variant_ids: dict[str, str]

    def apply_to_documents(self, documents: Sequence[Document]) -> list[Document]:
        refused_ids = set(self.refused_ids)
        return [
            replace(item, id=self.variant_ids[item.id]) if item.id in self.variant_ids else item
            for item in documents
            if item.id not in refused_ids
        ]


def find_renamed_ids(
    store: DocumentStore,
    documents: Sequence[Document],
    find_expected: Callable[[list[str]], dict[str, int]],
) -> set[str]:
    """Return the IDs of the new `documents` that were retracted under one of their `former_ids`.

    A stored or expected document is a record of its own, which must still take a restriction.
    """
    former_ids = list({name for item in documents for name in item.former_ids})
    if not (retracted := set(store.find_retracted(former_ids) if former_ids else ())):
        return set()
    renamed = [item for item in documents if not retracted.isdisjoint(item.former_ids)]
    # A party is the title's last paragraph. A retracted row that had none is another record.
    copies = (
        replace(d, title=(d.title or "").rpartition("\n\n")[0], id_column=NO_PARTY) for d in renamed
    )
    keys = pack_references(compute_text_key(item, store.get_reference) for item in copies)
    is_distinct = store.retractions.find_blocked(keys) & np.array(
        [bool(item.title) for item in renamed]
    )
    ids = [item.id for item in compress(renamed, (~is_distinct).tolist())]
    return set(ids).difference(read_stored_documents(store, ids), find_expected(ids))


def find_collisions(
    store: DocumentStore,
    plan: ImportPlan,
    documents: Sequence[Document],
    find_expected: Callable[[list[str]], dict[str, int]],
) -> Collisions:
    """Return those of `documents` that must not be stored as `plan` has them."""
    latest = {document.id: document for document in documents}
    expected_ids = find_expected(plan.document_ids)
    is_taken = (
        plan.was_stored
        | plan.is_retracted
        | np.array([n in expected_ids for n in plan.document_ids], np.bool_)
    )
    is_candidate = is_taken & ~plan.is_equal & ~plan.selection.is_expected
    candidates = [latest[name] for name in compress(plan.document_ids, is_candidate.tolist())]
    variants = {
        item.id: derive_variant_id(match[1], item.text)
        for item in candidates
        if (match := _ROW_ID.fullmatch(item.id))
    }
    changed_ids = set(compress(plan.document_ids, (is_candidate & plan.is_changed).tolist()))
    inferred = [
        item
        for item in candidates
        if item.id_column and item.id in changed_ids and item.id not in variants
    ]
    ids = [*variants, *variants.values(), *(item.id for item in inferred)]
    if not ids:
        return Collisions([], {})
    stored, expected = read_stored_documents(store, ids), find_expected([*variants.values()])
    # A row that is in the batch under another ID has only moved.
    row_texts = {item.text for item in documents if _ROW_ID.fullmatch(item.id)}

    def is_displacing(row: Document) -> bool:
        other = stored.get(row.id) if row.id in changed_ids else None
        if other is None or other.text in row_texts or _is_extension(other, row):
            return False
        # An edited row must not leave its unmarked version searchable.
        is_marked = get_marking(other).combine(get_marking(row)) != get_marking(other)
        # An earlier release stored no path, and replaced every such row.
        return not is_marked and other.id_column not in ("", row.id_column)

    return Collisions(
        [item.id for item in inferred if item.id in stored and _is_distinct(stored[item.id], item)],
        {
            name: variant
            for name, variant in variants.items()
            if variant != name
            and (variant in stored or variant in expected or is_displacing(latest[name]))
        },
    )


def _is_extension(stored: Document, document: Document) -> bool:
    """Return whether no word of `stored` is lost if `document` replaces it."""
    return f" {normalize_words(stored.text)} " in f" {normalize_words(document.text)} "


def _is_distinct(stored: Document, document: Document) -> bool:
    """A note's ID names one record, so other text under it is a correction. A case's does not."""
    is_correction = stored.id_column in ("", document.id_column) and (
        document.id_column not in SHARED_ID_NAMES
    )
    return not (is_correction or stored.outdated_source or _is_extension(stored, document))

"""Keep a record whose ID was inferred or derived from replacing another command's record."""

from collections.abc import Callable, Sequence
from itertools import compress

import numpy as np
from msgspec.structs import replace

from fedanswer.common.protocol.document import NO_PARTY, SHARED_ID_NAMES, Document
from fedanswer.member.index.arrays import pack_references
from fedanswer.member.index.content_keys import ROW_ID, compute_text_key, find_labelled_ids
from fedanswer.member.index.outdated import read_stored_documents
from fedanswer.member.index.row_ids import ImportContext
from fedanswer.member.index.row_text import is_edit, is_extension
from fedanswer.member.index.store import DocumentStore, ImportPlan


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
    # The ID of a row with a label is also that of distinct rows, so its content keys decide.
    labelled = find_labelled_ids(retracted, store.retractions, store.get_reference)
    pairs = [(item, name) for item in documents for name in labelled.intersection(item.former_ids)]
    indexes = store.find_repeated([replace(item, id=name) for item, name in pairs])
    retracted -= labelled
    renamed = [item for item in documents if not retracted.isdisjoint(item.former_ids)]
    renamed += (pairs[index][0] for index in indexes)
    # A party is the title's last paragraph. A retracted row that had none is another record.
    copies = (
        replace(d, title=(d.title or "").rpartition("\n\n")[0], id_column=NO_PARTY) for d in renamed
    )
    keys = pack_references(compute_text_key(item, store.get_reference) for item in copies)
    is_distinct = store.retractions.find_blocked(keys) & np.array(
        [bool(item.title) for item in renamed], np.bool_
    )
    ids = [item.id for item in compress(renamed, (~is_distinct).tolist())]
    return set(ids).difference(read_stored_documents(store, ids), find_expected(ids))


def find_refused_ids(store: DocumentStore, plan: ImportPlan, context: ImportContext) -> list[str]:
    """Return the inferred IDs under which `plan` would replace another record."""
    is_replacing = plan.was_stored & plan.is_changed & ~plan.selection.is_expected
    inferred = [
        item
        for item in compress(plan.documents, is_replacing.tolist())
        if item.id_column and not ROW_ID.fullmatch(item.id)
    ]
    stored = read_stored_documents(store, [item.id for item in inferred], plan.snapshot)
    return [item.id for item in inferred if not _may_replace(stored[item.id], item, context)]


def _may_replace(stored: Document, document: Document, context: ImportContext) -> bool:
    """A note's ID names one record, so other text under it is a correction. A case's does not.

    An explicit ID, and one of an earlier release, may be from any numbering.
    """
    if stored.outdated_source or is_extension(stored, document):
        return True
    if document.id_column in SHARED_ID_NAMES:
        return False
    if stored.id_column:
        return stored.id_column == document.id_column
    return is_edit(stored.text, document.text) or context.has_similar_path(stored)

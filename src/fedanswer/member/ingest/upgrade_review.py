"""Finds the retracted content that release 0.5.0 left or made searchable."""

from collections.abc import Iterator
from itertools import compress, islice
from weakref import ref

import numpy as np
from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.member.compat.retraction_keys import ROW_ID
from fedanswer.member.importers.identity import get_legacy_form
from fedanswer.member.index.arrays import find_sorted, get_prefixes, pack_references
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.ingest.changes import NO_TEXT, Rules, apply_change
from fedanswer.member.ingest.recovery import list_stored_forms
from fedanswer.member.storage.building import compute_document_digests
from fedanswer.member.storage.content_matching import (
    find_retracted_content,
    is_earlier_row,
    select_retracted_row_ids,
)
from fedanswer.member.storage.distinct_rows import Match, classify_retracted
from fedanswer.member.storage.identity_keys import get_own_id
from fedanswer.member.storage.record_copies import encode_deleted_content, is_numbered_row
from fedanswer.member.storage.store import DocumentStore

_BATCH_SIZE = 10_000


def list_corrections(
    store: DocumentStore, keys: Array, versions: Array, possible_copy_ids: set[str]
) -> Iterator[Document]:
    """Yield a replacement for each of the documents `keys` that is a copy of a retracted record.

    It is a tombstone, because the ID may be another record's. `versions` has the XOR of each pair
    that the ledger has had, in ascending order. Possible copies are added to `possible_copy_ids`.
    """
    documents = (d for d in store.read_by_keys(keys) if not (d.tombstone or is_numbered_row(d)))
    while batch := list(islice(documents, _BATCH_SIZE)):
        is_copy = find_retracted_content(store, batch)
        similar = list(compress(batch, is_copy))
        matches = classify_retracted(store, similar)
        for index, item, match in zip(np.flatnonzero(is_copy), similar, matches, strict=True):
            is_possible = match is Match.POSSIBLE_COPY and not _has_shared_id(store, item)
            is_copy[index] = not (is_possible or match is Match.DISTINCT)
            possible_copy_ids.update([item.id] * is_possible)
        aliases = [get_own_id(item) for item in batch if item.alias_ids and item.identity != "path"]
        own_ids = set(store.find_retracted(aliases))
        is_copy |= np.fromiter((get_own_id(item) in own_ids for item in batch), np.bool_)
        for item in compress(batch, is_copy):
            if not _was_numbered_row(store, item, versions):
                yield _create_tombstone(store, item)
            elif item.fields:  # They may be those of the retracted row.
                yield get_legacy_form(replace(item, alias_ids=()))


def _has_shared_id(store: DocumentStore, document: Document) -> bool:
    """Release 0.5.0 gave a row that an earlier release had retracted the ID of a numbered one."""
    base_ids = select_retracted_row_ids(ref(store), store.retraction_version).base_ids
    is_numbered = bool(ROW_ID.fullmatch(document.id))
    return is_numbered and is_earlier_row(
        document, base_ids, store.retractions, store.get_reference
    )


def _was_numbered_row(store: DocumentStore, document: Document, versions: Array) -> bool:
    """Return whether a release before 0.5.0 stored this text under this ID, and kept it."""
    if not ROW_ID.fullmatch(document.id):
        return False
    forms = list_stored_forms(get_legacy_form(replace(document, alias_ids=())), document.id, "")
    key = get_prefixes(pack_references([store.get_reference(document.id)]))
    return bool(find_sorted(versions, key ^ compute_document_digests(forms))[0].any())


def _create_tombstone(store: DocumentStore, document: Document) -> Document:
    change = Document(document.id, NO_TEXT, tombstone="absence", alias_ids=document.alias_ids)
    tombstone = apply_change(document, change, Rules(None))[1] or change
    return replace(tombstone, text=encode_deleted_content(document, store.get_reference))

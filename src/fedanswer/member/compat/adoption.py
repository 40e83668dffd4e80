"""Which document of an earlier release an imported record continues, under that document's ID."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import takewhile

from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.member.compat.retraction_keys import ROW_ID
from fedanswer.member.compat.row_text import normalize_words
from fedanswer.member.importers.identity import restore_legacy_id

MAX_COPY_COUNT = 1000  # Bounds the work for a large table whose rows all have one label.


def has_merged_messages(stored: Document) -> bool:
    """Release 0.3.0 gave such a document the ID of each message as an alias."""
    return stored.id.startswith("mail-") and len(stored.alias_ids) > 1


def is_legacy_reading(stored: Document, document: Document) -> bool:
    """Return whether `stored`, whose ID is an alias of `document`, is its file as 0.3.0 read it.

    It then has the same flat ID as an alias, or the IDs of merged messages. Another filled copy of
    a form has only its own ID.
    """
    return has_merged_messages(stored) or not {*stored.alias_ids}.isdisjoint(document.alias_ids)


def list_merged_ids(document: Document) -> tuple[str, ...]:
    """Return the IDs that stood for more than `document`: a mailbox, or all of a split message."""
    whole_ids = document.former_ids if document.linked_ids else ()
    return *document.merged_ids, *(name for name in whole_ids if name not in document.alias_ids)


def list_legacy_ids(document: Document, is_known: Callable[[str], bool]) -> Iterator[str]:
    """Yield the IDs that `document` may have had alone. Copies of a row were numbered."""
    for name in document.alias_ids:
        if name not in document.merged_ids and is_known(name):
            yield name
        if ROW_ID.fullmatch(name):
            yield from takewhile(
                is_known, (f"{name}-{number}" for number in range(2, MAX_COPY_COUNT))
            )


def is_earlier_form(stored: Document, document: Document) -> bool:
    """Return whether `stored`, whose ID is an alias of `document`, is the same record."""
    if stored.identity != "legacy" or stored.tombstone:
        return False
    if stored.outdated_source:
        return True
    if ROW_ID.fullmatch(stored.id):  # Distinct rows with one label shared these IDs.
        return stored.text.split() == document.text.split()
    legacy = restore_legacy_id(document)
    is_copy = not stored.alias_ids and (stored.text == document.text or _is_part(document, stored))
    return (
        is_copy or legacy.id in (stored.id, *stored.alias_ids) or is_legacy_reading(stored, legacy)
    )


def _is_part(document: Document, stored: Document) -> bool:
    """Return whether `stored` has all of a message that a marking now splits."""
    if not document.linked_ids:
        return False
    return {*normalize_words(document.text).split()} <= {*normalize_words(stored.text).split()}


def list_successors(documents: Sequence[Document]) -> Mapping[str, list[str]]:
    """Return the IDs of the `documents` that each ID of an earlier release stood for."""
    successors = defaultdict(list)
    for item in documents:
        for name in dict.fromkeys((*item.alias_ids[:1], *item.merged_ids, *item.former_ids)):
            successors[name].append(item.id)
    return successors


def create_link(stored_id: str, linked_ids: Sequence[str]) -> Document:
    """Return the change that replaces a document by a tombstone, whose retraction covers others."""
    link = Document(stored_id, "-", tombstone="absence")
    return replace(link, linked_ids=tuple(dict.fromkeys(linked_ids)))

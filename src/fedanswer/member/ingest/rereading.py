"""Finds the rows that gain the columns that release 0.5.0 ignored. To a watch, that is no edit."""

from collections.abc import Iterable

from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.member.ingest.changes import (
    get_marking_level,
    has_qualifiers,
    has_same_content,
    remove_qualifiers,
)
from fedanswer.member.storage.building import SegmentBuilder, compute_document_digests


def list_rereadings(
    builder: SegmentBuilder, pairs: Iterable[tuple[Document | None, Document | None]]
) -> list[int]:
    """Return the `WritePlan.rereadings` of the `pairs` of a stored record and its successor.

    A row whose withheld text was edited too is among them, or its arrival would reveal that (P7).
    """
    versions: list[Document] = []
    for stored, result in pairs:
        if not (stored and result) or stored.tombstone or has_qualifiers(stored):
            continue
        if has_qualifiers(result) and _has_same_disclosure(builder, stored, result):
            versions += stored, result
    digests = compute_document_digests(versions)
    return list(map(int, digests[::2] ^ digests[1::2]))


def _has_same_disclosure(builder: SegmentBuilder, stored: Document, result: Document) -> bool:
    earlier = replace(remove_qualifiers(result), party_labels=stored.party_labels)
    if has_same_content(stored, earlier) and stored.type == earlier.type:
        return get_marking_level(stored) == get_marking_level(earlier)
    return len(set(builder.compute_disclosed_digests([stored, earlier]))) == 1

"""Fills what a citation says about its record besides the excerpt. Only hits cost any work."""

from collections.abc import Iterator

import msgspec
import numpy as np

from fedanswer.common.protocol.document import Disposition, Field, Role
from fedanswer.common.protocol.grades import PassageKind, RecordFlag, encode_party_attributes
from fedanswer.member.importers.parties import select_party_labels
from fedanswer.member.index.kernels.layout import INDEX_MASK
from fedanswer.member.index.records import SIZE_BYTES, get_encoded_document
from fedanswer.member.index.search import Search
from fedanswer.member.index.segment import Segment

_NON_PARTY_KINDS = frozenset(["amount", "phrase", "birth_date", "routing_number"])
_PREFIX_BYTES = 4  # Of a title's party line, which masks may change after that.


class _Party(msgspec.Struct, gc=False):
    """The fields of a `Document` that describe its party. Its text is skipped."""

    title: str | None = None
    fields: tuple[Field, ...] = ()
    role: Role | None = None
    disposition: Disposition | None = None
    party_location: str | None = None


_decode_party = msgspec.msgpack.Decoder(_Party).decode


def mark_edited_records(search: Search) -> None:
    since_times = search.get_field("imported_since")
    for query, slot in np.argwhere(search.get_field("kinds") * since_times[:, None]).tolist():
        segment, document = _locate_document(search, query, slot)
        if segment.get_first_arrival_times(document) < since_times[query]:
            search.get_field("record_flags")[query, slot] |= RecordFlag.EDITED.value


def mark_party_attributes(search: Search) -> None:
    """Add the role and the disposition of each quotable record whose own party is a subject."""
    hits = search.get_field("excerpt_ranges")
    for query, slot in zip(*(each.tolist() for each in hits[:, :, 1].nonzero()), strict=True):
        if search.get_field("kinds")[query, slot] != PassageKind.EXCERPT.value:
            continue
        segment, index = _locate_document(search, query, slot)
        (record,) = segment.read_records([index])
        document = _decode_party(get_encoded_document(record))
        if (document.role or document.disposition) and _has_party_subject(search, query, slot):
            ranges = hits[query, slot].reshape(-1, 2).tolist()
            lines = _list_party_lines(document, record)
            if any(
                start < line.stop and line.start < stop for line in lines for start, stop in ranges
            ):
                flags = encode_party_attributes(document.role, document.disposition)
                search.get_field("record_flags")[query, slot] |= flags


def _locate_document(search: Search, query: int, slot: int) -> tuple[Segment, int]:
    passage = int(search.get_field("passages")[query, slot])
    segment = search.snapshot.views[passage >> 32].segment
    return segment, int(segment.columns.passage_documents[passage & INDEX_MASK])


def _has_party_subject(search: Search, query: int, slot: int) -> bool:
    grades = search.get_field("passage_grades")[slot, search.get_field("subject_offsets")[query] :]
    return any(
        grade and any(part.kind not in _NON_PARTY_KINDS for part in subject.parts)
        for subject, grade in zip(search.decode_plan(query).subjects, grades, strict=False)
    )


def _list_party_lines(document: _Party, record: memoryview) -> Iterator[range]:
    """Yield the bytes of `record` that have the masked form of the party's columns.

    The masked text has the title, the text and then one line for each field that is not withheld.
    """
    start = SIZE_BYTES + int.from_bytes(record[:SIZE_BYTES], "little")
    stop = len(record) - SIZE_BYTES - int.from_bytes(record[-SIZE_BYTES:], "little")
    lines = []
    for text in bytes(record[start:stop]).rstrip(b"\n").split(b"\n"):
        lines.append((text, range(start, start + len(text))))
        start += len(text) + 1
    labels = select_party_labels([field.label for field in document.fields], document.role)
    for field in reversed(document.fields):
        if lines and lines[-1][0].startswith(f"{field.label}: ".encode()):
            _, span = lines.pop()
            if field.label in labels and not (document.party_location and labels[field.label]):
                yield span
    title_lines = [line.encode() for line in (document.title or "").splitlines() if line.strip()]
    if document.party_location == "text":
        yield from (span for _, span in lines[len(title_lines) :])
    elif document.party_location == "title" and 0 < len(title_lines) <= len(lines):
        text, span = lines[len(title_lines) - 1]
        if text.startswith(title_lines[-1][:_PREFIX_BYTES]):
            yield span

"""A record's citations as columns, so that no Python code runs for one that is not quoted."""

import struct
from collections import deque
from collections.abc import Sequence
from itertools import repeat
from typing import NamedTuple

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.findings import (
    CITATION_FIELD_FORMATS,
    CITATION_HEADER,
    HAS_SUBJECT_FLAG,
    IS_MATCH_FLAG,
    KIND_MASK,
    NO_EXCERPT,
    RECORD_COUNT_SHIFT,
    Details,
    Findings,
    PackedCitations,
)
from fedanswer.common.protocol.grades import (
    FIRST_SLOT_INDEX,
    REFERENCE_BYTES,
    Grade,
    create_finding_reference,
)
from fedanswer.common.protocol.requests import AnswerRecord
from fedanswer.member.answers.grade_columns import find_silos, select_items, unpack_column
from fedanswer.member.answers.late_findings import get_query_id

# Tables for `bytes.translate`, from a packed citation's flags to one of their values.
_KINDS = bytes(flags & KIND_MASK for flags in range(256))
_IS_PARTIAL = bytes(not flags & IS_MATCH_FLAG for flags in range(256))
_HAS_SUBJECT = bytes(bool(flags & HAS_SUBJECT_FLAG) for flags in range(256))
_RECORD_COUNTS = bytes(flags >> RECORD_COUNT_SHIFT for flags in range(256))
_SILO_BYTES, _, _MONTH_BYTES, _FLAG_BYTES, _EXCERPT_BYTES, _RECORD_FLAG_BYTES = map(
    struct.calcsize, CITATION_FIELD_FORMATS
)
_MATCH = Grade.MATCH.value
_IS_NO_MATCH = bytes(grade != _MATCH for grade in range(256))
_INTEGER_BYTES = 8  # Enough for a bitmap of a query's subjects or terms.


class CitationColumns(NamedTuple):
    """The fields of `CitationFinding`, best citation first. `omitted_count` more did not fit.

    `references` are hexadecimal. An entry of `excerpts` is NO_EXCERPT if it is not quoted.
    """

    silos: Sequence[int]
    references: Sequence[str]
    months: Sequence[int]
    kinds: bytes
    is_partial: bytes
    subjects: Sequence[int]
    record_counts: Sequence[int]
    missing_terms: Sequence[int]
    excerpts: bytes
    omitted_count: int
    record_flags: bytes | None = None  # From record format 6.
    derived_count: int = 0  # The last citations have only a finding reference.


def read_citations(findings: Findings, details: Details, format_version: int) -> CitationColumns:
    if findings.citations:
        return _unpack_rows(findings.citations, has_record_flags=format_version >= 6)
    rows = details.citations  # Format 2.
    return CitationColumns(
        [row.silo for row in rows],
        [row.reference.hex() for row in rows],
        [row.month for row in rows],
        bytes(row.kind for row in rows),
        bytes(row.grade != Grade.MATCH for row in rows),
        [row.subjects for row in rows],
        [row.record_count for row in rows],
        [row.missing_terms for row in rows],
        bytes(NO_EXCERPT if row.excerpt < 0 else row.excerpt for row in rows),
        details.omitted_citation_count,
    )


def add_derived_citations(columns: CitationColumns, record: AnswerRecord) -> CitationColumns:
    """Cite each listed silo that has no citation by a finding reference, full matches first."""
    grades, uncited = unpack_column(record, 0), unpack_column(record, 0)
    deque(map(uncited.__setitem__, columns.silos, repeat(0)), 0)
    silos = find_silos(uncited, _MATCH) + find_silos(uncited, Grade.POSSIBLE)
    indexes: list[int | None] = [None] * len(silos)
    if slots := record.findings.citations.first_slots if record.findings.citations else b"":
        indexes = [FIRST_SLOT_INDEX + (slots[silo // 2] >> silo % 2 * 4 & 15) for silo in silos]
    for index in reversed(range(len(record.query.subjects))):
        if (cells := unpack_column(record, 1 + index)) == grades:
            indexes = [index] * len(silos)
        elif cells:
            pairs = zip(silos, indexes, strict=True)
            indexes = [index if cells[silo] == grades[silo] else other for silo, other in pairs]
    known = [index for index in indexes if index is not None]
    if len(known) < len(silos):
        silos = [silo for silo, index in zip(silos, indexes, strict=True) if index is not None]
    references = {i: create_finding_reference(record.query_id, i).hex() for i in set(known)}
    derived = select_items(references, known)
    if record.late and record.late.query_id != record.query_id:
        query_ids = [get_query_id(record, silo) for silo in silos]
        derived = [each.hex() for each in map(create_finding_reference, query_ids, known)]
    bitmaps = {index: (index < FIRST_SLOT_INDEX) << index for index in references}
    zeros = bytes(len(silos))
    return CitationColumns(
        [*columns.silos, *silos],
        [*columns.references, *derived],
        [*columns.months, *zeros],
        columns.kinds + zeros,
        columns.is_partial + bytes(select_items(grades, silos)).translate(_IS_NO_MATCH),
        [*columns.subjects, *select_items(bitmaps, known)],
        [*columns.record_counts, *zeros],
        [*columns.missing_terms, *zeros],
        columns.excerpts + bytes([NO_EXCERPT]) * len(silos),
        max(columns.omitted_count - len(silos), 0),
        (columns.record_flags or b"") + zeros,
        len(silos),
    )


def _unpack_rows(packed: PackedCitations, has_record_flags: bool) -> CitationColumns:
    rows, row_size = packed.rows, CITATION_HEADER.size + packed.bitmap_size
    row_size -= 0 if has_record_flags else _RECORD_FLAG_BYTES
    row_count, remainder = divmod(len(rows), row_size)
    if remainder or packed.bitmap_size > _INTEGER_BYTES:
        raise ProtocolError("malformed_message", f"The citations cannot have {row_size=}")
    offsets = iter(range(row_size))

    def read_column(size: int, padded_size: int) -> bytes:
        """Return the next `size` bytes of every row, each followed by zeros up to `padded_size`."""
        if padded_size == 1:
            return rows[next(offsets) :: row_size]
        column = bytearray(padded_size * row_count)
        for index in range(size):
            column[index::padded_size] = rows[next(offsets) :: row_size]
        return bytes(column)

    def read_integers(size: int) -> Sequence[int]:
        if size == 1:
            return read_column(size, size)
        return struct.unpack(f"<{row_count}Q", read_column(size, _INTEGER_BYTES))

    silos, references = read_integers(_SILO_BYTES), read_column(REFERENCE_BYTES, REFERENCE_BYTES)
    months, flags = read_integers(_MONTH_BYTES), read_column(_FLAG_BYTES, _FLAG_BYTES)
    excerpts = read_column(_EXCERPT_BYTES, _EXCERPT_BYTES)
    record_flags = read_column(_RECORD_FLAG_BYTES, _RECORD_FLAG_BYTES) if has_record_flags else None
    missing_terms = bitmaps = read_integers(packed.bitmap_size)
    subjects: Sequence[int] = flags.translate(_HAS_SUBJECT)
    if 1 in subjects:
        subjects = list(map(int.__mul__, bitmaps, subjects))
        missing_terms = list(map(int.__sub__, bitmaps, subjects))
    return CitationColumns(
        silos,
        references.hex(" ", REFERENCE_BYTES).split(),
        months,
        flags.translate(_KINDS),
        flags.translate(_IS_PARTIAL),
        subjects,
        flags.translate(_RECORD_COUNTS),
        missing_terms,
        excerpts,
        packed.omitted_count,
        record_flags,
    )

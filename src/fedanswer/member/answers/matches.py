"""An answer's matches. What many members have in common is computed once."""

from collections.abc import Sequence
from functools import cache, partial
from typing import TypeVar

from msgspec import UNSET, UnsetType
from msgspec.structs import force_setattr

from fedanswer.common.protocol.answer import Match, SubjectMatch
from fedanswer.common.protocol.findings import SubjectFinding
from fedanswer.common.protocol.grades import Grade, Reason, create_finding_reference
from fedanswer.common.protocol.policy import Policy
from fedanswer.common.protocol.requests import AnswerRecord
from fedanswer.member.answers.citations import CitationColumns
from fedanswer.member.answers.grade_columns import find_silos, unpack_column
from fedanswer.member.answers.late_findings import get_query_id

T = TypeVar("T")

_POSSIBLE, _MATCH = Grade.POSSIBLE.value, Grade.MATCH.value  # An enum's lookup is slow in a loop.
_REASON_NAMES = [name.lower() for name in Reason.__members__]
_FORMAT_3_REASON_MASK = 2 * Reason.PARTIAL_IDENTIFIER.value - 1
_NO_FINDING = SubjectFinding(0, 0, 0, 0, 0, "")  # It did not fit, which leaves only the grade.


def _select_items(items: Sequence[T], bitmap: int) -> list[T]:
    return [item for index, item in enumerate(items) if bitmap >> index & 1]


_list_reasons = cache(partial(_select_items, _REASON_NAMES))


def list_matches(
    record: AnswerRecord,
    grades: bytearray,
    columns: CitationColumns,
    findings: list[SubjectFinding],
    policy: Policy,
) -> list[Match]:
    """Return full matches before possible ones, each in the order of their best citations."""
    names, contacts = policy.member_names, policy.member_contacts
    terms, bitmaps = sorted(record.query.pattern.split()), columns.missing_terms
    missing_terms = {bitmap: _select_items(terms, bitmap) for bitmap in set(bitmaps)}
    matches: dict[int, Match] = {}
    for row, silo in enumerate(columns.silos):
        if silo in matches:
            matches[silo].citations.append(row + 1)
        else:
            is_partial, missing = grades[silo] != _MATCH, missing_terms[bitmaps[row]].copy()
            matches[silo] = Match(
                names[silo], [row + 1], contacts[silo], [], is_partial, None, [], missing
            )
    if len(matches) + grades.count(0) < len(grades):
        for silo in find_silos(grades, Grade.NOT_SEARCHED, _POSSIBLE, _MATCH):
            if silo not in matches:
                is_partial = grades[silo] != _MATCH
                matches[silo] = Match(names[silo], [], contacts[silo], [], is_partial, None, [], [])
    by_subject: list[dict[int, SubjectFinding]] = [{} for _ in record.query.subjects]
    for finding in findings:
        by_subject[finding.subject][finding.silo] = finding
    for index, subject_findings in enumerate(by_subject):
        if subject_grades := unpack_column(record, 1 + index):
            _add_subject(record, columns, matches, index, subject_grades, subject_findings)
    full = [match for match in matches.values() if not match.is_partial]
    return full + [match for match in matches.values() if match.is_partial]


def _add_subject(
    record: AnswerRecord,
    columns: CitationColumns,
    matches: dict[int, Match],
    index: int,
    grades: bytearray,
    findings: dict[int, SubjectFinding],
) -> None:
    """Describe subject `index` in the match of each of its holders."""
    subject, bitmaps, references = (
        record.query.subjects[index],
        columns.subjects,
        columns.references,
    )
    label, values = subject.label, [part.label for part in subject.list_parts()]
    parts: dict[int, tuple[list[str], list[str]]] = {0: ([], [])}
    reason_mask = _FORMAT_3_REASON_MASK if record.format_version < 4 else 255
    has_one_bitmap = bitmaps.count(1 << index) == len(bitmaps)
    stored_count = len(bitmaps) - columns.derived_count
    for silo in find_silos(grades, _POSSIBLE, _MATCH):
        match, finding = matches[silo], findings.get(silo, _NO_FINDING)
        is_partial, numbers = grades[silo] != _MATCH, match.citations
        if is_partial == match.is_partial:
            match.identifiers.append(label)
        if numbers and numbers[0] <= stored_count:
            force_setattr(match, "record_count", columns.record_counts[numbers[0] - 1])
        if has_one_bitmap:
            numbers = numbers.copy()
        else:
            numbers = [number for number in numbers if bitmaps[number - 1] >> index & 1]
        if (bits := finding.parts) not in parts:
            parts[bits] = _select_items(values, bits), _select_items(values, ~bits)
        found, not_found = parts[bits]
        reference: str | UnsetType
        if record.format_version == 2:
            reference = UNSET
        elif numbers:
            reference = references[numbers[0] - 1]
        else:
            reference = create_finding_reference(get_query_id(record, silo), index).hex()
        held = SubjectMatch(
            index,
            label,
            is_partial,
            _list_reasons(finding.reasons & reason_mask).copy() if finding.reasons else [],
            found.copy(),
            not_found.copy(),
            finding.spelling or None,
            finding.record_count or None,
            numbers,
            reference,
        )
        match.subjects.append(held)  # type: ignore[union-attr]

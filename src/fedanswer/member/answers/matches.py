"""An answer's matches, built column by column (journal/lazy-answers.md).

Matches share their equal lists, since every list adds to the caller's garbage collections.
"""

from collections import deque
from collections.abc import Iterable, Sequence
from functools import cache, partial
from itertools import compress, repeat
from operator import and_, not_
from typing import TypeVar

from msgspec import UNSET, UnsetType

from fedanswer.common.protocol.answer import Match, SubjectMatch
from fedanswer.common.protocol.findings import SubjectFinding
from fedanswer.common.protocol.grades import Grade, Reason, create_finding_reference
from fedanswer.common.protocol.policy import Policy
from fedanswer.common.protocol.requests import AnswerRecord
from fedanswer.member.answers.citations import CitationColumns
from fedanswer.member.answers.grade_columns import find_silos, select_items, unpack_column
from fedanswer.member.answers.late_findings import get_query_id

T = TypeVar("T")
# A SubjectMatch's `reasons`, `found`, `not_found`, `spelling` and `record_count`.
_Description = tuple[list[str], list[str], list[str], str | None, int | None]

_POSSIBLE, _MATCH = Grade.POSSIBLE.value, Grade.MATCH.value  # An enum's lookup is slow in a loop.
_IS_PARTIAL = [grade != _MATCH for grade in range(len(Grade))]
_REASON_NAMES = [name.lower() for name in Reason.__members__]
_FORMAT_3_REASON_MASK = 2 * Reason.PARTIAL_IDENTIFIER.value - 1


def _select_bits(items: Sequence[T], bitmap: int) -> list[T]:
    return [item for index, item in enumerate(items) if bitmap >> index & 1]


def _expand_bitmaps(items: Sequence[T], bitmaps: Sequence[int]) -> Iterable[list[T]]:
    return map({each: _select_bits(items, each) for each in set(bitmaps)}.__getitem__, bitmaps)


def _group_citations(silos: Sequence[int]) -> dict[int, list[int]]:
    """Return each silo's citation numbers, in the order of its first."""
    numbers: dict[int, list[int]] = {silo: [] for silo in dict.fromkeys(silos)}
    deque(map(list.append, select_items(numbers, silos), range(1, len(silos) + 1)), 0)
    return numbers


def list_matches(
    record: AnswerRecord,
    grades: bytearray,
    columns: CitationColumns,
    findings: list[SubjectFinding],
    policy: Policy,
) -> list[Match]:
    """Return full matches before possible ones, each in the order of their best citations."""
    numbers = _group_citations(columns.silos)
    if len(numbers) + grades.count(0) < len(grades):
        for silo in find_silos(grades, Grade.NOT_SEARCHED, _POSSIBLE, _MATCH):
            numbers.setdefault(silo, [])
    silos, citations = list(numbers), list(numbers.values())
    is_partial = select_items(_IS_PARTIAL, select_items(grades, silos))
    first_numbers = [each[0] if each else 0 for each in citations]
    missing_terms: Iterable[list[str]] = repeat([])
    if any(columns.missing_terms):
        bitmaps = select_items([0, *columns.missing_terms], first_numbers)
        missing_terms = _expand_bitmaps(sorted(record.query.pattern.split()), bitmaps)
    identifiers: Iterable[list[str]] = repeat([])
    subjects: Iterable[list[SubjectMatch]] = repeat([])
    record_counts: Iterable[int | None] = repeat(None)
    if record.query.subjects:
        subjects, labels = _list_subjects(record, grades, columns, findings, numbers)
        identifiers = _expand_bitmaps([each.label for each in record.query.subjects], labels)
        stored_counts = columns.record_counts[: len(columns.silos) - columns.derived_count]
        counts = select_items(
            [None, *stored_counts, *[None] * columns.derived_count], first_numbers
        )
        record_counts = [n if held else None for n, held in zip(counts, subjects, strict=True)]
    names = select_items(policy.member_names, silos)
    contacts = select_items(policy.member_contacts, silos)
    fields = names, citations, contacts, identifiers, is_partial, record_counts, subjects
    matches = list(map(Match, *fields, missing_terms))
    return [*compress(matches, map(not_, is_partial)), *compress(matches, is_partial)]


def _list_subjects(
    record: AnswerRecord,
    member_grades: bytearray,
    columns: CitationColumns,
    findings: list[SubjectFinding],
    numbers: dict[int, list[int]],
) -> tuple[list[list[SubjectMatch]], list[int]]:
    """Return the subjects of each of `numbers`, and a bitmap of those that have its grade."""
    subjects: dict[int, list[SubjectMatch]] = {silo: [] for silo in numbers}
    labels, bitmaps = dict.fromkeys(numbers, 0), [0, *columns.subjects]
    descriptions = _describe_findings(record, findings)
    for index, subject in enumerate(record.query.subjects):
        grades, bit = unpack_column(record, 1 + index), 1 << index
        if not (silos := find_silos(grades, _POSSIBLE, _MATCH)):
            continue
        citations = select_items(numbers, silos)
        if bitmaps.count(bit) < len(columns.subjects):
            is_cited = list(map(and_, bitmaps, repeat(bit))).__getitem__
            citations = [list(filter(is_cited, each)) for each in citations]
        # A description that did not fit leaves only the grade.
        described = map(descriptions[index].get, silos, repeat(([], [], [], None, None)))
        fields = repeat(index), repeat(subject.label)
        is_partial = select_items(_IS_PARTIAL, select_items(grades, silos))
        references = _list_references(record, columns, index, silos, citations)
        held = map(
            SubjectMatch, *fields, is_partial, *zip(*described, strict=True), citations, references
        )
        deque(map(list.append, select_items(subjects, silos), held), 0)
        if grades != member_grades:
            silos = [silo for silo in silos if grades[silo] == member_grades[silo]]
        labels.update(zip(silos, map(bit.__or__, select_items(labels, silos)), strict=True))
    return list(subjects.values()), list(labels.values())


def _describe_findings(
    record: AnswerRecord, findings: list[SubjectFinding]
) -> list[dict[int, _Description]]:
    """Return the descriptions of each subject, by silo."""
    subjects, mask = (
        record.query.subjects,
        _FORMAT_3_REASON_MASK if record.format_version < 4 else -1,
    )
    descriptions: list[dict[int, _Description]] = [{} for _ in subjects]
    lists: dict[tuple[int, int, int], tuple[list[str], list[str], list[str]]] = {}
    for each in findings:
        if (key := (each.subject, each.reasons, each.parts)) not in lists:
            values = [part.label for part in subjects[each.subject].list_parts()]
            reasons = _list_reasons(each.reasons & mask).copy()
            not_found = _select_bits(values, ~each.parts) if each.parts else []
            lists[key] = reasons, _select_bits(values, each.parts), not_found
        description = *lists[key], each.spelling or None, each.record_count or None
        descriptions[each.subject][each.silo] = description
    return descriptions


_list_reasons = cache(partial(_select_bits, _REASON_NAMES))


def _list_references(
    record: AnswerRecord,
    columns: CitationColumns,
    index: int,
    silos: list[int],
    citations: Sequence[list[int]],
) -> Iterable[str | UnsetType]:
    """Return each holder's first citation of subject `index`, or else its finding reference."""
    if record.format_version == 2:
        return repeat(UNSET)
    references = columns.references
    return [
        references[numbers[0] - 1]
        if numbers
        else create_finding_reference(get_query_id(record, silo), index).hex()
        for silo, numbers in zip(silos, citations, strict=True)
    ]

"""Records of formats 2 and 3. A change to what they expand to needs a new format version (P2)."""

import re
from collections.abc import Sequence
from functools import cache
from typing import TypeVar

from msgspec import UNSET, UnsetType

from fedanswer.common.protocol.answer import Answer, Citation, Match, NoExcerptReason, SubjectMatch
from fedanswer.common.protocol.encoding import decode_message
from fedanswer.common.protocol.findings import Details, SubjectFinding, decompress_details
from fedanswer.common.protocol.grades import (
    Grade,
    Omission,
    PassageKind,
    Reason,
    create_finding_reference,
)
from fedanswer.common.protocol.policy import Policy, PolicyChain
from fedanswer.common.protocol.query import NotSearched
from fedanswer.common.protocol.requests import AnswerRecord, SavedAnswer
from fedanswer.member.answers.audit import create_answer
from fedanswer.member.answers.wording import write_text

T = TypeVar("T")
Grades = list[dict[int, int]]  # For each column of `Findings.grades`, the non-zero grades by silo.

_POSSIBLE, _MATCH = Grade.POSSIBLE.value, Grade.MATCH.value  # An enum's lookup is slow in a loop.
_NON_ZERO_BYTE = re.compile(b"[^\0]")
_NO_EXCERPT_REASONS: dict[int, NoExcerptReason] = {
    PassageKind.EXCERPT: "excerpt_limit",
    PassageKind.MATCH_ONLY: "match_only",
    PassageKind.COMMON_NAME: "common_name",
}
_REASON_NAMES = [name.lower() for name in Reason.__members__]
_FORMAT_2_OMISSION_TEXTS: dict[int, str] = {
    Grade.NOT_SEARCHED: "A member that releases no excerpts searches no phrase, prefix or range."
}
OUTDATED_RECORDS = "some older records"  # The text of an omission that concerns every subject.
_OUTDATED_REASON = "After an upgrade, their files must be imported again."
_OMISSION_TEXTS: dict[int, str] = {
    Omission.DISCLOSURE_MODE: "A member that releases no excerpts confirms no free text.",
    Omission.WORK_LIMIT: "Too many records resemble it. Add a birth date, an identifier or dates.",
    Omission.MASKED_VALUES: (
        "Numbers that are masked for their shape were not compared with it, because the query "
        "omits them or half of the daily lookups are used."
    ),
}


def expand_record(saved: SavedAnswer, chain: PolicyChain) -> Answer:
    record = decode_message(saved.record, AnswerRecord)
    query, policy = record.query, chain.get_policy(record.policy_version)
    details = decompress_details(record.findings)
    column_count = 2 + 2 * len(query.subjects)
    grades = _unpack_grades(record.findings.grades, column_count, len(policy.members))
    answer = create_answer(saved, record, chain, query.question, query.since, query.until)
    answer.citations = _list_citations(details, policy)
    answer.matches = _list_matches(record, grades, details, policy)
    answer.query = query
    answer.not_searched = _list_not_searched(record, grades, policy)
    answer.page = record.page
    answer.has_next_page = record.findings.has_next_page
    answer.previous_answer_id = record.previous_answer_id
    answer.text = write_text(answer, record, details.omitted_citation_count)
    return answer


def _unpack_grades(packed: bytes, column_count: int, silo_count: int) -> Grades:
    grades: Grades = [{} for _ in range(column_count)]
    for match in _NON_ZERO_BYTE.finditer(packed):
        byte = packed[index := match.start()]
        for offset in range(4):
            if grade := byte >> 2 * offset & 3:
                column, silo = divmod(4 * index + offset, silo_count)
                grades[column][silo] = grade
    return grades


def _select_items(items: Sequence[T], bitmap: int) -> list[T]:
    return [item for index, item in enumerate(items) if bitmap >> index & 1] if bitmap else []


@cache
def _format_month(month_count: int) -> str | None:
    year, month = divmod(month_count, 12)
    return f"{year:04}-{month + 1:02}" if month_count else None


def _list_citations(details: Details, policy: Policy) -> list[Citation]:
    citations, names = [], policy.member_names
    numbers_by_excerpt: dict[int, int] = {}
    for number, finding in enumerate(details.citations, 1):
        excerpt, reason, duplicate_of = None, None, None
        if finding.excerpt < 0:
            reason = _NO_EXCERPT_REASONS[finding.kind]
        elif numbers_by_excerpt.setdefault(finding.excerpt, number) == number:
            excerpt = details.excerpts[finding.excerpt]
        else:
            reason, duplicate_of = "duplicate", numbers_by_excerpt[finding.excerpt]
        subjects = finding.subjects
        citation = Citation(
            number=number,
            silo=names[finding.silo],
            reference=finding.reference.hex(),
            excerpt=excerpt,
            no_excerpt_reason=reason,
            duplicate_of=duplicate_of,
            month=_format_month(finding.month),
            is_partial=finding.grade != _MATCH,
            subjects=_select_items(range(subjects.bit_length()), subjects) if subjects else [],
        )
        citations.append(citation)
    return citations


def _list_matches(
    record: AnswerRecord, grades: Grades, details: Details, policy: Policy
) -> list[Match]:
    """Return full matches before possible ones, each in the order of their best citations."""
    numbers_by_silo: dict[int, list[int]] = {}
    for number, citation in enumerate(details.citations, 1):
        numbers_by_silo.setdefault(citation.silo, []).append(number)
    for silo in grades[0]:
        numbers_by_silo.setdefault(silo, [])
    subjects_by_silo = _list_subject_matches(record, grades, details, numbers_by_silo)
    terms = sorted(record.query.pattern.split())
    names, contacts, member_grades = policy.member_names, policy.member_contacts, grades[0]
    full: list[Match] = []
    possible: list[Match] = []
    for silo, numbers in numbers_by_silo.items():
        is_partial, subjects = member_grades[silo] != _MATCH, subjects_by_silo.get(silo, [])
        labels, record_count, missing = [], None, []
        if subjects:
            labels = [each.label for each in subjects if each.is_partial == is_partial]
        if numbers:
            best = details.citations[numbers[0] - 1]
            record_count = best.record_count if subjects else None
            missing = _select_items(terms, best.missing_terms)
        name, contact = names[silo], contacts[silo]
        match = Match(name, numbers, contact, labels, is_partial, record_count, subjects, missing)
        (possible if is_partial else full).append(match)
    return full + possible


def _list_subject_matches(
    record: AnswerRecord, grades: Grades, details: Details, numbers_by_silo: dict[int, list[int]]
) -> dict[int, list[SubjectMatch]]:
    findings = {(finding.silo, finding.subject): finding for finding in details.subjects}
    subjects_by_silo: dict[int, list[SubjectMatch]] = {}
    for index, subject in enumerate(record.query.subjects):
        label, values = subject.label, [part.label for part in subject.list_parts()]
        for silo, grade in grades[1 + index].items():
            if grade < _POSSIBLE:
                continue
            # A finding that did not fit in the record leaves only the grade.
            finding = findings.get((silo, index)) or SubjectFinding(silo, index, 0, 0, 0, "")
            numbers = [
                number
                for number in numbers_by_silo[silo]
                if details.citations[number - 1].subjects >> index & 1
            ]
            match = SubjectMatch(
                subject=index,
                label=label,
                is_partial=grade != _MATCH,
                reasons=_select_items(_REASON_NAMES, finding.reasons),
                found=_select_items(values, finding.parts),
                not_found=_select_items(values, ~finding.parts) if finding.parts else [],
                spelling=finding.spelling or None,
                record_count=finding.record_count or None,
                citations=numbers,
                reference=_get_reference(record, details, index, numbers),
            )
            subjects_by_silo.setdefault(silo, []).append(match)
    return subjects_by_silo


def _get_reference(
    record: AnswerRecord, details: Details, subject_index: int, citation_numbers: list[int]
) -> str | UnsetType:
    if record.format_version == 2:
        return UNSET
    if citation_numbers:
        return details.citations[citation_numbers[0] - 1].reference.hex()
    return create_finding_reference(record.query_id, subject_index).hex()


def _list_not_searched(record: AnswerRecord, grades: Grades, policy: Policy) -> list[NotSearched]:
    subjects, items = record.query.subjects, list(record.query.not_searched)
    columns, texts = grades[1 + len(subjects) : -1], _OMISSION_TEXTS
    if record.format_version == 2:
        columns, texts = grades[1 : 1 + len(subjects)], _FORMAT_2_OMISSION_TEXTS
    for subject, column in zip(subjects, columns, strict=True):
        for value in sorted(texts.keys() & column.values()):
            names = [policy.member_names[silo] for silo, cell in column.items() if cell == value]
            items.append(NotSearched(subject.label, texts[value], silos=names))
    if names := [policy.member_names[silo] for silo in grades[-1]]:
        items.append(NotSearched(OUTDATED_RECORDS, _OUTDATED_REASON, silos=names))
    return items

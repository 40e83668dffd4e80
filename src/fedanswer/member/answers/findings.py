"""Records of formats 2 to 6. A change to what they expand to needs a new format version (P2)."""

import re
from collections.abc import Sequence
from dataclasses import replace
from functools import cache, cached_property
from itertools import chain as chain_items
from itertools import count, repeat
from typing import Any, ClassVar, TypeVar

from msgspec import UNSET, UnsetType

from fedanswer.common.protocol.answer import Answer, Citation, Match, NoExcerptReason, SubjectMatch
from fedanswer.common.protocol.encoding import decode_message
from fedanswer.common.protocol.findings import NO_EXCERPT, SubjectFinding, decompress_details
from fedanswer.common.protocol.grades import (
    ATTRIBUTE_MASK,
    DISPOSITION_SHIFT,
    DISPOSITIONS,
    ROLE_SHIFT,
    ROLES,
    Grade,
    Omission,
    PageState,
    PassageKind,
    Reason,
    RecordFlag,
    SiloFlag,
    create_finding_reference,
)
from fedanswer.common.protocol.policy import Policy, PolicyChain
from fedanswer.common.protocol.query import MAX_PAGE, NotSearched
from fedanswer.common.protocol.requests import AnswerRecord, SavedAnswer
from fedanswer.member.answers.audit import create_answer
from fedanswer.member.answers.citations import (
    CitationColumns,
    add_derived_citations,
    read_citations,
)
from fedanswer.member.answers.disclosure_notices import (
    PASSWORD_REASON,
    SHORT_NUMBER_REASON,
    list_disclosure_notices,
)
from fedanswer.member.answers.wording import write_text

T = TypeVar("T")

_LAZY_FIELDS = ("citations", "matches", "text")
_POSSIBLE, _MATCH = Grade.POSSIBLE.value, Grade.MATCH.value  # An enum's lookup is slow in a loop.
# The values of `Citation.is_edited`, `role` and `disposition`, by `record_flags`.
_FLAG_VALUES = (
    [flags & RecordFlag.EDITED.value != 0 for flags in range(256)],
    [ROLES[flags >> ROLE_SHIFT & ATTRIBUTE_MASK] for flags in range(256)],
    [DISPOSITIONS[flags >> DISPOSITION_SHIFT & ATTRIBUTE_MASK] for flags in range(256)],
)
_NON_ZERO_BYTE = re.compile(b"[^\0]")
_EXCERPT_INDEX = re.compile(b"[^%c]" % NO_EXCERPT)
_NO_EXCERPT_REASONS: dict[int, NoExcerptReason] = {
    PassageKind.PADDING: "citation_limit",
    PassageKind.EXCERPT: "excerpt_limit",
    PassageKind.MATCH_ONLY: "match_only",
    PassageKind.COMMON_NAME: "common_name",
}
_REASON_NAMES = [name.lower() for name in Reason.__members__]
_FORMAT_3_REASON_COUNT = Reason.PARTIAL_IDENTIFIER.bit_length()
_UNPAGED_RECORDS = NotSearched(
    f"records after page {MAX_PAGE}",
    "More may match. Narrow the dates or the question to see them.",
)
_FORMAT_2_OMISSION_TEXTS: dict[int, str] = {
    Grade.NOT_SEARCHED: "A member that releases no excerpts searches no phrase, prefix or range."
}
OUTDATED_RECORDS = "some older records"  # The text of an omission that concerns every subject.
_OUTDATED_REASON = "After an upgrade, their files must be imported again."
RECENT_RECORDS = "the most recent records"
_STALE_REASON = "An import of recent records is overdue."
SHIFTED_RECORDS = "records that moved between pages"
PARTIAL_PATTERN_RECORDS = "records with a part of the pattern"  # It concerns no subject.
PATTERN_WORK_LIMIT_REASON = "Too many records have its words. Use fewer words, or add dates."
_PAGE_GAPS = {
    PageState.SHIFTED: (
        SHIFTED_RECORDS,
        "Records changed after the previous page, so one may be skipped or repeated. "
        "Start again at page 1. If that recurs, name the previous page's answer ID.",
    ),
    PageState.UNCHECKED: (
        SHIFTED_RECORDS,
        "The previous page was not asked recently, so a record may be skipped or repeated. "
        "Start again at page 1.",
    ),
    PageState.WORK_LIMIT: (PARTIAL_PATTERN_RECORDS, PATTERN_WORK_LIMIT_REASON),
}
# A PIN's shape, as of format 3. It must not follow later changes of the scanner.
_SECRET_SHAPE = re.compile(r"0*(?:\d[ -]?){3,8}")
# From format 4, a number of a PIN's usual length has its notice even if another member holds it.
_USUAL_SECRET_SHAPE = re.compile(r"(?:\d[ -]?){3,6}")
_SECRET_REASON = "Where a record may give that number as a PIN or one-time code, it is never found."
# From format 5: a user name has a password's shape, or the question says that it is one.
_USER_NAME_SHAPE = re.compile(
    r"(?:[a-z][a-z._]{2}|[A-Za-z]{4})[A-Za-z._]{0,24}\d{1,6}[A-Za-z]{0,2}|[a-z]+(?:_[a-z]+)+"
)
_LABELLED_USER_NAME = re.compile(
    r"(?i)\b(?:user(?:[ _]?(?:name|id))?|log[io]n(?: id)?)\W{1,3}(\w*[a-z](?:[\w.-]*\w)?)"
    r"(?![\w.-]*@)"
)
OMISSION_TEXTS: dict[int, str] = {
    Omission.DISCLOSURE_MODE: "A member that releases no excerpts confirms no free text.",
    Omission.WORK_LIMIT: "Too many records resemble it. Add a birth date, an identifier or dates.",
    Omission.MASKED_VALUES: (
        "Numbers that are masked for their shape were not compared with it, because the query "
        "omits them or half of the daily lookups are used."
    ),
}


class _Expansion:
    """A decoded record. `header` is its answer without the fields that are built on first use."""

    def __init__(self, saved: SavedAnswer, chain: PolicyChain) -> None:
        self._record = record = decode_message(saved.record, AnswerRecord)
        self._policy = policy = chain.get_policy(record.policy_version)
        self._details = decompress_details(record.findings)
        self._stored_columns = read_citations(record.findings, self._details, record.format_version)
        query = record.query
        self.header = header = create_answer(
            saved, record, chain, query.question, query.since, query.until
        )
        header.query = query
        header.not_searched = _list_not_searched(record, policy)
        header.not_searched += (gaps := _list_member_gaps(record, policy))
        if record.format_version >= 6:
            stale_gaps = (gap for gap in gaps if gap.text == RECENT_RECORDS)
            header.stale_silos = [silo for gap in stale_gaps for silo in gap.silos or ()]
            header.searched_document_share = _compute_searched_share(header, policy)
        header.not_searched += _list_possible_secrets(record, policy, header.audit.member)
        header.not_searched += _list_possible_passwords(record)
        if record.format_version >= 6 and record.page == 1:
            header.not_searched += list_disclosure_notices(query)
        header.page = record.page
        header.has_next_page = record.findings.has_next_page and record.page < MAX_PAGE
        if record.findings.has_next_page and record.page == MAX_PAGE:
            header.not_searched.append(_UNPAGED_RECORDS)
        header.previous_answer_id = record.previous_answer_id

    @cached_property
    def _grades(self) -> list[dict[int, int]]:
        return _unpack_grades(self._record, 0, 1 + len(self._record.query.subjects))

    @cached_property
    def _columns(self) -> CitationColumns:
        if self._record.format_version >= 6 and self._stored_columns.omitted_count:
            return add_derived_citations(self._stored_columns, self._record, self._grades)
        return self._stored_columns

    @cached_property
    def citations(self) -> list[Citation]:
        return _list_citations(self._columns, self._details.excerpts, self._policy)

    @cached_property
    def matches(self) -> list[Match]:
        return _list_matches(
            self._record, self._grades, self._columns, self._details.subjects, self._policy
        )

    @cached_property
    def text(self) -> str:
        answer = replace(self.header, matches=self.matches, citations=self.citations)
        return write_text(answer, self._record, self._columns.omitted_count)


class _ExpandingFields:
    """Builds an answer's lazy fields when an encoder lists them.

    msgspec omits a field that it cannot read, but raises TypeError if it cannot list the fields.
    """

    def __get__(self, answer: Answer | None, owner: type) -> Any:
        for name in _LAZY_FIELDS if answer else ():
            getattr(answer, name)
        return Answer.__dataclass_fields__


class _LazyAnswer(Answer):
    """Takes _LAZY_FIELDS from `_expansion` on first use.

    It copies lists, so that a caller who sorts or filters one does not change a later `text`.
    """

    __dataclass_fields__: ClassVar[Any] = _ExpandingFields()
    _expansion: _Expansion

    def __getattr__(self, name: str) -> Any:
        if name not in _LAZY_FIELDS:
            raise AttributeError(f"'Answer' object has no attribute {name!r}")
        return vars(self).setdefault(name, getattr(self._expansion, name)[:])


def expand_record(saved: SavedAnswer, chain: PolicyChain) -> Answer:
    answer = _LazyAnswer.__new__(_LazyAnswer)
    answer._expansion = _Expansion(saved, chain)
    for name, value in vars(answer._expansion.header).items():
        if name not in _LAZY_FIELDS:
            setattr(answer, name, value[:] if isinstance(value, list) else value)
    return answer


def _compute_searched_share(answer: Answer, policy: Policy) -> float:
    sizes, indexes, total = policy.member_sizes, policy.member_indexes, policy.total_member_size
    absent_size = sum(sizes[indexes[name]] for name in answer.missed_deadline + answer.excluded)
    return (total - absent_size) / total


def _unpack_grades(record: AnswerRecord, start: int, stop: int) -> list[dict[int, int]]:
    """Return the non-zero cells by silo, for columns `start` to `stop` of `Findings.grades`."""
    packed, silo_count = record.findings.grades, len(record.outcomes)
    columns: list[dict[int, int]] = [{} for _ in range(start, stop)]
    bounds = start * silo_count // 4, -(-stop * silo_count // 4)
    for match in _NON_ZERO_BYTE.finditer(packed, *bounds):
        byte = packed[index := match.start()]
        for offset in range(4):
            if grade := byte >> 2 * offset & 3:
                column, silo = divmod(4 * index + offset, silo_count)
                if start <= column < stop:
                    columns[column - start][silo] = grade
    return columns


def _select_items(items: Sequence[T], bitmap: int) -> list[T]:
    return [item for index, item in enumerate(items) if bitmap >> index & 1] if bitmap else []


@cache
def _format_month(month_count: int) -> str | None:
    year, month = divmod(month_count, 12)
    return f"{year:04}-{month + 1:02}" if month_count else None


def _list_citations(columns: CitationColumns, texts: list[str], policy: Policy) -> list[Citation]:
    excerpts: list[str | None] = [None] * len(columns.silos)
    originals: list[int | None] = [None] * len(columns.silos)
    reasons = list(map(_NO_EXCERPT_REASONS.get, columns.kinds))
    for match in _EXCERPT_INDEX.finditer(columns.excerpts):
        if (excerpt := columns.excerpts[row := match.start()]) >= len(texts):
            continue  # It did not fit in the record.
        if (first_row := columns.excerpts.index(excerpt)) == row:
            excerpts[row], reasons[row] = texts[excerpt], None
        else:
            originals[row], reasons[row] = first_row + 1, "duplicate"
    names, flags = policy.member_names, columns.record_flags
    months = {month: _format_month(month) for month in set(columns.months)}
    stored_count = len(columns.silos) - columns.derived_count
    fields = (
        count(1),
        [names[silo] for silo in columns.silos],
        columns.references,
        excerpts,
        reasons,
        originals,
        chain_items(map(months.get, columns.months[:stored_count]), repeat(UNSET)),
        map(bool, columns.is_partial),
        [
            _select_items(range(each.bit_length()), each) if each else []
            for each in columns.subjects
        ],
        *(
            repeat(UNSET) if flags is None else map(each.__getitem__, flags)
            for each in _FLAG_VALUES
        ),
    )
    return list(map(Citation, *fields))


def _list_matches(
    record: AnswerRecord,
    grades: list[dict[int, int]],
    columns: CitationColumns,
    findings: list[SubjectFinding],
    policy: Policy,
) -> list[Match]:
    """Return full matches before possible ones, each in the order of their best citations."""
    numbers_by_silo: dict[int, list[int]] = {}
    member_grades, *subject_grades = grades
    for number, silo in enumerate(columns.silos, 1):
        numbers_by_silo.setdefault(silo, []).append(number)
    for silo in member_grades:
        numbers_by_silo.setdefault(silo, [])
    subjects_by_silo = _list_subject_matches(
        record, subject_grades, columns, findings, numbers_by_silo
    )
    terms = sorted(record.query.pattern.split())
    names, contacts = policy.member_names, policy.member_contacts
    full: list[Match] = []
    possible: list[Match] = []
    for silo, numbers in numbers_by_silo.items():
        is_partial, subjects = member_grades[silo] != _MATCH, subjects_by_silo.get(silo, [])
        labels, record_count, missing = [], None, []
        if subjects:
            labels = [each.label for each in subjects if each.is_partial == is_partial]
        if numbers:
            best_row = numbers[0] - 1
            record_count = columns.record_counts[best_row] if subjects else None
            if best_row >= len(columns.silos) - columns.derived_count:
                record_count = None
            missing = _select_items(terms, columns.missing_terms[best_row])
        name, contact = names[silo], contacts[silo]
        match = Match(name, numbers, contact, labels, is_partial, record_count, subjects, missing)
        (possible if is_partial else full).append(match)
    return full + possible


def _list_subject_matches(
    record: AnswerRecord,
    grades: list[dict[int, int]],
    columns: CitationColumns,
    subject_findings: list[SubjectFinding],
    numbers_by_silo: dict[int, list[int]],
) -> dict[int, list[SubjectMatch]]:
    findings = {(finding.silo, finding.subject): finding for finding in subject_findings}
    subjects_by_silo: dict[int, list[SubjectMatch]] = {}
    reason_names = _REASON_NAMES[: _FORMAT_3_REASON_COUNT if record.format_version < 4 else None]
    for index, subject in enumerate(record.query.subjects):
        label, values = subject.label, [part.label for part in subject.list_parts()]
        for silo, grade in grades[index].items():
            if grade < _POSSIBLE:
                continue
            # A finding that did not fit in the record leaves only the grade.
            finding = findings.get((silo, index)) or SubjectFinding(silo, index, 0, 0, 0, "")
            numbers = [
                number
                for number in numbers_by_silo[silo]
                if columns.subjects[number - 1] >> index & 1
            ]
            match = SubjectMatch(
                subject=index,
                label=label,
                is_partial=grade != _MATCH,
                reasons=_select_items(reason_names, finding.reasons),
                found=_select_items(values, finding.parts),
                not_found=_select_items(values, ~finding.parts) if finding.parts else [],
                spelling=finding.spelling or None,
                record_count=finding.record_count or None,
                citations=numbers,
                reference=_get_reference(record, columns, index, numbers),
            )
            subjects_by_silo.setdefault(silo, []).append(match)
    return subjects_by_silo


def _get_reference(
    record: AnswerRecord, columns: CitationColumns, subject_index: int, citation_numbers: list[int]
) -> str | UnsetType:
    if record.format_version == 2:
        return UNSET
    if citation_numbers:
        return columns.references[citation_numbers[0] - 1]
    return create_finding_reference(record.query_id, subject_index).hex()


def _list_not_searched(record: AnswerRecord, policy: Policy) -> list[NotSearched]:
    subjects, items = record.query.subjects, list(record.query.not_searched)
    columns = _unpack_grades(record, 1 + len(subjects), 1 + 2 * len(subjects))
    texts = OMISSION_TEXTS
    if record.format_version == 2:
        columns, texts = _unpack_grades(record, 1, 1 + len(subjects)), _FORMAT_2_OMISSION_TEXTS
    for subject, column in zip(subjects, columns, strict=True):
        for value in sorted(texts.keys() & column.values()):
            names = [policy.member_names[silo] for silo, cell in column.items() if cell == value]
            items.append(NotSearched(subject.label, texts[value], silos=names))
    return items


def _list_member_gaps(record: AnswerRecord, policy: Policy) -> list[NotSearched]:
    """Return the omissions that concern the whole query. Earlier formats lack the last columns."""
    start = 1 + 2 * len(record.query.subjects)
    flags, page_states = _unpack_grades(record, start, start + 2)
    gaps = [
        (OUTDATED_RECORDS, _OUTDATED_REASON, [s for s in flags if flags[s] & SiloFlag.OUTDATED]),
        (RECENT_RECORDS, _STALE_REASON, [s for s in flags if flags[s] & SiloFlag.STALE]),
        *(
            (text, reason, [s for s in page_states if page_states[s] == state])
            for state, (text, reason) in _PAGE_GAPS.items()
        ),
    ]
    return [
        NotSearched(text, reason, silos=[policy.member_names[silo] for silo in silos])
        for text, reason, silos in gaps
        if silos
    ]


def _list_possible_secrets(record: AnswerRecord, policy: Policy, member: str) -> list[NotSearched]:
    """Return a notice for each number of a PIN's shape, unless it is long and held elsewhere.

    No silo can say whether it masks the number, since that would confirm a guessed secret.
    """
    if record.format_version == 2 or record.page > 1:
        return []
    return [
        NotSearched(subject.label, _get_secret_reason(record, subject.label))
        for index, subject in enumerate(record.query.subjects, 1)
        if any(
            part.kind in ("account", "identifier", "phone") and _SECRET_SHAPE.fullmatch(part.value)
            for part in subject.list_parts()
        )
        if (record.format_version >= 4 and _USUAL_SECRET_SHAPE.fullmatch(subject.label))
        or all(
            grade < _POSSIBLE or policy.member_names[silo] == member
            for silo, grade in _unpack_grades(record, index, index + 1)[0].items()
        )
    ]


def _get_secret_reason(record: AnswerRecord, label: str) -> str:
    is_short = record.format_version >= 6 and _USUAL_SECRET_SHAPE.fullmatch(label)
    return SHORT_NUMBER_REASON if is_short else _SECRET_REASON


def _list_possible_passwords(record: AnswerRecord) -> list[NotSearched]:
    """Return a notice for each user name, which a silo cannot tell from a password beside it."""
    if record.format_version < 5 or record.page > 1:
        return []
    query = record.query
    labelled = _LABELLED_USER_NAME.findall(query.question) if query.subjects else []
    return [
        NotSearched(subject.label, PASSWORD_REASON)
        for subject in query.subjects
        if any(
            part.kind == "identifier"
            and (part.value in labelled or _USER_NAME_SHAPE.fullmatch(part.value))
            for part in subject.list_parts()
        )
    ]

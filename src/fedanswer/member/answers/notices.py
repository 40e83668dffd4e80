"""What an answer of formats 2 to 7 says was not searched."""

import re

from fedanswer.common.protocol.grades import (
    FirstPageState,
    Grade,
    Omission,
    PageState,
    SiloFlag,
)
from fedanswer.common.protocol.policy import Policy
from fedanswer.common.protocol.query import MAX_PAGE, NotSearched
from fedanswer.common.protocol.requests import AnswerRecord
from fedanswer.member.answers.disclosure_notices import (
    PASSWORD_REASON,
    SHORT_NUMBER_REASON,
    list_disclosure_notices,
)
from fedanswer.member.answers.grade_columns import find_silos, select_bits, unpack_column

_PageGaps = dict[tuple[int, ...], tuple[str, str]]  # A text and a reason, by their page states.

_ALL_SILO_FLAGS = SiloFlag.OUTDATED | SiloFlag.STALE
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
TRUNCATED_RECORDS = "records that did not fit in this answer"  # Their members are fully listed.
_TRUNCATED_REASON = (
    "No other page has them. Ask for this page again with excerpts from a few of these members "
    "(excerpt_silos)."
)
UNDATED_RECORDS = "records without a date"  # A date filter omits them by definition.
_UNDATED_REASON = "No date filter matches them. Ask again without dates to search them."
_WORK_LIMIT_GAP = PARTIAL_PATTERN_RECORDS, PATTERN_WORK_LIMIT_REASON
_FORMAT_6_PAGE_GAPS: _PageGaps = {
    (PageState.SHIFTED,): (
        SHIFTED_RECORDS,
        "Records changed after the previous page, so one may be skipped or repeated. "
        "Start again at page 1. If that recurs, name the previous page's answer ID.",
    ),
    (PageState.UNCHECKED,): (
        SHIFTED_RECORDS,
        "The previous page was not asked recently, so a record may be skipped or repeated. "
        "Start again at page 1.",
    ),
    (PageState.WORK_LIMIT,): _WORK_LIMIT_GAP,
}
_PAGE_GAPS = _FORMAT_6_PAGE_GAPS | {
    (PageState.UNCHECKED,): (
        SHIFTED_RECORDS,
        "The member may have forgotten the previous page, so a record may be skipped or repeated. "
        "Start again at page 1, and name each previous page's answer ID.",
    )
}
_DATED_FIRST_PAGE_GAPS: _PageGaps = {
    tuple(FirstPageState): (UNDATED_RECORDS, _UNDATED_REASON),
    (PageState.WORK_LIMIT, FirstPageState.UNDATED_AND_WORK_LIMIT): _WORK_LIMIT_GAP,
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


def list_notices(record: AnswerRecord, policy: Policy) -> list[NotSearched]:
    """Return `Answer.not_searched`."""
    notices = _list_not_searched(record, policy) + _list_member_gaps(record, policy)
    notices += _list_possible_secrets(record, policy) + _list_possible_passwords(record)
    if record.format_version >= 6 and record.page == 1:
        notices += list_disclosure_notices(record.query, record.format_version)
    if record.findings.has_next_page and record.page == MAX_PAGE:
        notices.append(_UNPAGED_RECORDS)
    return notices


def list_flagged_silos(record: AnswerRecord, policy: Policy, flag: SiloFlag) -> list[str]:
    flags = unpack_column(record, 1 + 2 * len(record.query.subjects))
    return [policy.member_names[silo] for silo in find_silos(flags, flag, _ALL_SILO_FLAGS)]


def _list_not_searched(record: AnswerRecord, policy: Policy) -> list[NotSearched]:
    subjects, items = record.query.subjects, list(record.query.not_searched)
    start, texts = 1 + len(subjects), OMISSION_TEXTS
    if record.format_version == 2:
        start, texts = 1, _FORMAT_2_OMISSION_TEXTS
    for column, subject in enumerate(subjects, start):
        cells = unpack_column(record, column)
        for value, text in texts.items():
            if names := [policy.member_names[silo] for silo in find_silos(cells, value)]:
                items.append(NotSearched(subject.label, text, silos=names))
    return items


def _list_member_gaps(record: AnswerRecord, policy: Policy) -> list[NotSearched]:
    """Return the omissions that concern the whole query."""
    gaps = [
        (OUTDATED_RECORDS, _OUTDATED_REASON, list_flagged_silos(record, policy, SiloFlag.OUTDATED)),
        (RECENT_RECORDS, _STALE_REASON, list_flagged_silos(record, policy, SiloFlag.STALE)),
    ]
    if states := unpack_column(record, 2 + 2 * len(record.query.subjects)):
        for values, (text, reason) in _get_page_gaps(record).items():
            silos = [policy.member_names[silo] for silo in find_silos(states, *values)]
            gaps.append((text, reason, silos))
    if (packed := record.findings.citations) and packed.truncated_silos:
        bitmap = int.from_bytes(packed.truncated_silos, "little")
        silos = select_bits(policy.member_names, bitmap)
        gaps.append((TRUNCATED_RECORDS, _TRUNCATED_REASON, silos))
    return [NotSearched(text, reason, silos=silos) for text, reason, silos in gaps if silos]


def _get_page_gaps(record: AnswerRecord) -> _PageGaps:
    if record.format_version < 7:
        return _FORMAT_6_PAGE_GAPS
    is_dated = record.query.since or record.query.until
    return _DATED_FIRST_PAGE_GAPS if is_dated and record.page == 1 else _PAGE_GAPS


def _list_possible_secrets(record: AnswerRecord, policy: Policy) -> list[NotSearched]:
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
            policy.member_names[silo] == record.member
            for silo in find_silos(unpack_column(record, index), Grade.POSSIBLE, Grade.MATCH)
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

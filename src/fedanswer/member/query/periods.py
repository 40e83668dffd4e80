"""Decides which proposed periods bound the requested records, and combines them.

A filter removes holders, so a period is one only if its whole phrase is understood and it modifies
the request. Every other date is listed as not searched.
"""

import re
from datetime import date
from itertools import takewhile

from fedanswer.member.query.exclusions import find_excluding_token
from fedanswer.member.query.spans import Confidence, Reason, Span
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.query.vocabulary import WEEKDAYS, WORDS
from fedanswer.member.text.lexicon import parse_words

# Beside a period, these change its range in a way that the grammar has not read.
_OPERATORS = parse_words(
    """back outside beyond besides circa ca approx approximately roughly about pre post prior
    effective commencing starting beginning ending following preceding predating earlier later
    onward onwards forward until till ago or and to through thru than not no early mid late"""
)
_OBJECTS = parse_words("you this these those it him her them any anyone anything all only just")
# These open a clause that describes a party or an event.
_CLAUSE_WORDS = parse_words("i we us he she they who whom whose which that where when because")
_TASK_WORDS = parse_words("can could would will please pls plz need needs needed asap")
_IMPERATIVES = parse_words("check search run screen look find pull verify")
_DEADLINE = re.compile(
    rf"(?i)(?:(?:before|until|till|for) )?(?:today|this (?:week|month)|{'|'.join(WEEKDAYS)})"
)
_YEAR = re.compile(r"\d{4}")
_SEPARATOR = re.compile(r"(?i)[.?;\n]|\b(?:or|and)\b")


def resolve_periods(
    question: Question, dates: list[Span], spans: list[Span]
) -> tuple[date | None, date | None]:
    """Return the bounds of the `dates` that filter, and give notice of the others."""
    subjects = [s for s in spans if s.confidence >= Confidence.LIKELY and s.kind != "amount"]
    reasons = {span: _find_reason(question, span, dates, subjects) for span in dates}
    periods = [span for span in dates if not reasons[span]]
    since, until = _combine_periods(question, periods)
    if not (since or until):
        reasons |= dict.fromkeys(periods, Reason.DISJOINT_DATES)
    elif _is_partial(question, periods, dates, subjects):
        reasons, since, until = reasons | dict.fromkeys(periods, Reason.PARTIAL_DATE), None, None
    for span, reason in reasons.items():
        question.consume_range(span.start, span.end)
        if reason and not span.tokens[0].is_restricted:
            question.add_notice(span.start, span.end, reason)
    return since, until


def _find_reason(
    question: Question, span: Span, dates: list[Span], subjects: list[Span]
) -> Reason | None:
    if not span.bounds or _is_event(question, span, dates, subjects):
        return Reason.EVENT_DATE
    if span.tokens[0].is_consumed or find_excluding_token(span):
        return Reason.DISJOINT_DATES
    return None if _is_delimited(question, span, dates, subjects) else Reason.UNREAD_DATE


def _is_covered(token: Token, spans: list[Span]) -> bool:
    return any(span.start < token.end and token.start < span.end for span in spans)


def _is_event(question: Question, span: Span, dates: list[Span], subjects: list[Span]) -> bool:
    """Return whether `span` dates something that the question describes, or is a deadline."""
    sentence, first = question.get_sentence(span.tokens[0]), span.tokens[0]
    is_imperative = sentence[0].key in _IMPERATIVES and subjects
    is_task = is_imperative or any(token.key in _TASK_WORDS for token in span.before + span.after)
    is_state = first.key == "today" and span.list_keys_before(2) == ["file", "on"]
    if (is_task or is_state) and _DEADLINE.fullmatch(span.value):
        return True
    before = list(takewhile(lambda token: not _is_covered(token, subjects), span.before))
    follows_subject = len(before) < len(span.before)
    before = [token for token in before if not _is_covered(token, dates)]
    if not before or (span.has_operator and first.gap.strip() in (",", "-", "(")):
        return False
    if any(t.key in _CLAUSE_WORDS and (follows_subject or t.index > 1) for t in before):
        return True
    has_content = any(token.word.is_content for token in before)
    is_participle = before[0].word.is_verb and before[0].key.endswith("ed")
    if follows_subject and before[-1].gap.strip(" ."):  # "Ann Lee, a customer of ours since 2019"
        is_apposition = before[-1].key in ("a", "an", "our", "the", "seen", "last", "first")
        return has_content or is_apposition or any(token.key.endswith("ed") for token in before)
    if subjects and is_participle and before[0].word.is_content:
        return True
    if follows_subject and _is_attribute(before[0]):
        return True
    is_remark = subjects and subjects[0].end < sentence[0].start and not first.is_request
    return has_content and bool(is_remark or (follows_subject and not span.has_operator))


def _is_attribute(token: Token) -> bool:
    """Return whether a period after `token` completes it: "valid until 2024".

    After a noun for records or events, such as "wires", it bounds the request.
    """
    is_noun = token.key.endswith("s") and not token.key.endswith("ss")
    is_noun |= not token.tags.isdisjoint(("record", "offense", "scheme", "banking", "request"))
    return not is_noun and (token.word.is_content or token.key in ("good", "business"))


def _is_delimited(question: Question, span: Span, dates: list[Span], subjects: list[Span]) -> bool:
    """Return whether no word beside `span` can belong to its phrase, or be modified by it."""
    others, first = [*dates, *subjects], span.tokens[0]
    if not WORDS["negating"].isdisjoint(span.list_keys_before(2)):  # "not just in 2025"
        return False
    for token in span.before[:1] if first.gap in (" ", "-") else ():
        is_link = token.key in ("and", "or", "but") and _is_covered(span.before[:2][-1], dates)
        is_bare = not span.has_operator and first.key not in WORDS["preposition"]
        is_open = token.word.word_class == "grammar" and token.key not in _OBJECTS
        is_unread = token.word.is_content and not token.word.may_be_name and bool(subjects)
        is_open |= token.key in _OPERATORS or (is_bare and is_unread)
        if is_open and not (is_link or _is_covered(token, others)):
            return False
    if question.text.startswith(("'", "+", "-"), span.end) or span.tokens[-1].end > span.end:
        return False
    after = span.after
    if not after:
        return True
    if following_date := next((each for each in dates if _is_covered(after[0], [each])), None):
        # In "March, April or June 2025", the first month has the year of the last.
        return bool(_YEAR.search(span.value) or not _YEAR.search(following_date.value))
    if after[0].key in ("and", "or", "but"):
        following = next((token for token in after[1:] if token.word.word_class != "request"), None)
        return following is None or _is_covered(following, others)
    if after[0].key in _OPERATORS - {"to", "about"} or after[0].key in ("before", "after"):
        return False
    if after[0].key == "to":  # "wires last month to Ann Lee"
        return any(_is_covered(token, subjects) for token in after[1:3])
    return span.has_operator or after[0].gap != " " or not after[0].word.is_content


def _is_partial(
    question: Question, periods: list[Span], dates: list[Span], subjects: list[Span]
) -> bool:
    """Return whether an alternative to the `periods`, or to their subject, has no bounds."""
    for period in periods:
        for other in (span for span in dates if span not in periods):
            gap = question.text[min(period.end, other.end) : max(period.start, other.start)]
            if re.fullmatch(r"(?i),? (?:or|and)(?: \w+){0,2} |, ", gap) and (
                other.bounds or gap != ", "
            ):
                return True
    last = periods[-1]
    later = next((span for span in subjects if span.start >= last.end), None)
    is_between = later is not None and subjects[0].end <= last.start
    return bool(later and is_between and _SEPARATOR.search(question.text, last.end, later.start))


def _combine_periods(question: Question, periods: list[Span]) -> tuple[date | None, date | None]:
    """Return the range between a first and a last day, or else one that covers all `periods`."""
    starts, ends = ([s.bounds[i] for s in periods if s.bounds[i]] for i in range(2))
    since, until = min(filter(None, starts), default=None), max(filter(None, ends), default=None)
    if len(periods) == 2 and since and until and len(starts) == len(ends) == 1:
        gap = question.get_tokens(periods[0].end, periods[1].start)
        is_range = since <= until and all(token.key in ("and", "but") for token in gap)
        return (since, until) if is_range else (None, None)
    return since if len(starts) == len(periods) else None, until if len(ends) == len(
        periods
    ) else None

"""Proposes birth dates, periods that bound the records' dates, and the dates of events."""

from __future__ import annotations

import re
from collections.abc import Iterator
from datetime import date, timedelta
from functools import cache
from typing import TYPE_CHECKING

from dateutil.relativedelta import relativedelta

from fedanswer.common.errors import RefusalError
from fedanswer.member.query.spans import Span
from fedanswer.member.query.tokens import Question
from fedanswer.member.query.vocabulary import WEEKDAYS, WORDS
from fedanswer.member.text.dates import DATE_PATTERN, parse_date
from fedanswer.member.text.lexicon import MONTHS, parse_words
from fedanswer.member.text.words import join_alternatives

if TYPE_CHECKING:
    from fedanswer.member.text.values import Value

_ORDINALS = ("first", "second", "third", "fourth")
_NUMERALS = "one two three four five six seven eight nine ten eleven twelve"
_COUNTS = {word: count for count, word in enumerate(_NUMERALS.split(), 1)}
_COUNTS |= {"a": 1, "eighteen": 18, "thirty": 30, "sixty": 60, "ninety": 90}
_UNITS = {
    "h": relativedelta(hours=1),
    "d": relativedelta(days=1),
    "w": relativedelta(weeks=1),
    "m": relativedelta(months=1),
    "q": relativedelta(months=3),
    "y": relativedelta(years=1),
}
_UNIT_WORDS = parse_words(
    "hours hrs day days week weeks wks month months mo mos quarter quarters year years yr yrs"
)
_SEASONS = parse_words("spring summer fall autumn winter christmas thanksgiving easter holidays")

_MONTH, _UNIT = rf"{join_alternatives(MONTHS)}\b", rf"{join_alternatives(_UNIT_WORDS)}\b"
_YEAR, _DAY = r"(?:19|20)\d\d", r"\d\d?(?:st|nd|rd|th)?\b"
_COUNT = rf"(?:\d{{1,3}}|{'|'.join(_COUNTS)})"
_PERIOD = rf"""(?:{DATE_PATTERN}
    | (?:(?:early|mid|late|last|this|the\ (?:start|beginning|end)\ of)[ -])?
      (?: (?:{_DAY}\ (?:of\ )?{_MONTH}|{_MONTH}(?:\.?\ {_DAY})?|q[1-4]|h[12]
           |the\ (?:{"|".join(_ORDINALS)})\ (?:quarter|half))
          (?:\.?,?[ -](?:of\ )?(?:{_YEAR}|'\d\d|(?:this|last)\ year))?
        | {_YEAR}(?:-[01]\d)?(?!\ \d{{3}})|{"|".join(WEEKDAYS)}
        | (?:this|last|(?<=[tg]\ of\ )the)\ (?:week|month|quarter|year))
    | \d\d?/(?:{_YEAR}|\d\d?)|{_COUNT}\ {_UNIT}\ ago|yesterday|today
    )(?![/.,:]?\w)"""
_EXPRESSION = rf"""(?<![\w$#/.-])(?:
      (?:(?:between|from|in|during)\ )?(?P<first>{_PERIOD})
      (?:\ (?:and|or|to|through|thru|until)\ |\ ?-\ ?)(?P<last>{_PERIOD})
    | (?:(?:in|within|over|during|from|for)\ )?
      (?:(?:the\ )?(?:past|previous)|the\ last|last(?=\ {_COUNT}))
      \ (?:(?P<count>{_COUNT})\ ?)?(?P<unit>{_UNIT}|(?<=\d)[dh]\b)
    | (?P<ytd>ytd|year[ -]to[ -]date
        |since\ (?:the\ )?new\ year(?:'?s(?:\ day)?)?(?!'|\ \d|\ eve))\b
    | (?:(?P<relation>on\ or\ after|on\ or\ before|since|after|before|prior\ to|until|till|through
          |thru|up\ to|starting|(?:older|newer|earlier|later)\ than|in|during|from|for|on|dated)\ )?
      (?P<period>{_PERIOD})(?P<open>\ (?:onwards?|forward|or\ later|to\ (?:date|now|present)))?
    | (?:since|before|after|until|(?:in|over)\ the\ (?:last|past))\ (?:\w+\ ){{0,2}}?
      (?:{"|".join(_SEASONS)}|days|weeks|months|years)\b
    | (?:this|last|(?:in|during|over)\ the)\ (?:{"|".join(_SEASONS)})\b
    )"""
# A date after one of these words describes an event, and not the record.
_EVENT_WORDS = parse_words(
    """born opened issued expired expires expiring registered incorporated formed founded dormant
    inactive customer client died deceased"""
)
_SEARCH_WORDS = parse_words("any anyone anything seen hits records cases members activity appeared")
_FACTUAL_WORDS = parse_words("who what which when where why how i my")
_NARRATION_WORDS = WORDS["pronoun"] | {"was", "were", "sent"}
_RELATIVE = re.compile("last|this|ago|yesterday|today")
_BIRTH_LABEL = re.compile(r"\b(?:born|[dy]ob|birth|b\.)\W{0,2}(?:\w+\.? |~)?\Z", re.IGNORECASE)
_MAX_RELATION_LENGTH = 40
_TRIGGERS = _UNIT_WORDS.union(MONTHS, WEEKDAYS, _SEASONS, ["today", "yesterday", "ytd"])
_UPPER_BOUNDS = ("on or before", "until", "till", "through", "thru", "up to")


def find_dates(question: Question, values: list[Value], today: date) -> Iterator[Span]:
    """Yield birth dates, then other dates. A "period" has no bounds until `resolve_period`."""
    for value in values:
        if value.kind == "birth_date":
            yield Span(value.start, value.end, "birth_date", tuple(value.readings))
    for match in _find_expressions(question, values):
        span = Span(*match.span(), "date", (match[0],), tokens=question.get_tokens(*match.span()))
        if not _is_date(question, span, match):
            continue
        if readings := _read_birth_date(question, span, match, today):
            span.kind, span.values = "birth_date", readings
        elif match.lastgroup and _is_filter(question, span, match):
            span.kind = "period"
        yield span


def _is_date(question: Question, span: Span, match: re.Match[str]) -> bool:
    """Return whether `match` is a date, unlike "May", "in June Carter's" or "ending 1983"."""
    if match["period"] and match[0].isalpha() and match[0].lower() not in ("today", "yesterday"):
        return False
    is_name = match[0][-1].isalpha() and any(
        token.gap == " " and token.text.istitle() and token.word.word_class in ("name", "rare")
        for token in question.list_tokens_after(span.end, 1)
    )
    return not is_name and question.list_keys_before(span, 1) not in (["ending"], ["ends"])


def _find_expressions(question: Question, values: list[Value]) -> Iterator[re.Match[str]]:
    """Search only the sentences that have a short number or a calendar word."""
    has_number = any(value.kind == "date" or len(value.readings[0]) <= 8 for value in values)
    for tokens in question.sentences if has_number or question.keys & _TRIGGERS else ():
        offsets = [
            t.start for t in tokens if t.word.word_class == "number" or t.word.key in _TRIGGERS
        ]
        if offsets:
            start = max(tokens[0].start, offsets[0] - _MAX_RELATION_LENGTH)
            end = min(tokens[-1].end, offsets[-1] + _MAX_RELATION_LENGTH)
            yield from _compile_expression().finditer(question.text, start, end)


@cache
def _compile_expression() -> re.Pattern[str]:
    """Compile on demand, because most questions have no date."""
    return re.compile(_EXPRESSION, re.IGNORECASE | re.VERBOSE | re.ASCII)


def _read_birth_date(
    question: Question, span: Span, match: re.Match[str], today: date
) -> tuple[str, ...]:
    """Read a labelled year of birth, or a whole date that is too old for a record."""
    if match["relation"] not in (None, "in") or match["open"]:
        return ()
    if readings := parse_date(match[0], today.year + 10):
        return tuple(day.isoformat() for day in readings if day.year <= today.year - 18)
    year = match["period"] and re.search(_YEAR, match[0])
    return (year[0],) if year and question.search_before(_BIRTH_LABEL, span) else ()


def _is_filter(question: Question, span: Span, match: re.Match[str]) -> bool:
    """Return whether the date bounds the requested records, and does not date a described event."""
    first, relation = span.tokens[0], (match["relation"] or "").lower()
    before = question.list_keys_before(span, 64)
    others = [token.word for token in question.get_sentence(first) if token not in span.tokens]
    keys = {word.key for word in others}
    if _EVENT_WORDS.intersection(before[:1]) or relation in ("on", "dated"):
        return False
    is_bound = relation not in ("", "in", "during", "for", "from") or match["unit"] or match["open"]
    if not is_bound and _dates_event(match, before, keys):
        return False
    if question.is_narrative:
        return first.is_request and not keys & {"i", "my"}  # Else a customer's own words.
    if first.is_request or not any(word.is_content for word in others):
        return True
    is_narration = keys & _NARRATION_WORDS or any(w.is_verb and w.key[-2:] == "ed" for w in others)
    return not question.request and bool(is_bound or not is_narration)


def _dates_event(match: re.Match[str], before: list[str], keys: set[str]) -> bool:
    """Return whether a date without "since" or the like says when something happened."""
    if match["period"] and not match["relation"] and re.search(rf"\b{_DAY}", match[0]):
        return True
    if _SEARCH_WORDS.intersection(before):
        return False
    # "Who won in 2015?" asks about the event, and "I am working a case this week" is the asker's.
    is_factual = keys.isdisjoint(_SEARCH_WORDS) and keys & _FACTUAL_WORDS
    is_opening = match[0].lower() in ("today", "yesterday") and len(before) < len(keys)
    return bool(is_factual or is_opening or {"i", "we"}.intersection(before[:6]))


def resolve_period(text: str, today: date) -> tuple[date | None, date | None]:
    """Return the inclusive bounds of a "period" span, or refuse an ambiguous or invalid one."""
    match = _compile_expression().match(text.lower())
    try:
        if not match:
            raise ValueError(text)
        if match["ytd"]:
            return date(today.year, 1, 1), None
        if match["unit"]:
            return _subtract_units(today, match["count"] or "1", match["unit"]), None
        start, end = _parse_period(match["last"] or match["period"], today, text)
        if match["first"]:
            return _parse_period(
                match["first"], today if _RELATIVE.search(match["first"]) else end, text
            )[0], end
    except (ValueError, OverflowError):
        raise RefusalError("invalid_question", f'"{text}" is not a valid date') from None
    relation = match["relation"]
    if match["open"] or relation in ("since", "on or after", "starting"):
        return start, None
    if relation in ("after", "newer than", "later than"):
        return end + timedelta(1), None
    if relation in ("before", "prior to", "older than", "earlier than"):
        return None, start - timedelta(1)
    if relation == "from" and start == end:
        return start, None
    return None if relation in _UPPER_BOUNDS else start, end


def _subtract_units(today: date, count: str, unit: str) -> date:
    day = today - _UNITS[unit[0]] * (_COUNTS.get(count) or int(count))
    return date(day.year, day.month, day.day)


def _parse_period(text: str, today: date, expression: str) -> tuple[date, date]:
    """Return the first and last day of `text`. Without a year, it is the latest up to `today`."""
    words = re.findall(r"[a-z]+|\d+", text)
    if re.fullmatch(rf"{DATE_PATTERN}|\d\d?/\d\d?", text, re.VERBOSE | re.IGNORECASE):
        day = _parse_day(text, today, expression)
    elif words[-1] == "ago":
        day = _subtract_units(today, words[0], words[1])
    elif words[-1] in WEEKDAYS:
        day = today - timedelta((today.weekday() - WEEKDAYS.index(words[-1]) - 1) % 7 + 1)
    elif text in ("today", "yesterday"):
        day = today - timedelta(text == "yesterday")
    elif words[-1] == "week":
        monday = today - timedelta(today.weekday() + 7 * (words[-2] == "last"))
        return monday, monday + timedelta(6)
    else:
        return _parse_months(text, today)
    return day, day


def _parse_day(text: str, today: date, expression: str) -> date:
    """Parse one day. Another date of `expression` can settle the order of day and month."""
    readings = parse_date(text) or [
        day - relativedelta(years=day > today) for day in parse_date(f"{text}/{today.year}")
    ]
    if not readings:
        raise ValueError(text)
    for first, second in re.findall(r"(?<![\d/.-])(\d\d?)[/.-](\d\d?)\b", expression):
        if max(int(first), int(second)) > 12:
            return readings[-1 if int(first) > 12 else 0]
    if len(readings) > 1:
        options = " or ".join(f"{day.day} {day:%B %Y} ({day})" for day in readings)
        raise RefusalError("invalid_question", f'"{text}" can mean {options}. Write one of those.')
    return readings[0]


def _parse_months(text: str, today: date) -> tuple[date, date]:
    """Parse a year, half, quarter or month, or a day of a named month."""
    year = None
    if match := re.search(rf"({_YEAR})|'(\d\d)|(this|the|last) year", text):
        year = today.year - (match[3] == "last") if match[3] else int(match[1] or f"20{match[2]}")
        text = text.replace(match[0], "")
    words, numbers = re.findall(r"[a-z]+", text), list(map(int, re.findall(r"\d+", text)))
    numbers += [_ORDINALS.index(word) + 1 for word in words if word in _ORDINALS]
    month = next((MONTHS[word] for word in words if word in MONTHS), None)
    length = 3 if {"q", "quarter"} & set(words) else 6 if {"h", "half"} & set(words) else 1
    if month or numbers:
        first_month = month or length * (numbers[0] - 1) + 1
        start = date(year or today.year, first_month, numbers[0] if month and numbers else 1)
        is_future = start > today or ("last" in words and start.month == today.month)
        start -= relativedelta(years=not year and is_future)
    elif year:
        start, length = date(year, 1, 1), 12
    else:
        start = date(today.year, (today.month - 1) // length * length + 1, 1)
        start -= relativedelta(months=length * ("last" in words))
    return start, start if month and numbers else start + relativedelta(months=length, days=-1)

"""Proposes birth dates, periods that bound the records' dates, and the dates of events."""

import re
from collections.abc import Iterator, Sequence
from datetime import date, timedelta
from itertools import groupby
from typing import NamedTuple

from dateutil.relativedelta import relativedelta

from fedanswer.common.errors import RefusalError
from fedanswer.member.query.spans import Span
from fedanswer.member.query.tokens import Question
from fedanswer.member.query.vocabulary import WEEKDAYS, WORDS
from fedanswer.member.text.lexicon import MONTHS, parse_words
from fedanswer.member.text.values import Value, find_values
from fedanswer.member.text.words import join_alternatives

_ORDINALS = ("first", "second", "third", "fourth")
_NUMERALS = "one two three four five six seven eight nine ten eleven twelve"
_COUNTS = {word: count for count, word in enumerate(_NUMERALS.split(), 1)}
_COUNTS |= {"a": 1, "eighteen": 18, "thirty": 30, "sixty": 60, "ninety": 90}
_UNITS = {"h": relativedelta(hours=1), "d": relativedelta(days=1), "w": relativedelta(weeks=1)}
_UNITS |= {"m": relativedelta(months=1), "q": relativedelta(months=3), "y": relativedelta(years=1)}
_UNIT_WORDS = parse_words(
    "hours hrs day days week weeks wks month months mo mos quarter quarters year years yr yrs"
)
# The first month of each season. It lasts four, to cover both of its usual definitions.
_SEASONS = {"spring": 3, "summer": 6, "fall": 9, "autumn": 9, "winter": 12}
_HOLIDAYS = {
    "labor": relativedelta(month=9, day=1, weekday=0),
    "thanksgiving": relativedelta(month=11, day=22, weekday=3),
    "christmas": relativedelta(month=12, day=25),
}

_MONTH, _UNIT = rf"{join_alternatives(MONTHS)}\b", rf"{join_alternatives(_UNIT_WORDS)}\b"
_YEAR, _DAY = r"(?:19|20)\d\d", r"\d\d?(?:st|nd|rd|th)?\b"
_COUNT = rf"(?:\d{{1,3}}|{'|'.join(_COUNTS)})"
# NUL characters stand for a date that the scanner has read. Another with its layout is invalid.
_PERIOD = rf"""(?:\0+|{_YEAR}-\d\d-\d\d|\d\d?/\d\d?/\d{{2,4}}
    | (?:(?:early|mid|late|last|this|the\ (?:start|beginning|end)\ of)[ -])?
      (?: (?:{_DAY}\ (?:of\ )?{_MONTH}|{_MONTH}(?:\.?\ {_DAY})?|q[1-4]|h[12]
           |(?:the\ )?(?:{"|".join(_ORDINALS)})\ (?:quarter|half))
          (?:\.?,?[ -](?:of\ )?(?:{_YEAR}|'\d\d|(?:this|last)\ year))?
        | {_YEAR}(?:-[01]\d)?(?!\ \d{{3}})|{"|".join(WEEKDAYS)}
        | (?:this|last|(?<=[tg]\ of\ )the)\ (?:week|month|quarter|year))
    | \d\d?/(?:{_YEAR}|\d\d?)|{_COUNT}\ {_UNIT}\ ago|yesterday|today
    | (?<=since\ )(?:labor\ day|thanksgiving|christmas)
    | (?:(?:the|this|last)\ |(?<=since\ ))(?:{"|".join(_SEASONS)})(?:\ (?:of\ )?{_YEAR})?
    )(?![/.,:]?\w)"""
_EXPRESSION = rf"""(?aix)(?<![\w$#/.-])(?:
      (?:(?:between|from|in|during)\ )?(?P<first>{_PERIOD})
      (?:\ (?:and|or|to|through|thru|until)\ |\ ?-\ ?)(?P<last>{_PERIOD})
    | (?:(?:in|within|over|during|from|for)\ )?
      (?:(?:the\ )?(?:past|previous)|the\ last|last(?=\ {_COUNT}))
      \ (?:(?P<count>{_COUNT})\ ?)?(?P<unit>{_UNIT}|(?<=\d)[dh]\b)
    | (?P<ytd>ytd|year[ -]to[ -]date
        |since\ (?:the\ )?new\ year(?:'?s(?:\ day)?)?(?!'|\ \d|\ eve))\b
    | (?:(?P<relation>on\ or\ after|on\ or\ before|since|after|before|prior\ to|until|till|through
          |thru|up\ to|starting|(?:older|newer|earlier|later)\ than|more\ than(?=.+\ ago)
          |in|during|over(?=\ the)|from|for|on|dated)\ )?
      (?P<period>{_PERIOD})(?P<open>\ (?:onwards?|forward|or\ later|to\ (?:date|now|present)))?
    | (?:since|before|after|until|(?:in|over)\ the\ (?:last|past)|(?:over|during)(?=\ the\ h))
      \ (?:\w+\ ){{0,2}}?(?:christmas|thanksgiving|easter|holidays|days|weeks|months|years)\b
    )"""
# A date after one of these words describes an event, and not the record.
_EVENT_WORDS = parse_words(
    """born opened issued expired expires expiring registered incorporated formed founded dormant
    inactive customer client died deceased"""
)
_SEARCH_WORDS = parse_words("any anyone anything seen hits records cases members activity appeared")
_FACTUAL_WORDS = parse_words("who what which when where why how i my")
_NARRATION_WORDS = WORDS["pronoun"] | {"was", "were", "sent"}
_TRIGGERS = _UNIT_WORDS.union(MONTHS, WEEKDAYS, _SEASONS, _HOLIDAYS)
_TRIGGERS |= {"easter", "holidays", "today", "yesterday", *(f"mid{month}" for month in MONTHS)}
_FIRST_RECORD_YEAR = "2009"
_PERIOD_RELATIONS = ("", "in", "during", "over", "for", "from")
_LOWER_BOUNDS = ("since", "on or after", "starting")
_UPPER_BOUNDS = ("on or before", "until", "till", "through", "thru", "up to")


def find_dates(question: Question, values: list[Value], today: date | None) -> Iterator[Span]:
    """Yield the dates. The values of a "period" are its bounds; without `today` there is none."""
    text, days = question.text, {}
    for value in values:
        if readings := _read_birth_date(text, value):
            yield question.create_span(value.start, value.end, "birth_date", *readings)
        if readings or value.kind == "date":
            mark = ";" if readings else "\0"
            text = text[: value.start] + mark * (value.end - value.start) + text[value.end :]
            days[value.start] = value.readings
    for match in _find_expressions(question, text):
        span = question.create_span(*match.span(), "date")
        if _is_date(span, match):
            if today and match.lastgroup and _is_filter(question, span, match):
                bounds = _Period(question.text, match, days, today).compute_bounds()
                span.kind, span.values = "period", tuple(str(day or "") for day in bounds)
            yield span


def _read_birth_date(text: str, value: Value) -> Sequence[str]:
    """Read a labelled birth date or year, or a whole date that is too old for a record."""
    is_labelled = "birth_date" in value.labels or text.endswith((" b. ", "(b. "), 0, value.start)
    year = re.fullmatch(r"(?:\d\d?/)?(19\d\d|200\d)", text[value.start : value.end])
    if value.kind == "birth_date" or (year and is_labelled and value.kind == "identifier"):
        return [year[1]] if year else value.readings
    return [day for day in value.readings if value.kind == "date" and day < _FIRST_RECORD_YEAR]


def _find_expressions(question: Question, text: str) -> Iterator[re.Match[str]]:
    """Search only around the short numbers and calendar words of each sentence."""
    triggers = [
        token
        for token in question.tokens
        if token.key in _TRIGGERS or (token.word.word_class == "number" and len(token.key) < 10)
    ]
    for index, group in groupby(triggers, lambda token: token.sentence_index):
        tokens, sentence = list(group), question.sentences[index]
        first, last = sentence[max(0, tokens[0].index - 6)], sentence[: tokens[-1].index + 4][-1]
        yield from re.compile(_EXPRESSION).finditer(text, first.start, last.end)


def _is_date(span: Span, match: re.Match[str]) -> bool:
    """Return whether `match` is a date, unlike "May", "in June Carter's" or "ending 1983"."""
    text = match[0].lower().removeprefix("the ")
    if match["period"] and text.isalpha() and text not in ("today", "yesterday"):
        return False
    words = [token.word for token in span.after[:1] if token.gap == " " and text[-1].isalpha()]
    is_name = any(word.is_capitalized and word.word_class in ("name", "rare") for word in words)
    is_name |= span.tokens[-1].key in _SEASONS and any(word.is_content for word in words)
    return not is_name and span.get_key_before() not in ("ending", "ends")


def _is_filter(question: Question, span: Span, match: re.Match[str]) -> bool:
    """Return whether the date bounds the requested records, and does not date a described event."""
    first, relation = span.tokens[0], (match["relation"] or "").lower()
    before = span.list_keys_before(14)
    others = [token.word for token in span.before + span.after]
    keys = {word.key for word in others}
    if _EVENT_WORDS.intersection(before[:1]) or relation in ("on", "dated"):
        return False
    is_bound = relation not in _PERIOD_RELATIONS or match["unit"] or match["open"]
    if not is_bound and _dates_event(match, before, keys):
        return False
    if question.is_narrative:
        return first.is_request and not keys & {"i", "my"}  # Else a customer's own words.
    if first.is_request or not any(word.is_content for word in others):
        return True
    verbs = [token.key for token in span.before[:-1] + span.after if token.word.is_verb]
    is_narration = len(question.sentences) > 1 or any(key.endswith("ed") for key in verbs)
    is_narration |= not keys.isdisjoint(_NARRATION_WORDS)
    return not question.request and bool(is_bound or not is_narration)


def _dates_event(match: re.Match[str], before: list[str], keys: set[str]) -> bool:
    """Return whether a date without "since" or the like says when something happened."""
    if match["period"] == match[0] and re.search(rf"\0|\b{_DAY}|^19|^200", match[0]):
        return True
    if (match["first"] or "").lower() in WEEKDAYS:  # Opening hours.
        return True
    if _SEARCH_WORDS.intersection(before):
        return False
    # "Who won in 2015?" asks about the event, and "I am working a case this week" is the asker's.
    is_factual = keys.isdisjoint(_SEARCH_WORDS) and keys & _FACTUAL_WORDS
    is_opening = match[0].lower() in ("today", "yesterday") and len(before) < len(keys)
    return bool(is_factual or is_opening or {"i", "we"}.intersection(before[:6]))


class _Period(NamedTuple):
    """A `match` of `_EXPRESSION` in `text`. `days` has the scanner's readings by offset."""

    text: str
    match: re.Match[str]
    days: dict[int, Sequence[str]]
    today: date

    def compute_bounds(self) -> tuple[date | None, date | None]:
        """Return the inclusive bounds, or refuse an ambiguous or invalid date."""
        match, relation = self.match, (self.match["relation"] or "").lower()
        try:
            if match["ytd"]:
                return date(self.today.year, 1, 1), None
            if match["unit"]:
                return _subtract_units(self.today, match["count"] or "1", match["unit"]), None
            start, end = self._parse_group("last" if match["last"] else "period", self.today)
            if match["first"]:
                is_relative = re.search("(?i)last|this|ago|day", match["first"])
                return self._parse_group("first", self.today if is_relative else end)[0], end
        except (ValueError, OverflowError):
            message = f'"{self.text[match.start() : match.end()]}" is not a valid date'
            raise RefusalError("invalid_question", message) from None
        if relation in ("after", "newer than", "later than"):
            return end + timedelta(1), None
        if relation in ("before", "prior to", "more than", "older than", "earlier than"):
            return None, start - timedelta(1)
        is_open = match["open"] or relation in _LOWER_BOUNDS or (relation, start) == ("from", end)
        return None if relation in _UPPER_BOUNDS else start, None if is_open else end

    def _parse_group(self, group: str, today: date) -> tuple[date, date]:
        """Return the first and last day of `group`. Without a year, it is the latest to `today`."""
        text = self.text[slice(*self.match.span(group))].lower()
        words, readings = re.findall(r"[a-z]+|\d+", text), self.days.get(self.match.start(group))
        if readings:
            day = self._choose_reading(text, list(map(date.fromisoformat, readings)))
        elif re.fullmatch(r"\d\d?/\d\d?", text):
            days = map(date.fromisoformat, find_values(f"{text}/{today.year}")[0].readings)
            day = self._choose_reading(
                text, [day - relativedelta(years=day > today) for day in days]
            )
        elif words[-1] == "ago":
            day = _subtract_units(today, words[0], words[1])
        elif words[-1] in WEEKDAYS:
            day = today - timedelta((today.weekday() - WEEKDAYS.index(words[-1]) - 1) % 7 + 1)
        elif text in ("today", "yesterday"):
            day = today - timedelta(text == "yesterday")
        elif words[0] in _HOLIDAYS:
            day = today + _HOLIDAYS[words[0]]
            day = today - relativedelta(years=day > today) + _HOLIDAYS[words[0]]
        elif words[-1] == "week":
            monday = today - timedelta(today.weekday() + 7 * (words[-2] == "last"))
            return monday, monday + timedelta(6)
        else:
            return _parse_months(text, today)
        return day, day

    def _choose_reading(self, text: str, readings: list[date]) -> date:
        """Another date of the expression can settle the order of day and month."""
        expression = self.text[self.match.start() : self.match.end()]
        for first, second in re.findall(r"(?<![\d/.-])(\d\d?)[/.-](\d\d?)\b", expression):
            if max(int(first), int(second)) > 12:
                return readings[-1 if int(first) > 12 else 0]
        if len(readings) > 1:
            options = " or ".join(f"{day.day} {day:%B %Y} ({day})" for day in readings)
            raise RefusalError("invalid_question", f'"{text}" can mean {options}. Write one.')
        return readings[0]


def _subtract_units(today: date, count: str, unit: str) -> date:
    day = today - _UNITS[unit[0].lower()] * (_COUNTS.get(count.lower()) or int(count))
    return date(day.year, day.month, day.day)


def _remove_year(text: str, today: date) -> tuple[int | None, str]:
    if not (match := re.search(rf"({_YEAR})|'(\d\d)|(this|the|last) year", text)):
        return None, text
    year = today.year - (match[3] == "last") if match[3] else int(match[1] or f"20{match[2]}")
    return year, text.replace(match[0], "")


def _parse_months(text: str, today: date) -> tuple[date, date]:
    """Parse a year, half, quarter or month, or a day of a named month."""
    year, text = _remove_year(text, today)
    words, numbers = re.findall(r"[a-z]+", text), list(map(int, re.findall(r"\d+", text)))
    numbers += [_ORDINALS.index(word) + 1 for word in words if word in _ORDINALS]
    month = next((MONTHS[word] for word in words if word in MONTHS), None)
    length = 3 if {"q", "quarter"} & set(words) else 6 if {"h", "half"} & set(words) else 1
    for word in _SEASONS.keys() & words:
        month, length = _SEASONS[word], 4
    if len(numbers) > 1:
        raise ValueError(f"{text} has no valid day and month")
    if month or numbers:
        first_month = month or length * (numbers[0] - 1) + 1
        start = date(year or today.year, first_month, numbers[0] if month and numbers else 1)
        while not year and start + relativedelta(months=length * ("last" in words)) > today:
            start -= relativedelta(years=1)
    elif year:
        start, length = date(year, 1, 1), 12
    else:
        start = date(today.year, (today.month - 1) // length * length + 1, 1)
        start -= relativedelta(months=length * ("last" in words))
    return start, start if month and numbers else start + relativedelta(months=length, days=-1)

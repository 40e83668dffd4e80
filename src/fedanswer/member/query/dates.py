"""Proposes birth dates, periods that bound the records' dates, and the dates of events."""

import re
from collections.abc import Iterator, Sequence
from datetime import date, timedelta

from dateutil.relativedelta import relativedelta

from fedanswer.common.errors import RefusalError
from fedanswer.member.labels.boundaries import LETTER_RUN
from fedanswer.member.query.spans import Span
from fedanswer.member.query.tokens import Question
from fedanswer.member.query.vocabulary import WEEKDAYS, WORDS
from fedanswer.member.text.lexicon import MONTHS, NUMBER_WORDS, parse_words
from fedanswer.member.text.values import Value, find_values
from fedanswer.member.text.words import join_alternatives

_ORDINALS = ("first", "second", "third", "fourth")
_COUNTS = {"a": "1", **NUMBER_WORDS}
_UNITS = {"h": relativedelta(hours=1), "d": relativedelta(days=1), "w": relativedelta(weeks=1)}
_UNITS |= {"m": relativedelta(months=1), "q": relativedelta(months=3), "y": relativedelta(years=1)}
_UNIT_WORDS = parse_words(
    "hours hrs day days week weeks wks month months mo mos quarter quarters year years yr yrs"
)
# The first month of each season. It lasts four, to cover both of its usual definitions.
_SEASONS = {"spring": 3, "summer": 6, "fall": 9, "autumn": 9, "winter": 12}
_NAMED_DAYS = {
    "today": relativedelta(),
    "yesterday": relativedelta(days=-1),
    "labor day": relativedelta(month=9, day=1, weekday=0),
    "thanksgiving": relativedelta(month=11, day=22, weekday=3),
    "christmas": relativedelta(month=12, day=25),
} | {name: relativedelta(days=-7, weekday=index) for index, name in enumerate(WEEKDAYS)}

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
      (?:(?:between|from|in|during|for|since)\ )?(?P<first>{_PERIOD})
      (?:\ (?:and|or|to|through|thru|until|till|up\ to)\ |\ ?-\ ?)
      (?:(?P<last>{_PERIOD})|(?P<now>now|(?:the\ )?present|date)\b)
    | (?:(?:in|within|over|during|from|for)\ )?
      (?:(?:the\ )?(?:past|previous)|the\ last|last(?=\ {_COUNT}))
      \ (?:(?P<count>{_COUNT})\ ?)?(?P<unit>{_UNIT}|(?<=\d)[dh]\b)
    | (?P<ytd>ytd|year[ -]to[ -]date
        |since\ (?:the\ )?new\ year(?:'?s(?:\ day)?)?(?!'|\ \d|\ eve))\b
    | (?:(?:(?P<since>[io]n\ or\ after|since|(?:starting|beginning)(?:\ (?:in|on|from))?
              |(?:going|dating)\ back\ to|as\ far\ back\ as|no\ earlier\ than)
          | (?P<after>after|(?:newer|later)\ than)
          | (?P<until>[io]n\ or\ before|(?:up\ )?(?:until|till|through|thru)|up\ to|no\ later\ than)
          | (?P<before>before|prior\ to|(?:older|earlier)\ than|more\ than(?=.+\ ago))
          | (?P<on>on|dated)|(?P<from>from)|in|during|over(?=\ the)|for)\ )?
      (?P<period>{_PERIOD})
      (?:(?P<open>\ (?:onwards?|forward|on|(?:or|and)\ (?:later|after|newer)))(?=\W*$|[,;)])
        | (?P<earlier>\ (?:or|and)\ (?:earlier|before|prior|older))(?=\W*$|[,;)]))?
    | (?:since|before|after|until|(?:in|over)\ the\ (?:last|past)|(?:over|during)(?=\ the\ h))
      \ (?:\w+\ ){{0,2}}?(?:christmas|thanksgiving|easter|holidays|days|weeks|months|years)\b
    )"""
# A date after one of these words describes an event, and not the record.
_EVENT_WORDS = parse_words(
    """born opened issued expired expires expiring registered incorporated formed founded dormant
    active inactive customer client died deceased"""
)
_SEARCH_WORDS = parse_words("any anyone anything seen hits records cases members activity appeared")
# A sentence of only these words and a date restricts the request: "Only records since March."
_RESTRICTING_WORDS = _SEARCH_WORDS | parse_words(
    "only just please pls limit restrict search look check to at the this dated thanks"
)
_BOUND_GROUPS = ("since", "after", "until", "before", "unit", "open", "earlier", "now", "ytd")
_BIRTH_LABEL = re.compile(
    r"(?i)(?:birth\w*|\bborn|dob|yob|\bd\W?o\W?b|\bb)\W*"
    r"(?:(?:is|was|on|in|of|sometime|year|range)\W+)*$"
)
_BIRTH_YEAR = re.compile(r"\b(?:19\d|20[01])\d\b")
# After a date, these make it a range or a timestamp.
_APPROXIMATION = re.compile(
    r"(?i)(?: ?- ?| to )(?:(?:19|20)\d\d|\d\d)\b(?![-/ ]?\d)|'?s\b|-?ish\b| \d\d?:\d\d"
    r"| (?:or|and) (?:so|earlier|later|before|after|thereabouts)\b"
    r"|,? ?(?:\+/?-|\u00b1|give or take)"
)
_UNCERTAIN_START = re.compile(
    r"(?i)since (?!.* (?:to|through|thru|until|till) )"
)  # "since 2023-2024"
_FACTUAL_WORDS = parse_words("who what which when where why how i my")
_TRIGGERS = _UNIT_WORDS.union(MONTHS, _SEASONS, _NAMED_DAYS)
_TRIGGERS |= {"easter", "holidays", *(f"mid{month}" for month in MONTHS)}
_FIRST_RECORD_YEAR = "2009"


def find_dates(question: Question, values: list[Value], today: date | None) -> Iterator[Span]:
    """Yield the dates. Without `today`, none has `bounds`."""
    text = question.text.replace("\0", " ")
    for value in values:
        if readings := _read_birth_date(question, value):
            yield question.create_span(value.start, value.end, "birth_date", *readings)
        if readings or "date" in value.kind:
            mark = ";" if readings else "\0"
            text = text[: value.start] + mark * (value.end - value.start) + text[value.end :]
    for match in _find_expressions(question, text):
        span = question.create_span(*match.span(), "date")
        if _is_date(span, match):
            if today and match.lastgroup and _is_filter(question, span, match):
                span.bounds = _compute_bounds(question.text, match, today)
                span.has_operator = any(match.group(*_BOUND_GROUPS))
            yield span


def _follows_birth_label(text: str, start: int) -> bool:
    return bool(_BIRTH_LABEL.search(text, max(start - 30, 0), start))


def _read_birth_date(question: Question, value: Value) -> Sequence[str]:
    """Read an exact, labelled birth date or year, or a bare date that is too old for a record."""
    text = question.text
    year = re.fullmatch(r"(?:\d\d?/)?(19\d\d|200\d)", text[value.start : value.end])
    if not (year or "date" in value.kind) or _APPROXIMATION.match(text, value.end):
        return []
    if text.endswith("~", 0, value.start):
        return []
    span = question.create_span(value.start, value.end, "date")
    before = span.before[:1]
    is_labelled = "birth_date" in value.labels or text.endswith((" b. ", "(b. "), 0, value.start)
    # Another word says what else the date is: "born before 1990", "opened 03/22/2005".
    words = [token.word for token in before if token.word.word_class not in ("rare", "number")]
    is_described = any(not w.may_be_name and (w.is_english or not w.is_capitalized) for w in words)
    is_described &= not any(t.key in ("and", "or") for t in before) or not is_labelled
    if is_described and not _follows_birth_label(text, value.start):
        return []
    if value.kind == "birth_date" or (year and is_labelled and value.kind == "identifier"):
        return [year[1]] if year else value.readings
    if any(t.gap == " " and t.text.islower() and t.word.is_financial for t in span.after[:1]):
        return []  # "03/22/2005 wire"
    return [day for day in value.readings if value.kind == "date" and day < _FIRST_RECORD_YEAR]


def _find_expressions(question: Question, text: str) -> Iterator[re.Match[str]]:
    """Search only around the short numbers and calendar words of each sentence."""
    for tokens in question.sentences:
        numbers = [t.index for t in tokens if t.word.word_class == "number" and len(t.key) < 10]
        if indexes := numbers + [token.index for token in tokens if token.key in _TRIGGERS]:
            first, last = tokens[max(0, min(indexes) - 6)], tokens[: max(indexes) + 5][-1]
            yield from re.compile(_EXPRESSION).finditer(text, first.start, last.end)


def _is_date(span: Span, match: re.Match[str]) -> bool:
    """Return whether `match` is a date, unlike "May", "in June Carter's" or "ending 1983"."""
    text = match[0].lower().removeprefix("the ")
    if match["period"] and text.isalpha() and text not in ("today", "yesterday"):
        return False
    words = [token.word for token in span.after[:1] if token.gap == " " and text[-1].isalpha()]
    is_name = any(word.is_capitalized and word.word_class in ("name", "rare") for word in words)
    if (match["period"] or "").lower() in MONTHS and not any(match.group(*_BOUND_GROUPS)):
        is_name |= any(w.is_capitalized and w.is_content and not w.is_given_name for w in words)
    is_name |= span.tokens[-1].key in _SEASONS and any(word.is_content for word in words)
    return not is_name and span.get_key_before() not in ("ending", "ends")


def _is_filter(question: Question, span: Span, match: re.Match[str]) -> bool:
    """Return whether the date bounds the requested records, and does not date a described event."""
    first, before = span.tokens[0], [token.key for token in span.before]
    is_lifetime = match["last"] and re.match(r"19[0-8]\d\b", match[0])  # "Ann Lee (1984-2024)"
    is_letter = before[:1] == ["b"] and "." not in first.gap  # "Apt B since 2019"
    has_birth_year = _BIRTH_YEAR.search(question.text, span.start, span.end)
    may_be_birth = has_birth_year and not (is_letter or first.key == "since")
    if is_lifetime or (may_be_birth and _follows_birth_label(question.text, span.start)):
        return False
    others = [token.word for token in span.before + span.after]
    keys = {word.key for word in others}
    is_bound = any(match.group(*_BOUND_GROUPS))
    is_bare = match["period"] == match[0] and re.search(rf"\0|\b{_DAY}|^{_YEAR}$", match[0])
    is_event = is_bare or (match["first"] or "").lower() in WEEKDAYS  # "Monday to Friday" recurs.
    if not is_event and _SEARCH_WORDS.isdisjoint(before):
        # "Who won in 2015?" asks about the event, and "I am on a case this week" is the asker's.
        is_factual = keys.isdisjoint(_SEARCH_WORDS) and not keys.isdisjoint(_FACTUAL_WORDS)
        is_opening = match[0].lower() in ("today", "yesterday") and len(before) < len(keys)
        is_event = is_factual or is_opening or not {"i", "we"}.isdisjoint(before[:6])
    if (is_event and not is_bound) or match["on"] or _EVENT_WORDS.intersection(before[:1]):
        return False
    if not before and any(token.is_request for token in span.after[:1]):
        return True  # "Since March, has anyone seen"
    if question.is_narrative:
        return first.is_request and not keys & {"i", "my"}  # Else a customer's own words.
    if first.is_request or not any(word.is_content for word in others):
        return first.is_request or len(question.sentences) == 1 or keys <= _RESTRICTING_WORDS
    verbs = [token.key for token in span.before[:-1] + span.after if token.word.is_verb]
    is_narration = len(question.sentences) > 1 or any(key.endswith("ed") for key in verbs)
    is_narration |= not keys.isdisjoint({"was", "were", "sent", *WORDS["pronoun"]})
    return not question.request and (is_bound or not is_narration)


def _compute_bounds(text: str, match: re.Match[str], today: date) -> tuple[date | None, ...]:
    """Return the inclusive bounds of `match` in `text`, or refuse an ambiguous or invalid date."""
    expression = text[match.start() : match.end()]
    first, last, period = (text[slice(*match.span(name))] for name in ("first", "last", "period"))
    try:
        if match["ytd"]:
            return date(today.year, 1, 1), None
        if match["unit"]:
            return _subtract_units(today, match["count"] or "1", match["unit"]), None
        start, end = _parse_period((last or period or first).lower(), expression, today)
        if last:
            is_relative = re.search("(?i)last|this|ago|day", first)
            other = _parse_period(first.lower(), expression, today if is_relative else end)
            is_uncertain_start = _UNCERTAIN_START.match(expression)
            return min(other[0], start), None if is_uncertain_start else max(other[1], end)
    except (ValueError, OverflowError):
        raise RefusalError("invalid_question", f'"{expression}" is not a valid date') from None
    # A point inside a period has no exact day, so both of its sides include the whole period.
    point = re.match("(?i)early|mid|late|the (?:(start|beginning)|(end))", period)
    if match["after"]:
        return start if point and not point[2] else end + timedelta(1), None
    if match["before"]:
        return None, end if point and not point[1] else start - timedelta(1)
    is_open = any(match.group("open", "since", "now")) or (match["from"] and start == end)
    return None if match["until"] or match["earlier"] else start, None if is_open else end


def _parse_period(text: str, expression: str, today: date) -> tuple[date, date]:
    """Return the first and last day of `text`. Without a year, it is the latest up to `today`."""
    words = re.findall(rf"{LETTER_RUN.pattern}|\d+", text)
    if re.fullmatch(r"\d\d?/\d\d?", text):
        days = [day - relativedelta(years=day > today) for day in _scan_day(f"{text}/{today.year}")]
    elif words[-1] == "ago":
        days = [_subtract_units(today, words[0], words[1])]
    elif (offset := _NAMED_DAYS.get(text, _NAMED_DAYS.get(words[-1]))) is not None:
        days = [today - relativedelta(years=today + offset > today) + offset]
    elif words[-1] == "week":
        monday = today - timedelta(today.weekday() + 7 * (words[-2] == "last"))
        return monday, monday + timedelta(6)
    elif not (days := _scan_day(text)):
        return _parse_months(text, today)
    # Another date of the expression can settle the order of day and month.
    for first, second in re.findall(r"(?<![\d/.-])(\d\d?)[/.-](\d\d?)\b", expression):
        days = days[-1:] if int(first) > 12 else days[:1] if int(second) > 12 else days
    if len(days) > 1:
        options = " or ".join(f"{day.day} {day:%B %Y} ({day})" for day in days)
        raise RefusalError("invalid_question", f'"{text}" can mean {options}. Write one.')
    return min(days), max(days)  # Raises ValueError for "2/30", which has no reading.


def _scan_day(text: str) -> list[date]:
    """Return the scanner's readings of a whole date."""
    values = [value for value in find_values(text) if value.kind == "date"]
    return [date.fromisoformat(reading) for value in values for reading in value.readings]


def _subtract_units(today: date, count: str, unit: str) -> date:
    day = today - _UNITS[unit[0].lower()] * int(_COUNTS.get(count.lower(), count))
    return date(day.year, day.month, day.day)


def _parse_months(text: str, today: date) -> tuple[date, date]:
    """Parse a year, half, quarter or month, or a day of a named month."""
    year = None
    if match := re.search(rf"({_YEAR})|'(\d\d)|(this|the|last) year", text):
        year = today.year - (match[3] == "last") if match[3] else int(match[1] or f"20{match[2]}")
        text = text.replace(match[0], "")
    words, numbers = LETTER_RUN.findall(text), list(map(int, re.findall(r"\d+", text)))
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

"""Dates in a question: those that are unambiguous filters, and those that only resemble codes."""

import calendar
import re
from datetime import date, timedelta

from fedanswer.common.errors import RefusalError

_MONTHS = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
MONTH_PATTERN = (
    r"(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?"
    r"|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)\.?"
)
_YEAR = r"(?:19[7-9]\d|20[0-4]\d)"
_DAY = r"\d\d?(?:st|nd|rd|th)?"
_YEARLESS = rf"(?:{_DAY}[ -](?:of )?{MONTH_PATTERN}|{MONTH_PATTERN}(?: {_DAY})?|q[1-4]|h[12])"
_PERIOD = (
    rf"(?:{_YEAR}[-/.]\d\d?(?:[-/.]\d\d?)?|\d\d?[-/.]\d\d?[-/.]{_YEAR}"
    rf"|(?:{_YEARLESS},?[ -](?:of )?)?{_YEAR})(?![-/.,:]?\w| \d| ?(?:dollars|euros|usd|eur))"
)
_FILTER = re.compile(
    rf"\b(?:(?:between|from|in|during) (?P<first>{_PERIOD}|{_YEARLESS}) "
    rf"(?:and|or|to|through|until|-) (?P<last>{_PERIOD})"
    r"|(?P<relation>on or after|on or before|since|after|before|prior to|until|through|up to|in"
    rf"|during|from|for) (?P<period>{_PERIOD})(?P<open> onwards?| or later)?"
    r"|(?:in|within|over|during|from|for) the (?:last|past) (?P<count>\d{1,3} )?"
    r"(?P<unit>day|week|month|year)s?\b)",
    re.IGNORECASE,
)
_ORDINALS = ("first", "second", "third", "fourth")
_SPELLED_PERIOD = re.compile(
    rf"the ({'|'.join(_ORDINALS)}) (quarter|half)(?= of {_YEAR})", re.I | re.A
)
_HAS_PERIOD = re.compile(rf"[-/. ](?:{_YEAR}\b|(?i:[lp]ast) )")
# A date after one of these words describes an event or is negated, so it does not date a record.
_EVENT_BEFORE = re.compile(
    r"\b(?:born|birth|opened|issued|expir\w{1,5}|registered|incorporated|formed|dormant|inactive"
    r"|customer|client|died|deceased|checks?|wires?|return|bill|invoice"
    r"|not|except)\W{1,3}$",
    re.IGNORECASE,
)
_UNIT_DAYS = {"day": 1, "week": 7, "month": 31, "year": 366}
_DAY_NUMBER = r"(?:0?[1-9]|[12]\d|3[01])"
_NUMERIC_DATE = re.compile(
    r"(?<![-/.:\w])(?:(?:19|20)\d\d([-/.])(?:0?[1-9]|1[0-2])\1"
    + _DAY_NUMBER
    + r"(?:T[\d:.]{2,15}Z?)?"
    rf"|{_DAY_NUMBER}([-/.]){_DAY_NUMBER}\2(?:19|20)\d\d|{_DAY_NUMBER}/{_DAY_NUMBER}/\d\d"
    rf"|\d\d?-?{MONTH_PATTERN}-?\d\d(?:\d\d)?|(?:0?[1-9]|1[0-2])/20\d\d|(?:xx|\d\d)/xx/\w{{2,4}}"
    r"|(?:1[89]|20)\d\d ?[-/] ?(?:19|20)?\d\d|[0-2]?\d:[0-5]\d(?::[0-5]\d)?(?:[ap]m)?)"
    r"(?![-/.:]?\w)",
    re.IGNORECASE,
)


def find_numeric_dates(text: str, start: int, end: int) -> list[tuple[int, int]]:
    """Return the spans of the dates, ranges of years and times of day in `text[start:end]`."""
    return [match.span() for match in _NUMERIC_DATE.finditer(text, start, end)]


def has_period(text: str) -> bool:
    """Return whether `text` has a year, "last" or "past", as every date filter does."""
    return _HAS_PERIOD.search(text) is not None


def extract_date_filters(text: str, today: date | None) -> tuple[str, date, date]:
    """Return `text` without its date filters, and the first and last days that they admit.

    "03/04/2026" can be read in two ways and is no filter. A relative period needs `today`.
    Several bounded periods ("in 2024 or in 2026") admit the range that covers them all.
    """
    ranges: list[tuple[date, date]] = []

    def remove_filter(match: re.Match[str]) -> str:
        if _EVENT_BEFORE.search(text, max(0, match.start() - 20), match.start()):
            return match[0]
        try:
            days = _parse_filter(match, today)
        except (ValueError, OverflowError):
            message = f"The date filter {match[0]!r} in question is not a valid calendar date."
            raise RefusalError("invalid_question", message) from None
        if days is None:
            return match[0]
        ranges.append(days)
        return ";"

    remainder = _FILTER.sub(remove_filter, _SPELLED_PERIOD.sub(_abbreviate_period, text))
    first_day = min((first for first, _ in ranges if first != date.min), default=date.min)
    last_day = max((last for _, last in ranges if last != date.max), default=date.max)
    # "Before 2020 or after 2025" is not one range.
    is_range = bool(ranges) and first_day <= last_day
    return (remainder, first_day, last_day) if is_range else (text, date.min, date.max)


def _abbreviate_period(match: re.Match[str]) -> str:
    return f"{match[2][0]}{_ORDINALS.index(match[1].lower()) + 1}"


def _parse_filter(match: re.Match[str], today: date | None) -> tuple[date, date] | None:
    if match["unit"]:
        day_count = int(match["count"] or 1) * _UNIT_DAYS[match["unit"].casefold()]
        return (today - timedelta(day_count), date.max) if today else None
    last = _parse_period(match["last"] or match["period"])
    if last is None:
        return None
    if match["first"]:
        year = "" if re.search(_YEAR, match["first"]) else f" {last[0].year}"
        first = _parse_period(match["first"] + year)
        return (first[0], last[1]) if first else None
    start, end = last
    relation = match["relation"].casefold()
    if match["open"] or relation in ("since", "on or after") or (relation, start) == ("from", end):
        return start, date.max
    if relation == "after":
        return end + timedelta(1), date.max
    if relation in ("before", "prior to"):
        return date.min, start - timedelta(1)
    return (start if relation in ("in", "during", "from", "for") else date.min), end


def _parse_period(period: str) -> tuple[date, date] | None:
    """Return the first and last day of a year, quarter, month or day, unless it is ambiguous."""
    period = period.casefold()
    numbers = [int(number) for number in re.findall(r"\d+", period)]
    year = max(numbers)
    fields = [number for number in numbers if number != year]
    if months := [number for number, name in enumerate(_MONTHS, 1) if name in period]:
        fields = months[:1] + fields
    elif len(fields) == 2 and numbers[0] != year:
        if max(fields) <= 12 and fields[0] != fields[1]:
            return None
        fields.sort()
    if len(fields) == 2:
        return date(year, fields[0], fields[1]), date(year, fields[0], fields[1])
    if month_count := {"q": 3, "h": 6}.get(period[0]):
        first_month, last_month = month_count * (fields[0] - 1) + 1, month_count * fields[0]
    else:
        first_month, last_month = (fields[0], fields[0]) if fields else (1, 12)
    first_day = date(year, first_month, 1)
    return first_day, date(year, last_month, calendar.monthrange(year, last_month)[1])

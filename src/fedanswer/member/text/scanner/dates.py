"""Calendar dates with a day, a month and a year; birth years; and times of day."""

from fedanswer.member.native.structs import Buffer
from fedanswer.member.text import layout
from fedanswer.member.text.layout import Workspace
from fedanswer.member.text.scanner.characters import (
    continues_word,
    follows_digit,
    has_literal,
    is_alphanumeric,
    is_digit,
    is_letter,
    match_digits,
    match_field,
    parse_integer,
    precedes_digit,
    skip_any,
    skip_digits,
    skip_letters,
)
from fedanswer.member.text.scanner.output import (
    add_key,
    add_value,
    append_character,
    append_code,
    append_integer,
)
from fedanswer.member.text.scanner.words import find_word_entry, match_word

# A two-digit year is the latest such year that is not after these.
LATEST_YEAR = 2049
LATEST_BIRTH_YEAR = 2024
_PLACEHOLDER_BIRTH_DATE = 1900_01_01  # Systems store it, or 1899-12-30, for an unknown date.
_HYPHEN = ord("-")


def _match_year(text: Buffer, start: int, may_be_short: bool) -> int:
    end = match_digits(text, start, 2, 4)
    if end == start + 4 and (text[start] in b"1" or has_literal(text, start, b"20")):
        return end
    return end if end == start + 2 and may_be_short else 0


def _match_day(scan: Workspace, start: int) -> int:
    end = match_digits(scan.text, start, 1, 2)
    return end and (match_word(scan, end, layout.ORDINAL_SUFFIX) or end)


def _match_numeric_date(text: Buffer, start: int) -> int:
    first_end = match_digits(text, start, 1, 4)
    second_end = match_field(text, first_end, b"-/.", 1, 2)
    if not second_end or text[second_end] != text[first_end]:
        return 0
    if first_end - start <= 2:
        end = _match_year(text, second_end + 1, True)
        is_sort_code = end == second_end + 3 and text[first_end] not in b"/"
        return 0 if is_sort_code and match_field(text, end, b" ", 8, 32) else end
    end = _match_year(text, start, False) and match_digits(text, second_end + 1, 1, 2)
    if match_field(text, match_field(text, end, b"Tt", 2, 2), b":", 2, 2):
        return skip_any(text, skip_any(text, end + 4, b"0123456789:.", 15), b"Zz", 1)
    return end


def _match_final_year(text: Buffer, start: int, may_be_short: bool) -> int:
    start = skip_any(text, start, b",", 1)
    return _match_year(text, start + 1, may_be_short) if text[start] in b" " else 0


def _match_named_date(scan: Workspace, start: int, is_birth_date: bool) -> int:
    """Match "Feb. 7, 1984", "7th of February 1984" or "07FEB84"."""
    text = scan.text
    if is_letter(text[start]):
        day_start = _match_month_and_space(scan, start)
        day_end = day_start and _match_day(scan, day_start)
        return day_end and _match_final_year(text, day_end, is_birth_date)
    day_end = _match_day(scan, start)
    if day_end and text[day_end] in b" ":
        month_start = day_end + (4 if has_literal(text, day_end, b" of ") else 1)
        end = match_word(scan, month_start, layout.MONTH)
        return end and _match_final_year(text, skip_any(text, end, b".", 1), is_birth_date)
    end = day_end and match_word(scan, skip_any(text, day_end, b"-/", 1), layout.MONTH)
    return end and _match_year(text, skip_any(text, end, b"-/", 1), True)


def _match_month_and_space(scan: Workspace, start: int) -> int:
    month_end = match_word(scan, start, layout.MONTH)
    end = skip_any(scan.text, month_end, b".", 1)
    return end + 1 if month_end and scan.text[end] in b" " else 0


def _continues_code(text: Buffer, end: int) -> bool:
    if precedes_digit(text, end, b"-./"):  # Unless it starts the second date of a range.
        field_end = match_digits(text, end + 1, 1, 2)
        return not field_end or text[field_end] not in b"/"
    return is_alphanumeric(text[end]) or (text[end] in b"-" and is_letter(text[end + 1]))


def match_time(scan: Workspace, start: int) -> int:
    """Match a time of day, or a day without a year. It is no group of the number beside it."""
    text = scan.text
    if is_letter(text[start]):
        day_start = _match_month_and_space(scan, start)
        end = day_start and match_digits(text, day_start, 1, 2)
        if not end or follows_digit(text, start, b" ") or parse_integer(text, day_start, end) > 31:
            return 0
        return (
            0 if continues_word(text, end, b"-:./,") or match_field(text, end, b" ", 1, 2) else end
        )
    hour_end = match_digits(text, start, 1, 2)
    end = match_field(text, hour_end, b":", 2, 2)
    if not end or text[start - 1] in b":" or parse_integer(text, start, hour_end) > 29:
        return 0
    end = match_field(text, end, b":", 2, 2) or end
    is_valid = text[hour_end + 1] in b"012345" and text[end - 2] in b"012345"
    return end if is_valid and not continues_word(text, end, b"-:") else 0


def _encode_date(year: int, month: int, day: int) -> int:
    """Return YYYYMMDD, or 0 if the calendar has no such day."""
    if month == 2:
        day_count = 28 + (year % 4 == 0 and (year % 100 != 0 or year % 400 == 0))
    else:
        day_count = 30 + (month + month // 8) % 2
    is_valid = 1000 <= year < 2100 and 1 <= month <= 12 and 1 <= day <= day_count
    return 10_000 * year + 100 * month + day if is_valid else 0


def _find_field(scan: Workspace, start: int) -> int:
    """Return the offset of the next number or month's name in a matched date."""
    while not is_digit(scan.text[start]) and not match_word(scan, start, layout.MONTH):
        start = max(skip_letters(scan.text, start), start + 1)
    return start


def _skip_field(text: Buffer, start: int) -> int:
    return skip_digits(text, start) if is_digit(text[start]) else skip_letters(text, start)


def _parse_field(scan: Workspace, start: int) -> int:
    end = _skip_field(scan.text, start)
    if is_digit(scan.text[start]):
        return parse_integer(scan.text, start, end)
    return find_word_entry(scan, start, end).number


def read_date(scan: Workspace, start: int, is_birth_date: bool) -> int:
    """Add the date at `start` and return its end, or else 0. "3/1/26" has two readings."""
    text = scan.text
    end = _match_numeric_date(text, start) or _match_named_date(scan, start, is_birth_date)
    if not end or _continues_code(text, end):
        return 0
    second_start = _find_field(scan, _skip_field(text, start))
    third_start = _find_field(scan, _skip_field(text, second_start))
    first, second = _parse_field(scan, start), _parse_field(scan, second_start)
    third = _parse_field(scan, third_start)
    if first >= 1000:
        date, other_date = _encode_date(first, second, third), 0
    else:
        latest_year = LATEST_BIRTH_YEAR if is_birth_date else LATEST_YEAR
        year = third if third >= 1000 else latest_year - (latest_year - third) % 100
        date = _encode_date(year, first, second) if is_digit(text[second_start]) else 0
        other_date = _encode_date(year, second, first) if is_digit(text[start]) else 0
    kind = layout.BIRTH_DATE if is_birth_date else layout.DATE
    return _add_date(scan, kind, start, end, date, other_date)


def read_compact_birth_date(scan: Workspace, start: int, is_approximate: bool) -> int:
    """Add the "1984" or "19840207" after a birth date's label, and return its end, or else 0."""
    text = scan.text
    end = match_digits(text, start, 4, 8)
    if not end or continues_word(text, end, b"-._"):
        return 0
    number = parse_integer(text, start, end)
    if end == start + 8:
        date = _encode_date(number // 10_000, number // 100 % 100, number % 100)
        first, second, year = number // 1_000_000, number // 10_000 % 100, number % 10_000
        if year >= 1900:
            date = _encode_date(year, first, second)
        other_date = _encode_date(year, second, first) if year >= 1900 else 0
        return _add_date(scan, layout.BIRTH_DATE, start, end, date, other_date)
    if not _match_year(text, start, False):
        return 0
    value = add_value(scan, layout.BIRTH_DATE, start, end, append_code(scan, start, end))
    add_key(scan, b"date:", value.reading_start, value.reading_end)
    if not is_approximate:  # "Born circa 1968" conflicts with no date.
        value.number = 10_000 * number
    return end


def _add_date(scan: Workspace, kind: int, start: int, end: int, date: int, other_date: int) -> int:
    if date == 0 or date == other_date:
        date, other_date = other_date, 0
    if date == 0:
        return 0
    kind = layout.DATE if date <= _PLACEHOLDER_BIRTH_DATE else kind
    value = add_value(scan, kind, start, end, scan.reading_size)
    value.number, value.other_number = date, other_date
    _add_reading(scan, kind, date)
    if other_date:
        _add_reading(scan, kind, other_date)
    value.reading_end = scan.reading_size
    return end


def _add_reading(scan: Workspace, kind: int, date: int) -> None:
    offset = scan.reading_size
    append_integer(scan, date // 10_000, 4)
    append_character(scan, _HYPHEN)
    append_integer(scan, date // 100 % 100, 2)
    append_character(scan, _HYPHEN)
    append_integer(scan, date % 100, 2)
    add_key(scan, b"date:", offset, scan.reading_size)
    if kind == layout.BIRTH_DATE:
        add_key(scan, b"date:", offset, offset + 4)

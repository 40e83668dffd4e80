"""Flags the digits of dates, amounts, telephones and the like, which are no part of a secret.

Where odd separators could give a card or a tax ID the same shape, the flag is AMBIGUOUS_FORMAT.
"""

from fedanswer.member.native.structs import Buffer
from fedanswer.member.text import layout
from fedanswer.member.text.layout import AMBIGUOUS_FORMAT, OTHER_FORMAT, ValueRow, Workspace
from fedanswer.member.text.scanner.amounts import is_currency_sign
from fedanswer.member.text.scanner.characters import (
    count_digits,
    follows_digit,
    has_any,
    has_letter,
    has_literal,
    is_digit,
    is_hexadecimal,
    is_letter,
    is_lower,
    is_upper,
    is_word_character,
    match_digits,
    match_field,
    precedes_digit,
    skip_any,
    skip_digits,
    skip_letters,
)
from fedanswer.member.text.scanner.words import find_word, match_word

_MAX_CODE_LENGTH = 130
_MIN_HEXADECIMAL_LENGTH = 12
_MIN_IBAN_LENGTH, _MAX_IBAN_LENGTH = 15, 34


def _mark_words(scan: Workspace, start: int, end: int, flags: int) -> None:
    index = find_word(scan, start)
    while index < scan.word_count and scan.words[index].start < end:
        scan.words[index].flags |= flags
        index += 1


def mark_time(scan: Workspace, start: int, end: int) -> None:
    """Flag a match of `match_time`. A month's name or a caption's brackets leave no doubt."""
    text = scan.text
    is_certain = is_letter(text[start]) or (text[start - 1] in b"[(" and text[end] in b"]).")
    end = match_field(text, end, b".", 3, 3) or end
    _mark_words(scan, start, end, OTHER_FORMAT if is_certain else AMBIGUOUS_FORMAT)


def _classify_amount(text: Buffer, start: int, end: int) -> int:
    if is_currency_sign(text[start]) and match_digits(text, start + 1, 1, 9):
        return OTHER_FORMAT
    has_cents = text[end - 3] in b"." and match_digits(text, start, 1, 3) > 0
    has_currency = has_letter(text, start, end) or is_currency_sign(text[start - 1])
    if has_cents and not follows_digit(text, start, b".,"):
        return AMBIGUOUS_FORMAT
    return AMBIGUOUS_FORMAT if has_currency and count_digits(text, start, end) < 9 else 0


def _classify_date(text: Buffer, start: int, end: int) -> int:
    if has_letter(text, start, end):
        return OTHER_FORMAT
    if has_any(text, start, end, b".") or follows_digit(text, start, b"-/"):
        return 0
    year_start = start if match_digits(text, start, 4, 4) else end - 4
    is_recent = has_literal(text, year_start, b"19") or has_literal(text, year_start, b"20")
    if is_recent and match_digits(text, year_start, 4, 4):
        return OTHER_FORMAT
    return AMBIGUOUS_FORMAT if has_any(text, start, end, b"/") else 0


def _classify_value(scan: Workspace, value: ValueRow) -> int:
    text, start, end = scan.text, value.start, value.end
    length = value.reading_end - value.reading_start
    if value.kind == layout.AMOUNT:
        return _classify_amount(text, start, end)
    if value.kind == layout.DATE or value.kind == layout.BIRTH_DATE:
        return _classify_date(text, start, end)
    is_phone = text[start] in b"+" and 8 <= length <= 14
    return AMBIGUOUS_FORMAT if is_phone or value.kind == layout.IP else 0


def _match_iban(scan: Workspace, start: int) -> int:
    """Match the rest of an IBAN whose check digits are at `start`."""
    text, end, length = scan.text, start + 2, 4
    if skip_letters(text, start - 2) != start or is_word_character(text[start - 3]):
        return 0
    if not is_digit(text[start + 1]) or match_word(
        scan, start - 2, layout.ANY_LABEL | layout.LABEL_LINK
    ):
        return 0  # "cc4539..."
    while length < _MAX_IBAN_LENGTH:
        first = last = skip_any(text, end, b"- ", 1)
        while last < first + 4 and (
            is_digit(text[last]) or is_upper(text[last]) or (length == 4 and is_lower(text[last]))
        ):
            last += 1
        if last == first or (last < first + 4 and is_word_character(text[last])):
            break
        end, length = last, length + last - first
        if last < first + 4:
            break
    return end if length >= _MIN_IBAN_LENGTH and not is_word_character(text[end]) else 0


def _match_phone(text: Buffer, start: int) -> int:
    """Match "415-555-0134" or "415) 555-0134"."""
    end = match_digits(text, start, 3, 3)
    if not end or text[end] not in b"-.)" or follows_digit(text, start, b"-."):
        return 0
    exchange_start = skip_any(text, end + 1, b" ", text[end] in b")")
    end = match_field(text, match_digits(text, exchange_start, 3, 3), b"-.", 4, 4)
    return 0 if precedes_digit(text, end, b"-.") else end


def _is_in_hexadecimal_code(text: Buffer, start: int, end: int) -> bool:
    first, last = start, end
    while start - first < _MAX_CODE_LENGTH and (
        is_hexadecimal(text[first - 1]) or text[first - 1] in b"-:"
    ):
        first -= 1
    while last - end < _MAX_CODE_LENGTH and (is_hexadecimal(text[last]) or text[last] in b"-:"):
        last += 1
    has_prefix = has_literal(text, first - 2, b"0x")
    while not has_prefix and first < start and is_word_character(text[first - 1]):
        first += 1  # The "d" of "card-4539..." is no digit.
    if last - first < _MIN_HEXADECIMAL_LENGTH or is_word_character(text[last]):
        return False
    if has_literal(text, first, b"cc") and match_digits(text, first + 2, 13, 19) == last:
        return False
    is_track_data = match_field(text, match_digits(text, first, 14, 16), b"D", 1, 32) > 0
    is_exponent = match_field(text, skip_digits(text, first), b"eE", 1, 32) == last
    return has_prefix or (has_letter(text, first, last) and not is_track_data and not is_exponent)


def _is_code_fragment(text: Buffer, start: int, end: int) -> bool:
    """Return whether the digits are in a mailbox, a hexadecimal code or a word such as "2nd"."""
    before, after = text[start - 1], text[end]
    follows_name = is_letter(before) or (before in b"._" and is_letter(text[start - 2]))
    if after in b"@" and follows_name and end - start <= 8 and is_letter(text[end + 1]):
        return True
    if is_letter(before) or is_letter(after):
        return end - start <= 2 or _is_in_hexadecimal_code(text, start, end)
    return (before in b"-:" or after in b"-:") and _is_in_hexadecimal_code(text, start, end)


def _mark_digits(scan: Workspace, index: int) -> None:
    """Flag the formats that start at word `index` and are not values of their own kind."""
    text, word = scan.text, scan.words[index]
    start, end = word.start, word.end
    format_end = _match_phone(text, start) or _match_iban(scan, start)
    day_end = match_field(text, end, b"/", 1, 2) if end - start <= 2 else 0
    is_speaker = end == start + 1 and has_literal(text, end, b": ")
    is_speaker = is_speaker and text[start - 1] in b" _" and is_lower(text[start - 2])
    following = scan.words[index + 1]
    is_day = end - start <= 2 and following.flags & layout.MONTH != 0 and following.start == end + 1
    if format_end:
        _mark_words(scan, start, format_end, OTHER_FORMAT)
    elif day_end and not (follows_digit(text, start, b"/") or precedes_digit(text, day_end, b"/")):
        _mark_words(scan, start, day_end, AMBIGUOUS_FORMAT)
    elif has_literal(text, end, b"[.]") or has_literal(text, start - 3, b"[.]"):
        word.flags |= AMBIGUOUS_FORMAT
    elif (
        is_speaker
        or (is_day and not is_lower(text[end + 1]))
        or _is_code_fragment(text, start, end)
    ):
        word.flags |= OTHER_FORMAT


def mark_formats(scan: Workspace) -> None:
    """Flag the words of the written values, and of the other formats."""
    for index in range(scan.value_count):
        value = scan.values[index]
        flags = _classify_value(scan, value)
        if flags:
            _mark_words(scan, value.start, value.end, flags)
    for index in range(scan.word_count):
        if scan.words[index].flags & (layout.DIGITS | OTHER_FORMAT) == layout.DIGITS:
            _mark_digits(scan, index)

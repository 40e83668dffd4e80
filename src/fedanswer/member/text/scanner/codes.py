"""The keys of a *code*: an identifier's letters and digits, which are `readings[start:end]`.

No rule knows a bank's format. A telephone with a country code is indexed under its E.164 digits and
under a marked national key. Only a query without a country code searches the marked key, so two
numbers that differ in their country code alone do not match.
"""

from fedanswer.member.native.structs import Buffer
from fedanswer.member.text.layout import Workspace
from fedanswer.member.text.scanner.characters import (
    equals_literal,
    has_literal,
    is_digit,
    is_letter,
    is_number,
)
from fedanswer.member.text.scanner.output import add_key, append_character

MAX_GROUP_LENGTH = 5  # A longer group may be an identifier by itself.
MIN_WHOLE_LENGTH = 7  # From this length, a number is complete without the groups beside it.
MIN_PHONE_LENGTH = 9
MIN_INNER_LENGTH = 8  # Of a number amid the letters and other numbers of a code.
MIN_WALLET_LENGTH = 26
SHORT_PREFIX_LENGTH, LONG_PREFIX_LENGTH = 4, 6

# E.164 country codes are prefix-free: 1, 7, these, and otherwise three digits.
_TWO_DIGIT_COUNTRIES = (
    b"20 27 30 31 32 33 34 36 39 40 41 43 44 45 46 47 48 49 51 52 53 54 55 56 57 58 "
    b"60 61 62 63 64 65 66 81 82 84 86 90 91 92 93 94 95 98 "
)
# Without a prefix, only North American and large mobile ranges are told apart from accounts.
_RANGES_BEFORE_NINE_DIGITS = (
    b"12 13 14 15 16 17 18 19 447 639 861 916 917 918 919 923 2347 2348 2349 8801 "
)
_RANGES_BEFORE_EIGHT_DIGITS = b"336 337 614 2547 9665 9715 "


def _is_listed(code: Buffer, start: int, end: int, numbers: bytes) -> bool:
    """Return whether `code[start:end]` is one of `numbers`, each of which ends with a space."""
    position = start
    for index in range(len(numbers)):
        if not is_digit(numbers[index]):
            if position == end:
                return True
            position = start
        elif position < end and code[position] == numbers[index]:
            position += 1
        else:
            position = end + 1
    return False


def skip_zeros(code: Buffer, start: int, end: int) -> int:
    while start < end and code[start] in b"0":
        start += 1
    return start


def _skip_wallet_prefix(code: Buffer, start: int, end: int) -> int:
    return (
        start + 2 if end - start > MAX_GROUP_LENGTH and has_literal(code, start, b"0x") else start
    )


def append_international(scan: Workspace, start: int, end: int, has_plus: bool) -> int:
    """Append the E.164 form of a number. Return the offset of its national part, or else 0."""
    code = scan.readings
    if not has_plus:
        if end - start >= 12 and has_literal(code, start, b"00"):
            start += 2
        elif end - start >= 12 and has_literal(code, start, b"011"):
            start += 3
        elif not 11 <= end - start <= 13 or not (
            _is_listed(code, start, end - 9, _RANGES_BEFORE_NINE_DIGITS)
            or _is_listed(code, start, end - 8, _RANGES_BEFORE_EIGHT_DIGITS)
        ):
            return 0
    if end - start < 7 or code[start] in b"0":
        return 0
    if code[start] in b"17":
        country_end = start + 1
    else:
        country_end = start + 3 - _is_listed(code, start, start + 2, _TWO_DIGIT_COUNTRIES)
    national_start = country_end + (code[country_end] in b"0" and end - country_end > 6)
    if not 6 <= end - national_start <= 12:
        return 0
    for index in range(start, end):
        if not country_end <= index < national_start:
            append_character(scan, code[index])
    return scan.reading_size - (end - national_start)


def add_exact_key(scan: Workspace, start: int, end: int) -> None:
    """Add the key of the whole code. A code with letters is also a word, with that key."""
    code = scan.readings
    if not is_number(code, start, end):
        add_key(scan, b"", _skip_wallet_prefix(code, start, end), end)
    elif end - start > MAX_GROUP_LENGTH:
        add_key(scan, b"number:", skip_zeros(code, start, end), end)
    else:
        add_key(scan, b"number:", start, end)


def add_code_keys(scan: Workspace, start: int, end: int, has_plus: bool) -> None:
    """Add the exact key, and those of the shorter forms that the code is known by."""
    code, first = scan.readings, start
    add_exact_key(scan, start, end)
    while first < end and is_letter(code[first]):
        first += 1
    last = first
    while last < end and is_digit(code[last]):
        last += 1
    if last - first >= MIN_WHOLE_LENGTH and _is_suffix(code, last, end):
        if last - first < end - start:
            add_exact_key(scan, first, last)
        offset = scan.reading_size
        national_start = append_international(scan, first, last, has_plus)
        if national_start:
            add_key(scan, b"number:", offset, scan.reading_size)
            add_key(scan, b"national:", national_start, scan.reading_size)
            scan.reading_size = offset
        return
    if first > start and end - first >= MIN_WHOLE_LENGTH:
        add_key(scan, b"", first, end)
    _add_inner_number_keys(scan, start, end)


def _add_inner_number_keys(scan: Workspace, start: int, end: int) -> None:
    """Add the long numbers of "trf6612099341to7731004599". Those of a hash are only chance."""
    code, is_hexadecimal = scan.readings, True
    for index in range(_skip_wallet_prefix(code, start, end), end):
        is_hexadecimal &= code[index] in b"0123456789abcdef"
    if _has_iban_form(code, start, end):
        return
    while start < end and not is_hexadecimal:
        stop = start
        while stop < end and is_digit(code[stop]):
            stop += 1
        is_date = stop - start == len(b"20260315") and has_literal(code, start, b"20")
        if stop - skip_zeros(code, start, stop) >= MIN_INNER_LENGTH and not is_date:
            add_exact_key(scan, start, stop)
        start = stop + 1


def _has_iban_form(code: Buffer, start: int, end: int) -> bool:
    """Return whether `code[start:end]` starts like "nl91abna", whose bank code has letters."""
    if end - start < len(b"nl91abna0417164300") or not is_number(code, start + 2, start + 4):
        return False
    return is_letter(code[start]) and is_letter(code[start + 1]) and is_letter(code[start + 4])


def _is_suffix(code: Buffer, start: int, end: int) -> bool:
    """Return whether `code[start:end]` has only letters, or is a telephone's extension."""
    index = start
    while index < end and is_letter(code[index]):
        index += 1
    return index == end or is_extension(code, start, end)


def is_extension(code: Buffer, start: int, end: int) -> bool:
    index = start
    while index < end and is_letter(code[index]):
        index += 1
    return (1 <= end - index <= 5 and is_number(code, index, end)) and (
        equals_literal(code, start, index, b"x")
        or equals_literal(code, start, index, b"ext")
        or equals_literal(code, start, index, b"extension")
    )


def add_partial_keys(scan: Workspace, start: int, end: int, has_plus: bool) -> None:
    """Add the keys of the code's prefixes and of its last four digits."""
    code, offset = scan.readings, scan.reading_size
    if end - start >= MAX_GROUP_LENGTH and is_number(code, end - MAX_GROUP_LENGTH, end):
        add_key(scan, b"last_four:", end - 4, end)
    if end - start <= MAX_GROUP_LENGTH:
        return
    _add_prefix_keys(scan, _skip_wallet_prefix(code, start, end), end)
    if (has_plus or code[start] in b"01") and is_number(code, start, end):
        national_start = append_international(scan, start, end, has_plus)
        if national_start:
            _add_prefix_keys(scan, national_start, scan.reading_size)
            scan.reading_size = offset


def _add_prefix_keys(scan: Workspace, start: int, end: int) -> None:
    add_key(scan, b"prefix:", start, min(start + SHORT_PREFIX_LENGTH, end))
    add_key(scan, b"prefix:", start, min(start + LONG_PREFIX_LENGTH, end))


def add_searched_phone_keys(scan: Workspace, start: int, end: int, has_plus: bool) -> None:
    """Add the keys that a query for a telephone searches, besides the exact one."""
    offset = scan.reading_size
    national_start = append_international(scan, start, end, has_plus)
    if not national_start:
        if MIN_WHOLE_LENGTH <= end - start <= 12:
            add_key(scan, b"national:", skip_zeros(scan.readings, start, end), end)
        return
    add_key(scan, b"number:", offset, scan.reading_size)
    # Without a plus sign, a short national number is usually a zero-padded account's suffix.
    if has_plus or scan.reading_size - national_start >= MIN_PHONE_LENGTH:
        add_key(scan, b"number:", national_start, scan.reading_size)
    if not has_plus:  # 11 digits that start with 1 may also be a Chinese national number.
        add_key(scan, b"national:", start, end)

"""Amounts of money. The currency is not part of an amount's value."""

from fedanswer.member.native.structs import Buffer
from fedanswer.member.text import layout
from fedanswer.member.text.layout import Workspace
from fedanswer.member.text.scanner.characters import (
    ZERO,
    count_digits,
    equals_literal,
    follows_digit,
    has_any,
    has_literal,
    is_alphanumeric,
    is_digit,
    is_word_character,
    match_digits,
    match_field,
    precedes_digit,
    skip_any,
    skip_digits,
    skip_letters,
)
from fedanswer.member.text.scanner.codes import MAX_GROUP_LENGTH, add_code_keys, skip_zeros
from fedanswer.member.text.scanner.output import add_key, add_value, append_character, append_code
from fedanswer.member.text.scanner.words import find_word_entry, match_word

# In descending priority: "1,234.50", "1.234,50", "1.234.567", "1 234", "1234.5" and "1234".
_COMMAS, _DECIMAL_COMMA, _PERIODS, _SPACES, _FRACTION, _INTEGER = range(6)
_PERIOD = ord(".")


def is_currency_sign(character: int) -> bool:
    return character in b"$" or character == layout.CURRENCY_SIGN


def _skip_thousands(text: Buffer, start: int, separators: bytes, max_count: int) -> int:
    while max_count and match_field(text, start, separators, 3, 3):
        start, max_count = start + 4, max_count - 1
    return start


def _match_commas(text: Buffer, start: int) -> int:
    """Match the groups after the first. In India, all but the last have two digits."""
    end = 0
    for _ in range(6):
        group_end = match_field(text, start, b",'", 2, 3)
        end = group_end if group_end == start + 4 else end
        start = group_end
    return match_field(text, end, b".", 1, 8) or end


def _match_quantity(text: Buffer, start: int, notation: int) -> int:
    first_end = match_digits(text, start, 1, 15 if notation >= _FRACTION else 3)
    if notation == _INTEGER or not first_end:
        return first_end
    if notation == _FRACTION:
        return match_field(text, first_end, b".", 1, 18) or match_field(text, first_end, b",", 1, 2)
    if notation == _COMMAS:
        return _match_commas(text, first_end)
    if notation == _DECIMAL_COMMA:
        end = _skip_thousands(text, first_end, b". ", 5)
        return match_field(text, end, b",", 1, 2) if end > first_end else 0
    if notation == _PERIODS:
        end = _skip_thousands(text, first_end, b".", 5)
        return end if end > first_end + 4 else 0
    end = _skip_thousands(text, first_end, b" ", 2)
    is_code = text[start - 1] in b"$" or precedes_digit(text, end, b"- ")
    return 0 if end == first_end or is_code else end


def _skip_scale(scan: Workspace, start: int) -> int:
    """Skip the "k" of "9.5k" or the " million" of "2 million"."""
    word_start = skip_any(scan.text, start, b" ", 1)
    end = match_word(scan, word_start, layout.SCALE)
    return end if end and (end - word_start > 2) == (word_start > start) else start


def _match_currency_suffix(scan: Workspace, start: int) -> int:
    text = scan.text
    start = skip_any(text, start, b" ", 1)
    is_sign = is_currency_sign(text[start])
    end = start + 1 if is_sign else match_word(scan, start, layout.CURRENCY_WORD)
    return 0 if is_alphanumeric(text[end]) or precedes_digit(text, end, b" ") else end


def _continues_code(text: Buffer, index: int) -> bool:
    if is_alphanumeric(text[index]) or precedes_digit(text, index, b"-./:"):
        return True
    if text[index] not in b"-.":
        return False
    end = skip_letters(text, index + 1)
    if text[end] in b"-." or is_digit(text[end]):
        return 2 <= end - index <= 5
    return text[index] in b"-" and 2 <= end - index <= 3 and not is_word_character(text[end])


def _match_ledger_side(text: Buffer, start: int) -> int:
    """Match the "CR" or "DR" of a statement's "9,512.44CR"."""
    is_side = has_literal(text, start, b"cr") or has_literal(text, start, b"dr")
    return start + 2 if is_side and not is_alphanumeric(text[start + 2]) else 0


def _read_swift_amount(scan: Workspace, start: int) -> int:
    """Read the field "32A:260301USD9512,44" of a payment message: a date, currency and amount."""
    text = scan.text
    if not (
        text[start - 1] in b":"
        and text[start + 3] in b":"
        and count_digits(text, start, start + 2) == 2
    ):
        return 0
    currency_start = match_digits(text, start + 4, 6, 6) or start + 4
    first = skip_letters(text, currency_start)
    integer_end = match_digits(text, first, 1, 15)
    if first != currency_start + 3 or not integer_end or text[integer_end] not in b",":
        return 0
    end = match_field(text, integer_end, b",", 1, 2) or integer_end
    _add_amount(scan, currency_start, end, first, end)
    return end


def _match_bare_ending(scan: Workspace, start: int, quantity_end: int, notation: int) -> int:
    """Match what shows a quantity to be an amount, when no currency precedes it."""
    text = scan.text
    integer_end, scale_end = skip_digits(text, start), _skip_scale(scan, quantity_end)
    if notation == _FRACTION:
        is_evident = quantity_end - integer_end <= 3 or has_literal(text, start, b"0.")
    elif notation == _INTEGER and scale_end > quantity_end and text[quantity_end] not in b"mM":
        is_evident = integer_end - start <= 3 and not follows_digit(text, start, b" ")
    else:
        is_evident = notation <= _DECIMAL_COMMA
    if is_evident:
        end = _match_currency_suffix(scan, scale_end)
        end = end or _match_ledger_side(text, scale_end)
        return end if end or _continues_code(text, scale_end) else scale_end
    is_group = text[start - 1] in b" " and count_digits(text, start - 4, start - 1) == 3
    # The last group of "0001 3M02 606 EUR" belongs to an IBAN.
    is_grouped = text[start - 1] in b" " and text[start - 6] in b" " and text[start - 11] in b" "
    is_group |= is_grouped and count_digits(text, start - 10, start - 1) >= 7
    return 0 if is_group or integer_end - start > 7 else _match_currency_suffix(scan, quantity_end)


def read_amount(scan: Workspace, start: int) -> int:
    """Add the amount at `start` and return its end, or else return 0."""
    text, first = scan.text, start
    has_sign, swift_end = is_currency_sign(text[start]), _read_swift_amount(scan, start)
    if swift_end:
        return swift_end
    if not is_digit(text[start]):
        currency_end = start + 1 if has_sign else match_word(scan, start, layout.CURRENCY_CODE)
        first = skip_any(text, currency_end, b" ", 1)
        if not currency_end or not is_digit(text[first]):
            return 0
        is_account = not match_digits(text, first, 1, 7)
        is_account |= match_field(text, match_digits(text, first, 4, 4), b" ", 4, 32) > 0
        if is_account and not has_sign:
            return 0
    first_end = match_digits(text, first, 1, 15)
    for notation in range(_COMMAS if precedes_digit(text, first_end, b",'. ") else _INTEGER, 6):
        quantity_end = _match_quantity(text, first, notation)
        if not quantity_end:
            continue
        end = _skip_scale(scan, quantity_end)
        if first == start:
            end = _match_bare_ending(scan, start, quantity_end, notation)
        elif not has_sign:
            end = 0 if _continues_code(text, end) else end
        else:
            end = _match_ledger_side(text, end) or end
            end = 0 if is_alphanumeric(text[end]) else _match_currency_suffix(scan, end) or end
        if end:
            _add_amount(scan, start, end, first, quantity_end)
            return end
    return 0


def _find_decimal_separator(text: Buffer, start: int, end: int, is_precise: bool) -> int:
    """Return its offset in a quantity, or `end`. "9.500" has one only if `is_precise`."""
    index = end - 1
    while index > start and is_digit(text[index]):
        index -= 1
    if text[index] not in b".,":
        return end
    if end - index != 4:
        return index
    is_precise |= equals_literal(text, start, index, b"0") or has_any(text, start, index, b",")
    return index if text[index] in b"." and is_precise else end


def add_padded_amount_key(scan: Workspace, start: int, end: int) -> None:
    """Index the code `text[start:end]` as an amount too, if it is like a database's "9512.4400"."""
    text, period = scan.text, match_digits(scan.text, start, 1, layout.MAX_AMOUNT_DIGITS)
    if not period or match_field(text, period, b".", 4, 4) != end or text[start] == ZERO:
        return
    if has_literal(text, end - 2, b"00"):
        offset = append_code(scan, start, period)
        while text[end - 1] == ZERO:
            end -= 1
        if end > period + 1:
            append_character(scan, _PERIOD)
            append_code(scan, period, end)
        add_key(scan, b"amount:", offset, scan.reading_size)
        scan.reading_size = offset


def _is_cryptocurrency(text: Buffer, start: int) -> bool:
    return has_literal(text, start, b"btc") or has_literal(text, start, b"eth")


def _add_amount(scan: Workspace, start: int, end: int, first: int, last: int) -> None:
    """Add the amount of the quantity `text[first:last]`, without separators and outer zeros."""
    text, scale_end, exponent = scan.text, _skip_scale(scan, last), 0
    if last < scale_end <= end:
        exponent = find_word_entry(scan, skip_any(text, last, b" ", 1), scale_end).number
    is_precise = (
        exponent > 0 or _is_cryptocurrency(text, start) or _is_cryptocurrency(text, end - 3)
    )
    separator = _find_decimal_separator(text, first, last, is_precise)
    offset = append_code(scan, first, separator)
    fraction_start, fraction_end = separator + 1 + exponent, last
    for index in range(separator + 1, fraction_start):
        append_character(scan, text[index] if index < last else ZERO)
    offset = skip_zeros(scan.readings, offset, scan.reading_size - 1)
    while fraction_end > fraction_start and text[fraction_end - 1] == ZERO:
        fraction_end -= 1
    if fraction_end > fraction_start:
        append_character(scan, _PERIOD)
        append_code(scan, fraction_start, fraction_end)
    add_value(scan, layout.AMOUNT, start, end, offset)
    add_key(scan, b"amount:", offset, scan.reading_size)
    integer_length = skip_digits(text, start) - start
    if integer_length > MAX_GROUP_LENGTH:  # A spreadsheet's "48392017.0".
        offset = append_code(scan, first, last)
        add_code_keys(scan, offset, offset + integer_length, False)
        add_code_keys(scan, offset, scan.reading_size, False)

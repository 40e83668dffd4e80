"""Decides from its kind and shape whether a part can reach a masked value."""

from fedanswer.common.protocol.query import MASKED_KINDS
from fedanswer.member.native.structs import Buffer
from fedanswer.member.text import layout
from fedanswer.member.text.layout import (
    MAX_CARD_LENGTH,
    MIN_CARD_LENGTH,
    NO_LOOKUP,
    OPTIONAL_LOOKUP,
    REGROUPING_LOOKUP,
    REQUIRED_LOOKUP,
    TAX_ID_LENGTH,
    Workspace,
)
from fedanswer.member.text.scanner.candidates import has_issued_form
from fedanswer.member.text.scanner.characters import (
    count_digits,
    has_any,
    has_literal,
    is_alphanumeric,
    is_digit,
    is_letter,
    is_number,
    match_digits,
    match_field,
)
from fedanswer.member.text.scanner.codes import MIN_WHOLE_LENGTH, append_international, skip_zeros
from fedanswer.member.text.scanner.output import append_code
from fedanswer.member.text.scanner.parts import PART_KINDS

_IDENTIFIER, _PHONE = PART_KINDS["identifier"], PART_KINDS["phone"]
MASKED_PART_KINDS = sum(1 << PART_KINDS[kind] for kind in MASKED_KINDS)
SHAPED_PART_KINDS = 1 << _IDENTIFIER | 1 << _PHONE | 1 << PART_KINDS["account"]

MIN_UNGUESSABLE_LENGTH = 10  # Of a code, by `measure_code`.

_MAX_COUNTED_LETTERS = 2  # Of a run, since a longer one may be a word.
_MAX_GROUP_LETTERS = 4  # Of a spaced code.

# In a shape, "9" is a digit, "a" a letter and "x" either. A space ends each shape.
_CODE_SHAPES = (
    b"".join(b"a" + b"9" * count + b" " for count in range(7, 15))  # Passports and licenses.
    + b"aa9999999 aa999999a aaaaa9999a "  # Passports, British NINO and Indian PAN.
    + b"aaaa999999axx aaaa9999999ax aaaa99999999a "  # Mexican RFC.
    + b"aaaaaa99a99a999a 9ax9ax9aa99 "  # Italian fiscal code and US Medicare number.
)
# A record may write these in three parts, of which the second is masked: "LN 729340301 HY".
_ENCLOSING_SHAPES = b"aa999999999aa a999999999aa "
_PRINTED_SHAPES = b"999.999.999-99 99.999.999-99 99.999.999/9999-99 "  # Brazilian CPF and CNPJ.


def measure_code(code: Buffer, start: int, end: int) -> int:
    """Return about the number of digits that a guess of `code[start:end]` must get right.

    Letters at its ends do not count, since they may be a word that an excerpt shows.
    """
    while start < end and not is_digit(code[start]):
        start += 1
    length, letter_count = 0, 0
    for index in range(skip_zeros(code, start, end), end):
        if is_digit(code[index]):
            length, letter_count = length + 1 + min(letter_count, _MAX_COUNTED_LETTERS), 0
        else:
            letter_count += 1
    return length


def _is_short_code(scan: Workspace, start: int, end: int) -> bool:
    """Return whether the text is a guessable code with letters, and no amount, date or address."""
    digit_count = count_digits(scan.readings, start, end)
    if not 0 < digit_count < end - start or end - start <= _MAX_COUNTED_LETTERS + 1:
        return False
    is_code = measure_code(scan.readings, start, end) < MIN_UNGUESSABLE_LENGTH
    # A record masks one token whole, even if a part of it could be another value: "RH-7970-RD".
    has_space = has_any(scan.text, 0, scan.length, b" ")
    for index in range(scan.value_count):
        value = scan.values[index]
        kind, is_whole = value.kind, has_space or value.end - value.start == scan.length
        is_address = kind == layout.EMAIL and has_any(scan.text, 0, scan.length, b".")
        is_code &= not (is_address or (is_whole and layout.PHONE < kind < layout.EMAIL))
        is_code &= not layout.EMAIL < kind < layout.HANDLE
    for index in range(scan.hint_count if has_space else 0):
        is_code &= scan.hints[index].kind != layout.ADDRESS_HINT
    for index in range(scan.word_count if has_space else 0):
        word = scan.words[index]
        is_code &= word.flags & layout.DIGITS != 0 or word.end - word.start <= _MAX_GROUP_LETTERS
    return is_code


def _has_shape(text: Buffer, start: int, end: int, shapes: bytes) -> bool:
    position = start
    for index in range(len(shapes)):
        symbol = shapes[index]
        if symbol in b" ":
            if position == end:
                return True
            position = start
            continue
        character = text[position] if position < end else 0
        if symbol in b"9a":
            is_equal = is_digit(character) if symbol in b"9" else is_letter(character)
        else:
            is_equal = is_alphanumeric(character) if symbol in b"x" else character == symbol
        position = position + 1 if is_equal else end + 1
    return False


def _has_masked_shape(scan: Workspace, start: int, end: int) -> bool:
    """Return whether the text, whose code is `readings[start:end]`, is like a card or an ID."""
    code, length = scan.readings, end - start
    if _has_shape(scan.text, 0, scan.length, _PRINTED_SHAPES):
        return True
    if is_number(code, start, end):
        is_card = MIN_CARD_LENGTH <= length <= MAX_CARD_LENGTH and code[start] not in b"0"
        return is_card or length == TAX_ID_LENGTH
    if _has_shape(code, start, end, b"aa999999999 "):  # VAT numbers.
        return has_literal(code, start, b"de") or has_literal(code, start, b"gb")
    return _has_shape(code, start, end, _CODE_SHAPES)


def _fits_tax_id(digit_count: int) -> bool:
    """A tax ID starts with at most two zeros, which a question may omit."""
    return TAX_ID_LENGTH - 2 <= digit_count <= TAX_ID_LENGTH


def _may_be_masked_number(scan: Workspace, start: int, end: int, has_plus: bool) -> bool:
    """Return whether a record may mask the number, perhaps without its zeros or country code."""
    if not is_number(scan.readings, start, end):
        return False
    digit_count = end - skip_zeros(scan.readings, start, end)
    if end - start == TAX_ID_LENGTH or has_issued_form(scan.readings, end - digit_count, end):
        return True
    if has_plus or scan.part_kind == _PHONE:
        national_start = append_international(scan, start, end, has_plus)
        if national_start and _fits_tax_id(scan.reading_size - national_start):
            return True
    return _fits_tax_id(digit_count)


def _has_masked_field(scan: Workspace) -> bool:
    """Return whether some groups are masked even beside others: "483920174 01"."""
    text = scan.text
    for index in range(scan.word_count):
        start = scan.words[index].start
        for last in range(index, min(index + 3, scan.word_count)):
            end = scan.words[last].end
            if last == index + 2:
                middle = scan.words[index + 1]
                is_field = scan.words[index].end == start + 3 and middle.end == middle.start + 2
                is_field &= _has_shape(text, scan.words[last].start, end, b"9999 ")
                is_field &= scan.words[index].flags & middle.flags & layout.DIGITS != 0
            else:
                is_field = _has_shape(text, start, end, b"999999999 99-9999999 ")
                is_field &= not (is_letter(text[start - 1]) or text[start - 1] in b"-")
            if is_field:
                return True
    return False


def _has_card_groups(scan: Workspace, start: int, end: int) -> bool:
    """Return whether consecutive groups of the number `readings[start:end]` are an issued card."""
    if end - start <= MIN_CARD_LENGTH or not is_number(scan.readings, start, end):
        return False
    text = scan.text
    for first in range(scan.length):
        if not is_digit(text[first]):
            continue
        if first == 0 or not is_digit(text[first - 1]):
            digit_count = 0
            for last in range(first, scan.length):
                if not is_digit(text[last]):
                    continue
                digit_count += 1
                if digit_count > min(MAX_CARD_LENGTH, end - start):
                    break
                is_group_end = last + 1 == scan.length or not is_digit(text[last + 1])
                if is_group_end and has_issued_form(scan.readings, start, start + digit_count):
                    return True
        start += 1
    return False


def _may_be_run(scan: Workspace, start: int, end: int) -> bool:
    """Return whether a record may mask a long number in parts (`disclosure.runs`)."""
    if count_digits(scan.readings, start, end) < layout.MIN_RUN_LENGTH:
        number_end = match_digits(scan.text, 0, MIN_UNGUESSABLE_LENGTH, MIN_CARD_LENGTH)
        return match_field(scan.text, number_end, b" ", 1, 2) > 0  # "4839201755 01"
    is_run = scan.part_kind == _IDENTIFIER and is_number(scan.readings, start, end)
    digit_count = 0  # Of the current value, which may have hyphens.
    for index in range(scan.length if has_any(scan.text, 0, scan.length, b" /:|") else 0):
        if is_digit(scan.text[index]):
            digit_count += 1
        elif not (is_letter(scan.text[index]) or scan.text[index] in b"-"):
            digit_count = 0
        is_run |= digit_count >= MIN_WHOLE_LENGTH and is_digit(scan.text[0])
    return is_run


def _may_be_regrouped(scan: Workspace, start: int, end: int) -> bool:
    """Return whether a record may divide an account in two, or continue its spaced groups."""
    if scan.part_kind == _PHONE or not is_number(scan.readings, start, end):
        return False
    digit_count = end - skip_zeros(scan.readings, start, end)
    if digit_count >= MIN_UNGUESSABLE_LENGTH and has_any(scan.text, 0, scan.length, b" "):
        for index in range(scan.value_count):
            value = scan.values[index]
            is_account = value.kind <= layout.ACCOUNT or scan.part_kind != _IDENTIFIER
            if is_account and value.end - value.start == scan.length:
                return True
    return digit_count >= layout.MIN_RUN_LENGTH


def classify_shape(scan: Workspace) -> int:
    """Return the lookup of a scanned part that has one of SHAPED_PART_KINDS."""
    text = scan.text
    start, has_plus = append_code(scan, 0, scan.length), has_any(text, 0, scan.length, b"+")
    end = scan.reading_size
    is_address = text[0] in b"$" or has_any(text, 0, scan.length, b"[@")
    for index in range(scan.value_count):
        is_address |= layout.EMAIL <= scan.values[index].kind <= layout.HANDLE
    if is_address:
        return OPTIONAL_LOOKUP if _is_short_code(scan, start, end) else NO_LOOKUP
    if not has_plus and _has_masked_shape(scan, start, end):
        if scan.part_kind == _IDENTIFIER:
            return REQUIRED_LOOKUP
        if not is_number(scan.readings, start, end) or has_any(text, 0, scan.length, b"."):
            return OPTIONAL_LOOKUP
    is_masked = _may_be_masked_number(scan, start, end, has_plus) or _has_masked_field(scan)
    is_masked |= _has_shape(scan.readings, start, end, _ENCLOSING_SHAPES)
    is_masked |= _is_short_code(scan, start, end) or _may_be_run(scan, start, end)
    is_masked |= _has_card_groups(scan, start, end)
    for index in range(scan.value_count):
        value = scan.values[index]
        if value.kind <= layout.PHONE:
            is_masked |= _may_be_masked_number(
                scan, value.reading_start, value.reading_end, has_plus
            )
    if is_masked:
        return OPTIONAL_LOOKUP
    return REGROUPING_LOOKUP if _may_be_regrouped(scan, start, end) else NO_LOOKUP

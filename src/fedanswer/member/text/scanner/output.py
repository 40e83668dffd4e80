"""Appends values, their readings and their terms to the results of a scan."""

from fedanswer.member.native.memory import PADDING
from fedanswer.member.native.structs import hash_buffer
from fedanswer.member.text.layout import TERMS_PER_CHARACTER, ValueRow, Workspace
from fedanswer.member.text.scanner.characters import LOWER_CASE, ZERO, is_alphanumeric, is_upper

_MAX_COMPARED_TERMS = 16  # A value with more terms may have one twice, which is harmless.


def append_character(scan: Workspace, character: int) -> None:
    scan.readings[scan.reading_size] = character
    scan.reading_size += 1


def append_integer(scan: Workspace, number: int, min_digit_count: int) -> None:
    divisor = 1
    while min_digit_count > 1 or 10 * divisor <= number:
        divisor, min_digit_count = 10 * divisor, min_digit_count - 1
    while divisor:
        append_character(scan, ZERO + number // divisor % 10)
        divisor //= 10


def append_lower(scan: Workspace, start: int, end: int) -> None:
    """Append `text[start:end]` in lower case."""
    for index in range(start, end):
        character = scan.text[index]
        append_character(scan, character | LOWER_CASE if is_upper(character) else character)


def append_code(scan: Workspace, start: int, end: int) -> int:
    """Append the letters and digits of `text[start:end]` in lower case, and return their offset."""
    offset = scan.reading_size
    for index in range(start, end):
        if is_alphanumeric(scan.text[index]):
            append_character(scan, scan.text[index] | LOWER_CASE)
    return offset


def add_value(scan: Workspace, kind: int, start: int, end: int, reading_start: int) -> ValueRow:
    """Add a value whose reading is the rest of `readings`. Terms that follow are its own."""
    value = scan.values[scan.value_count]
    scan.value_count += 1
    value.kind, value.start, value.end = kind, start, end
    value.number, value.other_number, value.labels, value.is_tentative = -1, 0, 0, False
    value.reading_start, value.reading_end = reading_start, scan.reading_size
    value.term_start = value.term_end = scan.term_count
    return value


def add_term(scan: Workspace, term: int) -> None:
    """Add `term` to the last value."""
    value = scan.values[scan.value_count - 1]
    for index in range(
        value.term_start, min(value.term_end, value.term_start + _MAX_COMPARED_TERMS)
    ):
        if scan.terms[index].value == term:
            return
    if scan.term_count < TERMS_PER_CHARACTER * (scan.length + PADDING):
        scan.terms[scan.term_count].value = term
        scan.term_count += 1
        value.term_end = scan.term_count


def add_key(scan: Workspace, prefix: bytes, start: int, end: int) -> None:
    """Add the `hash_key` of `prefix` and `readings[start:end]` to the last value."""
    key, readings, size = scan.key, scan.readings, len(prefix)
    for index in range(size):
        key[index] = prefix[index]
    for index in range(end - start):
        key[size + index] = readings[start + index]
    add_term(scan, max(hash_buffer(key, size + end - start), 1))


def add_hint(scan: Workspace, kind: int, start: int, end: int) -> None:
    hint = scan.hints[scan.hint_count]
    hint.kind, hint.start, hint.end = kind, start, end
    scan.hint_count += 1

"""Classes of characters. No class has the zero byte, so each loop ends at the text's padding."""

from fedanswer.member.native.structs import Buffer
from fedanswer.member.text.layout import FOREIGN_LETTER, OTHER_LETTER

ZERO = ord("0")
LOWER_CASE = 0x20  # A digit has this bit too.


def is_digit(character: int) -> bool:
    return 0x30 <= character <= 0x39


def is_upper(character: int) -> bool:
    return 0x41 <= character <= 0x5A


def is_lower(character: int) -> bool:
    return 0x61 <= character <= 0x7A


def is_letter(character: int) -> bool:
    return 0x61 <= character | LOWER_CASE <= 0x7A


def is_alphanumeric(character: int) -> bool:
    return 0x61 <= character | LOWER_CASE <= 0x7A or 0x30 <= character <= 0x39


def is_hexadecimal(character: int) -> bool:
    return 0x61 <= character | LOWER_CASE <= 0x66 or 0x30 <= character <= 0x39


def is_word_character(character: int) -> bool:
    return is_alphanumeric(character) or character in b"_"


def is_foreign_letter(character: int) -> bool:
    return FOREIGN_LETTER <= character < OTHER_LETTER


def is_blank(character: int) -> bool:
    """Return whether `character` is whitespace or is outside the text."""
    return character <= 0x20


def skip_digits(text: Buffer, start: int) -> int:
    while 0x30 <= text[start] <= 0x39:
        start += 1
    return start


def skip_letters(text: Buffer, start: int) -> int:
    while 0x61 <= text[start] | LOWER_CASE <= 0x7A:
        start += 1
    return start


def skip_alphanumerics(text: Buffer, start: int) -> int:
    while is_alphanumeric(text[start]):
        start += 1
    return start


def skip_any(text: Buffer, start: int, characters: bytes, max_count: int) -> int:
    end = start
    while end - start < max_count and text[end] in characters:
        end += 1
    return end


def match_digits(text: Buffer, start: int, min_count: int, max_count: int) -> int:
    """Match all the digits at `start`, if their count is within the bounds."""
    end = start
    while end - start <= max_count and is_digit(text[end]):
        end += 1
    return end if min_count <= end - start <= max_count else 0


def match_field(text: Buffer, start: int, separators: bytes, min_count: int, max_count: int) -> int:
    """Match one of `separators` and then digits. A `start` of 0 is an earlier failure."""
    if start == 0 or text[start] not in separators:
        return 0
    return match_digits(text, start + 1, min_count, max_count)


def precedes_digit(text: Buffer, index: int, separators: bytes) -> bool:
    """Return whether `text[index]` is one of `separators`, and a digit follows it."""
    return text[index] in separators and is_digit(text[index + 1])


def follows_digit(text: Buffer, start: int, separators: bytes) -> bool:
    """Return whether a digit and one of `separators` stand before `start`."""
    return text[start - 1] in separators and is_digit(text[start - 2])


def continues_word(text: Buffer, index: int, separators: bytes) -> bool:
    """Return whether a word character is at `index`, or after one of `separators` there."""
    return is_word_character(text[index + 1 if text[index] in separators else index])


def has_literal(text: Buffer, start: int, literal: bytes) -> bool:
    """Return whether the lower-case `literal` is at `start`, in any case."""
    for index in range(len(literal)):
        character = text[start + index]
        if (character | LOWER_CASE if is_upper(character) else character) != literal[index]:
            return False
    return True


def equals_literal(text: Buffer, start: int, end: int, literal: bytes) -> bool:
    return end - start == len(literal) and has_literal(text, start, literal)


def has_any(text: Buffer, start: int, end: int, characters: bytes) -> bool:
    while start < end and text[start] not in characters:
        start += 1
    return start < end


def has_lower(text: Buffer, start: int, end: int) -> bool:
    while start < end and not is_lower(text[start]):
        start += 1
    return start < end


def has_letter(text: Buffer, start: int, end: int) -> bool:
    """Return whether `text[start:end]` has a letter of any script."""
    while start < end:
        if is_letter(text[start]) or FOREIGN_LETTER <= text[start] <= OTHER_LETTER:
            return True
        start += 1
    return False


def count_digits(text: Buffer, start: int, end: int) -> int:
    count = 0
    for index in range(start, end):
        count += is_digit(text[index])
    return count


def is_number(text: Buffer, start: int, end: int) -> bool:
    return count_digits(text, start, end) == end - start


def parse_integer(text: Buffer, start: int, end: int) -> int:
    """Return the value of the last 18 of the digits `text[start:end]`."""
    number = 0
    for index in range(max(start, end - 18), end):
        number = 10 * number + text[index] - ZERO
    return number

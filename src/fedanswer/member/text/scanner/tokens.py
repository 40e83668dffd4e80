"""The shapes of codes, of partial numbers and of what joins them to each other or to a label."""

from fedanswer.member.native.structs import Buffer
from fedanswer.member.text import layout
from fedanswer.member.text.layout import Workspace
from fedanswer.member.text.scanner.characters import (
    continues_word,
    equals_literal,
    follows_digit,
    has_literal,
    has_lower,
    is_alphanumeric,
    is_digit,
    is_foreign_letter,
    is_letter,
    is_upper,
    is_word_character,
    match_digits,
    match_field,
    skip_alphanumerics,
    skip_any,
    skip_letters,
)
from fedanswer.member.text.scanner.codes import MAX_GROUP_LENGTH
from fedanswer.member.text.scanner.words import find_word_entry, match_word

_BULLET = bytes([layout.BULLET])
_MASK_CHARACTERS = b"xX*" + _BULLET
_GROUP_PUNCTUATION = b"-/:#|*~\\" + _BULLET
_VALUE_PREFIXES = b"+(*." + _BULLET
_WHITESPACE = b" \n\t"
_MAX_LINK_COUNT = 3


def match_code(text: Buffer, start: int) -> int:
    """Match groups that punctuation joins, one of which has a digit: "ZX-4471-KQ", "(+44"."""
    end = skip_any(text, start, b"(", 1)
    if text[end] in b"+":
        end = skip_any(text, skip_any(text, end + 1, b" ", 1), b"(", 1)
    elif end > start:
        area_end = match_digits(text, end, 2, 5)
        if not area_end or text[area_end] not in b")":
            return 0
    for _ in range(6):
        letters_end = skip_letters(text, end)
        if not 1 <= letters_end - end <= 24 or text[letters_end] not in b"-._":
            break
        end = letters_end + 1
    if not is_digit(text[skip_letters(text, end)]):
        return 0
    end = skip_alphanumerics(text, end)
    for _ in range(40):
        if text[end] not in b"-._" or not is_alphanumeric(text[end + 1]):
            break
        end = skip_alphanumerics(text, end + 1)
    return end


def is_letter_group(text: Buffer, start: int, end: int, flags: int) -> bool:
    """Return whether a word with `flags` may be a group of a code: "GB82 WEST", "zx 4471 kq"."""
    if end - start > MAX_GROUP_LENGTH:
        return False
    if has_lower(text, start, end):
        is_word = flags & layout.FUNCTION_WORD != 0 and not equals_literal(text, start, end, b"be")
        if is_word or end - start == MAX_GROUP_LENGTH or equals_literal(text, start, end, b"dot"):
            return False
    elif end - start > 2 and flags & layout.STOP_WORD:
        return False
    if text[start - 1] in b"'" and is_word_character(text[start - 2]):
        return False
    return not (is_word_character(text[end]) or text[end] in b"'" or is_foreign_letter(text[end]))


def match_letter_group(scan: Workspace, start: int) -> int:
    end = skip_letters(scan.text, start)
    flags = find_word_entry(scan, start, end).flags
    return end if end > start and is_letter_group(scan.text, start, end, flags) else 0


def is_group_separator(text: Buffer, start: int, end: int) -> bool:
    """Return whether `text[start:end]` may be inside one identifier."""
    if equals_literal(text, start, end, b" . "):
        return True
    index = skip_any(text, start, b" ", 1)
    index = skip_any(text, index + 1 if text[index] in b")" else start, _WHITESPACE, 4)
    index = skip_any(text, skip_any(text, index, _GROUP_PUNCTUATION, 1), _WHITESPACE, 4)
    if index < end and text[index] in b"(":
        index = skip_any(text, index + 1, b" ", 1)
    return index >= end


def match_last_four(text: Buffer, start: int) -> int:
    """Match "x8170", "****-8170" or "...8170"."""
    index = start
    for _ in range(4):
        mask_end = skip_any(text, index, _MASK_CHARACTERS, 16)
        if mask_end < index + 2:
            break
        index = skip_any(text, mask_end, b"- ", 1)
    if index == start:
        if text[start] in b"xX":
            index = skip_any(text, start + 1, b"-", 1)
        else:
            index = (
                start + 3 if has_literal(text, start, b"...") else skip_any(text, start, b"*", 1)
            )
    end = match_digits(text, index, 4, 4) if index > start else 0
    if not end or follows_digit(text, start, b" "):
        return 0
    if is_digit(text[start - 5]) and has_literal(text, start - 4, b"... "):
        return 0
    is_code = text[end] in b"*" or is_letter(text[skip_any(text, end, b"-", 1)])
    return 0 if is_code or match_field(text, end, b"- ", 3, 32) else end


def match_handle(text: Buffer, start: int) -> int:
    """Match "@quick_flip", "$dollybee77" or "quick_flip"."""
    if text[start] in b"@$":
        end = start + 1
        while end - start < 42 and is_word_character(text[end]):
            end += 1
        is_handle = is_letter(text[start + 1]) and end - start >= 4
    else:
        end = first_end = skip_letters(text, start)
        for _ in range(4):
            if text[end] in b"_" and 3 <= skip_letters(text, end + 1) - end <= 25:
                end = skip_letters(text, end + 1)
        is_handle = 2 <= first_end - start <= 24 and end > first_end
    return end if is_handle and not continues_word(text, end, b"-.") else 0


def skip_links(scan: Workspace, start: int, flags: int) -> int:
    """Skip the words with `flags` that follow a label: " number is"."""
    text = scan.text
    for _ in range(_MAX_LINK_COUNT):
        word_start = skip_any(text, start, b" \n\t.#:", 3)
        end = match_word(scan, word_start, flags) if word_start > start else 0
        if not end or is_word_character(text[end]):
            break
        is_iban = match_field(text, end, b" ", 2, 2) > 0 and text[end + 3] in b" "
        if is_iban and equals_literal(text, word_start, end, b"no"):
            break
        start = end
    return start


def skip_birthplace(text: Buffer, start: int) -> int:
    """Skip the " in Leeds on" of "born in Leeds on 22 March 1971"."""
    if not (has_literal(text, start, b" in ") or has_literal(text, start, b" at ")):
        return start
    end = start + 3
    for _ in range(4):
        if text[end] not in b" -" or not is_upper(text[end + 1]):
            break
        end = skip_any(text, skip_letters(text, end + 1), b",", 1)
        if has_literal(text, end, b" on "):
            return end + 3
    return start


def is_attached_value(text: Buffer, start: int) -> bool:
    """Return whether a long number or an IBAN, which a label may touch, is at `start`."""
    if is_digit(text[start]):
        return skip_any(text, start, b"0123456789-", 6) == start + 6
    return (
        skip_letters(text, start) == start + 2
        and is_digit(text[start + 3])
        and skip_alphanumerics(text, start) - start >= 15
    )


def match_label_separator(text: Buffer, start: int) -> int:
    """Match the punctuation after a label, if a value may follow it."""
    end = skip_any(text, start, b"-.#:=(", 3)
    if text[end] in _WHITESPACE:
        end = skip_any(text, end + 1, b"- \n\t.#:=", 3)
    elif text[start] in b".#:=":
        end = skip_any(text, start, b".#:=", 3)
    else:
        return start + 1 if text[start] in b"-_/" and is_attached_value(text, start + 1) else 0
    first = skip_any(text, end, _VALUE_PREFIXES, 16)
    last = skip_any(text, min(skip_letters(text, first), first + 12), b"-. ", 2)
    return end if is_digit(text[last]) or text[last] in b"xX*" or text[end] in b"xX*" else 0

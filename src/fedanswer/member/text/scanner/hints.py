"""Finds the few places at which a reader in Python must look for a value."""

from fedanswer.member.text import layout
from fedanswer.member.text.layout import Workspace
from fedanswer.member.text.scanner.characters import (
    follows_digit,
    has_any,
    has_literal,
    is_alphanumeric,
    is_letter,
    is_lower,
    is_upper,
    is_word_character,
    precedes_digit,
)
from fedanswer.member.text.scanner.output import add_hint

_MAX_STREET_WORDS = 9  # "2207-B N.W. Martin Luther King Jr. Blvd" has eight before its type.
_HINT_WORDS = layout.DIGITS | layout.STREET_TYPE | layout.MAIL_PROVIDER | layout.SPELLED_PERIOD


def _add_address_hint(scan: Workspace, index: int) -> None:
    """Add the span from the earliest possible house number to the street type at word `index`."""
    text, start = scan.text, -1
    for other in range(index - 1, max(index - _MAX_STREET_WORDS, 0) - 1, -1):
        word = scan.words[other]
        is_separate = text[word.start - 1] in b" " and text[word.end] in b" "
        if word.flags & layout.FUNCTION_WORD and is_lower(text[word.start]) and is_separate:
            break
        if scan.words[other + 1].start - word.end > 2:
            break
        if word.flags & layout.DIGITS and word.end - word.start <= 6:
            start = word.start
    if start >= 0:
        add_hint(scan, layout.ADDRESS_HINT, start, scan.words[index].end)


def _is_spelled_separator(scan: Workspace, index: int) -> bool:
    """Return whether word `index` is, or follows, the "dot" or "[at]" of a spelled address."""
    text, word = scan.text, scan.words[index]
    before = text[word.start - 2] if text[word.start - 1] in b" " else text[word.start - 1]
    if word.flags & layout.MAIL_PROVIDER and has_literal(text, word.start - 4, b" at "):
        return text[word.end] in b"." and is_word_character(text[word.end + 1])
    if before in b"])}":
        end = word.start - 1 - (text[word.start - 1] in b" ")
        is_symbol = text[end - 1] in b".@" and text[end - 2] in b"[({"
        return is_symbol or (has_literal(text, end - 2, b"at") and text[end - 3] in b"[({")
    if before in b"@":
        return has_literal(text, word.start - 3, b" @ ")
    return word.flags & layout.SPELLED_PERIOD != 0


def _may_be_document_number(scan: Workspace, start: int, end: int) -> bool:
    """Return whether the digits may be in the printed form of a tax ID or a Medicare number."""
    text = scan.text
    if end - start == 3:  # "123.456.789-09"
        return follows_digit(text, start, b".") and precedes_digit(text, end, b"-/")
    first = start - (text[start - 1] in b" " and precedes_digit(text, end, b" "))
    is_enclosed = end - start == 2 or (end - start == 4 and is_upper(text[end]))
    return is_enclosed and is_upper(text[first - 1]) and is_upper(text[first - 2])


def _follows_box(scan: Workspace, index: int) -> bool:
    """Return whether word `index` may be the number of a post office box."""
    has_link = index > 1 and scan.words[index - 1].flags & layout.LABEL_LINK != 0  # "Box No. 7"
    text, end = scan.text, scan.words[index - 1 - has_link].end
    if text[end - 1] in b"bB":  # "POB" or "P.O.B."
        return has_any(text, end - 4, end - 1, b"oO") and has_any(text, end - 7, end - 2, b"pP")
    return (
        has_literal(text, end - 3, b"box")
        or has_literal(text, end - 2, b"bx")
        or has_literal(text, end - 6, b"drawer")
    )


def find_hints(scan: Workspace) -> None:
    text = scan.text
    for index in range(scan.word_count):
        word = scan.words[index]
        if (
            not word.flags & _HINT_WORDS
            and is_letter(text[word.start - 2])
            and text[word.start - 1] in b" "
        ):
            continue
        if _is_spelled_separator(scan, index):
            add_hint(scan, layout.SPELLING_HINT, word.start, word.end)
        if word.flags & layout.STREET_TYPE and not is_alphanumeric(text[word.start - 1]):
            _add_address_hint(scan, index)
        elif word.flags & layout.DIGITS and index > 0:
            if _may_be_document_number(scan, word.start, word.end):
                add_hint(scan, layout.DOCUMENT_HINT, word.start, word.end)
            elif _follows_box(scan, index):
                add_hint(scan, layout.ADDRESS_HINT, scan.words[max(index - 4, 0)].start, word.end)

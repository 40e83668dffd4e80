"""Finds what each rule of disclosure needs, so that no expression must read the whole text.

A cue is only a necessary condition of its rule, which decides (journal/import-cost.md).
"""

from fedanswer.member.text import layout
from fedanswer.member.text.layout import Workspace
from fedanswer.member.text.scanner.characters import (
    equals_literal,
    has_any,
    has_literal,
    is_digit,
    match_field,
    skip_any,
)
from fedanswer.member.text.scanner.words import find_word

_SPOKEN = layout.NUMBER_WORD | layout.MULTIPLIER | layout.REPETITION
_MAX_NAME_LABEL_GAP = 24  # From the noun of a name's label to its separator.
_NAME_SEPARATORS = b":=>?"


def _list_digit_cues(scan: Workspace, start: int, end: int) -> int:
    text, cues = scan.text, 0
    is_grouped = end - start == 4 and match_field(text, end, b" -", 4, 6) > 0
    if is_grouped or end - start >= layout.MIN_CARD_LENGTH:
        cues |= layout.CARD_CUE
    is_time = text[start - 1] in b":" and end - start > 1
    if is_time or text[start - 1] in b"_" or has_literal(text, start - 4, b"ker "):
        cues |= layout.TURN_PREFIX_CUE
    opening = start - 1 - (text[start - 1] in b" ")
    if text[opening] in b"([" and text[end] in b"hms.":
        cues |= layout.DURATION_CUE
    return cues


def _has_name_noun(scan: Workspace, separator: int) -> bool:
    """Return whether "name" or "nm" is shortly before the offset `separator`."""
    text = scan.text
    for index in range(max(separator - _MAX_NAME_LABEL_GAP, 0), separator):
        if text[index] in b"nN" and text[skip_any(text, index + 1, b"aA", 1)] in b"mM":
            return True
    return False


def _list_symbol_cues(scan: Workspace, index: int) -> int:
    text, cues = scan.text, 0
    character = text[index]
    if character in b"/" and text[skip_any(text, index + 1, b" ", 1)] in b"pPwW":
        cues |= layout.SLASHED_LABEL_CUE
    is_dash = character in b"-" and text[index + 1] in b"-"
    is_leader = has_literal(text, index, b"...")  # The scanner may read a fourth as a comma.
    if is_dash or is_leader or character in b"=>":
        cues |= layout.ASSIGNMENT_CUE
    if character in _NAME_SEPARATORS and _has_name_noun(scan, index):
        cues |= layout.NAME_FIELD_CUE
    return cues


def _may_join_number(scan: Workspace, index: int) -> bool:
    """Return whether word `index` may be in one series with an adjacent number word."""
    if index < 0:
        return False
    text, word = scan.text, scan.words[index]
    return (
        word.flags & (_SPOKEN | layout.DIGITS | layout.FILLER) != 0
        or equals_literal(text, word.start, word.end, b"and")
        or equals_literal(text, word.start, word.end, b"left")
        or equals_literal(text, word.start, word.end, b"right")
    )


def _is_prose(scan: Workspace, index: int) -> bool:
    """Return whether word `index` is a lone digit that states no value: "one of" or "(2)"."""
    text, word = scan.text, scan.words[index]
    if word.flags & layout.DIGITS:
        is_lone = word.end == word.start + 1 and text[word.start - 1] in b" ("
        if not (is_lone and text[skip_any(text, word.end, b" ", 1)] in b")"):
            return False
    elif word.flags & layout.NUMBER_WORD and word.number > 9:
        return False
    is_joined = _may_join_number(scan, index - 1) or _may_join_number(scan, index + 1)
    return not (is_joined or word.flags & layout.IN_IDENTIFIER)


def _mark_values(scan: Workspace) -> None:
    for row in range(scan.value_count):
        value, flags = scan.values[row], 0
        if value.kind <= layout.PHONE and has_any(scan.text, value.start, value.end, b" \n-,./:"):
            flags = layout.IN_IDENTIFIER
        elif value.kind == layout.DATE or (
            value.kind == layout.AMOUNT and scan.text[value.start] in b"$"
        ):
            flags = layout.IN_EVIDENT_VALUE
        index = find_word(scan, value.start) if flags else scan.word_count
        while index < scan.word_count and scan.words[index].end <= value.end:
            scan.words[index].flags |= flags if scan.words[index].start >= value.start else 0
            index += 1


def find_index_cues(scan: Workspace) -> None:
    """Reset `scan.cues` to those that an index reads."""
    has_zip_code = False
    for index in range(scan.word_count):
        word = scan.words[index]
        has_zip_code |= (word.flags & layout.DIGITS != 0) & (word.end - word.start == 5)
    scan.cues, scan.numeral_count = layout.ZIP_CODE_CUE * has_zip_code, 0


def find_cues(scan: Workspace) -> None:
    """Add the other `scan.cues`, and list the digits and number words in `scan.numerals`."""
    _mark_values(scan)
    text, cues, count, gap_start = scan.text, scan.cues, 0, 0
    for index in range(scan.word_count + 1):
        word = scan.words[index]
        if word.start != gap_start + 1 or text[gap_start] not in b" ":
            for offset in range(gap_start, word.start):
                cues |= _list_symbol_cues(scan, offset)
        gap_start = word.end
        if word.flags & layout.DIGITS:
            cues |= _list_digit_cues(scan, word.start, word.end)
        elif not word.flags & _SPOKEN:
            continue
        if word.flags & layout.IN_EVIDENT_VALUE or _is_prose(scan, index):
            continue
        numeral = scan.numerals[count]
        numeral.start, numeral.end = word.start, word.end
        numeral.is_spoken = not is_digit(text[word.start])
        count += 1
    scan.cues, scan.numeral_count = cues, count

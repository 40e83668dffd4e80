"""The sentence rule that disclosure, indexing, questions and excerpts share."""

from fedanswer.member.disclosure.classifier import layout
from fedanswer.member.disclosure.classifier.layout import Sentence, Workspace
from fedanswer.member.disclosure.classifier.markers import continues_list, match_marker, starts_list
from fedanswer.member.disclosure.classifier.words import get_properties
from fedanswer.member.labels.boundaries import SENTENCE_MARKS
from fedanswer.member.text.layout import IDEOGRAPHIC_PERIOD, RUN_ON_WORDS
from fedanswer.member.text.scanner.characters import (
    has_literal,
    is_blank,
    is_digit,
    is_letter,
    is_lower,
    is_upper,
    is_word_character,
    skip_any,
    skip_letters,
)

_TERMINATORS = f"{SENTENCE_MARKS}\n".encode() + bytes([IDEOGRAPHIC_PERIOD])
_PLAIN_CHARACTERS = bytes(is_letter(code) or code in b" " for code in range(256))
_MAX_ITEM_LENGTH = 400


def _is_surname(scan: Workspace, start: int) -> bool:
    """Return whether the opener at `start` may be a name after a title: "Ms. Her paid"."""
    text = scan.text
    return (
        has_literal(text, start, b"an ")
        or has_literal(text, start, b"her ")
        or has_literal(text, start, b"she ")
    )


def _is_leading_letter(scan: Workspace, index: int) -> bool:
    """Return whether the lower-case letter at `index` ends "e.g.", or is "v." or an item's."""
    text, letter = scan.text, scan.text[index]
    if text[index - 1] in b".":
        return letter in b"eg"
    for offset in range(max(index - _MAX_ITEM_LENGTH, 0), index):
        is_previous = text[offset] == letter - 1 and not is_word_character(text[offset - 1])
        if is_previous and has_literal(text, offset + 1, b". "):
            return True
    return letter in b"aiv"


def _is_final_period(scan: Workspace, index: int) -> bool:
    """Return whether the period at `index`, before a space, ends a sentence."""
    text, start = scan.text, index
    while is_letter(text[start - 1]):
        start -= 1
    properties = 0 if is_word_character(text[start - 1]) else get_properties(scan, start, index)
    is_initial = start == index - 1 and not (
        is_word_character(text[start - 1]) or text[start - 1] in b"'/@-"
    )
    if is_initial or properties & layout.ABBREVIATION:
        end = skip_letters(text, index + 2)
        is_opener = (
            is_upper(text[index + 2]) and get_properties(scan, index + 2, end) & layout.OPENER != 0
        )
        if not (is_opener and text[end] in b" " and is_lower(text[end + 1])):
            return False
        if is_upper(text[index - 1]):
            return True
        return not (_is_leading_letter(scan, start) if is_initial else _is_surname(scan, index + 2))
    return is_upper(text[index + 2]) or not (
        text[index - 1] in b"." or properties & layout.FINAL_ABBREVIATION != 0
    )


def _find_sentence_end(scan: Workspace, sentence: Sentence) -> int:
    """Also set `sentence.may_run_on`, by the spaces between the commonest pauses."""
    text, length, start = scan.text, scan.length, sentence.start
    index, space_count, sentence.may_run_on = start - 1, start - sentence.marker_start, False
    while True:
        index += 1
        while _PLAIN_CHARACTERS[text[index]]:  # A table spares a branch at each word's end.
            space_count += text[index] in b" "
            index += 1
        sentence.may_run_on |= space_count + 1 >= RUN_ON_WORDS
        if index >= length:
            return length
        character = text[index]
        if character in b',;:.!?)]"' and text[index + 1] in b" ":
            space_count = -1
        elif character in b'(["' and text[index - 1] in b" ":
            space_count = 0
        if character in b":":
            if text[index + 1] in b" " and starts_list(scan, index + 2):
                return index + 1
        elif character not in _TERMINATORS:
            is_counter = is_digit(character) or character in b"(["
            if (
                is_counter
                and index > start
                and text[index - 1] in b" "
                and continues_list(scan, index)
            ):
                return index - 1
        elif character in b"\n":
            return index
        elif character == IDEOGRAPHIC_PERIOD:
            return index + 1
        else:
            end = skip_any(text, index + 1, b"\"')]", 3)
            if text[end] in b" " and (
                end > index + 1 or character not in b"." or _is_final_period(scan, index)
            ):
                return end


def split_sentences(scan: Workspace) -> None:
    """Fill the offsets of `scan.sentences`, which exclude the whitespace between them."""
    scan.sentence_count = scan.marker_count = scan.run_on_count = scan.next_item = start = 0
    while start < scan.length:
        if is_blank(scan.text[start]):
            start += 1
            continue
        sentence = scan.sentences[scan.sentence_count]
        sentence.marker_start = sentence.start = start
        marker_end = match_marker(scan, start)
        while marker_end and not is_blank(scan.text[marker_end]):  # "1. (a) Froze"
            sentence.start, marker_end = marker_end, match_marker(scan, marker_end)
        scan.marker_count += sentence.start > start
        sentence.end = start = _find_sentence_end(scan, sentence)
        sentence.possible_concepts = 0
        scan.run_on_count += sentence.may_run_on
        scan.sentence_count += 1

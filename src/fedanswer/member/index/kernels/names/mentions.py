"""Finds the mentions in a document: the runs of words that may hold a name.

Each distinct mention is one term of the index, and its text is kept in the segment's dictionary.
A marker term precedes it, which tells whether it names a person.
"""

from typing import NamedTuple

import numpy as np

from fedanswer.member.index.kernels.compiler import kernel, subroutine
from fedanswer.member.index.kernels.intrinsics import cast_address, get_pointer
from fedanswer.member.index.kernels.names.alignment import INNER_WORD
from fedanswer.member.index.kernels.names.people import IGNORED, has_person
from fedanswer.member.index.kernels.names.words import (
    classify_words,
    combine_flags,
    get_flags,
    get_length,
)
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.names import flags as flag

# No key's hash has bit 63, so no part or pattern can ask for one of these terms.
DERIVED_TERM = -(1 << 63)
PERSON_MARKER, MENTION_MARKER = DERIVED_TERM + 1, DERIVED_TERM + 2
_MENTION_TERM = DERIVED_TERM + (1 << 62)

MAX_MENTION_WORDS = 24
_OVERLAP_WORDS = 6  # Of the parts of a longer run.
_LIST_WORDS = 8  # A longer run ends at its next divider.
_MAX_GAP_WORDS = 4
_MAX_GAP_BYTES = 16
_MAX_CONTEXT_WORDS = 3  # On each side of a possible misspelling.
_MIN_CONTEXT_LETTERS = 3
_FAMILIAR = flag.ENGLISH | flag.FREQUENT_NAME
_MAX_MISSPELLING_SHARE = 1e-6  # Of English text. A more frequent word is one such as "promo".
_MAX_CODE_LETTERS = 4  # As in "A1 Towing".
# Capitals mark no names in a text with more words in capitals than this, if they are its majority.
_MAX_CAPITALS_WORDS = 40
# Unlisted words mark no names in a text with more of them than this, if they are a fifth of it.
_MAX_UNLISTED_WORDS = 12
_SPACE = ord(" ")
_INNER_TITLE = flag.ADJACENT | flag.TITLE_CASE


class Mentions(NamedTuple):
    """Terms, and the text of each. A term may recur, and one that is no mention has no text."""

    terms: Array  # int64, like `text_offsets`.
    text_offsets: Array
    texts: Array


@subroutine
def _mark_words(text: Struct) -> None:
    """Set IN_MENTION on the words that case or rarity marks as possible parts of a name."""
    capitals_count = unlisted_count = 0
    for index in range(text.count):
        flags = get_flags(text, index)
        capitals_count += flags & flag.UPPER_CASE != 0
        unlisted_count += not flags & (flag.ENGLISH | flag.CENSUS_NAME | flag.HAS_DIGIT)
    uncased = flag.LOWER_CASE | flag.HAS_UNCASED
    if capitals_count > max(_MAX_CAPITALS_WORDS, text.count // 2):
        uncased |= flag.UPPER_CASE
    is_english = unlisted_count <= max(_MAX_UNLISTED_WORDS, text.count // 5)
    for index in range(text.count):
        flags, length = get_flags(text, index), get_length(text, index)
        if flags & (flag.VALUE_LABEL | flag.UNSPACED):
            continue
        if flags & flag.FUNCTION_WORD:  # "Capital One", "AT&T"
            is_marked = flags & (flag.ADJACENT | flag.TITLE_CASE | flag.CONNECTOR) == _INNER_TITLE
            is_marked |= get_flags(text, index + 1) & flag.SEPARATOR == flag.AMPERSAND
        elif flags & flag.HAS_DIGIT:
            is_marked = length <= _MAX_CODE_LETTERS and flags & flag.HAS_UPPER != 0
        elif not flags & uncased:
            is_marked = True
        elif flags & flag.NEEDS_CAPITAL:
            is_marked = length == 1 and get_flags(text, index + 1) & flag.PERIOD != 0
        else:
            neighbours = get_flags(text, index - 1) | get_flags(text, index + 1)
            is_marked = is_english or length == 1 or flags & flag.CENSUS_NAME != 0
            is_marked |= neighbours & flag.GIVEN_NAME != 0
        text.words[index].flags |= flag.IN_MENTION if is_marked else 0
        if flags & flag.LEGAL_FORM and (is_marked or flags & flag.FREQUENT_LEGAL_FORM):
            _mark_organization(text, index, uncased)


@subroutine
def _mark_organization(text: Struct, legal_form: int, uncased: int) -> None:
    """Mark the numbers before a legal form, and the ordinary words before an uncased "inc"."""
    is_uncased = get_flags(text, legal_form) & uncased != 0 and get_length(text, legal_form) <= 4
    for index in range(legal_form - 1, max(legal_form - 1 - _MAX_GAP_WORDS, -1), -1):
        flags = get_flags(text, index)
        if flags & flag.FUNCTION_WORD or (flags & uncased and not is_uncased):
            return
        text.words[index].flags |= flag.IN_MENTION
        if not flags & flag.ADJACENT:
            return


@subroutine
def _is_boundary(text: Struct, first: int, index: int) -> bool:
    """Return whether the mention that starts at word `first` must end before word `index`."""
    word, previous = text.words[index], text.words[index - 1]
    if word.start - previous.end > _MAX_GAP_BYTES:
        return True
    if (word.flags | previous.flags) & flag.NAME_LABEL and not word.flags & flag.FULL_STOP:
        return False
    if word.flags & flag.DIVIDER and index - first >= _LIST_WORDS:
        return bool(previous.flags & flag.ADJACENT)
    is_abbreviation = previous.flags & (IGNORED | flag.ABBREVIATION | flag.LEGAL_FORM) != 0
    is_abbreviation |= not previous.flags & (flag.ORDINARY | flag.FREQUENT_NAME)
    is_abbreviation = previous.length == 1 or (is_abbreviation and previous.length <= 4)
    boundaries = flag.TERMINATOR | flag.COLON | (0 if is_abbreviation else flag.FULL_STOP)
    return bool(word.flags & boundaries)


@subroutine
def _find_last_word(text: Struct, first: int) -> int:
    last = first
    for index in range(first + 1, min(text.count, first + MAX_MENTION_WORDS)):
        flags = get_flags(text, index)
        is_inner = flags & (flag.IN_MENTION | INNER_WORD) != 0 or get_length(text, index) == 1
        if not is_inner or index - last > _MAX_GAP_WORDS + 1 or _is_boundary(text, first, index):
            break
        is_legal_form = flags & (flag.LEGAL_FORM | flag.FUNCTION_WORD) == flag.LEGAL_FORM
        is_suffix = index == last + 1 and (is_legal_form or flags & flag.GENERATION != 0)
        if flags & flag.IN_MENTION or is_suffix:
            last = index
    return last


@subroutine
def _is_context_word(text: Struct, index: int, case: int) -> bool:
    """Return whether word `index` is a familiar word with the flag `case`, and no stop word."""
    flags = get_flags(text, index)
    if not (flags & _FAMILIAR and flags & case) or flags & flag.VALUE_LABEL:
        return False
    is_stop_word = not cast_address(text.words[index].row, np.int64)[1]
    return get_length(text, index) >= _MIN_CONTEXT_LETTERS and not is_stop_word


@subroutine
def _widen_mention(text: Struct, first: int, last: int) -> tuple[int, int]:
    """Add the familiar words around an uncased, rare one, as in "blue harbr trading".

    The index of words finds such a name only in its right spelling.
    """
    case = 0
    for index in range(first, last + 1 if last - first < _MAX_CONTEXT_WORDS else 0):
        word = text.words[index]
        is_rare = cast_address(word.row, np.float32)[flag.WORD_SHARE] < _MAX_MISSPELLING_SHARE
        is_unlisted = not word.flags & (_FAMILIAR | flag.HAS_DIGIT)
        if is_rare and is_unlisted and word.length >= _MIN_CONTEXT_LETTERS:
            case = word.flags & (flag.LOWER_CASE | flag.UPPER_CASE) or case
    for _ in range(_MAX_CONTEXT_WORDS if case else 0):
        if get_flags(text, first) & flag.ADJACENT and _is_context_word(text, first - 1, case):
            first -= 1
        if get_flags(text, last + 1) & flag.ADJACENT and _is_context_word(text, last + 1, case):
            last += 1
    return first, last


@subroutine
def _find_span(text: Struct, source: Array, first: int, last: int) -> tuple[int, int]:
    """Return the bytes to store. A company's name keeps the space after a word in lower case."""
    start = text.words[first].start
    has_space = last - first > 1 and get_flags(text, first - 1) & flag.LOWER_CASE != 0
    has_space = has_space and text.words[first - 1].end == start - 1 and source[start - 1] == _SPACE
    has_space = has_space and combine_flags(text, first + 2, last + 1) & flag.LEGAL_FORM != 0
    return start - has_space, int(text.words[last].end)


@subroutine
def _copy_mention(
    source: Array, span: tuple[int, int], sentence_starts: Array, mentions: Mentions, row: int
) -> None:
    """Append the bytes `span`. `sentence_starts` points to the first start after its beginning."""
    size, state, sentence = mentions.text_offsets[row], np.uint64(0), 0
    for position in range(span[0], span[1]):
        if position == sentence_starts[sentence]:
            mentions.texts[size], size, sentence = flag.SENTENCE_MARK, size + 1, sentence + 1
        mentions.texts[size], size = source[position], size + 1
        state = (state ^ np.uint64(source[position] | sentence << 8)) * np.uint64(
            flag.HASH_MULTIPLIER
        )
        state ^= state >> np.uint64(29)
    mentions.terms[row], mentions.text_offsets[row + 1] = np.int64(state) | _MENTION_TERM, size


@kernel
def find_mentions(
    source: Array,
    document_starts: Array,
    sentence_starts: Array,
    mentions: Mentions,
    markers: Array,
    aligners: Array,
) -> int:
    """Fill `mentions`, and a row of `markers` with each one's offset and marker. Count them.

    Both arrays of starts are strictly ascending byte offsets that end with the size of `source`.
    """
    text, content, count, sentence = aligners[0].text, get_pointer(source, 0), 0, 0
    for document in range(len(document_starts) - 1):
        position, stop = document_starts[document], document_starts[document + 1]
        while position < stop:
            position, first = classify_words(text, content, position, stop), 0
            _mark_words(text)
            is_partial = position < stop and text.count > 2 * MAX_MENTION_WORDS
            while first < text.count - (MAX_MENTION_WORDS if is_partial else 0):
                word = text.words[first]
                last = _find_last_word(text, first) if word.flags & flag.IN_MENTION else first
                # The index of words finds a single ordinary word.
                is_name = word.flags & (flag.IN_MENTION | flag.NEEDS_CAPITAL) == flag.IN_MENTION
                if last > first or (is_name and word.length > 1):
                    is_street = get_flags(text, first - 1) & flag.HAS_DIGIT != 0
                    is_street &= word.flags & flag.ADJACENT != 0
                    is_person = last > first and not is_street and has_person(text, first, last + 1)
                    while sentence_starts[sentence] <= word.start:
                        sentence += 1
                    starts = get_pointer(sentence_starts, sentence)
                    wide = _widen_mention(text, first, last)
                    for is_wide in range(wide[1] - wide[0] > last - first, -1, -1):
                        bounds = wide if is_wide else (first, last)
                        span = _find_span(text, content, bounds[0], bounds[1])
                        _copy_mention(content, span, starts, mentions, count)
                        has_marker = is_person and not is_wide
                        markers[count, 0] = word.start
                        markers[count, 1] = PERSON_MARKER if has_marker else MENTION_MARKER
                        count += 1
                is_cut = last + 1 - first >= MAX_MENTION_WORDS - _MAX_GAP_WORDS
                first = last + 1 - (_OVERLAP_WORDS if is_cut else 0)
            if is_partial:
                position = text.words[first].start
    return count

"""Grades the mentions in a segment's dictionary against an asked name."""

import numpy as np

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.dictionary import get_first_slot
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    count_bits,
    find_lowest_bit,
    get_columns,
)
from fedanswer.member.index.kernels.layout import FREQUENCY_BITS
from fedanswer.member.index.kernels.names.alignment import INNER_WORD, match_name
from fedanswer.member.index.kernels.names.dictionary import SOUND_KEY, compute_code
from fedanswer.member.index.kernels.names.layout import LOOSE
from fedanswer.member.index.kernels.names.probes import find_bucket, match_codes
from fedanswer.member.index.kernels.names.signatures import BLOCK_SIZE
from fedanswer.member.index.kernels.names.words import (
    SIGNATURE_BITS,
    SIGNATURE_MASK,
    get_flags,
    read_words,
)
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.index.kernels.subjects.grades import MAX_MATCH_NAMESAKES
from fedanswer.member.names import flags as flag

_MIN_ESTABLISHED_NEIGHBOURS = 3
_MENTION_WORK, _WORD_WORK = 300, 60


@subroutine
def match_text(workspace: Struct, name: Struct, source: Array, start: int, stop: int) -> bool:
    """Fill `workspace.aligner.best` with the best mention of `name` in these bytes, if any."""
    aligner = workspace.aligner
    read_words(aligner.text, source, start, stop)
    workspace.subject.remaining_work -= _MENTION_WORK + _WORD_WORK * aligner.text.count * name.count
    return match_name(aligner, name)


@subroutine
def _match_term(workspace: Struct, name: Struct, segment: Struct, term: int) -> bool:
    columns = get_columns(segment)
    offsets = columns.mention_offsets
    return match_text(workspace, name, columns.mention_texts, offsets[term], offsets[term + 1])


@subroutine
def _is_live(segment: Struct, term: int) -> bool:
    columns, live = get_columns(segment), cast_address(segment.live_passages_address, np.int64)
    for word in range(segment.word_count if term < segment.frequent_term_count else 0):
        if columns.bitmaps[columns.bitmap_offsets[term] * segment.word_count + word] & live[word]:
            return True
    for position in range(columns.posting_offsets[term], columns.posting_offsets[term + 1]):
        passage = columns.postings[position] >> FREQUENCY_BITS
        if live[passage >> 6] >> (passage & 63) & 1:
            return True
    return False


@subroutine
def _has_full_name(text: Struct, signature: int) -> bool:
    """Return whether a word with `signature` is next to another that can be a name."""
    for index in range(1, text.count):
        left, right = text.words[index - 1], text.words[index]
        word, other = (right, left) if right.signature == signature else (left, right)
        is_name = other.length > 1 and not other.flags & (flag.NON_NAME | flag.PROSE | INNER_WORD)
        if is_name and word.signature == signature and right.flags & (flag.ADJACENT | flag.COMMA):
            return True
    return False


@subroutine
def _has_other_name(workspace: Struct, name: Struct, segment: Struct, row: int) -> bool:
    """Return whether a live record has the word of `name_codes[row]` in another full name."""
    columns = get_columns(segment)
    for position in range(columns.name_ranges[2 * row], columns.name_ranges[2 * row + 1]):
        term = columns.name_entries[position] >> SIGNATURE_BITS
        if workspace.subject.remaining_work < 0 or (
            not _match_term(workspace, name, segment, term)
            and _has_full_name(workspace.aligner.text, columns.name_codes[row] & SIGNATURE_MASK)
            and _is_live(segment, term)
        ):
            return True
    return False


@subroutine
def _is_established(workspace: Struct, name: Struct, segments: Array, word: Struct) -> bool:
    """Return whether the silo has `word`, or several words one edit from it, in other names.

    The latter shows, in a silo that is too small to have `word` twice, that such names abound.
    """
    code, neighbours = compute_code(word, SOUND_KEY, 0), 0
    tolerance = 0 if word.flags & (flag.CENSUS_NAME | flag.ENGLISH) else 1
    for segment in segments:
        codes, (start, stop) = get_columns(segment).name_codes, find_bucket(segment, code)
        workspace.subject.remaining_work -= _MENTION_WORK + stop - start
        for first in range(start, stop, BLOCK_SIZE):
            bits = match_codes(code, tolerance, codes, first, stop)
            while bits:
                row, bits = first + find_lowest_bit(bits), bits & bits - 1
                bit = 1 << get_first_slot(codes[row], 62) if codes[row] != code else -1
                if bit & ~neighbours and _has_other_name(workspace, name, segment, row):
                    neighbours |= bit
                if count_bits(neighbours) >= _MIN_ESTABLISHED_NEIGHBOURS:
                    return True
    return False


@subroutine
def _is_marked_as_name(text: Struct, mention: Struct) -> bool:
    """Return whether title case or a legal form shows that no word of `mention` is free text."""
    for index in range(mention.start, mention.stop):
        if get_flags(text, index) & (flag.NON_NAME | flag.TITLE_CASE | INNER_WORD) == flag.NON_NAME:
            return get_flags(text, mention.stop - 1) & flag.LEGAL_FORM != 0
    return True


@subroutine
def grade_mention(
    workspace: Struct, name: Struct, segments: Array, segment: Struct, term: int
) -> bool:
    """Call `match_text` for the mention `term`. An established name is no typing error."""
    subject, aligner = workspace.subject, workspace.aligner
    if not _match_term(workspace, name, segment, term):
        return False
    namesake_count = subject.population * aligner.best.share * (subject.condition_count == 1)
    if aligner.best.misspelling >= 0 and namesake_count <= MAX_MATCH_NAMESAKES:
        word = aligner.text.words[aligner.best.misspelling]
        word_hash, slot = word.hash, word.hash >> 60
        if name.misspellings[slot] | 1 != word_hash:
            name.misspellings[slot] = (
                word_hash - 1 + _is_established(workspace, name, segments, word)
            )
            _match_term(workspace, name, segment, term)
        aligner.best.cost = LOOSE if name.misspellings[slot] & 1 else aligner.best.cost
    return subject.is_quoting != 0 or _is_marked_as_name(aligner.text, aligner.best)

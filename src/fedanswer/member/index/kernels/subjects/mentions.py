"""Grades the mentions in a segment's dictionary against an asked name."""

import numpy as np

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import cast_address, get_columns
from fedanswer.member.index.kernels.layout import FREQUENCY_BITS
from fedanswer.member.index.kernels.names.alignment import INNER_WORD, match_name
from fedanswer.member.index.kernels.names.dictionary import SOUND_KEY, compute_code
from fedanswer.member.index.kernels.names.layout import LOOSE
from fedanswer.member.index.kernels.names.probes import find_bucket
from fedanswer.member.index.kernels.names.words import SIGNATURE_BITS, get_flags, read_words
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.index.kernels.subjects.grades import MAX_MATCH_NAMESAKES
from fedanswer.member.names import flags as flag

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
def _has_full_name(text: Struct, word_hash: int) -> bool:
    """Return whether the word with `word_hash` is next to another that can be a name."""
    for index in range(1, text.count):
        left, right = text.words[index - 1], text.words[index]
        other = left if right.hash == word_hash else right
        is_name = other.length > 1 and not other.flags & (flag.NON_NAME | flag.PROSE | INNER_WORD)
        is_adjacent = right.flags & (flag.ADJACENT | flag.COMMA) != 0
        if is_name and is_adjacent and (left.hash == word_hash or right.hash == word_hash):
            return True
    return False


@subroutine
def _is_established(workspace: Struct, name: Struct, segments: Array, word: Struct) -> bool:
    """Return whether a live record of the silo has `word` in a full name other than `name`."""
    code, word_hash = compute_code(word, SOUND_KEY, 0), word.hash
    for segment in segments:
        columns, (start, stop) = get_columns(segment), find_bucket(segment, code)
        while start < stop and columns.name_codes[start] != code:
            start += 1
        if start == stop:
            continue
        for position in range(columns.name_ranges[2 * start], columns.name_ranges[2 * start + 1]):
            term = columns.name_entries[position] >> SIGNATURE_BITS
            if workspace.subject.remaining_work < 0 or (
                not _match_term(workspace, name, segment, term)
                and _has_full_name(workspace.aligner.text, word_hash)
                and _is_live(segment, term)
            ):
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

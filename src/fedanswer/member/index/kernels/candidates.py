"""Finds the passages that hold every term of a phrase. Only these need a check of term order."""

from fedanswer.member.index.kernels.collector import offer_passage
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.forward import count_tokens
from fedanswer.member.index.kernels.intrinsics import (
    count_bits,
    find_lowest_bit,
    get_columns,
    get_pointer,
)
from fedanswer.member.index.kernels.layout import ABSENT, FREQUENCY_BITS, SCORE_BITS, Array, Struct

# A phrase of common words can have millions of candidates. Their cost is subtracted from
# `collector.remaining_work`, in units of about a nanosecond.
_CANDIDATE_WORK = 6
_VERIFICATION_WORK = 150
_TOKEN_WORK = 2  # To decode a token, and again for each identifier that is checked.


@subroutine
def _get_term_bitmap(segment: Struct, term: int, buffer: Array) -> Array:
    """Return the bitmap of passages that hold `term`: its stored one, or `buffer`."""
    columns = get_columns(segment)
    if term < segment.frequent_term_count:
        offset = columns.bitmap_offsets[term] * segment.word_count
        stored: Array = get_pointer(columns.bitmaps, offset)
        return stored
    for word in range(segment.word_count):
        buffer[word] = 0
    for position in range(columns.posting_offsets[term], columns.posting_offsets[term + 1]):
        index = columns.postings[position] >> FREQUENCY_BITS
        buffer[index >> 6] |= 1 << (index & 63)
    return buffer


@subroutine
def _add_phrase(workspace: Struct, segment: Struct, first_column: int) -> None:
    query, candidates = workspace.query, workspace.candidates
    phrase_bitmap = get_pointer(candidates.phrase_bitmap, 0)
    buffer = get_pointer(candidates.term_bitmap, 0)
    for word in range(segment.word_count):
        phrase_bitmap[word] = -1
    for column in range(first_column, query.phrase_ends[first_column]):
        term_bitmap = _get_term_bitmap(segment, query.term_indexes[column], buffer)
        for word in range(segment.word_count):
            phrase_bitmap[word] &= term_bitmap[word]
    for word in range(segment.word_count):
        bits = phrase_bitmap[word]
        while bits:
            bit = find_lowest_bit(bits)
            if not candidates.bitmap[word] >> bit & 1:
                candidates.identifiers[word * 64 + bit] = 0
            candidates.identifiers[word * 64 + bit] |= 1 << query.identifiers[first_column]
            candidates.bitmap[word] |= 1 << bit
            workspace.collector.remaining_work -= _CANDIDATE_WORK
            bits &= bits - 1


@subroutine
def find_candidates(workspace: Struct, segment: Struct) -> bool:
    """Fill `workspace.candidates`, or return False if `segment` lacks a term of every phrase."""
    query, is_filled = workspace.query, False
    for first_column in range(query.term_count):
        is_possible = query.phrase_ends[first_column] > 0
        for column in range(first_column, query.phrase_ends[first_column]):
            is_possible &= query.term_indexes[column] != ABSENT
        if is_possible and workspace.collector.remaining_work >= 0:
            if not is_filled:
                bitmap = get_pointer(workspace.candidates.bitmap, 0)
                for word in range(segment.word_count):
                    bitmap[word] = 0
            _add_phrase(workspace, segment, first_column)
            is_filled = True
    return is_filled


@subroutine
def offer_candidate(workspace: Struct, segment: Struct, index: int, score: int) -> None:
    """Offer a candidate only if it would replace a hit when all of its phrases verify."""
    collector, possible = workspace.collector, workspace.candidates.identifiers[index]
    max_key = count_bits(possible) << SCORE_BITS | score
    threshold, identifiers = collector.hits[collector.top_k - 1].key, possible
    while identifiers:
        hit = collector.hits[collector.top_k + find_lowest_bit(identifiers)]
        threshold = min(threshold, hit.key)
        identifiers &= identifiers - 1
    if max_key > threshold and collector.remaining_work >= 0:
        offer_passage(workspace, segment, index, score, possible)
        token_work = _TOKEN_WORK * count_tokens(workspace.passage) * (1 + count_bits(possible))
        collector.remaining_work -= _VERIFICATION_WORK + workspace.query.term_count + token_work

"""Looks up a condition's terms in a segment, and marks the passages in which it can hold."""

import numpy as np

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.conditions import get_phrase_offset
from fedanswer.member.index.kernels.dictionary import get_first_slot
from fedanswer.member.index.kernels.intrinsics import (
    count_bits,
    get_columns,
    get_pointer,
    prefetch_line,
)
from fedanswer.member.index.kernels.layout import (
    ABSENT,
    FREQUENCY_BITS,
    NAME_BUCKET_COUNT,
    Array,
    Struct,
)
from fedanswer.member.index.kernels.programs import (
    ABSENT_COST,
    ANCHOR_WORDS,
    CONDITION_COUNT,
    CONDITION_HEADER_SIZE,
    ENTRY_COUNT,
    FOUND_COST,
    INITIALS,
    PARTNER_WORDS,
    PROGRAM_HEADER_SIZE,
    REJECTION_COST,
    REQUIRED_WORDS,
    SIZE,
    WORD_COUNT,
)
from fedanswer.member.index.kernels.query import find_term
from fedanswer.member.names.keys import (
    COST_SHIFT,
    DOUBTFUL_COST,
    INITIAL_MASK,
    MAJOR_SHIFT,
    RARE_ONLY_FLAG,
)

MAX_RARE_PASSAGES = 1000  # Of one segment.
_MAX_UNFILTERED_PASSAGES = 48  # Decoding these costs less than reading other words' postings.
_MAX_INITIAL_PASSAGES = 30_000  # A letter in more passages is mostly the word "A" or "I".
_PREFETCH_DISTANCE = 16


@subroutine
def _look_up_terms(matcher: Struct, segment: Struct, program: Array, start: int, stop: int) -> None:
    """Each lookup is two dependent cache misses, which two stages of prefetches overlap."""
    columns = get_columns(segment)
    for offset in range(start - 2 * _PREFETCH_DISTANCE, stop):
        if offset + 2 * _PREFETCH_DISTANCE < stop:
            slot = get_first_slot(program[offset + 2 * _PREFETCH_DISTANCE], segment.term_slot_count)
            prefetch_line(get_pointer(columns.term_slots, slot))
        if start <= offset + _PREFETCH_DISTANCE < stop:
            slot = get_first_slot(program[offset + _PREFETCH_DISTANCE], segment.term_slot_count)
            prefetch_line(get_pointer(columns.term_hashes, columns.term_slots[slot]))
        if start <= offset:
            matcher.term_indexes[offset] = find_term(segment, program[offset])


@subroutine
def bind_condition(
    matcher: Struct, segment: Struct, program: Array, condition: int, number: int, names: Array
) -> int:
    """Look up the terms of `condition`, and return a bound on the passages in which it holds.

    `names` are the whole words that RARE_ONLY_FLAG does not apply to.
    """
    frequencies, count = get_columns(segment).passage_frequencies, 0
    start, entry_count = condition + CONDITION_HEADER_SIZE, program[condition + ENTRY_COUNT]
    if entry_count:
        _look_up_terms(matcher, segment, program, start, start + entry_count)
        first_entries = get_pointer(matcher.first_entries, number * NAME_BUCKET_COUNT)
        for bucket in range(NAME_BUCKET_COUNT):
            first_entries[bucket] = ABSENT
        for entry in range(start, start + entry_count):
            term = matcher.term_indexes[entry]
            if term == ABSENT:
                continue
            is_rare_only = program[entry + entry_count] & RARE_ONLY_FLAG
            is_ignored = is_rare_only != 0 and frequencies[term] > MAX_RARE_PASSAGES
            is_whole = program[entry + entry_count] & (1 << MAJOR_SHIFT) - 1 != 0
            for index in range(len(names) * (is_ignored and is_whole)):
                is_ignored &= np.int64(names[index]) != program[entry]
            if not is_ignored:
                bucket = term & NAME_BUCKET_COUNT - 1
                matcher.next_entries[entry], first_entries[bucket] = first_entries[bucket], entry
                if program[entry + entry_count] >> MAJOR_SHIFT & program[condition + ANCHOR_WORDS]:
                    count += frequencies[term]
            else:
                matcher.term_indexes[entry] = ABSENT
    start, stop = get_phrase_offset(program, condition), condition + program[condition + SIZE]
    _look_up_terms(matcher, segment, program, start, stop)
    phrase_count = segment.passage_count
    for offset in range(start, stop):
        term = matcher.term_indexes[offset]
        if program[offset]:
            phrase_count = 0 if term == ABSENT else min(phrase_count, frequencies[term])
        else:
            count, phrase_count = count + phrase_count, segment.passage_count
    return count


@subroutine
def _fill_bitmap(segment: Struct, bitmap: Array, value: int) -> None:
    for word in range(segment.word_count):
        bitmap[word] = value


@subroutine
def _add_bitmap(segment: Struct, bitmap: Array, source: Array) -> None:
    for word in range(segment.word_count):
        bitmap[word] |= source[word]


@subroutine
def _is_rare(segment: Struct, bitmap: Array) -> bool:
    count = 0
    for word in range(segment.word_count):
        count += count_bits(bitmap[word])
    return count <= MAX_RARE_PASSAGES


@subroutine
def _add_term(segment: Struct, bitmap: Array, term: int) -> None:
    columns = get_columns(segment)
    if term == ABSENT:
        return
    if term < segment.frequent_term_count:
        offset = columns.bitmap_offsets[term] * segment.word_count
        _add_bitmap(segment, bitmap, get_pointer(columns.bitmaps, offset))
        return
    for position in range(columns.posting_offsets[term], columns.posting_offsets[term + 1]):
        index = columns.postings[position] >> FREQUENCY_BITS
        bitmap[index >> 6] |= 1 << (index & 63)


@subroutine
def _intersect_union(matcher: Struct, segment: Struct) -> None:
    """Restrict `matcher.intersection` to `matcher.union`, and empty the latter."""
    intersection, union = get_pointer(matcher.intersection, 0), get_pointer(matcher.union, 0)
    for word in range(segment.word_count):
        intersection[word] &= union[word]
        union[word] = 0


@subroutine
def _add_words(
    matcher: Struct, segment: Struct, program: Array, condition: int, words: int, bitmap: Array
) -> None:
    start, entry_count = condition + CONDITION_HEADER_SIZE, program[condition + ENTRY_COUNT]
    for entry in range(start, start + entry_count):
        term, flags = matcher.term_indexes[entry], program[entry + entry_count]
        if term != ABSENT and flags >> MAJOR_SHIFT & words:
            frequency = get_columns(segment).passage_frequencies[term]
            if flags >> COST_SHIFT <= DOUBTFUL_COST or frequency <= _MAX_INITIAL_PASSAGES:
                _add_term(segment, bitmap, term)


@subroutine
def _intersect_words(
    matcher: Struct, segment: Struct, program: Array, condition: int, words: int
) -> None:
    """Keep the passages that have the major part of one of `words`, unless one is an initial."""
    for word in range(program[condition + WORD_COUNT]):
        if words >> word & 1 and program[condition + INITIALS] >> 8 * word & INITIAL_MASK:
            return
    _add_words(matcher, segment, program, condition, words, get_pointer(matcher.union, 0))
    _intersect_union(matcher, segment)


@subroutine
def _intersect_minor_parts(
    matcher: Struct, segment: Struct, program: Array, condition: int, words: int
) -> None:
    """Require a minor part of `words` if a major part is frequent, as the "A" of "U.S.A." is."""
    start, entry_count = condition + CONDITION_HEADER_SIZE, program[condition + ENTRY_COUNT]
    major_count = 0
    for entry in range(start, start + entry_count):
        term, flags = matcher.term_indexes[entry], program[entry + entry_count]
        if term != ABSENT and flags >> MAJOR_SHIFT & words & ~flags:
            major_count += get_columns(segment).passage_frequencies[term]
    if major_count > _MAX_UNFILTERED_PASSAGES and not program[condition + INITIALS]:
        for entry in range(start, start + entry_count):
            if program[entry + entry_count] & words:
                _add_term(segment, get_pointer(matcher.union, 0), matcher.term_indexes[entry])
        _intersect_union(matcher, segment)


@subroutine
def _mark_pairs(
    matcher: Struct, segment: Struct, program: Array, condition: int, anchors: int, partners: int
) -> None:
    """Mark the passages with the required words, one of `anchors` and one of `partners`."""
    intersection, required = (
        get_pointer(matcher.intersection, 0),
        program[condition + REQUIRED_WORDS],
    )
    _fill_bitmap(segment, intersection, -1)
    for word in range(program[condition + WORD_COUNT]):
        if required >> word & 1:
            _intersect_words(matcher, segment, program, condition, 1 << word)
    for words in (anchors, partners):
        if not words & required:
            _intersect_words(matcher, segment, program, condition, words)
    # A part of a name does not identify it where that part is frequent.
    if program[CONDITION_COUNT] == 1 and not _is_rare(segment, intersection):
        for word in range(program[condition + WORD_COUNT]):
            if not required >> word & 1:
                _intersect_words(matcher, segment, program, condition, 1 << word)
    for word in range(program[condition + WORD_COUNT]):
        if required >> word & 1:
            _intersect_minor_parts(matcher, segment, program, condition, 1 << word)
    for words in (program[condition + ANCHOR_WORDS], program[condition + PARTNER_WORDS]):
        if not words & required:
            _intersect_minor_parts(matcher, segment, program, condition, words)
    _add_bitmap(segment, get_pointer(matcher.bitmap, 0), intersection)


@subroutine
def mark_hints(matcher: Struct, segment: Struct, program: Array) -> int:
    """Fill `matcher.hints`, and return the least cost of a record that has no such passage."""
    hints, condition, min_cost = get_pointer(matcher.hints, 0), PROGRAM_HEADER_SIZE, 0
    is_cleared = False
    for _ in range(program[CONDITION_COUNT]):
        stop = condition + program[condition + SIZE]
        if program[condition + FOUND_COST] <= program[condition + ABSENT_COST] < REJECTION_COST:
            if not is_cleared:
                _fill_bitmap(segment, hints, 0)
            is_cleared, min_cost = True, min_cost + program[condition + ABSENT_COST]
            for offset in range(get_phrase_offset(program, condition), stop):
                _add_term(segment, hints, matcher.term_indexes[offset])
        condition = stop
    return min_cost


@subroutine
def mark_candidates(
    matcher: Struct, segment: Struct, program: Array, condition: int, count: int
) -> None:
    """Set `matcher.bitmap` to a superset of the passages in which the bound `condition` holds.

    `count` is what `bind_condition` returned.
    """
    bitmap, intersection = get_pointer(matcher.bitmap, 0), get_pointer(matcher.intersection, 0)
    _fill_bitmap(segment, bitmap, 0)
    if count <= _MAX_UNFILTERED_PASSAGES:
        _add_words(matcher, segment, program, condition, program[condition + ANCHOR_WORDS], bitmap)
    elif program[condition + ENTRY_COUNT]:
        anchors, partners = program[condition + ANCHOR_WORDS], program[condition + PARTNER_WORDS]
        shared = anchors & partners if anchors != partners else 0
        _mark_pairs(matcher, segment, program, condition, anchors & ~shared, partners)
        if shared:
            _mark_pairs(matcher, segment, program, condition, shared, partners & ~shared)
    start, is_possible = get_phrase_offset(program, condition), True
    for stop in range(start, condition + program[condition + SIZE]):
        if program[stop]:
            is_possible &= matcher.term_indexes[stop] != ABSENT
            continue
        if is_possible:
            _fill_bitmap(segment, intersection, -1)
            for offset in range(start, stop):
                _add_term(segment, get_pointer(matcher.union, 0), matcher.term_indexes[offset])
                _intersect_union(matcher, segment)
            # A name's phrase finds it in lower case, where frequent words are mostly prose.
            if not program[condition + ENTRY_COUNT] or _is_rare(segment, intersection):
                _add_bitmap(segment, bitmap, intersection)
        start, is_possible = stop + 1, True

"""Finds the candidates of a condition's phrases in a segment's postings and bitmaps."""

import numpy as np

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    find_in_range,
    find_lowest_bit,
    get_address,
    get_columns,
    get_pointer,
    prefetch_line,
)
from fedanswer.member.index.kernels.layout import ABSENT, FREQUENCY_BITS
from fedanswer.member.index.kernels.pairs import (
    PAIR_HASH_COUNT,
    PAIRED_TERM_COUNT,
    get_pair_row,
)
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.index.kernels.subjects.candidates import (
    Bounds,
    add_queued_passages,
    compute_bounds,
    get_bitmap,
    has_sample,
    queue_passages,
)
from fedanswer.member.index.kernels.subjects.layout import (
    FILTERED_WORD_COUNT,
    MAX_FILTERS,
)
from fedanswer.member.index.kernels.subjects.pool import grade_candidates

_POSTING_WORK = 4
_PREFETCH_DISTANCE = 16  # Postings.


@subroutine
def _list_filters(subject: Struct, segment: Struct, terms: Array, start: int, stop: int) -> int:
    """Fill `subject.filters` with bitmaps that include a phrase's passages, and count them."""
    count = 0
    for position in range(start + 1, stop if segment.pair_row_count else 0):
        left, right = terms[position - 1].index, terms[position].index
        for number in range(PAIR_HASH_COUNT if min(left, right) < PAIRED_TERM_COUNT else 0):
            offset = get_pair_row(left, right, number, segment.pair_row_count) * segment.word_count
            subject.filters[count] = get_address(get_columns(segment).pair_bitmaps, offset)
            count += count < MAX_FILTERS - 3
    for position in range(start, stop):
        if terms[position].index < segment.frequent_term_count and count < MAX_FILTERS:
            subject.filters[count], count = get_bitmap(segment, terms[position].index), count + 1
    return count


@subroutine
def _confirm_sample(workspace: Struct, segments: Array, segment: Struct) -> bool:
    """Return whether a common name has enough records. A candidate may only have its words."""
    subject = workspace.subject
    if has_sample(subject):
        grade_candidates(workspace, segments, segment)
    return bool(subject.is_sampled and subject.min_key >= 0)


@subroutine
def _queue_word(
    workspace: Struct, segments: Array, segment: Struct, word: int, bits: int, bounds: Bounds
) -> bool:
    """Queue those of the passages `bits` that no mention covers. Return whether to continue."""
    subject = workspace.subject
    bits &= ~workspace.whole_mentions[word] if subject.has_whole_mentions else -1
    if queue_passages(subject, word, bits):
        add_queued_passages(workspace, segment, bounds)
    return bool(subject.remaining_work >= 0 and not _confirm_sample(workspace, segments, segment))


@subroutine
def _intersect_filters(
    workspace: Struct, segments: Array, segment: Struct, count: int, bounds: Bounds
) -> None:
    """Queue the passages that are in all `count` filters."""
    subject, words = workspace.subject, get_pointer(workspace.subject.filtered_words, 0)
    subject.remaining_work -= _POSTING_WORK * segment.word_count
    for first in range(0, segment.word_count, FILTERED_WORD_COUNT):
        size = min(FILTERED_WORD_COUNT, segment.word_count - first)
        for number in range(count):
            source = get_pointer(cast_address(subject.filters[number], np.int64), first)
            for index in range(size):
                words[index] = source[index] & (words[index] if number else -1)
        for start in range(0, size, 64):
            indexes = ~find_in_range(get_pointer(words, start), 0, 0)
            indexes &= ~(-2 << min(size - start, 64) - 1)
            while indexes:
                index, indexes = start + find_lowest_bit(indexes), indexes & indexes - 1
                if not _queue_word(
                    workspace, segments, segment, first + index, words[index], bounds
                ):
                    return


@subroutine
def _filter_postings(
    workspace: Struct,
    segments: Array,
    segment: Struct,
    rarest: int,
    second: int,
    count: int,
    bounds: Bounds,
) -> None:
    """Queue the passages of the term `rarest` that have `second`, and are in `count` filters."""
    subject, postings = workspace.subject, get_columns(segment).postings
    offsets, has_second = (
        get_columns(segment).posting_offsets,
        second >= segment.frequent_term_count,
    )
    cursor, last = (offsets[second], offsets[second + 1] - 1) if has_second else (0, 0)
    start, stop = offsets[rarest], offsets[rarest + 1]
    subject.remaining_work -= _POSTING_WORK * (stop - start) + last - cursor
    for position in range(start, stop):
        passage = postings[position] >> FREQUENCY_BITS
        if count:
            ahead = postings[min(position + _PREFETCH_DISTANCE, stop - 1)] >> FREQUENCY_BITS
            prefetch_line(get_pointer(cast_address(subject.filters[0], np.int64), ahead >> 6))
        while cursor < last and postings[cursor] >> FREQUENCY_BITS < passage:
            cursor += 1
        if has_second and postings[cursor] >> FREQUENCY_BITS != passage:
            continue
        bits, number = 1 << (passage & 63), 0
        while bits and number < count:
            bits &= cast_address(subject.filters[number], np.int64)[passage >> 6]
            number += 1
        if bits and not _queue_word(workspace, segments, segment, passage >> 6, bits, bounds):
            return


@subroutine
def _add_phrase(
    workspace: Struct, segments: Array, segment: Struct, start: int, stop: int, bounds: Bounds
) -> None:
    """Add the passages that may have the driver's terms from `start` to `stop` in a row."""
    subject = workspace.subject
    terms, rarest, second = subject.conditions[subject.driver].terms, ABSENT, ABSENT
    for position in range(start, stop):  # Terms are numbered by descending frequency.
        term = terms[position].index
        rarest, second = max(rarest, term), max(second, min(rarest, term))
    filter_count = _list_filters(subject, segment, terms, start, stop)
    if rarest < segment.frequent_term_count:
        _intersect_filters(workspace, segments, segment, filter_count, bounds)
    else:
        _filter_postings(workspace, segments, segment, rarest, second, filter_count, bounds)
    add_queued_passages(workspace, segment, bounds)


@subroutine
def add_phrases(workspace: Struct, segments: Array, segment: Struct) -> None:
    """Add the candidates of all phrases of the driver."""
    subject, start = workspace.subject, 0
    driver, bounds = (
        subject.conditions[subject.driver],
        compute_bounds(subject, 0, subject.name_share),
    )
    for stop in range(driver.term_count):
        if not driver.terms[stop].hash:
            is_present = start < stop and driver.terms[stop - 1].index != ABSENT
            if is_present and not _confirm_sample(workspace, segments, segment):
                _add_phrase(workspace, segments, segment, start, stop, bounds)
            start = stop + 1

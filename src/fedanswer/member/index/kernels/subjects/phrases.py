"""Finds the candidates of a condition's phrases in a segment's postings and bitmaps."""

import numpy as np

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    find_lowest_bit,
    get_address,
    get_columns,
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
    add_passage,
    compute_bounds,
    get_bitmap,
    has_sample,
)
from fedanswer.member.index.kernels.subjects.layout import (
    MAX_FILTERS,
)

_POSTING_WORK = 4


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
def _add_phrase(workspace: Struct, segment: Struct, start: int, stop: int, bounds: Bounds) -> None:
    """Add the passages that may have the driver's terms from `start` to `stop` in a row."""
    subject, columns = workspace.subject, get_columns(segment)
    terms, rarest, second = subject.conditions[subject.driver].terms, ABSENT, ABSENT
    for position in range(start, stop):  # Terms are numbered by descending frequency.
        term = terms[position].index
        rarest, second = max(rarest, term), max(second, min(rarest, term))
    filter_count, offsets = (
        _list_filters(subject, segment, terms, start, stop),
        columns.posting_offsets,
    )
    is_frequent, has_second = (
        rarest < segment.frequent_term_count,
        second >= segment.frequent_term_count,
    )
    count = segment.word_count if is_frequent else offsets[rarest + 1] - offsets[rarest]
    cursor, last = (offsets[second], offsets[second + 1] - 1) if has_second else (0, 0)
    subject.remaining_work -= _POSTING_WORK * count + last - cursor
    for index in range(count):
        word, bits = index, -1
        if not is_frequent:
            passage = columns.postings[offsets[rarest] + index] >> FREQUENCY_BITS
            while cursor < last and columns.postings[cursor] >> FREQUENCY_BITS < passage:
                cursor += 1
            if has_second and columns.postings[cursor] >> FREQUENCY_BITS != passage:
                continue
            word, bits = passage >> 6, 1 << (passage & 63)
        for number in range(filter_count):
            bits &= cast_address(subject.filters[number], np.int64)[word]
            if not bits and not is_frequent:
                break
        bits &= ~workspace.whole_mentions[word] if subject.has_whole_mentions else -1
        while bits and subject.remaining_work >= 0 and not has_sample(subject):
            add_passage(workspace, segment, word * 64 + find_lowest_bit(bits), bounds)
            bits &= bits - 1


@subroutine
def add_phrases(workspace: Struct, segment: Struct) -> None:
    """Add the candidates of all phrases of the driver."""
    subject, start = workspace.subject, 0
    driver, bounds = (
        subject.conditions[subject.driver],
        compute_bounds(subject, 0, subject.name_share),
    )
    for stop in range(driver.term_count):
        if not driver.terms[stop].hash:
            if start < stop and driver.terms[stop - 1].index != ABSENT and not has_sample(subject):
                _add_phrase(workspace, segment, start, stop, bounds)
            start = stop + 1

"""Loads one plan into a workspace: its columns, BM25 weights and term indexes."""

import math
from typing import NamedTuple

from fedanswer.protocol.search import MAX_IDENTIFIERS, MIN_DAY, NO_IDENTIFIER
from fedanswer.retrieval.kernels.compiler import kernel, subroutine
from fedanswer.retrieval.kernels.dictionary import find_term_slot, get_first_slot
from fedanswer.retrieval.kernels.intrinsics import get_columns, get_pointer, prefetch_line
from fedanswer.retrieval.kernels.layout import (
    ABSENT,
    BITMAP_SPARSITY,
    MAX_QUERY_TERMS,
    MAX_SCORE,
    Array,
    Struct,
)

MIN_WEIGHT = 16


class PlanColumns(NamedTuple):
    """Views of the fields of a plans record, then what the silo adds to them."""

    terms: Array
    term_offsets: Array
    filters: Array
    first_days: Array
    last_days: Array
    term_identifiers: Array
    term_positions: Array
    passage_frequencies: Array
    max_ranking_work: int
    max_phrase_work: int


@kernel
def count_passages(segments: Array, plans: PlanColumns, query_indexes: Array) -> int:
    """Validate plans and fill their `passage_frequencies`. Return a malformed query or ABSENT.

    Other kernels index memory with a plan's values, so they may run only after this one.
    """
    for query_index in query_indexes:
        start, stop = plans.term_offsets[query_index], plans.term_offsets[query_index + 1]
        if not 0 <= start <= stop <= min(len(plans.terms), start + MAX_QUERY_TERMS):
            return int(query_index)
        for column in range(start, stop):
            if MAX_IDENTIFIERS <= plans.term_identifiers[column] < NO_IDENTIFIER:
                return int(query_index)
            if plans.terms[column] != 0:
                for segment in segments:
                    slot = get_first_slot(plans.terms[column], segment.term_slot_count)
                    prefetch_line(get_pointer(get_columns(segment).term_slots, slot))
    for query_index in query_indexes:
        for column in range(plans.term_offsets[query_index], plans.term_offsets[query_index + 1]):
            if plans.terms[column] != 0:
                plans.passage_frequencies[column] = _sum_frequencies(segments, plans.terms[column])
    return ABSENT


@subroutine
def _sum_frequencies(segments: Array, term: int) -> int:
    total = 0
    for segment in segments:
        columns, term_index = get_columns(segment), _find_term(segment, term)
        if term_index != ABSENT:
            total += columns.passage_frequencies[term_index]
            prefetch_line(get_pointer(columns.postings, columns.posting_offsets[term_index]))
    return total


@subroutine
def _find_term(segment: Struct, term: int) -> int:
    columns = get_columns(segment)
    slot = find_term_slot(columns.term_slots, segment.term_slot_count, columns.term_hashes, term)
    return int(columns.term_slots[slot])


@subroutine
def _compute_weight(passage_frequency: int, passage_count: int) -> float:
    """Return the squared IDF, with which a narrative's routine words cannot fill the top k."""
    return math.log((passage_count + 1) / (passage_frequency + 0.5)) ** 2


@subroutine
def load_query(query: Struct, segments: Array, plans: PlanColumns, query_index: int) -> None:
    """Copy a plan into `query`. The weights sum to at most MAX_SCORE, so no score overflows."""
    start, stop = plans.term_offsets[query_index], plans.term_offsets[query_index + 1]
    while stop > start and plans.terms[stop - 1] == 0:
        stop -= 1
    query.term_count, query.identifier_count = stop - start, 0
    query.is_dated = plans.filters[query_index] != 0
    query.first_day = max(plans.first_days[query_index], MIN_DAY + 1)  # MIN_DAY means undated.
    query.last_day = plans.last_days[query_index]
    passage_count, weight_sum = 0, 0.0
    for segment in segments:
        passage_count += segment.passage_count
    for source in range(start, stop):
        if plans.term_identifiers[source] == NO_IDENTIFIER:
            weight_sum += _compute_weight(plans.passage_frequencies[source], passage_count)
    phrase_start = ABSENT
    for column in range(query.term_count):
        identifier = plans.term_identifiers[start + column]
        query.terms[column], query.identifiers[column] = plans.terms[start + column], identifier
        query.weights[column] = query.phrase_ends[column] = 0
        if identifier == NO_IDENTIFIER:
            weight = _compute_weight(plans.passage_frequencies[start + column], passage_count)
            scale = (MAX_SCORE - MIN_WEIGHT * query.term_count) / weight_sum
            query.weights[column] = max(MIN_WEIGHT, int(weight * scale))
        else:
            if plans.term_positions[start + column] == 0 or phrase_start == ABSENT:
                phrase_start = column
            query.phrase_ends[phrase_start] = column + 1
            query.identifier_count = max(query.identifier_count, identifier + 1)
    frequencies = get_pointer(plans.passage_frequencies, start)
    _limit_ranking(query, frequencies, passage_count // BITMAP_SPARSITY, plans.max_ranking_work)


@subroutine
def _limit_ranking(query: Struct, frequencies: Array, bitmap_work: int, max_work: int) -> None:
    """Zero the weights of the most frequent terms until the rest cost `max_work` postings."""
    while True:
        work, most_frequent = 0, ABSENT
        for column in range(query.term_count):
            if query.weights[column]:
                work += min(frequencies[column], bitmap_work)
                if most_frequent == ABSENT or frequencies[column] > frequencies[most_frequent]:
                    most_frequent = column
        if work <= max_work:
            return
        query.weights[most_frequent] = 0


@subroutine
def bind_query(query: Struct, segment: Struct) -> None:
    """Look up the terms of `query` in the dictionary of `segment`."""
    for column in range(query.term_count):
        query.term_indexes[column] = _find_term(segment, query.terms[column])

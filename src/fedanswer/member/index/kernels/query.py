"""Validates a batch's plans, and loads each into a workspace with its BM25 weights."""

import math

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.search import (
    IDF_EXPONENT_STEPS,
    MAX_IDENTIFIERS,
    MIN_DAY,
    NO_IDENTIFIER,
    Filter,
)
from fedanswer.member.index.kernels.compiler import kernel, subroutine
from fedanswer.member.index.kernels.dictionary import find_term_slot, get_first_slot
from fedanswer.member.index.kernels.intrinsics import (
    get_columns,
    get_fields,
    get_pointer,
    increment_atomically,
    prefetch_line,
)
from fedanswer.member.index.kernels.layout import (
    ABSENT,
    BITMAP_SPARSITY,
    MAX_QUERY_TERMS,
    MAX_SCORE,
    Array,
    Struct,
)

MIN_WEIGHT = 16
_PREFETCHED_POSTINGS = 128
_KNOWN_FILTERS = int(sum(Filter))
_TRUNCATED, _UNSUPPORTED_FILTER = Outcome.TRUNCATED.value, Outcome.UNSUPPORTED_FILTER.value


@kernel
def prepare_batch(batch: Array, segments: Array) -> int:
    """Validate and order the plans, and fill the statistics. Return a malformed query or ABSENT.

    Other kernels index memory with a plan's values, so they may run only after this one.
    """
    fields = get_fields(batch)
    for row in range(fields.query_count * fields.top_k):
        fields.passages[row] = ABSENT
    for query_index in range(fields.query_count):
        if not fields.is_active[query_index]:
            continue
        if fields.filters[query_index] & ~_KNOWN_FILTERS:
            fields.outcomes[query_index] = _UNSUPPORTED_FILTER
            continue
        start, stop = fields.term_offsets[query_index], fields.term_offsets[query_index + 1]
        if not 0 <= start <= stop <= min(fields.term_count, start + MAX_QUERY_TERMS):
            return query_index
        for column in range(start, stop):
            if MAX_IDENTIFIERS <= fields.term_identifiers[column] < NO_IDENTIFIER:
                return query_index
        fields.outcomes[query_index] = _TRUNCATED
        _insert_query(batch, query_index)
    for segment in segments:
        fields.passage_count[0] += segment.passage_count
        fields.total_length[0] += get_columns(segment).totals[0]
        for depth in range(3):
            _look_up_terms(batch, segment, depth)
    return ABSENT


@subroutine
def _insert_query(batch: Array, query_index: int) -> None:
    """Keep the queries with the fewest terms first, so that a deadline truncates the costliest."""
    fields = get_fields(batch)
    offsets, order, position = fields.term_offsets, fields.order, fields.order_length[0]
    size = offsets[query_index + 1] - offsets[query_index]
    while position and offsets[order[position - 1] + 1] - offsets[order[position - 1]] > size:
        order[position] = order[position - 1]
        position -= 1
    order[position] = query_index
    fields.order_length[0] += 1


@subroutine
def _look_up_terms(batch: Array, segment: Struct, depth: int) -> None:
    """Follow every term through `depth` dependent loads, and prefetch the next.

    A pass for each depth overlaps the whole batch's cache misses. Depth 2 adds the frequencies.
    """
    fields, columns = get_fields(batch), get_columns(segment)
    for position in range(fields.order_length[0]):
        query_index = fields.order[position]
        for column in range(fields.term_offsets[query_index], fields.term_offsets[query_index + 1]):
            if fields.terms[column] == 0:
                continue
            slot = get_first_slot(fields.terms[column], segment.term_slot_count)
            if depth == 0:
                prefetch_line(get_pointer(columns.term_slots, slot))
            elif depth == 1:
                prefetch_line(get_pointer(columns.term_hashes, columns.term_slots[slot]))
                prefetch_line(get_pointer(columns.passage_frequencies, columns.term_slots[slot]))
                prefetch_line(get_pointer(columns.posting_offsets, columns.term_slots[slot]))
            else:
                term = _find_term(segment, fields.terms[column])
                if term == ABSENT:
                    continue
                fields.passage_frequencies[column] += columns.passage_frequencies[term]
                start, stop = columns.posting_offsets[term], columns.posting_offsets[term + 1]
                for offset in range(0, min(stop - start + 15, _PREFETCHED_POSTINGS), 16):
                    prefetch_line(get_pointer(columns.postings, start + offset))


@kernel
def claim_query(batch: Array) -> int:
    """Return a query that no thread has claimed, or ABSENT."""
    fields = get_fields(batch)
    position = increment_atomically(fields.claimed_count)
    return int(fields.order[position]) if position < fields.order_length[0] else ABSENT


@subroutine
def _find_term(segment: Struct, term: int) -> int:
    columns = get_columns(segment)
    slot = find_term_slot(columns.term_slots, segment.term_slot_count, columns.term_hashes, term)
    return int(columns.term_slots[slot])


@subroutine
def _compute_weight(passage_frequency: int, passage_count: int, ranking_term_count: int) -> float:
    """Return a power of the IDF, with which a narrative's routine words cannot fill the top k."""
    weight = idf = math.log((passage_count + 1) / (passage_frequency + 0.5))
    for step in IDF_EXPONENT_STEPS:
        weight *= idf if ranking_term_count > step else 1.0
    return weight


@subroutine
def load_query(query: Struct, segments: Array, batch: Array, query_index: int) -> None:
    """Copy a plan into `query`. The weights sum to at most MAX_SCORE, so no score overflows."""
    plans = get_fields(batch)
    start, stop = plans.term_offsets[query_index], plans.term_offsets[query_index + 1]
    while stop > start and plans.terms[stop - 1] == 0:
        stop -= 1
    query.term_count, query.identifier_count = stop - start, 0
    query.is_dated = plans.filters[query_index] != 0
    query.first_day = max(plans.first_days[query_index], MIN_DAY + 1)  # MIN_DAY means undated.
    query.last_day = plans.last_days[query_index]
    passage_count, ranking_count, weight_sum = 0, 0, 0.0
    for segment in segments:
        passage_count += segment.passage_count
    for source in range(start, stop):
        ranking_count += plans.term_identifiers[source] == NO_IDENTIFIER
    for source in range(start, stop):
        if plans.term_identifiers[source] == NO_IDENTIFIER:
            weight_sum += _compute_weight(
                plans.passage_frequencies[source], passage_count, ranking_count
            )
    phrase_start = ABSENT
    for column in range(query.term_count):
        identifier = plans.term_identifiers[start + column]
        query.terms[column], query.identifiers[column] = plans.terms[start + column], identifier
        query.weights[column] = query.phrase_ends[column] = 0
        if identifier == NO_IDENTIFIER:
            weight = _compute_weight(
                plans.passage_frequencies[start + column], passage_count, ranking_count
            )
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

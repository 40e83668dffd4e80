"""Orders a batch's plans, and loads each into a workspace with its BM25 weights."""

import math

from fedanswer.common.protocol.answer import Outcome
from fedanswer.member.index.kernels.compiler import subroutine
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
    MAX_RANKING_TERMS,
    MAX_SCORE,
    MIN_DAY,
    Array,
    Struct,
)
from fedanswer.member.index.kernels.words import hash_words

MIN_WEIGHT = 16
IDF_EXPONENT_STEPS = (4, 24)  # The exponent rises by one above each of these numbers of terms.
_PREFETCHED_POSTINGS = 128
_TRUNCATED = Outcome.TRUNCATED.value


@subroutine
def prepare_batch(batch: Array, segments: Array, workspace: Struct) -> None:
    """Order the active plans, mark them as TRUNCATED, and fill the terms and their statistics."""
    hash_words(batch, workspace)
    fields = get_fields(batch)
    for row in range(fields.query_count * fields.top_k):
        fields.passages[row] = fields.best_sentences[row] = ABSENT
    for column in range(fields.subject_count):
        fields.finding_documents[column] = fields.removed_documents[column] = ABSENT
    for query_index in range(fields.query_count):
        if fields.is_active[query_index]:
            fields.outcomes[query_index] = _TRUNCATED
            _insert_query(batch, query_index)
    for segment in segments:
        fields.passage_count[0] += get_columns(segment).totals[2]  # See `SegmentView`.
        fields.total_length[0] += get_columns(segment).totals[0]
        for depth in range(3):
            _look_up_terms(batch, segment, depth)


@subroutine
def _count_columns(batch: Array, index: int) -> int:
    fields = get_fields(batch)
    term_count = fields.term_offsets[index + 1] - fields.term_offsets[index]
    return int(term_count * (fields.pages[index] > 0) + fields.subject_counts[index])


@subroutine
def _insert_query(batch: Array, query_index: int) -> None:
    """Keep the smallest plans first, so that a deadline truncates the costliest."""
    fields, size = get_fields(batch), _count_columns(batch, query_index)
    order, position = fields.order, fields.order_length[0]
    while position and _count_columns(batch, order[position - 1]) > size:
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
            is_scanned = fields.pages[query_index] > 0 and column < fields.cue_starts[query_index]
            slot = get_first_slot(fields.terms[column], segment.term_slot_count)
            if depth == 0:
                prefetch_line(get_pointer(columns.term_slots, slot))
            elif depth == 1:
                prefetch_line(get_pointer(columns.term_hashes, columns.term_slots[slot]))
                prefetch_line(get_pointer(columns.passage_frequencies, columns.term_slots[slot]))
                if is_scanned:
                    prefetch_line(get_pointer(columns.posting_offsets, columns.term_slots[slot]))
            else:
                term = find_term(segment, fields.terms[column])
                if term == ABSENT:
                    continue
                fields.passage_frequencies[column] += columns.passage_frequencies[term]
                if not is_scanned:
                    continue
                start, stop = columns.posting_offsets[term], columns.posting_offsets[term + 1]
                for offset in range(0, min(stop - start + 15, _PREFETCHED_POSTINGS), 16):
                    prefetch_line(get_pointer(columns.postings, start + offset))


@subroutine
def claim_query(batch: Array, is_costliest: bool) -> int:
    """Return the cheapest or the costliest query that no thread has claimed, or ABSENT."""
    fields = get_fields(batch)
    if increment_atomically(fields.claimed_count) >= fields.order_length[0]:
        return ABSENT
    position = increment_atomically(get_pointer(fields.claimed_end_counts, is_costliest))
    return int(fields.order[fields.order_length[0] - 1 - position if is_costliest else position])


@subroutine
def find_term(segment: Struct, term: int) -> int:
    """Return the index of the hash `term` in `segment`, or ABSENT."""
    columns = get_columns(segment)
    slot = find_term_slot(columns.term_slots, segment.term_slot_count, columns.term_hashes, term)
    return int(columns.term_slots[slot])


@subroutine
def _compute_weight(batch: Array, query_index: int, column: int, term_count: int) -> float:
    """Return a power of the IDF, with which a narrative's routine words cannot fill the top k."""
    plans = get_fields(batch)
    frequency = plans.passage_frequencies[plans.term_offsets[query_index] + column]
    weight = idf = math.log((plans.passage_count[0] + 1) / (frequency + 0.5))
    for step in IDF_EXPONENT_STEPS:
        weight *= idf if term_count > step else 1.0
    return weight


@subroutine
def count_words(batch: Array, query_index: int) -> int:
    """Return the number of a plan's terms, without its cues."""
    plans = get_fields(batch)
    return int(plans.cue_starts[query_index] - plans.term_offsets[query_index])


@subroutine
def count_terms(batch: Array, query_index: int) -> int:
    """Return the number of a plan's terms, with its cues."""
    plans = get_fields(batch)
    start, stop = plans.term_offsets[query_index], plans.term_offsets[query_index + 1]
    while stop > start and plans.terms[stop - 1] == 0:
        stop -= 1
    return int(stop - start)


@subroutine
def load_query(query: Struct, batch: Array, query_index: int) -> None:
    """Copy a plan into `query`, without its cues. The weights sum to at most MAX_SCORE."""
    plans, term_count = get_fields(batch), count_words(batch, query_index)
    start = plans.term_offsets[query_index]
    query.term_count, query.is_rescored = term_count, False
    query.first_day = plans.day_ranges[2 * query_index]
    query.last_day = plans.day_ranges[2 * query_index + 1]
    query.imported_since = plans.imported_since[query_index]
    query.is_dated = query.first_day != MIN_DAY
    for column in range(term_count):
        query.terms[column] = plans.terms[start + column]
    if not plans.pages[query_index]:  # Such terms order a subject's records only by their number.
        return
    frequencies, weight_sum = get_pointer(plans.passage_frequencies, start), 0.0
    for column in range(term_count):
        query.powers[column] = _compute_weight(batch, query_index, column, term_count)
        weight_sum += query.powers[column]
    scale = (MAX_SCORE - MIN_WEIGHT * term_count) / weight_sum
    for column in range(term_count):
        query.weights[column] = max(MIN_WEIGHT, int(query.powers[column] * scale))
        rarer_count = 0
        for other in range(0 if term_count <= MAX_RANKING_TERMS else term_count):
            rarer_count += 0 < frequencies[other] < frequencies[column] + (other < column)
        query.ranking_weights[column] = query.weights[column] * (rarer_count < MAX_RANKING_TERMS)
        query.is_rescored |= rarer_count >= MAX_RANKING_TERMS


@subroutine
def bind_query(query: Struct, segment: Struct) -> None:
    """Look up the terms of `query` in the dictionary of `segment`."""
    for column in range(query.term_count):
        query.term_indexes[column] = find_term(segment, query.terms[column])

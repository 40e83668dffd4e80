"""Puts a passage with the whole pattern in one sentence on the first page, and all others next.

Short passages that repeat the rarest word can outscore a long one with the exact phrase, whose
member would then not be listed, or whose page not announced. Only the enclave knows the order of
the words. A pattern of over MAX_RANKING_TERMS is a narrative's, so it needs no single sentence.
Without such a passage, the first page gets the best sentence, and all terms in several sentences.
"""

import numpy as np

from fedanswer.common.protocol.grades import PageState
from fedanswer.member.index.kernels.candidates import (
    compute_impact,
    find_eligible_passages,
    find_posting,
)
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.forward import decode_passage
from fedanswer.member.index.kernels.intrinsics import (
    count_bits,
    find_in_range,
    find_lowest_bit,
    get_columns,
    get_fields,
    get_pointer,
)
from fedanswer.member.index.kernels.layout import (
    ABSENT,
    FREQUENCY_BITS,
    INDEX_MASK,
    LENGTH_CLASS_COUNT,
    MAX_RANKING_TERMS,
    MAX_SCORE,
    Array,
    Struct,
)
from fedanswer.member.index.kernels.query import bind_query
from fedanswer.member.index.kernels.scanning import search_segment, start_scan
from fedanswer.member.index.kernels.scoring import prefetch_results, score_passage
from fedanswer.member.index.kernels.sentences import (
    COUNT_MASK,
    MIN_SENTENCE_TERMS,
    add_count_bits,
    match_query,
    weigh_best_sentence,
    weigh_terms,
)
from fedanswer.member.index.kernels.tag_lists import (
    MIN_LISTED_SCORE,
    MIN_PROBABLE_SCORE,
    get_tag_score,
)

# Past this many passages with all terms, the best is promoted even if no sentence has them all.
MAX_COMPLETE_PASSAGES = 256
_SENTENCE_BONUS = 1 << 32
_INTERSECTED_TERMS, _INTERSECTED_WORDS = 3, 1024
_WORK_LIMIT = PageState.WORK_LIMIT.value


@subroutine
def _has_complete_sentence(workspace: Struct) -> bool:
    """Return whether a sentence of the matched passage has every term."""
    terms = (1 << workspace.query.term_count) - 1
    return bool(find_in_range(get_pointer(workspace.passage.sentence_terms, 0), terms, terms))


@subroutine
def _weigh_result(workspace: Struct, result: Struct) -> None:
    """Describe the matched passage in `result`."""
    terms = 0
    for sentence in range(len(workspace.passage.sentence_terms)):
        terms |= workspace.passage.sentence_terms[sentence]
    result.sentence_weight, result.term_count = weigh_best_sentence(workspace)[0], count_bits(terms)


@subroutine
def _select_complete_passages(workspace: Struct, segment: Struct, word: int, bits: int) -> int:
    """Return the eligible passages `bits` of `word` that have every term, given the rarest."""
    query, columns = workspace.query, get_columns(segment)
    for column in range(1, query.term_count):
        term = query.rare_terms[column]
        if bits and term < segment.frequent_term_count:
            bits &= columns.bitmaps[columns.bitmap_offsets[term] * segment.word_count + word]
    for column in range(1, query.term_count):
        term = query.rare_terms[column]
        if bits and term >= segment.frequent_term_count:
            # Here `bits` is one passage.
            passage, offsets = 64 * word + find_lowest_bit(bits), columns.posting_offsets
            position = find_posting(columns.postings, offsets[term], offsets[term + 1], passage)
            bits *= columns.postings[position] >> FREQUENCY_BITS == passage
    return int(bits and bits & find_eligible_passages(query, segment, word))


@subroutine
def _find_first_class(workspace: Struct, saturations: Array, max_score: int) -> int:
    """Return the first length class in which a passage with the terms can have `max_score`."""
    query = workspace.query
    for length_class in range(LENGTH_CLASS_COUNT):
        score = 0
        for column in range(query.term_count):
            score += compute_impact(query.weights[column], saturations[length_class, 1])
        if score <= max_score:
            return length_class
    return LENGTH_CLASS_COUNT


@subroutine
def _find_rank(collector: Struct, document: int, stop: int) -> int:
    """Return the rank of `document`, or `stop` if it has none before that."""
    rank = 0
    while rank < stop and collector.results[rank].document != document:
        rank += 1
    return rank


@subroutine
def _offer_passages(
    workspace: Struct, segment: Struct, saturations: Array, word: int, bits: int
) -> None:
    collector = workspace.collector
    while bits and collector.complete_count < MAX_COMPLETE_PASSAGES:
        index, bits = 64 * word + find_lowest_bit(bits), bits & bits - 1
        document = segment.location | get_columns(segment).passage_documents[index]
        if _find_rank(collector, document, collector.fixed_count) < collector.fixed_count:
            continue
        score = score_passage(workspace, segment, index, workspace.query.weights, saturations)
        score |= _SENTENCE_BONUS * (workspace.query.term_count > MAX_RANKING_TERMS)
        score |= _SENTENCE_BONUS * _has_complete_sentence(workspace)
        collector.complete_count += 1
        if score > collector.complete_score:
            collector.complete_score, collector.complete_passage = score, segment.location | index


@subroutine
def _intersect_bitmaps(workspace: Struct, segment: Struct, saturations: Array, first: int) -> None:
    """Offer the passages from `first` on that have every term, each of which has a bitmap.

    Only the rarest terms' bitmaps are read whole, since few words are in all of those.
    """
    query, columns, words = workspace.query, get_columns(segment), get_pointer(workspace.hints, 0)
    for start in range(first >> 6, segment.word_count, _INTERSECTED_WORDS):
        size = min(_INTERSECTED_WORDS, segment.word_count - start)
        for number in range(min(query.term_count, _INTERSECTED_TERMS)):
            term = query.rare_terms[number]
            bitmap = get_pointer(columns.bitmaps, columns.bitmap_offsets[term] * segment.word_count)
            for index in range(size):
                words[index] = bitmap[start + index] & (words[index] if number else -1)
        for offset in range(0, size, 64):
            indexes = ~find_in_range(get_pointer(words, offset), 0, 0)
            indexes &= ~(-2 << min(size - offset, 64) - 1)
            while indexes and workspace.collector.complete_count < MAX_COMPLETE_PASSAGES:
                index, indexes = offset + find_lowest_bit(indexes), indexes & indexes - 1
                bits = _select_complete_passages(workspace, segment, start + index, words[index])
                _offer_passages(workspace, segment, saturations, start + index, bits)
        if workspace.collector.complete_count >= MAX_COMPLETE_PASSAGES:
            return


@subroutine
def _search_segment(workspace: Struct, segment: Struct, saturations: Array, first: int) -> None:
    """Offer the passages from `first` on that have every term."""
    query, columns = workspace.query, get_columns(segment)
    bind_query(query, segment)
    for column in range(query.term_count):  # Terms are numbered by descending frequency.
        term, position = query.term_indexes[column], column
        if term == ABSENT:
            return
        while position and query.rare_terms[position - 1] < term:
            query.rare_terms[position], position = query.rare_terms[position - 1], position - 1
        query.rare_terms[position] = term
    rarest = query.rare_terms[0]
    if rarest < segment.frequent_term_count:
        _intersect_bitmaps(workspace, segment, saturations, first)
        return
    start, stop = columns.posting_offsets[rarest], columns.posting_offsets[rarest + 1]
    start = find_posting(columns.postings, start, stop, first) if start < stop else stop
    for position in range(start, stop):
        if workspace.collector.complete_count >= MAX_COMPLETE_PASSAGES:
            return
        passage = columns.postings[position] >> FREQUENCY_BITS
        bits = _select_complete_passages(workspace, segment, passage >> 6, 1 << (passage & 63))
        _offer_passages(workspace, segment, saturations, passage >> 6, bits)


@subroutine
def _insert_result(collector: Struct, segments: Array, passage: int, max_rank: int) -> None:
    """Give `passage` the rank of its document, or `max_rank` if that is less."""
    results, segment = collector.results, segments[passage >> 32]
    document = segment.location | get_columns(segment).passage_documents[passage & INDEX_MASK]
    rank = _find_rank(collector, document, collector.capacity - 1)
    while rank > max_rank:
        results[rank] = results[rank - 1]
        rank -= 1
    results[rank].passage, results[rank].document = passage, document
    results[rank].sentence_weight = ABSENT


@subroutine
def _find_complete_passage(
    workspace: Struct, segments: Array, saturations: Array, max_score: int
) -> bool:
    """Set `complete_passage`, or return False if the documents after `fixed_count` have none."""
    collector = workspace.collector
    collector.complete_score = collector.complete_count = 0
    length_class = _find_first_class(workspace, saturations, max_score)
    for segment in segments[: len(segments) * (length_class < LENGTH_CLASS_COUNT)]:
        first = get_columns(segment).class_offsets[length_class]
        _search_segment(workspace, segment, saturations, first)
    is_limited = collector.complete_count >= MAX_COMPLETE_PASSAGES
    return bool(collector.complete_score & _SENTENCE_BONUS or is_limited)


@subroutine
def _load_passage(workspace: Struct, segments: Array, passage: int) -> int:
    """Decode and match `passage`, and return a bitmap of its terms."""
    bind_query(workspace.query, segments[passage >> 32])
    decode_passage(workspace.passage, segments[passage >> 32], passage & INDEX_MASK)
    return match_query(workspace)


@subroutine
def _weigh_page(workspace: Struct, segments: Array, top_k: int) -> tuple[int, int, bool, bool]:
    """Return the greatest weight and term count of the best sentences of the first page.

    Then whether only its last passage has one of those, and whether any lacks at most one term.
    """
    max_weight, max_count, is_last_best, has_partial = 0, 0, False, False
    for rank in range(top_k):
        result = workspace.collector.results[rank]
        if result.passage != ABSENT:
            if result.sentence_weight == ABSENT:
                _load_passage(workspace, segments, result.passage)
                _weigh_result(workspace, result)
            has_partial |= result.term_count >= workspace.query.term_count - 1
            weight, count = (
                int(np.int64(result.sentence_weight)),
                result.sentence_weight & COUNT_MASK,
            )
            is_last_best = rank == top_k - 1 and (weight > max_weight or count > max_count)
            max_weight, max_count = max(max_weight, weight), max(max_count, count)
    return max_weight, max_count, is_last_best, has_partial


@subroutine
def _add_to_page(
    collector: Struct, segments: Array, passage: int, top_k: int, displaced_rank: int
) -> None:
    """End the first page with `passage`, and start the second with the result `displaced_rank`."""
    for rank in range(displaced_rank + 1, top_k):
        if collector.results[rank].passage != ABSENT:
            _insert_result(collector, segments, collector.results[rank].passage, rank - 1)
    _insert_result(collector, segments, passage, top_k - 1)


@subroutine
def _weigh_lightest_pair(batch: Array, workspace: Struct) -> int:
    """Return the least weight of two terms that the silo has, or over MAX_SCORE if it has fewer.

    Without this threshold, every passage of a lone frequent term would be a candidate.
    """
    fields, query = get_fields(batch), workspace.query
    start, first, second = (
        fields.term_offsets[workspace.collector.query_index],
        MAX_SCORE,
        MAX_SCORE,
    )
    for column in range(query.term_count):
        weight = query.weights[column] if fields.passage_frequencies[start + column] else MAX_SCORE
        first, second = min(first, weight), min(second, max(first, weight))
    return first + second


@subroutine
def _find_better_sentence(
    batch: Array, workspace: Struct, segments: Array, saturations: Array, weight: int
) -> int:
    """Return the passage with the best sentence, or ABSENT if that does not exceed `weight`.

    If the work limit ends the search, the reply says so.
    """
    collector, min_weight = workspace.collector, _weigh_lightest_pair(batch, workspace)
    if min_weight > MAX_SCORE:
        return ABSENT
    collector.sentence_weight, collector.sentence_passage = max(weight, min_weight - 1), ABSENT
    collector.remaining_work = get_fields(batch).work_limit
    start_scan(workspace)
    for segment in segments:
        is_recent = segment.last_arrival_time >= workspace.query.imported_since
        if is_recent and collector.remaining_work >= 0:
            search_segment(workspace, segment, saturations[LENGTH_CLASS_COUNT:])
    collector.sentence_weight = 0
    if collector.remaining_work < 0:
        get_fields(batch).page_states[collector.query_index] = _WORK_LIMIT
    return int(collector.sentence_passage)


@subroutine
def _choose_rank_among_tags(workspace: Struct, segments: Array, passage: int, rank: int) -> int:
    """Return the rank that the best sentence's `passage` displaces, or ABSENT.

    That is `rank`, unless its passage is tagged, and so may be the only holder. Then it is 0 if the
    sentence outweighs that whole result, and that has no probable tag. Otherwise it is `rank` if
    the sentence lacks only one term.
    """
    query, results = workspace.query, workspace.collector.results
    if get_tag_score(segments, results[rank].passage, query.tags) < MIN_LISTED_SCORE:
        return rank
    _load_passage(workspace, segments, passage)
    weight, count = weigh_best_sentence(workspace)
    terms = _load_passage(workspace, segments, results[0].passage)
    is_probable = get_tag_score(segments, results[0].passage, query.tags) >= MIN_PROBABLE_SCORE
    if weight >= weigh_terms(query, terms) and not is_probable:
        return 0
    return rank if count == query.term_count - 1 else ABSENT


@subroutine
def _promote_partial_passages(
    batch: Array, workspace: Struct, segments: Array, saturations: Array
) -> None:
    """Give the first page the best sentence, and `complete_passage` unless it has nearly all."""
    collector, top_k = workspace.collector, get_fields(batch).top_k
    if not MIN_SENTENCE_TERMS < workspace.query.term_count <= MAX_RANKING_TERMS:
        return
    add_count_bits(workspace.query)
    weight, count, is_last_best, has_partial = _weigh_page(workspace, segments, top_k)
    if count >= workspace.query.term_count - 1:
        return
    passage = _find_better_sentence(batch, workspace, segments, saturations, weight)
    if passage != ABSENT:
        rank = top_k - 1 - (is_last_best and top_k > 2)
        rank = _choose_rank_among_tags(workspace, segments, passage, rank)
        if rank != ABSENT:
            _add_to_page(collector, segments, passage, top_k, rank)
        _, _, is_last_best, has_partial = _weigh_page(workspace, segments, top_k)
    if collector.complete_score and not has_partial:
        rank = top_k - 1 - (is_last_best and top_k > 2)
        _add_to_page(collector, segments, collector.complete_passage, top_k, rank)


@subroutine
def promote_complete_passages(
    batch: Array, segments: Array, saturations: Array, workspace: Struct
) -> None:
    """Give the first page, and each later rank, a passage with all words while one is left."""
    query, collector, top_k = workspace.query, workspace.collector, get_fields(batch).top_k
    if not collector.capacity or collector.results[0].passage == ABSENT:
        return
    prefetch_results(workspace, segments, top_k)
    # Only a rescored ranking can have passed over a higher score than its own.
    max_score, has_complete = MAX_SCORE * query.is_rescored, False
    for rank in range(get_fields(batch).pages[collector.query_index] * top_k):
        passage = collector.results[rank].passage
        if passage != ABSENT:
            segment = segments[passage >> 32]
            bind_query(query, segment)
            score = score_passage(
                workspace, segment, passage & INDEX_MASK, query.weights, saturations
            )
            max_score = max(max_score, score)
            _weigh_result(workspace, collector.results[rank])
            has_complete |= collector.results[rank].term_count == query.term_count
        if rank < top_k - 1:
            continue
        if not has_complete:
            collector.fixed_count = rank * (rank >= top_k)
            if not _find_complete_passage(workspace, segments, saturations, max_score):
                if rank < top_k:
                    _promote_partial_passages(batch, workspace, segments, saturations)
                return
            _insert_result(collector, segments, collector.complete_passage, rank)
        has_complete = False

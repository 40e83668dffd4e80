"""A replacement for the ranking kernel that reads every passage, with no postings or pruning."""

import numba

from fedanswer.member.index.kernels.candidates import find_eligible_passages
from fedanswer.member.index.kernels.collector import (
    offer_passage,
    start_query,
    write_page,
)
from fedanswer.member.index.kernels.forward import decode_passage
from fedanswer.member.index.kernels.intrinsics import get_columns, get_fields
from fedanswer.member.index.kernels.layout import ABSENT, INDEX_MASK, MAX_RANKING_TERMS
from fedanswer.member.index.kernels.promotion import MAX_COMPLETE_PASSAGES
from fedanswer.member.index.kernels.query import bind_query, prepare_batch
from fedanswer.member.index.kernels.scoring import (
    rescore_results,
    score_passage,
)
from fedanswer.member.index.kernels.sentences import add_count_bits


@numba.njit(_nrt=False)
def find_missing_terms(workspace, first_sentence, stop_sentence):
    query, passage, found_terms = workspace.query, workspace.passage, 0
    offsets = passage.token_offsets
    for position in range(offsets[first_sentence], offsets[stop_sentence]):
        for column in range(query.term_count):
            found_terms |= (passage.tokens[position] == query.term_indexes[column]) << column
    return found_terms ^ (1 << query.term_count) - 1


@numba.njit(_nrt=False)
def has_terms(workspace, first_sentence, stop_sentence, is_partial):
    missing = find_missing_terms(workspace, first_sentence, stop_sentence)
    return (missing & missing - 1 if is_partial else missing) == 0


@numba.njit(_nrt=False)
def is_complete(segments, saturations, workspace, passage, is_partial):
    if passage == ABSENT:
        return False
    segment = segments[passage >> 32]
    bind_query(workspace.query, segment)
    score_passage(workspace, segment, passage & INDEX_MASK, workspace.query.weights, saturations)
    return has_terms(workspace, 0, workspace.passage.sentence_count, is_partial)


@numba.njit(_nrt=False)
def find_best_complete_passage(segments, saturations, workspace, skipped_count):
    query, results = workspace.query, workspace.collector.results
    best_key, best_passage, count = (False, 0), ABSENT, 0
    for segment in segments:
        bind_query(query, segment)
        for index in range(segment.passage_count):
            document = segment.location | get_columns(segment).passage_documents[index]
            is_candidate = find_eligible_passages(query, segment, index >> 6) >> (index & 63) & 1
            for rank in range(skipped_count):
                is_candidate &= results[rank].document != document
            if not is_candidate or count == MAX_COMPLETE_PASSAGES:
                continue
            score = score_passage(workspace, segment, index, query.weights, saturations)
            if find_missing_terms(workspace, 0, workspace.passage.sentence_count):
                continue
            count += 1
            is_together = query.term_count > MAX_RANKING_TERMS
            for sentence in range(workspace.passage.sentence_count):
                is_together |= has_terms(workspace, sentence, sentence + 1, False)
            if (is_together, score) > best_key:
                best_key, best_passage = (is_together, score), segment.location | index
    return best_passage, best_key[0] or count == MAX_COMPLETE_PASSAGES


@numba.njit(_nrt=False)
def weigh_passage(segments, workspace, passage):
    if passage == ABSENT:
        return 0, 0
    bind_query(workspace.query, segments[passage >> 32])
    decode_passage(workspace.passage, segments[passage >> 32], passage & INDEX_MASK)
    query, best = workspace.query, (0, 0)
    for sentence in range(workspace.passage.sentence_count):
        missing, weight, count = find_missing_terms(workspace, sentence, sentence + 1), 0, 0
        for column in range(query.term_count):
            is_held = ~missing >> column & 1
            weight, count = weight + is_held * query.weights[column], count + is_held
        if count >= 2 and weight > best[0]:
            best = weight, count
    return best


@numba.njit(_nrt=False)
def weigh_results(segments, workspace, stop):
    max_weight = max_count = 0
    for rank in range(stop):
        weight, count = weigh_passage(
            segments, workspace, workspace.collector.results[rank].passage
        )
        max_weight, max_count = max(max_weight, weight), max(max_count, count)
    return max_weight, max_count


@numba.njit(_nrt=False)
def insert_passage(segments, collector, passage, max_rank):
    segment = segments[passage >> 32]
    document = segment.location | get_columns(segment).passage_documents[passage & INDEX_MASK]
    inserted_document = document
    for rank in range(collector.capacity):
        result = collector.results[rank]
        is_replaced = result.document == inserted_document
        if is_replaced or rank >= max_rank:
            result.passage, passage = passage, result.passage
            result.document, document = document, result.document
        if is_replaced:
            break


@numba.njit(_nrt=False)
def add_to_page(segments, workspace, passage, top_k):
    collector, others = workspace.collector, weigh_results(segments, workspace, top_k - 1)
    is_last_best = top_k > 2 and weigh_results(segments, workspace, top_k) != others
    for rank in range(top_k - is_last_best, top_k):
        if collector.results[rank].passage != ABSENT:
            insert_passage(segments, collector, collector.results[rank].passage, rank - 1)
    insert_passage(segments, collector, passage, top_k - 1)


@numba.njit(_nrt=False)
def promote_partial_passages(segments, saturations, workspace, top_k, scattered_passage):
    query, collector, best_passage = workspace.query, workspace.collector, ABSENT
    add_count_bits(query)
    best_weight, count = weigh_results(segments, workspace, top_k)
    if not 3 <= query.term_count <= MAX_RANKING_TERMS or count >= query.term_count - 1:
        return
    for segment in segments:
        for index in range(segment.passage_count):
            if find_eligible_passages(query, segment, index >> 6) >> (index & 63) & 1:
                weight, _ = weigh_passage(segments, workspace, segment.location | index)
                if weight > best_weight:
                    best_weight, best_passage = weight, segment.location | index
    if best_passage != ABSENT:
        add_to_page(segments, workspace, best_passage, top_k)
    for rank in range(top_k):
        if is_complete(segments, saturations, workspace, collector.results[rank].passage, True):
            return
    if scattered_passage != ABSENT:
        add_to_page(segments, workspace, scattered_passage, top_k)


@numba.njit(_nrt=False)
def promote_passages(segments, saturations, workspace, top_k, page):
    results = workspace.collector.results
    for last in range(top_k - 1, page * top_k):
        first, has_complete = 0 if last < top_k else last, False
        for rank in range(first, last + 1):
            passage = results[rank].passage
            has_complete |= is_complete(segments, saturations, workspace, passage, False)
        if has_complete:
            continue
        passage, is_found = find_best_complete_passage(segments, saturations, workspace, first)
        if not is_found:
            if last < top_k:
                promote_partial_passages(segments, saturations, workspace, top_k, passage)
            return
        insert_passage(segments, workspace.collector, passage, last)


@numba.njit(_nrt=False)
def rank_passages(batch, query_count, segments, saturations, workspaces):
    workspace = workspaces[0]
    query, collector = workspace.query, workspace.collector
    prepare_batch(batch, segments, workspace)
    for query_index in range(query_count):
        start_query(workspace, batch, query_index)
        for segment in segments:
            bind_query(query, segment)
            for index in range(segment.passage_count if collector.capacity else 0):
                if find_eligible_passages(query, segment, index >> 6) >> (index & 63) & 1:
                    weights = query.ranking_weights
                    score = score_passage(workspace, segment, index, weights, saturations)
                    offer_passage(collector, segment, index, score)
        rescore_results(workspace, segments, saturations)
        fields = get_fields(batch)
        promote_passages(segments, saturations, workspace, fields.top_k, fields.pages[query_index])
        write_page(collector, batch)

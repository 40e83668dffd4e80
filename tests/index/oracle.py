"""A replacement for the ranking kernel that reads every passage, with no postings or pruning."""

import numba

from fedanswer.member.index.kernels.candidates import find_eligible_passages
from fedanswer.member.index.kernels.collector import (
    offer_passage,
    start_cue_search,
    start_query,
    write_page,
)
from fedanswer.member.index.kernels.intrinsics import get_columns, get_fields
from fedanswer.member.index.kernels.layout import ABSENT, INDEX_MASK, MAX_RANKING_TERMS
from fedanswer.member.index.kernels.promotion import MAX_COMPLETE_PASSAGES
from fedanswer.member.index.kernels.query import bind_query, load_query, prepare_batch
from fedanswer.member.index.kernels.scoring import (
    rescore_results,
    score_passage,
)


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
def find_best_complete_passage(segments, saturations, workspace, skipped_count, omitted_terms):
    query, results = workspace.query, workspace.collector.results
    best_key, best_passage, best_document, count = (False, 0), ABSENT, ABSENT, 0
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
            if find_missing_terms(workspace, 0, workspace.passage.sentence_count) & ~omitted_terms:
                continue
            count += 1
            is_together = query.term_count > MAX_RANKING_TERMS
            for sentence in range(workspace.passage.sentence_count):
                is_together |= has_terms(workspace, sentence, sentence + 1, omitted_terms != 0)
            if (is_together, score) > best_key:
                best_key, best_document = (is_together, score), document
                best_passage = segment.location | index
    is_found = best_key[0] or (count == MAX_COMPLETE_PASSAGES and not omitted_terms)
    return best_passage, best_document, best_key[1], is_found


@numba.njit(_nrt=False)
def find_best_partial_passage(segments, saturations, workspace, top_k):
    best, term_count = (ABSENT, ABSENT, 0, False), workspace.query.term_count
    for rank in range(top_k):
        passage = workspace.collector.results[rank].passage
        if is_complete(segments, saturations, workspace, passage, True):
            return best
    if not 3 <= term_count <= MAX_RANKING_TERMS:
        return best
    for column in range(term_count):
        found = find_best_complete_passage(segments, saturations, workspace, 0, 1 << column)
        if found[3] and found[2] > best[2]:
            best = found
    if best[3]:
        return best
    passage, document, score, _ = find_best_complete_passage(segments, saturations, workspace, 0, 0)
    return passage, document, score, passage != ABSENT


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
        best = find_best_complete_passage(segments, saturations, workspace, first, 0)
        is_last = not best[3]
        if is_last and last < top_k:
            best = find_best_partial_passage(segments, saturations, workspace, top_k)
        passage, document, _, is_found = best
        if not is_found:
            return
        for rank in range(workspace.collector.capacity):
            result = results[rank]
            is_replaced = result.document == best[1]
            if is_replaced or rank >= last:
                result.passage, passage = passage, result.passage
                result.document, document = document, result.document
            if is_replaced:
                break
        if is_last:
            return


@numba.njit(_nrt=False)
def rank_passages(batch, query_count, segments, saturations, workspaces):
    workspace = workspaces[0]
    query, collector = workspace.query, workspace.collector
    prepare_batch(batch, segments, workspace)
    for query_index in range(query_count):
        start_query(workspace, batch, query_index)
        is_searching = True
        while is_searching:
            for segment in segments:
                bind_query(query, segment)
                for index in range(segment.passage_count if collector.capacity else 0):
                    if find_eligible_passages(query, segment, index >> 6) >> (index & 63) & 1:
                        weights = query.ranking_weights
                        score = score_passage(workspace, segment, index, weights, saturations)
                        offer_passage(collector, segment, index, score)
            rescore_results(workspace, segments, saturations)
            is_searching = start_cue_search(workspace, batch)
        load_query(query, batch, query_index)
        fields = get_fields(batch)
        promote_passages(segments, saturations, workspace, fields.top_k, fields.pages[query_index])
        write_page(collector, batch)

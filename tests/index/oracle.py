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
from fedanswer.member.index.kernels.layout import ABSENT, MAX_RANKING_TERMS
from fedanswer.member.index.kernels.query import bind_query, load_query, prepare_batch
from fedanswer.member.index.kernels.scoring import (
    rescore_results,
    score_passage,
)


@numba.njit(_nrt=False)
def has_all_terms(workspace, first_sentence, stop_sentence):
    query, passage, found_terms = workspace.query, workspace.passage, 0
    offsets = passage.token_offsets
    for position in range(offsets[first_sentence], offsets[stop_sentence]):
        for column in range(query.term_count):
            found_terms |= (passage.tokens[position] == query.term_indexes[column]) << column
    return found_terms == (1 << query.term_count) - 1


@numba.njit(_nrt=False)
def promote_passage(segments, saturations, workspace, top_k):
    query, results = workspace.query, workspace.collector.results
    best_score, best_passage, best_document = 0, ABSENT, ABSENT
    for segment in segments:
        bind_query(query, segment)
        for index in range(segment.passage_count):
            if not find_eligible_passages(query, segment, index >> 6) >> (index & 63) & 1:
                continue
            score = score_passage(workspace, segment, index, query.weights, saturations)
            sentence_count, passage = workspace.passage.sentence_count, segment.location | index
            if not has_all_terms(workspace, 0, sentence_count):
                continue
            for rank in range(top_k):
                if results[rank].passage == passage:
                    return
            for sentence in range(sentence_count):
                if score > best_score and has_all_terms(workspace, sentence, sentence + 1):
                    best_score, best_passage = score, passage
                    best_document = segment.location | get_columns(segment).passage_documents[index]
    if best_passage == ABSENT:
        return
    passage, document = best_passage, best_document
    for rank in range(workspace.collector.capacity):
        result = results[rank]
        is_replaced = result.document == best_document
        if is_replaced or rank >= top_k - 1:
            result.passage, passage = passage, result.passage
            result.document, document = document, result.document
        if is_replaced:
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
        if collector.capacity and query.term_count <= MAX_RANKING_TERMS:
            promote_passage(segments, saturations, workspace, get_fields(batch).top_k)
        write_page(collector, batch)

"""A replacement for the ranking kernel that reads every passage, with no postings or pruning."""

import numba

from fedanswer.member.index.kernels.candidates import find_eligible_passages
from fedanswer.member.index.kernels.collector import (
    offer_passage,
    start_cue_search,
    start_query,
    write_page,
)
from fedanswer.member.index.kernels.promotion import promote_complete_passage
from fedanswer.member.index.kernels.query import bind_query, prepare_batch
from fedanswer.member.index.kernels.scoring import (
    rescore_results,
    score_passage,
)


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
        promote_complete_passage(batch, segments, saturations, workspace)
        write_page(collector, batch)

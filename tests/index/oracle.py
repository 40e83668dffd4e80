"""Replacements for the search kernels that read every passage, with no postings and no pruning."""

import numba

from fedanswer.member.index.kernels import programs
from fedanswer.member.index.kernels.candidates import bind_condition
from fedanswer.member.index.kernels.collector import offer_passage, start_next_query, write_page
from fedanswer.member.index.kernels.intrinsics import get_columns, get_pointer
from fedanswer.member.index.kernels.query import bind_query, load_query
from fedanswer.member.index.kernels.scoring import (
    find_eligible_passages,
    rescore_results,
    score_passage,
)
from fedanswer.member.index.kernels.subjects import offer_document


@numba.njit(_nrt=False)
def rank_passages(batch, segments, saturations, workspaces):
    workspace = workspaces[0]
    query, collector = workspace.query, workspace.collector
    while start_next_query(workspace, batch):
        for segment in segments:
            bind_query(query, segment)
            for index in range(segment.passage_count if collector.capacity else 0):
                if find_eligible_passages(query, segment, index >> 6) >> (index & 63) & 1:
                    weights = query.ranking_weights
                    score = score_passage(workspace, segment, index, weights, saturations)
                    offer_passage(collector, segment, index, score)
        rescore_results(workspace, segments, saturations)
        write_page(collector, batch)


@numba.njit(_nrt=False)
def find_records(batch, query_index, content, names, segments, workspaces):
    workspace, offset, stop = workspaces[0], 0, 0
    load_query(workspace.query, batch, query_index)
    workspace.matcher.hit_count = 0
    while offset < len(content):
        program, start = get_pointer(content, offset), stop
        for segment in segments:
            bind_query(workspace.query, segment)
            condition = programs.PROGRAM_HEADER_SIZE
            for number in range(program[programs.CONDITION_COUNT]):
                bind_condition(workspace.matcher, segment, program, condition, number, names)
                condition += program[condition + programs.SIZE]
            for word in range(segment.word_count):
                workspace.matcher.bitmap[word] = -1
            next_passages = get_columns(segment).next_passages
            for index in range(segment.passage_count):
                sibling = next_passages[index]
                while sibling > index:
                    sibling = next_passages[sibling]
                bits = find_eligible_passages(workspace.query, segment, index >> 6)
                if sibling == index and bits >> (index & 63) & 1:
                    stop = offer_document(workspace, segment, program, index, (start, stop))
        program[programs.CAPACITY] = stop - start
        offset += program[programs.SIZE]
    return stop

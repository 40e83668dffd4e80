"""Exact top-k BM25 over all segments. `scanning` and `candidates` are its two stages."""

import time

from fedanswer.member.index.kernels.candidates import compute_impact
from fedanswer.member.index.kernels.collector import raise_result
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.forward import count_hits, decode_passage, prefetch_passage
from fedanswer.member.index.kernels.intrinsics import (
    count_bits,
    find_in_range,
    get_columns,
    get_fields,
    get_pointer,
    read_clock,
)
from fedanswer.member.index.kernels.layout import (
    ABSENT,
    INDEX_MASK,
    MAX_FREQUENCY,
    RESCORING_BLOCK,
    Array,
    Struct,
)
from fedanswer.member.index.kernels.query import bind_query
from fedanswer.member.index.kernels.scanning import search_segment, start_scan
from fedanswer.member.index.kernels.sentences import match_query
from fedanswer.member.index.kernels.tag_lists import add_tagged_results


@subroutine
def is_expired(batch: Array) -> bool:
    """Return whether `time.monotonic()` has reached the deadline of `batch`."""
    seconds, nanoseconds = read_clock(time.CLOCK_MONOTONIC)
    return bool(seconds * 1_000_000 + nanoseconds // 1000 >= get_fields(batch).deadline_us)


@subroutine
def score_passage(
    workspace: Struct, segment: Struct, index: int, weights: Array, saturations: Array
) -> int:
    """Decode passage `index`, match the bound query in it, and return its score."""
    query, passage, score = workspace.query, workspace.passage, 0
    class_stops = get_pointer(get_columns(segment).class_offsets, 1)
    factors = saturations[count_bits(find_in_range(class_stops, 0, index))]
    decode_passage(passage, segment, index)
    match_query(workspace)
    count_hits(passage, get_pointer(query.frequencies, 0), query.term_count, MAX_FREQUENCY)
    for column in range(query.term_count):
        score += compute_impact(weights[column], factors[query.frequencies[column]])
    return score


@subroutine
def prefetch_results(workspace: Struct, segments: Array, count: int) -> None:
    """Start loading the passages of the first `count` results."""
    for rank in range(count):
        passage = workspace.collector.results[rank].passage
        if passage != ABSENT:
            prefetch_passage(segments[passage >> 32], passage & INDEX_MASK)


@subroutine
def rescore_results(workspace: Struct, segments: Array, saturations: Array) -> None:
    """Order each block of results by all terms. Fixed blocks keep the pages of a query disjoint."""
    query, results, bound_index = workspace.query, workspace.collector.results, ABSENT
    prefetch_results(workspace, segments, workspace.collector.capacity * query.is_rescored)
    for rank in range(workspace.collector.capacity * query.is_rescored):
        location, document = results[rank].passage, results[rank].document
        if document == ABSENT:
            return
        if location >> 32 != bound_index:
            bound_index = location >> 32
            bind_query(query, segments[bound_index])
        segment, index = segments[bound_index], location & INDEX_MASK
        score = score_passage(workspace, segment, index, query.weights, saturations)
        raise_result(
            workspace.collector, rank, rank & -RESCORING_BLOCK, (score, location, document)
        )


@subroutine
def rank_passages(batch: Array, segments: Array, saturations: Array, workspace: Struct) -> bool:
    """Rank the passages of the started query, or return False at the deadline."""
    if not workspace.collector.capacity:
        return True
    start_scan(workspace)
    for segment in segments:
        if is_expired(batch):
            return False
        if segment.last_arrival_time >= workspace.query.imported_since:
            search_segment(workspace, segment, saturations)
    rescore_results(workspace, segments, saturations)
    add_tagged_results(workspace, segments)
    return True

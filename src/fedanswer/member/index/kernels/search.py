"""The whole search of a batch, as one call that does not hold the GIL (journal/silo-cores.md)."""

from fedanswer.member.index.kernels.collector import start_query, write_page
from fedanswer.member.index.kernels.compiler import kernel, subroutine
from fedanswer.member.index.kernels.findings import list_findings
from fedanswer.member.index.kernels.intrinsics import get_fields
from fedanswer.member.index.kernels.layout import ABSENT, Array, Struct
from fedanswer.member.index.kernels.patterns import fill_pattern_features
from fedanswer.member.index.kernels.promotion import promote_complete_passages
from fedanswer.member.index.kernels.query import claim_query, prepare_batch
from fedanswer.member.index.kernels.reply import fill_passages, prefetch_passages
from fedanswer.member.index.kernels.scoring import rank_passages
from fedanswer.member.index.kernels.subjects.prefetching import prefetch_lookups
from fedanswer.member.index.kernels.subjects.search import search_subjects
from fedanswer.member.index.kernels.tag_lists import (
    fill_tag_scores,
    lead_with_tagged_result,
    load_tags,
)

# Stages. Several threads can share SEARCH. Those that also pass FROM_COSTLIEST shorten the batch,
# and the one that does not keeps a costly query from taking the others past their deadline.
PREPARE, SEARCH, FROM_COSTLIEST, LIST_FINDINGS = 1, 2, 4, 8
# Results.
SUCCESS, CORRUPT_SEGMENT, UNACCOUNTED_FINDING = range(3)


@subroutine
def _describe_passages(
    batch: Array, query_index: int, segments: Array, table: Struct, workspace: Struct
) -> bool:
    """Fill the reply of a searched query, if any. Return False if a record's text is corrupt."""
    if query_index == ABSENT:
        return True
    prefetch_passages(batch, query_index, segments, 2)
    fill_pattern_features(batch, query_index, segments, table, workspace)
    return fill_passages(batch, query_index, segments, workspace)


@kernel
def search_batch(
    batch: Array,
    segments: Array,
    saturations: Array,
    tables: Array,
    tag_tables: Array,
    workspaces: Array,
    stages: int,
) -> int:
    """Run the `stages` of a batch. `tables` holds the word table, and `tag_tables` the tag table.

    A query's passages are described after the next query's search, which hides their cache misses.
    """
    workspace, previous_index = workspaces[0], ABSENT
    if stages & PREPARE:
        prepare_batch(batch, segments, workspace)
        if len(segments):
            prefetch_lookups(batch, segments[-1])
    while stages & SEARCH:
        query_index = claim_query(batch, stages & FROM_COSTLIEST != 0)
        if query_index == ABSENT:
            break
        start_query(workspace, batch, query_index)
        load_tags(workspace.query, batch, query_index, tag_tables[0])
        if not rank_passages(batch, segments, saturations, workspace):
            break
        promote_complete_passages(batch, segments, saturations, workspace)
        lead_with_tagged_result(workspace, segments, get_fields(batch).top_k)
        write_page(workspace.collector, batch)
        has_subjects = get_fields(batch).subject_counts[query_index] > 0
        if has_subjects and not search_subjects(batch, query_index, segments, workspace):
            return CORRUPT_SEGMENT
        fill_tag_scores(batch, query_index, segments, workspace.query.tags)
        prefetch_passages(batch, query_index, segments, 0)
        if not _describe_passages(batch, previous_index, segments, tables[0], workspace):
            return CORRUPT_SEGMENT
        prefetch_passages(batch, query_index, segments, 1)
        previous_index = query_index
    if not _describe_passages(batch, previous_index, segments, tables[0], workspace):
        return CORRUPT_SEGMENT
    if stages & LIST_FINDINGS and not list_findings(batch, segments):
        return UNACCOUNTED_FINDING
    return SUCCESS

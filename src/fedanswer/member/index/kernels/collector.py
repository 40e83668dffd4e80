"""Keeps the best passages of distinct documents for a pattern, up to the end of the asked page.

`results` is ordered by descending score. Of equal scores, the lower location wins. A pattern with
cues is searched twice: the best passage for its own words precedes the ranking with the cues.
"""

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.query import MAX_PAGE
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import get_columns, get_fields, get_pointer
from fedanswer.member.index.kernels.layout import ABSENT, MAX_SCORE, RESCORING_BLOCK, Array, Struct
from fedanswer.member.index.kernels.query import count_terms, load_query, load_terms

_CONTRIBUTED = Outcome.CONTRIBUTED.value


@subroutine
def start_query(workspace: Struct, batch: Array, query_index: int) -> None:
    """Load a query, and remove all results."""
    fields = get_fields(batch)
    load_query(workspace.query, batch, query_index)
    workspace.collector.query_index = query_index
    count = fields.pages[query_index] * fields.top_k
    has_cues = count_terms(batch, query_index) > workspace.query.term_count
    _reset_results(workspace, 0, min(count, 1) if has_cues else count)


@subroutine
def start_cue_search(workspace: Struct, batch: Array) -> bool:
    """Load the query's cues and keep only its best result. Return False if none is left to load."""
    collector, fields = workspace.collector, get_fields(batch)
    term_count = count_terms(batch, collector.query_index)
    if term_count == workspace.query.term_count or not collector.capacity:
        return False
    load_terms(workspace.query, batch, collector.query_index, term_count)
    collector.results[0].score = MAX_SCORE
    kept_count = int(collector.results[0].passage != ABSENT)
    _reset_results(workspace, kept_count, fields.pages[collector.query_index] * fields.top_k)
    return True


@subroutine
def _reset_results(workspace: Struct, kept_count: int, count: int) -> None:
    collector = workspace.collector
    collector.capacity = count
    if workspace.query.is_rescored:
        collector.capacity += -count % RESCORING_BLOCK
    for rank in range(kept_count, collector.capacity):
        result = collector.results[rank]
        result.score, result.passage, result.document = 0, ABSENT, ABSENT


@subroutine
def get_threshold(collector: Struct) -> int:
    """Return the score that a passage must exceed."""
    return int(collector.sentence_weight or collector.results[collector.capacity - 1].score)


@subroutine
def _is_better(score: int, passage: int, result: Struct) -> bool:
    return bool(score > result.score or (score == result.score and passage < result.passage))


@subroutine
def raise_result(collector: Struct, rank: int, min_rank: int, values: tuple[int, int, int]) -> None:
    """Replace result `rank` by `values`, and move it before lower scores, as far as `min_rank`."""
    results = collector.results
    while rank > min_rank and _is_better(values[0], values[1], results[rank - 1]):
        results[rank] = results[rank - 1]
        rank -= 1
    results[rank].score, results[rank].passage, results[rank].document = values


@subroutine
def offer_passage(collector: Struct, segment: Struct, index: int, score: int) -> None:
    """Keep the eligible passage `index` if it ranks."""
    document = segment.location | get_columns(segment).passage_documents[index]
    rank = 0  # The result to replace: that of the same document, or else the last.
    while rank < collector.capacity - 1 and collector.results[rank].document != document:
        rank += 1
    if _is_better(score, segment.location | index, collector.results[rank]):
        raise_result(collector, rank, 0, (score, segment.location | index, document))


@subroutine
def write_page(collector: Struct, batch: Array) -> None:
    """Select the results of the query's page, and mark the query as CONTRIBUTED."""
    fields, query_index = get_fields(batch), collector.query_index
    ranking = get_pointer(fields.rankings, query_index * MAX_PAGE * fields.top_k)
    skipped = get_pointer(fields.skipped_passages, query_index * MAX_PAGE * fields.top_k)
    for rank in range(fields.pages[query_index] * fields.top_k):
        ranking[rank] = collector.results[rank].passage
        fields.passages[query_index * fields.top_k + rank % fields.top_k] = ranking[rank]
        if rank < (fields.pages[query_index] - 1) * fields.top_k and ranking[rank] != ABSENT:
            skipped[rank], fields.skipped_counts[query_index] = ranking[rank], rank + 1
    fields.outcomes[query_index] = _CONTRIBUTED

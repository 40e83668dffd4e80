"""Keeps the best passages of distinct documents for a pattern, up to the end of the asked page.

`results` is ordered by descending score. Of equal scores, the lower location wins.
"""

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.query import MAX_PAGE
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import get_columns, get_fields, get_pointer
from fedanswer.member.index.kernels.layout import ABSENT, RESCORING_BLOCK, Array, Struct
from fedanswer.member.index.kernels.query import load_query

_CONTRIBUTED = Outcome.CONTRIBUTED.value


@subroutine
def start_query(workspace: Struct, batch: Array, query_index: int) -> None:
    """Load a query, and remove all results."""
    fields, collector = get_fields(batch), workspace.collector
    load_query(workspace.query, batch, query_index)
    collector.query_index = query_index
    collector.capacity = fields.pages[query_index] * fields.top_k
    if workspace.query.is_rescored:
        collector.capacity += -collector.capacity % RESCORING_BLOCK
    for rank in range(collector.capacity):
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

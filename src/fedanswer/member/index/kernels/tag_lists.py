"""Ranks the passages that are tagged with the typology of a pattern's cues.

`tag_postings` is the ascending `(tag << 8 | MAX_TAG_SCORE - score) << 32 | passage`, so each tag's
list has its best passage first. No list is cut, so filters and retractions cannot exhaust one.
"""

from fedanswer.common.protocol.cells import MIN_TAG_LOG_ODDS, TAG_SCORE_SCALE
from fedanswer.member.index.kernels.candidates import find_eligible_passages
from fedanswer.member.index.kernels.collector import get_threshold, offer_passage
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import (
    get_columns,
    get_fields,
    get_pointer,
    prefetch_line,
)
from fedanswer.member.index.kernels.layout import (
    ABSENT,
    INDEX_MASK,
    MAX_SCORE,
    TAGS_PER_PASSAGE,
    Array,
    Struct,
)
from fedanswer.member.index.kernels.query import count_terms, count_words
from fedanswer.member.index.kernels.tagging import (
    MAX_TAG_SCORE,
    add_weights,
    compute_scale,
    find_best_tag,
    find_tag_row,
)
from fedanswer.member.vectors.tags import TAG_COLUMN_COUNT

# A passage with a lower score does not precede those that have the cues.
MIN_LISTED_SCORE = (-2 - MIN_TAG_LOG_ODDS) * TAG_SCORE_SCALE


@subroutine
def load_tag(query: Struct, batch: Array, query_index: int, table: Struct) -> None:
    """Set the `tag` of a started query: the typology that its terms and cues describe, if any."""
    fields, term_count, query.tag = get_fields(batch), count_terms(batch, query_index), 0
    if term_count == count_words(batch, query_index) or not fields.pages[query_index]:
        return
    terms, rows = get_pointer(fields.terms, fields.term_offsets[query_index]), query.rare_terms
    for column in range(term_count):
        rows[column] = find_tag_row(table, terms[column])
        for offset in range(0, TAG_COLUMN_COUNT, 64):
            prefetch_line(get_pointer(table.weights, rows[column] * TAG_COLUMN_COUNT + offset))
    query.tag_sums[:], sums = 0, get_pointer(query.tag_sums, 0)
    for column in range(term_count):
        if rows[column] != ABSENT:
            add_weights(sums, table, rows[column])
    tag = find_best_tag(sums)
    query.tag = tag * (table.topic_bias + compute_scale(term_count) * sums[tag] > 0)


@subroutine
def _offer_tagged_passages(workspace: Struct, segment: Struct) -> None:
    query, postings = workspace.query, get_columns(segment).tag_postings
    start, stop = 0, segment.tag_posting_count
    while start < stop:
        middle = start + stop >> 1
        start, stop = (middle + 1, stop) if postings[middle] >> 40 < query.tag else (start, middle)
    for position in range(start, segment.tag_posting_count):
        posting = postings[position]
        index, score = posting & INDEX_MASK, MAX_SCORE + MAX_TAG_SCORE - (posting >> 32 & 255)
        if posting >> 40 != query.tag or score < MAX_SCORE + MIN_LISTED_SCORE:
            return
        if score <= get_threshold(workspace.collector):
            return
        if find_eligible_passages(query, segment, index >> 6) >> (index & 63) & 1:
            offer_passage(workspace.collector, segment, index, score)


@subroutine
def add_tagged_results(workspace: Struct, segments: Array) -> bool:
    """Start the search of cues with the best tagged passages. Return whether a rank is left.

    Their scores exceed those of BM25, and the result that `start_cue_search` kept stays first.
    """
    collector = workspace.collector
    if collector.results[0].passage != ABSENT:
        collector.results[0].score = MAX_SCORE + MAX_TAG_SCORE + 1
    for segment in segments:
        if workspace.query.tag and segment.last_arrival_time >= workspace.query.imported_since:
            _offer_tagged_passages(workspace, segment)
    return get_threshold(collector) < MAX_SCORE


@subroutine
def _get_tag_score(segments: Array, passage: int, tag: int) -> int:
    if not tag or passage == ABSENT or not segments[passage >> 32].tag_posting_count:
        return 0
    tags, score = get_columns(segments[passage >> 32]).passage_tags, 0
    for rank in range(TAGS_PER_PASSAGE):
        entry = tags[(passage & INDEX_MASK) * TAGS_PER_PASSAGE + rank]
        score |= entry & MAX_TAG_SCORE if entry >> 8 == tag else 0
    return score


@subroutine
def lead_with_tagged_result(workspace: Struct, segments: Array, top_k: int) -> None:
    """Swap the first two results if the second is the evidence, since the first has the excerpt."""
    query, results = workspace.query, workspace.collector.results
    if not query.tag or top_k < 2 or 2 * results[0].term_count > query.term_count:
        return
    first, second = results[0].passage, results[1].passage
    min_score = max(_get_tag_score(segments, first, query.tag) + 1, MIN_LISTED_SCORE)
    if _get_tag_score(segments, second, query.tag) >= min_score:
        results[0].passage, results[1].passage = second, first


@subroutine
def fill_tag_scores(batch: Array, query_index: int, segments: Array, tag: int) -> None:
    """Write the score for `tag` of each passage that is selected for a query's pattern."""
    fields = get_fields(batch)
    for row in range(query_index * fields.top_k, (query_index + (tag > 0)) * fields.top_k):
        if not fields.kinds[row]:
            fields.tag_scores[row] = _get_tag_score(segments, fields.passages[row], tag)

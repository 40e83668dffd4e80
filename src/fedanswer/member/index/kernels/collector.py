"""Chooses a query's passages from the candidates of any engine.

A hit's key is `identifier count << SCORE_BITS | score`; zero marks an empty slot. `hits` holds the
`top_k` best hits of distinct documents, best first, and then the best hit of each identifier.
Of equal keys, the first offered wins.
"""

import numpy as np

from fedanswer.common.protocol.answer import Outcome
from fedanswer.member.index.kernels.compiler import kernel, subroutine
from fedanswer.member.index.kernels.forward import decode_passage, find_phrase
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    count_bits,
    get_columns,
    get_fields,
)
from fedanswer.member.index.kernels.layout import ABSENT, SCORE_BITS, Array, Struct
from fedanswer.member.index.kernels.query import bind_query, claim_query, load_query

ALL_IDENTIFIERS = -1
_CONTRIBUTED = Outcome.CONTRIBUTED.value


@subroutine
def start_query(workspace: Struct, segments: Array, batch: Array, query_index: int) -> None:
    """Load a plan, and remove all hits."""
    load_query(workspace.query, segments, batch, query_index)
    collector, top_k = workspace.collector, get_fields(batch).top_k
    collector.top_k, collector.held_identifiers = top_k, 0
    collector.query_index, collector.remaining_work = query_index, get_fields(batch).max_phrase_work
    for slot in range(top_k + workspace.query.identifier_count):
        collector.hits[slot].key, collector.hits[slot].document = 0, ABSENT


@subroutine
def start_next_query(workspace: Struct, segments: Array, batch: Array) -> bool:
    """Claim and start a query, and return whether one was left."""
    query_index = claim_query(batch)
    if query_index != ABSENT:
        start_query(workspace, segments, batch, query_index)
    return query_index != ABSENT


@subroutine
def is_eligible(query: Struct, segment: Struct, index: int) -> bool:
    """Return whether passage `index` is live and passes the date filter."""
    live_word = cast_address(segment.live_passages_address, np.int64)[index >> 6]
    if not live_word >> (index & 63) & 1:
        return False
    day = get_columns(segment).passage_days[index]
    return bool(not query.is_dated or query.first_day <= day <= query.last_day)


@subroutine
def _find_identifiers(workspace: Struct, segment: Struct, index: int, possible: int) -> int:
    query, identifiers = workspace.query, 0
    decode_passage(workspace.passage, segment, index)
    for column in range(query.term_count):
        if query.phrase_ends[column]:
            bit = 1 << query.identifiers[column] & possible & ~identifiers
            if bit and find_phrase(workspace.passage, query, column):
                identifiers |= bit
    return identifiers


@subroutine
def _set_hit(hit: Struct, values: tuple[int, int, int, int]) -> None:
    hit.key, hit.passage, hit.document, hit.identifiers = values


@subroutine
def offer_passage(
    workspace: Struct, segment: Struct, index: int, score: int, possible: int
) -> None:
    """Verify the `possible` identifiers of an eligible passage, and keep it if it ranks."""
    collector, identifiers = workspace.collector, 0
    if workspace.query.identifier_count:
        identifiers = _find_identifiers(workspace, segment, index, possible)
        if not identifiers:
            return
    hits, key = collector.hits, count_bits(identifiers) << SCORE_BITS | score
    document = segment.location | get_columns(segment).passage_documents[index]
    values = key, segment.location | index, document, identifiers
    collector.held_identifiers |= identifiers
    for identifier in range(workspace.query.identifier_count):
        if identifiers >> identifier & 1 and key > hits[collector.top_k + identifier].key:
            _set_hit(hits[collector.top_k + identifier], values)
    slot = 0  # The hit to replace: that of the same document, or else the last.
    while slot < collector.top_k - 1 and hits[slot].document != document:
        slot += 1
    if key > hits[slot].key:
        while slot > 0 and key > hits[slot - 1].key:
            hits[slot] = hits[slot - 1]
            slot -= 1
        _set_hit(hits[slot], values)


@subroutine
def write_selection(workspace: Struct, batch: Array) -> None:
    """Choose hits of distinct documents greedily: most uncovered identifiers, then highest key."""
    collector, fields, covered = workspace.collector, get_fields(batch), 0
    query_index = collector.query_index
    hits, hit_count = collector.hits, collector.top_k + workspace.query.identifier_count
    for rank in range(collector.top_k):
        best_slot, best_gain = ABSENT, 0
        for slot in range(hit_count):
            gain = count_bits(hits[slot].identifiers & ~covered) << 32 | hits[slot].key
            if hits[slot].key and gain > best_gain:
                best_slot, best_gain = slot, gain
        if best_slot == ABSENT:
            break
        fields.passages[query_index * collector.top_k + rank] = hits[best_slot].passage
        covered |= hits[best_slot].identifiers
        for slot in range(hit_count):
            if hits[slot].document == hits[best_slot].document:
                hits[slot].key = 0
    fields.held_identifiers[query_index] = collector.held_identifiers
    fields.outcomes[query_index] = _CONTRIBUTED


@kernel
def collect_candidates(
    batch: Array, segments: Array, query_index: int, candidates: Array, workspaces: Array
) -> None:
    """Select from eligible `candidates`, which are rows of (segment, passage, score)."""
    workspace = workspaces[0]
    start_query(workspace, segments, batch, query_index)
    for row in range(len(candidates)):
        segment = segments[candidates[row, 0]]
        bind_query(workspace.query, segment)
        offer_passage(workspace, segment, candidates[row, 1], candidates[row, 2], ALL_IDENTIFIERS)
    write_selection(workspace, batch)

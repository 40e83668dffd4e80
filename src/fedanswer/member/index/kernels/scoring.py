"""Exact top-k BM25 over bitmaps and posting lists.

Passages are sorted by length class, so within a class a term's impact depends only on its
frequency, and each of its bitmaps adds one constant. A chunk's scores start from the posting
lists. Bitmaps are then added by descending increment, and a tile is dropped as soon as its best
score plus all remaining increments cannot exceed the k-th best hit. Long lists that can add little
are deferred: they count at their bound, and are read only for the tiles that remain.
"""

import time

import numpy as np

from fedanswer.member.index.kernels.collector import (
    get_threshold,
    offer_passage,
    raise_result,
    start_cue_search,
    write_page,
)
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.forward import count_term, count_tokens, decode_passage
from fedanswer.member.index.kernels.intrinsics import (
    add_masked,
    cast_address,
    count_bits,
    find_in_range,
    find_lowest_bit,
    find_maximum,
    get_columns,
    get_fields,
    get_pointer,
    load_tile,
    prefetch_line,
    read_clock,
    store_tile,
)
from fedanswer.member.index.kernels.layout import (
    ABSENT,
    CHUNK_TILES,
    FREQUENCY_BITS,
    INDEX_MASK,
    LENGTH_CLASS_COUNT,
    MAX_FREQUENCY,
    MAX_SCORE,
    RESCORING_BLOCK,
    SCORE_BITS,
    TILE_PASSAGES,
    TILE_WORDS,
    Array,
    Struct,
)
from fedanswer.member.index.kernels.query import bind_query

_CHUNK_PASSAGES = CHUNK_TILES * TILE_PASSAGES
_TILE_BITS = TILE_PASSAGES.bit_length() - 1
_MAX_GROUP_BITMAPS = 8
_DEFERRED_PERCENT = 10  # Of the threshold, for the bounds of all deferred lists.


@subroutine
def is_expired(batch: Array) -> bool:
    """Return whether `time.monotonic()` has reached the deadline of `batch`."""
    seconds, nanoseconds = read_clock(time.CLOCK_MONOTONIC)
    return bool(seconds * 1_000_000 + nanoseconds // 1000 >= get_fields(batch).deadline_us)


@subroutine
def _compute_impact(weight: int, saturation: int) -> int:
    """Return a term's score, rounded up so that every match scores at least 1."""
    return weight * saturation + MAX_SCORE >> SCORE_BITS


@subroutine
def _open_terms(workspace: Struct, segment: Struct) -> None:
    """List the terms' bitmaps by descending increment, and their lists by length per weight."""
    query, scorer, columns = workspace.query, workspace.scorer, get_columns(segment)
    scorer.list_count = scorer.bitmap_count = 0
    for column in range(query.term_count):
        term, weight, level_count = query.term_indexes[column], query.ranking_weights[column], 0
        if term == ABSENT or weight == 0:
            continue
        if term < segment.frequent_term_count:
            level_count = columns.bitmap_offsets[term + 1] - columns.bitmap_offsets[term]
        for level in range(level_count):
            slot, priority = scorer.bitmap_count, weight // ((level + 1) * (level + 2))
            while slot > 0 and scorer.bitmaps[slot - 1].increment < priority:
                scorer.bitmaps[slot] = scorer.bitmaps[slot - 1]
                slot -= 1
            bitmap = scorer.bitmaps[slot]
            bitmap.offset = (columns.bitmap_offsets[term] + level) * segment.word_count
            bitmap.weight, bitmap.level, bitmap.increment = weight, level, priority
            scorer.bitmap_count += 1
        start, stop = columns.posting_offsets[term], columns.posting_offsets[term + 1]
        if start < stop:
            slot, priority = scorer.list_count, ((stop - start) * (level_count + 1) << 8) // weight
            while slot > 0 and scorer.lists[slot - 1].priority > priority:
                scorer.lists[slot] = scorer.lists[slot - 1]
                slot -= 1
            entry = scorer.lists[slot]
            entry.cursor, entry.end, entry.priority = start, stop, priority
            entry.weight, entry.level = weight, level_count
            prefetch_line(get_pointer(columns.postings, start))
            prefetch_line(get_pointer(columns.postings, start + 16))
            scorer.list_count += 1


@subroutine
def _set_increments(scorer: Struct, saturations: Array) -> None:
    """Set each bitmap's `increment` in a length class. A `bound` includes all later entries."""
    bound = scorer.bitmaps[scorer.bitmap_count].bound = 0
    for slot in range(scorer.bitmap_count - 1, -1, -1):
        bitmap = scorer.bitmaps[slot]
        bitmap.increment = _compute_impact(bitmap.weight, saturations[bitmap.level + 1])
        bitmap.increment -= _compute_impact(bitmap.weight, saturations[bitmap.level])
        bitmap.bound = bound = bound + bitmap.increment
    bound = 0
    for slot in range(scorer.list_count - 1, -1, -1):
        entry = scorer.lists[slot]
        bound += _compute_impact(entry.weight, saturations[MAX_FREQUENCY])
        entry.bound = bound = bound - _compute_impact(entry.weight, saturations[entry.level])


@subroutine
def _add_posting(posting: int, scores: Array, impacts: tuple[Array, int, int]) -> tuple[int, int]:
    """Return a posting's passage and its new score. `impacts` ends with what the bitmaps add."""
    saturations, weight, bitmap_impact = impacts
    impact = _compute_impact(weight, saturations[posting & MAX_FREQUENCY]) - bitmap_impact
    return posting >> FREQUENCY_BITS, scores[posting >> FREQUENCY_BITS] + impact


@subroutine
def _add_lists(
    scorer: Struct, postings: Array, saturations: Array, scores: Array, bounds: tuple[int, ...]
) -> int:
    """Add the part of each impact that the term's bitmaps do not add.

    `bounds` is a range of lists, a range of passages and a cutoff. Return the tiles in which a
    score has risen above the cutoff.
    """
    first_list, last_list, start, stop, cutoff = bounds
    tiles, first = 0, start & -TILE_PASSAGES
    for slot in range(first_list, last_list):
        entry = scorer.lists[slot]
        cursor, end, weight = entry.cursor, entry.end, entry.weight
        if cursor == end or postings[cursor] >= stop << FREQUENCY_BITS:
            continue
        if postings[cursor] < start << FREQUENCY_BITS:
            while cursor + 16 < end and postings[cursor + 16] < start << FREQUENCY_BITS:
                cursor += 16
            while cursor < end and postings[cursor] < start << FREQUENCY_BITS:
                cursor += 1
        impacts = saturations, weight, _compute_impact(weight, saturations[entry.level])
        # Each group's loads precede its stores, since a virtual machine may not reorder the two.
        while cursor + 3 < end and postings[cursor + 3] < stop << FREQUENCY_BITS:
            index_0, score_0 = _add_posting(postings[cursor], scores, impacts)
            index_1, score_1 = _add_posting(postings[cursor + 1], scores, impacts)
            index_2, score_2 = _add_posting(postings[cursor + 2], scores, impacts)
            index_3, score_3 = _add_posting(postings[cursor + 3], scores, impacts)
            scores[index_0], scores[index_1] = score_0, score_1
            scores[index_2], scores[index_3] = score_2, score_3
            if max(score_0, score_1, score_2, score_3) > cutoff:
                tiles |= (score_0 > cutoff) << (index_0 - first >> _TILE_BITS)
                tiles |= (score_1 > cutoff) << (index_1 - first >> _TILE_BITS)
                tiles |= (score_2 > cutoff) << (index_2 - first >> _TILE_BITS)
                tiles |= (score_3 > cutoff) << (index_3 - first >> _TILE_BITS)
            cursor += 4
        while cursor < end and postings[cursor] < stop << FREQUENCY_BITS:
            index, score = _add_posting(postings[cursor], scores, impacts)
            scores[index] = score
            tiles |= (score > cutoff) << (index - first >> _TILE_BITS)
            cursor += 1
        for position in (16, 32, 48, 64):
            prefetch_line(get_pointer(postings, cursor + position))
        entry.cursor = cursor
    return tiles


@subroutine
def _add_bitmaps(scorer: Struct, bitmaps: Array, scores: Array, tiles: int, threshold: int) -> int:
    """Add all bitmaps to a chunk, and return those `tiles` with a score above `threshold`."""
    first, min_group_size = 0, min(2 + scorer.bitmap_count // 8, _MAX_GROUP_BITMAPS)
    while True:
        # Few tiles can be dropped until the remaining increments are well below the threshold.
        last = min(first + min_group_size, scorer.bitmap_count)
        while last < min(first + _MAX_GROUP_BITMAPS, scorer.bitmap_count):
            if scorer.bitmaps[last].bound <= threshold // 2:
                break
            last += 1
        # A group that most tiles need will be needed in the next chunk too.
        prefetch_distance = CHUNK_TILES * TILE_WORDS if 4 * count_bits(tiles) > CHUNK_TILES else 0
        cutoff, kept_tiles = threshold - scorer.bitmaps[last].bound, 0
        while tiles:
            tile, tiles = find_lowest_bit(tiles), tiles & tiles - 1
            tile_scores = load_tile(get_pointer(scores, tile * TILE_PASSAGES))
            for slot in range(first, last):
                bitmap = scorer.bitmaps[np.uint64(slot)]
                words = get_pointer(bitmaps, bitmap.offset + tile * TILE_WORDS)
                prefetch_line(get_pointer(words, prefetch_distance))
                tile_scores = add_masked(tile_scores, words, bitmap.increment)
            store_tile(get_pointer(scores, tile * TILE_PASSAGES), tile_scores)
            kept_tiles |= (find_maximum(tile_scores) > cutoff) << tile
        first, tiles = last, kept_tiles
        if first == scorer.bitmap_count or not tiles:
            return tiles


@subroutine
def find_eligible_passages(query: Struct, segment: Struct, word: int) -> int:
    """Return a bitmap of the 64 passages of `word` that are live and pass the date filters."""
    bits: int = cast_address(segment.live_passages_address, np.int64)[word]
    if query.is_dated:
        days = get_pointer(get_columns(segment).passage_days, word * 64)
        is_empty = query.first_day > query.last_day
        bits &= 0 if is_empty else find_in_range(days, query.first_day, query.last_day)
    if query.imported_since:
        arrival_times, unchecked = cast_address(segment.arrival_times_address, np.uint32), bits
        while unchecked:
            bit, unchecked = find_lowest_bit(unchecked), unchecked & unchecked - 1
            document = get_columns(segment).passage_documents[word * 64 + bit]
            bits ^= (arrival_times[document] < query.imported_since) << bit
    return bits


@subroutine
def _offer_range(workspace: Struct, segment: Struct, scores: Array, start: int, stop: int) -> None:
    """Offer the eligible passages from `start` to `stop` whose scores exceed the threshold."""
    collector = workspace.collector
    for word in range(start >> 6, (stop + 63) >> 6):
        first, threshold = word * 64, get_threshold(collector)
        bits = find_in_range(get_pointer(scores, first), threshold + 1, MAX_SCORE)
        if not bits:
            continue
        bits &= find_eligible_passages(workspace.query, segment, word)
        bits &= -1 << max(start - first, 0) & ~(-2 << min(stop - first, 64) - 1)
        while bits:
            index, bits = first + find_lowest_bit(bits), bits & bits - 1
            if scores[index] > get_threshold(collector):
                offer_passage(collector, segment, index, scores[index])


@subroutine
def _search_chunk(
    workspace: Struct, segment: Struct, saturations: Array, start: int, stop: int
) -> None:
    """Search the passages from `start` to `stop`, which have one length class."""
    scorer, columns = workspace.scorer, get_columns(segment)
    first, last = start & -TILE_PASSAGES, stop + TILE_PASSAGES - 1 & -TILE_PASSAGES
    tiles = (1 << (last - first) // TILE_PASSAGES) - 1
    scores = get_pointer(workspace.scores, -first)  # Indexed by passage.
    for index in range(first, last):
        scores[index] = 0
    threshold, count, slack = get_threshold(workspace.collector), scorer.list_count, 0
    while count and 100 * scorer.lists[count - 1].bound <= _DEFERRED_PERCENT * threshold:
        count, slack = count - 1, scorer.lists[count - 1].bound
    cutoff = threshold - slack - scorer.bitmaps[0].bound
    bounds = 0, count, start, stop, cutoff if cutoff >= 0 else MAX_SCORE
    raised_tiles = _add_lists(scorer, columns.postings, saturations, scores, bounds)
    if cutoff >= 0:  # The bitmaps and the deferred lists alone cannot make a hit.
        tiles &= raised_tiles
    bitmaps = get_pointer(columns.bitmaps, first >> 6)
    tiles = _add_bitmaps(scorer, bitmaps, get_pointer(scores, first), tiles, threshold - slack)
    while tiles:
        tile_start, tiles = first + find_lowest_bit(tiles) * TILE_PASSAGES, tiles & tiles - 1
        tile_start, tile_stop = max(start, tile_start), min(stop, tile_start + TILE_PASSAGES)
        bounds = count, scorer.list_count, tile_start, tile_stop, MAX_SCORE
        _add_lists(scorer, columns.postings, saturations, scores, bounds)
        _offer_range(workspace, segment, scores, tile_start, tile_stop)


@subroutine
def _search_segment(workspace: Struct, segment: Struct, saturations: Array) -> None:
    query, class_offsets = workspace.query, get_columns(segment).class_offsets
    bind_query(query, segment)
    _open_terms(workspace, segment)
    for length_class in range(LENGTH_CLASS_COUNT):
        start, class_stop = class_offsets[length_class], class_offsets[length_class + 1]
        class_saturations = get_pointer(saturations, length_class << FREQUENCY_BITS)
        if start < class_stop:
            _set_increments(workspace.scorer, class_saturations)
        while start < class_stop:
            stop = min(class_stop, (start & -TILE_PASSAGES) + _CHUNK_PASSAGES)
            _search_chunk(workspace, segment, class_saturations, start, stop)
            start = stop


@subroutine
def score_passage(
    workspace: Struct, segment: Struct, index: int, weights: Array, saturations: Array
) -> int:
    """Return the score of passage `index` for the bound query, from the forward index."""
    query, passage, length_class, score = workspace.query, workspace.passage, 0, 0
    while index >= get_columns(segment).class_offsets[length_class + 1]:
        length_class += 1
    decode_passage(passage, segment, index)
    for column in range(query.term_count):
        frequency = count_term(passage, query.term_indexes[column], 0, count_tokens(passage))
        saturation = saturations[length_class, min(frequency, MAX_FREQUENCY)]
        score += _compute_impact(weights[column], saturation)
    return score


@subroutine
def rescore_results(workspace: Struct, segments: Array, saturations: Array) -> None:
    """Order each block of results by all terms. Fixed blocks keep the pages of a query disjoint."""
    query, results, bound_index = workspace.query, workspace.collector.results, ABSENT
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
    """Select the page of the started query, or return False at the deadline."""
    is_searching = workspace.collector.capacity > 0
    while is_searching:
        for segment in segments:
            if is_expired(batch):
                return False
            if segment.last_arrival_time >= workspace.query.imported_since:
                _search_segment(workspace, segment, saturations)
        rescore_results(workspace, segments, saturations)
        is_searching = start_cue_search(workspace, batch)
    write_page(workspace.collector, batch)
    return True

"""The first stage of ranking, which finds a segment's candidates (journal/ranking-stages.md).

Passages are sorted by length class, so within a class a term's impact depends only on its
frequency, and each of its bitmaps adds one constant. A chunk's scores are the sums of its postings
and of as few bitmaps as leave few candidates. The other bitmaps count at their bounds. So do long
lists that can add little, which are deferred. `workspace.scores` is zero between chunks.
"""

import numpy as np

from fedanswer.member.index.kernels.candidates import (
    add_candidate,
    compute_impact,
    compute_increment,
    find_eligible_passages,
    find_posting,
    offer_candidates,
)
from fedanswer.member.index.kernels.collector import get_threshold
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import (
    find_in_range,
    find_lowest_bit,
    get_columns,
    get_pointer,
    prefetch_line,
)
from fedanswer.member.index.kernels.layout import (
    ABSENT,
    CANDIDATE_GROUP_SIZE,
    CHUNK_PASSAGES,
    FREQUENCY_BITS,
    LENGTH_CLASS_COUNT,
    MAX_FREQUENCY,
    MAX_TERM_BITMAPS,
    POSTING_GROUP_SIZE,
    SCORE_BITS,
    TILE_PASSAGES,
    TILE_WORDS,
    Array,
    Struct,
)
from fedanswer.member.index.kernels.query import bind_query
from fedanswer.member.index.kernels.small_segments import search_small_segment
from fedanswer.member.index.kernels.tiles import (
    COARSE_SHIFT,
    MAX_COARSE_SCORE,
    add_increment,
    add_masked,
    clear_tile,
    convert_postings,
    create_tile,
    find_words_at_least,
    has_score_at_least,
    load_scores,
    load_tile,
    store_scores,
)

# A list is deferred if its share of the passages, times this, exceeds its share of the threshold.
_DEFERRAL_FACTOR, _MIN_DEFERRED_POSTINGS = 10, 256
# Up to this many postings in a tile, visiting each again costs less than reading the tile.
_SPARSE_TILE_POSTINGS = 12
# A scan has too many candidates beyond this number, and one more for each so many passages.
_MAX_EXCESS_CANDIDATES, _CANDIDATE_INTERVAL = 4, 6 * TILE_PASSAGES
_PREFETCHED_TILES, _PREFETCHED_POSTINGS = 12, 128


@subroutine
def start_scan(workspace: Struct) -> None:
    """Order the loaded query's terms by descending weight, so that the threshold rises early."""
    scorer, weights = workspace.scorer, workspace.query.ranking_weights
    scorer.deferral_credit = 0
    for count in range(workspace.query.term_count * MAX_TERM_BITMAPS + 1):
        scorer.min_cutoffs[count] = 0
    for column in range(workspace.query.term_count):
        position = column
        while position and weights[scorer.columns[position - 1]] < weights[column]:
            scorer.columns[position], position = scorer.columns[position - 1], position - 1
        scorer.columns[position] = column


@subroutine
def _open_terms(workspace: Struct, segment: Struct) -> None:
    """List the terms' posting lists, and their bitmaps by descending increment."""
    query, scorer, columns = workspace.query, workspace.scorer, get_columns(segment)
    scorer.list_count = scorer.bitmap_count = scorer.deferred_lists = 0
    for column in scorer.columns[: query.term_count]:
        term, weight, level_count = query.term_indexes[column], query.ranking_weights[column], 0
        if term == ABSENT or weight == 0:
            continue
        entry = scorer.lists[scorer.list_count]
        start, stop = columns.posting_offsets[term], columns.posting_offsets[term + 1]
        if term < segment.frequent_term_count:
            level_count = columns.bitmap_offsets[term + 1] - columns.bitmap_offsets[term]
        if level_count and workspace.collector.sentence_weight:  # Frequencies do not count.
            level_count, stop = 1, start
        for position in range(start, min(stop, start + _PREFETCHED_POSTINGS), POSTING_GROUP_SIZE):
            prefetch_line(get_pointer(columns.postings, position))
        for level in range(level_count):
            slot, priority = scorer.bitmap_count, weight // ((level + 1) * (level + 2))
            while slot > 0 and scorer.bitmaps[slot - 1].increment < priority:
                scorer.bitmaps[slot] = scorer.bitmaps[slot - 1]
                slot -= 1
            bitmap = scorer.bitmaps[slot]
            bitmap.offset = (columns.bitmap_offsets[term] + level) * segment.word_count
            bitmap.weight, bitmap.low, bitmap.increment = weight, level, priority
            bitmap.list_bit = (start < stop and level + 1 == level_count) << scorer.list_count
            entry.bitmap_offset = bitmap.offset
            scorer.bitmap_count += 1
        entry.start, entry.cursor, entry.stop = start, start, stop
        entry.weight, entry.level = weight, level_count
        scorer.list_count += start < stop
    scorer.bitmaps[scorer.bitmap_count].offset = scorer.bitmaps[scorer.bitmap_count].bound = 0


@subroutine
def _defer_lists(
    scorer: Struct, segment: Struct, saturations: Array, threshold: int, start: int
) -> None:
    """Choose the lists to defer from passage `start` on. A term's last bitmap gets its bound.

    None is deferred once the searches in such lists have cost more than reading them would have.
    """
    postings, deferred_lists = get_columns(segment).postings, 0
    scorer.deferral_threshold = threshold
    for slot in range(scorer.list_count):
        entry = scorer.lists[np.uint64(slot)]
        bound = compute_increment(entry.weight, saturations, entry.level, MAX_FREQUENCY)
        size = entry.stop - entry.start
        may_defer = (
            entry.level > 0 and size >= _MIN_DEFERRED_POSTINGS and scorer.deferral_credit >= 0
        )
        if may_defer and bound * segment.passage_count < _DEFERRAL_FACTOR * size * threshold:
            deferred_lists |= 1 << slot
            scorer.deferral_credit += size * (~scorer.deferred_lists >> slot & 1)
        elif scorer.deferred_lists >> slot & 1:
            position = find_posting(postings, entry.cursor, entry.stop, start - 1)
            entry.cursor = position + (postings[position] >> FREQUENCY_BITS < start)
    scorer.deferred_lists = deferred_lists
    for slot in range(scorer.bitmap_count):
        bitmap = scorer.bitmaps[np.uint64(slot)]
        bitmap.high = MAX_FREQUENCY if bitmap.list_bit & deferred_lists else bitmap.low + 1


@subroutine
def _add_lists(
    workspace: Struct, postings: Array, saturations: Array, first: int, stop: int
) -> int:
    """Add the part of each impact that the term's bitmaps do not add. Count the postings.

    The lists are first joined in `workspace.gains`, since the end of each loop is mispredicted.
    """
    scorer, count = workspace.scorer, 0
    gains, scores = get_pointer(workspace.gains, 0), get_pointer(workspace.scores, 0)
    for slot in range(scorer.list_count):
        entry = scorer.lists[np.uint64(slot)]
        position, size = entry.cursor, POSTING_GROUP_SIZE * (~scorer.deferred_lists >> slot & 1)
        parameters = (
            first,
            stop,
            entry.weight,
            compute_impact(entry.weight, saturations[entry.level]),
        )
        while size == POSTING_GROUP_SIZE:
            source, target = get_pointer(postings, position), get_pointer(gains, count)
            prefetch_line(get_pointer(source, _PREFETCHED_POSTINGS))
            size = convert_postings(target, source, entry.stop - position, saturations, *parameters)
            position, count = position + size, count + size
        entry.cursor = position
    for index in range(count):
        scores[gains[index] >> SCORE_BITS] += gains[index]
    return count


@subroutine
def _choose_bitmaps(scorer: Struct, saturations: Array, threshold: int) -> int:
    """Set the bitmaps' increments, and return the fewest whose scan can leave few candidates."""
    bound = increment = 0
    for slot in range(scorer.bitmap_count - 1, -1, -1):
        bitmap = scorer.bitmaps[np.uint64(slot)]
        increment = compute_increment(bitmap.weight, saturations, bitmap.low, bitmap.high)
        bound += increment
        bitmap.increment, bitmap.bound = increment, bound
        # Rounded up, so that a score above a cutoff has at least that cutoff's coarse score.
        bitmap.coarse_increment = min(-(-increment >> COARSE_SHIFT), MAX_COARSE_SCORE)
    for count in range(scorer.bitmap_count):
        cutoff = threshold - scorer.bitmaps[np.uint64(count)].bound
        # The first bitmap alone has several passages in each tile.
        is_selective = cutoff >= (increment if count else 0)
        if is_selective and cutoff << SCORE_BITS >= scorer.min_cutoffs[count] * saturations[1]:
            return count
    return int(scorer.bitmap_count)


@subroutine
def _add_passage(workspace: Struct, segment: Struct, passage: int, score: int, slot: int) -> None:
    """Add a candidate, given its `score` from the lists and the bitmaps before `slot`."""
    bound = score + workspace.scorer.bitmaps[np.uint64(slot)].bound
    add_candidate(workspace.scorer, get_columns(segment).bitmaps, passage, bound, slot)


@subroutine
def _filter_passages(query: Struct, segment: Struct, word: int) -> int:
    """Return the passages of `word` that the query's filters allow. Deletions alone can wait."""
    has_filter = query.is_dated or query.imported_since
    return find_eligible_passages(query, segment, word) if has_filter else -1


@subroutine
def _scan_postings(
    workspace: Struct, segment: Struct, saturations: Array, first: int, count: int
) -> int:
    """Add the candidates among the passages of `count` gains, and return their number."""
    scorer, collector, candidate_count = workspace.scorer, workspace.collector, 0
    gains, scores = get_pointer(workspace.gains, 0), get_pointer(workspace.scores, 0)
    # These passages are in no order, so one that only equals the threshold may rank.
    min_score = max(get_threshold(collector) - scorer.bitmaps[0].bound, 1)
    for index in range(count):
        offset = gains[index] >> SCORE_BITS
        passage, score, scores[offset] = first + offset, scores[offset], 0
        if score < min_score:
            continue
        if _filter_passages(workspace.query, segment, passage >> 6) >> (passage & 63) & 1:
            _add_passage(workspace, segment, passage, score, 0)
            candidate_count += 1
            group_size = CANDIDATE_GROUP_SIZE if get_threshold(collector) else collector.capacity
            if scorer.candidate_count >= min(group_size, CANDIDATE_GROUP_SIZE):
                offer_candidates(workspace, segment, saturations)
                min_score = max(get_threshold(collector) - scorer.bitmaps[0].bound, 1)
    return candidate_count


@subroutine
def _is_sparse(scorer: Struct, first: int, stop: int) -> bool:
    return bool(scorer.gain_count * TILE_PASSAGES <= _SPARSE_TILE_POSTINGS * (stop - first))


@subroutine
def _scan_tiles(
    workspace: Struct, segment: Struct, bounds: tuple[int, int, int], bitmap_count: int, cutoff: int
) -> int:
    """Add bitmaps to tiles until they leave too many candidates. Return the next passage or ABSENT.

    `bounds` is the passage of `workspace.scores[0]`, and the range to scan. Coarse scores select
    the words of 64 passages that get exact ones.
    """
    scorer, bitmaps, (first, start, stop) = workspace.scorer, get_columns(segment).bitmaps, bounds
    max_count = scorer.candidate_count + _MAX_EXCESS_CANDIDATES
    min_score, is_sparse = max(cutoff, 0) >> COARSE_SHIFT, _is_sparse(scorer, first, stop)
    scores = get_pointer(workspace.scores, -first)
    for tile_start in range(start & -TILE_PASSAGES, stop, TILE_PASSAGES):
        tile = load_tile(get_pointer(scores, tile_start)) if scorer.gain_count else create_tile()
        for slot in range(bitmap_count):
            bitmap = scorer.bitmaps[np.uint64(slot)]
            bits = get_pointer(bitmaps, bitmap.offset + (tile_start >> 6))
            prefetch_line(get_pointer(bits, _PREFETCHED_TILES * TILE_WORDS))
            tile = add_masked(tile, bits, bitmap.coarse_increment)
        if not has_score_at_least(tile, min_score):
            if not is_sparse:
                clear_tile(get_pointer(scores, tile_start))
            continue
        words = find_words_at_least(tile, min_score)
        while words:
            word, words = (tile_start >> 6) + find_lowest_bit(words), words & words - 1
            word_scores = get_pointer(scores, 64 * word)
            sums = load_scores(word_scores)
            for slot in range(bitmap_count):
                bitmap = scorer.bitmaps[np.uint64(slot)]
                sums = add_increment(sums, bitmaps[bitmap.offset + word], bitmap.increment)
            store_scores(word_scores, sums)
            passages = ~find_in_range(word_scores, 0, cutoff)
            passages &= _filter_passages(workspace.query, segment, word)
            while passages:
                passage, passages = 64 * word + find_lowest_bit(passages), passages & passages - 1
                if start <= passage < stop:
                    _add_passage(workspace, segment, passage, scores[passage], bitmap_count)
        clear_tile(get_pointer(scores, tile_start))
        if scorer.candidate_count > max_count + (tile_start - start) // _CANDIDATE_INTERVAL:
            return tile_start + TILE_PASSAGES
    return ABSENT


@subroutine
def _search_chunk(
    workspace: Struct, segment: Struct, saturations: Array, start: int, stop: int
) -> None:
    """Search the passages from `start` to `stop`, which have one length class."""
    scorer, first = workspace.scorer, start & -TILE_PASSAGES
    factors = get_pointer(saturations, scorer.saturation_offset)
    count = _add_lists(workspace, get_columns(segment).postings, factors, first, stop)
    scorer.gain_count = count
    is_sparse = _is_sparse(scorer, first, stop)
    while start != ABSENT:
        threshold = get_threshold(workspace.collector)
        bitmap_count = _choose_bitmaps(scorer, factors, threshold)
        cutoff = threshold - scorer.bitmaps[bitmap_count].bound
        if not bitmap_count and (is_sparse or not threshold):
            max_count = _MAX_EXCESS_CANDIDATES + (stop - start) // TILE_PASSAGES
            has_excess = _scan_postings(workspace, segment, saturations, first, count) > max_count
            start = ABSENT
        else:
            start = _scan_tiles(workspace, segment, (first, start, stop), bitmap_count, cutoff)
            has_excess = start != ABSENT
        if has_excess:
            scorer.min_cutoffs[bitmap_count] = (cutoff + 1 << SCORE_BITS) // factors[1]
        if has_excess or scorer.candidate_count >= CANDIDATE_GROUP_SIZE or not threshold:
            offer_candidates(workspace, segment, saturations)
    gains, scores = get_pointer(workspace.gains, 0), get_pointer(workspace.scores, 0)
    for index in range(count if is_sparse else 0):
        scores[gains[index] >> SCORE_BITS] = 0


@subroutine
def search_segment(workspace: Struct, segment: Struct, saturations: Array) -> None:
    """Offer the passages of `segment` that rank for the loaded query."""
    scorer, class_offsets = workspace.scorer, get_columns(segment).class_offsets
    bind_query(workspace.query, segment)
    _open_terms(workspace, segment)
    if not scorer.list_count + scorer.bitmap_count:
        return
    if segment.passage_count <= CHUNK_PASSAGES:
        search_small_segment(workspace, segment, saturations)
        return
    scorer.deferral_threshold = -1
    step = LENGTH_CLASS_COUNT if workspace.collector.sentence_weight else 1  # Lengths do not count.
    for length_class in range(0, LENGTH_CLASS_COUNT, step):
        start, class_stop = class_offsets[length_class], class_offsets[length_class + step]
        scorer.saturation_offset = length_class << FREQUENCY_BITS
        while start < class_stop:
            threshold = get_threshold(workspace.collector)
            is_overdrawn = scorer.deferral_credit < 0 and scorer.deferred_lists != 0
            if is_overdrawn or threshold > 2 * scorer.deferral_threshold:
                offer_candidates(workspace, segment, saturations)
                factors = get_pointer(saturations, scorer.saturation_offset)
                _defer_lists(scorer, segment, factors, threshold, start)
            stop = min(class_stop, (start & -TILE_PASSAGES) + CHUNK_PASSAGES)
            _search_chunk(workspace, segment, saturations, start, stop)
            start = stop
    offer_candidates(workspace, segment, saturations)

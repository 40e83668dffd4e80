"""Ranks a segment of one chunk by adding every posting and bitmap (journal/small-silo-search.md).

Its length classes have about a hundred passages, so opening each list again for each class, as
`scanning` does, would cost more than the postings.
"""

import numpy as np

from fedanswer.member.index.kernels.candidates import (
    add_candidate,
    compute_impact,
    compute_increment,
    find_eligible_passages,
    offer_candidates,
)
from fedanswer.member.index.kernels.collector import get_threshold
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    find_in_range,
    find_lowest_bit,
    get_columns,
    get_pointer,
)
from fedanswer.member.index.kernels.layout import (
    CANDIDATE_GROUP_SIZE,
    FREQUENCY_BITS,
    LENGTH_CLASS_COUNT,
    MAX_FREQUENCY,
    MAX_SCORE,
    TILE_PASSAGES,
    Array,
    Struct,
)
from fedanswer.member.index.kernels.tiles import (
    add_increment,
    clear_tile,
    find_max_score,
    load_scores,
    store_scores,
)

_BAND_COUNT = 6


@subroutine
def _add_list(workspace: Struct, segment: Struct, saturations: Array, entry: Struct) -> None:
    """Add the part of each posting's impact that the term's bitmaps do not add."""
    postings, scores = get_columns(segment).postings, get_pointer(workspace.scores, 0)
    classes = cast_address(segment.passage_classes_address, np.uint8)
    weight, level = int(np.int64(entry.weight)), entry.level
    if workspace.collector.sentence_weight:
        for position in range(entry.start, entry.stop):
            scores[postings[position] >> FREQUENCY_BITS] += weight
        return
    for position in range(entry.start, entry.stop):
        passage, frequency = (
            postings[position] >> FREQUENCY_BITS,
            postings[position] & MAX_FREQUENCY,
        )
        factors = get_pointer(saturations, np.int64(classes[passage]) << FREQUENCY_BITS)
        base = compute_impact(weight, factors[level]) if level else 0
        scores[passage] += compute_impact(weight, factors[frequency]) - base


@subroutine
def _add_bitmaps(workspace: Struct, segment: Struct, factors: Array, start: int, stop: int) -> None:
    """Add the bitmaps to the passages from `start` to `stop`, whose saturations are `factors`."""
    scorer, first, last = workspace.scorer, start >> 6, stop - 1 >> 6
    scores, bitmaps = get_pointer(workspace.scores, 0), get_columns(segment).bitmaps
    for slot in range(scorer.bitmap_count):
        bitmap = scorer.bitmaps[np.uint64(slot)]
        bitmap.increment = compute_increment(bitmap.weight, factors, bitmap.low, bitmap.low + 1)
    for word in range(first, last + 1):
        mask = -1 << (start & 63) if word == first else -1
        mask &= ~(-2 << (stop - 1 & 63)) if word == last else -1
        sums = load_scores(get_pointer(scores, 64 * word))
        for slot in range(scorer.bitmap_count):
            bitmap = scorer.bitmaps[np.uint64(slot)]
            sums = add_increment(sums, bitmaps[bitmap.offset + word] & mask, bitmap.increment)
        store_scores(get_pointer(scores, 64 * word), sums)


@subroutine
def _offer_range(
    workspace: Struct, segment: Struct, saturations: Array, low: int, high: int
) -> None:
    """Offer the passages whose scores are from `low` to `high`."""
    scorer, scores = workspace.scorer, get_pointer(workspace.scores, 0)
    for first in range(0, segment.word_count, 64):
        words = find_in_range(get_pointer(workspace.word_maxima, first), low, MAX_SCORE)
        words &= ~(-2 << min(segment.word_count - first, 64) - 1)
        while words:
            word, words = first + find_lowest_bit(words), words & words - 1
            bits = find_in_range(get_pointer(scores, 64 * word), low, high)
            bits &= find_eligible_passages(workspace.query, segment, word)
            while bits:
                passage, bits = 64 * word + find_lowest_bit(bits), bits & bits - 1
                add_candidate(scorer, get_columns(segment).bitmaps, passage, scores[passage], 0)
            if scorer.candidate_count >= CANDIDATE_GROUP_SIZE:
                offer_candidates(workspace, segment, saturations)
                low = max(low, get_threshold(workspace.collector))
                if low > high:
                    return
    offer_candidates(workspace, segment, saturations)


@subroutine
def search_small_segment(workspace: Struct, segment: Struct, saturations: Array) -> None:
    """Offer the passages that rank for the opened terms, in bands of descending scores."""
    scorer, scores, high = workspace.scorer, get_pointer(workspace.scores, 0), 0
    for slot in range(scorer.list_count):
        _add_list(workspace, segment, saturations, scorer.lists[np.uint64(slot)])
    offsets = get_columns(segment).class_offsets
    step = LENGTH_CLASS_COUNT if workspace.collector.sentence_weight else 1  # Lengths do not count.
    for length_class in range(0, LENGTH_CLASS_COUNT if scorer.bitmap_count else 0, step):
        start, stop = offsets[length_class], offsets[length_class + step]
        if start < stop:
            factors = get_pointer(saturations, length_class << FREQUENCY_BITS)
            _add_bitmaps(workspace, segment, factors, start, stop)
    scorer.bitmap_count = scorer.bitmaps[0].offset = 0  # Every score is exact.
    for word in range(segment.word_count):
        score = find_max_score(get_pointer(scores, 64 * word))
        workspace.word_maxima[np.uint64(word)], high = score, max(high, score)
    band_width = high // _BAND_COUNT
    while high >= max(get_threshold(workspace.collector), 1):
        low = max(high - band_width, get_threshold(workspace.collector), 1)
        _offer_range(workspace, segment, saturations, low, high)
        high = low - 1
    for start in range(0, 64 * segment.word_count, TILE_PASSAGES):
        clear_tile(get_pointer(scores, start))

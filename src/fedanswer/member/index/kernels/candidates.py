"""The second stage of ranking: passages that may reach the threshold, with a bound on each score.

A bound assumes that the passage is in every bitmap and list that the scan did not read. Each of
those that lacks the passage lowers it, so the last bound is the exact score.
"""

import numpy as np

from fedanswer.member.index.kernels.collector import get_threshold, offer_passage
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.forward import prefetch_passage
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    find_in_range,
    find_lowest_bit,
    get_columns,
    get_pointer,
    prefetch_line,
)
from fedanswer.member.index.kernels.layout import (
    FREQUENCY_BITS,
    MAX_FREQUENCY,
    MAX_SCORE,
    SCORE_BITS,
    Array,
    Struct,
)
from fedanswer.member.index.kernels.sentences import is_promising, offer_sentences

_PREFETCHED_CANDIDATES = 3
_SEARCH_COST = 32  # Of finding a posting, in postings that a scan could read instead.


@subroutine
def compute_impact(weight: int, saturation: int) -> int:
    """Return a term's score, rounded up so that every match scores at least 1."""
    return weight * saturation + MAX_SCORE >> SCORE_BITS


@subroutine
def compute_increment(weight: int, saturations: Array, low: int, high: int) -> int:
    """Return what a term's score gains when its frequency rises from `low` to `high`."""
    return compute_impact(weight, saturations[high]) - compute_impact(weight, saturations[low])


@subroutine
def find_posting(postings: Array, start: int, stop: int, passage: int) -> int:
    """Return the last position of a non-empty range whose passage is at most `passage`, or `start`.

    No branch depends on a posting, so the searches of several lists overlap.
    """
    count = stop - start
    while count > 1:
        half = count >> 1
        start += half & (postings[start + half] >> FREQUENCY_BITS) - passage - 1 >> 63
        count -= half
    return start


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
def add_candidate(scorer: Struct, bitmaps: Array, passage: int, bound: int, slot: int) -> None:
    """Add a passage of the current class, whose `bound` assumes the bitmaps from `slot` on."""
    candidate = scorer.candidates[np.uint64(scorer.candidate_count)]
    candidate.passage, candidate.bound, candidate.slot = passage, bound, slot
    candidate.saturation_offset = scorer.saturation_offset
    scorer.candidate_count += 1
    _prefetch_bitmap(scorer, bitmaps, candidate)


@subroutine
def _prefetch_bitmap(scorer: Struct, bitmaps: Array, candidate: Struct) -> None:
    offset = scorer.bitmaps[np.uint64(candidate.slot)].offset
    prefetch_line(get_pointer(bitmaps, offset + (candidate.passage >> 6)))


@subroutine
def _probe_bitmaps(scorer: Struct, bitmaps: Array, saturations: Array, threshold: int) -> bool:
    """Read each candidate's next bitmap, and drop those that fail. Return whether one has more."""
    count, is_finished = 0, True
    for index in range(scorer.candidate_count):
        candidate = scorer.candidates[np.uint64(index)]
        passage, bound, slot = candidate.passage, candidate.bound, candidate.slot
        if slot < scorer.bitmap_count:
            bitmap, slot = scorer.bitmaps[np.uint64(slot)], slot + 1
            factors = get_pointer(saturations, candidate.saturation_offset)
            is_missing = ~bitmaps[bitmap.offset + (passage >> 6)] >> (passage & 63) & 1
            bound -= is_missing * compute_increment(bitmap.weight, factors, bitmap.low, bitmap.high)
        kept = scorer.candidates[np.uint64(count)]
        kept.passage, kept.bound, kept.slot = passage, bound, slot
        kept.saturation_offset = candidate.saturation_offset
        count += bound >= threshold
    scorer.candidate_count = count
    for index in range(count):
        _prefetch_bitmap(scorer, bitmaps, scorer.candidates[np.uint64(index)])
        is_finished &= scorer.candidates[np.uint64(index)].slot == scorer.bitmap_count
    return not is_finished


@subroutine
def _probe_lists(
    scorer: Struct, segment: Struct, saturations: Array, candidate: Struct, threshold: int
) -> int:
    """Return the score of a candidate that has no bitmap left, or a bound below `threshold`."""
    columns, passage, bound = get_columns(segment), candidate.passage, int(candidate.bound)
    factors, deferred = get_pointer(saturations, candidate.saturation_offset), scorer.deferred_lists
    while deferred and bound >= threshold:
        entry, deferred = scorer.lists[find_lowest_bit(deferred)], deferred & deferred - 1
        if columns.bitmaps[entry.bitmap_offset + (passage >> 6)] >> (passage & 63) & 1:
            position = find_posting(columns.postings, entry.start, entry.stop, passage)
            posting, frequency = columns.postings[position], entry.level
            if posting >> FREQUENCY_BITS == passage:
                frequency = posting & MAX_FREQUENCY
            bound -= compute_increment(entry.weight, factors, frequency, MAX_FREQUENCY)
            scorer.deferral_credit -= _SEARCH_COST
    return bound


@subroutine
def _offer_sentences(workspace: Struct, segment: Struct) -> None:
    """Offer the candidates, whose weights are exact, and load each a few candidates ahead."""
    scorer, offsets, count = workspace.scorer, get_columns(segment).forward_offsets, 0
    live_words = cast_address(segment.live_passages_address, np.int64)
    for index in range(scorer.candidate_count):
        candidate, kept = scorer.candidates[np.uint64(index)], scorer.candidates[np.uint64(count)]
        kept.passage, kept.bound = candidate.passage, candidate.bound
        count += is_promising(workspace.collector, segment, candidate.passage, candidate.bound)
    for index in range(count):
        prefetch_line(get_pointer(offsets, scorer.candidates[np.uint64(index)].passage))
        prefetch_line(get_pointer(live_words, scorer.candidates[np.uint64(index)].passage >> 6))
    for index in range(-_PREFETCHED_CANDIDATES, count):
        if index + _PREFETCHED_CANDIDATES < count:
            ahead = scorer.candidates[index + _PREFETCHED_CANDIDATES]
            if is_promising(workspace.collector, segment, ahead.passage, ahead.bound):
                prefetch_passage(segment, ahead.passage)
        if index >= 0:
            candidate = scorer.candidates[np.uint64(index)]
            if live_words[candidate.passage >> 6] >> (candidate.passage & 63) & 1:
                offer_sentences(workspace, segment, candidate.passage, candidate.bound)


@subroutine
def _offer_passages(workspace: Struct, segment: Struct, saturations: Array) -> None:
    scorer, collector, columns = workspace.scorer, workspace.collector, get_columns(segment)
    live_words = cast_address(segment.live_passages_address, np.int64)
    for index in range(scorer.candidate_count):
        passage = scorer.candidates[np.uint64(index)].passage
        prefetch_line(get_pointer(columns.passage_documents, passage))
        prefetch_line(get_pointer(live_words, passage >> 6))
    for index in range(scorer.candidate_count):
        candidate, threshold = scorer.candidates[np.uint64(index)], max(get_threshold(collector), 1)
        score = _probe_lists(scorer, segment, saturations, candidate, threshold)
        is_live = live_words[candidate.passage >> 6] >> (candidate.passage & 63) & 1
        if score >= threshold and is_live:
            offer_passage(collector, segment, candidate.passage, score)


@subroutine
def offer_candidates(workspace: Struct, segment: Struct, saturations: Array) -> None:
    """Complete the scores of the candidates, offer those that rank, and remove all."""
    scorer, collector, bitmaps = workspace.scorer, workspace.collector, get_columns(segment).bitmaps
    is_probing = scorer.bitmap_count > 0 and scorer.candidate_count > 0
    while is_probing:
        is_probing = _probe_bitmaps(scorer, bitmaps, saturations, get_threshold(collector))
    if collector.sentence_weight:  # Then no list is deferred.
        _offer_sentences(workspace, segment)
    else:
        _offer_passages(workspace, segment, saturations)
    scorer.candidate_count = 0

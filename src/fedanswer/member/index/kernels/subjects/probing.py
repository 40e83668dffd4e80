"""Finds the candidates of a name in a segment's dictionary."""

import numpy as np

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    find_lowest_bit,
    get_columns,
    get_pointer,
)
from fedanswer.member.index.kernels.layout import FREQUENCY_BITS
from fedanswer.member.index.kernels.names.dictionary import get_last_day
from fedanswer.member.index.kernels.names.probes import (
    find_initial,
    match_entries,
)
from fedanswer.member.index.kernels.names.signatures import BLOCK_SIZE
from fedanswer.member.index.kernels.names.words import INITIAL_MASK, SIGNATURE_BITS
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.index.kernels.subjects.candidates import (
    Bounds,
    add_queued_passages,
    compute_bounds,
    get_bitmap,
    has_sample,
    queue_passages,
)
from fedanswer.member.index.kernels.subjects.codes import ENTRY_WORK, list_codes
from fedanswer.member.index.kernels.subjects.grades import (
    encode_day,
    is_competitive,
)
from fedanswer.member.index.kernels.subjects.layout import (
    MENTION_SLOTS,
)
from fedanswer.member.index.kernels.subjects.mentions import grade_mention
from fedanswer.member.index.kernels.subjects.pool import grade_candidates

_MAX_REPEATED_ENTRIES = 32  # Reading these again costs less than finding out that they were read.


@subroutine
def _add_mention(workspace: Struct, segment: Struct, term: int, bounds: Bounds) -> None:
    """Add the passages of the mention `term`, which is `workspace.aligner.best`."""
    subject, columns, is_whole = (
        workspace.subject,
        get_columns(segment),
        workspace.aligner.best.is_whole,
    )
    covered = get_pointer(workspace.whole_mentions, 0)
    if not subject.has_whole_mentions:
        subject.has_whole_mentions = True
        for word in range(segment.word_count):
            covered[word] = 0
    is_frequent, offsets = term < segment.frequent_term_count, columns.posting_offsets
    for index in range(segment.word_count if is_frequent else offsets[term + 1] - offsets[term]):
        if is_frequent:
            word, bits = index, cast_address(get_bitmap(segment, term), np.int64)[index]
        else:
            passage = columns.postings[offsets[term] + index] >> FREQUENCY_BITS
            word, bits = passage >> 6, 1 << (passage & 63)
        covered[word] |= bits if is_whole else 0
        if queue_passages(subject, word, bits):
            add_queued_passages(workspace, segment, bounds)
    add_queued_passages(workspace, segment, bounds)


@subroutine
def _add_entries(
    workspace: Struct,
    segments: Array,
    segment: Struct,
    probe: Struct,
    start: int,
    stop: int,
) -> None:
    """Add the mentions of the driver's name among a range of one code's entries."""
    subject, columns, mention = workspace.subject, get_columns(segment), workspace.aligner.best
    name, entries, match_count = subject.conditions[subject.driver].name, columns.name_entries, 0
    first = bits = 0
    while (bits or start < stop) and subject.remaining_work >= 0 and not has_sample(subject):
        if not bits:
            bits = match_entries(name, probe, entries, start, stop)
            first, start = start, min(start + BLOCK_SIZE, stop)
            subject.remaining_work -= ENTRY_WORK * (start - first)
            continue
        position, bits = first + find_lowest_bit(bits), bits & bits - 1
        term = entries[position] >> SIGNATURE_BITS
        if subject.graded_mentions[term % MENTION_SLOTS] == subject.serial << 32 | term:
            continue
        subject.graded_mentions[term % MENTION_SLOTS] = subject.serial << 32 | term
        if subject.min_key >= 0 and term >= segment.frequent_term_count:
            offsets = get_pointer(columns.posting_offsets, term)
            day = get_last_day(columns.postings, offsets[0], offsets[1], columns.passage_days)
            if not is_competitive(subject, subject.max_key | encode_day(day)):
                initial = entries[position] & INITIAL_MASK
                start, bits = find_initial(entries, position, stop, initial + 1), 0
                continue
        if grade_mention(workspace, name, segments, segment, term):
            subject.matched_mentions[term >> 6 & 63] |= 1 << (term & 63)
            share = subject.name_share / name.share * mention.share
            _add_mention(workspace, segment, term, compute_bounds(subject, mention.cost, share))
            # The records of a name in many contexts make its older mentions unnecessary.
            match_count += not subject.is_sampled and not mention.cost
            if match_count == 2 * subject.capacity and subject.condition_count == 1:
                grade_candidates(workspace, segments, segment)
                match_count = 0


@subroutine
def _is_repeated(subject: Struct, segment: Struct, name: Struct, index: int) -> bool:
    """Return whether another key of the same word has led to the entries of code `index`."""
    ranges, current = get_columns(segment).name_ranges, subject.matched_codes[index]
    probe = name.probes[current.probe]
    for earlier_index in range(index):
        earlier = subject.matched_codes[earlier_index]
        other = name.probes[earlier.probe]
        is_equivalent = other.partners == probe.partners and other.tolerance >= probe.tolerance
        if is_equivalent and ranges[2 * earlier.row] == ranges[2 * current.row]:
            return True
    return False


@subroutine
def add_mentions(workspace: Struct, segments: Array, segment: Struct, name: Struct) -> None:
    """Add the candidates of every mention of the driver's `name`."""
    subject, columns = workspace.subject, get_columns(segment)
    subject.serial = subject.serial + 1 & (1 << 31) - 1
    for word in range(len(subject.matched_mentions)):
        subject.matched_mentions[word] = 0
    for index in range(list_codes(workspace, segment, name)):
        probe, row = (
            name.probes[subject.matched_codes[index].probe],
            subject.matched_codes[index].row,
        )
        start, stop = columns.name_ranges[2 * row], columns.name_ranges[2 * row + 1]
        is_long = stop - start > _MAX_REPEATED_ENTRIES
        subject.remaining_work -= index * is_long
        if is_long and _is_repeated(subject, segment, name, index):
            continue
        initials = probe.initials
        if initials < 0:
            _add_entries(workspace, segments, segment, probe, start, stop)
        while initials > 0:
            initial, initials = find_lowest_bit(initials), initials & initials - 1
            first = find_initial(columns.name_entries, start, stop, initial)
            last = find_initial(columns.name_entries, first, stop, initial + 1)
            _add_entries(workspace, segments, segment, probe, first, last)

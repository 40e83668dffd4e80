"""Lists the codes of a segment's dictionary whose entries may lead to a mention of a name.

A mention is six dependent loads away. Each pass makes one of them for all codes, and prefetches
for the next pass, so that the cache misses overlap (journal/subject-lookups.md). A prefetch retires
only after its page walk, so walks overlap only in a loop that does little else.
"""

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import (
    find_lowest_bit,
    get_columns,
    get_pointer,
    prefetch_line,
)
from fedanswer.member.index.kernels.names.probes import (
    find_bucket,
    match_codes,
    match_entries,
)
from fedanswer.member.index.kernels.names.signatures import BLOCK_SIZE
from fedanswer.member.index.kernels.names.words import INITIAL_MASK, SIGNATURE_BITS, prefetch_words
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.index.kernels.subjects.layout import (
    MAX_FILTERED_ENTRIES,
    MAX_MATCHED_CODES,
    MAX_PREFETCHED_MENTIONS,
)

ENTRY_WORK = 3

_PROBE_WORK, _CODE_WORK = 150, 20
_MAX_PREFETCHED_CODES = 1024
_VALUES_PER_LINE = 8


@subroutine
def _prefetch_range(values: Array, start: int, stop: int) -> None:
    for position in range(start, stop - 1, _VALUES_PER_LINE):
        prefetch_line(get_pointer(values, position))
    prefetch_line(get_pointer(values, stop - 1))


@subroutine
def _match_probes(subject: Struct, segment: Struct, name: Struct) -> int:
    """Fill `subject.matched_codes` with the codes that are similar to a probe's, and count them."""
    columns, count = get_columns(segment), 0
    for number in range(name.probe_count):
        start, stop = find_bucket(segment, name.probes[number].code)
        for half in range(3):
            row = start + ((stop - 1 - start) * half >> 1)
            prefetch_line(get_pointer(columns.name_codes, row * (start < stop)))
            prefetch_line(get_pointer(columns.name_ranges, 2 * row * (stop - start > BLOCK_SIZE)))
    for number in range(name.probe_count):
        start, stop = find_bucket(segment, name.probes[number].code)
        _prefetch_range(columns.name_codes, start, min(stop, start + _MAX_PREFETCHED_CODES))
    for number in range(name.probe_count):
        probe = name.probes[number]
        start, stop = find_bucket(segment, probe.code)
        subject.remaining_work -= _PROBE_WORK + stop - start
        for first in range(start, stop, BLOCK_SIZE):
            bits = match_codes(probe.code, probe.tolerance, columns.name_codes, first, stop)
            while bits and count < MAX_MATCHED_CODES:
                row, bits = first + find_lowest_bit(bits), bits & bits - 1
                subject.matched_codes[count].probe, subject.matched_codes[count].row = number, row
                prefetch_line(get_pointer(columns.name_ranges, 2 * row))
                count += 1
    subject.remaining_work -= _CODE_WORK * count
    subject.remaining_work = -1 if count == MAX_MATCHED_CODES else subject.remaining_work
    return count


@subroutine
def _match_block(subject: Struct, name: Struct, probe: Struct, count: int) -> None:
    """Keep the codes of those `block_entries` that match `probe`, and list their mentions."""
    entries = get_pointer(subject.block_entries, 0)
    subject.remaining_work -= count
    for first in range(0, count, BLOCK_SIZE):
        bits = match_entries(name, probe, entries, first, count)
        while bits:
            position, bits = first + find_lowest_bit(bits), bits & bits - 1
            if probe.initials >> (entries[position] & INITIAL_MASK) & 1:
                subject.matched_codes[subject.block_codes[position]].is_kept = True
                if subject.prefetched_count < MAX_PREFETCHED_MENTIONS:
                    term = entries[position] >> SIGNATURE_BITS
                    subject.prefetched_mentions[subject.prefetched_count] = term
                    subject.prefetched_count += 1


@subroutine
def _filter_codes(subject: Struct, segment: Struct, name: Struct, code_count: int) -> int:
    """Remove the `matched_codes` with a short range in which no entry matches. Count the others.

    Most ranges have one or two entries, so a probe's are joined for the vectorized filter.
    """
    columns, codes = get_columns(segment), subject.matched_codes
    for index in range(code_count):
        bounds = get_pointer(columns.name_ranges, 2 * codes[index].row)
        stop = bounds[0] + 1 if bounds[1] - bounds[0] > MAX_FILTERED_ENTRIES else bounds[1]
        _prefetch_range(columns.name_entries, bounds[0], stop)
    entries, indexes = get_pointer(subject.block_entries, 0), get_pointer(subject.block_codes, 0)
    size = count = subject.prefetched_count = 0
    for index in range(code_count):
        code, bounds = codes[index], get_pointer(columns.name_ranges, 2 * codes[index].row)
        code.is_kept = bounds[1] - bounds[0] > MAX_FILTERED_ENTRIES
        for position in range(bounds[0], 0 if code.is_kept else bounds[1]):
            entries[size], indexes[size], size = columns.name_entries[position], index, size + 1
        is_last = index + 1 == code_count or codes[index + 1].probe != code.probe
        if is_last or size >= MAX_FILTERED_ENTRIES:
            _match_block(subject, name, name.probes[code.probe], size)
            size = 0
    for index in range(code_count):
        codes[count] = codes[index]
        count += codes[index].is_kept
    return count


@subroutine
def _prefetch_mentions(workspace: Struct, segment: Struct) -> None:
    """Prefetch the texts and postings of `prefetched_mentions`, and then their words' rows."""
    subject, columns = workspace.subject, get_columns(segment)
    for index in range(subject.prefetched_count):
        prefetch_line(get_pointer(columns.mention_offsets, subject.prefetched_mentions[index]))
        prefetch_line(get_pointer(columns.posting_offsets, subject.prefetched_mentions[index]))
    for index in range(subject.prefetched_count):
        bounds = get_pointer(columns.mention_offsets, subject.prefetched_mentions[index])
        prefetch_line(get_pointer(columns.mention_texts, bounds[0]))
        prefetch_line(get_pointer(columns.mention_texts, bounds[1] - 1))
        position = columns.posting_offsets[subject.prefetched_mentions[index]]
        prefetch_line(get_pointer(columns.postings, position))
    for index in range(subject.prefetched_count):
        bounds = get_pointer(columns.mention_offsets, subject.prefetched_mentions[index])
        prefetch_words(workspace.aligner.text, columns.mention_texts, bounds[0], bounds[1])


@subroutine
def list_codes(workspace: Struct, segment: Struct, name: Struct) -> int:
    """Fill `subject.matched_codes`, and return their count. This overwrites `aligner.text`."""
    subject = workspace.subject
    count = _filter_codes(subject, segment, name, _match_probes(subject, segment, name))
    _prefetch_mentions(workspace, segment)
    return count

"""Extends the sentences that hold what was asked into an excerpt.

`ranges` has the start and stop of an earlier, the main and a later byte range of a record.
"""

from fedanswer.common.protocol.replies import SUBJECT_EXCERPT_BYTES
from fedanswer.member.index.kernels.batch import EXCERPT_RANGE_COUNT
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.forward import decode_sentences
from fedanswer.member.index.kernels.intrinsics import copy_bytes, get_columns, get_pointer
from fedanswer.member.index.kernels.layout import Array, Struct

OMISSION_MARK = tuple(" \u2026 ".encode())
_MARK_SIZE = len(OMISSION_MARK)
_SPACE = ord(" ")


@subroutine
def _list_sentence_bounds(workspace: Struct, segment: Struct, index: int) -> int:
    """List the bounds of passage `index` and of the next one, and return their sentence count."""
    passage, bounds, count = workspace.passage, workspace.sentence_bounds, 0
    next_index = get_columns(segment).next_passages[index]
    for position in range(1 + (next_index != index)):
        decode_sentences(passage, segment, next_index if position else index)
        if position and passage.text_offset != bounds[count]:
            break
        for sentence in range(passage.sentence_count + 1):
            bounds[count + sentence] = passage.text_offset + passage.text_offsets[sentence]
        count += passage.sentence_count
    return count


@subroutine
def _measure_ranges(ranges: Array, start: int, stop: int) -> int:
    """Return a bound on the excerpt's size if its main range were `start` to `stop`."""
    size = stop - start
    if ranges[1]:
        size += max(0, min(start - ranges[0], ranges[1] - ranges[0] + _MARK_SIZE))
    if ranges[5]:
        size += max(0, min(ranges[5] - stop, ranges[5] - ranges[4] + _MARK_SIZE))
    return size


@subroutine
def choose_ranges(
    workspace: Struct, segment: Struct, centre: tuple[int, int], ranges: Array, budget: int
) -> bool:
    """Add adjacent sentences to the main range, or return False if `budget` allows no excerpt.

    `centre` is a passage, and the sentence that stands for an empty main range. The next sentence
    comes first, since it may deny the main one. A reduced `budget` must have room for it.
    """
    bounds, count = workspace.sentence_bounds, _list_sentence_bounds(workspace, segment, centre[0])
    first, last = centre[1], centre[1] + 1
    if ranges[3]:
        first = 0
        while first + 1 < count and bounds[first + 1] <= ranges[2]:
            first += 1
        last = first + 1
    required = last if budget >= SUBJECT_EXCERPT_BYTES else min(last + 1, count)
    if bounds[required] - bounds[first] > budget:
        return False
    is_growing = True
    while is_growing:
        is_growing = False
        for _ in range(2):
            if last < count and _measure_ranges(ranges, bounds[first], bounds[last + 1]) <= budget:
                last, is_growing = last + 1, True
            if bounds[last] > max(ranges[3], ranges[5]):
                break
        if first and _measure_ranges(ranges, bounds[first - 1], bounds[last]) <= budget:
            first, is_growing = first - 1, True
        # Text that fits is not omitted.
        if ranges[1] and _measure_ranges(ranges, ranges[0], bounds[last]) <= budget:
            ranges[1] = max(ranges[1], bounds[first])
        if ranges[5] and _measure_ranges(ranges, bounds[first], ranges[5]) <= budget:
            ranges[4] = min(ranges[4], bounds[last])
    ranges[2], ranges[3] = bounds[first], bounds[last]
    return _measure_ranges(ranges, ranges[2], ranges[3]) <= budget


@subroutine
def _trim_whitespace(text: Array, size: int) -> int:
    while size and text[size - 1] <= _SPACE:
        size -= 1
    return size


@subroutine
def copy_ranges(target: Array, record: Array, ranges: Array) -> int:
    """Write `ranges` of `record` with a mark for each gap, and return the number of bytes."""
    size = end = 0
    for position in range(EXCERPT_RANGE_COUNT):
        start, stop = ranges[2 * position], ranges[2 * position + 1]
        if stop <= end:
            continue
        if not end:
            start = min(start, ranges[2])
        elif start <= end + _MARK_SIZE:
            start = end
        else:
            size = _trim_whitespace(target, size)
            for byte in OMISSION_MARK:
                target[size] = byte
                size += 1
        copy_bytes(get_pointer(target, size), get_pointer(record, start), stop - start)
        size, end = size + stop - start, stop
    return _trim_whitespace(target, size)

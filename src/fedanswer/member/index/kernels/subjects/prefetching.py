"""Overlaps the first cache misses of a subject in several segments (journal/subject-lookups.md)."""

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.dictionary import get_first_slot
from fedanswer.member.index.kernels.intrinsics import get_columns, get_pointer, prefetch_line
from fedanswer.member.index.kernels.layout import ABSENT
from fedanswer.member.index.kernels.names.probes import locate_bucket
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.index.kernels.subjects.conditions import NAME_CHECK

PREFETCHED_SEGMENTS = 8

_MAX_PREFETCHED_KEYS = 32  # Of a condition's terms, and of its probes.


@subroutine
def _prefetch_term(segment: Struct, term: int, depth: int) -> None:
    """Prefetch the first slot of `term` at `depth` 0, and then the hashes of its probe sequence."""
    columns, slot = get_columns(segment), get_first_slot(term, segment.term_slot_count)
    prefetch_line(get_pointer(columns.term_slots, slot))
    while depth and slot < segment.term_slot_count and columns.term_slots[slot] != ABSENT:
        prefetch_line(get_pointer(columns.term_hashes, columns.term_slots[slot]))
        slot += 1


@subroutine
def _prefetch_condition(condition: Struct, segment: Struct, depth: int) -> None:
    for position in range(min(condition.term_count, _MAX_PREFETCHED_KEYS)):
        if condition.terms[position].hash:
            _prefetch_term(segment, condition.terms[position].hash, depth)
    if depth and condition.check == NAME_CHECK:
        for number in range(min(condition.name.probe_count, _MAX_PREFETCHED_KEYS)):
            prefetch_line(locate_bucket(segment, condition.name.probes[number].code))


@subroutine
def prefetch_segments(workspace: Struct, segments: Array, start: int) -> None:
    """Prefetch the terms and name buckets of the subject in PREFETCHED_SEGMENTS from `start`."""
    subject = workspace.subject
    for depth in range(2):
        for index in range(start, min(start + PREFETCHED_SEGMENTS, len(segments))):
            has_arrivals = segments[index].last_arrival_time >= workspace.query.imported_since
            for number in range(subject.condition_count if has_arrivals else 0):
                _prefetch_condition(subject.conditions[number], segments[index], depth)

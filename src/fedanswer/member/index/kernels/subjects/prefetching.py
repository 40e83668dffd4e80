"""Overlaps a subject's first cache misses in several segments (journal/subject-lookups.md)."""

import numpy as np

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.dictionary import get_first_slot
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    get_columns,
    get_fields,
    get_pointer,
    prefetch_line,
)
from fedanswer.member.index.kernels.layout import ABSENT
from fedanswer.member.index.kernels.names.probes import locate_bucket
from fedanswer.member.index.kernels.query import find_term
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.index.kernels.subjects.conditions import NAME_CHECK
from fedanswer.member.index.kernels.subjects.terms import HEADER_SIZE, TERM_COUNT

PREFETCHED_SEGMENTS = 8

_MAX_PREFETCHED_KEYS = 32  # Of a condition's terms, and of its probes.


@subroutine
def _prefetch_term(segment: Struct, term: int, depth: int) -> None:
    """Follow `term` through `depth` dependent loads, and prefetch the next."""
    columns, slot = get_columns(segment), get_first_slot(term, segment.term_slot_count)
    if depth == 0:
        prefetch_line(get_pointer(columns.term_slots, slot))
    while depth == 1 and slot < segment.term_slot_count and columns.term_slots[slot] != ABSENT:
        prefetch_line(get_pointer(columns.term_hashes, columns.term_slots[slot]))
        slot += 1
    index = find_term(segment, term) if depth >= 2 else ABSENT
    if index != ABSENT and depth == 2:
        prefetch_line(get_pointer(columns.passage_frequencies, index))
        prefetch_line(get_pointer(columns.posting_offsets, index))
    elif index != ABSENT:
        prefetch_line(get_pointer(columns.postings, columns.posting_offsets[index]))


@subroutine
def _prefetch_condition(condition: Struct, segment: Struct, depth: int) -> None:
    previous = 0
    for position in range(min(condition.term_count, _MAX_PREFETCHED_KEYS)):
        term = condition.terms[position].hash
        # The lookup of most of a name's phrases ends at their first term.
        if term and not (previous and condition.check == NAME_CHECK):
            _prefetch_term(segment, term, depth)
        previous = term
    if not depth and condition.check == NAME_CHECK:
        for number in range(min(condition.name.probe_count, _MAX_PREFETCHED_KEYS)):
            prefetch_line(locate_bucket(segment, condition.name.probes[number].code))


@subroutine
def prefetch_lookups(batch: Array, segment: Struct) -> None:
    """Prefetch the first term of every part. In a small silo, most lookups end with that miss."""
    fields = get_fields(batch)
    for depth in range(2):
        for part in range(fields.part_count):
            lookup = cast_address(fields.lookup_addresses[part], np.int64)
            for index in range(min(lookup[TERM_COUNT], 4) if fields.lookup_addresses[part] else 0):
                if lookup[HEADER_SIZE + index]:
                    _prefetch_term(segment, lookup[HEADER_SIZE + index], depth)


@subroutine
def prefetch_segments(workspace: Struct, segments: Array, start: int) -> None:
    """Prefetch the terms and name buckets of the subject in PREFETCHED_SEGMENTS from `start`."""
    subject = workspace.subject
    for depth in range(4 if len(segments) > 1 else 2):
        for index in range(start, min(start + PREFETCHED_SEGMENTS, len(segments))):
            has_arrivals = segments[index].last_arrival_time >= workspace.query.imported_since
            for number in range(subject.condition_count if has_arrivals else 0):
                _prefetch_condition(subject.conditions[number], segments[index], depth)

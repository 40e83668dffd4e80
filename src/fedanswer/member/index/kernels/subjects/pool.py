"""Grades a segment's candidates, and keeps the best records of a subject."""

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import get_columns
from fedanswer.member.index.kernels.layout import ABSENT
from fedanswer.member.index.kernels.names.mentions import MENTION_MARKER, PERSON_MARKER
from fedanswer.member.index.kernels.query import bind_query, find_term
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.index.kernels.subjects.grades import (
    LISTING_MASK,
    is_competitive,
)
from fedanswer.member.index.kernels.subjects.heap import build_heap, pop_heap
from fedanswer.member.index.kernels.subjects.qualifiers import DOUBTFUL_MARKER, QUALIFIER_MARKER
from fedanswer.member.index.kernels.subjects.records import MATCHED, REMOVED, grade_record


@subroutine
def is_listed(workspace: Struct, document: int) -> bool:
    for row in range(workspace.subject.start, workspace.subject.stop):
        if workspace.results.records[row].document == document:
            return True
    return False


@subroutine
def _add_record(workspace: Struct) -> None:
    """Keep `subject.record` if it is among the subject's best."""
    subject, records = workspace.subject, workspace.results.records
    if subject.record.key > subject.best.key:
        subject.best = subject.record
    if subject.record.key & LISTING_MASK <= subject.min_key:
        return
    is_full = subject.stop - subject.start == subject.capacity
    records[subject.weakest if is_full else subject.stop] = subject.record
    subject.stop += not is_full
    if subject.stop - subject.start == subject.capacity:
        subject.min_key = LISTING_MASK
        for row in range(subject.start, subject.stop):
            if records[row].key & LISTING_MASK <= subject.min_key:
                subject.weakest, subject.min_key = row, records[row].key & LISTING_MASK


@subroutine
def bind_markers(workspace: Struct, segment: Struct) -> None:
    """Look up what `grade_record` needs in `segment`, other than the subject's own terms."""
    subject = workspace.subject
    bind_query(workspace.query, segment)
    subject.person_marker = find_term(segment, PERSON_MARKER)
    subject.mention_marker = find_term(segment, MENTION_MARKER)
    subject.qualifier_marker = find_term(segment, QUALIFIER_MARKER)
    subject.doubtful_marker = find_term(segment, DOUBTFUL_MARKER)


@subroutine
def grade_candidates(workspace: Struct, segments: Array, segment: Struct) -> None:
    """Grade the candidates in `workspace.heap`, best bound first, while they can matter."""
    subject, heap, previous = workspace.subject, workspace.heap, ABSENT
    count, subject.candidate_count = subject.candidate_count, 0
    if not count:
        return
    bind_markers(workspace, segment)
    build_heap(heap, count)
    while count and subject.remaining_work >= 0:
        if not is_competitive(subject, heap[0].key):  # A weaker candidate may still be newer.
            subject.remaining_work, stop, count = subject.remaining_work - count, count, 0
            for index in range(stop):
                heap[count] = heap[index]
                count += is_competitive(subject, heap[index].key)
            build_heap(heap, count)
            continue
        pop_heap(heap, count)
        passage, count = heap[count - 1].value, count - 1
        document = segment.location | get_columns(segment).passage_documents[passage]
        if document == previous or is_listed(workspace, document):
            continue
        previous, result = document, grade_record(workspace, segments, segment, passage)
        if result == MATCHED:
            _add_record(workspace)
        elif result == REMOVED and subject.record.key > subject.removed_key:
            subject.removed_key, subject.removed_document = subject.record.key, document

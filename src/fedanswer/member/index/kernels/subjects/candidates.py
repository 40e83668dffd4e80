"""A subject's candidates: passages in which it can hold, each with a bound on its key."""

import numpy as np

from fedanswer.member.index.kernels.candidates import find_eligible_passages
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import (
    find_lowest_bit,
    get_address,
    get_columns,
    get_pointer,
    prefetch_line,
)
from fedanswer.member.index.kernels.layout import ABSENT, FREQUENCY_BITS
from fedanswer.member.index.kernels.query import find_term
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.index.kernels.subjects.conditions import NAME_CHECK
from fedanswer.member.index.kernels.subjects.grades import (
    REFERENCE_BITS,
    compute_recency,
    compute_strength,
    encode_day,
    is_competitive,
)
from fedanswer.member.index.kernels.subjects.layout import (
    BIRTH_DATE,
    MAX_CANDIDATES,
    REQUIRED,
)
from fedanswer.member.index.kernels.subjects.qualifiers import (
    NEAR_DATE_COUNT,
    encode_qualifier,
    get_near_date,
)

# The greatest strengths of a candidate: without the asked qualifiers, and with them.
Bounds = tuple[int, int]

_SAMPLE_SIZE = 32  # The candidates of a common name.
_MAX_UNHINTED_CANDIDATES = 16  # Grading these costs less than reading the qualifiers' postings.
_CANDIDATE_WORK = 20


@subroutine
def _bind_condition(condition: Struct, segment: Struct) -> None:
    """Look the terms of `condition` up. Those after an absent one of their phrase are ABSENT."""
    condition.passage_count, count = 0, segment.passage_count
    for position in range(condition.term_count):
        term = condition.terms[position]
        if term.hash:
            term.index = find_term(segment, term.hash) if count else ABSENT
            frequencies = get_columns(segment).passage_frequencies
            count = 0 if term.index == ABSENT else min(count, frequencies[term.index])
        else:
            condition.passage_count, count = condition.passage_count + count, segment.passage_count


@subroutine
def choose_driver(subject: Struct, segment: Struct) -> int:
    """Bind the conditions, and return the rarest required one, or ABSENT if one cannot hold."""
    driver, min_count = ABSENT, np.inf
    for number in range(subject.condition_count):
        condition = subject.conditions[number]
        _bind_condition(condition, segment)
        count = float(condition.passage_count)
        if condition.check == NAME_CHECK:  # Its lookup costs as much as a few candidates.
            count = 4 + 4 * segment.passage_count * condition.name.share
        if condition.role == REQUIRED and count < min_count:
            if not count:
                return ABSENT
            driver, min_count = number, count
    return driver


@subroutine
def _mark_documents(segment: Struct, term: int, bitmap: Array) -> None:
    """Mark at least every passage of the documents that have `term`."""
    columns = get_columns(segment)
    if term == ABSENT:
        return
    for word in range(segment.word_count if term < segment.frequent_term_count else 0):
        bitmap[word] = -1
    for position in range(columns.posting_offsets[term], columns.posting_offsets[term + 1]):
        passage = columns.postings[position] >> FREQUENCY_BITS
        while not bitmap[passage >> 6] >> (passage & 63) & 1:
            bitmap[passage >> 6] |= 1 << (passage & 63)
            passage = columns.next_passages[passage]


@subroutine
def _mark_hints(workspace: Struct, segment: Struct) -> None:
    """Fill `workspace.hints` with the passages whose records may have an agreeing qualifier."""
    subject, hints = workspace.subject, get_pointer(workspace.hints, 0)
    subject.has_hints = True
    for word in range(segment.word_count):
        hints[word] = 0
    for number in range(subject.condition_count):
        condition = subject.conditions[number]
        for position in range(condition.term_count if condition.role >= BIRTH_DATE else 0):
            if condition.terms[position].hash:
                _mark_documents(segment, condition.terms[position].index, hints)
        date = condition.number
        if condition.role == BIRTH_DATE and date % 10_000:
            for index in range(-1, NEAR_DATE_COUNT):
                other = date - date % 10_000 if index < 0 else get_near_date(date, index)
                term = find_term(segment, encode_qualifier(BIRTH_DATE, other))
                _mark_documents(segment, term, hints)


@subroutine
def _add_passage(workspace: Struct, segment: Struct, passage: int, bounds: Bounds) -> None:
    """Add `passage` to `workspace.heap` if it is eligible and can improve the records."""
    subject, word, bit = workspace.subject, passage >> 6, 1 << (passage & 63)
    needs_hints = subject.qualifier_parts and subject.candidate_count >= _MAX_UNHINTED_CANDIDATES
    if needs_hints and not subject.has_hints:
        _mark_hints(workspace, segment)
    strength = bounds[0] if subject.has_hints and not workspace.hints[word] & bit else bounds[1]
    day_bits = encode_day(get_columns(segment).passage_days[passage])
    if not is_competitive(subject, strength | day_bits | (1 << REFERENCE_BITS) - 1):
        return
    if subject.candidate_count == MAX_CANDIDATES:
        subject.remaining_work = -1
        return
    if subject.candidate_count < subject.capacity:  # Of many candidates, few are graded.
        prefetch_line(get_pointer(get_columns(segment).next_passages, passage))
        prefetch_line(get_pointer(get_columns(segment).forward_offsets, passage))
    key = strength | compute_recency(segment, passage)
    if (
        is_competitive(subject, key)
        and find_eligible_passages(workspace.query, segment, word) & bit
    ):
        for other_word in range(0 if subject.candidate_count else segment.word_count):
            workspace.candidates[other_word] = 0
        workspace.candidates[word] |= bit
        candidate = workspace.heap[subject.candidate_count]
        candidate.key, candidate.value = key, passage
        subject.candidate_count += 1


@subroutine
def add_queued_passages(workspace: Struct, segment: Struct, bounds: Bounds) -> None:
    """Empty `subject.queue` into the candidates. Each loop prefetches for the next."""
    subject, columns, count = workspace.subject, get_columns(segment), 0
    queue, max_key = get_pointer(subject.queue, 0), max(bounds) | (1 << REFERENCE_BITS) - 1
    for index in range(subject.queue_length):
        prefetch_line(get_pointer(columns.passage_days, queue[index]))
    prefetch_line(get_pointer(columns.passage_documents, queue[0]))  # Most mentions have one.
    for index in range(subject.queue_length):
        queue[count] = passage = queue[index]
        count += is_competitive(subject, max_key | encode_day(columns.passage_days[passage]))
    for index in range(count):
        prefetch_line(get_pointer(columns.passage_documents, queue[index]))
    for index in range(count):
        prefetch_line(get_pointer(columns.references, 3 * columns.passage_documents[queue[index]]))
    for index in range(count):
        _add_passage(workspace, segment, queue[index], bounds)
    subject.remaining_work -= _CANDIDATE_WORK * subject.queue_length
    subject.queue_length = 0


@subroutine
def queue_passages(subject: Struct, word: int, bits: int) -> bool:
    """Queue the passages `bits` of `word`. Return whether the queue must now be emptied."""
    queue, length = get_pointer(subject.queue, 0), subject.queue_length
    while bits:
        queue[length], length, bits = word * 64 + find_lowest_bit(bits), length + 1, bits & bits - 1
    subject.queue_length = length
    return bool(length > len(subject.queue) - 64)


@subroutine
def get_bitmap(segment: Struct, term: int) -> int:
    """Return the address of the bitmap of the frequent `term`."""
    columns = get_columns(segment)
    return int(get_address(columns.bitmaps, columns.bitmap_offsets[term] * segment.word_count))


@subroutine
def compute_bounds(subject: Struct, cost: int, name_share: float) -> Bounds:
    """Return the bounds of a candidate whose names have at least `cost` and `name_share`."""
    parts, share = subject.required_parts, subject.qualifier_share
    return (
        compute_strength(subject, cost, name_share, 1.0, parts, 0)[0],
        compute_strength(subject, cost, name_share, share, parts | subject.qualifier_parts, 0)[0],
    )


@subroutine
def has_sample(subject: Struct) -> bool:
    """Return whether a common name has enough candidates to be counted, if they are confirmed."""
    return bool(subject.is_sampled and subject.candidate_count >= _SAMPLE_SIZE)

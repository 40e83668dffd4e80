"""Lists the passages of a segment in which a subject can hold, each with a bound on its key."""

import numpy as np

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    find_lowest_bit,
    get_address,
    get_columns,
    get_pointer,
    prefetch_line,
)
from fedanswer.member.index.kernels.layout import ABSENT, FREQUENCY_BITS
from fedanswer.member.index.kernels.names.dictionary import get_last_day
from fedanswer.member.index.kernels.names.probes import (
    CODE_BLOCK_SIZE,
    find_bucket,
    find_entry,
    find_initial,
    match_codes,
)
from fedanswer.member.index.kernels.names.words import INITIAL_MASK, SIGNATURE_BITS
from fedanswer.member.index.kernels.pairs import (
    PAIR_HASH_COUNT,
    PAIRED_TERM_COUNT,
    get_pair_row,
)
from fedanswer.member.index.kernels.query import find_term
from fedanswer.member.index.kernels.scoring import find_eligible_passages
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
    MAX_FILTERS,
    MAX_MATCHED_CODES,
    MENTION_SLOTS,
    REQUIRED,
)
from fedanswer.member.index.kernels.subjects.mentions import grade_mention
from fedanswer.member.index.kernels.subjects.pool import grade_candidates
from fedanswer.member.index.kernels.subjects.qualifiers import (
    NEAR_DATE_COUNT,
    encode_qualifier,
    get_near_date,
)

# The greatest strengths of a candidate: without the asked qualifiers, and with them.
Bounds = tuple[int, int]

_SAMPLE_SIZE = 32  # The candidates of a common name.
_MAX_UNHINTED_CANDIDATES = 16  # Grading these costs less than reading the qualifiers' postings.
_PREFETCHED_CODES = 64
_MAX_REPEATED_ENTRIES = 32  # Reading these again costs less than finding out that they were read.
_PROBE_WORK, _ENTRY_WORK, _POSTING_WORK, _CANDIDATE_WORK = 150, 3, 4, 20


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
def _choose_driver(subject: Struct, segment: Struct) -> int:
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
    subject, word, bit = workspace.subject, passage >> 6, 1 << (passage & 63)
    needs_hints = subject.qualifier_parts and subject.candidate_count >= _MAX_UNHINTED_CANDIDATES
    if needs_hints and not subject.has_hints:
        _mark_hints(workspace, segment)
    strength = bounds[0] if subject.has_hints and not workspace.hints[word] & bit else bounds[1]
    day_bits = encode_day(get_columns(segment).passage_days[passage])
    subject.remaining_work -= _CANDIDATE_WORK
    if not is_competitive(subject, strength | day_bits | (1 << REFERENCE_BITS) - 1):
        return
    if subject.candidate_count == MAX_CANDIDATES:
        subject.remaining_work = -1
        return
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
def _get_bitmap(segment: Struct, term: int) -> int:
    columns = get_columns(segment)
    return int(get_address(columns.bitmaps, columns.bitmap_offsets[term] * segment.word_count))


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
            word, bits = index, cast_address(_get_bitmap(segment, term), np.int64)[index]
        else:
            passage = columns.postings[offsets[term] + index] >> FREQUENCY_BITS
            word, bits = passage >> 6, 1 << (passage & 63)
        covered[word] |= bits if is_whole else 0
        while bits:
            _add_passage(workspace, segment, word * 64 + find_lowest_bit(bits), bounds)
            bits &= bits - 1


@subroutine
def compute_bounds(subject: Struct, cost: int, name_share: float) -> Bounds:
    """Return the bounds of a candidate whose names have at least `cost` and `name_share`."""
    parts, share = subject.required_parts, subject.qualifier_share
    return (
        compute_strength(subject, cost, name_share, 1.0, parts, 0)[0],
        compute_strength(subject, cost, name_share, share, parts | subject.qualifier_parts, 0)[0],
    )


@subroutine
def _add_entries(
    workspace: Struct, segments: Array, segment: Struct, probe: Struct, position: int, stop: int
) -> None:
    """Add the mentions of the driver's name among a range of one code's entries."""
    subject, columns, mention = workspace.subject, get_columns(segment), workspace.aligner.best
    name, entries, match_count = subject.conditions[subject.driver].name, columns.name_entries, 0
    while subject.remaining_work >= 0 and not _has_sample(subject):
        start, position = position, find_entry(name, probe, entries, position, stop) + 1
        subject.remaining_work -= _ENTRY_WORK * (position - start)
        if position > stop:
            return
        term = entries[position - 1] >> SIGNATURE_BITS
        if subject.graded_mentions[term % MENTION_SLOTS] == subject.serial << 32 | term:
            continue
        subject.graded_mentions[term % MENTION_SLOTS] = subject.serial << 32 | term
        if subject.min_key >= 0 and term >= segment.frequent_term_count:
            offsets = get_pointer(columns.posting_offsets, term)
            day = get_last_day(columns.postings, offsets[0], offsets[1], columns.passage_days)
            if not is_competitive(subject, subject.max_key | encode_day(day)):
                initial = entries[position - 1] & INITIAL_MASK
                position = find_initial(entries, position, stop, initial + 1)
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
def _has_sample(subject: Struct) -> bool:
    return bool(subject.is_sampled and subject.candidate_count >= _SAMPLE_SIZE)


@subroutine
def _list_codes(subject: Struct, segment: Struct, name: Struct) -> int:
    """Fill `subject.matched_codes`, and count them. Each pass prefetches for the next."""
    columns, count = get_columns(segment), 0
    for number in range(name.probe_count):
        start, stop = find_bucket(segment, name.probes[number].code)
        for row in range(start, min(stop, start + _PREFETCHED_CODES), 8):
            prefetch_line(get_pointer(columns.name_codes, row))
    for number in range(name.probe_count):
        probe = name.probes[number]
        start, stop = find_bucket(segment, probe.code)
        subject.remaining_work -= _PROBE_WORK + stop - start
        for first in range(start, stop, CODE_BLOCK_SIZE):
            bits = match_codes(probe.code, probe.tolerance, columns.name_codes, first, stop)
            while bits and count < MAX_MATCHED_CODES:
                row, bits = first + find_lowest_bit(bits), bits & bits - 1
                subject.matched_codes[count].probe, subject.matched_codes[count].row = number, row
                prefetch_line(get_pointer(columns.name_ranges, 2 * row))
                count += 1
    for index in range(count):
        start = columns.name_ranges[2 * subject.matched_codes[index].row]
        prefetch_line(get_pointer(columns.name_entries, start))
    subject.remaining_work = -1 if count == MAX_MATCHED_CODES else subject.remaining_work
    return count


@subroutine
def _is_repeated(subject: Struct, segment: Struct, name: Struct, index: int) -> bool:
    """Return whether another key of the same word has led to the entries of code `index`."""
    ranges, current = get_columns(segment).name_ranges, subject.matched_codes[index]
    probe = name.probes[current.probe]
    for earlier_index in range(index):
        earlier = subject.matched_codes[earlier_index]
        other = name.probes[earlier.probe]
        is_equivalent = other.partners == probe.partners and other.tolerance == probe.tolerance
        if is_equivalent and ranges[2 * earlier.row] == ranges[2 * current.row]:
            return True
    return False


@subroutine
def _add_mentions(workspace: Struct, segments: Array, segment: Struct, name: Struct) -> None:
    subject, columns = workspace.subject, get_columns(segment)
    subject.serial = subject.serial + 1 & (1 << 31) - 1
    for word in range(len(subject.matched_mentions)):
        subject.matched_mentions[word] = 0
    for index in range(_list_codes(subject, segment, name)):
        probe, row = (
            name.probes[subject.matched_codes[index].probe],
            subject.matched_codes[index].row,
        )
        start, stop = columns.name_ranges[2 * row], columns.name_ranges[2 * row + 1]
        is_long = stop - start > _MAX_REPEATED_ENTRIES
        subject.remaining_work -= _CANDIDATE_WORK + index * is_long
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


@subroutine
def _list_filters(subject: Struct, segment: Struct, terms: Array, start: int, stop: int) -> int:
    """Fill `subject.filters` with bitmaps that include a phrase's passages, and count them."""
    count = 0
    for position in range(start + 1, stop if segment.pair_row_count else 0):
        left, right = terms[position - 1].index, terms[position].index
        for number in range(PAIR_HASH_COUNT if min(left, right) < PAIRED_TERM_COUNT else 0):
            offset = get_pair_row(left, right, number, segment.pair_row_count) * segment.word_count
            subject.filters[count] = get_address(get_columns(segment).pair_bitmaps, offset)
            count += count < MAX_FILTERS - 3
    for position in range(start, stop):
        if terms[position].index < segment.frequent_term_count and count < MAX_FILTERS:
            subject.filters[count], count = _get_bitmap(segment, terms[position].index), count + 1
    return count


@subroutine
def _add_phrase(workspace: Struct, segment: Struct, start: int, stop: int, bounds: Bounds) -> None:
    """Add the passages that may have the driver's terms from `start` to `stop` in a row."""
    subject, columns = workspace.subject, get_columns(segment)
    terms, rarest, second = subject.conditions[subject.driver].terms, ABSENT, ABSENT
    for position in range(start, stop):  # Terms are numbered by descending frequency.
        term = terms[position].index
        rarest, second = max(rarest, term), max(second, min(rarest, term))
    filter_count, offsets = (
        _list_filters(subject, segment, terms, start, stop),
        columns.posting_offsets,
    )
    is_frequent, has_second = (
        rarest < segment.frequent_term_count,
        second >= segment.frequent_term_count,
    )
    count = segment.word_count if is_frequent else offsets[rarest + 1] - offsets[rarest]
    cursor, last = (offsets[second], offsets[second + 1] - 1) if has_second else (0, 0)
    subject.remaining_work -= _POSTING_WORK * count + last - cursor
    for index in range(count):
        word, bits = index, -1
        if not is_frequent:
            passage = columns.postings[offsets[rarest] + index] >> FREQUENCY_BITS
            while cursor < last and columns.postings[cursor] >> FREQUENCY_BITS < passage:
                cursor += 1
            if has_second and columns.postings[cursor] >> FREQUENCY_BITS != passage:
                continue
            word, bits = passage >> 6, 1 << (passage & 63)
        for number in range(filter_count):
            bits &= cast_address(subject.filters[number], np.int64)[word]
            if not bits and not is_frequent:
                break
        bits &= ~workspace.whole_mentions[word] if subject.has_whole_mentions else -1
        while bits and subject.remaining_work >= 0 and not _has_sample(subject):
            _add_passage(workspace, segment, word * 64 + find_lowest_bit(bits), bounds)
            bits &= bits - 1


@subroutine
def list_candidates(workspace: Struct, segments: Array, segment: Struct) -> None:
    """Fill `workspace.heap` with the candidates that can improve the subject's records."""
    subject = workspace.subject
    subject.driver = _choose_driver(subject, segment)
    subject.candidate_count = subject.has_hints = subject.has_whole_mentions = start = 0
    if subject.driver == ABSENT:
        return
    driver, bounds = (
        subject.conditions[subject.driver],
        compute_bounds(subject, 0, subject.name_share),
    )
    if driver.check == NAME_CHECK:
        subject.has_all_mentions = False
        _add_mentions(workspace, segments, segment, driver.name)
    subject.has_all_mentions = True
    for stop in range(driver.term_count):
        if not driver.terms[stop].hash:
            if start < stop and driver.terms[stop - 1].index != ABSENT and not _has_sample(subject):
                _add_phrase(workspace, segment, start, stop, bounds)
            start = stop + 1

"""Validates encoded plans (`plans.encode_plan`), and unpacks them into a batch's buffer."""

from datetime import date

import numpy as np

from fedanswer.common.protocol.cells import (
    MAX_EXCERPT_BYTES,
    SUBJECT_CAPACITIES,
    SUBJECT_EXCERPT_BYTES,
    TERM_CAPACITIES,
)
from fedanswer.common.protocol.plans import (
    HAS_FILTERS,
    IS_RANKING_ONLY,
    LONG_STRING,
    PART_KINDS,
    PLAN_FILTERS,
    PLAN_HEADER,
    SEARCHES_MASKED_VALUES,
)
from fedanswer.common.protocol.query import (
    MAX_PAGE,
    MAX_PART_LENGTH,
    MAX_PATTERN_TERMS,
    MAX_SUBJECT_PARTS,
    MAX_SUBJECTS,
    MAX_TERM_LENGTH,
    QUALIFIER_KINDS,
)
from fedanswer.member.index.kernels.batch import (
    FIELD_LAYOUTS,
    HEADER_INDEXES,
    MAX_PART_TERMS,
    PARAMETER_NAMES,
    UNINITIALIZED_INDEXES,
)
from fedanswer.member.index.kernels.compiler import short_kernel, subroutine
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    copy_bytes,
    find_lowest_bit,
    get_fields,
    get_pointer,
)
from fedanswer.member.index.kernels.layout import MAX_DAY, MIN_DAY, Array
from fedanswer.member.index.kernels.parts import NEEDS_PYTHON, classify_part
from fedanswer.member.index.kernels.words import is_alphanumeric
from fedanswer.member.text.lookups import (
    NO_LOOKUP,
    OPTIONAL_LOOKUP,
    REGROUPING_LOOKUP,
    REQUIRED_LOOKUP,
)

MALFORMED = -1
UNCLASSIFIED = 255
# What any plan of a batch has that needs work in Python.
HAS_OTHER_WORDS, HAS_UNCLASSIFIED_PARTS, HAS_IMPORTED_SINCE, HAS_LATER_PAGE = 1, 2, 4, 8

_HEADER_BYTES, _FILTER_BYTES = PLAN_HEADER.size, PLAN_FILTERS.size
_PAGE, _FLAGS, _TERMS, _CUES, _SUBJECTS = range(_HEADER_BYTES)
_SINCE, _UNTIL, _IMPORTED_SINCE = range(3)
_EPOCH = date(1970, 1, 1).toordinal()
_MAX_ORDINAL = date.max.toordinal()
_KIND_COUNT = len(PART_KINDS)
_QUALIFIER_BITS = sum(1 << PART_KINDS.index(kind) for kind in QUALIFIER_KINDS)
_PARAMETER_COUNT, _HEADER_LENGTH = len(PARAMETER_NAMES), len(HEADER_INDEXES)
_INVALID_OFFSET = 1 << 40  # Beyond any content, so that every later check fails too.


@subroutine
def _read_integer(content: bytes, offset: int, size: int) -> int:
    value = 0
    for index in range(size):
        value |= np.int64(content[offset + index]) << 8 * index  # type: ignore[assignment]
    return value


@subroutine
def _read_filter(content: bytes, start: int, index: int) -> int:
    has_filters = content[start + _FLAGS] & HAS_FILTERS
    return _read_integer(content, start + _HEADER_BYTES + 4 * index, 4) if has_filters else 0


@subroutine
def _skip_header(content: bytes, start: int) -> int:
    return start + _HEADER_BYTES + _FILTER_BYTES * (content[start + _FLAGS] & HAS_FILTERS != 0)


@subroutine
def _locate_string(content: bytes, offset: int) -> tuple[int, int]:
    size = _read_integer(content, offset, 1)
    if size < LONG_STRING or offset + 1 == len(content):
        return offset + 1, offset + 1 + size
    return offset + 2, offset + 2 + (
        size - LONG_STRING << 8 | _read_integer(content, offset + 1, 1)
    )


@subroutine
def _skip_string(content: bytes, offset: int, max_length: int) -> int:
    """Return the end of the string at `offset`, if it is at most `max_length` whole characters."""
    if offset >= len(content):
        return _INVALID_OFFSET
    position, stop = _locate_string(content, offset)
    if stop > len(content):
        return _INVALID_OFFSET
    all_bits = 0
    for index in range(np.uint64(position), np.uint64(stop)):
        all_bits |= content[index]
    if all_bits < 0x80:
        return stop if stop - position <= max_length else _INVALID_OFFSET
    while position < stop:
        first = content[position]
        size = 1 + (first >= 0x80) + (first >= 0xE0) + (first >= 0xF0)
        if size > 1:
            if position + size > stop or not 0xC280 <= 256 * first + content[position + 1] < 0xF490:
                return _INVALID_OFFSET
            for index in range(1, size):
                if content[position + index] >> 6 != 0b10:
                    return _INVALID_OFFSET
        position, max_length = position + size, max_length - 1
    return stop if max_length >= 0 else _INVALID_OFFSET


@subroutine
def _skip_plan(content: bytes, start: int) -> tuple[int, int]:
    """Return the end of the plan at `start` if it is valid, and its number of parts."""
    if start + _HEADER_BYTES > len(content):
        return _INVALID_OFFSET, 0
    offset, part_count = _skip_header(content, start), 0
    if (
        offset > len(content)
        or content[start + _FLAGS] >= 2 * HAS_FILTERS
        or _read_filter(content, start, _SINCE) > _MAX_ORDINAL
        or _read_filter(content, start, _UNTIL) > _MAX_ORDINAL
        or not 1 <= content[start + _PAGE] <= MAX_PAGE
        or content[start + _TERMS] + content[start + _CUES] > MAX_PATTERN_TERMS
        or content[start + _SUBJECTS] > MAX_SUBJECTS
    ):
        return _INVALID_OFFSET, 0
    for _ in range(content[start + _TERMS] + content[start + _CUES]):
        offset = _skip_string(content, offset, MAX_TERM_LENGTH)
    for _ in range(content[start + _SUBJECTS]):
        if (
            offset + 2 > len(content)
            or max(content[offset], content[offset + 1]) > MAX_SUBJECT_PARTS
        ):
            return _INVALID_OFFSET, 0
        included_count = _read_integer(content, offset, 1)
        count, offset, kinds = included_count + content[offset + 1], offset + 2, 0
        for index in range(count):
            if offset >= len(content) or content[offset] >= _KIND_COUNT:
                return _INVALID_OFFSET, 0
            kinds |= (index < included_count) << _read_integer(content, offset, 1)
            offset = _skip_string(content, offset + 1, MAX_PART_LENGTH)
        if not kinds & ~_QUALIFIER_BITS:
            return _INVALID_OFFSET, 0
        part_count += count
    return offset, part_count


@subroutine
def _round_up(count: int, capacities: tuple[int, ...]) -> int:
    for capacity in capacities:
        if count <= capacity:
            return capacity
    return count


@subroutine
def _measure_slots(content: bytes, start: int, top_k: int) -> tuple[int, int, int]:
    """Return a plan's cells on the term, subject and text axes, as `PlanColumns` counts them."""
    subject_count = content[start + _SUBJECTS]
    text_size = max(MAX_EXCERPT_BYTES, top_k * SUBJECT_EXCERPT_BYTES if subject_count else 0)
    if content[start + _TERMS] and not (subject_count or content[start + _FLAGS] & IS_RANKING_ONLY):
        text_size += (top_k - 1) * SUBJECT_EXCERPT_BYTES
    return (
        _round_up(content[start + _TERMS] + content[start + _CUES], TERM_CAPACITIES),
        _round_up(subject_count, SUBJECT_CAPACITIES),
        text_size,
    )


@subroutine
def _find_size_class(content: bytes, start: int) -> int:
    """Return the result of `cells.get_size_class`."""
    word_count, index = content[start + _TERMS], 0
    if word_count:
        index = 1 + (word_count > TERM_CAPACITIES[0])
        if not content[start + _FLAGS] & IS_RANKING_ONLY:
            index += 2 + (word_count + content[start + _CUES] > TERM_CAPACITIES[0])
    size_class = index * len(SUBJECT_CAPACITIES)
    for capacity in SUBJECT_CAPACITIES:
        size_class += capacity < content[start + _SUBJECTS]
    return size_class


@subroutine
def _clear_bytes(batch: Array, start: int, stop: int) -> None:
    target = get_pointer(batch, start)
    for index in range(stop - start):
        target[index] = 0


@subroutine
def _lay_out_fields(batch: Array, lengths: tuple[int, ...]) -> int:
    """Return the buffer's size for axes of `lengths`. If `batch` has it, initialize the fields."""
    header, size = cast_address(batch.ctypes.data, np.int64), 8 * _HEADER_LENGTH
    has_header = len(batch) >= size
    for field in range(len(FIELD_LAYOUTS)):
        cell_count, axes = 1, np.int64(FIELD_LAYOUTS[field, 2])
        while axes:
            cell_count, axes = cell_count * lengths[find_lowest_bit(axes)], axes & axes - 1
        size += -size & FIELD_LAYOUTS[field, 0] - 1
        if has_header:
            header[_PARAMETER_COUNT + field] = size
        size += FIELD_LAYOUTS[field, 1] * (cell_count + FIELD_LAYOUTS[field, 3])
    size += 8 + -size % 8  # Kernels read strings a word at a time.
    if len(batch) >= size:
        for index in range(_PARAMETER_COUNT):
            header[index] = lengths[index] if index < len(lengths) else 0
        start = 8 * _HEADER_LENGTH
        for index in UNINITIALIZED_INDEXES:
            _clear_bytes(batch, start, header[index])
            start = header[index + 1]
        _clear_bytes(batch, start, size)
    return size


@subroutine
def _unpack_options(batch: Array, content: bytes, query_index: int) -> None:
    fields = get_fields(batch)
    start = fields.plan_offsets[query_index]
    since, until = _read_filter(content, start, _SINCE), _read_filter(content, start, _UNTIL)
    # Any filter omits the undated documents, whose day is MIN_DAY.
    fields.day_ranges[2 * query_index] = since - _EPOCH if since else MIN_DAY + (until > 0)
    fields.day_ranges[2 * query_index + 1] = until - _EPOCH if until else MAX_DAY
    fields.imported_since[query_index] = _read_filter(content, start, _IMPORTED_SINCE)
    fields.page_numbers[query_index] = page = content[start + _PAGE]
    flags = content[start + _FLAGS]
    fields.is_ranking_only[query_index] = is_ranking_only = flags & IS_RANKING_ONLY != 0
    fields.pages[query_index] = page * (content[start + _TERMS] > 0 and not is_ranking_only)
    fields.searches_masked_values[query_index] = flags & SEARCHES_MASKED_VALUES != 0
    fields.subject_counts[query_index] = content[start + _SUBJECTS]
    fields.size_classes[query_index] = _find_size_class(content, start)
    fields.is_active[query_index] = True


@subroutine
def _unpack_strings(batch: Array, content: bytes, query_index: int) -> None:
    """Locate the words and parts of one plan, and its end."""
    fields = get_fields(batch)
    start, first_term = fields.plan_offsets[query_index], fields.term_offsets[query_index]
    offset = _skip_header(content, start)
    fields.cue_starts[query_index] = first_term + content[start + _TERMS]
    for column in range(first_term, fields.cue_starts[query_index] + content[start + _CUES]):
        fields.word_starts[column], offset = _locate_string(content, offset)
        fields.word_stops[column] = offset
        word = get_pointer(fields.plan_bytes, fields.word_starts[column])
        if not is_alphanumeric(word, offset - fields.word_starts[column]):
            fields.other_words[fields.other_word_count[0]] = column
            fields.other_word_count[0] += 1
    first_subject = fields.subject_offsets[query_index]
    for column in range(first_subject, fields.subject_offsets[query_index + 1]):
        first_part = first_exclusion = stop = np.int64(fields.part_offsets[column])
        if column - first_subject < content[start + _SUBJECTS]:
            first_exclusion += content[offset]
            stop, offset = first_exclusion + content[offset + 1], offset + 2
        fields.exclusion_offsets[column], fields.part_offsets[column + 1] = first_exclusion, stop
        for part in range(first_part, stop):
            fields.part_kinds[part] = content[offset]
            fields.part_starts[part], offset = _locate_string(content, offset + 1)
            fields.part_stops[part] = offset
    fields.plan_offsets[query_index + 1] = offset


@subroutine
def _count_max_findings(batch: Array, query_index: int) -> int:
    """Return the findings of a page whose records each hold every subject, and of uncited records.

    Each slot of the first page has a best record of a further subject, as long as one is left.
    """
    fields = get_fields(batch)
    start, subject_count = fields.subject_offsets[query_index], fields.subject_counts[query_index]
    count: int = fields.top_k * max(subject_count, 1)
    if fields.page_numbers[query_index] == 1:
        count += max(subject_count - fields.top_k, 0)
    for column in range(start, start + subject_count):
        can_remove = fields.exclusion_offsets[column] < fields.part_offsets[column + 1]
        for part in range(fields.part_offsets[column], fields.exclusion_offsets[column]):
            can_remove |= _QUALIFIER_BITS >> fields.part_kinds[part] & 1 != 0
        count += can_remove
    return count


@subroutine
def _sum_lookups(batch: Array) -> None:
    fields = get_fields(batch)
    fields.total_lookup_count[0] = 0
    for index in range(fields.query_count):
        required_count = optional_count = 0
        first_part = fields.part_offsets[fields.subject_offsets[index]]
        for part in range(first_part, fields.part_offsets[fields.subject_offsets[index + 1]]):
            if fields.part_lookups[part] == REGROUPING_LOOKUP:
                is_charged = fields.searches_masked_values[index] != 0
                fields.part_lookups[part] = OPTIONAL_LOOKUP if is_charged else NO_LOOKUP
            required_count += fields.part_lookups[part] == REQUIRED_LOOKUP
            optional_count += fields.part_lookups[part] == OPTIONAL_LOOKUP
        fields.lookup_counts[index] = required_count
        fields.shape_lookup_counts[index] = optional_count * fields.searches_masked_values[index]
        fields.total_lookup_count[0] += required_count + fields.shape_lookup_counts[index]


@short_kernel
def unpack_plans(batch: Array, content: bytes, top_k: int) -> tuple[int, int, int, int]:
    """Fill `batch` if it has room for `content`, whatever it holds. Return that size or MALFORMED.

    Then return the numbers of queries and of columns on the term and subject axes, and the flags.
    """
    offset = query_count = term_count = subject_count = text_size = part_count = 0
    while offset < len(content):
        stop, plan_part_count = _skip_plan(content, offset)
        if stop > len(content):
            return MALFORMED, 0, 0, 0
        terms, subjects, text = _measure_slots(content, offset, top_k)
        term_count, subject_count = term_count + terms, subject_count + subjects
        text_size, part_count = text_size + text, part_count + plan_part_count
        offset, query_count = stop, query_count + 1
    shape = query_count, term_count, subject_count, text_size, top_k
    finding_capacity = query_count * MAX_PAGE * top_k + subject_count * (top_k + 2)
    size = _lay_out_fields(batch, (*shape, part_count, len(content), finding_capacity))
    if len(batch) < size:
        return size, 0, 0, 0
    fields, flags = get_fields(batch), 0
    copy_bytes(fields.plan_bytes, get_pointer(content, 0), len(content))
    for index in range(query_count):
        terms, subjects, text = _measure_slots(content, fields.plan_offsets[index], top_k)
        fields.term_offsets[index + 1] = fields.term_offsets[index] + terms
        fields.subject_offsets[index + 1] = fields.subject_offsets[index] + subjects
        fields.text_offsets[index + 1] = fields.text_offsets[index] + text
        _unpack_options(batch, content, index)
        _unpack_strings(batch, content, index)
        fields.max_finding_counts[index] = _count_max_findings(batch, index)
        flags |= HAS_IMPORTED_SINCE * (fields.imported_since[index] != 0)
        flags |= HAS_LATER_PAGE * (fields.page_numbers[index] > 1)
    for part in range(part_count):
        start, stop = fields.part_starts[part], fields.part_stops[part]
        value = get_pointer(fields.plan_bytes, start)
        free_terms = get_pointer(fields.free_terms, part * MAX_PART_TERMS)
        lookup, count = classify_part(fields.part_kinds[part], value, stop - start, free_terms)
        fields.free_term_counts[part] = count
        fields.part_lookups[part] = UNCLASSIFIED if lookup == NEEDS_PYTHON else lookup
        flags |= HAS_UNCLASSIFIED_PARTS * (lookup == NEEDS_PYTHON)
    _sum_lookups(batch)
    flags |= HAS_OTHER_WORDS * (fields.other_word_count[0] > 0)
    return size, query_count, term_count + subject_count, flags


@short_kernel
def count_lookups(batch: Array) -> None:
    """Sum the lookups again, after each UNCLASSIFIED of `part_lookups` has been replaced."""
    _sum_lookups(batch)

"""Packs the columns of a searched batch into the cells of its reply (`protocol.cells`)."""

import numpy as np

from fedanswer.common.protocol.cells import (
    HEAD_DTYPE,
    SIZE_CLASSES,
    SLOT_DTYPE,
    SPELLING_BYTES,
    get_compact_text_size,
    list_cell_layouts,
)
from fedanswer.common.protocol.grades import REFERENCE_BYTES
from fedanswer.member.index.kernels.compiler import short_kernel, subroutine
from fedanswer.member.index.kernels.intrinsics import copy_bytes, get_fields, get_pointer
from fedanswer.member.index.kernels.layout import ABSENT, Array

_HEAD_BYTES, _SLOT_BYTES = HEAD_DTYPE.itemsize, SLOT_DTYPE.itemsize
# By size class: its `TermClass`, the size of its text, and its `CellLayout` by `top_k`, which is
# linear but for the extension.
_TERM_CLASSES = np.array([terms for terms, _ in SIZE_CLASSES], np.int64)
_TEXT_SIZES = np.array([get_compact_text_size(index) for index in range(len(SIZE_CLASSES))])
_LAYOUTS = np.array(list_cell_layouts(0))
_LAYOUT_STEPS = np.array(list_cell_layouts(1)) - _LAYOUTS
_FEATURES_OFFSET, _AREA_OFFSET, _SIZE = range(3)


@subroutine
def _get_layout(batch: Array, query_index: int, item: int) -> int:
    size_class, top_k = get_fields(batch).size_classes[query_index], get_fields(batch).top_k
    return int(_LAYOUTS[size_class, item] + top_k * _LAYOUT_STEPS[size_class, item])


@subroutine
def _get_extension_size(batch: Array, query_index: int) -> int:
    fields = get_fields(batch)
    capacity = fields.subject_offsets[query_index + 1] - fields.subject_offsets[query_index]
    size = fields.text_offsets[query_index + 1] - fields.text_offsets[query_index]
    size += SPELLING_BYTES * capacity - _TEXT_SIZES[fields.size_classes[query_index]]
    return 0 if fields.is_compact else int(size)


@subroutine
def _measure_spelling(batch: Array, column: int) -> int:
    spelling, size = get_pointer(get_fields(batch).subject_spellings, column * SPELLING_BYTES), 0
    while size < SPELLING_BYTES and spelling[size]:
        size += 1
    return size


@subroutine
def measure_text_capacity(batch: Array, query_index: int, slot_count: int) -> int:
    """Return the bytes that a query's cell has for excerpts, beside its slots and spellings."""
    fields = get_fields(batch)
    size = _TEXT_SIZES[fields.size_classes[query_index]] + _get_extension_size(batch, query_index)
    start = fields.subject_offsets[query_index]
    for column in range(start, start + fields.subject_counts[query_index]):
        size -= _measure_spelling(batch, column)
    return int(size + _SLOT_BYTES * (fields.top_k - slot_count))


@subroutine
def _write_integer(target: Array, offset: int, value: int, size: int) -> int:
    for index in range(size):
        target[offset + index] = value >> 8 * index
    return offset + size


@subroutine
def _write_bytes(target: Array, offset: int, source: Array, start: int, size: int) -> int:
    copy_bytes(get_pointer(target, offset), get_pointer(source, start), size)
    return offset + size


@subroutine
def _write_subjects(cell: Array, batch: Array, query_index: int) -> bool:
    """Return whether any subject has a grade or an omission."""
    fields, offset, bits = get_fields(batch), _HEAD_BYTES, 0
    start = fields.subject_offsets[query_index]
    for column in range(start, start + fields.subject_counts[query_index]):
        cell[offset] = fields.subject_grades[column]
        cell[offset + 1] = fields.subject_omissions[column]
        cell[offset + 2] = fields.subject_reasons[column]
        cell[offset + 3] = fields.subject_parts[column]
        cell[offset + 4] = fields.subject_record_counts[column]
        bits |= cell[offset] | cell[offset + 1]
        offset = _write_integer(cell, offset + 5, _measure_spelling(batch, column), 1)
        for slot in range(fields.top_k):
            cell[offset] = fields.passage_grades[slot * fields.subject_count + column]
            bits, offset = bits | cell[offset], offset + 1
    return bits != 0


@subroutine
def _write_features(cell: Array, batch: Array, query_index: int, slot_count: int) -> None:
    fields, offset = get_fields(batch), _get_layout(batch, query_index, _FEATURES_OFFSET)
    size_class, start = fields.size_classes[query_index], fields.term_offsets[query_index]
    term_count, word_count = _TERM_CLASSES[size_class, 0], _TERM_CLASSES[size_class, 1]
    offset = _write_integer(cell, offset, fields.passage_count[0], 4)
    offset = _write_integer(cell, offset, fields.total_length[0], 8)
    frequencies = get_pointer(fields.passage_frequencies, start)
    copy_bytes(get_pointer(cell, offset), frequencies, 4 * term_count)
    offset = _write_bytes(cell, offset + 4 * term_count, fields.term_rarities, start, term_count)
    for slot in range(slot_count):
        row, first = query_index * fields.top_k + slot, slot * fields.term_count + start
        offset = _write_integer(cell, offset, fields.lengths[row], 2)
        offset = _write_integer(cell, offset, fields.similarities[row], 1)
        offset = _write_bytes(cell, offset, fields.term_frequencies, first, term_count)
        offset = _write_bytes(cell, offset, fields.term_similarities, first, word_count)
        if _TERM_CLASSES[size_class, 2]:
            offset = _write_integer(cell, offset, fields.sentence_coverages[row], 1)
            offset = _write_integer(cell, offset, fields.tag_scores[row], 1)
            offset = _write_bytes(cell, offset, fields.term_positions, first, word_count)
            offset = _write_integer(cell, offset, fields.negated_terms[row], term_count // 8)
            offset = _write_integer(cell, offset, fields.denied_terms[row], term_count // 8)


@subroutine
def _append_text(
    area: Array, extension: Array, area_size: int, offset: int, source: Array, size: int
) -> int:
    """Write `size` bytes at `offset` of the `area`, which continues in its `extension`."""
    head_size = min(max(area_size - offset, 0), size)
    _write_bytes(area, min(offset, area_size), source, 0, head_size)
    _write_bytes(extension, max(offset - area_size, 0), source, head_size, size - head_size)
    return offset + size


@subroutine
def _write_area(
    area: Array, extension: Array, batch: Array, query_index: int, slot_count: int
) -> None:
    fields, offset, text_size = get_fields(batch), 0, 0
    text_start = fields.text_offsets[query_index]
    capacity = measure_text_capacity(batch, query_index, slot_count)
    capacity = min(capacity, fields.text_offsets[query_index + 1] - text_start)
    for row in range(query_index * fields.top_k, query_index * fields.top_k + slot_count):
        text_size = fields.text_ends[row] if fields.text_ends[row] <= capacity else text_size
        area[offset], area[offset + 1] = fields.kinds[row], fields.record_flags[row]
        offset = _write_integer(area, offset + 2, fields.months[row], 2)
        offset = _write_integer(area, offset, text_size, 2)
        start = row * REFERENCE_BYTES
        offset = _write_bytes(area, offset, fields.references, start, REFERENCE_BYTES)
    size = _SLOT_BYTES * fields.top_k + _TEXT_SIZES[fields.size_classes[query_index]]
    first_subject = fields.subject_offsets[query_index]
    for column in range(first_subject, first_subject + fields.subject_counts[query_index]):
        source = get_pointer(fields.subject_spellings, column * SPELLING_BYTES)
        offset = _append_text(
            area, extension, size, offset, source, _measure_spelling(batch, column)
        )
    _append_text(area, extension, size, offset, get_pointer(fields.texts, text_start), text_size)


@subroutine
def _write_cell(cell: Array, extension: Array, batch: Array, query_index: int) -> None:
    fields, slot_count = get_fields(batch), 0
    while slot_count < fields.top_k and fields.kinds[query_index * fields.top_k + slot_count]:
        slot_count += 1
    has_subjects = _write_subjects(cell, batch, query_index)
    cell[0], cell[1], cell[2] = fields.outcomes[query_index], slot_count, has_subjects
    cell[3], cell[4] = fields.silo_flags[0], fields.page_states[query_index]
    cell[5] = fields.record_counts[query_index]
    if _TERM_CLASSES[fields.size_classes[query_index], 0]:
        _write_features(cell, batch, query_index, slot_count)
    if slot_count or has_subjects:
        area = get_pointer(cell, _get_layout(batch, query_index, _AREA_OFFSET))
        _write_area(area, extension, batch, query_index, slot_count)


@short_kernel
def pack_cells(batch: Array, reply: Array, blank_outcome: int) -> int:
    """Return the size of the reply, and fill a zeroed `reply` of that size.

    Unless `blank_outcome` is ABSENT, each cell holds only that outcome.
    """
    query_count, offset, extension_offset = get_fields(batch).query_count, 0, 0
    for index in range(query_count):
        extension_offset += _get_layout(batch, index, _SIZE)
    for index in range(query_count):
        if len(reply) and blank_outcome != ABSENT:
            reply[offset] = blank_outcome
        elif len(reply):
            extension = get_pointer(reply, extension_offset)
            _write_cell(get_pointer(reply, offset), extension, batch, index)
        offset += _get_layout(batch, index, _SIZE)
        extension_offset += _get_extension_size(batch, index)
    return extension_offset

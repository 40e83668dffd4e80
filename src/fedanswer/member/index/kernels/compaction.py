"""Fits an excerpt in a compact cell: cuts it around what was asked for, and encodes it.

A cut is marked, and depends only on the disclosed text and the plan (P7).
"""

import numpy as np

from fedanswer.common.protocol.cells import SPELLING_BYTES
from fedanswer.common.protocol.excerpt_code import FRAGMENT_BYTES, FRAGMENTS
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    get_address,
    get_fields,
    get_pointer,
)
from fedanswer.member.index.kernels.layout import Array

MAX_WORD_BYTES = 24  # A longer word can be cut between two characters.

_MARK = tuple("\u2026".encode())
_MARK_SIZE = len(_MARK) + 1  # With its space.
_SPACE, _CASE_BIT, _HASH_MASK = ord(" "), 0x20, 0x1F


def _hash_pair(first: int, second: int) -> int:
    return (first & _HASH_MASK) << 5 | second & _HASH_MASK


# Each fragment's hash, size, bytes as an integer, and code. Those of one hash are longest first.
_FRAGMENT_ROWS = np.array(
    sorted(
        (
            (_hash_pair(*text[:2]), len(text), int.from_bytes(text, "little"), code)
            for code, text in zip(FRAGMENT_BYTES, map(str.encode, FRAGMENTS), strict=True)
        ),
        key=lambda row: (row[0], -row[1]),
    )
)
_FIRST_ROWS = _FRAGMENT_ROWS[:, 0].searchsorted(np.arange(_hash_pair(255, 255) + 2)).astype("u1")
_hash_compiled_pair = subroutine(_hash_pair)


@subroutine
def _encode_text(text: Array, size: int, capacity: int, is_written: bool) -> tuple[int, int]:
    """Return how many bytes of `text` fit `capacity` bytes of code, and the size of that code.

    It reads, and ignores, up to seven bytes after the text.
    """
    position = code_size = 0
    while position < size and code_size < capacity:
        word = cast_address(get_address(text, position), np.int64)[0]
        code, length, key = word & 0xFF, 1, _hash_compiled_pair(word, word >> 8)
        for row in range(_FIRST_ROWS[key], _FIRST_ROWS[key + 1]):
            width = _FRAGMENT_ROWS[row, 1]
            if word & (1 << 8 * width) - 1 == _FRAGMENT_ROWS[row, 2] and position + width <= size:
                code, length = _FRAGMENT_ROWS[row, 3], width
                break
        if is_written:
            text[code_size] = code
        position, code_size = position + length, code_size + 1
    return position, code_size


@subroutine
def _is_word_byte(byte: int) -> bool:
    return 0x30 <= byte <= 0x39 or 0x61 <= byte | _CASE_BIT <= 0x7A or byte >= 0x80


@subroutine
def _measure_match(text: Array, position: int, size: int, value: Array, value_size: int) -> int:
    """Return how many bytes of `value` start at `position`, apart from case and separators."""
    index = count = 0
    while position < size and index < value_size:
        if not _is_word_byte(value[index]):
            index += 1
        elif text[position] | _CASE_BIT == value[index] | _CASE_BIT:
            position, index, count = position + 1, index + 1, count + 1
        elif count and not _is_word_byte(text[position]):
            position += 1
        else:
            break
    return count


@subroutine
def _score_position(text: Array, position: int, size: int, batch: Array, row: int) -> int:
    """Return the longest match of the record's subjects, or without any of the plan's terms."""
    fields, score, has_subject = get_fields(batch), 0, False
    query_index, slot = divmod(row, fields.top_k)
    for column in range(
        fields.subject_offsets[query_index], fields.subject_offsets[query_index + 1]
    ):
        if fields.passage_grades[slot * fields.subject_count + column]:
            value, has_subject = (
                get_pointer(fields.subject_spellings, column * SPELLING_BYTES),
                True,
            )
            score = max(score, _measure_match(text, position, size, value, SPELLING_BYTES))
            for part in range(fields.part_offsets[column], fields.exclusion_offsets[column]):
                value = get_pointer(fields.plan_bytes, fields.part_starts[part])
                value_size = fields.part_stops[part] - fields.part_starts[part]
                score = max(score, _measure_match(text, position, size, value, value_size))
    if has_subject:
        return score
    for column in range(fields.term_offsets[query_index], fields.term_offsets[query_index + 1]):
        value = get_pointer(fields.plan_bytes, fields.word_starts[column])
        if value[0] | _CASE_BIT == text[position] | _CASE_BIT:
            value_size = fields.word_stops[column] - fields.word_starts[column]
            count = _measure_match(text, position, size, value, value_size)
            score = max(score, count * (4 * count >= 3 * value_size))
    return score


@subroutine
def _find_anchor(text: Array, size: int, batch: Array, row: int) -> int:
    """Return the first position of the best match, which starts a word or follows a digit."""
    anchor = max_score = 0
    for position in range(size):
        previous = text[position - 1] if position else _SPACE
        if _is_word_byte(text[position]) and not 0x61 <= previous | _CASE_BIT <= 0x7A:
            score = _score_position(text, position, size, batch, row)
            if score > max_score:
                anchor, max_score = position, score
    return anchor


@subroutine
def _find_boundary(text: Array, position: int) -> int:
    """Return the last space near and up to `position`, or else the start of its character."""
    for index in range(position, max(position - MAX_WORD_BYTES, 0), -1):
        if text[index] <= _SPACE:
            return index
    while position and text[position] >> 6 == 0b10:
        position -= 1
    return position


@subroutine
def _is_mark(text: Array, position: int) -> bool:
    return bool(
        text[position] == _MARK[0]
        and text[position + 1] == _MARK[1]
        and text[position + 2] == _MARK[2]
    )


@subroutine
def _write_mark(text: Array, position: int) -> None:
    text[position], text[position + 1], text[position + 2] = _MARK


@subroutine
def _cut_head(text: Array, size: int, start: int) -> int:
    """Replace the words before about `start` with a mark, and return the new size."""
    start = _find_boundary(text, start)
    if start < _MARK_SIZE:
        return size
    start += text[start] <= _SPACE
    start += _MARK_SIZE * _is_mark(text, start)
    _write_mark(text, 0)
    text[_MARK_SIZE - 1] = _SPACE
    for index in range(size - start):
        text[_MARK_SIZE + index] = text[start + index]
    return int(_MARK_SIZE + size - start)


@subroutine
def _cut_tail(text: Array, stop: int) -> int:
    """Replace the words that end after `stop` with a mark, and return the new size."""
    stop = _find_boundary(text, stop)
    if stop >= _MARK_SIZE and _is_mark(text, stop - _MARK_SIZE + 1):
        return stop
    text[stop] = _SPACE
    _write_mark(text, stop + 1)
    return stop + _MARK_SIZE


@subroutine
def compact_excerpt(text: Array, size: int, capacity: int, batch: Array, row: int) -> int:
    """Replace slot `row`'s excerpt with at most `capacity` bytes of code, and count them.

    `capacity` must hold a word between two marks, unless the excerpt fits it as it is.
    """
    stop = size if size <= capacity else _encode_text(text, size, capacity, False)[0]
    if stop < size:
        anchor = _find_anchor(text, size, batch, row)
        if 3 * anchor > 2 * stop:
            start = min(anchor - stop // 3, size - stop + MAX_WORD_BYTES)
            size = _cut_head(text, size, start)
            stop = _encode_text(text, size, capacity, False)[0]
    while stop < size:
        size = _cut_tail(text, min(stop - 1, size - _MARK_SIZE - 1))
        stop = _encode_text(text, size, capacity, False)[0]
    return _encode_text(text, size, capacity, True)[1] if size > capacity else size

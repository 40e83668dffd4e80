"""Copies a record's masked text, and shows each unlabelled value or name that the asker supplied.

`index.records` has the layout of the table of spellings.
"""

import numpy as np

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    copy_bytes,
    get_fields,
    get_pointer,
)
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.kernels.structs import Struct
from fedanswer.member.index.kernels.subjects.terms import CHECK, HEADER_SIZE, TERM_COUNT
from fedanswer.member.index.kernels.texts import read_integer
from fedanswer.member.text.checks import TextCheck

_HEADER_BYTES = 14  # Of a spelling.
_NO_CHECK, _NAME_CHECK = TextCheck.NONE.value, TextCheck.NAME.value


@subroutine
def _is_supplied(batch: Array, query_index: int, term: int) -> bool:
    """Return whether a part of the query searched `term`. One that was not charged lacks it."""
    fields = get_fields(batch)
    start = fields.part_offsets[fields.subject_offsets[query_index]]
    for part in range(start, fields.part_offsets[fields.subject_offsets[query_index + 1]]):
        lookup = cast_address(fields.lookup_addresses[part], np.int64)
        is_whole = lookup[CHECK] == _NO_CHECK or lookup[CHECK] == _NAME_CHECK
        for index in range(lookup[TERM_COUNT] if is_whole else 0):
            if lookup[HEADER_SIZE + index] == term:
                return True
    return False


@subroutine
def _read_entry(record: Array, entry: int) -> tuple[int, int, int, int]:
    """Return the term of the spelling at `entry`, its mask's offset and width, and its length."""
    term, offset = read_integer(record, entry, 8), read_integer(record, entry + 8, 4)
    return term, offset, int(record[entry + 12]), int(record[entry + 13])


@subroutine
def restore_words(
    target: Array, record: Array, span: tuple[int, int], table: tuple[int, int], condition: Struct
) -> None:
    """Write `span` of `record` at its own size, with each spelling whose term `condition` has."""
    start, stop = span
    copy_bytes(target, get_pointer(record, start), stop - start)
    entry = table[0]
    while entry + _HEADER_BYTES <= table[1]:
        term, offset, width, length = _read_entry(record, entry)
        entry += _HEADER_BYTES + length
        is_inside = start <= offset <= stop - width and length <= width and entry <= table[1]
        for index in range(condition.term_count if is_inside else 0):
            if condition.terms[index].hash == term:
                for position in range(width):  # A possessive ending may follow the mask.
                    byte = record[entry - 1 - position] if position < length else ord(" ")
                    target[offset - start + width - 1 - position] = byte


@subroutine
def copy_text(
    target: Array,
    record: Array,
    span: tuple[int, int],
    table: tuple[int, int],
    batch: Array,
    query_index: int,
) -> int:
    """Write `span` of `record`, and return its size, which no spelling increases.

    `table` has the bounds of the record's spellings.
    """
    start, stop = span
    size, entry = 0, table[0]
    while entry + _HEADER_BYTES <= table[1]:
        term, offset, width, length = _read_entry(record, entry)
        spelling, entry = entry + _HEADER_BYTES, entry + _HEADER_BYTES + length
        is_inside = start <= offset <= stop - width and length <= width and entry <= table[1]
        if is_inside and _is_supplied(batch, query_index, term):
            copy_bytes(get_pointer(target, size), get_pointer(record, start), offset - start)
            size += offset - start
            copy_bytes(get_pointer(target, size), get_pointer(record, spelling), length)
            size, start = size + length, offset + width
    copy_bytes(get_pointer(target, size), get_pointer(record, start), stop - start)
    return size + stop - start

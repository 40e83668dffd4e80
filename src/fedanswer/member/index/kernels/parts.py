# mypy: allow-untyped-calls
"""Lets a kernel turn the text of a part into terms, by calling the scanner's machine code."""

import ctypes
from typing import Any

import numpy as np
from llvmlite import binding, ir  # type: ignore[import-untyped]
from numba.core import cgutils

from fedanswer.member.index.kernels.batch import MAX_PART_TERMS
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import cast_address, intrinsic, types
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.native.memory import PADDING
from fedanswer.member.native.structs import get_row_type
from fedanswer.member.text.layout import NO_LOOKUP, ROWS_PER_CHARACTER, ValueRow, Workspace
from fedanswer.member.text.scanner import entry_points
from fedanswer.member.text.scanner.lookups import SHAPED_PART_KINDS
from fedanswer.member.text.scanner.parts import COMPLETE
from fedanswer.member.text.scanning import SCANNER, load_dictionary

MAX_PART_BYTES = 96  # The workspace for this length takes about 100 KB of the stack.
NEEDS_PYTHON = -1

_FIELDS = list(Workspace.__annotations__)
_TEXT, _LENGTH, _PART_KIND, _LOOKUP, _VALUES, _VALUE_COUNT, _TERMS = map(
    _FIELDS.index, ("text", "length", "part_kind", "lookup", "values", "value_count", "terms")
)
_VALUE_FIELDS = list(ValueRow.__annotations__)
_VALUE_SIZE, _TERM_START = len(_VALUE_FIELDS), _VALUE_FIELDS.index("term_start")
_DICTIONARY_SYMBOL = f"{__name__}.dictionary"
_I8, _I64 = ir.IntType(8), ir.IntType(64)

SCANNER.load_code()
_dictionary = ctypes.c_char.from_buffer(load_dictionary())
binding.add_symbol(_DICTIONARY_SYMBOL, ctypes.addressof(_dictionary))


@intrinsic
def _allocate_workspace(_: Any) -> Any:
    """Return the fields of a Workspace on the caller's stack, whose text is zeroed."""

    def generate(_: Any, builder: Any, __: Any, ___: Any) -> Any:
        def allocate_bytes(size: int) -> Any:
            memory = cgutils.alloca_once(builder, _I64, size=-(-size // 8))
            return builder.bitcast(memory, _I8.as_pointer())

        text = allocate_bytes(MAX_PART_BYTES + 2 * PADDING)
        cgutils.memset(builder, text, _I64(MAX_PART_BYTES + 2 * PADDING), 0)
        pointers = {
            "text": builder.gep(text, [_I64(PADDING)]),
            "dictionary": ir.GlobalVariable(builder.module, _I8, _DICTIONARY_SYMBOL),
        }
        for name, count in ROWS_PER_CHARACTER.items():
            row_size = ctypes.sizeof(get_row_type(Workspace, name))
            pointers[name] = allocate_bytes(count * (MAX_PART_BYTES + PADDING) * row_size)
        fields = cgutils.alloca_once(builder, _I64, size=len(_FIELDS))
        for name, pointer in pointers.items():
            field = builder.gep(fields, [_I64(_FIELDS.index(name))])
            builder.store(builder.ptrtoint(pointer, _I64), field)
        return fields

    return types.CPointer(types.int64)(), generate


_scan_part, _classify_part, _finish_part = (
    types.ExternalFunction(
        f"{entry_points.__name__}.{name}", types.int64(types.CPointer(types.int64))
    )
    for name in ("scan_part", "classify_part", "finish_part")
)


@subroutine
def _copy_part(fields: Array, kind: int, text: Array, size: int) -> bool:
    """Write a part to the workspace `fields`. Return False if it is too long, or is not ASCII."""
    copy, all_bits = cast_address(fields[_TEXT], np.uint8), 0
    fields[_LENGTH], fields[_PART_KIND] = size, kind
    for index in range(min(size, MAX_PART_BYTES)):
        copy[index] = text[index]
        all_bits |= text[index]
    return size <= MAX_PART_BYTES and all_bits < 0x80


@subroutine
def _is_normalized(text: Array, size: int) -> bool:
    """Return whether `normalize_text` surely keeps the terms of `text`, which is no Punycode."""
    for index in range(size):
        byte, previous = text[index], text[index - 1] if index else ord(" ")
        is_markup = ord("<") <= byte <= ord(">") or byte == ord("&") or byte == ord("\\")
        if is_markup or byte == ord("*") or not ord(" ") <= byte <= ord("~"):
            return False
        is_repeated = byte == previous and (byte == ord(" ") or byte == ord("-"))
        if is_repeated or (previous == ord("_") and byte == ord("x")):
            return False
    return size > 0 and bool(text[size - 1] != ord(" "))


@subroutine
def _copy_terms(fields: Array, terms: Array) -> int:
    values, found = cast_address(fields[_VALUES], np.int64), cast_address(fields[_TERMS], np.int64)
    field = (fields[_VALUE_COUNT] - 1) * _VALUE_SIZE + _TERM_START
    start, count = values[field], values[field + 1] - values[field]
    if count > MAX_PART_TERMS:
        return NEEDS_PYTHON
    for index in range(count):
        terms[index] = found[start + index]
    return int(count)


@subroutine
def write_part_terms(kind: int, text: Array, size: int, lookup: int, terms: Array) -> int:
    """Write the alternative terms of a part, which need no text check, and return their count.

    `kind` is an index in PartKind, and `lookup` is the `classify_lookup` that was charged, or else
    NO_LOOKUP. Return NEEDS_PYTHON if only `text.parts` can read the `size` bytes at `text`.
    """
    fields = _allocate_workspace()
    fields[_LOOKUP] = lookup
    if not (_copy_part(fields, kind, text, size) and _is_normalized(text, size)):
        return NEEDS_PYTHON
    return _copy_terms(fields, terms) if _scan_part(fields) == COMPLETE else NEEDS_PYTHON


@subroutine
def classify_part(kind: int, text: Array, size: int, terms: Array) -> tuple[int, int]:
    """Return the `classify_lookup` of a part, or NEEDS_PYTHON. `kind` is an index in PartKind.

    If that scans a part that needs no lookup, also write its `write_part_terms`, and return their
    count. Otherwise the count is 0.
    """
    fields, is_scanned = _allocate_workspace(), SHAPED_PART_KINDS >> kind & 1 != 0
    if not _copy_part(fields, kind, text, size) and is_scanned:
        return NEEDS_PYTHON, 0
    lookup, fields[_LOOKUP] = int(_classify_part(fields)), NO_LOOKUP
    if lookup != NO_LOOKUP or not (is_scanned and _is_normalized(text, size)):
        return lookup, 0
    return lookup, max(_copy_terms(fields, terms), 0) if _finish_part(fields) == COMPLETE else 0

"""Reads a MessagePack array of strings in place. msgspec has checked that it is MessagePack."""

import numpy as np

from fedanswer.member.index.kernels.compiler import short_kernel, subroutine
from fedanswer.member.index.kernels.intrinsics import cast_address, get_address, get_pointer
from fedanswer.member.index.kernels.layout import ABSENT

SLASH = ord("/")
_FIXED_ARRAY, _ARRAY_16, _ARRAY_32 = 0x90, 0xDC, 0xDD
_FIXED_STRING, _STRING_8, _STRING_32 = 0xA0, 0xD9, 0xDB


@subroutine
def _read_length(content: bytes, offset: int, size: int) -> tuple[int, int]:
    length = 0
    for index in range(offset, offset + size):
        length = length << 8 | np.int64(content[index])  # type: ignore[assignment]
    return offset + size, length


@subroutine
def read_word(content: bytes, offset: int) -> int:
    """Return the eight bytes at `offset` as a little-endian integer."""
    return int(cast_address(get_address(get_pointer(content, 0), offset), np.int64)[0])


@subroutine
def hash_string(content: bytes, start: int, stop: int, multiplier: int) -> int:
    """Return a hash whose collisions nobody can choose without the odd `multiplier`."""
    key = stop - start
    for first in range(start, stop, 8):
        if stop - start >= 8:  # The last word overlaps the one before it.
            key ^= read_word(content, min(first, stop - 8))
        else:
            for index in range(first, stop):
                key ^= int(np.int64(content[np.uint64(index)])) << 8 * (index - first)
        key *= multiplier
        key = (key ^ key >> 32 & 0xFFFFFFFF) * multiplier
    return int(key)


@subroutine
def open_array(content: bytes) -> tuple[int, int]:
    """Return the offset of the first item, and the number of items or ABSENT for another type."""
    marker = int(np.int64(content[0]))
    if marker & 0xF0 == _FIXED_ARRAY:
        return 1, marker & 0x0F
    if _ARRAY_16 <= marker <= _ARRAY_32:
        return _read_length(content, 1, 2 << marker - _ARRAY_16)
    return 0, ABSENT


@subroutine
def locate_string(content: bytes, offset: int) -> tuple[int, int]:
    """Return the start and stop of the item at `offset`. The start is ABSENT for another type."""
    marker = int(np.int64(content[offset]))
    if marker & 0xE0 == _FIXED_STRING:
        return offset + 1, offset + 1 + (marker & 0x1F)
    if _STRING_8 <= marker <= _STRING_32:
        start, size = _read_length(content, offset + 1, 1 << marker - _STRING_8)
        return start, start + size
    return ABSENT, 0


@subroutine
def _has_ascii_strings(content: bytes, count: int, needs_slash: bool) -> bool:
    stop, item_count = open_array(content)
    for _ in range(count if item_count == count else 0):
        start, stop = locate_string(content, stop)
        if start == ABSENT:
            return False
        has_slash, bits = not needs_slash, 0
        for index in range(start, stop):
            byte = content[np.uint64(index)]
            has_slash, bits = has_slash | (byte == SLASH), bits | byte
        if bits >= 0x80 or not has_slash:
            return False
    return item_count == count


@short_kernel
def are_columns_ascii(askers: bytes, purposes: bytes, count: int) -> bool:
    """Return whether both are `count` ASCII strings, and each asker has a slash."""
    return _has_ascii_strings(askers, count, True) and _has_ascii_strings(purposes, count, False)

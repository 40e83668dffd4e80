"""Confirms on a sentence's text what its terms only suggest: they omit endings and stop words."""

import numpy as np

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import cast_address, copy_bytes, get_pointer
from fedanswer.member.index.kernels.names.words import get_flags, have_same_letters
from fedanswer.member.index.kernels.structs import Struct
from fedanswer.member.names import flags as flag
from fedanswer.member.text.checks import CITY_LETTER_BITS

_AND = np.frombuffer(b"and", np.uint8)
_MAX_COUNTRY_CODE_LENGTH = 5  # With the prefix for international calls.


@subroutine
def _count_letters(text: Struct, index: int) -> int:
    """Return the length of word `index`, without the zeros that end a decimal fraction."""
    word = text.words[index]
    length, is_number = word.length, word.flags & get_flags(text, index - 1) & flag.HAS_DIGIT
    if is_number and word.flags & flag.SEPARATOR == flag.PERIOD and length <= 2:
        while length and cast_address(word.address, np.uint8)[length - 1] == ord("0"):
            length -= 1
    return int(length)


@subroutine
def _append_letters(condition: Struct, text: Struct, size: int, has_endings: bool) -> int:
    for index in range(text.count):
        word, count = text.words[index], _count_letters(text, index)
        copy_bytes(
            get_pointer(condition.letters, size), cast_address(word.address, np.uint8), count
        )
        condition.letters[size + count] = ord("s")
        size += count + (has_endings and word.flags & flag.POSSESSIVE != 0)
    return size


@subroutine
def copy_letters(condition: Struct, text: Struct) -> None:
    """Make `condition` look for the letters and digits of `text`."""
    size = condition.letter_count = _append_letters(condition, text, 0, False)
    fits = 2 * size + text.count < len(condition.letters)
    condition.possessive_count = _append_letters(condition, text, size, True) - size if fits else 0


@subroutine
def _has_letters(text: Struct, address: int, size: int, has_endings: bool) -> bool:
    letters = cast_address(address, np.uint8)
    for start in range(text.count):
        offset = 0
        for index in range(start, text.count):
            word, count = text.words[index], _count_letters(text, index)
            if offset and word.flags & flag.AMPERSAND and offset + len(_AND) < size:
                is_spelled = word.flags & flag.SPACE != 0
                for position in range(len(_AND)):
                    is_spelled &= letters[offset + position] == _AND[position]
                offset += len(_AND) * is_spelled
            if offset + count > size or not have_same_letters(
                address + offset, word.address, count
            ):
                break
            offset += count
            if has_endings and word.flags & flag.POSSESSIVE and offset < size:
                offset += letters[offset] == ord("s")
            if offset == size:
                return True
    return False


@subroutine
def has_spelling(condition: Struct, text: Struct) -> bool:
    """Return whether whole words of `text` have the letters of `condition`, however spaced."""
    address, size = int(np.int64(condition.letters.ctypes.data)), condition.letter_count
    return _has_letters(text, address, size, False) or _has_letters(
        text, address + size, condition.possessive_count, True
    )


@subroutine
def is_same_city(asked: int, found: int) -> bool:
    """Return whether one city's term has the other's first letter, and all its letters in order."""
    short, full, mask = min(asked, found), max(asked, found), (1 << CITY_LETTER_BITS) - 1
    if (short ^ full) & mask:
        return False
    while full > 0:
        short >>= 0 if (short ^ full) & mask else CITY_LETTER_BITS
        full >>= CITY_LETTER_BITS
    return short == 0


@subroutine
def has_prefix(condition: Struct, text: Struct) -> bool:
    """Return if a word starts with the letters of `condition`, after a country code or "0x"."""
    address, size = int(np.int64(condition.letters.ctypes.data)), condition.letter_count
    for index in range(text.count):
        word, last = text.words[index], text.words[text.count - 1]
        has_code = word.flags & flag.AMPERSAND or cast_address(word.address, np.uint8)[0] <= ord(
            "1"
        )
        for skipped in range(_MAX_COUNTRY_CODE_LENGTH + 1 if has_code else 1):
            start = word.address + skipped
            if start + size <= last.address + last.length and have_same_letters(
                address, start, size
            ):
                return True
    return False

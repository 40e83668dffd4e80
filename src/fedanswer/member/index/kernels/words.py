"""Turns a batch's pattern words into terms, with the C libraries that `hash_word` also calls."""

import numpy as np

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    get_address,
    get_fields,
    get_pointer,
)
from fedanswer.member.index.kernels.layout import Array, Struct
from fedanswer.member.index.kernels.libraries import create_stemmer, hash_stem
from fedanswer.member.index.kernels.names.words import find_row, hash_letters, prefetch_row
from fedanswer.member.text.layout import MAX_AMOUNT_DIGITS, MIN_AMOUNT_DIGITS
from fedanswer.member.text.terms import hash_key
from fedanswer.member.text.words import GROUP_STEMS

_CASE_BIT, _FIRST_LETTER, _LAST_LETTER = 0x20, ord("a"), ord("z")
_FIRST_DIGIT, _LAST_DIGIT = ord("0"), ord("9")
_AMOUNT_PREFIX = tuple(b"amount:")
_PREFETCHED_WORDS = 128
_GROUP_SLOT_MASK = (4 << len(GROUP_STEMS).bit_length()) - 1


def _build_group_table() -> Array:
    """Return a linear-probing table of the term of each stem in a group, and the group's term."""
    table = np.zeros((_GROUP_SLOT_MASK + 1, 2), np.int64)
    for stem, group_stem in GROUP_STEMS.items():
        slot = hash_key(stem) & _GROUP_SLOT_MASK
        while table[slot, 0]:
            slot = slot + 1 & _GROUP_SLOT_MASK
        table[slot] = hash_key(stem), hash_key(group_stem)
    return table


_GROUP_TABLE = _build_group_table()


@subroutine
def _count_characters(text: Array, size: int) -> tuple[int, int]:
    """Return the numbers of ASCII letters and of digits among the `size` bytes at `text`."""
    letter_count = digit_count = 0
    for index in range(size):
        letter_count += _FIRST_LETTER <= text[index] | _CASE_BIT <= _LAST_LETTER
        digit_count += _FIRST_DIGIT <= text[index] <= _LAST_DIGIT
    return letter_count, digit_count


@subroutine
def is_alphanumeric(text: Array, size: int) -> bool:
    """Return whether `hash_words` can read a word: it has only ASCII letters and digits."""
    letter_count, digit_count = _count_characters(text, size)
    return letter_count + digit_count == size


@subroutine
def hash_folded_word(workspace: Struct, text: Array, size: int) -> int:
    """Return the term of the stem of `text`, which is in lower case."""
    if not workspace.stemmer:
        workspace.stemmer = create_stemmer()
    term = max(hash_stem(workspace.stemmer, text, size), 1)
    slot = term & _GROUP_SLOT_MASK
    while _GROUP_TABLE[slot, 0] and _GROUP_TABLE[slot, 0] != term:
        slot = slot + 1 & _GROUP_SLOT_MASK
    return int(_GROUP_TABLE[slot, 1] or term)


@subroutine
def _hash_word(workspace: Struct, text: Array, size: int, prefix_size: int) -> int:
    """Return the term of `text`, in lower case, after `prefix_size` bytes of _AMOUNT_PREFIX."""
    for index in range(prefix_size):
        workspace.word[index] = _AMOUNT_PREFIX[index]
    for index in range(size):
        workspace.word[prefix_size + index] = text[index] | _CASE_BIT  # Digits have that bit.
    return hash_folded_word(workspace, get_pointer(workspace.word, 0), prefix_size + size)


@subroutine
def hash_ascii_word(workspace: Struct, text: Array, size: int) -> int:
    """Return `hash_word` of up to MAX_TERM_LENGTH ASCII letters, and 0 for any other text."""
    is_word = _count_characters(text, size)[0] == size <= len(workspace.word)
    return _hash_word(workspace, text, size, 0) if is_word else 0


@subroutine
def hash_words(batch: Array, workspace: Struct) -> None:
    """Fill the `terms` of the batch's alphanumeric words. Those of all others must be set."""
    fields, table = get_fields(batch), workspace.aligner.text.table
    digests = get_pointer(workspace.hints, 0)
    for first in range(0, fields.term_count, _PREFETCHED_WORDS):
        last = min(first + _PREFETCHED_WORDS, fields.term_count)
        for column in range(first, last):
            start, stop = fields.word_starts[column], fields.word_stops[column]
            digests[column - first] = hash_letters(
                get_address(fields.plan_bytes, start), stop - start
            )
            prefetch_row(table, digests[column - first])
        for column in range(first, last):  # The name table has most words' terms.
            if fields.word_stops[column] and not fields.terms[column]:
                row = cast_address(find_row(table, digests[column - first]), np.int64)
                fields.terms[column] = max(row[1], 0)
    for column in range(fields.term_count):
        start, stop = fields.word_starts[column], fields.word_stops[column]
        if stop and not fields.terms[column]:
            text, size = get_pointer(fields.plan_bytes, start), stop - start
            is_number = _count_characters(text, size)[1] == size
            is_amount = is_number and MIN_AMOUNT_DIGITS <= size <= MAX_AMOUNT_DIGITS
            fields.terms[column] = _hash_word(
                workspace, text, size, is_amount * len(_AMOUNT_PREFIX)
            )

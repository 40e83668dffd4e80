"""Turns a batch's pattern words into terms, with the C libraries that `hash_word` also calls."""

import numpy as np

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import get_fields, get_pointer
from fedanswer.member.index.kernels.layout import Array, Struct
from fedanswer.member.index.kernels.libraries import create_stemmer, hash_stem
from fedanswer.member.text.terms import hash_key
from fedanswer.member.text.words import GROUP_STEMS

_CASE_BIT, _FIRST_LETTER, _LAST_LETTER = 0x20, ord("a"), ord("z")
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
def is_ascii_word(text: Array, size: int) -> bool:
    """Return whether the `size` bytes at `text` are all ASCII letters."""
    is_word = True
    for index in range(size):
        is_word &= _FIRST_LETTER <= text[index] | _CASE_BIT <= _LAST_LETTER
    return is_word


@subroutine
def hash_ascii_word(workspace: Struct, text: Array, size: int) -> int:
    """Return `hash_word` of up to MAX_TERM_LENGTH ASCII letters, and 0 for any other text."""
    if size > len(workspace.word) or not is_ascii_word(text, size):
        return 0
    if not workspace.stemmer:
        workspace.stemmer = create_stemmer()
    for index in range(size):
        workspace.word[index] = text[index] | _CASE_BIT
    term = max(hash_stem(workspace.stemmer, get_pointer(workspace.word, 0), size), 1)
    slot = term & _GROUP_SLOT_MASK
    while _GROUP_TABLE[slot, 0] and _GROUP_TABLE[slot, 0] != term:
        slot = slot + 1 & _GROUP_SLOT_MASK
    return int(_GROUP_TABLE[slot, 1] or term)


@subroutine
def hash_words(batch: Array, workspace: Struct) -> None:
    """Fill those of the batch's `terms` that are still zero."""
    fields = get_fields(batch)
    for column in range(fields.term_count):
        start, stop = fields.word_starts[column], fields.word_stops[column]
        if stop and not fields.terms[column]:
            text = get_pointer(fields.plan_bytes, start)
            fields.terms[column] = hash_ascii_word(workspace, text, stop - start)

"""Derives the terms of a batch's parts. It leaves the few that need a parser to `encode_lookups`.

A part's *lookup* is an array of int64: a header, and phrases that each end with a zero. A name has
instead two terms or zeros for each word: its own, and that with the next word joined.
"""

import numpy as np

from fedanswer.common.protocol.plans import PART_KINDS
from fedanswer.common.protocol.query import NAME_KINDS
from fedanswer.member.index.kernels.batch import COMPILED_LOOKUP_SIZE, MAX_PART_TERMS
from fedanswer.member.index.kernels.compiler import short_kernel, subroutine
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    get_address,
    get_fields,
    get_pointer,
)
from fedanswer.member.index.kernels.names.layout import MAX_NAME_WORDS
from fedanswer.member.index.kernels.names.words import find_row, hash_letters, split_words
from fedanswer.member.index.kernels.parts import NEEDS_PYTHON, write_part_terms
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.index.kernels.subjects.spacings import is_plain_phrase
from fedanswer.member.index.kernels.words import hash_ascii_word
from fedanswer.member.names.flags import SEVERAL_TERMS
from fedanswer.member.text.checks import TextCheck
from fedanswer.member.text.lookups import NO_LOOKUP, OPTIONAL_LOOKUP

# Indexes in the header. The argument of the check is at a byte offset from the lookup.
CHECK, TERM_COUNT, ARGUMENT_OFFSET, ARGUMENT_SIZE, HEADER_SIZE = range(5)
PLAIN_PHRASE = -1  # In place of a check. The search then writes its phrases (`spacings`).

_NAME_KINDS = sum(1 << PART_KINDS.index(kind) for kind in NAME_KINDS)
_PHRASE = PART_KINDS.index("phrase")
_NO_CHECK, _NAME_CHECK = TextCheck.NONE.value, TextCheck.NAME.value


@subroutine
def _has_plain_words(value: Array, size: int) -> bool:
    """Return whether `value` has only ASCII letters, spaces, commas, hyphens and periods."""
    is_plain = True
    for index in range(size):
        byte = value[index]
        is_letter = ord("a") <= byte | 0x20 <= ord("z")
        is_plain &= is_letter or byte == ord(" ") or ord(",") <= byte <= ord(".")
    return is_plain


@subroutine
def _get_term(workspace: Struct, address: int, length: int) -> int:
    row = cast_address(
        find_row(workspace.aligner.text.table, hash_letters(address, length)), np.int64
    )
    if row[0]:
        return int(row[1])
    return hash_ascii_word(workspace, cast_address(address, np.uint8), length)


@subroutine
def _write_word_terms(workspace: Struct, value: Array, size: int, terms: Array) -> int:
    text, count = workspace.aligner.text, 0
    split_words(text, value, 0, size)
    if not (0 < text.count <= MAX_NAME_WORDS and _has_plain_words(value, size)):
        return NEEDS_PYTHON
    for index in range(text.count):
        word = text.words[index]
        terms[count] = term = _get_term(workspace, word.address, word.length)
        if term == SEVERAL_TERMS or word.length > len(workspace.word):
            return NEEDS_PYTHON
        terms[count + 1], count = 0, count + 2
        if index + 1 < text.count:
            length = word.length + text.words[index + 1].length
            terms[count - 1] = max(_get_term(workspace, word.address, length), 0)
    terms[count] = 0
    return count + 1 if count else NEEDS_PYTHON


@subroutine
def _write_lookup(workspace: Struct, batch: Array, part: int, masked_lookup: int) -> bool:
    fields = get_fields(batch)
    kind, size = fields.part_kinds[part], fields.part_stops[part] - fields.part_starts[part]
    value = get_pointer(fields.plan_bytes, fields.part_starts[part])
    lookup = get_pointer(fields.compiled_lookups, part * COMPILED_LOOKUP_SIZE)
    terms, is_name = get_pointer(lookup, HEADER_SIZE), _NAME_KINDS >> kind & 1 != 0
    if is_name:
        lookup[CHECK], count = _NAME_CHECK, _write_word_terms(workspace, value, size, terms)
    elif kind == _PHRASE:
        lookup[CHECK], count = PLAIN_PHRASE, 0 if is_plain_phrase(value, size) else NEEDS_PYTHON
    else:
        lookup[CHECK], count = _NO_CHECK, int(np.int64(fields.free_term_counts[part]))
        source = get_pointer(fields.free_terms, part * MAX_PART_TERMS)
        if not count:
            source, count = terms, write_part_terms(kind, value, size, masked_lookup, terms)
        for index in range(count - 1, -1, -1):
            terms[2 * index], terms[2 * index + 1] = source[index], 0
        count *= 2
    fields.lookup_addresses[part] = get_address(lookup, 0)
    lookup[ARGUMENT_OFFSET] = get_address(value, 0) - get_address(lookup, 0)
    lookup[TERM_COUNT], lookup[ARGUMENT_SIZE] = count, size
    return count >= 0


@short_kernel
def write_lookups(batch: Array, workspaces: Array) -> int:
    """Write the lookups of the active queries' parts. List and count those that need Python."""
    fields, count = get_fields(batch), 0
    for query_index in range(fields.query_count):
        start = fields.part_offsets[fields.subject_offsets[query_index]]
        stop = fields.part_offsets[fields.subject_offsets[query_index + 1]]
        for part in range(start, stop if fields.is_active[query_index] else 0):
            masked_lookup = fields.part_lookups[part]
            if masked_lookup == OPTIONAL_LOOKUP and not fields.searches_masked_values[query_index]:
                masked_lookup = NO_LOOKUP
            if not _write_lookup(workspaces[0], batch, part, masked_lookup):
                fields.unread_parts[2 * count], fields.unread_parts[2 * count + 1] = (
                    part,
                    masked_lookup,
                )
                count += 1
    return count

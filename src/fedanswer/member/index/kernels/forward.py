"""The forward index: each passage's sentences as ordered term indexes.

It answers phrase checks, term frequencies and sentence masks with no tokenizing at query time, and
merges rebuild postings from it. Frequent terms have small indexes, so most take one byte.
"""

from typing import NamedTuple

import numpy as np

from fedanswer.member.index.kernels.compiler import kernel, subroutine
from fedanswer.member.index.kernels.intrinsics import (
    cast_address,
    find_in_range,
    find_lowest_bit,
    get_address,
    get_columns,
    get_pointer,
    prefetch_line,
)
from fedanswer.member.index.kernels.layout import Array, Struct

FORWARD_PADDING_BYTES = 64  # `decode_passage` reads this far ahead.


class Passages(NamedTuple):
    """Decoded passages: the input of indexing, from the analyzer or from merged segments."""

    documents: Array  # int64, like the next three.
    days: Array
    text_offsets: Array  # From the start of the document's record.
    sentence_offsets: Array
    sentence_sizes: Array  # int32, in bytes.
    sentence_negations: Array  # int64. Bit i is set if the sentence's token i is negated.
    sentence_flags: Array  # uint8. See `layout.UNQUOTED`.
    token_offsets: Array  # int32, for each sentence.
    tokens: Array  # int32 indexes into a vocabulary.


@subroutine
def _write_varint(output: Array, offset: int, value: int) -> int:
    while value >= 0x80:
        output[offset] = value & 0x7F | 0x80
        value >>= 7
        offset += 1
    output[offset] = value
    return offset + 1


@subroutine
def _read_varint(data: Array, offset: int) -> tuple[int, int]:
    value, shift = 0, 0
    while True:
        byte = data[offset]
        value |= (byte & 0x7F) << shift
        offset += 1
        if byte < 0x80:
            return value, offset
        shift += 7


@kernel
def encode_passages(passages: Passages, order: Array, offsets: Array, forward: Array) -> None:
    """Write the passages of `order` to `forward` as LEB128 integers.

    A passage is its text offset and sentence count, then each sentence's token count, size,
    negations and flags, then its tokens.
    """
    offset = 0
    for index, source in enumerate(order):
        first, last = passages.sentence_offsets[source], passages.sentence_offsets[source + 1]
        offset = _write_varint(forward, offset, passages.text_offsets[source])
        offset = _write_varint(forward, offset, last - first)
        for sentence in range(first, last):
            token_count = passages.token_offsets[sentence + 1] - passages.token_offsets[sentence]
            offset = _write_varint(forward, offset, token_count)
            offset = _write_varint(forward, offset, passages.sentence_sizes[sentence])
            offset = _write_varint(forward, offset, passages.sentence_negations[sentence])
            offset = _write_varint(forward, offset, passages.sentence_flags[sentence])
        for position in range(passages.token_offsets[first], passages.token_offsets[last]):
            offset = _write_varint(forward, offset, passages.tokens[position])
        offsets[index + 1] = offset


@subroutine
def prefetch_passage(segment: Struct, index: int) -> None:
    """Start loading what `decode_passage` reads."""
    columns = get_columns(segment)
    start, stop = columns.forward_offsets[index], columns.forward_offsets[index + 1]
    for offset in range(start, stop + 63, 64):
        prefetch_line(get_pointer(columns.forward, offset))


@subroutine
def get_text_offset(segment: Struct, index: int) -> int:
    """Return the offset of the text of passage `index` in its document's record."""
    columns = get_columns(segment)
    return _read_varint(columns.forward, columns.forward_offsets[index])[0]


@subroutine
def decode_sentences(passage: Struct, segment: Struct, index: int) -> Array:
    """Read all of passage `index` but its tokens into `passage`, and return a pointer to those."""
    columns = get_columns(segment)
    data = get_pointer(columns.forward, columns.forward_offsets[index])
    passage.text_offset, offset = _read_varint(data, 0)
    passage.sentence_count, offset = _read_varint(data, offset)
    for sentence in range(passage.sentence_count):
        token_count, offset = _read_varint(data, offset)
        byte_count, offset = _read_varint(data, offset)
        passage.negations[sentence], offset = _read_varint(data, offset)
        passage.flags[sentence], offset = _read_varint(data, offset)
        passage.token_offsets[sentence + 1] = passage.token_offsets[sentence] + token_count
        passage.text_offsets[sentence + 1] = passage.text_offsets[sentence] + byte_count
    tokens: Array = get_pointer(data, offset)
    return tokens


@subroutine
def decode_passage(passage: Struct, segment: Struct, index: int) -> None:
    """Read passage `index` of `segment` into `passage`.

    One comparison finds the ends of all tokens in 64 bytes, so no load waits for an earlier one.
    """
    prefetch_passage(segment, index)
    data = decode_sentences(passage, segment, index)
    tokens, token_count = get_pointer(passage.tokens, 0), count_tokens(passage)
    start = block = ends = 0
    for position in range(token_count):
        if not ends:
            block, ends = start, find_in_range(get_pointer(data, start), 0, 0x7F)
        stop, ends = block + find_lowest_bit(ends) + 1, ends & ends - 1
        value = cast_address(get_address(data, start), np.int64)[0] & (1 << 8 * (stop - start)) - 1
        low_bits = value & 0x7F | value >> 1 & 0x7F << 7 | value >> 2 & 0x7F << 14
        tokens[position], start = low_bits | value >> 3 & 0x7F << 21 | value >> 4 & 7 << 28, stop


@subroutine
def count_tokens(passage: Struct) -> int:
    """Return the number of tokens in the decoded `passage`."""
    return int(passage.token_offsets[passage.sentence_count])


@kernel
def decode_segment(
    segments: Array, term_map: Array, passages: Passages, first_row: int, workspaces: Array
) -> None:
    """Write the passages of `segments[0]` from `first_row` on, with tokens through `term_map`."""
    passage = workspaces[0].passage
    for index in range(segments[0].passage_count):
        decode_passage(passage, segments[0], index)
        row = first_row + index
        first_sentence = passages.sentence_offsets[row]
        first_token = passages.token_offsets[first_sentence]
        passages.text_offsets[row] = passage.text_offset
        passages.sentence_offsets[row + 1] = first_sentence + passage.sentence_count
        for end in range(1, passage.sentence_count + 1):
            byte_count = passage.text_offsets[end] - passage.text_offsets[end - 1]
            passages.sentence_sizes[first_sentence + end - 1] = byte_count
            passages.sentence_negations[first_sentence + end - 1] = passage.negations[end - 1]
            passages.sentence_flags[first_sentence + end - 1] = passage.flags[end - 1]
            passages.token_offsets[first_sentence + end] = first_token + passage.token_offsets[end]
        for position in range(count_tokens(passage)):
            passages.tokens[first_token + position] = term_map[passage.tokens[position]]


@subroutine
def count_term(passage: Struct, term_index: int, start: int, stop: int) -> int:
    """Return the number of tokens from `start` to `stop` that equal `term_index`."""
    # 32-bit values double the number of tokens in a vector register.
    tokens, count = get_pointer(passage.tokens, 0), np.int32(0)
    for position in range(start, stop):
        count = np.int32(count + (tokens[position] == np.int32(term_index)))
    return int(count)

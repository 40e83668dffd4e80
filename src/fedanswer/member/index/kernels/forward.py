"""The forward index: each passage's sentences as ordered term indexes.

It answers phrase checks, term frequencies and sentence masks with no tokenizing at query time, and
merges rebuild postings from it. Frequent terms have small indexes, so most take one byte.
"""

from typing import NamedTuple

import numpy as np

from fedanswer.member.index.kernels.compiler import kernel, subroutine
from fedanswer.member.index.kernels.intrinsics import (
    VARINT_GROUP_BYTES,
    count_bits,
    decode_varints,
    find_in_range,
    find_lowest_bit,
    get_columns,
    get_pointer,
    prefetch_line,
)
from fedanswer.member.index.kernels.layout import (
    MAX_PASSAGE_SENTENCES,
    SENTENCE_FIELD_COUNT,
    Array,
    Struct,
)

FORWARD_PADDING_BYTES = 64  # `decode_passage` reads this far ahead.
_MAX_SHORT_TERM_SLOTS = 1 << 29  # With more, a term index can have over 28 bits.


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
def _decode_sentences(passage: Struct, segment: Struct, index: int) -> Array:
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
    """Read passage `index` of `segment` into `passage`. Its negations need `complete_negations`."""
    columns = get_columns(segment)
    passage.text_offset, start = _read_varint(columns.forward, columns.forward_offsets[index])
    count, start = _read_varint(columns.forward, start)
    # A paged block can be corrupt until the search ends, and `header` must stay in the workspace.
    passage.sentence_count = min(count, MAX_PASSAGE_SENTENCES)
    header = get_pointer(passage.tokens, -SENTENCE_FIELD_COUNT * passage.sentence_count)
    count = has_long_integer = 0
    for offset in range(start, columns.forward_offsets[index + 1], VARINT_GROUP_BYTES):
        added_count, is_long = decode_varints(
            get_pointer(header, count), get_pointer(columns.forward, offset)
        )
        count, has_long_integer = count + added_count, has_long_integer | is_long
    passage.has_long_negations = has_long_integer
    if has_long_integer and segment.term_slot_count > _MAX_SHORT_TERM_SLOTS:
        data, offset = _decode_sentences(passage, segment, index), 0
        for position in range(count_tokens(passage)):
            passage.tokens[position], offset = _read_varint(data, offset)
        return
    token_count = byte_count = 0
    for sentence in range(passage.sentence_count):
        fields, row = get_pointer(header, SENTENCE_FIELD_COUNT * sentence), np.uint64(sentence)
        token_count, byte_count = token_count + fields[0], byte_count + fields[1]
        get_pointer(passage.token_offsets, 1)[sentence] = token_count
        get_pointer(passage.text_offsets, 1)[sentence] = byte_count
        passage.negations[row], passage.flags[row] = fields[2], fields[3]


@subroutine
def complete_negations(passage: Struct, segment: Struct, index: int) -> None:
    """Correct the `negations` of the decoded passage `index` that have over 28 bits."""
    if passage.has_long_negations:
        _decode_sentences(passage, segment, index)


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
        complete_negations(passage, segments[0], index)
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


@subroutine
def match_terms(passage: Struct, term_indexes: Array, term_count: int) -> int:
    """Fill the `hits` and `sentence_terms` of the decoded `passage`. Return a bitmap of its terms.

    The pointer `term_indexes` has up to 32 terms, which may be ABSENT.
    """
    hits, sentence_terms = passage.hits, get_pointer(passage.sentence_terms, 0)
    token_count, hit_count, all_terms = count_tokens(passage), 0, 0
    for sentence in range(len(passage.sentence_terms)):
        sentence_terms[sentence] = 0
    for first in range(0, token_count, 64):
        tokens, bits = get_pointer(passage.tokens, first), 0
        for column in range(term_count):
            bits |= find_in_range(tokens, term_indexes[column], term_indexes[column])
        bits &= ~(-2 << min(token_count - first, 64) - 1)
        while bits:
            offset, bits = find_lowest_bit(bits), bits & bits - 1
            terms = find_in_range(term_indexes, tokens[offset], tokens[offset]) & 0xFFFFFFFF
            terms &= (1 << term_count) - 1
            ended = find_in_range(get_pointer(passage.token_offsets, 1), 0, first + offset)
            sentence = count_bits(ended & (1 << passage.sentence_count) - 1)
            hit = hits[np.uint64(hit_count)]
            hit.position, hit.sentence, hit.terms = first + offset, sentence, terms
            sentence_terms[sentence] |= terms
            hit_count, all_terms = hit_count + 1, all_terms | terms
    passage.hit_count = hit_count
    return all_terms


@subroutine
def count_hits(passage: Struct, frequencies: Array, term_count: int, max_frequency: int) -> None:
    """Write the frequency of each term of the last `match_terms` to the pointer `frequencies`."""
    for column in range(term_count):
        frequencies[column] = 0
    for index in range(passage.hit_count):
        terms = np.int64(passage.hits[np.uint64(index)].terms)
        while terms:
            column, terms = find_lowest_bit(terms), terms & terms - 1
            frequencies[column] += frequencies[column] < max_frequency

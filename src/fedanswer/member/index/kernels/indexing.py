"""Inverts decoded passages into bitmaps and posting lists."""

from fedanswer.member.index.kernels.compiler import kernel, subroutine
from fedanswer.member.index.kernels.forward import Passages
from fedanswer.member.index.kernels.layout import FREQUENCY_BITS, MAX_FREQUENCY, Array


@subroutine
def _count_frequencies(passages: Passages, row: int, frequencies: Array) -> tuple[int, int]:
    """Add a passage's tokens to `frequencies`, which the caller resets. Return their range."""
    start = passages.token_offsets[passages.sentence_offsets[row]]
    stop = passages.token_offsets[passages.sentence_offsets[row + 1]]
    for position in range(start, stop):
        term = passages.tokens[position]
        frequencies[term] += frequencies[term] < MAX_FREQUENCY
    return start, stop


@kernel
def count_levels(passages: Passages, order: Array, frequencies: Array, counts: Array) -> None:
    """Set `counts[term, level]` to the number of passages with more than `level` of `term`."""
    for row in order:
        start, stop = _count_frequencies(passages, row, frequencies)
        for position in range(start, stop):
            term = passages.tokens[position]
            level = frequencies[term] - 1  # Each repetition of the term counts one level.
            frequencies[term] = max(level, 0)
            if 0 <= level < counts.shape[1]:
                counts[term, level] += 1


@kernel
def map_tokens(tokens: Array, term_map: Array) -> None:
    """Replace each token by its element of `term_map`, without numpy's 64-bit temporary copy."""
    for position in range(len(tokens)):
        tokens[position] = term_map[tokens[position]]


@kernel
def write_postings(
    passages: Passages,
    order: Array,
    frequencies: Array,
    bitmap_offsets: Array,
    bitmaps: Array,
    cursors: Array,
    postings: Array,
) -> None:
    """Fill `bitmaps` and `postings`. `cursors` start as the terms' posting offsets."""
    for index, row in enumerate(order):
        start, stop = _count_frequencies(passages, row, frequencies)
        for position in range(start, stop):
            term = passages.tokens[position]
            frequency, frequencies[term] = frequencies[term], 0
            bitmap_count = 0
            if term + 1 < len(bitmap_offsets):
                bitmap_count = bitmap_offsets[term + 1] - bitmap_offsets[term]
                for level in range(min(frequency, bitmap_count)):
                    bitmaps[bitmap_offsets[term] + level, index >> 6] |= 1 << (index & 63)
            if frequency > bitmap_count:
                postings[cursors[term]] = index << FREQUENCY_BITS | frequency
                cursors[term] += 1

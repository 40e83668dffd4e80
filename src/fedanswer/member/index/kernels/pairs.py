"""A bit-sliced Bloom filter of each passage's pairs of adjacent terms.

Its rows are bitmaps of passages, and a pair is in PAIR_HASH_COUNT of them. It finds the few
passages in which frequent words are adjacent, among the many that have them all.
"""

from fedanswer.member.index.kernels.compiler import kernel, subroutine
from fedanswer.member.index.kernels.dictionary import get_first_slot
from fedanswer.member.index.kernels.forward import Passages
from fedanswer.member.index.kernels.structs import Array

PAIR_ROWS_PER_TOKEN = 6  # Of a passage of the mean length.
PAIR_HASH_COUNT = 3
PAIRED_TERM_COUNT = 2048  # A pair is in the filter if one of its terms is this frequent.
MIN_PAIRED_PASSAGES = 512  # A smaller segment has no filter.


@subroutine
def get_pair_row(left: int, right: int, number: int, row_count: int) -> int:
    """Return row `number` of the pair of two term indexes."""
    digest = get_first_slot(get_first_slot(left + 1, 1 << 31) << 31 | right, 1 << 31)
    return ((digest >> 15) + number * digest & 0xFFFF) * row_count >> 16


@kernel
def write_pairs(passages: Passages, order: Array, column: Array, bitmaps: Array) -> None:
    """Fill the rows of `bitmaps`. `column` holds one word of each, so that writes hit the cache."""
    for index, row in enumerate(order):
        start = passages.token_offsets[passages.sentence_offsets[row]]
        for position in range(
            start + 1, passages.token_offsets[passages.sentence_offsets[row + 1]]
        ):
            left, right = passages.tokens[position - 1], passages.tokens[position]
            for number in range(PAIR_HASH_COUNT if min(left, right) < PAIRED_TERM_COUNT else 0):
                column[get_pair_row(left, right, number, len(column))] |= 1 << (index & 63)
        if index & 63 == 63 or index == len(order) - 1:
            for pair_row in range(len(column)):
                bitmaps[pair_row, index >> 6], column[pair_row] = column[pair_row], 0

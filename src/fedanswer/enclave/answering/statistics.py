"""Consortium-wide statistics on which one silo has no more influence than an honest member."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.replies import RARITY_SCALE, Records

Floats = NDArray[np.float32]

MAX_PASSAGE_COUNT = 2**32
MAX_TOTAL_LENGTH = 2**40


class TermStatistics(NamedTuple):
    """Sums over the contributing silos, and their median rarities."""

    passage_frequencies: Floats  # [term, query]
    rarities: Floats  # [term, query]: IDF in general English, on which honest silos agree.
    passage_counts: Floats  # [query]
    total_lengths: Floats  # [query]


def sum_robustly(values: NDArray[np.uint64]) -> Floats:
    """Return the sum over axis 0, with the largest value reduced to the second largest plus one."""
    ordered = np.sort(values, axis=0)
    largest = np.minimum(ordered[-1], ordered[-2:-1].sum(axis=0) + 1)
    total: Floats = (ordered[:-1].sum(axis=0) + largest).astype(np.float32)
    return total


def combine_statistics(
    replies: Records, columns: NDArray[np.intp], is_contributed: NDArray[np.bool_]
) -> TermStatistics:
    """Return the statistics of `columns[term, query]`, given `is_contributed[silo, query]`."""
    is_used = is_contributed[:, None]
    counts = np.minimum(replies["passage_count"], MAX_PASSAGE_COUNT)[:, None, None] * is_used
    lengths = np.minimum(replies["total_length"], MAX_TOTAL_LENGTH)[:, None, None] * is_used
    frequencies = np.minimum(replies["passage_frequencies"][:, columns], counts)
    totals = sum_robustly(np.hstack([frequencies, counts, lengths]))
    # The zeros of the silos that did not contribute sort first.
    rarities = np.sort(replies["term_rarities"][:, columns] * is_used.astype(np.float32), axis=0)
    median_rows = len(replies) - 1 - is_used.sum(axis=0, keepdims=True) // 2
    medians = np.take_along_axis(rarities, median_rows, axis=0)[0] / RARITY_SCALE
    return TermStatistics(totals[:-2], medians, totals[-2], totals[-1])

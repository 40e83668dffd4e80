"""Consortium-wide statistics on which one silo has no more influence than an honest member.

Every function reduces axis 0, the silos. Silos that did not contribute must be zero.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.search import Records

Floats = NDArray[np.float32]

# Pseudo-passages that hold no term, so that a word in all six passages of a tiny consortium still
# has weight, and an absent word does not outweigh all the others.
PRIOR_PASSAGE_COUNT = 30
MAX_PASSAGE_COUNT = 2**32


class TermStatistics(NamedTuple):
    """`weights[query, term]` is IDF scaled to (0, 1], where 1 is a term that no passage holds.

    Independent terms whose weights sum to 1 occur together in about one passage by chance.
    """

    weights: Floats
    passage_frequencies: Floats
    trimmed_frequencies: Floats  # Without the largest silo's, so never above the honest silos' sum.
    passage_counts: Floats
    mean_lengths: Floats
    silo_frequencies: Floats  # [query, term, silo]: each silo's own claim.
    silo_passage_counts: Floats  # [query, 1, silo]


def get_second_largest(values: Floats) -> Floats:
    """Return the second largest of the non-negative `values`, which no single silo can choose."""
    second: Floats = np.sort(values, axis=0)[-2] if len(values) > 1 else np.zeros_like(values[0])
    return second


def sum_robustly(values: Floats) -> tuple[Floats, Floats]:
    """Return the trimmed and the winsorized sum of `values`.

    The first omits the largest value. The second reduces it to the second largest plus one.
    """
    ordered = np.sort(values, axis=0)
    trimmed = ordered[:-1].sum(axis=0)
    return trimmed, trimmed + np.minimum(ordered[-1], ordered[-2:-1].sum(axis=0) + 1)


def combine_statistics(
    replies: Records, columns: NDArray[np.intp], is_contributed: NDArray[np.bool_], min_rate: float
) -> TermStatistics:
    """Return the statistics of `columns[query, term]`, given `is_contributed[silo, query]`.

    A term weighs no more than one that a share `min_rate` of the passages hold.
    """
    counts = np.minimum(replies["passage_count"], MAX_PASSAGE_COUNT).astype(np.float32)
    counts = counts[:, None] * is_contributed
    lengths = replies["total_length"].astype(np.float32)[:, None] * is_contributed
    frequencies = replies["passage_frequencies"][:, columns].astype(np.float32)
    frequencies = np.minimum(frequencies, counts[..., None])
    silo_values = frequencies.transpose(1, 2, 0), counts.T[:, None]
    # One array, so that a single sort winsorizes all three.
    trimmed_totals, totals = sum_robustly(np.dstack([frequencies, counts, lengths]))
    frequencies, counts, lengths = totals[:, :-2], totals[:, -2:-1], totals[:, -1:]
    prior_counts = counts + PRIOR_PASSAGE_COUNT
    floored = np.maximum(frequencies, min_rate * counts) if min_rate else frequencies
    weights = np.log1p(prior_counts / (floored + 0.5)) / np.log1p(prior_counts / 0.5)
    mean_lengths = (lengths + 50) / (counts + 1)
    return TermStatistics(
        weights, frequencies, trimmed_totals[:, :-2], prior_counts, mean_lengths, *silo_values
    )

"""Consortium-wide statistics on which one silo has no more influence than an honest member."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.cells import RARITY_SCALE
from fedanswer.common.protocol.replies import Records

Floats = NDArray[np.floating[Any]]  # Of float32.

MAX_PASSAGE_COUNT = 2**32
# This many passages of general English give words their weights in a tiny consortium.
PRIOR_PASSAGE_COUNT = 300
# The model is fitted to consortia of up to this size. A larger one is graded by its terms' rates.
MAX_FITTED_PASSAGE_COUNT = 60_000


class TermStatistics(NamedTuple):
    """The statistics of the silos that contributed."""

    frequencies: Floats  # [query, term]: the passages that hold the term.
    rarities: Floats  # [query, term]: the median IDF in general English. Honest silos agree on it.
    passage_counts: Floats  # [query, 1]
    mean_lengths: Floats  # [query, 1]
    silo_frequencies: Floats  # [query, term, silo]
    silo_counts: Floats  # [query, 1, silo]

    def select_queries(self, indexes: NDArray[np.intp]) -> "TermStatistics":
        """Return the rows `indexes`, without the silos' own values."""
        columns = *self[:4], self.silo_frequencies[..., :0], self.silo_counts[..., :0]
        return TermStatistics(*(column[indexes] for column in columns))

    def compute_idfs(self, max_passage_count: float) -> Floats:
        """Return the natural-log IDF of each [query, term], at most `log1p(max_passage_count)`."""
        rates = self.frequencies + PRIOR_PASSAGE_COUNT / np.expm1(self.rarities)
        rates /= self.passage_counts + PRIOR_PASSAGE_COUNT
        idfs: Floats = np.log1p(1 / (rates + 1 / max_passage_count))
        return idfs

    def compute_concentrations(self) -> Floats:
        """Return the frequency of each [query, term, silo] over the expected one."""
        rates = self.frequencies / self.passage_counts
        return (self.silo_frequencies + 1) / (rates[..., None] * self.silo_counts + 1)


class Totals(NamedTuple):
    """All that the grade of one silo's passage takes from the other silos' replies."""

    statistics: TermStatistics  # Without the silos' own values.
    support_counts: Floats  # [query, term], for the corroboration.
    silo_count: int

    def add_late_statistics(self, late: TermStatistics) -> TermStatistics:
        """Return the statistics by which late silos are graded. They are too few for a median."""
        return late._replace(
            frequencies=self.statistics.frequencies + late.frequencies,
            rarities=self.statistics.rarities,
            passage_counts=self.statistics.passage_counts + late.passage_counts - 1,
            mean_lengths=self.statistics.mean_lengths,
        )


def sum_robustly(values: Floats) -> Floats:
    """Sum the last axis, with its largest value reduced to the second largest plus one."""
    ordered = np.sort(values)
    largest = np.minimum(ordered[..., -1], ordered[..., -2:-1].sum(axis=-1) + 1)
    total: Floats = ordered[..., :-1].sum(axis=-1) + largest
    return total


def read_terms(values: Records, ranks: NDArray[np.intp]) -> Records:
    """Return the terms `ranks[query, term]` of `values[query, silo, ..., term]`.

    The result has the axes [query, term, ..., silo].
    """
    table = np.ascontiguousarray(values.transpose(0, *range(values.ndim - 1, 0, -1)))
    rows: Records = table[np.arange(len(ranks))[:, None], ranks]
    return rows


def combine_statistics(
    features: Records, ranks: NDArray[np.intp], is_contributed: NDArray[np.bool_]
) -> TermStatistics:
    """Return the statistics of `ranks[query, term]`. The other two arrays are [query, silo]."""
    mask = is_contributed[:, None].astype(np.float32)
    silo_counts = features["passage_count"][:, None].astype(np.float32) * mask
    silo_frequencies = read_terms(features["passage_frequencies"], ranks).astype(np.float32)
    np.minimum(silo_frequencies, silo_counts, out=silo_frequencies)
    frequencies, counts = sum_robustly(silo_frequencies), sum_robustly(silo_counts) + 1
    lengths = sum_robustly(features["total_length"][:, None].astype(np.float32) * mask) + 1
    # The zeros of the silos that did not contribute sort first.
    rarities = np.sort(read_terms(features["term_rarities"], ranks) * mask)
    medians = rarities[np.arange(len(ranks)), :, -is_contributed.sum(axis=1) // 2]
    medians = np.maximum(medians / RARITY_SCALE, 1)
    return TermStatistics(
        frequencies, medians, counts, lengths / counts, silo_frequencies, silo_counts
    )

"""The score that passages reach by chance, which limits the partial matches of a search.

A cut at the ten best passages would let one silo's inflated reply displace another member. This
cut depends only on the term statistics.
"""

import numpy as np

from fedanswer.enclave.answering.features import BM25_K1, compute_shares
from fedanswer.enclave.answering.statistics import Floats, TermStatistics

_BIN_COUNT = 128
_TERM_FREQUENCIES = np.arange(1, 5)
_FACTORIALS = _TERM_FREQUENCIES.cumprod()
_IMPACTS = _TERM_FREQUENCIES / (_TERM_FREQUENCIES + BM25_K1)
# Row i is the Fourier transform of moving one unit of probability from bin 0 to bin i.
_SHIFTS = np.fft.rfft(np.eye(_BIN_COUNT)) - 1


def compute_chance_scores(
    weights: Floats, statistics: TermStatistics, expected_count: int
) -> Floats:
    """Return the [query, 1] BM25 score that `expected_count` passages reach by chance.

    The terms' frequencies in a passage are taken to be independent and Poisson, so the distribution
    of scores is the convolution of the terms' distributions.
    """
    counts = statistics.passage_counts.astype(np.float64)
    rates = -np.log1p(-np.minimum(statistics.passage_frequencies / counts, 0.99))[..., None]
    probabilities = np.exp(-rates) * rates**_TERM_FREQUENCIES / _FACTORIALS
    bins = (_BIN_COUNT * compute_shares(weights)[..., None] * _IMPACTS).astype(np.intp)
    transforms = 1 + (probabilities[..., None, :] @ _SHIFTS[bins])[..., 0, :]
    tails = np.fft.irfft(transforms.prod(axis=1))[:, :1:-1].cumsum(axis=1)
    reached_bins = (tails * counts >= expected_count).sum(axis=1, keepdims=True) + 1
    scores: Floats = reached_bins.astype(np.float32) / _BIN_COUNT
    return scores

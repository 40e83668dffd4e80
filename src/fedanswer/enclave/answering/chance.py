"""The score that passages reach by chance, which limits the partial matches of a search.

A cut at the ten best passages would let one silo's inflated reply displace another member. This
cut depends only on the term statistics.
"""

import numpy as np

from fedanswer.enclave.answering.features import BM25_K1
from fedanswer.enclave.answering.statistics import Floats

_BIN_COUNT = 128
_TERM_FREQUENCIES = np.arange(1, 5)
_FACTORIALS = _TERM_FREQUENCIES.cumprod()
_IMPACTS = _TERM_FREQUENCIES / (_TERM_FREQUENCIES + BM25_K1)
# Row i is the Fourier transform of moving one unit of probability from bin 0 to bin i.
_SHIFTS = np.fft.rfft(np.eye(_BIN_COUNT)) - 1


def compute_chance_scores(
    weights: Floats, passage_frequencies: Floats, passage_counts: Floats, expected_counts: Floats
) -> Floats:
    """Return the BM25 score that `expected_counts[query]` passages reach if terms are independent.

    `weights` and `passage_frequencies` are [query, term]. Each term's frequency in a passage is
    Poisson, so the distribution of scores is the convolution of the terms' distributions.
    """
    rates = -np.log1p(-passage_frequencies.astype(np.float64) / passage_counts * 0.999)[..., None]
    probabilities = np.exp(-rates) * rates**_TERM_FREQUENCIES / _FACTORIALS
    shares = weights / (weights.sum(axis=1, keepdims=True) + 1e-9)
    bins = (_BIN_COUNT * shares[..., None] * _IMPACTS).astype(np.intp)
    transforms = 1 + (probabilities[..., None, :] @ _SHIFTS[bins])[..., 0, :]
    tails = np.fft.irfft(transforms.prod(axis=1))[:, :1:-1].cumsum(axis=1)
    reached_bins = (tails * passage_counts >= expected_counts[:, None]).sum(axis=1) + 1
    scores: Floats = reached_bins.astype(np.float32) / _BIN_COUNT
    return scores

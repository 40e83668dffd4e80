"""Rescoring of all released passages on one scale, and the match decision."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.protocol.search import NO_IDENTIFIER, Records


class BatchScores(NamedTuple):
    scores: NDArray[np.float32]  # [silo, query, slot]
    is_match: NDArray[np.bool_]
    weights: NDArray[np.float32]


def score_batch(plans, replies, is_contributed, is_real) -> BatchScores:
    offsets = plans["term_offsets"]
    queries = np.repeat(np.arange(len(offsets) - 1), np.diff(offsets))
    counts = (
        np.minimum(replies["passage_count"], 2**32).astype(np.float64)[:, None] * is_contributed
    )
    frequencies = np.minimum(replies["passage_frequencies"], counts[:, queries]).sum(0)
    weights = np.log((counts.sum(0)[queries] + 1) / (frequencies + 0.5)).astype(np.float32)
    weights *= (plans["terms"] != 0) & (plans["term_identifiers"] == NO_IDENTIFIER)
    weights *= frequencies > 0
    held = np.add.reduceat((replies["term_frequencies"] > 0) * weights, offsets[:-1], axis=2)
    scores = (held / np.maximum(np.add.reduceat(weights, offsets[:-1]), 1e-9)).transpose(0, 2, 1)
    return BatchScores(scores, is_real & (scores >= 0.4), weights)

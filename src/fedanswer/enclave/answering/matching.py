"""The match decision. `journal/match-decision.md` records its calibration and the alternatives.

A passage is compared with fixed thresholds and never with another silo's passage, so adding a
passage cannot remove a match. Weaker passages are accepted only when two silos match confidently,
so one silo cannot make others match a question that no honest passage answers.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.enclave.answering.features import PassageFeatures
from fedanswer.enclave.answering.statistics import Floats


class EvidenceWeights(NamedTuple):
    """The coefficients of `compute_evidence`, fitted by `benchmarks.quality.calibrate`."""

    window_weight: float
    window_coverage: float
    term_coverage: float
    relative_length: float


EVIDENCE_WEIGHTS = EvidenceWeights(1.24, 0.6, 0.64, -0.58)
CONFIDENT_EVIDENCE = 1.0
CORROBORATED_EVIDENCE = 0.71
# A passage with this share of the terms matches, however common they are and however long it is.
SUFFICIENT_TERM_COVERAGE = 0.8
# Moderate evidence needs no corroboration if one sentence holds far more than chance would give.
DENSE_SENTENCE_EVIDENCE = 0.75
DENSE_SENTENCE_WEIGHT = 2.4
DENSE_SENTENCE_COVERAGE = 0.14


def compute_evidence(
    features: PassageFeatures, weights: EvidenceWeights = EVIDENCE_WEIGHTS
) -> Floats:
    """Return the evidence of each [query, passage], on a scale where 1 is a confident match."""
    evidence: Floats = (
        weights.window_weight * np.log1p(features.window_weight)
        + weights.window_coverage * features.window_coverage
        + weights.term_coverage * features.term_coverage
        + weights.relative_length
        * np.log1p(np.minimum(np.maximum(features.relative_length, 0.5), 3))
    )
    is_sufficient = features.has_all_terms | (features.term_coverage >= SUFFICIENT_TERM_COVERAGE)
    is_sufficient |= (
        (evidence >= DENSE_SENTENCE_EVIDENCE)
        & (features.sentence_weight >= DENSE_SENTENCE_WEIGHT)
        & (features.sentence_coverage >= DENSE_SENTENCE_COVERAGE)
    )
    return np.maximum(evidence, is_sufficient)


def decide_matches(
    evidence: Floats, top_k: int, corroborated_evidence: float = CORROBORATED_EVIDENCE
) -> NDArray[np.bool_]:
    """Return whether each [query, passage] matches. Padding must have no `evidence`."""
    is_confident = evidence >= CONFIDENT_EVIDENCE
    is_silo_confident = np.logical_or.reduce(
        [is_confident[:, slot::top_k] for slot in range(top_k)]
    )
    is_corroborated = is_silo_confident.sum(axis=1, keepdims=True) >= 2
    is_match: NDArray[np.bool_] = is_confident | is_corroborated & (
        evidence >= corroborated_evidence
    )
    return is_match

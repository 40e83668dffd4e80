"""Rejection of records about another scheme, which shares only some parts with the question.

A record that holds two thirds of a question's terms is either a paraphrase or another scheme. The
other silos' passages tell which: paraphrases all share a core of terms, whereas the parts of a
composite scheme also occur without each other. See `journal/shared-parts.md`.

Each silo provides at most one sample passage, and every condition needs the samples of two silos.
A passage that holds all of the question's terms is never rejected.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.enclave.answering.features import PassageFeatures, get_windows, sum_terms
from fedanswer.enclave.answering.matching import Decision
from fedanswer.enclave.answering.statistics import Floats


class PartRule(NamedTuple):
    """The thresholds of `reject_incomplete_matches`. `benchmarks.quality.calibrate` refits them."""

    # A silo's best passage is a sample if it reaches all three.
    sample_evidence: float = 0.41
    sample_share: float = 0.07
    sample_sentence_weight: float = 0.68
    # Two samples are disjoint if they share less than this much of each one's weight.
    disjoint_overlap: float = 0.06
    # A sample with `part_share` of the question is a part. A match with less than `part_overlap`
    # of that part lacks it, and then needs the higher of the two coverages.
    part_share: float = 0.18
    part_overlap: float = 0.25
    description_coverage: float = 0.72
    description_coverage_without_part: float = 0.96
    narrative_coverage: float = 0.55
    narrative_coverage_without_part: float = 0.7


PART_RULE = PartRule()
MAX_DESCRIPTION_TERMS = 16
# A passage whose terms outweigh the heaviest window by this factor retells much of a narrative.
RETELLING_COVERAGE = 1.3


def reject_incomplete_matches(
    features: PassageFeatures,
    evidence: Floats,
    decision: Decision,
    is_single_scheme: NDArray[np.bool_],
    top_k: int,
    rule: PartRule = PART_RULE,
) -> NDArray[np.bool_]:
    """Return `decision.is_match` without incomplete matches, for the `is_single_scheme` queries."""
    is_match = decision.is_match.copy()
    (queries,) = (is_single_scheme & (is_match > features.has_all_terms).any(axis=1)).nonzero()
    if not len(queries):
        return is_match
    weights = features.term_weights**2 * decision.specificities
    weights /= weights.sum(axis=1, keepdims=True) + 1e-9
    is_sample = (
        (evidence >= rule.sample_evidence)
        & (sum_terms(weights, features.is_held) >= rule.sample_share)
        & (features.sentence_weight >= rule.sample_sentence_weight)
    )
    best_passages = evidence.reshape(len(evidence), -1, top_k).argmax(axis=2)
    best_passages += np.arange(0, evidence.shape[1], top_k)
    for query in queries.tolist():
        passages = best_passages[query]
        samples = features.is_held[query].take(passages[is_sample[query].take(passages)], axis=1)
        if _has_disjoint_samples(samples, weights[query], rule):
            (passages,) = is_match[query].nonzero()
            is_match[query, passages] = _check_coverage(features, query, passages, samples, rule)
    return is_match


def _has_disjoint_samples(samples: Floats, weights: Floats, rule: PartRule) -> bool:
    """Return whether two of `samples[term, sample]` are each disjoint from two others."""
    overlaps = (samples.T * weights) @ samples
    is_lacking = overlaps < rule.disjoint_overlap * overlaps.diagonal()
    if not np.count_nonzero(is_lacking):
        return False
    return bool(np.count_nonzero((is_lacking & is_lacking.T).sum(axis=0) >= 2) >= 2)


def _check_coverage(
    features: PassageFeatures,
    query: int,
    passages: NDArray[np.intp],
    samples: Floats,
    rule: PartRule,
) -> NDArray[np.bool_]:
    """Return which `passages` hold enough of the terms that a match and two `samples` hold."""
    is_held = features.is_held[query].take(passages, axis=1)
    weights = features.term_weights[query] ** 2 * ((samples.sum(axis=1) >= 2) & is_held.any(axis=1))
    windows = get_windows(len(weights))
    weights /= (windows @ weights).max() + 1e-9
    shares = is_held * weights[:, None]
    parts = samples[:, weights @ samples >= rule.part_share]
    lacks_part = (shares.T @ parts < rule.part_overlap * weights @ parts).sum(axis=1) >= 2
    thresholds = (
        (rule.description_coverage_without_part, rule.description_coverage)
        if features.term_count[query] <= MAX_DESCRIPTION_TERMS
        else (rule.narrative_coverage_without_part, rule.narrative_coverage)
    )
    is_complete: NDArray[np.bool_] = features.has_all_terms[query].take(passages)
    is_complete |= (windows @ shares).max(axis=0) >= np.where(lacks_part, *thresholds)
    is_complete |= shares.sum(axis=0) >= RETELLING_COVERAGE
    return is_complete

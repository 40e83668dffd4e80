"""The match decision. `journal/match-decision.md` records its calibration and the alternatives.

A passage is a confident match by its own evidence alone. Weaker passages are accepted only when
two silos match confidently, so one silo cannot make others match a question that no honest passage
answers. No rule compares passages, so no reply can remove another silo's match.
"""

from functools import reduce
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.enclave.answering.features import PassageFeatures, sum_terms, weigh_sentences
from fedanswer.enclave.answering.statistics import Floats, get_second_largest


class MatchRule(NamedTuple):
    """The coefficients of the decision. `benchmarks.quality.calibrate` refits them."""

    intercept: float = -0.18
    window_weight: float = 0.87
    window_coverage: float = 0.78
    term_coverage: float = 0.53
    sentence_weight: float = 0.48
    relative_length: float = -0.73
    feedback_specificity: float = 0.65
    feedback_coverage: float = 0.62
    corroborated_evidence: float = 1.13


MATCH_RULE = MatchRule()
CONFIDENT_EVIDENCE = 1.0
# A passage with this share of the terms matches, however common they are and however long it is.
SUFFICIENT_TERM_COVERAGE = 0.8
# Moderate evidence needs no corroboration if one sentence holds far more than chance would give.
DENSE_SENTENCE_EVIDENCE = 0.75
DENSE_SENTENCE_WEIGHT = 2.4
DENSE_SENTENCE_COVERAGE = 0.14


def compute_evidence(features: PassageFeatures, rule: MatchRule = MATCH_RULE) -> Floats:
    """Return the evidence of each [query, passage], on a scale where 1 is a confident match."""
    evidence: Floats = (
        rule.intercept
        + rule.window_weight * np.log1p(features.window_weight)
        + rule.window_coverage * features.window_coverage
        + rule.term_coverage * features.term_coverage
        + rule.sentence_weight * np.log1p(features.sentence_weight)
        + rule.relative_length * np.log1p(np.minimum(np.maximum(features.relative_length, 0.5), 3))
    )
    is_sufficient = _has_sufficient_terms(features)
    is_sufficient |= (
        (evidence >= DENSE_SENTENCE_EVIDENCE)
        & (features.sentence_weight >= DENSE_SENTENCE_WEIGHT)
        & (features.sentence_coverage >= DENSE_SENTENCE_COVERAGE)
    )
    return np.maximum(evidence, is_sufficient)


def decide_matches(
    features: PassageFeatures, evidence: Floats, top_k: int, rule: MatchRule = MATCH_RULE
) -> NDArray[np.bool_]:
    """Return the confident and supported matches.

    Padding must have no `evidence`.
    """
    is_match = evidence >= CONFIDENT_EVIDENCE
    is_confident = is_match[..., None].astype(np.float32)
    counts = (features.is_held @ is_confident)[..., 0]
    precisions = np.minimum(counts / (features.passage_frequencies + 1), 1)
    specificities = np.sqrt(precisions)
    silo_evidence = reduce(np.maximum, [evidence[:, slot::top_k] for slot in range(top_k)])
    reference = get_second_largest(silo_evidence.T)[:, None]
    is_corroborated = reference >= CONFIDENT_EVIDENCE
    if not np.count_nonzero(is_corroborated):
        return is_match
    supports = counts / (counts + 2)
    feedback = _compute_feedback(features, supports, specificities, rule)
    is_match |= (
        is_corroborated & (evidence + feedback >= rule.corroborated_evidence) & (evidence > 0)
    )
    return is_match


def _has_sufficient_terms(features: PassageFeatures) -> NDArray[np.bool_]:
    return features.has_all_terms | (features.term_coverage >= SUFFICIENT_TERM_COVERAGE)


def _compute_feedback(
    features: PassageFeatures, supports: Floats, specificities: Floats, rule: MatchRule
) -> Floats:
    """Return each [query, passage]'s pseudo-relevance feedback, over the question's own terms.

    `supports[query, term]` grows with the number of confident matches that hold a term.
    """
    weights = features.term_weights**2
    weights *= supports * rule.feedback_coverage / (weights.sum(axis=1, keepdims=True) + 1e-9)
    feedback: Floats = sum_terms(weights, features.presence) + weigh_sentences(
        rule.feedback_specificity * supports * specificities, features.is_in_sentence
    ).max(axis=1)
    return feedback

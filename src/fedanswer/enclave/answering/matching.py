"""The match decision: a logistic model of one passage, which other silos' passages can only raise.

Given the term statistics, other passages enter only as counts. Each count grows with the passages
released, and the evidence grows with each count. So no passage can remove another's match, as
long as the coefficients have the signs in COEFFICIENT_SIGNS. See `journal/monotone-matching.md`.
"""

from functools import lru_cache, reduce
from typing import Generic, NamedTuple, TypeVar

import numpy as np

from fedanswer.enclave.answering.features import Indexes, Passages, sum_terms, weigh_sentences
from fedanswer.enclave.answering.questions import QuestionKind
from fedanswer.enclave.answering.statistics import Floats, get_second_largest

Value = TypeVar("Value")


class Features(NamedTuple, Generic[Value]):
    """The model's inputs, as arrays of [query, passage], or their coefficients.

    A passage's window is the run of narrative terms that it matches best, or a whole description.
    """

    intercept: Value
    length: Value  # Of the passage, relative to the mean.
    surprisal: Value  # Of the window's terms that it holds. At 1, chance gives one such passage.
    third_weight: Value  # Of its third heaviest term.
    window_coverage: Value  # Its share of the heaviest window's squared weights.
    sentence_weight: Value  # Of the window's terms in its best sentence.
    summary_weight: Value  # Of the terms from anywhere in the question, in one sentence.
    sentence_coverage: Value  # The terms in one sentence, relative to a window.
    missing_share: Value  # The weight that it lacks, of terms that also occur without its own.
    missing_term: Value  # High if one of those is as heavy as any term that it holds.
    missing_phrase: Value  # High if it repeats the question's phrases, yet lacks one entirely.
    cohesion: Value  # Of a narrative's terms: high if its heaviest seldom occur apart.
    specificity: Value  # High if most occurrences of two of its terms are in confident matches.


COEFFICIENT_SIGNS = Features(0, -1, 1, 1, 1, 1, 1, 1, -1, -1, -1, 1, 1)
# `python -m benchmarks.quality.calibrate` fits them.
COEFFICIENTS = {
    QuestionKind.DESCRIPTION: Features(
        -15.2, -4.7, 4.6, 8.2, 4.4, 0.4, 0.4, 11.4, -9.2, -7.3, -63.4, 0.0, 23.0
    ),
    QuestionKind.NARRATIVE: Features(
        -37.0, -5.0, 0.0, 13.3, 9.9, 18.0, 4.6, 8.6, -0.4, -1.5, -56.3, 4.9, 25.6
    ),
}
WINDOW_TERMS = 14  # About one sentence.
NEIGHBORHOOD_TERMS = 8
NO_EVIDENCE = -100
MAX_SURPRISAL = 1.5
# A missing term has half its weight if this many passages hold it without the heaviest held term.
HALF_WEIGHT_PASSAGE_COUNT = 3
# A passage this far below the threshold, before feedback, counts as half of a confident match.
CONFIDENCE_MARGINS = {QuestionKind.DESCRIPTION: 3, QuestionKind.NARRATIVE: 6}
# The only member of a ring gets no feedback, so a sentence far beyond chance gets some regardless.
DENSE_SUMMARY_WEIGHT = 1.15
DENSE_SPECIFICITY = 0.2


def compute_evidence(passages: Passages, kind: QuestionKind) -> Floats:
    """Return the log-odds that each [query, passage] matches. It matches at zero or more."""
    features = add_specificity(passages, compute_features(passages, kind), kind, COEFFICIENTS[kind])
    return combine_features(passages, features, COEFFICIENTS[kind])


def combine_features(passages: Passages, features: Floats, coefficients: Features[float]) -> Floats:
    """Return the evidence of `features`. A complete passage matches regardless."""
    evidence = np.array(coefficients, np.float32) @ features
    evidence[~passages.has_enough_terms] = NO_EVIDENCE
    evidence[passages.is_complete & (evidence < 0)] = 0
    return evidence


def add_specificity(
    passages: Passages, features: Floats, kind: QuestionKind, coefficients: Features[float]
) -> Floats:
    """Fill the specificity of `features`, which is pseudo-relevance feedback, and return them.

    No passage counts for more than the second-best silo's, so one silo's claims give no feedback.
    """
    features[:, -1] = 0
    evidence = combine_features(passages, features, coefficients)
    confidences = (1 + np.tanh((evidence + CONFIDENCE_MARGINS[kind]) / 2)) / 2
    slots = [confidences[:, slot :: passages.top_k] for slot in range(passages.top_k)]
    confidences = np.minimum(confidences, get_second_largest(reduce(np.maximum, slots).T)[:, None])
    counts = (passages.is_held @ confidences[..., None])[..., 0]
    precisions = np.minimum(counts / (passages.statistics.passage_frequencies + 1), 1)
    specificities = np.sqrt(precisions) * passages.importances
    _, (first, second) = _find_heaviest_terms(specificities, passages.is_held, 2, 0)
    is_dense = Features(*features.swapaxes(0, 1)).summary_weight >= DENSE_SUMMARY_WEIGHT
    features[:, -1] = np.maximum((first + second) / 2, DENSE_SPECIFICITY * is_dense)
    return features


def compute_features(passages: Passages, kind: QuestionKind) -> Floats:
    """Return the `Features` of `passages` as [query, feature, passage], without specificity."""
    weights, importances = passages.term_weights, passages.importances
    term_count = weights.shape[1]
    windows = _get_windows(
        term_count, WINDOW_TERMS if kind is QuestionKind.NARRATIVE else term_count
    )
    # A term outside the released sentences counts half.
    presence = (passages.term_sentences > 0).astype(np.float32)
    presence += passages.is_held
    presence /= 2
    squared_windows = windows * weights[:, None] ** 2
    weights_by_window = squared_windows @ presence
    window_weight = weights_by_window.max(axis=1)
    held_weights = passages.is_held * weights[..., None]
    heaviest_terms, heaviest_weights = _find_heaviest_terms(
        weights, passages.is_held, 3, 3 if kind is QuestionKind.NARRATIVE else 1
    )
    first_weight, _, third_weight = heaviest_weights
    joint_counts = passages.is_held @ passages.is_held.transpose(0, 2, 1)
    missing_weights = _weigh_missing_terms(passages, joint_counts, heaviest_terms[0])
    cohesion = zeros = np.zeros_like(window_weight)
    sentence_weight = summary_weight = np.log1p(passages.weights_by_sentence.max(axis=1))
    if kind is QuestionKind.NARRATIVE:
        nearby_weights = (_get_neighborhoods(term_count) * weights[:, None]) @ held_weights
        missing_weights *= nearby_weights / (nearby_weights.max(axis=1, keepdims=True) + 1e-9)
        is_in_window = (windows.T > 0).take(weights_by_window.argmax(axis=1), 1).transpose(1, 0, 2)
        presence *= is_in_window
        held_weights *= is_in_window
        weights_by_sentence = weigh_sentences(weights, passages.term_sentences * is_in_window)
        sentence_weight = np.log1p(weights_by_sentence.max(axis=1))
        cohesion = _measure_cohesion(passages, joint_counts, heaviest_terms, heaviest_weights)
    missing_weight = (missing_weights**2).sum(axis=1)
    missing_ratio = missing_weights.max(axis=1) / (first_weight + 1e-9)
    max_window_weight = squared_windows.sum(axis=2).max(axis=1, keepdims=True) + 1e-9
    max_window_terms = (importances @ windows.T).max(axis=1, keepdims=True) + 1e-9
    features = Features(
        intercept=np.ones_like(window_weight),
        length=np.log1p(np.minimum(np.maximum(passages.relative_lengths, 0.5), 3)),
        surprisal=np.minimum(sum_terms(weights, presence), MAX_SURPRISAL),
        third_weight=third_weight,
        window_coverage=window_weight / max_window_weight,
        sentence_weight=sentence_weight,
        summary_weight=summary_weight,
        sentence_coverage=weigh_sentences(importances, passages.term_sentences).max(axis=1)
        / max_window_terms,
        missing_share=missing_weight / (missing_weight + window_weight + 1e-9),
        missing_term=np.square(np.square(np.minimum(missing_ratio, 0.9))),
        missing_phrase=_weigh_missing_phrases(passages, held_weights, missing_weights),
        cohesion=cohesion,
        specificity=zeros,
    )
    return np.stack(features, axis=1)


def _find_heaviest_terms(
    weights: Floats, is_held: Floats, count: int, index_count: int
) -> tuple[Indexes, Floats]:
    """Return the `index_count` heaviest terms and the `count` largest `weights` of each passage.

    Both are [rank, query, passage]. Beyond the passage's terms, the weight is zero.
    """
    query_count, term_count = weights.shape
    order = weights.argsort(axis=1, kind="stable")
    # Repeated maxima of distinct ranks cost less than a sort. A missing term has rank 0.
    ranks = is_held * (order.argsort(axis=1) + 1).astype(np.float32)[..., None]
    best_ranks = [ranks.max(axis=1)]
    while len(best_ranks) < count:
        ranks *= ranks < best_ranks[-1][:, None]
        best_ranks.append(ranks.max(axis=1))
    cells = np.array(best_ranks, np.intp) + (term_count * np.arange(query_count)[:, None] - 1)
    return order.take(cells[:index_count]), np.sort(weights).take(cells) * np.sign(best_ranks)


def _measure_cohesion(
    passages: Passages, joint_counts: Floats, heaviest_terms: Indexes, heaviest_weights: Floats
) -> Floats:
    """Return how often other passages hold a passage's heaviest term with each of its next two.

    Unlike specificity, it finds a ring in which no member matches confidently.
    """
    rows = np.arange(len(joint_counts))[:, None]
    frequencies = passages.statistics.passage_frequencies[rows, heaviest_terms]
    counts = np.maximum(joint_counts[rows, heaviest_terms[0], heaviest_terms[1:]] - 1, 0)
    shares = np.minimum(counts / (np.maximum(frequencies[0], frequencies[1:]) + 2), 1)
    cohesion: Floats = (np.sqrt(shares) * (heaviest_weights[1:] > 0)).mean(axis=0)
    return cohesion


def _weigh_missing_terms(
    passages: Passages, joint_counts: Floats, heaviest_terms: Indexes
) -> Floats:
    """Return the weight of each [query, term, passage] that the passage lacks.

    A term that occurs only together with the passage's heaviest term is an optional detail of the
    same scheme, and has no weight. One that also occurs apart may be an essential part.
    """
    counts = np.maximum(passages.statistics.trimmed_frequencies[:, None] - joint_counts, 0)
    weights = passages.term_weights[:, None] * counts / (counts + HALF_WEIGHT_PASSAGE_COUNT)
    missing_weights: Floats = 1 - passages.is_held
    missing_weights *= weights[np.arange(len(weights))[:, None], heaviest_terms].transpose(0, 2, 1)
    return missing_weights


def _weigh_missing_phrases(
    passages: Passages, held_weights: Floats, missing_weights: Floats
) -> Floats:
    """Return the weight of missing neighbors, times the share of held weight that is in phrases.

    A paraphrase holds and lacks scattered words. Another scheme holds and lacks whole phrases,
    whose words have similar passage frequencies.
    """
    frequencies, total = passages.statistics.passage_frequencies, np.zeros((), np.float32)
    for distance in (2, 1):
        left, right = frequencies[:, :-distance], frequencies[:, distance:]
        similarities = np.minimum(left, right) / (np.maximum(left, right) + 1)
        pair_weights = np.minimum(missing_weights[:, :-distance], missing_weights[:, distance:])
        total = total + sum_terms(similarities**2, pair_weights**2)
    pair_weights = np.minimum(held_weights[:, 1:], held_weights[:, :-1])
    triple_weights = np.minimum(pair_weights[:, 1:], pair_weights[:, :-1])
    phrase_weight = sum_terms(similarities, pair_weights) + triple_weights.sum(axis=1)
    weights: Floats = np.sqrt(total) * phrase_weight / (held_weights.sum(axis=1) + 0.5)
    return weights


@lru_cache(maxsize=128)
def _get_windows(term_count: int, window_terms: int) -> Floats:
    """Return the [window, term] indicator matrix of every second run of `window_terms` terms."""
    starts = np.arange(0, max(term_count - window_terms, 0) + 1, 2)
    distances = np.arange(term_count) - starts[:, None]
    return ((distances >= 0) & (distances < window_terms)).astype(np.float32)


@lru_cache(maxsize=32)
def _get_neighborhoods(term_count: int) -> Floats:
    """Return a [term, term] Gaussian kernel. Its floor avoids slow subnormal numbers."""
    distances = (np.arange(term_count) - np.arange(term_count)[:, None]) / NEIGHBORHOOD_TERMS
    kernel: Floats = np.exp(-np.minimum(distances**2, 20), dtype=np.float32)
    return kernel

"""The terms of the released passages, weighted on one scale. No score of a silo's own is used."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.search import PASSAGE_SENTENCES, PassageKind, Records
from fedanswer.enclave.answering.questions import QuestionKind
from fedanswer.enclave.answering.statistics import Floats, TermStatistics, combine_statistics

BM25_K1 = 1.2
BM25_B = 0.75
COMPLETE_COVERAGE = 0.85  # A passage with this share of the question's IDF always matches.
# The importances of a match's terms exceed one of these, so one word cannot match a long question.
MIN_TERM_COUNT = 1.2
MIN_TERM_SHARE = 0.26
# Among millions of passages, two words that related schemes share would outweigh all missing ones.
MIN_NARRATIVE_TERM_RATE = 5e-5
SENTENCE_BITS = 1 << np.arange(PASSAGE_SENTENCES, dtype=np.uint8)[:, None]

_IS_REAL_KIND = np.isin(np.arange(256), [PassageKind.EXCERPT, PassageKind.MATCH_ONLY])

Indexes = NDArray[np.intp]


class Passages(NamedTuple):
    """The passages of a group of queries. A passage's index is `silo * top_k + slot`."""

    top_k: int
    statistics: TermStatistics
    importances: Floats  # [query, term]; zero for padding.
    term_weights: Floats  # [query, term]: IDF times importance.
    is_real: NDArray[np.bool_]  # [query, passage]: not padding, and its silo contributed.
    is_complete: NDArray[np.bool_]  # [query, passage]
    has_enough_terms: NDArray[np.bool_]  # [query, passage]
    relative_lengths: Floats  # [query, passage]
    term_frequencies: NDArray[np.uint8]  # [query, term, passage]
    is_held: Floats  # [query, term, passage]: an indicator, as a float for matrix products.
    term_sentences: NDArray[np.uint8]  # [query, term, passage]: bitmaps of released sentences.
    weights_by_sentence: Floats  # [query, sentence, passage]


def read_passages(
    replies: Records,
    queries: list[int],
    first_columns: Indexes,
    importances: Floats,
    is_contributed: NDArray[np.bool_],
    kind: QuestionKind,
) -> Passages:
    """Return the passages of `queries`, given `is_contributed[silo, index in queries]`."""
    columns = first_columns[:, None] + np.arange(importances.shape[1])
    min_rate = MIN_NARRATIVE_TERM_RATE if kind is QuestionKind.NARRATIVE else 0
    statistics = combine_statistics(replies, columns, is_contributed, min_rate)
    weights = statistics.weights * importances
    is_real = _IS_REAL_KIND.take(gather_passages(replies["kinds"], queries))
    top_k = replies["kinds"].shape[2]
    is_real &= is_contributed.T.repeat(top_k, axis=1)
    frequencies = _gather_terms(replies["term_frequencies"], columns) * is_real[:, None]
    is_held = (frequencies > 0).astype(np.float32)
    term_sentences = _gather_terms(replies["term_sentences"], columns)
    held_terms, all_terms = sum_terms(importances, is_held), importances.sum(axis=1, keepdims=True)
    lengths = gather_passages(replies["lengths"], queries).astype(np.float32)
    coverage = sum_terms(compute_shares(statistics.weights * np.sign(importances)), is_held)
    return Passages(
        top_k=top_k,
        statistics=statistics,
        importances=importances,
        term_weights=weights,
        is_real=is_real,
        is_complete=coverage >= COMPLETE_COVERAGE,
        has_enough_terms=held_terms > np.minimum(MIN_TERM_SHARE * all_terms, MIN_TERM_COUNT),
        relative_lengths=lengths / statistics.mean_lengths,
        term_frequencies=frequencies,
        is_held=is_held,
        term_sentences=term_sentences,
        weights_by_sentence=weigh_sentences(weights, term_sentences),
    )


def compute_bm25(passages: Passages, weights: Floats) -> Floats:
    """Return each [query, passage]'s BM25 score under term `weights`, as a share of the maximum."""
    impacts = passages.term_frequencies.astype(np.float32)
    impacts /= impacts + (BM25_K1 * (1 - BM25_B + BM25_B * passages.relative_lengths))[:, None]
    return sum_terms(compute_shares(weights), impacts)


def compute_shares(weights: Floats) -> Floats:
    """Return `weights[query, term]` scaled to sum to 1 for each query that has a term."""
    shares: Floats = weights / (weights.sum(axis=1, keepdims=True) + 1e-9)
    return shares


def gather_passages(field: Records, queries: list[int]) -> Records:
    """Return a reply field of [silo, query, slot] as [query, passage]."""
    return field.transpose(1, 0, 2)[queries].reshape(len(queries), -1)


def _gather_terms(field: Records, columns: Indexes) -> NDArray[np.uint8]:
    """Return a reply field of [silo, slot, column] as [query, term, passage]."""
    return field.transpose(2, 0, 1)[columns.ravel()].reshape(*columns.shape, -1)


def sum_terms(weights: Floats, values: Floats) -> Floats:
    """Return the sum over terms of `weights[query, term] * values[query, term, :]`."""
    total: Floats = (weights[:, None] @ values)[:, 0]
    return total


def weigh_sentences(weights: Floats, term_sentences: NDArray[np.uint8]) -> Floats:
    """Return the sum of `weights[query, term]` in each [query, sentence, passage]."""
    bits = (term_sentences[:, :, None] & SENTENCE_BITS).astype(np.float32)
    totals = sum_terms(weights, bits.reshape(*weights.shape, -1))
    sentence_weights: Floats = totals.reshape(len(weights), PASSAGE_SENTENCES, -1) / SENTENCE_BITS
    return sentence_weights

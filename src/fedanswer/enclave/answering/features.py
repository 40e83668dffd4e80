"""Rescoring of the released passages on one scale. No score of a silo's own is used.

A passage's features depend only on that passage and on the combined term statistics.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.enclave.answering.statistics import Floats, combine_statistics
from fedanswer.protocol.search import PASSAGE_SENTENCES, Records

BM25_K1 = 1.2
BM25_B = 0.75
# A narrative is matched by its best run of this many consecutive terms, about one sentence.
WINDOW_TERMS = 14
SENTENCE_BITS = 1 << np.arange(PASSAGE_SENTENCES, dtype=np.uint8)[:, None]
_BITS_BY_BITMAP = (np.arange(256)[:, None] & SENTENCE_BITS.T > 0).astype(np.float32)


class PassageFeatures(NamedTuple):
    """Arrays of [query, passage], where passage is `silo * top_k + slot`."""

    bm25: Floats  # As a share of the highest possible score.
    has_all_terms: NDArray[np.bool_]
    term_coverage: Floats  # Share of the question's terms that the passage holds.
    window_weight: Floats  # Sum of squared term weights that it holds, in its best question window.
    window_coverage: Floats  # The same, as a share of the heaviest window.
    sentence_weight: Floats  # Sum of the term weights in its best sentence.
    sentence_coverage: Floats  # The same, as a share of the question's weight.
    relative_length: Floats
    unknown_share: Floats  # [query]: share of the terms that no silo holds.
    weights_by_sentence: Floats  # [query, sentence, passage]
    term_weights: Floats  # [query, term]
    term_sentences: NDArray[np.uint8]  # [query, term, passage]: bitmaps of sentences.
    term_count: Floats  # [query]: sum of the terms' importances.
    passage_frequencies: Floats  # [query, term]
    passage_counts: Floats  # [query, 1]
    # Indicators, as floats for matrix products.
    is_held: Floats  # [query, term, passage]
    presence: Floats  # The same, but 0.5 for a term outside the released sentences.
    is_in_sentence: Floats  # [query, term, passage * sentence]


def compute_features(
    replies: Records,
    queries: NDArray[np.intp],
    columns: NDArray[np.intp],
    importances: Floats,
    is_contributed: NDArray[np.bool_],
) -> PassageFeatures:
    """Return the features of `queries`, whose terms are `columns[query, term]`.

    `importances` scales each term's weight, and is zero for padding.
    """
    weights, passage_frequencies, passage_counts, mean_lengths = combine_statistics(
        replies, columns, is_contributed
    )
    weights *= importances
    term_count = importances.sum(axis=1)
    term_shares = importances / (term_count[:, None] + 1e-9)
    total_weights = weights.sum(axis=1, keepdims=True) + 1e-9
    frequencies = _gather_terms(replies["term_frequencies"], columns)
    sentence_masks = _gather_terms(replies["term_sentences"], columns)
    is_held = (frequencies > 0).astype(np.float32)
    presence = (is_held + (sentence_masks > 0).astype(np.float32)) * np.float32(0.5)
    is_in_sentence = _BITS_BY_BITMAP.take(sentence_masks, axis=0).reshape(*weights.shape, -1)

    relative_length = gather_passages(replies["lengths"], queries).astype(np.float32) / mean_lengths
    saturation = BM25_K1 * (1 - BM25_B) + BM25_K1 * BM25_B * relative_length[:, None]
    impacts = frequencies.astype(np.float32)
    impacts /= impacts + saturation

    windows = get_windows(columns.shape[1]) * weights[:, None] ** 2
    window_weight = (windows @ presence).max(axis=1)
    weights_by_sentence = weigh_sentences(weights, is_in_sentence)
    sentence_weight = weights_by_sentence.max(axis=1)
    return PassageFeatures(
        bm25=sum_terms(weights / total_weights, impacts),
        has_all_terms=sum_terms(term_shares, is_held) > 0.999,
        term_coverage=sum_terms(term_shares, presence),
        window_weight=window_weight,
        window_coverage=window_weight / (windows.sum(axis=2).max(axis=1, keepdims=True) + 1e-9),
        sentence_weight=sentence_weight,
        sentence_coverage=sentence_weight / total_weights,
        relative_length=relative_length,
        unknown_share=((passage_frequencies == 0) * term_shares).sum(axis=1),
        weights_by_sentence=weights_by_sentence,
        term_weights=weights,
        term_sentences=sentence_masks,
        term_count=term_count,
        passage_frequencies=passage_frequencies,
        passage_counts=passage_counts,
        is_held=is_held,
        presence=presence,
        is_in_sentence=is_in_sentence,
    )


def gather_passages(field: Records, queries: NDArray[np.intp]) -> Records:
    """Return a reply field of [silo, query, slot] as [query, passage]."""
    return field.transpose(1, 0, 2)[queries].reshape(len(queries), -1)


def _gather_terms(field: Records, columns: NDArray[np.intp]) -> NDArray[np.uint8]:
    """Return a reply field of [silo, slot, column] as [query, term, passage]."""
    # Each row of `columns` is a range. Copying ranges is up to 4 times faster than indexing.
    ranges = [field[..., start : start + columns.shape[1]] for start in columns[:, 0].tolist()]
    return np.concatenate(ranges, axis=2).transpose(2, 0, 1).copy().reshape(*columns.shape, -1)


def sum_terms(weights: Floats, values: Floats) -> Floats:
    """Return the sum over terms of `weights[query, term] * values[query, term, :]`."""
    total: Floats = (weights[:, None] @ values)[:, 0]
    return total


def weigh_sentences(weights: Floats, is_in_sentence: Floats) -> Floats:
    """Return the sum of `weights[query, term]` in each [query, sentence, passage]."""
    totals = sum_terms(weights, is_in_sentence).reshape(len(weights), -1, PASSAGE_SENTENCES)
    return totals.transpose(0, 2, 1).copy()


@lru_cache(maxsize=128)
def get_windows(term_count: int) -> Floats:
    """Return the [window, term] indicator matrix of every second run of WINDOW_TERMS terms."""
    starts = np.arange(0, max(term_count - WINDOW_TERMS, 0) + 1, 2)
    distances = np.arange(term_count) - starts[:, None]
    return ((distances >= 0) & (distances < WINDOW_TERMS)).astype(np.float32)

"""Selection and scoring of the passages that each query of a batch cites.

Given the term statistics, whether a passage is cited is monotone in the other silos' passages: they
can add a citation, and never remove one.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import compress
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.search import Records
from fedanswer.enclave.answering.chance import compute_chance_scores
from fedanswer.enclave.answering.features import (
    SENTENCE_BITS,
    Passages,
    compute_bm25,
    compute_shares,
    gather_passages,
    read_passages,
    sum_terms,
)
from fedanswer.enclave.answering.importance import get_term_importances
from fedanswer.enclave.answering.matching import compute_evidence
from fedanswer.enclave.answering.questions import QuestionKind, classify_question, list_alternatives
from fedanswer.enclave.answering.statistics import Floats, get_second_largest
from fedanswer.member.text.planning import PlannedQuestion

SENTENCE_BONUS = 0.2
SIMILARITY_BONUS = 0.4
TOPICALITY_BONUS = 0.15
IDENTIFIER_BONUS = np.float32(1000)  # Per identifier held. It exceeds the range of other scores.
MAX_UNKNOWN_SHARE = 0.5  # Partial matches need silos to hold most of the terms.
# Prose has partial matches only if its best BM25 score reaches these. For a fact question the score
# is absolute and over sqrt(term count), and for a claim it is a share of the maximum.
MIN_FACT_SCORE = 0.29
MIN_CLAIM_SCORE = 0.15
# A partial match has a score that this many passages reach by chance. The words of prose occur
# together far more often than that. With 30 expected, fewer than ten occur once in 100,000 queries.
CHANCE_COUNTS = {QuestionKind.FACT: 1, QuestionKind.CLAIM: 1, QuestionKind.KEYWORDS: 30}
# The term columns that are scored at once, which keeps the arrays within the CPU cache.
GROUP_COLUMN_COUNT = 256


class ScoredGroup(NamedTuple):
    """The results of the `queries` of one kind. Arrays are indexed like those of `Passages`."""

    kind: QuestionKind
    queries: list[int]
    is_cited: NDArray[np.bool_]
    scores: Floats
    term_weights: Floats
    term_sentences: NDArray[np.uint8]
    weights_by_sentence: Floats
    full_match_silos: dict[int, set[int]]  # Only of the queries that have partial matches.
    identifier_holders: dict[int, list[bytes]]  # By query: little-endian bitmaps of silos.


def score_batch(
    questions: Sequence[PlannedQuestion],
    plans: Records,
    replies: Records,
    is_contributed: NDArray[np.bool_],
) -> list[ScoredGroup]:
    """Return the results of all questions, from the [silo, query] cells that contributed."""
    offsets, groups = plans["term_offsets"], []
    for kind, queries in _group_queries(questions):
        importances = get_term_importances([questions[query] for query in queries], kind)
        passages = read_passages(
            replies, queries, offsets[queries], importances, is_contributed[:, queries], kind
        )
        group = _score_group(kind, queries, passages, replies)
        for row, query in enumerate(queries):
            if (plan := questions[query].plan).identifiers:
                phrase_columns = slice(offsets[query] + len(plan.terms), offsets[query + 1])
                is_real = passages.is_real[row]
                _cite_holders(group, row, replies, phrase_columns, len(plan.identifiers), is_real)
            elif kind is QuestionKind.DESCRIPTION:
                for terms in list_alternatives(questions[query]):
                    group.is_cited[row] |= passages.is_held[row, terms].all(axis=0)
        groups.append(group)
    return groups


def _group_queries(
    questions: Sequence[PlannedQuestion],
) -> Iterator[tuple[QuestionKind, list[int]]]:
    """Yield indexes of questions of one kind, whose term counts round up to one power of two."""
    groups = defaultdict(list)
    for query, question in enumerate(questions):
        width = max(16, 1 << (len(question.words) - 1).bit_length())
        groups[classify_question(question), width].append(query)
    for (kind, _), queries in groups.items():
        width = max(1, *[len(questions[query].words) for query in queries])
        group_size = max(1, GROUP_COLUMN_COUNT // width)
        for start in range(0, len(queries), group_size):
            yield kind, queries[start : start + group_size]


def _score_group(
    kind: QuestionKind, queries: list[int], passages: Passages, replies: Records
) -> ScoredGroup:
    is_match = is_partial = np.zeros_like(passages.is_real)
    if kind is QuestionKind.NARRATIVE:  # BM25 would mostly reward its routine words.
        scores = compute_evidence(passages, kind)
        is_match = scores >= 0
    else:
        scores = bm25 = compute_bm25(passages, passages.term_weights)
        if kind is QuestionKind.CLAIM:
            scores = _score_claim(passages, bm25)
        scores = scores + _compute_bonuses(passages, replies, queries)
        if kind is QuestionKind.DESCRIPTION:
            is_match = compute_evidence(passages, kind) >= 0
        elif kind is not QuestionKind.IDENTIFIER:
            is_match = passages.is_complete
            is_partial = _find_partial_matches(kind, passages, bm25) & ~is_match
    return ScoredGroup(
        kind=kind,
        queries=queries,
        is_cited=is_match | is_partial,
        scores=scores,
        term_weights=passages.term_weights,
        term_sentences=passages.term_sentences,
        weights_by_sentence=passages.weights_by_sentence,
        full_match_silos=_list_full_match_silos(queries, is_match, is_partial, passages.top_k),
        identifier_holders={},
    )


def _score_claim(passages: Passages, bm25: Floats) -> Floats:
    """Return `bm25` with more weight on rare terms, and on silos that specialize in the topic."""
    weights, statistics = passages.term_weights, passages.statistics
    rates = statistics.silo_frequencies / np.maximum(statistics.silo_passage_counts, 1)
    topicalities = sum_terms(compute_shares(weights), np.sqrt(rates))
    scores: Floats = (bm25 + compute_bm25(passages, weights**2)) / 2
    return scores + TOPICALITY_BONUS * topicalities.repeat(passages.top_k, axis=1)


def _find_partial_matches(
    kind: QuestionKind, passages: Passages, bm25: Floats
) -> NDArray[np.bool_]:
    """Return the closest passages to the questions that are not requests for fraud records."""
    weights, statistics = passages.term_weights, passages.statistics
    is_partial = bm25 >= compute_chance_scores(weights, statistics, CHANCE_COUNTS[kind])
    if kind is QuestionKind.FACT:
        min_scores = MIN_FACT_SCORE * np.sqrt(passages.importances.sum(axis=1))
        is_partial[bm25.max(axis=1) * weights.sum(axis=1) < min_scores] = False
    elif kind is QuestionKind.CLAIM:
        is_partial[bm25.max(axis=1) < MIN_CLAIM_SCORE] = False
    unknown_shares = compute_shares(passages.importances) * (statistics.passage_frequencies == 0)
    is_partial[unknown_shares.sum(axis=1) >= MAX_UNKNOWN_SHARE] = False
    return is_partial


def _list_full_match_silos(
    queries: list[int], is_match: NDArray[np.bool_], is_partial: NDArray[np.bool_], top_k: int
) -> dict[int, set[int]]:
    """Return the silos that have a full match, for each of `queries` that has a partial one."""
    has_partial_match = np.asarray(is_partial.any(axis=1))
    silos: dict[int, set[int]] = {query: set() for query in compress(queries, has_partial_match)}
    if silos:
        for cell in np.flatnonzero(is_match & has_partial_match[:, None]).tolist():
            row, passage = divmod(cell, is_match.shape[1])
            silos[queries[row]].add(passage // top_k)
    return silos


def _compute_bonuses(passages: Passages, replies: Records, queries: list[int]) -> Floats:
    """Return what each passage's best sentence and its embedding add to its BM25 score."""
    total_weights = passages.term_weights.sum(axis=1, keepdims=True) + 1e-9
    bonuses: Floats = passages.weights_by_sentence.max(axis=1) * (SENTENCE_BONUS / total_weights)
    similarities = gather_passages(replies["similarities"], queries) * passages.is_real
    if similarities.any():
        # A silo without an embedding model gets the similarity that is typical of a good passage.
        best_similarities = similarities.reshape(len(queries), len(replies), -1).max(axis=2)
        typical_similarities = 0.8 * get_second_largest(best_similarities.T)[:, None]
        bonuses += (
            SIMILARITY_BONUS / 255 * np.where(similarities, similarities, typical_similarities)
        )
    return bonuses


def _cite_holders(
    group: ScoredGroup,
    row: int,
    replies: Records,
    phrase_columns: slice,
    identifier_count: int,
    is_real: NDArray[np.bool_],
) -> None:
    """Change `row` of `group` to cite first the passages that hold an identifier, and quote it."""
    query = group.queries[row]
    bitmaps = replies["passage_identifiers"][:, query] & np.uint64(2**identifier_count - 1)
    bitmaps *= is_real.reshape(bitmaps.shape)
    cited_bitmaps = np.bitwise_or.reduce(bitmaps.T.copy())
    # A member that releases no citation is not named, whatever it claims to hold.
    silo_bitmaps = cited_bitmaps | replies["held_identifiers"][:, query] * (cited_bitmaps > 0)
    is_held = silo_bitmaps >> np.arange(identifier_count, dtype=np.uint64)[:, None] & 1
    group.identifier_holders[query] = list(map(bytes, np.packbits(is_held, 1, bitorder="little")))

    holders = np.flatnonzero(bitmaps)
    silos, slots = np.divmod(holders, bitmaps.shape[1])
    sentences = np.bitwise_or.reduce(replies["term_sentences"][silos, slots, phrase_columns], 1)
    group.is_cited[row][holders] = True
    group.scores[row][holders] += IDENTIFIER_BONUS * np.bitwise_count(bitmaps.take(holders))
    group.term_sentences[row][:, holders] = 0
    weights = group.weights_by_sentence[row]
    weights[:, holders] = (weights[:, holders] + 1) * (sentences & SENTENCE_BITS > 0)

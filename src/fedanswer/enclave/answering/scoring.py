"""Selection and ranking of the passages that each query of a batch cites."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.enclave.answering.features import (
    SENTENCE_BITS,
    PassageFeatures,
    compute_features,
    gather_passages,
)
from fedanswer.enclave.answering.matching import THRESHOLDS, compute_evidence, decide_matches
from fedanswer.enclave.answering.questions import (
    QuestionKind,
    classify_question,
    get_term_importances,
)
from fedanswer.enclave.answering.statistics import Floats, get_second_largest
from fedanswer.protocol.search import PassageKind, Records
from fedanswer.text.planning import PlannedQuestion

SENTENCE_BONUS = 0.2
SIMILARITY_BONUS = 0.6
# Beyond this many terms BM25 mostly rewards routine words, and the evidence ranks better.
MAX_BM25_TERMS = 32
SEARCH_RESULT_COUNT = 10
MIN_SEARCH_BM25 = 0.06
MAX_SEARCH_UNKNOWN_SHARE = 0.45
# The term columns that are scored at once, which keeps the arrays within the CPU cache.
GROUP_COLUMN_COUNT = 128


class ScoredQuery(NamedTuple):
    """One query's results. A passage is `silo * top_k + slot`."""

    kind: QuestionKind
    cited_passages: NDArray[np.intp]  # Best first. Ties are in roster order.
    scores: Floats  # [passage]
    weights_by_sentence: Floats  # [sentence, passage]
    identifier_holders: list[list[int]]
    has_partial_matches: bool = False


def score_batch(
    questions: Sequence[PlannedQuestion],
    plans: Records,
    replies: Records,
    is_contributed: NDArray[np.bool_],
) -> list[ScoredQuery]:
    """Return the results of each question, from the [silo, query] cells that contributed."""
    kinds = list(map(classify_question, questions))
    is_real = (replies["kinds"] == PassageKind.EXCERPT.value) | (
        replies["kinds"] == PassageKind.MATCH_ONLY.value
    )
    is_real &= is_contributed[..., None]
    offsets, results = plans["term_offsets"], {}
    for width, group in _group_queries(questions):
        queries = np.array(group)
        importances = np.zeros((len(group), width), np.float32)
        for row, query in enumerate(group):
            factors = get_term_importances(questions[query], kinds[query])
            importances[row, : len(factors)] = factors
        columns = offsets[queries, None] + np.arange(width)
        features = compute_features(
            replies, queries, columns, importances, is_contributed[:, queries]
        )
        is_candidate = gather_passages(is_real, queries)
        evidence = compute_evidence(features) * is_candidate
        thresholds = [THRESHOLDS[kinds[query]] for query in group]
        is_match = decide_matches(evidence, thresholds, top_k=is_real.shape[2])
        scores = (
            evidence
            if width > MAX_BM25_TERMS
            else _compute_relevance(features, replies, queries, is_candidate)
        )
        for row, query in enumerate(group):
            result = ScoredQuery(
                kinds[query],
                _rank_passages(scores[row], is_match[row]),
                scores[row],
                features.weights_by_sentence[row],
                [],
            )
            if result.kind is QuestionKind.IDENTIFIER:
                plan = questions[query].plan
                phrase_columns = slice(offsets[query] + len(plan.terms), offsets[query + 1])
                result = _cite_holders(
                    result, replies, query, phrase_columns, len(plan.identifiers), is_candidate[row]
                )
            elif (
                result.kind is QuestionKind.SEARCH
                and features.unknown_share[row] <= MAX_SEARCH_UNKNOWN_SHARE
            ):
                result = _add_partial_matches(
                    result, is_candidate[row] & (features.bm25[row] >= MIN_SEARCH_BM25)
                )
            results[query] = result
    return [results[query] for query in range(len(questions))]


def get_padded_term_count(question: PlannedQuestion) -> int:
    """Return a power of two that holds the ranking terms and is within the plan's capacity."""
    return max(8, 1 << (len(question.plan.terms) - 1).bit_length())


def _group_queries(questions: Sequence[PlannedQuestion]) -> Iterator[tuple[int, list[int]]]:
    """Yield a padded term count, and indexes of the questions that have it."""
    groups = defaultdict(list)
    for query, question in enumerate(questions):
        groups[get_padded_term_count(question)].append(query)
    for width, queries in groups.items():
        group_size = max(1, GROUP_COLUMN_COUNT // width)
        for start in range(0, len(queries), group_size):
            yield width, queries[start : start + group_size]


def _compute_relevance(
    features: PassageFeatures,
    replies: Records,
    queries: NDArray[np.intp],
    is_candidate: NDArray[np.bool_],
) -> Floats:
    scores: Floats = features.bm25 + SENTENCE_BONUS * features.sentence_coverage
    similarities = gather_passages(replies["similarities"], queries) * is_candidate
    if similarities.any():
        # A silo without an embedding model gets the similarity that is typical of a good passage.
        best_similarities = similarities.reshape(len(queries), len(replies), -1).max(axis=2)
        typical_similarities = 0.8 * get_second_largest(best_similarities.T)[:, None]
        scores += (
            SIMILARITY_BONUS / 255 * np.where(similarities, similarities, typical_similarities)
        )
    return scores


def _rank_passages(scores: Floats, is_included: NDArray[np.bool_]) -> NDArray[np.intp]:
    (passages,) = is_included.nonzero()
    return passages[(-scores[passages]).argsort(kind="stable")]


def _add_partial_matches(result: ScoredQuery, is_candidate: NDArray[np.bool_]) -> ScoredQuery:
    """Return `result` with the SEARCH_RESULT_COUNT best candidates cited as well."""
    is_cited = np.zeros_like(is_candidate)
    is_cited[result.cited_passages] = True
    is_cited[_rank_passages(result.scores, is_candidate)[:SEARCH_RESULT_COUNT]] = True
    passages = _rank_passages(result.scores, is_cited)
    return result._replace(
        cited_passages=passages, has_partial_matches=len(passages) > len(result.cited_passages)
    )


def _cite_holders(
    result: ScoredQuery,
    replies: Records,
    query: int,
    phrase_columns: slice,
    identifier_count: int,
    is_candidate: NDArray[np.bool_],
) -> ScoredQuery:
    """Return `result` with exactly the passages that hold an identifier cited."""
    bitmaps = replies["passage_identifiers"][:, query] & np.uint64(2**identifier_count - 1)
    bitmaps *= is_candidate.reshape(bitmaps.shape)
    cited_bitmaps = np.bitwise_or.reduce(bitmaps, axis=1)
    # A member that releases no citation is not named, whatever it claims to hold.
    silo_bitmaps = cited_bitmaps | replies["held_identifiers"][:, query] * (cited_bitmaps > 0)
    is_held = silo_bitmaps >> np.arange(identifier_count, dtype=np.uint64)[:, None] & 1
    counts = np.bitwise_count(bitmaps).ravel()
    phrase_sentences = replies["term_sentences"][..., phrase_columns].transpose(2, 0, 1).copy()
    has_phrase = np.bitwise_or.reduce(phrase_sentences).ravel() & SENTENCE_BITS > 0
    return result._replace(
        cited_passages=_rank_passages(result.scores + np.float32(10) * counts, counts > 0),
        weights_by_sentence=(result.weights_by_sentence + 1) * has_phrase,
        identifier_holders=[row.nonzero()[0].tolist() for row in is_held],
    )

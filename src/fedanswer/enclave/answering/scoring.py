"""Selection and ranking of the passages that each query of a batch cites."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.enclave.answering.chance import compute_chance_scores
from fedanswer.enclave.answering.features import (
    SENTENCE_BITS,
    PassageFeatures,
    compute_features,
    gather_passages,
)
from fedanswer.enclave.answering.matching import compute_evidence, decide_matches
from fedanswer.enclave.answering.questions import (
    QuestionKind,
    classify_question,
    get_term_importances,
)
from fedanswer.enclave.answering.statistics import Floats, get_second_largest
from fedanswer.protocol.search import PassageKind, Records
from fedanswer.text.planning import PlannedQuestion

SENTENCE_BONUS = 0.2
SIMILARITY_BONUS = 0.4
IDENTIFIER_BONUS = np.float32(10)  # Per identifier held. It exceeds the range of all other scores.
# Beyond this many terms BM25 mostly rewards routine words, and the evidence ranks better.
MAX_BM25_TERMS = 32
# These kinds also cite partial matches: those with a score that this many passages reach by chance.
# With 30 expected, fewer than ten occur once in 100,000 queries.
CHANCE_COUNTS = {QuestionKind.FACT: 1, QuestionKind.CLAIM: 1, QuestionKind.KEYWORDS: 30}
MIN_FACT_EVIDENCE = 0.63  # Of the best passage.
MAX_UNKNOWN_SHARE = 0.45
# The term columns that are scored at once, which keeps the arrays within the CPU cache.
GROUP_COLUMN_COUNT = 128

_IS_REAL_KIND = np.isin(np.arange(256), [PassageKind.EXCERPT, PassageKind.MATCH_ONLY])


class ScoredQuery(NamedTuple):
    """One query's results. A passage is `silo * top_k + slot`."""

    kind: QuestionKind
    is_cited: NDArray[np.bool_]  # [passage]
    scores: Floats  # [passage]
    weights_by_sentence: Floats  # [sentence, passage]
    term_weights: Floats
    term_sentences: NDArray[np.uint8]  # [term, passage]
    is_held: NDArray[np.bool_] = np.zeros((0, 0), np.bool_)  # [identifier, silo]
    has_partial_matches: bool = False


def score_batch(
    questions: Sequence[PlannedQuestion],
    plans: Records,
    replies: Records,
    is_contributed: NDArray[np.bool_],
) -> list[ScoredQuery]:
    """Return the results of each question, from the [silo, query] cells that contributed."""
    results: dict[int, ScoredQuery] = {}
    for width, group in _group_queries(questions):
        group_questions = [questions[query] for query in group]
        group_results = _score_group(
            group_questions, np.array(group), width, plans, replies, is_contributed[:, group]
        )
        results.update(zip(group, group_results, strict=True))
    return [results[query] for query in range(len(questions))]


def _score_group(
    questions: Sequence[PlannedQuestion],
    queries: NDArray[np.intp],
    width: int,
    plans: Records,
    replies: Records,
    is_contributed: NDArray[np.bool_],
) -> Iterator[ScoredQuery]:
    """Yield the results of `questions`, which have at most `width` terms each."""
    kinds = list(map(classify_question, questions))
    offsets, top_k = plans["term_offsets"], replies["kinds"].shape[2]
    term_count = max(2, *(len(question.words) for question in questions))
    term_count += term_count % 2  # Windows start at every second term.
    importances = get_term_importances(questions, kinds, term_count)
    columns = offsets[queries, None] + np.arange(term_count)
    features = compute_features(replies, queries, columns, importances, is_contributed)
    is_real = _IS_REAL_KIND.take(gather_passages(replies["kinds"], queries))
    is_real &= is_contributed.T.repeat(top_k, axis=1)
    evidence = compute_evidence(features) * is_real
    is_match = _match_patterns(kinds, features, evidence, top_k)
    scores = (
        evidence
        if width > MAX_BM25_TERMS
        else _compute_relevance(features, replies, queries, is_real)
    )
    chance_scores = np.array([CHANCE_COUNTS.get(kind, 0) for kind in kinds], np.float32)
    if chance_scores.any():
        chance_scores = compute_chance_scores(
            features.term_weights,
            features.passage_frequencies,
            features.passage_counts,
            chance_scores,
        )
    for row, (query, kind) in enumerate(zip(queries.tolist(), kinds, strict=True)):
        plan = questions[row].plan
        result = ScoredQuery(
            kind,
            is_match[row],
            scores[row],
            features.weights_by_sentence[row],
            features.term_weights[row],
            features.term_sentences[row],
        )
        if plan.identifiers:
            phrase_columns = slice(offsets[query] + len(plan.terms), offsets[query + 1])
            yield _cite_holders(
                result, replies, query, phrase_columns, len(plan.identifiers), is_real[row]
            )
        elif kind is QuestionKind.PATTERN or features.unknown_share[row] > MAX_UNKNOWN_SHARE or (kind is QuestionKind.FACT and evidence[row].max() < MIN_FACT_EVIDENCE):
            yield result
        else:
            is_partial = is_real[row] & (features.bm25[row] >= chance_scores[row])
            yield result._replace(
                is_cited=result.is_cited | is_partial,
                has_partial_matches=bool((is_partial > result.is_cited).any()),
            )


def _match_patterns(
    kinds: list[QuestionKind],
    features: PassageFeatures,
    evidence: Floats,
    top_k: int,
) -> NDArray[np.bool_]:
    if kinds.count(QuestionKind.IDENTIFIER) == len(kinds):
        return np.zeros(evidence.shape, np.bool_)
    return decide_matches(features, evidence, top_k)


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


def rank_passages(scores: Floats, is_included: NDArray[np.bool_]) -> NDArray[np.intp]:
    """Return the included passages, best first. Ties are in roster order."""
    (passages,) = is_included.nonzero()
    return passages[(-scores[passages]).argsort(kind="stable")]


def _cite_holders(
    result: ScoredQuery,
    replies: Records,
    query: int,
    phrase_columns: slice,
    identifier_count: int,
    is_candidate: NDArray[np.bool_],
) -> ScoredQuery:
    """Return `result` with the passages that hold an identifier cited, first or exclusively."""
    bitmaps = replies["passage_identifiers"][:, query] & np.uint64(2**identifier_count - 1)
    bitmaps *= is_candidate.reshape(bitmaps.shape)
    cited_bitmaps = np.bitwise_or.reduce(bitmaps, axis=1)
    # A member that releases no citation is not named, whatever it claims to hold.
    silo_bitmaps = cited_bitmaps | replies["held_identifiers"][:, query] * (cited_bitmaps > 0)
    is_held = silo_bitmaps >> np.arange(identifier_count, dtype=np.uint64)[:, None] & 1
    counts = np.bitwise_count(bitmaps).ravel()
    phrase_sentences = replies["term_sentences"][..., phrase_columns].transpose(2, 0, 1).copy()
    has_phrase = np.bitwise_or.reduce(phrase_sentences).ravel() & SENTENCE_BITS > 0
    is_holder = counts > 0
    return ScoredQuery(
        kind=result.kind,
        is_cited=is_holder
        if result.kind is QuestionKind.IDENTIFIER
        else is_holder | result.is_cited,
        scores=result.scores + IDENTIFIER_BONUS * counts,
        weights_by_sentence=(result.weights_by_sentence + is_holder) * (has_phrase | ~is_holder),
        term_weights=result.term_weights,
        term_sentences=result.term_sentences * ~is_holder,
        is_held=is_held > 0,
    )

"""The pattern decision: the grade of each released passage (docs/quality.md)."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.grades import Grade
from fedanswer.common.protocol.query import Query
from fedanswer.common.protocol.replies import PlanBatch, Records
from fedanswer.enclave.answering.cues import Evidence, weigh_cues
from fedanswer.enclave.answering.features import RELATED_SIMILARITY, PassageGroup
from fedanswer.enclave.answering.model import Model, load_model, stack_inputs
from fedanswer.enclave.answering.statistics import Floats

# A passage contradicts the pattern if the terms that only it negates have this share of the weight
# that it holds, or if it holds any of the question's negated terms, and negates none of them.
MIN_NEGATED_SHARE = 0.45
# It also does if any one sentence negates this share, whatever the other sentences affirm.
MIN_DENIED_SHARE = 0.8
# Passages of one grade are ordered by BM25, with these weights on two of their other features.
SIMILARITY_BONUS, COVERAGE_BONUS = 0.1, 0.15
# Beyond so many members, a possible match needs odds that grow with the root of their number.
SMALL_CONSORTIUM_SIZE = 6
MIN_NAME_RARITY = 11  # That does not apply to a word that English lacks, such as a site's name.
TYPOLOGY_LOG_ODDS = 2.0  # It needs this much more if the pattern has cues that the passage lacks.
CUE_LOG_ODDS = 0.7  # What any cue adds to the log-odds of a match.
# Most words of so short a description, with no cue of its typology, may be ordinary business.
MAX_SHORT_PATTERN_TERMS = 6
MIN_LABEL_RARITY = 7  # So may all its words, if they are as frequent in English as "structure".
MIN_KEY_TERM_RARITY = 5  # It has them all even without more frequent words, such as "saying".
GROUP_WIDTH_STEP = 8
MIN_DISTINCTIVE_LOG_WEIGHT = 0  # That of a typical word, which one passage in 400 holds.
# In a label such as "direct debit fraud", the other words alone may describe routine business.
LABEL_HEADS = frozenset(["fraud", "frauds", "scam", "scams", "abuse", "theft", "thefts"])
MAX_LABEL_TERMS = 4

Bitmaps = NDArray[np.uint32]

_POSSIBLE, _MATCH = np.uint8(Grade.POSSIBLE), np.uint8(Grade.MATCH)


class PatternGrades(NamedTuple):
    """Arrays of [silo, query, slot]. Bit i of `missing_terms` stands for `Plan.terms[i]`."""

    grades: NDArray[np.uint8]
    scores: Floats
    missing_terms: Bitmaps


def grade_patterns(
    queries: Sequence[Query],
    batch: PlanBatch,
    replies: Records,
    is_contributed: NDArray[np.bool_],
    has_word_vectors: bool = False,
) -> PatternGrades:
    """Grade the passages of the `is_contributed[silo, query]` cells, whatever bytes they hold."""
    silo_count, _, top_k = shape = replies["kinds"].shape
    results = PatternGrades(np.zeros(shape, "u1"), np.zeros(shape, "f4"), np.zeros(shape, "u4"))
    model = load_model(has_word_vectors)
    negated_terms, head_terms = np.zeros((2, len(queries)), np.uint32)
    for index, (query, plan) in enumerate(zip(queries, batch.plans, strict=True)):
        negated_terms[index] = sum({1 << plan.terms.index(term) for term in query.negated_terms})
        head = query.pattern.rpartition(" ")[2]
        if head in LABEL_HEADS and len(plan.terms) <= MAX_LABEL_TERMS:
            head_terms[index] = 1 << plan.terms.index(head)
    for group, term_bits in group_passages(queries, batch, replies, is_contributed):
        indexes = group.query_indexes
        evidence = np.zeros(group.is_released.shape, np.uint8)
        if rows := [row for row, index in enumerate(indexes) if batch.plans[index].cues]:
            evidence[rows] = weigh_cues(batch, replies, [indexes[r] for r in rows], is_contributed)
        arrays = _grade_group(
            group, term_bits, negated_terms[indexes], head_terms[indexes], evidence, model
        )
        for name, values in arrays._asdict().items():
            cells = values.reshape(-1, silo_count, top_k).swapaxes(0, 1)
            getattr(results, name)[:, indexes] = cells
    return results


def group_passages(
    queries: Sequence[Query], batch: PlanBatch, replies: Records, is_contributed: NDArray[np.bool_]
) -> Iterator[tuple[PassageGroup, Bitmaps]]:
    """Yield groups of patterns, and the bit of each [query, term] in the bitmaps of a reply.

    A pattern's padding depends only on its own length, so its batch cannot change a rounding.
    """
    ranks_by_width: dict[int, dict[int, list[int]]] = defaultdict(dict)
    for index, (query, plan) in enumerate(zip(queries, batch.plans, strict=True)):
        if ranks := list(map(plan.terms.index, query.pattern.split())):
            ranks += [-1] * (-len(ranks) % GROUP_WIDTH_STEP)
            ranks_by_width[len(ranks)][index] = ranks
    for ranks_by_query in ranks_by_width.values():
        indexes, rows = list(ranks_by_query), np.array(list(ranks_by_query.values()))
        columns = np.where(rows >= 0, rows + np.take(batch.term_offsets, indexes)[:, None], -1)
        term_bits = (rows >= 0).astype(np.uint32) << np.abs(rows).astype(np.uint32)
        yield PassageGroup(replies, indexes, columns, is_contributed), term_bits


def _grade_group(
    group: PassageGroup,
    term_bits: Bitmaps,
    negated_terms: Bitmaps,
    head_terms: Bitmaps,
    evidence: NDArray[np.uint8],
    model: Model,
) -> PatternGrades:
    """Return arrays of [query, passage]."""
    features = group.compute_features()
    match_odds, possible_odds = model.compute_log_odds(stack_inputs(features)).swapaxes(0, 1)
    is_term, is_equal = term_bits[..., None] > 0, group.term_frequencies > 0
    is_held = is_term & (is_equal | (group.term_similarities >= RELATED_SIMILARITY))
    missing_terms = np.bitwise_or.reduce(~is_held * term_bits[..., None], axis=1)
    # The model never overrules the exact phrase, nor all the words of a distinctive pattern.
    is_distinctive = features.pattern_weight >= MIN_DISTINCTIVE_LOG_WEIGHT
    is_complete = (is_equal | ~is_term).all(axis=1)
    is_phrase = is_complete & (features.phrase_weight >= group.max_phrase_weights - 1e-4)
    has_enough_terms = (is_held.sum(axis=1, dtype=np.uint8) > 1) | is_complete
    has_typology, has_any_cue, is_cue_possible, is_cue_match = (
        evidence >= level.value for level in list(Evidence)[1:]
    )
    is_match = (match_odds >= -CUE_LOG_ODDS * has_any_cue) & has_enough_terms
    is_match |= is_phrase & is_distinctive
    held_rarities = is_equal * is_term * group.statistics.rarities[..., None]
    size_log_odds = math.log(max(group.silo_count / SMALL_CONSORTIUM_SIZE, 1)) / 2
    possible_odds -= size_log_odds * (held_rarities.max(axis=1) < MIN_NAME_RARITY)
    is_listed = np.where(
        has_typology, (possible_odds >= TYPOLOGY_LOG_ODDS) & has_enough_terms, possible_odds >= 0
    )
    is_listed |= is_match | is_phrase | (is_complete & is_distinctive)
    is_listed &= features.coverage > 0
    grades = (is_listed | is_cue_possible) * _POSSIBLE
    is_match &= is_cue_possible | (missing_terms & head_terms[:, None] == 0)
    is_short = has_typology & (is_term.sum(axis=1) <= MAX_SHORT_PATTERN_TERMS)
    is_key_term = is_term & (group.statistics.rarities[..., None] >= MIN_KEY_TERM_RARITY)
    is_label = (is_held | ~is_key_term).all(axis=1)
    is_label &= held_rarities.sum(axis=1) >= MIN_LABEL_RARITY
    is_match &= ~is_short | has_any_cue | is_label
    queries, passages = cells = (is_match & is_listed | is_cue_match).nonzero()
    is_contradicted = _find_contradictions(
        group.weights[queries] * is_held[queries, :, passages],
        term_bits[queries],
        negated_terms[queries],
        group.read_slots("negated_terms")[cells],
        group.read_slots("denied_terms")[cells],
    )
    grades[cells] = np.where(is_contradicted, _POSSIBLE, _MATCH)
    scores = features.bm25 + SIMILARITY_BONUS * features.similarity
    scores += COVERAGE_BONUS * features.coverage
    return PatternGrades(grades, scores, missing_terms)


def _find_contradictions(
    weights: Floats, term_bits: Bitmaps, asked: Bitmaps, negated: Bitmaps, denied: Bitmaps
) -> NDArray[np.bool_]:
    """Return whether each passage and the question's negated terms, `asked`, differ in polarity.

    `weights[passage, term]` is zero for the terms that the passage lacks.
    """
    totals = ((np.stack([asked, negated, denied])[..., None] & term_bits > 0) * weights).sum(axis=2)
    limits = np.outer([0, MIN_NEGATED_SHARE, MIN_DENIED_SHARE], weights.sum(axis=1))
    is_contradicted: NDArray[np.bool_] = asked & (negated | denied) == 0
    is_contradicted &= (totals > limits).any(axis=0)
    return is_contradicted

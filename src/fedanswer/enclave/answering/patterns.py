"""The pattern decision: the grade of each released passage (docs/quality.md)."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.grades import Grade
from fedanswer.common.protocol.query import MAX_PATTERN_TERMS, Query
from fedanswer.common.protocol.replies import PlanBatch, Records
from fedanswer.enclave.answering.features import (
    RELATED_SIMILARITY,
    Bitmaps,
    PassageGroup,
    join_slots,
)
from fedanswer.enclave.answering.model import Model, load_model, stack_inputs
from fedanswer.enclave.answering.statistics import Floats

# A passage contradicts the pattern if the terms that only it negates have this share of the weight
# that it holds, or if it holds any of the question's negated terms, and negates none of them.
MIN_NEGATED_SHARE = 0.45
# It also does if any one sentence negates this share, whatever the other sentences affirm.
MIN_DENIED_SHARE = 0.8
# Passages of one grade are ordered by BM25, with these weights on two of their other features.
SIMILARITY_BONUS, COVERAGE_BONUS = 0.1, 0.15
GROUP_WIDTH_STEP = 8
# Words that English lacks, such as the names of sites, describe nothing. Each of them is a lead.
MIN_NAME_RARITY = 11
MAX_DESCRIPTION_TERMS = 2 * GROUP_WIDTH_STEP  # A longer pattern is a narrative's.
RUN_TERMS = 4
MIN_DISTINCTIVE_LOG_WEIGHT = 0  # That of a typical word, which one passage in 400 holds.
MIN_PHRASE_RARITY = 8  # A word as frequent in English as "structure" has other senses.
# A typology's name that is a smaller share of its sentence may be incidental, so the model decides.
MIN_TYPOLOGY_SENTENCE_COVERAGE = 0.2
# In a label such as "direct debit fraud", the other words alone may describe routine business.
LABEL_HEADS = frozenset(["fraud", "frauds", "scam", "scams", "abuse", "theft", "thefts"])
MAX_LABEL_TERMS = 4
# A sentence that a pattern covers to this share has no other word in place of a missing one.
MIN_LITERAL_SENTENCE_COVERAGE = 0.75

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
    """Grade the passages of the `is_contributed[silo, query]` cells, whatever bytes they hold.

    A plan that `is_ranking_only` gets only scores.
    """
    silo_count, _, top_k = shape = replies["kinds"].shape
    results = PatternGrades(np.zeros(shape, "u1"), np.zeros(shape, "f4"), np.zeros(shape, "u4"))
    negated_terms, head_terms = np.zeros((2, len(queries)), np.uint32)
    for index, (query, plan) in enumerate(zip(queries, batch.plans, strict=True)):
        negated_terms[index] = sum({1 << plan.terms.index(term) for term in query.negated_terms})
        head = query.pattern.rpartition(" ")[2]
        if head in LABEL_HEADS and len(plan.terms) <= MAX_LABEL_TERMS:
            head_terms[index] = 1 << plan.terms.index(head)
    for group in group_passages(queries, batch, replies, is_contributed):
        indexes, model = group.query_indexes, load_model(has_word_vectors, group.has_cues)
        scores = group.bm25 + SIMILARITY_BONUS * group.similarity + COVERAGE_BONUS * group.coverage
        columns: list[tuple[Records, Records]] = [(results.scores, scores)]
        if not batch.plans[indexes[0]].is_ranking_only:
            grades, missing_terms = _grade_group(
                group, negated_terms[indexes], head_terms[indexes], model
            )
            columns += (results.grades, grades), (results.missing_terms, missing_terms)
        for result, values in columns:
            join_slots(result).T[indexes] = join_slots(values.reshape(-1, silo_count, top_k))
    return results


def group_passages(
    queries: Sequence[Query], batch: PlanBatch, replies: Records, is_contributed: NDArray[np.bool_]
) -> Iterator[PassageGroup]:
    """Yield groups of patterns.

    A pattern's padding depends only on its own plan, so its batch cannot change a rounding.
    """
    groups: dict[tuple[int, bool, bool], dict[int, list[int]]] = defaultdict(dict)
    for index, (query, plan) in enumerate(zip(queries, batch.plans, strict=True)):
        if ranks := list(map(plan.terms.index, query.pattern.split())):
            width = len(ranks) + -len(ranks) % GROUP_WIDTH_STEP
            ranks += range(len(plan.terms), len(plan.terms) + len(plan.cues))
            ranks += [-1] * ((MAX_PATTERN_TERMS if plan.cues else width) - len(ranks))
            groups[width, bool(plan.cues), plan.is_ranking_only][index] = ranks
    for (width, *_), rows in groups.items():
        indexes, table = list(rows), np.array(list(rows.values()))
        yield PassageGroup(batch, replies, is_contributed, indexes, table, width)


def _grade_group(
    group: PassageGroup, negated_terms: Bitmaps, head_terms: Bitmaps, model: Model
) -> tuple[NDArray[np.uint8], Bitmaps]:
    """Return the grade and the missing terms of each [query, passage]."""
    features, term_bits = group.compute_features(), group.term_bits
    is_match, is_listed = model.compute_log_odds(stack_inputs(features)).swapaxes(0, 1) >= 0
    is_term = term_bits[..., None] > 0
    is_equal = is_term & (group.term_frequencies > 0)
    is_held = is_equal | is_term & (group.term_similarities >= RELATED_SIMILARITY)
    missing_terms = np.bitwise_or.reduce(~is_held * term_bits[..., None], axis=1)
    rarities = group.statistics.rarities * (term_bits > 0)
    # The model never unlists all the words: a silo can release them in place of the exact phrase.
    is_distinctive = features.pattern_weight >= MIN_DISTINCTIVE_LOG_WEIGHT
    is_complete = (is_equal | ~is_term).all(axis=1)
    is_phrase = is_complete & (features.phrase_weight >= group.max_phrase_weights - 1e-4)
    # A longer pattern matches by two words, or three words and cues. With cues, a lead needs two.
    word_counts, has_cue = is_held.sum(axis=1, dtype=np.uint8), features.cue_count > 0
    is_match &= (word_counts > 1) | is_complete | (features.cue_count > 2 - is_equal.any(axis=1))
    is_match &= has_cue | (missing_terms & head_terms[:, None] == 0)
    is_listed &= word_counts + features.cue_count > group.has_cues
    is_rare = is_distinctive & (rarities.sum(axis=1, keepdims=True) >= MIN_PHRASE_RARITY)
    is_topic = features.sentence_coverage >= MIN_TYPOLOGY_SENTENCE_COVERAGE * group.has_cues
    is_match |= is_phrase & is_rare & is_topic
    is_listed |= is_match | is_complete
    is_name = rarities >= MIN_NAME_RARITY
    has_only_names = (is_name | (term_bits == 0)).all(axis=1, keepdims=True)
    is_listed |= has_only_names & is_equal.any(axis=1)
    if is_equal.shape[1] > MAX_DESCRIPTION_TERMS:
        is_listed |= _has_distinctive_run(is_equal, is_name)
    else:  # Two names have so much weight that the model ignores a missing English word.
        lacks_word = (is_term & ~is_held & ~is_name[..., None]).any(axis=1)
        is_match &= ~lacks_word | has_cue | ((is_equal & is_name[..., None]).sum(axis=1) < 2)
    if is_equal.shape[1] == GROUP_WIDTH_STEP and not group.has_cues:
        is_match &= ~_omits_condition(group, features.sentence_coverage, is_equal, is_held)
    is_listed &= (features.coverage > 0) | has_cue
    grades = is_listed * _POSSIBLE
    queries, passages = cells = (is_match & is_listed).nonzero()
    is_contradicted = _find_contradictions(
        group.weights[queries] * is_held[queries, :, passages],
        term_bits[queries],
        negated_terms[queries],
        group.read_slots("negated_terms")[cells],
        group.read_slots("denied_terms")[cells],
    )
    grades[cells] = np.where(is_contradicted, _POSSIBLE, _MATCH)
    return grades, missing_terms


def _omits_condition(
    group: PassageGroup, coverages: Floats, is_equal: NDArray[np.bool_], is_held: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """Return whether each [query, passage] is the exact phrase but for one term that it lacks.

    That term must be the last, or have no substitute. Otherwise the passage may be a paraphrase.
    """
    counts = np.count_nonzero(group.term_bits, axis=1)
    lacks_one = (is_equal.sum(axis=1) == counts[:, None] - 1) & (is_held == is_equal).all(axis=1)
    lacks_last = ~is_equal[np.arange(len(counts)), counts - 1]
    is_omitted: NDArray[np.bool_] = lacks_one & group.test_adjacency(is_equal)
    has_no_substitute = group.test_closed_gaps(is_equal)
    has_no_substitute |= coverages >= MIN_LITERAL_SENTENCE_COVERAGE
    is_omitted &= lacks_last | has_no_substitute
    return is_omitted


def _has_distinctive_run(
    is_equal: NDArray[np.bool_], is_name: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """Return whether each [query, passage] holds RUN_TERMS consecutive terms, with a name.

    The model weighs what a passage lacks, which in a narrative can be a form letter's phrases.
    """
    stop = is_equal.shape[1] - RUN_TERMS + 1
    windows = [slice(offset, stop + offset) for offset in range(RUN_TERMS)]
    is_run = np.logical_and.reduce([is_equal[:, window] for window in windows])
    has_name = np.logical_or.reduce([is_name[:, window] for window in windows])
    has_run: NDArray[np.bool_] = (is_run & has_name[..., None]).any(axis=1)
    return has_run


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

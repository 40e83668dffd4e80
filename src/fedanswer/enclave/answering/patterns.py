"""The pattern decision: the grade of each released passage (docs/quality.md)."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.cells import (
    MIN_TAG_LOG_ODDS,
    SIZE_CLASSES,
    TermClass,
    get_size_class,
)
from fedanswer.common.protocol.grades import Grade
from fedanswer.common.protocol.plans import Plan
from fedanswer.common.protocol.query import MAX_PATTERN_TERMS, Query
from fedanswer.enclave.answering.cell_reader import CellReader, Indexes
from fedanswer.enclave.answering.features import (
    RELATED_SIMILARITY,
    Bitmaps,
    PassageGroup,
)
from fedanswer.enclave.answering.model import Model, load_model, stack_inputs
from fedanswer.enclave.answering.statistics import Floats, Totals, combine_statistics

# A passage contradicts the pattern if the terms that only it negates have this share of the weight
# that it holds, or if it holds any of the question's negated terms, and negates none of them.
MIN_NEGATED_SHARE = 0.45
# It also does if any one sentence negates this share, whatever the other sentences affirm.
MIN_DENIED_SHARE = 0.8
# Passages of one grade are ordered by their log odds, in such steps that no rounding breaks a tie.
LOG_ODDS_SCALE, MIN_LOG_ODDS, PHRASE_LOG_ODDS = 256, -1000, 1000
# The exact phrase precedes them. It and a subject's records are ordered by BM25, with these weights
# on two other features.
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
TAG_CUE_COUNT = 2  # For the rules, a probable tag counts as this many cues.
# In a label such as "direct debit fraud", the other words alone may describe routine business.
LABEL_HEADS = frozenset(["fraud", "frauds", "scam", "scams", "abuse", "theft", "thefts"])
MAX_LABEL_TERMS = 4
# A sentence that a pattern covers to this share has no other word in place of a missing one.
MIN_LITERAL_SENTENCE_COVERAGE = 0.75

_POSSIBLE, _MATCH = np.uint8(Grade.POSSIBLE), np.uint8(Grade.MATCH)

GroupTotals = dict[int, Totals]  # Of each group of patterns, by the index of its first query.


class PatternGrades(NamedTuple):
    """Arrays of [query, slot, silo]. Bit i of `missing_terms` stands for `Plan.terms[i]`."""

    grades: NDArray[np.uint8]
    scores: Floats
    missing_terms: Bitmaps


def grade_patterns(
    queries: Sequence[Query],
    plans: Sequence[Plan],
    cells: CellReader,
    has_word_vectors: bool = False,
    totals: GroupTotals | None = None,
) -> PatternGrades:
    """Grade the passages of `cells`. A plan that `is_ranking_only` gets only scores.

    `totals` is of the replies to the same queries that were graded earlier. This adds `cells`.
    """
    totals = {} if totals is None else totals
    shape = len(plans), cells.top_k, cells.heads.shape[1]
    results = PatternGrades(np.zeros(shape, "u1"), np.zeros(shape, "f4"), np.zeros(shape, "u4"))
    for indexes, group in group_passages(queries, plans, cells, totals):
        negated_terms, head_terms = np.zeros((2, len(indexes)), np.uint32)
        max_grades = np.empty((len(indexes), 1), np.uint8)
        for row, index in enumerate(indexes):
            query, terms = queries[index], plans[index].terms
            negated_terms[row] = sum({1 << terms.index(term) for term in query.negated_terms})
            head = query.pattern.rpartition(" ")[2]
            if head in LABEL_HEADS and len(terms) <= MAX_LABEL_TERMS:
                head_terms[row] = 1 << terms.index(head)
            max_grades[row] = _POSSIBLE if query.subjects else _MATCH
        model = load_model(has_word_vectors, group.has_cues)
        grades, scores, missing_terms = _grade_group(group, negated_terms, head_terms, model)
        totals[indexes[0]] = group.get_totals()
        grades = np.minimum(grades, max_grades) * group.is_released
        results.grades[indexes] = grades.reshape(-1, *shape[1:])
        results.scores[indexes] = scores.reshape(-1, *shape[1:])
        results.missing_terms[indexes] = missing_terms.reshape(-1, *shape[1:])
    _score_subject_records(queries, plans, cells, results.scores)
    return results


def group_passages(
    queries: Sequence[Query],
    plans: Sequence[Plan],
    cells: CellReader,
    totals: Mapping[int, Totals] = {},
) -> Iterator[tuple[list[int], PassageGroup]]:
    """Yield groups of patterns, each with the indexes of its queries."""
    graded_indexes = [i for i, plan in enumerate(plans) if plan.terms and not plan.is_ranking_only]
    for indexes, ranks, word_counts, width in _group_terms(queries, plans, graded_indexes):
        features = cells.read_features(indexes)
        statistics = combine_statistics(
            features, np.maximum(ranks, 0), cells.is_contributed[indexes]
        )
        columns = features, cells.slot_counts[indexes], statistics, ranks, word_counts
        yield indexes, PassageGroup(*columns, width, totals.get(indexes[0]))


def _group_terms(
    queries: Sequence[Query], plans: Sequence[Plan], indexes: list[int]
) -> Iterator[tuple[list[int], Indexes, Indexes, int]]:
    """Yield query indexes, and their `ranks`, `word_counts` and `width` for a `PassageGroup`.

    A pattern's padding depends only on its own plan, so its batch cannot change a rounding.
    """
    groups: dict[tuple[int, bool, TermClass], dict[int, list[int]]] = defaultdict(dict)
    for index in indexes:
        plan = plans[index]
        ranks = list(map(plan.terms.index, queries[index].pattern.split()))
        width, cues = (
            len(ranks) + -len(ranks) % GROUP_WIDTH_STEP,
            () if plan.is_ranking_only else plan.cues,
        )
        ranks += range(len(plan.terms), len(plan.terms) + len(cues))
        ranks += [-1] * ((MAX_PATTERN_TERMS if cues else width) - len(ranks))
        groups[width, bool(cues), SIZE_CLASSES[get_size_class(plan)][0]][index] = ranks
    for (width, *_), rows in groups.items():
        word_counts = np.array([len(plans[index].terms) for index in rows])
        yield list(rows), np.array(list(rows.values())), word_counts, width


def _score_subject_records(
    queries: Sequence[Query], plans: Sequence[Plan], cells: CellReader, scores: Floats
) -> None:
    """Fill the `scores` of the plans that are `is_ranking_only`, if they order several silos."""
    ranked_indexes = [
        index
        for index, plan in enumerate(plans)
        if plan.terms and plan.is_ranking_only and np.count_nonzero(cells.slot_counts[index]) > 1
    ]
    for indexes, ranks, word_counts, width in _group_terms(queries, plans, ranked_indexes):
        features, slot_counts = cells.read_features(indexes), cells.slot_counts[indexes]
        statistics = combine_statistics(
            features, np.maximum(ranks, 0), cells.is_contributed[indexes]
        )
        rows, silos = holders = slot_counts.nonzero()
        # Each holder is a query of its own with one silo, so the other silos cost nothing.
        columns = features[holders][:, None], slot_counts[holders][:, None]
        group = PassageGroup(
            *columns, statistics.select_queries(rows), ranks[rows], word_counts[rows], width
        )
        scores[np.take(indexes, rows), :, silos] = _score_literally(group)


def _grade_group(
    group: PassageGroup, negated_terms: Bitmaps, head_terms: Bitmaps, model: Model
) -> PatternGrades:
    """Return the grade, the score and the missing terms of each [query, passage]."""
    features, term_bits = group.compute_features(), group.term_bits
    log_odds = model.compute_log_odds(stack_inputs(features)).swapaxes(0, 1)
    is_match, is_listed = log_odds >= 0
    is_equal = group.term_frequencies > 0
    is_equal[term_bits == 0] = False
    is_held = is_equal | (group.term_similarities >= RELATED_SIMILARITY)
    equal_terms, held_terms = (
        np.bitwise_or.reduce(each * term_bits[..., None], axis=1) for each in (is_equal, is_held)
    )
    all_terms = np.bitwise_or.reduce(term_bits, axis=1, keepdims=True)
    missing_terms = all_terms ^ held_terms
    rarities = group.statistics.rarities * (term_bits > 0)
    # The model never unlists all the words: a silo can release them in place of the exact phrase.
    is_distinctive = features.pattern_weight >= MIN_DISTINCTIVE_LOG_WEIGHT
    is_complete = equal_terms == all_terms
    is_phrase = is_complete & (features.phrase_weight >= group.max_phrase_weights - 1e-4)
    # A longer pattern matches by two words, or three words and cues. With cues, a lead needs two.
    # A tag or a related word counts only beside a word or a cue, so that the excerpt can show why.
    has_term = features.cue_count + equal_terms > 0
    is_tagged = (group.tag_scores >= -MIN_TAG_LOG_ODDS) & has_term
    cue_counts = features.cue_count + np.uint8(TAG_CUE_COUNT) * is_tagged
    word_counts, has_cue = np.bitwise_count(held_terms), cue_counts > 0
    is_match &= (word_counts > 1) | is_complete | (cue_counts > np.uint8(2) - (equal_terms > 0))
    is_match &= has_cue | (missing_terms & head_terms[:, None] == 0)
    is_listed &= word_counts + cue_counts > group.has_cues
    is_rare = is_distinctive & (rarities.sum(axis=1, keepdims=True) >= MIN_PHRASE_RARITY)
    is_topic = features.sentence_coverage >= MIN_TYPOLOGY_SENTENCE_COVERAGE * group.has_cues
    is_match |= is_phrase & is_rare & is_topic
    is_match &= ~(is_phrase & group.is_cleared)  # A review names the scheme that it rules out.
    is_listed |= is_match | is_complete
    if group.has_cues:  # The model ignores a short passage's tag, which must not hide its holder.
        is_listed |= group.is_short_report & (
            features.cue_count + np.bitwise_count(equal_terms) > 1
        )
    is_name = rarities >= MIN_NAME_RARITY
    name_terms = np.bitwise_or.reduce(term_bits * is_name, axis=1, keepdims=True)
    is_listed |= equal_terms * (name_terms == all_terms) > 0
    if is_equal.shape[1] > MAX_DESCRIPTION_TERMS:
        is_listed |= _has_distinctive_run(is_equal, is_name)
    else:  # Two names have so much weight that the model ignores a missing English word.
        has_all_words = missing_terms & ~name_terms == 0
        is_match &= has_all_words | has_cue | (np.bitwise_count(equal_terms & name_terms) < 2)
    if is_equal.shape[1] == GROUP_WIDTH_STEP and not group.has_cues:
        lacks_one = (np.bitwise_count(missing_terms) == 1) & (held_terms == equal_terms) & is_match
        if lacks_one.any():
            is_match &= ~(lacks_one & _omits_condition(group, features.sentence_coverage, is_equal))
    is_listed &= has_term
    grades = is_listed * _POSSIBLE
    queries, passages = cells = (is_match & is_listed).nonzero()
    # A tagged record tells its scheme in other words, so it must negate much of the whole pattern.
    is_contradicted = _find_contradictions(
        group.weights[queries] * is_held[queries, :, passages],
        group.weights[queries].sum(axis=1) * is_tagged[cells],
        term_bits[queries],
        negated_terms[queries],
        group.read_slots("negated_terms")[cells],
        group.read_slots("denied_terms")[cells],
    )
    grades[cells] = np.where(is_contradicted, _POSSIBLE, _MATCH)
    scores = np.where(is_phrase, PHRASE_LOG_ODDS * (1 + _score_literally(group)), log_odds[0])
    scores = np.maximum(np.rint((scores - MIN_LOG_ODDS) * LOG_ODDS_SCALE), 0)
    return PatternGrades(grades, scores, missing_terms)


def _score_literally(group: PassageGroup) -> Floats:
    bonuses: Floats = SIMILARITY_BONUS * group.similarity + COVERAGE_BONUS * group.coverage
    return group.bm25 + bonuses


def _omits_condition(
    group: PassageGroup, coverages: Floats, is_equal: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """Return whether each [query, passage] that lacks one term is otherwise the exact phrase.

    That term must be the last, or have no substitute. Otherwise the passage may be a paraphrase.
    """
    counts = np.count_nonzero(group.term_bits, axis=1)
    lacks_last = ~is_equal[np.arange(len(counts)), counts - 1]
    is_omitted: NDArray[np.bool_] = group.test_adjacency(is_equal)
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
    weights: Floats,
    min_totals: Floats,
    term_bits: Bitmaps,
    asked: Bitmaps,
    negated: Bitmaps,
    denied: Bitmaps,
) -> NDArray[np.bool_]:
    """Return whether each passage and the question's negated terms, `asked`, differ in polarity.

    `weights[passage, term]` is zero for the terms that the passage lacks. A share is of their sum,
    or of `min_totals` if that is more.
    """
    totals = ((np.stack([asked, negated, denied])[..., None] & term_bits > 0) * weights).sum(axis=2)
    limits = np.outer(
        [0, MIN_NEGATED_SHARE, MIN_DENIED_SHARE], np.maximum(weights.sum(1), min_totals)
    )
    is_contradicted: NDArray[np.bool_] = asked & (negated | denied) == 0
    is_contradicted &= (totals > limits).any(axis=0)
    return is_contradicted

"""Grades passages by the cue words of a pattern's typology (journal/cue-weight.md)."""

from collections.abc import Sequence
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.query import MAX_PATTERN_TERMS
from fedanswer.common.protocol.replies import OWN_TERM_WEIGHT, PlanBatch, Records
from fedanswer.enclave.answering.features import PassageGroup, sum_terms
from fedanswer.enclave.answering.statistics import PRIOR_PASSAGE_COUNT

MIN_CUE_IDF = 2  # A word that over one passage in seven holds is no evidence.
MIN_CUE_WEIGHT = 2
FULL_WEIGHT_LENGTH = 100  # Terms. Outside its window, a longer passage's cues count for less.
# A match needs this weight, and more for each factor of e in the consortium's passages.
MATCH_WEIGHT, WEIGHT_PER_LOG_PASSAGE = 4.0, 1.2
POSSIBLE_MARGIN = 4.5  # A possible match needs this much less.

_TERM_BITS = 1 << np.arange(MAX_PATTERN_TERMS, dtype=np.uint32)[:, None]


class Evidence(IntEnum):
    """How much of a pattern's typology a passage holds."""

    NO_TYPOLOGY = 0
    NO_CUE = 1
    ANY_CUE = 2
    POSSIBLE = 3
    MATCH = 4


def weigh_cues(
    batch: PlanBatch, replies: Records, indexes: Sequence[int], is_contributed: NDArray[np.bool_]
) -> NDArray[np.intp]:
    """Return the `Evidence` of each [query, passage], from the summed IDF of its distinct terms.

    A negated cue counts half, and a negated word of the pattern itself counts against the passage.
    """
    columns = np.full((len(indexes), MAX_PATTERN_TERMS), -1)
    is_cue = np.zeros(columns.shape, np.bool_)
    for row, index in enumerate(indexes):
        plan, start = batch.plans[index], batch.term_offsets[index]
        count = len(plan.terms) + len(plan.cues)
        columns[row, :count] = range(start, start + count)
        is_cue[row, len(plan.terms) : count] = True
    group = PassageGroup(replies, indexes, columns, is_contributed)
    weights = np.maximum(group.idfs - MIN_CUE_IDF, 0)
    weights[~is_cue] *= OWN_TERM_WEIGHT
    window_weights = sum_terms(weights, np.floor(group.term_similarities + 1e-3))
    is_held = np.minimum(group.term_frequencies, 1)
    length_factors = np.maximum(group.read_slots("lengths") / np.float32(FULL_WEIGHT_LENGTH), 1)
    totals = np.maximum(window_weights, sum_terms(weights, is_held) / length_factors)
    negated_terms = group.read_slots("negated_terms") | group.read_slots("denied_terms")
    is_negated = (negated_terms[:, None] & _TERM_BITS > 0).astype(np.float32)
    totals -= sum_terms(np.where(is_cue, weights / 2, weights * 2), is_negated)
    log_counts = np.log(group.statistics.passage_counts + PRIOR_PASSAGE_COUNT)
    match_weights = MATCH_WEIGHT + WEIGHT_PER_LOG_PASSAGE * log_counts
    conditions = {
        Evidence.NO_CUE: ~group.is_released,
        Evidence.MATCH: totals >= match_weights,
        Evidence.POSSIBLE: totals >= match_weights - POSSIBLE_MARGIN,
        Evidence.ANY_CUE: sum_terms(weights * is_cue, is_held - is_negated) >= MIN_CUE_WEIGHT,
    }
    return np.select(list(conditions.values()), list(conditions), Evidence.NO_CUE)

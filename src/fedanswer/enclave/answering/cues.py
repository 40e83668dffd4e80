"""Grades passages by the cue words of a pattern's typology (journal/cue-weight.md)."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.query import MAX_PATTERN_TERMS
from fedanswer.common.protocol.replies import OWN_TERM_WEIGHT, PlanBatch, Records
from fedanswer.enclave.answering.features import PassageGroup, sum_terms
from fedanswer.enclave.answering.statistics import PRIOR_PASSAGE_COUNT, Floats

MIN_CUE_IDF = 2  # A word that over one passage in seven holds is no evidence.
FULL_WEIGHT_LENGTH = 100  # Terms. Outside its window, a longer passage's cues count for less.
# A match needs this weight, and more for each factor of e in the consortium's passages.
MATCH_WEIGHT, WEIGHT_PER_LOG_PASSAGE = 4.0, 1.2
POSSIBLE_MARGIN = -4.5

_TERM_BITS = 1 << np.arange(MAX_PATTERN_TERMS, dtype=np.uint32)[:, None]


def compute_cue_margins(
    batch: PlanBatch, replies: Records, indexes: Sequence[int], is_contributed: NDArray[np.bool_]
) -> Floats:
    """Return the cue weight of each [query, passage], less the weight that a match needs.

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
    passage_weights = sum_terms(weights, np.minimum(group.term_frequencies, 1))
    passage_weights /= np.maximum(group.read_slots("lengths") / np.float32(FULL_WEIGHT_LENGTH), 1)
    negated_terms = group.read_slots("negated_terms") | group.read_slots("denied_terms")
    is_negated = (negated_terms[:, None] & _TERM_BITS > 0).astype(np.float32)
    margins: Floats = np.maximum(window_weights, passage_weights)
    margins -= sum_terms(np.where(is_cue, weights / 2, weights * 2), is_negated)
    margins *= group.is_released
    log_counts = np.log(group.statistics.passage_counts + PRIOR_PASSAGE_COUNT)
    margins -= MATCH_WEIGHT + WEIGHT_PER_LOG_PASSAGE * log_counts
    return margins

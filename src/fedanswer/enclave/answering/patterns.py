"""The pattern decision."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.query import Query
from fedanswer.common.protocol.replies import PlanBatch, Records
from fedanswer.enclave.answering.statistics import Floats, combine_statistics

MIN_POSSIBLE_COVERAGE = 0.5
MIN_MATCH_COVERAGE = 0.75


class PatternGrades(NamedTuple):
    """Arrays of [silo, query, slot]. Bit i of `missing_terms` stands for `Plan.terms[i]`."""

    grades: NDArray[np.uint8]
    scores: Floats
    missing_terms: NDArray[np.uint32]


def grade_patterns(
    queries: Sequence[Query], batch: PlanBatch, replies: Records, is_contributed: NDArray[np.bool_]
) -> PatternGrades:
    """Grade each passage by its share of the pattern's IDF."""
    shape = replies["kinds"].shape
    result = PatternGrades(np.zeros(shape, "u1"), np.zeros(shape, "f4"), np.zeros(shape, "u4"))
    for index, plan in enumerate(batch.plans):
        if plan.terms:
            terms = np.arange(len(plan.terms))
            columns = batch.term_offsets[index] + terms
            statistics = combine_statistics(replies, columns[:, None], is_contributed[:, [index]])
            frequencies = statistics.passage_frequencies[:, 0]
            weights = np.log1p((statistics.passage_counts + 30) / (frequencies + 0.5))
            is_held = replies["term_frequencies"][:, :, columns] > 0
            result.scores[:, index] = scores = is_held @ weights / weights.sum()
            is_match = scores >= MIN_MATCH_COVERAGE
            result.grades[:, index] = 2 * (scores >= MIN_POSSIBLE_COVERAGE) + is_match
            result.missing_terms[:, index] = ~is_held @ (1 << terms)
    return result

"""The grades of every passage, subject and member of a batch, as columns."""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.findings import (
    SubjectFinding,
    get_details_capacity,
)
from fedanswer.common.protocol.grades import (
    MAX_RECORD_COUNT,
    Grade,
    Omission,
    PageState,
    PassageKind,
)
from fedanswer.common.protocol.query import Query
from fedanswer.common.protocol.replies import (
    PlanBatch,
    Records,
)
from fedanswer.enclave.answering.patterns import grade_patterns
from fedanswer.enclave.answering.truncation import MIN_SUBJECT_BYTES

Indexes = NDArray[np.intp]

# Plain integers, because numpy converts an enumeration's member slowly.
_POSSIBLE, _MATCH = Grade.POSSIBLE.value, Grade.MATCH.value
_MAX_OMISSION, _MAX_KIND = max(Omission).value, max(PassageKind).value
_MAX_PAGE_STATE, _CELL_MASK = max(PageState).value, 3


def slice_groups(groups: Indexes, group_count: int) -> list[slice]:
    """Return the part of the sorted `groups` that each value has."""
    bounds = groups.searchsorted(np.arange(group_count + 1)).tolist()
    return [slice(*pair) for pair in pairwise(bounds)]


def rank_in_groups(groups: Indexes) -> Indexes:
    """Return the index of each item of the sorted `groups` among those that equal it."""
    counts = np.bincount(groups)
    starts: Indexes = (counts.cumsum() - counts)[groups]
    return np.arange(len(groups)) - starts


def _find_cells(is_selected: NDArray[np.bool_]) -> tuple[Indexes, ...]:
    """Return `is_selected.nonzero()`, which is several times slower for many axes."""
    return np.unravel_index(np.flatnonzero(is_selected), is_selected.shape)


class GradedBatch:
    """A silo's subject grades depend only on its own reply."""

    def __init__(
        self,
        queries: Sequence[Query],
        batch: PlanBatch,
        replies: Records,
        is_contributed: NDArray[np.bool_],
        has_word_vectors: bool,
    ) -> None:
        self.batch, self.replies, self._is_contributed = batch, replies, is_contributed
        self.patterns = grade_patterns(queries, batch, replies, is_contributed, has_word_vectors)
        # For each column of the subject axis: its query, its index in that, and its best grade.
        subject_capacities = np.diff(batch.subject_offsets)
        self._subject_queries = np.arange(len(queries)).repeat(subject_capacities)
        self._subject_indexes = rank_in_groups(self._subject_queries)
        max_subject_grades = np.zeros(batch.shape.subject_count, np.uint8)
        for query, start in zip(queries, batch.subject_offsets, strict=False):
            for column, subject in enumerate(query.subjects, start):
                max_subject_grades[column] = _POSSIBLE if subject.is_partial else _MATCH
        max_pattern_grades = np.array(
            [
                (0 if p.is_ranking_only else _POSSIBLE) if p.subjects else _MATCH
                for p in batch.plans
            ],
            np.uint8,
        )

        # [silo, query, slot]: the grade of each passage, and the bitmap of its record's subjects.
        self.kinds = kinds = replies["kinds"].copy()
        top_k = kinds.shape[2]
        is_released = (
            (kinds > 0) & (kinds <= _MAX_KIND) & is_contributed.repeat(top_k).reshape(kinds.shape)
        )
        self.grades = np.minimum(self.patterns.grades, max_pattern_grades[:, None].repeat(top_k, 1))
        self.grades *= is_released
        self.subject_bitmaps = np.zeros(kinds.shape, np.uint64)
        # [silo, subject]: the grade of each subject's best record.
        grades = np.minimum(replies["subject_grades"], max_subject_grades)
        self._subject_grades = (
            grades * (grades >= _POSSIBLE) * is_contributed[:, self._subject_queries]
        )

        claims = np.minimum(replies["passage_grades"], max_subject_grades)
        silos, slots, columns = cells = _find_cells(claims >= _POSSIBLE)
        passages = np.ravel_multi_index((silos, self._subject_queries[columns], slots), kinds.shape)
        is_valid = is_released.take(passages)
        grades = claims[cells] * is_valid
        bits = is_valid.astype(np.uint64) << self._subject_indexes[columns].astype(np.uint64)
        np.maximum.at(self.grades.reshape(-1), passages, grades)
        np.add.at(self.subject_bitmaps.reshape(-1), passages, bits)
        np.maximum.at(self._subject_grades, (silos, columns), grades)

    def pack_grades(self) -> list[bytes]:
        """Return each query's `Findings.grades`."""
        replies, is_contributed, batch = self.replies, self._is_contributed, self.batch
        member_grades = np.maximum.reduce(np.ascontiguousarray(self.grades.T))  # [query, silo]
        silos, columns = cells = _find_cells(self._subject_grades > 0)
        queries = self._subject_queries[columns]
        np.maximum.at(member_grades, (queries, silos), self._subject_grades[cells])
        omissions = np.minimum(replies["subject_omissions"], _MAX_OMISSION)
        omissions *= is_contributed[:, self._subject_queries]
        silo_flags = (replies["silo_flags"] & _CELL_MASK) * is_contributed.T
        page_states = (np.minimum(replies["page_states"], _MAX_PAGE_STATE) * is_contributed).T
        query_rows = member_grades, silo_flags, page_states
        table = np.vstack((*query_rows, self._subject_grades.T, omissions.T))
        # Multiplying a cell moves its high bit to the second byte of a little-endian pair.
        bits = (table.astype("<u2", order="C") * 0x81 & 0x101).view(np.uint8)
        query_count, subject_count = len(batch.plans), batch.shape.subject_count
        packed = []
        for index, plan in enumerate(batch.plans):
            start = len(query_rows) * query_count + batch.subject_offsets[index]
            grade_rows = range(start, start + len(plan.subjects))
            omission_rows = [row + subject_count for row in grade_rows]
            state_rows = query_count + index, 2 * query_count + index
            rows = bits.take([index, *grade_rows, *omission_rows, *state_rows], axis=0)
            packed.append(np.packbits(rows, bitorder="little").tobytes())
        return packed

    def list_subjects(self) -> list[list[SubjectFinding]]:
        """Return each query's subject findings by silo, without those that could never fit."""
        replies, plans = self.replies, self.batch.plans
        silos, columns = _find_cells(self._subject_grades > 0)
        order = (queries := self._subject_queries[columns]).argsort(kind="stable")
        capacities = np.array(
            [get_details_capacity(n) for n in np.diff(self.batch.subject_offsets).tolist()]
        )
        queries = queries[order]
        is_kept = rank_in_groups(queries) < capacities[queries] // MIN_SUBJECT_BYTES
        silos, columns = cells = silos[order[is_kept]], columns[order[is_kept]]
        spellings = replies["subject_spellings"][cells]
        encoded_spellings = spellings.view(f"S{spellings.shape[1]}")[:, 0].tolist()
        findings = list(
            map(
                SubjectFinding,
                silos.tolist(),
                self._subject_indexes[columns].tolist(),
                replies["subject_reasons"][cells].tolist(),
                replies["subject_parts"][cells].tolist(),
                np.minimum(replies["subject_record_counts"][cells], MAX_RECORD_COUNT).tolist(),
                [spelling.decode(errors="ignore") for spelling in encoded_spellings],
            )
        )
        return [findings[part] for part in slice_groups(queries[is_kept], len(plans))]

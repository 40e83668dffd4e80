"""Composition of the findings of a batch of queries from the silos' replies."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.findings import (
    MAX_EXCERPTS,
    CitationFinding,
    Details,
    Findings,
    SubjectFinding,
    get_details_capacity,
)
from fedanswer.common.protocol.grades import MAX_RECORD_COUNT, Grade, Omission, PassageKind
from fedanswer.common.protocol.query import MAX_PAGE, MAX_SUBJECTS, Query
from fedanswer.common.protocol.replies import (
    MAX_EXCERPT_BYTES,
    PlanBatch,
    Records,
    get_subject_capacity,
)
from fedanswer.enclave.answering.patterns import PatternGrades, grade_patterns
from fedanswer.enclave.answering.truncation import compress_to_capacity

MAX_COMPARED_EXCERPTS = 4 * MAX_EXCERPTS  # Later passages are not checked for duplicate text.

# Plain integers, because numpy converts an enumeration's member slowly.
_POSSIBLE, _MATCH = Grade.POSSIBLE.value, Grade.MATCH.value
_MAX_OMISSION = max(Omission).value
_IS_PASSAGE = np.isin(np.arange(256), [kind for kind in PassageKind if kind])
_SUBJECT_BITS = 1 << np.arange(MAX_SUBJECTS, dtype=np.uint64)
_GRADE_SHIFTS = np.arange(2, dtype=np.uint8)


def compose_findings(
    queries: Sequence[Query],
    batch: PlanBatch,
    replies: Records,
    outcomes: NDArray[np.uint8],
    has_word_vectors: bool = False,
) -> list[Findings]:
    """Return the findings of each query, whatever bytes `replies` holds, without modifying it.

    `replies` has one row per roster silo, and only the cells of `outcomes[silo, query]` that are
    CONTRIBUTED are used. A query's findings do not depend on the rest of its batch.
    """
    is_contributed = outcomes == Outcome.CONTRIBUTED.value
    patterns = grade_patterns(queries, batch, replies, is_contributed, has_word_vectors)
    return [
        _QueryComposer(
            query, batch, replies, index, is_contributed[:, index], patterns
        ).compose_findings()
        for index, query in enumerate(queries)
    ]


class _QueryComposer:
    """One query's cells of the replies. A silo's subject grades depend only on its own reply."""

    def __init__(
        self,
        query: Query,
        batch: PlanBatch,
        replies: Records,
        index: int,
        is_contributed: NDArray[np.bool_],
        patterns: PatternGrades,
    ) -> None:
        self._replies, self._index, self._patterns = replies, index, patterns
        self._plan = plan = batch.plans[index]
        self._first_subject = batch.subject_offsets[index]
        self._text_columns = slice(*batch.text_offsets[index : index + 2])
        columns = slice(self._first_subject, self._first_subject + len(plan.subjects))
        is_released = _IS_PASSAGE[replies["kinds"][:, index]] & is_contributed[:, None]

        # [silo, slot]: the grade of each passage, and the bitmap of its record's subjects.
        self._grades = patterns.grades[:, index] * is_released
        self._subject_bitmaps = np.zeros(self._grades.shape, np.uint64)
        max_grades = np.array([_POSSIBLE if s.is_partial else _MATCH for s in query.subjects], "u1")
        # [silo, subject]: the grade of each subject's best record.
        self._subject_grades = np.minimum(replies["subject_grades"][:, columns], max_grades)
        self._omissions = np.minimum(replies["subject_omissions"][:, columns], _MAX_OMISSION)
        self._is_outdated = (replies["has_outdated_records"] != 0) & is_contributed
        if plan.subjects:
            claims = np.minimum(replies["passage_grades"][:, :, columns], max_grades)
            claims *= (claims >= _POSSIBLE) & is_released[:, :, None]
            self._subject_bitmaps = (claims > 0) @ _SUBJECT_BITS[: len(plan.subjects)]
            pattern_grades = np.minimum(self._grades, 0 if plan.is_ranking_only else _POSSIBLE)
            self._grades = np.maximum(claims.max(axis=2), pattern_grades)
            self._omissions *= is_contributed[:, None]
            self._subject_grades *= is_contributed[:, None] & (self._subject_grades >= _POSSIBLE)
            np.maximum(self._subject_grades, claims.max(axis=1), out=self._subject_grades)

    def compose_findings(self) -> Findings:
        member_grades = np.hstack((self._grades, self._subject_grades)).max(axis=1)
        member_grades *= member_grades >= _POSSIBLE
        columns = member_grades, self._subject_grades.T, self._omissions.T, self._is_outdated
        cells = np.vstack(columns).ravel()
        packed = np.packbits(cells[:, None] >> _GRADE_SHIFTS & 1, bitorder="little")
        citations = self._list_citations()
        details = Details(citations, self._list_subjects(), self._select_excerpts(citations))
        capacity = get_details_capacity(get_subject_capacity(len(self._plan.subjects)))
        compressed = compress_to_capacity(details, self._ranks, capacity)
        return Findings(packed.tobytes(), compressed, bool(citations) and self._has_next_page())

    def _list_citations(self) -> list[CitationFinding]:
        """Return records of subjects before those of the pattern, and each kind by grade.

        A silo has already ordered its records of subjects, so they share its best score. Without
        terms to rank by, the newest is first. Ties are in roster order.
        """
        replies, index = self._replies, self._index
        silos, slots = self._grades.nonzero()
        self._ranks: list[int] = []
        if not len(silos):
            return []
        scores = self._patterns.scores[:, index]
        has_subject = self._subject_bitmaps != 0
        if not self._plan.terms:
            scores = replies["months"][:, index].astype(np.float32)
        elif self._plan.subjects:
            best_scores = np.where(has_subject, scores, -np.inf).max(axis=1, keepdims=True)
            scores = np.where(has_subject, best_scores, scores)
        tiers = self._grades + has_subject
        order = np.lexsort((-scores[silos, slots], ~tiers[silos, slots]))
        silos, slots = cells = silos[order], slots[order]
        ranks = np.empty_like(silos)
        by_silo = silos.argsort(kind="stable")
        ranks[by_silo] = np.arange(len(silos)) - silos[by_silo].searchsorted(silos[by_silo])
        self._slots, self._ranks = slots.tolist(), ranks.tolist()
        # Within a tier, each member's first excerpt precedes any second one.
        order = np.lexsort((ranks, ~tiers[cells]))
        is_quotable = replies["kinds"][silos, index, slots] == PassageKind.EXCERPT.value
        self._excerpt_order = order[is_quotable[order]][:MAX_COMPARED_EXCERPTS].tolist()
        references = replies["references"][silos, index, slots]
        columns = (
            silos,
            references.view(f"V{references.shape[1]}")[:, 0],
            replies["months"][silos, index, slots],
            replies["kinds"][silos, index, slots],
            self._grades[cells],
            self._subject_bitmaps[cells],
            np.minimum(replies["record_counts"][silos, index], MAX_RECORD_COUNT),
            self._patterns.missing_terms[silos, index, slots] * ~has_subject[cells],
        )
        return list(map(CitationFinding, *(column.tolist() for column in columns)))

    def _list_subjects(self) -> list[SubjectFinding]:
        silos, subjects = (self._subject_grades >= _POSSIBLE).nonzero()
        if not len(silos):
            return []
        replies, cells = self._replies, (silos, subjects + self._first_subject)
        spellings = replies["subject_spellings"][cells]
        encoded_spellings = spellings.view(f"S{spellings.shape[1]}")[:, 0].tolist()
        return list(
            map(
                SubjectFinding,
                silos.tolist(),
                subjects.tolist(),
                replies["subject_reasons"][cells].tolist(),
                replies["subject_parts"][cells].tolist(),
                np.minimum(replies["subject_record_counts"][cells], MAX_RECORD_COUNT).tolist(),
                [spelling.decode(errors="ignore") for spelling in encoded_spellings],
            )
        )

    def _select_excerpts(self, citations: list[CitationFinding]) -> list[str]:
        """Return at most MAX_EXCERPTS distinct texts, best first, and set each `excerpt`."""
        if not citations:
            return []
        texts = self._replies["texts"][:, self._text_columns]
        indexes: dict[str, int] = {}
        text_ends = self._replies["text_ends"][:, self._index]
        for position in self._excerpt_order:
            citation, slot = citations[position], self._slots[position]
            ends = text_ends[citation.silo].tolist()
            content = texts[citation.silo, ends[slot - 1] if slot else 0 : ends[slot]].tobytes()
            text = content[:MAX_EXCERPT_BYTES].decode(errors="ignore").strip()
            if text and (len(indexes) < MAX_EXCERPTS or text in indexes):
                citation.excerpt = indexes.setdefault(text, len(indexes))
        return list(indexes)

    def _has_next_page(self) -> bool:
        """Return whether some silo's last slot is cited and may not hold its last match."""
        page, top_k = self._plan.page, self._grades.shape[1]
        counts = self._replies["record_counts"][:, self._index]
        has_more = counts >= min(page * top_k + 1, MAX_RECORD_COUNT)
        has_more |= self._subject_bitmaps[:, -1] == 0
        return page < MAX_PAGE and bool(has_more[self._grades[:, -1] > 0].any())

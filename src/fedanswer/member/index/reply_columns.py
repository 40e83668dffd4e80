"""A silo's reply to a batch of plans, as the columns in which its kernels build it.

`kernels.cells` packs them into the cells that are sent. `protocol.cells` describes the values.
"""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

from fedanswer.common.protocol.cells import (
    SPELLING_BYTES,
    TERM_CAPACITIES,
    get_full_text_size,
    get_size_class,
    get_subject_capacity,
)
from fedanswer.common.protocol.grades import REFERENCE_BYTES
from fedanswer.common.protocol.plans import Plan
from fedanswer.common.protocol.replies import PlanBatch


class BatchShape(NamedTuple):
    """The lengths of the columns' axes. The counts include padding."""

    query_count: int
    term_count: int
    subject_count: int
    text_size: int
    top_k: int


# Name, element type and axes of each column, by descending alignment. Unused cells are zero.
REPLY_COLUMNS: tuple[tuple[str, str, tuple[str | int, ...]], ...] = (
    ("passage_count", "<u8", ()),
    ("total_length", "<u8", ()),
    ("passage_frequencies", "<u4", ("term",)),
    ("negated_terms", "<u4", ("query", "slot")),
    ("denied_terms", "<u4", ("query", "slot")),
    ("lengths", "<u2", ("query", "slot")),
    ("months", "<u2", ("query", "slot")),
    ("text_ends", "<u2", ("query", "slot")),  # Cumulative, within the query's part of `texts`.
    ("silo_flags", "u1", ()),
    ("outcomes", "u1", ("query",)),
    ("page_states", "u1", ("query",)),
    ("record_counts", "u1", ("query",)),
    ("kinds", "u1", ("query", "slot")),
    ("record_flags", "u1", ("query", "slot")),
    ("references", "u1", ("query", "slot", REFERENCE_BYTES)),
    ("texts", "u1", ("text",)),
    # The pattern's features. A passage's window is its best sentence and two on each side.
    ("term_rarities", "u1", ("term",)),
    ("similarities", "u1", ("query", "slot")),
    ("sentence_coverages", "u1", ("query", "slot")),
    ("tag_scores", "u1", ("query", "slot")),
    ("term_frequencies", "u1", ("slot", "term")),
    ("term_similarities", "u1", ("slot", "term")),
    ("term_positions", "u1", ("slot", "term")),
    # The grade of each passage's record.
    ("passage_grades", "u1", ("slot", "subject")),
    # The best record of each subject in the whole index, whether or not it is released.
    ("subject_grades", "u1", ("subject",)),
    ("subject_omissions", "u1", ("subject",)),
    ("subject_reasons", "u1", ("subject",)),
    ("subject_parts", "u1", ("subject",)),
    ("subject_spellings", "u1", ("subject", SPELLING_BYTES)),
    ("subject_record_counts", "u1", ("subject",)),
)


@lru_cache(maxsize=4096)
def get_reply_dtype(shape: BatchShape) -> np.dtype[Any]:
    """Return the layout of one silo's reply to a batch."""
    sizes: dict[Any, int] = dict(
        zip(("query", "term", "subject", "text", "slot"), shape, strict=True)
    )
    fields = [
        (name, element, tuple([sizes.get(axis, axis) for axis in axes]))
        for name, element, axes in REPLY_COLUMNS
    ]
    return np.dtype(fields, align=True)


class PlanColumns(PlanBatch):
    """Plans, and where each one's items are in the columns.

    Query q owns `offsets[q]:offsets[q + 1]` of the term, subject and text axes. Its terms, then its
    cues, and its subjects come first, in the plan's order, and padding follows.
    """

    def __init__(self, plans: Sequence[Plan], top_k: int) -> None:
        terms, subjects, texts = [0], [0], [0]
        for plan in plans:
            term_count = len(plan.terms) + len(plan.cues)
            terms.append(terms[-1] + TERM_CAPACITIES[bisect_left(TERM_CAPACITIES, term_count)])
            subjects.append(subjects[-1] + get_subject_capacity(len(plan.subjects)))
            texts.append(texts[-1] + get_full_text_size(get_size_class(plan), top_k))
        super().__init__(plans, top_k)
        self.term_offsets, self.subject_offsets, self.text_offsets = terms, subjects, texts
        self.shape = BatchShape(len(plans), terms[-1], subjects[-1], texts[-1], top_k)

    def locate_query_fields(self, query_index: int) -> Iterator[tuple[str, Any]]:
        """Yield each per-query column's name, and the numpy index of `query_index` in it."""
        bounds = slice(query_index, query_index + 2)
        indexes: dict[str | int, int | slice] = {
            "query": query_index,
            "term": slice(*self.term_offsets[bounds]),
            "subject": slice(*self.subject_offsets[bounds]),
            "text": slice(*self.text_offsets[bounds]),
        }
        for name, _, axes in REPLY_COLUMNS:
            if axes:
                yield name, tuple(indexes.get(axis, slice(None)) for axis in axes)

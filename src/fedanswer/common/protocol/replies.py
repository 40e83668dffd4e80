"""A silo's reply to a batch of plans.

It is one numpy record whose dtype, and therefore size, depends only on the plans' size classes.
Both sides process whole columns, so the interpreter does no work per passage.
"""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.grades import REFERENCE_BYTES
from fedanswer.common.protocol.plans import Plan
from fedanswer.common.protocol.query import MAX_PATTERN_TERMS, MAX_SUBJECTS

TERM_CAPACITIES = (8, MAX_PATTERN_TERMS)
SUBJECT_CAPACITIES = (0, 4, 16, MAX_SUBJECTS)
MAX_EXCERPT_BYTES = 704
SUBJECT_EXCERPT_BYTES = 512  # The share of each passage in the text slot of a plan with subjects.
SPELLING_BYTES = 48
RARITY_SCALE = 16
OWN_TERM_WEIGHT = 0.35  # Beside cues, because a record that rules a pattern out has its words too.
MAX_PHRASE_DISTANCE = 2  # Between the `term_positions` of two words of one phrase.

Records = NDArray[Any]


class BatchShape(NamedTuple):
    """The public values that determine a reply's size. The counts include padding."""

    query_count: int
    term_count: int
    subject_count: int
    text_size: int
    top_k: int


# Name, element type and axes of each column, by descending alignment. Unused cells are zero.
REPLY_COLUMNS: tuple[tuple[str, str, tuple[str | int, ...]], ...] = (
    ("passage_count", "<u8", ()),  # Of the silo's whole index.
    ("total_length", "<u8", ()),  # The sum of the lengths of those passages, in terms.
    ("passage_frequencies", "<u4", ("term",)),  # Passages of the silo that hold the term.
    ("negated_terms", "<u4", ("query", "slot")),  # Bit i: the word closest to term i is negated.
    ("denied_terms", "<u4", ("query", "slot")),  # The most terms that any one sentence negates.
    ("lengths", "<u2", ("query", "slot")),  # Of the whole passage, in terms.
    ("months", "<u2", ("query", "slot")),  # 12 * year + month - 1, or 0 for an undated record.
    ("text_ends", "<u2", ("query", "slot")),  # Cumulative, from the start of the query's text slot.
    ("silo_flags", "u1", ()),  # `SiloFlag` values.
    ("outcomes", "u1", ("query",)),  # `Outcome` values.
    ("page_states", "u1", ("query",)),  # `PageState` values.
    ("record_counts", "u1", ("query",)),  # Records of any subject, up to MAX_RECORD_COUNT.
    ("kinds", "u1", ("query", "slot")),  # `PassageKind` values, best passage first.
    ("record_flags", "u1", ("query", "slot")),  # `RecordFlag` values.
    ("references", "u1", ("query", "slot", REFERENCE_BYTES)),  # Distinct within a query.
    ("texts", "u1", ("text",)),  # Finished excerpts, as masked UTF-8.
    # The pattern's features. A passage's window is its best sentence and two on each side.
    ("term_rarities", "u1", ("term",)),  # RARITY_SCALE times the term's IDF in general English.
    ("similarities", "u1", ("query", "slot")),  # 255 * cosine of the best sentence.
    ("sentence_coverages", "u1", ("query", "slot")),  # 255 * its share that the pattern covers.
    ("term_frequencies", "u1", ("slot", "term")),  # In the whole passage.
    ("term_similarities", "u1", ("slot", "term")),  # Of the window's closest word; 255 if equal.
    ("term_positions", "u1", ("slot", "term")),  # Of that word in the passage, modulo 256.
    # The grade of each passage's record.
    ("passage_grades", "u1", ("slot", "subject")),
    # The best record of each subject in the whole index, whether or not it is released.
    ("subject_grades", "u1", ("subject",)),  # `Grade` values.
    ("subject_omissions", "u1", ("subject",)),  # `Omission` values.
    ("subject_reasons", "u1", ("subject",)),  # `Reason` flags.
    ("subject_parts", "u1", ("subject",)),  # Bit i: `SubjectPlan.parts[i]` was found.
    ("subject_spellings", "u1", ("subject", SPELLING_BYTES)),  # The name as found, in UTF-8.
    ("subject_record_counts", "u1", ("subject",)),  # Of that grade, up to MAX_RECORD_COUNT.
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


def get_subject_capacity(subject_count: int) -> int:
    """Return the size class of a plan with `subject_count` subjects."""
    return SUBJECT_CAPACITIES[bisect_left(SUBJECT_CAPACITIES, subject_count)]


class PlanBatch:
    """Plans, and where each one's cells are in a reply.

    Query q owns `offsets[q]:offsets[q + 1]` of the term, subject and text axes. Its terms, then its
    cues, and its subjects come first, in the plan's order, and padding follows.
    """

    __slots__ = ("plans", "shape", "subject_offsets", "term_offsets", "text_offsets")

    def __init__(self, plans: Sequence[Plan], top_k: int) -> None:
        terms, subjects, texts = [0], [0], [0]
        subject_text_size = max(MAX_EXCERPT_BYTES, top_k * SUBJECT_EXCERPT_BYTES)
        for plan in plans:
            term_count = len(plan.terms) + len(plan.cues)
            terms.append(terms[-1] + TERM_CAPACITIES[bisect_left(TERM_CAPACITIES, term_count)])
            subjects.append(subjects[-1] + get_subject_capacity(len(plan.subjects)))
            texts.append(texts[-1] + (subject_text_size if plan.subjects else MAX_EXCERPT_BYTES))
        self.plans = plans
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

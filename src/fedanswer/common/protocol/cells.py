"""A cell: one silo's reply to one query. Its size depends only on the plan's size class.

A cell has a head, each subject's grades, the features of the pattern, and then an area of fixed
size. The area holds the used passage slots, the subjects' spellings and the excerpts, in this
order. For a member with full excerpts, the area continues in an extension. Unused bytes are zero.
"""

from bisect import bisect_left
from functools import cache
from typing import Any, NamedTuple

import numpy as np

from fedanswer.common.protocol.grades import REFERENCE_BYTES
from fedanswer.common.protocol.plans import Plan
from fedanswer.common.protocol.query import MAX_PATTERN_TERMS, MAX_SUBJECTS

TERM_CAPACITIES = (8, MAX_PATTERN_TERMS)
SUBJECT_CAPACITIES = (0, 1, 4, 16, MAX_SUBJECTS)
MAX_EXCERPT_BYTES = 704
SUBJECT_EXCERPT_BYTES = 512  # The least share of each passage in the full text.
COMPACT_EXCERPT_BYTES = 160  # In the code of `excerpt_code`, which holds about 250 characters.
SPELLING_BYTES = 48
RARITY_SCALE = 16
# A tag score is TAG_SCORE_SCALE * (log odds - MIN_TAG_LOG_ODDS), or 0 for lower log odds.
MIN_TAG_LOG_ODDS, TAG_SCORE_SCALE = -4, 14
CLEARED_TAG_SCORE = 1  # Instead: it has the topic, but as routine business or a cleared alert.
MAX_PHRASE_DISTANCE = 2  # Between the `term_positions` of two words of one phrase.

HEAD_DTYPE = np.dtype(
    [
        ("outcomes", "u1"),  # `Outcome` values.
        ("slot_counts", "u1"),  # The released passages.
        ("has_subjects", "u1"),  # Some subject has a grade or an omission.
        ("silo_flags", "u1"),  # `SiloFlag` values.
        ("page_states", "u1"),  # `PageState` values.
        ("record_counts", "u1"),  # Records of any subject, up to MAX_RECORD_COUNT.
    ]
)
SLOT_DTYPE = np.dtype(
    [
        ("kinds", "u1"),  # `PassageKind` values, best passage first.
        ("record_flags", "u1"),  # `RecordFlag` values, and the party's attributes.
        ("months", "<u2"),  # 12 * year + month - 1, or 0 for an undated record.
        ("text_ends", "<u2"),  # Cumulative, from the end of the spellings.
        ("references", f"V{REFERENCE_BYTES}"),  # Distinct within a cell.
    ]
)


class TermClass(NamedTuple):
    """Capacities. `term_count` has the words and then the cues, and `word_count` only the words."""

    term_count: int
    word_count: int
    is_graded: bool  # Otherwise the words only rank the subjects' records.


_SHORT, _LONG = TERM_CAPACITIES
TERM_CLASSES = (
    TermClass(0, 0, False),
    TermClass(_SHORT, _SHORT, False),
    TermClass(_LONG, _LONG, False),
    TermClass(_SHORT, _SHORT, True),
    TermClass(_LONG, _SHORT, True),
    TermClass(_LONG, _LONG, True),
)
# A size class is an index into this.
SIZE_CLASSES = tuple((terms, count) for terms in TERM_CLASSES for count in SUBJECT_CAPACITIES)


class CellLayout(NamedTuple):
    """The subjects follow the head. Offsets are from the start of the cell."""

    features_offset: int
    area_offset: int
    size: int
    extension_size: int


def get_subject_capacity(subject_count: int) -> int:
    return SUBJECT_CAPACITIES[bisect_left(SUBJECT_CAPACITIES, subject_count)]


def get_size_class(plan: Plan) -> int:
    word_count, index = len(plan.terms), 0
    if word_count:
        index = 1 + (word_count > _SHORT)
        if not plan.is_ranking_only:
            index += 2 + (word_count + len(plan.cues) > _SHORT)
    return index * len(SUBJECT_CAPACITIES) + bisect_left(SUBJECT_CAPACITIES, len(plan.subjects))


def get_full_text_size(size_class: int, top_k: int) -> int:
    """Return the bytes of all excerpts in a cell of a member with full excerpts.

    The enclave may list any passage of a pattern, so each has room for an excerpt.
    """
    terms, subject_capacity = SIZE_CLASSES[size_class]
    if terms.is_graded and not subject_capacity:
        return MAX_EXCERPT_BYTES + max(top_k - 1, 0) * SUBJECT_EXCERPT_BYTES
    return max(MAX_EXCERPT_BYTES, top_k * SUBJECT_EXCERPT_BYTES * (subject_capacity > 0))


def get_compact_text_size(size_class: int) -> int:
    """Return the bytes of an area beyond its slots.

    A subject is mostly in one record, whose excerpt also gets the two unused slots. The spelling
    of the first subject is at the expense of the excerpt.
    """
    terms, subject_capacity = SIZE_CLASSES[size_class]
    unused_size = 0 if terms.is_graded else 2 * SLOT_DTYPE.itemsize
    return COMPACT_EXCERPT_BYTES - unused_size + SPELLING_BYTES * max(subject_capacity - 1, 0)


@cache
def get_subject_dtype(top_k: int) -> np.dtype[Any]:
    """Describes a subject's best record in the whole index, whether or not it is released."""
    return np.dtype(
        [
            ("subject_grades", "u1"),  # `Grade` values.
            ("subject_omissions", "u1"),  # `Omission` values.
            ("subject_reasons", "u1"),  # `Reason` flags.
            ("subject_parts", "u1"),  # Bit i: `SubjectPlan.parts[i]` was found.
            ("subject_record_counts", "u1"),  # Of that grade, up to MAX_RECORD_COUNT.
            ("spelling_sizes", "u1"),  # Of the name as found, in UTF-8.
            ("passage_grades", "u1", (top_k,)),  # The grade of each slot's record.
        ]
    )


@cache
def get_features_dtype(terms: TermClass, top_k: int) -> np.dtype[Any]:
    """A passage's window is its best sentence and two on each side."""
    if not terms.term_count:
        return np.dtype([])
    slot: list[tuple[Any, ...]] = [
        ("lengths", "<u2"),  # Of the whole passage, in terms.
        ("similarities", "u1"),  # 255 * cosine of the best sentence.
        ("term_frequencies", "u1", (terms.term_count,)),  # In the whole passage.
        ("term_similarities", "u1", (terms.word_count,)),  # Of the window's closest word.
    ]
    if terms.is_graded:
        bitmap = f"<u{terms.term_count // 8}"
        slot += [
            ("sentence_coverages", "u1"),  # 255 * the sentence's share that the pattern covers.
            ("tag_scores", "u1"),  # That it reports the typology of the cues.
            ("term_positions", "u1", (terms.word_count,)),  # Of those words, modulo 256.
            ("negated_terms", bitmap),  # Bit i: the word closest to term i is negated.
            ("denied_terms", bitmap),  # The most terms that any one sentence negates.
        ]
    return np.dtype(
        [
            ("passage_count", "<u4"),  # Of the silo's whole index.
            ("total_length", "<u8"),  # The sum of the lengths of those passages, in terms.
            ("passage_frequencies", "<u4", (terms.term_count,)),  # Passages that hold the term.
            ("term_rarities", "u1", (terms.term_count,)),  # RARITY_SCALE * its IDF in English.
            ("slots", slot, (top_k,)),
        ]
    )


@cache
def list_cell_layouts(top_k: int) -> tuple[CellLayout, ...]:
    """Return the layout of each size class."""
    layouts = []
    for size_class, (terms, capacity) in enumerate(SIZE_CLASSES):
        features_offset = HEAD_DTYPE.itemsize + capacity * get_subject_dtype(top_k).itemsize
        area_offset = features_offset + get_features_dtype(terms, top_k).itemsize
        text_size = get_compact_text_size(size_class)
        size = area_offset + top_k * SLOT_DTYPE.itemsize + text_size
        extension_size = (
            get_full_text_size(size_class, top_k) + SPELLING_BYTES * capacity - text_size
        )
        layouts.append(CellLayout(features_offset, area_offset, size, extension_size))
    return tuple(layouts)

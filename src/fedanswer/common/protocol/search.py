"""Columnar plans and replies: what an aggregator and a silo exchange for one batch of queries.

Each is one numpy record whose dtype, and therefore size, depends only on the public `BatchShape`.
Both sides process whole columns, so the interpreter does no work per passage.
"""

from collections.abc import Iterator, Sequence
from enum import IntEnum, IntFlag
from functools import lru_cache
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol import findings

TERM_CAPACITIES = (16, 64, 512)
KEYWORD_BYTES_PER_TERM = 12
MAX_IDENTIFIERS = 64
MAX_PHRASE_TERMS = 255
PASSAGE_TEXT_BYTES = findings.MAX_EXCERPT_BYTES
PASSAGE_SENTENCES = 8
REFERENCE_BYTES = findings.REFERENCE_BYTES
NO_IDENTIFIER = 255
# Silos rank by a power of the IDF: 1, plus 1 for each of these that the ranking terms outnumber.
# The routine words of a long question would otherwise fill the top k.
IDF_EXPONENT_STEPS = (4, 32, 64, 96)
MIN_DAY = -(2**31)
MAX_DAY = 2**31 - 1

Records = NDArray[Any]


class Filter(IntFlag):
    """The filters that a plan uses. A silo must not search a plan with a bit it does not know."""

    CREATED_AT = 1


class Plan(msgspec.Struct, frozen=True):
    """What silos learn of one question. A term is a non-zero 64-bit hash from the analyzer.

    `terms` are distinct and only rank. Each of `identifiers` (names included) is a tuple of
    alternative phrases, and a phrase is a tuple of terms. A passage holds the identifier if one
    phrase's terms are consecutive in one of its sentences. If there are identifiers, only passages
    that hold at least one are returned, unless `is_identifier_optional`: then the best other
    passages fill the remaining slots. Days count from 1970-01-01 UTC, bounds included.
    `keywords` are the searched words in sorted order, for silos with an embedding model.
    """

    terms: tuple[int, ...]
    identifiers: tuple[tuple[tuple[int, ...], ...], ...] = ()
    keywords: str = ""
    first_day: int = MIN_DAY
    last_day: int = MAX_DAY
    is_identifier_optional: bool = False

    def __post_init__(self) -> None:
        if any(len(p) > MAX_PHRASE_TERMS for phrases in self.identifiers for p in phrases):
            message = f"A name or identifier has more than {MAX_PHRASE_TERMS} words"
            raise RefusalError("invalid_question", message)

    @property
    def term_capacity(self) -> int:
        """The smallest of TERM_CAPACITIES that holds all terms and phrase terms."""
        count = len(self.terms) + sum(len(p) for phrases in self.identifiers for p in phrases)
        return next(capacity for capacity in TERM_CAPACITIES if count <= capacity)


class BatchShape(NamedTuple):
    """The public values that determine frame sizes. `term_count` includes padding."""

    query_count: int
    term_count: int
    top_k: int


class PassageKind(IntEnum):
    """The content of one passage slot."""

    PADDING = 0
    EXCERPT = 1
    MATCH_ONLY = 2


@lru_cache(maxsize=1024)
def get_plans_dtype(shape: BatchShape) -> np.dtype[Any]:
    """Return the layout of a batch of plans.

    Query q owns the term columns `term_offsets[q]:term_offsets[q + 1]`: its ranking terms, then its
    phrases' terms, then zeros. `term_identifiers` is a phrase term's identifier index, otherwise
    NO_IDENTIFIER. `term_positions` is its position in the phrase, so 0 starts a new phrase.
    """
    queries, terms = (shape.query_count,), (shape.term_count,)
    return np.dtype(
        [
            ("terms", "<u8", terms),
            ("term_offsets", "<i4", (shape.query_count + 1,)),
            ("filters", "<u4", queries),
            ("first_days", "<i4", queries),
            ("last_days", "<i4", queries),
            ("term_identifiers", "u1", terms),
            ("term_positions", "u1", terms),
            ("is_identifier_optional", "u1", queries),
        ],
        align=True,
    )


@lru_cache(maxsize=1024)
def get_reply_dtype(shape: BatchShape) -> np.dtype[Any]:
    """Return the layout of one silo's reply to a batch. Unused slots are zero.

    Statistics describe a whole indexed passage; `texts` holds only its best run of consecutive
    sentences. Bit i of an identifier bitmap stands for `Plan.identifiers[i]`.
    """
    queries, terms, top_k = shape
    return np.dtype(
        [
            ("passage_count", "<u8"),  # Of the silo's whole index.
            ("total_length", "<u8"),  # Sum of the lengths of those passages, in terms.
            ("held_identifiers", "<u8", (queries,)),  # Over all releasable passages, not the top k.
            ("passage_identifiers", "<u8", (queries, top_k)),
            ("passage_frequencies", "<u4", (terms,)),  # Passages of the silo that hold the term.
            ("lengths", "<u2", (queries, top_k)),
            ("sentence_ends", "<u2", (queries, top_k, PASSAGE_SENTENCES)),  # Offsets into `texts`.
            ("outcomes", "u1", (queries,)),  # `Outcome` values.
            ("kinds", "u1", (queries, top_k)),  # `PassageKind` values.
            ("similarities", "u1", (queries, top_k)),  # 255 * cosine; 0 without embeddings.
            ("term_frequencies", "u1", (top_k, terms)),
            ("term_sentences", "u1", (top_k, terms)),  # Bit i: sentence i of `texts` has the term.
            ("references", "u1", (queries, top_k, REFERENCE_BYTES)),  # Distinct within a query.
            ("texts", "u1", (queries, top_k, PASSAGE_TEXT_BYTES)),  # Masked UTF-8.
        ],
        align=True,
    )


def locate_query_fields(
    plans: Records, reply: Records, query_index: int
) -> Iterator[tuple[str, Any]]:
    """Yield each per-query field of `reply`, and the numpy index of `query_index` in that field."""
    term_fields = ("passage_frequencies", "term_frequencies", "term_sentences")
    columns = np.s_[..., slice(*plans["term_offsets"][query_index : query_index + 2])]
    for name in reply.dtype.names or ():
        if reply[name].ndim:
            yield name, columns if name in term_fields else query_index


def pack_plans(plans: Sequence[Plan], top_k: int) -> tuple[BatchShape, Records]:
    """Return the shape of `plans` and their zero-dimensional record."""
    capacities = [plan.term_capacity for plan in plans]
    shape = BatchShape(len(plans), sum(capacities), top_k)
    columns: list[tuple[int, int, int]] = []
    offsets = [0]
    for plan, capacity in zip(plans, capacities, strict=True):
        columns += [(term, NO_IDENTIFIER, 0) for term in plan.terms]
        for index, phrases in enumerate(plan.identifiers):
            for phrase in phrases:
                columns += [(term, index, position) for position, term in enumerate(phrase)]
        offsets.append(offsets[-1] + capacity)
        columns += [(0, NO_IDENTIFIER, 0)] * (offsets[-1] - len(columns))
    record = np.zeros((), get_plans_dtype(shape))
    terms, record["term_identifiers"], record["term_positions"] = zip(*columns, strict=True)
    record["terms"] = np.array(terms, np.uint64)
    record["term_offsets"] = offsets
    record["first_days"] = [plan.first_day for plan in plans]
    record["last_days"] = [plan.last_day for plan in plans]
    record["is_identifier_optional"] = [plan.is_identifier_optional for plan in plans]
    is_dated = (record["first_days"] != MIN_DAY) | (record["last_days"] != MAX_DAY)
    record["filters"] = is_dated * Filter.CREATED_AT.value
    return shape, record

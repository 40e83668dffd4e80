"""The order of the cited passages, and the whole sentences that each one's excerpt spans."""

from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.search import (
    PASSAGE_SENTENCES,
    PASSAGE_TEXT_BYTES,
    PassageKind,
    Records,
)
from fedanswer.enclave.answering.features import SENTENCE_BITS, Indexes
from fedanswer.enclave.answering.questions import QuestionKind
from fedanswer.enclave.answering.scoring import ScoredGroup

# An excerpt is the best sentence, extended to the terms that it lacks if they have this share of
# the heaviest term's weight.
MIN_TERM_SHARE = 0.4

_HIGHEST_BITS = np.array([bitmap.bit_length() - 1 for bitmap in range(256)])
_LOWEST_BITS = _HIGHEST_BITS[[bitmap & -bitmap for bitmap in range(256)]]
_PREFIX_OFFSETS = np.arange(8)[:, None]


class Citations(NamedTuple):
    """One query's citations, best first, and their excerpts, each member's best one first."""

    silos: list[int]
    references: bytes
    # Rows of (citation number, silo, slot, start, stop, next stop). The last is the end of the next
    # sentence for an IDENTIFIER question, and otherwise equals stop.
    spans: Indexes
    prefixes: list[int]  # The first eight bytes of each span.


def list_citations(replies: Records, group: ScoredGroup) -> Iterator[Citations]:
    """Yield the citations of each query of `group`. Ties are in roster order."""
    cells = np.flatnonzero(group.is_cited)
    rows, passages = np.divmod(cells, group.is_cited.shape[1])
    passages = passages[np.lexsort((-group.scores.take(cells), rows))]
    silos, slots = np.divmod(passages, replies["kinds"].shape[2])
    index = silos, np.take(group.queries, rows), slots
    references = replies["references"][index]
    starts, stops, next_stops = _locate_excerpts(
        replies["sentence_ends"][index], group, rows, passages
    )
    prefixes = replies["texts"][*index, np.minimum(starts + _PREFIX_OFFSETS, stops - 1)]

    row_bounds = np.arange(len(group.queries) + 1)
    offsets = rows.searchsorted(row_bounds)
    numbers = np.arange(1, len(rows) + 1) - offsets[rows]
    is_excerpt = (replies["kinds"][index] == PassageKind.EXCERPT.value) & (starts < stops)
    order = _order_excerpts(rows, silos, is_excerpt, len(replies))
    spans = np.array([numbers, silos, slots, starts, stops, next_stops]).T[order]
    prefix_values = prefixes.T.take(order, axis=0).view(np.int64).ravel().tolist()
    span_offsets = rows[order].searchsorted(row_bounds)
    for (start, stop), (first, last) in zip(
        pairwise(offsets.tolist()), pairwise(span_offsets.tolist()), strict=True
    ):
        yield Citations(
            silos[start:stop].tolist(),
            references[start:stop].tobytes(),
            spans[first:last],
            prefix_values[first:last],
        )


def _order_excerpts(
    rows: Indexes, silos: Indexes, is_excerpt: NDArray[np.bool_], silo_count: int
) -> Indexes:
    """Return the indexes of the excerpts by row, with each silo's first before any second."""
    (indexes,) = is_excerpt.nonzero()
    members = (rows * silo_count + silos)[indexes]
    first_indexes = np.full(members.max(initial=0) + 1, len(rows))
    np.minimum.at(first_indexes, members, indexes)
    sort_keys = 2 * rows[indexes] + (first_indexes[members] != indexes)
    order: Indexes = indexes[sort_keys.argsort(kind="stable")]
    return order


def _locate_excerpts(
    sentence_ends: NDArray[np.uint16], group: ScoredGroup, rows: Indexes, passages: Indexes
) -> tuple[Indexes, Indexes, Indexes]:
    """Return the start, stop and next stop of the excerpt of each of the cited `passages`."""
    ends = np.minimum(sentence_ends, PASSAGE_TEXT_BYTES, dtype=np.intp)
    if group.kind is QuestionKind.FACT:
        last = ends.argmax(axis=1)
        first = np.zeros_like(last)
    else:
        best_bits = SENTENCE_BITS[group.weights_by_sentence[rows, :, passages].argmax(axis=1)]
        weights = group.term_weights
        is_important = weights > MIN_TERM_SHARE * weights.max(axis=1, keepdims=True)
        term_sentences = group.term_sentences[rows, :, passages]
        term_sentences *= (term_sentences & best_bits == 0) & is_important.take(rows, axis=0)
        bitmaps = best_bits[:, 0] | np.bitwise_or.reduce(term_sentences.T.copy())
        first, last = _LOWEST_BITS.take(bitmaps), _HIGHEST_BITS.take(bitmaps)
    indexes = np.arange(len(ends))
    starts, stops = ends[indexes, first - 1] * (first > 0), ends[indexes, last]
    if group.kind is not QuestionKind.IDENTIFIER:
        return starts, stops, stops
    return starts, stops, np.maximum(ends[indexes, (last + 1) % PASSAGE_SENTENCES], stops)

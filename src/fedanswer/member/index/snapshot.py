"""Immutable views of a collection. A search reads one snapshot and takes no lock."""

import math
from collections import Counter
from collections.abc import Sequence
from functools import cached_property
from typing import Self

import numpy as np

from fedanswer.member.index.arrays import get_workspace
from fedanswer.member.index.kernels.deletions import subtract_passages
from fedanswer.member.index.kernels.dictionary import find_documents, mark_live_passages
from fedanswer.member.index.kernels.layout import (
    ABSENT,
    CHUNK_PASSAGES,
    LENGTH_CLASS_COUNT,
    MAX_FREQUENCY,
    MAX_SCORE,
    MAX_TERM_WORDS,
    MIN_DAY,
    SEGMENT_DTYPE,
    Array,
    Columns,
)
from fedanswer.member.index.kernels.patterns import find_term_words
from fedanswer.member.index.segment import Segment
from fedanswer.member.index.types import OUTDATED_FLAG, TOMBSTONE_FLAG
from fedanswer.member.vectors.table import load_word_table

# With the usual b = 0.75, short chance matches can displace a long record that has every word.
BM25_K1, BM25_B = 1.2, 0.5
# Eight classes for each doubling, which is the resolution of Lucene's length norms.
LENGTH_CLASS_LIMITS = 16 * 2 ** (np.arange(LENGTH_CLASS_COUNT + 1) / 8) - 16
_MAX_SUBTRACTED_COUNT = 1000  # After more deletions, a segment's sources are counted again.


class SegmentView:
    """A segment with its deletion masks. `deleted_at` is the Unix time of the oldest deletion.

    Kernels see `passage_frequencies` and `totals` without the deleted passages, and `totals` ends
    with the number of the others. `previous` is a view of the segment with fewer deletions.
    """

    def __init__(
        self,
        segment: Segment,
        is_live: Array | None = None,
        deleted_at: float = math.inf,
        previous: "SegmentView | None" = None,
        is_searchable: bool = False,
    ) -> None:
        columns = segment.columns
        self.segment, self.deleted_at = segment, deleted_at
        self.is_live = np.ones(segment.document_count, np.bool_) if is_live is None else is_live
        self.document_count = int(np.count_nonzero(self.is_live))
        self.outdated_documents = np.flatnonzero(
            self.is_live & (columns.document_types >= OUTDATED_FLAG)
        )
        self._live_passages = np.zeros(len(columns.passage_days) // 64, np.int64)
        documents = columns.passage_documents[: 0 if segment.fingerprint is None else None]
        self.passage_count = mark_live_passages(self.is_live, documents, self._live_passages)
        self._term_words: Array = previous._term_words if previous else _list_term_words(segment)
        self._classes: Array = previous._classes if previous else _list_length_classes(segment)
        self._undated_passages: Array = (
            previous._undated_passages
            if previous
            else np.packbits(columns.passage_days == MIN_DAY, bitorder="little").view(np.int64)
        )
        self.has_undated_records = bool((self._undated_passages & self._live_passages).any())
        self._frequencies: Array = columns.passage_frequencies
        if previous and is_searchable:
            self._frequencies = previous._frequencies.copy()
        self.totals = np.array([*(columns.totals.tolist() or [0, 0]), self.passage_count], np.int32)
        addresses = list(segment.column_addresses)
        addresses[Columns._fields.index("totals")] = self.totals.ctypes.data
        addresses[Columns._fields.index("passage_frequencies")] = self._frequencies.ctypes.data
        self.table_row = (
            addresses,
            0,
            segment.passage_count,
            len(self._live_passages),
            len(columns.reference_slots),
            len(columns.term_slots),
            len(columns.bitmap_offsets) - 1,
            len(columns.name_buckets) - 1,
            len(columns.pair_bitmaps) // max(len(self._live_passages), 1),
            len(columns.tag_postings),
            segment.is_compressed,
            len(columns.block_offsets) - 1,
            columns.passage_days[: len(documents)].max(initial=MIN_DAY),
            self.is_live.ctypes.data,
            self._live_passages.ctypes.data,
            segment.arrival_times.ctypes.data,
            segment.arrival_times.max(initial=0),
            self._term_words.ctypes.data,
            self._classes.ctypes.data,
        )
        if previous and is_searchable:
            self._subtract_passages(previous)

    @cached_property
    def source_counts(self) -> Counter[int]:
        """The number of live documents, without tombstones, of each of `Segment.source_keys`."""
        is_held = self.is_live & (self.segment.columns.document_types & TOMBSTONE_FLAG == 0)
        keys, counts = np.unique(self.segment.source_keys[is_held], return_counts=True)
        return Counter(dict(zip(keys.tolist(), counts.tolist(), strict=True)))

    def delete_documents(
        self, documents: Array, deleted_at: float, is_searchable: bool = True
    ) -> Self:
        """Return a view without `documents`. Kernels read only an index that `is_searchable`."""
        if not len(documents):
            return self
        is_live = self.is_live.copy()
        is_live[documents] = False
        deleted_at = min(deleted_at, self.deleted_at)
        view = type(self)(self.segment, is_live, deleted_at, self, is_searchable)
        if "source_counts" in vars(self) and len(documents) <= _MAX_SUBTRACTED_COUNT:
            deleted = np.array([*set(documents[self.is_live[documents]].tolist())], np.int64)
            deleted = deleted[self.segment.columns.document_types[deleted] & TOMBSTONE_FLAG == 0]
            deleted_counts = Counter(self.segment.source_keys[deleted].tolist())
            view.source_counts = self.source_counts - deleted_counts
        return view

    def _subtract_passages(self, previous: "SegmentView") -> None:
        deleted = (previous._live_passages & ~self._live_passages).view(np.uint8)
        indexes = np.flatnonzero(np.unpackbits(deleted, bitorder="little"))
        table = np.array([self.table_row], SEGMENT_DTYPE)
        length = subtract_passages(table, indexes, self._frequencies, get_workspace())
        self.totals[0] = previous.totals[0] - length


class Snapshot:
    """The segments at one commit, newest first. A reference is live in at most one of them.

    `table` holds raw addresses, so a caller keeps the snapshot alive while a kernel reads it.
    `passage_count` and `total_length` include deleted passages.
    """

    def __init__(self, views: Sequence[SegmentView]) -> None:
        self.views = tuple(views)
        self.table = np.array([view.table_row for view in views], SEGMENT_DTYPE)
        self.table["location"] = np.arange(len(views)) << 32
        self.passage_count = sum(view.segment.passage_count for view in views)
        self.total_length = sum(int(view.segment.columns.totals[0]) for view in views)
        self.record_bytes = sum(view.segment.record_bytes for view in views)
        self.paged_segments = [view.segment for view in views if view.segment.paged_memory]
        self.outdated_count = sum(len(view.outdated_documents) for view in views)
        self.has_undated_records = any(view.has_undated_records for view in views)
        live_length = sum(int(view.totals[0]) for view in views)
        live_count = sum(view.passage_count for view in views)
        self.saturations = _compute_saturations(live_length / max(live_count, 1))

    def find_documents(
        self, references: Array, older: "Snapshot | None" = None
    ) -> tuple[Array, Array]:
        """Return each reference's location or ABSENT, and digest. Skip the segments of `older`."""
        table = self.table
        if older is not None:
            skipped = {view.segment for view in older.views}
            table = table[[view.segment not in skipped for view in self.views]]
        locations, digests = np.full(len(references), ABSENT), np.zeros(len(references), np.uint64)
        find_documents(table, references, locations, digests)
        return locations, digests


def _list_term_words(segment: Segment) -> Array:
    """Return the word table's rows of the most frequent terms, which no model changes."""
    terms = segment.columns.term_hashes[: 0 if segment.fingerprint is None else MAX_TERM_WORDS]
    words = np.empty(len(terms), np.uint16)
    find_term_words(load_word_table(), terms, words)
    return words


def _list_length_classes(segment: Segment) -> Array:
    """Return each passage's length class if `kernels.small_segments` ranks `segment`."""
    is_small = segment.fingerprint is not None and segment.passage_count <= CHUNK_PASSAGES
    sizes = np.diff(segment.columns.class_offsets[: None if is_small else 0])
    return np.repeat(np.arange(len(sizes), dtype=np.uint8), sizes)


def _compute_saturations(mean_length: float) -> Array:
    """Return BM25's factor for each length class and frequency, as a fraction of MAX_SCORE.

    A second table of that shape follows, which counts any frequency in full (`kernels.sentences`).
    """
    lengths = (LENGTH_CLASS_LIMITS[:-1, None] + LENGTH_CLASS_LIMITS[1:, None]) / 2
    norms = BM25_K1 * (1 - BM25_B + BM25_B * lengths / max(mean_length, 1))
    frequencies = np.arange(MAX_FREQUENCY + 1)
    saturations = np.ceil(MAX_SCORE * frequencies / (frequencies + norms))
    return np.concatenate([saturations, MAX_SCORE * np.sign(saturations)]).astype(np.int32)

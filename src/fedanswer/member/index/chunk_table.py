"""A cache of the analysis of each distinct chunk, in arrays that compiled code reads.

A Python dictionary of a large vocabulary would cost as much as all the rest of an import
(journal/analyzer-speed.md).
"""

import secrets
import threading
from array import array

import numpy as np

from fedanswer.member.index.arrays import create_slots
from fedanswer.member.index.kernels.analysis import Chunks, intern_chunks, split_chunks
from fedanswer.member.index.kernels.dictionary import fill_slots
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.text.chunks import analyze_chunk

MAX_ENTRIES = 600_000  # About 40 MiB. A fuller table is emptied.


class ChunkTable:
    """The flags and terms of the chunks that this process has seen. It is thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._seed = secrets.randbits(63)  # So that no text can be written to collide.
        self._clear_entries()

    def analyze_chunks(self, text: bytes, sentence_offsets: Array) -> tuple[Chunks, Array, Array]:
        """Return the chunks of `text`, and the `entry_offsets` and `entry_terms` of TermSources.

        `sentence_offsets` are converted from bytes to chunks.
        """
        chunks = Chunks(*np.empty((4, len(text) + 1), np.int64))
        count = split_chunks(np.frombuffer(text, np.uint8), self._seed, sentence_offsets, chunks)
        chunks = Chunks(chunks.starts[: count + 1], *[column[:count] for column in chunks[1:]])
        new = np.empty(count, np.int64)
        with self._lock:
            self._reserve_entries(count)
            arguments = self._slots, self._hashes, self._count, new
            try:
                new = new[: intern_chunks(chunks.entries, *arguments)]
                spans = zip(chunks.starts[new].tolist(), chunks.ends[new].tolist(), strict=True)
                self._add_entries([text[start:end].decode() for start, end in spans])
            except BaseException:
                self._clear_entries()  # Some slots name entries that were not added.
                raise
            chunks.flags[:] |= self._flags[chunks.entries]
            return chunks, self._offsets, self._terms

    def _clear_entries(self) -> None:
        self._slots, self._hashes = create_slots(0), np.empty(0, np.uint64)
        self._flags, self._terms = np.empty(0, np.int32), np.empty(0, np.uint64)
        self._offsets, self._count = np.zeros(1, np.int32), 0

    def _reserve_entries(self, count: int) -> None:
        if self._count > MAX_ENTRIES:
            self._clear_entries()
        if self._count + count > len(self._hashes):
            hashes, capacity = self._hashes[: self._count], 2 * self._count + count
            self._slots, self._hashes = create_slots(capacity), np.empty(capacity, np.uint64)
            self._hashes[: len(hashes)] = hashes
            fill_slots(hashes, self._slots)

    def _add_entries(self, chunks: list[str]) -> None:
        flags, offsets, terms = array("i"), array("i"), array("Q")
        for chunk in chunks:
            chunk_flags, word_terms, auxiliary_terms = analyze_chunk(chunk)
            flags.append(chunk_flags)
            terms.fromlist(word_terms)
            offsets.append(len(terms))
            terms.fromlist(auxiliary_terms)
            offsets.append(len(terms))
        term_count = int(self._offsets[2 * self._count])
        self._flags = _append_values(self._flags, self._count, np.asarray(flags))
        self._offsets = _append_values(
            self._offsets, 2 * self._count + 1, np.asarray(offsets) + term_count
        )
        self._terms = _append_values(self._terms, term_count, np.asarray(terms))
        self._count += len(chunks)


def _append_values(column: Array, count: int, values: Array) -> Array:
    """Write `values` after the first `count` elements of `column`, or of a longer copy of it."""
    if count + len(values) > len(column):
        column = np.concatenate([column[:count], np.empty(count // 2 + len(values), column.dtype)])
    column[count : count + len(values)] = values
    return column

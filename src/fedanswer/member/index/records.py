"""A segment's record stream.

A record is a size, a document of that size, its masked text, a table of spellings and its size.
The masked text nearly repeats the document, so compression stores it as a few back-references.
No dictionary is shared between blocks, because it would keep fragments of retracted documents.
"""

import struct
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import zstandard

from fedanswer.member.index.arrays import compute_offsets
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.segment import Segment

SIZE_BYTES = 4
BLOCK_BYTES = 2 << 10  # An excerpt decompresses a whole block (journal/subject-lookups.md).
# A collection below this size is not compressed, because decompression would dominate its queries.
COMPRESSION_THRESHOLD_BYTES = 128 << 20

# A spelling's term, its mask's offset in the record, the mask's width, and the size of its text.
_SPELLING_HEADER = struct.Struct("<QIBB")


class Spelling(NamedTuple):
    """The text under a mask of `width` bytes, which an asker who supplies `term` is shown."""

    offset: int
    term: int
    width: int
    text: bytes

    def __repr__(self) -> str:
        return f"Spelling(offset={self.offset})"


def encode_record(
    encoded_document: bytes, masked_text: memoryview, spellings: Sequence[Spelling], shift: int
) -> bytes:
    """Return the record of one document. A spelling's offset plus `shift` is that in the record."""
    size = len(encoded_document).to_bytes(SIZE_BYTES, "little")
    table = b"".join(
        _SPELLING_HEADER.pack(term, offset + shift, width, len(text)) + text
        for offset, term, width, text in spellings
    )
    table_size = len(table).to_bytes(SIZE_BYTES, "little")
    return b"".join((size, encoded_document, masked_text, table, table_size))


def get_encoded_document(record: memoryview) -> bytes:
    """Return the MessagePack document of `record`."""
    return bytes(record[SIZE_BYTES : SIZE_BYTES + int.from_bytes(record[:SIZE_BYTES], "little")])


class RecordWriter:
    """Accumulates the `records` and block columns of a new segment."""

    def __init__(self, is_compressed: bool) -> None:
        # A column's checksum is verified only at opening, but its pages are read again for weeks.
        self._compressor = (
            zstandard.ZstdCompressor(level=1, write_checksum=True) if is_compressed else None
        )
        self._pending, self._pending_count = bytearray(), 0
        self._parts = [np.empty(0, np.uint8)]
        self._block_sizes: list[int] = []
        self._block_document_counts: list[int] = []

    def add_record(self, record: bytes | memoryview) -> None:
        """Append the next document's record."""
        self._pending += record
        self._pending_count += 1
        if len(self._pending) >= BLOCK_BYTES:
            self._flush_block()

    def copy_records(self, segment: Segment, is_live: Array) -> None:
        """Append the live records of `segment`, without recompressing blocks that are all live."""
        if not (self._compressor and segment.is_compressed):
            self._copy_range(segment, is_live, 0, segment.document_count)
            return
        boundaries, start = segment.columns.block_document_offsets, 0
        is_reusable = np.logical_and.reduceat(is_live, boundaries[:-1])
        is_reusable[-1] = False  # The last block is not full.
        for block in np.flatnonzero(~is_reusable).tolist():
            if start < block:
                self._flush_block()
                self._parts.append(np.frombuffer(segment.get_blocks(start, block), np.uint8))
                blocks = slice(start, block + 1)
                self._block_sizes += np.diff(segment.columns.block_offsets[blocks]).tolist()
                self._block_document_counts += np.diff(boundaries[blocks]).tolist()
            self._copy_range(segment, is_live, boundaries[block], boundaries[block + 1])
            start = block + 1

    def finish_columns(self) -> dict[str, Array]:
        """Return the columns."""
        self._flush_block()
        offset_count = None if self._compressor else 0
        return {
            "records": np.concatenate(self._parts),
            "block_offsets": compute_offsets(self._block_sizes)[:offset_count],
            "block_document_offsets": compute_offsets(self._block_document_counts)[:offset_count],
        }

    def _copy_range(self, segment: Segment, is_live: Array, start: int, stop: int) -> None:
        for record in segment.read_records((start + np.flatnonzero(is_live[start:stop])).tolist()):
            self.add_record(record)

    def _flush_block(self) -> None:
        if self._pending:
            block = self._compressor.compress(self._pending) if self._compressor else self._pending
            self._parts.append(np.frombuffer(block, np.uint8))
            self._block_sizes.append(len(block))
            self._block_document_counts.append(self._pending_count)
            self._pending, self._pending_count = bytearray(), 0

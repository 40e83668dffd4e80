"""A segment's record stream. A record is a size, a document of that size, and its masked text.

The masked text nearly repeats the document, so compression stores it as a few back-references.
No dictionary is shared between blocks, because it would keep fragments of retracted documents.
"""

from itertools import pairwise

import numpy as np
import zstandard

from fedanswer.retrieval.kernels.layout import Array
from fedanswer.retrieval.segment import Segment

SIZE_BYTES = 4
BLOCK_BYTES = 16 << 10
# A collection below this size is not compressed, because decompression would dominate its queries.
COMPRESSION_THRESHOLD_BYTES = 128 << 20


def encode_record(encoded_document: bytes, masked_text: memoryview) -> bytes:
    """Return the record of one document."""
    size = len(encoded_document).to_bytes(SIZE_BYTES, "little")
    return b"".join((size, encoded_document, masked_text))


def get_encoded_document(record: memoryview) -> bytes:
    """Return the MessagePack document of `record`."""
    return bytes(record[SIZE_BYTES : SIZE_BYTES + int.from_bytes(record[:SIZE_BYTES], "little")])


class RecordWriter:
    """Accumulates the `records` and block columns of a new segment."""

    def __init__(self, is_compressed: bool) -> None:
        self._compressor = zstandard.ZstdCompressor(level=3) if is_compressed else None
        self._content, self._pending = bytearray(), bytearray()
        self._document_count = 0
        self._block_ends = [(0, 0)] if is_compressed else []

    def add_record(self, record: bytes | memoryview) -> None:
        """Append the next document's record."""
        self._pending += record
        self._document_count += 1
        if len(self._pending) >= BLOCK_BYTES:
            self._flush_block()

    def copy_records(self, segment: Segment, is_live: Array) -> None:
        """Append the live records of `segment`, without recompressing blocks that are all live."""
        if not (self._compressor and segment.is_compressed):
            self._copy_range(segment, is_live, 0, segment.document_count)
            return
        live_flags, boundaries = is_live.tobytes(), segment.columns.block_document_offsets.tolist()
        for block, (start, stop) in enumerate(pairwise(boundaries)):
            if 0 in live_flags[start:stop] or stop == segment.document_count:
                self._copy_range(segment, is_live, start, stop)
            else:
                self._flush_block()
                self._document_count += stop - start
                self._add_block(segment.get_block(block))

    def finish_columns(self) -> dict[str, Array]:
        """Return the columns. The writer accepts no more records."""
        self._flush_block()
        block_ends = np.array(self._block_ends, np.int64).reshape(-1, 2)
        return {
            "records": np.frombuffer(self._content, np.uint8),
            "block_offsets": block_ends[:, 0],
            "block_document_offsets": block_ends[:, 1],
        }

    def _copy_range(self, segment: Segment, is_live: Array, start: int, stop: int) -> None:
        for record in segment.read_records((start + np.flatnonzero(is_live[start:stop])).tolist()):
            self.add_record(record)

    def _flush_block(self) -> None:
        if not self._compressor:
            self._content += self._pending
        elif self._pending:
            self._add_block(self._compressor.compress(self._pending))
        self._pending.clear()

    def _add_block(self, block: bytes | memoryview) -> None:
        self._content += block
        self._block_ends.append((len(self._content), self._document_count))

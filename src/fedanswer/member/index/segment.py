"""The immutable, memory-mapped segment file, which holds documents and their index.

Layout: the columns, each aligned to a cache line; a MessagePack footer with their locations and
checksums; and a trailer with the footer's size and checksum and the format version.
"""

import mmap
import os
import struct
import threading
from bisect import bisect_right
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np
import zstandard
from xxhash import xxh3_64_intdigest as compute_checksum

from fedanswer.common.config import PRIVATE_MODE, sync_directory
from fedanswer.common.errors import ProtocolError
from fedanswer.member.index.kernels.layout import COLUMN_DTYPES, Array, Columns

SEGMENT_SUFFIX = ".segment"
STORE_COLUMNS = Columns._fields[: Columns._fields.index("reference_slots")]

_MAGIC = b"FASEG001"
_TRAILER = struct.Struct("<QQ8s")
_ALIGNMENT = 64
# The release log's writes wait behind all data that one sync flushes (journal/silo-latency.md).
_SYNC_BYTES = 4 << 20


class _Footer(msgspec.Struct):
    fingerprint: str
    columns: dict[str, tuple[int, int, int]]  # Byte offset, element count and checksum.


class _ThreadContext(threading.local):
    def __init__(self) -> None:
        self.decompressor = zstandard.ZstdDecompressor()


_zstd = _ThreadContext()


def _write_paced(file: BinaryIO, content: memoryview) -> None:
    for start in range(0, len(content), _SYNC_BYTES):
        if start:
            os.fdatasync(file.fileno())
        file.write(content[start : start + _SYNC_BYTES])


def write_segment(path: Path, columns: Mapping[str, Array], fingerprint: str) -> None:
    """Write a durable segment. It belongs to a collection only once the catalog names it."""
    footer = _Footer(fingerprint, {})
    path.touch(PRIVATE_MODE, exist_ok=False)
    with path.open("wb") as file:
        for name, dtype in COLUMN_DTYPES.items():
            column = np.ascontiguousarray(columns[name], dtype).reshape(-1)
            footer.columns[name] = file.tell(), len(column), compute_checksum(column.data)
            _write_paced(file, column.view(np.uint8).data)
            file.write(bytes(-file.tell() % _ALIGNMENT))
        encoded = msgspec.msgpack.encode(footer)
        file.write(encoded + _TRAILER.pack(len(encoded), compute_checksum(encoded), _MAGIC))
        file.flush()
        os.fsync(file.fileno())
    sync_directory(path.parent)


class Segment:
    """An open segment whose documents passed their checksums. It outlives its file's removal.

    `fingerprint` names the analysis that built the index. It is None if an index column is
    corrupt, and then no kernel may read the segment.
    """

    def __init__(self, path: Path) -> None:
        self.path, self.name = path, path.stem
        self.may_be_committed = False
        try:
            with path.open("rb") as file:
                self.content = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
            self.columns, self.fingerprint = self._map_columns()
        except (FileNotFoundError, ValueError, struct.error) as error:
            raise ProtocolError(
                "corrupt_segment",
                f"Cannot read {path}: {error}. Restore a backup, or empty the data directory and "
                "import the documents again.",
            ) from None
        self.document_count = len(self.columns.digests)
        self.passage_count = len(self.columns.passage_documents)
        self.record_bytes = int(self.columns.record_offsets[-1])
        self.is_compressed = len(self.columns.block_offsets) > 0

    def _map_columns(self) -> tuple[Columns, str | None]:
        size, checksum, magic = _TRAILER.unpack(self.content[-_TRAILER.size :])
        if magic != _MAGIC:
            raise ValueError(f"the file is truncated, or its format is not {_MAGIC.decode()}")
        encoded = self.content[-_TRAILER.size - size : -_TRAILER.size]
        if compute_checksum(encoded) != checksum:
            raise ValueError("the footer fails its checksum")
        footer = msgspec.msgpack.decode(encoded, type=_Footer)
        columns, is_index_intact = [], True
        for name, dtype in COLUMN_DTYPES.items():
            offset, count, checksum = footer.columns.get(name, (0, 0, 0))  # Of an older index.
            columns.append(np.frombuffer(self.content, dtype, count, offset))
            if compute_checksum(columns[-1].data) != checksum:
                if name in STORE_COLUMNS:
                    raise ValueError(f"column {name!r} fails its checksum")
                is_index_intact = False
        return Columns(*columns), footer.fingerprint if is_index_intact else None

    def get_blocks(self, start: int, stop: int) -> memoryview:
        """Return a range of compressed blocks."""
        offsets = self.columns.block_offsets
        return self.columns.records.data[offsets[start] : offsets[stop]]

    def read_records(self, documents: list[int]) -> Iterator[memoryview]:
        """Yield the records of the ascending `documents`, decompressing each block once."""
        offsets, boundaries = self.columns.record_offsets, self.columns.block_document_offsets.data
        data, data_offset, block_end = self.columns.records.data, 0, 0
        for document in documents:
            if self.is_compressed and document >= block_end:
                block = bisect_right(boundaries, document) - 1
                data = memoryview(_zstd.decompressor.decompress(self.get_blocks(block, block + 1)))
                data_offset, block_end = offsets[boundaries[block]], boundaries[block + 1]
            yield data[offsets[document] - data_offset : offsets[document + 1] - data_offset]

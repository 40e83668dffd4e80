"""The immutable segment file, which holds documents and their index.

Layout: the columns, each aligned to a cache line; a MessagePack footer with their locations and
checksums; and a trailer with the footer's size and checksum and the format version.
"""

import mmap
import os
import struct
import threading
import weakref
from bisect import bisect_right
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from functools import cached_property, partial
from pathlib import Path
from typing import BinaryIO, NoReturn

import msgspec
import numpy as np
import zstandard
from xxhash import xxh3_64
from xxhash import xxh3_64_intdigest as compute_checksum

from fedanswer.common.config import PRIVATE_MODE, sync_directory
from fedanswer.common.errors import ProtocolError
from fedanswer.common.logs import log_event
from fedanswer.member.index.kernels.layout import COLUMN_DTYPES, Array, Columns
from fedanswer.member.index.kernels.page_faults import BLOCK_BYTES, BLOCK_DTYPE
from fedanswer.member.index.memory import check_available_memory, has_spare_memory
from fedanswer.member.index.paging import PagedMemory, is_paging_available

SEGMENT_SUFFIX = ".segment"
STORE_COLUMNS = Columns._fields[: Columns._fields.index("reference_slots")]
DAMAGE_REMEDY = "Restore a backup, or empty the data directory and import the documents again."
# Only imports read these. A segment of an earlier release has none.
IDENTITY_DTYPES = {"source_keys": "<u4", "alias_keys": "<u8"}
KEY_DIGEST_FLAG = 1 << 32  # The low half of an alias key with this bit is no alias.
# A digest of what searches can learn of each document. Releases before 0.6.0 have none.
_DISCLOSURE_DTYPES = {"disclosed_digests": "<u4"}
NOTHING_DISCLOSED = 1  # Any other document's digest is greater.
NEVER_REPLACED = 2**32 - 1

_STORED_DTYPES = COLUMN_DTYPES | {
    name: np.dtype(each) for name, each in (IDENTITY_DTYPES | _DISCLOSURE_DTYPES).items()
}
_MAGIC = b"FASEG001"
_TRAILER = struct.Struct("<QQ8s")
_ALIGNMENT = 64
# The release log's writes wait behind all data that one sync flushes (journal/silo-latency.md).
_SYNC_BYTES = 4 << 20
_READ_BYTES = 1 << 20


class _Footer(msgspec.Struct):
    fingerprint: str
    columns: dict[str, tuple[int, int, int]]  # Byte offset, element count and checksum.
    is_legacy: bool = True  # Releases up to 0.2.0, which flattened files, omit it.
    is_reviewed: bool = False  # Releases up to 0.3.0, whose documents an upgrade reviews, omit it.


class _ThreadContext(threading.local):
    def __init__(self) -> None:
        self.decompressor = zstandard.ZstdDecompressor()


_zstd = _ThreadContext()


def _write_paced(file: BinaryIO, content: memoryview, offset: int = 0) -> None:
    """Aligned writes let the page cache use huge pages (journal/subject-lookups.md)."""
    while len(content) >= (size := _SYNC_BYTES - offset % _SYNC_BYTES):
        file.write(content[:size])
        file.flush()
        os.fdatasync(file.fileno())
        content, offset = content[size:], offset + size
    file.write(content)


def _compute_range_checksum(descriptor: int, offset: int, size: int) -> int:
    """Unlike a page fault, `pread` releases the GIL and survives a truncated file."""
    hasher, end = xxh3_64(), offset + size
    for start in range(offset, end, _READ_BYTES):
        hasher.update(os.pread(descriptor, min(_READ_BYTES, end - start), start))
    return hasher.intdigest()


def write_segment(path: Path, columns: Mapping[str, Array], fingerprint: str) -> None:
    """Write a durable segment. It belongs to a collection only once the catalog names it."""
    footer = _Footer(fingerprint, {}, is_legacy=False, is_reviewed=True)
    offset, opener = 0, partial(os.open, mode=PRIVATE_MODE)
    with open(path, "xb", buffering=_SYNC_BYTES, opener=opener) as file:
        for name, dtype in _STORED_DTYPES.items():
            column = np.ascontiguousarray(columns[name], dtype).reshape(-1)
            footer.columns[name] = offset, len(column), compute_checksum(column.data)
            _write_paced(file, column.view(np.uint8).data, offset)
            offset += column.nbytes + file.write(bytes(-column.nbytes % _ALIGNMENT))
        encoded = msgspec.msgpack.encode(footer)
        file.write(encoded + _TRAILER.pack(len(encoded), compute_checksum(encoded), _MAGIC))
        file.flush()
        os.fsync(file.fileno())
    sync_directory(path.parent)


class Segment:
    """An open segment whose documents passed their checksums. It outlives its file's removal.

    `fingerprint` names the analysis that built the index. It is None if an index column is
    corrupt, and then no kernel may read the segment.

    Only small collections have uncompressed segments. Their `content` is a private copy, which
    damage to the file cannot reach. A compressed segment's `content` maps the file, so its readers
    call `check_mapping` or `verify_mapping`. Once either has raised, `is_damaged` stays true.
    `load_index` moves all its `columns` but the records, which have checksums, to private memory,
    or to `paged_memory` if that is short.
    """

    def __init__(self, path: Path) -> None:
        self.path, self.name = path, path.stem
        self.may_be_committed = self.is_damaged = self.maps_deleted_file = False
        self.paged_memory: PagedMemory | None = None
        self.handle_damage: Callable[[], None] = lambda: None
        self._verified_ranges: list[tuple[int, int, int]] = []  # Offset, size and checksum.
        try:
            self._descriptor = os.open(path, os.O_RDONLY)
            weakref.finalize(self, os.close, self._descriptor)
            self._file_status = os.fstat(self._descriptor)
            self._file_version = self._read_file_version()
            self._mapping = mmap.mmap(self._descriptor, 0, access=mmap.ACCESS_READ)
            self.content = memoryview(self._mapping)
            footer = self._read_footer()
            self._column_ranges = footer.columns
            self.is_flattened = footer.is_legacy
            self.is_legacy = footer.is_legacy or not footer.is_reviewed
            self.is_compressed = footer.columns["block_offsets"][1] > 0
            if not self.is_compressed:
                memory = mmap.mmap(-1, len(self.content), mmap.MAP_PRIVATE)
                os.preadv(self._descriptor, [memory], 0)
                self._mapping, self.content = memory, memoryview(memory).toreadonly()
            self.columns, self.fingerprint = self._map_columns(footer)
            self.has_identity_columns = IDENTITY_DTYPES.keys() <= footer.columns.keys()
            self.source_keys, self.alias_keys = map(self._copy_column, IDENTITY_DTYPES)
            self.disclosed_digests = self._copy_column("disclosed_digests")
        except (FileNotFoundError, ValueError, struct.error) as error:
            message = f"Cannot read {path}: {error}. {DAMAGE_REMEDY}"
            raise ProtocolError("corrupt_segment", message) from None
        self.document_count = len(self.columns.digests)
        self.passage_count = len(self.columns.passage_documents)
        self.record_bytes = int(self.columns.record_offsets[-1])
        # When each document's disclosed content last changed, in Unix seconds. The catalog stores
        # them, because a file is complete before its commit.
        self.arrival_times = np.zeros(self.document_count, np.uint32)
        # The first arrival time of the searchable version that each one replaced.
        self.inherited_times = np.full(self.document_count, NEVER_REPLACED, np.uint32)

    def get_first_arrival_times(self, documents: Array | int) -> Array:
        """Return since when the IDs of `documents` have been searchable without interruption."""
        return np.asarray(
            np.minimum(self.inherited_times[documents], self.arrival_times[documents])
        )

    @cached_property
    def alias_index(self) -> tuple[Array, Array]:
        """The nonzero aliases of `alias_keys` in ascending order, and their documents."""
        aliases = self.alias_keys & 0xFFFF_FFFF
        aliases[self.alias_keys & KEY_DIGEST_FLAG > 0] = 0
        documents = np.flatnonzero(aliases).astype(np.int32)
        documents = documents[np.argsort(aliases[documents], kind="stable")]
        return aliases[documents], documents

    @cached_property
    def column_addresses(self) -> list[int]:
        return [column.ctypes.data for column in self.columns]

    def load_index(self) -> None:
        """Call this before any view exists.

        A disk can return a mapped page altered, so no search may read an index through its file.
        """
        if not self.is_compressed or self.fingerprint is None:
            return
        columns = {n: c for n, c in self.columns._asdict().items() if n != "records" and len(c)}
        size = sum(column.nbytes + _ALIGNMENT for column in columns.values())
        if has_spare_memory(size):
            columns = self._copy_columns(columns, size)
        elif is_paging_available():
            columns = self._page_columns(columns)
            log_event("index_not_in_memory", file=self.path.name)
        else:
            check_available_memory(size)
            columns = self._copy_columns(columns, size)
        self.columns = self.columns._replace(**columns)
        self._mapping.madvise(mmap.MADV_DONTNEED)  # So that the kernel reclaims these pages first.

    def _read_column(self, name: str, size: int) -> Iterator[tuple[int, bytes]]:
        """Yield each part of a column with its offset, and then raise unless all were intact."""
        offset, _, checksum = self._column_ranges[name]
        hasher = xxh3_64()
        for start in range(0, size, _READ_BYTES):
            part = os.pread(self._descriptor, min(_READ_BYTES, size - start), offset + start)
            hasher.update(part)
            yield start, part
        if hasher.intdigest() != checksum:
            self._report_damage()

    def _copy_columns(self, columns: Mapping[str, Array], size: int) -> dict[str, Array]:
        memory, copies, start = mmap.mmap(-1, size, mmap.MAP_PRIVATE), {}, 0
        with suppress(OSError):  # The kernel may lack huge pages.
            memory.madvise(mmap.MADV_HUGEPAGE)
        for name, column in columns.items():
            copy = np.frombuffer(memory, np.uint8, column.nbytes, start)
            for offset, part in self._read_column(name, column.nbytes):
                copy[offset : offset + len(part)] = np.frombuffer(part, np.uint8)
            copies[name] = np.frombuffer(copy.data.toreadonly(), column.dtype)
            start += column.nbytes + -column.nbytes % _ALIGNMENT
        return copies

    def _page_columns(self, columns: Mapping[str, Array]) -> dict[str, Array]:
        blocks: list[tuple[int, int, int]] = []
        starts = {}
        for name, column in columns.items():
            starts[name], file_offset = BLOCK_BYTES * len(blocks), self._column_ranges[name][0]
            for offset, part in self._read_column(name, column.nbytes):
                for index in range(0, len(part), BLOCK_BYTES):
                    block = memoryview(part)[index : index + BLOCK_BYTES]
                    blocks.append(
                        (file_offset + offset + index, len(block), compute_checksum(block))
                    )
        blocks.append((0, 0, compute_checksum(b"")))  # A vector load can pass a column's end.
        self.paged_memory = memory = PagedMemory(self._descriptor, np.array(blocks, BLOCK_DTYPE))
        return {
            name: np.frombuffer(memory.content.data, column.dtype, len(column), starts[name])
            for name, column in columns.items()
        }

    def is_file_modified(self) -> bool:
        """Return whether a process has written to the file since it was verified."""
        return self._read_file_version() != self._file_version

    def is_file_deleted(self) -> bool:
        """Return whether `path` no longer names the file that was opened or restored."""
        return not (self.path.exists() and os.path.samestat(self.path.stat(), self._file_status))

    def replace_file(self, copy_path: Path) -> None:
        """Move the result of `write_copy` to `path`."""
        copy_path.replace(self.path)
        sync_directory(self.path.parent)
        with self.path.open("rb") as file:
            self._file_status = os.fstat(file.fileno())
            if not self.is_compressed:
                os.dup2(file.fileno(), self._descriptor, inheritable=False)
        log_event("segment_repaired", file=self.path.name)
        self.maps_deleted_file = self.is_compressed

    def check_paged_blocks(self) -> None:
        """Raise if a reader of `columns` has received a block that failed its checksum."""
        if self.paged_memory and self.paged_memory.is_damaged:
            self._report_damage()

    def check_mapping(self) -> None:
        """Raise if a write to the file may have changed `content`. This costs one system call."""
        self.check_paged_blocks()
        if self.is_damaged or (self.is_compressed and self.is_file_modified()):
            self._report_damage()

    def verify_mapping(self) -> None:
        """Raise unless `content` still has its checksums. This reads the whole file."""
        self.check_mapping()
        if self.is_compressed and not self._is_file_intact(self._descriptor):
            self._report_damage()

    def scrub_file(self) -> None:
        """Restore a damaged file from the private copy, or raise if there is none."""
        self.verify_mapping()
        if not self.is_compressed:
            file_version = self._read_file_version()
            os.posix_fadvise(self._descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            if not self._is_file_intact(self._descriptor):
                # In place, so that a file that a merge has just removed is not created again.
                with self.path.open("r+b") as file:
                    self._write_content(file)
                log_event("segment_repaired", file=self.path.name)
            self._file_version = file_version

    def write_copy(self, path: Path) -> None:
        """Write a durable copy, or raise if it fails its checksums."""
        self.check_mapping()
        path.touch(PRIVATE_MODE)
        with path.open("r+b") as file:
            self._write_content(file)
            if not self._is_file_intact(file.fileno()):
                self._report_damage()

    def _report_damage(self) -> NoReturn:
        if not self.is_damaged:
            log_event("segment_damaged", file=self.path.name)
        self.is_damaged = True
        self.handle_damage()
        message = f"{self.path} changed after its verification. The silo now verifies it again."
        raise ProtocolError("corrupt_segment", message) from None

    def _read_file_version(self) -> tuple[int, int]:
        status = os.fstat(self._descriptor)
        return status.st_size, status.st_mtime_ns

    def _is_file_intact(self, descriptor: int) -> bool:
        return os.fstat(descriptor).st_size == len(self.content) and all(
            _compute_range_checksum(descriptor, offset, size) == checksum
            for offset, size, checksum in self._verified_ranges
        )

    def _write_content(self, file: BinaryIO) -> None:
        _write_paced(file, self.content)
        file.truncate()
        os.fsync(file.fileno())

    def _read_footer(self) -> _Footer:
        size, checksum, magic = _TRAILER.unpack(self.content[-_TRAILER.size :])
        if magic != _MAGIC:
            raise ValueError(f"the file is truncated, or its format is not {_MAGIC.decode()}")
        tail = self.content[-_TRAILER.size - size :].tobytes()
        if compute_checksum(tail[:size]) != checksum:
            raise ValueError("the footer fails its checksum")
        offset = len(self.content) - len(tail)
        self._verified_ranges.append((offset, len(tail), compute_checksum(tail)))
        return msgspec.msgpack.decode(tail[:size], type=_Footer)

    def _map_columns(self, footer: _Footer) -> tuple[Columns, str | None]:
        columns, is_index_intact = [], True
        for name in COLUMN_DTYPES:
            offset, count, checksum = footer.columns.get(name, (0, 0, 0))  # Of an older index.
            columns.append(np.frombuffer(self.content, _STORED_DTYPES[name], count, offset))
            if compute_checksum(columns[-1].data) == checksum:
                self._verified_ranges.append((offset, columns[-1].nbytes, checksum))
            elif name in STORE_COLUMNS:
                raise ValueError(f"column {name!r} fails its checksum")
            else:
                is_index_intact = False
        return Columns(*columns), footer.fingerprint if is_index_intact else None

    def _copy_column(self, name: str) -> Array:
        if name not in self._column_ranges:
            return np.zeros(len(self.columns.digests), _STORED_DTYPES[name])
        offset, count, checksum = self._column_ranges[name]
        column = np.frombuffer(self.content, _STORED_DTYPES[name], count, offset).copy()
        if compute_checksum(column.data) != checksum:
            raise ValueError(f"column {name!r} fails its checksum")
        self._verified_ranges.append((offset, column.nbytes, checksum))
        return column

    def _decompress_block(self, block: int) -> memoryview:
        try:
            return memoryview(_zstd.decompressor.decompress(self.get_blocks(block, block + 1)))
        except zstandard.ZstdError:
            self._report_damage()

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
                data = self._decompress_block(block)
                data_offset, block_end = offsets[boundaries[block]], boundaries[block + 1]
            yield data[offsets[document] - data_offset : offsets[document + 1] - data_offset]

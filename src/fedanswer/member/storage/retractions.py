"""The retracted documents, as immutable runs that are sorted by reference.

The set is derived from the ledger. A run holds consecutive commits, with the tokens of the ledger
segments that they applied. A damaged run is deleted with all later ones, so what remains is an
earlier state, whose tokens say what to apply again. A row without an ID is a content key.
"""

import mmap
import os
import threading
import weakref
import zlib
from collections.abc import Iterator, Sequence
from functools import cached_property
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from fedanswer.common.config import PRIVATE_MODE, create_directory, sync_directory, write_file
from fedanswer.common.errors import ProtocolError
from fedanswer.common.logs import log_event
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.member.index.arrays import get_prefixes
from fedanswer.member.index.kernels.layout import Array

MAX_MERGED_RUN_BYTES = 64 * 2**20  # Bounds the memory of a merge.
MAX_COMMIT_MERGE_BYTES = 2**20  # A larger merge would delay the commit, and waits for `merge_runs`.
MIN_SYNCED_RUN_BYTES = 256 * 1024  # If a power loss takes a smaller run, the ledger replaces it.
NOT_RETRACTED, NEVER_STORED, WAS_STORED = range(3)

RETRACTION_DIRECTORY_NAME = "retractions"

_FIELD_BYTES = 4
_ROW_PREFIX = b"row-"
_COLUMN_TYPES = ("<u8", "<u4", "<u4", "<u4", "<u2", "u1", "u1")


class _Columns(NamedTuple):
    prefixes: Array  # The first 8 bytes of each reference, ascending.
    suffixes: Array
    parities: Array
    id_offsets: Array
    id_lengths: Array
    states: Array
    id_bytes: Array  # UTF-8, in commit order.


class _Footer(msgspec.Struct):
    row_count: int
    tokens: list[bytes]
    format_version: Literal[1] = 1


def _split_references(references: Array) -> tuple[Array, Array]:
    return get_prefixes(references), references[:, 2]


def _compute_parities(prefixes: Array, suffixes: Array) -> Array:
    parities: Array = (prefixes ^ (prefixes >> 32)).astype("<u4") ^ suffixes
    return parities


def _encode_run(parts: Sequence[_Columns], tokens: list[bytes]) -> bytes:
    """Return the merge of `parts`: columns, footer, the footer's size, and a CRC-32 of all."""
    bases = np.cumsum([0, *(len(part.id_bytes) for part in parts[:-1])])
    merged = _Columns(*map(np.concatenate, zip(*parts, strict=True)))
    id_offsets = merged.id_offsets + np.repeat(bases, [len(part.prefixes) for part in parts])
    *row_columns, id_bytes = merged._replace(id_offsets=id_offsets)
    order = np.argsort(merged.prefixes)
    columns = [*(column[order] for column in row_columns), id_bytes]
    footer = encode_message(_Footer(len(order), tokens))
    encoded = [c.astype(t, copy=False).data for c, t in zip(columns, _COLUMN_TYPES, strict=True)]
    content = b"".join([*encoded, footer, len(footer).to_bytes(_FIELD_BYTES)])
    return content + zlib.crc32(content).to_bytes(_FIELD_BYTES)


def _write_run(path: Path, content: bytes) -> None:
    if len(content) < MIN_SYNCED_RUN_BYTES:
        path.touch(PRIVATE_MODE)
        path.write_bytes(content)
    else:
        write_file(path, content, PRIVATE_MODE)


class _Run:
    """The commits from `start` up to but excluding `end`: `content`, or else the mapped file."""

    def __init__(self, path: Path, content: bytes | None = None) -> None:
        self.path, self.is_damaged = path, False
        self.start, self.end = map(int, path.stem.split("-"))
        self._descriptor: int | None = None
        if content is None:
            self._descriptor = os.open(path, os.O_RDONLY)
            weakref.finalize(self, os.close, self._descriptor)
            self.content = memoryview(mmap.mmap(self._descriptor, 0, prot=mmap.PROT_READ))
        else:
            self.content = memoryview(content)
        self.verify_checksum()
        body = self.content[: -2 * _FIELD_BYTES]
        footer_size = int.from_bytes(self.content[len(body) : -_FIELD_BYTES])
        footer, body = decode_message(body[-footer_size:], _Footer), body[:-footer_size]
        columns = []
        for dtype in _COLUMN_TYPES[:-1]:
            columns.append(np.frombuffer(body, dtype, footer.row_count))
            body = body[columns[-1].nbytes :]
        self.tokens, self.columns = footer.tokens, _Columns(*columns, np.frombuffer(body, "u1"))  # type: ignore[call-arg]
        self.id_count = int(np.count_nonzero(self.columns.id_lengths))

    def verify_checksum(self) -> None:
        version = self._read_file_version()
        self._require_intact(version[0] == len(self.content))  # A read past the end is SIGBUS.
        checksum = zlib.crc32(self.content[:-_FIELD_BYTES])
        self._require_intact(checksum == int.from_bytes(self.content[-_FIELD_BYTES:]))
        self._verified_version = version

    def check_mapping(self) -> None:
        """Verify `content` again if a process has written to the file."""
        if self._read_file_version() != self._verified_version:
            self.verify_checksum()

    def verify_neighbors(self, prefixes: Array) -> None:
        """A binary search is right if the two rows that enclose its result are intact."""
        rows = self.columns.prefixes.searchsorted(prefixes)
        self.verify_rows(np.concatenate([rows - 1, rows]))

    def verify_rows(self, rows: Array) -> None:
        """A block of one repeated value has a valid parity, but no reference repeats a word.

        An index of `rows` beyond either end stands for that end.
        """
        prefixes, suffixes, parities = (c.take(rows, mode="clip") for c in self.columns[:3])
        is_damaged = _compute_parities(prefixes, suffixes) != parities
        is_damaged |= prefixes == suffixes * np.uint64(2**32 + 1)
        self._require_intact(not np.count_nonzero(is_damaged))

    def find_rows(self, prefixes: Array, suffixes: Array) -> tuple[Array, Array]:
        """Return the indexes of the references that this run holds, and their rows."""
        columns = self.columns
        rows = np.searchsorted(columns.prefixes, prefixes)
        indexes = np.flatnonzero(columns.prefixes.take(rows, mode="clip") == prefixes)
        if not len(indexes):
            return indexes, indexes
        rows, suffixes = rows[indexes], suffixes[indexes]
        last_rows = np.searchsorted(columns.prefixes, prefixes[indexes], "right") - 1
        while (is_collision := (columns.suffixes[rows] != suffixes) & (rows < last_rows)).any():
            rows += is_collision
        is_found = columns.suffixes[rows] == suffixes
        return indexes[is_found], rows[is_found]

    def read_ids(self, rows: Array) -> Iterator[str]:
        content, offsets = self.columns.id_bytes.data, self.columns.id_offsets[rows].tolist()
        for offset, length in zip(offsets, self.columns.id_lengths[rows].tolist(), strict=True):
            yield str(content[offset : offset + length], "utf-8", "replace")

    @cached_property
    def row_ids(self) -> list[str]:
        """The IDs that start like those of rows without a key."""
        columns = self.columns
        rows = np.flatnonzero(columns.id_lengths > len(_ROW_PREFIX))
        for offset, value in enumerate(_ROW_PREFIX):
            rows = rows[
                columns.id_bytes.take(columns.id_offsets[rows] + offset, mode="clip") == value
            ]
        return list(self.read_ids(rows))

    def _read_file_version(self) -> tuple[int, int]:
        if self._descriptor is None:
            return len(self.content), 0
        status = os.fstat(self._descriptor)
        return status.st_size, status.st_mtime_ns

    def _require_intact(self, is_intact: bool) -> None:
        if not is_intact:
            self.is_damaged = True
            message = f"{self.path} is damaged. The silo now rebuilds it from the ledger."
            raise ProtocolError("corrupt_retractions", message)


def read_run_checksum(path: Path) -> bytes:
    """Return the last field of a run's file, or no bytes if that is damaged."""
    try:
        return bytes(_Run(path).content[-_FIELD_BYTES:])
    except (ProtocolError, ValueError):
        return b""


def _remove_files(runs: list[_Run]) -> None:
    for run in runs:
        run.path.unlink(missing_ok=True)


def _select_inputs(runs: list[_Run], added_size: int, max_size: int) -> list[_Run]:
    """Return the longest suffix within `max_size` whose first run would grow by at least half."""
    inputs, size = [], added_size
    for index in reversed(range(len(runs))):
        run_size = len(runs[index].content)
        if run_size <= min(2 * size, max_size - size):
            inputs = runs[index:]
        size += run_size
    return inputs


class RetractionSet:
    """References are rows of three uint32. Thread-safe."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        create_directory(directory, 0o700)
        intact = []
        for path in directory.glob("*.run"):
            try:
                intact.append(_Run(path))
            except (ProtocolError, ValueError):  # An empty file cannot be mapped.
                log_event("retraction_run_damaged", file=path.name)
        self._runs: list[_Run] = []
        self._commit_lock, self._merge_lock = threading.Lock(), threading.Lock()
        self._merging_end = 0  # `merge_runs` is replacing runs below this index.
        # A crash can leave the inputs of a merge beside its output.
        for run in sorted(intact, key=lambda run: (run.start, -run.end)):
            if run.start == self._commit_count:
                self._runs.append(run)
        for path in set(directory.iterdir()) - {run.path for run in self._runs}:
            path.unlink()
        sync_directory(directory)

    def __len__(self) -> int:
        """Return the number of retracted IDs."""
        return sum(run.id_count for run in self._runs)

    @property
    def has_rows(self) -> bool:
        return bool(self._list_nonempty_runs())

    @property
    def has_row_ids(self) -> bool:
        return any(run.row_ids for run in self._list_nonempty_runs())

    def iterate_ids(self) -> Iterator[str]:
        for run in self._list_nonempty_runs():
            yield from run.read_ids(np.flatnonzero(run.columns.id_lengths))

    def list_row_ids(self) -> list[str]:
        """Return the retracted IDs that may be those of rows without a key."""
        return [name for run in self._list_nonempty_runs() for name in run.row_ids]

    @property
    def is_damaged(self) -> bool:
        """Whether a run has failed a check, so that the set must be opened again."""
        return any(run.is_damaged for run in self._runs)

    @property
    def _commit_count(self) -> int:
        return self._runs[-1].end if self._runs else 0

    def get_tokens(self) -> set[bytes]:
        return {token for run in self._runs for token in run.tokens}

    def find_states(self, references: Array) -> Array:
        """Return NOT_RETRACTED, NEVER_STORED or WAS_STORED for each of `references`."""
        if not len(references):
            return np.zeros(0, np.uint8)
        prefixes, suffixes = _split_references(references)
        order, states = np.argsort(prefixes), np.zeros(len(references), np.uint8)
        prefixes, suffixes = prefixes[order], suffixes[order]
        for run in self._list_nonempty_runs():
            indexes, rows = run.find_rows(prefixes, suffixes)
            if len(indexes):
                states[order[indexes]] = run.columns.states[rows].clip(NEVER_STORED, WAS_STORED)
        return states

    def find_retracted_indexes(self, references: Array) -> Array:
        """Return the indexes of the retracted `references`, which may outnumber the set."""
        prefixes = _split_references(references)[0]
        ascending, shared = np.sort(prefixes), [prefixes[:0]]
        for run in self._list_nonempty_runs() if len(prefixes) else ():
            retracted = run.columns.prefixes
            nearest = ascending.take(np.searchsorted(ascending, retracted), mode="clip")
            shared.append(retracted[nearest == retracted])
        indexes = np.flatnonzero(np.isin(prefixes, np.concatenate(shared)))
        return indexes[self.find_states(references[indexes]).astype(np.bool_)]

    def find_prefixes(self, prefixes: Array) -> Array:
        """Return whether a reference of the set starts with each of `prefixes`."""
        is_found = np.zeros(len(prefixes), np.bool_)
        for run in self._list_nonempty_runs():
            column = run.columns.prefixes
            is_found |= column.take(np.searchsorted(column, prefixes), mode="clip") == prefixes
        return is_found

    def find_blocked(self, references: Array) -> Array:
        """Return whether each of `references` is retracted, or raise if damage could hide one."""
        if not len(references):
            return np.zeros(0, np.bool_)
        prefixes = np.sort(get_prefixes(references))
        for run in self._list_nonempty_runs():
            run.verify_neighbors(prefixes)
        return self.find_states(references).astype(np.bool_)

    def find_suffixes(self, references: Array) -> Iterator[tuple[int, Array]]:
        """Yield an index of `references`, and the suffixes of a run's rows that have its prefix."""
        prefixes = get_prefixes(references)
        for run in self._list_nonempty_runs() if len(references) else ():
            starts = run.columns.prefixes.searchsorted(prefixes)
            stops = run.columns.prefixes.searchsorted(prefixes, "right")
            run.verify_rows(np.concatenate([starts - 1, starts, stops]))
            for index in np.flatnonzero(starts < stops).tolist():
                run.verify_rows(rows := np.arange(starts[index], stops[index]))
                yield index, run.columns.suffixes[rows]

    def list_ids(self) -> Iterator[str]:
        """Yield every retracted ID."""
        for run in self._list_nonempty_runs():
            yield from run.read_ids(np.flatnonzero(run.columns.id_lengths))

    def find_ids(self, references: Array) -> Iterator[str]:
        """Yield the document ID of each retracted one of `references`."""
        for run in self._list_nonempty_runs():
            yield from run.read_ids(run.find_rows(*_split_references(references))[1])

    def add_retractions(
        self,
        references: Array,
        document_ids: Sequence[str],
        states: Array,
        tokens: Sequence[bytes] = (),
    ) -> None:
        """Commit distinct `references` that are not in the set, together with `tokens`.

        If this raises OSError, the commit is in memory. The next start reads it from the ledger.
        """
        prefixes, suffixes = _split_references(references)
        encoded = list(map(str.encode, document_ids))
        lengths = np.fromiter(map(len, encoded), np.int64, len(encoded))
        id_bytes = np.frombuffer(b"".join(encoded), np.uint8)
        parities, offsets = _compute_parities(prefixes, suffixes), lengths.cumsum() - lengths
        added = _Columns(prefixes, suffixes, parities, offsets, lengths, states, id_bytes)
        size = sum(column.nbytes for column in added) + mmap.PAGESIZE
        with self._commit_lock:
            inputs = _select_inputs(self._runs[self._merging_end :], size, MAX_COMMIT_MERGE_BYTES)
            path, content = self._merge_inputs(inputs, [added], tokens, self._commit_count + 1)
            try:
                _write_run(path, content)
                output = _Run(path)
            except OSError:
                # The file may be complete, so no other commit may get this one's number.
                self._replace_runs(inputs, _Run(path, content))
                raise
            self._replace_runs(inputs, output)
        _remove_files(inputs)

    def merge_runs(self) -> None:
        """Merge the newest runs if they have similar sizes. Commits continue meanwhile."""
        with self._merge_lock:
            with self._commit_lock:
                inputs = _select_inputs(self._runs, 0, MAX_MERGED_RUN_BYTES)
                if not inputs:
                    return
                self._merging_end = len(self._runs)
            try:
                path, content = self._merge_inputs(inputs, [], [], inputs[-1].end)
                _write_run(path, content)
                output = _Run(path)
                with self._commit_lock:
                    self._replace_runs(inputs, output)
                _remove_files(inputs)
            finally:
                self._merging_end = 0

    def verify_runs(self, is_full_pass: bool) -> None:
        """Raise `corrupt_retractions` for a damaged run. A partial pass reads modified files."""
        for run in self._runs:
            run.verify_checksum() if is_full_pass else run.check_mapping()

    def list_files(self) -> list[tuple[Path, bytes, memoryview]]:
        """Return the path, the `read_run_checksum` and the content of each run."""
        for run in (runs := self._runs):
            run.check_mapping()
        return [(run.path, bytes(run.content[-_FIELD_BYTES:]), run.content) for run in runs]

    def write_backup(self, output_directory: Path) -> None:
        for run in self._runs:
            run.verify_checksum()
            write_file(output_directory / run.path.name, bytes(run.content), PRIVATE_MODE)

    def _merge_inputs(
        self, inputs: list[_Run], added: list[_Columns], tokens: Sequence[bytes], end: int
    ) -> tuple[Path, bytes]:
        for run in inputs:
            run.verify_checksum()
        path = self.directory / f"{inputs[0].start if inputs else end - 1}-{end}.run"
        all_tokens = [*(token for run in inputs for token in run.tokens), *tokens]
        return path, _encode_run([*(run.columns for run in inputs), *added], all_tokens)

    def _replace_runs(self, inputs: list[_Run], output: _Run) -> None:
        self._runs = sorted({*self._runs, output}.difference(inputs), key=lambda run: run.start)

    def _list_nonempty_runs(self) -> list[_Run]:
        runs = [run for run in self._runs if len(run.columns.prefixes)]
        for run in runs:
            run.check_mapping()
        return runs

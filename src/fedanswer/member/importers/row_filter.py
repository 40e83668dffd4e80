"""Drop a table's known rows before they are parsed, and hash the others.

A row's hash covers its bytes and all else that its conversion reads. Rules that compare adjacent
rows see the same neighbors, because the first and last row of each run of known rows are kept.
"""

from collections.abc import Callable, Iterable, Iterator
from itertools import chain, repeat
from typing import Any, Generic, NamedTuple, TypeVar

from xxhash import xxh3_64_intdigest, xxh3_128_digest

from fedanswer.member.importers.dates import find_default_date
from fedanswer.member.importers.known_rows import (
    UNKNOWN,
    Array,
    compute_release_digest,
    create_full_read_error,
)
from fedanswer.member.importers.source import MAX_LINE_LENGTH, Source

T = TypeVar("T")

BLOCK_LENGTH = 2**20
MAX_REPLAYED_BYTES = MAX_LINE_LENGTH  # Only the main pass reports a truncated line.
_ROW_OVERHEAD_BYTES = 256


class HashedRow(list[object]):
    """The cells of a row with its `Document.row_hash`."""

    __slots__ = ("row_hash",)
    row_hash: bytes


class Block(NamedTuple, Generic[T]):
    """The `content` of consecutive rows, of which each has two adjacent `offsets`."""

    content: Any
    offsets: list[int]
    select_rows: Callable[[list[int]], Iterable[T]]


class _Selection(NamedTuple, Generic[T]):
    rows: list[tuple[T, bytes]]
    skipped_indexes: Array


class RowFilter(Generic[T]):
    """Of one table, which a preview may read before its main pass.

    The main pass repeats the preview's result if that is small, and `may_replay` is still set.
    """

    def __init__(self, source: Source, dialect: object = None) -> None:
        self.is_active = self.may_replay = False
        self.has_known_rows = bool(source.known_rows)  # Otherwise a preview needs no filter.
        self._source, self._dialect = source, dialect
        self._seed = 0
        self._selections: list[_Selection[T]] = []
        self._has_skipped_rows = False

    def activate(self, *context: object) -> None:
        """Filter the rows that have not been read yet. Their conversion depends on `context`."""
        source = self._source
        if source.known_rows is None or not source.known_rows.is_enabled or source.is_attachment:
            return
        default_date = source.options.default_date and find_default_date(source)
        if source.options.default_date and not default_date:  # Only a row causes the notice.
            return
        settings = compute_release_digest(), source.options, source.marking, default_date
        self._seed = xxh3_64_intdigest(ascii((settings, self._dialect, context)).encode())
        self.is_active = True

    def deactivate(self, invalidates_preview: bool) -> None:
        """Let the main pass read every row."""
        if invalidates_preview and self._has_skipped_rows:
            raise create_full_read_error("the table has a further header")
        self.is_active, self._selections = False, []

    def preview_rows(self, blocks: Iterable[Block[T]]) -> Iterator[tuple[T, bytes]]:
        self.may_replay, byte_count = True, 0
        for selection, size in self._select_rows(blocks):
            byte_count += size
            self.may_replay &= byte_count <= MAX_REPLAYED_BYTES
            if self.may_replay:
                self._selections.append(selection)
            else:
                self._selections.clear()
            self._has_skipped_rows |= bool(len(selection.skipped_indexes))
            yield from selection.rows

    def filter_rows(self, blocks: Iterable[Block[T]]) -> Iterator[tuple[T, bytes]]:
        """Yield the rows to convert, each with its hash."""
        source = self._source
        assert source.known_rows is not None
        is_replayed = self.may_replay and not source.is_reread_incomplete
        selections = self._selections if is_replayed else (s for s, _ in self._select_rows(blocks))
        for selection in selections:
            source.known_rows.skip_rows(selection.skipped_indexes)
            yield from selection.rows

    def _select_rows(self, blocks: Iterable[Block[T]]) -> Iterator[tuple[_Selection[T], int]]:
        """Yield each block's selection, and the bytes of its kept rows."""
        import numpy as np

        known_rows = self._source.known_rows
        assert known_rows is not None
        for content, offsets, select_rows in blocks:
            rows = map(content.__getitem__, map(slice, offsets, offsets[1:]))
            hashes = list(map(xxh3_128_digest, rows, repeat(self._seed)))
            indexes = known_rows.find_rows(hashes)
            is_known = np.concatenate([[False], indexes != UNKNOWN, [False]])
            is_skipped = is_known[:-2] & is_known[1:-1] & is_known[2:]
            kept = np.flatnonzero(~is_skipped).tolist()
            pairs = list(zip(select_rows(kept), map(hashes.__getitem__, kept), strict=True))
            size = sum(offsets[i + 1] - offsets[i] + _ROW_OVERHEAD_BYTES for i in kept)
            yield _Selection(pairs, indexes[is_skipped]), size


def _group_lines(lines: Iterable[str]) -> Iterator[list[str]]:
    """The last group is empty, also before a failure, since any line may restrict a record."""
    group, length = [], 0
    try:
        for line in lines:
            group.append(line)
            length += len(line)
            if length >= BLOCK_LENGTH:
                yield group
                group, length = [], 0
    except Exception:
        yield from (group, [])
        raise
    yield from (group, [])


def split_records(
    lines: Iterable[str], first_number: int, has_quotes: bool
) -> Iterator[Block[tuple[int, list[str]]]]:
    """Yield records with the number of their first line, and their lines.

    If `has_quotes`, a record ends at a line break after an even number of them. A parser may
    disagree, so it must check that it reads the same lines as one record.
    """
    import numpy as np

    remainder: list[str] = []
    for group in _group_lines(lines):
        if not (block := remainder + group):
            continue
        encoded = list(map(str.encode, block, repeat("utf-8"), repeat("surrogatepass")))
        content = b"".join(encoded)
        offsets = np.cumsum(np.fromiter(chain([0], map(len, encoded)), np.int64))
        starts = np.arange(len(offsets))
        if has_quotes:
            quotes = np.flatnonzero(np.frombuffer(content, np.uint8) == ord('"'))
            starts = starts[np.searchsorted(quotes, offsets) & 1 == 0]
        if starts[-1] < len(block) and (len(starts) == 1 or not group):
            starts = np.append(starts, len(block))
        yield Block(
            memoryview(content),
            offsets[starts].tolist(),
            _create_selector(block, starts.tolist(), first_number),
        )
        remainder, first_number = block[starts[-1] :], first_number + int(starts[-1])


def _create_selector(
    lines: list[str], starts: list[int], first_number: int
) -> Callable[[list[int]], Iterable[tuple[int, list[str]]]]:
    return lambda indexes: [
        (first_number + starts[i], lines[starts[i] : starts[i + 1]]) for i in indexes
    ]

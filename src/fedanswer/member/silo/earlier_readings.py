"""Tell an earlier release's reading of a row from another file's version of that record.

The ledger names a directory but not its files, so it attributes neither to the row's file.
"""

from bisect import bisect_left
from collections.abc import Iterable, Iterator
from functools import cache, cached_property
from itertools import accumulate, islice
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.importers.files import get_suffix_format
from fedanswer.member.index.row_text import normalize_words
from fedanswer.member.silo.admin.messages import MAX_BATCH_DOCUMENTS, list_source_roots
from fedanswer.member.silo.ledger import Import
from fedanswer.member.silo.legacy_imports import (
    SourceOrder,
    is_large,
    list_fingerprints,
    split_fingerprints,
)

# Bounds the hashing of one row. A ledger that may list a shorter prefix counts as incomplete.
MAX_PREFIX_COUNT = 64
PARAGRAPH_SEPARATOR = "\n\n"


class Neighbors(NamedTuple):
    """What the stored versions of a file's other rows show about the version of one row."""

    has_unchanged_row: bool = False
    is_dated: bool = False  # It arrived no later than an unchanged row.
    has_earlier_predecessor: bool = False
    has_earlier_successor: bool = False
    has_same_time: bool = False


class _Batches(NamedTuple):
    """The batches that may have had a file's rows, by ascending index."""

    sources: set[str]
    indexes: list[int]
    large_indexes: list[int]


class BatchTimes(NamedTuple):
    """By each of the ascending `times_s`, at least that many of the first batches had arrived."""

    times_s: list[int]
    batch_counts: list[int]

    def count_earlier_batches(self, modified_at_s: float) -> int:
        """Return how many batches cannot have had a file with this modification time."""
        position = bisect_left(self.times_s, int(modified_at_s))
        return self.batch_counts[position - 1] if position else 0


class ReadingHistory:
    """A `path` of None stands for a file under a name that `entries` lack."""

    def __init__(self, entries: list[Import], order: SourceOrder) -> None:
        self._entries = sorted((e for e in entries if e.document_count), key=lambda e: e.sequence)
        self._order = order
        self._get_batches = cache(self._find_batches)
        self._get_import_start = cache(self._find_import_start)

    @property
    def has_unnamed_files(self) -> bool:
        return bool(self._get_batches(None).sources)

    def is_earlier_reading(
        self,
        stored: Document,
        document: Document,
        path: Path | None,
        neighbors: Neighbors,
        min_index: int,
    ) -> bool:
        """Return whether `document`, which the ledger does not list, may replace `stored`.

        The batches before `min_index` arrived before its file was modified.
        """
        prefixes = list(islice(_list_prefixes(document, len(stored.text)), MAX_PREFIX_COUNT))
        if any(self._find_batch(prefix) is not None for prefix in prefixes):
            return False  # That was the file's version.
        batches = self._get_batches(path and self._order.find_root(path))
        index = self._find_batch(stored)
        first_index = self._find_next_index(batches.indexes, min_index)
        last_large_index = self._find_next_index(batches.large_indexes[-1:], min_index)
        start = self._get_import_start(last_large_index if index is None else index)
        if neighbors.is_dated or start <= first_index:
            source = self._entries[start].source if start < len(self._entries) else None
            if source not in batches.sources or source == str(path):
                return True
            # The ledger would not list `document` even if the earlier release read the same.
            if neighbors.has_unchanged_row and (index is None or is_large(self._entries[index])):
                return is_extension(stored, document, "")
            return _has_one_difference(stored, document)
        if not is_extension(stored, document, PARAGRAPH_SEPARATOR):
            return False
        first_large_index = self._find_next_index(batches.large_indexes, min_index)
        if len(prefixes) < MAX_PREFIX_COUNT and start <= first_large_index:
            return True
        is_later = neighbors.has_earlier_successor or (
            neighbors.has_earlier_predecessor and index == start
        )
        return neighbors.has_same_time and not is_later

    def compute_batch_times(self, arrivals: Iterable[tuple[int, Document]]) -> BatchTimes:
        """A stored document arrived no earlier than the first batch that lists it."""
        indexes = ((time_s, self._find_batch(document)) for time_s, document in arrivals)
        pairs = sorted((time_s, index + 1) for time_s, index in indexes if index is not None)
        return BatchTimes([pair[0] for pair in pairs], [*accumulate((n for _, n in pairs), max)])

    def compare_versions(self, document: Document, other: Document) -> tuple[int, bool]:
        """Return by how many batches the last listing of `document` follows that of `other`.

        That is 0 if one is unlisted. The flag tells whether this is certainly the order of their
        last imports: a large batch may have had the earlier one again.
        """
        indexes = [
            max(self._last_indexes.get(value, -1) for [value] in list_fingerprints([item]))
            for item in (document, other)
        ]
        if min(indexes) < 0 or indexes[0] == indexes[1]:
            return 0, False
        return indexes[0] - indexes[1], self._last_large_index < max(indexes)

    @cached_property
    def _last_large_index(self) -> int:
        return max((i for i, entry in enumerate(self._entries) if is_large(entry)), default=-1)

    @cached_property
    def _last_indexes(self) -> dict[bytes, int]:
        pairs = enumerate(self._entries)
        return {value: index for index, entry in pairs for value in split_fingerprints(entry)}

    @cached_property
    def _first_indexes(self) -> dict[bytes, int]:
        pairs = reversed(list(enumerate(self._entries)))
        return {value: index for index, entry in pairs for value in split_fingerprints(entry)}

    def _find_batch(self, document: Document) -> int | None:
        """Return the index of the first batch that lists `document`."""
        values = (value for [value] in list_fingerprints([document]))
        return min(
            (self._first_indexes[v] for v in values if v in self._first_indexes), default=None
        )

    def _find_next_index(self, indexes: list[int], min_index: int) -> int:
        """Return the first of `indexes` from `min_index` on, or the number of all batches."""
        position = bisect_left(indexes, min_index)
        return indexes[position] if position < len(indexes) else len(self._entries)

    def _find_import_start(self, index: int) -> int:
        """A batch continues the import of a full one before it."""
        while 0 < index < len(self._entries):
            previous, source = self._entries[index - 1], self._entries[index].source
            if (previous.source, previous.document_count) != (source, MAX_BATCH_DOCUMENTS):
                break
            index -= 1
        return index

    def _find_batches(self, root: Path | None) -> _Batches:
        sources = {
            source
            for source in {entry.source for entry in self._entries}
            if (self._order.has_path(source, root) if root else _has_unnamed_files(source))
        }
        indexes = [index for index, entry in enumerate(self._entries) if entry.source in sources]
        return _Batches(sources, indexes, [i for i in indexes if is_large(self._entries[i])])


def _has_unnamed_files(source: str) -> bool:
    """Return whether `source` may be of a directory, an archive or a pipe."""
    names = [root.name for root in list_source_roots(source)]
    is_pipe = source.startswith("/") and not names
    return is_pipe or any(get_suffix_format(name) in (None, "zip") for name in names)


def _list_prefixes(document: Document, min_length: int) -> Iterator[Document]:
    """Yield `document` without its last paragraphs, while its text exceeds `min_length`."""
    text = document.text
    while len(text := text.rpartition(PARAGRAPH_SEPARATOR)[0]) > min_length:
        yield replace(document, text=text)


def _list_details(document: Document) -> tuple[object, ...]:
    return document.type, document.created_at, document.is_restricted


def is_extension(stored: Document, document: Document, separator: str) -> bool:
    """Readers append the parts that an earlier release skipped."""
    return (
        document.text.startswith(stored.text + separator)
        and stored.title == document.title
        and _list_details(stored) == _list_details(document)
    )


def _has_one_difference(stored: Document, document: Document) -> bool:
    """Return whether one only has more words than the other, or they differ in one detail.

    Another encoding may change every word that is not ASCII.
    """
    stored_words, words = ({*filter(str.isascii, list_words(item))} for item in (stored, document))
    count = sum(a != b for a, b in zip(*map(_list_details, (stored, document)), strict=True))
    return count + bool(words - stored_words) + bool(stored_words - words) <= 1


def list_words(document: Document) -> set[str]:
    return {*normalize_words(f"{document.title or ''} {document.text}").split()}

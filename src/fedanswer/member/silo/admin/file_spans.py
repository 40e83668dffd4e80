"""Tell a silo from which files the documents of a batch are."""

import math
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from stat import S_ISREG

import msgspec


class FileSpan(msgspec.Struct, array_like=True):
    """Consecutive documents of one file. `modified_at_s` is infinite for a pipe."""

    path: str
    modified_at_s: float
    document_count: int


class SpanCounter:
    """Counts the documents of a reader that finishes each file before it takes the next."""

    def __init__(self) -> None:
        self.rejected_count = 0
        self._spans = [FileSpan("", math.inf, 0)]

    def track_files(self, files: Iterable[tuple[Path, Path]]) -> Iterator[tuple[Path, Path]]:
        """Yield the result of `list_files`."""
        for root, path in files:
            name = str(path.absolute()).encode(errors="replace").decode()
            if not self._spans[-1].document_count:
                self._spans.pop()
            self._spans.append(span := FileSpan(name, math.inf, 0))
            with suppress(OSError):  # The reader reports it.
                if S_ISREG((status := path.stat()).st_mode):
                    span.modified_at_s = status.st_mtime
            yield root, path

    def count_document(self) -> None:
        self._spans[-1].document_count += 1

    def pop_spans(self) -> list[FileSpan]:
        """Return the spans of the documents that were counted since the last call."""
        spans = self._spans
        self._spans = [msgspec.structs.replace(spans[-1], document_count=0)]
        return [span for span in spans if span.document_count]

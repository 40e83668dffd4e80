"""One open input file, and the rejections that refer to it."""

import io
import json
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cached_property
from typing import BinaryIO, TextIO, cast

import msgspec

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import MAX_DOCUMENT_LENGTH, Document
from fedanswer.importers.identity import IdRegistry
from fedanswer.importers.options import ImportOptions

# JSON may escape one character as a surrogate pair of 12 characters.
MAX_LINE_LENGTH = 16 * MAX_DOCUMENT_LENGTH


class InputError(FedanswerError):
    """A row or a file cannot be imported. The message never contains a value from the input."""


class RejectedRow(msgspec.Struct, frozen=True):
    """Input that was not imported. `row` counts from 1; None means the rest of the file."""

    path: str
    row: int | None
    code: str
    cause: str

    def __str__(self) -> str:
        path = self.path if self.path.isprintable() else repr(self.path)
        location = path if self.row is None else f"{path}, row {self.row}"
        return f"{location}: {self.cause} ({self.code})"


Rows = Iterator[Document | RejectedRow]


@dataclass
class Source:
    """A byte stream with the `path` and `sheet_number` that rejections name.

    All sources of one import share `id_registry`.
    """

    path: str
    stream: BinaryIO
    options: ImportOptions
    id_registry: IdRegistry
    sheet_number: int | None = None

    @cached_property
    def first_bytes(self) -> bytes:
        return cast(io.BufferedReader, self.stream).peek(io.DEFAULT_BUFFER_SIZE)

    @property
    def encoding(self) -> str:
        return self.options.encoding or json.detect_encoding(self.first_bytes)

    @cached_property
    def text_stream(self) -> TextIO:
        # An invalid byte becomes a lone surrogate, so that validation rejects only its row.
        return io.TextIOWrapper(self.stream, self.encoding, "surrogateescape")

    def read_text(self, max_length: int) -> str:
        text = self.text_stream.read(max_length + 1)
        if len(text) > max_length:
            raise InputError("too_large", f"the file exceeds {max_length} characters")
        if "\0" in text:
            raise InputError("invalid_encoding", "the file has NUL characters; set --encoding")
        return text

    def read_lines(self) -> Iterator[str]:
        """Yield each line, truncated to MAX_LINE_LENGTH, which no valid row reaches."""
        read_line = self.text_stream.readline
        while line := read_line(MAX_LINE_LENGTH):
            yield line
            while len(line) == MAX_LINE_LENGTH and not line.endswith("\n"):
                line = read_line(MAX_LINE_LENGTH)

    def reject_row(self, row: int | None, error: FedanswerError) -> RejectedRow:
        path = f"{self.path} (sheet {self.sheet_number})" if self.sheet_number else self.path
        return RejectedRow(path, row, error.code, error.message)


@contextmanager
def report_damage(format_name: str) -> Iterator[None]:
    """Name a parser's failure. Its exceptions are of many types, and may quote the content."""
    try:
        yield
    except FedanswerError:
        raise
    except Exception:
        cause = (
            f"the file is not valid {format_name}: it is damaged, encrypted or of another format"
        )
        raise InputError("malformed_file", cause) from None


def check_line_length(line: str) -> str:
    """Return `line` unless `Source.read_lines` truncated it."""
    if len(line) >= MAX_LINE_LENGTH:
        raise InputError("too_large", f"a line exceeds {MAX_LINE_LENGTH} characters")
    return line

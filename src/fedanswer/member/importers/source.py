"""One open input file, and the rejections that refer to it."""

import io
import json
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from enum import IntEnum
from functools import cached_property
from typing import TYPE_CHECKING, BinaryIO, TextIO, cast

import msgspec

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import MAX_DOCUMENT_LENGTH, Change, Document, Restriction
from fedanswer.member.importers.before_images import BeforeImages
from fedanswer.member.importers.identity import IdRegistry
from fedanswer.member.importers.markings import UNMARKED, Marking
from fedanswer.member.importers.options import ImportOptions

if TYPE_CHECKING:
    from fedanswer.member.importers.known_rows import KnownRows

# JSON may escape one character as a surrogate pair of 12 characters.
MAX_LINE_LENGTH = 16 * MAX_DOCUMENT_LENGTH
MAX_MARKUP_BYTES = 32 * 2**20  # Of one HTML page, or of one Word file's XML.
MAX_MARKUP_TAGS = 1_000_000
MAX_TABLE_CELLS = 1_000_000
MAX_BUFFERED_BYTES = 512 * 2**20
MAX_LOGO_BYTES = 32 * 2**10  # A larger inline image may be a scan, so it is reported.
MAX_EXPANDED_BYTES = 64 * 2**30
# Text compresses less than tenfold. A file that expands to less than 64 MiB is always read.
MAX_EXPANSION_RATIO = 200
MIN_LIMITED_BYTES = 64 * 2**20
MAX_REPORTED_COLUMNS = 1000  # Of one file.
EMPTY_SNAPSHOT_CAUSE = (
    "it is empty, as after a failed export, so the snapshot deletes nothing; for a table without "
    "rows, import a CSV file with its header or a .json file with []"
)


class InputError(FedanswerError):
    """A row or a file cannot be imported. The message never contains a value from the input."""

    restriction: Restriction | None = None  # Of a rejected row. It applies all the same.
    marking = UNMARKED  # Of a rejected file or message, whose ID its reader does not know.


class RowError(InputError):
    """A table's row that is rejected before its conversion. `rows` has its readable cells."""

    def __init__(self, code: str, message: str, *rows: Sequence[object]) -> None:
        super().__init__(code, message)
        self.rows = rows


class ReaderVersion(IntEnum):
    """A version of the readers. Earlier ones only compute the IDs that their texts had."""

    RELEASE_0_3 = 0
    RELEASE_0_4 = 1  # It differs from CURRENT only in the labels that it knew.
    CURRENT = 2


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


Rows = Iterator[Change | RejectedRow]
ReportNotice = Callable[[RejectedRow], object]
FindKnownIds = Callable[[list[str]], Collection[str]]


def mark_rows(rows: Rows, marking: Marking) -> Rows:
    if marking == UNMARKED:
        return rows
    return (_mark_row(row, marking) for row in rows)


def _mark_row(row: Change | RejectedRow, marking: Marking) -> Change | RejectedRow:
    if isinstance(row, Restriction):
        is_sar, is_restricted = marking.combine(Marking(row.is_sar, row.is_restricted))
        row = msgspec.structs.replace(row, is_restricted=is_restricted, is_sar=is_sar)
        return marking.add_container_causes(row)
    return marking.mark_document(row) if isinstance(row, Document) else row


class ExpansionBudget:
    """The bytes to which one file may expand, over all levels of its nested containers."""

    def __init__(self, file_size: int | None = None) -> None:
        limit = MAX_EXPANSION_RATIO * file_size if file_size else MAX_EXPANDED_BYTES
        self._limit = min(max(limit, MIN_LIMITED_BYTES), MAX_EXPANDED_BYTES)
        self._byte_count = 0

    def charge_bytes(self, byte_count: int) -> None:
        self._byte_count += byte_count
        if self._byte_count > self._limit:
            raise InputError("too_large", f"the file expands past its limit of {self._limit} bytes")


@dataclass
class Source:
    """A byte stream with the `path` and `sheet_number` that rejections name.

    All sources of one import share `id_registry`, and those of one file share `budget`. `marking`
    and `depth` come from the containers around the stream. `relative_path` identifies a file of
    one record, and is empty for a pipe.
    """

    path: str
    stream: BinaryIO
    options: ImportOptions
    id_registry: IdRegistry
    sheet_number: int | None = None
    budget: ExpansionBudget = field(default_factory=ExpansionBudget)
    marking: Marking = UNMARKED
    depth: int = 0
    relative_path: str = ""
    modified_at_s: float | None = None
    is_attachment: bool = False
    is_snapshot: bool = False
    is_deleted: bool = False  # Its partition deletes all its rows.
    before_images: BeforeImages = field(default_factory=BeforeImages)  # Of the whole import.
    reader_version: ReaderVersion = ReaderVersion.CURRENT
    skipped_formats: Collection[str] = ()
    report_notice: ReportNotice = lambda notice: None
    find_known_ids: FindKnownIds | None = None  # Of the silo that will store the documents.
    known_rows: "KnownRows | None" = None  # The same.
    reread_content: Callable[[], BinaryIO] = io.BytesIO
    is_reread_incomplete: bool = False
    notice_count: int = 0
    table_number: int = 0  # Distinguishes two readings of one path.
    section: str = ""  # Names the table or array, in a file that has several.
    reported_columns: set[str] = field(default_factory=set)
    reported_causes: set[str] = field(default_factory=set)

    @cached_property
    def first_bytes(self) -> bytes:
        return cast(io.BufferedReader, self.stream).peek(io.DEFAULT_BUFFER_SIZE)

    @property
    def encoding(self) -> str:
        """A byte order mark overrides the option, which is for a directory's other files."""
        detected = json.detect_encoding(self.first_bytes)
        has_mark = detected in ("utf-8-sig", "utf-16", "utf-32")
        return detected if has_mark else self.options.encoding or detected

    @cached_property
    def text_stream(self) -> TextIO:
        # An invalid byte becomes a lone surrogate, so that validation rejects only its row.
        return io.TextIOWrapper(self.stream, self.encoding, "surrogateescape")

    def check_empty_file(self) -> None:
        """Call this for a file without any line or member. A failed export leaves such a file.

        A job that writes its output in parts also leaves empty ones.
        """
        is_part = self.path.rpartition("/")[2].startswith("part-")
        if self.is_snapshot and not (is_part or self.is_attachment):
            raise InputError("empty_file", EMPTY_SNAPSHOT_CAUSE)

    def read_bytes(self) -> bytes:
        content = self.stream.read(MAX_BUFFERED_BYTES + 1)
        if len(content) > MAX_BUFFERED_BYTES:
            raise InputError("too_large", f"the file exceeds {MAX_BUFFERED_BYTES} bytes")
        return content

    def open_random_access(self) -> BinaryIO:
        return self.stream if self.stream.seekable() else io.BytesIO(self.read_bytes())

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

    def report_rejection(self, row: int | None, error: InputError) -> Rows:
        """Yield the rejection, and the record's restriction, which its containers may yet mark."""
        yield self.reject_row(row, error)
        if error.restriction:
            yield error.restriction

    def add_notice(self, code: str, cause: str) -> None:
        self.notice_count += 1
        self.report_notice(self.reject_row(None, InputError(code, cause)))

    def add_notice_once(self, code: str, cause: str) -> None:
        if cause not in self.reported_causes and len(self.reported_causes) < MAX_REPORTED_COLUMNS:
            self.reported_causes.add(cause)
            self.add_notice(code, cause)

    def report_unused_columns(self, names: Iterable[str]) -> None:
        """Name each column once. Importing it unasked could disclose a member's own customers."""
        new_names = [name for name in dict.fromkeys(names) if name not in self.reported_columns]
        if new_names and len(self.reported_columns) < MAX_REPORTED_COLUMNS:
            self.reported_columns.update(new_names)
            cause = (
                f"columns {new_names} are not imported; to search one, set --column field=COLUMN"
            )
            if len(self.reported_columns) >= MAX_REPORTED_COLUMNS:
                cause += "; further unused columns of this file are not named"
            self.add_notice("unused_column", cause)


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


@contextmanager
def keep_marking(marking: Marking) -> Iterator[None]:
    """Have the rejection of a file's document carry the `marking` that the file states."""
    try:
        yield
    except InputError as error:
        error.marking = marking
        raise


def check_text_length(length: int) -> None:
    if length > MAX_DOCUMENT_LENGTH:
        raise InputError("too_large", f"the text exceeds {MAX_DOCUMENT_LENGTH} characters")


def check_cell_count(cell_count: int) -> None:
    if cell_count > MAX_TABLE_CELLS:
        raise InputError("too_large", f"a table exceeds {MAX_TABLE_CELLS} cells")


def check_markup_size(markup: bytes) -> None:
    if len(markup) > MAX_MARKUP_BYTES or markup.count(b"<") > MAX_MARKUP_TAGS:
        cause = f"the markup exceeds {MAX_MARKUP_BYTES} bytes or {MAX_MARKUP_TAGS} tags"
        raise InputError("too_large", cause)


def check_line_length(line: str) -> str:
    """Return `line` unless `Source.read_lines` truncated it."""
    if len(line) >= MAX_LINE_LENGTH:
        raise InputError("too_large", f"a line exceeds {MAX_LINE_LENGTH} characters")
    return line

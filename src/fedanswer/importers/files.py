"""Expand paths to files and pass each file to the reader of its format."""

import gzip
import sys
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack
from importlib import import_module
from pathlib import Path
from typing import BinaryIO, cast, get_args

from msgspec.structs import replace

from fedanswer.common.errors import UsageError
from fedanswer.importers.options import DEFAULT_OPTIONS, FileFormat, ImportOptions
from fedanswer.importers.source import InputError, RejectedRow, Rows, Source

_STANDARD_INPUT = Path("-")
_ROWS_PER_PROGRESS_REPORT = 1000
# Each module defines `read_rows(source)`, and is imported on first use to keep start-up short.
_MODULE_BY_FORMAT: dict[FileFormat, str] = {
    "csv": "delimited",
    "tsv": "delimited",
    "xlsx": "workbook",
    "jsonl": "json_lines",
    "json": "json_file",
    "xml": "sar_batch",
    "vtt": "webvtt",
    "txt": "plain_text",
}
_FORMAT_BY_SUFFIX: dict[str, FileFormat] = {
    **{f".{name}": name for name in get_args(FileFormat)},
    ".ndjson": "jsonl",
    ".md": "txt",
}


def read_documents(
    paths: Iterable[str | Path],
    options: ImportOptions = DEFAULT_OPTIONS,
    report_progress: Callable[[int], object] = lambda byte_count: None,
) -> Rows:
    """Yield every record of `paths` as a Document or a RejectedRow, in a deterministic order.

    A path is a file, a directory, a pipe, or `-` for standard input. `report_progress` receives
    increments in bytes that sum to `get_total_bytes(paths)`.

    Raises:
        UsageError: before the first row, if a path does not exist.
        OSError: if a directory cannot be listed.
    """
    for path in _list_files(paths):
        # A file name may hold bytes that are not UTF-8, which a report could not encode.
        name = str(path).encode(errors="replace").decode()
        try:
            yield from _read_file(path, name, options, report_progress)
        except InputError as error:
            yield RejectedRow(name, None, error.code, error.message)
        except UnicodeError:
            cause = f"the file is not valid {options.encoding}; set --encoding"
            yield RejectedRow(name, None, "invalid_encoding", cause)
        except (gzip.BadGzipFile, zlib.error, EOFError):
            yield RejectedRow(name, None, "malformed_file", "the compressed data is damaged")
        except OSError as error:
            yield RejectedRow(name, None, "io_error", error.strerror or "the file is unreadable")


def get_total_bytes(paths: Iterable[str | Path]) -> int | None:
    """Return the size of all files under `paths`, or None if one is a pipe."""
    total_bytes = 0
    for path in _list_files(paths):
        if not path.is_file():
            return None
        total_bytes += path.stat().st_size
    return total_bytes


def _list_files(paths: Iterable[str | Path]) -> Iterator[Path]:
    roots = [Path(path) for path in paths]
    for root in roots:
        if root != _STANDARD_INPUT and not root.exists():
            raise UsageError("file_not_found", f"path={str(root)!r} does not exist")
    for root in roots:
        yield from _walk_path(root, ancestors=())


def _walk_path(path: Path, ancestors: tuple[Path, ...]) -> Iterator[Path]:
    if not path.is_dir():
        yield path
    elif (directory := path.resolve()) not in ancestors:
        for child in sorted(path.iterdir()):
            # Office creates `~$NAME` lock files beside open documents.
            if not child.name.startswith((".", "~$")) and not child.is_fifo():
                yield from _walk_path(child, (*ancestors, directory))


def _get_format(path: Path) -> FileFormat:
    suffix = Path(path.name.lower().removesuffix(".gz")).suffix
    if suffix in _FORMAT_BY_SUFFIX:
        return _FORMAT_BY_SUFFIX[suffix]
    if path in (_STANDARD_INPUT, Path("/dev/stdin")) or path.is_fifo():
        return "jsonl"
    raise InputError(
        "unsupported_format",
        f"suffix={suffix!r} is not one of {', '.join(_FORMAT_BY_SUFFIX)}; set --format",
    )


def _read_file(
    path: Path, name: str, options: ImportOptions, report_progress: Callable[[int], object]
) -> Rows:
    file_format = options.file_format or _get_format(path)
    reader = import_module(f"{__package__}.{_MODULE_BY_FORMAT[file_format]}")
    with ExitStack() as stack:
        file: BinaryIO = stack.enter_context(
            open(sys.stdin.fileno(), "rb", closefd=False)  # noqa: SIM115
            if path == _STANDARD_INPUT
            else path.open("rb")
        )
        stream = file
        if path.suffix.lower() == ".gz":
            stream = cast(BinaryIO, stack.enter_context(gzip.open(file)))
        source = Source(name, stream, replace(options, file_format=file_format))
        size = path.stat().st_size if path.is_file() else 0
        reported_bytes = 0
        try:
            for row_count, row in enumerate(reader.read_rows(source), 1):
                yield row
                if size and row_count % _ROWS_PER_PROGRESS_REPORT == 0:
                    increment = max(file.tell() - reported_bytes, 0)
                    reported_bytes += increment
                    report_progress(increment)
        finally:
            report_progress(size - reported_bytes)

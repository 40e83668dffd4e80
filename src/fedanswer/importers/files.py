"""Expand paths to files and pass each file to the reader of its format."""

import dataclasses
import gzip
import os
import sys
import zipfile
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing
from importlib import import_module
from pathlib import Path, PurePath
from typing import BinaryIO, cast, get_args

from msgspec.structs import replace

from fedanswer.common.errors import UsageError
from fedanswer.importers.identity import IdRegistry
from fedanswer.importers.options import DEFAULT_OPTIONS, FileFormat, ImportOptions
from fedanswer.importers.plain_text import is_table
from fedanswer.importers.source import InputError, RejectedRow, Rows, Source, report_damage

MAX_ARCHIVE_DEPTH = 3
MAX_ARCHIVE_BYTES = 64 * 2**30
# Text compresses less than tenfold. An archive that expands to less than 64 MiB is always read.
MAX_EXPANSION_RATIO = 200
MIN_LIMITED_BYTES = 64 * 2**20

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
    "parquet": "parquet",
    "pdf": "pdf",
    "docx": "word",
    "html": "html_file",
    "eml": "mail",
    "mbox": "mail",
}
_FORMAT_BY_SUFFIX: dict[str, FileFormat] = {
    **{f".{name}": name for name in get_args(FileFormat)},
    ".ndjson": "jsonl",
    ".md": "txt",
    ".htm": "html",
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
    with closing(IdRegistry()) as id_registry:
        for path in _list_files(paths):
            # A file name may hold bytes that are not UTF-8, which a report could not encode.
            name = str(path).encode(errors="replace").decode()
            rows = _read_file(path, name, options, id_registry, report_progress)
            yield from _report_failure(name, rows)


def _report_failure(name: str, rows: Rows) -> Rows:
    """Yield `rows`, and then a rejection if the rest of the file cannot be read."""
    try:
        yield from rows
    except InputError as error:
        yield RejectedRow(name, None, error.code, error.message)
    except UnicodeError:
        yield RejectedRow(name, None, "invalid_encoding", "the bytes are invalid; set --encoding")
    except (gzip.BadGzipFile, zipfile.BadZipFile, zlib.error, EOFError):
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
            if not _is_hidden(child.name) and not child.is_fifo():
                yield from _walk_path(child, (*ancestors, directory))


def _is_hidden(name: str) -> bool:
    """Office creates `~$NAME` lock files beside open documents, and macOS adds to archives."""
    return name.startswith((".", "~$", "__MACOSX")) and name != ".."


def _get_format(source: Source) -> FileFormat:
    path = Path(source.path)
    suffix = Path(path.name.lower().removesuffix(".gz")).suffix
    if suffix == ".txt" and is_table(source):
        return "tsv"
    if suffix in _FORMAT_BY_SUFFIX:
        return _FORMAT_BY_SUFFIX[suffix]
    if path in (_STANDARD_INPUT, Path("/dev/stdin")) or path.is_fifo():
        return "jsonl"
    raise InputError(
        "unsupported_format",
        f"suffix={suffix!r} is not one of {', '.join(_FORMAT_BY_SUFFIX)}; set --format",
    )


def _read_source(source: Source, depth: int = 0) -> Rows:
    with ExitStack() as stack:
        if source.path.lower().endswith(".gz"):
            source.stream = cast(BinaryIO, stack.enter_context(gzip.open(source.stream)))
        file_format = source.options.file_format or _get_format(source)
        if file_format == "zip":
            yield from _read_archive(source, depth + 1)
        else:
            source.options = replace(source.options, file_format=file_format)
            yield from import_module(f"{__package__}.{_MODULE_BY_FORMAT[file_format]}").read_rows(
                source
            )


def _read_archive(source: Source, depth: int) -> Rows:
    """Stream each member in name order. Nothing is extracted to a disk."""

    def read_member(member: zipfile.ZipInfo, name: str) -> Rows:
        with report_damage("zip"):
            stream = cast(BinaryIO, archive.open(member))
        with stream:
            options = replace(source.options, file_format=None)
            member_source = dataclasses.replace(source, path=name, stream=stream, options=options)
            yield from _read_source(member_source, depth)

    if depth > MAX_ARCHIVE_DEPTH:
        raise InputError("too_large", f"archives are nested more than {MAX_ARCHIVE_DEPTH} deep")
    with report_damage("zip"), zipfile.ZipFile(source.stream) as archive:
        members = sorted(archive.infolist(), key=lambda member: member.filename)
        archive_size = source.stream.seek(0, os.SEEK_END)
        limit = min(max(MAX_EXPANSION_RATIO * archive_size, MIN_LIMITED_BYTES), MAX_ARCHIVE_BYTES)
        if (size := sum(member.file_size for member in members)) > limit:
            raise InputError(
                "too_large", f"the archive expands to {size} bytes; its limit is {limit}"
            )
        for member in members:
            if not (member.is_dir() or any(map(_is_hidden, PurePath(member.filename).parts))):
                name = f"{source.path}/{member.filename}"
                yield from _report_failure(name, read_member(member, name))


def _read_file(
    path: Path,
    name: str,
    options: ImportOptions,
    id_registry: IdRegistry,
    report_progress: Callable[[int], object],
) -> Rows:
    with ExitStack() as stack:
        file: BinaryIO = stack.enter_context(
            open(sys.stdin.fileno(), "rb", closefd=False)  # noqa: SIM115
            if path == _STANDARD_INPUT
            else path.open("rb")
        )
        source = Source(name, file, options, id_registry)
        size = path.stat().st_size if path.is_file() else 0
        reported_bytes = 0
        try:
            for row_count, row in enumerate(_read_source(source), 1):
                yield row
                if size and row_count % _ROWS_PER_PROGRESS_REPORT == 0:
                    increment = max(file.tell() - reported_bytes, 0)
                    reported_bytes += increment
                    report_progress(increment)
        finally:
            report_progress(size - reported_bytes)

"""Expand paths to files and pass each file to the reader of its format."""

import copy
import dataclasses
import gzip
import io
import re
import sys
import zipfile
import zlib
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import ExitStack, closing, suppress
from datetime import UTC, datetime
from functools import lru_cache, partial
from importlib import import_module
from pathlib import Path, PurePath
from typing import Any, BinaryIO, get_args

from msgspec.structs import replace

from fedanswer.common.errors import UsageError
from fedanswer.common.protocol.document import (
    NO_PROVENANCE,
    Document,
    Restriction,
    remove_import_fields,
)
from fedanswer.member.importers.before_images import BeforeImages
from fedanswer.member.importers.change_columns import is_deleted_partition
from fedanswer.member.importers.compression import (
    open_gzip,
    open_zip_member,
    reread_content,
    spool_stream,
)
from fedanswer.member.importers.dates import find_default_date
from fedanswer.member.importers.identity import (
    IdRegistry,
    compute_directory_digest,
    get_path_id,
    identify_by_content,
    identify_by_path,
)
from fedanswer.member.importers.keys import is_distinct
from fedanswer.member.importers.known_rows import KnownRows
from fedanswer.member.importers.markings import (
    UNMARKED,
    Marking,
    get_marking,
    read_name_marking,
    read_whole_marking,
)
from fedanswer.member.importers.options import DEFAULT_OPTIONS, FileFormat, ImportOptions
from fedanswer.member.importers.pipes import PipeReader
from fedanswer.member.importers.plain_text import is_table
from fedanswer.member.importers.row_causes import add_file_causes
from fedanswer.member.importers.source import (
    MAX_BUFFERED_BYTES,
    ExpansionBudget,
    FindKnownIds,
    InputError,
    RejectedRow,
    ReportNotice,
    Rows,
    Source,
    mark_rows,
    report_damage,
)
from fedanswer.member.importers.table_formats import (
    create_table_error,
    find_archived_tables,
    find_table_format,
)

MAX_ARCHIVE_DEPTH = 3
MIN_MEMBER_BYTES = 4096  # What a member costs of the expansion budget, even if it is empty.

_STANDARD_INPUT = Path("-")
_DESCRIPTOR_DIRECTORIES = (Path("/dev"), Path("/dev/fd"))
_ROWS_PER_PROGRESS_REPORT = 1000
_MIN_MODIFICATION_TIME_S = datetime(2020, 1, 1, tzinfo=UTC).timestamp()
_RANDOM_ACCESS_SUFFIXES = (".zip", ".docx", ".xlsx", ".parquet")
_SHARED_PATH_CAUSE = "an earlier file has the same relative path; import the directory of both"
_UNTYPED_FORMATS = ("docx", "eml", "html", "mbox", "pdf", "txt", "vtt")
_ROW_FORMATS = ("csv", "json", "jsonl", "parquet", "tsv", "xlsx")
# What Spark, Hadoop and Databricks write beside a job's output.
_JOB_MARKER = re.compile(r"_SUCCESS|_(?:common_)?metadata|_committed_\w+|.*_\$folder\$")
_UNCOMMITTED_CAUSE = (
    "its job has not committed it; repeat the import once the job has ended, or remove _temporary"
)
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
FORMAT_BY_SUFFIX: dict[str, FileFormat] = {
    **{f".{name}": name for name in get_args(FileFormat)},
    ".ndjson": "jsonl",
    ".md": "txt",
    ".htm": "html",
}


def read_documents(
    paths: Iterable[str | Path],
    options: ImportOptions = DEFAULT_OPTIONS,
    report_progress: Callable[[int], object] = lambda byte_count: None,
    report_notice: ReportNotice = lambda notice: None,
) -> Iterator[Document | RejectedRow]:
    """Yield every live record of `paths` as a Document or a RejectedRow, in a deterministic order.

    A path is a file, a directory, a pipe, or `-` for standard input. `report_progress` receives
    increments in bytes that sum to `get_total_bytes(paths)`. `report_notice` receives each column
    that is not imported, and each file whose path marks its records.

    Raises:
        UsageError: before the first row, if a path does not exist.
        OSError: if a directory cannot be listed.
    """
    rows = read_files(list_files(paths), options, report_progress, report_notice)
    return (
        _get_input_form(row) if isinstance(row, Document) else row
        for row in rows
        if isinstance(row, Document | RejectedRow)
    )


def _get_input_form(document: Document) -> Document:
    if document.id_column:
        document = replace(document, id_column="", column_spans=())
    if document.shown_causes is not None or document.provenance is not NO_PROVENANCE:
        document = replace(
            document, provenance=NO_PROVENANCE, shown_causes=None, resets_version=False
        )
    return remove_import_fields(document)


def read_files(
    files: Iterable[tuple[Path, Path]],
    options: ImportOptions = DEFAULT_OPTIONS,
    report_progress: Callable[[int], object] = lambda byte_count: None,
    report_notice: ReportNotice = lambda notice: None,
    skipped_formats: Collection[FileFormat] = (),
    find_known_ids: FindKnownIds | None = None,
    known_rows: KnownRows | None = None,
    is_snapshot: bool = False,
    check_import: Callable[[], object] = lambda: None,
) -> Rows:
    """Read the result of `list_files`, with the fields that guide an import.

    A row that is flagged as deleted yields a Deletion. A marked row that is rejected also yields a
    Restriction.

    A file of `skipped_formats` is rejected unread. `find_known_ids` selects the IDs that the
    silo has stored or retracted, where a record has too many former IDs to send. Most of
    `known_rows` yield nothing. If `is_snapshot`, an empty file is rejected. `check_import` is
    called while a pipe has no input.
    """
    before_images = BeforeImages()
    with closing(IdRegistry()) as id_registry:
        find_format, refused_directories = lru_cache(maxsize=1024)(find_table_format), set[Path]()
        for root, path in files:
            if directory := next(filter(find_format, _list_table_candidates(root, path)), None):
                report_progress(path.stat().st_size if path.is_file() else 0)
                if directory not in refused_directories:
                    refused_directories.add(directory)
                    error = create_table_error(str(find_format(directory)))
                    yield RejectedRow(format_path(directory), None, error.code, error.message)
                continue
            name, marking = format_path(path), read_path_marking(root, path)
            source = Source(name, io.BytesIO(), options, id_registry, marking=marking)
            source.skipped_formats, source.report_notice = skipped_formats, report_notice
            source.find_known_ids, source.known_rows = find_known_ids, known_rows
            source.is_snapshot, source.before_images = is_snapshot, before_images
            if path.is_file() and path.parent not in _DESCRIPTOR_DIRECTORIES:
                source.relative_path = (
                    path.name if path == root else path.relative_to(root).as_posix()
                )
                source.modified_at_s = path.stat().st_mtime
            rows = _read_file(path, source, report_progress, check_import)
            for row in _report_failure(name, rows):
                if not isinstance(row, Restriction) or row.is_restricted or row.is_sar:
                    yield row
        yield from before_images.pop_remaining()


def format_path(path: str | Path) -> str:
    """A file name may hold bytes that are not UTF-8, which a report could not encode."""
    return str(path).encode(errors="replace").decode()


def _list_table_candidates(root: Path, path: Path) -> Iterable[Path]:
    """A data file belongs to its table even if the command names only it, or its partition."""
    if _get_suffix(path.name) == ".parquet":
        return path.absolute().parents
    return (directory.absolute() for directory in path.parents if directory.is_relative_to(root))


def read_file_markings(root: Path, path: Path) -> set[Marking | None]:
    """Return the markings in a file, without the options that its import needs.

    Its tables are read as a message's attachment is, with all columns. None is an unreadable part.
    """
    options = ImportOptions(encoding="latin-1")
    with closing(IdRegistry()) as id_registry:
        source = Source(str(path), io.BytesIO(), options, id_registry, is_attachment=True)
        source.marking = read_path_marking(root, path)
        rows = _report_failure(source.path, _read_file(path, source, lambda byte_count: None))
        return {
            get_marking(row) if isinstance(row, Document) else None
            for row in rows
            if isinstance(row, Document | RejectedRow)
        }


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
    for _, path in list_files(paths):
        if not path.is_file():
            return None
        total_bytes += path.stat().st_size
    return total_bytes


def read_path_marking(root: Path, path: Path) -> Marking:
    """Return the marking of the file `path`, which is `root` or under it.

    A directory above `root`, such as a project's, must be named by a marking alone.
    """
    names = (root.resolve().name, root.name, *path.relative_to(root).parts, path.resolve().name)
    ancestors = {*root.absolute().parts, *path.resolve().parts}
    return UNMARKED.combine(*map(read_name_marking, names), *map(read_whole_marking, ancestors))


def list_files(paths: Iterable[str | Path]) -> Iterator[tuple[Path, Path]]:
    """Yield each of `paths` with each file that it names."""
    roots = [Path(path) for path in paths]
    for root in roots:
        if root != _STANDARD_INPUT and not root.exists():
            raise UsageError("file_not_found", f"path={str(root)!r} does not exist")
    for root in roots:
        yield from ((root, path) for path in _walk_path(root, ancestors=()))


def get_modification_time(paths: Sequence[str | Path]) -> float | None:
    """Return the latest of the files of `paths`, and of their directories, which a removal sets.

    Return None for a placeholder, such as the year 1980 of a streamed ZIP member.
    """
    files = [(root, path) for root, path in list_files(paths) if path.is_file()]
    entries = {*map(Path, paths), *(path for _, path in files)}
    for root, parent in {(root, path.parent) for root, path in files}:
        entries.update(each for each in (parent, *parent.parents) if root in each.parents)
    time_s = max((path.stat().st_mtime for path in entries), default=0.0)
    return time_s if time_s >= _MIN_MODIFICATION_TIME_S else None


def _walk_path(path: Path, ancestors: tuple[Path, ...]) -> Iterator[Path]:
    if not path.is_dir():
        yield path
    elif (directory := path.resolve()) not in ancestors:
        for child in sorted(path.iterdir()):
            if not (
                _is_hidden(child.name) or child.is_fifo() or _is_job_marker(child, Path.exists)
            ):
                yield from _walk_path(child, (*ancestors, directory))


def _is_hidden(name: str) -> bool:
    """Office creates `~$NAME` lock files beside open documents, and macOS adds to archives."""
    return name.startswith((".", "~$", "__MACOSX")) and name != ".."


def _is_job_marker(path: Path, exists: Callable[[Path], bool]) -> bool:
    """A start marker without its commit is rejected, since the job's output may be partial."""
    if path.name.startswith("_started_"):
        return exists(path.with_name(path.name.replace("started", "committed", 1)))
    return bool(_JOB_MARKER.fullmatch(path.name))


def _get_suffix(name: str) -> str:
    return PurePath(name.lower().removesuffix(".gz")).suffix


def get_suffix_format(name: str) -> FileFormat | None:
    return FORMAT_BY_SUFFIX.get(_get_suffix(name))


def _get_format(source: Source) -> FileFormat:
    path = Path(source.path)
    suffix = _get_suffix(path.name)
    if suffix == ".txt" and is_table(source):
        return "tsv"
    if suffix in FORMAT_BY_SUFFIX:
        return FORMAT_BY_SUFFIX[suffix]
    if path in (_STANDARD_INPUT, Path("/dev/stdin")) or path.is_fifo():
        return "jsonl"
    raise InputError(
        "unsupported_format",
        f"suffix={suffix!r} is not one of {', '.join(FORMAT_BY_SUFFIX)}; set --format",
    )


def _apply_partition(source: Source, file_format: FileFormat) -> None:
    if "=" not in str(Path(source.path).absolute()) or source.is_attachment:
        return
    if is_deleted_partition(source.path, source.options.column_map):
        if file_format not in _ROW_FORMATS:
            raise InputError("unsupported_format", "its partition deletes rows, and it is no table")
        # A row that has moved to this partition still has its known hash.
        source.is_deleted, source.known_rows = True, None
        cause = "its partition deletes every row; --column is_deleted= ignores that"
        source.add_notice("deleted_rows", cause)


def _read_source(source: Source) -> Rows:
    if "_temporary" in source.relative_path.split("/")[:-1]:
        raise InputError("uncommitted_file", _UNCOMMITTED_CAUSE)
    is_gzip = source.path.lower().endswith(".gz")
    is_delimited = (source.options.file_format or get_suffix_format(source.path)) in (
        "csv",
        "tsv",
        "txt",
    )
    if is_delimited and not source.stream.seekable():
        # A legend below the rows marks them all, so a table is read twice.
        with spool_stream(source.stream) as source.stream:
            yield from _read_source(source)
        return
    report_failure = partial(setattr, source, "is_reread_incomplete", True)
    source.reread_content = partial(
        reread_content, source.stream, is_gzip, copy.copy(source.budget), report_failure
    )
    if is_gzip:
        source.stream = open_gzip(source.stream, source.budget)
    file_format = source.options.file_format or _get_format(source)
    if file_format in source.skipped_formats:
        raise InputError("unsupported_format", f"{file_format=} is skipped")
    if file_format == "zip":
        yield from _read_archive(source)
        return
    _apply_partition(source, file_format)
    if source.marking != UNMARKED and not source.is_attachment:
        name = "restricted" if source.marking.is_restricted else "a SAR"
        cause = f"its path marks every record as {name}; rename it if that is wrong"
        source.add_notice("marked_path", cause)
    source.options = replace(source.options, file_format=file_format)
    source.table_number = next(source.id_registry.table_numbers)
    rows = import_module(f"{__package__}.{_MODULE_BY_FORMAT[file_format]}").read_rows(source)
    known_rows = source.known_rows or KnownRows()
    restricted_count, sar_count = -known_rows.restricted_count, 0
    if not source.is_attachment:
        rows = _identify_files(source, rows)
    registry = source.id_registry
    for row in mark_rows(rows, source.marking):
        if not (isinstance(row, Document) and registry.may_share_marking(row)):
            yield row
            continue
        changes = [row] if source.is_attachment else registry.combine_markings(row)
        document: Any = changes[0]
        restricted_count += document.is_restricted
        sar_count += document.type == "sar"
        yield from changes
    is_stated = source.marking.is_sar or source.options.default_type == "sar"
    if sar_count and file_format in _UNTYPED_FORMATS and not (is_stated or source.is_attachment):
        cause = f"a subject, heading, header or footer marks {sar_count=} records as SARs"
        source.add_notice("marked_sar", cause)
    if restricted_count := restricted_count + known_rows.restricted_count:
        source.add_notice("restricted", f"the input restricts {restricted_count=} records")


def _identify_files(source: Source, rows: Rows) -> Rows:
    """Give a document that has no identity yet its file's path, and an undated one its date."""
    path = source.relative_path
    is_one_record = path and source.options.file_format in _UNTYPED_FORMATS
    # The marking of its path applies to a file's stored document even if the file is unreadable.
    restrictions = [UNMARKED.create_restriction(get_path_id(path))] if is_one_record else []
    may_change = bool(
        restrictions or source.options.default_date
    )  # Otherwise a keyed row is final.
    try:
        for row in rows:
            if isinstance(row, Document) and row.shown_causes is None:
                row = add_file_causes(row, source.options)
            if isinstance(row, Document) and (may_change or row.identity != "key"):
                restrictions.clear()
                if row.identity == "legacy":
                    row = identify_by_path(row, path) if path else identify_by_content(row)
                if row.identity == "path" and is_distinct(source, ("path", row.id), "", row):
                    yield source.reject_row(None, InputError("duplicate_id", _SHARED_PATH_CAUSE))
                    continue
                if row.identity == "path":  # It tells files of one name apart.
                    row = replace(row, id_column=compute_directory_digest(source.path))
                if source.options.default_date and not row.created_at and row.identity != "content":
                    row = _add_default_date(source, row)
            yield row
    except (InputError, UnicodeError) as error:
        yield from mark_rows(iter(restrictions), getattr(error, "marking", UNMARKED))
        raise
    yield from restrictions


def _add_default_date(source: Source, document: Document) -> Document:
    if (created_at := find_default_date(source)) is None:
        source.add_notice_once(
            "no_date", "--date finds no date for it, so no date filter matches it"
        )
    return replace(document, created_at=created_at)


def read_member(
    container: Source, name: str, stream: BinaryIO, modified_at_s: float | None = None
) -> Rows:
    """Read the file `name` of an archive or a message, under the marking of `container`."""
    if container.depth >= MAX_ARCHIVE_DEPTH:
        raise InputError("too_large", f"containers are nested more than {MAX_ARCHIVE_DEPTH} deep")
    marking = UNMARKED.combine(*map(read_name_marking, name.replace("\\", "/").split("/")))
    source = dataclasses.replace(
        container,
        path=f"{container.path}/{name}",
        stream=stream,
        options=replace(container.options, file_format=None),
        marking=container.marking.combine(marking),
        depth=container.depth + 1,
        relative_path=container.relative_path and f"{container.relative_path}/{name}",
        modified_at_s=modified_at_s,
    )
    return _report_failure(source.path, _read_source(source))


def _get_modification_time(member: zipfile.ZipInfo) -> float | None:
    with suppress(ValueError):
        return datetime(*member.date_time, tzinfo=UTC).timestamp()
    return None


def _measure_archive(archive: zipfile.ZipFile) -> int:
    return sum(max(member.file_size, MIN_MEMBER_BYTES) for member in archive.infolist())


def _check_expansion(archive: zipfile.ZipFile, budget: ExpansionBudget, depth: int) -> None:
    """Charge `budget` for nested archives too, so that a refusal precedes the first document."""
    budget.charge_bytes(_measure_archive(archive))
    for member in archive.infolist() if depth < MAX_ARCHIVE_DEPTH else ():
        if member.filename.lower().endswith(".zip") and member.file_size <= MAX_BUFFERED_BYTES:
            with suppress(Exception), open_zip_member(archive, member) as stream:
                _check_expansion(zipfile.ZipFile(io.BytesIO(stream.read())), budget, depth + 1)
            budget.charge_bytes(0)  # Any other error is reported when the member is read.


def _read_archive(source: Source) -> Rows:
    """Stream each member in name order."""

    def read_rows(member: zipfile.ZipInfo) -> Rows:
        with open_zip_member(archive, member) as stream:
            # Each backward seek would decompress the member again from its start.
            needs_seeks = member.filename.lower().endswith(_RANDOM_ACCESS_SUFFIXES)
            if needs_seeks and member.file_size <= MAX_BUFFERED_BYTES:
                stream = io.BufferedReader(io.BytesIO(stream.read()))
            yield from read_member(source, member.filename, stream, _get_modification_time(member))

    with report_damage("zip"), zipfile.ZipFile(source.open_random_access()) as archive:
        members = sorted(archive.infolist(), key=lambda member: member.filename)
        _check_expansion(archive, copy.copy(source.budget), source.depth + 1)
        source.budget.charge_bytes(_measure_archive(archive))
        tables = find_archived_tables(each.filename.replace("\\", "/") for each in members)
        for directory, format_name in tables.items():
            error = create_table_error(format_name)
            yield RejectedRow(f"{source.path}/{directory}", None, error.code, error.message)
        has_files = bool(tables)
        for member in members:
            name = member.filename.replace("\\", "/")
            if not tables.keys().isdisjoint(PurePath(name).parents):
                continue
            if _is_job_marker(Path(name), lambda path: str(path) in archive.NameToInfo):
                continue
            if not (name.endswith("/") or any(map(_is_hidden, PurePath(name).parts))):
                has_files = True
                yield from _report_failure(f"{source.path}/{member.filename}", read_rows(member))
    if not has_files:
        source.check_empty_file()


def _read_file(
    path: Path,
    source: Source,
    report_progress: Callable[[int], object],
    check_import: Callable[[], object] = lambda: None,
) -> Rows:
    with ExitStack() as stack:
        file: BinaryIO = stack.enter_context(
            open(sys.stdin.fileno(), "rb", closefd=False)  # noqa: SIM115
            if path == _STANDARD_INPUT
            else path.open("rb")
        )
        if not file.seekable():
            file = io.BufferedReader(PipeReader(file.fileno(), check_import))
        size = path.stat().st_size if path.is_file() else 0
        source.stream, source.budget = file, ExpansionBudget(size)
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

"""The mutable state of a collection, in SQLite. One transaction is one atomic, durable commit.

SQLite has no checksums, so the header holds the sum of all rows' hashes. The file is read only at
opening. Afterwards a verified copy in memory serves reads, backups and repair.
"""

import sqlite3
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, closing
from dataclasses import dataclass, field
from itertools import chain
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from fedanswer.common.config import PRIVATE_MODE, sync_directory, write_file
from fedanswer.common.errors import FedanswerError, ProtocolError, UsageError
from fedanswer.common.logs import log_event
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.segment import DAMAGE_REMEDY

CATALOG_NAME = "catalog.sqlite"
_FORMAT_VERSION = 3
_MIGRATED_ROW_COUNT = 500_000
_CHECKSUM_MODULUS = 2**62  # The sum of two checksums fits an SQLite integer.
_DAMAGE_ERROR_NAMES = ("SQLITE_CORRUPT", "SQLITE_NOTADB", "SQLITE_ERROR")

_SETTINGS = """
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
BEGIN EXCLUSIVE;
COMMIT;
"""
_SCHEMA = """
CREATE TABLE header (
    format_version INTEGER NOT NULL, key_check BLOB NOT NULL, checksum INTEGER NOT NULL
);
CREATE TABLE segments (position INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE);
CREATE TABLE deletions (segment TEXT NOT NULL, documents BLOB NOT NULL, deleted_at REAL NOT NULL);
CREATE INDEX deletions_by_segment ON deletions (segment);
CREATE TABLE import_tokens (token BLOB PRIMARY KEY) WITHOUT ROWID;
"""
# `runs` has the arrival time of each run of documents, and then the runs' lengths, as uint32.
# A segment's `inherited_times` are a further row, whose name ends with INHERITED_SUFFIX.
INHERITED_SUFFIX = "/inherited"
_ARRIVALS_SCHEMA = "CREATE TABLE arrivals (segment TEXT PRIMARY KEY, runs BLOB) WITHOUT ROWID;"
# The statements that read and insert the rows of each table that the checksum covers.
_TABLES = (
    ("SELECT name FROM segments ORDER BY position", "INSERT INTO segments (name) VALUES (?)"),
    ("SELECT * FROM deletions", "INSERT INTO deletions VALUES (?, ?, ?)"),
    ("SELECT * FROM import_tokens", "INSERT INTO import_tokens VALUES (?)"),
    ("SELECT * FROM arrivals", "INSERT INTO arrivals VALUES (?, ?)"),
)

_Row = tuple[Any, ...]


@dataclass
class Commit:
    """Changes that become durable together. `deletions` maps segment names to document indexes."""

    deleted_at: float = field(default_factory=time.time)
    added_segments: list[str] = field(default_factory=list)
    removed_segments: Sequence[str] = ()
    deletions: dict[str, Array] = field(default_factory=dict)
    import_token: bytes | None = None
    arrival_times: dict[str, Array] = field(default_factory=dict)  # By segment name.
    is_synced: bool = True  # Otherwise a power loss can undo it, until the next commit that is.


def _connect(name: Path | str) -> sqlite3.Connection:
    return sqlite3.connect(name, timeout=0, check_same_thread=False)


def read_key_check(directory: Path) -> bytes:
    """Return the `key_check` of a backup's catalog, which is not modified."""
    uri = f"{(directory / CATALOG_NAME).absolute().as_uri()}?immutable=1"
    with closing(sqlite3.connect(uri, uri=True)) as connection:
        return bytes(connection.execute("SELECT key_check FROM header").fetchone()[0])


def replace_catalog(directory: Path, content: bytes) -> None:
    """Replace the catalog of a closed collection by a result of `Catalog.serialize_file`."""
    (directory / f"{CATALOG_NAME}-wal").unlink(missing_ok=True)
    write_file(directory / CATALOG_NAME, content, PRIVATE_MODE)


def _encode_runs(values: Array) -> bytes:
    is_bound = np.ones(len(values) + 1, np.bool_)
    is_bound[1:-1] = values[1:] != values[:-1]
    [bounds] = is_bound.nonzero()
    return np.array([values[bounds[:-1]], bounds[1:] - bounds[:-1]], "<u4").tobytes()


def _compute_checksum(rows: Iterable[_Row]) -> int:
    return sum(xxh3_64_intdigest(msgspec.msgpack.encode(row)) for row in rows) % _CHECKSUM_MODULUS


def _insert_rows(
    connection: sqlite3.Connection, tables: Sequence[list[_Row]], deleted_rows: Iterable[_Row] = ()
) -> None:
    """Insert rows into each of `_TABLES`, and update the checksum for them and `deleted_rows`."""
    for (_, statement), rows in zip(_TABLES, tables, strict=True):
        connection.executemany(statement, rows)
    change = _compute_checksum(chain(*tables)) - _compute_checksum(deleted_rows)
    arguments = change % _CHECKSUM_MODULUS, _CHECKSUM_MODULUS
    connection.execute("UPDATE header SET checksum = (checksum + ?) % ?", arguments)


class Catalog:
    """One exclusive connection, so a second process cannot open the collection. Not thread-safe."""

    def __init__(self, directory: Path, key_check: bytes, has_segments: bool) -> None:
        self._path = directory / CATALOG_NAME
        self._log_path = directory / f"{CATALOG_NAME}-wal"
        if not self._path.exists():
            self._path.touch(PRIVATE_MODE)
        with ExitStack() as stack:
            self._file, self._memory = (
                stack.enter_context(closing(_connect(name))) for name in (self._path, ":memory:")
            )
            self._memory.executescript(_SCHEMA + _ARRIVALS_SCHEMA)
            header = _FORMAT_VERSION, key_check
            self._memory.execute("INSERT INTO header VALUES (?, ?, 0)", header)
            tables = self._read_verified_tables(key_check)
            if tables is None and has_segments:
                message = f"{directory} has segments but no {CATALOG_NAME}. {DAMAGE_REMEDY}"
                raise FedanswerError("missing_catalog", message)
            with self._memory:
                _insert_rows(self._memory, tables or [[] for _ in _TABLES])
            if tables is None:
                self.rewrite_file()
            self._inodes = self._read_inodes()
            stack.pop_all()

    def close(self) -> None:
        self._file.close()
        self._memory.close()

    def _read_verified_tables(self, key_check: bytes) -> list[list[_Row]] | None:
        """Return the rows of `_TABLES`, or None if the file is empty."""
        try:
            self._file.executescript(_SETTINGS)
            if not self._file.execute("SELECT name FROM sqlite_master").fetchall():
                return None
            [(version, stored_key_check, *checksum)] = self._file.execute("SELECT * FROM header")
            if version not in (1, 2, _FORMAT_VERSION):
                message = f"{self._path} has format_version={version}; expected {_FORMAT_VERSION}."
                raise ProtocolError("unsupported_version", message)
            if stored_key_check != key_check:
                message = f"{self._path} has another member's reference_key, or is damaged."
                raise UsageError("reference_key_mismatch", message)
            if version < _FORMAT_VERSION:  # Its documents have no arrival time, which counts as 0.
                self._file.executescript(f"BEGIN; {_ARRIVALS_SCHEMA}")
            tables = [self._file.execute(query).fetchall() for query, _ in _TABLES]
            expected_checksum = _compute_checksum(chain(*tables))
            if version == 1:
                self._file.execute("ALTER TABLE header ADD checksum INTEGER")
            elif checksum != [expected_checksum]:
                raise ValueError("its rows fail their checksum")
            if version < _FORMAT_VERSION:
                header = _FORMAT_VERSION, expected_checksum
                self._file.execute("UPDATE header SET format_version = ?, checksum = ?", header)
                self._file.commit()
        except (sqlite3.DatabaseError, ValueError) as error:
            if getattr(error, "sqlite_errorname", "SQLITE_CORRUPT") not in _DAMAGE_ERROR_NAMES:
                raise
            message = f"Cannot read {self._path}: {error}. {DAMAGE_REMEDY}"
            raise ProtocolError("corrupt_catalog", message) from None
        return tables

    def read_segments(self) -> Iterator[tuple[str, Array, float]]:
        """Yield each segment's name, deleted documents and oldest deletion time, newest first."""
        for (name,) in self._memory.execute("SELECT name FROM segments ORDER BY position DESC"):
            rows = self._read_deletions(name)
            documents = np.frombuffer(b"".join(row[1] for row in rows), "<i4")
            yield name, documents, min((row[2] for row in rows), default=np.inf)

    def read_arrival_times(self, name: str, default: int = 0) -> Array | int:
        """Return the time of each document of a segment, or `default` if they are unknown."""
        for _, runs in self._read_arrivals(name):
            times, lengths = np.frombuffer(runs, "<u4").reshape(2, -1)
            return np.repeat(times, lengths)
        return default

    def read_import_tokens(self) -> set[bytes]:
        """Return the token of every committed import."""
        return {token for (token,) in self._memory.execute("SELECT token FROM import_tokens")}

    def pop_retractions(self) -> Iterator[list[tuple[bytes, str, bool]]]:
        """Yield version 1's rows of reference, ID and `was_stored`, and then delete them."""
        if self._file.execute("PRAGMA table_info(retractions)").fetchall():
            cursor = self._file.execute("SELECT * FROM retractions")
            while rows := cursor.fetchmany(_MIGRATED_ROW_COUNT):
                yield rows
            self._file.executescript("DROP TABLE retractions; VACUUM;")

    def write_commit(self, commit: Commit) -> None:
        """Apply all of `commit`, or none of it."""
        deletions = [
            (name, documents.astype("<i4").tobytes(), float(commit.deleted_at))
            for name, documents in commit.deletions.items()
        ]
        query = "SELECT ?1 WHERE ?1 NOTNULL AND ?1 NOT IN import_tokens"
        tokens = self._memory.execute(query, [commit.import_token]).fetchall()
        removed = list(zip(commit.removed_segments))
        deleted_rows = list(chain(removed, *map(self._read_deletions, commit.removed_segments)))
        arrivals = [(name, _encode_runs(times)) for name, times in commit.arrival_times.items()]
        names = [*commit.removed_segments, *commit.arrival_times]
        names += (name + INHERITED_SUFFIX for name in commit.removed_segments)
        deleted_rows += chain(*map(self._read_arrivals, names))
        self._file.execute(f"PRAGMA synchronous = {'FULL' if commit.is_synced else 'NORMAL'}")
        for connection in (self._file, self._memory):
            with connection:
                connection.executemany("DELETE FROM arrivals WHERE segment = ?", zip(names))
                connection.executemany("DELETE FROM deletions WHERE segment = ?", removed)
                connection.executemany("DELETE FROM segments WHERE name = ?", removed)
                tables = list(zip(commit.added_segments)), deletions, tokens, arrivals
                _insert_rows(connection, tables, deleted_rows)

    def rewrite_file(self) -> None:
        """Atomically replace every page of the file, which repairs any damage since opening."""
        self._file.execute("PRAGMA synchronous = FULL")
        self._memory.backup(self._file)
        self._file.execute("PRAGMA wal_checkpoint(RESTART)").fetchall()

    def is_file_deleted(self) -> bool:
        """Return whether the file or its log is no longer the open one. This is thread-safe."""
        return self._read_inodes() != self._inodes

    def restore_file(self) -> None:
        """Replace the file by a copy of memory, and open that. After a failure, call it again."""
        with tempfile.TemporaryDirectory(dir=self._path.parent, prefix=".catalog-") as name:
            self.write_backup(Path(name))
            self._inodes = []
            self._file.close()
            self._log_path.unlink(missing_ok=True)
            Path(name, CATALOG_NAME).replace(self._path)
        sync_directory(self._path.parent)
        self._file = _connect(self._path)
        self._file.executescript(_SETTINGS)
        self._inodes = self._read_inodes()
        log_event("catalog_repaired")

    def write_backup(self, output_directory: Path) -> None:
        """Copy the catalog into `output_directory`."""
        (output_directory / CATALOG_NAME).touch(PRIVATE_MODE)
        with closing(sqlite3.connect(output_directory / CATALOG_NAME)) as target:
            self._memory.backup(target)

    @property
    def change_count(self) -> int:
        return self._memory.total_changes

    def serialize_file(self) -> bytes:
        return self._memory.serialize()

    def _read_inodes(self) -> list[int | None]:
        return [p.stat().st_ino if p.exists() else None for p in (self._path, self._log_path)]

    def _read_arrivals(self, name: str) -> list[_Row]:
        return self._memory.execute("SELECT * FROM arrivals WHERE segment = ?", [name]).fetchall()

    def _read_deletions(self, name: str) -> list[_Row]:
        return self._memory.execute("SELECT * FROM deletions WHERE segment = ?", [name]).fetchall()

"""The mutable state of a collection, in SQLite. One transaction is one atomic, durable commit."""

import sqlite3
import time
from collections.abc import Iterator, Sequence
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from fedanswer.common.config import PRIVATE_MODE
from fedanswer.common.errors import ProtocolError, UsageError
from fedanswer.member.index.kernels.layout import Array

CATALOG_NAME = "catalog.sqlite"
_FORMAT_VERSION = 1
_MIGRATED_ROW_COUNT = 500_000

_SCHEMA = """
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA foreign_keys = ON;
BEGIN EXCLUSIVE;
CREATE TABLE IF NOT EXISTS header (format_version INTEGER NOT NULL, key_check BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS segments (position INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE);
CREATE TABLE IF NOT EXISTS deletions (
    segment TEXT NOT NULL REFERENCES segments (name) ON DELETE CASCADE,
    documents BLOB NOT NULL,
    deleted_at REAL NOT NULL
);
CREATE INDEX IF NOT EXISTS deletions_by_segment ON deletions (segment);
CREATE TABLE IF NOT EXISTS import_tokens (token BLOB PRIMARY KEY) WITHOUT ROWID;
COMMIT;
"""


@dataclass
class Commit:
    """Changes that become durable together. `deletions` maps segment names to document indexes."""

    deleted_at: float = field(default_factory=time.time)
    added_segments: list[str] = field(default_factory=list)
    removed_segments: Sequence[str] = ()
    deletions: dict[str, Array] = field(default_factory=dict)
    import_token: bytes | None = None


class Catalog:
    """One exclusive connection, so a second process cannot open the collection. Not thread-safe."""

    def __init__(self, directory: Path, key_check: bytes) -> None:
        path = directory / CATALOG_NAME
        if not path.exists():
            path.touch(PRIVATE_MODE)
        self._connection = sqlite3.connect(path, timeout=0, check_same_thread=False)
        try:
            self._connection.executescript(_SCHEMA)
            self._check_header(path, key_check)
        except BaseException:
            self._connection.close()
            raise

    def _check_header(self, path: Path, key_check: bytes) -> None:
        header = self._connection.execute("SELECT * FROM header").fetchone()
        if header is None:
            with self._connection as connection:
                connection.execute("INSERT INTO header VALUES (?, ?)", (_FORMAT_VERSION, key_check))
        elif header[0] != _FORMAT_VERSION:
            message = f"{path} has format_version={header[0]}; expected {_FORMAT_VERSION}."
            raise ProtocolError("unsupported_version", message)
        elif header[1] != key_check:
            message = f"{path} was created with another reference_key, so by another member."
            raise UsageError("reference_key_mismatch", message)

    def read_segments(self) -> Iterator[tuple[str, Array, float]]:
        """Yield each segment's name, deleted documents and oldest deletion time, newest first."""
        for (name,) in self._connection.execute("SELECT name FROM segments ORDER BY position DESC"):
            query = "SELECT documents, deleted_at FROM deletions WHERE segment = ?"
            rows = self._connection.execute(query, (name,)).fetchall()
            documents = np.frombuffer(b"".join(row[0] for row in rows), "<i4")
            yield name, documents, min((row[1] for row in rows), default=np.inf)

    def read_import_tokens(self) -> set[bytes]:
        """Return the token of every committed import."""
        return {token for (token,) in self._connection.execute("SELECT token FROM import_tokens")}

    def pop_retractions(self) -> Iterator[list[tuple[bytes, str, bool]]]:
        """Yield version 0.1's rows of reference, ID and `was_stored`, and then delete them."""
        if self._connection.execute("PRAGMA table_info(retractions)").fetchall():
            cursor = self._connection.execute("SELECT * FROM retractions")
            while rows := cursor.fetchmany(_MIGRATED_ROW_COUNT):
                yield rows
            self._connection.executescript("DROP TABLE retractions; VACUUM;")

    def write_commit(self, commit: Commit) -> None:
        """Apply all of `commit` durably, or none of it."""
        deletions = [
            (name, documents.astype("<i4").tobytes(), commit.deleted_at)
            for name, documents in commit.deletions.items()
        ]
        tokens = [] if commit.import_token is None else [(commit.import_token,)]
        with self._connection as connection:
            execute = connection.executemany
            execute("DELETE FROM segments WHERE name = ?", zip(commit.removed_segments))
            execute("INSERT INTO segments (name) VALUES (?)", zip(commit.added_segments))
            execute("INSERT INTO deletions VALUES (?, ?, ?)", deletions)
            execute("INSERT OR IGNORE INTO import_tokens VALUES (?)", tokens)

    def write_backup(self, output_directory: Path) -> None:
        """Copy the catalog into `output_directory`."""
        (output_directory / CATALOG_NAME).touch(PRIVATE_MODE)
        with closing(sqlite3.connect(output_directory / CATALOG_NAME)) as target:
            self._connection.backup(target)

    def close(self) -> None:
        """Release the database."""
        self._connection.close()

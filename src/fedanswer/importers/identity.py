"""IDs for records that have none. See journal/import-identity.md."""

import hashlib
import sqlite3
from datetime import datetime
from unicodedata import normalize

import msgspec


def derive_id(prefix: str, text: str, title: str | None, created_at: datetime | None) -> str:
    """Return an ID that does not depend on the record's position or on its file's directory.

    A retracted record therefore stays retracted when a later export repeats it, even with other
    white space or in another Unicode normal form.
    """
    texts = [" ".join(normalize("NFC", value or "").split()) for value in (text, title)]
    content = msgspec.json.encode([*texts, created_at and created_at.isoformat()])
    return f"{prefix}-{hashlib.sha256(content).hexdigest()[:24]}"


class OccurrenceCounter:
    """Counts keys in bounded memory: SQLite spills their hashes to an unlinked temporary file."""

    def __init__(self) -> None:
        # The generator that owns the counter may be advanced by different threads, one at a time.
        self._connection = sqlite3.connect("", check_same_thread=False)
        self._connection.executescript(
            "PRAGMA cache_size = -65536; PRAGMA journal_mode = OFF;"
            "CREATE TABLE counts (key BLOB PRIMARY KEY, count INTEGER) WITHOUT ROWID"
        )

    def count_occurrence(self, key: str) -> int:
        """Return how often `key` has been passed, including this call."""
        cursor = self._connection.execute(
            "INSERT INTO counts VALUES (?, 1) "
            "ON CONFLICT (key) DO UPDATE SET count = count + 1 RETURNING count",
            (hashlib.sha256(key.encode()).digest()[:16],),
        )
        return int(cursor.fetchone()[0])

    def close(self) -> None:
        self._connection.close()

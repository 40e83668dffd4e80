"""IDs for records that have none. See journal/import-identity.md."""

import hashlib
import sqlite3
from datetime import datetime
from unicodedata import normalize

import msgspec

from fedanswer.common.protocol.document import FINGERPRINT_BYTES, Document
from fedanswer.common.protocol.encoding import compute_digest, encode_message


def derive_id(prefix: str, text: str, title: str | None, created_at: datetime | None) -> str:
    """Return an ID that does not depend on the record's position or on its file's directory.

    A retracted record therefore stays retracted when a later export repeats it, even with other
    white space or in another Unicode normal form.
    """
    texts = [" ".join(normalize("NFC", value or "").split()) for value in (text, title)]
    content = msgspec.json.encode([*texts, created_at and created_at.isoformat()])
    return f"{prefix}-{hashlib.sha256(content).hexdigest()[:24]}"


def compute_fingerprint(document: Document) -> bytes:
    """Return the value by which a silo's ledger knows this version of `document`."""
    return compute_digest(encode_message(document))[:FINGERPRINT_BYTES]


class IdRegistry:
    """The IDs of one import. SQLite spills their hashes to an unlinked temporary file."""

    def __init__(self) -> None:
        # The generator that owns the registry may be advanced by different threads, one at a time.
        self._connection = sqlite3.connect("", check_same_thread=False)
        self._connection.executescript(
            "PRAGMA cache_size = -65536; PRAGMA journal_mode = OFF;"
            "CREATE TABLE ids (key BLOB PRIMARY KEY, count INTEGER, first_hash INTEGER) "
            "WITHOUT ROWID"
        )

    def add_occurrence(self, scope: object, document: Document) -> tuple[int, bool]:
        """Return how often the ID has occurred in `scope`, and whether first with other content."""
        key = hashlib.sha256(msgspec.json.encode([scope, document.id])).digest()[:16]
        cursor = self._connection.execute(
            "INSERT INTO ids VALUES (?, 1, ?) "
            "ON CONFLICT (key) DO UPDATE SET count = count + 1 RETURNING count, first_hash",
            (key, content_hash := hash(document)),
        )
        count, first_hash = cursor.fetchone()
        return count, first_hash != content_hash

    def close(self) -> None:
        self._connection.close()

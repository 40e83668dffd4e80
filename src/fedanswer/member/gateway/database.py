"""The gateway's SQLite file. It holds IDs, times, keyed digests and encrypted labels."""

import asyncio
import hmac
import sqlite3
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from fedanswer.common.config import PRIVATE_MODE, create_directory, sync_directory
from fedanswer.common.crypto.symmetric import derive_key
from fedanswer.common.errors import FedanswerError
from fedanswer.common.logs import log_error
from fedanswer.member.gateway.write_journal import WriteJournal

SAVE_RETRY_INTERVAL_S = 1.0

Statement = tuple[str, *tuple[object, ...]]  # Its text, and then its parameters.

# Entry n converts format version n to version n + 1.
_MIGRATIONS = (
    """
    CREATE TABLE history (
        sequence INTEGER PRIMARY KEY, investigator TEXT, answer_id TEXT, asked_at TEXT
    );
    CREATE INDEX history_by_investigator ON history (investigator, sequence);
    """,
    """
    -- case_digest is empty for an answer without a case reference, and NULL until it is computed.
    ALTER TABLE history ADD COLUMN case_digest TEXT;
    ALTER TABLE history ADD COLUMN request_digest TEXT;
    CREATE UNIQUE INDEX history_by_answer ON history (answer_id);
    CREATE INDEX history_by_case ON history (investigator, case_digest);
    CREATE INDEX history_by_request ON history (request_digest) WHERE request_digest IS NOT NULL;
    CREATE TABLE key_fingerprint (fingerprint TEXT);
    CREATE TABLE people (investigator TEXT PRIMARY KEY, encrypted_name BLOB);
    CREATE TABLE directory_ids (directory_id TEXT PRIMARY KEY, investigator TEXT);
    CREATE TABLE shares (
        id INTEGER PRIMARY KEY AUTOINCREMENT, answer_id TEXT, scope TEXT, reader TEXT,
        UNIQUE (reader, answer_id, scope)
    );
    CREATE VIEW shared_answers AS
        SELECT id AS share_id, reader, scope, answer_id FROM shares WHERE scope = 'answer'
        UNION ALL
        SELECT id, reader, scope, other.answer_id
        FROM shares JOIN history USING (answer_id)
        JOIN history AS other USING (investigator, case_digest) WHERE scope = 'case';
    CREATE TABLE watches (
        answer_id TEXT PRIMARY KEY, investigator TEXT, until TEXT, next_check_at_s REAL,
        last_answer_id TEXT, error_code TEXT
    );
    CREATE TABLE watch_updates (
        sequence INTEGER PRIMARY KEY AUTOINCREMENT,
        watch_id TEXT REFERENCES watches ON DELETE CASCADE, answer_id TEXT, is_read INTEGER
    );
    CREATE INDEX watch_updates_by_watch ON watch_updates (watch_id);
    CREATE TABLE screenings (
        id TEXT PRIMARY KEY, investigator TEXT, started_at TEXT, list_digest TEXT
    );
    CREATE TABLE screening_answers (
        screening_id TEXT REFERENCES screenings ON DELETE CASCADE, key TEXT, answer_id TEXT,
        PRIMARY KEY (screening_id, key)
    );
    """,
    """
    -- Each is NULL in the rows of format 2. cursors is also NULL until a watch's first check.
    ALTER TABLE screenings ADD COLUMN encrypted_options BLOB;
    ALTER TABLE watches ADD COLUMN cursors TEXT;
    ALTER TABLE watch_updates ADD COLUMN scope TEXT;
    """,
    """
    -- The empty case_digest, which an answer of a former service also has, is no case.
    DROP VIEW shared_answers;
    CREATE VIEW shared_answers AS
        SELECT id AS share_id, reader, scope, answer_id FROM shares WHERE scope = 'answer'
        UNION ALL
        SELECT id, reader, scope, other.answer_id
        FROM shares JOIN history USING (answer_id)
        JOIN history AS other USING (investigator, case_digest)
        WHERE scope = 'case' AND case_digest != '';
    -- Every person ID that a provider's user has had. directory_ids has the one of the sign-in.
    CREATE TABLE person_ids (
        directory_id TEXT, investigator TEXT, PRIMARY KEY (directory_id, investigator)
    );
    CREATE INDEX person_ids_by_investigator ON person_ids (investigator);
    INSERT INTO person_ids SELECT * FROM directory_ids;
    -- NULL stands for the members that the watched answer excluded.
    ALTER TABLE watches ADD COLUMN excluded_silos TEXT;
    -- Whether the answer has an omission that no later check makes up for.
    ALTER TABLE watch_updates ADD COLUMN has_lasting_gap INTEGER DEFAULT 0;
    """,
    """
    CREATE TABLE request_keys (
        investigator TEXT, fingerprint TEXT, answer_id TEXT, encrypted_key BLOB,
        PRIMARY KEY (investigator, fingerprint)
    );
    """,
    """
    -- An unlisted answer is part of its case, and in no list or search of the history.
    ALTER TABLE history ADD COLUMN is_listed INTEGER DEFAULT 1;
    -- NULL unless the answer was added to a case after it was saved.
    ALTER TABLE history ADD COLUMN encrypted_case_reference BLOB;
    INSERT OR IGNORE INTO history (investigator, answer_id, asked_at, is_listed)
        SELECT investigator, answer_id, started_at, 0
        FROM screening_answers JOIN screenings ON id = screening_id;
    ALTER TABLE screenings ADD COLUMN encrypted_label BLOB;
    -- The newest unfiltered answer that the watch has added to its case.
    ALTER TABLE watches ADD COLUMN totals_answer_id TEXT;
    """,
    """
    CREATE TABLE webhook_cursors (source TEXT PRIMARY KEY, sequence INTEGER);
    """,
    """
    -- A row fixes the parts of an event's body that could change before it is posted again.
    CREATE TABLE webhook_events (
        id TEXT PRIMARY KEY, occurred_at TEXT, investigator TEXT, is_posted INTEGER
    );
    """,
    """
    -- The watch whose check asked for the answer.
    ALTER TABLE history ADD COLUMN watch_id TEXT;
    UPDATE history SET watch_id = checks.watch_id FROM (
        SELECT watch_id, answer_id FROM watch_updates
        UNION SELECT answer_id, totals_answer_id FROM watches
    ) AS checks WHERE checks.answer_id = history.answer_id;
    CREATE INDEX history_by_watch ON history (watch_id) WHERE watch_id IS NOT NULL;
    -- NULL until a screening starts or resumes under this format.
    ALTER TABLE screenings ADD COLUMN has_finished INTEGER;
    CREATE TABLE read_threads (
        investigator TEXT, thread_id TEXT, event_count INTEGER,
        PRIMARY KEY (investigator, thread_id)
    );
    """,
    """
    -- The case_digest under an earlier profile's key. NULL once the answer has moved.
    ALTER TABLE history ADD COLUMN former_case_digest TEXT;
    """,
)


class Database:
    """Statements run on one thread, so that fsync does not block the event loop.

    The keys derive from the profile's `private_seed`, so a copy of `data_directory` alone does not
    let its holder test guesses against a digest.
    """

    def __init__(self, data_directory: Path, private_seed: bytes) -> None:
        self.encryption_key = derive_key(private_seed, "gateway encryption")
        self._digest_key = derive_key(private_seed, "gateway digest")
        self.fingerprint = self.compute_digest(b"")
        create_directory(data_directory, 0o700)
        path = data_directory / "history.sqlite"
        path.touch(PRIVATE_MODE)
        self._journal = WriteJournal(data_directory / "unsaved-writes")
        sync_directory(data_directory)
        self._executor = ThreadPoolExecutor(max_workers=1)
        self._unsaved: dict[str, deque[Statement]] = {}  # Only the executor changes it.
        self._connection = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
        for queue, (statement, *parameters) in self._journal.entries:
            self._unsaved.setdefault(queue, deque()).append((str(statement), *parameters))
        try:
            self._retry_writes()  # They are of the stored format, and of the stored keys.
            self._migrate_schema(path)
            self._discard_values_of_other_keys()
        except sqlite3.Error as error:
            raise FedanswerError("storage_failed", f"Cannot open {path}: {error}") from None

    def compute_digest(self, value: bytes) -> str:
        return hmac.digest(self._digest_key, value, "sha256").hex()

    def submit_statement(self, statement: str, *parameters: object) -> Future[list[Any]]:
        """Queue `statement`. Statements run in order, and `close` waits for them."""
        return self._executor.submit(self._run_statement, statement, parameters)

    async def execute_statement(self, statement: str, *parameters: object) -> list[Any]:
        return await asyncio.wrap_future(self.submit_statement(statement, *parameters))

    async def select_column(self, statement: str, *parameters: object) -> list[Any]:
        return [value for [value] in await self.execute_statement(statement, *parameters)]

    async def execute_transaction(self, *statements: Statement) -> None:
        await asyncio.wrap_future(self._executor.submit(self._run_transaction, statements))

    def submit_write(self, queue: str, statement: str, *parameters: object) -> Future[int]:
        """Queue a write that is repeated until it succeeds, after the earlier ones of `queue`.

        It must be idempotent, because a restart may repeat it. The result is the number of that
        queue's writes that the database still lacks.
        """
        return self._executor.submit(self._run_writes, queue, (statement, *parameters))

    async def save_write(self, queue: str, statement: str, *parameters: object) -> int:
        future = self.submit_write(queue, statement, *parameters)
        return await asyncio.shield(asyncio.wrap_future(future))

    async def require_saved(self, queue: str) -> None:
        """Raise FedanswerError if the disk still refuses a write of `queue`."""
        if count := await asyncio.wrap_future(self._executor.submit(self._run_writes, queue)):
            message = f"The gateway cannot write to its disk, which lacks unsaved_{count=} changes"
            raise FedanswerError("storage_failed", message)

    def require_capacity(self) -> None:
        """Raise FedanswerError if a restart could lose another failed write."""
        if self._unsaved and self._journal.is_full:
            message = "The gateway cannot write to its disk, so it could not keep another answer"
            raise FedanswerError("storage_failed", message)

    async def retry_writes_forever(self) -> None:
        while True:
            await asyncio.sleep(SAVE_RETRY_INTERVAL_S)
            if self._unsaved:
                await asyncio.wrap_future(self._executor.submit(self._retry_writes))

    def close(self) -> None:
        self._executor.shutdown()
        self._journal.close()
        self._connection.close()

    def _retry_writes(self) -> None:
        for queue in list(self._unsaved):
            self._run_writes(queue)

    def _run_writes(self, queue: str, *added: Statement) -> int:
        writes = self._unsaved.setdefault(queue, deque())
        writes.extend(added)
        try:
            while writes:
                self._connection.execute(writes[0][0], writes[0][1:])
                writes.popleft()
            del self._unsaved[queue]
        except sqlite3.Error as error:
            for statement in added:
                log_error("database_failed", error)
                self._journal.append_entry((queue, list(statement)))
        if not self._unsaved:
            self._journal.clear_entries()
        return len(writes)

    def _run_transaction(self, statements: tuple[Statement, ...]) -> None:
        with self._connection:  # It rolls back after an error.
            for statement in (("BEGIN",), *statements, ("COMMIT",)):
                self._run_statement(statement[0], statement[1:])

    def _run_statement(self, statement: str, parameters: tuple[object, ...]) -> list[Any]:
        try:
            return self._connection.execute(statement, parameters).fetchall()
        except sqlite3.Error as error:
            log_error("database_failed", error)
            raise

    def _migrate_schema(self, path: Path) -> None:
        [version] = self._connection.execute("PRAGMA user_version").fetchone()
        if version > len(_MIGRATIONS):
            message = f"{path} has version={version}; supported={len(_MIGRATIONS)}"
            raise FedanswerError("unsupported_version", message)
        self._connection.executescript(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA foreign_keys = ON;"
        )
        for new_version, script in enumerate(_MIGRATIONS[version:], version + 1):
            self._connection.executescript(
                f"BEGIN; {script} PRAGMA user_version = {new_version}; COMMIT;"
            )

    def _discard_values_of_other_keys(self) -> None:
        """After a profile's renewal, case digests are recomputed and names are recorded again."""
        fingerprint = self.fingerprint
        if self._connection.execute("SELECT * FROM key_fingerprint").fetchone() != (fingerprint,):
            self._connection.executescript(
                "UPDATE history SET former_case_digest = coalesce(case_digest, former_case_digest),"
                "case_digest = NULL; UPDATE people SET encrypted_name = NULL;"
                "UPDATE screenings SET encrypted_label = NULL; DELETE FROM key_fingerprint;"
            )
            self._connection.execute("INSERT INTO key_fingerprint VALUES (?)", (fingerprint,))

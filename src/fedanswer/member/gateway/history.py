"""Each investigator's answer IDs. Questions and answers stay in the consortium's store."""

import asyncio
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated, Any

import msgspec

from fedanswer.common.config import PRIVATE_MODE
from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.answer import Answer

FORMAT_VERSION = 1
MAX_SEQUENCE = 2**53 - 1

_SCHEMA = f"""
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA user_version = {FORMAT_VERSION};
CREATE TABLE IF NOT EXISTS history (
    sequence INTEGER PRIMARY KEY, investigator TEXT, answer_id TEXT, asked_at TEXT
);
CREATE INDEX IF NOT EXISTS history_by_investigator ON history (investigator, sequence);
"""


class HistoryEntry(msgspec.Struct, frozen=True):
    """One saved answer. Pass the last `sequence` of a page as `before` to get the next page."""

    sequence: int
    id: str
    asked_at: str


class HistoryQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    before: Annotated[int, msgspec.Meta(ge=0, le=MAX_SEQUENCE)] = MAX_SEQUENCE
    limit: Annotated[int, msgspec.Meta(ge=1, le=1000)] = 50


class History:
    """Statements run on one thread, so that fsync does not block the event loop."""

    def __init__(self, data_directory: Path) -> None:
        data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        path = data_directory / "history.sqlite"
        path.touch(PRIVATE_MODE)
        self._executor = ThreadPoolExecutor(max_workers=1)
        self._connection = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
        try:
            [version] = self._connection.execute("PRAGMA user_version").fetchone()
            if version not in (0, FORMAT_VERSION):
                message = f"{path} has version={version}; supported={FORMAT_VERSION}"
                raise FedanswerError("unsupported_version", message)
            self._connection.executescript(_SCHEMA)
        except sqlite3.Error as error:
            raise FedanswerError("storage_failed", f"Cannot open {path}: {error}") from None

    async def add_answer(self, answer: Answer) -> None:
        await self._execute_statement(
            "INSERT INTO history VALUES (NULL, ?, ?, ?)",
            (answer.audit.investigator, answer.id, answer.audit.asked_at),
        )

    async def list_entries(self, investigator: str, query: HistoryQuery) -> list[HistoryEntry]:
        rows = await self._execute_statement(
            "SELECT sequence, answer_id, asked_at FROM history "
            "WHERE investigator = ? AND sequence < ? ORDER BY sequence DESC LIMIT ?",
            (investigator, query.before, query.limit),
        )
        return [HistoryEntry(*row) for row in rows]

    def close(self) -> None:
        self._executor.shutdown()
        self._connection.close()

    async def _execute_statement(self, statement: str, parameters: tuple[object, ...]) -> list[Any]:
        return await asyncio.get_running_loop().run_in_executor(
            self._executor, lambda: self._connection.execute(statement, parameters).fetchall()
        )

"""Commit retractions to the ledger and then to the document store, small ones in groups.

In this order, no disk holds a retraction that a restore would undo, and a document's text is
deleted only after the ledger has its text key.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from functools import partial
from typing import TypeVar

from fedanswer.common.errors import FedanswerError, RefusalError
from fedanswer.common.logs import log_error
from fedanswer.member.compat.retraction_keys import decode_items
from fedanswer.member.silo.ledger.durable import (
    AppendNotStartedError,
    AppendTimeoutError,
    DurableLedger,
)
from fedanswer.member.silo.ledger.entries import Retraction
from fedanswer.member.storage.collection import Collection, Expansion, ScanRequiredError

T = TypeVar("T")

MAX_GROUPED_REQUEST_IDS = 100  # No other request waits for the upload of a larger one.
MAX_COMMIT_IDS = 4000  # Other requests pass between the parts of a larger one.


def _split_ids(document_ids: list[str]) -> Iterator[list[str]]:
    for start in range(0, len(document_ids), MAX_COMMIT_IDS):
        yield document_ids[start : start + MAX_COMMIT_IDS]


class RetractionGroups:
    """Requests that arrive during one call to the document store share the next commit.

    `withhold_copies` receives the IDs of possible copies while their record can still find them. It
    raises only if it has not noted them.
    """

    def __init__(
        self,
        ledger: DurableLedger,
        collection: Collection,
        withhold_copies: Callable[[set[str]], Awaitable[None]],
    ) -> None:
        self._withhold_copies = withhold_copies
        self._ledger = ledger
        self._collection = collection
        self._commit_lock = asyncio.Lock()
        self._scan_lock = asyncio.Lock()  # Concurrent scans would exhaust the thread pool.
        self._open_group: tuple[list[str], asyncio.Task[set[str]]] | None = None
        self._delayed_commits: dict[asyncio.Task[None], asyncio.Task[None]] = {}  # By append.

    async def retract_documents(self, document_ids: list[str]) -> list[str]:
        """Return the IDs that were never stored, once the ledger holds `document_ids`."""
        if not 0 < len(document_ids) <= MAX_GROUPED_REQUEST_IDS:
            unknown_ids = await self._commit_group(document_ids)
        else:
            if self._open_group is None:
                group_ids: list[str] = []
                self._open_group = group_ids, asyncio.create_task(self._commit_group(group_ids))
            group_ids, commit = self._open_group
            group_ids += document_ids
            unknown_ids = await commit
        return [item for item in dict.fromkeys(document_ids) if item in unknown_ids]

    async def wait_for_delayed_commits(self) -> None:
        """Return once each retraction whose append has timed out is in effect."""
        if self._delayed_commits:
            await asyncio.wait(self._delayed_commits.values())

    async def _run_exclusively(self, function: Callable[[], T]) -> T:
        async with self._commit_lock:
            return await asyncio.to_thread(function)

    async def _expand_part(self, document_ids: list[str]) -> Expansion:
        """A scan can take minutes, so it does not hold the lock that other retractions need."""
        expand_part = partial(self._collection.expand_retraction, document_ids)
        with suppress(ScanRequiredError):
            return await self._run_exclusively(partial(expand_part, may_scan=False))
        async with self._scan_lock:
            return await asyncio.to_thread(expand_part)

    async def _commit_group(self, document_ids: list[str]) -> set[str]:
        async with self._commit_lock:
            if self._open_group and self._open_group[0] is document_ids:
                self._open_group = None
        parts = [(part, await self._expand_part(part)) for part in _split_ids(document_ids)]
        if ids := {name for _, expansion in parts for name in expansion.possible_copy_ids}:
            await self._withhold_copies(ids.difference(document_ids))
        items = [item for _, expansion in parts for item in expansion.items]
        covered_ids = set(decode_items(items)[0])
        items += [item for item in document_ids if item not in covered_ids]
        try:
            await self._ledger.append_entries([Retraction(tuple(items))])
        except AppendNotStartedError:
            raise
        except AppendTimeoutError as error:
            if error.append not in self._delayed_commits:
                commit = self._commit_after_append(error.append, document_ids, parts)
                self._delayed_commits[error.append] = asyncio.create_task(commit)
            raise
        except RefusalError:  # The stores have it, and only the high-water mark lacks it.
            await self._commit_parts(parts)
            raise
        return await self._commit_confirmed(document_ids, parts)

    async def _commit_after_append(
        self,
        append: asyncio.Task[None],
        document_ids: list[str],
        parts: list[tuple[list[str], Expansion]],
    ) -> None:
        """If a crash or a takeover loses `append`, the repeated request still needs the text."""
        try:
            with suppress(RefusalError):  # Only the high-water mark lacks it.
                await append
            await self._commit_confirmed(document_ids, parts)
        except FedanswerError as error:
            log_error("delayed_retraction_failed", error)
        finally:
            del self._delayed_commits[append]

    async def _commit_confirmed(
        self, document_ids: list[str], parts: list[tuple[list[str], Expansion]]
    ) -> set[str]:
        unknown_ids = await self._commit_parts(parts)
        requested_ids = set(document_ids)
        for part, expansion in parts:  # An import may have corrected a document meanwhile.
            if expansion.snapshots[0] is not expansion.snapshots[-1]:
                # A part also deletes the requested IDs of later parts that are its copies.
                copy_ids = requested_ids.intersection(decode_items(expansion.items)[0])
                deleted_ids = [*part, *copy_ids]
                await self._commit_late_items(deleted_ids, expansion)
        return unknown_ids

    async def _commit_late_items(self, document_ids: list[str], expansion: Expansion) -> None:
        async def list_late_items(uses_current_snapshot: bool) -> list[str]:
            arguments = document_ids, expansion, uses_current_snapshot
            items, ids = await asyncio.to_thread(self._collection.list_late_items, *arguments)
            if ids:
                await self._withhold_copies(ids)
            return items

        if items := await list_late_items(uses_current_snapshot=False):
            await self._commit_group(items)
            # Until that commit, an import could store copies of the corrected documents.
            copies = await list_late_items(uses_current_snapshot=True)
            if new_items := sorted({*copies}.difference(items)):
                await self._commit_group(new_items)

    async def _commit_parts(self, parts: list[tuple[list[str], Expansion]]) -> set[str]:
        """A part whose write fails is still in effect, so the later ones are applied too."""
        unknown_ids: set[str] = set()
        errors = []
        for part in parts:
            try:
                commit_part = partial(self._collection.retract_documents, *part)
                unknown_ids.update(await self._run_exclusively(commit_part))
            except FedanswerError as error:
                errors.append(error)
        if errors:
            raise errors[0]
        return unknown_ids

"""Commit retractions to the document store and then to the ledger, small ones in groups."""

import asyncio

from fedanswer.member.index.collection import Collection
from fedanswer.member.silo.durable_ledger import DurableLedger
from fedanswer.member.silo.ledger import Retraction

MAX_GROUPED_REQUEST_IDS = 100  # No other request waits for the upload of a larger one.
MAX_COMMIT_IDS = 4000  # Other requests pass between the parts of a larger one.


class RetractionGroups:
    """Requests that arrive during one commit to the document store share the next one."""

    def __init__(self, ledger: DurableLedger, collection: Collection) -> None:
        self._ledger = ledger
        self._collection = collection
        self._commit_lock = asyncio.Lock()
        self._open_group: tuple[list[str], asyncio.Task[set[str]]] | None = None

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

    async def _commit_group(self, document_ids: list[str]) -> set[str]:
        unknown_ids: set[str] = set()
        committed_count = 0
        while committed_count < len(document_ids):
            async with self._commit_lock:
                if self._open_group and self._open_group[0] is document_ids:
                    self._open_group = None
                part = document_ids[committed_count : committed_count + MAX_COMMIT_IDS]
                unknown_ids.update(
                    await asyncio.to_thread(self._collection.retract_documents, part)
                )
            committed_count += len(part)
        await self._ledger.append_entries([Retraction(tuple(document_ids))])
        return unknown_ids

"""Apply the ledger's retractions to the document store, which records the segments that it has."""

import asyncio
from collections.abc import Mapping
from typing import Any

from fedanswer.member.silo.ledger.durable import READ_GROUP_BYTES, DurableLedger
from fedanswer.member.silo.ledger.entries import Retraction, Segment, split_by_size
from fedanswer.member.storage.collection import Collection

DOWNLOAD_POLL_INTERVAL_S = 0.3


class RetractionReplayer:
    def __init__(self, ledger: DurableLedger, collection: Collection) -> None:
        self._ledger = ledger
        self._collection = collection

    async def follow_download(self, recovery: asyncio.Future[Any]) -> None:
        """Apply segments as they reach the disk, until `recovery` is done."""
        files = self._ledger.files
        while not recovery.done():
            local_digests = await asyncio.to_thread(files.list_segments)
            segments = [item for item in self._list_unapplied() if item.digest in local_digests]
            delay = asyncio.create_task(asyncio.wait([recovery], timeout=DOWNLOAD_POLL_INTERVAL_S))
            for group in split_by_size(segments, lambda item: item.size, READ_GROUP_BYTES):
                payloads = await asyncio.to_thread(files.read_segments, [s.digest for s in group])
                await asyncio.to_thread(self._apply_payloads, payloads)
            await delay

    async def apply_head(self) -> None:
        """Call `apply_segments` after this, because a checkpoint moves retractions to them."""
        document_ids = list(self._ledger.session.state.retracted_ids)
        await asyncio.to_thread(self._collection.replay_retractions, document_ids, [])

    async def apply_segments(self) -> None:
        async for payloads in self._ledger.read_segments(self._list_unapplied()):
            await asyncio.to_thread(self._apply_payloads, payloads)

    async def record_new_segments(self) -> None:
        """Apply this boot's own segments, one at a time so that no retraction waits long."""
        async for payloads in self._ledger.read_segments(self._list_unapplied()):
            for digest, payload in payloads.items():
                await asyncio.to_thread(self._apply_payloads, {digest: payload})

    def _list_unapplied(self) -> list[Segment]:
        applied = self._collection.get_retraction_tokens()
        segments = self._ledger.session.state.segments.values()
        return [item for item in segments if item.is_retraction and item.digest not in applied]

    def _apply_payloads(self, payloads: Mapping[bytes, bytes]) -> None:
        document_ids: list[str] = []
        for entry in map(self._ledger.codec.decode_entry, payloads.values()):
            if isinstance(entry, Retraction):
                document_ids += entry.document_ids
        self._collection.replay_retractions(document_ids, list(payloads))

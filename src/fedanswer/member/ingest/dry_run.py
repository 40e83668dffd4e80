"""Lets the batches of a dry run see what its earlier batches would have stored."""

from typing import Any

import numpy as np

from fedanswer.common.protocol.document import Document
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.snapshot import Snapshot
from fedanswer.member.ingest.planning import BatchPlan
from fedanswer.member.ingest.spool import Spool
from fedanswer.member.storage.store import DocumentStore


class PredictedStore:
    """Reads as `store` would after the added plans, except by aliases. `spool` has the texts."""

    def __init__(self, store: DocumentStore, spool: Spool) -> None:
        self._store, self._spool = store, spool
        self._entries: dict[bytes, tuple[int, int]] = {}  # The digest and spool index by reference.

    def __getattr__(self, name: str) -> Any:
        return getattr(self._store, name)

    def add_plan(self, plan: BatchPlan) -> None:
        spool_indexes = map(self._spool.add_encoded, plan.write.encoded)
        entries = zip(plan.digests[plan.is_written].tolist(), spool_indexes, strict=True)
        self._entries.update(zip(_split_references(plan.write.references), entries, strict=True))

    def find_digests(self, snapshot: Snapshot, references: Array) -> Array:
        digests = self._store.find_digests(snapshot, references)
        for index, (digest, _) in self._find_entries(references):
            digests[index] = digest
        return digests

    def read_by_references(self, snapshot: Snapshot, references: Array) -> list[Document | None]:
        documents = self._store.read_by_references(snapshot, references)
        for index, (_, spool_index) in self._find_entries(references):
            [documents[index]] = self._spool.read_changes([spool_index])
        return documents

    def _find_entries(self, references: Array) -> list[tuple[int, tuple[int, int]]]:
        entries = map(self._entries.get, _split_references(references) if self._entries else ())
        return [(index, entry) for index, entry in enumerate(entries) if entry]


def _split_references(references: Array) -> list[bytes]:
    return list(map(np.ndarray.tobytes, references))

"""A snapshot's rows without a key that have one ID, and differ in qualifiers or inferred dates.

Their record gets the values of all of them, and none that only an earlier import had.
"""

from array import array
from collections.abc import Iterable, Sequence

import numpy as np

from fedanswer.common.protocol.document import Document
from fedanswer.member.ingest.changes import Outcome, merge_qualifiers
from fedanswer.member.ingest.planning import BatchPlan
from fedanswer.member.ingest.spool import Spool
from fedanswer.member.storage.identity_keys import get_own_id
from fedanswer.member.storage.store import DocumentStore


class MergedRows:
    """Of a row that equals its stored record only the key is kept. The others are in `spool`."""

    def __init__(self, spool: Spool) -> None:
        self._spool = spool
        self._last_indexes: dict[str, int] = {}
        self._earlier_indexes = array("q")
        self._spooled_keys, self._unchanged_keys = array("Q"), array("Q")

    def merge_batch(self, changes: Sequence[Document]) -> Sequence[Document]:
        """Return `changes` with the values of their ID's other rows, here and in the spool."""
        ids = [item.id for item in changes if item.identity == "content"]
        if len(set(ids)) == len(ids) and self._last_indexes.keys().isdisjoint(ids):
            return changes
        merged = {name: self._read_last_row(name) for name in self._last_indexes.keys() & ids}
        for row in (item for item in changes if item.identity == "content"):
            merged[row.id] = merge_qualifiers(merged.get(row.id, row), row)
        return [merge_qualifiers(merged.get(item.id, item), item) for item in changes]

    def add_spooled(self, change: Document, key: int, index: int) -> None:
        """`change` is a result of `merge_batch`, and `key` that of its record."""
        if change.identity == "content":
            self._spooled_keys.append(key)
            self._set_last_index(change.id, index)

    def add_plan(self, changes: Sequence[Document], plan: BatchPlan) -> None:
        """Only the outcome of an ID's first row compares it with the stored record."""
        seen_ids, keys = set[str](), plan.change_keys.tolist()
        for change, outcome, key in zip(changes, plan.outcomes, keys, strict=True):
            if change.identity == "content" and change.id not in seen_ids:
                seen_ids.add(change.id)
                if outcome is Outcome.UNCHANGED:
                    self._unchanged_keys.append(key)

    def complete_rows(self, store: DocumentStore, queues: Iterable["array[int]"]) -> None:
        """Replace the spool indexes of the rows in `queues` that lack the values of other rows."""
        spool, keys = self._spool, np.array(self._spooled_keys, np.uint64)
        keys = keys[np.isin(keys, np.array(self._unchanged_keys, np.uint64))]
        for record in store.read_by_keys(keys):
            if (name := get_own_id(record)) in self._last_indexes:
                row = merge_qualifiers(record, self._read_last_row(name))
                self._set_last_index(name, spool.add_change(row))
        new_indexes = {}
        for index in self._earlier_indexes:
            [row] = spool.read_changes([index])
            if (merged := merge_qualifiers(self._read_last_row(row.id), row)) != row:
                new_indexes[index] = spool.add_change(merged)
        for queue in queues if new_indexes else ():
            queue[:] = array("q", (new_indexes.get(index, index) for index in queue))

    def _set_last_index(self, document_id: str, index: int) -> None:
        if document_id in self._last_indexes:
            self._earlier_indexes.append(self._last_indexes[document_id])
        self._last_indexes[document_id] = index

    def _read_last_row(self, document_id: str) -> Document:
        return self._spool.read_changes([self._last_indexes[document_id]])[0]

"""Finds the planned changes that later retractions may block, without reading them each time."""

from collections.abc import Callable, Sequence
from typing import Any, cast
from weakref import ref

import numpy as np

from fedanswer.common.protocol.document import Document
from fedanswer.member.index.arrays import pack_references
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.ingest.blocking import BlockCheck
from fedanswer.member.ingest.changes import Rules
from fedanswer.member.ingest.possible_copies import PossibleCopies
from fedanswer.member.storage.content_matching import get_content_id, select_retracted_row_ids
from fedanswer.member.storage.retractions import RetractionSet
from fedanswer.member.storage.store import DocumentStore


def _count_rows(retractions: RetractionSet, references: Array) -> int:
    """Return the number of rows with the prefix of one of `references`, which only grows."""
    return sum(len(suffixes) for _, suffixes in retractions.find_suffixes(references))


class _RecordingSet:
    """Each method of `retractions` that a BlockCheck calls takes packed references."""

    has_rows = True

    def __init__(self, retractions: RetractionSet) -> None:
        self.lookups: list[Array] = []
        self.row_count = 0
        self._retractions = retractions

    def add_lookup(self, references: Array) -> Array:
        self.lookups.append(references)
        self.row_count += _count_rows(self._retractions, references)
        return references

    def list_row_ids(self) -> list[str]:
        return self._retractions.list_row_ids()

    def __getattr__(self, name: str) -> Callable[[Array], Any]:
        return lambda references: getattr(self._retractions, name)(self.add_lookup(references))


class _RecordingStore:
    find_retracted = DocumentStore.find_retracted

    def __init__(self, store: DocumentStore) -> None:
        self.retractions = _RecordingSet(store.retractions)
        self.get_reference, self.retraction_version = store.get_reference, store.retraction_version


class RetractionWatch:
    """Of one batch, which was planned at `retraction_version`.

    The first retraction since then costs a check of all its changes. Later ones repeat that only if
    they have added a key that the check has looked up.
    """

    def __init__(self, store: DocumentStore, rules: Rules, retraction_version: int) -> None:
        self._store, self._rules, self._version = store, rules, retraction_version
        self._lookups = pack_references([])
        self._counts = -1, -1  # Of the rows that `_lookups` found, and of earlier releases' rows.

    def list_matches(
        self, read_batch: Callable[[], tuple[Sequence[Document], Sequence[str]]]
    ) -> list[int]:
        """Return the changes that match any retraction, unless the last call has covered them.

        `read_batch` returns the changes and their stored IDs.
        """
        store, version = self._store, self._store.retraction_version
        if version == self._version or not store.retractions.has_rows:
            return []
        self._version = version
        base_count = len(select_retracted_row_ids(ref(store), version).base_ids)
        if (_count_rows(store.retractions, self._lookups), base_count) == self._counts:
            return []
        changes, stored_ids = read_batch()
        recorder = _RecordingStore(store)
        content_ids = map(get_content_id, changes)  # The check compares them with a set of IDs.
        recorder.retractions.add_lookup(pack_references(map(store.get_reference, content_ids)))
        arguments = changes, stored_ids, lambda *_: None, PossibleCopies(lambda *_: None)
        blocked = BlockCheck(cast(DocumentStore, recorder), self._rules, *arguments).find_blocked()
        self._lookups = np.concatenate(recorder.retractions.lookups)
        self._counts = recorder.retractions.row_count, base_count
        return list(blocked)

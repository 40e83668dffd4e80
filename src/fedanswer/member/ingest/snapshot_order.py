"""How a snapshot's versions relate to those of its source's feed and earlier snapshots."""

from collections.abc import Iterable, Mapping, Sequence
from itertools import compress
from operator import attrgetter

import numpy as np

from fedanswer.common.protocol.document import COUNTER_VERSION, Document
from fedanswer.member.index.arrays import find_sorted
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.ingest.changes import (
    Outcome,
    compare_versions,
    get_marking_level,
    has_same_content,
)
from fedanswer.member.ingest.planning import BatchPlan


def select_latest_versions(versions: Iterable[bytes]) -> tuple[bytes, ...]:
    """Return the greatest version of each kind."""
    latest: dict[bytes, bytes] = {}
    for version in filter(None, versions):
        if version > latest.get(version[:1], b""):
            latest[version[:1]] = version
    return tuple(sorted(latest.values()))


def exceeds_versions(version: bytes, versions: Iterable[bytes]) -> bool:
    return any(each[:1] == version[:1] and each < version for each in versions)


class SnapshotOrder:
    """Of one import. `earlier_versions` are the `latest_versions` of its source's snapshots."""

    def __init__(self, earlier_versions: Iterable[bytes]) -> None:
        self.own_versions: tuple[bytes, ...] = ()  # The greatest of each kind.
        self.latest_versions = tuple(earlier_versions)  # The same, with the earlier snapshots'.
        self._conflicts: dict[int, str] = {}
        self._current_keys: list[Array] = [np.empty(0, np.uint64)]
        self._older_keys: list[Array] = []

    def add_changes(self, changes: Sequence[Document]) -> None:
        versions = set(map(attrgetter("version"), changes))
        self.own_versions = select_latest_versions(versions.union(self.own_versions))
        self.latest_versions = select_latest_versions(self.own_versions + self.latest_versions)

    def is_newer(self, record: Document) -> bool:
        """Return whether a feed supplied `record` after every row that a snapshot has had."""
        is_later = exceeds_versions(record.version, self.latest_versions)
        return is_later and record.provenance.is_from_feed

    def is_unordered(self, record: Document) -> bool:
        """Return whether a feed supplied `record`, and no version shows this export to be later.

        Each row may have a counter of its own.
        """
        kinds = {each[:1] for each in self.own_versions} - {COUNTER_VERSION}
        return record.provenance.is_from_feed and record.version[:1] not in kinds

    def is_reinserted(self, absent_versions: Mapping[str, bytes], record: Document) -> bool:
        """Return whether a feed has written `record` since it had one of `absent_versions`."""
        if record.tombstone or absent_versions.get(record.id, record.version) == record.version:
            return False
        return self.is_newer(record) or self.is_unordered(record)

    def precedes_versions(self, versions: Iterable[bytes]) -> bool:
        """Return whether one of `versions` is later than every row of this import."""
        return any(exceeds_versions(each, self.own_versions) for each in versions)

    def add_plan(self, changes: Sequence[Document], plan: BatchPlan) -> None:
        if Outcome.SUPERSEDED not in plan.outcomes:
            self.add_current_keys(plan.change_keys)
            return
        records = {item.id: item for item in plan.records}
        is_older = np.array([each is Outcome.SUPERSEDED for each in plan.outcomes], np.bool_)
        self.add_current_keys(plan.change_keys[~is_older])
        self._older_keys.append(plan.change_keys[is_older])
        for index in np.flatnonzero(is_older).tolist():
            if self._is_conflict(changes[index], records[plan.ids[index]]):
                self._conflicts[int(plan.change_keys[index])] = changes[index].id

    def add_current_keys(self, keys: Array) -> None:
        self._current_keys.append(keys)

    def find_absent_keys(self, stored_keys: Array) -> Array:
        """Return those of `stored_keys` that no row has."""
        keys = np.sort(stored_keys)
        seen_keys = np.sort(np.concatenate(self._current_keys + self._older_keys))
        return np.unique(keys[~find_sorted(seen_keys, keys)[0]])

    def list_conflicts(self) -> list[str]:
        """Return the IDs whose latest row differs from an earlier snapshot's, and is older."""
        if not self._conflicts:
            return []
        keys = np.fromiter(self._conflicts, np.uint64)
        is_conflict = ~np.isin(keys, np.concatenate(self._current_keys))
        return list(compress(self._conflicts.values(), is_conflict.tolist()))

    def _is_conflict(self, row: Document, record: Document) -> bool:
        """A feed may be ahead of an export."""
        is_same = has_same_content(row, record)
        is_same &= bool(row.tombstone) or get_marking_level(row) == get_marking_level(record)
        is_older = compare_versions(row, record) == -1
        return is_older and not (is_same or record.provenance.is_from_feed)

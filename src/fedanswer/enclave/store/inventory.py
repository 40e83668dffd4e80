"""Which records a store holds. Size depends on the number of streams and gaps, not of records."""

from bisect import bisect_left, bisect_right, insort
from collections.abc import Iterable, Iterator
from itertools import takewhile
from typing import Generic, TypeVar

from fedanswer.common.replication.streams import Extent, RecordKey

Key = TypeVar("Key")


class ChangeHistory(Generic[Key]):
    """Remembers the version at which each key last changed."""

    def __init__(self) -> None:
        self.version = 0
        self._versions: dict[Key, int] = {}

    def record_change(self, key: Key) -> None:
        self.version += 1
        self._versions.pop(key, None)
        self._versions[key] = self.version

    def list_changes(self, after_version: int) -> list[tuple[Key, int]]:
        """Return the keys that changed after `after_version` with their versions, oldest first."""
        newest_first = reversed(self._versions.items())
        return list(takewhile(lambda change: change[1] > after_version, newest_first))[::-1]


class Inventory:
    """A set of record keys. Each stream has a sorted list of alternating starts and ends."""

    def __init__(self, extents: Iterable[Extent] = ()) -> None:
        self.streams: list[bytes] = []  # Sorted.
        self.history = ChangeHistory[bytes]()
        self._boundaries: dict[bytes, list[int]] = {}
        for extent in extents:
            self.add_extent(extent)

    def __contains__(self, key: RecordKey) -> bool:
        return bisect_right(self._boundaries.get(key.stream, ()), key.record_index) % 2 == 1

    def has_extent(self, extent: Extent) -> bool:
        boundaries = self._boundaries.get(extent.stream, ())
        index = bisect_right(boundaries, extent.start)
        return index % 2 == 1 and extent.end <= boundaries[index]

    def add_extent(self, extent: Extent) -> None:
        stream, start, end = extent
        boundaries = self._boundaries.get(stream)
        if boundaries and boundaries[-1] == start < end:  # An append, which needs no search.
            boundaries[-1] = end
            self.history.record_change(stream)
        else:
            self._assign_extent(extent, is_present=True)

    def remove_extent(self, extent: Extent) -> None:
        self._assign_extent(extent, is_present=False)

    def count_extents(self, stream: bytes) -> int:
        return len(self._boundaries.get(stream, ())) // 2

    def list_extents(self, stream: bytes) -> list[Extent]:
        return _pair_boundaries({stream: self._boundaries.get(stream, [])})

    def list_all_extents(self) -> list[Extent]:
        return _pair_boundaries(self._boundaries)

    def list_missing(self, extent: Extent) -> list[Extent]:
        """Return the parts of `extent` that are not in this set."""
        stream, start, end = extent
        boundaries = self._boundaries.get(stream, [])
        low, high = bisect_right(boundaries, start), bisect_left(boundaries, end)
        gaps = [start] * (low % 2 == 0) + boundaries[low:high] + [end] * (high % 2 == 0)
        return _pair_boundaries({stream: gaps}) if start < end else []

    def iterate_extents(self, prefix: bytes, start: RecordKey) -> Iterator[Extent]:
        """Yield the extents from `start` on, in key order, of the streams that have `prefix`."""
        first = bisect_left(self.streams, max(prefix, start.stream))
        for index in range(first, len(self.streams)):  # `islice` would visit each earlier one.
            if not (stream := self.streams[index]).startswith(prefix):
                return
            first_index = start.record_index if stream == start.stream else 0
            for extent in self.list_extents(stream):
                if extent.end > first_index:
                    yield extent._replace(start=max(extent.start, first_index))

    def _assign_extent(self, extent: Extent, is_present: bool) -> None:
        stream, start, end = extent
        if start >= end:
            return
        if stream not in self._boundaries:
            insort(self.streams, stream)
        boundaries = self._boundaries.setdefault(stream, [])
        low, high = bisect_left(boundaries, start), bisect_right(boundaries, end)
        boundaries[low:high] = [start] * (low % 2 != is_present) + [end] * (high % 2 != is_present)
        self.history.record_change(stream)


def iterate_keys(extents: Iterable[Extent]) -> Iterator[RecordKey]:
    for stream, start, end in extents:
        for index in range(start, end):
            yield RecordKey(stream, index)


def _pair_boundaries(boundaries_by_stream: dict[bytes, list[int]]) -> list[Extent]:
    return [
        Extent(stream, boundaries[index], boundaries[index + 1])
        for stream, boundaries in boundaries_by_stream.items()
        for index in range(0, len(boundaries), 2)
    ]

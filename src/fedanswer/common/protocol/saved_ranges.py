"""Which batches of answers were saved. Silos keep this, so that it outlives the stores' disks."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from operator import attrgetter
from typing import NamedTuple

import msgspec

from fedanswer.common.replication.streams import Extent, Tag

_get_start, _get_end = attrgetter("extent.start"), attrgetter("extent.end")


class SavedRange(NamedTuple):
    """The stores held the summaries of `extent`, of batches asked from `first_s` to `last_s`.

    `tag` authenticates the other fields under the storage key.
    """

    extent: Extent
    first_s: int
    last_s: int
    tag: Tag = b""


class KnownRanges(msgspec.Struct, frozen=True, array_like=True):
    """`unverified_until_s` is when the silo knew of a loss that precedes all ranges, or else 0."""

    ranges: list[SavedRange]
    unverified_until_s: int


class RangeSet:
    """Ranges of which none contains another, so their starts and their ends ascend together."""

    def __init__(self, ranges: Iterable[SavedRange] = ()) -> None:
        self._ranges = defaultdict[bytes, list[SavedRange]](list)  # By stream.
        self.add_ranges(ranges)

    def __iter__(self) -> Iterator[SavedRange]:
        return (each for ranges in self._ranges.values() for each in ranges)

    def add_ranges(self, ranges: Iterable[SavedRange]) -> list[SavedRange]:
        """Return those of `ranges` that were new."""
        added = []
        for new in ranges:
            known, extent = self._ranges[new.extent.stream], new.extent
            index = bisect_right(known, extent.start, key=_get_start)
            if not index or known[index - 1].extent.end < extent.end:
                start = bisect_left(known, extent.start, key=_get_start)
                known[start : bisect_right(known, extent.end, key=_get_end)] = [new]
                added.append(new)
        return added

"""Which batches of answers were saved. Silos keep this, so that it outlives the stores' disks."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec

from fedanswer.common.replication.streams import Extent, Tag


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
    """Ranges of which none contains another."""

    def __init__(self, ranges: Iterable[SavedRange] = ()) -> None:
        self._ranges = defaultdict[bytes, list[SavedRange]](list)  # By stream.
        self.add_ranges(ranges)

    def __iter__(self) -> Iterator[SavedRange]:
        return (each for ranges in self._ranges.values() for each in ranges)

    def add_ranges(self, ranges: Iterable[SavedRange]) -> list[SavedRange]:
        """Return those of `ranges` that were new."""
        added = []
        for new in ranges:
            known = self._ranges[new.extent.stream]
            if not any(_contains_range(each, new) for each in known):
                known[:] = [*(each for each in known if not _contains_range(new, each)), new]
                added.append(new)
        return added


def _contains_range(outer: SavedRange, inner: SavedRange) -> bool:
    return outer.extent.start <= inner.extent.start and inner.extent.end <= outer.extent.end

"""Which answers the archives hold.

A manifest is an ordinary record in a stream of the store that wrote it, so recovery and repair
replicate it. A store that holds a manifest counts as holding its answers.
"""

from bisect import bisect_left, insort
from collections import defaultdict
from typing import NamedTuple

import msgspec

from fedanswer.common.protocol.encoding import Bytes32, decode_message
from fedanswer.common.replication.streams import FIRST_KEY, Extent, Record, RecordKey
from fedanswer.enclave.store.inventory import Inventory

MANIFEST_PREFIX = b"M"


class Manifest(msgspec.Struct, frozen=True, array_like=True):
    """The segment whose SHA-256 is `digest` holds the payloads of `extents`, in order."""

    digest: Bytes32
    extents: list[Extent]


class ArchivedRange(NamedTuple):
    """Records `start` to `end` of one stream are a segment's payloads from `first_ordinal` on."""

    start: int
    end: int
    first_ordinal: int
    digest: bytes
    manifest_key: RecordKey


class ManifestIndex:
    """Ranges may overlap, because two stores can archive the same answer."""

    def __init__(self) -> None:
        self.digests: set[bytes] = set()
        self.records = Inventory()
        self.last_stream = b""  # Of the manifest that was added last.
        self._ranges: dict[bytes, list[ArchivedRange]] = defaultdict(list)
        self._max_lengths: dict[bytes, int] = defaultdict(int)

    def add_manifest(self, record: Record) -> None:
        self.add_segment(decode_message(record.payload, Manifest), record.key)
        self.last_stream = record.stream

    def add_segment(self, manifest: Manifest, key: RecordKey = FIRST_KEY) -> None:
        """`key` is that of the record that holds `manifest`, if one does."""
        self.digests.add(manifest.digest)
        ordinal = 0
        for stream, start, end in manifest.extents:
            insort(self._ranges[stream], ArchivedRange(start, end, ordinal, manifest.digest, key))
            self._max_lengths[stream] = max(self._max_lengths[stream], end - start)
            self.records.add_extent(Extent(stream, start, end))
            ordinal += end - start

    def find_ranges(self, stream: bytes, start: int, end: int) -> list[ArchivedRange]:
        """Return the ranges that hold any record of an extent."""
        ranges = self._ranges[stream]
        low = bisect_left(ranges, (start - self._max_lengths[stream],))
        return [each for each in ranges[low : bisect_left(ranges, (end,))] if each.end > start]

"""Rebuild a ledger from its records, and know how much of its history that covers. Sans-IO.

The head records of each boot start with a checkpoint. The boot confirms one only after all earlier
ones, so one index for each stream says which confirmed records a copy holds.
"""

from collections.abc import Callable
from typing import NamedTuple

import msgspec

from fedanswer.common.protocol.encoding import compute_digest
from fedanswer.common.replication.streams import (
    FIRST_HEAD_INDEX,
    Extent,
    RecordKey,
    get_ledger_boot,
)
from fedanswer.member.silo.ledger.entries import (
    UNKNOWN_SEQUENCE,
    Bundle,
    Checkpoint,
    Entry,
    Import,
    LedgerState,
    Manifest,
    Retraction,
)

MIN_SEGMENT_BYTES = 4096  # Smaller entries of version 0.1 are packed at the next checkpoint.
SEGMENT_DIGEST_BYTES = 16
MAX_COUNTED_STREAMS = 1000


class Codec(NamedTuple):
    """Converts between entries and the payloads that disks and stores hold."""

    encode_entry: Callable[[Entry], bytes]
    decode_entry: Callable[[bytes], Entry]


def compute_segment_digest(payload: bytes) -> bytes:
    return compute_digest(payload)[:SEGMENT_DIGEST_BYTES]


def is_segment(key: RecordKey, entry: Entry, payload: bytes) -> bool:
    """Return whether a checkpoint can refer to this record. Version 0.1 had only low indexes."""
    is_retained = key.record_index < FIRST_HEAD_INDEX and len(payload) >= MIN_SEGMENT_BYTES
    return is_retained and isinstance(entry, Retraction | Bundle)


def describe_segment(key: RecordKey, entry: Entry, payload: bytes) -> Manifest:
    digest, is_retraction = compute_segment_digest(payload), isinstance(entry, Retraction)
    return Manifest(key.stream, ((key.record_index, digest, len(payload), is_retraction),))


class Replay:
    """`state` includes the records of each stream below `end_indexes[stream]`."""

    def __init__(self) -> None:
        self.state = LedgerState()
        self.end_indexes: dict[bytes, int] = {}
        self._consecutive = Extent(b"", 0, 0)  # The latest records that had no gap.

    def apply_record(self, key: RecordKey, entry: Entry) -> None:
        """Merge one record. Pass the records of each copy in the order of their keys."""
        stream, index = key
        if isinstance(entry, Import) and entry.sequence == UNKNOWN_SEQUENCE:  # Of version 0.1.
            sequence = get_ledger_boot(stream).counter, index
            entry = msgspec.structs.replace(entry, sequence=sequence)
        self.state.apply_entry(entry)
        is_consecutive = key == (self._consecutive.stream, self._consecutive.end)
        start = self._consecutive.start if is_consecutive else index
        self._consecutive = Extent(stream, start, index + 1)
        if isinstance(entry, Checkpoint) and start <= entry.start_index:
            ends = [*self.end_indexes.items(), *entry.end_indexes.items(), key]
            greatest_ends = dict(sorted(ends))
            self.end_indexes = dict(list(greatest_ends.items())[-MAX_COUNTED_STREAMS:])
        if self.end_indexes.get(stream) == index:
            self.end_indexes[stream] += 1

    def has_reached(self, mark: RecordKey | None) -> bool:
        """Return whether `state` includes every record that was confirmed before `mark`."""
        if mark is None:
            return True
        ends = self.end_indexes
        is_forgotten = len(ends) == MAX_COUNTED_STREAMS and mark.stream < min(ends)
        return is_forgotten or ends.get(mark.stream, 0) >= mark.record_index

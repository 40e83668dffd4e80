"""The values that cross the `Collection` interface. Importing this module does not load numba."""

import struct
from collections.abc import Sequence
from enum import IntFlag
from typing import NamedTuple

from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.grades import REFERENCE_BYTES

_FINDING = struct.Struct(f"BBB{REFERENCE_BYTES}s")
FINDING_BYTES = _FINDING.size
NO_SUBJECT = 255  # The `subject_index` of a record that is cited only for the pattern.


class FindingFlag(IntFlag):
    """What a reply reveals about a finding's record. Release logs fix the values."""

    CITED = 1
    BEST = 2  # The subject's cell describes it, and the finding reference resolves to it.
    REMOVED = 4  # Only an exclusion or a conflicting qualifier kept it out of the reply.
    # It is on an earlier page, or the best of a subject that is not on this one. It is free.
    SKIPPED = 8


class Finding(NamedTuple):
    """One subject, or the pattern, in one record. It costs one passage, unless it is SKIPPED."""

    query_index: int
    subject_index: int
    flags: int
    reference: bytes


def decode_findings(content: bytes | bytearray) -> list[Finding]:
    """Return the findings of a batch, which are ordered by query."""
    return list(map(Finding._make, _FINDING.iter_unpack(content)))


# The high bits of a segment's `document_types` column.
OUTDATED_FLAG = 0x80
WITHHELD_PARTIES_FLAG = 0x40
TOMBSTONE_FLAG = 0x20
RESTRICTED_FLAG = 0x10
SAR_FLAG = 0x08
KEYLESS_FLAG = 1  # The low bit of `Segment.source_keys`.
# In place of a digest: an absent document, an outdated one, which any import replaces, and one that
# a snapshot deleted while the disk lacked it.
NO_VERSION, ANY_VERSION, DELETED_VERSION = range(3)


class ImportBatch(NamedTuple):
    """Documents that are stored as they are, with `token`. Bytes are a MessagePack list."""

    documents: Sequence[Document] | bytes
    token: bytes | None = None


class ImportCounts(NamedTuple):
    """What happened to the rows of an import. `deleted_count` includes a snapshot's absent ones."""

    added_count: int = 0
    updated_count: int = 0
    unchanged_count: int = 0
    retracted_count: int = 0
    deleted_count: int = 0
    superseded_count: int = 0
    withheld_count: int = 0
    rejected_count: int = 0


class CollectionStatistics(NamedTuple):
    """The size of a collection. `document_count` and `passage_count` omit deleted ones."""

    document_count: int
    passage_count: int
    retracted_count: int
    segment_count: int
    disk_bytes: int

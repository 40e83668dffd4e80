"""The values that cross the `Collection` interface. Importing this module does not load numba."""

from collections.abc import Sequence
from typing import NamedTuple

from fedanswer.common.protocol.document import Document


class ImportBatch(NamedTuple):
    """Documents that are committed together with `token`. Bytes are a MessagePack list."""

    documents: Sequence[Document] | bytes
    token: bytes | None = None


class ImportCounts(NamedTuple):
    """What happened to the documents of a batch. The counts sum to its length."""

    added_count: int = 0
    updated_count: int = 0
    unchanged_count: int = 0
    retracted_count: int = 0


class CollectionStatistics(NamedTuple):
    """The size of a collection. `document_count` and `passage_count` omit deleted ones."""

    document_count: int
    passage_count: int
    retracted_count: int
    segment_count: int
    disk_bytes: int

"""The documents that an upgrade keeps unsearched until their files are imported again."""

from collections import Counter
from collections.abc import Iterator

import msgspec
import numpy as np
from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.member.index.arrays import get_prefixes
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.records import get_encoded_document
from fedanswer.member.index.segment import Segment
from fedanswer.member.index.snapshot import Snapshot
from fedanswer.member.storage.store import DocumentStore

_BATCH_SIZE = 1000


def _read_documents(segment: Segment, indexes: list[int]) -> Iterator[Document]:
    for record in segment.read_records(indexes):
        yield msgspec.msgpack.decode(get_encoded_document(record), type=Document)


def restrict_outdated_documents(store: DocumentStore) -> Iterator[list[Document]]:
    """Yield restricted copies of outdated documents. The caller imports each batch in turn."""
    while view := next((v for v in store.snapshot.views if len(v.outdated_documents)), None):
        documents = _read_documents(view.segment, view.outdated_documents[:_BATCH_SIZE].tolist())
        yield [replace(item, is_restricted=True) for item in documents]


def copy_as_outdated(snapshot: Snapshot, keys: Array, source: str) -> Iterator[list[Document]]:
    """Yield outdated copies of the searched documents whose references start with `keys`."""
    for view in snapshot.views:
        prefixes = get_prefixes(view.segment.columns.references.reshape(-1, 3))
        is_selected = view.is_live & np.isin(prefixes, keys)
        is_selected[view.outdated_documents] = False
        indexes = np.flatnonzero(is_selected).tolist()
        for start in range(0, len(indexes), _BATCH_SIZE):
            documents = _read_documents(view.segment, indexes[start : start + _BATCH_SIZE])
            if batch := [
                replace(d, outdated_source=source) for d in documents if not d.is_restricted
            ]:
                yield batch


def count_outdated_sources(snapshot: Snapshot, max_source_count: int) -> dict[str, int]:
    """Return the number of outdated documents of the sources that have the most."""
    counts: Counter[int] = Counter()
    examples: dict[int, tuple[Segment, list[int]]] = {}
    for view in snapshot.views:
        digests = view.segment.columns.digests[view.outdated_documents]  # Of their sources.
        groups = np.unique(digests, return_index=True, return_counts=True)
        for digest, index, count in zip(*(array.tolist() for array in groups), strict=True):
            counts[digest] += count
            examples[digest] = view.segment, [int(view.outdated_documents[index])]
    return {
        str(next(_read_documents(*examples[digest])).outdated_source): count
        for digest, count in counts.most_common(max_source_count)
    }

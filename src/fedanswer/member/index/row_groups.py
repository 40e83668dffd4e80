"""The stored rows that share a hash. Their IDs are that of the first, and then `-2`, `-3`, ..."""

from collections.abc import Callable, Iterator

import msgspec
import numpy as np
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from fedanswer.common.protocol.document import Document
from fedanswer.importers.identity import derive_variant_id
from fedanswer.member.index import row_text
from fedanswer.member.index.arrays import pack_references
from fedanswer.member.index.content_keys import format_row_id
from fedanswer.member.index.kernels.layout import ABSENT
from fedanswer.member.index.row_features import Row, RowIndex
from fedanswer.member.index.snapshot import Snapshot
from fedanswer.member.index.store import DocumentStore

FindExpected = Callable[[list[str]], dict[str, int]]

MIN_GAP_LENGTH = 16  # A group ends where as many numbers are free, and as many as precede them.


def find_matching_ids(row: Document, candidates: dict[str, tuple[bytes, int]]) -> Iterator[str]:
    """Yield the `candidates`, each an encoded ID and a digest, that `row` matches."""
    encoded = msgspec.msgpack.encode(replace(row, id="", id_column="", column_spans=()))
    head, _, tail = encoded.partition(msgspec.msgpack.encode(""))  # The ID is the first field.
    for name, (encoded_id, digest) in candidates.items():
        if xxh3_64_intdigest(head + encoded_id + tail) == digest:
            yield name


def list_variant_ids(base_id: str, row: Document, copy_count: int) -> list[str]:
    """Return the IDs under which a pre-release of 0.4.0 stored a row whose own ID was taken."""
    further = row_text.get_further_text(row)
    identifier = next(row_text.find_identifiers(further), None)
    texts = identifier, further.partition(row_text.PARAGRAPH_SEPARATOR)[0], row.text
    return [derive_variant_id(base_id, text, copy_count) for text in texts if text]


class RowGroup:
    """What the store had under a group's IDs at the last `refresh_groups`.

    `expected` has the digests that a recovery expects.
    """

    def __init__(self, base_id: str) -> None:
        self.base_id, self.index = base_id, RowIndex()
        self.digests: dict[str, int] = {}  # Of the stored rows.
        self.expected: dict[str, int] = {}
        self.retracted_ids: set[str] = set()
        self.imported_ids: set[str] = set()  # That the current import's earlier batches took.
        self.references: dict[str, bytes] = {}  # Of the IDs to look up.
        self._number_count = self._last_number = 0

    def is_taken(self, name: str) -> bool:
        return name in self.digests or name in self.expected or name in self.retracted_ids

    def list_missing_ids(self) -> list[str]:
        return [
            name
            for name, digest in self.expected.items()
            if name not in self.retracted_ids and self.digests.get(name) != digest
        ]

    def list_further_ids(self) -> list[str]:
        """Return the numbered IDs that may belong to the group, and were not yet returned."""
        numbers = range(self._number_count, self._last_number, -1)
        taken = (n for n in numbers if self.is_taken(format_row_id(self.base_id, n)))
        self._last_number = next(taken, self._last_number)
        start = self._number_count + 1
        self._number_count = self._last_number + max(self._last_number, MIN_GAP_LENGTH)
        return [format_row_id(self.base_id, n) for n in range(start, self._number_count + 1)]


def refresh_groups(
    store: DocumentStore,
    snapshot: Snapshot,
    find_expected: FindExpected,
    other_ids: dict[RowGroup, list[str]],
) -> None:
    """Read the rows that have changed: the numbered ones, and each group's `other_ids`."""
    for group in other_ids:
        group.expected.clear()
    pending = {group: [*group.references, *group.list_further_ids()] for group in other_ids}
    _read_ids(
        store, snapshot, find_expected, {g: [*ids, *other_ids[g]] for g, ids in pending.items()}
    )
    for group, ids in other_ids.items():
        for name in set(ids).difference(pending[group]):
            if not group.is_taken(name):
                del group.references[name]
    while pending := {group: ids for group in pending if (ids := group.list_further_ids())}:
        _read_ids(store, snapshot, find_expected, pending)


def _read_ids(
    store: DocumentStore,
    snapshot: Snapshot,
    find_expected: FindExpected,
    ids_by_group: dict[RowGroup, list[str]],
) -> None:
    groups = {name: group for group, ids in ids_by_group.items() for name in ids}
    for name, group in groups.items():
        if name not in group.references:
            group.references[name] = store.get_reference(name)
    ids = list(groups)
    references = pack_references(group.references[name] for name, group in groups.items())
    locations, digests = store.find_documents(snapshot, references)
    is_retracted, changed_indexes = store.retractions.find_blocked(references), []
    for index in np.flatnonzero(is_retracted).tolist():
        (group := groups[ids[index]]).retracted_ids.add(ids[index])
        group.digests.pop(ids[index], None)
        group.index.rows.pop(ids[index], None)
    indexes = np.flatnonzero((locations != ABSENT) & ~is_retracted)
    for index, digest in zip(indexes.tolist(), digests[indexes].tolist(), strict=True):
        if (group := groups[ids[index]]).digests.get(ids[index]) != digest:
            group.digests[ids[index]] = digest
            changed_indexes.append(index)
    for document in store.read_documents(snapshot, locations[changed_indexes]):
        groups[document.id].index.add_row(document.id, Row(document))
    for name, digest in find_expected(ids).items():
        groups[name].expected[name] = digest

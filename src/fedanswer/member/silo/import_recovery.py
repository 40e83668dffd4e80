"""The documents that a disk lacks, and which versions an import may write until it has them."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedanswer.common.protocol.document import SHARED_ID_NAMES, Document
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.member.index.arrays import find_sorted
from fedanswer.member.index.building import compute_digests
from fedanswer.member.index.content_keys import ROW_ID
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.store import VersionSelection
from fedanswer.member.index.types import ANY_VERSION, NO_VERSION
from fedanswer.member.silo.import_history import (
    VersionTable,
    create_table,
    list_imported_versions,
    list_versions,
)
from fedanswer.member.silo.ledger import Versions


class Origin(NamedTuple):
    """The import that wrote an entry. `source` is None for the documents of an earlier release."""

    source: str | None
    import_token: bytes
    options_digest: bytes = b""
    last_arrival_s: int = 0
    is_loss: bool = False


def _list_marked_digests(document: Document) -> Array:
    sar = replace(document, type="sar")
    versions = sar, *(replace(item, is_restricted=True) for item in (document, sar))
    return compute_digests(map(encode_message, versions))


class Recovery:
    """`is_missing` and `stored_digests` have one element for each row of `expected`.

    Not thread-safe, except that `missing_counts` is replaced and never modified.
    """

    def __init__(
        self,
        chain: list[Versions],
        expected: VersionTable,
        is_missing: Array,
        stored_digests: Array,
    ) -> None:
        self._expected, self._is_missing = expected, is_missing
        self._stored_digests = stored_digests
        # For an outdated document, the rank of the earlier source that has written it.
        self._source_ranks = np.full(len(is_missing), -1, np.int32)
        self._added: dict[int, tuple[int, int]] = {}  # Digest and entry index, of other keys.
        keys, digests, entry_indexes = list_imported_versions(chain)
        self._history = create_table(keys ^ digests, digests, entry_indexes)
        self._origins = [
            Origin(e.source, e.import_token, e.options_digest, 0, e.is_loss) for e in chain
        ]
        self._chain_length = len(chain)
        baseline_keys = list_versions([entry for entry in chain if entry.source is None])[0]
        self._is_legacy = np.zeros(len(is_missing), np.bool_)  # An earlier release had the key.
        self._is_legacy[find_sorted(expected.keys, baseline_keys)[1]] = True
        last_indexes = {entry.source: index for index, entry in enumerate(chain)}
        self._imports_by_digest: dict[bytes, set[bytes]] = defaultdict(set)
        for entry in chain:
            self._imports_by_digest[entry.import_digest].add(entry.import_token)
        self._import_counts: Counter[bytes] = Counter()
        sources = sorted(last_indexes, key=last_indexes.__getitem__)
        self.missing_counts = dict.fromkeys(sources, 0)  # By source, oldest first.
        self._count_missing(np.flatnonzero(is_missing), 1)

    def find_imports(self, import_digest: bytes) -> set[bytes]:
        """Return the tokens of the imports whose batches, up to some one, have `import_digest`."""
        return self._imports_by_digest.get(import_digest, set())

    def is_import_missing(self, import_token: bytes) -> bool:
        return self._import_counts[import_token] > 0

    def find_expected(self, keys: Array) -> tuple[Array, Array]:
        """Return the digest that each of `keys` must have, and the index of its entry."""
        digests, entry_indexes = self._expected.find_versions(keys)
        for index in np.flatnonzero(entry_indexes < 0).tolist() if self._added else ():
            digests[index], entry_indexes[index] = self._added.get(int(keys[index]), (0, -1))
        return digests, entry_indexes

    def select_versions(
        self,
        documents: list[Document],
        keys: Array,
        digests: Array,
        origin: Origin,
        has_no_correction: Array,
        confirmed_count: int,
    ) -> VersionSelection:
        """Skip each version that would replace the expected one, unless it is a correction.

        That is a version that the ledger has never had. The history of an earlier release's
        document is unknown, so it has none. `has_no_correction` marks the rows of old files, and of
        a missing source, which may have been read with other options. Nor is a copy of the expected
        version that only lacks its marking one, or another record that may share a missing one's
        ID. `confirmed_count` is that of the import's earlier expected versions. The versions that
        `accept-loss` gives up during the import count as expected.
        """
        expected, entry_indexes = self.find_expected(keys)
        is_expected = (expected == digests) | (expected == ANY_VERSION)
        history_indexes = self._history.find_versions(keys ^ digests)[1]
        is_later = history_indexes > self._history.find_versions(keys ^ expected)[1]
        is_later &= (expected != NO_VERSION) & (entry_indexes >= self._chain_length)
        is_expected |= is_later & self._find_losses(entry_indexes)
        is_doubtful = (history_indexes >= 0) | has_no_correction
        is_missing, positions = find_sorted(self._expected.keys, keys)
        is_doubtful[is_missing] |= self._is_legacy[positions]
        is_unknown = ~is_doubtful & ~is_expected & (expected != NO_VERSION)
        is_missing[is_missing] = self._is_missing[positions]
        confirmed_count += int(is_expected.sum())
        if self._is_misread(entry_indexes[is_unknown & is_missing], origin, confirmed_count):
            is_doubtful |= is_unknown
        for index in np.flatnonzero(is_unknown & ~is_doubtful).tolist():
            is_unmarked = expected[index] in _list_marked_digests(document := documents[index])
            is_ambiguous = ROW_ID.fullmatch(document.id) or document.id_column in SHARED_ID_NAMES
            is_doubtful[index] = is_unmarked or bool(is_ambiguous and is_missing[index])
        is_skipped = is_doubtful & ~is_expected & (expected != NO_VERSION)
        for index in np.flatnonzero(is_skipped).tolist():  # An import may replace its own rows.
            is_skipped[index] = self._origins[entry_indexes[index]] != origin
        return VersionSelection(is_skipped, is_expected)

    def find_repeated_losses(
        self, keys: Array, digests: Array, origin: Origin, import_digest: bytes
    ) -> Array:
        """Return which versions `accept-loss` has left, and a batch of their import supplies again.

        Such a batch does not make them newer than the versions that were given up.
        """
        expected, entry_indexes = self.find_expected(keys)
        is_repeated = (expected == digests) & self._find_losses(entry_indexes)
        for index in np.flatnonzero(is_repeated).tolist():
            source, import_token, *_ = self._origins[entry_indexes[index]]
            is_own = source == origin.source and import_token in self.find_imports(import_digest)
            is_repeated[index] = is_own
        return np.asarray(is_repeated)

    def find_outranked(self, keys: Array, source_rank: int) -> Array:
        """Return whether a later source than `source_rank` has written each of `keys`."""
        is_found, positions = find_sorted(self._expected.keys, keys)
        is_found[is_found] = self._source_ranks[positions] > source_rank
        return is_found

    def defer_versions(self, keys: Array, digests: Array, source_rank: int) -> Array:
        """Return which of `keys` are outdated. They are missing, as a later source may follow."""
        is_deferred, positions = find_sorted(self._expected.keys, keys)
        is_outdated = self._expected.digests[positions] == ANY_VERSION
        self._count_missing(positions[is_outdated & ~self._is_missing[positions]], 1)
        self._is_missing[positions[is_outdated]] = True
        is_deferred[is_deferred] = is_outdated
        self._source_ranks[positions[is_outdated]] = source_rank
        self._stored_digests[positions[is_outdated]] = digests[is_deferred]
        return is_deferred

    def list_deferred_versions(self) -> Iterator[tuple[Array, Array, int]]:
        """Yield the keys and digests that each source rank has written last."""
        ranks = np.where(self._is_missing, self._source_ranks, -1)
        for rank in np.unique(ranks[ranks >= 0]).tolist():
            yield self._expected.keys[ranks == rank], self._stored_digests[ranks == rank], rank

    def add_versions(self, keys: Array, digests: Array, origin: Origin) -> tuple[Array, int]:
        """Note that the disk now has these versions, and that the next entry is of `origin`.

        Return whether that entry must hold each, and how many were missing. It holds a missing
        version of another source, because the file that supplied it is the likelier to exist.
        """
        expected, entry_indexes = self.find_expected(keys)
        is_found, positions = find_sorted(self._expected.keys, keys)
        is_new = expected != digests
        is_recorded = is_new.copy()
        was_missing = np.flatnonzero(is_found)[self._is_missing[positions]]
        for index in was_missing.tolist():
            is_recorded[index] |= self._origins[entry_indexes[index]].source != origin.source
        self.discard_keys(keys)
        entry_index, positions = len(self._origins), positions[is_new[is_found]]
        self._origins.append(origin)
        self._expected.digests[positions] = digests[is_found & is_new]
        self._expected.entry_indexes[positions] = entry_index
        for index in np.flatnonzero(is_new & ~is_found).tolist():
            self._added[int(keys[index])] = int(digests[index]), entry_index
        return is_recorded, len(was_missing)

    def discard_keys(self, keys: Array) -> None:
        """Stop waiting for the distinct `keys`."""
        positions = find_sorted(self._expected.keys, keys)[1]
        self._count_missing(positions[self._is_missing[positions]], -1)
        self._is_missing[positions] = False

    def list_stored_versions(self) -> Iterator[tuple[Array, Array, Origin]]:
        """Yield what the disk has of the missing documents, by the import that had supplied it.

        An absent document, and a version that the ledger never had, get NO_VERSION.
        """
        keys = self._expected.keys[self._is_missing]
        stored_digests = self._stored_digests[self._is_missing]
        digests, entry_indexes = self._history.find_versions(keys ^ stored_digests)
        order = np.argsort(entry_indexes)
        for group in np.split(order, np.flatnonzero(np.diff(entry_indexes[order])) + 1):
            if len(group):
                index = entry_indexes[group[0]]
                origin = self._origins[index] if index >= 0 else Origin("", b"")
                yield keys[group], digests[group], origin._replace(is_loss=True)

    def _find_losses(self, entry_indexes: Array) -> Array:
        indexes = np.unique(entry_indexes[entry_indexes >= 0]).tolist()
        return np.isin(entry_indexes, [index for index in indexes if self._origins[index].is_loss])

    def _is_misread(self, entry_indexes: Array, origin: Origin, confirmed_count: int) -> bool:
        """Return whether unknown versions may be the missing ones of these entries, misread.

        A file that is read as before has the same options, and confirms more than it corrects.
        """
        indexes = np.unique(entry_indexes).tolist()
        digests = {self._origins[index].options_digest for index in indexes}
        return len(entry_indexes) > confirmed_count or bool(digests - {b"", origin.options_digest})

    def _count_missing(self, positions: Array, sign: int) -> None:
        counts = dict(self.missing_counts)
        groups = np.unique(self._expected.entry_indexes[positions], return_counts=True)
        for index, count in zip(*(array.tolist() for array in groups), strict=True):
            source, import_token, *_ = self._origins[index]
            counts[source] = counts.get(source, 0) + sign * count
            self._import_counts[import_token] += sign * count
        self.missing_counts = {source: count for source, count in counts.items() if count}

"""The version that each document must have, according to the ledger's `Versions` entries.

A key is the first 8 bytes of a document's reference. Keys and digests are arrays of uint64.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from fedanswer.member.index.arrays import find_sorted
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.types import NO_VERSION
from fedanswer.member.silo.ledger import Versions

PAIR_BYTES = 16


def encode_pairs(keys: Array, digests: Array) -> bytes:
    return np.column_stack([keys, digests]).astype("<u8", copy=False).tobytes()


def select_chain(entries: Iterable[Versions]) -> list[Versions]:
    """Return the newest entry that has all its ancestors, after them.

    The others are of imports that failed, and that a later boot did not see.
    """
    connected: dict[bytes, Versions] = {}
    head = None
    for entry in sorted(entries, key=lambda entry: (entry.sequence, entry.token)):
        if not entry.parent_token or entry.parent_token in connected:
            connected[entry.token] = entry
            head = head if entry.is_continued else entry
    chain = []
    while head:
        chain.append(head)
        head = connected.get(head.parent_token)
    return chain[::-1]


class VersionTable(NamedTuple):
    """Documents in ascending order of `keys`, with the chain's entry that recorded each."""

    keys: Array
    digests: Array
    entry_indexes: Array

    def find_versions(self, keys: Array) -> tuple[Array, Array]:
        """Return the digest of each of `keys` or NO_VERSION, and its entry's index or -1."""
        is_found, positions = find_sorted(self.keys, keys)
        digests = np.full(len(keys), NO_VERSION, np.uint64)
        entry_indexes = np.full(len(keys), -1, np.int32)
        digests[is_found] = self.digests[positions]
        entry_indexes[is_found] = self.entry_indexes[positions]
        return digests, entry_indexes


def create_table(keys: Array, digests: Array, entry_indexes: Array) -> VersionTable:
    """Return the last row of each key."""
    order = np.argsort(keys)
    if len(order):
        ascending = keys[order]
        starts = np.flatnonzero(np.append(True, ascending[1:] != ascending[:-1]))
        del ascending
        order = np.maximum.reduceat(order, starts)
    return VersionTable(keys[order], digests[order], entry_indexes[order])


def list_versions(chain: list[Versions]) -> tuple[Array, Array, Array]:
    """Return the key, digest and entry index of every recorded version, oldest first."""
    pairs = np.frombuffer(b"".join(entry.pairs for entry in chain), "<u8").reshape(-1, 2)
    counts = [len(entry.pairs) // PAIR_BYTES for entry in chain]
    return pairs[:, 0], pairs[:, 1], np.repeat(np.arange(len(chain), dtype=np.int32), counts)


def find_last_versions(chain: list[Versions], keys: Array) -> tuple[Array, Array]:
    """Return the digest and entry index that each of the ascending `keys` had before NO_VERSION."""
    columns = list_versions(chain)
    is_selected = find_sorted(keys, columns[0])[0] & (columns[1] != NO_VERSION)
    return create_table(*(column[is_selected] for column in columns)).find_versions(keys)

"""The version that each document must have, according to the ledger's `Versions` entries.

A key is the first 8 bytes of a document's reference. Keys and digests are arrays of uint64.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from fedanswer.member.index.arrays import find_sorted
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.types import NO_VERSION
from fedanswer.member.silo.ledger.entries import Versions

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


class SourceHistory(NamedTuple):
    """The versions of a source's documents, oldest first. A deletion has NO_VERSION.

    A step is one snapshot, or one batch of any other import, counted from 1. The last version of
    each of `overridden_keys` came from `silo delete` or `accept-loss`, and not from the source.
    """

    keys: Array
    digests: Array
    steps: Array
    overridden_keys: Array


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


def list_imported_versions(chain: list[Versions]) -> tuple[Array, Array, Array]:
    """Return the result of `list_versions` without what `accept-loss` has recorded."""
    keys, digests, entry_indexes = list_versions(chain)
    is_imported = digests != NO_VERSION
    is_imported &= ~np.array([entry.is_loss for entry in chain], np.bool_)[entry_indexes]
    if is_imported.all():
        return keys, digests, entry_indexes
    return keys[is_imported], digests[is_imported], entry_indexes[is_imported]


def resolve_losses(chain: list[Versions], expected: VersionTable, stored_digests: Array) -> Array:
    """Return which of `expected` were given up, and change those that this disk need not give up.

    `accept-loss` makes a version sufficient, but no newer. A disk that has a later version than
    the accepted one must therefore have the last imported one.
    """
    is_lost = np.array([entry.is_loss for entry in chain], np.bool_)[expected.entry_indexes]
    is_lost |= expected.digests == NO_VERSION
    if not len(rows := np.flatnonzero(is_lost)):
        return is_lost
    lost_keys, stored, accepted = expected.keys[rows], stored_digests[rows], expected.digests[rows]
    columns = list_imported_versions(chain)
    is_selected = find_sorted(lost_keys, columns[0])[0]
    keys, digests, entry_indexes = (column[is_selected] for column in columns)
    positions = create_table(keys ^ digests, digests, np.arange(len(keys)))
    stored_positions = positions.find_versions(lost_keys ^ stored)[1]
    is_later = stored_positions > positions.find_versions(lost_keys ^ accepted)[1]
    is_later |= (stored_positions < 0) & (stored != NO_VERSION)  # That of a failed import.
    is_later |= accepted == NO_VERSION
    last = create_table(keys, digests, entry_indexes).find_versions(lost_keys[is_later])
    expected.digests[rows[is_later]], expected.entry_indexes[rows[is_later]] = last
    return is_lost

"""Read the local ledger of version 0.1: a log of payloads that have no position in a stream."""

from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fedanswer.member.silo.ledger.entries import Entry, Retraction
from fedanswer.member.silo.ledger.replay import Codec
from fedanswer.member.silo.record_log import parse_records


def _hash_ids(entry: Retraction) -> NDArray[np.int64]:
    return np.fromiter(map(hash, entry.document_ids), np.int64)


def read_unmigrated_entries(
    paths: Iterable[Path], codec: Codec, known_entries: Iterable[Entry]
) -> Iterator[Entry]:
    """Yield the entries in `paths`, without the retractions that `known_entries` already hold."""
    hashes = [_hash_ids(entry) for entry in known_entries if isinstance(entry, Retraction)]
    known = np.concatenate([[-1], *hashes])  # No hash is -1.
    del hashes
    known.sort()
    for path in paths:
        for entry in map(codec.decode_entry, filter(None, parse_records(path.read_bytes()))):
            if isinstance(entry, Retraction):
                found = _hash_ids(entry)
                is_new = known.take(np.searchsorted(known, found), mode="clip") != found
                entry = Retraction(tuple(entry.document_ids[i] for i in np.flatnonzero(is_new)))
            yield entry

"""The `Import` entries of releases before 0.4.0, which identify batches but no document's ID."""

import re
import sys
from collections.abc import Callable, Collection, Sequence
from functools import cached_property
from itertools import chain, groupby
from pathlib import Path

from fedanswer.common.protocol.document import FINGERPRINT_BYTES, Document
from fedanswer.common.protocol.encoding import compute_digest, encode_message
from fedanswer.member.silo.admin.batching import get_legacy_form
from fedanswer.member.silo.admin.messages import MissingImport, list_source_roots
from fedanswer.member.silo.ledger import Import

_Rank = tuple[tuple[int, int], tuple[str, ...]]  # Of an import and its root, and a file's path.


def compute_batch_digest(fingerprints: list[bytes]) -> bytes:
    return compute_digest(b"".join(sorted(fingerprints)))


def list_fingerprints(documents: Sequence[Document]) -> tuple[list[bytes], list[bytes]]:
    """Return the fingerprints that 0.3.0 gave `documents`, and those of the releases before it."""
    copies = map(get_legacy_form, documents)
    values = [compute_digest(encode_message(item))[:FINGERPRINT_BYTES] for item in copies]
    return values, [d.flat_fingerprint or value for d, value in zip(documents, values, strict=True)]


def list_lost_batches(entries: list[Import], stored_tokens: Collection[bytes]) -> list[Import]:
    """Return the first batch that is not stored and all later ones. Of equal ones, the last."""
    entries = sorted((e for e in entries if e.document_count), key=lambda entry: entry.sequence)
    for index, entry in enumerate(entries):
        if not all(token in stored_tokens for token in entry.repetition_tokens or [entry.token]):
            last_indexes = {e.digest: i for i, e in enumerate(entries) if i >= index}
            return [entries[i] for i in sorted(last_indexes.values())]
    return []


def describe_batches(entries: Sequence[Import]) -> list[MissingImport]:
    return [
        MissingImport(source, sum(entry.document_count for entry in group))
        for source, group in groupby(entries, lambda entry: entry.source)
    ]


def _split_fingerprints(entry: Import) -> set[bytes]:
    offsets = range(0, len(entry.fingerprints), FINGERPRINT_BYTES)
    return {entry.fingerprints[i : i + FINGERPRINT_BYTES] for i in offsets}


def remove_numbers(source: str) -> str:
    """Return what the paths of a series of dated exports have in common."""
    return re.sub(r"\d+", "0", source)


class EarlierImports:
    """Those of `entries` that are of `source`, or of a path that is in it, after `normalize`."""

    def __init__(self, entries: list[Import], source: str, normalize: Callable[[str], str]) -> None:
        self._entries, self._source, self._normalize = entries, source, normalize

    def has_document(self, stored: Document) -> bool:
        """Return whether one stored `stored`, or is too large to list what it stored."""
        fingerprints = chain(*list_fingerprints([stored]))
        return self._has_large_entry or not self._fingerprints.isdisjoint(fingerprints)

    @cached_property
    def _has_large_entry(self) -> bool:
        return any(map(_is_large, self._selected_entries))

    @cached_property
    def _fingerprints(self) -> set[bytes]:
        return set().union(*map(_split_fingerprints, self._selected_entries))

    @cached_property
    def _selected_entries(self) -> list[Import]:
        roots = [self._normalize(str(root)) for root in list_source_roots(self._source)]
        sources = {self._source}
        for name in {entry.source for entry in self._entries}:
            paths = (Path(self._normalize(str(path))) for path in list_source_roots(name))
            if any(path.is_relative_to(root) for path in paths for root in roots):
                sources.add(name)
        return [entry for entry in self._entries if entry.source in sources]


def _is_large(entry: Import) -> bool:
    return len(entry.fingerprints) < FINGERPRINT_BYTES * entry.document_count


class VersionOrigins:
    """Tells which documents an earlier release stored from no other paths than those of `source`.

    A large batch lists only its first document, with which the others arrived.
    """

    def __init__(self, entries: list[Import], source: str, last_arrival_s: int) -> None:
        roots, self._last_arrival_s = list_source_roots(source), last_arrival_s
        own_sources = {
            name
            for name in {entry.source for entry in entries}
            if (paths := list_source_roots(name))
            and all(any(map(path.is_relative_to, roots)) for path in paths)
        }
        own = [entry for entry in entries if entry.source in own_sources]
        start = min((entry.sequence for entry in own if _is_large(entry)), default=None)
        later = [
            e for e in entries if e.source not in own_sources and start and e.sequence >= start
        ]
        self._own_fingerprints = set[bytes]().union(*map(_split_fingerprints, own))
        self._later_fingerprints = set[bytes]().union(*map(_split_fingerprints, later))
        self._has_large_batch, self._is_last_large = (
            start is not None,
            not any(map(_is_large, later)),
        )
        self._own_arrival_times: set[int] = set()

    def is_own_version(self, stored: Document, arrival_time_s: int) -> bool:
        """Call this for the first document of a batch before the others."""
        fingerprints = {*chain(*list_fingerprints([stored]))}
        if fingerprints & self._own_fingerprints:
            self._own_arrival_times.add(arrival_time_s)
            return True
        if arrival_time_s > self._last_arrival_s or fingerprints & self._later_fingerprints:
            return False
        is_simultaneous = arrival_time_s in self._own_arrival_times
        return self._has_large_batch and (self._is_last_large or is_simultaneous)


class SourceOrder:
    """The order in which `entries` last imported their paths."""

    def __init__(self, entries: list[Import]) -> None:
        sources = (entry.source for entry in sorted(entries, key=lambda entry: entry.sequence))
        last_indexes = {source: index for index, source in enumerate(sources)}
        self._ranks = {
            root: (index, number)
            for source, index in sorted(last_indexes.items(), key=lambda item: item[1])
            for number, root in enumerate(list_source_roots(source))
        }

    def find_rank(self, source: str) -> _Rank | None:
        """Return the rank of the last imported file of `source`, which may have moved."""
        ranks: list[_Rank] = []
        for root in list_source_roots(source):
            # A directory is imported in the order of its paths.
            last_parts = (*root.parts, chr(sys.maxunicode))
            ranks += (
                (rank, last_parts)
                for path, rank in self._ranks.items()
                if root.is_relative_to(path) or path.is_relative_to(root)
            )
        names = {root.name for root in list_source_roots(source)}
        moved = ((rank, ()) for path, rank in self._ranks.items() if path.name in names)
        return max(ranks or moved, default=None)


class BatchReplay:
    """Selects documents so that the `remaining` batches are written in their original order."""

    def __init__(self, remaining: list[Import]) -> None:
        self.remaining = remaining
        self._received: frozenset[bytes] = frozenset()  # Fingerprints of the first of `remaining`.

    def select_documents(self, documents: Sequence[Document]) -> list[Document]:
        """Return those that belong to the next batches, and remove the batches that are complete.

        A batch that lists its fingerprints may arrive in parts. A larger one must arrive whole.
        """
        variants = list_fingerprints(documents)
        digests = set(map(compute_batch_digest, variants))
        selected: list[Document] = []
        while self.remaining:
            entry = self.remaining[0]
            listed = _split_fingerprints(entry)
            if entry.digest in digests:
                selected += documents
            elif len(entry.fingerprints) == FINGERPRINT_BYTES * entry.document_count:
                selected += [d for d, *v in zip(documents, *variants, strict=True) if listed & {*v}]
                self._received |= listed.intersection([*variants[0], *variants[1]])
                if self._received != listed:
                    break
            else:
                break
            self.remaining, self._received = self.remaining[1:], frozenset()
        return selected

"""The `Import` entries of releases before 0.4.0, which identify batches but no document's ID."""

import re
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Sequence
from functools import cache, cached_property, partial
from itertools import chain, groupby, takewhile
from pathlib import Path

from fedanswer.common.protocol.document import FINGERPRINT_BYTES, Document
from fedanswer.common.protocol.encoding import compute_digest, encode_message
from fedanswer.member.silo.admin.batching import get_legacy_form
from fedanswer.member.silo.admin.messages import MAX_SOURCE_LENGTH, MissingImport, list_source_roots
from fedanswer.member.silo.ledger import Import

Rank = tuple[tuple[int, int], tuple[str, ...]]  # Of an import and its root, and a file's path.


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


def split_fingerprints(entry: Import) -> set[bytes]:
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
        return any(map(is_large, self._selected_entries))

    @cached_property
    def _fingerprints(self) -> set[bytes]:
        return set().union(*map(split_fingerprints, self._selected_entries))

    @cached_property
    def _selected_entries(self) -> list[Import]:
        roots = [self._normalize(str(root)) for root in list_source_roots(self._source)]
        sources = {self._source}
        for name in {entry.source for entry in self._entries}:
            paths = (Path(self._normalize(str(path))) for path in list_source_roots(name))
            if any(path.is_relative_to(root) for path in paths for root in roots):
                sources.add(name)
        return [entry for entry in self._entries if entry.source in sources]


def is_large(entry: Import) -> bool:
    return len(entry.fingerprints) < FINGERPRINT_BYTES * entry.document_count


class SourceOrder:
    """The order in which `entries` last imported their paths."""

    def __init__(self, entries: list[Import]) -> None:
        self._sources = [e.source for e in sorted(entries, key=lambda entry: entry.sequence)]
        self._indexes = {source: index for index, source in enumerate(self._sources)}
        self._ranks: dict[Path, tuple[int, int]] = {}
        self._possible_ranks: dict[Path, tuple[int, int]] = {}  # Of a long source's other paths.
        for source, index in sorted(self._indexes.items(), key=lambda item: item[1]):
            self._ranks |= {root: (index, n) for n, root in enumerate(_list_named_roots(source))}
            if len(source) == MAX_SOURCE_LENGTH:
                rank = index, MAX_SOURCE_LENGTH
                self._possible_ranks |= dict.fromkeys(list_source_roots(source), rank)
        self._roots_by_name: dict[str, list[Path]] = defaultdict(list)
        for root in sorted(self._ranks, key=self._ranks.__getitem__):
            self._roots_by_name[root.name].append(root)
        self.find_source_rank = cache(self._find_source_rank)

    @cached_property
    def interleaved_roots(self) -> set[Path]:
        """Those that were imported before and after another source."""
        runs = (source for source, _ in groupby(self._sources))
        counts = Counter(root for source in runs for root in _list_named_roots(source))
        return {root for root, count in counts.items() if count > 1}

    def find_original_path(self, path: Path) -> Path | None:
        """Return the path under which `path` was imported, if it was. It may have moved since."""
        if self.find_rank(path):
            return path
        for ancestor in (path, *path.parents):
            if roots := self._roots_by_name.get(ancestor.name):
                root = max(roots, key=partial(_count_common_suffix, ancestor))
                return root / path.relative_to(ancestor)
        return None

    def find_rank(self, path: Path) -> Rank | None:
        """Return the rank of the last file in `path`. A directory's files are in path order."""
        for table in (self._ranks, self._possible_ranks):
            if ranks := [table[each] for each in (path, *path.parents) if each in table]:
                return max(ranks), list_last_parts(path)
        return None

    def find_root(self, path: Path) -> Path:
        """Return the longest imported path that has `path`. The same sources had both."""
        roots = (p for p in (path, *path.parents) if p in self._ranks or p in self._possible_ranks)
        return next(roots, path)

    def has_path(self, source: str, path: Path) -> bool:
        """Return whether `source` had `path`. Its cut-off part has no path that another names."""
        rank = self.find_rank(path)
        if rank and rank[0] == (self._indexes.get(source), MAX_SOURCE_LENGTH):
            return True
        is_legacy = source in self._indexes
        roots = _list_named_roots(source) if is_legacy else list_source_roots(source)
        return any(map(path.is_relative_to, roots))

    def _find_source_rank(self, source: str) -> Rank:
        """Return the rank of the last file of `source`. That of an unknown one is the least."""
        number = MAX_SOURCE_LENGTH + 1 if len(source) == MAX_SOURCE_LENGTH else 0
        ranks = filter(None, map(self.find_rank, list_source_roots(source)))
        return max([((self._indexes.get(source, -1), number), ()), *ranks])


def _list_named_roots(source: str) -> list[Path]:
    """Return the paths of `source`, without a guess at those that were cut off."""
    is_cut_off = len(source) == MAX_SOURCE_LENGTH
    return list_source_roots(source.rpartition(", /")[0] if is_cut_off else source)


def _count_common_suffix(path: Path, other: Path) -> int:
    return sum(takewhile(bool, map(str.__eq__, reversed(path.parts), reversed(other.parts))))


def list_last_parts(path: Path) -> tuple[str, ...]:
    """Return a sort key that follows those of all paths in `path`."""
    return *path.parts, chr(sys.maxunicode)


class VersionOrigins:
    """The sources from which an earlier release received each version, as far as `entries` say.

    A large batch lists only its first document, so `last_large_source` may have any version.
    """

    def __init__(self, entries: list[Import], order: SourceOrder) -> None:
        entries = sorted(entries, key=lambda entry: order.find_source_rank(entry.source))
        self.sources_by_digest = {entry.digest: entry.source for entry in entries}
        self.last_large_source = next((e.source for e in reversed(entries) if is_large(e)), None)
        self._sources: dict[bytes, tuple[str, ...]] = {}
        for entry in entries:
            only_source = (entry.source,)
            for fingerprint in split_fingerprints(entry):
                if (sources := self._sources.setdefault(fingerprint, only_source))[
                    -1:
                ] != only_source:
                    self._sources[fingerprint] = sources + only_source

    def list_sources(self, fingerprint: bytes) -> tuple[str, ...]:
        """Return the sources that list `fingerprint`, by ascending rank."""
        return self._sources.get(fingerprint, ())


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
            listed = split_fingerprints(entry)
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

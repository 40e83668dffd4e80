"""The `Import` entries of releases before 0.4.0, which identify batches but no document's ID."""

import re
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from itertools import groupby
from pathlib import Path

from msgspec.structs import replace

from fedanswer.common.protocol.document import FINGERPRINT_BYTES, Document
from fedanswer.common.protocol.encoding import compute_digest
from fedanswer.common.protocol.sources import MAX_SOURCE_LENGTH
from fedanswer.member.compat.retraction_keys import ROW_ID
from fedanswer.member.importers.identity import compute_fingerprint, get_legacy_form
from fedanswer.member.silo.admin.messages import MissingImport
from fedanswer.member.silo.ledger.entries import Import


def list_source_roots(source: str) -> list[Path]:
    """Return the paths that an entry's `source` names. A program's own label names none."""
    names = re.split(", (?=/)", source) if source.startswith("/") else []
    roots = [Path(name) for name in names if not name.startswith(("/dev/std", "/dev/fd/"))]
    if len(source) == MAX_SOURCE_LENGTH:  # The other paths were cut off.
        return sorted({root.parent for root in roots[:-1] or roots})
    return roots


def compute_batch_digest(fingerprints: list[bytes]) -> bytes:
    return compute_digest(b"".join(sorted(fingerprints)))


def list_fingerprints(documents: Sequence[Document]) -> tuple[list[bytes], list[bytes]]:
    """Return the fingerprints that 0.3.0 gave `documents`, and those of the releases before it."""
    values = list(map(compute_fingerprint, documents))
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


def _number_rows(documents: Sequence[Document]) -> Iterator[Document]:
    """Yield the legacy forms of `documents`. Rows with one hash were numbered in their order."""
    counts = Counter[str]()
    for item in map(get_legacy_form, documents):
        counts[item.id] += bool(ROW_ID.fullmatch(item.id))
        yield replace(item, id=f"{item.id}-{counts[item.id]}") if counts[item.id] > 1 else item


class BatchReplay:
    """Follows the imports that repeat the `remaining` batches, in their original order.

    A batch that lists its fingerprints may arrive in parts. A larger one lists only its first, and
    must arrive consecutively.
    """

    def __init__(self, remaining: list[Import]) -> None:
        self.remaining = remaining
        self._listed = split_fingerprints(remaining[0])
        self._run: list[bytes] = []
        self._variant = 0  # Which of `list_fingerprints` started `_run`.

    def add_documents(self, documents: Sequence[Document]) -> None:
        """A batch may also be completed by earlier `documents` that no later one has replaced."""
        documents = list(_number_rows(documents))
        rows = list(zip(*list_fingerprints(documents), strict=True))
        last_indexes = {item.id: index for index, item in enumerate(documents)}
        for index, variants in enumerate(rows):
            is_complete = bool(self.remaining) and self._add_document(self.remaining[0], variants)
            while is_complete:
                self.remaining, self._run = self.remaining[1:], []
                self._listed = set().union(*map(split_fingerprints, self.remaining[:1]))
                earlier = (rows[i] for i in sorted(last_indexes.values()) if i <= index)
                is_complete = bool(self.remaining) and any(
                    self._add_document(self.remaining[0], row) for row in earlier
                )

    def _add_document(self, entry: Import, variants: tuple[bytes, bytes]) -> bool:
        """Return whether `entry` is now complete."""
        if len(entry.fingerprints) == FINGERPRINT_BYTES * entry.document_count:
            self._listed.difference_update(variants)
            return not self._listed
        if entry.fingerprints in variants:
            self._run, self._variant = [], variants.index(entry.fingerprints)
        if len(self._run) < entry.document_count:
            self._run.append(variants[self._variant])
            if len(self._run) == entry.document_count:
                return compute_batch_digest(self._run) == entry.digest
        return False

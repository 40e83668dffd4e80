"""Compare the imports in the ledger with those in the document store. Sans-IO."""

import threading
from collections.abc import Collection, Set
from itertools import count, groupby

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedanswer.common.protocol.document import FINGERPRINT_BYTES
from fedanswer.common.protocol.encoding import compute_digest
from fedanswer.member.silo.admin.messages import (
    MAX_BATCH_DOCUMENTS,
    MissingImport,
)
from fedanswer.member.silo.ledger import Dismissal, Entry, Import

# Listing every fingerprint of 20 million documents would add 160 MB to each replay.
MAX_LISTED_FINGERPRINTS = 2000


def _split_fingerprints(content: bytes) -> list[bytes]:
    offsets = range(0, len(content), FINGERPRINT_BYTES)
    return [content[offset : offset + FINGERPRINT_BYTES] for offset in offsets]


def compute_batch_digest(fingerprints: list[bytes]) -> bytes:
    return compute_digest(b"".join(sorted(fingerprints)))


def _describe_documents(entry: Import, fingerprints: list[bytes]) -> Import:
    listed = fingerprints if len(fingerprints) <= MAX_LISTED_FINGERPRINTS else fingerprints[:1]
    return msgspec.structs.replace(
        entry,
        document_count=len(fingerprints),
        digest=compute_batch_digest(fingerprints),
        fingerprints=b"".join(listed),
    )


class _Window:
    """The latest imported documents, in order. The newest batch has the indexes `batch`."""

    def __init__(self) -> None:
        self.fingerprints: list[bytes] = []
        self.ids: NDArray[np.uint64] = np.empty(0, np.uint64)
        self.last_indexes: dict[bytes, int] = {}  # By fingerprint.
        self.tokens: list[bytes] = []  # Of each document's batch.
        self.batch = range(0)

    def add_batch(self, token: bytes, fingerprints: list[bytes], id_digests: bytes) -> None:
        kept = slice(-MAX_BATCH_DOCUMENTS, None)
        self.fingerprints = self.fingerprints[kept] + fingerprints
        self.tokens = self.tokens[kept] + [token] * len(fingerprints)
        self.ids = np.concatenate([self.ids[kept], np.frombuffer(id_digests, np.uint64)])
        self.last_indexes = {value: index for index, value in enumerate(self.fingerprints)}
        self.batch = range(len(self.ids) - len(fingerprints), len(self.ids))

    def get_current_fingerprints(self) -> set[bytes]:
        """Return those of the documents that no later one has replaced."""
        return set(dict(zip(self.ids.tolist(), self.fingerprints, strict=True)).values())


class _TrackedBatch:
    """A batch whose documents must be current. `ids` and `tokens` are of the imported ones."""

    def __init__(self, entry: Import, is_missing: bool) -> None:
        self.entry = entry
        is_listed = len(entry.fingerprints) == FINGERPRINT_BYTES * entry.document_count
        self._listed = frozenset(_split_fingerprints(entry.fingerprints) if is_listed else ())
        self.require_again()
        self.is_missing = is_missing

    def require_again(self) -> None:
        self.is_missing = True
        self.ids: NDArray[np.uint64] = np.empty(0, np.uint64)
        self.tokens: set[bytes] = set()
        self._awaited = self._listed

    def locate_run(self, window: _Window) -> range:
        """Return the indexes in `window` that follow the first document of a large batch."""
        start = None if self._listed else window.last_indexes.get(self.entry.fingerprints)
        return range(0) if start is None else range(start, start + self.entry.document_count)

    def recognize_documents(self, window: _Window, batch_digest: bytes) -> list[int]:
        """Return the indexes in `window` of this batch's documents that have just arrived."""
        indexes, run = [], self.locate_run(window)
        if self._listed:
            found = window.last_indexes.keys() & self._listed
            indexes = [
                index for value in found if (index := window.last_indexes[value]) in window.batch
            ]
            self._awaited -= {window.fingerprints[index] for index in indexes}
        elif batch_digest == self.entry.digest:
            indexes = list(window.batch)
        elif run and run[-1] in window.batch:
            digest = compute_batch_digest(window.fingerprints[run.start : run.stop])
            indexes = list(run) if digest == self.entry.digest else []
        if indexes:
            self.is_missing = self.is_missing and bool(self._awaited)
            self.ids = np.union1d(self.ids, window.ids[indexes])
            self.tokens.update(window.tokens[index] for index in indexes)
        return indexes


class ImportTracker:
    """Knows which required imports are missing, and when new ones have replaced them. Thread-safe.

    A small batch is replaced once each of its documents is imported again, in any grouping. A large
    one is replaced by a batch of the same documents, or by a consecutive run across batches. If the
    repetition of a batch overwrites a document of a later one, that one is missing again.
    A batch that changed nothing is not required, if the ledger has every batch that did.
    """

    def __init__(
        self,
        required_imports: list[Import],
        stored_tokens: Collection[bytes],
        boot_counter: int = 0,
    ) -> None:
        self._lock = threading.Lock()
        self._sequences = ((boot_counter, number) for number in count(1))
        self._unconfirmed_tokens = set(stored_tokens) - {e.token for e in required_imports}
        required = [entry for entry in required_imports if entry.document_count]
        self._stored_tokens = {
            entry.token
            for entry in required
            if all(token in stored_tokens for token in entry.repetition_tokens or [entry.token])
        }
        self._batches: list[_TrackedBatch] = []  # Empty unless an import was lost.
        if lost := [entry.sequence for entry in required if entry.token not in self._stored_tokens]:
            first_lost = min(lost)
            for entry in sorted(required, key=lambda entry: entry.sequence):
                # A stored batch's IDs are unknown, so repeating an earlier one may overwrite them.
                is_missing = entry.sequence > first_lost or entry.token not in self._stored_tokens
                self._batches.append(_TrackedBatch(entry, is_missing))
        self._window = _Window()
        self._seen_flat_starts: set[bytes] = set()  # Of large batches, which list only their first.

    @property
    def is_complete(self) -> bool:
        return not self._batches

    def get_missing_imports(self) -> list[MissingImport]:
        """Return the missing batches by source, oldest first. A repeated one counts once."""
        with self._lock:
            missing = [(e.source, e.digest, e.document_count) for e in self._list_missing()]
        distinct = reversed(dict.fromkeys(reversed(missing)))
        return [
            MissingImport(source, sum(document_count for _, _, document_count in group))
            for source, group in groupby(distinct, lambda item: item[0])
        ]

    def add_token(self, token: bytes) -> None:
        """Call this before the batch `token` is committed."""
        with self._lock:
            self._unconfirmed_tokens.add(token)

    def confirm_tokens(self, tokens: Set[bytes]) -> None:
        """Call this once the stores hold the entries of the batches `tokens`."""
        with self._lock:
            self._unconfirmed_tokens -= tokens

    def finish_import(self) -> None:
        """Call this after an import's last batch, which may have overwritten an earlier one."""
        with self._lock:
            if not self._list_missing():
                self._batches, self._window = [], _Window()

    def is_ledger_current(self, ignored_tokens: Set[bytes]) -> bool:
        """Return whether the ledger and the document store have the same other batches."""
        with self._lock:
            return self.is_complete and self._unconfirmed_tokens <= ignored_tokens

    def substitute_fingerprints(self, content: bytes, flat_fingerprints: list[bytes]) -> bytes:
        """Return `content` with the fingerprints by which an earlier release recorded files."""
        with self._lock:
            entries = self._list_missing()
            awaited = {value for e in entries for value in _split_fingerprints(e.fingerprints)}
            seen = {*flat_fingerprints, *self._seen_flat_starts}
            self._seen_flat_starts = {
                e.fingerprints for e in entries if e.document_count > 1 and e.fingerprints in seen
            }
            return b"".join(
                flat if flat and (flat in awaited or self._seen_flat_starts) else value
                for value, flat in zip(_split_fingerprints(content), flat_fingerprints, strict=True)
            )

    def record_batch(
        self, token: bytes, source: str, content: bytes, id_digests: bytes
    ) -> list[Entry]:
        """Return the ledger entries for a committed batch whose fingerprints are `content`."""
        fingerprints = _split_fingerprints(content)
        with self._lock:
            entry = Import(token, source, 0, b"", b"", next(self._sequences))
            if self.is_complete:
                return [_describe_documents(entry, fingerprints)]
            self._window.add_batch(token, fingerprints, id_digests)
            # The ledger must learn that a stored batch is missing, or a restart would forget it.
            stored = self._stored_tokens
            was_missing = [b.is_missing and b.entry.token not in stored for b in self._batches]
            new_indexes = self._recognize_repetitions(compute_batch_digest(fingerprints))
            changes = self._record_changes(was_missing, token)
            if new_indexes:  # These documents are newer than all lost ones.
                if len(new_indexes) <= MAX_LISTED_FINGERPRINTS:
                    fingerprints = [self._window.fingerprints[index] for index in new_indexes]
                entry = _describe_documents(entry, fingerprints)
                self._batches.append(batch := _TrackedBatch(entry, is_missing=False))
                batch.ids = self._window.ids[new_indexes]
            return [entry, *changes]

    def create_dismissal(self) -> Dismissal:
        """Return the entry that accepts the loss of all missing imports."""
        with self._lock:
            return Dismissal(tuple({e.token for e in self._list_missing()} - self._stored_tokens))

    def apply_dismissal(self, dismissal: Dismissal) -> None:
        with self._lock:
            tokens = self._stored_tokens.union(dismissal.tokens)
            self._batches = [batch for batch in self._batches if batch.entry.token not in tokens]
        self.finish_import()

    def _list_missing(self) -> list[Import]:
        return [batch.entry for batch in self._batches if batch.is_missing]

    def _recognize_repetitions(self, batch_digest: bytes) -> list[int]:
        """Update the tracked batches, and return the window's new documents that are in none."""
        window = self._window
        new_indexes = set(window.batch).intersection(window.last_indexes.values())
        unattributed = window.get_current_fingerprints()
        later_batches: list[_TrackedBatch] = []
        for batch in reversed(self._batches):
            indexes = batch.recognize_documents(window, batch_digest)
            run = batch.locate_run(window)
            if indexes or run.stop > window.batch.stop:
                new_indexes.difference_update(indexes or run)
            if current := [i for i in indexes if window.fingerprints[i] in unattributed]:
                unattributed.difference_update(window.fingerprints[i] for i in current)
                current_ids = window.ids[current]
                for later in later_batches:
                    if np.isin(current_ids, later.ids).any():
                        later.require_again()
            if len(batch.ids):
                later_batches.append(batch)
        return sorted(new_indexes)

    def _record_changes(self, was_missing: list[bool], token: bytes) -> list[Entry]:
        entries: list[Entry] = []
        dismissed = []
        for batch, previous_state in zip(self._batches, was_missing, strict=True):
            if batch.is_missing != previous_state:
                dismissed.append(batch.entry.token)
                batch.entry = msgspec.structs.replace(
                    batch.entry,
                    token=compute_digest(token + batch.entry.token)[: len(token)],  # In no store.
                    repetition_tokens=tuple(sorted(batch.tokens)),
                )
                entries.append(batch.entry)
        return [*entries, Dismissal(tuple(dismissed))] if dismissed else entries

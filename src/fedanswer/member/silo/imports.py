"""Compare the imports in the ledger with those in the document store. Sans-IO."""

import threading
from collections import Counter
from collections.abc import Collection, Set

from fedanswer.common.protocol.encoding import compute_digest
from fedanswer.member.silo.admin.messages import (
    FINGERPRINT_BYTES,
    MAX_BATCH_DOCUMENTS,
    MissingImport,
)
from fedanswer.member.silo.ledger import Dismissal, Entry, Import

# Listing every fingerprint of 20 million documents would add 160 MB to each replay.
MAX_LISTED_FINGERPRINTS = 2000


def _split_fingerprints(content: bytes) -> list[bytes]:
    offsets = range(0, len(content), FINGERPRINT_BYTES)
    return [content[offset : offset + FINGERPRINT_BYTES] for offset in offsets]


def _compute_batch_digest(fingerprints: list[bytes]) -> bytes:
    return compute_digest(b"".join(sorted(fingerprints)))


class ImportTracker:
    """Knows which required imports are missing, and when new ones have replaced them. Thread-safe.

    A small batch is replaced once each of its documents is imported again, in any grouping. A large
    one is replaced by a batch of the same documents, or by a consecutive run across batches.
    A batch that changed nothing is not required, if the ledger has every batch that did.
    """

    def __init__(self, required_imports: list[Import], stored_tokens: Collection[bytes]) -> None:
        self._lock = threading.Lock()
        self._unconfirmed_tokens = set(stored_tokens) - {e.token for e in required_imports}
        self._missing = {
            entry.token: entry
            for entry in required_imports
            if entry.document_count and entry.token not in stored_tokens
        }
        self._missing_fingerprints = {
            token: set(_split_fingerprints(entry.fingerprints))
            for token, entry in self._missing.items()
            if len(entry.fingerprints) == FINGERPRINT_BYTES * entry.document_count
        }
        self._recent_fingerprints: list[bytes] = []

    @property
    def is_complete(self) -> bool:
        return not self._missing

    def get_missing_imports(self) -> list[MissingImport]:
        """Return the missing batches by source. One that was imported twice counts once."""
        with self._lock:
            batches = {(e.source, e.digest, e.document_count) for e in self._missing.values()}
        counts: Counter[str] = Counter()
        for source, _, document_count in batches:
            counts[source] += document_count
        return [MissingImport(*item) for item in sorted(counts.items())]

    def add_token(self, token: bytes) -> None:
        """Call this before the batch `token` is committed."""
        with self._lock:
            self._unconfirmed_tokens.add(token)

    def confirm_tokens(self, tokens: Set[bytes]) -> None:
        """Call this once the stores hold the entries of the batches `tokens`."""
        with self._lock:
            self._unconfirmed_tokens -= tokens

    def is_ledger_current(self, ignored_tokens: Set[bytes]) -> bool:
        """Return whether the ledger and the document store have the same other batches."""
        with self._lock:
            return not self._missing and self._unconfirmed_tokens <= ignored_tokens

    def record_batch(self, token: bytes, source: str, content: bytes) -> list[Entry]:
        """Return the ledger entries for a committed batch whose fingerprints are `content`."""
        fingerprints = _split_fingerprints(content)
        listed = content if len(fingerprints) <= MAX_LISTED_FINGERPRINTS else fingerprints[0]
        entry = Import(
            token, source, len(fingerprints), _compute_batch_digest(fingerprints), listed
        )
        with self._lock:
            replaced = self._find_replaced(entry, fingerprints) if self._missing else []
        if not replaced:
            return [entry]
        dismissal = Dismissal(tuple(replaced))
        self.apply_dismissal(dismissal)
        return [entry, dismissal]

    def create_dismissal(self) -> Dismissal:
        """Return the entry that accepts the loss of all missing imports."""
        with self._lock:
            return Dismissal(tuple(self._missing))

    def apply_dismissal(self, dismissal: Dismissal) -> None:
        with self._lock:
            for token in dismissal.tokens:
                self._missing.pop(token, None)
                self._missing_fingerprints.pop(token, None)

    def _find_replaced(self, batch: Import, fingerprints: list[bytes]) -> list[bytes]:
        recent = self._recent_fingerprints[-MAX_BATCH_DOCUMENTS:] + fingerprints
        self._recent_fingerprints = recent
        indexes = {fingerprint: index for index, fingerprint in enumerate(recent)}
        imported = set(fingerprints)
        replaced = []
        for token, entry in self._missing.items():
            if token in self._missing_fingerprints:
                self._missing_fingerprints[token] -= imported
                is_replaced = not self._missing_fingerprints[token]
            else:
                start = indexes.get(entry.fingerprints, len(recent))
                run_digest = _compute_batch_digest(recent[start : start + entry.document_count])
                is_replaced = entry.digest in (batch.digest, run_digest)
            if is_replaced:
                replaced.append(token)
        return replaced

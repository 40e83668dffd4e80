"""The `Import` entries of releases before 0.4.0, which identify batches but no document's ID."""

from collections.abc import Collection, Sequence
from itertools import groupby

from fedanswer.common.protocol.document import FINGERPRINT_BYTES, INPUT_FIELDS, Document
from fedanswer.common.protocol.encoding import compute_digest, encode_message
from fedanswer.member.silo.admin.messages import MissingImport
from fedanswer.member.silo.ledger import Import

_FINGERPRINTED_FIELDS = (*INPUT_FIELDS, "alias_ids", "flat_fingerprint")


def compute_batch_digest(fingerprints: list[bytes]) -> bytes:
    return compute_digest(b"".join(sorted(fingerprints)))


def list_fingerprints(documents: Sequence[Document]) -> tuple[list[bytes], list[bytes]]:
    """Return the fingerprints that 0.3.0 gave `documents`, and those of the releases before it."""
    copies = (Document(**{n: getattr(d, n) for n in _FINGERPRINTED_FIELDS}) for d in documents)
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
            offsets = range(0, len(entry.fingerprints), FINGERPRINT_BYTES)
            listed = {entry.fingerprints[i : i + FINGERPRINT_BYTES] for i in offsets}
            if entry.digest in digests:
                selected += documents
            elif len(offsets) == entry.document_count:
                selected += [d for d, *v in zip(documents, *variants, strict=True) if listed & {*v}]
                self._received |= listed.intersection([*variants[0], *variants[1]])
                if self._received != listed:
                    break
            else:
                break
            self.remaining, self._received = self.remaining[1:], frozenset()
        return selected

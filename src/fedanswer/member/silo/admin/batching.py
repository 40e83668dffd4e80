"""Cut a stream of documents into the batches that a silo commits."""

from collections.abc import Iterable, Iterator

import msgspec

from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.encoding import compute_digest, encode_message
from fedanswer.member.silo.admin.messages import (
    FINGERPRINT_BYTES,
    MAX_BATCH_DOCUMENTS,
    DocumentBatch,
)

TARGET_BATCH_BYTES = 16 * 2**20


def _pack_batch(encoded_documents: list[bytes]) -> DocumentBatch:
    fingerprints = [compute_digest(encoded)[:FINGERPRINT_BYTES] for encoded in encoded_documents]
    documents = encode_message(list(map(msgspec.Raw, encoded_documents)))
    return DocumentBatch(documents, b"".join(fingerprints))


def create_batches(documents: Iterable[Document]) -> Iterator[DocumentBatch]:
    """Yield batches whose boundaries depend only on `documents`, so that digests repeat."""
    encoded_documents: list[bytes] = []
    size = 0
    for encoded in map(encode_message, documents):
        encoded_documents.append(encoded)
        size += len(encoded)
        if size >= TARGET_BATCH_BYTES or len(encoded_documents) == MAX_BATCH_DOCUMENTS:
            yield _pack_batch(encoded_documents)
            encoded_documents, size = [], 0
    if encoded_documents:
        yield _pack_batch(encoded_documents)

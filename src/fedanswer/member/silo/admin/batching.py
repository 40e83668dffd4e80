"""Cut a stream of documents into the batches that a silo commits."""

from collections.abc import Iterable, Iterator

import msgspec

from fedanswer.common.protocol.document import FINGERPRINT_BYTES, Document
from fedanswer.common.protocol.encoding import compute_digest, encode_message
from fedanswer.member.silo.admin.messages import (
    MAX_BATCH_DOCUMENTS,
    DocumentBatch,
)

TARGET_BATCH_BYTES = 16 * 2**20


def _pack_batch(encoded_documents: list[bytes], encoded_ids: list[bytes]) -> DocumentBatch:
    fingerprints, id_digests = (
        b"".join([compute_digest(value)[:FINGERPRINT_BYTES] for value in values])
        for values in (encoded_documents, encoded_ids)
    )
    documents = encode_message(list(map(msgspec.Raw, encoded_documents)))
    return DocumentBatch(documents, fingerprints, id_digests)


def create_batches(documents: Iterable[Document]) -> Iterator[DocumentBatch]:
    """Yield batches whose boundaries depend only on `documents`, so that digests repeat."""
    encoded_documents: list[bytes] = []
    encoded_ids, size = [], 0
    for document in documents:
        encoded_documents.append(encode_message(document))
        encoded_ids.append(document.id.encode())
        size += len(encoded_documents[-1])
        if size >= TARGET_BATCH_BYTES or len(encoded_documents) == MAX_BATCH_DOCUMENTS:
            yield _pack_batch(encoded_documents, encoded_ids)
            encoded_documents, encoded_ids, size = [], [], 0
    if encoded_documents:
        yield _pack_batch(encoded_documents, encoded_ids)

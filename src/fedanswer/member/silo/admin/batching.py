"""Cut a stream of documents into the batches that a silo commits."""

from collections.abc import Iterable, Iterator

import msgspec

from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.member.silo.admin.messages import (
    MAX_BATCH_DOCUMENTS,
    DocumentBatch,
)

TARGET_BATCH_BYTES = 16 * 2**20
_LEGACY_FIELD_COUNT = Document.__struct_fields__.index("outdated_source")


def get_legacy_form(document: Document) -> Document:
    """Return `document` with only the fields that release 0.3.0 sent."""
    return Document(*msgspec.structs.astuple(document)[:_LEGACY_FIELD_COUNT])


def _pack_batch(encoded_documents: list[bytes]) -> DocumentBatch:
    return DocumentBatch(encode_message(list(map(msgspec.Raw, encoded_documents))))


def create_batches(documents: Iterable[Document]) -> Iterator[DocumentBatch]:
    """Yield batches with the boundaries of every release, so that a recovery's digests repeat."""
    encoded_documents: list[bytes] = []
    size = 0
    for document in documents:
        encoded_documents.append(encode_message(document))
        size += len(encode_message(get_legacy_form(document)))
        if size >= TARGET_BATCH_BYTES or len(encoded_documents) == MAX_BATCH_DOCUMENTS:
            yield _pack_batch(encoded_documents)
            encoded_documents, size = [], 0
    if encoded_documents:
        yield _pack_batch(encoded_documents)

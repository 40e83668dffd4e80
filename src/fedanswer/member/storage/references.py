"""The opaque references by which other members cite documents."""

import hashlib
from collections.abc import Callable

from fedanswer.common.protocol.grades import REFERENCE_BYTES


def create_reference_function(reference_key: bytes) -> Callable[[str], bytes]:
    """Return the keyed hash that maps a document ID to its reference."""
    keyed_hasher = hashlib.blake2s(key=reference_key, digest_size=REFERENCE_BYTES)

    def get_reference(document_id: str) -> bytes:
        hasher = keyed_hasher.copy()
        hasher.update(document_id.encode())
        return hasher.digest()

    return get_reference

"""An enclave's interface to its hardware: two descriptors that the platform passes at launch."""

import os
import threading

import msgspec

from fedanswer.common.attestation.nitro import MAX_DOCUMENT_BYTES, BoundedBytes
from fedanswer.common.errors import FedanswerError

QUOTE_DESCRIPTOR = 3  # A SOCK_SEQPACKET socket: one request, then one document.
CONFIG_DESCRIPTOR = 4  # An in-memory file.

_quote_lock = threading.Lock()


class QuoteRequest(msgspec.Struct, frozen=True):
    """The data to bind. It has no measurement, because an enclave never reports on itself."""

    public_key: BoundedBytes
    user_data: BoundedBytes


def read_launch_config() -> bytes:
    """Return the configuration that the host supplied. It is neither measured nor trusted."""
    return os.pread(CONFIG_DESCRIPTOR, os.fstat(CONFIG_DESCRIPTOR).st_size, 0)


def request_quote(public_key: bytes, user_data: bytes) -> bytes:
    """Return an attestation document that binds both arguments. Blocks; safe in any thread."""
    with _quote_lock:
        try:
            os.write(QUOTE_DESCRIPTOR, msgspec.msgpack.encode(QuoteRequest(public_key, user_data)))
            document = os.read(QUOTE_DESCRIPTOR, MAX_DOCUMENT_BYTES)
        except OSError:
            document = b""
    if not document:
        raise FedanswerError("platform_unavailable", "The platform issued no attestation document")
    return document

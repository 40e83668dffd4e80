"""Encrypt requests to one ephemeral key, with public-key operations only once per session."""

import os

from fedanswer.common.crypto.keys import PrivateKeys, encrypt_to_key
from fedanswer.common.crypto.symmetric import KEY_BYTES, encrypt_record
from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.encoding import add_padding, encode_message
from fedanswer.common.protocol.requests import (
    ENVELOPE_CAPACITY,
    REQUEST_CAPACITIES,
    Envelope,
    Request,
    SessionGrant,
)
from fedanswer.common.protocol.signatures import Signed


class RequestSession:
    """Every request repeats the header, so a session needs no handshake and no enclave state."""

    def __init__(
        self, keys: PrivateKeys, credential: Signed, recipient_key: bytes, now_s: float
    ) -> None:
        self.grant = SessionGrant(recipient_key, os.urandom(KEY_BYTES), now_s)
        envelope = Envelope(credential, keys.sign_message("session grant", self.grant))
        padded = add_padding(encode_message(envelope), ENVELOPE_CAPACITY)
        self._header = encrypt_to_key(recipient_key, "session header", padded)

    def is_valid(self, recipient_key: bytes, now_s: float) -> bool:
        return self.grant.recipient_key == recipient_key and self.grant.covers_time(now_s)

    def encrypt_request(self, request: Request) -> bytes:
        encoded = encode_message(request)
        for capacity in REQUEST_CAPACITIES:
            if len(encoded) <= capacity:
                padded = add_padding(encoded, capacity)
                return self._header + encrypt_record(self.grant.session_key, "request", padded)
        message = f"The request has {len(encoded)} bytes; the limit is {REQUEST_CAPACITIES[-1]}"
        raise RefusalError("question_too_long", message)

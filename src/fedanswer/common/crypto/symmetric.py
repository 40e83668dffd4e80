"""AES-256-GCM. This module chooses every nonce."""

import os
from itertools import count

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

from fedanswer.common.errors import VerificationError
from fedanswer.common.protocol.encoding import Buffer
from fedanswer.common.protocol.signatures import bind_context

KEY_BYTES = 32
NONCE_BYTES = 12
SALT_BYTES = 24


def create_decryption_error(context: str) -> VerificationError:
    return VerificationError("invalid_ciphertext", f"The {context} ciphertext is not authentic")


def derive_key(key: bytes, context: str, salt: bytes = b"") -> bytes:
    """Derive an independent key from the uniformly random `key` with HKDF-Expand."""
    return HKDFExpand(SHA256(), KEY_BYTES, bind_context(context, salt)).derive(key)


def encrypt_record(key: bytes, context: str, plaintext: Buffer) -> bytes:
    """Encrypt under a single-use subkey, so that `key` has no message limit.

    Random GCM nonces are limited to 2**32 messages per key: 124 days at 400 answers per second.
    """
    salt = os.urandom(SALT_BYTES)
    cipher = AESGCM(derive_key(key, context, salt))
    return salt + cipher.encrypt(bytes(NONCE_BYTES), plaintext, None)


def decrypt_record(
    key: bytes, context: str, ciphertext: Buffer, nonce: bytes = bytes(NONCE_BYTES)
) -> bytes:
    """Invert `encrypt_record`, or raise VerificationError."""
    view = memoryview(ciphertext)
    cipher = AESGCM(derive_key(key, context, bytes(view[:SALT_BYTES])))
    try:
        return cipher.decrypt(nonce, view[SALT_BYTES:], None)
    except InvalidTag:
        raise create_decryption_error(context) from None


class RecordCipher:
    """Encrypts one writer's records under one subkey, whose derivation is most of a record's cost.

    Each record carries its counter nonce and the salt, so it can be decrypted by itself.
    """

    def __init__(self, key: bytes, context: str) -> None:
        self._salt = os.urandom(SALT_BYTES)
        self._cipher = AESGCM(derive_key(key, context, self._salt))
        self._counter = count()

    def encrypt(self, plaintext: Buffer) -> bytes:
        nonce = next(self._counter).to_bytes(NONCE_BYTES)
        return nonce + self._salt + self._cipher.encrypt(nonce, plaintext, None)

    @staticmethod
    def decrypt(key: bytes, context: str, record: bytes) -> bytes:
        nonce = record[:NONCE_BYTES].ljust(NONCE_BYTES, b"\0")  # A short record is not authentic.
        return decrypt_record(key, context, record[NONCE_BYTES:], nonce)


class FrameCipher:
    """One direction of a session. The counter nonce rejects replayed, lost or reordered frames."""

    def __init__(self, session_key: bytes, direction: str) -> None:
        self._cipher = AESGCM(derive_key(session_key, direction))
        self._counter = 0

    def encrypt(self, kind: int, plaintext: Buffer) -> bytes:
        self._counter += 1
        return self._cipher.encrypt(self._counter.to_bytes(NONCE_BYTES), plaintext, kind.to_bytes())

    def decrypt(self, kind: int, ciphertext: Buffer) -> bytes:
        self._counter += 1
        nonce = self._counter.to_bytes(NONCE_BYTES)
        try:
            return self._cipher.decrypt(nonce, ciphertext, kind.to_bytes())
        except InvalidTag:
            raise create_decryption_error("frame") from None

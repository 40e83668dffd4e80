"""The private keys of a member, a client or one enclave boot, and HPKE (RFC 9180) to them."""

import os
from pathlib import Path
from typing import Literal, Self, get_args

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from fedanswer.common.config import PRIVATE_MODE, read_json, write_json
from fedanswer.common.crypto.symmetric import KEY_BYTES, create_decryption_error, derive_key
from fedanswer.common.errors import VerificationError
from fedanswer.common.protocol.encoding import Bytes32, encode_message
from fedanswer.common.protocol.signatures import Signed, bind_context

HPKE_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)

DataKeyContext = Literal["ledger", "reference"]


class _KeyFile(msgspec.Struct):
    private_seed: Bytes32
    format_version: Literal[1] = 1
    retained_keys: dict[str, Bytes32] = {}


class PrivateKeys:
    """An Ed25519 and an X25519 key derived from `seed`. The `*_key` attributes are public."""

    def __init__(self, seed: bytes, retained_keys: dict[str, bytes] | None = None) -> None:
        self.seed = seed
        self._retained_keys = retained_keys or {}
        self._signer = Ed25519PrivateKey.from_private_bytes(derive_key(seed, "signing"))
        self._decryptor = X25519PrivateKey.from_private_bytes(derive_key(seed, "encryption"))
        self.signing_key = self._signer.public_key().public_bytes_raw()
        self.encryption_key = self._decryptor.public_key().public_bytes_raw()

    @classmethod
    def generate(cls) -> Self:
        return cls(os.urandom(KEY_BYTES))

    @classmethod
    def read(cls, path: Path) -> Self:
        key_file = read_json(path, _KeyFile)
        return cls(key_file.private_seed, key_file.retained_keys)

    def write(self, path: Path) -> None:
        write_json(path, _KeyFile(self.seed, retained_keys=self._retained_keys), PRIVATE_MODE)

    def derive_data_key(self, context: DataKeyContext) -> bytes:
        """Return a key of stored data, which is the same for every successor of these keys."""
        return self._retained_keys.get(context) or derive_key(self.seed, context)

    def generate_successor(self) -> Self:
        """Return new keys that have the same data keys, and do not reveal `seed`."""
        data_keys = {context: self.derive_data_key(context) for context in get_args(DataKeyContext)}
        return type(self)(os.urandom(KEY_BYTES), data_keys)

    def sign_bytes(self, context: str, body: bytes) -> Signed:
        return Signed(body, self._signer.sign(bind_context(context, body)))

    def sign_message(self, context: str, message: msgspec.Struct) -> Signed:
        return self.sign_bytes(context, encode_message(message))

    def decrypt(self, context: str, ciphertext: bytes) -> bytes:
        """Invert `encrypt_to_key`, or raise VerificationError."""
        try:
            return HPKE_SUITE.decrypt(ciphertext, self._decryptor, bind_context(context))
        except (InvalidTag, ValueError):
            raise create_decryption_error(context) from None


def encrypt_to_key(encryption_key: bytes, context: str, plaintext: bytes) -> bytes:
    """Encrypt `plaintext` in HPKE base mode to the holder of `encryption_key`."""
    try:
        public_key = X25519PublicKey.from_public_bytes(encryption_key)
        return HPKE_SUITE.encrypt(plaintext, public_key, bind_context(context))
    except ValueError:
        raise VerificationError("invalid_key", f"The {context} recipient key is invalid") from None

"""Save and fetch encrypted answer records. An ID locates its record and commits to its content."""

import base64
import hmac
import struct
from collections.abc import Mapping, Sequence

from fedanswer.common.crypto.symmetric import decrypt_record, derive_key, encrypt_record
from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.protocol.encoding import compute_digest
from fedanswer.common.replication.client import LOCATOR_SIZE, StoreClient

ID_VERSION = 1
DIGEST_BYTES = 16
MAC_BYTES = 13  # Makes the ID a multiple of 5 bytes, so that its base32 form has no spare bits.

_ID_FIELDS = struct.Struct(f">B{DIGEST_BYTES}sH{LOCATOR_SIZE}s")  # Version, digest, epoch, locator.


def _format_answer_id(mac_key: bytes, fields: bytes) -> str:
    mac = hmac.digest(mac_key, fields, "sha256")[:MAC_BYTES]
    return base64.b32encode(fields + mac).decode().lower()


def _derive_mac_key(keys: Sequence[bytes]) -> bytes:
    # Always from epoch 0, so that an aggregator recognizes an ID of an epoch that it lacks.
    return derive_key(keys[0], "answer id")


async def save_records(
    store: StoreClient, keys: Sequence[bytes], padded_records: Sequence[bytes]
) -> tuple[list[str], Mapping[str, Boot]]:
    """Save the records on a majority, and return their IDs and the silos' current boots."""
    epoch = len(keys) - 1
    ciphertexts = [encrypt_record(keys[epoch], "answer", record) for record in padded_records]
    result = await store.append_records(ciphertexts)
    mac_key = _derive_mac_key(keys)
    answer_ids = [
        _format_answer_id(mac_key, _ID_FIELDS.pack(ID_VERSION, digest, epoch, locator))
        for digest, locator in zip(map(compute_digest, ciphertexts), result.locators, strict=True)
    ]
    return answer_ids, result.silo_boots


async def fetch_record(store: StoreClient, keys: Sequence[bytes], answer_id: str) -> bytes:
    """Return a padded record. Only an ID that was never issued is `not_found`."""
    try:
        fields = base64.b32decode(answer_id, casefold=True)[:-MAC_BYTES]
    except ValueError:
        fields = b""
    expected_id = _format_answer_id(_derive_mac_key(keys), fields)
    if not hmac.compare_digest(answer_id.encode(), expected_id.encode()):
        raise RefusalError("not_found", "No answer has this ID")
    _, digest, epoch, locator = _ID_FIELDS.unpack(fields)
    if epoch >= len(keys):
        raise RefusalError("unavailable", f"The storage key of epoch={epoch} is not recovered yet")
    ciphertext = await store.read_record(locator, digest)
    return decrypt_record(keys[epoch], "answer", ciphertext)

"""The storage keys of all epochs, and their k-of-n sharing among the members."""

import os
from collections.abc import Collection

from Cryptodome.Protocol.SecretSharing import Shamir

from fedanswer.common.crypto.keys import encrypt_to_key
from fedanswer.common.crypto.symmetric import KEY_BYTES, decrypt_record, derive_key, encrypt_record
from fedanswer.common.protocol.encoding import compute_digest, decode_message, encode_message
from fedanswer.common.protocol.policy import KeyManifest, KeyShare, Policy

SHAMIR_BLOCK_BYTES = 16
_BLOCKS = [
    slice(start, start + SHAMIR_BLOCK_BYTES) for start in range(0, KEY_BYTES, SHAMIR_BLOCK_BYTES)
]


def compute_key_digest(key: bytes) -> bytes:
    return derive_key(key, "key digest")


def create_manifest(
    policy: Policy, policy_digest: bytes, previous_keys: list[bytes]
) -> KeyManifest:
    """Create the next epoch's key and return it only as shares, a majority of which rebuild it."""
    key = os.urandom(KEY_BYTES)
    member_count = len(policy.members)
    threshold = member_count // 2 + 1
    splits = [dict(Shamir.split(threshold, member_count, key[block], False)) for block in _BLOCKS]
    shares = {}
    for number, member in enumerate(policy.members, 1):
        share = b"".join(split[number] for split in splits) + number.to_bytes(2)
        ciphertext = encrypt_to_key(member.encryption_key, "share", share)
        shares[member.name] = KeyShare(ciphertext, compute_digest(share))
    return KeyManifest(
        epoch=len(previous_keys),
        threshold=threshold,
        shares=shares,
        key_digest=compute_key_digest(key),
        previous_keys=encrypt_record(key, "previous keys", encode_message(previous_keys)),
        policy_digest=policy_digest,
    )


def combine_shares(shares: Collection[bytes]) -> bytes:
    """Return the key that exactly `threshold` verified shares encode."""
    by_number = {int.from_bytes(share[KEY_BYTES:]): share for share in shares}
    return b"".join(
        Shamir.combine([(number, share[block]) for number, share in by_number.items()], False)
        for block in _BLOCKS
    )


def unwrap_keys(manifest: KeyManifest, key: bytes) -> list[bytes]:
    """Return the keys of epochs 0 to `manifest.epoch`, given the last of them."""
    encoded = decrypt_record(key, "previous keys", manifest.previous_keys)
    return [*decode_message(encoded, list[bytes]), key]

"""The storage keys of all epochs, and their k-of-n sharing among the members. Sans-IO."""

import os
from collections.abc import Callable, Collection, Sequence
from functools import partial

from fedanswer.common.crypto.keys import encrypt_to_key
from fedanswer.common.crypto.symmetric import KEY_BYTES, decrypt_record, derive_key, encrypt_record
from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.encoding import compute_digest, decode_message, encode_message
from fedanswer.common.protocol.policy import (
    KeyManifest,
    KeyShare,
    Member,
    Policy,
    PolicyChain,
    is_valid_share,
)
from fedanswer.common.protocol.policy_rules import compute_holders_digest, is_valid_encryption_key
from fedanswer.enclave.aggregator.shamir import combine_shares, split_key


def compute_key_digest(key: bytes) -> bytes:
    return derive_key(key, "key digest")


def _encrypt_shares(
    key: bytes, context: str, members: Sequence[Member], threshold: int
) -> dict[str, KeyShare]:
    shares = {}
    for member, share in zip(members, split_key(key, threshold, len(members)), strict=True):
        if is_valid_encryption_key(member.encryption_key):  # Format 1 admitted any key.
            ciphertext = encrypt_to_key(member.encryption_key, context, share)
            shares[member.name] = KeyShare(ciphertext, compute_digest(share))
    return shares


def create_manifest(
    policy: Policy, policy_digest: bytes, previous_keys: list[bytes], holders: Sequence[Member]
) -> KeyManifest:
    """Create the next epoch's key, and return it only as shares for a majority of `holders`.

    The host chooses `holders`. They can read `previous_keys` once the members of `policy` sign.
    """
    key, threshold = os.urandom(KEY_BYTES), len(holders) // 2 + 1
    wrapped_keys, approval_shares = encode_message(previous_keys), {}
    if previous_keys:
        approval_key = os.urandom(KEY_BYTES)
        wrapped_keys = encrypt_record(approval_key, "approved keys", wrapped_keys)
        approval_shares = _encrypt_shares(
            approval_key, "approval share", policy.members, policy.signature_threshold
        )
    return KeyManifest(
        epoch=len(previous_keys),
        threshold=threshold,
        shares=_encrypt_shares(key, "share", holders, threshold),
        key_digest=compute_key_digest(key),
        previous_keys=encrypt_record(key, "previous keys", wrapped_keys),
        policy_digest=policy_digest,
        previous_key_digest=compute_key_digest(previous_keys[-1]) if previous_keys else b"",
        holders_digest=compute_holders_digest(holders),
        approval_shares=approval_shares,
    )


def recover_keys(
    manifest: KeyManifest, shares: Collection[bytes], approval_shares: Collection[bytes]
) -> list[bytes]:
    """Return the keys of epochs 0 to `manifest.epoch`."""
    key = combine_shares(shares)
    encoded = decrypt_record(key, "previous keys", manifest.previous_keys)
    if manifest.approval_shares:
        encoded = decrypt_record(combine_shares(approval_shares), "approved keys", encoded)
    return [*decode_message(encoded, list[bytes]), key]


class Keyring:
    """One aggregator's `keys`, indexed by epoch.

    Sharing takes time that is quadratic in the roster, so methods return it as a job for another
    thread. A job holds its arguments, and no later policy or key changes its result.
    """

    def __init__(self, chain: PolicyChain) -> None:
        self.keys: list[bytes] = []
        self._chain = chain
        self._key_digest = b""
        self._shares: dict[bytes, set[bytes]] = {}

    @property
    def is_key_missing(self) -> bool:
        manifest = self._chain.current.key_manifest
        return manifest is not None and manifest.key_digest != self._key_digest

    def add_share(self, member: str, share: bytes) -> Callable[[], list[bytes]] | None:
        """Return the job that recovers the keys, if `share` is the last that it needs."""
        manifest = self._chain.current.key_manifest
        # Without the digest check, one member could corrupt the key.
        if not (
            manifest and self.is_key_missing and is_valid_share(manifest.shares, member, share)
        ):
            return None
        shares = self._shares.setdefault(manifest.key_digest, set())
        if share in shares:
            return None
        shares.add(share)
        if len(shares) != manifest.threshold:
            return None
        return partial(recover_keys, manifest, list(shares), self._chain.approval_shares)

    def accept_keys(self, keys: list[bytes]) -> bool:
        """Keep `keys` if the last of them is the missing key, and return whether it is."""
        manifest, digest = self._chain.current.key_manifest, compute_key_digest(keys[-1])
        if not (manifest and self.is_key_missing and digest == manifest.key_digest):
            return False
        self.keys, self._key_digest = keys, digest
        self._shares.clear()
        return True

    def prepare_manifest(self, holders: Sequence[Member]) -> Callable[[], KeyManifest]:
        """Return the job that creates the successor of the current policy's key."""
        if self.is_key_missing:
            raise FedanswerError("unavailable", "The current storage key is not recovered yet")
        chain = self._chain
        return partial(create_manifest, chain.current, chain.digests[-1], self.keys, holders)

"""What a member does with its private keys."""

from collections.abc import Mapping

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.errors import VerificationError
from fedanswer.common.protocol.encoding import compute_digest, encode_message
from fedanswer.common.protocol.policy import KeyShare, Policy, SignedPolicy


def sign_policy(policy: Policy, keys_by_member: Mapping[str, PrivateKeys]) -> SignedPolicy:
    """Return `policy` with the signatures of the given members."""
    body = encode_message(policy)
    digest = compute_digest(body)
    signatures = {
        name: keys.sign_bytes("policy", digest).signature for name, keys in keys_by_member.items()
    }
    shares = {
        name: share
        for name, keys in keys_by_member.items()
        if (share := decrypt_approval_share(policy, name, keys))
    }
    return SignedPolicy(body, signatures, shares)


def decrypt_share(policy: Policy, member: str, keys: PrivateKeys) -> bytes:
    """Return `member`'s share of the current storage key, which is empty if it holds none."""
    manifest = policy.key_manifest
    return _decrypt_share(manifest.shares.get(member) if manifest else None, "share", keys)


def decrypt_approval_share(policy: Policy, member: str, keys: PrivateKeys) -> bytes:
    """Return the share that `member` publishes by signing `policy`, if that rotates the key."""
    manifest = policy.key_manifest
    if manifest is None or manifest.policy_digest != policy.previous_digest:
        return b""
    # The context differs from a storage key share's, so that no proposal can publish one of those.
    return _decrypt_share(manifest.approval_shares.get(member), "approval share", keys)


def _decrypt_share(share: KeyShare | None, context: str, keys: PrivateKeys) -> bytes:
    try:
        return keys.decrypt(context, share.ciphertext) if share else b""
    except VerificationError:  # It is encrypted to a key that the member has replaced.
        return b""

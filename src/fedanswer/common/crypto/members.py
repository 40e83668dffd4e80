"""What a member does with its private keys."""

from collections.abc import Mapping

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.protocol.encoding import compute_digest, encode_message
from fedanswer.common.protocol.policy import Policy, SignedPolicy


def sign_policy(policy: Policy, keys_by_member: Mapping[str, PrivateKeys]) -> SignedPolicy:
    """Return `policy` with the signatures of the given members."""
    body = encode_message(policy)
    digest = compute_digest(body)
    signatures = {
        name: keys.sign_bytes("policy", digest).signature for name, keys in keys_by_member.items()
    }
    return SignedPolicy(body, signatures)


def decrypt_share(policy: Policy, member: str, keys: PrivateKeys) -> bytes | None:
    """Return `member`'s share of the current storage key, or None if it holds none."""
    share = policy.key_manifest.shares.get(member) if policy.key_manifest else None
    return keys.decrypt("share", share.ciphertext) if share else None

"""The member-signed policy and the hash chain that starts at the service ID."""

from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Self

import msgspec

from fedanswer.common.config import read_json, write_json
from fedanswer.common.errors import VerificationError
from fedanswer.common.protocol.encoding import compute_digest
from fedanswer.common.protocol.policy_rules import check_policy, check_rule
from fedanswer.common.protocol.policy_types import (
    DEFAULT_PEOPLE_PER_MEMBER,
    MAX_MEMBERS,
    MAX_TOP_K,
    POLICY_FORMAT_VERSION,
    Address,
    AttestedManifest,
    KeyManifest,
    KeyShare,
    Measurement,
    Member,
    MemberName,
    Policy,
    PolicyHistory,
    Timestamp,
)
from fedanswer.common.protocol.signatures import Signed, verify_signature

__all__ = [
    "DEFAULT_PEOPLE_PER_MEMBER",
    "MAX_MEMBERS",
    "MAX_TOP_K",
    "POLICY_FORMAT_VERSION",
    "Address",
    "AttestedManifest",
    "KeyManifest",
    "KeyShare",
    "Measurement",
    "Member",
    "MemberName",
    "Policy",
    "PolicyChain",
    "SignedPolicy",
    "Timestamp",
    "decode_policy",
    "is_valid_share",
    "verify_signatures",
]


class SignedPolicy(msgspec.Struct, frozen=True, omit_defaults=True):
    """An encoded Policy and members' signatures over its digest, by member name.

    `approval_shares` are the signers' decrypted `KeyManifest.approval_shares` of a new storage key.
    """

    body: bytes
    signatures: dict[str, bytes]
    approval_shares: dict[str, bytes] = {}


def decode_policy(body: bytes) -> Policy:
    try:
        return msgspec.msgpack.decode(body, type=Policy)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise VerificationError("invalid_policy", f"The policy is malformed: {error}") from None


def _select_signers(signed: SignedPolicy, authority: Policy) -> list[str]:
    threshold = authority.signature_threshold
    names = [name for name in authority.member_names if name in signed.signatures][:threshold]
    check_rule(
        len(names) == threshold,
        f"signature_count={len(names)} is below signature_threshold={threshold}",
    )
    return names


def verify_signatures(signed: SignedPolicy, authority: Policy) -> None:
    """Raise VerificationError unless the threshold of the members of `authority` signed."""
    digest = compute_digest(signed.body)
    for name in _select_signers(signed, authority):
        signing_key = authority.members_by_name[name].signing_key
        verify_signature(signing_key, "policy", Signed(digest, signed.signatures[name]))


def is_valid_share(shares: dict[str, KeyShare], member: str, share: bytes) -> bool:
    return member in shares and compute_digest(share) == shares[member].digest


class PolicyChain(PolicyHistory):
    """The verified policies of one service. It only grows."""

    def __init__(self, service_id: str, signed_policies: Iterable[SignedPolicy] = ()) -> None:
        super().__init__()
        self.service_id = service_id
        self.signed_policies: list[SignedPolicy] = []
        self.approval_shares: list[bytes] = []  # Exactly enough, for the current storage key.
        self.listeners: list[Callable[[], None]] = []
        self.extend(signed_policies)

    @classmethod
    def from_genesis(cls, signed_policies: list[SignedPolicy]) -> Self:
        """Return the chain of whichever service the first policy founds."""
        check_rule(bool(signed_policies), "The policy chain is empty")
        return cls(compute_digest(signed_policies[0].body).hex(), signed_policies)

    @classmethod
    def read(cls, path: Path, service_id: str | None = None) -> Self:
        """Read a chain file. A member passes the `service_id` that it has pinned."""
        signed_policies = read_json(path, list[SignedPolicy])
        return cls(service_id, signed_policies) if service_id else cls.from_genesis(signed_policies)

    def write(self, path: Path) -> None:
        write_json(path, self.signed_policies)

    def extend(self, signed_policies: Iterable[SignedPolicy]) -> None:
        """Verify and append the policies that are new, then call `listeners` if any was."""
        old_version = self.version
        try:
            for signed in signed_policies:
                digest = compute_digest(signed.body)
                if digest not in self.digests:
                    policy, verified = self._verify_successor(signed)
                    self.policies.append(policy)
                    self.signed_policies.append(verified)
                    self.digests.append(digest)
        finally:
            if self.version > old_version:
                for listener in self.listeners:
                    listener()

    def validate_successor(self, body: bytes) -> Policy:
        """Decode `body` and check everything about it as the next policy but its signatures."""
        policy = decode_policy(body)
        check_rule(
            policy.version == self.version + 1,
            f"version={policy.version} differs from expected_version={self.version + 1}",
        )
        check_rule(
            policy.previous_digest == self.digests[-1]
            if self.digests
            else compute_digest(body).hex() == self.service_id,
            f"policy_version={policy.version} is not chained from service_id={self.service_id}",
        )
        self._check_rules(policy)
        return policy

    def _check_rules(self, policy: Policy) -> None:
        check_policy(self, policy)

    def _verify_signatures(self, signed: SignedPolicy, authority: Policy) -> None:
        verify_signatures(signed, authority)

    def _verify_successor(self, signed: SignedPolicy) -> tuple[Policy, SignedPolicy]:
        """Return the policy, and `signed` with only the signatures and shares that were verified.

        Anyone can send `signed`, so a successor's body is not decoded before its signatures pass.
        """
        if self.policies:
            self._verify_signatures(signed, authority := self.current)
            policy = self.validate_successor(signed.body)
        else:
            authority = policy = self.validate_successor(signed.body)
            self._verify_signatures(signed, authority)
        names, shares = _select_signers(signed, authority), {}
        manifest = policy.key_manifest
        if manifest and manifest.policy_digest == policy.previous_digest:
            if manifest.approval_shares:
                shares = {name: signed.approval_shares.get(name, b"") for name in names}
            for name, share in shares.items():
                check_rule(
                    is_valid_share(manifest.approval_shares, name, share),
                    f"The signature of member={name!r} lacks its share of the approval key",
                )
            self.approval_shares = list(shares.values())
        signatures = {name: signed.signatures[name] for name in names}
        return policy, SignedPolicy(signed.body, signatures, shares)

"""The member-signed policy and the hash chain that starts at the service ID."""

from collections.abc import Callable, Iterable
from functools import cached_property
from pathlib import Path
from typing import Annotated, Final, Literal, Self

import msgspec

from fedanswer.common.config import read_json, write_json
from fedanswer.common.errors import VerificationError
from fedanswer.common.protocol.encoding import Bytes32, compute_digest, decode_message
from fedanswer.common.protocol.policy_rules import check_policy, check_rule
from fedanswer.common.protocol.signatures import Signed, verify_signature

POLICY_FORMAT_VERSION: Final = 2
MAX_TOP_K = 10
MAX_MEMBERS = 3000
DEFAULT_PEOPLE_PER_MEMBER = 5_000_000

# A name is used as a directory name, a metric label and the first half of MEMBER/INVESTIGATOR.
MemberName = Annotated[str, msgspec.Meta(pattern=r"\A\w[\w .,&'()+@-]*\Z", max_length=128)]
Measurement = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{96}\Z")]
Address = Annotated[str, msgspec.Meta(pattern=r"\A[\w.:\[\]-]+:\d{1,5}\Z", max_length=260)]
Timestamp = Annotated[int, msgspec.Meta(ge=0, le=253_402_300_799)]  # Up to the year 9999.


class Member(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A roster entry. As a JSON file, it is the member's public join request."""

    name: MemberName
    contact: Annotated[str, msgspec.Meta(max_length=256)]
    signing_key: Bytes32
    encryption_key: Bytes32
    registered_until_s: Timestamp
    is_suspended: bool = False
    format_version: Literal[1] = 1

    def is_active(self, now_s: float) -> bool:
        """Return whether the member may ask and answer."""
        return not self.is_suspended and now_s < self.registered_until_s


class KeyShare(msgspec.Struct, frozen=True, array_like=True):
    """One member's share of a key, encrypted to that member."""

    ciphertext: bytes
    digest: Bytes32


class KeyManifest(msgspec.Struct, frozen=True):
    """The shares of one epoch's storage key, made under the policy `policy_digest`.

    `shares` go to the roster `holders_digest` of a proposal that nobody has signed yet. Therefore
    `previous_keys` is encrypted under both this key and an approval key. The current members hold
    the `approval_shares` of that one, and publish them with their signatures.

    In a policy of format 1, the last three fields are empty, and `shares` go to the roster of the
    policy `policy_digest`.
    """

    epoch: int
    threshold: int
    shares: dict[str, KeyShare]
    key_digest: Bytes32
    previous_keys: bytes
    policy_digest: Bytes32
    previous_key_digest: bytes = b""
    holders_digest: bytes = b""
    approval_shares: dict[str, KeyShare] = {}


class AttestedManifest(msgspec.Struct, frozen=True):
    """A KeyManifest signed by the aggregator that `evidence` describes."""

    signed: Signed
    evidence: bytes


class Policy(msgspec.Struct, frozen=True, kw_only=True, dict=True, forbid_unknown_fields=True):
    """One version of what the members agreed on."""

    format_version: Literal[1, 2] = POLICY_FORMAT_VERSION
    version: int = 1
    previous_digest: bytes = b""
    expires_at_s: Timestamp
    members: Annotated[tuple[Member, ...], msgspec.Meta(min_length=1, max_length=MAX_MEMBERS)]
    signature_threshold: int
    measurements: Annotated[tuple[Measurement, ...], msgspec.Meta(min_length=1)]
    retirements: dict[Measurement, Timestamp] = {}  # When each stops being approved.
    platform_roots: Annotated[tuple[bytes, ...], msgspec.Meta(min_length=1)]
    enclave_addresses: tuple[Address, ...] = ()  # If any is listed, silos connect to no other.
    store_slot_count: Annotated[int, msgspec.Meta(ge=1, le=15)]
    quorum: int
    top_k: Annotated[int, msgspec.Meta(ge=1, le=MAX_TOP_K)] = 3
    grace_period_ms: Annotated[int, msgspec.Meta(ge=1, le=2500)] = 250
    max_deadline_ms: Annotated[int, msgspec.Meta(ge=100, le=2500)] = 2500
    minimum_daily_limit: Annotated[int, msgspec.Meta(ge=0)]
    # A silo that shows no progress is given up this long after its usual round trip.
    silence_margin_ms: Annotated[int, msgspec.Meta(ge=1, le=2500)] = 60
    # Lookups of masked values at each silo per UTC day.
    investigator_lookup_limit: Annotated[int, msgspec.Meta(ge=0)] = 500
    member_lookup_limit: Annotated[int, msgspec.Meta(ge=0)] = 4000
    # The sum over all silos of the people in their records, which decides how rare a name is.
    population: Annotated[int, msgspec.Meta(ge=1)] | None = None
    # The SHA-256 of the word-vector model. Without one, a pattern's words match only exactly.
    word_vector_digest: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")] | None = None
    storage_key: AttestedManifest | None = None

    def get_population(self) -> int:
        return self.population or DEFAULT_PEOPLE_PER_MEMBER * len(self.members)

    @cached_property
    def members_by_name(self) -> dict[str, Member]:
        return {member.name: member for member in self.members}

    @cached_property
    def member_names(self) -> tuple[str, ...]:
        return tuple(member.name for member in self.members)

    @cached_property
    def max_name_size(self) -> int:
        return max(len(name.encode()) for name in self.member_names)

    @cached_property
    def member_contacts(self) -> tuple[str, ...]:
        return tuple(member.contact for member in self.members)

    @cached_property
    def member_indexes(self) -> dict[str, int]:
        return {name: index for index, name in enumerate(self.member_names)}

    @cached_property
    def key_manifest(self) -> KeyManifest | None:
        if self.storage_key is None:
            return None
        return decode_message(self.storage_key.signed.body, KeyManifest)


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
    except (msgspec.DecodeError, ValueError) as error:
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


class PolicyChain:
    """The verified policies of one service. It only grows."""

    def __init__(self, service_id: str, signed_policies: Iterable[SignedPolicy] = ()) -> None:
        self.service_id = service_id
        self.signed_policies: list[SignedPolicy] = []
        self.policies: list[Policy] = []
        self.digests: list[bytes] = []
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

    @property
    def version(self) -> int:
        return len(self.policies)

    @property
    def current(self) -> Policy:
        return self.get_policy(self.version)

    def get_policy(self, version: int) -> Policy:
        if not 1 <= version <= self.version:
            raise VerificationError("unknown_policy", f"policy_version={version} is unknown")
        return self.policies[version - 1]

    def get_unexpired(self, now_s: float) -> Policy:
        """Return the current policy, or raise VerificationError if it has expired."""
        policy = self.current
        if now_s >= policy.expires_at_s:
            message = f"policy_version={policy.version} has expired; members must sign a new one"
            raise VerificationError("policy_expired", message)
        return policy

    def extend(self, signed_policies: Iterable[SignedPolicy]) -> None:
        """Verify and append the policies that are new, then call `listeners` if any was."""
        old_version = self.version
        try:
            for signed in signed_policies:
                digest = compute_digest(signed.body)
                if digest not in self.digests:
                    self.policies.append(self._verify_successor(signed))
                    self.signed_policies.append(signed)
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
        check_policy(self, policy)
        return policy

    def _verify_signatures(self, signed: SignedPolicy, authority: Policy) -> None:
        verify_signatures(signed, authority)

    def _verify_successor(self, signed: SignedPolicy) -> Policy:
        policy = self.validate_successor(signed.body)
        authority = self.current if self.policies else policy
        self._verify_signatures(signed, authority)
        manifest = policy.key_manifest
        if manifest and manifest.policy_digest == policy.previous_digest:
            names = _select_signers(signed, authority) if manifest.approval_shares else []
            shares = [signed.approval_shares.get(name, b"") for name in names]
            for name, share in zip(names, shares, strict=True):
                check_rule(
                    is_valid_share(manifest.approval_shares, name, share),
                    f"The signature of member={name!r} lacks its share of the approval key",
                )
            self.approval_shares = shares
        return policy

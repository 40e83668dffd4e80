"""The fields of a policy. Other packages import them from `policy`, with the verified chain."""

from functools import cached_property
from statistics import median_low
from typing import Annotated, Final, Literal

import msgspec

from fedanswer.common.errors import VerificationError
from fedanswer.common.protocol.encoding import Bytes32, decode_message
from fedanswer.common.protocol.signatures import Signed

POLICY_FORMAT_VERSION: Final = 2
MAX_TOP_K = 10
MAX_TIMESTAMP_S = 253_402_300_799  # The end of the year 9999.
MAX_MEMBERS = 3000
DEFAULT_PEOPLE_PER_MEMBER = 5_000_000

# A name is used as a directory name, a metric label and the first half of MEMBER/INVESTIGATOR.
MemberName = Annotated[str, msgspec.Meta(pattern=r"\A\w[\w .,&'()+@-]*\Z", max_length=128)]
Measurement = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{96}\Z")]
Address = Annotated[str, msgspec.Meta(pattern=r"\A[\w.:\[\]-]+:\d{1,5}\Z", max_length=260)]
Timestamp = Annotated[int, msgspec.Meta(ge=0, le=MAX_TIMESTAMP_S)]
DocumentCount = Annotated[int, msgspec.Meta(ge=1, le=10**12)]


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
    document_counts: dict[MemberName, DocumentCount] = {}  # The sizes that members declared.
    empty_start_until_s: Timestamp = 0
    # Links of a lower version are refused. Nothing is stored in a format that it cannot read.
    minimum_link_version: Annotated[int, msgspec.Meta(ge=0)] = 0

    def allows_empty_start(self, now_s: float) -> bool:
        """Whether a majority of stores may start on new disks. Without a key, nothing is saved."""
        return self.storage_key is None or now_s < self.empty_start_until_s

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
    def member_sizes(self) -> tuple[int, ...]:
        """Document counts in roster order. A member that declared none has the median."""
        default = median_low(self.document_counts.values() or [1])
        return tuple(self.document_counts.get(name, default) for name in self.member_names)

    @cached_property
    def total_member_size(self) -> int:
        return sum(self.member_sizes)

    @cached_property
    def member_indexes(self) -> dict[str, int]:
        return {name: index for index, name in enumerate(self.member_names)}

    @cached_property
    def key_manifest(self) -> KeyManifest | None:
        if self.storage_key is None:
            return None
        return decode_message(self.storage_key.signed.body, KeyManifest)


class PolicyHistory:
    """Consecutive policies from version 1, and the digests of their encodings."""

    def __init__(self) -> None:
        self.policies: list[Policy] = []
        self.digests: list[bytes] = []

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

    def find_last_entry(self, name: str) -> Member | None:
        """Return the newest roster entry of a current or former member."""
        entries = (policy.members_by_name.get(name) for policy in reversed(self.policies))
        return next(filter(None, entries), None)

    def get_unexpired(self, now_s: float) -> Policy:
        """Return the current policy, or raise VerificationError if it has expired."""
        policy = self.current
        if now_s >= policy.expires_at_s:
            message = f"policy_version={policy.version} has expired; members must sign a new one"
            raise VerificationError("policy_expired", message)
        return policy

"""Policy proposals and members' detached signatures."""

from collections.abc import Container, Iterable
from typing import Literal

import msgspec

from fedanswer.common.attestation.enclave import verify_recorded_enclave
from fedanswer.common.errors import VerificationError
from fedanswer.common.protocol.encoding import compute_digest, decode_message
from fedanswer.common.protocol.policy import (
    POLICY_FORMAT_VERSION,
    Policy,
    PolicyChain,
    SignedPolicy,
)
from fedanswer.common.protocol.signatures import Signed, verify_signature


class _Versioned(msgspec.Struct):
    version: int


class Proposal(msgspec.Struct, frozen=True):
    """An encoded Policy. It is opaque so that members read it only as `policy diff` decodes it."""

    policy: bytes
    format_version: Literal[1] = 1

    @property
    def digest(self) -> bytes:
        return compute_digest(self.policy)

    @property
    def is_genesis(self) -> bool:
        return decode_message(self.policy, _Versioned).version == 1


class Approval(msgspec.Struct, frozen=True):
    """One member's signature over a proposal's digest, and its share of a new approval key."""

    member: str
    signed: Signed
    approval_share: bytes = b""
    format_version: Literal[1] = 1


def review_proposal(
    proposal: Proposal, chain: PolicyChain, vetoed_measurements: Container[str] = ()
) -> Policy:
    """Return the proposed successor of `chain`, or raise VerificationError.

    A new storage key must come from an approved enclave, or else the operator could know it.
    """
    policy = chain.validate_successor(proposal.policy)
    if policy.format_version != POLICY_FORMAT_VERSION:
        message = f"format_version={policy.format_version} is outdated; propose with this release"
        raise VerificationError("invalid_policy", message)
    attested = policy.storage_key
    if attested and attested != chain.current.storage_key:
        enclave = verify_recorded_enclave(attested.evidence, chain.service_id, chain.current)
        enclave.check_approval(policy, vetoed_measurements)
        verify_signature(enclave.signing_key, "key manifest", attested.signed)
    return policy


def combine_approvals(proposal: Proposal, approvals: Iterable[Approval]) -> SignedPolicy:
    signatures, shares = {}, {}
    for approval in approvals:
        if approval.signed.body != proposal.digest:
            message = f"The signature of member={approval.member!r} is for another proposal"
            raise VerificationError("invalid_signature", message)
        signatures[approval.member] = approval.signed.signature
        if approval.approval_share:
            shares[approval.member] = approval.approval_share
    return SignedPolicy(proposal.policy, signatures, shares)

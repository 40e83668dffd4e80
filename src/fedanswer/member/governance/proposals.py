"""Policy proposals and members' detached signatures."""

from collections.abc import Container, Iterable
from typing import Literal

import msgspec

from fedanswer.common.attestation.enclave import verify_recorded_enclave
from fedanswer.common.errors import VerificationError
from fedanswer.common.protocol.encoding import compute_digest, decode_message
from fedanswer.common.protocol.policy import Policy, PolicyChain, SignedPolicy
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
    """One member's signature over a proposal's digest."""

    member: str
    signed: Signed
    format_version: Literal[1] = 1


def review_proposal(
    proposal: Proposal, chain: PolicyChain, vetoed_measurements: Container[str] = ()
) -> Policy:
    """Return the proposed successor of `chain`, or raise VerificationError.

    A new storage key must come from an approved enclave, or else the operator could know it.
    """
    policy = chain.validate_successor(proposal.policy)
    attested = policy.storage_key
    if attested and attested != chain.current.storage_key:
        enclave = verify_recorded_enclave(attested.evidence, chain.service_id, chain.current)
        enclave.check_approval(policy, vetoed_measurements)
        verify_signature(enclave.signing_key, "manifest", attested.signed)
    return policy


def combine_approvals(proposal: Proposal, approvals: Iterable[Approval]) -> SignedPolicy:
    signatures = {}
    for approval in approvals:
        if approval.signed.body != proposal.digest:
            message = f"The signature of member={approval.member!r} is for another proposal"
            raise VerificationError("invalid_signature", message)
        signatures[approval.member] = approval.signed.signature
    return SignedPolicy(proposal.policy, signatures)

"""Policy proposals and members' detached signatures."""

from collections.abc import Iterable
from typing import Literal

import msgspec

from fedanswer.common.errors import VerificationError
from fedanswer.common.protocol.encoding import compute_digest, decode_message
from fedanswer.common.protocol.policy import (
    SignedPolicy,
)
from fedanswer.common.protocol.signatures import Signed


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


class Ballot(msgspec.Struct, frozen=True):
    """A pending proposal, and the approvals that it has so far."""

    proposal: Proposal
    approvals: list[Approval] = []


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

"""What a member checks before it signs a proposal."""

from collections.abc import Container

from fedanswer.common.attestation.enclave import verify_recorded_enclave
from fedanswer.common.errors import VerificationError
from fedanswer.common.protocol.policy import (
    POLICY_FORMAT_VERSION,
    Policy,
    PolicyChain,
)
from fedanswer.common.protocol.proposals import Proposal
from fedanswer.common.protocol.signatures import verify_signature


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

"""What a member checks before it signs a proposal."""

import time
from collections.abc import Container

from fedanswer.common.attestation.enclave import verify_recorded_enclave
from fedanswer.common.errors import VerificationError
from fedanswer.common.network.session import LINK_VERSIONS
from fedanswer.common.protocol.policy import (
    POLICY_FORMAT_VERSION,
    KeyManifest,
    Policy,
    PolicyChain,
)
from fedanswer.common.protocol.policy_rules import check_rule, is_valid_encryption_key
from fedanswer.common.protocol.proposals import Proposal
from fedanswer.common.protocol.signatures import verify_signature


def _check_member_history(chain: PolicyChain, policy: Policy) -> None:
    """A replaced key may be compromised, and saved answers belong to their member's name."""
    used_keys = {
        key
        for old in chain.policies
        for each in old.members
        for key in (each.signing_key, each.encryption_key)
    }
    for member in policy.members:
        keys, last = {member.signing_key, member.encryption_key}, chain.find_last_entry(member.name)
        new_keys = keys - {last.signing_key, last.encryption_key} if last else keys
        check_rule(
            not new_keys & used_keys,
            f"member={member.name!r} would get a key that was replaced or is another member's. "
            "If this is a renewal, have the member run `fedanswer silo renew` again",
        )
        check_rule(
            not (last and new_keys and member.name not in chain.current.members_by_name),
            f"member={member.name!r} is the name of a former member with other keys, whose saved "
            "answers it could read. Have it run `fedanswer silo init` with another name",
        )


def _check_shares(manifest: KeyManifest, policy: Policy) -> None:
    """With a higher threshold or a missing share, a majority could not read saved answers."""
    majority = len(policy.members) // 2 + 1
    holders = {each.name for each in policy.members if is_valid_encryption_key(each.encryption_key)}
    check_rule(
        manifest.threshold == majority and manifest.shares.keys() == holders,
        f"storage_key needs {manifest.threshold} of {len(manifest.shares)} shares, and not "
        f"{majority} of {len(holders)}",
    )


def review_proposal(
    proposal: Proposal, chain: PolicyChain, vetoed_measurements: Container[str] = ()
) -> Policy:
    """Return the proposed successor of `chain`, or raise VerificationError.

    A new storage key must come from an approved enclave, or else the operator could know it.
    These rules bind only new policies, so that every stored chain stays valid.
    """
    policy = chain.validate_successor(proposal.policy)
    if policy.format_version != POLICY_FORMAT_VERSION:
        message = f"format_version={policy.format_version} is outdated; propose with this release"
        raise VerificationError("invalid_policy", message)
    check_rule(
        policy.minimum_link_version <= LINK_VERSIONS.highest,
        f"minimum_link_version={policy.minimum_link_version} would exclude this installation, "
        f"which has link_version={LINK_VERSIONS.highest}; upgrade it first",
    )
    _check_member_history(chain, policy)
    attested, manifest = policy.storage_key, policy.key_manifest
    if attested and manifest and attested != chain.current.storage_key:
        enclave = verify_recorded_enclave(attested.evidence, chain.service_id, chain.current)
        for each in (chain.current, policy):
            enclave.check_approval(each, vetoed_measurements, time.time())
        verify_signature(enclave.signing_key, "key manifest", attested.signed)
        _check_shares(manifest, policy)
    return policy

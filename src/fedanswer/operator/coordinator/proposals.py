"""The pending proposals and their signatures. Members and enclaves verify all of it again."""

from contextlib import suppress

from fedanswer.common.errors import VerificationError
from fedanswer.common.protocol.credentials import verify_member_signature
from fedanswer.common.protocol.policy import Policy, PolicyChain, decode_policy, is_valid_share
from fedanswer.common.protocol.policy_rules import check_draft_roster
from fedanswer.common.protocol.proposals import Approval, Ballot, Proposal

MAX_PENDING_PROPOSALS = 8


def _has_valid_share(approval: Approval, policy: Policy) -> bool:
    """The signature does not cover the share, and one invalid share would block the policy."""
    manifest = policy.key_manifest
    if manifest and manifest.approval_shares and manifest.policy_digest == policy.previous_digest:
        return is_valid_share(manifest.approval_shares, approval.member, approval.approval_share)
    return not approval.approval_share


class ProposalRegistry:
    """Holds proposals for the next policy version, in memory. Anybody may add one."""

    def __init__(self) -> None:
        self._approvals: dict[Proposal, dict[str, Approval]] = {}
        self._version = 0

    def list_ballots(self, chain: PolicyChain) -> list[Ballot]:
        if self._version != chain.version:
            self._approvals, self._version = {}, chain.version
        return [Ballot(key, list(value.values())) for key, value in self._approvals.items()]

    def merge_ballot(self, ballot: Ballot, chain: PolicyChain) -> Ballot:
        """Add `ballot`, and return it with every known approval. Raises VerificationError."""
        self.list_ballots(chain)
        check_draft_roster(chain.current, decode_policy(ballot.proposal.policy))
        policy = chain.validate_successor(ballot.proposal.policy)
        approvals = dict(self._approvals.get(ballot.proposal, {}))
        digest = ballot.proposal.digest
        # One coordinator's forged approval must not void the valid ones that a member sends on.
        for approval in ballot.approvals[: len(chain.current.members) + 1]:
            is_new = approval.member not in approvals
            if is_new and approval.signed.body == digest and _has_valid_share(approval, policy):
                with suppress(VerificationError):
                    verify_member_signature(
                        chain.current, approval.member, "policy", approval.signed
                    )
                    approvals[approval.member] = approval
        self._approvals[ballot.proposal] = approvals
        if len(self._approvals) > MAX_PENDING_PROPOSALS:
            del self._approvals[min(self._approvals, key=lambda key: len(self._approvals[key]))]
        return Ballot(ballot.proposal, list(approvals.values()))

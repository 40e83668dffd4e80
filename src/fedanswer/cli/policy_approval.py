"""A member's `fedanswer policy` commands."""

from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from fedanswer.cli.silo.options import ConfigPath
from fedanswer.common.config import read_config, read_json
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.members import decrypt_approval_share
from fedanswer.common.errors import FedanswerError, UsageError
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.proposals import Approval, Ballot, Proposal
from fedanswer.member.client.directory import CoordinatorApi
from fedanswer.member.governance.ballots import fetch_ballots, publish_ballot
from fedanswer.member.governance.display import describe_proposal
from fedanswer.member.governance.files import write_public_file
from fedanswer.member.governance.proposals import review_proposal
from fedanswer.member.silo.admin.control_changes import resolve_directories
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.membership import find_own_member
from fedanswer.member.silo.standby.approvals import record_approval
from fedanswer.member.silo.standby.messages import StoreApproval
from fedanswer.member.silo.trust import TrustDirectory
from fedanswer.member.spreadsheets import escape_for_terminal

SupersedeFlag = Annotated[
    bool, Option("--supersede", help="Sign although you signed another of this version.")
]


def _create_approval(
    config: SiloConfig, chain: PolicyChain, proposal: Proposal, supersede: bool
) -> Approval:
    """Check and sign `proposal`, and print what it changes."""
    vetoes = TrustDirectory(config.trust_directory).read_controls().vetoed_measurements
    policy = review_proposal(proposal, chain, vetoes)
    keys = PrivateKeys.read(config.key_file)
    find_own_member(chain.current if chain.version else policy, config.member, keys)
    share = decrypt_approval_share(policy, config.member, keys)
    approval = Approval(config.member, keys.sign_bytes("policy", proposal.digest), share)
    record_approval(config, StoreApproval(policy.version, approval, supersede))
    print(describe_proposal(proposal, policy, chain))
    return approval


def _update_chain(config: SiloConfig) -> PolicyChain:
    chain = TrustDirectory(config.trust_directory).read_chain(config.get_service_id())
    CoordinatorApi(config.coordinators, config.https_proxy).update_chain(chain)
    return chain


def sign_proposal(
    proposal_file: Annotated[Path, Argument(help="The proposal file.")],
    config_file: ConfigPath,
    output: Annotated[Path, Option(help="The public signature file to write.")],
    supersede: SupersedeFlag = False,
) -> None:
    """As a member, check a proposal against your own copy of the chain, and sign it."""
    proposal = read_json(proposal_file, Proposal)
    config = resolve_directories(read_config(config_file, SiloConfig))
    if proposal.is_genesis and not config.service_id:
        chain = PolicyChain(proposal.digest.hex())
    else:
        chain = TrustDirectory(config.trust_directory).read_chain(config.get_service_id())
    write_public_file(output, _create_approval(config, chain, proposal, supersede))


def list_pending_proposals(config_file: ConfigPath) -> None:
    """As a member, print what each proposal at the coordinators would change."""
    config = resolve_directories(read_config(config_file, SiloConfig))
    chain = _update_chain(config)
    ballots = fetch_ballots(config.coordinators, config.https_proxy)
    print(f"Policy {chain.version} is in force. Pending proposals: {len(ballots)}")
    for ballot in ballots:
        try:
            policy = review_proposal(ballot.proposal, chain)
        except FedanswerError as error:
            print(f"\n{ballot.proposal.digest.hex()} is invalid: {escape_for_terminal(str(error))}")
        else:
            print(f"\n{describe_proposal(ballot.proposal, policy, chain)}")
            print(f"Approvals: {len(ballot.approvals)} of {chain.current.signature_threshold}")


def approve_proposal(
    digest: Annotated[str, Argument(help="The proposal's digest, from `policy pending`.")],
    config_file: ConfigPath,
    supersede: SupersedeFlag = False,
) -> None:
    """As a member, sign a pending proposal. It applies when enough members have."""
    config = resolve_directories(read_config(config_file, SiloConfig))
    pending = fetch_ballots(config.coordinators, config.https_proxy)
    chain = _update_chain(config)
    if digest in [each.hex() for each in chain.digests]:
        print(f"The proposal is already applied.\nversion in force: {chain.version}")
        return
    ballot = next((each for each in pending if each.proposal.digest.hex() == digest), None)
    if ballot is None:
        raise UsageError("invalid_argument", f"No coordinator has a proposal with {digest=}")
    approval = _create_approval(config, chain, ballot.proposal, supersede)
    # The other approvals restore a coordinator that has restarted.
    ballot = Ballot(ballot.proposal, [approval, *ballot.approvals])
    print(f"version in force: {publish_ballot(config.coordinators, config.https_proxy, ballot)}")

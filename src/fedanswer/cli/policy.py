"""`fedanswer policy`."""

import time
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import Annotated

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import replace
from typer import Argument, Option

from fedanswer.cli import policy_approval
from fedanswer.cli.application import create_app
from fedanswer.cli.document_counts import DocumentCountsOption, parse_document_counts
from fedanswer.cli.spares import SpareAggregatorsOption, SpareStoresOption
from fedanswer.common.config import read_json
from fedanswer.common.errors import FedanswerError, UsageError
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.policy import Member, Policy, PolicyChain
from fedanswer.common.protocol.policy_rules import find_key_exposure
from fedanswer.common.protocol.proposals import Approval, Ballot, Proposal, combine_approvals
from fedanswer.member.client.directory import CoordinatorApi
from fedanswer.member.governance.ballots import publish_ballot
from fedanswer.member.governance.changes import PolicyChanges, create_genesis, create_successor
from fedanswer.member.governance.display import describe_policy, describe_proposal
from fedanswer.member.governance.files import write_public_file
from fedanswer.member.governance.proposals import review_proposal
from fedanswer.member.governance.rollout import check_enclave
from fedanswer.member.spreadsheets import escape_for_terminal
from fedanswer.member.vectors.model import HUB_DIGEST

app = create_app("Propose, review, sign and apply the consortium's policy.")

STATUS_POLL_INTERVAL_S = 0.5

ProposalArgument = Annotated[Path, Argument(help="The proposal file.")]
ChainOption = Annotated[Path, Option("--chain", help="The file of all signed policies.")]
CoordinatorsOption = Annotated[list[str] | None, Option("--coordinator", help="A coordinator URL.")]
ValidDaysOption = Annotated[int, Option(min=1, max=3650, help="Days until the policy expires.")]
QuorumOption = Annotated[int | None, Option(help="Fewest silos that an answer may come from.")]
JoinRequestsOption = Annotated[list[Path] | None, Option(help="A member's join request.")]
NamesOption = Annotated[list[str] | None, Option(help="A member's name.")]
MeasurementsOption = Annotated[list[str] | None, Option(help="From `fedanswer image build`.")]
RootsOption = Annotated[list[Path] | None, Option(help="A platform's root.pem.")]
StoresOption = Annotated[
    list[str] | None, Option("--store", help="HOST:PORT of each store. Silos connect to no other.")
]
AggregatorsOption = Annotated[
    list[str] | None, Option("--aggregator", help="HOST:PORT of each aggregator.")
]
PopulationOption = Annotated[
    int | None, Option(help="People in all silos' records, which decides how rare a name is.")
]
WordVectorOption = Annotated[
    str | None, Option(help="SHA-256 of the word-vector model, or `none` for exact words only.")
]
LookupLimitOption = Annotated[
    int | None, Option(help="Lookups of masked values at each silo per UTC day.")
]
SilenceMarginOption = Annotated[
    int | None, Option(help="How long after its usual round trip a silent silo is missed.")
]


def _select_values(**options: object) -> dict[str, object]:
    """Return the Policy fields that `options` set. The value `none` clears a field."""
    given = {name: value for name, value in options.items() if value is not None}
    return {name: None if value == "none" else value for name, value in given.items()}


def _read_members(paths: list[Path] | None) -> list[Member]:
    return [read_json(path, Member) for path in paths or ()]


def _read_root(path: Path) -> bytes:
    try:
        return x509.load_pem_x509_certificate(path.read_bytes()).public_bytes(Encoding.DER)
    except ValueError:
        raise UsageError("invalid_file", f"{path} is not a PEM certificate") from None


def _read_chain(path: Path | None, proposal: Proposal) -> PolicyChain:
    """Return the chain in `path`, or with no file the empty chain that `proposal` would found."""
    if proposal.is_genesis and not (path and path.exists()):
        return PolicyChain(proposal.digest.hex())
    if path is None:
        raise UsageError("missing_option", "A proposal after the first needs --chain")
    return PolicyChain.read(path)


def _compute_expiry(valid_days: int) -> int:
    return int(time.time()) + valid_days * 86_400


def _convert_utc_time(value: datetime | None) -> int | None:
    return int(value.replace(tzinfo=UTC).timestamp()) if value else None


def _write_proposal(path: Path, policy: Policy, chain_file: Path | None) -> Proposal:
    proposal = Proposal(encode_message(policy))
    chain = _read_chain(chain_file, proposal)
    print(describe_proposal(proposal, review_proposal(proposal, chain), chain))
    write_public_file(path, proposal)
    return proposal


def _update_chain_file(chain_file: Path, coordinators: list[str] | None) -> PolicyChain:
    """Add the policies that members have approved through the coordinators."""
    chain = PolicyChain.read(chain_file)
    if coordinators:
        chain.listeners.append(partial(chain.write, chain_file))
        CoordinatorApi(coordinators).update_chain(chain)
    return chain


def _list_enclave_addresses(
    stores: list[str] | None,
    aggregators: list[str] | None,
    store_slot_count: int,
    *spares: list[str] | None,
) -> list[str] | None:
    """The result replaces the policy's whole list, so it must be complete."""
    if not (stores or aggregators or any(spares)):
        return None
    if not (stores and aggregators and len(set(stores)) == len(stores) == store_slot_count):
        message = (
            f"Pass one distinct --store for each of {store_slot_count=} slots, which cannot "
            "change, and --aggregator for every aggregator"
        )
        raise UsageError("invalid_change", message)
    return stores + aggregators + [address for each in spares for address in each or ()]


@app.command("init")
def propose_genesis(
    proposal_file: ProposalArgument,
    member: Annotated[list[Path], Option(help="A founding member's join request.")],
    measurement: Annotated[str, Option(help="From `fedanswer image build`.")],
    platform_root: Annotated[list[Path], Option(help="A platform's root.pem.")],
    replicas: Annotated[int, Option(help="The number of stores. It cannot change later.")] = 3,
    stores: StoresOption = None,
    aggregators: AggregatorsOption = None,
    spare_stores: SpareStoresOption = None,
    spare_aggregators: SpareAggregatorsOption = None,
    quorum: QuorumOption = None,
    population: PopulationOption = None,
    document_counts: DocumentCountsOption = None,
    word_vector_digest: WordVectorOption = HUB_DIGEST,
    investigator_lookup_limit: LookupLimitOption = None,
    member_lookup_limit: LookupLimitOption = None,
    silence_margin_ms: SilenceMarginOption = None,
    valid_days: ValidDaysOption = 365,
) -> None:
    """Propose the first policy. Its digest becomes the service ID."""
    roots = list(map(_read_root, platform_root))
    expiry_s = _compute_expiry(valid_days)
    values = _select_values(
        enclave_addresses=_list_enclave_addresses(
            stores, aggregators, replicas, spare_stores, spare_aggregators
        ),
        quorum=quorum,
        population=population,
        document_counts=parse_document_counts(document_counts),
        word_vector_digest=word_vector_digest,
        investigator_lookup_limit=investigator_lookup_limit,
        member_lookup_limit=member_lookup_limit,
        silence_margin_ms=silence_margin_ms,
    )
    policy = create_genesis(_read_members(member), measurement, roots, replicas, expiry_s, **values)
    _write_proposal(proposal_file, policy, None)


@app.command("propose")
def propose_changes(
    proposal_file: ProposalArgument,
    chain_file: ChainOption,
    add_member: JoinRequestsOption = None,
    update_member: JoinRequestsOption = None,
    remove_member: NamesOption = None,
    suspend_member: NamesOption = None,
    reinstate_member: NamesOption = None,
    approve_measurement: MeasurementsOption = None,
    revoke_measurement: MeasurementsOption = None,
    retire_old_code: Annotated[
        datetime | None, Option(help="UTC date on which all but --approve-measurement is refused.")
    ] = None,
    allow_empty_start_until: Annotated[
        datetime | None,
        Option(help="UTC time until which a majority of stores may start empty, and lose answers."),
    ] = None,
    add_platform_root: RootsOption = None,
    remove_platform_root: RootsOption = None,
    new_storage_key: Annotated[
        bool, Option("--new-storage-key", help="Create or rotate it; needs --coordinator.")
    ] = False,
    defer_rotation: Annotated[
        bool,
        Option("--defer-rotation", help="Keep an exposed storage key while no aggregator runs."),
    ] = False,
    coordinators: CoordinatorsOption = None,
    stores: StoresOption = None,
    aggregators: AggregatorsOption = None,
    spare_stores: SpareStoresOption = None,
    spare_aggregators: SpareAggregatorsOption = None,
    quorum: QuorumOption = None,
    signature_threshold: int | None = None,
    minimum_daily_limit: int | None = None,
    minimum_link_version: Annotated[
        int | None, Option(min=0, help="Excludes the processes of earlier releases.")
    ] = None,
    top_k: int | None = None,
    grace_period_ms: int | None = None,
    max_deadline_ms: int | None = None,
    population: PopulationOption = None,
    document_counts: DocumentCountsOption = None,
    word_vector_digest: WordVectorOption = None,
    investigator_lookup_limit: LookupLimitOption = None,
    member_lookup_limit: LookupLimitOption = None,
    silence_margin_ms: SilenceMarginOption = None,
    valid_days: ValidDaysOption = 365,
) -> None:
    """Propose the next policy. Options that name an item can be repeated.

    A change that exposes the storage key, such as a revocation or a removal, also rotates it.
    With --coordinator, members find the proposal with `policy pending`.
    """
    chain = _update_chain_file(chain_file, coordinators)
    values = _select_values(
        enclave_addresses=_list_enclave_addresses(
            stores, aggregators, chain.current.store_slot_count, spare_stores, spare_aggregators
        ),
        quorum=quorum,
        signature_threshold=signature_threshold,
        minimum_daily_limit=minimum_daily_limit,
        minimum_link_version=minimum_link_version,
        top_k=top_k,
        grace_period_ms=grace_period_ms,
        max_deadline_ms=max_deadline_ms,
        population=population,
        word_vector_digest=word_vector_digest,
        investigator_lookup_limit=investigator_lookup_limit,
        member_lookup_limit=member_lookup_limit,
        silence_margin_ms=silence_margin_ms,
        expires_at_s=_compute_expiry(valid_days),
        empty_start_until_s=_convert_utc_time(allow_empty_start_until),
    )
    retired_at_s = _convert_utc_time(retire_old_code)
    if retired_at_s is not None and retired_at_s <= time.time():
        message = "--retire-old-code is not in the future. To end an approval at once, revoke it"
        raise UsageError("invalid_change", message)
    changes = PolicyChanges(
        added_members=_read_members(add_member),
        updated_members=_read_members(update_member),
        removed_members=remove_member or (),
        suspended_members=suspend_member or (),
        reinstated_members=reinstate_member or (),
        approved_measurements=approve_measurement or (),
        revoked_measurements=revoke_measurement or (),
        retired_at_s=retired_at_s,
        added_roots=list(map(_read_root, add_platform_root or ())),
        removed_roots=list(map(_read_root, remove_platform_root or ())),
        document_counts=parse_document_counts(document_counts),
        values=values,
    )
    policy = create_successor(chain, changes)
    exposure = "" if defer_rotation else find_key_exposure(chain, policy)
    if new_storage_key or exposure:
        if not coordinators:
            message = "A new storage key needs --coordinator"
            if exposure:
                message += (
                    f". The key must be rotated, because {exposure}. "
                    "If no approved aggregator runs, pass --defer-rotation"
                )
            raise UsageError("missing_option", message)
        storage_key = CoordinatorApi(coordinators).create_storage_key(policy)
        policy = replace(policy, storage_key=storage_key)
    proposal = _write_proposal(proposal_file, policy, chain_file)
    if coordinators:
        publish_ballot(coordinators, None, Ballot(proposal))


@app.command("show")
def show_policy(chain_file: ChainOption) -> None:
    """Verify a chain and print its current policy."""
    chain = PolicyChain.read(chain_file)
    print(f"service_id: {chain.service_id}", *describe_policy(chain.current), sep="\n")


@app.command("diff")
def show_difference(
    proposal_file: ProposalArgument,
    chain_file: Annotated[Path | None, Option("--chain", help="Omit for the first policy.")] = None,
) -> None:
    """Check a proposal and print what it changes."""
    proposal = read_json(proposal_file, Proposal)
    chain = _read_chain(chain_file, proposal)
    print(describe_proposal(proposal, review_proposal(proposal, chain), chain))


app.command("sign")(policy_approval.sign_proposal)
app.command("pending")(policy_approval.list_pending_proposals)
app.command("approve")(policy_approval.approve_proposal)


@app.command("apply")
def apply_proposal(
    proposal_file: ProposalArgument,
    signature_files: Annotated[list[Path], Argument(help="Members' signature files.")],
    chain_file: ChainOption,
    coordinators: CoordinatorsOption = None,
) -> None:
    """Append a signed proposal to the chain, and deliver it through --coordinator if given."""
    proposal = read_json(proposal_file, Proposal)
    chain = _read_chain(chain_file, proposal)
    approvals = [read_json(path, Approval) for path in signature_files]
    chain.extend([combine_approvals(proposal, approvals)])
    chain.write(chain_file)
    print(f"service_id: {chain.service_id}\nversion: {chain.version}")
    if coordinators:
        version = CoordinatorApi(coordinators).apply_policies(chain.signed_policies)
        print(f"version in force: {version}")


@app.command("status")
def check_rollout(
    chain_file: ChainOption,
    coordinators: Annotated[list[str], Option("--coordinator", help="A coordinator URL.")],
    timeout_s: Annotated[float, Option(min=0, help="Wait this long for all to be ready.")] = 0,
) -> None:
    """Print each enclave's measurement. Exits with 1 unless all serve under the current policy."""
    from fedanswer.operator.coordinator.monitor import MAX_STATUS_AGE_S  # Loads prometheus_client.

    deadline_s = time.monotonic() + timeout_s
    time.sleep(MAX_STATUS_AGE_S)  # No status is then from before this command.
    while True:
        time.sleep(STATUS_POLL_INTERVAL_S)
        try:
            chain = _update_chain_file(chain_file, coordinators)
            directory = CoordinatorApi(coordinators).fetch_directory(chain.version)
        except FedanswerError as error:
            if error.code != "unavailable" or time.monotonic() >= deadline_s:
                raise
            continue
        entries = [*directory.stores, *directory.aggregators]
        checks = [check_enclave(entry, chain, time.time()) for entry in entries]
        unready_count = sum(not check.is_ready for check in checks)
        if not unready_count or time.monotonic() >= deadline_s:
            break
    for entry, check in zip(entries, checks, strict=True):
        verdict = "ready" if check.is_ready else "FAIL"
        print(escape_for_terminal(f"{verdict:<5} {entry.role:<10} {entry.address} {check.detail}"))
    if unready_count:
        message = f"{unready_count} of {len(entries)} enclaves are not ready"
        raise FedanswerError("unavailable", message)
    if exposure := find_key_exposure(chain, chain.current):
        message = f"Propose --new-storage-key: the storage key is exposed, because {exposure}"
        raise FedanswerError("rotation_due", message)

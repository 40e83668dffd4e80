import time
from datetime import UTC, datetime

from msgspec.structs import replace

from fedanswer import Client, SiloAdmin
from fedanswer.common.attestation.enclave import verify_enclave
from fedanswer.common.config import read_json
from fedanswer.common.protocol.host import DirectoryEntry
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.proposals import Approval, Ballot, Proposal, combine_approvals
from fedanswer.member.governance.rollout import check_enclave
from fedanswer.operator.coordinator.proposals import MAX_PENDING_PROPOSALS, ProposalRegistry
from tests.consortium import OTHER_MEASUREMENT, MemoryConsortium
from tests.governance.commands import invoke_command
from tests.support import expect_error, wait_until

DOCUMENTS = [{"id": "1", "text": "We closed account 5501288170."}]


def test_120_members_change_the_policy_and_key_without_exchanging_a_file(
    start_cluster, tmp_path, capsys
):
    cluster = start_cluster({f"bank-{index:03}": [] for index in range(120)}, replica_count=1)
    chain_file, urls = cluster.layout.policy_file, cluster.topology.coordinator_urls
    version = PolicyChain.read(chain_file).version
    configs = list(map(cluster.get_silo_config_path, cluster.silo_names))
    proposal_file = tmp_path / "proposal.json"
    invoke_command(
        "policy",
        "propose",
        proposal_file,
        "--new-storage-key",
        chain=chain_file,
        coordinator=urls[0],
        quorum=70,
    )
    capsys.readouterr()
    invoke_command("policy", "pending", config=configs[0])
    listing = capsys.readouterr().out
    assert "- quorum: 80\n+ quorum: 70" in listing
    digest = listing.partition("Proposal digest: ")[2].split()[0]
    for count, config in enumerate(configs[:62], 1):
        if count in (20, 40):  # Each coordinator forgets its approvals once.
            cluster.kill_node(name := f"coordinator-{count // 40}")
            cluster.start_node(name)
        invoke_command("policy", "approve", digest, config=config)
        assert capsys.readouterr().out.endswith(f"version in force: {version + (count > 60)}\n")
    silos = list(map(SiloAdmin.from_config, configs))
    wait_until(lambda: all(silo.get_status().policy_version == version + 1 for silo in silos))


def test_unsigned_proposals_and_forged_approvals_displace_nothing():
    consortium, registry = MemoryConsortium(), ProposalRegistry()
    first, *others = (
        Proposal(consortium.sign_successor(values={"grace_period_ms": value}).body)
        for value in range(1, 30)
    )
    signed = consortium.keys["bank-0"].sign_bytes("policy", first.digest)
    expected = Ballot(first, [Approval("bank-0", signed)])
    forged = [
        Approval("bank-1", signed),
        Approval("bank-9", signed),
        Approval("bank-0", signed, b"x"),
    ]
    for ballot in (
        expected,
        Ballot(first, forged),
        *(Ballot(each, expected.approvals) for each in others),
    ):
        registry.merge_ballot(ballot, consortium.chain)
    ballots = registry.list_ballots(consortium.chain)
    assert len(ballots) == MAX_PENDING_PROPOSALS
    assert [ballot for ballot in ballots if ballot.approvals] == [expected]


def test_approval_without_its_share_does_not_block_a_key_rotation():
    consortium, registry = MemoryConsortium(), ProposalRegistry()
    consortium.rotate_key()
    signed = consortium.sign_successor(storage_key=consortium.create_storage_key())
    proposal = Proposal(signed.body)
    for name, keys in consortium.keys.items():
        share = b"" if name == "bank-0" else signed.approval_shares[name]
        approval = Approval(name, keys.sign_bytes("policy", proposal.digest), share)
        ballot = registry.merge_ballot(Ballot(proposal, [approval]), consortium.chain)
    consortium.chain.extend([combine_approvals(proposal, ballot.approvals)])
    assert consortium.chain.current.key_manifest.epoch == 1


def test_status_names_what_a_ready_enclave_needs():
    consortium = MemoryConsortium()
    chain, evidence = consortium.chain, consortium.create_enclave_identity().evidence
    entry = DirectoryEntry("store", "", "ready", "more disk space", chain.version, evidence)
    check = check_enclave(entry, chain, consortium.now_s)
    assert check.is_ready
    assert check.detail.endswith("more disk space")
    assert not check_enclave(replace(entry, is_writable=False), chain, consortium.now_s).is_ready


def test_old_code_is_approved_only_until_its_retirement():
    consortium = MemoryConsortium()
    chain, retired_at_s = consortium.chain, int(consortium.now_s) + 100
    chain.extend(
        [
            consortium.sign_successor(
                approved_measurements=[OTHER_MEASUREMENT], retired_at_s=retired_at_s
            )
        ]
    )
    chain.extend([consortium.sign_successor(values={"quorum": 3})])
    old, new = (
        consortium.create_enclave_identity(),
        consortium.create_enclave_identity(OTHER_MEASUREMENT),
    )
    verify_enclave(old.evidence, chain.service_id, chain.current, retired_at_s - 1)
    verify_enclave(new.evidence, chain.service_id, chain.current, retired_at_s)
    with expect_error("measurement_not_approved"):
        verify_enclave(old.evidence, chain.service_id, chain.current, retired_at_s)


def test_silo_leaves_running_code_when_it_retires(start_cluster, tmp_path):
    cluster = start_cluster({"bank-a": DOCUMENTS}, replica_count=1, coordinator_count=1)
    config = cluster.get_silo_config_path("bank-a")
    invoke_command(
        "policy",
        "propose",
        tmp_path / "proposal.json",
        chain=cluster.layout.policy_file,
        coordinator=cluster.topology.coordinator_urls[0],
        approve_measurement=OTHER_MEASUREMENT,
        retire_old_code=f"{datetime.fromtimestamp(time.time() + 4, UTC):%Y-%m-%dT%H:%M:%S}",
    )
    invoke_command(
        "policy",
        "approve",
        read_json(tmp_path / "proposal.json", Proposal).digest.hex(),
        config=config,
    )
    wait_until(lambda: all(link.error for link in SiloAdmin.from_config(config).get_status().links))


def test_blocked_member_gets_nothing_and_no_quorum_from_the_silo(start_cluster):
    names = ["bank-a", "bank-b", "bank-c"]
    cluster = start_cluster(dict.fromkeys(names, DOCUMENTS), replica_count=1, coordinator_count=1)
    config = cluster.get_silo_config_path("bank-b")

    def ask_question(member, **options):
        with Client.from_profile(cluster.get_profile_path(member)) as client:
            return client.ask("5501288170", investigator="alice", wait_for_all=True, **options)

    invoke_command("silo", "block", "bank-a", config=config)
    answer = ask_question("bank-a")
    assert (answer.audit.outcomes["bank-b"], answer.missed_deadline) == ("blocked", ["bank-b"])
    assert {citation.silo for citation in answer.citations} == {"bank-a", "bank-c"}
    assert not SiloAdmin.from_config(config).get_usage().get("bank-a/alice")
    assert ask_question("bank-c").contributed == names
    with expect_error("quorum_not_met"):
        ask_question("bank-a", exclude_silos=["bank-c"])

    cluster.kill_node("bank-b")  # A standby knows the block only from the ledger.
    (SiloAdmin.from_config(config).config.trust_directory / "controls.json").unlink()
    cluster.start_node("bank-b")
    assert ask_question("bank-a").audit.outcomes["bank-b"] == "blocked"
    invoke_command("silo", "block", "bank-a", "--remove", config=config)
    assert ask_question("bank-a").contributed == names

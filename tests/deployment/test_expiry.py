"""Evidence, sessions, registrations and policies expire, and each can be renewed."""

import time

import pytest
from msgspec.structs import replace

from fedanswer import Client, SiloAdmin
from fedanswer.common.config import write_json
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.proposals import Proposal
from fedanswer.member.client.directory import CoordinatorApi
from fedanswer.member.governance.changes import PolicyChanges, create_successor
from tests.governance.commands import apply_proposal, invoke_command
from tests.support import expect_error, wait_until

EVIDENCE_LIFETIME_S = 15
SILOS = ["bank-a", "bank-b"]
QUESTION = "Who has seen account 7731-0045-9921?"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    corpus = {silo: [{"id": "1", "text": "She paid account 7731-0045-9921."}] for silo in SILOS}
    settings = {"evidence_lifetime_s": EVIDENCE_LIFETIME_S, "quote_latency_ms": 100}
    return start_module_cluster(corpus, quorum=1, coordinator_count=1, **settings)


def ask_question(cluster, silo):
    with Client.from_profile(cluster.get_profile_path(silo)) as client:
        return client.ask(QUESTION, investigator="alice", wait_for_all=True)


def apply_changes(cluster, proposal_file, **changes):
    chain = PolicyChain.read(cluster.layout.policy_file)
    policy = create_successor(chain, PolicyChanges(**changes))
    write_json(proposal_file, Proposal(encode_message(policy)))
    apply_proposal(cluster, proposal_file)


def test_sessions_outlive_their_evidence_with_no_failed_query_or_reconnection(cluster):
    api = CoordinatorApi(cluster.topology.coordinator_urls)
    old_evidence = {entry.evidence for entry in api.fetch_directory().aggregators}
    deadline_s = time.monotonic() + 2 * EVIDENCE_LIFETIME_S
    with Client.from_profile(cluster.get_profile_path("bank-a")) as client:
        while time.monotonic() < deadline_s:
            answer = client.ask(QUESTION, investigator="alice", wait_for_all=True)
            assert answer.contributed == SILOS
            time.sleep(0.03)
    assert not old_evidence & {entry.evidence for entry in api.fetch_directory().aggregators}
    log = (cluster.layout.directory / "logs/bank-a.log").read_text()
    assert log.count("aggregator_verified") == len(old_evidence)


def test_lapsed_member_neither_asks_nor_answers_until_it_renews(cluster, tmp_path):
    chain_file, config_file = cluster.layout.policy_file, cluster.get_silo_config_path("bank-b")
    proposal_file, renewal_file = tmp_path / "proposal.json", tmp_path / "renewal.json"
    member = PolicyChain.read(chain_file).current.members_by_name["bank-b"]
    member = replace(member, registered_until_s=int(time.time()) + 2)
    apply_changes(cluster, proposal_file, updated_members=[member])
    wait_until(lambda: not member.is_active(time.time()))

    old_usage = SiloAdmin.from_config(config_file).get_usage()
    answer = ask_question(cluster, "bank-a")
    assert answer.audit.outcomes == {"bank-a": "contributed", "bank-b": "suspended"}
    with expect_error("member_inactive"):
        ask_question(cluster, "bank-b")
    assert SiloAdmin.from_config(config_file).get_usage() == old_usage

    invoke_command(
        "silo", "renew", config=config_file, output=renewal_file, contact="new@b.example"
    )
    invoke_command("policy", "propose", proposal_file, chain=chain_file, update_member=renewal_file)
    apply_proposal(cluster, proposal_file)
    contacts = {match.silo: match.contact for match in ask_question(cluster, "bank-b").matches}
    assert contacts["bank-b"] == "new@b.example"


def test_expired_policy_stops_the_service_until_the_next_is_applied(cluster, tmp_path):
    proposal_file, expires_at_s = tmp_path / "proposal.json", int(time.time()) + 2
    options = {"chain": cluster.layout.policy_file}
    options["coordinator"] = cluster.topology.coordinator_urls[0]
    apply_changes(cluster, proposal_file, values={"expires_at_s": expires_at_s})
    wait_until(lambda: time.time() > expires_at_s and not cluster.get_status().ready)
    with expect_error("policy_expired"):
        ask_question(cluster, "bank-a")
    with expect_error("unavailable"):
        invoke_command("policy", "status", **options)

    invoke_command("policy", "propose", proposal_file, **options)
    apply_proposal(cluster, proposal_file)
    invoke_command("policy", "status", **options, timeout_s=120)
    assert ask_question(cluster, "bank-a").matches

"""Replicas that run aggregators and no store."""

import asyncio
import os
import signal

import pytest

from fedanswer import Client
from fedanswer.cluster.processes import Supervisor
from fedanswer.common.config import read_config
from fedanswer.common.protocol.host_client import fetch_enclave_status
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.platform.config import ReplicaConfig
from tests.governance.commands import invoke_command
from tests.support import expect_error, wait_until

DOCUMENTS = [{"id": "1", "text": "Account 7731-0045-9921 got a wire."}]
ADDRESS_OPTIONS = """
    --store 10.0.0.1:7000 --store 10.0.0.2:7000 --spare-store 10.0.0.3:7000
    --aggregator 10.0.0.5:7001 --aggregator 10.0.0.1:7001 --aggregator 10.0.0.4:7001
    --aggregator 10.0.0.5:7002 --spare-aggregator 10.0.0.3:7001
"""


def initialize_replica(directory, slot):
    files = dict.fromkeys(["platform_socket", "image", "policy"], "unused")
    invoke_command("replica", "init", directory, *ADDRESS_OPTIONS.split(), slot=slot, **files)
    return read_config(directory / "replica.toml", ReplicaConfig)


@pytest.mark.parametrize(
    ("slot", "expected_slot", "expected_enclaves"),
    [
        (0, 0, [("store", "10.0.0.1:7000"), ("aggregator", "10.0.0.1:7001")]),
        (2, None, [("store", "10.0.0.3:7000"), ("aggregator", "10.0.0.3:7001")]),
        (3, 3, [("aggregator", "10.0.0.5:7001"), ("aggregator", "10.0.0.5:7002")]),
        (4, 4, [("aggregator", "10.0.0.4:7001")]),
    ],
)
def test_hosts_without_a_store_follow_the_spares(tmp_path, slot, expected_slot, expected_enclaves):
    config = initialize_replica(tmp_path, slot)
    assert (config.slot, config.list_enclaves()) == (expected_slot, expected_enclaves)


def test_slot_beyond_the_last_host_is_rejected(tmp_path):
    with expect_error("invalid_argument"):
        initialize_replica(tmp_path, 5)


def test_replicas_without_a_store_answer_and_do_not_count_as_voters(start_cluster):
    corpus = {"alder": DOCUMENTS, "birch": DOCUMENTS}
    cluster = start_cluster(corpus, replica_count=1, aggregator_replica_count=2, word_vectors=False)
    assert PolicyChain.read(cluster.layout.policy_file).current.store_slot_count == 1
    supervisor = Supervisor(cluster.layout)
    replicas = [node for node in cluster.topology.list_nodes() if node.role == "replica"]
    assert [len(supervisor.get_pids(node)) for node in replicas] == [2, 1, 1]
    options = {"chain": cluster.layout.policy_file, "timeout_s": 60}
    invoke_command("policy", "status", coordinator=cluster.topology.coordinator_urls[0], **options)

    # The platform restarts the only enclave of such a replica.
    [old_pid], [address] = supervisor.get_pids(replicas[1]), replicas[1].addresses
    os.kill(old_pid, signal.SIGKILL)
    wait_until(lambda: supervisor.get_pids(replicas[1]) not in ([], [old_pid]))
    wait_until(lambda: asyncio.run(fetch_enclave_status(address)).state == "ready")
    wait_until(lambda: cluster.get_status().ready)

    cluster.kill_node("replica-2")
    os.kill(paused_pid := supervisor.get_pids(replicas[0])[1], signal.SIGSTOP)
    try:
        with Client.from_profile(cluster.get_profile_path("alder")) as client:
            answer = client.ask("account 7731-0045-9921", investigator="alice", wait_for_all=True)
    finally:
        os.kill(paused_pid, signal.SIGCONT)
    assert {citation.silo for citation in answer.citations} == corpus.keys()

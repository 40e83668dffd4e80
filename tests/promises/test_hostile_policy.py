"""An operator launches the approved image with a policy chain of its own choice."""

import asyncio
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from fedanswer import Client, SiloAdmin
from fedanswer.cluster.processes import Supervisor
from fedanswer.cluster.settings import Node
from fedanswer.common.config import read_config, write_config, write_json
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.members import sign_policy
from fedanswer.common.protocol.host_client import fetch_enclave_status
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.member.governance.changes import PolicyChanges, create_successor
from fedanswer.member.silo.config import SiloConfig
from fedanswer.platform.config import ReplicaConfig
from tests.consortium import MemoryConsortium
from tests.support import expect_error, wait_for_link_errors, wait_until

SILOS = ["bank-0", "bank-1"]
REPLICA = Node("replica-0", "replica")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    corpus = dict.fromkeys(SILOS, ({"id": "1", "text": "Account 7730019284 is a mule's."},))
    cluster = start_module_cluster(corpus, quorum=1, replica_count=1, coordinator_count=1)
    cluster.stop_node(REPLICA.name)
    return cluster


@contextmanager
def launch_replica(cluster, signed_policies, volume=REPLICA.name):
    policy_file = cluster.directory / "operator-policy.json"
    write_json(policy_file, signed_policies)
    config_file = cluster.layout.get_config_file(REPLICA)
    config = read_config(config_file, ReplicaConfig)
    write_config(config_file, replace(config, policy_file=policy_file, volume=volume))
    Supervisor(cluster.layout).start_node(REPLICA)
    try:
        yield
    finally:
        cluster.stop_node(REPLICA.name)


def test_operators_own_genesis_gets_no_key(cluster):
    operator = MemoryConsortium(len(SILOS))  # The members' names, with the operator's keys.
    policy = PolicyChain.read(cluster.layout.policy_file).current
    genesis = replace(
        operator.chain.current,
        measurements=policy.measurements,
        platform_roots=policy.platform_roots,
        store_slot_count=1,
    )
    [[aggregator_address]] = cluster.topology.aggregator_addresses
    # A store refuses the volume of another service, and would exit before any silo connects.
    with launch_replica(cluster, [sign_policy(genesis, operator.keys)], volume="operator"):
        for address in (*cluster.topology.store_addresses, aggregator_address):
            wait_for_link_errors(cluster, address, lambda error: "not of service_id" in error)
        status = asyncio.run(fetch_enclave_status(aggregator_address, timeout_s=60))
    assert status.state == "recovering"
    assert status.silo_metrics["silo_sessions_total"] == dict.fromkeys(SILOS, 0)


def test_successor_that_the_operator_signed_stops_the_launch(cluster):
    chain = PolicyChain.read(cluster.layout.policy_file)
    successor = create_successor(chain, PolicyChanges(values={"top_k": 10}))
    forged = sign_policy(successor, MemoryConsortium(len(SILOS)).keys)
    log_file = cluster.layout.get_log_file(REPLICA)
    assert "invalid_signature" not in log_file.read_text()
    with launch_replica(cluster, [*chain.signed_policies, forged]):
        wait_until(lambda: cluster.get_node(REPLICA.name).state == "stopped")
    assert "invalid_signature" in log_file.read_text()


def test_old_chain_is_extended_by_the_silos_before_any_answer(cluster):
    chain = PolicyChain.read(cluster.layout.policy_file)
    old_policies = list(chain.signed_policies)
    config_files = [cluster.get_silo_config_path(silo) for silo in SILOS]
    configs = [read_config(file, SiloConfig) for file in config_files]
    keys = {config.member: PrivateKeys.read(config.key_file) for config in configs}
    changes = PolicyChanges(suspended_members=SILOS[1:])
    chain.extend([sign_policy(create_successor(chain, changes), keys)])
    admins = list(map(SiloAdmin.from_config, config_files))
    with launch_replica(cluster, chain.signed_policies):
        wait_until(lambda: {item.get_status().policy_version for item in admins} == {chain.version})
    cluster.stop_node("coordinator-0")  # It would relay the newest policy.

    def ask_question(member):
        with Client.from_profile(cluster.get_profile_path(member)) as client:
            return client.ask("7730019284", investigator="alice", wait_for_all=True)

    with launch_replica(cluster, old_policies):
        cluster.start_node(REPLICA.name)
        cluster.start_node("coordinator-0")
        answer = ask_question(SILOS[0])
        with expect_error("member_inactive"):
            ask_question(SILOS[1])
    assert answer.audit.policy_version == chain.version
    assert answer.audit.outcomes == {"bank-0": "contributed", "bank-1": "suspended"}

"""Members' controls hold on a running cluster, on every path to a key or a saved answer."""

import asyncio
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from fedanswer import Client, RefusalError, SiloAdmin
from fedanswer.cluster.processes import Supervisor
from fedanswer.cluster.settings import Node
from fedanswer.common.config import parse_address, read_config, write_config
from fedanswer.common.errors import FedanswerError
from fedanswer.common.network.links import REJECTED_REDIAL_DELAY_S
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.protocol.framing import FRAME_HEADER
from fedanswer.common.protocol.host import REQUEST_ID, HostKind
from fedanswer.common.protocol.host_client import fetch_enclave_status
from fedanswer.common.protocol.policy import AttestedManifest, PolicyChain
from fedanswer.common.protocol.policy_exchange import PolicyPage
from fedanswer.common.protocol.proposals import Proposal
from fedanswer.member.client.directory import CoordinatorApi
from fedanswer.member.governance.changes import PolicyChanges, create_successor
from fedanswer.member.governance.proposals import review_proposal
from fedanswer.member.silo.links.connections import REJECTED_ADDRESS_ERROR
from fedanswer.operator.coordinator.config import CoordinatorConfig
from fedanswer.platform.config import ReplicaConfig
from fedanswer.platform.image import measure_archive
from fedanswer.workload.canaries import encode_needles, scan_process_memory
from tests.consortium import MemoryConsortium
from tests.governance.commands import apply_proposal, invoke_command
from tests.platform.images import write_altered_image
from tests.support import expect_error, wait_until

SILOS = ["bank-a", "bank-b", "bank-c"]
REPLICA = Node("replica-2", "replica")
QUESTION = "Who has seen account 7730019284?"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    corpus = dict.fromkeys(SILOS, ({"id": "1", "text": "Account 7730019284 is a mule's."},))
    return start_module_cluster(corpus, quorum=1, coordinator_count=1)


def change_policy(cluster, tmp_path, **options):
    invoke_command(
        "policy", "propose", tmp_path / "next", chain=cluster.layout.policy_file, **options
    )
    apply_proposal(cluster, tmp_path / "next")


def run_silo_command(cluster, silo, *arguments, **options):
    invoke_command("silo", *arguments, config=cluster.get_silo_config_path(silo), **options)


def get_refusal_code(profile_path):
    with Client.from_profile(profile_path) as client:
        try:
            client.ask(QUESTION, investigator="alice")
        except RefusalError as error:
            return error.code
    return None


def fetch_aggregator_status(cluster):
    return asyncio.run(fetch_enclave_status(cluster.topology.aggregator_addresses[2][0]))


@contextmanager
def stop_nodes(cluster, *names):
    for name in names:
        cluster.stop_node(name)
    try:
        yield
    finally:
        for name in reversed(names):
            cluster.start_node(name)


@contextmanager
def relaunch_replica(cluster, **changes):
    config_file = cluster.layout.get_config_file(REPLICA)
    config = read_config(config_file, ReplicaConfig)
    cluster.stop_node(REPLICA.name)
    write_config(config_file, replace(config, **changes))
    Supervisor(cluster.layout).start_node(REPLICA)
    try:
        wait_until(lambda: fetch_aggregator_status(cluster).state != "unreachable")
        yield
    finally:
        cluster.stop_node(REPLICA.name)
        write_config(config_file, config)
        cluster.start_node(REPLICA.name)


@contextmanager
def list_aggregators(cluster, addresses):
    """Have the coordinator relay only to `addresses`. The silos keep their open links."""
    node = Node("coordinator-0", "coordinator")
    config = read_config(config_file := cluster.layout.get_config_file(node), CoordinatorConfig)

    def restart_coordinator(new_config):
        cluster.stop_node(node.name)
        write_config(config_file, new_config)
        Supervisor(cluster.layout).start_node(node)  # The cluster would wait for a vetoed link.
        wait_until(lambda: get_refusal_code(cluster.get_profile_path("bank-a")) is None)

    restart_coordinator(replace(config, aggregator_addresses=addresses))
    try:
        yield
    finally:
        restart_coordinator(config)


def test_policies_in_the_same_write_as_a_key_request_cannot_orphan_answers(cluster, tmp_path):
    chain = PolicyChain.read(cluster.layout.policy_file)
    genesis = PolicyChain.from_genesis(chain.signed_policies[:1])
    genesis.write(tmp_path / "genesis.json")
    requests = {
        HostKind.CREATE_STORAGE_KEY: create_successor(genesis, PolicyChanges()),
        HostKind.EXCHANGE_POLICIES: PolicyPage(chain.version, chain.signed_policies),
    }
    bodies = {kind: REQUEST_ID.pack(kind) + encode_message(each) for kind, each in requests.items()}

    async def request_manifest():
        address = parse_address(cluster.topology.aggregator_addresses[2][0])
        reader, writer = await asyncio.open_connection(*address)
        writer.write(
            b"".join(FRAME_HEADER.pack(len(body), kind) + body for kind, body in bodies.items())
        )
        body = b""
        while not body.startswith(REQUEST_ID.pack(HostKind.CREATE_STORAGE_KEY)):
            length, _ = FRAME_HEADER.unpack(await reader.readexactly(FRAME_HEADER.size))
            body = await reader.readexactly(length)
        writer.close()
        return decode_message(body[REQUEST_ID.size :], AttestedManifest)

    isolation = {
        "store_addresses": cluster.topology.store_addresses[2:] * 3,
        "aggregator_addresses": cluster.topology.aggregator_addresses[2],
    }
    with (
        # Any node that dials the replica would send it the newer policy before the request.
        stop_nodes(cluster, *SILOS, "coordinator-0", "replica-0", "replica-1"),
        relaunch_replica(
            cluster,
            policy_file=tmp_path / "genesis.json",
            store_listen_address="127.0.0.1:0",
            **isolation,
        ),
    ):
        storage_key = asyncio.run(request_manifest())
    policy = create_successor(chain, PolicyChanges(storage_key=storage_key))
    with expect_error("invalid_policy"):
        review_proposal(Proposal(encode_message(policy)), chain)


def test_vetoed_image_gets_no_key_from_its_peers_and_its_revocation_rotates_the_key(
    cluster, image_file, tmp_path
):
    altered_file = write_altered_image(
        image_file,
        tmp_path / "altered.zip",
        "fedanswer/enclave/runtime.py",
        lambda content: content[:-1] + b" ",
    )
    with altered_file.open("rb") as file:
        measurement = measure_archive(file)
    change_policy(cluster, tmp_path, approve_measurement=measurement)
    for silo in SILOS[1:]:
        run_silo_command(cluster, silo, "veto", measurement)
    with relaunch_replica(cluster, image_file=altered_file):
        wait_until(lambda: fetch_aggregator_status(cluster).waiting_for == "the storage key")
        time.sleep(3 * REJECTED_REDIAL_DELAY_S)  # It asks each peer again in that time.
        assert fetch_aggregator_status(cluster).waiting_for == "the storage key"

    old_manifest = PolicyChain.read(cluster.layout.policy_file).current.key_manifest
    with Client.from_profile(cluster.get_profile_path("bank-a")) as client:
        answer = client.ask(QUESTION, investigator="alice")
        with expect_error("missing_option"):
            change_policy(cluster, tmp_path, revoke_measurement=measurement)
        [url] = cluster.topology.coordinator_urls
        change_policy(cluster, tmp_path, revoke_measurement=measurement, coordinator=url)
        invoke_command(
            "policy", "status", chain=cluster.layout.policy_file, coordinator=url, timeout_s=120
        )
        assert client.fetch(answer.id, investigator="alice") == answer
    manifest = PolicyChain.read(cluster.layout.policy_file).current.key_manifest
    assert manifest.previous_key_digest == old_manifest.key_digest


def test_vetoed_code_gets_a_silos_passages_neither_as_a_root_nor_as_a_leaf(
    cluster, image_file, tmp_path
):
    altered_file = write_altered_image(
        image_file,
        tmp_path / "altered.zip",
        "fedanswer/enclave/runtime.py",
        lambda code: code + b"#",
    )
    with altered_file.open("rb") as file:
        measurement = measure_archive(file)
    change_policy(cluster, tmp_path, approve_measurement=measurement)
    run_silo_command(cluster, "bank-b", "veto", measurement)
    for silo in SILOS[1:]:
        admin = SiloAdmin.from_config(cluster.get_silo_config_path(silo))
        admin.import_documents([{"id": "2", "text": "Account 8841120395 is a mule's."}])
    references = {}

    def ask_question():
        with Client.from_profile(cluster.get_profile_path("bank-a")) as client:
            answer = client.ask("Account 8841120395?", investigator="carol", wait_for_all=True)
        references.update({each.silo: bytes.fromhex(each.reference) for each in answer.citations})
        assert answer.audit.measurement != measurement or "bank-b" not in answer.contributed
        return answer.contributed

    def is_control_in_memory():
        ask_question()
        needles, process_ids = encode_needles(references), cluster.get_node(REPLICA.name).pids
        found = set().union(*(scan_process_memory(each, needles) for each in process_ids))
        assert "bank-b" not in found
        return "bank-c" in found

    with relaunch_replica(cluster, image_file=altered_file):
        wait_until(lambda: fetch_aggregator_status(cluster).state == "ready")
        wait_until(lambda: ask_question() == SILOS)
        with list_aggregators(cluster, cluster.topology.aggregator_addresses[2]):
            wait_until(lambda: ask_question() == ["bank-a", "bank-c"])
            if os.geteuid() == 0:
                wait_until(is_control_in_memory)


def test_status_waits_for_a_coordinator_that_is_starting(cluster):
    [url] = cluster.topology.coordinator_urls
    options = {"chain": cluster.layout.policy_file, "coordinator": url}
    with ThreadPoolExecutor(1) as executor:
        with stop_nodes(cluster, "coordinator-0"):
            status = executor.submit(invoke_command, "policy", "status", timeout_s=120, **options)
            assert not wait([status], timeout=2).done
        status.result()


def test_same_image_gets_the_key_from_a_peer_without_a_majority_of_shares(cluster):
    with stop_nodes(cluster, *SILOS[1:]), relaunch_replica(cluster):
        wait_until(lambda: fetch_aggregator_status(cluster).state == "ready")


def test_aggregator_without_silos_serves_no_fetch(cluster):
    with Client.from_profile(cluster.get_profile_path("bank-a")) as client:
        answer = client.ask(QUESTION, investigator="bob")
        with stop_nodes(cluster, "bank-a"):
            assert client.fetch(answer.id, investigator="bob") == answer
            with stop_nodes(cluster, *SILOS[1:]), expect_error("unavailable"):
                client.fetch(answer.id, investigator="bob")
        run_silo_command(cluster, "bank-a", "revoke", investigator="bob")
        with expect_error("credential_revoked"):
            client.fetch(answer.id, investigator="bob")


def test_veto_and_its_removal_reach_old_and_new_profiles(cluster, tmp_path):
    measurement = PolicyChain.read(cluster.layout.policy_file).current.measurements[0]
    old_profile, new_profile = cluster.get_profile_path("bank-a"), tmp_path / "profile.toml"
    run_silo_command(cluster, "bank-a", "veto", measurement)
    run_silo_command(cluster, "bank-a", "issue", investigator="alice", output=new_profile)
    assert get_refusal_code(new_profile) == "measurement_vetoed"
    wait_until(lambda: get_refusal_code(old_profile) == "measurement_vetoed")
    assert get_refusal_code(cluster.get_profile_path("bank-b")) is None
    run_silo_command(cluster, "bank-a", "veto", measurement, "--remove")
    wait_until(lambda: not any(map(get_refusal_code, (old_profile, new_profile))))


def test_repeated_key_requests_are_cached_or_rate_limited(cluster):
    api = CoordinatorApi(cluster.topology.coordinator_urls)
    draft = create_successor(PolicyChain.read(cluster.layout.policy_file), PolicyChanges())
    wait_until(lambda: cluster.get_status().ready)
    storage_key = api.create_storage_key(draft)
    members = MemoryConsortium(member_count=300).chain.current.members
    with pytest.raises(FedanswerError, match="at most 200 members"):
        api.create_storage_key(replace(draft, members=members))
    with pytest.raises(FedanswerError, match="retry in"):
        for index in range(100):
            api.create_storage_key(replace(draft, members=members[index : index + 200]))
    assert api.create_storage_key(draft) == storage_key


def test_silo_does_not_connect_to_an_address_that_only_the_coordinator_lists(cluster):
    config_file = cluster.layout.get_config_file(Node("coordinator-0", "coordinator"))
    config = read_config(config_file, CoordinatorConfig)
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{refusing_socket.getsockname()[1]}"
        with stop_nodes(cluster, "coordinator-0"):
            addresses = [*config.aggregator_addresses, address]
            write_config(config_file, replace(config, aggregator_addresses=addresses))
        admin = SiloAdmin.from_config(cluster.get_silo_config_path("bank-a"))
        errors = wait_until(
            lambda: [each.error for each in admin.get_status().links if each.address == address]
        )
        with stop_nodes(cluster, "coordinator-0"):
            write_config(config_file, config)
    assert errors == [REJECTED_ADDRESS_ERROR]

"""The loss of an aggregator or of whole replicas, on a cluster with spares."""

import asyncio
import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Event

import pytest

from fedanswer import Client, RefusalError, SiloAdmin
from fedanswer.cluster.processes import Supervisor
from fedanswer.cluster.settings import Node
from fedanswer.common.protocol.host_client import fetch_enclave_status
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.member.client.directory import CoordinatorApi
from tests.cluster.separate_jobs import MIXED_LAYOUT, open_separated_factory
from tests.governance.commands import apply_proposal, invoke_command
from tests.support import expect_error, wait_until

DOCUMENTS = [{"id": "1", "text": "Account 7731-0045-9921 got a wire."}]
CORPUS = {"alder": DOCUMENTS, "birch": DOCUMENTS}
SETTINGS = {"word_vectors": False, "daily_limit": 10**6}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(CORPUS, spare_replica_count=2, **SETTINGS)


@pytest.fixture
def client(cluster):
    with Client.from_profile(cluster.get_profile_path("alder")) as client:
        yield client


def ask_question(client):
    return client.ask("account 7731-0045-9921", investigator="alice", wait_for_all=True)


def try_question(client):
    try:
        return ask_question(client)
    except RefusalError:
        return None


def replace_replica(cluster, slot, spare_name):
    config_file = cluster.layout.get_config_file(Node(spare_name, "replica"))
    invoke_command("replica", "replace", slot=slot, config=config_file)


def check_rollout(cluster):
    options = {"chain": cluster.layout.policy_file, "timeout_s": 60}
    invoke_command("policy", "status", coordinator=cluster.topology.coordinator_urls[0], **options)


def list_events(cluster, name):
    lines = cluster.layout.get_log_file(Node(name, "replica")).read_text().splitlines()
    return [json.loads(line)["event"] for line in lines if line.startswith("{")]


def test_spare_ends_the_outage_of_a_restart_beside_a_lost_replica_without_a_vote(cluster, client):
    version = PolicyChain.read(cluster.layout.policy_file).version
    assert cluster.get_status().ready and cluster.get_node("replica-3").role == "spare"
    with expect_error("already_running"):
        replace_replica(cluster, 2, "replica-3")
    cluster.kill_node("replica-2")
    saved = wait_until(lambda: try_question(client))
    with SiloAdmin.from_config(cluster.get_silo_config_path("birch")) as silo:
        silo.retract_documents(["1"])
    cluster.stop_node("replica-1")
    cluster.start_node("replica-1")
    assert cluster.get_node("replica-1").is_blocked

    replace_replica(cluster, 2, "replica-3")
    check_rollout(cluster)
    cluster.kill_node("replica-0")  # The spare's vote is now needed.
    answer = wait_until(lambda: try_question(client))
    assert [match.silo for match in answer.matches] == ["alder"]
    assert answer.audit.policy_version == version
    assert client.fetch(saved.id, investigator="alice") == saved

    cluster.down()
    cluster.up()
    assert cluster.get_status().ready and cluster.get_node("replica-2").role == "replaced"
    with Client.from_profile(cluster.get_profile_path("alder")) as new_client:
        assert new_client.fetch(saved.id, investigator="alice") == saved


@contextmanager
def ask_in_background(client):
    """Every question during the block must get both members' matches."""
    is_finished = Event()

    def ask_repeatedly():
        answers = [ask_question(client)]
        while not is_finished.wait(0.02):
            answers.append(ask_question(client))
        return answers

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(ask_repeatedly)
        try:
            yield
        finally:
            is_finished.set()
    assert all(len(answer.matches) == 2 for answer in future.result())


def test_replacement_and_the_return_of_the_lost_machine_refuse_no_question(cluster, client):
    with ask_in_background(client):
        cluster.kill_node("replica-0")
        replace_replica(cluster, 0, "replica-4")
        Supervisor(cluster.layout).start_node(Node("replica-0", "replica"))
        wait_until(lambda: "store_replaced" in list_events(cluster, "replica-0"))
        check_rollout(cluster)
    stores = CoordinatorApi(cluster.topology.coordinator_urls).fetch_directory().stores
    expected_addresses = [cluster.topology.store_addresses[index] for index in (1, 2, 4)]
    assert [store.address for store in stores] == expected_addresses


def test_replacement_beside_separate_roots_and_leaves_refuses_no_question(tmp_path_factory):
    with open_separated_factory(tmp_path_factory) as start_cluster:
        cluster = start_cluster(CORPUS, spare_replica_count=1, **SETTINGS, **MIXED_LAYOUT)
        client = Client.from_profile(cluster.get_profile_path("alder"))
        with client, ask_in_background(client):
            cluster.kill_node("replica-0")
            with expect_error("invalid_argument"):
                replace_replica(cluster, 0, "replica-4")  # It has no store.
            replace_replica(cluster, 0, "replica-3")
            check_rollout(cluster)
            for name in ("replica-4", "replica-1"):
                cluster.kill_node(name)
                cluster.start_node(name)
                check_rollout(cluster)
        statuses = map(fetch_enclave_status, cluster.topology.aggregator_addresses[3])
        assert [asyncio.run(each).metrics["is_root"] for each in statuses] == [0, 1]


def test_replica_that_resumes_without_a_restart_leaves_its_slot_to_the_spare(cluster, client):
    paused_pids = cluster.get_node("replica-0").pids
    cluster.signal_node("replica-0", signal.SIGSTOP)
    try:
        replace_replica(cluster, 0, "replica-3")
    finally:
        for pid in paused_pids:
            os.kill(pid, signal.SIGCONT)
    wait_until(lambda: "store_replaced" in list_events(cluster, "replica-0"), timeout_s=60)
    cluster.kill_node("replica-1")
    cluster.start_node("replica-1")  # It needs a store of slot 0 that stays ready.
    saved = wait_until(lambda: try_question(client))
    address = cluster.topology.store_addresses[0]
    status = asyncio.run(fetch_enclave_status(address))
    assert (status.state, status.metrics["incarnations_total"]) == ("recovering", 1)
    cluster.kill_node("replica-3")
    wait_until(lambda: asyncio.run(fetch_enclave_status(address)).state == "ready")
    assert client.fetch(saved.id, investigator="alice") == saved


def test_majority_of_spares_votes_only_with_the_members_consent(cluster, client, tmp_path, capsys):
    saved = ask_question(client)
    cluster.kill_node("replica-1")
    cluster.kill_node("replica-2")
    config_file = cluster.layout.get_config_file(Node("replica-3", "replica"))
    with expect_error("unavailable"):
        invoke_command("replica", "replace", slot=1, config=config_file, timeout_s=0)
    with expect_error("unavailable") as refusal:
        replace_replica(cluster, 2, "replica-4")
    assert "--allow-empty-start-until" in refusal.value.message
    assert try_question(client) is None

    options = {"chain": cluster.layout.policy_file, "allow_empty_start_until": "2200-01-01"}
    invoke_command("policy", "propose", tmp_path / "p", **options)
    assert "can lose saved answers" in capsys.readouterr().out
    apply_proposal(cluster, tmp_path / "p")
    assert len(wait_until(lambda: try_question(client)).matches) == 2
    assert client.fetch(saved.id, investigator="alice") == saved


def test_crashed_aggregators_restart_without_their_stores(cluster, client):
    cluster.kill_node("replica-2")  # A store that restarted could not vote again.
    for name in ("replica-0", "replica-1", "replica-0"):
        store_pid, aggregator_pid = cluster.get_node(name).pids
        os.kill(aggregator_pid, signal.SIGKILL)
        wait_until(
            lambda name=name, old_pid=aggregator_pid: (
                (node := cluster.get_node(name)).state == "ready" and old_pid not in node.pids
            )
        )
        assert cluster.get_node(name).pids[0] == store_pid and len(cluster.get_node(name).pids) == 2
    assert len(wait_until(lambda: try_question(client)).matches) == 2

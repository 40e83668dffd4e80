"""A running cluster moves to the next link version, one process at a time."""

import os
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from threading import Event
from unittest.mock import patch

import pytest

from fedanswer import Client, SiloAdmin
from fedanswer.common.network.session import LINK_VERSIONS
from tests.cluster.separate_jobs import MIXED_LAYOUT, open_separated_factory, separate_jobs
from tests.compatibility.next_release import write_next_release
from tests.governance.commands import apply_proposal, invoke_command
from tests.support import COMMAND, expect_error, wait_until

SILOS = {"alder", "birch", "cedar", "dogwood"}
QUESTION = "account 7731-0045-9921"
CORPUS = dict.fromkeys(sorted(SILOS), ({"id": "1", "text": f"We paid {QUESTION}."},))
SETTINGS = {"quorum": 2, "word_vectors": False, "daily_limit": 10**6}


def run_next_release(environment, *arguments):
    command = [*COMMAND, *map(str, arguments)]
    return subprocess.check_output(command, env=os.environ | environment, text=True)


def list_contributors(client):
    answer = client.ask(QUESTION, investigator="alice", wait_for_all=True)
    assert {match.silo for match in answer.matches} == set(answer.contributed)
    return set(answer.contributed)


@pytest.mark.parametrize("seed", range(2))
def test_upgrade_in_any_order_refuses_no_question_and_misses_no_silo(start_cluster, tmp_path, seed):
    environment = write_next_release(tmp_path / "release")
    check_upgrade(start_cluster(CORPUS, **SETTINGS), environment, tmp_path, seed)


def test_upgrade_of_separate_roots_and_leaves_and_a_replica_without_a_store(
    tmp_path_factory, tmp_path
):
    environment = write_next_release(tmp_path / "release")
    separate_jobs(tmp_path / "release/fedanswer")
    with open_separated_factory(tmp_path_factory) as start_cluster:
        check_upgrade(start_cluster(CORPUS, **SETTINGS, **MIXED_LAYOUT), environment, tmp_path, 2)


def check_upgrade(cluster, environment, tmp_path, seed):
    chain_file, proposal_file = cluster.layout.policy_file, tmp_path / "proposal"
    image_file = tmp_path / "next.zip"
    measurement = run_next_release(environment, "image", "build", image_file).strip()
    invoke_command(
        "policy", "propose", proposal_file, chain=chain_file, approve_measurement=measurement
    )
    apply_proposal(cluster, proposal_file)
    image_file.replace(cluster.layout.image_file)
    nodes = [node.name for node in cluster.topology.list_nodes() if node.role != "platform"]
    nodes.remove("dogwood")
    random.Random(seed).shuffle(nodes)
    profile_file, is_finished = cluster.get_profile_path("alder"), Event()

    with Client.from_profile(profile_file) as client, ThreadPoolExecutor(1) as executor:

        def ask_repeatedly():
            while not is_finished.wait(0.05):
                assert len(list_contributors(client)) >= len(SILOS) - 1

        future = executor.submit(ask_repeatedly)
        try:
            for name in nodes:
                cluster.stop_node(name)
                with patch.dict(os.environ, environment):
                    cluster.start_node(name)
                assert cluster.get_status().ready and list_contributors(client) == SILOS
        finally:
            is_finished.set()
        future.result()
        answer = client.ask(QUESTION, investigator="alice")
        assert answer.audit.measurement == measurement
        options = "--profile", profile_file, "--investigator", "alice"
        assert answer.text in run_next_release(environment, "fetch", *options, answer.id)

        # Only the new release can require its version, which excludes the last old silo.
        minimum = LINK_VERSIONS.highest + 1
        arguments = "policy", "propose", proposal_file, f"--minimum-link-version={minimum}"
        with expect_error("invalid_policy"):
            invoke_command(*arguments, chain=chain_file)
        run_next_release(environment, *arguments, "--chain", chain_file)
        signature_files = [tmp_path / name for name in sorted(SILOS - {"dogwood"})]
        for file in signature_files:
            options = "--config", cluster.get_silo_config_path(file.name), "--output", file
            run_next_release(environment, "policy", "sign", proposal_file, *options)
        options = {"chain": chain_file, "coordinator": cluster.topology.coordinator_urls[0]}
        invoke_command("policy", "apply", proposal_file, *signature_files, **options)
        with SiloAdmin.from_config(cluster.get_silo_config_path("dogwood")) as silo:
            expected_text = f"minimum_link_version={minimum}; upgrade this process"
            wait_until(lambda: all(expected_text in each.error for each in silo.get_status().links))
        assert list_contributors(client) == SILOS - {"dogwood"}

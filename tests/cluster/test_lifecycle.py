"""One cluster, driven through the command line. Every test leaves it ready."""

import json
import shutil
import socket
from pathlib import Path

import pytest

from fedanswer import Client, SiloAdmin
from fedanswer.cluster.local import LocalCluster
from fedanswer.common.config import parse_address
from fedanswer.common.protocol.policy import PolicyChain
from tests.platform.images import write_altered_image
from tests.support import run_command

QUESTION = "Who has seen account 7730019284?"
SILOS = ["Bank of São Paulo", "bank-a", "bank-b"]
ROW = '{"id": "1", "text": "Account 7730019284 received mule deposits."}\n'


def run_cluster_command(cluster, command, *arguments, expected_exit_code=0):
    result = run_command("cluster", command, cluster.directory, *arguments)
    assert result.returncode == expected_exit_code, result.stderr
    return result


def ask_question(cluster, question=QUESTION):
    with Client.from_profile(cluster.get_profile_path("bank-a")) as client:
        return client.ask(question, investigator="alice", wait_for_all=True)


def check_service(cluster, saved_answer):
    assert cluster.get_status().ready
    assert sorted(match.silo for match in ask_question(cluster).matches) == SILOS
    with Client.from_profile(cluster.get_profile_path("bank-a")) as client:
        assert client.fetch(saved_answer.id, investigator="alice") == saved_answer


@pytest.fixture(scope="module")
def corpus(tmp_path_factory):
    corpus = tmp_path_factory.mktemp("corpus")
    (corpus / "bank-b").mkdir()
    for name in ("Bank of São Paulo.jsonl", "bank-b/cases.jsonl", ".hidden"):
        (corpus / name).write_text(ROW)
    (corpus / "bank-a.jsonl").write_text(ROW + "not JSON\n")
    return corpus


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, corpus, image_file):
    directory = tmp_path_factory.mktemp("cluster") / ("longer-than-a-socket-address" * 4)
    with LocalCluster(directory) as cluster:
        result = run_cluster_command(cluster, "up", "--corpus", corpus, "--image", image_file)
        assert "Console: http://127.0.0.1:" in result.stdout
        assert f"Rejected: {corpus / 'bank-a.jsonl'}" in result.stderr
        yield cluster


@pytest.fixture(scope="module")
def saved_answer(cluster):
    return ask_question(cluster)


def test_status_lists_every_node(cluster):
    status = json.loads(run_cluster_command(cluster, "status", "--json").stdout)
    nodes = {node["name"]: node for node in status["nodes"]}
    assert status["ready"]
    assert [name for name, node in nodes.items() if node["role"] == "silo"] == SILOS
    assert {"replica-2", "platform-2", "coordinator-1", "gateway"} < nodes.keys()
    for node in nodes.values():
        assert len(node["pids"]) == (2 if node["role"] == "replica" else 1)
        assert Path(node["data_directory"]).is_dir()
        assert Path(node["log_file"]).is_file()
    assert PolicyChain.read(cluster.layout.policy_file).current.quorum == 2


@pytest.mark.parametrize("name", ["replica-0", "platform-1", "coordinator-0", "bank-a"])
def test_killed_node_stays_stopped_until_started(cluster, saved_answer, name):
    cluster.kill_node(name)
    stopped_nodes = [node for node in cluster.get_status().nodes if node.state == "stopped"]
    assert [(node.name, node.pids) for node in stopped_nodes] == [(name, [])]
    cluster.start_node(name)
    check_service(cluster, saved_answer)


def test_start_returns_while_a_replica_waits_for_a_stopped_peer(cluster, saved_answer):
    run_cluster_command(cluster, "stop", "replica-1")
    cluster.kill_node("replica-0")
    shutil.rmtree(cluster.get_node("replica-0").data_directory)
    run_cluster_command(cluster, "start", "replica-0")
    node = cluster.get_node("replica-0")
    assert node.state == "recovering"
    assert "replica-1" in node.waiting_for
    cluster.start_node("replica-1")
    check_service(cluster, saved_answer)


def test_start_returns_while_a_silo_waits_for_an_import(cluster, corpus, image_file, saved_answer):
    cluster.kill_node("bank-b")
    shutil.rmtree(cluster.get_node("bank-b").data_directory)
    cluster.start_node("bank-b")
    node = cluster.get_node("bank-b")
    assert node.state == "recovering"
    assert str(corpus / "bank-b") in node.waiting_for
    cluster.up(corpus, image_file=image_file)
    assert cluster.get_node("bank-b").pids == node.pids
    check_service(cluster, saved_answer)


def test_up_reopens_after_a_crash_and_keeps_updates(cluster, corpus, image_file, saved_answer):
    update = {"id": "1", "text": "Account 7730019284 paid account 5518820473."}
    SiloAdmin.from_config(cluster.get_silo_config_path("bank-a")).import_documents([update])
    for node in cluster.get_status().nodes:
        cluster.kill_node(node.name)
    cluster.up(corpus, image_file=image_file)
    check_service(cluster, saved_answer)
    assert [match.silo for match in ask_question(cluster, "5518820473").matches] == ["bank-a"]


def test_up_reopens_with_new_code_quorum_and_ports(cluster, image_file, saved_answer, tmp_path):
    new_image_file = write_altered_image(
        image_file,
        tmp_path / "new.zip",
        "fedanswer/common/errors.py",
        lambda content: content + b"\n",
    )
    old_policy = PolicyChain.read(cluster.layout.policy_file).current
    run_cluster_command(cluster, "down")
    assert {node.state for node in cluster.get_status().nodes} == {"stopped"}

    with socket.create_server(parse_address(cluster.topology.store_addresses[0])):
        run_cluster_command(cluster, "up", "--image", new_image_file, "--quorum", "3")
    new_image_file.unlink()

    policy = PolicyChain.read(cluster.layout.policy_file).current
    assert policy.quorum == 3
    assert set(policy.measurements).isdisjoint(old_policy.measurements)
    check_service(cluster, saved_answer)


@pytest.mark.parametrize(
    ("arguments", "expected_code"),
    [
        (["start", "bank-z"], "unknown_node"),
        (["up", "--replicas", "5"], "invalid_argument"),
        (["up", "--quorum", "4"], "invalid_argument"),
    ],
)
def test_usage_error_stops_no_node(cluster, arguments, expected_code):
    assert expected_code in run_cluster_command(cluster, *arguments, expected_exit_code=2).stderr
    assert cluster.get_status().ready

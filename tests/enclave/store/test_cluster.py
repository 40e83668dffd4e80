"""Saved answers and retractions on a whole local cluster whose replicas lose their disks."""

import shutil
from pathlib import Path

import pytest

from fedanswer import Client, SiloAdmin

QUESTION = "Who has seen account 483920175566?"
CORPUS = {
    name: [{"id": "CASE-1", "text": f"{name} traced the wires to mule account 483920175566."}]
    for name in ("bank-a", "bank-b")
}


def replace_disk(cluster, node, backup_directory=None):
    directory = Path(cluster.get_node(node).data_directory)
    cluster.kill_node(node)
    shutil.rmtree(directory)
    if backup_directory:
        shutil.copytree(backup_directory, directory)
    else:
        directory.mkdir()


@pytest.mark.parametrize("replica_count", [3, 5])
def test_every_disk_replaced_one_minority_at_a_time(start_cluster, tmp_path, replica_count):
    cluster = start_cluster(CORPUS, replica_count=replica_count)
    replicas = [f"replica-{slot}" for slot in range(replica_count)]
    backups = {
        node: shutil.copytree(cluster.get_node(node).data_directory, tmp_path / node)
        for node in [*replicas[::2], "bank-b"]
    }
    with Client.from_profile(cluster.get_profile_path("bank-a")) as client:
        answers = [client.ask(QUESTION, investigator="alice")]
        with SiloAdmin.from_config(cluster.get_silo_config_path("bank-b")) as silo:
            silo.retract_documents(["CASE-1"])
        for first in range(0, replica_count, replica_count // 2):
            minority = replicas[first : first + replica_count // 2]
            for node in minority:
                replace_disk(cluster, node, backups.get(node))
            for node in minority:
                cluster.start_node(node)
            answers.append(client.ask(QUESTION, investigator="alice"))
        replace_disk(cluster, "bank-b", backups["bank-b"])  # Only the stores hold the retraction.
        cluster.start_node("bank-b")
        answers.append(client.ask(QUESTION, investigator="alice"))
        assert [client.fetch(answer.id, investigator="alice") for answer in answers] == answers
    assert [len(answer.matches) for answer in answers] == [2, 1, 1, 1, 1]

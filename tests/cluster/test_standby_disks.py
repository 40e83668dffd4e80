"""Disk failures that do not end the active process's role by themselves."""

import shutil
import signal

import pytest

from fedanswer import SiloAdmin
from fedanswer.cluster.processes import Supervisor
from fedanswer.common.config import read_config
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.standby.client import fetch_pair_status
from tests.cluster.pairs import CORPUS, MEMBER, NODES, create_document
from tests.support import wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(CORPUS, standby=True, word_vectors=False, quorum=1)


def read_node_config(cluster, node):
    return read_config(cluster.layout.get_config_file(node), SiloConfig)


@pytest.mark.parametrize("old_index", [0, 1])
def test_rolled_back_disk_yields_to_the_peer_with_every_import(cluster, tmp_path, old_index):
    old_node, intact_node = NODES[old_index], NODES[1 - old_index]
    config, supervisor = read_node_config(cluster, old_node), Supervisor(cluster.layout)
    silo = SiloAdmin.from_config(cluster.get_silo_config_path(MEMBER))
    shutil.copytree(config.data_directory, tmp_path / "old")
    silo.import_documents([create_document(1)])
    for number in (signal.SIGSTOP, signal.SIGKILL):  # Neither process sees the other end.
        for node in NODES:
            cluster.signal_node(node.name, number)
    supervisor.stop_nodes(list(NODES))
    shutil.rmtree(config.data_directory)
    shutil.copytree(tmp_path / "old", config.data_directory)
    supervisor.start_node(old_node)

    def has_started_boot():
        status = fetch_pair_status(config, config.replication_address)
        return status and status.role != "passive"

    wait_until(has_started_boot)
    supervisor.start_node(intact_node)
    wait_until(lambda: cluster.get_status().ready)
    assert cluster.get_node(intact_node.name).role == "silo"
    assert sorted(silo.list_documents()) == ["D-0", "D-1"]

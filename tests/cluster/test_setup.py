import os
import socket
import subprocess

import pytest

from fedanswer.cluster.corpus import list_sources
from fedanswer.cluster.local import LocalCluster
from fedanswer.cluster.ports import reserve_addresses
from fedanswer.cluster.settings import ClusterSettings
from fedanswer.common.config import parse_address
from fedanswer.workload.demo import DEMO_MATCHING_SILOS
from tests.support import COMMAND, expect_error


def test_demo_prints_a_cited_answer_and_leaves_no_files(tmp_path):
    output = subprocess.check_output(
        [*COMMAND, "demo"],
        env=os.environ | {"TMPDIR": str(tmp_path)},
        text=True,
    )
    assert "[1]" in output
    assert all(silo in output for silo in DEMO_MATCHING_SILOS)
    assert not list(tmp_path.glob("fedanswer-demo-*"))


def test_silos_are_named_after_stems(tmp_path):
    for name in ("a.csv", "a.jsonl.gz", "b.jsonl", ".DS_Store"):
        (tmp_path / name).touch()
    assert {silo: len(paths) for silo, paths in list_sources(tmp_path).items()} == {"a": 2, "b": 1}


@pytest.mark.parametrize(
    ("file_name", "settings", "expected_code"),
    [
        (".hidden", {}, "empty_corpus"),
        ("replica-0.jsonl", {}, "invalid_silo_name"),
        ("a\nb.jsonl", {}, "invalid_silo_name"),
        ("a.jsonl", {"replica_count": 0}, "invalid_argument"),
        ("a.jsonl", {"quorum": 2}, "invalid_argument"),
        ("a.jsonl", {"daily_limit": -1}, "invalid_argument"),
    ],
)
def test_invalid_input_creates_no_cluster(tmp_path, file_name, settings, expected_code):
    (tmp_path / "corpus").mkdir()
    (tmp_path / "corpus" / file_name).touch()
    with LocalCluster(tmp_path / "cluster") as cluster, expect_error(expected_code):
        cluster.up(tmp_path / "corpus", ClusterSettings(**settings))
    with expect_error("cluster_not_found"):
        cluster.get_status()


def test_failed_import_stops_the_nodes_and_the_next_up_resumes_it(tmp_path, image_file):
    corpus = tmp_path / "bank-a.jsonl"
    corpus.write_text("not JSON\n")
    messages = []
    settings = ClusterSettings(replica_count=1, coordinator_count=1, gateway=False)
    with LocalCluster(tmp_path / "cluster", messages.append) as cluster:
        with expect_error("import_failed"):
            cluster.up(corpus, settings, image_file)
        assert {node.state for node in cluster.get_status().nodes} == {"stopped"}
        corpus.write_text('{"id": "1", "text": "First."}\n{"id": "2", "text": "Second."}\n')
        cluster.up(image_file=image_file)
        assert messages[-1] == "Imported 2 documents."


def test_one_running_node_protects_all_ports_of_its_cluster():
    with reserve_addresses(9) as addresses:
        running_node = socket.create_server(parse_address(addresses[-1]))
    with running_node, reserve_addresses(3, parse_address(addresses[0])[1]) as other_addresses:
        assert set(addresses).isdisjoint(other_addresses)


def test_ports_avoid_the_kernels_ephemeral_range(monkeypatch, tmp_path):
    range_file = tmp_path / "ip_local_port_range"
    range_file.write_text("14000\t60999\n")
    monkeypatch.setattr("fedanswer.cluster.ports.EPHEMERAL_RANGE_FILE", range_file)
    for _ in range(20):
        with reserve_addresses(20) as addresses:
            assert parse_address(addresses[-1])[1] < 14000

"""A later `cluster up` keeps votes and edits, and notices every change of a source."""

import os
import stat
from unittest import mock

import pytest
from msgspec.structs import replace

from benchmarks.faults.injection import pause_nodes
from fedanswer.cluster import corpus, provisioning
from fedanswer.cluster.planning import plan_topology
from fedanswer.cluster.settings import ClusterSettings, Layout, Node
from fedanswer.common.config import read_config
from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.member.governance.changes import PolicyChanges
from fedanswer.member.silo.config import SiloConfig
from fedanswer.platform.config import ReplicaConfig
from tests.consortium import MEASUREMENT
from tests.governance.commands import invoke_command
from tests.support import expect_error


@pytest.fixture
def layout(tmp_path):
    return Layout(tmp_path / "cluster")


@pytest.fixture
def topology(layout):
    with plan_topology(ClusterSettings(quorum=2), ["a", "b", "c"], None) as planned:
        provisioning.provision_cluster(layout, planned, MEASUREMENT)
        return planned


def reopen_cluster(layout, previous, **changes):
    topology = replace(previous, settings=replace(previous.settings, **changes))
    provisioning.provision_cluster(layout, topology, MEASUREMENT, previous, changes)
    return PolicyChain.read(layout.policy_file).current


def test_voted_quorum_changes_only_if_it_is_given(layout, topology):
    chain = PolicyChain.read(layout.policy_file)
    provisioning._append_policy(layout, topology, chain, PolicyChanges(values={"quorum": 3}))
    chain.write(layout.policy_file)
    policy = reopen_cluster(layout, topology, population=777)
    assert (policy.quorum, policy.population) == (3, 777)
    assert reopen_cluster(layout, topology, quorum=2).quorum == 2


def test_sars_are_excluded_until_a_mode_is_given_which_keeps_a_members_rules(layout, topology):
    config_file = layout.get_config_file(Node("a", "silo"))

    def read_disclosure():
        return read_config(config_file, SiloConfig).disclosure

    assert (read_disclosure().excluded_types, read_disclosure().mode) == ({"sar"}, "excerpt")
    edited = replace(read_disclosure(), sar="excerpt", withhold_phrases=("Project Elm",))
    provisioning._set_config_field(config_file, "disclosure", edited)
    reopen_cluster(layout, topology, quorum=1)
    assert read_disclosure() == edited
    reopen_cluster(layout, topology, sar="match_only")
    assert (read_disclosure().excluded_types, read_disclosure().mode) == (set(), "match_only")
    assert read_disclosure().withhold_phrases == edited.withhold_phrases


def test_failed_archive_leaves_the_policy_unchanged(layout, topology, tmp_path):
    (tmp_path / "file").touch()
    archives = [str(tmp_path / "file/first"), str(tmp_path / "second")]
    with pytest.raises(FedanswerError):
        reopen_cluster(layout, topology, quorum=1, archives=archives)
    assert PolicyChain.read(layout.policy_file).current.quorum == 2


def test_edited_archives_survive_another_change(layout, topology, tmp_path):
    config_file = layout.get_config_file(Node("replica-1", "replica"))
    archives = [str(tmp_path / name) for name in ("first", "second")]
    provisioning._set_config_field(config_file, "archives", archives)
    reopen_cluster(layout, topology, daily_limit=5000, archive_after_s=60)
    assert config_file.stat().st_mode & stat.S_IROTH  # A confined node has another UID.
    config = read_config(config_file, ReplicaConfig)
    assert (config.archives, config.archive_after_s) == (archives, 60)


@pytest.mark.usefixtures("topology")
def test_moved_file_and_restored_version_are_imported(layout, tmp_path, monkeypatch):
    admin = mock.Mock(**{"get_status.return_value.missing_imports": []})
    monkeypatch.setattr(corpus.SiloAdmin, "from_config", lambda _: admin)
    monkeypatch.setattr(corpus, "_import_entry", import_source := mock.Mock(return_value=1))
    (source := tmp_path / "corpus/a").mkdir(parents=True)
    (source / "notes.jsonl").touch()
    (source.parent / "removed-member.jsonl").touch()

    def count_imports():
        corpus.import_corpus(layout, source.parent, print)
        return import_source.call_count

    assert [count_imports(), count_imports()] == [1, 1]
    os.renames(source / "notes.jsonl", source / "restricted/notes.jsonl")
    assert count_imports() == 2
    os.renames(source / "restricted/notes.jsonl", source / "notes.jsonl")
    assert count_imports() == 3


def test_directories_whose_names_differ_after_a_period_are_not_merged(tmp_path):
    for name in ("St. Louis Bank", "St. Paul Bank"):
        (tmp_path / name).mkdir()
    with expect_error("invalid_silo_name"):
        corpus.list_sources(tmp_path)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(dict.fromkeys("abc", ()), replica_count=1, coordinator_count=1)


def test_status_fails_just_after_a_replica_is_paused(cluster):
    options = {
        "chain": cluster.layout.policy_file,
        "coordinator": cluster.topology.coordinator_urls[0],
    }
    invoke_command("policy", "status", **options, timeout_s=60)
    with pause_nodes(cluster, "replica-0"), expect_error("unavailable"):
        invoke_command("policy", "status", **options)


def test_mistyped_archive_leaves_a_running_cluster_running(cluster, image_file, tmp_path):
    (tmp_path / "file").touch()
    archives = [str(tmp_path / "file/first"), str(tmp_path / "second")]
    with expect_error("io_error"):
        cluster.up(None, replace(cluster.topology.settings, archives=archives), image_file)
    assert "stopped" not in {node.state for node in cluster.get_status().nodes}


def test_removed_member_is_not_started(cluster, image_file):
    cluster.down()
    chain, changes = (
        PolicyChain.read(cluster.layout.policy_file),
        PolicyChanges(removed_members=["c"]),
    )
    provisioning._append_policy(cluster.layout, cluster.topology, chain, changes)
    chain.write(cluster.layout.policy_file)
    cluster.up(image_file=image_file)
    assert [cluster.get_node(name).state for name in "abc"] == ["ready", "ready", "stopped"]

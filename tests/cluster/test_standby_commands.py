"""`cluster up --standby`, whose silo.toml reaches the active process."""

import math
import shutil
import signal

import pytest
from msgspec.structs import replace

from fedanswer import Client, RefusalError, SiloAdmin
from fedanswer.common.config import read_config
from fedanswer.member.silo.admin.control_changes import notify_silo
from fedanswer.member.silo.admin.release_report import report_releases
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.trust import TrustDirectory
from tests.cluster.pairs import CORPUS, MEMBER, NODES, create_document, format_account
from tests.governance.commands import invoke_command
from tests.support import expect_error, run_command, wait_until

DAILY_LIMIT = 300
PRIMARY, STANDBY = (node.name for node in NODES)


@pytest.fixture
def cluster(start_cluster):
    corpus = CORPUS | {"alder": [create_document(99)]}
    return start_cluster(
        corpus, standby=True, word_vectors=False, quorum=1, daily_limit=DAILY_LIMIT
    )


@pytest.fixture
def silo(cluster):
    return SiloAdmin.from_config(cluster.get_silo_config_path(MEMBER))


def get_roles(cluster):
    return [(node.role, node.state) for node in map(cluster.get_node, (PRIMARY, STANDBY))]


def wait_for_takeover(cluster, name):
    wait_until(lambda: ((node := cluster.get_node(name)).role, node.state) == ("silo", "ready"))


def count_citations(client, index, investigator="alice"):
    answer = client.ask(
        f"account {format_account(index)}", investigator=investigator, wait_for_all=True
    )
    return sum(citation.silo == MEMBER for citation in answer.citations)


def test_takeovers_and_moves_back_exceed_no_limit_and_cite_nothing_retracted(
    cluster, silo, same_utc_day
):
    assert get_roles(cluster) == [("silo", "ready"), ("standby", "ready")]
    active, passive, citation_count = PRIMARY, STANDBY, 0
    with Client.from_profile(cluster.get_profile_path("alder")) as client:
        for index, number in enumerate([signal.SIGKILL, signal.SIGSTOP, None, signal.SIGKILL], 1):
            silo.import_documents([create_document(index)])
            assert count_citations(client, index, "bob") == 1
            silo.retract_documents([f"D-{index}"])
            citation_count += sum(count_citations(client, 0) for _ in range(40))
            if number:
                cluster.signal_node(active, number)
            else:
                invoke_command("silo", "switch-over", config=cluster.get_silo_config_path(MEMBER))
            wait_for_takeover(cluster, passive)
            assert count_citations(client, index, "bob") == 0
            cluster.start_node(active)
            assert (cluster.get_node(active).role, cluster.get_status().ready) == ("standby", True)
            active, passive = passive, active
        with pytest.raises(
            RefusalError, check=lambda error: error.code == "release_limit_exceeded"
        ):
            for _ in range(DAILY_LIMIT):
                citation_count += count_citations(client, 0)
    assert DAILY_LIMIT * 0.57 < citation_count <= DAILY_LIMIT
    releases = report_releases(silo.config, 0, math.inf)
    assert sum(len(row.references) for row in releases) >= citation_count + 4


def test_commands_of_silo_toml_reach_a_standby_that_has_its_own_files(cluster, silo, tmp_path):
    config_file = cluster.get_silo_config_path(MEMBER)
    standby = read_config(cluster.layout.get_config_file(NODES[1]), SiloConfig)
    for name in ("key_file", "trust_directory", "data_directory"):
        assert not getattr(standby, name).samefile(getattr(silo.config, name))
    cluster.kill_node(PRIMARY)
    wait_for_takeover(cluster, STANDBY)
    with Client.from_profile(cluster.get_profile_path("alder")) as client:
        assert count_citations(client, 0, "carol") == 1
        silo.set_block("alder")
        assert count_citations(client, 0) == 0
    assert "carol" in run_command("silo", "export-log", "--config", config_file, check=True).stdout
    options = {"config": config_file, "investigator": "erin"}
    invoke_command("silo", "issue", output=tmp_path / "erin.toml", **options)
    invoke_command("silo", "revoke", **options)
    invoke_command("silo", "pause", config=config_file)
    assert silo.get_status().state == "paused"
    assert list(standby.trust_directory.glob("issued/*"))
    assert TrustDirectory(standby.trust_directory).read_controls().revocations
    with expect_error("unavailable"):  # A takeover has followed the command's edit.
        notify_silo(silo.config, 60)


def test_cluster_reopens_with_the_process_that_was_active(cluster, silo, image_file):
    cluster.kill_node(PRIMARY)
    wait_for_takeover(cluster, STANDBY)
    silo.import_documents([create_document(1)])
    cluster.down()
    cluster.up(image_file=image_file)
    assert get_roles(cluster) == [("standby", "ready"), ("silo", "ready")]
    assert sorted(silo.list_documents()) == ["D-0", "D-1"]


def test_stale_standby_takes_over_only_by_force_and_then_names_what_it_lacks(cluster, silo):
    cluster.stop_node(STANDBY)
    silo.import_documents([create_document(1)])
    cluster.kill_node(PRIMARY)
    shutil.rmtree(silo.config.data_directory)
    for name in (STANDBY, PRIMARY):
        cluster.start_node(name)
        assert "switch-over --force" in cluster.get_node(name).waiting_for
    invoke_command(
        "silo", "switch-over", "--force", config=cluster.layout.get_config_file(NODES[1])
    )
    assert silo.get_status().missing_imports
    silo.import_documents([create_document(1)])
    wait_until(lambda: get_roles(cluster) == [("standby", "ready"), ("silo", "ready")])
    assert sorted(silo.list_documents()) == ["D-0", "D-1"]


def test_standby_joins_a_silo_that_has_served_alone(start_cluster, image_file):
    cluster = start_cluster(CORPUS, word_vectors=False)
    cluster.up(settings=replace(cluster.topology.settings, standby=True), image_file=image_file)
    assert get_roles(cluster) == [("silo", "ready"), ("standby", "ready")]
    cluster.kill_node(PRIMARY)
    wait_for_takeover(cluster, STANDBY)
    with Client.from_profile(cluster.get_profile_path("alder")) as client:
        assert count_citations(client, 0) == 1

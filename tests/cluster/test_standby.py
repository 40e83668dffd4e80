"""Failures of a silo and its standby, each with its own trust directory, under load."""

import math
import shutil
import signal
from contextlib import closing

import pytest

from fedanswer import Client, Desk, SiloAdmin
from fedanswer.member.silo.admin.release_report import report_releases
from tests.cluster.pairs import CORPUS, MEMBER, NODES, Load, Network, SeparatePair, format_account
from tests.governance.commands import invoke_command
from tests.support import expect_error, wait_until

SETTINGS = {"standby": True, "word_vectors": False, "quorum": 1, "daily_limit": 10**6}


@pytest.fixture(scope="module")
def network():
    with closing(Network()) as network:
        yield network


@pytest.fixture(scope="module")
def pair(network, start_module_cluster):
    return SeparatePair(start_module_cluster(CORPUS, gateway=True, **SETTINGS), network)


@pytest.fixture(scope="module")
def load(pair):
    return Load(pair)


@pytest.fixture
def active(pair, load):
    """The index of the active process. The load runs during the test, and is checked after it."""
    index = pair.wait_for_sync()
    with load.run_in_background():
        load.wait_for_progress()
        yield index
        load.wait_for_progress()
    load.check_record()


def erase_machine(pair, index):
    pair.cluster.kill_node(NODES[index].name)
    shutil.rmtree(pair.configs[index].data_directory)
    shutil.rmtree(pair.configs[index].get_release_copy_directory(), ignore_errors=True)


def ask_question(cluster):
    with Client.from_profile(cluster.get_profile_path("alder")) as client:
        return client.ask(f"account {format_account(0)}", investigator="alice", wait_for_all=True)


@pytest.mark.parametrize(
    "fault", ["kill", "stop", "pause", "isolation", "uplink", "lost_disk", "moved_disk"]
)
def test_standby_takes_over_and_the_primary_returns_passive(network, pair, load, active, fault):
    name = NODES[active].name
    if fault in ("isolation", "uplink"):
        network.cut_links |= {name} if fault == "uplink" else {"pair", name}
    elif fault == "lost_disk":
        erase_machine(pair, active)
    elif fault == "moved_disk":  # The process lives.
        (directory := pair.configs[active].data_directory).rename(directory.with_suffix(".moved"))
    else:
        number = {"kill": signal.SIGKILL, "stop": signal.SIGTERM, "pause": signal.SIGSTOP}[fault]
        pair.cluster.signal_node(name, number)
    wait_until(lambda: pair.get_role(1 - active) == "active")
    wait_until(lambda: MEMBER in ask_question(pair.cluster).contributed)
    if fault == "stop":
        pair.cluster.stop_node(name)
    network.cut_links.clear()
    pair.start_process(active)
    assert pair.wait_for_sync() == 1 - active


def test_partition_leaves_the_primary_serving_and_its_stale_standby_passive(
    network, pair, load, active
):
    network.cut_links.add("pair")
    wait_until(lambda: getattr(pair.get_status(1 - active), "is_stale", False))
    load.wait_for_progress()
    assert "fedanswer_silo_standby_behind 1.0" in SiloAdmin(pair.configs[active]).get_metrics()
    with expect_error("out_of_sync"):
        invoke_command("silo", "standby-status", config=pair.config_files[active])
    with expect_error("out_of_sync"):
        invoke_command("silo", "switch-over", config=pair.config_files[active])
    pair.cluster.kill_node(NODES[active].name)
    network.cut_links.clear()
    pair.start_process(active)
    assert pair.wait_for_sync() == active


@pytest.mark.parametrize("fault", ["pause", "lost_disk", "damaged_segments"])
def test_failed_standby_catches_up_and_can_take_over(pair, load, active, fault):
    standby = 1 - active
    if fault == "pause":
        pair.cluster.signal_node(NODES[standby].name, signal.SIGSTOP)
    elif fault == "lost_disk":
        erase_machine(pair, standby)
    else:
        pair.cluster.kill_node(NODES[standby].name)
        for path in pair.configs[standby].collection_directory.glob("*/*"):
            path.write_bytes(bytes(path.stat().st_size))
    wait_until(lambda: pair.get_status(active).problem)
    if fault != "pause":
        load.wait_for_progress()
    pair.start_process(standby)
    assert pair.wait_for_sync() == active
    invoke_command("silo", "standby-status", config=pair.config_files[standby])
    invoke_command("silo", "switch-over", config=pair.config_files[standby])
    assert pair.wait_for_sync() == standby


def test_controls_and_threads_survive_the_primarys_machine(pair):
    cluster, active = pair.cluster, pair.wait_for_sync()
    answer = wait_until(lambda: MEMBER in (a := ask_question(cluster)).contributed and a)
    alice = Desk.from_profile(cluster.get_profile_path("alder"), "alice")
    numbers = [each.number for each in answer.citations if each.silo == MEMBER]
    thread_id = alice.send_request(answer, numbers, "Who holds this account?").id
    wait_until(lambda: next(alice.list_threads()).messages[0].delivery == "delivered")
    with expect_error("fenced"):
        SiloAdmin(pair.configs[1 - active]).set_paused(False)
    SiloAdmin(pair.configs[active]).set_paused(True)
    erase_machine(pair, active)
    wait_until(lambda: pair.get_role(1 - active) == "active")
    silo = SiloAdmin(pair.configs[1 - active])
    assert silo.get_status().state == "paused"
    silo.set_paused(False)
    desk = Desk.from_profile(cluster.layout.get_desk_profile_file(MEMBER), "dana")
    assert [thread.id for thread in pair.run_command(lambda _: [*desk.list_threads()])] == [
        thread_id
    ]
    pair.start_process(active)
    assert pair.wait_for_sync() == 1 - active


def test_release_that_a_forced_takeover_lacks_returns_with_the_old_primary(pair):
    def count_releases(index):
        return len(list(report_releases(pair.configs[index], 0, math.inf)))

    active = pair.wait_for_sync()
    pair.cluster.stop_node(NODES[standby := 1 - active].name)
    wait_until(lambda: MEMBER in ask_question(pair.cluster).contributed)
    expected_count = count_releases(active)
    pair.cluster.stop_node(NODES[active].name)
    pair.start_process(standby)
    wait_until(lambda: getattr(pair.get_status(standby), "is_stale", False))
    invoke_command("silo", "switch-over", "--force", config=pair.config_files[standby])
    with expect_error("corrupt_release_log"):
        count_releases(standby)
    pair.start_process(active)
    assert pair.wait_for_sync() == standby
    assert count_releases(standby) == expected_count


def test_link_carries_no_plaintext(network, active):
    assert len(network.pair_traffic) > 10_000
    for text in (b"got a wire", b"alder/alice", b"SQLite format"):
        assert text not in network.pair_traffic


def test_outage_of_the_stores_causes_no_takeover(network, pair):
    silo = SiloAdmin(pair.configs[pair.wait_for_sync()])
    expected_boot = silo.get_status().boot_counter
    network.cut_links |= {node.name for node in NODES}
    wait_until(lambda: silo.get_status().cause == "stores")
    network.cut_links.clear()
    wait_until(lambda: silo.get_status().state == "ready")
    assert silo.get_status().boot_counter == expected_boot

"""Failures of a silo and its standby, each with its own trust directory, under load."""

import math
import os
import shutil
from collections import Counter
from contextlib import closing
from pathlib import Path

import pytest

from fedanswer import Client, Desk, SiloAdmin
from fedanswer.member.silo.admin.release_report import report_releases
from fedanswer.member.silo.standby.pair import MAX_PEER_START_S
from fedanswer.member.silo.trust import TrustDirectory
from tests.cluster.pairs import (
    CORPUS,
    MEMBER,
    NODES,
    PRIMARY_FAULTS,
    SETTINGS,
    Load,
    Network,
    SeparatePair,
    create_document,
    format_account,
)
from tests.governance.commands import invoke_command
from tests.support import expect_error, wait_until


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


@pytest.mark.parametrize("fault", PRIMARY_FAULTS)
def test_standby_takes_over_and_the_primary_returns_passive(pair, active, fault):
    pair.start_fault(active, fault)
    try:
        wait_until(lambda: pair.get_role(1 - active) == "active")
        wait_until(lambda: MEMBER in ask_question(pair.cluster).contributed)
    finally:
        pair.end_fault(active, fault)
    assert pair.wait_for_sync() == 1 - active


def test_stalled_primary_resumes_if_its_standby_cannot_reach_the_stores(pair, active):
    pair.start_fault(standby := 1 - active, "uplink")
    pair.start_fault(active, "hung_loop")
    try:
        wait_until(lambda: pair.get_role(standby) == "starting")
        pair.get_fault_link(active).unlink()
        wait_until(lambda: pair.get_role(active) == "active", timeout_s=MAX_PEER_START_S - 1)
        wait_until(lambda: MEMBER in ask_question(pair.cluster).contributed)
    finally:
        pair.end_fault(active, "hung_loop")


def test_process_that_becomes_passive_keeps_no_segment_of_its_boot_open(pair):
    pair.start_fault(active := pair.wait_for_sync(), "switch_over")
    assert pair.wait_for_sync() == 1 - active
    [pid] = pair.cluster.get_node(NODES[active].name).pids
    paths = map(os.path.realpath, Path(f"/proc/{pid}/fd").iterdir())
    assert max(Counter(path for path in paths if ".segment" in path).values()) == 1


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


@pytest.mark.parametrize(
    "fault", ["pause", "lost_disk", "damaged_segments", "EIO", "ENOSPC", "hung_disk"]
)
def test_failed_standby_catches_up_and_can_take_over(pair, load, active, fault):
    standby = 1 - active
    if fault == "damaged_segments":
        pair.cluster.kill_node(NODES[standby].name)
        for path in pair.configs[standby].collection_directory.glob("*/*"):
            path.write_bytes(bytes(path.stat().st_size))
    else:
        pair.start_fault(standby, fault)
    wait_until(lambda: pair.get_status(active).problem)
    if fault != "pause":
        load.wait_for_progress()
    pair.end_fault(standby, fault)
    assert pair.wait_for_sync() == active
    invoke_command("silo", "standby-status", config=pair.config_files[standby])
    invoke_command("silo", "switch-over", config=pair.config_files[standby])
    assert pair.wait_for_sync() == standby


def send_request(cluster):
    """Return the ID of a new thread, once the member has acknowledged it."""
    answer = wait_until(lambda: MEMBER in (a := ask_question(cluster)).contributed and a)
    alice = Desk.from_profile(cluster.get_profile_path("alder"), "alice")
    numbers = [each.number for each in answer.citations if each.silo == MEMBER]
    thread_id = alice.send_request(answer, numbers, "Who holds this account?").id
    wait_until(lambda: alice.get_thread(thread_id).messages[0].delivery == "delivered")
    return thread_id


def list_threads(pair):
    desk = Desk.from_profile(pair.cluster.layout.get_desk_profile_file(MEMBER), "dana")
    threads = pair.run_command(lambda _: [*desk.list_threads()])
    return sorted({thread.id for thread in threads})  # One that changes between pages repeats.


def test_segment_that_is_overwritten_on_a_running_standby_is_sent_again(pair):
    standby = 1 - pair.wait_for_sync()
    SiloAdmin(pair.configs[1 - standby]).compact_documents()
    pair.run_command(lambda silo: silo.import_documents([create_document(0)]))
    path = max(pair.configs[standby].collection_directory.glob("segments/*"), key=os.path.getsize)
    content = path.read_bytes()
    path.write_bytes(bytes(len(content)))
    wait_until(lambda: path.read_bytes() == content)


def test_controls_and_threads_survive_the_primarys_machine(pair):
    active, thread_id = pair.wait_for_sync(), send_request(pair.cluster)
    with expect_error("fenced"):
        SiloAdmin(pair.configs[1 - active]).set_paused(False)
    SiloAdmin(pair.configs[active]).set_paused(True)
    SiloAdmin(pair.configs[active]).set_block("alder")
    erase_machine(pair, active)
    wait_until(lambda: pair.get_role(1 - active) == "active")
    silo = SiloAdmin(pair.configs[1 - active])
    assert silo.get_status().state == "paused"
    silo.set_paused(False)
    wait_until(lambda: ask_question(pair.cluster).audit.outcomes.get(MEMBER) == "blocked")
    silo.set_block("alder", False)
    assert list_threads(pair) == [thread_id]
    pair.start_process(active)
    assert pair.wait_for_sync() == 1 - active


def test_veto_of_all_code_causes_no_takeover_and_holds_after_one(pair):
    active, measurement = pair.wait_for_sync(), ask_question(pair.cluster).audit.measurement
    SiloAdmin(pair.configs[active]).set_veto(measurement)
    trust = TrustDirectory(pair.configs[1 - active].trust_directory)
    wait_until(lambda: trust.read_controls().vetoed_measurements)
    wait_until(lambda: SiloAdmin(pair.configs[active]).get_status().cause == "stores")
    assert pair.wait_for_sync() == active
    erase_machine(pair, active)
    silo = SiloAdmin(pair.configs[1 - active])
    wait_until(lambda: all(link.error for link in pair.run_command(SiloAdmin.get_status).links))
    assert MEMBER not in ask_question(pair.cluster).contributed
    pair.run_command(lambda _: silo.set_veto(measurement, False))
    wait_until(lambda: MEMBER in ask_question(pair.cluster).contributed)
    pair.start_process(active)
    assert pair.wait_for_sync() == 1 - active


def test_releases_and_threads_that_a_forced_takeover_lacks_return_with_the_old_primary(pair):
    def count_releases(index):
        return len(list(report_releases(pair.configs[index], 0, math.inf)))

    active = pair.wait_for_sync()
    pair.cluster.stop_node(NODES[standby := 1 - active].name)
    thread_id = send_request(pair.cluster)
    expected_count = count_releases(active)
    pair.cluster.stop_node(NODES[active].name)
    pair.start_process(standby)
    wait_until(lambda: getattr(pair.get_status(standby), "is_stale", False))
    invoke_command("silo", "switch-over", "--force", config=pair.config_files[standby])
    with expect_error("corrupt_release_log"):
        count_releases(standby)
    assert thread_id not in list_threads(pair)
    pair.start_process(active)
    assert pair.wait_for_sync() == standby
    assert count_releases(standby) == expected_count
    assert thread_id in list_threads(pair)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="The ledger has no votes")
def test_forced_takeover_knows_a_vote_of_the_lost_machine(pair, tmp_path):
    def sign_proposal(index, top_k):
        path, chain = tmp_path / f"proposal-{top_k}", pair.cluster.layout.policy_file
        invoke_command("policy", "propose", path, chain=chain, top_k=top_k)
        output = path.with_suffix(".signature")
        invoke_command("policy", "sign", path, config=pair.config_files[index], output=output)

    active = pair.wait_for_sync()
    pair.cluster.stop_node(NODES[standby := 1 - active].name)
    send_request(pair.cluster)  # Its release makes the standby stale.
    sign_proposal(active, top_k=4)
    pair.cluster.stop_node(NODES[active].name)
    pair.start_process(standby)
    wait_until(lambda: getattr(pair.get_status(standby), "is_stale", False))
    invoke_command("silo", "switch-over", "--force", config=pair.config_files[standby])
    try:
        with expect_error("already_signed"):
            sign_proposal(standby, top_k=5)
    finally:
        pair.start_process(active)
        assert pair.wait_for_sync() == standby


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

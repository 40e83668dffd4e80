"""A takeover changes nothing that a member can observe, even after damage to the standby."""

import math
import random
import shutil
from contextlib import closing, suppress

import pytest

from fedanswer import SiloAdmin
from fedanswer.common.errors import FedanswerError
from fedanswer.member.silo.admin.release_report import report_releases
from fedanswer.member.silo.standby.log_files import MAX_MESSAGE_BYTES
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
    read_machine,
)
from tests.cluster.test_standby import ask_question, list_threads, send_request
from tests.governance.commands import invoke_command
from tests.support import expect_error, wait_until

DAMAGES = {
    "deleted": lambda path: path.unlink(),
    "truncated": lambda path: path.write_bytes(path.read_bytes()[:20]),
    "flipped": lambda path: path.write_bytes(flip_bit(path.read_bytes())),
}


def flip_bit(content):
    index = min(40, len(content) - 1)
    return content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :]


@pytest.fixture(scope="module")
def proposal_files(tmp_path_factory):
    directory = tmp_path_factory.mktemp("proposals")
    return [directory / f"proposal-{index}" for index in range(2)]


def sign_proposal(pair, index, proposal_file, *flags):
    (output := proposal_file.with_suffix(".signature")).unlink(missing_ok=True)
    options = {"config": pair.config_files[index], "output": output}
    invoke_command("policy", "sign", proposal_file, *flags, **options)


def list_signable_proposals(pair, index, proposal_files):
    """Return the indexes of those that the member can sign without --supersede."""
    indexes = []
    for proposal_index, path in enumerate(proposal_files):
        try:
            sign_proposal(pair, index, path)
            indexes.append(proposal_index)
        except FedanswerError as error:
            assert error.code == "already_signed"
    return indexes


@pytest.fixture(scope="module")
def network():
    with closing(Network(is_recording=False)) as network:
        yield network


@pytest.fixture(scope="module")
def pair(start_module_cluster, network, proposal_files, tmp_path_factory):
    """Its active process has run each command that writes a file."""
    pair = SeparatePair(start_module_cluster(CORPUS, gateway=True, **SETTINGS), network)
    active, directory = pair.wait_for_sync(), tmp_path_factory.mktemp("outputs")
    config_file = pair.config_files[active]
    for top_k, path in enumerate(proposal_files, 4):
        invoke_command(
            "policy", "propose", path, chain=pair.cluster.layout.policy_file, top_k=top_k
        )
    sign_proposal(pair, active, proposal_files[0])
    options = {"config": config_file, "investigator": "erin"}
    invoke_command("silo", "issue", output=directory / "erin.toml", **options)
    invoke_command("silo", "revoke", **options)
    other_config_file = pair.cluster.get_silo_config_path("alder")
    invoke_command(
        "silo", "revoke", "--allow-unknown", config=other_config_file, investigator="eve"
    )
    invoke_command("silo", "backup", directory / "backup", config=config_file)
    TrustDirectory(pair.configs[active].trust_directory).record_store_loss()
    send_request(pair.cluster)
    return pair


@pytest.fixture(scope="module")
def load(pair):
    with (load := Load(pair)).run_in_background():
        load.wait_for_progress()
    return load


def observe_member(pair):
    config = pair.configs[pair.wait_for_sync()]
    silo, controls = SiloAdmin(config), TrustDirectory(config.trust_directory).read_controls()
    wait_until(lambda: silo.get_status().cause in ("", "pause"))
    status = silo.get_status()
    return {
        "documents": sorted(silo.list_documents()),
        "status": (status.state, status.sources, status.retracted_count, status.has_store_loss),
        "controls": (controls.blocked_members, controls.vetoed_measurements, controls.revocations),
        "records": {
            n: c for n, c in read_machine(config).items() if "approval" in n or "issued" in n
        },
        "releases": list(report_releases(config, 0, math.inf)),
        "threads": list_threads(pair),
    }


def test_every_file_is_replicated_or_listed_as_local(pair, load):
    wait_until(lambda: not pair.list_unreplicated_files(), timeout_s=30)
    config = pair.configs[pair.wait_for_sync()]
    (path := config.trust_directory / "unlisted").touch()
    try:
        assert "trust/unlisted" in pair.list_unreplicated_files()
    finally:
        path.unlink()


def test_member_signs_no_second_proposal_on_either_machine(pair, proposal_files):
    for index in range(2):
        with expect_error("already_signed"):
            sign_proposal(pair, index, proposal_files[1])


@pytest.fixture
def unsigned_pair(pair, proposal_files):
    """The pair without a vote. A running standby would restore the deleted record."""
    paths = [config.trust_directory / "approval-3.json" for config in pair.configs]
    active = pair.wait_for_sync()
    assert paths[active].exists()
    pair.cluster.stop_node(NODES[1 - active].name)
    for path in paths:
        path.unlink()
    pair.start_process(1 - active)
    assert pair.wait_for_sync() == active
    yield pair
    sign_proposal(pair, pair.wait_for_sync(), proposal_files[0], "--supersede")


def test_split_pair_signs_only_on_the_active_machine(unsigned_pair, proposal_files):
    standby = 1 - (active := (pair := unsigned_pair).wait_for_sync())
    pair.start_fault(standby, "partition")
    try:
        with expect_error("unavailable"):
            sign_proposal(pair, standby, proposal_files[0])
        sign_proposal(pair, active, proposal_files[1])
    finally:
        pair.end_fault(standby, "partition")
    for index in (standby, active):
        assert list_signable_proposals(pair, index, proposal_files) == [1]


def test_vote_without_the_stores_reaches_both_machines(unsigned_pair, network, proposal_files):
    standby = 1 - (active := (pair := unsigned_pair).wait_for_sync())
    network.cut_links |= {node.name for node in NODES}
    try:
        pair.cluster.kill_node(NODES[active].name)
        pair.start_process(active)
        wait_until(lambda: pair.get_role(active))
        sign_proposal(pair, standby, proposal_files[1])
        assert list_signable_proposals(pair, active, proposal_files) == [1]
    finally:
        network.cut_links.clear()


@pytest.mark.usefixtures("same_utc_day")
def test_usage_is_equal_after_a_switch_over_to_a_fenced_machine(pair):
    standby = 1 - (active := pair.wait_for_sync())
    wait_until(lambda: MEMBER in ask_question(pair.cluster).contributed)
    pair.start_fault(active, "pause")
    wait_until(lambda: pair.get_role(standby) == "active")
    pair.end_fault(active, "pause")
    expected_usage = get_usage(pair)
    pair.start_fault(standby, "switch_over")
    assert get_usage(pair) == expected_usage


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.usefixtures("same_utc_day")
def test_takeover_after_damage_to_the_standby_changes_nothing(pair, load, seed):
    generator, standby = random.Random(seed), 1 - pair.wait_for_sync()
    is_stopped, fault = seed == 1, ("switch_over", "kill")[seed % 2]
    with load.run_in_background():
        load.wait_for_progress()
        if is_stopped:
            pair.cluster.stop_node(NODES[standby].name)
        damage_standby(pair.configs[standby], generator)
        pair.start_process(standby)
        load.wait_for_progress()
    wait_until(lambda: not pair.list_unreplicated_files(), timeout_s=60)
    check_takeover(pair, fault)
    load.check_record()


@pytest.mark.parametrize("seed", [0, 1, 4, 5])
@pytest.mark.usefixtures("same_utc_day")
def test_takeover_after_random_faults_and_votes_changes_nothing(pair, load, proposal_files, seed):
    generator, standby = random.Random(seed), 1 - (active := pair.wait_for_sync())
    index = (active, standby)[seed % 2]
    faults = PRIMARY_FAULTS if index == active else ("kill", "pause", "partition", "lost_disk")
    fault = "damage" if generator.random() < 0.25 else generator.choice(faults)
    with load.run_in_background():
        load.wait_for_progress()
        send_request(pair.cluster)
        if index == standby and fault != "damage":
            pair.start_fault(index, fault)
        vote = generator.randrange(len(proposal_files))
        sign_proposal(pair, active, proposal_files[vote], "--supersede")
        if fault == "damage":
            (damage_active if index == active else damage_standby)(pair.configs[index], generator)
        elif index == active:
            pair.start_fault(index, fault)
            wait_until(lambda: pair.get_role(standby) == "active")
        pair.end_fault(index, fault)
        load.wait_for_progress()
    # The active process keeps its own damaged logs until it is the standby.
    prefix = "trust/" if (index, fault) == (active, "damage") else ""
    wait_until(lambda: not any(n.startswith(prefix) for n in pair.list_unreplicated_files()), 60)
    check_takeover(pair, generator.choice(["switch_over", "kill"]))
    assert list_signable_proposals(pair, pair.wait_for_sync(), proposal_files) == [vote]
    load.check_record()


def check_takeover(pair, fault):
    standby = 1 - (active := pair.wait_for_sync())
    expected, expected_usage = observe_member(pair), get_usage(pair)
    pair.start_fault(active, fault)
    wait_until(lambda: pair.get_role(standby) == "active")
    pair.end_fault(active, fault)
    assert observe_member(pair) == expected
    usage = get_usage(pair)
    assert all(usage[name] >= count for name, count in expected_usage.items())
    assert usage == expected_usage or fault == "kill"


def test_takeovers_after_damage_to_the_active_machine_change_nothing(pair, load):
    wait_until(lambda: not pair.list_unreplicated_files(), timeout_s=60)
    generator, expected, active = random.Random(0), observe_member(pair), pair.wait_for_sync()
    damage_active(pair.configs[active], generator)
    for _ in range(2):
        pair.start_fault(pair.wait_for_sync(), "switch_over")
        assert observe_member(pair) == expected


def damage_standby(config, generator):
    directories = {"trust": config.trust_directory, "data": config.data_directory}
    for name, content in read_machine(config).items():
        prefix, _, relative_path = name.partition("/")
        if content and generator.random() < 0.7:
            damage_file(directories[prefix] / relative_path, generator)


def damage_active(config, generator):
    for directory in (config.release_log_directory, config.thread_directory):
        for path in sorted(directory.glob("*.records")):
            damage_file(path, generator)
    for pattern in ("approval-*", "issued/*"):
        for path in config.trust_directory.glob(pattern):
            DAMAGES["truncated"](path)


def damage_file(path, generator):
    with suppress(FileNotFoundError):  # A commit has removed it.
        DAMAGES[generator.choice(sorted(DAMAGES))](path)


def get_usage(pair):
    return SiloAdmin(pair.configs[pair.wait_for_sync()]).get_usage()


def test_large_merge_reaches_the_standby_between_imports(pair):
    silo, generator = SiloAdmin(pair.configs[pair.wait_for_sync()]), random.Random(0)
    documents = [{"id": f"L-{n}", "text": generator.randbytes(4000).hex()} for n in range(600)]
    silo.import_documents(documents)
    silo.delete_documents(["L-0"])
    silo.compact_documents()
    assert silo.get_status().disk_bytes > MAX_MESSAGE_BYTES
    wait_until(lambda: not pair.list_unreplicated_files(), timeout_s=60)
    silo.delete_documents([each["id"] for each in documents[1:]])


def test_process_whose_disk_vanishes_gives_its_late_standby_every_log(pair):
    standby = 1 - (active := pair.wait_for_sync())
    pair.cluster.stop_node(NODES[standby].name)
    thread_id = send_request(pair.cluster)
    expected_releases = list(report_releases(pair.configs[active], 0, math.inf))
    pair.start_fault(active, "moved_disk")
    pair.start_process(standby)
    wait_until(lambda: pair.get_role(standby) == "active")
    pair.end_fault(active, "moved_disk")
    observed = observe_member(pair)
    assert observed["releases"] == expected_releases
    assert thread_id in observed["threads"]


def test_accepted_store_loss_stays_accepted(pair):
    active = pair.wait_for_sync()
    TrustDirectory(pair.configs[active].trust_directory).accept_store_loss()
    pair.start_fault(active, "switch_over")
    assert not SiloAdmin(pair.configs[1 - active]).get_status().has_store_loss


def test_pause_that_failed_on_the_standby_ends_with_the_active_silos_resume(pair):
    standby = 1 - (active := pair.wait_for_sync())
    with expect_error("fenced"):
        SiloAdmin(pair.configs[standby]).set_paused(True)
    for is_paused in (True, False):
        SiloAdmin(pair.configs[active]).set_paused(is_paused)
    pair.start_fault(active, "switch_over")
    wait_until(lambda: SiloAdmin(pair.configs[standby]).get_status().state == "ready", timeout_s=30)


def test_takeover_removes_the_staged_files(pair):
    standby = 1 - (active := pair.wait_for_sync())
    (directory := pair.configs[standby].data_directory / "incoming").mkdir(exist_ok=True)
    (directory / "documents+segments+0.segment").write_text(create_document(0)["text"])
    pair.start_fault(active, "switch_over")
    wait_until(lambda: not directory.exists(), timeout_s=30)


def test_forced_empty_standby_gets_the_documents_and_older_releases_of_its_peer(pair, load):
    standby = 1 - (active := pair.wait_for_sync())
    ask_question(pair.cluster)
    expected = observe_member(pair)
    for index in (standby, active):
        pair.cluster.stop_node(NODES[index].name)
    shutil.rmtree(pair.configs[standby].data_directory)
    shutil.rmtree(pair.configs[standby].get_release_copy_directory(), ignore_errors=True)
    pair.start_process(standby)
    wait_until(lambda: getattr(pair.get_status(standby), "is_stale", False))
    invoke_command("silo", "switch-over", "--force", config=pair.config_files[standby])
    (pair.configs[standby].release_log_directory / "29990101T000000.000000Z.records").touch()
    pair.start_process(active)
    assert pair.wait_for_sync() == standby
    assert observe_member(pair) == expected

"""The member guide's upgrade and key rotation, on a pair under load."""

import os
import re
import shutil
from contextlib import closing

import pytest

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.member.silo.key_rotation import get_next_key_file
from tests.cluster.pairs import CORPUS, NODES, SETTINGS, Load, Network, SeparatePair
from tests.compatibility.next_release import write_next_release
from tests.deployment.machines import REPOSITORY, create_environment, run_shell
from tests.governance.commands import invoke_command
from tests.support import wait_until

GUIDE = (REPOSITORY / "docs/member-guide.md").read_text()


@pytest.fixture(scope="module")
def pair(start_module_cluster):
    with closing(Network()) as network:
        yield SeparatePair(start_module_cluster(CORPUS, **SETTINGS), network)


@pytest.fixture(scope="module")
def load(pair):
    return Load(pair)


def run_section(pair, index, heading, directory, **variables):
    """Run the section's code block on the machine of process `index`."""
    block = re.search(rf"## {heading}\n.*?```sh\n(.*?)```", GUIDE, re.DOTALL)[1]
    config_file = str(pair.config_files[index])
    environment = create_environment(FEDANSWER_SILO_CONFIG=config_file, **variables)
    run_shell(block, cwd=directory, env=environment)


def rotate_keys(pair, directory, copy_next_key):
    cluster, active = pair.cluster, pair.wait_for_sync()
    run_section(pair, active, "Replace your keys", directory)
    next_key_file = get_next_key_file(pair.configs[active])
    copy_next_key(next_key_file, get_next_key_file(pair.configs[1 - active]))
    proposal_file, chain_file = directory / "proposal", cluster.layout.policy_file
    options = {"chain": chain_file, "coordinator": cluster.topology.coordinator_urls[0]}
    update = {"update_member": directory / "new-keys.json"}
    invoke_command("policy", "propose", proposal_file, **options, **update)
    config_files = cluster.get_silo_config_path("alder"), pair.config_files[active]
    signature_files = [directory / f"signature-{index}" for index in range(2)]
    for config_file, signature_file in zip(config_files, signature_files, strict=True):
        invoke_command("policy", "sign", proposal_file, config=config_file, output=signature_file)
    invoke_command("policy", "apply", proposal_file, *signature_files, **options)
    wait_until(lambda: not next_key_file.exists())


@pytest.mark.parametrize("standby_state", ["running", "disconnected", "without_key"])
def test_standby_follows_a_key_rotation_or_is_reported(pair, load, tmp_path, standby_state):
    standby = 1 - (active := pair.wait_for_sync())

    def copy_next_key(source, destination):
        if standby_state == "disconnected":
            pair.start_fault(standby, "partition")
            wait_until(lambda: pair.get_status(standby).is_stale)
        if standby_state != "without_key":
            shutil.copy(source, destination)

    rotate_keys(pair, tmp_path, copy_next_key)
    if standby_state == "without_key":
        wait_until(lambda: "another key_file" in pair.get_status(active).problem)
        pair.cluster.stop_node(NODES[standby].name)
        shutil.copy(pair.configs[active].key_file, pair.configs[standby].key_file)
    pair.end_fault(standby, "partition")
    wait_until(lambda: len({PrivateKeys.read(each.key_file).seed for each in pair.configs}) == 1)
    assert pair.wait_for_sync() == active
    with load.run_in_background():
        load.wait_for_progress()
        pair.start_fault(active, "kill")
        load.wait_for_progress()
    pair.end_fault(active, "kill")
    load.check_record()


def test_pair_upgrades_to_another_build_by_switching_over(pair, load, tmp_path):
    variables, active = write_next_release(tmp_path / "release"), pair.wait_for_sync()
    with load.run_in_background():
        for standby in (1 - active, active):
            pair.cluster.stop_node(NODES[standby].name)
            pair.start_process(standby, os.environ | variables)
            assert pair.wait_for_sync() == 1 - standby
            run_section(pair, standby, "Run a standby", tmp_path, **variables)
            assert pair.wait_for_sync() == standby  # The old build also follows the new one.
            load.wait_for_progress()
    load.check_record()

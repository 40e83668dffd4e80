import json
import re
import sys
from base64 import b64encode
from shutil import copytree, ignore_patterns

import pytest

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.platform.builder import PACKAGE_DIRECTORY
from tests.deployment import investigator
from tests.deployment.guide import GUIDE, STEPS_BY_SECTION, Deployment
from tests.support import wait_until

FOUNDERS = {"first-bank", "second-bank", "third-bank"}
ASKERS = ("first-bank", "third-bank")
NEW_METRIC = "fedanswer_aggregator_answers_over_1234_ms_total{"
PRINT_METRICS = (
    "python -c \"import http.client as h; c = h.HTTPConnection('10.0.0.2:8080'); "
    "c.request('GET', '/metrics'); print(c.getresponse().read().decode())\""
)


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.create_machines()
        yield deployment


def read_answers(machine):
    path = machine.directory / investigator.ANSWERS_FILE
    complete_lines = path.read_bytes().split(b"\n")[:-1] if path.exists() else []
    return [json.loads(line) for line in complete_lines]


def read_chain(deployment):
    return PolicyChain.read(deployment.public_directory / "policy.json")


def wait_for_answers(deployment, expected_silos):
    """Wait until each asker has a new answer from `expected_silos` under the current policy."""
    version = read_chain(deployment).version
    machines = [deployment.members[name] for name in ASKERS]
    old_counts = [len(read_answers(machine)) for machine in machines]

    def find_answers(machine, old_count):
        assert not (machine.directory / "investigator.log").read_text()
        return [
            answer
            for answer in read_answers(machine)[old_count:]
            if set(answer["contributed"]) == expected_silos
            and answer["audit"]["policy_version"] == version
        ]

    wait_until(lambda: all(map(find_answers, machines, old_counts)))
    return find_answers(machines[0], old_counts[0])[-1]


def expect_refusal(machine, expected_code):
    command = f"! fedanswer ask --profile alice.toml --json '{investigator.QUESTION}'"
    assert json.loads(machine.run_command(command))["error"]["code"] == expected_code


def create_consortium(deployment):
    for section in ("create-keys", "found-the-consortium", "start-the-service"):
        deployment.run_section(section)
    for machine in deployment.members.values():
        reviewed = (machine.directory / "reviewed.txt").read_text()
        machine.environment["SERVICE_ID"] = re.search(r"Proposal digest: (\w+)", reviewed)[1]
    for section in ("start-the-silos", "create-or-rotate-the-storage-key", "check-the-service"):
        deployment.run_section(section)
    with pytest.raises(AssertionError, match="Network is unreachable"):
        deployment.members["third-bank"].run_command(PRINT_METRICS)
    machine = deployment.members["third-bank"]
    assert 'https_proxy = "http://10.0.1.1:3128"' in (machine.directory / "alice.toml").read_text()
    machine.environment["HTTPS_PROXY"] = machine.environment["PROXY"]


def add_fourth_member(deployment):
    service_id = read_chain(deployment).service_id
    machine = deployment.add_member("fourth-bank", {"outside": "10.0.0.24"}, SERVICE_ID=service_id)
    deployment.run_section("create-keys", only_machine=machine)
    deployment.run_section("add-a-member")
    wait_for_answers(deployment, FOUNDERS | {"fourth-bank"})


def upgrade_enclave_code(deployment):
    [old_measurement] = read_chain(deployment).current.measurements
    release = deployment.operator.directory / "release-2"
    copytree(PACKAGE_DIRECTORY, release / "fedanswer", ignore=ignore_patterns("__pycache__"))
    with (release / "fedanswer/enclave/aggregator/metrics.py").open("a") as file:
        file.write("LATENCY_BOUNDS_MS += (1234,)\n")
    deployment.operator.environment["PYTHONPATH"] = str(release)
    assert NEW_METRIC not in deployment.operator.run_command(PRINT_METRICS)
    deployment.run_section("upgrade-the-enclave-code")
    assert deployment.operator.run_command(PRINT_METRICS).count(NEW_METRIC) == 4
    deployment.run_section("revoke-the-old-code")
    [new_measurement] = read_chain(deployment).current.measurements
    answer = wait_for_answers(deployment, FOUNDERS | {"fourth-bank"})
    assert answer["audit"]["measurement"] == new_measurement != old_measurement


def remove_second_member(deployment):
    remaining_silos = {"first-bank", "third-bank", "fourth-bank"}
    deployment.run_section("suspend-a-member")
    answer = wait_for_answers(deployment, remaining_silos)
    assert answer["audit"]["outcomes"]["second-bank"] == "suspended"
    expect_refusal(deployment.members["second-bank"], "member_inactive")
    deployment.run_section("remove-a-member")
    assert wait_for_answers(deployment, remaining_silos)["missed_deadline"] == []
    expect_refusal(deployment.members.pop("second-bank"), "invalid_credential")
    manifest = read_chain(deployment).current.key_manifest
    assert (manifest.epoch, set(manifest.shares)) == (3, remaining_silos)
    logs = [machine.directory / "fedanswer-replica.log" for machine in deployment.replicas[:3]]
    wait_until(lambda: all('"storage_key_recovered", "epoch": 3' in p.read_text() for p in logs))


def replace_third_replica(deployment):
    lost_machine = deployment.replicas.pop(2)
    lost_machine.run_command("sudo systemctl stop fedanswer-replica fedanswer-platform")
    version = read_chain(deployment).version
    deployment.run_section("replace-a-lost-replica")
    assert read_chain(deployment).version == version


def check_public_files(deployment):
    secrets = []
    for machine in deployment.members.values():
        seed = PrivateKeys.read(machine.directory / "silo/member.key").seed
        secrets += [seed, seed.hex().encode(), b64encode(seed)]
    for machine in deployment.replicas:
        key_file = machine.directory / "platform/attestation-key.pem"
        secrets.append(re.search(rb"PRIVATE KEY-----\n.*\n(.*)", key_file.read_bytes())[1])
    for path in deployment.public_directory.iterdir():
        content = path.read_bytes()
        assert not any(secret in content for secret in secrets), path


def test_every_block_but_the_installation_names_its_machines():
    block_count = sum(bool(block) for steps in STEPS_BY_SECTION.values() for _, block, _ in steps)
    assert block_count == GUIDE.count("```sh") - 1


@pytest.mark.timeout(1200)
def test_guide_deploys_and_changes_a_consortium_with_no_failed_query(deployment):
    create_consortium(deployment)
    askers = [deployment.members[name] for name in ASKERS]
    command = [sys.executable, investigator.__file__, "ask"]
    processes = [machine.start_process("investigator", command) for machine in askers]
    wait_for_answers(deployment, FOUNDERS)

    add_fourth_member(deployment)
    upgrade_enclave_code(deployment)
    remove_second_member(deployment)
    deployment.run_section("renew-a-registration-or-the-policy")
    replace_third_replica(deployment)
    wait_for_answers(deployment, set(deployment.members))
    for process in processes:
        process.terminate()
        assert process.wait(60) == 0

    def check_saved_answers():
        for machine in askers:
            machine.run_command(
                f"python '{investigator.__file__}' fetch | cmp - {investigator.ANSWERS_FILE}"
            )

    check_saved_answers()
    deployment.run_section("restart-all-replicas")
    check_saved_answers()
    for answer in (answer for machine in askers for answer in read_answers(machine)):
        assert {match["silo"] for match in answer["matches"]} == set(answer["contributed"])
    check_public_files(deployment)
    assert deployment.completed_sections == STEPS_BY_SECTION.keys()

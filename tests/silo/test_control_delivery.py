"""A command that exits with 0 is obeyed by the running silo, and the latest start serves."""

import os
import shutil
import signal
import socket
import threading
import time
from contextlib import closing, contextmanager, suppress
from unittest import mock

import pytest
from msgspec.structs import replace

from fedanswer import Client, RefusalError, SiloAdmin
from fedanswer.cli.silo.credentials import issue_credential
from fedanswer.common.config import write_config
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.members import sign_policy
from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.encoding import decode_message
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.member.client.directory import CoordinatorApi
from fedanswer.member.governance.changes import PolicyChanges, create_successor
from fedanswer.member.silo.admin import messages
from fedanswer.member.silo.admin.transport import receive_bytes, receive_frame, send_frame
from fedanswer.member.silo.key_rotation import create_next_keys, get_next_key_file
from fedanswer.member.silo.links.connections import REJECTED_ADDRESS_ERROR
from fedanswer.member.silo.locks import ServingLock
from fedanswer.member.silo.trust import TrustDirectory
from tests.support import COMMAND, expect_error, open_process, run_command, wait_until

PHONE = "4155550134"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    documents = [{"id": "CASE-1", "text": f"The mule called from {PHONE}."}]
    corpus = dict.fromkeys(("alder", "birch", "cedar"), documents)
    return start_module_cluster(corpus, quorum=1, coordinator_count=1, replica_count=1)


def open_admin(cluster, silo="alder"):
    return SiloAdmin.from_config(cluster.get_silo_config_path(silo))


def ask_question(profile_file, **options):
    with Client.from_profile(profile_file) as client:
        return client.ask(PHONE, wait_for_all=True, **options)


def get_outcome(cluster, silo="alder"):
    return ask_question(cluster.get_profile_path("birch"), investigator="bob").audit.outcomes[silo]


def get_refusal_code(profile_file, **options):
    try:
        ask_question(profile_file, **options)
    except FedanswerError as error:
        return error.code
    return None


def find_status(config_file):
    with suppress(FedanswerError):
        return SiloAdmin.from_config(config_file).get_status()
    return None


def copy_machine(config, output_directory, **changes):
    """Return the configuration file of another machine with the files of a stopped silo."""
    paths = {name: output_directory / name for name in ("trust_directory", "data_directory")}
    for name, path in paths.items():
        shutil.copytree(getattr(config, name), path)
    copy = replace(config, admin_socket=output_directory / "admin.sock", **paths | changes)
    write_config(output_directory / "silo.toml", copy)
    return output_directory / "silo.toml"


@contextmanager
def run_silo(config_file, *options):
    with open_process([*COMMAND, "silo", "run", "--config", config_file, *options]) as process:
        yield process


def test_pause_is_obeyed_after_the_socket_is_deleted(cluster):
    admin = open_admin(cluster)
    admin.config.admin_socket.unlink()
    admin.set_paused(True)
    assert get_outcome(cluster) == "paused"
    admin.set_paused(False)
    assert get_outcome(cluster) == "contributed"


def test_standby_that_never_takes_over_hides_no_command_from_the_serving_silo(cluster, tmp_path):
    admin, log_file = open_admin(cluster), tmp_path / "standby.log"
    pid = admin.get_status().pid
    command = [*COMMAND, "silo", "run", "--config", cluster.get_silo_config_path("alder")]
    cluster.stop_node("coordinator-0")
    try:
        with (
            log_file.open("w") as log,
            open_process([*command, "--data-directory", tmp_path / "data"], stderr=log, stdout=log),
        ):
            wait_until(lambda: "silo_started" in log_file.read_text())
            with expect_error("unavailable"):
                admin.set_block("cedar")
        admin.set_paused(True)
        assert (admin.get_status().pid, admin.get_status().state) == (pid, "paused")
    finally:
        cluster.start_node("coordinator-0")
    admin.set_block("cedar", False)
    admin.set_paused(False)


def test_command_fails_if_a_running_silo_cannot_be_reached(cluster, tmp_path):
    config = replace(
        open_admin(cluster).config, trust_directory=tmp_path, admin_socket=tmp_path / "admin.sock"
    )
    with closing(ServingLock(tmp_path)) as lock:
        lock.acquire()
        with expect_error("unavailable"):
            SiloAdmin(config, timeout_s=0.3).set_paused(True)
    assert TrustDirectory(tmp_path).read_controls().is_paused


def test_command_changes_nothing_for_a_silo_of_another_release(cluster, tmp_path):
    config = replace(
        open_admin(cluster).config, trust_directory=tmp_path, admin_socket=tmp_path / "admin.sock"
    )

    def reject_request():
        with listener.accept()[0] as connection:
            connection.sendall(bytes(32))
            receive_bytes(connection, 32)
            connection.sendall(b"\1")
            receive_frame(connection)
            message = f"The payload is no {messages.Request}"
            send_frame(connection, messages.Response(b"", "malformed_message", message))

    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(config.admin_socket))
        listener.listen()
        threading.Thread(target=reject_request, daemon=True).start()
        with expect_error("wrong_release"):
            SiloAdmin(config).set_paused(True)
    assert not (tmp_path / "controls.json").exists()
    earlier_request = b"\x82\xa7command\x81\xa4type\xa9GetStatus\xb0protocol_version"
    assert decode_message(earlier_request + b"\7", messages.Request)
    with expect_error("malformed_message"):
        decode_message(earlier_request + b"\6", messages.Request)


def test_running_silo_restores_its_deleted_controls(cluster):
    admin = open_admin(cluster)
    trust = TrustDirectory(admin.config.trust_directory)
    admin.set_paused(True)
    (admin.config.trust_directory / "controls.json").unlink()
    wait_until(lambda: trust.read_controls().is_paused, timeout_s=30)
    assert get_outcome(cluster) == "paused"
    admin.set_paused(False)


def test_veto_of_a_stopped_silo_is_published_at_its_start(cluster):
    admin, profile_file = open_admin(cluster, "cedar"), cluster.get_profile_path("cedar")
    measurement = ask_question(profile_file, investigator="carol").audit.measurement
    cluster.stop_node("cedar")
    admin.set_veto(measurement)
    with run_silo(cluster.get_silo_config_path("cedar")):
        for is_vetoed, expected_code in ((True, "measurement_vetoed"), (False, None)):
            admin.set_veto(measurement, is_vetoed)
            wait_until(
                lambda code=expected_code: (
                    get_refusal_code(profile_file, investigator="carol") == code
                )
            )
    cluster.start_node("cedar")


def test_veto_of_a_stopped_silo_reaches_its_standby(start_cluster, tmp_path):
    corpus = dict.fromkeys(("birch", "cedar"), ({"id": "1", "text": f"A call from {PHONE}."},))
    cluster = start_cluster(corpus, quorum=1, coordinator_count=1, replica_count=1)
    admin, config_file = open_admin(cluster, "cedar"), cluster.get_silo_config_path("cedar")
    answer = ask_question(cluster.get_profile_path("birch"), investigator="bob")
    cluster.stop_node("cedar")
    standby_file = copy_machine(admin.config, tmp_path)
    admin.set_veto(answer.audit.measurement)
    with run_silo(config_file):
        wait_until(lambda: not TrustDirectory(admin.config.trust_directory).read_controls().pending)
        wait_until(lambda: all(link.error for link in admin.get_status().links))
    with run_silo(standby_file):
        wait_until(lambda: (status := find_status(standby_file)) and status.vetoed_measurements)
        assert get_outcome(cluster, "cedar") != "contributed"


def test_ledger_loss_is_not_judged_before_the_ledger_is_read(cluster):
    admin = open_admin(cluster)
    status = replace(admin.get_status(), boot_counter=None)
    with mock.patch.object(admin, "get_status", return_value=status), expect_error("unavailable"):
        admin.accept_ledger_loss()


def test_revocation_covers_a_profile_from_a_faster_clock_and_not_a_later_one(cluster, tmp_path):
    config_file = cluster.get_silo_config_path("alder")
    with mock.patch("time.time", return_value=time.time() + 60):
        issue_credential(config_file, tmp_path / "0.toml", "eve")
    shutil.rmtree(open_admin(cluster).config.trust_directory / "issued")  # As on another machine.
    for index in range(2):
        profile_file = tmp_path / f"{index}.toml"
        assert get_refusal_code(profile_file) is None
        options = ("--config", config_file, "--investigator", "eve", "--allow-unknown")
        assert run_command("silo", "revoke", *options).returncode == 0
        with pytest.raises(RefusalError, match="revoked"):
            ask_question(profile_file)
        issue_credential(config_file, tmp_path / f"{index + 1}.toml", "eve")


def test_earlier_start_does_not_fence_a_later_one_or_speak_for_it(cluster, tmp_path):
    config_file = cluster.get_silo_config_path("cedar")
    admin = SiloAdmin.from_config(config_file)
    cluster.stop_node("cedar")
    standby_file = copy_machine(admin.config, tmp_path)
    export = ("silo", "export-log", "--config", config_file)
    assert run_command(*export).returncode == 0
    cluster.stop_node("coordinator-0")
    with run_silo(config_file) as primary:
        wait_until(lambda: find_status(config_file))
        primary.send_signal(signal.SIGSTOP)
        cluster.start_node("coordinator-0")
        with run_silo(standby_file) as standby:
            wait_until(lambda: (status := find_status(standby_file)) and status.state == "ready")
            primary.send_signal(signal.SIGCONT)
            wait_until(lambda: primary.poll() or standby.poll())
            assert (primary.poll(), standby.poll()) == (3, None)
            result = run_command(*export)
            assert result.returncode == 1
            assert "unverified_release_log" in result.stderr
            with expect_error("fenced"):
                admin.set_block("alder")
    cluster.start_node("cedar")
    admin.set_block("alder", False)


def test_copy_of_a_silo_that_went_on_exports_no_complete_log(cluster, tmp_path):
    config = open_admin(cluster, "cedar").config
    cluster.signal_node("cedar", signal.SIGSTOP)
    try:
        standby_file = copy_machine(config, tmp_path)
    finally:
        cluster.signal_node("cedar", signal.SIGCONT)
    wait_until(lambda: get_outcome(cluster, "cedar") == "contributed")
    cluster.stop_node("cedar")
    try:
        files = cluster.get_silo_config_path("cedar"), standby_file
        results = [run_command("silo", "export-log", "--config", each) for each in files]
    finally:
        cluster.start_node("cedar")
    assert [result.returncode for result in results] == [0, 1]
    assert "unverified_release_log" in results[1].stderr


def test_silo_without_stores_stops_releasing_until_they_return(cluster):
    admin = open_admin(cluster)
    cluster.signal_node("replica-0", signal.SIGSTOP)
    try:
        wait_until(lambda: "majority of stores" in admin.get_status().waiting_for)
    finally:
        cluster.signal_node("replica-0", signal.SIGCONT)
    wait_until(lambda: cluster.get_status().ready)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_next_key_belongs_to_the_owner_of_the_key_file(cluster, tmp_path):
    config = open_admin(cluster).config
    shutil.copy(config.key_file, key_file := tmp_path / "member.key")
    os.chown(key_file, 4321, 4321)
    create_next_keys(config := replace(config, key_file=key_file))
    assert get_next_key_file(config).stat().st_uid == 4321


def test_link_to_a_delisted_address_is_closed(cluster):
    """It is the module's last test, because it leaves the silos without an aggregator."""
    admin, chain = open_admin(cluster), PolicyChain.read(cluster.layout.policy_file)
    keys = {
        name: PrivateKeys.read(open_admin(cluster, name).config.key_file)
        for name in cluster.silo_names
    }
    values = {"enclave_addresses": tuple(cluster.topology.store_addresses)}
    chain.extend([sign_policy(create_successor(chain, PolicyChanges(values=values)), keys)])
    CoordinatorApi(cluster.topology.coordinator_urls).apply_policies(chain.signed_policies)

    def list_aggregator_errors():
        return {link.error for link in admin.get_status().links if link.role == "aggregator"}

    wait_until(lambda: list_aggregator_errors() == {REJECTED_ADDRESS_ERROR}, timeout_s=60)

"""A real platform and replica, whose enclaves run `probe.py`."""

import json
import os
import signal
import ssl
import subprocess
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path
from shutil import rmtree

import pytest
from msgspec.structs import replace

from fedanswer.common.attestation.nitro import verify_document
from fedanswer.common.config import read_config, read_json, write_config
from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.encoding import decode_message
from fedanswer.operator.replica import launch_replica
from fedanswer.platform.config import PlatformConfig, ReplicaConfig
from fedanswer.platform.connection import connect_to_platform, is_platform_listening
from fedanswer.platform.messages import MAX_MESSAGE_BYTES, LaunchResponse
from tests.platform.images import write_altered_image
from tests.support import COMMAND, wait_until


def read_command_output(directory, arguments):
    return subprocess.check_output([*COMMAND, *arguments.split()], cwd=directory, text=True)


@contextmanager
def start_command(directory, arguments, **options):
    with subprocess.Popen([*COMMAND, *arguments.split()], cwd=directory, **options) as process:
        try:
            yield process
        finally:
            process.terminate()
            process.wait()


@contextmanager
def start_replica(directory):
    """Yield the operator's process and the reports of the store and the aggregator."""
    arguments = "replica run --config replica.toml --pid-file pids.json"
    with start_command(directory, arguments, stderr=subprocess.PIPE) as process:
        lines = [process.stderr.readline() for _ in range(3)]
        assert all(line.startswith(b"{") for line in lines), (lines, process.stderr.read())
        reports = {report.get("pid"): report for report in map(json.loads, lines)}
        yield process, [reports[pid] for pid in json.loads((directory / "pids.json").read_text())]


def is_running(report):
    return Path(f"/proc/{report['pid']}").exists()


@pytest.fixture(scope="module")
def directory(tmp_path_factory, image_file):
    directory = tmp_path_factory.mktemp("launch") / ("longer than a socket address " * 4)
    directory.mkdir(mode=0o700)
    probe = Path(__file__).with_name("probe.py").read_text()
    probe += f"report_confinement({str(directory / 'attestation-key.pem')!r})"
    write_altered_image(
        image_file, directory / "probe.zip", "enclave/*/__main__.py", lambda _: probe.encode()
    )
    (directory / "policy.json").write_text("[]")
    read_command_output(directory, "platform init .")
    read_command_output(
        directory,
        "replica init . --slot 0 --platform-socket platform.sock --image probe.zip "
        "--policy policy.json --store localhost:0 --aggregator localhost:0",
    )
    config = read_config(directory / "platform.toml", PlatformConfig)
    config = replace(config, quote_latency_ms=200, evidence_lifetime_s=900)
    write_config(directory / "platform.toml", config)
    environment = os.environ | {"PYTHONPATH": str(directory / "extra"), "LD_PRELOAD": "libm.so.6"}
    with start_command(
        directory, "platform run --config platform.toml", env=environment
    ) as process:
        wait_until(lambda: is_platform_listening(config.socket_file))
        yield directory
    assert process.returncode == 0
    rmtree(directory)


@pytest.fixture(scope="module")
def reports(directory):
    with start_replica(directory) as (_, reports):
        return reports


def test_quotes_carry_the_image_measurement_and_are_serial(directory, reports):
    roots = [ssl.PEM_cert_to_DER_cert((directory / "root.pem").read_text())]
    first, second = (
        verify_document(bytes.fromhex(report["quote"]), roots, time.time()) for report in reports
    )
    assert first.measurement == read_command_output(directory, "image measure probe.zip").strip()
    assert first.public_key == b"public key"
    # Both enclaves claim to be an aggregator.
    claims = [decode_message(document.user_data, dict) for document in (first, second)]
    assert sorted((each["role"], each["slot"]) for each in claims) == [
        ("aggregator", 1),
        ("store", 1),
    ]
    assert first.expires_at_s - first.issued_at_s == pytest.approx(900, abs=1)
    assert abs(first.issued_at_s - second.issued_at_s) >= 0.2


def test_enclaves_are_confined(reports):
    for report in reports:
        assert (report["is_dumpable"], report["no_new_privs"]) == (0, 1)
        assert report["core_limit"] == [0, 0]
        assert not report["reads_key"]
        assert not report["writes_image"]
    assert [report["writes_volume"] for report in reports] == [True, False]


@pytest.mark.skipif(os.getuid() != 0, reason="only root can change the UID")
def test_each_enclave_has_its_own_uid(reports):
    assert len({0, *(report["uid"] for report in reports)}) == 3


def test_enclaves_load_nothing_from_the_host(reports):
    for report in reports:
        assert not {"PYTHONPATH", "LD_PRELOAD"} & set(report["environment"])
        assert any("libc.so" in path for path in report["loaded_paths"])
        assert all(path.startswith("/proc/self/fd/5/") for path in report["loaded_paths"])


def test_enclaves_resolve_host_names(reports):
    assert reports[0]["localhost"] == "127.0.0.1"


def test_damaged_copy_of_the_image_is_replaced_before_launch(directory, reports):
    [bootstrap_file] = directory.glob("images/*/bootstrap.py")
    expected_content = bootstrap_file.read_text()
    bootstrap_file.write_text("raise SystemExit")
    with start_replica(directory):
        assert bootstrap_file.read_text() == expected_content


def test_sigterm_stops_all_enclaves_and_succeeds(directory):
    with start_replica(directory) as (process, reports):
        assert all(map(is_running, reports))
    assert process.returncode == 0
    assert not any(map(is_running, reports))


def test_replica_outlives_an_aggregator_and_fails_with_its_store(directory):
    with start_replica(directory) as (process, reports):
        os.kill(reports[1]["pid"], signal.SIGKILL)
        wait_until(lambda: reports[1]["pid"] not in read_json(directory / "pids.json", list[int]))
        store_pid, aggregator_pid = read_json(directory / "pids.json", list[int])
        assert store_pid == reports[0]["pid"] and is_running({"pid": aggregator_pid})
        os.kill(store_pid, signal.SIGKILL)
        assert process.wait() == 1
        assert not any(map(is_running, [*reports, {"pid": aggregator_pid}]))


def get_launch_error(directory, **changes):
    config = replace(read_config(directory / "replica.toml", ReplicaConfig), **changes)
    connection = connect_to_platform(config.platform_socket_file)
    with connection, pytest.raises(FedanswerError) as raised:
        launch_replica(connection, config)
    return raised.value.code


def test_volume_serves_one_replica_at_a_time(directory):
    with start_replica(directory):
        assert get_launch_error(directory) == "volume_in_use"


def test_invalid_launch_requests_are_refused(directory):
    assert get_launch_error(directory, volume="..") == "malformed_message"
    not_an_image = directory / "policy.json"
    assert get_launch_error(directory, volume="other", image_file=not_an_image) == "invalid_image"


def test_largest_and_missing_requests_stop_no_launch(directory):
    with ExitStack() as stack:
        for size in (0, 1, MAX_MESSAGE_BYTES, 4 * MAX_MESSAGE_BYTES) * 8:
            connection = stack.enter_context(connect_to_platform(directory / "platform.sock"))
            if size:
                connection.send(b"\x91" * size)
                response = decode_message(connection.recv(MAX_MESSAGE_BYTES), LaunchResponse)
                assert response.error_code == "malformed_message"
        with start_replica(directory) as (_, reports):
            assert list(map(is_running, reports)) == [True, True]


def test_init_keeps_an_existing_key(directory):
    expected_key = (directory / "attestation-key.pem").read_bytes()
    with pytest.raises(subprocess.CalledProcessError) as raised:
        read_command_output(directory, "platform init .")
    assert raised.value.returncode == 2
    assert (directory / "attestation-key.pem").read_bytes() == expected_key

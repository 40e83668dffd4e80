"""Bad input through the SDK and the command line gets a stable code, and changes no state."""

import json
import socket
from contextlib import suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from fedanswer import AsyncClient, Client
from fedanswer.common.config import parse_address, read_config
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.protocol.framing import FRAME_HEADER
from fedanswer.common.protocol.host import HostKind
from fedanswer.common.protocol.host_client import call_enclave
from fedanswer.member.client.profile import Profile, issue_profile
from fedanswer.workload.canaries import encode_needles, scan_files
from fedanswer.workload.grading import find_defect
from fedanswer.workload.questions import create_question
from tests.promises.support import ASKER, CONSORTIUM, OWNER
from tests.support import expect_error, run_command

QUESTION = create_question(CONSORTIUM, "canary", 0)
BAD_QUESTIONS = [
    pytest.param("", "invalid_question", id="empty"),
    pytest.param(" \n?!\0", "invalid_question", id="no-words"),
    pytest.param("mule " * 20_000, "question_too_long", id="long"),
    pytest.param("mule " * 2_000_000, "question_too_long", id="huge"),
]


@pytest.fixture(autouse=True)
def check_service_is_healthy(cluster):
    """Around each test: no process restarts, a saved answer stays, and all silos still answer."""
    with Client.from_profile(cluster.get_profile_path(ASKER)) as client:
        process_ids = [node.pids for node in cluster.get_status().nodes]
        saved = client.ask(QUESTION.text, investigator="alice", wait_for_all=True)
        yield
        assert [node.pids for node in cluster.get_status().nodes] == process_ids
        assert client.fetch(saved.id, investigator="alice") == saved
        answer = client.ask(QUESTION.text, investigator="alice", wait_for_all=True)
        assert (answer.missed_deadline, find_defect(QUESTION, answer)) == ([], None)


def run_client_command(profile_path, command, argument, **options):
    """Return the exit code and the error code."""
    arguments = ["--profile", profile_path, "--investigator", "alice", "--json", argument]
    result = run_command(command, *arguments, **options)
    error = json.loads(result.stdout)["error"]
    assert 10 < len(error["message"]) < 500
    return result.returncode, error["code"]


@pytest.mark.parametrize(("question", "expected_code"), BAD_QUESTIONS)
async def test_bad_question(cluster, client, question, expected_code):
    with expect_error(expected_code):
        await client.ask(question, investigator="alice")
    result = run_client_command(cluster.get_profile_path(ASKER), "ask", "-", input=question)
    assert result == (3, expected_code)


async def test_bad_arguments(client):
    for arguments, expected_code in (
        ({"question": None}, "invalid_request"),
        ({"question": "mule \ud800"}, "invalid_request"),
        ({"investigator": ""}, "invalid_request"),
        ({"investigator": "alice\nbob"}, "invalid_request"),
        ({"exclude_silos": ["no-such-bank"]}, "unknown_silo"),
        ({"question": ", ".join(f"a{n}@x.example" for n in range(65))}, "too_many_identifiers"),
    ):
        with expect_error(expected_code):
            await client.ask(**{"question": QUESTION.text, "investigator": "alice"} | arguments)


async def test_unknown_answer_id(cluster, client):
    valid_id = (await client.ask(QUESTION.text, investigator="alice")).id
    altered_ids = [
        valid_id[:index] + "ab"[character == "a"] + valid_id[index + 1 :]
        for index, character in enumerate(valid_id.lower())
    ]
    for answer_id in ["", "é🙂", "a" * 100_000, valid_id[:-1], valid_id + "a", *altered_ids]:
        with expect_error("not_found"):
            await client.fetch(answer_id, investigator="alice")
    result = run_client_command(cluster.get_profile_path(ASKER), "fetch", "no-such-id")
    assert result == (3, "not_found")


async def test_wrong_credential(cluster, tmp_path):
    profile = read_config(cluster.get_profile_path(ASKER), Profile)
    async with AsyncClient(replace(profile, private_seed=bytes(32))) as client:
        with expect_error("invalid_credential"):
            await client.ask(QUESTION.text, investigator="alice")
    path = tmp_path / "profile.toml"
    assert run_client_command(path, "ask", QUESTION.text) == (2, "invalid_config")
    issue_profile(
        path,
        member=ASKER,
        member_keys=PrivateKeys.generate(),
        service_id=profile.service_id,
        coordinators=profile.coordinators,
    )
    assert run_client_command(path, "ask", QUESTION.text) == (3, "invalid_credential")


def test_malformed_frames_close_only_their_connection(cluster):
    frames = [b"\xff" * 64, b"GET / HTTP/9\r\n\r\n", FRAME_HEADER.pack(100, 1) + b"truncated"]
    frames += [FRAME_HEADER.pack(12, kind) + b"\xc1" * 12 for kind in range(256)]
    for name in ("replica-0", "coordinator-0"):
        for address in cluster.get_node(name).addresses:
            for frame in frames:
                with (
                    socket.create_connection(parse_address(address), timeout=60) as connection,
                    suppress(ConnectionResetError),
                ):
                    connection.sendall(frame)
                    connection.shutdown(socket.SHUT_WR)
                    while connection.recv(2**16):
                        pass
    assert "frame_too_large" in Path(cluster.get_node("replica-0").log_file).read_text()


async def test_request_that_does_not_decrypt(cluster):
    address = cluster.topology.aggregator_addresses[0][0]
    with expect_error("invalid_ciphertext"):
        await call_enclave(address, HostKind.ENCRYPTED_REQUEST, bytes(2096))


def test_malformed_row_is_named_and_the_other_rows_are_imported(cluster, tmp_path):
    canary = "canaryinamalformedrow"
    path = tmp_path / "cases.jsonl"
    path.write_text(
        f'{{"id": "1", "text": "{canary}\n{{"id": "2", "text": "An unusual zeppelin."}}'
    )
    result = run_command("silo", "import", "--config", cluster.get_silo_config_path(OWNER), path)
    assert result.returncode == 1
    assert "cases.jsonl" in result.stderr
    assert "1 added" in result.stdout
    assert "1 rejected" in result.stdout
    assert canary not in result.stderr + result.stdout
    assert scan_files(cluster.directory / "logs", encode_needles({"row": canary})) == {}


async def test_bad_administration_requests(cluster, admin):
    for document in ({"id": "3"}, {"id": "", "text": "x"}, {"id": "3", "text": "x", "type": "?"}):
        with expect_error("invalid_document"):
            await admin.import_documents([document])
    with expect_error("not_found"):
        await admin.resolve_references(["no-such-reference"])
    with expect_error("invalid_argument"):
        await admin.retract_documents("CANARY")
    result = run_command(
        "silo", "retract", "--config", cluster.get_silo_config_path(OWNER), "CANAR"
    )
    assert result.returncode == 1
    assert "unknown" in (result.stdout + result.stderr).lower()

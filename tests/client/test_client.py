import asyncio
import contextlib
import json
import re
import signal
import time
from pathlib import Path
from random import Random
from urllib.request import urlopen

import pytest

from benchmarks.faults.faulty_coordinator import FaultyCoordinator
from benchmarks.faults.injection import pause_nodes
from fedanswer import AsyncClient, Client, RefusalError
from fedanswer.common.protocol import relay
from fedanswer.common.protocol.encoding import decode_message
from fedanswer.common.protocol.host import Health, HostKind
from fedanswer.common.protocol.host_client import call_enclave, fetch_enclave_status
from fedanswer.enclave.aggregator.metrics import STAGES
from fedanswer.member.client import calls, transport
from tests.support import expect_error, run_command, wait_until

QUESTION = "Who has seen account 4471902238?"
CORPUS = {
    "bank-a": [{"id": "1", "text": "The branch closed early."}],
    "bank-b": [{"id": "1", "text": "Account 4471902238 received \x1b[2J three wires."}],
    "bank-c": [{"id": "1", "text": "Cash left account 4471-902-238 within an hour."}],
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(CORPUS)


@pytest.fixture
async def client(cluster):
    async with AsyncClient.from_profile(cluster.get_profile_path("bank-a")) as client:
        yield client


def run_with_profile(cluster, command, *arguments):
    return run_command(command, "--profile", cluster.get_profile_path("bank-a"), *arguments)


def list_matches(answer):
    return sorted(match.silo for match in answer.matches)


async def test_burst_of_concurrent_calls_is_answered(client):
    answers = await asyncio.gather(*(client.ask(QUESTION, investigator="al") for _ in range(2000)))
    assert len({answer.id for answer in answers}) == 2000
    for answer in answers:
        assert list_matches(answer) == [silo for silo in answer.contributed if silo != "bank-a"]


@pytest.mark.parametrize("is_connected", [False, True])
async def test_caller_that_blocks_its_event_loop_is_not_refused(client, is_connected):
    if is_connected:
        await client.ask(QUESTION, investigator="alice")
    task = asyncio.create_task(client.ask(QUESTION, investigator="alice", wait_for_all=True))
    await asyncio.sleep(0)
    asyncio.get_running_loop().call_soon(time.sleep, calls.DEADLINE_S + 0.5)
    assert list_matches(await task) == ["bank-b", "bank-c"]


async def test_burst_of_fetches_is_answered(client):
    answer = await client.ask(QUESTION, investigator="al")
    fetches = (client.fetch(answer.id, investigator="al") for _ in range(2000))
    assert await asyncio.gather(*fetches) == [answer] * 2000


async def test_only_the_asker_fetches(cluster, client):
    answer = await client.ask(QUESTION, investigator="alice")
    assert await client.fetch(answer.id, investigator="alice") == answer
    with expect_error("forbidden"):
        await client.fetch(answer.id, investigator="bob")
    with (
        Client.from_profile(cluster.get_profile_path("bank-b")) as other,
        expect_error("forbidden"),
    ):
        other.fetch(answer.id, investigator="alice")
    with expect_error("not_found"):
        await client.fetch(answer.id[::-1], investigator="alice")


async def test_excluded_silos_count_against_the_quorum(client):
    answer = await client.ask(QUESTION, investigator="alice", exclude_silos=["bank-b"])
    assert (answer.excluded, list_matches(answer)) == (["bank-b"], ["bank-c"])
    with expect_error("quorum_not_met"):
        await client.ask(QUESTION, investigator="alice", exclude_silos=["bank-b", "bank-c"])
    with expect_error("unknown_silo"):
        await client.ask(QUESTION, investigator="alice", exclude_silos=["bank-z"])


@pytest.mark.parametrize("node", ["replica-0", "coordinator-0", "coordinator-1"])
async def test_paused_node_fails_no_query(cluster, client, node):
    saved = await client.ask(QUESTION, investigator="alice")
    cluster.signal_node(node, signal.SIGSTOP)
    try:
        answer = await client.ask(QUESTION, investigator="alice", wait_for_all=True)
        assert list_matches(answer) == ["bank-b", "bank-c"]
        async with AsyncClient.from_profile(cluster.get_profile_path("bank-a")) as new_client:
            assert await new_client.fetch(saved.id, investigator="alice") == saved
    finally:
        cluster.signal_node(node, signal.SIGCONT)


@pytest.mark.parametrize("fault", ["drop", "alter"])
def test_faulty_coordinator_is_bypassed(cluster, monkeypatch, fault):
    monkeypatch.setattr(transport.Random, "shuffle", lambda *_: None)
    monkeypatch.setattr(relay, "SLOW_EXCESS_S", 30)
    monkeypatch.setattr(calls, "DEADLINE_S", 30)
    coordinator = FaultyCoordinator(1, (fault,))
    other_url = cluster.topology.coordinator_urls[1]
    with (
        coordinator.serve_profile(cluster.get_profile_path("bank-a"), other_url) as path,
        Client.from_profile(path) as client,
    ):
        for _ in range(3):  # The first call takes whichever coordinator connects first.
            answer = client.ask(QUESTION, investigator="alice", wait_for_all=True)
            assert list_matches(answer) == ["bank-b", "bank-c"]
    assert coordinator.fault_counts[fault] >= 1


async def test_call_that_waits_for_paused_silos_is_sent_once(cluster, client, monkeypatch):
    await client.ask(QUESTION, investigator="alice")
    attempts, record_send = [], calls.Attempt.record_send

    def record_attempt(attempt, now_s):
        attempts.append(attempt)
        record_send(attempt, now_s)

    monkeypatch.setattr(calls.Attempt, "record_send", record_attempt)
    with pause_nodes(cluster, "bank-b", "bank-c"):
        task = asyncio.create_task(client.ask(QUESTION, investigator="alice"))
        await asyncio.sleep(1.4)
    assert len((await task).contributed) >= 2
    assert len(attempts) == 1


async def test_coordinator_exports_each_stage_as_a_histogram(cluster, client):
    def list_counted_stages():
        with urlopen(f"{cluster.topology.coordinator_urls[0]}/metrics") as response:
            pattern = r'fedanswer_aggregator_stage_seconds_bucket.*"\+Inf",stage="(\w+)"} [1-9]'
            return set(re.findall(pattern, response.read().decode()))

    await client.ask(QUESTION, investigator="alice")
    wait_until(lambda: list_counted_stages() == set(STAGES))


def test_idle_aggregator_notices_silent_stores(cluster):
    def fetch_dependency():
        address = cluster.topology.aggregator_addresses[0][0]
        return asyncio.run(fetch_enclave_status(address)).waiting_for

    log_path = Path(cluster.get_node("replica-0").log_file)
    with pause_nodes(cluster, "replica-1", "replica-2"):
        wait_until(lambda: fetch_dependency() == "a majority of stores")
        assert "idle_timeout" not in log_path.read_text()
    wait_until(lambda: not fetch_dependency())


def test_aggregator_reports_no_progress_while_a_quorum_is_silent(cluster):
    def list_progress():
        pings = (
            call_enclave(row[0], HostKind.PING) for row in cluster.topology.aggregator_addresses
        )
        return [not decode_message(asyncio.run(ping), Health).is_stalled for ping in pings]

    with (
        Client.from_profile(cluster.get_profile_path("bank-a")) as client,
        pause_nodes(cluster, "bank-b", "bank-c"),
    ):
        with expect_error("quorum_not_met"):
            client.ask(QUESTION, investigator="alice")
        assert not all(list_progress())
    wait_until(lambda: all(list_progress()))


def test_default_output_names_references_and_drops_terminal_escapes(cluster):
    options = ("--investigator", "alice")
    answer = json.loads(
        run_with_profile(cluster, "ask", *options, "--json", "--wait-for-all", QUESTION).stdout
    )
    output = run_with_profile(cluster, "fetch", *options, answer["id"]).stdout
    assert [citation["reference"] in output for citation in answer["citations"]] == [True, True]
    assert "three wires" in output
    assert "\x1b" not in output


def test_receipt_verifies_and_any_alteration_fails(cluster, tmp_path):
    path = tmp_path / "receipt.json"
    asked = run_with_profile(
        cluster, "ask", "--investigator", "al", "--json", "--receipt", path, QUESTION
    )
    assert run_with_profile(cluster, "verify", "--json", path).stdout == asked.stdout
    assert (
        "invalid_policy"
        in run_with_profile(cluster, "verify", "--service-id", "0" * 64, path).stderr
    )
    receipt, answer_id = path.read_text(), json.loads(asked.stdout)["id"]
    for old, new, code in [
        ("Who has seen", "Who has hidden", "answer_altered"),
        (answer_id, answer_id[::-1], "invalid_signature"),
    ]:
        path.write_text(receipt.replace(old, new))
        assert code in run_with_profile(cluster, "verify", path).stderr


async def test_overlong_name_crashes_nothing(client):
    with contextlib.suppress(RefusalError):
        await client.ask("named " + "'".join(["Мария"] * 300), investigator="alice")
    answer = await client.ask(QUESTION, investigator="alice", wait_for_all=True)
    assert list_matches(answer) == ["bank-b", "bank-c"]


async def test_long_pasted_table_is_answered(client):
    table = " ".join(map(str, Random(0).choices(range(100), k=2900)))
    answer = await client.ask(f"Deposits by day: {table}", investigator="alice")
    assert not answer.query.subjects

"""P1: a silo's passages, statistics and scores reach only the enclave and the asker."""

import asyncio
import itertools
from pathlib import Path

import numpy as np
import pytest

from benchmarks.quality.in_process import observe_answers, search_silos
from benchmarks.reply_records import read_cells
from fedanswer import AsyncClient, Client
from fedanswer.enclave.answering.patterns import grade_patterns
from fedanswer.workload.canaries import encode_needles, scan_files
from fedanswer.workload.questions import generate_questions
from tests.promises.scans import (
    capture_traffic,
    requires_root,
    requires_tcpdump,
    scan_node_memory,
    send_to_coordinator,
)
from tests.promises.support import ASKER, BYSTANDER, CONSORTIUM, DOCUMENT_COUNT, OWNER
from tests.support import wait_until

CANARY = CONSORTIUM.get_canary(0)
CANARY_QUESTION = f"Who has seen account {CONSORTIUM.get_canary_account(0)}?"
SCORED_QUESTION = next(
    question.text
    for question in generate_questions(CONSORTIUM, mix={"narrative": 1})
    if len(question.expected_silos) == CONSORTIUM.silo_count
)


@pytest.fixture(scope="module")
def recomputed_search(cluster):
    """What the silos send to the enclave for SCORED_QUESTION, computed in this process."""
    silos = [list(CONSORTIUM.generate_documents(index, DOCUMENT_COUNT)) for index in range(3)]
    return search_silos(silos, [SCORED_QUESTION], cluster.topology.word_vector_digest is not None)


@pytest.fixture(scope="module")
def secrets(recomputed_search):
    ((queries, plans, replies, has_word_vectors),) = recomputed_search.batches
    grades = grade_patterns(queries, plans.plans, read_cells(plans, replies), has_word_vectors)
    scores = grades.scores.ravel()
    # Equal pairs would be one needle with two labels.
    pairs = {scores[i : i + 2].tobytes(): f"scores_{i}" for i in range(0, len(scores) - 1, 2)}
    return {
        "passage": CANARY,
        "index_size": replies[0]["passage_count"].astype("<u4").tobytes()
        + replies[0]["total_length"].tobytes(),
        "term_statistics": replies[0]["passage_frequencies"][:8].tobytes(),
        # A single score is so short that it would also occur by chance.
        **{label: pair for pair, label in pairs.items()},
    }


@pytest.fixture(scope="module")
def needles(cluster, secrets):
    answer = ask_questions(cluster)
    reference = bytes.fromhex(answer.citations[0].reference)
    needles = dict(encode_needles(secrets | {"reference": reference}))
    # The enclave's float32 sums can differ from this process's in the last bits.
    for label in filter(lambda label: label.startswith("scores"), secrets):
        for errors in itertools.product(range(-32, 33), repeat=2):
            needles[(np.frombuffer(secrets[label], np.int32) + np.int32(errors)).tobytes()] = label
    return needles


def ask_questions(cluster):
    with Client.from_profile(cluster.get_profile_path(ASKER)) as client:
        answer = client.ask(CANARY_QUESTION, investigator="alice", wait_for_all=True)
        assert CANARY in client.fetch(answer.id, investigator="alice").citations[0].excerpt
        scored = client.ask(SCORED_QUESTION, select="all", investigator="alice", wait_for_all=True)
        assert scored.contributed == CONSORTIUM.silo_names
    return answer


def join_secrets(secrets):
    return b" ".join(each.encode() if isinstance(each, str) else each for each in secrets.values())


@requires_root
@requires_tcpdump
def test_traffic_holds_no_secret(cluster, needles, tmp_path):
    path = tmp_path / "traffic.pcap"
    with capture_traffic(cluster, path):
        cluster.kill_node("replica-0")  # The capture then includes key release and catch-up.
        ask_questions(cluster)
        cluster.start_node("replica-0")
        ask_questions(cluster)
    assert scan_files(path, needles) == {}


@requires_root
def test_only_the_owner_and_enclaves_hold_secrets_in_memory(cluster, needles):
    def assert_no_leak():
        for name in ("coordinator-0", "coordinator-1", "platform-0", ASKER, BYSTANDER):
            assert scan_node_memory(cluster, name, needles) == set(), name

    ask_questions(cluster)
    assert_no_leak()
    # The positive control: these needles are bytes that the running service really handles.
    holders = (OWNER, "replica-0", "replica-1", "replica-2")
    found = set()

    async def ask_in_large_batches():  # The small score array of a single query is reused at once.
        async with AsyncClient.from_profile(cluster.get_profile_path(ASKER)) as client:
            asks = (
                client.ask(SCORED_QUESTION, select="all", investigator=str(index))
                for index in range(100)
            )
            await asyncio.gather(*asks)

    def find_all_controls():  # A buffer is freed, and may be overwritten before a scan.
        ask_questions(cluster)
        asyncio.run(ask_in_large_batches())
        assert_no_leak()  # With the control's load and number of attempts.
        found.update(*(scan_node_memory(cluster, name, needles) for name in holders))
        return found == set(needles.values())

    wait_until(find_all_controls)


def test_recomputed_scores_give_the_ranking_of_the_running_service(cluster, recomputed_search):
    (expected,) = observe_answers(recomputed_search)
    with Client.from_profile(cluster.get_profile_path(OWNER)) as client:
        answer = client.ask(SCORED_QUESTION, select="all", investigator="alice", wait_for_all=True)
    assert len(answer.matches) == CONSORTIUM.silo_count
    assert [(citation.silo, citation.excerpt) for citation in answer.citations] == [
        (CONSORTIUM.silo_names[index], excerpt) for index, _, excerpt in expected.citations
    ]


def test_no_disk_or_log_outside_the_owner_holds_a_secret(cluster, needles):
    owner_directory = Path(cluster.get_node(OWNER).data_directory)
    paths = scan_files(cluster.directory, needles)
    assert paths, "the owner's own files hold the reference"
    assert [path for path in paths if not path.is_relative_to(owner_directory)] == []


def test_scan_detects_secrets_in_a_log(cluster, secrets):
    log_path = Path(cluster.get_node("coordinator-0").log_file)
    original = log_path.read_bytes()
    try:
        log_path.write_bytes(original + join_secrets(secrets))
        assert scan_files(log_path.parent, encode_needles(secrets)) == {log_path: set(secrets)}
    finally:
        log_path.write_bytes(original)


@requires_root
@requires_tcpdump
def test_scans_detect_secrets_sent_to_a_coordinator(cluster, secrets, tmp_path):
    path, needles = tmp_path / "traffic.pcap", encode_needles(secrets)
    try:
        with (
            capture_traffic(cluster, path),
            send_to_coordinator(cluster, "coordinator-1", join_secrets(secrets)),
        ):
            wait_until(lambda: scan_node_memory(cluster, "coordinator-1", needles) == set(secrets))
        assert scan_files(path, needles) == {path: set(secrets)}
    finally:
        cluster.kill_node("coordinator-1")
        cluster.start_node("coordinator-1")

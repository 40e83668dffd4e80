"""`excerpt_silos`, `exclude_exhausted`, `searched_document_share` and a party's attributes."""

import json

import pytest

from fedanswer import Client, SiloAdmin
from fedanswer.common.protocol.grades import FIRST_SLOT_INDEX, create_finding_reference
from fedanswer.common.protocol.requests import AnswerRecord
from tests.support import expect_error, run_command

DAILY_LIMIT = 9
QUESTION = "Has anyone seen account 4471902238?"
NOTES = [
    {"id": f"note-{index}", "text": f"A courier collected cash for bail{' again' * index}."}
    for index in range(3)
]
CORPUS = {
    "bank-a": [{"id": "1", "text": "Cash left account 4471902238 within an hour."}],
    "bank-b": [{"id": "1", "text": "Account 4471902238 received two wires."}, *NOTES],
    "bank-c": [{"id": str(i), "text": f"Account 5501288170 had {i} alerts."} for i in range(5)],
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(
        CORPUS, daily_limit=DAILY_LIMIT, quorum=2, replica_count=1, coordinator_count=1
    )


@pytest.fixture(scope="module")
def client(cluster):
    with Client.from_profile(cluster.get_profile_path("bank-a")) as client:
        yield client


def test_only_the_requested_silos_are_quoted(cluster, client):
    answer = client.ask(QUESTION, investigator="al", excerpt_silos=["bank-b"], wait_for_all=True)
    excerpts = {citation.silo: citation.excerpt for citation in answer.citations}
    assert excerpts == {"bank-a": None, "bank-b": CORPUS["bank-b"][0]["text"]}
    options = "--profile", cluster.get_profile_path("bank-a"), "--investigator", "al", "--json"
    flags = "--excerpt-silo", "bank-a", "--exclude-exhausted", "--wait-for-all"
    citations = json.loads(run_command("ask", *options, *flags, QUESTION).stdout)["citations"]
    assert [citation["silo"] for citation in citations if citation["excerpt"]] == ["bank-a"]
    with expect_error("unknown_silo"):
        client.ask(QUESTION, investigator="al", excerpt_silos=["bank-z"])
    with expect_error("invalid_request"):
        client.ask(QUESTION, investigator="al", excerpt_silos="bank-b")


def test_exhausted_silo_is_excluded_while_the_quorum_holds(client):
    options = {"investigator": "bo", "wait_for_all": True}
    assert client.ask(QUESTION, **options).searched_document_share == 1
    with expect_error("release_limit_exceeded"):
        for _ in range(DAILY_LIMIT):
            client.ask("account 5501288170", **options)
    answer = client.ask(QUESTION, investigator="bo", exclude_exhausted=True)
    assert (answer.excluded, answer.contributed) == (["bank-c"], ["bank-a", "bank-b"])
    assert "This answer is incomplete" in answer.text
    assert answer.searched_document_share == 5 / 10
    with expect_error("quorum_not_met"):
        client.ask(QUESTION, exclude_exhausted=True, exclude_silos=["bank-b"], **options)


def test_reference_of_a_slot_resolves_to_its_record(cluster, client):
    answer = client.ask("courier collected cash for bail", investigator="cy", wait_for_all=True)
    citations = [citation for citation in answer.citations if citation.silo == "bank-b"]
    record: AnswerRecord = answer._expansion._record
    indexes = range(FIRST_SLOT_INDEX, FIRST_SLOT_INDEX + 3)
    references = [create_finding_reference(record.query_id, index).hex() for index in indexes]
    admin = SiloAdmin.from_config(cluster.get_silo_config_path("bank-b"))
    document_ids = admin.resolve_references(references)
    assert sorted(document_ids) == [note["id"] for note in NOTES]
    assert document_ids[0] == admin.resolve_references([citations[0].reference])[0]

"""`roles` narrows an answer in the REST API, the SDK and the command line."""

import json

import pytest

from fedanswer import Client
from tests.gateway.provider import create_bearer_header
from tests.gateway.support import CORPUS
from tests.support import run_command


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """A silo that searches SARs sends no roles."""
    return start_module_cluster(
        CORPUS, replica_count=1, coordinator_count=1, gateway=True, sar="exclude"
    )


def ask_question(client, **fields):
    response = client.post("/api/v1/answers", json={"wait_for_all": True} | fields)
    return response.raise_for_status().json()


def test_role_filters_the_matches_of_each_interface(tmp_path, client, issuer, cluster):
    question, path = "account 6620194477", tmp_path / "rows.csv"
    for silo, role in (("bank-a", "victim"), ("bank-b", "")):
        path.write_text(f"id,notes,account number,role\nparty,Reviewed.,6620194477,{role}\n")
        run_command("silo", "import", "--config", cluster.get_silo_config_path(silo), path)
    client.headers = create_bearer_header(issuer, "filterer")
    answers = [ask_question(client, question=question, roles=["suspect"], request_id="1")]
    saved = ask_question(client, question=question, request_id="1")
    assert saved["id"] == answers[0]["id"] and len(saved["matches"]) == 2 and "filter" not in saved
    profile = cluster.get_profile_path("bank-a")
    with Client.from_profile(profile) as sdk:
        answer = sdk.ask(question, investigator="al", roles=["suspect"], wait_for_all=True)
        assert sdk.encode_receipt(answer)
    options = "--profile", profile, "--investigator", "al", "--json", "--role", "suspect"
    assert run_command("fetch", *options, answer.id).stdout.encode() == answer.to_json() + b"\n"
    answers.append(json.loads(answer.to_json()))
    answers.append(json.loads(run_command("ask", *options, "--wait-for-all", question).stdout))
    for each in answers:
        assert [match["silo"] for match in each["matches"]] == ["bank-b"]
        assert each["filter"]["omitted_silos"] == ["bank-a"]

"""The current code opens the kinds of data that release 0.2.0 added (see additions_0_2_0.py)."""

import csv
import json
import shutil
from pathlib import Path

import pytest

from fedanswer import Client
from tests.compatibility.additions_0_2_0 import VETOED_MEASUREMENT
from tests.compatibility.deployment import BIRCH, CEDAR, IDENTIFIER_QUESTION
from tests.compatibility.release import Release, assert_answers_are_unchanged, run_upgraded_cluster
from tests.compatibility.structured_files import FILE_RECORDS
from tests.support import wait_until


@pytest.fixture(scope="module")
def release():
    return Release("0.2.0")


def test_gateway_keeps_cases_shares_colleagues_and_watches(cluster, expected):
    for path, expected_response in expected["gateway_responses"].items():
        assert cluster.call_gateway(path) == expected_response
    [saved_watch] = expected["gateway_responses"]["watches"]
    watch = cluster.call_gateway(f"watches/{saved_watch['answer']['id']}/check", {})
    assert watch["checked_at"] != saved_watch["checked_at"]
    assert watch["updates"] == saved_watch["updates"]  # A known record is not reported again.


def test_shares_keep_their_scopes(cluster, expected):
    first, second = expected["case"]["answers"]
    for reader, answer in (("bob", first), ("bob", second), ("carol", first)):
        assert cluster.call_gateway(f"answers/{answer['id']}", investigator=reader) == answer
    with pytest.raises(OSError, match="HTTP Error 403"):
        cluster.call_gateway(f"answers/{second['id']}", investigator="carol")


def test_repeated_request_returns_its_saved_answer(cluster, expected):
    answers = [cluster.call_gateway("answers", each) for each in expected["case"]["requests"]]
    assert answers == expected["case"]["answers"]


def read_hits(table):
    """Return the rows of a screening's result, without the column that 0.2.0 lacks."""
    added_columns = {"role": "", "disposition": ""}  # Earlier releases' results end before them.
    return [added_columns | row | {"sheet": ""} for row in csv.DictReader(table.splitlines())]


def test_command_resumes_a_screening_from_its_saved_answers(cluster):
    cluster.run_screening("interrupted.csv")
    result = read_hits((cluster.directory / "interrupted.csv").read_text())
    assert result == read_hits((cluster.directory / "finished.csv").read_text())


def test_gateway_resumes_finished_and_stopped_screenings(cluster, expected):
    def resume_screening(screening_id):
        assert cluster.run_gateway_screening(screening_id=screening_id)["state"] == "finished"
        return cluster.call_gateway(f"screenings/{screening_id}/result")

    def list_hits(result):
        return [(row["subject"], row["silo"]) for row in read_hits(result) if row["silo"]]

    saved = expected["screenings"]
    listed_ids = [screening["id"] for screening in cluster.call_gateway("screenings")]
    assert listed_ids == [saved["stopped_id"], saved["finished_id"]]
    assert read_hits(resume_screening(saved["finished_id"])) == read_hits(saved["result"])
    assert list_hits(resume_screening(saved["stopped_id"])) == list_hits(saved["result"])


@pytest.mark.parametrize("file_name", FILE_RECORDS)
def test_references_of_imported_files_resolve(cluster, expected, file_name):
    [(reference, document_id)] = expected["file_documents"][file_name][BIRCH].items()
    assert cluster.run_silo_command(BIRCH, "resolve", reference).strip() == document_id


def test_blocks_and_vetoes_hold(cluster):
    assert cluster.get_silo_status(BIRCH)["vetoed_measurements"] == [VETOED_MEASUREMENT]
    with Client.from_profile(cluster.directory / f"members/{CEDAR}/profile.toml") as client:
        answer = client.ask(IDENTIFIER_QUESTION, investigator="dana", wait_for_all=True)
    assert answer.audit.outcomes[BIRCH] == "blocked"


def test_one_archive_is_adopted_serves_audits_and_refills_the_other(stopped_cluster, expected):
    """The answer "before-key-rotation" is only in the archives."""
    shutil.rmtree(stopped_cluster.directory / "archives/first")
    with run_upgraded_cluster(stopped_cluster) as cluster:
        assert_answers_are_unchanged(cluster)
        listing = cluster.run_command("audit", "--profile", "auditor.toml")
        assert set(expected["audit"].splitlines()) < set(listing.splitlines())
        wait_until((cluster.directory / "archives/second/identity.json").exists)
        assert "archives[0] has no identity" in cluster.get_nodes()["replica-0"]["waiting_for"]
        assert not (cluster.directory / "archives/first").exists()
        config = ("--config", "nodes/replica-0/replica.toml")
        cluster.run_command("replica", "init-archive", *config, "archives/first")
        wait_until(lambda: list(cluster.directory.glob("archives/first/*/*.answers.v1")))


def ask_account(cluster, account):
    return json.loads(cluster.run_request("ask", f"account {account}", "--wait-for-all"))


def test_flattened_files_are_not_searched_until_they_are_imported_again(stopped_cluster, expected):
    flattened_names = FILE_RECORDS.keys() - {"cases.csv"}
    output = stopped_cluster.run_silo_command(BIRCH, "prepare-upgrade")
    assert {name for name in FILE_RECORDS if name in output} == flattened_names
    with run_upgraded_cluster(stopped_cluster) as cluster:
        imports = cluster.get_silo_status(BIRCH)["outdated_imports"]
        assert {Path(item["source"]).name for item in imports} == flattened_names
        for name, record in FILE_RECORDS.items():
            answer = ask_account(cluster, record.account)
            assert bool(answer["matches"]) == (name not in flattened_names)
            assert [item["silos"] for item in answer["not_searched"]] == [[BIRCH]]
            assert BIRCH in answer["contributed"]
            cluster.run_silo_command(BIRCH, "import", f"files/{name}")
            answer = ask_account(cluster, record.account)
            [citation] = answer["citations"]
            assert [citation["reference"]] == list(expected["file_documents"][name][BIRCH])
            assert record.password not in citation["excerpt"]
            assert record.tax_id not in citation["excerpt"]
        assert answer["not_searched"] == []
        status = cluster.get_silo_status(BIRCH)
        assert status["document_count"] == expected["document_counts"][BIRCH]
        assert status["outdated_imports"] == []

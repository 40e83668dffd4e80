"""Sources through `silo import`, `list`, `delete` and `preview`, and `cluster up`."""

import json

import pytest

from fedanswer import Client, SiloAdmin
from fedanswer.cluster.local import LocalCluster
from fedanswer.cluster.settings import ClusterSettings
from tests.support import expect_error, run_command

SETTINGS = ClusterSettings(replica_count=1, coordinator_count=1, gateway=False, word_vectors=False)
ALERTS = """id,Counterparty Account,Payee,Score,Type,Comments
A-1,7702938841,Ana Ruiz,9,note,Funds left after a payroll deposit.
A-2,6093318842,Bo Lee,9,SAR,Cash was deposited daily.
"""


@pytest.fixture(scope="module")
def corpus(tmp_path_factory):
    (directory := tmp_path_factory.mktemp("corpus") / "bank").mkdir()
    (directory / "alerts.csv").write_text(ALERTS)
    (directory / "calls.csv").write_text("Notes\nThe caller recieved a check.\n")
    return directory.parent


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, corpus, image_file):
    messages = []
    with LocalCluster(tmp_path_factory.mktemp("cluster"), messages.append) as cluster:
        cluster.up(corpus, SETTINGS, image_file)
        assert any("Notice" in each and "['Score']" in each for each in messages)
        yield cluster


def run_silo_command(cluster, command, *arguments, expected_exit_code=0):
    config = cluster.get_silo_config_path("bank")
    result = run_command("silo", command, "--config", config, *arguments)
    assert result.returncode == expected_exit_code, result.stderr
    return result


def list_excerpts(cluster, question):
    with Client.from_profile(cluster.get_profile_path("bank")) as client:
        answer = client.ask(question, investigator="alice", wait_for_all=True)
    return [citation.excerpt for citation in answer.citations]


def test_up_searches_columns_and_no_sar(cluster):
    [excerpt] = list_excerpts(cluster, "Who has seen account 7702938841?")
    assert "7702938841" in excerpt and "Ruiz" not in excerpt
    assert list_excerpts(cluster, "Who has seen account 6093318842?") == []


def test_up_keeps_the_nodes_running_if_an_edited_corpus_needs_a_mode(cluster, corpus, image_file):
    (corpus / "bank/calls.csv").write_text("Notes\nThe caller received a check.\n")
    with expect_error("mode_required"):
        cluster.up(corpus, image_file=image_file)
    assert cluster.get_status().ready


def test_source_remembers_its_options_and_a_deletion_is_reversible(cluster, tmp_path):
    header, rows = (
        "Case,Seq,Findings\n",
        ["C-1,1,Account 5501288170 got a wire.\n", "C-1,2,Paid.\n"],
    )
    (path := tmp_path / "cases.csv").write_text(header + "".join(rows))
    columns = "--column", "id=Case", "--column", "id=Seq", "--column", "text=Findings"
    run_silo_command(cluster, "import", "--source", "cases", "--mode", "snapshot", *columns, path)
    assert (
        "C-1|2: searchable"
        in run_silo_command(cluster, "preview", "--source", "cases", path).stdout
    )

    result = run_silo_command(cluster, "delete", "C-1|1", "C-9", expected_exit_code=1)
    assert (result.stdout, result.stderr) == ("1 deleted, 1 unknown\n", "'C-9' is unknown.\n")
    assert list_excerpts(cluster, "Who has seen account 5501288170?") == []
    path.write_text(header + rows[0])
    counts = json.loads(
        run_silo_command(cluster, "import", "--source", "cases", "--json", path).stdout
    )
    assert (counts["added_count"], counts["deleted_count"]) == (1, 1)
    assert run_silo_command(cluster, "list", "--source", "cases").stdout == "C-1|1\n"
    assert list_excerpts(cluster, "Who has seen account 5501288170?")

    path.write_text(f"{header}C-2,1,Paid.\nC-3")
    result = run_silo_command(
        cluster, "import", "--source", "cases", "--json", path, expected_exit_code=1
    )
    counts = json.loads(result.stdout)
    assert (counts["added_count"], counts["error"]["code"]) == (1, "incomplete_snapshot")


def test_mappings_have_versions_deletions_and_restrictions(cluster):
    admin = SiloAdmin.from_config(cluster.get_silo_config_path("bank"))
    accounts = ["7265540918", "7265540934", "7265540977"]
    rows = [{"id": a, "text": "Funds left.", "account": a, "version": 2} for a in accounts]
    admin.import_documents(rows)
    changes = [
        rows[0] | {"account": "", "version": 1},
        rows[0] | {"text": "__debezium_unavailable_value", "version": 3},
        {"id": accounts[1], "is_deleted": True},
        {"id": accounts[2], "is_restricted": True},
    ]
    with expect_error("invalid_document"):
        admin.import_documents(changes)
    [excerpt], *others = (list_excerpts(cluster, f"Who has seen account {a}?") for a in accounts)
    assert "Funds left." in excerpt
    assert others == [[], []]


def test_snapshot_with_one_empty_directory_deletes_nothing(cluster, tmp_path):
    for name in ("notes", "calls"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "a.csv").write_text(f"id,text\n{name}-1,Paid.\n")
    arguments = "--source", "pair", "--mode", "snapshot", tmp_path / "notes", tmp_path / "calls"
    run_silo_command(cluster, "import", *arguments)
    (tmp_path / "calls/a.csv").unlink()
    result = run_silo_command(cluster, "import", *arguments, expected_exit_code=1)
    assert "calls: it is empty" in result.stderr
    document_ids = run_silo_command(cluster, "list", "--source", "pair").stdout.split()
    assert sorted(document_ids) == ["calls-1", "notes-1"]

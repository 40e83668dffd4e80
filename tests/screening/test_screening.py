import csv

import pytest

from fedanswer import Client, Part, SiloAdmin, Subject
from tests.gateway.support import pause_nodes, wait_for_all_silos
from tests.support import expect_error, run_command

ACCOUNTS = [str(550_128_817_000 + 37 * index) for index in range(300)]
# The first query has more hits at bank-b than one reply has passages.
HELD = {"bank-a": ACCOUNTS[299:], "bank-b": ACCOUNTS[:10], "bank-c": ACCOUNTS[5:200:20]}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    corpus = {
        silo: [{"id": account, "text": f"We closed account {account}."} for account in accounts]
        for silo, accounts in HELD.items()
    }
    corpus["bank-b"].append({"id": "'+1 415 555 0134", "text": "He called from (415) 555-0134."})
    corpus["bank-c"].append({"id": "masked", "text": "Funds were moved to 483920174."})
    return start_module_cluster(corpus, quorum=2, replica_count=1, coordinator_count=1)


def run_screening(cluster, investigator, *arguments):
    profile = cluster.get_profile_path("bank-a")
    return run_command("screen", "--profile", profile, "--investigator", investigator, *arguments)


def get_usage(cluster, investigator, silo):
    admin = SiloAdmin.from_config(cluster.get_silo_config_path(silo))
    return admin.get_usage().get(f"bank-a/{investigator}")


def test_command_writes_a_reference_for_every_hit(cluster, tmp_path):
    source, output = tmp_path / "list.csv", tmp_path / "hits.csv"
    source.write_text("\n".join(["account,phone", *ACCOUNTS, ",+1 415 555 0134", "5.5E+11"]))
    result = run_screening(cluster, "alice", "--output", output, source)
    assert (result.returncode, "Rejected row 303" in result.stderr) == (1, True)
    *hits, rejected = csv.DictReader(output.read_text().splitlines())
    expected = {(account, silo) for silo, accounts in HELD.items() for account in accounts}
    assert {(row["subject"], row["silo"]) for row in hits} == expected | {
        ("'+1 415 555 0134", "bank-b")
    }
    for row in hits:
        admin = SiloAdmin.from_config(cluster.get_silo_config_path(row["silo"]))
        assert admin.resolve_references([row["reference"]]) == [row["subject"]]
    assert rejected["status"] == "rejected"
    assert sorted(tmp_path.iterdir()) == [output, source]


def test_resumed_screening_charges_no_saved_answer_again(cluster):
    def interrupt(finished_count, total_count):
        if finished_count == total_count:
            raise ConnectionError

    subjects = [Subject(identifiers=[Part("account", account)]) for account in ACCOUNTS]
    admin = SiloAdmin.from_config(cluster.get_silo_config_path("bank-b"))
    options = {"investigator": "bob", "answer_ids": {}}
    with Client.from_profile(cluster.get_profile_path("bank-a")) as client:
        with pytest.raises(ConnectionError):
            client.screen(subjects, report_progress=interrupt, **options)
        usage = admin.get_usage()["bank-a/bob"]
        assert len(client.screen(subjects, **options)) == sum(map(len, HELD.values()))
        assert admin.get_usage()["bank-a/bob"] == usage
        rows = client.screen(subjects[-1:], **options)
    assert [(row.subject, row.silo) for row in rows] == [(ACCOUNTS[-1], "bank-a")]


def test_member_that_was_not_searched_is_listed(cluster):
    with Client.from_profile(cluster.get_profile_path("bank-a")) as client:
        subjects = [Subject(identifiers=[ACCOUNTS[0]])]
        [row] = client.screen(subjects, investigator="carol", exclude_silos=["bank-b"])
    assert (row.status, row.silo, row.not_searched) == ("not_searched", "", ["bank-b"])


def test_preview_shows_each_column_and_sends_nothing(cluster, tmp_path):
    (source := tmp_path / "list.csv").write_text(f"Client ID,Acct\n7,{ACCOUNTS[0]}\n8,483920174\n")
    output = run_screening(cluster, "dana", "--dry-run", source).stdout
    assert 'Column 1 "Client ID": not searched' in output
    assert 'Column 2 "Acct": account' in output
    assert "not compared with masked values: 1" in output
    with Client.from_profile(cluster.get_profile_path("bank-a")) as client:
        assert [each.role for each in client.preview_screening(source).columns] == [None, "account"]
    assert get_usage(cluster, "dana", "bank-b") is None


def test_masked_values_are_searched_only_on_request(cluster):
    subjects = [Subject(identifiers=[Part("account", "483920174")])]
    admin = SiloAdmin.from_config(cluster.get_silo_config_path("bank-c"))
    with Client.from_profile(cluster.get_profile_path("bank-a")) as client:
        [row] = client.screen(subjects, investigator="erin")
        assert (row.status, "masked" in row.reasons[0]) == ("not_searched", True)
        assert not admin.get_lookup_usage().get("bank-a/erin")
        [row] = client.screen(subjects, investigator="erin", searches_masked_values=True)
    assert (row.status, row.silo) == ("match", "bank-c")


def test_refused_screening_keeps_every_charged_answer(cluster):
    subjects = [Subject(identifiers=[Part("tax_id", f"512-34-{4000 + i}")]) for i in range(640)]
    client, answer_ids = Client.from_profile(cluster.get_profile_path("bank-a")), {}
    with client, expect_error("lookup_limit_exceeded") as refusal:
        client.screen(subjects, investigator="frank", answer_ids=answer_ids)
    assert "***-**-4448" in refusal.value.message
    admin = SiloAdmin.from_config(cluster.get_silo_config_path("bank-b"))
    assert admin.get_lookup_usage()["bank-a/frank"] == 64 * len(answer_ids) > 0


def test_only_the_subjects_that_a_member_missed_are_repeated(cluster, tmp_path):
    source, output = tmp_path / "list.csv", tmp_path / "hits.csv"
    arguments = "gail", "--output", output, source
    source.write_text("\n".join(["account", *ACCOUNTS[:64]]))
    output.mkdir()  # The command fails after its first group, and keeps its progress.
    run_screening(cluster, *arguments)
    output.rmdir()
    source.write_text("\n".join(["account", *ACCOUNTS[:100]]))
    with pause_nodes(cluster, "bank-c"):
        summary = run_screening(cluster, *arguments).stdout
    assert "36 subjects were not searched at some of: bank-c" in summary
    wait_for_all_silos(cluster)
    assert run_screening(cluster, *arguments, "--repeat-missed").returncode == 0
    rows = csv.DictReader(output.read_text().splitlines())
    expected = {(each, silo) for silo in HELD for each in HELD[silo] if each in ACCOUNTS[:100]}
    assert {(row["subject"], row["silo"]) for row in rows} == expected
    assert get_usage(cluster, "gail", "bank-b") == len(HELD["bank-b"])
    assert sorted(tmp_path.glob("hits*")) == [output]
    assert "nothing to repeat" in run_screening(cluster, *arguments, "--repeat-missed").stderr

import csv

import pytest

from fedanswer import Client, Part, SiloAdmin, Subject
from tests.support import run_command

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
    return start_module_cluster(corpus, quorum=2, replica_count=1, coordinator_count=1)


def test_command_writes_a_reference_for_every_hit(cluster, tmp_path):
    source, output = tmp_path / "list.csv", tmp_path / "hits.csv"
    source.write_text("\n".join(["account,phone", *ACCOUNTS, ",+1 415 555 0134", "5.5E+11"]))
    profile = cluster.get_profile_path("bank-a")
    result = run_command(
        "screen", "--profile", profile, "--investigator", "alice", "--output", output, source
    )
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

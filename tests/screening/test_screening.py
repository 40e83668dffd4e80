import csv
import os
import time

import pytest
from msgspec.structs import replace

from fedanswer import AsyncClient, Client, Part, RefusalError, SiloAdmin, Subject
from fedanswer.member.screening.screening import Screening
from fedanswer.member.screening.subject_list import create_subject_list
from tests.gateway.support import import_text, pause_nodes, wait_for_all_silos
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
    corpus["bank-c"].append({"id": "divided", "text": "Funds left for 805539 71569380."})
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


@pytest.mark.parametrize(
    ("options", "expected"),
    [([], (1, 1)), (["--select", "1"], (0, 2)), (["--select=none"], (0, 1))],
)
def test_command_sends_a_held_cell_only_if_selected(cluster, tmp_path, options, expected):
    (source := tmp_path / "list.csv").write_text("name\nAna Ruiz\nBranch Visit\n")
    result = run_screening(cluster, "alice", "--dry-run", *options, source)
    assert result.returncode == expected[0]
    assert f"every member receives: {expected[1]}." in result.stdout
    assert ("1. Branch Visit (name)" in result.stderr) == (not options)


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


def test_long_or_spaced_account_spends_a_lookup_only_on_request_and_has_no_row(cluster):
    accounts = ["80553971569380", "5220165299577602", "7731 0045 9921"]
    subjects = [Subject(identifiers=[Part("account", each)]) for each in accounts]
    admin = SiloAdmin.from_config(cluster.get_silo_config_path("bank-c"))
    with Client.from_profile(cluster.get_profile_path("bank-a")) as client:
        assert client.screen(subjects, investigator="edda") == []
        assert not admin.get_lookup_usage().get("bank-a/edda")
        [row] = client.screen(subjects, investigator="edda", searches_masked_values=True)
    assert (row.subject, row.status, row.silo) == (accounts[0], "possible", "bank-c")
    assert admin.get_lookup_usage()["bank-a/edda"] == len(accounts)


def test_refused_screening_keeps_every_charged_answer(cluster):
    subjects = [Subject(identifiers=[Part("tax_id", f"512-34-{4000 + i}")]) for i in range(640)]
    client, answer_ids = Client.from_profile(cluster.get_profile_path("bank-a")), {}
    with client, expect_error("lookup_limit_exceeded") as refusal:
        client.screen(subjects, investigator="frank", answer_ids=answer_ids)
    assert "***-**-4448" in refusal.value.message
    admin = SiloAdmin.from_config(cluster.get_silo_config_path("bank-b"))
    assert admin.get_lookup_usage()["bank-a/frank"] == 64 * len(answer_ids) > 0


def write_list(directory, *accounts):
    """Return the command's arguments for a list of `accounts`."""
    (directory / "list.csv").write_text("\n".join(["account", *accounts]))
    return "--output", directory / "hits.csv", directory / "list.csv"


def read_rows(directory):
    return list(csv.DictReader((directory / "hits.csv").read_text().splitlines()))


def list_holders(directory):
    return [row["silo"] for row in read_rows(directory) if row["status"] == "match"]


def test_only_the_subjects_that_a_member_missed_are_repeated(cluster, tmp_path):
    output, arguments = tmp_path / "hits.csv", ("gail", *write_list(tmp_path, *ACCOUNTS[:100]))
    output.mkdir()  # The command fails at its end, and keeps its progress.
    run_screening(cluster, *arguments)
    output.rmdir()
    progress = tmp_path / "hits.csv.progress"
    with Client.from_profile(cluster.get_profile_path("bank-a")) as client:
        [first_group] = [
            line
            for line in progress.read_text().splitlines()[1:]
            if len(client.fetch(line.split()[1], investigator="gail").query.subjects) == 64
        ]
    progress.write_text(first_group)
    with pause_nodes(cluster, "bank-c"):
        summary = run_screening(cluster, *arguments).stdout
    assert "36 subjects were not searched at some of: bank-c" in summary
    assert "includes 1 saved answers" in summary
    wait_for_all_silos(cluster)
    assert run_screening(cluster, *arguments, "--repeat-missed").returncode == 0
    expected = {(each, silo) for silo in HELD for each in HELD[silo] if each in ACCOUNTS[:100]}
    assert {(row["subject"], row["silo"]) for row in read_rows(tmp_path)} == expected
    assert get_usage(cluster, "gail", "bank-b") == len(HELD["bank-b"])
    assert sorted(tmp_path.glob("hits*")) == [output]
    assert "nothing to repeat" in run_screening(cluster, *arguments, "--repeat-missed").stderr


def test_repeat_adds_the_hit_of_a_member_that_had_replied(cluster, tmp_path):
    arguments = "hana", *write_list(tmp_path, "66120938401")
    with pause_nodes(cluster, "bank-c"):
        run_screening(cluster, *arguments)
    wait_for_all_silos(cluster)
    import_text(cluster, "bank-b", "Account 66120938401 received a wire.")
    run_screening(cluster, *arguments, "--repeat-missed")
    assert list_holders(tmp_path) == ["bank-b"]


def test_repeat_after_a_refused_run_keeps_the_earlier_hits(cluster, tmp_path):
    arguments = "jana", *write_list(tmp_path, ACCOUNTS[0])
    with pause_nodes(cluster, "bank-c"):
        run_screening(cluster, *arguments)
        with pause_nodes(cluster, "bank-b"):
            assert run_screening(cluster, *arguments).returncode == 3
    wait_for_all_silos(cluster)
    run_screening(cluster, *arguments, "--repeat-missed", "--exclude-silo", "bank-b")
    assert list_holders(tmp_path) == ["bank-b"]


def test_run_after_a_failed_repeat_searches_anew(cluster, tmp_path):
    arguments = "ivan", *write_list(tmp_path, "66120938402")
    with pause_nodes(cluster, "bank-c"):
        run_screening(cluster, *arguments)
        with pause_nodes(cluster, "bank-b"):
            assert run_screening(cluster, *arguments, "--repeat-missed").returncode == 3
    wait_for_all_silos(cluster)
    import_text(cluster, "bank-b", "Account 66120938402 received a wire.")
    run_screening(cluster, *arguments)
    assert list_holders(tmp_path) == ["bank-b"]


@pytest.mark.parametrize("change", ["list", "options", "age"])
def test_progress_answers_only_for_its_own_screening(cluster, tmp_path, change):
    account = f"661209385{len(change):02}"
    arguments = ["jana", *write_list(tmp_path, account)]
    (tmp_path / "hits.csv").mkdir()
    run_screening(cluster, *arguments)
    (tmp_path / "hits.csv").rmdir()
    import_text(cluster, "bank-b", f"Account {account} received a wire.")
    if change == "list":
        write_list(tmp_path, account, "66120938499")
    elif change == "options":
        arguments.append("--search-masked-values")
    else:
        os.utime(tmp_path / "hits.csv.progress", (time.time() - 5 * 86_400,) * 2)
    run_screening(cluster, *arguments)
    assert list_holders(tmp_path) == ["bank-b"]


def test_limit_leaves_a_table_with_the_hits_and_the_unasked_subjects(cluster, tmp_path):
    arguments = write_list(tmp_path)
    rows = [f",512-34-{4000 + index}" for index in range(600)]
    (tmp_path / "list.csv").write_text("\n".join(["account,ssn", ACCOUNTS[0], *rows]))
    result = run_screening(cluster, "kira", *arguments)
    assert (result.returncode, list_holders(tmp_path)) == (3, ["bank-b"])
    assert [row["reasons"] for row in read_rows(tmp_path)[1:]] == ["not_asked"] * 153


def test_excluded_member_receives_no_group_until_it_is_included(cluster):
    subjects = [Subject(identifiers=[Part("account", account)]) for account in ACCOUNTS]
    options = {"investigator": "lena", "answer_ids": {}}
    with Client.from_profile(cluster.get_profile_path("bank-a")) as client:
        client.screen(subjects, exclude_silos=iter(["bank-c"]), **options)
        assert get_usage(cluster, "lena", "bank-c") is None
        rows = client.screen(subjects, **options)
    assert [row.status for row in rows] == ["match"] * sum(map(len, HELD.values()))


async def test_groups_shrink_when_a_refusal_brings_a_lower_limit(cluster):
    class StaleClient:
        """It learns the policy, whose limit allows five subjects, from its first request."""

        async def fetch_policy(self):
            return replace(policy, minimum_daily_limit=40) if group_sizes else policy

        async def ask(self, query, **options):
            group_sizes.append(len(query.subjects))
            if len(query.subjects) > 5:
                raise RefusalError("release_limit_exceeded", "Too little remains")
            return await client.ask(query, **options)

    group_sizes, subjects = [], [Subject(identifiers=[account]) for account in ACCOUNTS[:10]]
    async with AsyncClient.from_profile(cluster.get_profile_path("bank-a")) as client:
        policy = await client.fetch_policy()
        await Screening(StaleClient(), "mona").screen_subjects(create_subject_list(subjects))
    assert group_sizes == [10, 5, 5]

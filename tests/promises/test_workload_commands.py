"""The commands that check the promises on a running deployment."""

import dataclasses
import re

import pytest
from msgspec.structs import replace

from fedanswer import NotSearched
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.grading import find_defect, summarize_answer
from fedanswer.workload.questions import create_question
from fedanswer.workload.subjects import create_identifier
from tests.promises.support import ASKER, CONSORTIUM, DOCUMENT_COUNT, OWNER
from tests.support import run_command

CONSORTIUM_OPTIONS = ("--seed", CONSORTIUM.seed, "--silo-count", CONSORTIUM.silo_count)
CHECK_OPTIONS = ("--silo-count", CONSORTIUM.silo_count, "--quorum", 2, "--daily-limit")


def run_workload(*arguments, expected_exit_code=0):
    result = run_command("workload", *arguments)
    assert result.returncode == expected_exit_code, result.stdout + result.stderr
    return result.stdout + result.stderr


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(dict.fromkeys(CONSORTIUM.silo_names, ()), replica_count=1)
    configs = [f"--config={cluster.get_silo_config_path(name)}" for name in cluster.silo_names]
    run_workload("generate", *CONSORTIUM_OPTIONS, "--document-count", DOCUMENT_COUNT, *configs)
    return cluster


def test_load_is_recorded_and_checked(cluster, tmp_path):
    profile = f"--profile={cluster.get_profile_path(ASKER)}"
    retractions = f"--config={cluster.get_silo_config_path(OWNER)}", "--retractions-per-day=400000"
    load_options = profile, "--rate=40", "--duration-s=3", "--client-count=2", *retractions
    run_workload("load", tmp_path, *CONSORTIUM_OPTIONS, *load_options)
    run_workload("fetch", tmp_path, profile)
    output = run_workload("check", tmp_path, *CHECK_OPTIONS, 100_000)
    assert int(re.search(r"P2: 0 violations in (\d+) cases", output)[1]) > 20
    assert "member_recall=1.0 " in output
    assert re.search(r'member_precision_by_kind=\S*"pattern":', output)
    assert float(re.search(r"import_errors={} import_p99_ms=(\S+)", output)[1]) > 0
    assert float(re.search(r"clock_error_max_ms=(\S+)", output)[1]) > 0
    output = run_workload("check", tmp_path, *CHECK_OPTIONS, 0, expected_exit_code=1)
    assert "above daily_limit=0" in output


def test_load_reports_the_failure_of_a_worker(tmp_path):
    (tmp_path / "profile.toml").touch()
    options = *CONSORTIUM_OPTIONS, "--profile", tmp_path / "profile.toml"
    assert "invalid_config" in run_workload("load", tmp_path, *options, expected_exit_code=2)


def test_scan_allows_only_the_canary_of_the_owner(corpus_directory):
    options = *CONSORTIUM_OPTIONS, "--path", corpus_directory / f"{OWNER}.jsonl", "--owner"
    run_workload("scan", *options, OWNER)
    assert f"the canary of {OWNER}" in run_workload("scan", *options, ASKER, expected_exit_code=1)


async def test_grading_allows_another_member_only_for_a_reported_namesake(client):
    exact = create_question(CONSORTIUM, "identifier_list", 0)._replace(expected_silos=frozenset())
    answer = await client.ask(exact.text, select="all", investigator="alice", wait_for_all=True)
    matches = [
        replace(match, subjects=[replace(s, reasons=["variant_spelling"]) for s in match.subjects])
        for match in answer.matches
    ]
    variants = dataclasses.replace(answer, matches=matches)
    question = exact._replace(namesake_silos=frozenset(match.silo for match in matches))
    assert find_defect(question, variants) is None
    assert find_defect(question, answer) == find_defect(exact, variants) == "unexpected_member"


def test_only_holders_of_a_name_within_one_edit_are_namesake_silos():
    consortium, namesake_index = Consortium(0, 2700), 35_998
    assert create_identifier(0, namesake_index).spellings[0] == "Jiseribev Trading LLC"
    assert (
        consortium.find_namesake_silos("JISERIBEN TRADING, LLC") == consortium.rings[namesake_index]
    )
    assert (
        consortium.find_namesake_silos("Jiperibev Trading LLC") > consortium.rings[namesake_index]
    )
    assert not consortium.find_namesake_silos("Jiseriban Trading LLC")


async def test_grading_detects_each_kind_of_wrong_answer(client):
    question = create_question(CONSORTIUM, "pattern", 0)
    answer = await client.ask(
        question.text, select=question.select, investigator="alice", wait_for_all=True
    )
    filler = [replace(citation, excerpt="Lorem ipsum.") for citation in answer.citations]
    unanswerable = question._replace(expected_silos=frozenset(), is_exact=True)
    assert find_defect(question, answer) is None
    assert find_defect(unanswerable, answer) == "unexpected_member"
    assert (
        find_defect(question, dataclasses.replace(answer, matches=answer.matches[1:]))
        == "missing_member"
    )
    assert (
        find_defect(question, dataclasses.replace(answer, question="other")) == "different_question"
    )
    assert (
        find_defect(question, dataclasses.replace(answer, citations=[])) == "inconsistent_citations"
    )
    assert (
        find_defect(question, dataclasses.replace(answer, citations=filler)) == "irrelevant_excerpt"
    )


async def test_grading_counts_wrong_full_matches_and_unsearched_subjects(client):
    account = CONSORTIUM.get_canary_account(0)
    question = create_question(CONSORTIUM, "canary", 0)._replace(
        subjects=(account, "Tavira Okolanti")
    )
    answer = await client.ask(
        question.text, select=question.select, investigator="alice", wait_for_all=True
    )
    summary = summarize_answer(question, answer)
    assert (summary.right_full_match_count, summary.unsearched_subject_count) == (1, 1)
    answer = dataclasses.replace(
        answer, not_searched=[NotSearched(account, "Over the limit.", silos=[OWNER])]
    )
    summary = summarize_answer(question._replace(expected_silos=frozenset()), answer)
    assert (summary.full_match_count, summary.right_full_match_count) == (1, 0)
    assert summary.unsearched_subject_count == 2

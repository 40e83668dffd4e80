import math
import shutil

import pytest

from fedanswer.workload.errors import WorkloadUsageError
from fedanswer.workload.history import (
    AnswerSummary,
    Ask,
    CpuTime,
    Outage,
    open_recorder,
    read_history,
)
from fedanswer.workload.report import summarize_history


def create_ask(scheduled_at, latency_s=0.1, error=None, **answer_fields):
    answer = AnswerSummary("id", "digest", "1970-01-01", 0, 1, **answer_fields)
    finished_at = scheduled_at + latency_s
    times = {"sent_at": finished_at - 0.001, "finished_at": finished_at}
    return Ask("a", "alice", "topic", scheduled_at, None if error else answer, error=error, **times)


def test_latency_counts_from_the_schedule_and_a_bad_window_is_reported():
    asks = [create_ask(index / 10) for index in range(1000)]
    report = summarize_history([*asks, create_ask(55, 4), create_ask(56, 5)])
    assert (report.p99_ms, report.worst_window_p99_ms, report.max_ms) == (100, 4000, 5000)


def test_refusals_and_wrong_answers_have_infinite_latency():
    report = summarize_history(
        [create_ask(0), create_ask(1, error="overloaded"), create_ask(2, defect="missing_member")]
    )
    assert report.p50_ms == math.inf
    assert report.refusals == {"overloaded": 1}
    assert report.wrong_answers == {"topic/missing_member": 1}


def test_shares_of_holders_full_matches_and_subjects():
    matches = {"expected_match_count": 4, "found_match_count": 3, "defect": "missing_member"}
    report = summarize_history(
        [
            create_ask(0, full_match_count=5, right_full_match_count=2, **matches),
            create_ask(1, subject_count=10, unsearched_subject_count=1),
        ]
    )
    assert report.member_recall_by_kind == {"topic": 0.75}
    assert report.full_match_precision_by_kind == {"topic": 0.4}
    assert report.unsearched_subject_share == 0.1
    assert (report.first_answer_p99_ms, report.p99_ms) == (100, math.inf)


def test_completeness_and_cost():
    asks = [create_ask(0, missed=["b", "c"]), create_ask(1, missed=["b"])]
    report = summarize_history([*asks, Outage("b", 0, 2), CpuTime("silo", 1), CpuTime("client", 3)])
    assert report.completeness == pytest.approx(2 / 5)
    assert report.healthy_completeness == pytest.approx(2 / 3, abs=1e-6)
    assert report.cpu_ms_per_query == 500


def test_histories_merge_without_duplicates(tmp_path):
    for index, name in enumerate(["first", "second"]):
        with open_recorder(tmp_path / name) as record:
            record(create_ask(index))
    shutil.copytree(tmp_path / "first", tmp_path / "second" / "copy")
    history = read_history(tmp_path / "first", tmp_path / "second")
    assert sorted(history, key=lambda ask: ask.scheduled_at) == [create_ask(0), create_ask(1)]


def test_missing_or_truncated_history_is_an_error(tmp_path):
    with pytest.raises(WorkloadUsageError, match="found no"):
        read_history(tmp_path)
    with open_recorder(tmp_path) as record:
        record(create_ask(0))
    (path,) = tmp_path.iterdir()
    path.write_bytes(path.read_bytes()[:-12])
    with pytest.raises(WorkloadUsageError, match="truncated"):
        read_history(tmp_path)


@pytest.mark.parametrize(
    ("second_missed", "second_delay_s", "outage_end_s", "expected_share"),
    [([], 2, 2, 1), ([], 3, 2, 0), (["b"], 2.4, 2, 0), (["b"], 2.4, 10, 1)],
)
def test_complete_answer_holds_every_running_silo_in_time(
    second_missed, second_delay_s, outage_end_s, expected_share
):
    ask = create_ask(0, missed=["b"])
    ask.second_answer = create_ask(0, missed=second_missed).answer
    ask.second_delay_s = second_delay_s
    report = summarize_history([ask, Outage("b", 0, outage_end_s)])
    assert (report.complete_answer_share, report.p99_ms) == (expected_share, 100)


@pytest.mark.parametrize(("asked_at", "expected_share"), [(5, 0), (15, 1), (22, 1), (24, 0)])
def test_killed_silo_is_excused_until_it_is_ready(asked_at, expected_share):
    report = summarize_history([create_ask(asked_at, missed=["b"]), Outage("b", 10, 20, 23)])
    assert (report.complete_answer_share, report.silo_recovery_max_ms) == (expected_share, 3000)


@pytest.mark.parametrize("has_second_answer", [False, True])
def test_answer_that_excludes_a_running_silo_is_incomplete(has_second_answer):
    ask = create_ask(0, excluded=["b"])
    ask.second_answer = ask.answer if has_second_answer else None
    assert summarize_history([ask]).complete_answer_share == 0


def test_wrong_first_answer_is_incomplete_despite_a_right_second_one():
    ask = create_ask(0, missed=["b"], defect="missing_member")
    ask.second_answer = create_ask(0).answer
    assert summarize_history([ask]).complete_answer_share == 0


def test_worst_window_may_start_at_any_second():
    asks = [create_ask(index / 10) for index in range(300)]
    report = summarize_history([*asks, create_ask(9.5, 4), create_ask(10.5, error="overloaded")])
    assert (report.first_answer_p99_ms, report.first_answer_worst_window_p99_ms) == (100, 4000)

import subprocess
import sys
from random import Random

import pytest

from fedanswer.workload import clocks
from fedanswer.workload.clocks import ClockOffset, ClockSample
from fedanswer.workload.errors import WorkloadUsageError
from fedanswer.workload.history import AnswerSummary, Ask, Retraction, open_recorder, read_history
from fedanswer.workload.promises import check_retractions


def create_samples(get_offset_s, min_delay_s=0.02, url="http://reference"):
    """Sample each second for 100 s, with independent queueing delays in each direction."""
    random = Random(0)
    for sent_at in range(100):
        read_at = sent_at + min_delay_s + random.expovariate(200)
        finished_at = read_at + min_delay_s + random.expovariate(50)
        yield ClockSample(url, sent_at, read_at + get_offset_s(read_at), finished_at)


@pytest.mark.parametrize(
    "get_offset_s",
    [lambda _: 0.1, lambda local_s: 0.0005 * local_s, lambda local_s: 90 * (local_s > 50.5)],
    ids=["constant", "drifting", "suspended"],
)
def test_bounds_hold_the_true_offset_and_approach_the_round_trip(get_offset_s):
    offset = ClockOffset(create_samples(get_offset_s))
    for local_s in (index / 10 for index in range(-50, 1050)):
        lower_s, upper_s = offset.get_bounds(local_s, local_s)
        assert lower_s <= get_offset_s(local_s) <= upper_s
        assert upper_s - lower_s < 0.07 or 50 <= local_s <= 51


def test_step_of_the_system_clock_does_not_move_recorded_times(monkeypatch):
    before_s = clocks.read_clock()
    monkeypatch.setattr(clocks.time, "time", lambda: before_s - 86_400)
    assert clocks.read_clock() >= before_s


@pytest.mark.parametrize("silo_offset_s", [-0.5, 0.5])
@pytest.mark.parametrize(("delay_s", "expected"), [(-0.06, (0, 0)), (0, (0, 1)), (0.06, (1, 0))])
def test_retraction_check_corrects_the_offset(tmp_path, silo_offset_s, delay_s, expected):
    acknowledged_at = 50 - silo_offset_s
    retraction = Retraction("a", ["ref"], sent_at=acknowledged_at, finished_at=acknowledged_at)
    answer = AnswerSummary("id", "digest", "day", 0, 1, cited_silos=["a"], references=["ref"])
    ask = Ask("b", "alice", "retractable", 0, answer, sent_at=50 + delay_s, finished_at=51)
    for events in (
        [retraction, *create_samples(lambda _: silo_offset_s)],
        [ask, *create_samples(lambda _: 0, min_delay_s=0)],
    ):
        with open_recorder(tmp_path) as record:
            for event in events:
                record(event)
    verdict = check_retractions(read_history(tmp_path))
    assert (len(verdict.violations), verdict.undecided_count) == expected


def test_different_reference_clocks_are_an_error(tmp_path):
    for url in ("http://first", "http://second"):
        with open_recorder(tmp_path) as record:
            record(ClockSample(url, 0, 0, 0))
    with pytest.raises(WorkloadUsageError, match="different reference clocks"):
        read_history(tmp_path)


def test_process_started_after_a_date_change_shares_the_clock():
    code = (
        "import time; time.time = lambda real=time.time: real() + 3600\n"
        "from fedanswer.workload.clocks import read_clock; print(read_clock())"
    )
    before_s = clocks.read_clock()
    child_s = float(subprocess.check_output([sys.executable, "-c", code]))
    assert before_s <= child_s <= clocks.read_clock()

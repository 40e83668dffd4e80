import pytest

from fedanswer.enclave.aggregator.admission import AdmissionQueue
from fedanswer.enclave.aggregator.scheduler import TickPacer, choose_tick_s


@pytest.mark.parametrize(
    ("durations_s", "silo_count", "expected_s"),
    [
        pytest.param([0.045], 120, 0.0125, id="distant"),
        pytest.param([0.06], 400, 0.05, id="many_silos"),
        pytest.param([0.11], 2700, 0.1, id="national"),
        pytest.param([], 120, 0.025, id="no_sample"),
        pytest.param([0.01, 0.045], 120, 0.025, id="near_silos"),
        pytest.param([0.045, 0.1], 120, 0.025, id="slow"),
        pytest.param([0.1, 0.17, 0.17, 0.17], 120, 0.025, id="saturated"),
    ],
)
def test_tick_is_halved_only_for_distant_silos_that_keep_up(durations_s, silo_count, expected_s):
    queue = AdmissionQueue(3)
    for duration_s in durations_s:
        queue.record_duration(duration_s, 1)
    assert choose_tick_s(queue, silo_count, 0) == expected_s


def test_idle_root_sends_at_once_and_a_busy_one_on_the_tick():
    pacer = TickPacer()
    assert [pacer.add_query(0, 120, 5) for _ in range(20)] == [True] * 8 + [False] * 12
    assert all(pacer.add_query(2 + index / 7, 120, 5) for index in range(100))

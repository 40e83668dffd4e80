import pytest

from fedanswer.common.protocol.requests import TURN_S
from fedanswer.enclave.aggregator.admission import TURN_MARGIN_S, AdmissionQueue
from fedanswer.enclave.aggregator.query import AdmittedQuery
from fedanswer.enclave.aggregator.scheduler import choose_turn_end_s


@pytest.mark.parametrize(
    ("durations_s", "received_at_s", "silo_count", "expected_s"),
    [
        ([0.045], 0.005, 120, TURN_S / 2 - TURN_MARGIN_S),
        ([0.045], 0.015, 120, TURN_S),
        ([0.045], 0.005, 2700, TURN_S),
        ([], 0.005, 120, TURN_S),
        ([0.01, 0.045], 0.005, 120, TURN_S),
        ([0.045, 0.1], 0.005, 120, TURN_S),
        ([0.1, 0.17, 0.17, 0.17], 0.005, 120, TURN_S),
    ],
    ids=["first_half", "second_half", "many_silos", "no_sample", "near_silos", "slow", "saturated"],
)
def test_turn_is_split_only_for_distant_silos_that_keep_up(
    durations_s, received_at_s, silo_count, expected_s
):
    queue = AdmissionQueue(3)
    for duration_s in durations_s:
        queue.record_duration(duration_s, 1)
    query = AdmittedQuery("a", "b", 1, received_at_s, TURN_S, 3, None, None)
    assert choose_turn_end_s(queue, query, silo_count) == pytest.approx(expected_s)

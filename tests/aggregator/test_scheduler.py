import pytest

from fedanswer.enclave.aggregator.admission import TURN_MARGIN_S
from fedanswer.enclave.aggregator.scheduler import shorten_turn


@pytest.mark.parametrize(
    ("remaining_s", "batches_per_turn", "expected_s"),
    [
        (0.02, 1, 0.02),
        (0.2, 1, 0.2),
        (0.02, 0, 0.02),
        (0.01, 2, 0.01),
        (0.02, 2, 0.0075 - TURN_MARGIN_S),
        (0.2, 2, 0.1875 - TURN_MARGIN_S),
    ],
)
def test_request_waits_for_the_end_of_its_part_of_the_turn(
    remaining_s, batches_per_turn, expected_s
):
    assert shorten_turn(remaining_s, batches_per_turn, 120) == pytest.approx(expected_s)
    assert shorten_turn(remaining_s, batches_per_turn, 2700) == remaining_s

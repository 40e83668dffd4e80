import pytest

from verification.key_rotation import InvariantError, run_simulation


@pytest.mark.parametrize("seed", range(12))
def test_no_schedule_loses_an_answer(seed):
    counters = run_simulation(seed)
    assert counters["rotations"]
    assert counters["rejected_proposals"]


def test_seed_reproduces_the_schedule():
    assert run_simulation(0) == run_simulation(0)


@pytest.mark.parametrize(
    ("mutation", "expected_message"),
    [
        ("unbound_manifest", "loses saved answers"),
        ("unchecked_shares", "did not rebuild"),
        ("fixed_threshold", "A minority"),
    ],
)
def test_simulation_detects_a_missing_safeguard(mutation, expected_message):
    with pytest.raises(InvariantError, match=expected_message):
        for seed in range(100):
            run_simulation(seed, mutation)

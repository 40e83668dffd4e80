import pytest

from fedanswer.enclave.aggregator import admission
from fedanswer.member.client import dispatcher, rotation
from verification.routing import SCENARIOS, find_violations


@pytest.mark.parametrize("scenario", SCENARIOS)
@pytest.mark.parametrize("seed", range(3))
def test_requirements_hold(scenario, seed):
    assert find_violations(scenario, seed) == []


@pytest.mark.parametrize(("scenario", "seed"), [("burst", 5), ("costly", 17), ("lost_batches", 9)])
def test_requirements_hold_in_runs_that_once_failed(scenario, seed):
    assert find_violations(scenario, seed) == []


@pytest.mark.parametrize(
    ("owner", "name", "value", "scenario", "expected_figure"),
    [
        (rotation.Rotation, "synchronize_clock", lambda self: None, "steady", "batches_per_s"),
        (rotation, "SUSPECT_TICKS", 1000, "faults", "wrongful_refusal_count"),
        (dispatcher, "MAX_UNANSWERED_ATTEMPTS", 1, "faults", "wrongful_refusal_count"),
        (dispatcher, "MAX_REORDERING_S", 1000, "lost_batches", "wrongful_refusal_count"),
        (admission, "MAX_SERVICE_COST", 8, "overload", "unused_percent"),
    ],
)
def test_disabled_safeguard_is_reported(monkeypatch, owner, name, value, scenario, expected_figure):
    monkeypatch.setattr(owner, name, value)
    violations = (each for seed in range(20) for each in find_violations(scenario, seed))
    assert any(expected_figure in violation for violation in violations)

from collections import Counter

import pytest

from verification.simulation.checker import InvariantError
from verification.simulation.rollbacks import run_rollback_simulation


def test_silo_repairs_or_refuses_rolled_back_stores():
    counters = sum((run_rollback_simulation(seed).counters for seed in range(30)), Counter())
    assert {"boots", "ledger_entries", "refused_boots", "store_repairs"} <= set(counters)


@pytest.mark.parametrize(
    ("mutation", "expected_invariant"),
    [("no-high-water-mark", "rollback"), ("no-controls-in-ledger", "controls")],
)
def test_simulation_detects_a_removed_safeguard(mutation, expected_invariant):
    with pytest.raises(InvariantError, match=f"^{expected_invariant}:"):
        for seed in range(100):
            run_rollback_simulation(seed, mutation)

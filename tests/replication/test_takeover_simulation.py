from collections import Counter

import pytest

from verification.simulation.checker import InvariantError
from verification.simulation.takeovers import MUTATIONS, run_takeovers


def test_no_takeover_loses_a_write_and_one_machine_serves_in_the_end():
    counters = sum((run_takeovers(seed).counters for seed in range(20)), Counter())
    assert min(counters[name] for name in ("takeovers", "refused_takeovers", "revocations")) > 20


@pytest.mark.parametrize("mutation", MUTATIONS)
def test_simulation_detects_a_removed_safeguard(mutation):
    with pytest.raises(InvariantError, match=r"^takeover:"):
        for seed in range(100):
            run_takeovers(seed, mutation)

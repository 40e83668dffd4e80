import pytest

from verification.simulation.checker import InvariantError
from verification.simulation.run import run_simulation


@pytest.mark.parametrize("seed", range(20))
def test_invariants_hold_under_faults(seed):
    world = run_simulation(seed)
    assert world.checker.saved_answers
    assert world.checker.released_counts.total() > 0
    assert bool(world.counters["deleted_frames"]) == world.has_archives


def test_seed_determines_every_message():
    first, repeated, other = (run_simulation(seed).trace_checksum for seed in (1, 1, 2))
    assert first == repeated != other


@pytest.mark.parametrize(
    ("mutation", "expected_invariant"),
    [
        ("no-incarnation-vectors", "durability|ledger"),
        ("no-catch-up", "durability|ledger"),
        ("no-verification", "content|durability"),
        ("no-retention", "durability|ledger"),
        ("no-consent", "durability|ledger|limit|fencing"),
        ("no-fencing", "ledger|limit"),
        ("no-reservations", "limit"),
    ],
)
def test_simulation_detects_a_removed_safeguard(mutation, expected_invariant):
    with pytest.raises(InvariantError, match=f"^({expected_invariant}):"):
        for seed in range(300):
            try:
                run_simulation(seed, mutation)
            except InvariantError as error:
                if not str(error).startswith("liveness:"):  # That would not prove the checkers.
                    raise

"""One seeded run: a period of faults, then a healthy period in which everything must converge."""

from contextlib import ExitStack
from unittest.mock import patch

from fedanswer.common.replication import messages
from fedanswer.common.replication.operations import QuorumOperation
from fedanswer.common.replication.streams import Extent
from fedanswer.enclave.store import replica
from fedanswer.enclave.store.storage import Storage
from fedanswer.enclave.store.synchronizer import Synchronizer
from fedanswer.member.silo.release.quota import Quota
from verification.simulation.archiving import read_answer
from verification.simulation.checker import InvariantError
from verification.simulation.faults import MAX_FAULT_DURATION_S, FaultInjector
from verification.simulation.world import World

FAULT_PERIOD_S = 30.0
CONVERGENCE_TIMEOUT_S = 60


def _discard_only_changed_coverage(synchronizer):
    """Discard only the listings of superseded incarnations, which is unsafe in a cold start."""
    vector, peers = synchronizer._vector, synchronizer._peers
    previous_vector = getattr(synchronizer, "previous_vector", [None] * len(vector))
    unchanged = {slot for slot, boot in enumerate(vector) if boot == previous_vector[slot]}
    synchronizer.previous_vector = vector
    synchronizer.reset_cursors()
    if unchanged - set(peers):  # This store's own incarnation is unchanged.
        synchronizer._peers |= {slot: peer for slot, peer in peers.items() if slot in unchanged}


# Each mutation removes one safeguard from the production code. The simulation must detect it.
MUTATIONS = {
    "no-incarnation-vectors": (QuorumOperation, "_discard_superseded_votes", lambda *_: None),
    "single-pass-cold-start": (Synchronizer, "_discard_coverage", _discard_only_changed_coverage),
    "no-catch-up": (Synchronizer, "is_caught_up", lambda *_: True),
    "no-verification": (replica.Replica, "_verify_records", lambda *_, **__: iter(())),
    "no-retention": (Storage, "retain_records", lambda *_: None),
    "no-consent": (Synchronizer, "has_new_majority", lambda *_: False),
    "no-fencing": (replica.Replica, "_check_fence", lambda *_: None),
    "no-reservations": (Quota, "is_reserved", lambda *_: True),
}


def run_simulation(seed, mutation=None):
    """Return the final World, or raise InvariantError."""
    world = World(seed)
    with ExitStack() as stack:
        if mutation:
            stack.enter_context(patch.object(*MUTATIONS[mutation]))
        if world.random.random() < 0.5:  # Small limits make listings and reads span many pages.
            stack.enter_context(patch.object(messages, "MAX_REPLY_BYTES", 4000))
            stack.enter_context(patch.object(replica, "MAX_LISTED_EXTENTS", 3))
            stack.enter_context(patch.object(replica, "VERIFIED_RECORDS_PER_BATCH", 100))
        injector = FaultInjector(world)
        mean_gap_s = world.random.choice([0.15, 0.4, 1.0])
        while world.now_s < FAULT_PERIOD_S:
            injector.inject_fault()
            world.advance_time(world.random.expovariate(1 / mean_gap_s))
        _check_convergence(world, injector)
    return world


def _check_convergence(world, injector):
    world.loss_rate = world.long_delay_rate = 0
    world.advance_time(MAX_FAULT_DURATION_S)
    counters = world.counters.copy()

    def has_progressed():
        injector.restart_clients()
        return {"saved_answers", "ledger_entries"} <= set(world.counters - counters)

    def is_fully_replicated():
        return all(
            store.replica.is_operational
            and not store.replica.storage.list_missing(Extent(*key, key.record_index + 1))
            for store in world.stores
            for key in world.checker.saved_answers
        )

    _wait_until(world, has_progressed)
    for client in world.clients:
        client.is_alive = False
    _wait_until(world, is_fully_replicated)
    for store in world.stores:
        for key, expected_payload in world.checker.saved_answers.items():
            if read_answer(store, key) != expected_payload:
                raise InvariantError(f"content: slot={store.sender.slot} cannot read {key}")


def _wait_until(world, predicate):
    for _ in range(CONVERGENCE_TIMEOUT_S):
        world.advance_time(1)
        if predicate():
            return
    raise InvariantError(f"liveness: {predicate.__name__} is false after the faults ended")

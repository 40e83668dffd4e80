"""One member's primary and standby, while all stores at once are emptied or rolled back.

That exceeds what replication tolerates. A silo may then refuse to serve, but one that serves has
every entry that its machine acknowledged, and every entry acknowledged since the last rollback.
"""

import argparse
import json
import sys
from collections import Counter
from contextlib import nullcontext
from copy import deepcopy
from dataclasses import dataclass, field
from unittest.mock import patch

from fedanswer.member.silo.controls import PAUSE, Controls
from fedanswer.member.silo.ledger import controls as ledger_controls
from fedanswer.member.silo.ledger.entries import Control
from fedanswer.member.silo.ledger.replay import Replay
from fedanswer.member.silo.ledger.session import IncompleteLedgerError
from verification.simulation.checker import InvariantError
from verification.simulation.ledger_process import LedgerProcess, MemoryDisk
from verification.simulation.memory_log import MemoryLog
from verification.simulation.world import StoreProcess, World

MEMBER = "bank-a"
CONTROL_NAMES = [PAUSE, "a" * 96]
FAULT_COUNT = 20

MUTATIONS = {
    "no-high-water-mark": (Replay, "has_reached", lambda *_: True),
    "no-controls-in-ledger": (ledger_controls, "merge_controls", lambda *_: []),
}


@dataclass
class Machine:
    """`expected_entries` are those that a silo on this machine must have in effect."""

    disk: MemoryDisk = field(default_factory=MemoryDisk)
    controls: Controls = field(default_factory=Controls)
    expected_entries: list = field(default_factory=list)
    own_entries: list = field(default_factory=list)


class MachineSilo(LedgerProcess):
    def __init__(self, world, machine, machines):
        super().__init__(world, MEMBER, machine.disk)
        self.machine = machine
        self._machines = machines
        self.start_task(self._run_boot())

    def _run_boot(self):
        try:
            yield from self.run_steps(self.session.recover_ledger(self.unix_time_s))
        except IncompleteLedgerError:
            self.world.counters["refused_boots"] += 1
            if not self.world.counters["store_rollbacks"]:
                raise InvariantError("liveness: a silo refused intact stores") from None
            return
        yield from self._store_controls()
        state, controls = self.read_whole_state(), self.machine.controls
        for entry in self.machine.expected_entries:
            if isinstance(entry, Control) and controls.versions.get(entry.name, 0) < entry.version:
                raise InvariantError(f"controls: a silo serves without the acknowledged {entry}")
            if not isinstance(entry, Control) and state.apply_entry(entry):
                raise InvariantError("rollback: a silo serves without an acknowledged retraction")
        self.world.counters["boots"] += 1
        for create_task in (self._make_changes, self._make_changes, self._maintain_ledger):
            self.start_task(create_task())

    def _store_controls(self):
        entries = ledger_controls.merge_controls(self.machine.controls, self.session.state, MEMBER)
        yield from self.run_steps(self.session.append_entries(entries))

    def _make_changes(self):
        world, random = self.world, self.world.random
        while True:
            yield random.uniform(0, 1)
            rollback_count = world.counters["store_rollbacks"]
            if random.random() < 0.7:
                entry = self.draw_retraction()
                yield from self.run_steps(self.session.append_entries([entry]))
            else:
                version = int(world.now_s * 1e9)
                entry = Control(random.choice(CONTROL_NAMES), version, random.random() < 0.5)
                self.machine.controls.merge_entries([entry])
                yield from self._store_controls()
            self.machine.own_entries.append(entry)
            is_stored = rollback_count == world.counters["store_rollbacks"]
            for machine in self._machines if is_stored else [self.machine]:
                machine.expected_entries.append(entry)
            world.counters["ledger_entries"] += 1

    def _maintain_ledger(self):
        session = self.session
        while True:
            yield self.world.random.uniform(0, 2)
            repair_count = session.repair_count
            yield from self.run_steps(session.maintain_ledger())
            self.world.counters["store_repairs"] += session.repair_count - repair_count
            if self.disk.has_store_loss and not self.world.counters["store_rollbacks"]:
                raise InvariantError("false alarm: a silo reports a loss on intact stores")
            if self.world.random.random() < 0.3:
                yield from self.run_steps(session.write_checkpoint())


def run_rollback_simulation(seed, mutation=None):
    """Return the final World, or raise InvariantError."""
    world, machines = World(seed), [Machine(), Machine()]
    random, disk_backups = world.random, [MemoryDisk()]
    store_backups = [[MemoryLog() for _ in range(world.slot_count)]]
    _replace_stores(world, store_backups[0])
    with patch.object(*MUTATIONS[mutation]) if mutation else nullcontext():
        silo = MachineSilo(world, machines[0], machines)
        for _ in range(FAULT_COUNT):
            world.advance_time(random.uniform(0, 8))
            store_backups.append([store.log.copy_durable_state() for store in world.stores])
            disk_backups.append(deepcopy(silo.disk))
            if random.random() < 0.25:
                _replace_stores(world, random.choice(store_backups))
                world.counters["store_rollbacks"] += 1
                for machine in machines:
                    machine.expected_entries = list(machine.own_entries)
                world.advance_time(random.choice([0, 0.5, 2]))
            if random.random() < 0.5:
                silo.is_alive, machine = False, random.choice(machines)
                if random.random() < 0.4:
                    backup = deepcopy(random.choice(disk_backups))
                    machine.disk = MemoryDisk(backup.log, backup.segments, machine.disk.mark)
                silo = MachineSilo(world, machine, machines)
    return world


def _replace_stores(world, logs):
    for store in world.stores:
        store.is_alive = False
    world.stores.clear()
    for slot, log in enumerate(logs):
        StoreProcess(world, slot, log.copy_durable_state())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed-count", type=int, default=400)
    parser.add_argument("--mutation", choices=MUTATIONS)
    arguments, totals = parser.parse_args(), Counter()
    for seed in range(arguments.seed_count):
        try:
            totals += run_rollback_simulation(seed, arguments.mutation).counters
        except InvariantError as error:
            print(f"seed={seed} {error}", file=sys.stderr)
            totals["failed_seeds"] += 1
    print(json.dumps({"failed_seeds": 0, **totals}))
    return int(totals["failed_seeds"] > 0)


if __name__ == "__main__":
    sys.exit(main())

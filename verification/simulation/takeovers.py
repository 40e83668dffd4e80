"""Two machines of one member take over from each other on the condition of their tickets.

The ledger's code is the product's. A set of numbers stands for the replicated files.
"""

from contextlib import ExitStack
from dataclasses import dataclass, field
from unittest.mock import patch

from fedanswer.common.replication.streams import RecordKey
from fedanswer.member.silo.ledger import tickets
from fedanswer.member.silo.ledger.session import LedgerSession
from verification.simulation.checker import InvariantError
from verification.simulation.faults import MAX_FAULT_DURATION_S, FaultInjector
from verification.simulation.ledger_process import LedgerProcess, MemoryDisk
from verification.simulation.workload import Aggregator
from verification.simulation.world import World

FAULT_PERIOD_S = 30.0
CONVERGENCE_TIMEOUT_S = 60

MUTATIONS = {
    "no-ticket-check": (tickets, "check_ticket", lambda *_: None),
    "no-revocation": (LedgerSession, "revoke_ticket", lambda _: (step for step in ())),
}


@dataclass
class Machine:
    ticket: RecordKey = tickets.EMPTY_DISK_TICKET
    writes: set = field(default_factory=set)
    process: LedgerProcess | None = None

    @property
    def is_passive(self):
        return not (self.process and self.process.is_alive)


class PairedSilo(LedgerProcess):
    def __init__(self, injector, machine, peer):
        super().__init__(injector.world, "bank-a", MemoryDisk())
        self._injector, self._machine, self._peer = injector, machine, peer
        self.session.condition = machine.ticket
        self.session.write_ticket = lambda ticket: setattr(machine, "ticket", ticket)
        machine.process = self
        self.start_task(self._run_boot())

    def _run_boot(self):
        random, machine, peer = self.world.random, self._machine, self._peer
        try:
            yield from self.run_steps(self.session.recover_ledger(self.unix_time_s))
        except tickets.OutOfSyncError:
            self.world.counters["refused_takeovers"] += 1
            self.is_alive = False
            return
        self.world.counters["takeovers"] += 1
        self._injector.record_boot(self.writer.boot, machine.writes)
        ticket = None
        while True:
            yield random.uniform(0, 0.3)
            machine.writes.add(write := random.getrandbits(64))
            is_accepted = peer.is_passive and peer.ticket.stream <= self.writer.stream
            if is_accepted and random.random() < 0.8:
                peer.writes, peer.ticket = set(machine.writes), self.session.ticket
                ticket = peer.ticket
            elif ticket:
                yield from self.run_steps(self.session.revoke_ticket())
                self.world.counters["revocations"] += 1
                ticket = None
            self._injector.record_write(self.writer.boot, write)
            if random.random() < 0.1:
                yield from self.run_steps(self.session.maintain_ledger())


class PairInjector(FaultInjector):
    """A passive machine takes over whenever it suspects its peer, rightly or not."""

    def __init__(self, world):
        super().__init__(world)
        self.world, self.machines = world, [Machine(), Machine()]
        self._writes, self._initial_writes = [], {}

    def record_boot(self, boot, writes):
        self._initial_writes[boot] = set(writes)
        for writer_boot, write in self._writes:
            self._check_write(writer_boot, write, boot)

    def record_write(self, writer_boot, write):
        self._writes.append((writer_boot, write))
        self.world.counters["acknowledged_writes"] += 1
        for boot in self._initial_writes:
            self._check_write(writer_boot, write, boot)

    def restart_clients(self):
        self.world.clients = [client for client in self.world.clients if client.is_alive]
        if not self.world.clients:
            Aggregator(self.world)
        if all(machine.is_passive for machine in self.machines):
            self._start_standby(None)

    def _start_standby(self, _):
        machine, peer = self._random.sample(self.machines, 2)
        if machine.is_passive:
            PairedSilo(self, machine, peer)

    def _check_write(self, writer_boot, write, boot):
        if writer_boot < boot and write not in self._initial_writes[boot]:
            raise InvariantError(f"takeover: {boot} lacks an acknowledged write of {writer_boot}")


def run_takeovers(seed, mutation=None):
    """Return the final World, or raise InvariantError."""
    world = World(seed)
    with ExitStack() as stack:
        if mutation:
            stack.enter_context(patch.object(*MUTATIONS[mutation]))
        injector = PairInjector(world)
        while world.now_s < FAULT_PERIOD_S:
            injector.inject_fault()
            if world.random.random() < 0.3:
                injector._start_standby(None)
            world.advance_time(world.random.expovariate(2))
        world.loss_rate = world.long_delay_rate = 0
        world.advance_time(MAX_FAULT_DURATION_S)
        write_count = world.counters["acknowledged_writes"]
        for _ in range(CONVERGENCE_TIMEOUT_S):
            injector.restart_clients()
            world.advance_time(1)
            if world.counters["acknowledged_writes"] > write_count:
                return world
    raise InvariantError("liveness: neither machine serves after the faults ended")

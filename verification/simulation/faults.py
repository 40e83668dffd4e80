"""Injects faults. Any number of stores may crash, but only a minority may lose state at once."""

from fedanswer.common.replication.messages import NO_BOOT
from verification.simulation.memory_log import MemoryLog
from verification.simulation.workload import Aggregator, Silo
from verification.simulation.world import StoreProcess

MEMBERS = ["bank-a", "bank-b"]
MAX_FAULT_DURATION_S = 4.0


class FaultInjector:
    def __init__(self, world):
        self._world = world
        self._random = world.random
        self._damaged_slots = set()
        self._backups = {slot: [MemoryLog()] for slot in range(world.slot_count)}
        self._faults = [
            *[self._roll_back_store, self._wipe_store, self._partition_network] * 3,
            self._crash_store,
            self._corrupt_store,
            self._clone_store,
            self._fill_disk,
            self._cut_all_power,
            self._pause_process,
            self._step_clock,
            self._crash_client,
            self._start_standby,
            self._replace_majority,
        ]
        # Each run omits some faults, so that the others occur in long sequences.
        self._weights = [self._random.choice([0.01, 1, 3]) for _ in self._faults]
        for slot in range(world.slot_count):
            StoreProcess(world, slot, MemoryLog())

    def inject_fault(self):
        self.restart_clients()
        if len(self._world.checker.latest_voters) == self._world.slot_count:
            self._world.has_consent = False
        self._damaged_slots = {slot for slot in self._damaged_slots if not self._is_recovered(slot)}
        store = self._random.choice(self._world.stores)
        (fault,) = self._random.choices(self._faults, self._weights)
        if store.is_alive and fault(store) is not False:
            self._world.counters[fault.__name__.lstrip("_")] += 1
        self._backups[store.sender.slot].append(store.log.copy_durable_state())

    def restart_clients(self):
        world = self._world
        world.clients = [client for client in world.clients if client.is_alive]
        running_members = {client.sender.member for client in world.clients}
        if "" not in running_members:
            Aggregator(world)
        for member in MEMBERS:
            if member not in running_members:
                Silo(world, member)

    def _is_recovered(self, slot):
        store, *clones = self._world.get_stores(slot)
        incarnation, _ = self._world.checker.latest_voters.get(slot, (NO_BOOT, None))
        return store.is_alive and not clones and store.replica.incarnation == incarnation

    def _draw_duration(self):
        return self._random.uniform(0, self._random.choice([0.05, 0.5, MAX_FAULT_DURATION_S]))

    def _mark_damaged(self, store):
        """Return False, and change nothing, if the damaged slots would exceed a minority."""
        slots = self._damaged_slots | {store.sender.slot}
        if 2 * len(slots) >= self._world.slot_count:
            return False
        self._damaged_slots = slots
        return True

    def _restart_store(self, store, log):
        def start_successor():
            if store in self._world.stores:
                self._world.stores.remove(store)
                StoreProcess(self._world, store.sender.slot, log.copy_durable_state())

        store.is_alive = False
        self._world.schedule_call(self._draw_duration(), start_successor)

    def _crash_store(self, store):
        self._restart_store(store, store.log)

    def _cut_all_power(self, _):
        for store in self._world.stores:
            if store.is_alive:
                self._crash_store(store)

    def _wipe_store(self, store):
        return self._mark_damaged(store) and self._restart_store(store, MemoryLog())

    def _replace_majority(self, _):
        """Start a majority on new disks. Those that do not vote later get their old disks back."""

        def restore_disk(slot, old_log):
            for store in world.get_stores(slot):
                if store.is_alive and store.replica.storage.is_disk_new:
                    self._restart_store(store, old_log)
                elif not store.is_alive:
                    world.schedule_call(0.1, restore_disk, slot, old_log)

        world = self._world
        if world.has_consent or self._damaged_slots or not all(s.is_alive for s in world.stores):
            return False
        for store in self._random.sample(world.stores, world.slot_count // 2 + 1):
            self._damaged_slots.add(store.sender.slot)
            self._restart_store(store, MemoryLog())
            world.schedule_call(MAX_FAULT_DURATION_S, restore_disk, store.sender.slot, store.log)
        return True

    def _roll_back_store(self, store):
        backup = self._random.choice(self._backups[store.sender.slot])
        return self._mark_damaged(store) and self._restart_store(store, backup)

    def _corrupt_store(self, store):
        log = store.log.copy_durable_state()
        for part in (log, log.retained_log):
            part.frames = [None if self._random.random() < 0.1 else each for each in part.frames]
        return self._mark_damaged(store) and self._restart_store(store, log)

    def _clone_store(self, store):
        def stop_one_clone():
            clone = self._random.choice(self._world.get_stores(store.sender.slot))
            clone.is_alive = False
            self._world.stores.remove(clone)

        if not self._mark_damaged(store):
            return False
        log = self._random.choice([store.log, *self._backups[store.sender.slot]])
        StoreProcess(self._world, store.sender.slot, log.copy_durable_state())
        self._world.schedule_call(MAX_FAULT_DURATION_S, stop_one_clone)
        return True

    def _fill_disk(self, store):
        store.log.is_full, store.log.is_failed = True, not store.log.is_failed
        self._world.schedule_call(self._draw_duration(), setattr, store.log, "is_full", False)

    def _partition_network(self, _):
        """Cut one process off from a random subset of the others, in one direction or both."""
        processes = self._world.stores + self._world.clients
        isolated = self._random.choice(processes)
        heal_at_s = self._world.now_s + self._random.uniform(0, MAX_FAULT_DURATION_S)
        directions = self._random.choice([[1], [-1], [1, -1]])
        for other in self._random.sample(processes, self._random.randint(1, len(processes))):
            for direction in directions:
                self._world.partitions[(isolated, other)[::direction]] = heal_at_s

    def _pause_process(self, _):
        process = self._random.choice(self._world.stores + self._world.clients)
        process.paused_until_s = self._world.now_s + self._draw_duration()

    def _step_clock(self, _):
        self._random.choice(self._world.clients).clock_offset_s = self._random.uniform(-30, 30)

    def _crash_client(self, _):
        self._random.choice(self._world.clients).is_alive = False

    def _start_standby(self, _):
        Silo(self._world, self._random.choice(MEMBERS))

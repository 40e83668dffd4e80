"""Virtual time, an unreliable network, and the processes that run the production code."""

import heapq
import random
import zlib
from collections import Counter
from itertools import count

from fedanswer.common.errors import RefusalError
from fedanswer.common.replication.messages import Sender, decode_store_message, encode_store_message
from fedanswer.common.replication.operations import FencedError, Operation
from fedanswer.common.replication.writer import Writer
from fedanswer.enclave.store.replica import Replica
from fedanswer.enclave.store.storage import Storage
from verification.simulation.archiving import archive_log
from verification.simulation.checker import Checker
from verification.simulation.memory_log import MemoryLog

TICK_INTERVAL_S = 0.1
OPERATION_TIMEOUT_S = 4.0
SNAPSHOT_INTERVAL_BYTES = 200_000
START_UNIX_TIME_S = 20_000 * 86_400 - 15  # Every run crosses midnight.


class World:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.slot_count = self.random.choice([3, 3, 4, 5, 5])
        self.loss_rate = self.random.choice([0, 0.02, 0.2])
        self.long_delay_rate = self.random.choice([0, 0.05, 0.3])
        self.has_archives = seed % 2 == 1
        self.archived_segments = {}  # By digest: the payloads.
        self.now_s = 0.0
        self.checker = Checker(self.slot_count)
        self.counters = Counter()
        self.trace_checksum = 0
        self.stores = []
        self.clients = []
        self.has_consent = True  # To a majority of new disks, as before the first storage key.
        self.partitions = {}  # By (source, destination): the time at which the link heals.
        self._events = []
        self._event_ids = count()

    def schedule_call(self, delay_s, function, *arguments):
        event = self.now_s + delay_s, next(self._event_ids), function, arguments
        heapq.heappush(self._events, event)

    def advance_time(self, duration_s):
        end_s = self.now_s + duration_s
        while self._events and self._events[0][0] <= end_s:
            self.now_s, _, function, arguments = heapq.heappop(self._events)
            function(*arguments)
        self.now_s = end_s

    def get_stores(self, slot):
        return [store for store in self.stores if store.sender.slot == slot]

    def send_to_slot(self, source, slot, message):
        """The operator chooses which clone of `slot` receives each message."""
        self.send_message(source, self.random.choice(self.get_stores(slot)), message)

    def send_message(self, source, destination, message):
        if self.partitions.get((source, destination), 0) > self.now_s:
            return
        payload = encode_store_message(message)
        self.trace_checksum = zlib.crc32(payload, self.trace_checksum)
        self.counters["messages"] += 1
        is_lost, is_duplicated = (self.random.random() < self.loss_rate for _ in range(2))
        for _ in range(1 - is_lost + is_duplicated):
            max_delay_s = 2.0 if self.random.random() < self.long_delay_rate else 0.01
            delay_s = self.random.uniform(0, max_delay_s)
            self.schedule_call(delay_s, destination.receive_payload, source, payload)


class Process:
    """Has its own clocks. A paused process queues its messages; a dead one drops them."""

    def __init__(self, world, sender):
        self.world = world
        self.sender = sender
        self.is_alive = True
        self.paused_until_s = 0.0
        self.clock_offset_s = world.random.choice([0, 0, 20, -20, -86_400])
        self._clock_rate = world.random.uniform(0.7, 1.4)
        self._inbox = []
        world.schedule_call(0, self._handle_tick)

    @property
    def monotonic_s(self):
        return self.world.now_s * self._clock_rate

    @property
    def unix_time_s(self):
        return START_UNIX_TIME_S + self.monotonic_s + self.clock_offset_s

    def receive_payload(self, source, payload):
        if self.is_alive:
            message = decode_store_message(payload, source.sender, self.world.slot_count)
            self._inbox.append((source, message))
            if len(self._inbox) == 1:
                self.world.schedule_call(self.world.random.uniform(0, 0.005), self._drain_inbox)

    def process_messages(self, inbox):
        raise NotImplementedError

    def _handle_tick(self):
        if self.is_alive:
            self.world.schedule_call(TICK_INTERVAL_S, self._handle_tick)
            self._drain_inbox()

    def _drain_inbox(self):
        if self.is_alive and self.world.now_s >= self.paused_until_s:
            inbox, self._inbox = self._inbox, []
            self.process_messages(inbox)


class StoreProcess(Process):
    def __init__(self, world, slot, log):
        super().__init__(world, Sender("store", slot=slot, boot_key=world.random.randbytes(8)))
        self.log = log
        log.retained_log = log.retained_log or MemoryLog()
        storage = Storage(log, world.slot_count, SNAPSHOT_INTERVAL_BYTES, log.retained_log)
        self.replica = Replica(slot, self.sender.boot_key, storage, lambda: world.has_consent)
        self._archive_steps = archive_log(self) if world.has_archives else iter(())
        world.stores.append(self)

    def process_messages(self, inbox):
        batch = [(source.sender, message) for source, message in inbox]
        output = self.replica.process_batch(batch, self.monotonic_s)
        if self.replica.is_operational:
            self.world.checker.record_voter(self.replica)
        next(self._archive_steps, None)
        for (source, _), reply in zip(inbox, output.replies, strict=True):
            if reply:
                self.world.send_message(self, source, reply)
        for slot, request in output.requests:
            self.world.send_to_slot(self, slot, request)


class ClientProcess(Process):
    """Runs generators that yield a delay in seconds or an Operation, whose error is raised."""

    def __init__(self, world, member=None):
        boot_key = world.random.randbytes(8)
        sender = Sender("member", member) if member else Sender("aggregator", boot_key=boot_key)
        super().__init__(world, sender)
        self.writer = Writer(world.slot_count, boot_key, member)
        self._waits = {}  # By task: its deadline, and its operation or None.
        world.clients.append(self)

    def start_task(self, task):
        self._waits[task] = self.monotonic_s, None

    def process_messages(self, inbox):
        for source, reply in inbox:
            self.writer.observe_reply(source.sender.slot, reply)
            for _, operation in self._waits.values():
                if operation and operation.request.request_id == reply.request_id:
                    operation.handle_reply(source.sender.slot, reply, self.monotonic_s)
        for task, (deadline_s, operation) in list(self._waits.items()):
            is_due = self.monotonic_s >= deadline_s or (operation and operation.is_complete)
            if is_due and self.is_alive:
                self._resume_task(task, operation)
        for _, operation in self._waits.values():
            for slot, request in operation.create_requests(self.monotonic_s) if operation else ():
                self.world.send_to_slot(self, slot, request)

    def _resume_task(self, task, operation):
        if operation:
            operation.fail_as_unavailable()
        try:
            wait = task.throw(operation.error) if operation and operation.error else next(task)
        except StopIteration:
            del self._waits[task]
        except (FencedError, RefusalError) as error:
            self.world.counters[f"exits_{error.code}"] += 1
            self.is_alive = False
        else:
            if isinstance(wait, Operation):
                self._waits[task] = self.monotonic_s + OPERATION_TIMEOUT_S, wait
            else:
                self._waits[task] = self.monotonic_s + wait, None

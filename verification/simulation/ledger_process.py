"""A simulated process that runs the silo's LedgerSession, and its disks."""

from dataclasses import dataclass, field
from unittest.mock import patch

from fedanswer.common.errors import FedanswerError
from fedanswer.common.replication.streams import FIRST_KEY, RecordKey
from fedanswer.member.silo.ledger import session as ledger_session
from fedanswer.member.silo.ledger.entries import LedgerState, Retraction, decode_entry, encode_entry
from fedanswer.member.silo.ledger.replay import Codec
from fedanswer.member.silo.ledger.session import Condition, DiskCall, LedgerSession
from verification.simulation.world import ClientProcess

READ_TIMEOUT_S = 1.0
SEGMENT_BYTES = 4096  # Far below the product's size, so that short runs have many segments.


@dataclass
class MemoryDisk:
    """Implements LedgerDisk."""

    log: list = field(default_factory=list)
    segments: dict = field(default_factory=dict)
    mark: RecordKey | None = None
    replaced_count: int = 0
    has_store_loss: bool = False

    def read_log(self):
        return sorted(self.log)

    def append_log(self, records):
        self.log += records

    def start_checkpoint(self):
        self.replaced_count = len(self.log)

    def finish_checkpoint(self):
        del self.log[: self.replaced_count]

    def list_segments(self):
        return set(self.segments)

    def read_segments(self, digests):
        return {digest: self.segments[digest] for digest in digests if digest in self.segments}

    def write_segments(self, payloads):
        self.segments.update(payloads)

    def read_mark(self):
        return self.mark

    def write_mark(self, mark):
        self.mark = max(self.mark or FIRST_KEY, mark)

    def record_store_loss(self):
        self.has_store_loss = True


class LedgerProcess(ClientProcess):
    def __init__(self, world, member, disk):
        super().__init__(world, member)
        self.disk = disk
        codec = Codec(encode_entry, decode_entry)
        self.session = LedgerSession(self.writer, b"ledger key", codec, disk, READ_TIMEOUT_S)

    def read_whole_state(self):
        """Return a copy of the session's state that includes the content of its segments."""
        payloads = self.disk.read_segments(self.session.state.segments).values()
        return LedgerState([*self.session.state, *map(decode_entry, payloads)])

    def draw_retraction(self):
        """Return a retraction. The largest are segments, and the next become one when packed."""
        random = self.world.random
        id_count = random.choice([1, 1, 1, 20, 50])
        return Retraction(tuple(random.randbytes(50).hex() for _ in range(id_count)))

    def run_steps(self, steps):
        """Translate the steps of the session into the delays and operations of a task."""
        result = error = None
        while True:
            try:
                with patch.object(ledger_session, "TARGET_ENTRY_BYTES", SEGMENT_BYTES):
                    step = steps.throw(error) if error else steps.send(result)
            except StopIteration as stop:
                return stop.value
            try:
                result, error = (yield from self._run_step(step)), None
            except FedanswerError as failure:
                result, error = None, failure

    def _run_step(self, step):
        match step:
            case DiskCall(function):
                if self.world.random.random() < 0.2:  # Other tasks and crashes may come first.
                    yield 0
                return function()
            case Condition(predicate):
                while not predicate():
                    yield 0
            case list():
                for steps in self.world.random.sample(step, len(step)):
                    yield from self.run_steps(steps)
            case _:
                yield step
        return None

"""Connects a Replica to attested links.

One worker thread runs the replica and its disk I/O. Messages that arrive meanwhile form the next
batch, which is what makes commits group under load without any added delay.
"""

import asyncio
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fedanswer.enclave.runtime import Enclave
from fedanswer.enclave.store.file_log import FileLog
from fedanswer.logs import log_event
from fedanswer.network.links import Link
from fedanswer.network.session import Peer, VerifiedMember
from fedanswer.protocol.host import EnclaveStatus
from fedanswer.replication import messages
from fedanswer.replication.messages import Message, Sender
from fedanswer.replication.replica import BatchOutput, Replica
from fedanswer.replication.storage import Storage

TICK_INTERVAL_S = 0.05
# Each role has its own queue limit, so members cannot displace answers or recovery.
MAX_QUEUED_BYTES_PER_ROLE = 128 * 2**20
MAX_QUEUED_BYTES_PER_MEMBER = 8 * 2**20
SCRUB_STEP_S = 0.002
SCRUB_DUTY_CYCLE = 0.03
SCRUB_PASS_INTERVAL_S = 600.0

# A request counts against the queue limits with its own size plus this estimate of its reply's.
_MIN_REPLY_BYTES = 2**10
_REPLY_BYTES = {
    messages.ReadAnswer: 2**15,
    messages.FenceAndRead: 2**20,
    messages.CopyRecords: messages.MAX_REPLY_BYTES,
}
_COUNTER_NAMES = (
    "commits_total",
    "written_records_total",
    "copied_records_total",
    "corrupt_records_total",
    "chain_breaks_total",
    "disk_errors_total",
    "incarnations_total",
)


class StoreService:
    """The LinkHandler of a store's accepted and dialed links."""

    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._slot_count = len(replica.storage.vector)
        self._dialed_slots: dict[Link, int] = {}
        self._queue: list[tuple[Link, Sender, Message]] = []
        self._bytes_by_role = Counter[str]()
        self._bytes_by_member = Counter[str]()
        self._overloaded_count = 0
        self._wakeup = asyncio.Event()
        self._scrubber: Iterator[object] = replica.scrub_records()
        self._scrub_at_s = 0.0
        self._waiting_for = self._describe_wait()

    def handle_open(self, link: Link) -> None:
        if link.dialed_role:
            self._dialed_slots[link] = _get_sender(link.peer).slot

    def handle_message(self, link: Link, kind: int, payload: bytes) -> None:
        sender = _get_sender(link.peer)
        message = messages.decode_store_message(payload, sender, self._slot_count)
        if self._bytes_by_role[sender.role] < MAX_QUEUED_BYTES_PER_ROLE and (
            not sender.member or self._bytes_by_member[sender.member] < MAX_QUEUED_BYTES_PER_MEMBER
        ):
            byte_count = len(payload) + _REPLY_BYTES.get(type(message), _MIN_REPLY_BYTES)
            self._bytes_by_role[sender.role] += byte_count
            self._bytes_by_member[sender.member] += byte_count
            self._queue.append((link, sender, message))
            self._wakeup.set()
        elif isinstance(message, messages.Request):
            self._overloaded_count += 1
            _send_message(link, messages.Refused(message.request_id, "overloaded"))

    def handle_close(self, link: Link) -> None:
        self._dialed_slots.pop(link, None)

    def get_status(self) -> EnclaveStatus:
        metrics = {f"store_{name}": float(self._replica.counters[name]) for name in _COUNTER_NAMES}
        return EnclaveStatus(
            state="ready" if self._replica.is_operational else "recovering",
            waiting_for=self._waiting_for,
            metrics=metrics | {"store_overloaded_total": self._overloaded_count},
        )

    async def process_batches(self, stop: asyncio.Event) -> None:
        loop = asyncio.get_running_loop()
        with ThreadPoolExecutor(1) as worker:
            while not stop.is_set():
                timer = loop.call_later(TICK_INTERVAL_S, self._wakeup.set)
                await self._wakeup.wait()
                timer.cancel()
                self._wakeup.clear()
                queue, self._queue = self._queue, []
                self._bytes_by_role.clear()
                self._bytes_by_member.clear()
                batch = [(sender, message) for _, sender, message in queue]
                output = await loop.run_in_executor(worker, self._process_batch, batch)
                self._send_output([link for link, _, _ in queue], output)
                if (waiting_for := self._describe_wait()) != self._waiting_for:
                    self._waiting_for = waiting_for
                    log_event("store_state", state=self.get_status().state, waiting_for=waiting_for)

    def _process_batch(self, batch: list[tuple[Sender, Message]]) -> BatchOutput:
        if time.monotonic() >= self._scrub_at_s:
            self._advance_scrubber()
        return self._replica.process_batch(batch, time.monotonic())

    def _advance_scrubber(self) -> None:
        started_at_s = time.monotonic()
        for _ in self._scrubber:
            elapsed_s = time.monotonic() - started_at_s
            if elapsed_s >= SCRUB_STEP_S:
                self._scrub_at_s = started_at_s + elapsed_s / SCRUB_DUTY_CYCLE
                return
        self._scrubber = self._replica.scrub_records()
        self._scrub_at_s = started_at_s + SCRUB_PASS_INTERVAL_S

    def _send_output(self, links: list[Link], output: BatchOutput) -> None:
        for link, reply in zip(links, output.replies, strict=True):
            if reply:
                _send_message(link, reply)
        for slot, request in output.requests:
            for link, dialed_slot in self._dialed_slots.items():
                if dialed_slot == slot:
                    _send_message(link, request)

    def _describe_wait(self) -> str:
        replica = self._replica
        if replica.disk_error:
            return f"a writable disk (errno={replica.disk_error.errno})"
        if replica.is_operational:
            return ""
        if replica.is_superseded:
            return f"another store process of replica-{replica.slot} to stop"
        slots = replica.synchronizer.list_uncovered_slots()
        return "catch-up from " + ", ".join(f"replica-{slot}" for slot in slots)


def _get_sender(peer: Peer) -> Sender:
    if isinstance(peer, VerifiedMember):
        return Sender("member", member=peer.name)
    return Sender(peer.role, slot=peer.slot, boot_key=peer.signing_key)


def _send_message(link: Link, message: Message) -> None:
    if link.is_open and link.queued_bytes < messages.MAX_SEND_QUEUE_BYTES:
        link.send(messages.STORE_MESSAGE_KIND, messages.encode_store_message(message))


async def serve_store(enclave: Enclave) -> None:
    config = enclave.config
    log = FileLog(Path(config.data_directory))
    try:
        storage = await asyncio.to_thread(Storage, log, enclave.chain.current.store_slot_count)
        service = StoreService(Replica(config.slot, enclave.keys.signing_key, storage))
        await enclave.listen(service, service.get_status)
        for slot, address in enumerate(config.store_addresses):
            if slot != config.slot:
                enclave.network.dial(address, "store", service)
        await service.process_batches(enclave.stop)
    finally:
        log.close()

"""Decides which messages form a store's next batch. Sans-IO.

Every silo sees the same questions, so all of them write to their ledgers at the same moment. A
batch therefore takes every message of the enclaves, but only a bounded part of the members', who
take turns.
"""

from collections import Counter, OrderedDict, deque
from typing import Generic, TypeVar

from fedanswer.common.replication import messages
from fedanswer.common.replication.messages import Message, Sender

# Each role has its own queue limit, so members cannot displace answers or recovery.
MAX_QUEUED_BYTES_PER_ROLE = 128 * 2**20
MAX_QUEUED_BYTES_PER_MEMBER = 8 * 2**20
# Each of these is about 10 ms of work, for which a save may have to wait.
MAX_MEMBER_REQUESTS_PER_BATCH = 128
MAX_MEMBER_BYTES_PER_BATCH = 2 * 2**20
MAX_MEMBER_REPLY_BYTES_PER_BATCH = 16 * 2**20
MAX_MEMBER_RECORDS_PER_BATCH = 1024
SHARE_BESIDE_SAVES = 0.25  # Of those limits, in a batch that also has an aggregator's message.

# Estimates of the replies' sizes.
_MIN_REPLY_BYTES = 2**10
_REPLY_BYTES = {
    messages.ReadAnswer: 2**15,
    messages.FenceAndRead: 2**20,
    messages.ListLedger: 2**20,
    messages.ReadLedger: 2**20,
    messages.CopyRecords: messages.MAX_REPLY_BYTES,
}

Origin = TypeVar("Origin")


class RequestQueue(Generic[Origin]):
    """Keeps the order of each sender's messages. An `Origin` is where the reply goes."""

    def __init__(self) -> None:
        self._enclave_messages: list[tuple[Origin, Sender, Message]] = []
        self.member_request_count = 0
        self._member_requests: OrderedDict[str, deque[tuple[Origin, Sender, Message, int]]]
        self._member_requests = OrderedDict()
        self._requests_by_id: dict[tuple[Origin, int], Message] = {}  # Of `_member_requests`.
        self._bytes_by_role = Counter[str]()
        self._bytes_by_member = Counter[str]()

    def add_message(self, origin: Origin, sender: Sender, message: Message, size: int) -> bool:
        """Queue a `message` of `size` bytes, or return False if its sender's queue is full."""
        if self._requests_by_id.get((origin, message.request_id)) == message:
            return True  # A retransmission, which the first copy's reply answers.
        if (
            self._bytes_by_role[sender.role] >= MAX_QUEUED_BYTES_PER_ROLE
            or self._bytes_by_member[sender.member] >= MAX_QUEUED_BYTES_PER_MEMBER
        ):
            return False
        if sender.member:
            # Only one batch's replies exist at a time, so every silo can queue a read at once.
            self._bytes_by_role[sender.role] += size + _MIN_REPLY_BYTES
            self._bytes_by_member[sender.member] += size + _estimate_reply_bytes(message)
            requests = self._member_requests.setdefault(sender.member, deque())
            requests.append((origin, sender, message, size))
            self.member_request_count += 1
            self._requests_by_id[origin, message.request_id] = message
        else:
            self._bytes_by_role[sender.role] += size + _estimate_reply_bytes(message)
            self._enclave_messages.append((origin, sender, message))
        return True

    def pop_batch(self) -> list[tuple[Origin, Sender, Message]]:
        """Return the enclaves' messages, followed by each member's oldest request in turn."""
        batch, self._enclave_messages = self._enclave_messages, []
        share = SHARE_BESIDE_SAVES if self._bytes_by_role["aggregator"] else 1
        self._bytes_by_role["aggregator"] = self._bytes_by_role["store"] = 0
        request_bytes = reply_bytes = record_count = 0
        for _ in range(min(self.member_request_count, int(share * MAX_MEMBER_REQUESTS_PER_BATCH))):
            member, requests = self._member_requests.popitem(last=False)
            origin, sender, request, size = requests.popleft()
            if requests:
                self._member_requests[member] = requests
            self.member_request_count -= 1
            batch.append((origin, sender, request))
            self._requests_by_id.pop((origin, request.request_id), None)
            self._bytes_by_role[sender.role] -= size + _MIN_REPLY_BYTES
            self._bytes_by_member[sender.member] -= size + _estimate_reply_bytes(request)
            request_bytes += size
            reply_bytes += _estimate_reply_bytes(request)
            record_count += _count_records(request)
            if (
                record_count >= share * MAX_MEMBER_RECORDS_PER_BATCH
                or request_bytes >= share * MAX_MEMBER_BYTES_PER_BATCH
                or reply_bytes >= share * MAX_MEMBER_REPLY_BYTES_PER_BATCH
            ):
                break
        return batch


def _count_records(request: Message) -> int:
    """Return how many records `request` writes, or names for reading."""
    if isinstance(request, messages.ReadLedger):
        return sum(max(extent.end - extent.start, 1) for extent in request.extents)
    return len(request.entries) if isinstance(request, messages.AppendLedger) else 0


def _estimate_reply_bytes(request: Message) -> int:
    return _REPLY_BYTES.get(type(request), _MIN_REPLY_BYTES)

"""The store's wire format, and which peer may send which request."""

from typing import Annotated, Literal, NamedTuple

import msgspec

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.protocol.encoding import Buffer, Bytes32, decode_message, encode_message
from fedanswer.common.replication.streams import (
    FIRST_KEY,
    INDEX_BITS,
    Extent,
    Index,
    Payload,
    Record,
    RecordKey,
    Tag,
    get_ledger_prefix,
    get_ledger_stream,
)

STORE_MESSAGE_KIND = 128
HEARTBEAT_KIND = 129  # From a store to an aggregator: (is_ready, has_free_space).
HEARTBEAT_INTERVAL_S = 0.1
MAX_BATCH_RECORDS = 4096
MAX_REPLY_BYTES = MAX_MEMBER_REQUEST_BYTES = 4 * 2**20
# A message to a link with a longer send queue is dropped; every request is retransmitted.
MAX_SEND_QUEUE_BYTES = 24 * 2**20

CONSENT_CAUSE = "its slots' old disks, or the members' consent to start a majority of stores empty"

NO_BOOT = Boot(0, b"")

# The greatest known incarnation of each slot. A store's own entry is always its own incarnation.
Vector = tuple[Boot, ...]
RefusalReason = Literal["recovering", "disk_failed", "overloaded", "archived"]


class Sender(NamedTuple):
    """An authenticated peer. A member has only `member`; an enclave has `slot` and `boot_key`."""

    role: Literal["member", "aggregator", "store"]
    member: str = ""
    slot: int = -1
    boot_key: bytes = b""


class Checkpoint(NamedTuple):
    """Acknowledged entries from `start` on restate all entries before it."""

    start: RecordKey = FIRST_KEY
    tag: Tag = b""


NO_CHECKPOINT = Checkpoint()


class LedgerHead(NamedTuple):
    """Boots below `fence` cannot append."""

    fence: Boot = NO_BOOT
    checkpoint: Checkpoint = NO_CHECKPOINT


class _Message(msgspec.Struct, frozen=True, array_like=True):
    request_id: int


class _Append(_Message, frozen=True):
    """`entries` holds the `previous_digest` and `payload` of consecutive records."""

    first_index: Index
    entries: Annotated[list[tuple[Bytes32, Payload]], msgspec.Meta(max_length=MAX_BATCH_RECORDS)]


class AppendAnswers(_Append, frozen=True, tag=1):
    """`head_versions` has the `head_version` last received from each store, by its boot key."""

    head_versions: dict[bytes, int]
    summary: tuple[Index, Payload] | None = None


class AppendLedger(_Append, frozen=True, tag=2):
    """Each payload ends with its `compute_ledger_tag`."""

    boot: Boot
    checkpoint: Checkpoint = NO_CHECKPOINT


class ReadAnswer(_Message, frozen=True, tag=3):
    """Reads the answer whose digest starts with `digest`, or up to `record_count` summaries.

    Unless `may_read_archive`, a store refuses with `archived` what only the archives hold.
    """

    locator: bytes
    digest: bytes
    record_count: Annotated[int, msgspec.Meta(le=MAX_BATCH_RECORDS)] = 1
    may_read_archive: bool = True


class ListSummaries(_Message, frozen=True, tag=15):
    pass


class ReadFence(_Message, frozen=True, tag=4):
    pass


class FenceAndRead(_Message, frozen=True, tag=5):
    boot: Boot
    start: RecordKey


class ListLedger(_Message, frozen=True, tag=20):
    pass


class ReadLedger(_Message, frozen=True, tag=21):
    extents: list[Extent]


class Cursor(NamedTuple):
    """A point in the change history of the store process that has `boot_key`."""

    boot_key: bytes = b""
    head_version: int = 0
    stream_version: int = 0


class ListChanges(_Message, frozen=True, tag=6):
    """Announces the sender's incarnation, which is durable before the reply is computed."""

    vector: Vector
    cursor: Cursor


class CopyRecords(_Message, frozen=True, tag=7):
    extents: list[Extent]


class Acknowledgment(_Message, frozen=True, tag=8):
    """For an aggregator, `fences` has those that changed; for ReadFence, the member's own.

    For ListLedger and ListSummaries, `extents` has the records. `discovered_extents` are summaries
    that only an archive claims to hold.
    """

    vector: Vector
    fences: dict[str, Boot] = {}
    head_version: int = 0
    extents: list[Extent] = []
    discovered_extents: list[Extent] = []


class LedgerPage(_Message, frozen=True, tag=9):
    """`next_start` is None on the last page."""

    vector: Vector
    start: RecordKey
    records: list[Record]
    next_start: RecordKey | None
    checkpoint: Checkpoint


class Changes(_Message, frozen=True, tag=10):
    """What changed since the request's cursor. `is_complete` is false if more changes follow.

    `is_disk_new` means that the sender's disk is not the one on which its slot last voted.
    """

    vector: Vector
    is_ready: bool
    heads: dict[str, LedgerHead]
    extents: list[Extent]
    cursor: Cursor
    is_complete: bool
    is_disk_new: bool = False


class Records(_Message, frozen=True, tag=11):
    records: list[Record]


class Payloads(_Message, frozen=True, tag=14):
    """As many of the first records of a ReadAnswer as the store can supply."""

    payloads: list[bytes]


class Fenced(_Message, frozen=True, tag=12):
    fence: Boot


class Refused(_Message, frozen=True, tag=13):
    reason: RefusalReason


LedgerRequest = AppendLedger | ReadFence | FenceAndRead | ListLedger | ReadLedger
Request = AppendAnswers | ReadAnswer | ListSummaries | LedgerRequest | ListChanges | CopyRecords
Reply = Acknowledgment | LedgerPage | Changes | Records | Payloads | Fenced | Refused
Message = Request | Reply

_MESSAGES_BY_ROLE = {
    "aggregator": AppendAnswers | ReadAnswer | ListSummaries,
    "member": LedgerRequest,
    "store": ListChanges | CopyRecords | Reply,
}


class _Envelope(msgspec.Struct, frozen=True, array_like=True):
    format_version: Literal[1]
    message: Message


def encode_store_message(message: Message) -> bytes:
    return encode_message(_Envelope(1, message))


def decode_store_message(payload: Buffer, sender: Sender, slot_count: int) -> Message:
    """Return a well-formed message that `sender` may send, or raise ProtocolError."""
    if sender.member and len(payload) > MAX_MEMBER_REQUEST_BYTES:
        reason = f"size={len(payload)} exceeds {MAX_MEMBER_REQUEST_BYTES=}"
        raise ProtocolError("message_too_large", reason)
    message = decode_message(payload, _Envelope).message
    if not isinstance(message, _MESSAGES_BY_ROLE[sender.role]):
        reason = f"role={sender.role} may not send {type(message).__name__}"
        raise ProtocolError("wrong_role", reason)
    vector = getattr(message, "vector", None)
    if vector is not None and len(vector) != slot_count:
        raise ProtocolError("malformed_message", f"vector does not have slot_count={slot_count}")
    if isinstance(message, _Append) and message.first_index + len(message.entries) >= 2**INDEX_BITS:
        raise ProtocolError("malformed_message", f"An index exceeds INDEX_BITS={INDEX_BITS}")
    if isinstance(message, AppendLedger | FenceAndRead):
        get_ledger_stream(sender.member, message.boot)
    if isinstance(message, ReadLedger):
        prefix = get_ledger_prefix(sender.member)
        if not all(extent.stream.startswith(prefix) for extent in message.extents):
            raise ProtocolError("wrong_role", "A member may read only its own ledger")
    return message


def get_majority(slot_count: int) -> int:
    return slot_count // 2 + 1


def merge_vectors(first: Vector, second: Vector) -> Vector:
    if first == second:
        return first
    return tuple(max(pair) for pair in zip(first, second, strict=True))

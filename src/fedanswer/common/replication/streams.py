"""Records, the names of their streams, and locators.

An answer stream is named after its aggregator's boot key. A ledger stream is named after its member
and silo boot, so that one member's streams sort in boot order.
"""

import hashlib
import hmac
from functools import lru_cache
from typing import Annotated, NamedTuple

import msgspec

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.protocol.encoding import Bytes32, compute_digest, encode_message

INDEX_BITS = 40
MAX_PAYLOAD_BYTES = 2**20
MAX_BOOT_KEY_BYTES = 64
LOCATOR_SIZE = 18
TAG_BYTES = 16
SUMMARY_CHECKSUM_BYTES = 8  # A summary starts with a prefix of the digest of its other bytes.
FIRST_PREVIOUS_DIGEST = bytes(32)
# A checkpoint supersedes earlier ledger records from this index on, and may refer to lower ones.
FIRST_HEAD_INDEX = 2 ** (INDEX_BITS - 1)
# An answer stream has one summary for each batch of its answers, from this index on.
FIRST_SUMMARY_INDEX = 2 ** (INDEX_BITS - 1)

_ANSWER_TAG, _LEDGER_TAG = b"A", b"L"
_INDEX_BYTES = INDEX_BITS // 8
_COUNTER_BYTES = 8
LEDGER_PREFIX_BYTES = 17
_MAX_STREAM_BYTES = LEDGER_PREFIX_BYTES + _COUNTER_BYTES + MAX_BOOT_KEY_BYTES

Stream = Annotated[bytes, msgspec.Meta(max_length=_MAX_STREAM_BYTES)]
Index = Annotated[int, msgspec.Meta(ge=0, lt=2**INDEX_BITS)]
Payload = Annotated[bytes, msgspec.Meta(max_length=MAX_PAYLOAD_BYTES + TAG_BYTES)]
Tag = Annotated[bytes, msgspec.Meta(max_length=TAG_BYTES)]


class RecordKey(NamedTuple):
    stream: Stream
    record_index: Index


FIRST_KEY = RecordKey(b"", 0)


class Extent(NamedTuple):
    """The records of `stream` from index `start` up to but excluding `end`."""

    stream: Stream
    start: Index
    end: Index


class Record(msgspec.Struct, frozen=True, array_like=True, tag=0, gc=False):
    """`previous_digest` is `compute_chain_digest` of the record at `index - 1`."""

    stream: Stream
    index: Index
    previous_digest: Bytes32
    payload: Payload

    @property
    def key(self) -> RecordKey:
        return RecordKey(self.stream, self.index)

    @property
    def extent(self) -> Extent:
        return Extent(self.stream, self.index, self.index + 1)


def compute_chain_digest(previous_digest: bytes, payload: bytes) -> bytes:
    hasher = hashlib.sha256(previous_digest)
    hasher.update(payload)
    return hasher.digest()


def compute_ledger_tag(ledger_key: bytes, key: RecordKey, payload: bytes | None) -> bytes:
    """Bind `payload`, or with None the start of a checkpoint, to its position in a ledger."""
    return hmac.digest(ledger_key, encode_message(("store", key, payload)), "sha256")[:TAG_BYTES]


def get_answer_stream(boot_key: bytes) -> bytes:
    return _ANSWER_TAG + compute_digest(boot_key)[: LOCATOR_SIZE - _INDEX_BYTES]


@lru_cache(maxsize=4096)
def get_ledger_prefix(member: str) -> bytes:
    return (_LEDGER_TAG + compute_digest(member.encode()))[:LEDGER_PREFIX_BYTES]


def get_ledger_stream(member: str, boot: Boot) -> bytes:
    """Raises ProtocolError if `boot` is out of range."""
    if not 0 <= boot.counter < 2**63 or len(boot.key) > MAX_BOOT_KEY_BYTES:
        message = f"A boot needs a 63-bit counter and a key of at most {MAX_BOOT_KEY_BYTES} bytes"
        raise ProtocolError("malformed_message", message)
    return get_ledger_prefix(member) + boot.counter.to_bytes(_COUNTER_BYTES) + boot.key


def get_ledger_boot(stream: bytes) -> Boot:
    suffix = stream[LEDGER_PREFIX_BYTES:]
    return Boot(int.from_bytes(suffix[:_COUNTER_BYTES]), suffix[_COUNTER_BYTES:])


def is_answer_stream(stream: bytes) -> bool:
    return stream.startswith(_ANSWER_TAG)


def is_ledger_stream(stream: bytes) -> bool:
    return stream.startswith(_LEDGER_TAG)


def encode_locator(stream: bytes, index: int) -> bytes:
    return stream.removeprefix(_ANSWER_TAG) + index.to_bytes(_INDEX_BYTES)


def decode_locator(locator: bytes) -> RecordKey:
    """Return the key of an answer record. No locator addresses a ledger."""
    return RecordKey(_ANSWER_TAG + locator[:-_INDEX_BYTES], int.from_bytes(locator[-_INDEX_BYTES:]))

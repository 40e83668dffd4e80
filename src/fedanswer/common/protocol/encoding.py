"""MessagePack encoding and padding."""

import hashlib
from functools import cache
from typing import Annotated, Any, TypeVar, cast

import msgspec

from fedanswer.common.errors import ProtocolError

T = TypeVar("T")

Buffer = bytes | bytearray | memoryview
Bytes32 = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]

LENGTH_BYTES = 4

encode_message = msgspec.msgpack.encode


@cache
def _get_decoder(message_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(message_type)


def decode_message(payload: Buffer, message_type: type[T]) -> T:
    """Decode and validate `payload`. The ProtocolError never quotes it."""
    try:
        return cast(T, _get_decoder(cast(Any, message_type)).decode(payload))
    except (msgspec.DecodeError, ValueError, OverflowError, RecursionError):
        raise ProtocolError("malformed_message", f"The payload is no {message_type}") from None


def compute_digest(content: Buffer) -> bytes:
    """Return the SHA-256 of `content`."""
    return hashlib.sha256(content).digest()


def add_padding(content: bytes, capacity: int) -> bytes:
    """Return `capacity + LENGTH_BYTES` bytes that hold `content`."""
    if len(content) > capacity:
        raise ProtocolError("message_too_large", f"The content exceeds capacity={capacity}")
    return b"".join((len(content).to_bytes(LENGTH_BYTES), content, bytes(capacity - len(content))))


def remove_padding(padded: bytes) -> bytes:
    """Invert `add_padding`."""
    end = LENGTH_BYTES + int.from_bytes(padded[:LENGTH_BYTES])
    if end > len(padded):
        raise ProtocolError("malformed_message", f"The content exceeds size={len(padded)}")
    return padded[LENGTH_BYTES:end]

"""Length-prefixed MessagePack frames on a blocking Unix socket."""

import socket
from collections.abc import Iterator

import msgspec

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.encoding import LENGTH_BYTES

MAX_FRAME_BYTES = 128 * 2**20

_encode_into = msgspec.msgpack.Encoder().encode_into


def _check_frame_size(size: int) -> None:
    if size > MAX_FRAME_BYTES:
        message = f"size={size} exceeds MAX_FRAME_BYTES={MAX_FRAME_BYTES}"
        raise ProtocolError("message_too_large", message)


def send_frame(connection: socket.socket, message: object, buffer: bytearray | None = None) -> None:
    """A sender of large frames passes one `buffer` for all, which spares it page faults."""
    frame = bytearray(LENGTH_BYTES) if buffer is None else buffer
    _encode_into(message, frame, LENGTH_BYTES)
    _check_frame_size(size := len(frame) - LENGTH_BYTES)
    frame[:LENGTH_BYTES] = size.to_bytes(LENGTH_BYTES)
    connection.sendall(frame)


def receive_frame(connection: socket.socket) -> bytearray:
    """Return the next frame's payload, or raise ConnectionError if the peer has closed."""
    return receive_bytes(connection, _receive_size(connection))


def receive_frames(connection: socket.socket) -> Iterator[memoryview]:
    """Yield each frame's payload, which the next one overwrites."""
    buffer = bytearray()
    while True:
        if (size := _receive_size(connection)) > len(buffer):
            buffer = bytearray(size + size // 8)
        _fill_buffer(connection, payload := memoryview(buffer)[:size])
        yield payload


def _receive_size(connection: socket.socket) -> int:
    size = int.from_bytes(receive_bytes(connection, LENGTH_BYTES))
    _check_frame_size(size)
    return size


def receive_bytes(connection: socket.socket, size: int) -> bytearray:
    _fill_buffer(connection, memoryview(buffer := bytearray(size)))
    return buffer


def _fill_buffer(connection: socket.socket, remainder: memoryview) -> None:
    while remainder:
        received_size = connection.recv_into(remainder, flags=socket.MSG_WAITALL)
        if not received_size:
            raise ConnectionResetError("The peer closed the connection")
        remainder = remainder[received_size:]

"""Length-prefixed MessagePack frames on a blocking Unix socket."""

import socket

import msgspec

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.encoding import LENGTH_BYTES

MAX_FRAME_BYTES = 128 * 2**20

_encode_into = msgspec.msgpack.Encoder().encode_into


def _check_frame_size(size: int) -> None:
    if size > MAX_FRAME_BYTES:
        message = f"size={size} exceeds MAX_FRAME_BYTES={MAX_FRAME_BYTES}"
        raise ProtocolError("message_too_large", message)


def send_frame(connection: socket.socket, message: object) -> None:
    frame = bytearray(LENGTH_BYTES)
    _encode_into(message, frame, LENGTH_BYTES)
    _check_frame_size(size := len(frame) - LENGTH_BYTES)
    frame[:LENGTH_BYTES] = size.to_bytes(LENGTH_BYTES)
    connection.sendall(frame)


def receive_frame(connection: socket.socket) -> bytearray:
    """Return the next frame's payload, or raise ConnectionError if the peer has closed."""
    size = int.from_bytes(receive_bytes(connection, LENGTH_BYTES))
    _check_frame_size(size)
    return receive_bytes(connection, size)


def receive_bytes(connection: socket.socket, size: int) -> bytearray:
    buffer = bytearray(size)
    remainder = memoryview(buffer)
    while remainder:
        received_size = connection.recv_into(remainder, flags=socket.MSG_WAITALL)
        if not received_size:
            raise ConnectionResetError("The peer closed the connection")
        remainder = remainder[received_size:]
    return buffer

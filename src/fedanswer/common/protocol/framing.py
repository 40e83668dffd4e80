"""Length-prefixed frames on a byte stream."""

import asyncio
import struct
from collections.abc import Iterator
from typing import cast

from fedanswer.common.errors import ProtocolError
from fedanswer.common.logs import log_error
from fedanswer.common.protocol.encoding import Buffer

FRAME_HEADER = struct.Struct(">IB")  # Body length, kind.
MAX_FRAME_BYTES = 32 * 2**20
MAX_QUEUED_BYTES = 4 * MAX_FRAME_BYTES

Frame = tuple[int, memoryview]  # Kind, body.


class FrameParser:
    """Splits a stream into frames, copying a frame's bytes at most once."""

    def __init__(self) -> None:
        self._chunks: list[Buffer] = []
        self._missing_bytes = 0
        self.incomplete_frame_bytes = 0  # The full size of the frame that is being received.

    def parse_frames(self, chunk: bytes) -> Iterator[Frame]:
        """Yield the kind and body of each frame that `chunk` completes."""
        if self._chunks:
            self._chunks.append(chunk)
            self._missing_bytes -= len(chunk)
            if self._missing_bytes > 0:
                return
            chunk = b"".join(self._chunks)
            self._chunks.clear()
            self.incomplete_frame_bytes = 0
        view = memoryview(chunk)
        while view:
            end = FRAME_HEADER.size
            if len(view) >= end:
                length, kind = FRAME_HEADER.unpack_from(view)
                if length > MAX_FRAME_BYTES:
                    message = f"length={length} exceeds MAX_FRAME_BYTES={MAX_FRAME_BYTES}"
                    raise ProtocolError("frame_too_large", message)
                end += length
            if len(view) < end:
                self._chunks.append(view)
                self._missing_bytes = end - len(view)
                self.incomplete_frame_bytes = end
                return
            yield kind, view[FRAME_HEADER.size : end]
            view = view[end:]


class FrameConnection(asyncio.Protocol):
    """A TCP connection of frames. An exception in `handle_frame` closes only this connection."""

    def __init__(self) -> None:
        self.transport: asyncio.Transport | None = None
        self.error: Exception | None = None
        self.closed = asyncio.Event()
        self._parser = FrameParser()

    def handle_frame(self, kind: int, body: memoryview) -> None:
        raise NotImplementedError

    def handle_frames(self, frames: Iterator[Frame]) -> None:
        for kind, body in frames:
            if self.is_open:
                self.handle_frame(kind, body)

    @property
    def is_open(self) -> bool:
        return self.transport is not None and not self.transport.is_closing()

    @property
    def queued_bytes(self) -> int:
        """The number of bytes that the kernel has not accepted yet."""
        return self.transport.get_write_buffer_size() if self.transport else 0

    def send_frame(self, kind: int, body: Buffer) -> None:
        """Queue a frame without blocking. Does nothing on a closed connection."""
        transport = self.transport
        if transport is None or transport.is_closing():
            return
        if transport.get_write_buffer_size() > MAX_QUEUED_BYTES:
            self.close(ProtocolError("peer_not_reading", "The send queue exceeds MAX_QUEUED_BYTES"))
        else:
            transport.writelines((FRAME_HEADER.pack(len(body), kind), body))

    def close(self, error: Exception | None = None) -> None:
        """Close at once, dropping queued frames. `connection_lost` follows asynchronously."""
        if self.transport and self.is_open:
            self.error = error
            if error:
                log_error("connection_closed", error)
            self.transport.abort()
            if not self.transport.is_closing():
                # uvloop closes the socket of a cancelled connect without calling connection_lost.
                self.transport = None
                asyncio.get_running_loop().call_soon(self.connection_lost, None)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.transport = None
        self.closed.set()

    def data_received(self, data: bytes) -> None:
        try:
            self.handle_frames(self._parser.parse_frames(data))
        except Exception as error:
            self.close(error)

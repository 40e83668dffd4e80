"""A CONNECT proxy on loopback that gives its tunnels one shared rate, and a round-trip time."""

import asyncio
import multiprocessing
import random
import socket
import time
from collections.abc import Collection, Iterator
from contextlib import closing, contextmanager, suppress

CHUNK_BYTES = 16 * 1024
MAX_BACKLOG_S = 0.02  # The queue before the bottleneck. Beyond it, TCP slows the sender.
UPLOAD, DOWNLOAD = range(2)


class ShapedLink:
    """`byte_counts` holds the bytes of each direction so far."""

    def __init__(
        self, addresses: Collection[str], mbit_s: float, round_trip_s: float, jitter_s: float
    ) -> None:
        self.listener = socket.create_server(("127.0.0.1", 0))
        # Accepted sockets inherit it. asyncio sets it only on those with an explicit protocol.
        self.listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.byte_counts = multiprocessing.RawArray("q", 2)
        self._addresses = addresses
        self._bytes_per_s = mbit_s * 1e6 / 8
        self._delay_s = round_trip_s / 2
        self._jitter_s = jitter_s / 2
        self._idle_at_s = [0.0, 0.0]

    def serve_forever(self) -> None:
        async def serve_tunnels() -> None:
            server = await asyncio.start_server(self._open_tunnel, sock=self.listener)
            await server.serve_forever()

        asyncio.run(serve_tunnels())

    async def _open_tunnel(self, reader, writer) -> None:
        with closing(writer), suppress(OSError, EOFError):
            address = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode()
            if address in self._addresses:
                peer_reader, peer_writer = await asyncio.open_connection(*address.split(":"))
                await asyncio.sleep(2 * self._delay_s)
                writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
                await asyncio.gather(
                    self._copy_stream(reader, peer_writer, UPLOAD),
                    self._copy_stream(peer_reader, writer, DOWNLOAD),
                )

    async def _copy_stream(self, reader, writer, direction: int) -> None:
        in_flight = asyncio.Queue()

        async def deliver_chunks() -> None:
            with closing(writer), suppress(OSError):
                while item := await in_flight.get():
                    arrival_s, chunk = item
                    await asyncio.sleep(arrival_s - time.monotonic())
                    writer.write(chunk)
                    await writer.drain()

        delivery = asyncio.create_task(deliver_chunks())
        with suppress(OSError):
            while chunk := await reader.read(CHUNK_BYTES):
                start_s = max(self._idle_at_s[direction], time.monotonic())
                end_s = self._idle_at_s[direction] = start_s + len(chunk) / self._bytes_per_s
                self.byte_counts[direction] += len(chunk)
                delay_s = self._delay_s + random.uniform(0, self._jitter_s)
                in_flight.put_nowait((end_s + delay_s, chunk))
                await asyncio.sleep(end_s - MAX_BACKLOG_S - time.monotonic())
        in_flight.put_nowait(None)
        await delivery


@contextmanager
def open_shaped_link(
    addresses: Collection[str], mbit_s: float, round_trip_s: float, jitter_s: float = 0
) -> Iterator[ShapedLink]:
    """Yield a proxy, in its own process, that reaches only `addresses`."""
    link = ShapedLink(addresses, mbit_s, round_trip_s, jitter_s)
    with link.listener:
        process = multiprocessing.Process(target=link.serve_forever, daemon=True)
        process.start()
    try:
        yield link
    finally:
        process.kill()
        process.join()

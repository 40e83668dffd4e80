"""A byte stream over a WebSocket. The attested encryption of a link is inside the stream."""

import asyncio
from contextlib import closing, suppress
from typing import TYPE_CHECKING

from fedanswer.common.tasks import start_task

if TYPE_CHECKING:
    from aiohttp import ClientWebSocketResponse, web

MAX_CHUNK_BYTES = 2**16


async def bridge_stream(
    websocket: "ClientWebSocketResponse | web.WebSocketResponse",
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
) -> None:
    """Copy both ways, with backpressure, until either side ends. Then close both."""

    async def send_chunks() -> None:
        with suppress(OSError):
            while chunk := await reader.read(MAX_CHUNK_BYTES):
                await websocket.send_bytes(chunk)

    async def receive_chunks() -> None:
        with suppress(OSError):
            while isinstance(chunk := (await websocket.receive()).data, bytes):
                if writer.is_closing():  # uvloop would raise RuntimeError.
                    return
                writer.write(chunk)
                await writer.drain()

    tasks = [start_task(send_chunks()), start_task(receive_chunks())]
    with closing(writer):
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in tasks:
                task.cancel()
    await asyncio.gather(*tasks, websocket.close(), return_exceptions=True)

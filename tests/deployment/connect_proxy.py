"""A proxy that allows only CONNECT, with a password. Arguments: HOST PORT USER:PASSWORD."""

import asyncio
import sys
from base64 import b64encode
from contextlib import closing, suppress


async def copy_stream(reader, writer):
    with closing(writer), suppress(OSError):
        while data := await reader.read(2**16):
            writer.write(data)
            await writer.drain()


async def handle_connection(reader, writer):
    with closing(writer), suppress(asyncio.IncompleteReadError):
        method, target, *fields = (await reader.readuntil(b"\r\n\r\n")).split()
        if method != b"CONNECT" or b64encode(sys.argv[3].encode()) not in fields:
            writer.write(b"HTTP/1.1 403 Forbidden\r\n\r\n")
            return
        try:
            upstream = await asyncio.open_connection(*target.decode().split(":"))
        except OSError:
            writer.write(b"HTTP/1.1 502 Bad Gateway\r\n\r\n")
            return
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await asyncio.gather(copy_stream(reader, upstream[1]), copy_stream(upstream[0], writer))


async def serve_proxy():
    server = await asyncio.start_server(handle_connection, sys.argv[1], sys.argv[2])
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(serve_proxy())

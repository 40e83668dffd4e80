"""The HTTP service through which one store reaches both archives. It sees only ciphertext.

PUT  /DIGEST                                   Write the segment to both archives.
GET  /DIGEST/copies/INDEX                      One archive's copy, which is empty if it is lost.
GET  /DIGEST/payloads/ORDINAL/COUNT/PREFIX     Consecutive payloads, from the first intact copy.
POST /DIGEST                                   Verify both copies, and repair either from the other.
"""

import asyncio
import hashlib
import struct
from collections.abc import AsyncIterable, AsyncIterator, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import pairwise
from typing import TypeVar

from aiohttp import web

from fedanswer.common.logs import log_event
from fedanswer.common.protocol.encoding import compute_digest, encode_message
from fedanswer.common.replication.messages import MAX_REPLY_BYTES
from fedanswer.common.replication.streams import SUMMARY_CHECKSUM_BYTES
from fedanswer.operator.archive.backends import MAX_CONNECTIONS, Backend

T = TypeVar("T")

MAX_SEGMENT_BYTES = 2**32
CHUNK_BYTES = 8 * 2**20  # Copying a whole segment at once would hold the GIL, and delay fetches.
PAYLOAD_TIMEOUT_S = 2.0

_OFFSET_BYTES = 4


def get_object_name(digest: str) -> str:
    return f"{digest[:2]}/{digest}.answers.v1"


def _is_intact(payload: bytes, digest_prefix: bytes) -> bool:
    """An answer's reader knows its `digest_prefix`. A summary starts with its own."""
    if not digest_prefix:
        digest_prefix, payload = payload[:SUMMARY_CHECKSUM_BYTES], payload[SUMMARY_CHECKSUM_BYTES:]
    return bool(payload) and compute_digest(payload).startswith(digest_prefix)


async def _join_chunks(chunks: AsyncIterable[bytes]) -> bytes:
    return await asyncio.to_thread(b"".join, [chunk async for chunk in chunks])


class Archive:
    """Each archive has its own threads, so a slow one cannot delay the other."""

    def __init__(self, location: str, backend: Backend) -> None:
        self.location, self._backend = location, backend
        self._threads = ThreadPoolExecutor(MAX_CONNECTIONS)

    async def write_segment(self, digest: str, content: bytes) -> None:
        await self._run_call(partial(self._backend.write_object, get_object_name(digest), content))

    async def read_segment(self, digest: str, byte_range: range) -> bytes:
        name = get_object_name(digest)
        return await self._run_call(partial(self._backend.read_object, name, byte_range))

    async def read_chunks(self, digest: str) -> AsyncIterator[bytes]:
        for start in range(0, MAX_SEGMENT_BYTES, CHUNK_BYTES):
            yield (chunk := await self.read_segment(digest, range(start, start + CHUNK_BYTES)))
            if len(chunk) < CHUNK_BYTES:
                return

    async def read_intact_segment(self, digest: str) -> bytes | None:
        content = await _join_chunks(self.read_chunks(digest))
        hasher = await asyncio.to_thread(hashlib.sha256, content)
        return content if hasher.hexdigest() == digest else None

    async def read_payloads(self, digest: str, ordinal: int, count: int) -> list[bytes]:
        byte_range = range(ordinal * _OFFSET_BYTES, (ordinal + count + 1) * _OFFSET_BYTES)
        if len(table := await self.read_segment(digest, byte_range)) != len(byte_range):
            return []
        first, *_, last = offsets = struct.unpack(f">{count + 1}I", table)
        if not 0 < last - first <= MAX_REPLY_BYTES or list(offsets) != sorted(offsets):
            return []
        content = await self.read_segment(digest, range(first, last))
        return [content[start - first : end - first] for start, end in pairwise(offsets)]

    async def _run_call(self, function: Callable[[], T]) -> T:
        try:
            return await asyncio.wrap_future(self._threads.submit(function))
        except OSError as error:
            log_event("archive_failed", archive=self.location, cause=str(error))
            raise web.HTTPBadGateway from None


class ArchiveProxy:
    def __init__(self, archives: Sequence[Archive], scrub_bytes_per_s: float) -> None:
        self._archives, self._scrub_bytes_per_s = archives, scrub_bytes_per_s

    def create_application(self, token: str) -> web.Application:
        """Serve below the secret `token`, which keeps the machine's other users out."""
        application = web.Application(client_max_size=MAX_SEGMENT_BYTES)
        path = f"/{token}/{{digest:[0-9a-f]{{64}}}}"
        routes = [
            web.put(path, self._write_segment),
            web.post(path, self._scrub_segment),
            web.get(path + "/copies/{index:[01]}", self._read_copy),
            web.get(
                path + r"/payloads/{ordinal:\d+}/{count:\d+}/{prefix:[0-9a-f]*}",
                self._read_payloads,
            ),
        ]
        application.add_routes(routes)
        return application

    async def _write_segment(self, request: web.Request) -> web.Response:
        digest = request.match_info["digest"]
        content = await _join_chunks(request.content.iter_any())
        writes = [
            asyncio.create_task(each.write_segment(digest, content)) for each in self._archives
        ]
        await asyncio.wait(writes)  # Otherwise retries would queue up at a slow archive.
        await asyncio.gather(*writes)
        return web.Response()

    async def _read_copy(self, request: web.Request) -> web.StreamResponse:
        archive = self._archives[int(request.match_info["index"])]
        response = web.StreamResponse()
        await response.prepare(request)
        try:
            async for chunk in archive.read_chunks(request.match_info["digest"]):
                await response.write(chunk)
        except (web.HTTPBadGateway, ConnectionError):
            if request.transport:  # A complete response would read as a corrupt copy.
                request.transport.abort()
        return response

    async def _read_payloads(self, request: web.Request) -> web.Response:
        fields = request.match_info
        arguments = fields["digest"], int(fields["ordinal"]), int(fields["count"])
        reads = [asyncio.create_task(each.read_payloads(*arguments)) for each in self._archives]
        try:
            for read in asyncio.as_completed(reads, timeout=PAYLOAD_TIMEOUT_S):
                with suppress(web.HTTPBadGateway, TimeoutError):
                    payloads, prefix = await read, bytes.fromhex(fields["prefix"])
                    if payloads and all(_is_intact(payload, prefix) for payload in payloads):
                        return web.Response(body=encode_message(payloads))
        finally:
            for task in reads:
                task.cancel()
        raise web.HTTPBadGateway

    async def _scrub_segment(self, request: web.Request) -> web.Response:
        digest = request.match_info["digest"]
        copies = [await archive.read_intact_segment(digest) for archive in self._archives]
        if (content := next(filter(None, copies), None)) is None:
            log_event("archived_segment_lost", name=get_object_name(digest))
            raise web.HTTPGone
        for archive, copy in zip(self._archives, copies, strict=True):
            if copy is None:
                await archive.write_segment(digest, content)
                if not await archive.read_intact_segment(digest):
                    raise web.HTTPBadGateway
                log_event("archived_segment_repaired", archive=archive.location, digest=digest)
        # A repair does not pause, so an archive that has lost everything refills at full speed.
        delay_s = len(content) / self._scrub_bytes_per_s if all(copies) else 0
        del copies, copy, content
        await asyncio.sleep(delay_s)
        return web.Response()

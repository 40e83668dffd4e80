"""The HTTP service through which one store reaches both archives. It sees only ciphertext.

PUT  /DIGEST                                   Write the segment to both archives.
GET  /DIGEST/copies/INDEX                      One archive's copy, which is empty if it is lost.
GET  /DIGEST/payloads/ORDINAL/COUNT/PREFIX     Consecutive payloads, from the first intact copy.
POST /DIGEST                                   Verify both copies, and repair either from the other.
"""

import asyncio
import hashlib
import struct
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import pairwise
from typing import TypeVar

from aiohttp import web

from fedanswer.common.logs import log_event
from fedanswer.common.protocol.encoding import compute_digest, encode_message
from fedanswer.common.replication.messages import MAX_REPLY_BYTES
from fedanswer.common.replication.streams import MAX_PAYLOAD_BYTES, SUMMARY_CHECKSUM_BYTES
from fedanswer.operator.archive.backends import MAX_CONNECTIONS, Backend

T = TypeVar("T")

MAX_SEGMENT_BYTES = 2**32
PAYLOAD_TIMEOUT_S = 2.0

_OFFSET_BYTES = 4


def get_object_name(digest: str) -> str:
    return f"{digest[:2]}/{digest}.answers.v1"


def _is_intact(payload: bytes, digest_prefix: bytes) -> bool:
    """An answer's reader knows its `digest_prefix`. A summary starts with its own."""
    if not digest_prefix:
        digest_prefix, payload = payload[:SUMMARY_CHECKSUM_BYTES], payload[SUMMARY_CHECKSUM_BYTES:]
    return bool(payload) and compute_digest(payload).startswith(digest_prefix)


class Archive:
    """Each archive has its own threads, so a slow one cannot delay the other."""

    def __init__(self, location: str, backend: Backend) -> None:
        self.location, self._backend = location, backend
        self._threads = ThreadPoolExecutor(MAX_CONNECTIONS)

    async def write_segment(self, digest: str, content: bytes) -> None:
        await self._run_call(partial(self._backend.write_object, get_object_name(digest), content))

    async def read_segment(self, digest: str, byte_range: range | None = None) -> bytes:
        name = get_object_name(digest)
        return await self._run_call(partial(self._backend.read_object, name, byte_range))

    async def read_intact_segment(self, digest: str) -> bytes | None:
        content = await self.read_segment(digest)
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
        chunks = [chunk async for chunk in request.content.iter_any()]
        digest, content = request.match_info["digest"], await asyncio.to_thread(b"".join, chunks)
        writes = [
            asyncio.create_task(each.write_segment(digest, content)) for each in self._archives
        ]
        await asyncio.wait(writes)  # Otherwise retries would queue up at a slow archive.
        await asyncio.gather(*writes)
        return web.Response()

    async def _read_copy(self, request: web.Request) -> web.StreamResponse:
        archive = self._archives[int(request.match_info["index"])]
        content = await archive.read_segment(request.match_info["digest"])
        response = web.StreamResponse(headers={"Content-Length": str(len(content))})
        await response.prepare(request)
        for start in range(0, len(content), MAX_PAYLOAD_BYTES):  # Fetches pass between the parts.
            await response.write(memoryview(content)[start : start + MAX_PAYLOAD_BYTES])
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

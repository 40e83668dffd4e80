"""The HTTP service through which one store reaches both archives. It sees only ciphertext.

POST /check                                    Verify and return both IDs. The body samples digests.
GET  /segments/INDEX                           The concatenated digests of one archive's segments.
GET  /DIGEST/extents                           The encoded extents that the segment claims to hold.
PUT  /DIGEST                                   Write the segment to both archives.
GET  /DIGEST/copies/INDEX                      One archive's copy, which is empty if it is lost.
GET  /DIGEST/payloads/ORDINAL/COUNT/PREFIX     Consecutive payloads, from the first intact copy.
POST /DIGEST                                   Verify both copies, and repair either from the other.
POST /DIGEST/refill                            The same, only if a copy is absent. Returns whether.

The body of an error response names the cause.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from itertools import starmap

from aiohttp import web
from aiohttp.typedefs import Handler

from fedanswer.common.logs import log_event
from fedanswer.common.protocol.encoding import compute_digest, decode_message, encode_message
from fedanswer.common.replication.streams import SUMMARY_CHECKSUM_BYTES
from fedanswer.operator.archive.identity import ArchiveIdentity, list_identity_errors
from fedanswer.operator.archive.segments import (
    MAX_SEGMENT_BYTES,
    Archive,
    ArchiveError,
    get_object_name,
    join_chunks,
)

PAYLOAD_TIMEOUT_S = 2.0
SECOND_COPY_TIMEOUT_S = 1.0
IDENTITY_TIMEOUT_S = 15.0


def _is_intact(payload: bytes, digest_prefix: bytes) -> bool:
    """An answer's reader knows its `digest_prefix`. A summary starts with its own."""
    if not digest_prefix:
        digest_prefix, payload = payload[:SUMMARY_CHECKSUM_BYTES], payload[SUMMARY_CHECKSUM_BYTES:]
    return bool(payload) and compute_digest(payload).startswith(digest_prefix)


@web.middleware
async def _report_archive_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except ArchiveError as error:
        return web.Response(status=web.HTTPBadGateway.status_code, text=str(error))


class ArchiveProxy:
    def __init__(
        self, archives: Sequence[Archive], service_id: str, scrub_bytes_per_s: float
    ) -> None:
        self._archives, self._scrub_bytes_per_s = archives, scrub_bytes_per_s
        self._service_id = service_id

    def create_application(self, token: str) -> web.Application:
        """Serve below the secret `token`, which keeps the machine's other users out."""
        application = web.Application(
            client_max_size=MAX_SEGMENT_BYTES, middlewares=[_report_archive_errors]
        )
        path = f"/{token}/{{digest:[0-9a-f]{{64}}}}"
        routes = [
            web.post(f"/{token}/check", self._check_archives),
            web.get(f"/{token}/segments/{{index:[01]}}", self._list_segments),
            web.get(path + "/extents", self._read_extents),
            web.put(path, self._write_segment),
            web.post(path, self._scrub_segment),
            web.post(path + "/refill", self._refill_segment),
            web.get(path + "/copies/{index:[01]}", self._read_copy),
            web.get(
                path + r"/payloads/{ordinal:\d+}/{count:\d+}/{prefix:[0-9a-f]*}",
                self._read_payloads,
            ),
        ]
        application.add_routes(routes)
        return application

    async def _check_archives(self, request: web.Request) -> web.Response:
        digests = decode_message(await request.read(), list[bytes])
        identities = await self._verify_identities([digest.hex() for digest in digests])
        return web.Response(text=" ".join(sorted(each.archive_id for each in identities.values())))

    async def _verify_identities(
        self, digests: Sequence[str] = ()
    ) -> dict[Archive, ArchiveIdentity]:
        """Raise unless both are separate archives of the service. Adopt one that has `digests`."""
        identities: dict[int, ArchiveIdentity | None] = {}
        errors = []

        async def read_identity(index: int, archive: Archive) -> None:
            try:
                async with asyncio.timeout(IDENTITY_TIMEOUT_S):
                    if not (identity := await archive.read_identity()):
                        await archive.adopt_if_complete(self._service_id, digests)
                    identities[index] = identity or await archive.read_identity()
            except TimeoutError:
                errors.append(f"{archive.name} does not respond")
            except ArchiveError as error:
                errors.append(str(error))

        await asyncio.gather(*starmap(read_identity, enumerate(self._archives)))
        locations = [archive.location for archive in self._archives]
        errors += list_identity_errors(identities, locations, self._service_id)
        if errors:
            raise ArchiveError("; ".join(sorted(errors)))
        return {self._archives[index]: each for index, each in identities.items() if each}

    async def _list_segments(self, request: web.Request) -> web.Response:
        digests = await self._archives[int(request.match_info["index"])].list_digests()
        return web.Response(body=bytes.fromhex("".join(digests)))

    async def _read_extents(self, request: web.Request) -> web.Response:
        """Hashing a whole segment is slow, so only copies that disagree are verified."""
        digest, copies = request.match_info["digest"], dict[Archive, bytes]()

        async def read_copy(archive: Archive) -> None:
            with suppress(ArchiveError):
                copies[archive] = await archive.read_extents(digest)
            if copies.get(archive) and not timeout.when():
                timeout.reschedule(asyncio.get_running_loop().time() + SECOND_COPY_TIMEOUT_S)

        with suppress(TimeoutError):
            async with asyncio.timeout(None) as timeout:
                await asyncio.gather(*map(read_copy, self._archives))
        distinct = set(filter(None, copies.values()))
        if not distinct and len(copies) < len(self._archives):
            raise ArchiveError("neither archive supplied the extents")
        for archive, extents in copies.items():
            if extents and (len(distinct) == 1 or await archive.read_intact_segment(digest)):
                return web.Response(body=extents)
        return web.Response()

    async def _write_segment(self, request: web.Request) -> web.Response:
        digest = request.match_info["digest"]
        content = await join_chunks(request.content.iter_any())
        writes = [
            asyncio.create_task(archive.write_segment(digest, content, identity))
            for archive, identity in (await self._verify_identities()).items()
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
        except (ArchiveError, ConnectionError):
            if request.transport:  # A complete response would read as a corrupt copy.
                request.transport.abort()
        return response

    async def _read_payloads(self, request: web.Request) -> web.Response:
        fields = request.match_info
        arguments = fields["digest"], int(fields["ordinal"]), int(fields["count"])
        reads = [asyncio.create_task(each.read_payloads(*arguments)) for each in self._archives]
        try:
            for read in asyncio.as_completed(reads, timeout=PAYLOAD_TIMEOUT_S):
                with suppress(ArchiveError, TimeoutError):
                    payloads, prefix = await read, bytes.fromhex(fields["prefix"])
                    if payloads and all(_is_intact(payload, prefix) for payload in payloads):
                        return web.Response(body=encode_message(payloads))
        finally:
            for task in reads:
                task.cancel()
        raise ArchiveError("neither archive supplied the payloads")

    async def _refill_segment(self, request: web.Request) -> web.Response:
        digest = request.match_info["digest"]
        with suppress(ArchiveError):
            if all([await archive.read_segment(digest, range(1)) for archive in self._archives]):
                return web.Response()
        await self._scrub_segment(request)
        return web.Response(text="refilled")

    async def _scrub_segment(self, request: web.Request) -> web.Response:
        digest = request.match_info["digest"]
        copies: list[bytes | None] = []
        errors = []
        for archive in self._archives:
            try:
                copies.append(await archive.read_intact_segment(digest))
            except ArchiveError as error:  # Storage with its own checksums fails a corrupt read.
                copies.append(None)
                errors.append(error)
        # An unmounted archive lacks every segment, which is neither a loss nor to be repaired.
        identities = {} if all(copies) else await self._verify_identities()
        if (content := next(filter(None, copies), None)) is None:
            if errors:
                raise errors[0]
            log_event("archived_segment_lost", name=get_object_name(digest))
            raise ArchiveError("both archives have lost a segment")
        for archive, copy in zip(self._archives, copies, strict=True):
            if copy is None:
                await archive.write_segment(digest, content, identities[archive])
                if not await archive.read_intact_segment(digest):
                    raise ArchiveError(f"{archive.name} returned other bytes than it was given")
                log_event("archived_segment_repaired", archive=archive.location, digest=digest)
        # A repair does not pause, so an archive that has lost everything refills at full speed.
        delay_s = len(content) / self._scrub_bytes_per_s if all(copies) else 0
        del copies, copy, content
        await asyncio.sleep(delay_s)
        return web.Response()

"""Moves the answers of old log files to two archives, through the operator's untrusted proxy.

A segment is the big-endian 32-bit offsets of its payloads and of their end, the payloads, and its
encoded extents. Its name is its SHA-256. After a crash, the steps of a file are simply repeated.
"""

import asyncio
import hashlib
import random
import struct
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from http import HTTPStatus
from http.client import HTTPException
from itertools import accumulate, islice
from typing import Any
from urllib.request import HTTPHandler, OpenerDirector, Request

from fedanswer.common.errors import ProtocolError, RefusalError
from fedanswer.common.logs import log_event
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.protocol.launch import ARCHIVE_COUNT, ArchiveSettings
from fedanswer.common.replication import streams
from fedanswer.common.replication.messages import MAX_REPLY_BYTES, ReadAnswer
from fedanswer.common.replication.streams import Extent
from fedanswer.enclave.store.file_log import FileLog
from fedanswer.enclave.store.inventory import Inventory
from fedanswer.enclave.store.manifests import ArchivedRange, Manifest
from fedanswer.enclave.store.replica import Replica
from fedanswer.enclave.store.storage import Payloads, collect_payloads

POLL_INTERVAL_S = 0.1
MAX_RETRY_DELAY_S = MAX_TAKEOVER_DELAY_S = VERIFICATION_LIFETIME_S = 60.0
MAX_SCRUB_INTERVAL_S = 3600.0
MAX_CHECK_INTERVAL_S = 5.0
TRANSFER_TIMEOUT_S, CHECK_TIMEOUT_S, READ_TIMEOUT_S = 600.0, 20.0, 2.0
SAMPLED_DIGEST_COUNT = 64
MAX_CAUSE_BYTES = 512
READ_THREAD_COUNT = 16
# A read that started later would end after its reader's timeout, and so would all behind it.
MAX_READ_WAIT_S = 1.0
DIGEST_BYTES = 32
MAX_LISTING_BYTES = 256 * 2**20
DISCOVERY_CONCURRENCY = 2  # For each archive.
MAX_FILE_BYTES = 256 * 2**20


class ProxyError(Exception):
    """The proxy is unreachable, or names a failure of the archives. Its text is not trusted."""


class Archiver:
    """`damaged_digests` has the cause for each segment of which the scrub lacks two copies."""

    def __init__(self, replica: Replica, log: FileLog, settings: ArchiveSettings) -> None:
        self._check_error = self._archiving_error = self._disk_error = ""
        self.damaged_digests: dict[bytes, str] = {}
        self._has_failed_check = False  # Since the scrub's pass began.
        self._archive_ids = b""
        self._is_refilling = False  # An archive is new, or was found to lack a segment.
        self._refill_due = asyncio.Event()
        self._replica, self._log, self._settings = replica, log, settings
        self._manifests = replica.storage.manifests
        self._discovered = replica.storage.discovered
        self._examined_digests: set[bytes] = set()
        self._searching_indexes: set[int] = set()  # Of the archives with unexamined segments.
        self.searched_indexes: set[int] = set()  # Of the archives whose discovery is complete.
        self._verifications: dict[bytes, bool] = {}
        self._verifications_expire_at_s = 0.0
        self._opener = OpenerDirector()  # It has no handler of proxies or redirects.
        self._opener.add_handler(HTTPHandler())
        self._readers = ThreadPoolExecutor(READ_THREAD_COUNT)
        log.segment_bytes = min(settings.max_log_bytes // 16, MAX_FILE_BYTES)

    def has_record(self, locator: bytes) -> bool:
        return bool(self._find_ranges(*streams.decode_locator(locator)))

    async def read_payloads(self, request: ReadAnswer) -> list[bytes]:
        """Return the first requested payloads that one segment holds. Readers verify them.

        Raises RefusalError if the read could not start within MAX_READ_WAIT_S.
        """
        expires_at_s = time.monotonic() + MAX_READ_WAIT_S

        def fetch_payloads(path: str) -> list[bytes]:
            if time.monotonic() > expires_at_s:
                raise RefusalError("overloaded", f"An archive read waited {MAX_READ_WAIT_S=}")
            content = self._send_request("GET", path, timeout_s=READ_TIMEOUT_S)
            return decode_message(content, list[bytes])

        stream, index = streams.decode_locator(request.locator)
        for archived in self._find_ranges(stream, index):
            ordinal = archived.first_ordinal + index - archived.start
            count = min(request.record_count, archived.end - index)
            path = f"{archived.digest.hex()}/payloads/{ordinal}/{count}/{request.digest.hex()}"
            with suppress(ProtocolError, ProxyError, TimeoutError):
                async with asyncio.timeout(READ_TIMEOUT_S):  # This also removes it from the queue.
                    return await asyncio.wrap_future(self._readers.submit(fetch_payloads, path))
        return []

    @property
    def is_searching(self) -> bool:
        return bool(self._searching_indexes)

    def describe_wait(self) -> str:
        """Return what archiving or the repair of an archive waits for, or an empty string."""
        causes = self._check_error, self._archiving_error, *islice(self.damaged_digests.values(), 1)
        cause = next(filter(None, causes), "a refill is in progress" * self._is_refilling)
        return f"two working archives ({cause})" if cause else self._disk_error

    def list_loops(self) -> list[Callable[[], Awaitable[None]]]:
        loops = self.check_forever, self.archive_forever, self.scrub_forever, self.refill_forever
        return [*loops, *(partial(self.discover_forever, index) for index in range(ARCHIVE_COUNT))]

    async def discover_forever(self, archive_index: int) -> None:
        """Search an archive at a boot, and whenever one may have been mounted or replaced."""
        searched_state, delay_s = None, POLL_INTERVAL_S
        while await asyncio.sleep(delay_s, True):
            state = self._check_error, self._archive_ids
            if state != searched_state and self._replica.is_ready:
                try:
                    await self.discover_segments(archive_index)
                except ProxyError:
                    delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)
                else:
                    searched_state, delay_s = state, POLL_INTERVAL_S
                    self.searched_indexes.add(archive_index)

    async def discover_segments(self, archive_index: int) -> None:
        """Index the segments whose manifests the stores have lost (journal/lost-answers.md)."""
        content = await asyncio.to_thread(
            self._send_request,
            "GET",
            f"segments/{archive_index}",
            read_response=lambda response: response.read(MAX_LISTING_BYTES),
        )
        starts = range(0, len(content) - DIGEST_BYTES + 1, DIGEST_BYTES)
        digests = list({content[i : i + DIGEST_BYTES] for i in starts} - self._manifests.digests)
        random.shuffle(digests)  # The search of the other archive then reads other segments.
        errors = []
        if not self._examined_digests.issuperset(digests):
            self._searching_indexes.add(archive_index)

        async def examine_segments() -> None:
            while digests:
                if (digest := digests.pop()) not in self._examined_digests:
                    try:
                        await self._examine_segment(digest)
                    except ProxyError as error:
                        errors.append(error)

        await asyncio.gather(*(examine_segments() for _ in range(DISCOVERY_CONCURRENCY)))
        if errors:
            raise errors[0]
        self._searching_indexes.discard(archive_index)

    async def _examine_segment(self, digest: bytes) -> None:
        content = await asyncio.to_thread(self._send_request, "GET", f"{digest.hex()}/extents")
        if digest in self._examined_digests:
            return None
        self._examined_digests.add(digest)
        try:
            extents = decode_message(content, list[Extent])
        except ProtocolError:
            return log_event("archived_segment_invalid", digest=digest.hex())
        is_valid = all(streams.is_answer_stream(e.stream) and e.start < e.end for e in extents)
        if is_valid and any(map(self._replica.storage.list_missing, extents)):
            self._discovered.add_segment(Manifest(digest, extents))
            self._refill_due.set()
        return None

    def _find_ranges(self, stream: bytes, index: int) -> list[ArchivedRange]:
        indexes = self._manifests, self._discovered
        return [each for i in indexes for each in i.find_ranges(stream, index, index + 1)]

    def _list_digests(self) -> list[bytes]:
        """Shuffled, so that stores repair different segments, and restarts starve none."""
        digests = list(self._manifests.digests | self._discovered.digests)
        random.shuffle(digests)
        return digests

    async def check_forever(self) -> None:
        """Notice a failed archive even while there is nothing to archive."""
        while True:
            try:
                await self._check_identities()
                self._check_error = ""
            except ProxyError as error:
                self._check_error, self._has_failed_check = str(error), True
                self._verifications.clear()
                self._refill_due.set()
            await asyncio.sleep(min(self._settings.after_s + 1, MAX_CHECK_INTERVAL_S))

    async def archive_forever(self) -> None:
        settings, delay_s = self._settings, POLL_INTERVAL_S
        while await asyncio.sleep(delay_s, True):
            delay_s = min(2 * delay_s, settings.after_s + 1, MAX_RETRY_DELAY_S)
            try:
                number = self._log.find_expired(settings.after_s, settings.max_log_bytes // 2)
                if number and self._replica.is_ready:
                    await self.archive_file(number)
                self._archiving_error, self._disk_error, delay_s = "", "", POLL_INTERVAL_S
            except ProxyError as error:
                self._archiving_error = str(error)
                self._verifications.clear()
            except OSError as error:
                self._archiving_error = ""
                self._disk_error = f"a working disk to delete old log files (errno={error.errno})"

    async def scrub_forever(self) -> None:
        """Have the proxy verify and repair each segment. It sets the pace."""
        while await asyncio.sleep(1, True):
            self._has_failed_check = False
            for next_digest in self._list_digests():
                for digest in (next_digest, *islice(self.damaged_digests, 1)):
                    while self._check_error:
                        await asyncio.sleep(POLL_INTERVAL_S)
                    try:
                        await asyncio.to_thread(self._send_request, "POST", digest.hex())
                        self.damaged_digests.pop(digest, None)
                    except ProxyError as error:
                        self.damaged_digests[digest] = str(error)
                        await asyncio.sleep(POLL_INTERVAL_S)
            # An archive that has failed may return empty, so a failure ends the pause.
            pause_s = MAX_CHECK_INTERVAL_S if self.damaged_digests else MAX_SCRUB_INTERVAL_S
            resume_at_s = time.monotonic() + min(self._settings.after_s, pause_s)
            while time.monotonic() < resume_at_s and not self._has_failed_check:
                await asyncio.sleep(POLL_INTERVAL_S)

    async def refill_forever(self) -> None:
        """Find the absent copies at a boot, after a failed check and in a new archive."""
        while await self._refill_due.wait():
            self._refill_due.clear()
            for digest in self._list_digests():
                while self._check_error:
                    await asyncio.sleep(POLL_INTERVAL_S)
                request = "POST", f"{digest.hex()}/refill"
                try:
                    is_refilled = bool(await asyncio.to_thread(self._send_request, *request))
                    self._is_refilling |= is_refilled
                except ProxyError as error:
                    self.damaged_digests[digest] = str(error)
                    self._has_failed_check = True  # The scrub retries it.
            self._is_refilling &= self._refill_due.is_set()

    async def archive_file(self, number: int) -> None:
        """Delete the oldest log file, once nothing depends on it."""
        replica, frames = self._replica, self._log.scan_segment(number)
        await self._check_identities()
        try:
            extents, payloads = await asyncio.to_thread(collect_payloads, frames)
        except FileNotFoundError:
            await self._forget_file(number)
            return
        answers = [extent for extent in extents if streams.is_answer_stream(extent.stream)]
        # 1. Upload what no segment holds. A greater slot waits while another makes progress.
        delay_s = replica.slot * min(self._settings.after_s + 5, MAX_TAKEOVER_DELAY_S)
        segment_count, upload_at_s = -1, 0.0
        while missing := await self._list_unarchived(answers):
            if segment_count < (segment_count := len(self._manifests.digests)):
                is_uploader = self._manifests.last_stream == replica.manifest_stream
                upload_at_s = 0 if is_uploader else time.monotonic() + delay_s
            if time.monotonic() < upload_at_s:
                await asyncio.sleep(POLL_INTERVAL_S)
                continue
            digest = await asyncio.to_thread(self._upload_segment, missing, payloads)
            self._verifications.pop(digest, None)
            if not await self._verify_copies(digest):
                raise ProxyError("an archive returned other bytes than it was given")
            replica.record_manifest(Manifest(digest, missing))
        # 2. The copies were read from the service's two archives, and not twice from one.
        await self._check_identities()
        # 3. Move the live ledger entries and the manifests to other files.
        for _ in replica.retire_records(extents):
            await asyncio.sleep(0)
        # 4. Nothing refers to the file any more.
        await asyncio.to_thread(self._log.detach_segment(number).unlink)

    async def _forget_file(self, number: int) -> None:
        """Find the records of a missing log file, so that repair copies them again."""
        log_event("log_file_missing", file=self._log.detach_segment(number).name)
        for _ in self._replica.scrub_records():
            await asyncio.sleep(0)
        self._replica.storage.restate_metadata()

    async def _list_unarchived(self, extents: list[Extent]) -> list[Extent]:
        """Omit what this store has verified in both archives, once a majority has its manifest."""
        verified = Inventory()
        for extent in extents:
            for archived in self._manifests.find_ranges(*extent):
                if await self._verify_copies(archived.digest):
                    while not self._replica.synchronizer.is_on_majority(archived.manifest_key):
                        await asyncio.sleep(POLL_INTERVAL_S)
                    verified.add_extent(Extent(extent.stream, archived.start, archived.end))
        return [part for extent in extents for part in verified.list_missing(extent)]

    def _upload_segment(self, extents: list[Extent], payloads: Payloads) -> bytes:
        parts = [payloads[stream][index] for stream, *bounds in extents for index in range(*bounds)]
        offsets = list(accumulate(map(len, parts), initial=4 * (len(parts) + 1)))
        table = struct.pack(f">{len(offsets)}I", *offsets)
        content = b"".join([table, *parts, encode_message(extents)])
        digest = hashlib.sha256(content).digest()
        self._send_request("PUT", digest.hex(), content)
        return digest

    async def _verify_copies(self, digest: bytes) -> bool:
        def read_digest(index: int) -> bytes:
            return self._send_request(
                "GET",
                f"{digest.hex()}/copies/{index}",
                read_response=lambda response: hashlib.file_digest(response, "sha256").digest(),
            )

        if time.monotonic() > self._verifications_expire_at_s:
            self._verifications_expire_at_s = time.monotonic() + VERIFICATION_LIFETIME_S
            self._verifications.clear()
        if digest not in self._verifications:
            reads = (asyncio.to_thread(read_digest, index) for index in range(ARCHIVE_COUNT))
            self._verifications[digest] = set(await asyncio.gather(*reads)) == {digest}
        return self._verifications[digest]

    async def _check_identities(self) -> None:
        """The proxy adopts an archive without an identity only if it has the sampled segments."""
        digests = list(islice(self._manifests.digests, SAMPLED_DIGEST_COUNT))
        request = "POST", "check", encode_message(digests), CHECK_TIMEOUT_S
        archive_ids = await asyncio.to_thread(self._send_request, *request)
        if archive_ids != self._archive_ids:
            self._is_refilling |= bool(self._archive_ids and digests)
            self._archive_ids = archive_ids
            self._refill_due.set()

    def _send_request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        timeout_s: float = TRANSFER_TIMEOUT_S,
        read_response: Callable[[Any], bytes] = lambda response: response.read(MAX_REPLY_BYTES),
    ) -> bytes:
        request = Request(f"http://{self._settings.proxy_address}/{path}", body, method=method)
        try:
            with self._opener.open(request, timeout=timeout_s) as response:
                if response.status == HTTPStatus.OK:
                    return read_response(response)
                cause = repr(response.read(MAX_CAUSE_BYTES))[2:-1]  # Escapes control bytes.
        except (OSError, HTTPException) as error:
            cause = f"the archive proxy did not complete a request: {type(error).__name__}"
        raise ProxyError(cause)

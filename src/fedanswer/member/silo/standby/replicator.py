"""Keeps the standby of one boot in sync, or else revokes its ticket (journal/standby.md).

While a ticket is granted, a release or an import is acknowledged only once the standby has it.
"""

import asyncio
import errno
import math
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from fedanswer.common.errors import FedanswerError, RefusalError
from fedanswer.common.logs import log_error, log_event
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.replication.operations import FencedError
from fedanswer.member.index.segment import Segment
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.ledger.durable import DurableLedger
from fedanswer.member.silo.record_log import LocatedRecord, RecordLog
from fedanswer.member.silo.standby.copied_log import CopiedLog
from fedanswer.member.silo.standby.log_files import MAX_MESSAGE_BYTES
from fedanswer.member.silo.standby.sender import Sender, Upload
from fedanswer.member.silo.standby.ticket_file import has_ticket_file
from fedanswer.member.storage.store import DocumentStore

HEARTBEAT_INTERVAL_S = 0.25
# Of the event loop or of one write: about 5 s. A pause of the whole process does not count.
MAX_STALLED_HEARTBEATS = 20
COPY_INTERVAL_S = 1.0
MIN_REDIAL_DELAY_S, MAX_REDIAL_DELAY_S = 0.2, 60.0
REVOCATION_TIMEOUT_S = 5.0
READINESS_POLL_INTERVAL_S = 0.1

_UNRECORDED_MESSAGE = "The standby lacks the change, and no majority of stores has recorded that"


class Replicator:
    """Create it on the event loop."""

    def __init__(
        self,
        config: SiloConfig,
        store: DocumentStore,
        chain: PolicyChain,
        ledger: DurableLedger,
        release_log: CopiedLog,
    ) -> None:
        self._sync_problem = "waits for this silo's recovery"
        self._standby_problem = ""  # Why it could not serve, by its last review.
        self._is_review_due = False
        self.has_storage_failed = False  # A failed write of documents sets this.
        self.yield_role: Callable[[], None] = lambda: None  # Thread-safe.
        self.handle_restored_threads: Callable[[], None] = lambda: None
        self._loop = asyncio.get_running_loop()
        self._loop_stall_count = self._write_stall_count = 0  # In heartbeats.
        self._create_sender = partial(Sender, config, store, chain)
        self._config, self._ledger, self._release_log = config, ledger, release_log
        self._logs: list[RecordLog] = []
        self._changed = threading.Condition()
        self._sender: Sender | None = None
        self._is_granted = self._is_closed = False
        self._requested_count = self._started_count = self._copied_count = 0  # Of `copy_state`.
        self.add_log(release_log)
        store.upload_outputs = self._upload_outputs

    @property
    def problem(self) -> str:
        """Why the standby lacks something or could not serve, or an empty string."""
        return self._sync_problem or self._standby_problem

    @property
    def is_revoking(self) -> bool:
        """Whether the session has failed, and the ticket of a ready standby may still hold."""
        return self._is_granted and not (self._sender or self._standby_problem)

    def flush_state(self) -> bool:
        """Return whether the standby has the current state and a review, or cannot take over."""
        return not self._is_granted or self._wait_for_copy(needs_review=True)

    def add_log(self, log: RecordLog) -> None:
        """Call this before the first append to `log`, and never append on the event loop."""
        log.replicate_records = self._replicate_records
        self._logs.append(log)

    async def wait_for_documents(self) -> None:
        """Return once the standby has every commit so far, or cannot take over."""
        if self._is_granted and not await asyncio.to_thread(self._wait_for_copy):
            raise RefusalError("unavailable", f"{_UNRECORDED_MESSAGE}; repeat the command")

    async def replicate_forever(self, is_complete: Callable[[], bool]) -> None:
        """Return after `close`. An incomplete silo sends nothing: its standby may have more."""
        while not is_complete():
            await asyncio.sleep(READINESS_POLL_INTERVAL_S)
        delay_s = MIN_REDIAL_DELAY_S
        while True:
            started_at_s = time.monotonic()
            has_connected = await asyncio.to_thread(self._run_session)
            if self._is_closed:  # The standby needs its ticket.
                return
            # Each session of a standby with a slow or full disk can delay a release again.
            is_failing = has_connected and time.monotonic() - started_at_s < MAX_REDIAL_DELAY_S
            if self._is_granted:
                try:
                    await self._ledger.revoke_ticket()
                except FencedError:
                    self.close()
                    raise
                with self._changed:
                    self._is_granted = False
                    self._changed.notify_all()
                log_event("standby_out_of_sync", cause=self.problem)
            delay_s = min(2 * delay_s, MAX_REDIAL_DELAY_S) if is_failing else MIN_REDIAL_DELAY_S
            await asyncio.sleep(delay_s)

    def pop_write_failure(self) -> bool:
        """Return whether the release log cannot be written, or documents could not be."""
        has_failed, self.has_storage_failed = self.has_storage_failed, False
        error = self._release_log.write_error
        return has_failed or bool(error and error.strerror != _UNRECORDED_MESSAGE)

    def hand_over(self, event: str) -> None:
        """Let the standby take over without waiting for this boot's end. Thread-safe."""
        self.yield_role()
        self.close()
        log_event(event)

    def close(self) -> None:
        """A granted ticket stays valid, so every later release and import fails."""
        with self._changed:
            self._is_closed = True
            if self._sender:
                self._sender.disconnect()
            self._changed.notify_all()

    def _run_session(self) -> bool:
        """Return whether the standby accepted the session, once that has ended."""
        sender = heartbeats = None
        try:
            sender = self._create_sender(self._ledger.session.ticket.stream)
            heartbeats = threading.Thread(target=self._send_heartbeats, args=[sender])
            self._copy_forever(sender, heartbeats.start)
        except Exception as error:  # No failure of replication may stop the silo.
            if not isinstance(error, ConnectionError | TimeoutError) and sender:
                log_error("replication_failed", error)
            self._end_session(sender, error)
        finally:
            if sender:  # Last, or the heartbeats would report the closed socket as the cause.
                sender.close()
        if heartbeats and heartbeats.is_alive():  # It would keep an ended boot's index in memory.
            heartbeats.join()
        return sender is not None

    def _copy_forever(self, sender: Sender, start_heartbeats: Callable[[], None]) -> None:
        with self._changed:
            if self._is_closed:
                return
            self._sender, self._sync_problem = sender, "is catching up"
        start_heartbeats()
        sender.copy_inventory()
        for log in list(self._logs):
            log.start_new_file()
        sender.copy_logs(self._handle_restored_file)
        if not has_ticket_file(self._config):  # Last, since the disk can vanish at any time.
            written_names = {anchor.file_name for anchor in self._release_log.get_anchors()}
            sender.copy_lost_logs(self._release_log.copy, written_names)
        sender.copy_ledger_segments()
        sender.copy_state(None)  # No import waits for the bulk of the catch-up.
        sender.review_standby()
        ticket, reviewed_at_s = self._ledger.session.ticket, -math.inf
        while True:
            with self._changed:
                if self._sender is not sender or self._is_closed:
                    return
                # Before the snapshot, so that every commit is in that or waits for a later one.
                self._is_granted = True
                self._started_count += 1
                is_review_due, self._is_review_due = self._is_review_due, False
            sender.copy_state(ticket)
            if is_review_due := is_review_due or time.monotonic() > reviewed_at_s + COPY_INTERVAL_S:
                self._standby_problem, reviewed_at_s = sender.review_standby(), time.monotonic()
            with self._changed:
                if self._sync_problem and self._sender is sender:
                    self._sync_problem = ""
                    log_event("standby_in_sync")
                self._copied_count = self._started_count
                self._changed.notify_all()
            if is_review_due:
                sender.copy_ledger_segments()
                sender.scrub_log_range()
            sender.copy_upload_chunk()
            with self._changed:
                self._changed.notify_all()
                self._changed.wait_for(partial(self._is_copy_due, sender), COPY_INTERVAL_S)

    def _is_copy_due(self, sender: Sender) -> bool:
        has_ended = self._is_closed or self._sender is not sender
        is_requested = self._requested_count > self._copied_count
        return has_ended or is_requested or bool(sender.find_unsent_upload())

    @contextmanager
    def _upload_outputs(self, segments: Sequence[Segment]) -> Iterator[None]:
        """Send a merge's large outputs before their commit, so that no import waits for them."""
        uploads = [
            Upload(s.path, s.content) for s in segments if len(s.content) > MAX_MESSAGE_BYTES
        ]
        with self._changed:
            if uploads and (sender := self._sender) and sender.has_digests and self._is_granted:
                sender.uploads += uploads
                self._changed.notify_all()
                self._changed.wait_for(
                    lambda: self._is_closed or self._sender is not sender or uploads[-1].is_sent
                )
        try:
            yield
        finally:
            for upload in uploads:
                upload.has_ended = True

    def _handle_restored_file(self, path: Path) -> None:
        if path.parent == self._release_log.directory:
            self._release_log.add_earlier_file(path)
        elif path.parent == self._config.thread_directory:
            self.handle_restored_threads()

    def _send_heartbeats(self, sender: Sender) -> None:
        try:
            while True:
                sender.send_heartbeat()
                if self._count_stalled_heartbeats() > MAX_STALLED_HEARTBEATS and not self.problem:
                    self.hand_over("silo_stalled")
                sender.disconnected.wait(HEARTBEAT_INTERVAL_S)
        except (OSError, FedanswerError) as error:
            self._end_session(sender, error)

    def _count_stalled_heartbeats(self) -> int:
        """Return how many have passed since the event loop ran, or during the pending write."""
        self._loop_stall_count += 1
        self._write_stall_count = self._write_stall_count + 1 if self._release_log.is_writing else 0
        with suppress(RuntimeError):  # The loop is closed.
            self._loop.call_soon_threadsafe(setattr, self, "_loop_stall_count", 0)
        return max(self._loop_stall_count, self._write_stall_count)

    def _end_session(self, sender: Sender | None, error: Exception) -> None:
        with self._changed:
            if sender is self._sender:
                cause = getattr(error, "strerror", None) or type(error).__name__
                self._sender, self._sync_problem = None, f"is not connected ({cause})"
                self._changed.notify_all()
        if sender:
            sender.disconnect()

    def _wait_for_copy(self, needs_review: bool = False) -> bool:
        with self._changed:
            self._is_review_due |= needs_review
            self._requested_count = count = self._started_count + 1
            self._changed.notify_all()
            sender = self._sender
            self._changed.wait_for(
                lambda: (
                    self._copied_count >= count
                    or self._is_closed
                    or not sender
                    or self._sender is not sender
                )
            )
            return self._copied_count >= count or self._wait_for_revocation(sender)

    def _replicate_records(self, path: Path, records: list[LocatedRecord]) -> OSError | None:
        self._write_stall_count = 0
        if sender := self._sender:
            try:
                sender.send_records(path, records)
                return None
            except (OSError, FedanswerError) as error:
                self._end_session(sender, error)
        with self._changed:
            if self._wait_for_revocation(sender):
                return None
        return OSError(errno.EHOSTUNREACH, _UNRECORDED_MESSAGE)

    def _wait_for_revocation(self, failed_sender: Sender | None) -> bool:
        """A later session has followed the revocation, and copies everything before its grant."""

        def is_revoked() -> bool:
            return not self._is_granted or self._sender not in (None, failed_sender)

        self._changed.wait_for(lambda: is_revoked() or self._is_closed, REVOCATION_TIMEOUT_S)
        return is_revoked()

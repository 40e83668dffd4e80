"""A release log whose appends also wait for the copy (journal/release-log-copy.md).

The copy's storage may hang, so two daemon threads access it. The sender copies new records, and
the reconciler copies whatever that drops from the log's files. On a file system that the silo
cannot serve without, an append writes the copy itself, which saves two thread switches.
"""

import math
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path

from fedanswer.common.logs import log_error
from fedanswer.member.silo.record_log import LocatedRecord
from fedanswer.member.silo.release_chain import ChainedLog
from fedanswer.member.silo.standby.copy_directory import (
    CopyDirectory,
    PartWriter,
    check_free_space,
)
from fedanswer.member.silo.standby.reconciler import Reconciler

COPY_TIMEOUT_S = 0.1
# After a timeout, appends wait again once the copy has kept within COPY_TIMEOUT_S for this long.
RESUME_DELAY_S = 2.0
MAX_QUEUED_RECORDS = 4096
POLL_INTERVAL_S = 1.0
CLOSE_TIMEOUT_S = 2.0
REPORT_DELAY_S = 10.0  # A copy that is behind for less than this is not reported.
MAX_APPEND_S = 2.0  # A reply after a longer append is too late even for `wait_for_all`.


class CopiedLog(ChainedLog):
    """A failure of the copy never fails an append. Call `start_copying` once.

    `required_directories` are those whose file systems already block the silo if they hang.
    """

    def __init__(
        self, directory: Path, copy: CopyDirectory, required_directories: Sequence[Path] = ()
    ) -> None:
        super().__init__(directory)
        self.copy = copy
        # The failures of the copy that an append has met. No reply may precede such an anchor.
        self.failure_count = 0
        # Consecutive appends over MAX_APPEND_S. Overlapping ones count once, as one stall.
        self.slow_append_count = 0
        self._slow_append_end_s = -math.inf
        self._failed_send_count = 0  # The reconciler can clear an error before its append sees it.
        self._is_failure_counted = False  # The copy lacks the first record of the last failure.
        # Follows each such append, and any other that the copy lacks once in REPORT_DELAY_S.
        self.handle_uncopied_record: Callable[[], object] | None = None
        self._reported_at_s = -math.inf
        self._required_directories = required_directories
        self._is_inline = False
        self._send_lock = threading.Lock()
        self._state_lock = threading.Lock()  # It is cheaper to enter than its condition.
        self._changed = threading.Condition(self._state_lock)
        self._has_work = threading.Event()
        self._queue: list[tuple[str, list[LocatedRecord]]] = []  # A run for each log file.
        self._queued_count = self._sent_count = self._waiter_count = 0
        self._resume_at_s = -math.inf  # Appends do not wait before this. Infinite during a stall.
        self._needs_new_part = False
        self._errors: dict[str, Exception] = {}  # By the activity whose last attempt failed.
        self._in_sync_at_s = time.monotonic()
        self._stop = threading.Event()
        self._reconciler = Reconciler(self, copy, self._stop, self._request_new_part)
        self._writer: PartWriter | None = None
        self._last_part: tuple[str, str] | None = None  # The names of its log file and itself.

    def start_copying(self) -> None:
        for target in (self._send_forever, self._reconcile_forever):
            threading.Thread(target=target, name="release-copy", daemon=True).start()

    def describe_copy_problem(self) -> str:
        """Return why a record may have only one copy, or an empty string."""
        for error in self._errors.copy().values():
            return f"failed: {getattr(error, 'strerror', None) or type(error).__name__}"
        if self._is_in_sync or time.monotonic() - self._in_sync_at_s < REPORT_DELAY_S:
            return ""
        if time.monotonic() < self._resume_at_s:
            return f"takes over {COPY_TIMEOUT_S} s for a write"
        return "is catching up"

    def append_records(self, payloads: Iterable[bytes]) -> None:
        start_s, payloads = time.monotonic(), list(payloads)
        failed_send_count = self._failed_send_count
        super().append_records(payloads)
        self._wait_for_copy()
        if (end_s := time.monotonic()) - start_s <= MAX_APPEND_S:
            self.slow_append_count = 0
        elif start_s >= self._slow_append_end_s:
            self.slow_append_count, self._slow_append_end_s = self.slow_append_count + 1, end_s
        has_failed = self._failed_send_count > failed_send_count or self._is_sending_suspended
        is_behind = payloads and (has_failed or self._errors or end_s < self._resume_at_s)
        if is_behind and (
            self._count_failure(has_failed) or end_s >= self._reported_at_s + REPORT_DELAY_S
        ):
            self._reported_at_s = end_s
            if handle_record := self.handle_uncopied_record:
                handle_record()

    def _count_failure(self, has_failed: bool) -> bool:
        """A slow required file system is no failure: the stores are probably busy too."""
        with self._state_lock:
            is_stalled = not self._is_inline and time.monotonic() < self._resume_at_s
            if self._is_failure_counted or not (has_failed or is_stalled):
                return False
            self.failure_count += 1
            self._is_failure_counted = True
        return True

    @property
    def _is_sending_suspended(self) -> bool:
        """The reconciler finds out when to try again."""
        return "send" in self._errors or "space" in self._errors

    def _wait_for_copy(self) -> None:
        if self._is_inline and time.monotonic() >= self._resume_at_s:
            self._send_queue()
            return
        with self._changed:
            self._has_work.set()
            count = self._queued_count

            def is_released() -> bool:
                return self._sent_count >= count or time.monotonic() < self._resume_at_s

            if not self._wait_for_sender(is_released, COPY_TIMEOUT_S):
                self._resume_at_s = math.inf

    def close(self) -> None:
        super().close()
        with self._changed:
            self._wait_for_sender(lambda: self._sent_count == self._queued_count, CLOSE_TIMEOUT_S)
        self._stop.set()
        self._has_work.set()

    @property
    def _is_in_sync(self) -> bool:
        return self._reconciler.is_caught_up and time.monotonic() >= self._resume_at_s

    def _wait_for_sender(self, is_finished: Callable[[], bool], timeout_s: float) -> bool:
        """Call this with `_changed` held."""
        self._waiter_count += 1
        try:
            return self._changed.wait_for(is_finished, timeout_s)
        finally:
            self._waiter_count -= 1

    def _request_new_part(self) -> None:
        self._needs_new_part = True

    def _write_payloads(self, payloads: list[bytes]) -> list[LocatedRecord]:
        records = super()._write_payloads(payloads)
        with self._state_lock:
            if self._queued_count - self._sent_count >= MAX_QUEUED_RECORDS:
                self._reconciler.mark_uncopied(self.file_name)
            elif records:
                if not self._queue or self._queue[-1][0] != self.file_name:
                    self._queue.append((self.file_name, []))
                self._queue[-1][1].extend(records)
                self._queued_count += len(records)
        return records

    def _send_forever(self) -> None:
        is_stopped = False
        while not is_stopped:
            self._has_work.wait()
            self._has_work.clear()
            is_stopped = self._stop.is_set()
            self._send_queue()
        with self._send_lock:
            self._close_writer()

    def _send_queue(self) -> None:
        """Return once every record that was queued before this call is sent."""
        with self._send_lock:
            with self._state_lock:
                queue, self._queue, count = self._queue, [], self._queued_count
            started_at_s = time.monotonic()
            for name, records in queue:
                self._send_records(name, records)
            with self._state_lock:
                now_s = time.monotonic()
                if self._resume_at_s == math.inf or now_s - started_at_s > COPY_TIMEOUT_S:
                    self._resume_at_s = now_s + RESUME_DELAY_S
                self._sent_count = count
                if self._waiter_count:
                    self._changed.notify_all()

    def _send_records(self, name: str, records: list[LocatedRecord]) -> None:
        if self._is_sending_suspended:
            self._failed_send_count += 1
            return self._reconciler.mark_uncopied(name)
        try:
            if self._needs_new_part or (self._writer and self._writer.log_name != name):
                self._needs_new_part = False
                self._close_writer()
            self._writer = self._writer or self.copy.create_writer(name)
            self._writer.copy_records(records)
            self._review_last_part(name, self._writer.file_name)
        except Exception as error:
            self._needs_new_part = True
            self._failed_send_count += 1
            self._record_error("send", error)  # First, because the reconciler's step clears it.
            self._reconciler.mark_uncopied(name)
        return None

    def _review_last_part(self, name: str, part_name: str) -> None:
        """The reconciler never sees a part that is created and deleted between two of its polls."""
        last = self._last_part
        if last and last[1] != part_name and not (self.copy.directory / last[1]).exists():
            self._reconciler.mark_uncopied(last[0])
        self._last_part = name, part_name

    def _close_writer(self) -> None:
        writer, self._writer = self._writer, None
        if writer:
            writer.close()

    def _reconcile_forever(self) -> None:
        delay_s = 0.0
        while not self._stop.wait(delay_s):
            delay_s = POLL_INTERVAL_S
            try:
                self._review_file_system()
                if self._reconciler.run_step():
                    delay_s, self._is_failure_counted = 0, False
                    self._errors.pop("send", None)
                self._errors.pop("reconcile", None)
            except Exception as error:
                self._record_error("reconcile", error)
            try:
                check_free_space(self.copy.directory, self._reconciler.copy_bytes)
                self._errors.pop("space", None)
            except OSError as error:
                self._record_error("space", error)
            if self._is_in_sync:
                self._in_sync_at_s, self._is_failure_counted = time.monotonic(), False

    def _review_file_system(self) -> None:
        self._is_inline = False  # Storage that was mounted since the last poll may hang here.
        with suppress(OSError):
            device = self.copy.directory.stat().st_dev
            self._is_inline = any(device == d.stat().st_dev for d in self._required_directories)

    def _record_error(self, activity: str, error: Exception) -> None:
        if activity not in self._errors:
            log_error("release_copy_failed", error, activity=activity)
        self._errors[activity] = error.with_traceback(None)

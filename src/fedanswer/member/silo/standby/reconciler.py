"""Gives the release log and its copy each other's records: catch-up, restoration and scrub."""

import math
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing
from pathlib import Path

from fedanswer.common.config import PRIVATE_MODE, create_directory, write_file
from fedanswer.common.logs import log_event
from fedanswer.member.silo.ledger.entries import split_by_size
from fedanswer.member.silo.record_log import (
    LocatedRecord,
    list_log_files,
    locate_records,
    merge_copies,
    render_records,
)
from fedanswer.member.silo.release_chain import ChainedLog
from fedanswer.member.silo.standby.copy_directory import CopyDirectory, check_free_space

SCRUB_INTERVAL_S = 86_400.0
# Releases share the interpreter lock with this work.
STEP_DURATION_S, STEP_PAUSE_S = 0.001, 0.009


class Reconciler:
    """One thread calls `run_step`. Any thread may call `mark_uncopied`."""

    def __init__(
        self,
        log: ChainedLog,
        copy: CopyDirectory,
        stop: threading.Event,
        handle_missing_part: Callable[[], None],
    ) -> None:
        self._log, self._copy, self._stop = log, copy, stop
        self._handle_missing_part = handle_missing_part
        local_names = self._list_local_names()
        # Files before this one were archived, and are not restored.
        self._first_name: str | None = min(local_names, default="")
        # The files that are known to lack a second copy, and a mark that each repetition changes.
        self._due_names = dict.fromkeys(local_names[-1:], object())
        self._lock = threading.Lock()
        self._scrub_names: list[str] = []
        self._scrub_at_s = -math.inf
        self.copy_bytes = 0  # When a part was last created or deleted.
        self._parts: dict[str, list[Path]] = {}
        self._directory_stamp: tuple[int, ...] = ()

    @property
    def is_caught_up(self) -> bool:
        return self._first_name is None and not self._due_names

    def mark_uncopied(self, log_name: str) -> None:
        with self._lock:
            self._due_names[log_name] = object()

    def run_step(self) -> bool:
        """Reconcile at most one file, and return whether there was one. Raises OSError."""
        create_directory(self._copy.directory, 0o700)
        self._review_parts()
        with self._lock:
            due = min(self._due_names.items(), default=None)
        if due:
            self._reconcile_file(due[0])
            with self._lock:
                if self._due_names[due[0]] is due[1]:
                    del self._due_names[due[0]]
            return True
        if not self._scrub_names and time.monotonic() >= self._scrub_at_s:
            self._scrub_names = self._list_local_names()
            self._scrub_at_s = time.monotonic() + SCRUB_INTERVAL_S
        if not self._scrub_names:
            return False
        if (self._log.directory / (name := self._scrub_names.pop())).exists():
            self._reconcile_file(name)
        return True

    def _list_local_names(self) -> list[str]:
        return [path.name for path in list_log_files(self._log.directory)]

    def _review_parts(self) -> None:
        """Find the files that one side lacks, if the directory was changed, emptied or mounted."""
        status = self._copy.directory.stat()
        if (stamp := (status.st_dev, status.st_ino, status.st_mtime_ns)) == self._directory_stamp:
            return
        local_names, parts = set(self._list_local_names()), self._copy.list_parts()
        reduced = {n for n, paths in self._parts.items() if set(paths) - set(parts.get(n, ()))}
        if reduced or stamp[:2] != self._directory_stamp[:2]:
            self._handle_missing_part()
        names = local_names & reduced | local_names - parts.keys()
        if self._first_name is not None:
            names |= {name for name in parts.keys() - local_names if name >= self._first_name}
        for name in names:
            self.mark_uncopied(name)
        self.copy_bytes = sum(path.stat().st_size for paths in parts.values() for path in paths)
        self._first_name, self._parts, self._directory_stamp = None, parts, stamp

    def _reconcile_file(self, name: str) -> None:
        path, parts = self._log.directory / name, self._parts.get(name, [])
        is_open = name == self._log.file_name
        copied = list(self._pace_records(self._copy.read_records(name, parts)))
        content = path.read_bytes() if path.exists() else b""
        local = dict(self._pace_records(locate_records(content)))
        if self._stop.is_set():
            return
        copied_offsets = {offset for offset, _ in copied}
        if uncopied := [record for record in local.items() if record[0] not in copied_offsets]:
            with closing(self._copy.create_writer(name)) as writer:
                for group in split_by_size(uncopied, lambda record: len(record[1])):
                    check_free_space(self._copy.directory, self.copy_bytes)
                    writer.copy_records(list(group))
        if not is_open and (restored_count := len(copied_offsets - local.keys())):
            check_free_space(self._log.directory, self.copy_bytes)
            write_file(path, merge_copies([content, render_records(copied)]), PRIVATE_MODE)
            self._log.add_earlier_file(path)
            log_event("release_log_restored", file=name, record_count=restored_count)

    def _pace_records(self, records: Iterable[LocatedRecord]) -> Iterator[LocatedRecord]:
        pause_at_s = time.monotonic() + STEP_DURATION_S
        for record in records:
            yield record
            if time.monotonic() > pause_at_s:
                if self._stop.wait(STEP_PAUSE_S):
                    return
                pause_at_s = time.monotonic() + STEP_DURATION_S

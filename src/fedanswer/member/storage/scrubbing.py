"""Finds damage to a collection's files while it is open, and repairs what memory can repair."""

import threading
import time

from fedanswer.common.logs import log_error
from fedanswer.member.storage.store import DocumentStore

POLL_INTERVAL_S = 3.0
SCRUB_INTERVAL_S = 3600.0


class Scrubber:
    """Finds a changed file within POLL_INTERVAL_S, and reads all files each SCRUB_INTERVAL_S."""

    def __init__(self, store: DocumentStore) -> None:
        self._store = store
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._run_passes, name="scrub", daemon=True)
        self._thread.start()

    def scrub_files(self, is_full_pass: bool) -> None:
        """Raise at a damaged mapped segment or retraction run, and repair other files."""
        self._store.close_discarded_segments()
        self._store.restore_deleted_files()
        if is_full_pass:
            self._store.rewrite_catalog()
        for view in self._store.snapshot.views:
            segment = view.segment
            if not self._stopped.is_set() and (is_full_pass or segment.is_file_modified()):
                segment.scrub_file()
        self._store.retractions.verify_runs(is_full_pass)
        if is_full_pass:
            self._store.remove_orphaned_segments()

    def close(self) -> None:
        """Stop after the current file."""
        self._stopped.set()
        self._thread.join()

    def _run_passes(self) -> None:
        scrubbed_at_s = time.monotonic()
        while not self._stopped.wait(POLL_INTERVAL_S):
            if is_full_pass := time.monotonic() - scrubbed_at_s >= SCRUB_INTERVAL_S:
                scrubbed_at_s = time.monotonic()
            try:
                self.scrub_files(is_full_pass)
            except Exception as error:
                log_error("scrub_failed", error)

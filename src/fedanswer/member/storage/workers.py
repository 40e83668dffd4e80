"""Builds segments from documents, in this process or in worker processes."""

import gc
import multiprocessing
import os
import signal
import threading
from collections.abc import Iterable, Iterator
from concurrent.futures import Executor, ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from contextlib import contextmanager

from fedanswer.common.errors import FedanswerError
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.segment import Segment
from fedanswer.member.storage.building import (
    MAX_IMPORT_SEGMENT_BYTES,
    SegmentBuilder,
    split_by_size,
)

WORKER_IDLE_TIMEOUT_S = 3.0
_GC_THRESHOLD = 100_000  # Most objects of a batch are then freed before a collection visits them.


def _initialize_worker() -> None:
    def exit_with_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
        os._exit(1)

    gc.freeze()  # Full collections no longer traverse the imported modules.
    gc.set_threshold(_GC_THRESHOLD)
    os.nice(5)  # Searches come first.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=exit_with_parent, daemon=True).start()


class WorkerPool:
    """Worker processes that concurrent imports share, and that exit when they are idle."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._executor: ProcessPoolExecutor | None = None
        self._timer: threading.Timer | None = None
        self._user_count = 0

    @contextmanager
    def acquire_executor(self, process_count: int) -> Iterator[Executor]:
        """Yield the running workers, or else up to `process_count` new ones."""
        with self._lock:
            if self._timer:
                self._timer.cancel()
            if self._executor is None:
                context = multiprocessing.get_context("spawn")
                self._executor = ProcessPoolExecutor(process_count, context, _initialize_worker)
            executor = self._executor
            self._user_count += 1
        try:
            yield executor
        except BrokenProcessPool:
            with self._lock:
                if self._executor is executor:
                    self._executor = None
            message = "An import worker process died. Committed batches are kept; import again."
            raise FedanswerError("import_failed", message) from None
        finally:
            with self._lock:
                self._user_count -= 1
                if self._user_count == 0:
                    self._timer = threading.Timer(WORKER_IDLE_TIMEOUT_S, self.close)
                    self._timer.daemon = True
                    self._timer.start()

    def close(self) -> None:
        """Stop the workers unless they are in use. The next user starts new ones."""
        with self._lock:
            if self._executor and self._user_count == 0:
                self._executor.shutdown()
                self._executor = None


def build_segments(
    builder: SegmentBuilder,
    encoded: Iterable[bytes],
    references: Array,
    is_compressed: bool,
    executor: Executor | None,
) -> Iterator[Segment]:
    """Yield new segments that hold the `encoded` documents in order.

    If one fails, the others are still yielded before the error, so the caller can remove them.
    """
    futures = []
    for group in split_by_size(encoded, MAX_IMPORT_SEGMENT_BYTES):
        arguments = group, references[: len(group)], is_compressed
        references = references[len(group) :]
        if executor:
            futures.append(executor.submit(builder.build_segment, *arguments))
        else:
            yield builder.open_segment(builder.build_segment(*arguments))
    for future in sorted(futures, key=lambda future: future.exception() is not None):
        yield builder.open_segment(future.result())

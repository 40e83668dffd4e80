"""Runs imports: analysis in this process or in workers, and commits in the caller's order."""

import multiprocessing
import os
import signal
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future, ProcessPoolExecutor, ThreadPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from contextlib import contextmanager
from itertools import compress

import msgspec

from fedanswer.errors import FedanswerError, UsageError
from fedanswer.protocol.document import Document
from fedanswer.retrieval.building import MAX_IMPORT_SEGMENT_BYTES, split_by_size
from fedanswer.retrieval.records import COMPRESSION_THRESHOLD_BYTES
from fedanswer.retrieval.segment import Segment
from fedanswer.retrieval.store import DocumentStore, ImportPlan, report_storage_errors
from fedanswer.retrieval.types import ImportBatch, ImportCounts

WORKER_IDLE_TIMEOUT_S = 3.0


def _initialize_worker() -> None:
    def exit_with_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
        os._exit(1)

    os.nice(5)  # Searches come first.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=exit_with_parent, daemon=True).start()


class _WorkerPool:
    """Worker processes that concurrent imports share, and that exit when they are idle."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._executor: ProcessPoolExecutor | None = None
        self._timer: threading.Timer | None = None
        self._user_count = 0

    @contextmanager
    def acquire_executor(self, process_count: int) -> Iterator[Executor]:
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
                    self._timer = threading.Timer(WORKER_IDLE_TIMEOUT_S, self.stop_idle_workers)
                    self._timer.daemon = True
                    self._timer.start()

    def stop_idle_workers(self) -> None:
        with self._lock:
            if self._executor and self._user_count == 0:
                self._executor.shutdown()
                self._executor = None


class Importer:
    """Imports batches into `store`. `wait_for_merges` blocks while merging is too far behind."""

    def __init__(self, store: DocumentStore, wait_for_merges: Callable[[], None]) -> None:
        self._store, self._wait_for_merges = store, wait_for_merges
        self._workers = _WorkerPool()

    @report_storage_errors()
    def import_batch(
        self,
        batch: ImportBatch,
        executor: Executor | None = None,
        predecessor: Future[ImportCounts] | None = None,
    ) -> ImportCounts:
        """Analyze `batch`, on `executor` if given, and commit it if `predecessor` succeeds."""
        documents, counts = _validate_documents(batch), None
        while counts is None:
            self._wait_for_merges()
            plan = self._store.plan_import(documents)
            with self._store.stage_segments() as segments:
                segments.extend(self._build_segments(plan, executor))
                if predecessor:
                    predecessor.result()
                counts = self._store.commit_import(plan, segments, batch.token)
        repeated_count = len(documents) - sum(counts)
        return counts._replace(updated_count=counts.updated_count + repeated_count)

    def import_batches(
        self, batches: Iterable[ImportBatch], process_count: int
    ) -> Iterator[ImportCounts]:
        """Yield each batch's counts once it is durable. Few batches are in memory at a time."""
        max_pending_count = process_count + 1 + process_count // 2
        pending: deque[Future[ImportCounts]] = deque()
        with (
            self._workers.acquire_executor(process_count) as executor,
            ThreadPoolExecutor(max_pending_count, "import") as threads,
        ):
            for batch in batches:
                predecessor = pending[-1] if pending else None
                pending.append(threads.submit(self.import_batch, batch, executor, predecessor))
                while pending and (len(pending) == max_pending_count or pending[0].done()):
                    yield pending.popleft().result()
            while pending:
                yield pending.popleft().result()

    def close(self) -> None:
        """Stop the worker processes."""
        self._workers.stop_idle_workers()

    def _build_segments(self, plan: ImportPlan, executor: Executor | None) -> Iterator[Segment]:
        builder, references = self._store.builder, plan.references[plan.is_changed]
        encoded = list(compress(plan.encoded, plan.is_changed.tolist()))
        record_bytes = plan.snapshot.record_bytes + 2 * sum(map(len, encoded))
        for group in split_by_size(encoded, MAX_IMPORT_SEGMENT_BYTES):
            arguments = group, references[: len(group)], record_bytes > COMPRESSION_THRESHOLD_BYTES
            references = references[len(group) :]
            if executor:
                name = executor.submit(builder.build_segment, *arguments).result()
            else:
                name = builder.build_segment(*arguments)
            yield builder.open_segment(name)


def _validate_documents(batch: ImportBatch) -> list[Document]:
    """Return the documents of `batch`. Constructing a `Document` does not check its limits."""
    try:
        encoded = batch.documents
        if not isinstance(encoded, bytes):
            encoded = msgspec.msgpack.encode(list(encoded))
        return msgspec.msgpack.decode(encoded, type=list[Document])
    except (msgspec.DecodeError, UnicodeError) as error:
        raise UsageError("invalid_document", f"The batch was not imported: {error}") from None

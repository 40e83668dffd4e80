"""Runs writes: analysis in this process or in workers, and commits in the caller's order."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import nullcontext
from itertools import compress
from typing import Protocol, TypeVar

import msgspec
import numpy as np

from fedanswer.common.errors import UsageError
from fedanswer.common.protocol.document import Document
from fedanswer.member.index.arrays import pack_references
from fedanswer.member.index.records import COMPRESSION_THRESHOLD_BYTES
from fedanswer.member.index.segment import Segment
from fedanswer.member.index.types import NO_VERSION, ImportBatch, ImportCounts
from fedanswer.member.storage.building import compute_digests
from fedanswer.member.storage.store import DocumentStore, WritePlan, report_storage_errors
from fedanswer.member.storage.workers import WorkerPool, build_segments

T_co = TypeVar("T_co", covariant=True)

# A larger document can hold the GIL long enough to delay searches, so a worker analyzes it.
MAX_IN_PROCESS_DOCUMENT_BYTES = 64 << 10
_MAX_TRIVIAL_COUNT = 3
_MAX_THREAD_COUNT = 2**16  # Each import bounds its own, and none may wait for another's.


class BatchWriter(Protocol[T_co]):
    """Decides what one batch writes. Up to `max_in_process_bytes` are analyzed in this process.

    If it `is_trivial`, it is known to have nothing to analyze.
    """

    max_in_process_bytes: float
    is_trivial: bool

    def plan_write(self) -> WritePlan: ...

    def commit_write(self, segments: list[Segment]) -> T_co | None:
        """Commit the last plan, or return None if it is stale.

        The files of the uncommitted segments that it leaves in `segments` are removed.
        """


class Importer:
    """Writes batches to `store`. `wait_for_merges` blocks while merging is too far behind."""

    def __init__(
        self, store: DocumentStore, workers: WorkerPool, wait_for_merges: Callable[[], None]
    ) -> None:
        self._store, self._workers, self._wait_for_merges = store, workers, wait_for_merges
        # A new thread would allocate every workspace again (journal/single-writes.md).
        self._threads = ThreadPoolExecutor(_MAX_THREAD_COUNT, "import")

    def close(self) -> None:
        self._threads.shutdown()

    @report_storage_errors()
    def run_writer(
        self,
        writer: BatchWriter[T_co],
        process_count: int = 1,
        predecessor: Future[T_co] | None = None,
    ) -> T_co:
        """Analyze the plan of `writer`, and commit it if `predecessor` succeeds."""
        while True:
            self._wait_for_merges()
            plan = writer.plan_write()
            with self._store.stage_segments() as segments:
                segments.extend(
                    self._build_segments(plan, writer.max_in_process_bytes, process_count)
                )
                for segment in segments:
                    segment.load_index()
                if predecessor:
                    predecessor.result()
                if (result := writer.commit_write(segments)) is not None:
                    return result

    def run_writers(
        self,
        writers: Iterable[BatchWriter[T_co]],
        process_count: int,
        interrupt_input: Callable[[], object],
    ) -> Iterator[T_co]:
        """Yield each result. A writer commits without waiting for the next one to be produced.

        After a failure, `interrupt_input` must make a blocked `writers` end or raise.
        """
        max_pending_count = process_count + 1 + process_count // 2
        pending: deque[Future[T_co]] = deque()
        trivial_count = 0  # Of the last writers.
        try:
            for writer in writers:
                predecessor = pending[-1] if pending else None
                future = self._threads.submit(self.run_writer, writer, process_count, predecessor)
                pending.append(future)
                future.add_done_callback(lambda done: done.exception() and interrupt_input())
                # Only an analysis is worth the memory of a waiting batch.
                trivial_count = trivial_count + 1 if writer.is_trivial else 0
                is_idle = trivial_count >= len(pending)
                limit = _MAX_TRIVIAL_COUNT if is_idle else max_pending_count
                while pending and (len(pending) >= limit or pending[0].done()):
                    yield pending.popleft().result()
            while pending:
                yield pending.popleft().result()
        except ConnectionError:
            for future in pending:
                future.result()  # Its failure is the cause of the interruption.
            raise
        finally:
            wait(pending)

    def _build_segments(
        self, plan: WritePlan, max_in_process_bytes: float, process_count: int
    ) -> Iterator[Segment]:
        sizes = list(map(len, plan.encoded))
        record_bytes = self._store.snapshot.record_bytes + 2 * sum(sizes)
        is_compressed = record_bytes > COMPRESSION_THRESHOLD_BYTES
        is_large = sum(sizes) > max_in_process_bytes
        is_large |= max(sizes, default=0) > MAX_IN_PROCESS_DOCUMENT_BYTES
        with self._workers.acquire_executor(process_count) if is_large else nullcontext() as pool:
            builder = self._store.builder
            yield from build_segments(builder, plan.encoded, plan.references, is_compressed, pool)


class DocumentWriter:
    """Stores the documents of `batch` as they are, except for those with retracted IDs."""

    def __init__(self, store: DocumentStore, batch: ImportBatch, max_in_process_bytes: float):
        self.max_in_process_bytes, self.is_trivial = max_in_process_bytes, False
        self._store, self._batch = store, batch

    def plan_write(self) -> WritePlan:
        store, documents = self._store, decode_documents(self._batch.documents)
        latest = {document.id: document for document in documents}
        encoded = list(map(msgspec.msgpack.Encoder().encode, latest.values()))
        references = pack_references(map(store.get_reference, latest))
        version, stored_digests = (
            store.retraction_version,
            store.find_digests(store.snapshot, references),
        )
        self._is_retracted = store.retractions.find_blocked(references)
        self._is_changed = (stored_digests != compute_digests(encoded)) & ~self._is_retracted
        self._repeated_count = len(documents) - len(latest)
        self._plan = WritePlan(
            list(compress(encoded, self._is_changed.tolist())),
            references[self._is_changed],
            references,
            stored_digests,
            version,
            lambda: np.zeros(self._is_changed.sum(), np.bool_),
        )
        return self._plan

    def commit_write(self, segments: Sequence[Segment]) -> ImportCounts | None:
        plan, is_changed = self._plan, self._is_changed
        is_selected = np.ones(len(plan.encoded), np.bool_)
        is_blocked = self._store.commit_write(plan, segments, is_selected, self._batch.token)
        if is_blocked is None:
            return None
        was_stored = plan.read_digests[is_changed] != NO_VERSION
        return ImportCounts(
            added_count=int((~is_blocked & ~was_stored).sum()),
            updated_count=int((~is_blocked & was_stored).sum()) + self._repeated_count,
            unchanged_count=int((~is_changed & ~self._is_retracted).sum()),
            retracted_count=int(self._is_retracted.sum() + is_blocked.sum()),
        )


def decode_documents(encoded: Sequence[Document] | bytes | memoryview) -> list[Document]:
    """Return a batch's valid documents. Constructing a `Document` does not check its limits."""
    try:
        if not isinstance(encoded, bytes | memoryview):
            encoded = msgspec.msgpack.encode(list(encoded))
        return msgspec.msgpack.decode(encoded, type=list[Document])
    except (msgspec.DecodeError, UnicodeError) as error:
        raise UsageError("invalid_document", f"The batch was not imported: {error}") from None

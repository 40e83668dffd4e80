"""Background merges, which keep segments few and remove deleted text from the disk."""

import ctypes
import threading
import time
from collections.abc import Sequence
from contextlib import nullcontext

import numpy as np

from fedanswer.logs import log_error, log_event
from fedanswer.retrieval.kernels.layout import MAX_SEGMENT_PASSAGES
from fedanswer.retrieval.records import COMPRESSION_THRESHOLD_BYTES, get_encoded_document
from fedanswer.retrieval.snapshot import SegmentView, Snapshot
from fedanswer.retrieval.store import DocumentStore
from fedanswer.retrieval.workers import WorkerPool, build_segments

MAX_SEGMENT_BYTES = 1 << 30  # Bounds the memory and the additional disk space of a merge.
MAX_DELETED_FRACTION = 0.2
MAX_DELETION_AGE_S = 24 * 3600.0
IDLE_DELAY_S = 1.0
_CHECK_INTERVAL_S = 60.0
_MERGE_FACTOR = 8
_MAX_UNMERGED_SEGMENTS = 128
# Sizes are fractions of the largest allowed segment. Merging this much takes about 20 ms.
_SMALL_SIZE = 1 / 512


def choose_merge(sizes: Sequence[float], is_idle: bool) -> list[int]:
    """Return the indexes of the segments to merge next, or an empty list.

    While writes continue, a merge must multiply its largest input's size, so a document is
    rewritten only a few times. An idle collection accepts more work for fewer segments.
    """
    order = sorted(range(len(sizes)), key=sizes.__getitem__, reverse=True)
    for position, largest in enumerate(order):
        group, total = [], 0.0
        for index in order[position:]:
            if total + sizes[index] <= 1:
                group.append(index)
                total += sizes[index]
        is_full = len(group) < len(order) - position
        if is_idle:
            is_worthwhile = total >= 1.5 * sizes[largest] or total <= _SMALL_SIZE
        else:
            is_worthwhile = total >= (2 if is_full else _MERGE_FACTOR) * sizes[largest]
        if is_worthwhile and len(group) > 1:
            return group
    return []


def _measure_size(view: SegmentView) -> float:
    live_bytes = len(view.segment.content) * view.document_count / view.segment.document_count
    return max(view.passage_count / MAX_SEGMENT_PASSAGES, live_bytes / MAX_SEGMENT_BYTES)


def _needs_compaction(view: SegmentView) -> bool:
    is_sparse = view.document_count < (1 - MAX_DELETED_FRACTION) * view.segment.document_count
    return is_sparse or time.time() - view.deleted_at >= MAX_DELETION_AGE_S


class Merger:
    """Rewrites the segments of `store`, one group at a time. Writers never wait for a rewrite."""

    def __init__(self, store: DocumentStore, workers: WorkerPool, process_count: int) -> None:
        self._store, self._workers, self._process_count = store, workers, process_count
        # Unmapping a removed file is slow, so the merge thread, not a search, drops it last.
        self._retired_views: Sequence[SegmentView] = ()
        self._lock = threading.Lock()
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._run_merges, name="merge", daemon=True)
        self._has_failed = False
        fingerprint, names = store.builder.fingerprint, self._list_segments()
        self._rebuild_segments(
            [name for name in names if self._get_view(name).segment.fingerprint != fingerprint]
        )
        self._thread.start()

    def compact_segments(self) -> None:
        """Finish all worthwhile merges, and rewrite every segment that has a deleted document."""
        with self._lock:
            while self._merge_next(is_idle=True):
                pass
            for name in self._list_segments():
                if (view := self._get_view(name)).document_count < view.segment.document_count:
                    self._merge_views([view])

    def rebuild_index(self) -> None:
        """Analyze every stored document again."""
        with self._lock:
            self._rebuild_segments(self._list_segments())

    def wait_for_merges(self) -> None:
        """Block while so many segments await merging that searches would slow down."""
        while not self._has_failed:
            count = sum(_measure_size(view) < 0.25 for view in self._store.snapshot.views)
            if count <= _MAX_UNMERGED_SEGMENTS or self._stopped.wait(0.1):
                return

    def close(self) -> None:
        """Stop after the current merge."""
        self._stopped.set()
        self._store.changed.set()
        self._thread.join()

    def _list_segments(self) -> list[str]:
        """Return names, because holding the views would keep replaced files' space allocated."""
        return [view.segment.name for view in reversed(self._store.snapshot.views)]

    def _get_view(self, name: str) -> SegmentView:
        return next(view for view in self._store.snapshot.views if view.segment.name == name)

    def _run_merges(self) -> None:
        changed, is_idle = self._store.changed, False
        while True:
            changed.clear()
            if self._stopped.is_set():
                return
            try:
                with self._lock:
                    has_merged, self._has_failed = self._merge_next(is_idle), False
            except Exception as error:  # Such as a full disk. The sources are intact.
                log_error("merge_failed", error)
                self._has_failed = True
                self._stopped.wait(_CHECK_INTERVAL_S)
                continue
            if has_merged and not is_idle:
                continue
            if is_idle and not has_merged:
                _release_free_memory()
                is_idle = not changed.wait(_CHECK_INTERVAL_S)
            else:
                is_idle = not changed.wait(IDLE_DELAY_S)
            self._retired_views = ()

    def _merge_next(self, is_idle: bool, excluded_names: Sequence[str] = ()) -> bool:
        views = [v for v in self._store.snapshot.views if v.segment.name not in excluded_names]
        indexes = choose_merge([_measure_size(view) for view in views], is_idle)
        sources = [views[index] for index in sorted(indexes)]
        sources = sources or [view for view in views if _needs_compaction(view)][:1]
        if sources:
            self._merge_views(sources)
        return bool(sources)

    def _should_compress(self) -> bool:
        return self._store.snapshot.record_bytes > COMPRESSION_THRESHOLD_BYTES

    def _merge_views(self, sources: Sequence[SegmentView]) -> None:
        builder = self._store.builder
        with self._store.stage_segments() as outputs:
            if inputs := [view for view in sources if view.document_count]:
                name = builder.merge_segments(Snapshot(inputs), self._should_compress())
                outputs.append(builder.open_segment(name))
            self._store.replace_segments(sources, outputs)
        self._retired_views = sources

    def _rebuild_segments(self, names: list[str]) -> None:
        while names:
            log_event("rebuilding_index", remaining_segment_count=len(names))
            self._rebuild_segment(self._get_view(names.pop(0)))
            while self._merge_next(is_idle=False, excluded_names=names):
                pass

    def _rebuild_segment(self, view: SegmentView) -> None:
        builder, documents = self._store.builder, np.flatnonzero(view.is_live)
        references = view.segment.columns.references.reshape(-1, 3)[documents]
        encoded = map(get_encoded_document, view.segment.read_records(documents.tolist()))
        is_compressed = self._should_compress()  # Only such a large collection repays workers.
        with (
            self._workers.acquire_executor(self._process_count)
            if is_compressed
            else nullcontext() as executor,
            self._store.stage_segments() as outputs,
        ):
            outputs.extend(build_segments(builder, encoded, references, is_compressed, executor))
            self._store.replace_segments([view], outputs)


def _release_free_memory() -> None:
    """Return the heap that imports and merges freed to the kernel, which glibc otherwise keeps."""
    if trim_heap := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim_heap(0)

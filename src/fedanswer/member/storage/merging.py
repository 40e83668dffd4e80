"""Background merges, which keep segments few and remove deleted text from the disk."""

import ctypes
import math
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, nullcontext
from functools import partial
from itertools import filterfalse

import numpy as np

from fedanswer.common.logs import log_error, log_event
from fedanswer.member.index.kernels.layout import MAX_SEGMENT_PASSAGES
from fedanswer.member.index.records import COMPRESSION_THRESHOLD_BYTES, get_encoded_document
from fedanswer.member.index.snapshot import SegmentView, Snapshot
from fedanswer.member.storage.store import DocumentStore
from fedanswer.member.storage.workers import WorkerPool, build_segments

# A segment's limit bounds the memory and the additional disk space of a merge. A large collection
# can spare more, and each segment costs every search (journal/subject-lookups.md).
SEGMENT_BYTE_LIMITS = 1 << 30, (1 << 31) - 1  # Offsets into its columns are int32.
MAX_SEGMENT_SHARE = 1 / 16  # Of the collection, between those limits.
MAX_DELETED_FRACTION = 0.2
MAX_DELETION_AGE_S = 24 * 3600.0
MAX_UNMERGED_SEGMENTS = 100
IDLE_DELAY_S = 1.0
_CHECK_INTERVAL_S = 60.0
_MERGE_FACTOR = 8
_MAX_INTERMEDIATE_SIZE = 1 / 4  # A larger merge waits for enough inputs to fill a segment.
_MAX_MERGE_COUNT = 3
_RELEASE_DELAY_S = 0.5
# Sizes are fractions of the largest allowed segment. Merging this much takes about 20 ms.
_SMALL_SIZE = 1 / 512
# Such a segment loses its deleted documents in the next merge, and not in one for each of them.
_MAX_TINY_DOCUMENTS = 16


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
            should_merge = total >= 1.5 * sizes[largest] or total <= _SMALL_SIZE
        elif is_full:
            should_merge = total >= 2 * sizes[largest]
        else:
            should_merge = _MERGE_FACTOR * sizes[largest] <= total <= _MAX_INTERMEDIATE_SIZE
        if should_merge and len(group) > 1:
            return group
    return []


def has_merge_backlog(sizes: Sequence[float]) -> bool:
    return sum(size < _MAX_INTERMEDIATE_SIZE for size in sizes) > MAX_UNMERGED_SEGMENTS


def measure_sizes(views: Sequence[SegmentView], collection: Sequence[SegmentView]) -> list[float]:
    """Return the live part of each of `views`, as a share of a segment's limit in `collection`."""
    byte_limit = MAX_SEGMENT_SHARE * sum(len(view.segment.content) for view in collection)
    byte_limit = min(max(byte_limit, SEGMENT_BYTE_LIMITS[0]), SEGMENT_BYTE_LIMITS[1])
    return [
        max(
            view.passage_count / MAX_SEGMENT_PASSAGES,
            len(view.segment.content)
            * view.document_count
            / view.segment.document_count
            / byte_limit,
        )
        for view in views
    ]


def _needs_compaction(view: SegmentView) -> bool:
    is_sparse = view.document_count < (1 - MAX_DELETED_FRACTION) * view.segment.document_count
    is_sparse &= view.segment.document_count > _MAX_TINY_DOCUMENTS
    return is_sparse or time.time() - view.deleted_at >= MAX_DELETION_AGE_S


class Merger:
    """Rewrites the segments of `store`. Searches and writers continue during a rewrite.

    A rewrite claims its sources. A background merge holds one of `_slots`; compaction, rebuilding
    and closing hold all of them.
    """

    def __init__(self, store: DocumentStore, workers: WorkerPool, process_count: int) -> None:
        self._store, self._workers, self._process_count = store, workers, process_count
        self._slots, self._slots_lock = threading.Semaphore(_MAX_MERGE_COUNT), threading.Lock()
        self._claimed_names: set[str] = set()
        self._claims_lock = threading.Lock()
        self._stopped = threading.Event()
        self._has_failed = False
        is_searchable, names = store.builder.is_searchable, self._list_segments()
        self._rebuild_segments(
            [name for name in names if not is_searchable(self._get_view(name).segment)]
        )
        self._thread = threading.Thread(target=self._run_merges, name="merge", daemon=True)
        self._thread.start()

    def compact_segments(self) -> None:
        """Finish all eligible merges, and rewrite every segment that has a deleted document."""
        with self._hold_all_slots():
            while self._merge_views(self._claim_sources(is_idle=True)):
                pass
            for name in self._list_segments():
                if (view := self._get_view(name)).document_count < view.segment.document_count:
                    self._merge_views([view])

    def rebuild_index(self) -> None:
        """Analyze every stored document again."""
        with self._hold_all_slots():
            self._rebuild_segments(self._list_segments())

    def wait_for_merges(self) -> None:
        """While too many small segments await merging, start another merge or else block."""
        while not self._has_failed:
            with self._claims_lock:
                sizes = self._measure_sizes(self._list_unclaimed_views())
            if not has_merge_backlog(sizes) or self._stopped.is_set():
                return
            if not self._slots_lock.locked() and self._slots.acquire(blocking=False):
                sources = self._claim_sources(is_idle=False)
                merge = partial(self._merge_in_slot, sources.copy)
                threading.Thread(target=merge, daemon=True).start()
            self._stopped.wait(0.05)

    def close(self) -> None:
        """Stop after the current merges."""
        self._stopped.set()
        self._store.changed.set()
        self._thread.join()
        with self._hold_all_slots():
            pass

    @contextmanager
    def _hold_all_slots(self) -> Iterator[None]:
        with self._slots_lock, ExitStack() as stack:
            for _ in range(_MAX_MERGE_COUNT):
                stack.enter_context(self._slots)
            yield

    def _list_segments(self) -> list[str]:
        """Return names, because holding the views would keep replaced files' space allocated."""
        return [view.segment.name for view in reversed(self._store.snapshot.views)]

    def _get_view(self, name: str) -> SegmentView:
        return next(view for view in self._store.snapshot.views if view.segment.name == name)

    def _list_unclaimed_views(self) -> list[SegmentView]:
        views = self._store.snapshot.views
        return [view for view in views if view.segment.name not in self._claimed_names]

    def _measure_sizes(self, views: Sequence[SegmentView]) -> list[float]:
        return measure_sizes(views, self._store.snapshot.views)

    def _is_outdated(self, view: SegmentView) -> bool:
        return view.segment.fingerprint != self._store.builder.fingerprint

    def _claim_sources(self, is_idle: bool, min_small_count: int = 0) -> list[SegmentView]:
        with self._claims_lock:
            # A merge copies terms, so a segment of an earlier analyzer is rebuilt by itself.
            outdated = list(filter(self._is_outdated, self._list_unclaimed_views()))
            views = list(filterfalse(self._is_outdated, self._list_unclaimed_views()))
            indexes = choose_merge(sizes := self._measure_sizes(views), is_idle)
            if len(indexes) < min_small_count and sum(sizes[i] for i in indexes) <= _SMALL_SIZE:
                indexes = []
            sources = [views[index] for index in sorted(indexes)] or outdated[:1]
            sources = sources or [view for view in views if _needs_compaction(view)][:1]
            self._claimed_names.update(view.segment.name for view in sources)
            return sources

    def _release_claims(self, names: Iterable[str]) -> None:
        with self._claims_lock:
            self._claimed_names.difference_update(names)

    def _run_merges(self) -> None:
        changed, is_idle, released_at_s = self._store.changed, False, -math.inf
        while True:
            changed.clear()
            if self._stopped.is_set():
                return
            with self._slots_lock:
                self._slots.acquire()
            # Merging after each single import costs more than searching a few small segments.
            if self._merge_in_slot(partial(self._claim_sources, is_idle, _MERGE_FACTOR)):
                is_idle = False
            elif self._has_failed:
                self._stopped.wait(_CHECK_INTERVAL_S)
            else:
                if is_idle and time.monotonic() - released_at_s >= _CHECK_INTERVAL_S:
                    _release_free_memory()
                    released_at_s = time.monotonic()
                is_idle = not changed.wait(_CHECK_INTERVAL_S if is_idle else IDLE_DELAY_S)

    def _merge_in_slot(self, claim_sources: Callable[[], Sequence[SegmentView]]) -> bool:
        try:
            has_merged, self._has_failed = self._merge_views(claim_sources()), False
        except Exception as error:  # Such as a full disk. The sources are intact.
            log_error("merge_failed", error)
            has_merged, self._has_failed = False, True
        finally:
            self._slots.release()
        return has_merged

    def _merge_views(self, sources: Sequence[SegmentView]) -> bool:
        """Replace `sources` by one segment, and return whether there were any."""
        if not sources:
            return False
        builder = self._store.builder
        try:
            if self._is_outdated(sources[0]):
                self._rebuild_segment(sources[0])
                log_event("segment_upgraded")
                return True
            for view in sources:  # Kernels do not check the offsets that they read.
                view.segment.verify_mapping()
            with self._store.stage_segments() as outputs:
                if inputs := [view for view in sources if view.document_count]:
                    name = builder.merge_segments(Snapshot(inputs), self._should_compress())
                    outputs.append(builder.open_segment(name))
                self._store.replace_segments(sources, outputs)
        finally:
            self._release_claims(view.segment.name for view in sources)
        # Freeing a large removed file blocks whoever unmaps it, so let running searches end first.
        self._stopped.wait(_RELEASE_DELAY_S * sum(self._measure_sizes(sources)))
        return True

    def _should_compress(self) -> bool:
        return self._store.snapshot.record_bytes > COMPRESSION_THRESHOLD_BYTES

    def _rebuild_segments(self, names: list[str]) -> None:
        with self._claims_lock:
            self._claimed_names.update(names)
        try:
            for position, name in enumerate(names):
                log_event("rebuilding_index", remaining_segment_count=len(names) - position)
                self._rebuild_segment(self._get_view(name))
                while self._merge_views(self._claim_sources(is_idle=False)):
                    pass
        finally:
            self._release_claims(names)

    def _rebuild_segment(self, view: SegmentView) -> None:
        view.segment.verify_mapping()
        builder, documents = self._store.builder, np.flatnonzero(view.is_live)
        references = view.segment.columns.references.reshape(-1, 3)[documents]
        encoded = map(get_encoded_document, view.segment.read_records(documents.tolist()))
        is_compressed = self._should_compress()  # Only this size amortizes worker start-up.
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

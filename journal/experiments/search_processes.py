"""Search in worker processes that map the same segments, instead of on threads (silo-cores.md).

Usage: python -m journal.experiments.search_processes DIRECTORY [options of benchmarks.silo_load]

The silo's process still unpacks the plans, as it must to charge them, and owns the catalog. It
copies a batch's buffer to an idle worker's shared memory, and the worker searches it there. After a
commit, each worker first receives the segments' names and the deletion masks that have changed.
"""

import math
import mmap
import multiprocessing
import os
import queue
from contextlib import suppress
from unittest import mock

import numpy as np

from benchmarks import silo_load
from fedanswer.common.errors import ProtocolError
from fedanswer.member.index.search import Search
from fedanswer.member.index.searching import Searcher
from fedanswer.member.index.segment import Segment
from fedanswer.member.index.snapshot import SegmentView, Snapshot
from fedanswer.member.storage import collection
from fedanswer.member.storage.warm_up import prepare_kernels
from fedanswer.member.vectors.model import HUB_DIGEST
from fedanswer.member.vectors.table import load_word_table

BUFFER_BYTES = 64 << 20


class SharedSearch(Search):
    """A Search whose buffer another process has unpacked into `memory`."""

    def __init__(self, memory, encoded_plans):
        self._encoded_plans, self._content, self._header = encoded_plans, memory, memory.cast("q")
        self._fields, self._is_started = {}, False
        self.batch = np.frombuffer(memory, np.uint8)


def serve_searches(connection, memory_path):
    prepare_kernels()
    memory = memoryview(mmap.mmap(os.open(memory_path, os.O_RDWR), BUFFER_BYTES))
    searcher, views, snapshot = Searcher(is_quoting=True, thread_count=1), {}, Snapshot([])
    searcher.word_table = load_word_table(HUB_DIGEST, None)
    connection.send(True)
    while request := connection.recv():
        changes, size, encoded_plans, searcher.population = request
        try:
            if changes is not None:
                views = {path: update_view(views.get(path), path, mask) for path, mask in changes}
                snapshot = Snapshot(list(views.values()))
        except ProtocolError:  # A merge has removed a file before this process opened it.
            connection.send(False)
            continue
        searcher.search_batch(snapshot, SharedSearch(memory[:size], encoded_plans), math.inf)
        connection.send(True)


def update_view(view, path, mask):
    if mask is None:
        return view
    segment = view.segment if view else Segment(path)
    return SegmentView(segment, np.unpackbits(mask, count=segment.document_count).view(bool))


class Worker:
    def __init__(self):
        descriptor = os.memfd_create("batch")
        os.ftruncate(descriptor, BUFFER_BYTES)
        self.memory = np.frombuffer(mmap.mmap(descriptor, BUFFER_BYTES), np.uint8)
        self.snapshot = Snapshot([])
        context = multiprocessing.get_context("spawn")
        self.connection, connection = context.Pipe()
        arguments = connection, f"/proc/{os.getpid()}/fd/{descriptor}"
        self.process = context.Process(target=serve_searches, args=arguments, daemon=True)
        self.process.start()

    def search_batch(self, snapshot, search, population):
        changes, size = None, len(search.batch)
        if snapshot is not self.snapshot:
            known = set(self.snapshot.views)
            changes = [
                (view.segment.path, None if view in known else np.packbits(view.is_live))
                for view in snapshot.views
            ]
        self.memory[:size] = search.batch
        self.connection.send((changes, size, search._encoded_plans, population))
        if is_searched := self.connection.recv():
            self.snapshot, search.batch[:] = snapshot, self.memory[:size]
        return is_searched

    def measure_private_mib(self):
        with open(f"/proc/{self.process.pid}/status") as lines:  # noqa: PTH123
            return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("RssAnon"))


class ProcessSearcher(Searcher):
    def __init__(self, is_quoting, thread_count):
        super().__init__(is_quoting, 1)
        self._workers = [Worker() for _ in range(thread_count)]
        self._idle_workers = queue.SimpleQueue()
        for worker in self._workers:
            worker.connection.recv()
            self._idle_workers.put(worker)

    def search_batch(self, snapshot, search, deadline):
        worker = self._idle_workers.get()
        try:
            if not worker.search_batch(snapshot, search, self.population):
                super().search_batch(snapshot, search, deadline)
        finally:
            self._idle_workers.put(worker)

    def close(self):
        print(f"worker_private_mib={[worker.measure_private_mib() for worker in self._workers]}")
        for worker in self._workers:
            with suppress(OSError):
                worker.connection.send(None)
            worker.process.join()


if __name__ == "__main__":
    with mock.patch.object(collection, "Searcher", ProcessSearcher):
        silo_load.main()

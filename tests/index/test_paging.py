"""Paged memory equals its file or reports damage, whenever Linux discards its pages."""

import ctypes
import mmap
import os
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from itertools import cycle

import numpy as np
import pytest
from xxhash import xxh3_64_intdigest

from fedanswer.member.index import memory as memory_limits
from fedanswer.member.index.kernels.page_faults import BLOCK_BYTES, BLOCK_DTYPE
from fedanswer.member.index.paging import PagedMemory
from fedanswer.member.storage import importing, merging
from tests.index.support import open_collection, search_plans
from tests.index.test_scoring import generate_documents, generate_plan
from tests.support import wait_until

CONTENT = np.random.default_rng(0).bytes(8 * BLOCK_BYTES + 100)
MADV_PAGEOUT = 21  # It runs Linux's reclaim on a range, as a shortage of memory does.


def create_memory(path):
    path.write_bytes(CONTENT)
    parts = {i: CONTENT[i : i + BLOCK_BYTES] for i in range(0, len(CONTENT), BLOCK_BYTES)}
    blocks = [(offset, len(part), xxh3_64_intdigest(part)) for offset, part in parts.items()]
    with path.open("rb") as file:
        return PagedMemory(file.fileno(), np.array(blocks, BLOCK_DTYPE))


def test_readers_get_the_content_while_pages_are_discarded(tmp_path):
    memory, expected = create_memory(tmp_path / "file"), np.frombuffer(CONTENT, np.uint8)

    def read_content(index):
        offset = index * 7 * mmap.PAGESIZE % len(CONTENT) // mmap.PAGESIZE * mmap.PAGESIZE
        memory.content.base.obj.madvise(mmap.MADV_DONTNEED, offset, 3 * mmap.PAGESIZE)
        if index % 2:  # This faults with the GIL held.
            return memory.content.tobytes().startswith(CONTENT)
        return np.array_equal(memory.content[: len(CONTENT)], expected)

    with ThreadPoolExecutor(4) as executor:
        assert all(executor.map(read_content, range(400)))
    assert not memory.is_damaged


@pytest.mark.parametrize("content", [CONTENT[:-1], CONTENT[:-1] + b"?"], ids=["short", "altered"])
def test_block_that_changed_after_its_first_read_is_reported(tmp_path, content):
    memory = create_memory(tmp_path / "file")
    assert memory.content.tobytes().startswith(CONTENT)
    (tmp_path / "file").write_bytes(content)
    memory.content.base.obj.madvise(mmap.MADV_DONTNEED)
    assert memory.content[0] == CONTENT[0]
    assert not memory.is_damaged
    memory.content.tobytes()
    assert memory.is_damaged


def test_handler_ends_with_the_last_view(tmp_path):
    earlier_threads = set(threading.enumerate())
    view = np.frombuffer(create_memory(tmp_path / "file").content.data, np.uint8, 4, BLOCK_BYTES)
    (handler,) = set(threading.enumerate()) - earlier_threads
    assert view.tobytes() == CONTENT[BLOCK_BYTES : BLOCK_BYTES + 4]
    del view
    wait_until(lambda: not handler.is_alive())


def count_resident_pages(content):
    states = np.zeros(len(content) // mmap.PAGESIZE, np.uint8)
    arguments = content.ctypes.data, len(content), states.ctypes.data
    assert ctypes.CDLL(None).mincore(*map(ctypes.c_void_p, arguments)) == 0
    return np.count_nonzero(states & 1)


def test_linux_can_reclaim_every_loaded_page(tmp_path):
    memory = create_memory(tmp_path / "file")
    for _ in range(3):
        assert memory.content.tobytes().startswith(CONTENT)
        assert count_resident_pages(memory.content) == len(memory.content) // mmap.PAGESIZE

        def reclaim_pages():  # The latest pages can be in another CPU's batch.
            memory.content.base.obj.madvise(MADV_PAGEOUT)
            return count_resident_pages(memory.content) <= 32

        wait_until(reclaim_pages)


def test_pages_stay_reclaimable_when_the_handler_changes_its_cpu(tmp_path):
    earlier_threads = set(threading.enumerate())
    memory, cpus = create_memory(tmp_path / "file"), cycle(os.sched_getaffinity(0))
    (handler,) = set(threading.enumerate()) - earlier_threads
    expected = np.frombuffer(CONTENT, np.uint8)
    with ThreadPoolExecutor(1) as executor:
        for _ in range(10):
            task = executor.submit(np.array_equal, memory.content[: len(CONTENT)], expected)
            while not task.done():
                os.sched_setaffinity(handler.native_id, [next(cpus)])
            assert task.result()
            memory.content.base.obj.madvise(MADV_PAGEOUT)
            assert count_resident_pages(memory.content) <= 32


def test_searches_are_unchanged_while_linux_reclaims_the_index(tmp_path, monkeypatch):
    for module in (importing, merging):
        monkeypatch.setattr(module, "COMPRESSION_THRESHOLD_BYTES", -1)
    generator = np.random.default_rng(0)
    plans = [generate_plan(generator, 3000, 2) for _ in range(40)]
    with open_collection(tmp_path) as collection:
        collection.add_documents(generate_documents(generator, 3000))
        expected = search_plans(collection, plans).tobytes()
    monkeypatch.setattr(memory_limits, "_list_limits", lambda: [(8 << 30, 0)])
    with open_collection(tmp_path) as collection, ThreadPoolExecutor(3) as executor:
        (segment,) = collection.store.snapshot.paged_segments
        content, active_searches = segment.paged_memory.content, set()

        def run_search(search_id):
            active_searches.add(search_id)
            results = search_plans(collection, plans)
            active_searches.remove(search_id)
            return results.tobytes()

        def reclaim_during_searches():
            """Return the number of pages that were reclaimed within the span of one search."""
            tasks = [executor.submit(run_search, search_id) for search_id in range(15)]
            reclaimed_count = 0
            while wait(tasks, timeout=0.001).not_done:
                search_ids, resident_count = active_searches.copy(), count_resident_pages(content)
                content.base.obj.madvise(MADV_PAGEOUT)
                page_count = max(resident_count - count_resident_pages(content), 0)
                reclaimed_count += page_count if search_ids & active_searches.copy() else 0
            assert {task.result() for task in tasks} == {expected}
            return reclaimed_count

        wait_until(reclaim_during_searches)  # The searches may all end while this thread waits.

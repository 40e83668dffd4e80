"""Paged memory equals its file or reports damage, whenever Linux discards its pages."""

import mmap
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from xxhash import xxh3_64_intdigest

from fedanswer.member.index.kernels.page_faults import BLOCK_BYTES, BLOCK_DTYPE
from fedanswer.member.index.paging import PagedMemory
from tests.support import wait_until

CONTENT = np.random.default_rng(0).bytes(8 * BLOCK_BYTES + 100)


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

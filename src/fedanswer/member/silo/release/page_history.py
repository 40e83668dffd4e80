"""Detects that a query's order changed between two of its pages (journal/stable-pages.md)."""

import threading

import numpy as np

from fedanswer.common.protocol.fanout import PAGE_KEY_BYTES
from fedanswer.common.protocol.grades import PageState
from fedanswer.member.index.kernels.findings import EMPTY_DIGEST
from fedanswer.member.index.search import Search

CAPACITY = 2**20  # Queries. Each takes 12 bytes.


class PageHistory:
    """For each recent query, a digest of the records on its page and all earlier ones.

    It is thread-safe, and its work does not depend on what matched.
    """

    def __init__(self, capacity: int = CAPACITY) -> None:
        self._keys = np.zeros(capacity, "<u8")
        self._digests = np.zeros(capacity, np.uint32)  # 0 if the query released nothing.
        self._end = 0
        self._lock = threading.Lock()

    def compare_pages(self, page_keys: bytes, search: Search) -> None:
        """Fill `page_states`: a page must skip exactly the records of its predecessors."""
        if not page_keys[::PAGE_KEY_BYTES].strip(b"\1"):
            return
        for index, key in enumerate(np.frombuffer(page_keys, "<u8").tolist()):
            if key & 0xFF > 1:
                previous = self._find_digest(key - 1)
                skipped = search.get_field("skipped_digests")[index]
                if skipped not in (0, EMPTY_DIGEST, previous):
                    state = PageState.SHIFTED if previous else PageState.UNCHECKED
                    search.get_field("page_states")[index] = state

    def add_pages(self, page_keys: bytes, search: Search) -> None:
        with self._lock:
            start = self._end if self._end + search.query_count <= len(self._keys) else 0
            if start < self._end:
                self._digests[self._end :] = 0  # They would be older than those that are replaced.
            self._end = start + search.query_count
            self._keys[start : self._end] = np.frombuffer(page_keys, "<u8")
            self._digests[start : self._end] = search.get_field("page_digests")

    def _find_digest(self, key: int) -> int:
        """Return the digest of the latest page with `key`, or 0."""
        with self._lock:
            indexes = np.flatnonzero(self._keys == key)
            indexes = indexes[self._digests[indexes] != 0]
            ages = (self._end - 1 - indexes) % len(self._keys)
            return int(self._digests[indexes[ages.argmin()]]) if len(indexes) else 0

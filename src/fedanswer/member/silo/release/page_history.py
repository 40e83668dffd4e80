"""Detects that a query's order changed between two of its pages (journal/stable-pages.md)."""

import threading
from collections.abc import Iterator, Sequence

import numpy as np

from fedanswer.common.protocol.encoding import Buffer
from fedanswer.common.protocol.fanout import PAGE_KEY_BYTES
from fedanswer.common.protocol.grades import CALL_ID_BYTES, PageState
from fedanswer.common.protocol.pages import PAGE_TOKEN_BYTES, create_page_token
from fedanswer.member.index.kernels.findings import EMPTY_DIGEST
from fedanswer.member.index.search import Search
from fedanswer.member.silo.release.batches import ReceivedBatch

CAPACITY = 2**20  # Queries. Each takes 17 bytes.


class PageHistory:
    """For each recent query, a digest of the records on its page and all earlier ones.

    It is thread-safe, and its work does not depend on what matched.
    """

    def __init__(self, capacity: int = CAPACITY) -> None:
        self._keys = np.zeros(capacity, "<u8")
        self._digests = np.zeros(capacity, np.uint32)  # 0 if the query released nothing.
        self._tokens = np.zeros(capacity, ">u4")
        self._is_closed = np.zeros(capacity, np.bool_)  # It was continued, or had a notice.
        # A write through these views costs a fraction of one through numpy.
        columns = self._keys, self._digests, self._tokens, self._is_closed
        self._views = [(column.view(np.uint8).data, column.itemsize) for column in columns]
        self._end = 0
        self._lock = threading.Lock()

    def add_pages(
        self, batch: ReceivedBatch, search: Search, repeat_indexes: Sequence[int]
    ) -> None:
        """Fill `page_states`, and remember the pages. Call this once refused queries are cleared.

        The queries with `repeat_indexes` are further attempts of calls that have been seen.
        """
        count, tokens = search.query_count, b""
        for section in batch.sections:
            tokens += create_page_token(section.batch_key) * section.query_count
        with self._lock:
            is_closed = bytearray(count)
            if batch.page_keys[::PAGE_KEY_BYTES].strip(b"\1"):
                for index in self._compare_pages(batch, search, repeat_indexes):
                    is_closed[index] = True
            start = self._end if self._end + count <= len(self._keys) else 0
            if start < self._end:
                self._digests[self._end :] = 0  # They would be older than those that are replaced.
            self._end = end = start + count
            digests = search.copy_bytes("page_digests")
            columns: list[Buffer] = [batch.page_keys, digests, tokens, is_closed]
            for (view, size), column in zip(self._views, columns, strict=True):
                view[size * start : size * end] = column

    def _compare_pages(
        self, batch: ReceivedBatch, search: Search, repeat_indexes: Sequence[int]
    ) -> Iterator[int]:
        """Yield the indexes of the later pages that get a notice."""
        for index, key in enumerate(np.frombuffer(batch.page_keys, "<u8").tolist()):
            if key & 0xFF > 1 and search.get_field("page_digests")[index]:
                end = (index + 1) * CALL_ID_BYTES
                token = int.from_bytes(batch.call_ids[end - PAGE_TOKEN_BYTES : end])
                skipped = search.get_field("skipped_digests")[index]
                if state := self._continue_page(key - 1, token, skipped, index in repeat_indexes):
                    search.get_field("page_states")[index] = state
                    yield index

    def _continue_page(self, key: int, token: int, skipped: int, is_repeat: bool) -> PageState:
        """Return whether `skipped` is the digest of every page that the asker may be continuing.

        Without `token`, those are the open pages with `key`, or all if none can be the asker's.
        """
        indexes = np.flatnonzero(self._keys == key)
        indexes = indexes[self._digests[indexes] != 0]
        indexes = indexes[np.argsort((indexes - self._end) % len(self._keys))]  # Oldest first.
        if token:
            indexes = indexes[self._tokens[indexes] == token]
        open_indexes = indexes[~self._is_closed[indexes]]
        if len(open_indexes) and not is_repeat:
            # An older page with another digest stays open, because its reader may be somebody else.
            equal_indexes = open_indexes[self._digests[open_indexes] == skipped]
            self._is_closed[(equal_indexes if len(equal_indexes) else indexes)[-1]] = True
            indexes = open_indexes
        if skipped == EMPTY_DIGEST:
            return PageState.CONTINUOUS
        if not len(indexes):
            return PageState.UNCHECKED
        is_shifted = (self._digests[indexes] != skipped).any()
        return PageState.SHIFTED if is_shifted else PageState.CONTINUOUS

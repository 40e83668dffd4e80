"""The interface of a search engine, and its numba implementations."""

import copy
from collections.abc import Callable
from typing import Self

import numpy as np

from fedanswer.member.index.arrays import get_workspace
from fedanswer.member.index.kernels.batch import BatchLayout
from fedanswer.member.index.kernels.layout import ABSENT, INDEX_MASK, Array
from fedanswer.member.index.kernels.scoring import search_exhaustively, search_queries
from fedanswer.member.index.snapshot import Snapshot
from fedanswer.member.index.types import EngineName

_BYTE = np.dtype(np.uint8)


class Search:
    """One batch and the snapshot that it searches. `batch` is the buffer that kernels take."""

    __slots__ = ("batch", "deadline", "layout", "snapshot")

    def __init__(
        self, snapshot: Snapshot, layout: BatchLayout, content: bytearray, deadline: float
    ) -> None:
        self.snapshot, self.layout, self.deadline = snapshot, layout, deadline
        self.batch: Array = np.ndarray(len(content), _BYTE, content)

    def get_parts(self) -> tuple[Array, Array, Array]:
        """Return writable records of the plans, the working state and the reply."""
        record: Array = np.ndarray((), self.layout.dtype, self.batch)
        return record["plans"], record["state"], record["reply"]

    def copy(self) -> Self:
        """Return a search that an engine can fill without changing this one."""
        result = copy.copy(self)
        result.batch = self.batch.copy()
        return result

    def select_passages(self, query_index: int, ranking: list[int]) -> list[int]:
        """Select and return the first `top_k` locations of distinct documents in `ranking`."""
        locations: dict[tuple[int, int], int] = {}
        for location in ranking:
            if location != ABSENT:
                documents = self.snapshot.views[location >> 32].segment.columns.passage_documents
                locations.setdefault((location >> 32, documents[location & INDEX_MASK]), location)
        slots = self.get_parts()[1]["passages"][query_index]
        selected = list(locations.values())[: len(slots)]
        slots[:] = selected + [ABSENT] * (len(slots) - len(selected))
        return selected


# An engine claims queries until none is left, so several threads may run it on one search. A query
# stays TRUNCATED, with no passages, unless the engine has searched every segment.
Engine = Callable[[Search], None]


def load_engine(name: EngineName) -> Engine:
    """Return the engine called `name`."""
    if name == "tantivy":
        from fedanswer.member.index.tantivy_engine import search_with_tantivy

        return search_with_tantivy
    kernel = search_queries if name == "numba" else search_exhaustively

    def search_with_kernel(search: Search) -> None:
        kernel(search.batch, search.snapshot.table, search.snapshot.saturations, get_workspace())

    return search_with_kernel

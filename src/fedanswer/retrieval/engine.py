"""The interface of a search engine, and its numba implementations."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from fedanswer.retrieval.arrays import get_workspace
from fedanswer.retrieval.kernels.collector import Selection
from fedanswer.retrieval.kernels.layout import ABSENT, Array
from fedanswer.retrieval.kernels.query import PlanColumns
from fedanswer.retrieval.kernels.scoring import search_exhaustively, search_queries
from fedanswer.retrieval.snapshot import Snapshot
from fedanswer.retrieval.types import EngineName


class Search(NamedTuple):
    """One batch of validated plans. Threads write distinct rows of `selection`."""

    snapshot: Snapshot
    plans: PlanColumns
    deadline: float
    selection: Selection


# An engine fills the selection of the given query indexes. It leaves a query incomplete, with no
# passages, unless it has searched every segment.
Engine = Callable[[Search, Array], None]


def create_selection(query_count: int, top_k: int) -> Selection:
    """Return a selection in which every query is incomplete."""
    passages = np.empty((query_count, top_k), np.int64)
    passages.fill(ABSENT)
    return Selection(passages, np.zeros(query_count, np.uint64), np.zeros(query_count, np.bool_))


def load_engine(name: EngineName) -> Engine:
    """Return the engine called `name`."""
    if name == "tantivy":
        from fedanswer.retrieval.tantivy_engine import search_with_tantivy

        return search_with_tantivy
    kernel = search_queries if name == "numba" else search_exhaustively

    def search_with_kernel(search: Search, query_indexes: Array) -> None:
        snapshot, plans, deadline, selection = search
        table, saturations = snapshot.table, snapshot.saturations
        kernel(table, saturations, plans, query_indexes, deadline, selection, get_workspace())

    return search_with_kernel

"""Exact nearest-neighbour search over int8 passage embeddings."""

import numpy as np

from fedanswer.retrieval.kernels.collector import (
    Selection,
    is_eligible,
    offer_passage,
    reset_collector,
    write_selection,
)
from fedanswer.retrieval.kernels.compiler import kernel
from fedanswer.retrieval.kernels.intrinsics import get_columns, get_pointer
from fedanswer.retrieval.kernels.layout import Array
from fedanswer.retrieval.kernels.query import PlanColumns, load_query
from fedanswer.retrieval.kernels.scoring import is_expired


@kernel
def search_nearest(
    segments: Array,
    plans: PlanColumns,
    query_index: int,
    vector: Array,
    deadline: float,
    selection: Selection,
    workspaces: Array,
) -> None:
    """Select by positive inner product with `vector`, for a query without identifiers."""
    workspace, top_k = workspaces[0], selection.passages.shape[1]
    load_query(workspace.query, segments, plans, query_index)
    reset_collector(workspace, top_k)
    for segment in segments:
        if is_expired(deadline):
            return
        for index in range(segment.passage_count):
            embedding = get_pointer(get_columns(segment).embeddings, index * len(vector))
            product = np.int32(0)
            for dimension in range(len(vector)):
                product = np.int32(product + embedding[dimension] * vector[dimension])
            threshold = workspace.collector.hits[top_k - 1].key
            if product > threshold and is_eligible(workspace.query, segment, index):
                offer_passage(workspace, segment, index, int(product), 0)
    write_selection(workspace, selection, query_index)

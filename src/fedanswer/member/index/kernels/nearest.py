"""Exact nearest-neighbour search over int8 passage embeddings."""

import numpy as np

from fedanswer.member.index.kernels.collector import (
    is_eligible,
    offer_passage,
    start_query,
    write_selection,
)
from fedanswer.member.index.kernels.compiler import kernel
from fedanswer.member.index.kernels.intrinsics import get_columns, get_pointer
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.kernels.scoring import is_expired


@kernel
def search_nearest(
    batch: Array, segments: Array, query_index: int, vector: Array, workspaces: Array
) -> None:
    """Select by positive inner product with `vector`, for a query without identifiers."""
    workspace = workspaces[0]
    start_query(workspace, segments, batch, query_index)
    for segment in segments:
        if is_expired(batch):
            return
        for index in range(segment.passage_count):
            embedding = get_pointer(get_columns(segment).embeddings, index * len(vector))
            product = np.int32(0)
            for dimension in range(len(vector)):
                product = np.int32(product + embedding[dimension] * vector[dimension])
            threshold = workspace.collector.hits[workspace.collector.top_k - 1].key
            if product > threshold and is_eligible(workspace.query, segment, index):
                offer_passage(workspace, segment, index, int(product), 0)
    write_selection(workspace, batch)

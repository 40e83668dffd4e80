"""Optional semantic retrieval: fuses an engine's passages with the nearest by embedding."""

import numpy as np

from fedanswer.protocol.answer import Outcome
from fedanswer.protocol.search import NO_IDENTIFIER
from fedanswer.retrieval.arrays import get_workspace
from fedanswer.retrieval.embeddings import VECTOR_SCALE
from fedanswer.retrieval.engine import Engine, Search
from fedanswer.retrieval.kernels.layout import ABSENT, INDEX_MASK, Array
from fedanswer.retrieval.kernels.nearest import search_nearest
from fedanswer.retrieval.kernels.query import claim_query

# In 255ths of a cosine. `journal/hybrid-retrieval.md` compares other margins.
SIMILARITY_MARGIN = 25


def fuse_rankings(
    lexical: list[int], semantic: list[int], similarities: dict[int, int], top_k: int
) -> list[int]:
    """Return passages in order of preference. The first `top_k` distinct documents are released.

    A semantic hit replaces one of the last third of the lexical hits if it is clearly more similar.
    """
    kept_count = top_k - top_k // 3
    contenders = sorted(
        [*lexical[kept_count:], *semantic],
        key=lambda location: -similarities[location] - SIMILARITY_MARGIN * (location in lexical),
    )
    return [*lexical[:kept_count], *contenders]


def create_semantic_stage(unsearched: Search, vectors: Array) -> Engine:
    """Return the engine to run after the lexical one. It also fills the reply's `similarities`."""
    nearest, table = unsearched.copy(), unsearched.snapshot.table
    plans, nearest_state, nearest_reply = nearest.get_parts()

    def add_nearest(search: Search) -> None:
        _, state, reply = search.get_parts()
        outcomes, top_k = reply["outcomes"], state["passages"].shape[1]
        while (query := claim_query(nearest.batch)) != ABSENT:
            start, stop = plans["term_offsets"][query : query + 2]
            has_identifiers = (plans["term_identifiers"][start:stop] != NO_IDENTIFIER).any()
            if outcomes[query] == Outcome.CONTRIBUTED and not has_identifiers:
                search_nearest(nearest.batch, table, query, vectors[query], get_workspace())
                outcomes[query] = nearest_reply["outcomes"][query]
            if outcomes[query] != Outcome.CONTRIBUTED:
                search.select_passages(query, [])
                continue
            rows = state["passages"][query], nearest_state["passages"][query]
            lexical, semantic = (row[row != ABSENT].tolist() for row in rows)
            cosines = {
                item: _compute_similarity(search, item, vectors[query])
                for item in lexical + semantic
            }
            ranking = fuse_rankings(lexical, semantic, cosines, top_k)
            selected = search.select_passages(query, ranking)
            reply["similarities"][query, : len(selected)] = [cosines[item] for item in selected]

    return add_nearest


def _compute_similarity(search: Search, location: int, vector: Array) -> int:
    """Return 255 times the cosine of `vector` and the passage at `location`, as a byte."""
    embeddings = search.snapshot.views[location >> 32].segment.columns.embeddings
    product = embeddings.reshape(-1, len(vector))[location & INDEX_MASK] @ vector.astype(np.int32)
    return min(max(round(255 * int(product) / VECTOR_SCALE**2), 0), 255)

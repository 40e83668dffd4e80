"""Optional semantic retrieval: fuses an engine's passages with the nearest by embedding."""

from collections.abc import Sequence

import numpy as np

from fedanswer.protocol.search import NO_IDENTIFIER
from fedanswer.retrieval.arrays import get_workspace
from fedanswer.retrieval.embeddings import VECTOR_SCALE, EmbeddingModel
from fedanswer.retrieval.engine import Engine, Search, create_selection
from fedanswer.retrieval.kernels.layout import ABSENT, INDEX_MASK, Array
from fedanswer.retrieval.kernels.nearest import search_nearest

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


def add_semantic_search(
    engine: Engine, model: EmbeddingModel, keywords: Sequence[str], similarities: Array
) -> Engine:
    """Return an engine for one batch, which also fills the reply's `similarities`."""
    vectors = model.embed_texts(keywords)
    query_count, top_k = similarities.shape
    nearest = create_selection(query_count, top_k)

    def search_hybrid(search: Search, query_indexes: Array) -> None:
        snapshot, plans, deadline, selection = search
        engine(search, query_indexes)
        for query in query_indexes[selection.is_complete[query_indexes]].tolist():
            start, stop = plans.term_offsets[query : query + 2]
            vector, workspace = vectors[query], get_workspace()
            if (plans.term_identifiers[start:stop] == NO_IDENTIFIER).all():
                search_nearest(snapshot.table, plans, query, vector, deadline, nearest, workspace)
                selection.is_complete[query] = nearest.is_complete[query]
            rows = selection.passages[query], nearest.passages[query]
            lexical, semantic = (row[row != ABSENT].tolist() for row in rows)
            selection.passages[query] = ABSENT
            if selection.is_complete[query]:
                cosines = {
                    item: _compute_similarity(search, item, vector) for item in lexical + semantic
                }
                ranking = fuse_rankings(lexical, semantic, cosines, top_k)
                ranking = _remove_repeated_documents(search, ranking)[:top_k]
                selection.passages[query, : len(ranking)] = ranking
                similarities[query, : len(ranking)] = [cosines[item] for item in ranking]
            else:
                selection.held_identifiers[query] = 0

    return search_hybrid


def _compute_similarity(search: Search, location: int, vector: Array) -> int:
    """Return 255 times the cosine of `vector` and the passage at `location`, as a byte."""
    embeddings = search.snapshot.views[location >> 32].segment.columns.embeddings
    product = embeddings.reshape(-1, len(vector))[location & INDEX_MASK] @ vector.astype(np.int32)
    return min(max(round(255 * int(product) / VECTOR_SCALE**2), 0), 255)


def _remove_repeated_documents(search: Search, ranking: list[int]) -> list[int]:
    locations: dict[tuple[int, int], int] = {}
    for location in ranking:
        documents = search.snapshot.views[location >> 32].segment.columns.passage_documents
        locations.setdefault((location >> 32, documents[location & INDEX_MASK]), location)
    return list(locations.values())

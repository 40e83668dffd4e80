"""Optional semantic retrieval: fuses an engine's passages with the nearest by embedding."""

from collections.abc import Sequence

import numpy as np

from fedanswer.protocol.search import NO_IDENTIFIER
from fedanswer.retrieval.arrays import get_workspace
from fedanswer.retrieval.embeddings import VECTOR_SCALE, EmbeddingModel
from fedanswer.retrieval.engine import Engine, Search, create_selection
from fedanswer.retrieval.kernels.layout import ABSENT, INDEX_MASK, Array
from fedanswer.retrieval.kernels.nearest import search_nearest


def fuse_rankings(lexical: list[int], semantic: list[int], top_k: int) -> list[int]:
    """Return passages in order of preference. The first `top_k` distinct documents are released."""
    lexical_count = top_k - top_k // 3
    return [*lexical[:lexical_count], *semantic[: top_k // 3], *lexical[lexical_count:], *semantic]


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
                ranking = fuse_rankings(lexical, semantic, top_k)
                _write_ranking(search, query, ranking, vector, similarities[query])
            else:
                selection.held_identifiers[query] = 0

    return search_hybrid


def _write_ranking(
    search: Search, query_index: int, ranking: list[int], vector: Array, similarities: Array
) -> None:
    documents: list[tuple[int, int]] = []
    for location in ranking:
        columns, index = (
            search.snapshot.views[location >> 32].segment.columns,
            location & INDEX_MASK,
        )
        document, slot = (location >> 32, columns.passage_documents[index]), len(documents)
        if slot < len(similarities) and document not in documents:
            documents.append(document)
            product = columns.embeddings.reshape(-1, len(vector))[index] @ vector.astype(np.int32)
            search.selection.passages[query_index, slot] = location
            similarities[slot] = min(max(round(255 * product / VECTOR_SCALE**2), 0), 255)

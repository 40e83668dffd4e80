"""Optional semantic retrieval: fuses an engine's passages with the nearest by embedding."""

import numpy as np

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.search import NO_IDENTIFIER
from fedanswer.member.index.arrays import get_workspace
from fedanswer.member.index.embeddings import VECTOR_SCALE
from fedanswer.member.index.engine import Engine, Search
from fedanswer.member.index.kernels.layout import ABSENT, INDEX_MASK, Array
from fedanswer.member.index.kernels.nearest import search_nearest
from fedanswer.member.index.kernels.query import claim_query

# `journal/hybrid-retrieval.md` compares other values.
CANDIDATE_COUNT = 12
RANK_PENALTY = 5  # In 255ths of a cosine, for each position in the lexical ranking.
SEMANTIC_RANK = 7  # A semantic hit counts as this position at worst.


def fuse_rankings(
    lexical: list[int], semantic: list[int], similarities: dict[int, int]
) -> list[int]:
    """Return passages in order of preference. The first `top_k` distinct documents are released.

    The best lexical hit stays first, because the match decision is lexical.
    """
    ranks = {location: rank for rank, location in enumerate(lexical)}
    ranks |= {item: min(ranks.get(item, SEMANTIC_RANK), SEMANTIC_RANK) for item in semantic}
    ranking = sorted(ranks, key=lambda item: RANK_PENALTY * ranks[item] - similarities[item])
    return [*lexical[:1], *ranking]


def create_semantic_stage(unsearched: Search, candidates: Search, vectors: Array) -> Engine:
    """Return the engine to run after the lexical one. It also fills the reply's `similarities`.

    `candidates` is a lexical search of the same plans for at least CANDIDATE_COUNT passages.
    """
    _, candidate_state, _ = candidates.get_parts()
    nearest, table = unsearched.copy(), unsearched.snapshot.table
    plans, nearest_state, nearest_reply = nearest.get_parts()

    def add_nearest(search: Search) -> None:
        _, state, reply = search.get_parts()
        outcomes = reply["outcomes"]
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
            if not has_identifiers:
                row = candidate_state["passages"][query]
                lexical = list(dict.fromkeys([*lexical, *row[row != ABSENT].tolist()]))
            cosines = {
                item: _compute_similarity(search, item, vectors[query])
                for item in lexical + semantic
            }
            ranking = lexical if has_identifiers else fuse_rankings(lexical, semantic, cosines)
            selected = search.select_passages(query, ranking)
            reply["similarities"][query, : len(selected)] = [cosines[item] for item in selected]

    return add_nearest


def _compute_similarity(search: Search, location: int, vector: Array) -> int:
    """Return 255 times the cosine of `vector` and the passage at `location`, as a byte."""
    embeddings = search.snapshot.views[location >> 32].segment.columns.embeddings
    product = embeddings.reshape(-1, len(vector))[location & INDEX_MASK] @ vector.astype(np.int32)
    return min(max(round(255 * int(product) / VECTOR_SCALE**2), 0), 255)

"""Search for plans whose identifiers are optional: holders first, then the best other passages."""

import numpy as np

from fedanswer.protocol.search import NO_IDENTIFIER
from fedanswer.retrieval.engine import Engine, Search, create_selection
from fedanswer.retrieval.kernels.layout import ABSENT, INDEX_MASK, Array


def add_pattern_search(engine: Engine, is_identifier_optional: Array) -> Engine:
    """Return an engine for one batch, which repeats the flagged queries without their phrases."""

    def search_with_patterns(search: Search, query_indexes: Array) -> None:
        snapshot, plans, deadline, selection = search
        engine(search, query_indexes)
        is_repeated = np.logical_and(is_identifier_optional, selection.is_complete)
        queries = query_indexes[is_repeated[query_indexes]]
        if not len(queries):
            return
        ranking_plans = plans._replace(
            terms=plans.terms * (plans.term_identifiers == NO_IDENTIFIER)
        )
        ranked = create_selection(*selection.passages.shape)
        engine(Search(snapshot, ranking_plans, deadline, ranked), queries)
        for query in queries.tolist():
            if ranked.is_complete[query]:
                _fill_free_slots(search, query, ranked.passages[query])
            else:
                selection.is_complete[query], selection.held_identifiers[query] = False, 0
                selection.passages[query] = ABSENT

    return search_with_patterns


def _fill_free_slots(search: Search, query_index: int, candidates: Array) -> None:
    slots = search.selection.passages[query_index]
    locations_by_document: dict[tuple[int, int], int] = {}
    for location in [*slots.tolist(), *candidates.tolist()]:
        if location != ABSENT and len(locations_by_document) < len(slots):
            columns = search.snapshot.views[location >> 32].segment.columns
            document = location >> 32, columns.passage_documents[location & INDEX_MASK]
            locations_by_document.setdefault(document, location)
    slots[: len(locations_by_document)] = list(locations_by_document.values())

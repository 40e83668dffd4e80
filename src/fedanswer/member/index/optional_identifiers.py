"""Search for plans whose identifiers are optional: holders first, then the best other passages."""

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.search import NO_IDENTIFIER
from fedanswer.member.index.engine import Engine, Search


def search_with_patterns(engine: Engine, search: Search) -> None:
    """Run `engine`, and repeat the flagged queries without their phrases."""
    ranked = search.copy()
    plans, ranked_state, ranked_reply = ranked.get_parts()
    order = ranked_state["order"][: ranked_state["order_length"]]
    queries = order[plans["is_identifier_optional"][order] != 0].tolist()
    order[: len(queries)], ranked_state["order_length"] = queries, len(queries)
    plans["terms"] *= plans["term_identifiers"] == NO_IDENTIFIER
    engine(search)
    engine(ranked)
    _, state, reply = search.get_parts()
    for query in queries:
        if reply["outcomes"][query] == ranked_reply["outcomes"][query] == Outcome.CONTRIBUTED:
            ranking = state["passages"][query].tolist() + ranked_state["passages"][query].tolist()
        else:
            ranking = []
            reply["outcomes"][query], reply["held_identifiers"][query] = Outcome.TRUNCATED, 0
        search.select_passages(query, ranking)

"""Finds records of a typology, such as "pig butchering", that use other words than the pattern."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import chain, count, islice, product, zip_longest
from typing import NamedTuple

from msgspec.structs import replace

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.plans import Plan, encode_plans
from fedanswer.member.index.arrays import get_workspace
from fedanswer.member.index.glossary import (
    GENERIC_TERMS,
    MAX_LIST_TERMS,
    Terms,
    Typology,
    find_typologies,
)
from fedanswer.member.index.kernels.layout import ABSENT, INDEX_MASK
from fedanswer.member.index.kernels.patterns import EQUAL_SIMILARITY, fill_pattern_features
from fedanswer.member.index.kernels.query import prepare_batch
from fedanswer.member.index.kernels.scoring import rank_passages
from fedanswer.member.index.search import Search
from fedanswer.member.text.terms import hash_word
from fedanswer.member.vectors.table import load_word_table

MIN_RETAINED_TERMS = 3  # No lead displaces a passage with this many of the pattern's terms, or all.
CANDIDATE_COUNT = 12  # For each line of the glossary.
MAX_CUE_DISTANCE = 7  # The mean, in content words, between neighboring cues of a signature.


class Candidate(NamedTuple):
    """A passage, and the position of each searched term in the window of its best `sentence`."""

    location: int
    sentence: int
    positions: dict[int, int]
    negated_terms: Terms

    def has_name(self, name: Terms) -> bool:
        """Return whether the terms of `name` are adjacent, in any order, and not all negated."""
        if not name <= self.positions.keys() or name <= self.negated_terms:
            return False
        return self._measure_span(name) < len(name)

    def has_signature(self, groups: tuple[Terms, ...]) -> bool:
        """Return whether cues of all `groups` are close together."""
        max_span = MAX_CUE_DISTANCE * (len(groups) - 1)
        combinations = product(*(group.intersection(self.positions) for group in groups))
        return any(self._measure_span(cues) <= max_span for cues in combinations)

    def _measure_span(self, terms: Iterable[int]) -> int:
        positions = [self.positions[term] for term in terms]
        return max(positions) - min(positions)


def add_typology_leads(search: Search) -> None:
    """Select records of each pattern's typologies before its weak passages, on the first page."""
    for index, plan in enumerate(search.plans.plans):
        typologies = [] if plan.subjects or plan.page > 1 else find_typologies(plan.terms)
        if typologies and search.get_field("outcomes")[index] == Outcome.CONTRIBUTED:
            _select_passages(search, index, typologies)


def _search_glossary(search: Search, plan: Plan, typologies: list[Typology]) -> Search:
    """Return a search for `plan`, then for each line of `typologies`, by exact words."""
    lines = [line for entry in typologies for line in (entry.record_names, *entry.signatures)]
    plans = [plan, *(replace(plan, terms=line.words) for line in lines)]
    result = Search(encode_plans(plans), max(CANDIDATE_COUNT, search.plans.shape.top_k))
    snapshot, workspace = search.snapshot, get_workspace()
    result.start(snapshot, search.deadline, population=0, is_quoting=False)
    prepare_batch(result.batch, snapshot.table, workspace)
    rank_passages(result.batch, snapshot.table, snapshot.saturations, workspace)
    fill_pattern_features(result.batch, snapshot.table, load_word_table(), workspace)
    return result


def _read_candidates(
    search: Search, query_index: int, groups: tuple[Terms, ...] = ()
) -> Iterator[Candidate]:
    """Yield the selected passages that hold a term of each of `groups`."""
    terms = list(map(hash_word, search.plans.plans[query_index].terms))
    columns = slice(*search.plans.term_offsets[query_index : query_index + 2])
    is_held = search.get_field("term_similarities")[:, columns] == EQUAL_SIMILARITY
    columns_by_slot: dict[int, dict[int, int]] = defaultdict(dict)
    for slot, column in zip(*(axis.tolist() for axis in is_held.nonzero()), strict=True):
        columns_by_slot[slot][terms[column]] = column
    for slot, held in columns_by_slot.items():
        if not any(group.isdisjoint(held) for group in groups):
            positions = search.get_field("term_positions")[slot, columns].tobytes()
            negations = search.get_field("negated_terms").item(query_index, slot)
            yield Candidate(
                search.get_field("passages").item(query_index, slot),
                search.get_field("best_sentences").item(query_index, slot),
                {term: positions[column] for term, column in held.items()},
                frozenset(term for term, column in held.items() if negations >> column & 1),
            )


def _list_leads(results: Search, typologies: list[Typology]) -> list[Candidate]:
    """Return the passages that have a name or a signature, taking one from each line in turn."""
    query_indexes, leads = count(1), []
    for _, names, signatures, _ in typologies:
        candidates = _read_candidates(results, next(query_indexes))
        leads.append([item for item in candidates if any(map(item.has_name, names.groups))])
        for _, groups in signatures:
            candidates = _read_candidates(results, next(query_indexes), groups)
            leads.append([item for item in candidates if item.has_signature(groups)])
    return list(filter(None, chain.from_iterable(zip_longest(*leads))))


def _select_passages(search: Search, query_index: int, typologies: list[Typology]) -> None:
    plan, selection = search.plans.plans[query_index], search.get_field("passages")[query_index]
    results = _search_glossary(search, plan, typologies)
    selection[:] = ABSENT
    if Outcome.TRUNCATED in results.get_field("outcomes").tolist():
        search.get_field("outcomes")[query_index] = Outcome.TRUNCATED
        return
    retained, weak = [], []
    for candidate in islice(_read_candidates(results, 0), len(selection)):
        if len(candidate.positions) >= min(MIN_RETAINED_TERMS, len(plan.terms)):
            retained.append(candidate)
        elif not GENERIC_TERMS.issuperset(candidate.positions):
            weak.append(candidate)
    leads = _list_leads(results, typologies)
    specific_terms = set(map(hash_word, plan.terms)) - GENERIC_TERMS
    if len(specific_terms) > MAX_LIST_TERMS:  # It asks for one variant of the typology.
        leads = [lead for lead in leads if len(specific_terms.intersection(lead.positions)) > 1]
    lead_locations = {lead.location for lead in leads}
    by_document: dict[tuple[int, int], Candidate] = {}
    for candidate in retained + leads + weak:
        view_index, passage_index = candidate.location >> 32, candidate.location & INDEX_MASK
        documents = search.snapshot.views[view_index].segment.columns.passage_documents
        by_document.setdefault((view_index, documents[passage_index]), candidate)
    for slot, (location, sentence, *_) in enumerate(list(by_document.values())[: len(selection)]):
        selection[slot] = location
        search.get_field("best_sentences")[query_index, slot] = sentence
        search.get_field("has_typology_cues")[query_index, slot] = location in lead_locations

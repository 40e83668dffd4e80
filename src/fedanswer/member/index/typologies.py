"""Finds records that describe a named typology, such as "pig butchering", without naming it."""

from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.plans import Plan
from fedanswer.common.protocol.replies import PlanBatch
from fedanswer.member.index.arrays import get_workspace
from fedanswer.member.index.kernels.layout import ABSENT, INDEX_MASK
from fedanswer.member.index.kernels.patterns import EQUAL_SIMILARITY, fill_pattern_features
from fedanswer.member.index.kernels.query import prepare_batch
from fedanswer.member.index.kernels.scoring import rank_passages
from fedanswer.member.index.search import Search
from fedanswer.member.text.terms import hash_word
from fedanswer.member.vectors.table import load_word_table

MAX_LABEL_TERMS = 6  # A longer pattern describes its scheme itself.
MAX_TERMS_PER_NAME_TERM = 3  # Beyond this, a lead must also have a cue that the pattern has.
MIN_RETAINED_TERMS = 3  # No lead displaces a passage that has this many terms, or the name.
CANDIDATE_COUNT = 12


class Typology(NamedTuple):
    """One name of a line of `typologies.txt`. `groups` index `cues`."""

    name_terms: frozenset[int]
    cues: tuple[str, ...]
    groups: list[frozenset[int]]


def _read_typologies() -> dict[int, list[Typology]]:
    typologies = defaultdict(list)
    for line in Path(__file__).with_suffix(".txt").read_text().splitlines():
        if not line.startswith("#"):
            names, text = line.split(":")
            cues = tuple(text.replace("|", " ").split())
            groups = [frozenset(map(cues.index, group.split())) for group in text.split("|")]
            for name in names.split(","):
                terms = list(map(hash_word, name.split()))
                typologies[terms[0]].append(Typology(frozenset(terms), cues, groups))
    return dict(typologies)


TYPOLOGIES_BY_FIRST_TERM = _read_typologies()


def find_typology(plan: Plan) -> Typology | None:
    """Return a typology that a short pattern names. Only a first page has leads."""
    if plan.subjects or plan.page > 1 or len(plan.terms) > MAX_LABEL_TERMS:
        return None
    terms = list(map(hash_word, plan.terms))
    for term in terms:
        for typology in TYPOLOGIES_BY_FIRST_TERM.get(term, ()):
            if not typology.name_terms.issubset(terms):
                continue
            if len(terms) <= MAX_TERMS_PER_NAME_TERM * len(typology.name_terms):
                return typology
            cue_terms = enumerate(map(hash_word, typology.cues))
            if asked_cues := frozenset(index for index, cue in cue_terms if cue in terms):
                return typology._replace(groups=[*typology.groups, asked_cues])
    return None


def add_typology_leads(search: Search) -> None:
    """Select records that have a named typology's cues before the pattern's weak passages."""
    for index, plan in enumerate(search.plans.plans):
        typology = find_typology(plan)
        if typology and search.get_field("outcomes")[index] == Outcome.CONTRIBUTED:
            _select_passages(search, index, typology)


def _search_cues(search: Search, plan: Plan, typology: Typology) -> Search:
    """Return a search for the plan's own terms and for the cues, which compares words exactly."""
    top_k = max(CANDIDATE_COUNT, search.plans.shape.top_k)
    plans = PlanBatch([plan, replace(plan, terms=typology.cues)], top_k)
    snapshot, workspace = search.snapshot, get_workspace()
    result = Search(snapshot, plans, bytearray([True, True]), search.deadline)
    prepare_batch(result.batch, snapshot.table)
    rank_passages(result.batch, snapshot.table, snapshot.saturations, workspace)
    fill_pattern_features(result.batch, snapshot.table, load_word_table(), workspace)
    return result


def _list_held_terms(search: Search, query_index: int) -> list[tuple[int, set[int]]]:
    """Return each selected location, and the indexes of the plan's terms in its window."""
    columns = slice(*search.plans.term_offsets[query_index : query_index + 2])
    rows = search.get_field("term_similarities")[:, columns].tolist()
    locations = search.get_field("passages")[query_index].tolist()
    return [
        (location, {index for index, value in enumerate(row) if value == EQUAL_SIMILARITY})
        for location, row in zip(locations, rows, strict=True)
        if location != ABSENT
    ]


def _select_passages(search: Search, query_index: int, typology: Typology) -> None:
    plan, selection = search.plans.plans[query_index], search.get_field("passages")[query_index]
    candidates = _search_cues(search, plan, typology)
    selection[:] = ABSENT
    if Outcome.TRUNCATED in candidates.get_field("outcomes").tolist():
        search.get_field("outcomes")[query_index] = Outcome.TRUNCATED
        return
    terms = list(map(hash_word, plan.terms))
    name_indexes = set(map(terms.index, typology.name_terms))
    # Locations, each with the best sentence for the cues if it is a lead.
    retained: list[tuple[int, int]] = []
    weak: list[tuple[int, int]] = []
    for location, held in _list_held_terms(candidates, 0)[: len(selection)]:
        is_retained = name_indexes <= held or len(held) >= MIN_RETAINED_TERMS
        (retained if is_retained else weak).append((location, ABSENT))
    sentences = candidates.get_field("best_sentences")[1].tolist()
    leads = [
        (location, sentence)
        for (location, held), sentence in zip(
            _list_held_terms(candidates, 1), sentences, strict=False
        )
        if all(held & group for group in typology.groups)
    ]
    by_document: dict[tuple[int, int], tuple[int, int]] = {}
    for location, sentence in retained + leads + weak:
        documents = search.snapshot.views[location >> 32].segment.columns.passage_documents
        by_document.setdefault(
            (location >> 32, documents[location & INDEX_MASK]), (location, sentence)
        )
    for slot, (location, sentence) in enumerate(list(by_document.values())[: len(selection)]):
        selection[slot] = location
        search.get_field("best_sentences")[query_index, slot] = sentence
        search.get_field("has_typology_cues")[query_index, slot] = sentence != ABSENT

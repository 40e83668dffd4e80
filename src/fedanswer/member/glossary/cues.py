"""Fills a pattern with the cue words of its typologies (journal/cue-weight.md)."""

from itertools import chain, islice, zip_longest

from msgspec import UNSET
from msgspec.structs import replace

from fedanswer.common.protocol.query import MAX_PATTERN_TERMS, Query
from fedanswer.member.glossary.typologies import find_typologies
from fedanswer.member.text.words import stem_word


def add_cues(query: Query) -> Query:
    """Return `query` with the cues of its pattern. Earlier cues are replaced."""
    words = query.pattern.split()
    affirmed_words = [word for word in words if word not in query.negated_terms]
    typologies = [] if query.is_ranking_only else find_typologies(affirmed_words)
    stems = set(map(stem_word, words))
    cues: dict[str, str] = {}
    for cue in chain.from_iterable(zip_longest(*(typology.cues for typology in typologies))):
        if cue and (stem := stem_word(cue)) not in stems:
            cues.setdefault(stem, cue)
    return replace(query, cues=list(islice(cues.values(), MAX_PATTERN_TERMS - len(words))) or UNSET)

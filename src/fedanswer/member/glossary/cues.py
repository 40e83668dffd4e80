"""Fills a pattern with the cue words of its typologies (journal/cue-weight.md)."""

from itertools import chain, islice, zip_longest

from msgspec import UNSET
from msgspec.structs import replace

from fedanswer.common.protocol.query import MAX_PATTERN_TERMS, Query
from fedanswer.member.glossary.typologies import GENERIC_STEMS, find_typologies
from fedanswer.member.text.words import stem_word


def add_cues(query: Query) -> Query:
    """Return `query` with the cues of its pattern. Earlier cues are replaced."""
    words = query.pattern.split()
    affirmed_words = [word for word in words if word not in query.negated_terms]
    typologies = [] if query.is_ranking_only else find_typologies(affirmed_words)
    if not typologies:
        return replace(query, pattern=" ".join(words), cues=UNSET)
    specific_words = [word for word in words if stem_word(word) not in GENERIC_STEMS]
    if not query.negated_terms and typologies[0].names[0] == set(map(stem_word, specific_words)):
        words = specific_words  # A record of "SIM swap fraud" need not say "fraud".
    stems = set(map(stem_word, words))
    cues: dict[str, str] = {}
    for cue in chain.from_iterable(zip_longest(*(typology.cues for typology in typologies))):
        if cue and (stem := stem_word(cue)) not in stems:
            cues.setdefault(stem, cue)
    selected_cues = list(islice(cues.values(), MAX_PATTERN_TERMS - len(words)))
    return replace(query, pattern=" ".join(words), cues=selected_cues or UNSET)

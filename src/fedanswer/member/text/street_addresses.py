"""Mentions of street addresses, whose parts would otherwise be read as codes and names."""

import re
from collections.abc import Iterator

from fedanswer.member.text.question import NEVER, PROBABLE, Mention, Question
from fedanswer.member.text.terms import is_positional
from fedanswer.member.text.vocabulary import WordClass

_STREET_TYPES = [
    ("street", "st"),
    ("avenue", "ave"),
    ("road", "rd"),
    ("boulevard", "blvd"),
    ("drive", "dr"),
    ("lane", "ln"),
    ("court", "ct"),
    ("parkway", "pkwy"),
]
_SPELLINGS = {spelling: pair for pair in _STREET_TYPES for spelling in pair}
_DIRECTIONS = {
    spelling: (word, word[0])
    for word in ("north", "south", "east", "west")
    for spelling in (word, word[0])
}
_ADDRESS = re.compile(
    rf"(?<![-\w$.,/])(?<!\d )(\d{{1,5}} (?:\w{{1,20}}\.? ){{1,3}}?(?:{'|'.join(_SPELLINGS)}))\b\.?"
    r"(?:,? (?:apt|suite|ste|unit)\.? #?\w{1,6})?(?:,?(?: [a-z]{1,20},?){2,4} \d{5}(?:-\d{4})?\b)?",
    re.IGNORECASE,
)


def find_street_addresses(question: Question) -> Iterator[Mention]:
    """Yield each address, which is searched by its house number and street."""
    if _SPELLINGS.keys().isdisjoint(question.keys):
        return
    for match in _ADDRESS.finditer(question.text):
        street, whole = (
            question.get_token_range(*match.span(1)),
            question.get_token_range(*match.span()),
        )
        if len(street) < 3 or any(
            question.words[i].word_class == WordClass.FUNCTION for i in street
        ):
            continue
        number, word, *keys, street_type = question.keys[street.start : street.stop]
        phrases = [
            tuple(filter(is_positional, (number, first_word, *keys, spelling)))
            for first_word in _DIRECTIONS.get(word if keys else "", [word])
            for spelling in _SPELLINGS.get(street_type, [street_type])
        ]
        yield Mention(
            whole.start, whole.stop, phrases, NEVER if question.is_narrative else PROBABLE - 1
        )

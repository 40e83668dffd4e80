"""Finds a person's health conditions and medicines, from the lists in `health.toml`."""

import re

from fedanswer.member.disclosure.lexicon import Lexicon, read_data
from fedanswer.member.disclosure.shapes import Mask

_PHRASES = read_data("health.toml")
_PERSONS = Lexicon({"person": _PHRASES.pop("person")})
_TERMS = Lexicon(_PHRASES)
_NAME = re.compile(r"[A-Z][a-z]+ [A-Z][a-z]+")
_TERM_END = re.compile(r"\w*(?:'s)?(?: (?:disease|disorder|syndrome))?", re.IGNORECASE)


def find_health_masks(text: str, folded: bytes) -> list[Mask]:
    """Return the masks of `text`, whose `fold_text` is `folded`. They may overlap."""
    phrases = _TERMS.find_phrases(folded)
    if not phrases or not (_NAME.search(text) or _PERSONS.find_phrases(folded)):
        return []
    ordinary_ends = {end for category, _, end in phrases if category == "ordinary"}
    return [
        Mask(folded.rfind(b" ", 0, start) + 1, match.end(), "health_condition")
        for _, start, end in phrases
        if end not in ordinary_ends and (match := _TERM_END.match(text, end))
    ]

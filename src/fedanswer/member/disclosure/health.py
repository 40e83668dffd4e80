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
    masks = []
    for _, start, end in phrases:
        word_start, match = folded.rfind(b" ", 0, start) + 1, _TERM_END.match(text, end)
        is_name = word_start < start and _is_in_name(text, word_start, end)  # "Ada Okanoma"
        if match and end not in ordinary_ends and not is_name:
            masks.append(Mask(word_start, match.end(), "health_condition"))
    return masks


def _is_in_name(text: str, start: int, end: int) -> bool:
    previous_start = text.rfind(" ", 0, max(0, start - 1)) + 1
    return bool(_NAME.match(text, start) or _NAME.fullmatch(text, previous_start, end))

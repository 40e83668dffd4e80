"""Finds a person's health conditions and medicines, from the lists in `health.toml`."""

import re
import tomllib
from pathlib import Path

from fedanswer.member.disclosure.lexicon import Lexicon, fold_text
from fedanswer.member.disclosure.shapes import Mask

_PHRASES = tomllib.loads(Path(__file__).with_suffix(".toml").read_text("utf-8"))
_PERSONS = Lexicon({"person": _PHRASES.pop("person")})
_TERMS = Lexicon(_PHRASES)
_NAME = re.compile(r"[A-Z][a-z]+ [A-Z][a-z]+")
_TERM_END = re.compile(r"\w*(?:'s)?(?: (?:disease|disorder|syndrome))?", re.IGNORECASE)


def find_health_masks(text: str) -> list[Mask]:
    """Return the masks of `text`. They may overlap."""
    folded = fold_text(text)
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

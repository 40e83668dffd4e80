"""The digit stream of a text: its written and dictated digits, without what separates them."""

import re
from typing import NamedTuple

_UNITS = "zero one two three four five six seven eight nine"
_TEENS = "ten eleven twelve thirteen fourteen fifteen sixteen seventeen eighteen nineteen"
_TENS = "twenty thirty forty fifty sixty seventy eighty ninety"
NUMBER_WORDS = {word: str(value) for value, word in enumerate(f"{_UNITS} {_TEENS}".split())} | {
    word: f"{value}0" for value, word in enumerate(_TENS.split(), 2)
}
_REPEAT_COUNTS = {"double": 2, "triple": 3, "treble": 3}

_GROUP = re.compile(
    rf"""(?:\b(?P<repeat>{"|".join(_REPEAT_COUNTS)})[ -])?
    (?: (?P<written>[0-9]+)
      | \b(?P<tens>{"|".join(_TENS.split())})[ -](?P<unit>{"|".join(_UNITS.split()[1:])})\b
      | \b(?P<word>{"|".join(NUMBER_WORDS)}|oh?)\b(?!'|\ (?:sec|second|moment|minute|more)s?\b)
    )(?P<hundred>\ hundred\b)?""",
    re.IGNORECASE | re.VERBOSE | re.ASCII,
)
_MAX_SPOKEN_GAP = len(", ")


class DigitGroup(NamedTuple):
    """text[start:end] is read as `digits`."""

    start: int
    end: int
    digits: str


def find_digit_groups(text: str) -> list[DigitGroup]:
    """Return the written groups and the dictated ones, such as "double four" or "twenty-one"."""
    matches = list(_GROUP.finditer(text))
    groups = []
    for index, match in enumerate(matches):
        if match["tens"]:
            digits = NUMBER_WORDS[match["tens"].lower()][0] + NUMBER_WORDS[match["unit"].lower()]
        else:
            digits = match["written"] or NUMBER_WORDS.get(match["word"].lower(), "0")
        if match[0].lower() in ("o", "oh") and not any(
            other is not match
            and len(other["written"] or "") <= 1
            and max(other.start() - match.end(), match.start() - other.end()) <= _MAX_SPOKEN_GAP
            for other in matches[max(0, index - 1) : index + 2]
        ):
            continue  # An interjection, since no dictated digit adjoins it.
        digits *= _REPEAT_COUNTS[match["repeat"].lower()] if match["repeat"] else 1
        groups.append(DigitGroup(*match.span(), digits + ("00" if match["hundred"] else "")))
    return groups

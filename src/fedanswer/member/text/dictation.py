"""Numbers as a call transcript writes them: "double four, uh, twenty-one, K as in kilo"."""

import re

from fedanswer.member.text.dictionary import parse_words
from fedanswer.member.text.lexicon import DIGIT_WORDS

_TEENS = "ten eleven twelve thirteen fourteen fifteen sixteen seventeen eighteen nineteen"
_TENS = "twenty thirty forty fifty sixty seventy eighty ninety"
_NUMBERS = (
    DIGIT_WORDS
    | {word: str(10 + index) for index, word in enumerate(_TEENS.split())}
    | {word: str(20 + 10 * index) for index, word in enumerate(_TENS.split())}
    | {"o": "0"}
)
_ZERO_COUNTS = {"hundred": 2, "thousand": 3, "million": 6}
_REPEAT_COUNTS = {"double": 2, "triple": 3, "treble": 3}
_FILLERS = parse_words("ah dash er erm hyphen mm slash sorry space uh uhh um umm")
SCALE_WORDS = frozenset(_ZERO_COUNTS)
DICTATION_WORDS = _FILLERS.union(_NUMBERS, _ZERO_COUNTS, _REPEAT_COUNTS).difference(DIGIT_WORDS)

_SPELLED_LETTER = re.compile(r"\b([a-z]),? (?:as in|for) [a-z]+")
_WORD = re.compile(r"\d+\.\d+|[^\W_]+")
_COMMA_GROUPS = re.compile(
    r"\d(?<![\w$.,]\d)(?<!\d, \d)(?<!ending \d)(?<! in \d)"
    r"(?:\d\d, \d{2,3}|\d{3}, \d{4}, \d{4}), \d{4}(?!\w|, \d{3})"
)
_SCALED_NUMBER = re.compile(r"(?<=\d) (?:(m)illion|thousand)\b", re.IGNORECASE)


def abbreviate_scales(text: str) -> str:
    """Return `text` with "1.25 million" as "1.25m", which is one token."""
    return _SCALED_NUMBER.sub(lambda match: "m" if match[1] else "k", text)


def join_dictated_groups(text: str) -> str:
    """Return `text` without the commas in a card, telephone or SSN such as "415, 555, 0134"."""
    return _COMMA_GROUPS.sub(lambda match: match[0].replace(",", ""), text)


def _list_words(text: str) -> list[str]:
    words = _WORD.findall(_SPELLED_LETTER.sub(r"\1", abbreviate_scales(text.lower())))
    return [word for word in words if word not in _FILLERS and word not in ("and", "then")]


def transcribe_groups(text: str) -> list[str]:
    """Return the groups of characters that `text` dictates."""
    words = _list_words(text)
    groups: list[str] = []
    for previous, word in zip(["", *words], words, strict=False):
        group = _NUMBERS.get(word, word)
        if word in _ZERO_COUNTS and groups:
            groups[-1] += "0" * _ZERO_COUNTS[word]
        elif previous.endswith("ty") and previous in _NUMBERS and DIGIT_WORDS.get(word, "0") != "0":
            groups[-1] = groups[-1][:-1] + group
        elif word not in _REPEAT_COUNTS:
            groups += [group] * _REPEAT_COUNTS.get(previous, 1)
    return groups


def parse_quantity(text: str) -> int:
    """Return the value of `text` such as "nine thousand five hundred", or else zero."""
    words = _list_words(text)
    if len(words) > 16 or _ZERO_COUNTS.keys().isdisjoint(words):
        return 0
    total = value = 0
    for word in words:
        if word == "hundred":
            value *= 100
        elif word in _ZERO_COUNTS:
            total, value = total + value * 10 ** _ZERO_COUNTS[word], 0
        elif word in _NUMBERS and value % 10 ** len(_NUMBERS[word]) == 0:
            value += int(_NUMBERS[word])
        else:
            return 0
    return total + value

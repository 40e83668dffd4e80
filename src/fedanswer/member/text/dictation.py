"""Numbers as a call transcript writes them: "double four, uh, twenty-one, K as in kilo"."""

import re
from collections.abc import Iterator

from fedanswer.member.text.lexicon import parse_groups, parse_words
from fedanswer.member.text.words import join_alternatives

NUMBER_WORDS = {
    word: digits
    for word, digits in parse_groups(
        """0 zero oh, 1 one, 2 two, 3 three, 4 four, 5 five, 6 six, 7 seven, 8 eight, 9 nine,
        10 ten, 11 eleven, 12 twelve, 13 thirteen, 14 fourteen, 15 fifteen, 16 sixteen,
        17 seventeen, 18 eighteen, 19 nineteen, 20 twenty, 30 thirty, 40 forty, 50 fifty, 60 sixty,
        70 seventy, 80 eighty, 90 ninety"""
    ).items()
    if word.isalpha()
}
_ZERO_COUNTS = {"hundred": 2, "thousand": 3, "million": 6}
_REPEAT_COUNTS = {"double": 2, "triple": 3, "treble": 3}
_FILLERS = parse_words("ah dash er erm hyphen mm okay pause slash sorry space then uh uhh um umm")
DICTATION_WORDS = _FILLERS.union(NUMBER_WORDS, _ZERO_COUNTS, _REPEAT_COUNTS)

_SPELLING = r",? (?:as in|for) [a-z]+"
_ITEM = (
    rf"(?:\d{{1,4}}(?![.,/]\d)|{join_alternatives(DICTATION_WORDS - _FILLERS)}"
    rf"|[a-z]{_SPELLING}(?:,? \d{{5,12}})?|o|(?-i:[A-HJ-Z]))\b"
)
_PAUSE = (
    rf"(?:(?:[-,\s\[\]]|\.\.\.|(?<=[a-z])\.){{1,4}}+"
    rf"(?:{join_alternatives(_FILLERS)}\b|(?<=[dn] )and\b|and then\b)?){{1,4}}+"
)
_DICTATION = re.compile(rf"(?<![\w$.,/+-]){_ITEM}(?:{_PAUSE}{_ITEM}){{1,40}}+", re.I | re.A)
_IS_SPOKEN = re.compile(r"[a-z]{2}|,|\.\.\.", re.IGNORECASE)
_WORD = re.compile(rf"(\d+|[a-z]+)(?:(?<=\b[a-z]){_SPELLING})?")


def find_dictations(text: str) -> Iterator[re.Match[str]]:
    """Yield each sequence of number words, or of digit groups with pauses between them."""
    return (match for match in _DICTATION.finditer(text) if _IS_SPOKEN.search(match[0]))


def _list_words(text: str) -> list[str]:
    return [word for word in _WORD.findall(text.lower()) if word not in _FILLERS and word != "and"]


def transcribe_groups(text: str) -> list[str]:
    """Return the groups of characters that `text` dictates."""
    words = _list_words(re.sub(rf"\bo\b(?!{_SPELLING})", "0", text.lower()))
    groups: list[str] = []
    for previous, word in zip(["", *words], words, strict=False):
        group = NUMBER_WORDS.get(word, word)
        if word in _ZERO_COUNTS:
            groups.append((groups.pop() if groups else "1") + "0" * _ZERO_COUNTS[word])
        elif previous.endswith("ty") and word in NUMBER_WORDS and 0 < int(group) < 10:
            groups[-1] = groups[-1][:-1] + group
        elif word not in _REPEAT_COUNTS:
            groups.append(group * _REPEAT_COUNTS.get(previous, 1))
    return groups


def parse_quantity(text: str) -> int:
    """Return the value of `text` such as "nine thousand five hundred", or else zero."""
    words = _list_words(text)
    if _ZERO_COUNTS.keys().isdisjoint(words):
        return 0
    total = value = 0
    for word in words:
        if word == "hundred":
            value = (value or 1) * 100
        elif word in _ZERO_COUNTS:
            total, value = total + (value or 1) * 10 ** _ZERO_COUNTS[word], 0
        elif word in NUMBER_WORDS and value % 10 ** len(NUMBER_WORDS[word]) == 0:
            value += int(NUMBER_WORDS[word])
        else:
            return 0
    return total + value

"""Internet addresses that are defanged or spoken: "x[.]example", "jo at my bank dot com"."""

import re
from collections.abc import Iterator
from functools import cache
from typing import NamedTuple

from fedanswer.member.text.lexicon import MAIL_PROVIDERS, NUMBER_WORDS, STOP_WORDS
from fedanswer.member.text.words import join_alternatives

MAX_JOINED_WORDS = 3

_MAX_DISTANCE = 120  # From a separator to either end of its address.
_SEPARATORS = {"dot": ".", "at": "@", "underscore": "_", "dash": "-", "hyphen": "-"}
# In "Green Dot cards", the word after "dot" is a top-level domain too.
_PROSE = re.compile(
    r"(?:[\w-]+ dot|.*\bgreen dot|.* (?-i:Dot)) (?!(?:com|net|org|gov|info|biz|io|co|xyz)$)[a-z]+",
    re.IGNORECASE,
)
_PREVIOUS_WORD = re.compile(r"\b[A-Za-z]{1,24}(?= \Z)")


class SpelledAddress(NamedTuple):
    """`text[start:end]` is written as `address`. Unless `is_certain`, it may include prose."""

    start: int
    end: int
    address: str
    is_certain: bool


@cache
def _compile_pattern() -> re.Pattern[str]:
    dot = r"(?:\ ?[\[({](?:\.|dot)[\])}]\ ?|\ dot\ )"
    marked_at = r"(?:\ ?[\[({](?:@|at)[\])}]\ ?|\ @\ )"
    joiner = rf"(?:{dot}|\ (?:underscore|dash|hyphen)\ )"
    part = rf"[\w.+-]{{1,64}}(?:\ (?:\d{{1,4}}|{join_alternatives(NUMBER_WORDS)})\b){{0,4}}"
    mailbox = rf"{part}(?:{joiner}{part}){{0,4}}"
    return re.compile(
        rf"""(?<![\w.+-])(?:
          (?:{mailbox}(?:{marked_at}|\ at\ |@)|[a-z]{{3,5}}\[?:\]?//\]?)?
            (?:[\w.-]{{1,64}}{joiner}){{0,4}}[\w.-]{{1,64}}{dot}
            (?:[\w-]{{1,64}}\.){{0,4}}(?:[a-z]{{2,24}}|\d{{1,3}})\b
            (?:/[^\s<>"|,()\u2014]{{0,2000}}[\w/=])?
        | {mailbox}(?:{marked_at}|\ at\ (?={join_alternatives(MAIL_PROVIDERS)}\.))
            (?:[\w-]{{1,64}}\.){{1,8}}[a-z]{{2,24}})""",
        re.IGNORECASE | re.VERBOSE | re.ASCII,
    )


def _join_words(text: str) -> str:
    words = re.split(r"[\s\[\](){}]+", text.lower())
    return "".join([_SEPARATORS.get(word) or NUMBER_WORDS.get(word, word) for word in words])


def _list_windows(text: str, offsets: list[int]) -> list[list[int]]:
    windows: list[list[int]] = []
    for offset in offsets:
        if not windows or offset - _MAX_DISTANCE > windows[-1][1]:
            windows.append([max(0, offset - _MAX_DISTANCE), 0])
        end = offset + _MAX_DISTANCE
        windows[-1][1] = max(end, text.find(" ", end, end + _MAX_DISTANCE))
    return windows


def find_spelled_addresses(text: str, offsets: list[int]) -> Iterator[SpelledAddress]:
    """Yield the addresses around the separators at the ascending `offsets`."""
    for window in _list_windows(text, offsets):
        for match in _compile_pattern().finditer(text, *window):
            is_certain = not _PROSE.fullmatch(match[0])
            yield SpelledAddress(*match.span(), _join_words(match[0]), is_certain)
            if " dot " in match[0].lower():
                yield from _join_previous_words(text, *match.span())


def _join_previous_words(text: str, start: int, end: int) -> Iterator[SpelledAddress]:
    """Yield the longer readings of a spoken address, since speech does not show where it starts.

    One is certain if a "dash" encloses the added words: "verify dash my bank dot com".
    """
    address = text[start:end]
    for _ in range(MAX_JOINED_WORDS):
        window_start = max(0, start - _MAX_DISTANCE)
        word = _PREVIOUS_WORD.search(text, window_start, start)
        if not word or word[0].lower() in STOP_WORDS:
            return
        joined = text[window_start : word.end()] + address
        *_, match = None, *_compile_pattern().finditer(joined)
        if match is None or match.start() > word.start() - window_start:
            return
        start, address = window_start + match.start(), match[0]
        is_enclosed = text[start : word.start()].lower().endswith((" dash ", " hyphen "))
        yield SpelledAddress(start, end, _join_words(address), is_enclosed)

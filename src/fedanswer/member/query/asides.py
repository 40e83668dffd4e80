"""Tells a narrative's requests from the questions that it quotes, and from its writer's doubts.

A request sends its values, even a victim's. A question mark alone therefore does not make one.
"""

from __future__ import annotations

import re
from typing import TYPE_CHECKING

from fedanswer.member.text.lexicon import parse_words

if TYPE_CHECKING:
    from fedanswer.member.query.tokens import Token

_SEARCH_WORDS = parse_words(
    """any anybody anyone anything appear appears bell else elsewhere familiar file hit hits known
    match matches members records recognise recognize see seeing seen"""
)
_OWN_WORDS = parse_words("she her he him his customer victim member client")
_OWN_VALUE = re.compile(r"(?i)\byour(?: [a-z]+){1,3}[ :#]+\d")
_ANSWER = re.compile(
    r"\?\s(?:A|Answer|Customer|Member|Victim|Caller): (?i:yes|no|I)\b"
)  # An interview.
_ATTRIBUTION = re.compile(r"(?i)[?,] s?he (?:asked|said)(?: us| me)?\.")
_SPEECH = re.compile(
    r"(?i)\b(?:ask(?:ed|s|ing)|said|says|wrote|read|texted|demanded|s?he want(?:s|ed) to know)"
    r"(?: (?:her|him|them|us|me))?(?:[:,]| if| whether| to)? [\"']?\Z"
)


def is_aside(text: str, tokens: list[Token], is_addressed: bool) -> bool:
    """Return whether the question that `tokens` of `text` form asks the members nothing.

    It `is_addressed` if it has the words of a request, such as "has anyone".
    """
    request = [token for token in tokens if token.is_request]
    start = request[0].start
    is_quoted = text.count('"', 1, request[-1].start) % 2 and not text.startswith('"')
    if is_quoted and text.startswith(('?"', '."'), request[-1].end):
        return True
    if _SPEECH.search(text, max(0, start - 32), start) or _ANSWER.match(text, request[-1].end):
        return True
    if _ATTRIBUTION.search(text, start, request[-1].end + len("? she asked us.")):
        return True
    if is_addressed or not any(token.word.word_class == "number" for token in request):
        return False
    keys = {token.key for token in request}
    if _OWN_VALUE.search(text, start, request[-1].end):
        return True  # "Is your SSN 536-22-8174?"
    asks_members = "your" in keys or keys >= {"you", "have"} or request[0].key in ("who", "which")
    if asks_members and keys.isdisjoint(_OWN_WORDS):
        return False
    has_verb = any(
        (t.word.is_verb and "label" not in t.tags) or "auxiliary" in t.tags for t in request
    )
    return not keys.isdisjoint(_OWN_WORDS) or (has_verb and keys.isdisjoint(_SEARCH_WORDS))

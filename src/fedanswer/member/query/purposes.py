"""Finds the names in a purpose, which is too short to give the parser any context."""

import re
from collections.abc import Iterator
from itertools import pairwise

from fedanswer.member.query.tokens import Question, Token

MIN_GIVEN_NAME_SHARE = 1e-5
MIN_COMMON_NAME_SHARE = 1e-4
MIN_SURNAME_SHARE = 1e-5

_IDEOGRAPHS = "\u3400-\u9fff\uac00-\ud7af"
_IDEOGRAPHIC_NAME = re.compile(
    rf"(?<![{_IDEOGRAPHS}])[{_IDEOGRAPHS}]{{1,2}} ?[{_IDEOGRAPHS}]{{1,2}}(?![{_IDEOGRAPHS}])"
)
_TITLED_NAME = re.compile(
    r"\b(?:(?i:mrs?|miss|dr)\.?|Ms\.?|(?<![\w.])(?<!Reg )[A-Z]\.) [A-Z][a-z]+|\bmrs?\.? [a-z]+"
)
_INTRODUCERS = ("for", "of", "on", "re", "about", "regarding", "against")


def find_purpose_names(question: Question) -> Iterator[str]:
    """Yield the names that are short or are also words, such as "Li Wu" and "Bill White"."""
    if question.text.isascii() or re.search("[A-Za-z]", question.text):
        yield from _IDEOGRAPHIC_NAME.findall(question.text)
    yield from _TITLED_NAME.findall(question.text)
    for sentence in question.sentences:
        tokens = [token for token in sentence if len(token.key) > 1 or token.text.islower()]
        compounds: set[Token] = set()  # "Wells Fargo", "Hong Kong"
        for index, (first, last) in enumerate(pairwise(tokens)):
            is_introduced = index > 0 and tokens[index - 1].key in _INTRODUCERS
            is_common_name = first.word.frequencies.given_name >= MIN_COMMON_NAME_SHARE
            is_common_name |= last.word.frequencies.surname >= MIN_COMMON_NAME_SHARE
            if first.word.is_collocated(last.word) and not is_common_name:
                compounds |= {first, last}
            elif _is_full_name(first, last, is_introduced):
                yield question.text[first.start : last.end]
        for token in tokens if not question.text.istitle() else ():
            is_name = token.word.word_class == "name" and not token.word.is_financial
            if is_name and token.text.istitle() and token not in compounds:
                yield token.text


def _is_full_name(first: Token, last: Token, is_introduced: bool) -> bool:
    given, family = first.word, last.word
    if last.gap == ", " and family.frequencies.given_name >= MIN_GIVEN_NAME_SHARE:
        given, family = family, given
    if given.is_capitalized != family.is_capitalized or not family.is_content:
        return False
    if family.is_financial or family.noun or given.noun or "calendar" in family.tags:
        return False
    if not any([given.is_english, family.is_english, first.text.isupper(), last.text.isupper()]):
        return given.frequencies.name > 0 and family.frequencies.name > 0
    is_possible = given.frequencies.given_name >= MIN_GIVEN_NAME_SHARE
    is_possible &= family.frequencies.surname >= MIN_SURNAME_SHARE
    is_marked = (
        is_introduced or first.text.istitle() or "name" in (given.word_class, family.word_class)
    )
    return is_possible and is_marked and (given.is_content or first.text.istitle())

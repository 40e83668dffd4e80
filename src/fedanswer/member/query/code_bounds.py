"""A second reading of a spaced code, since a question does not mark where one starts or ends."""

import re
from itertools import takewhile

from fedanswer.common.protocol.query import Part
from fedanswer.member.query.spans import Span
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.text.scanner.codes import MIN_WHOLE_LENGTH

MAX_GROUP_LETTERS, MAX_ADDED_GROUPS = 4, 2
_MIN_CODE_LENGTH = 6
_MIN_WORD_FREQUENCY = 5e-7
_COUNT = re.compile(r"\d\d?x")


def find_other_bounds(question: Question, span: Span) -> Part | None:
    """Return `span` without the question's own words, or with the groups that it may have lost.

    Those are "PLS" in "KR#34761 PLS", and "ofn" in "zc 4514 ofn".
    """
    digit_count = sum(map(str.isdigit, span.value))
    if span.kind != "identifier" or span.is_masked or not digit_count:
        return None
    groups = span.value.split(" ")
    start = int(groups[0] == span.tokens[0].text and _may_be_prose(span.tokens[0]))
    stop = len(groups) - (groups[-1] == span.tokens[-1].text and _may_be_prose(span.tokens[-1]))
    if stop - start < len(groups):
        value = " ".join(groups[start:stop])
        is_code = len(value) >= _MIN_CODE_LENGTH and any(map(str.isdigit, value))
        return Part("identifier", value) if is_code else None
    if digit_count >= MIN_WHOLE_LENGTH:  # A record has its key with any letters attached.
        return None
    before, after = (
        list(takewhile(lambda t: _may_be_group(question, span, t), tokens[:MAX_ADDED_GROUPS]))
        for tokens in (span.before, span.after)
    )
    value = " ".join([*(t.text for t in before[::-1]), span.value, *(t.text for t in after)])
    return Part("identifier", value) if (before or after) and value in question.text else None


def _is_prose(token: Token) -> bool:
    return not token.word.is_content or bool(_COUNT.fullmatch(token.text))


def _may_be_prose(token: Token) -> bool:
    """Return whether a group of a code may be a word instead, as in "ACH 4471kq"."""
    is_known = token.text.isalpha() and token.word.frequencies.word >= _MIN_WORD_FREQUENCY
    return _is_prose(token) or (is_known and len(token.text) > 2)


def _may_be_group(question: Question, span: Span, token: Token) -> bool:
    """A title-case word is likelier to be a name, which the question may withhold."""
    is_private = token.is_secret or token.is_restricted or token.key in question.private_terms
    is_short = token.text.isalpha() and len(token.text) <= MAX_GROUP_LETTERS
    is_word = token.word.is_english or token.word.may_be_name
    is_word &= len(span.value) >= _MIN_CODE_LENGTH  # "aq71 dot" needs it.
    return is_short and not (is_private or is_word or _is_prose(token) or token.text.istitle())

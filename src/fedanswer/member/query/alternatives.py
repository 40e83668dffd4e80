"""Accounts for what a question asks beside its subjects: each item is searched or listed."""

import re
from collections.abc import Iterator
from itertools import takewhile

from fedanswer.common.protocol.query import Part, Subject
from fedanswer.member.query.spans import Confidence, Reason, Span
from fedanswer.member.query.tokens import Question, Token

MAX_ITEM_WORDS = 6

_VALUE = re.compile(r"(?:\D*\d){3}")
_CODE = re.compile(r"(?=(?:\D*\d){3})[\w-]{4,}")
_ITEM_GAP = re.compile(r"[ $#'\"@./-]*")


def _list_items(question: Question, selected: list[Span]) -> Iterator[list[Token]]:
    """Yield the words that an "or" offers instead of a subject, unless they hold another."""
    covered = {token for span in selected for token in span.tokens}
    for token in question.request if question.is_narrative else question.tokens:
        if token.key != "or" or token.is_consumed:
            continue
        sentence = question.get_sentence(token)
        left = sentence[: token.index][::-1][: MAX_ITEM_WORDS + 1]
        right = sentence[token.index + 1 :][: MAX_ITEM_WORDS + 1]
        left = [*takewhile(lambda t: t.key != "or", left)]
        right = [*right[:1], *takewhile(_continues_item, right[1:])]
        if ends := [index for index, each in enumerate(left) if not _ITEM_GAP.fullmatch(each.gap)]:
            left = left[: ends[0] + 1]
        subject_start = next((token for token in right if "label" not in token.tags), None)
        is_related = any("pronoun" in each.tags for each in right[:1])  # "X or its owner, Y"
        if left and left[0] in covered and covered.isdisjoint(right) and not is_related:
            yield right
        elif subject_start in covered and covered.isdisjoint(left):
            yield left[::-1]


def _continues_item(token: Token) -> bool:
    return token.key != "or" and bool(_ITEM_GAP.fullmatch(token.gap))


def _list_content(item: list[Token]) -> list[Token]:
    return [token for token in item if token.word.is_content and not token.is_consumed]


def select_alternatives(question: Question, selected: list[Span], spans: list[Span]) -> list[Span]:
    """Add the values among `spans`, and the numbered names, that are alternatives to `selected`."""
    added = []
    for item in _list_items(question, selected) if "or" in question.asked_keys else ():
        content = _list_content(item)
        values = [s for s in spans if s.tokens[0] in content and s.confidence and not s.is_name]
        values = [span for span in values if _VALUE.match(span.value)]
        is_numbered = len(content) > 1 and content[0].text.istitle() and content[-1].key.isdigit()
        if is_numbered and content[-1].index - content[0].index == len(content) - 1:
            values = [question.create_span(content[0].start, content[-1].end, "phrase")]
        for span in values:
            span.confidence = Confidence.CERTAIN
            question.consume_range(span.start, span.end)
        added += values
    return sorted(selected + added, key=lambda span: span.start)


def _is_code(question: Question, token: Token) -> bool:
    """An amount counts only as an item of a list, since most describe an event."""
    if token.key.isdigit() and question.text.endswith("code ", 0, token.start):
        return True
    if token.gap.endswith("$"):
        return token.gap.strip() in (", $", "; $")
    return bool(_CODE.fullmatch(token.text))


def report_remainder(question: Question, selected: list[Span]) -> None:
    """Give notice of the alternatives and codes whose words would only rank the records."""
    covered = {token for span in selected for token in span.tokens}
    items = [_list_content(item) for item in _list_items(question, selected)]
    items += [
        [token]
        for token in _list_content(question.request if question.is_narrative else question.tokens)
        if _is_code(question, token) and token not in covered
    ]
    for item in filter(None, items):
        start, end = item[0].start, item[-1].end
        if not question.has_notice(start, end):
            subject = Subject(identifiers=[Part("phrase", question.text[start:end])])
            question.add_notice(start, end, Reason.SETTING, subject)

"""Gives notice of the conditions of a request that no query can express."""

import re

from fedanswer.member.query.spans import Reason, Span
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.query.vocabulary import WORDS

_NUMBER = r"(?:[$\u20ac\u00a3]|(?:USD|EUR|GBP) )? ?\d(?:[\d,.]*\d)?[km]?(?![\w/@-])"
_COMPARISON = re.compile(
    r"(?i)(?:\b(?:over|under|above|below|exceed\w*|(?:\w+ )?than|at (?:least|most)|up to"
    rf"|in excess of|(?:min|max)(?:imum)?(?: of)?|around|approx\w*\.?) |[<>]=? ?){_NUMBER}"
    rf"|\b(?:between|from) {_NUMBER} (?:and|to) {_NUMBER}|\$[\d,.]+k? ?(?:-|to) ?{_NUMBER}"
    rf"|(?<![\w,.]){_NUMBER}(?:\+(?!\w)| (?:or|and) (?:more|less|up|above|below|higher|lower)\b)"
)
_PARTIAL_KINDS = ("last_four", "card_last_four", "prefix", "ip_range")
_FRAGMENT = re.compile(
    r"\b(?i:(?:start|begin|end)(?:(?:s|n?ing)(?: with| in)?| with| in)"
    r"|last (?:4|four)(?: of \w+)?|bin"
    r"|(?:e-?mail|address|number|wallet|domain|user ?name)e?s? (?:that )?contain(?:s|ing)?) "
    r"\W{0,3}?(?P<value>[A-Z]\w*|\w*\d\w*|\w+(?=[@.]\w)|(?<=[.@])\w+)"
    r"|(?<![\w*])(?:\*|%|\.{3})[.@]?(?P<suffix>[\w.+-]*\w(?=@|\.[a-z]{2}))"
    r"|(?P<prefix>\w+)[.+-]?(?:\*|\.{3})(?=@)"
)


def report_comparisons(question: Question, spans: list[Span]) -> list[Span]:
    """Give notice of each bound such as "over $20,000", and return `spans` without the bounds."""
    for match in _COMPARISON.finditer(question.text):
        tokens = question.get_tokens(*match.span())
        start, end = match.span()
        inner = [span for span in spans if span.start < end and start < span.end]
        is_asked = tokens[-1].is_request or not (question.is_narrative or question.request)
        is_value = any(s.kind != "amount" and not s.value.isdigit() for s in inner)
        is_value |= any(s.kind != "amount" and len(s.value) > 6 for s in inner)  # "under 48392017"
        if is_asked and not (is_value or any(t.is_consumed for t in tokens)):
            question.add_notice(*match.span(), Reason.COMPARISON)
            spans = [span for span in spans if span not in inner]
    return spans


def report_fragments(question: Question, spans: list[Span]) -> bool:
    """Give notice of each asked part of a value that has no index, and return if there is any."""
    has_fragment = False
    for match in _FRAGMENT.finditer(question.text):
        token = question.get_tokens(*match.span(match.lastgroup or 0))[0]
        if question.is_narrative and not token.is_request:
            continue
        is_unindexed, end = not token.is_consumed, match.end()
        for span in (span for span in spans if token in span.tokens):
            is_unindexed = span.kind not in _PARTIAL_KINDS and not span.partial_reading
            is_unindexed &= not (span.is_name and span.tokens[1:])
            end = span.end
        if is_unindexed:
            question.add_notice(match.start(), end, Reason.FRAGMENT)
        has_fragment |= is_unindexed or token.is_secret
    return has_fragment


def report_missing_referent(question: Question, spans: list[Span]) -> bool:
    """Give notice of a "him" or "this account" that nothing precedes, and return if any."""
    covered = {token for span in spans for token in span.tokens}
    for token in question.tokens:
        word, following = token.word, question.get_sentence(token)[token.index + 1 :][:1]
        is_reference = token.key in ("this", "that", "these", "those") and not spans
        is_reference &= any(map(is_referent, following)) and not question.sentences[1:]
        if is_reference or token.key in WORDS["personal"] | {"them"}:
            if any(s.is_name and s.tokens[0].sentence_index > token.sentence_index for s in spans):
                return False
            end = following[0].end if is_reference else token.end
            question.add_notice(token.start, end, Reason.NO_REFERENT)
            question.consume_range(token.start, end)
            return True
        is_antecedent = word.is_content and not word.is_financial
        is_antecedent |= bool(word.noun) and word.noun not in ("member", "bank")
        if is_antecedent or token in covered or token.key in ("someone", "somebody"):
            break
    return False


def is_referent(token: Token) -> bool:
    """Return whether `token` can stand for a subject: "company" in "this company"."""
    return "referent" in token.tags or bool(token.word.noun and "scheme" not in token.tags)

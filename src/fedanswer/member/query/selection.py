"""Decides which of the spans that may be sent are subjects."""

import re
from itertools import pairwise

from fedanswer.member.query import vocabulary
from fedanswer.member.query.conjunctions import NARROWING_KINDS
from fedanswer.member.query.patterns import list_content_tokens
from fedanswer.member.query.spans import Confidence, Span
from fedanswer.member.query.tokens import Question

# Among more content words than this, a round amount or a price is part of a description.
MAX_AMOUNT_CONTEXT = 2

_PHRASE = re.compile(r"[A-Z].* [A-Z].*")
_CITY = re.compile(r"(?:[a-z]{2}\. )?[a-z]+(?:,? [a-z]{2})?", re.IGNORECASE)
_LIST_SEPARATOR = re.compile(r"\W*(?:\b(?:or|and|aka|vs)\b\W*)+|\s*[,;/|\n][\W\d]*", re.IGNORECASE)


def limit_confidence(question: Question, spans: list[Span]) -> None:
    """Lower the confidence of an address's city, and of the words of general prose."""
    for first, second in pairwise(spans):
        is_adjacent = question.text[first.end : second.start] in (" ", ", ", " in ")
        if is_adjacent and first.kind == "address" and _CITY.fullmatch(second.values[0]):
            second.confidence = Confidence.DESCRIPTIVE
    for span in spans if question.is_general else ():
        is_word = span.kind == "identifier" and not re.search(r"[@$.]|(?:\d\D*){5}", span.values[0])
        if span.kind == "name" or (
            is_word and not question.get_span_tokens(span)[0].word.is_unpronounceable
        ):
            span.confidence = min(span.confidence, Confidence.LIKELY)


def select_spans(question: Question, spans: list[Span]) -> list[Span]:
    """Return the likely `spans`, and the tentative ones that are alone or listed beside those."""
    selected = [span for span in spans if span.confidence >= Confidence.LIKELY]
    tentative = [span for span in spans if span.confidence == Confidence.TENTATIVE]
    is_narrowing = all(span.kind in NARROWING_KINDS for span in selected)
    if (
        tentative
        and is_narrowing
        and not question.is_narrative
        and _is_sole_topic(question, tentative)
    ):
        # The model that grades a name has already weighed the rest of the question.
        for span in tentative:
            if span.kind != "name":
                span.confidence = Confidence.CERTAIN
    elif not (selected or question.is_narrative):
        for span in filter(_is_distinctive, tentative):
            span.confidence = Confidence.LIKELY
    elif selected and question.is_narrative:
        # One more lookup changes nothing else, and its holders are only possible matches.
        selected += [s for s in tentative if s.kind == "name" and _PHRASE.fullmatch(s.values[0])]
    pairs = [pair for pair in pairwise(spans) if _is_list(question, *pair)]
    for first, second in pairs + [pair[::-1] for pair in reversed(pairs)]:
        if second.confidence >= Confidence.TENTATIVE:
            second.confidence = max(first.confidence, second.confidence)
    return [span for span in spans if span.confidence >= Confidence.LIKELY or span in selected]


def _is_distinctive(span: Span) -> bool:
    """Return whether `span` is an amount that few unrelated records share: "$8,744.59"."""
    digits = re.sub(r"\D", "", span.values[0]).rstrip("0")
    return span.kind == "amount" and len(digits) > 4 and not digits.endswith(("99", "95"))


def _is_sole_topic(question: Question, spans: list[Span]) -> bool:
    covered = {token for span in spans for token in question.get_span_tokens(span)}
    context = [token for token in list_content_tokens(question) if token not in covered]
    if len(spans) > 1 or spans[0].kind != "amount":
        is_keyword_list = any(question.text[a.end : b.start] == " " for a, b in pairwise(spans))
        return not (is_keyword_list or any(token.word.is_content for token in context))
    (span,) = spans
    is_modifier = any(token in context for token in question.list_tokens_after(span.end, 1))
    is_exact = vocabulary.APPROXIMATIONS.isdisjoint(question.list_keys_before(span, 1))
    digits = re.sub(r"\D", "", span.values[0]).rstrip("0")
    is_round = len(digits) < 4 or digits.endswith(("99", "95"))
    return is_exact and len(context) + is_modifier <= MAX_AMOUNT_CONTEXT * (1 if is_round else 4)


def _is_list(question: Question, first: Span, second: Span) -> bool:
    """Return whether two adjacent spans are items of one list: "Price or account 123"."""
    between = question.get_tokens(first.end, second.start)
    label_start = next((t.start for t in between if t.word.word_class == "request"), second.start)
    gap = question.text[first.end : label_start]
    if any(token.word.is_content and not token.text.isdigit() for token in between):
        return False
    is_mixed = first.kind == second.kind and first.values[0].islower() != second.values[0].islower()
    is_phrase_pair = " " in first.values[0] and " " in second.values[0]
    if (
        is_mixed
        or "amount" in (first.kind, second.kind)
        or (question.is_narrative and not is_phrase_pair)
    ):
        return gap.strip(" ,") == "or"
    return bool(_LIST_SEPARATOR.fullmatch(gap))

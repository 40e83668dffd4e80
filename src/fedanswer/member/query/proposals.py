"""Runs the recognizers on a question, and gives each span its role and confidence."""

import re
from datetime import date

from fedanswer.member.query.dates import find_dates
from fedanswer.member.query.identifiers import find_identifiers
from fedanswer.member.query.names import find_names, find_phrases
from fedanswer.member.query.notices import Notices
from fedanswer.member.query.roles import assign_roles, mark_signatures
from fedanswer.member.query.scoring import grade_names
from fedanswer.member.query.spans import DATE_KINDS, NO_CUE, Span
from fedanswer.member.query.tokens import Question
from fedanswer.member.query.withholding import mark_redactions
from fedanswer.member.text.lexicon import NUMBER_WORDS

# The numbers of a pasted table or of a cited law identify nobody.
_SERIES = re.compile(r"\b\d\d?(?: \d\d?\b){34,}")
_SECTION = r"(?:\b(?:sec(?:tion)?s?|rule)|\u00a7)\.? ?"
_CITATION = re.compile(
    r"(?:\b(?:\d\d? ?(?:u\.? ?s\.? ?c(?:ode|s|a)?|c\.? ?f\.? ?r)|u\.?s\.? code)[ .,\u00a7$-]{0,4}"
    rf"(?:part |{_SECTION})?\d{{1,4}}"
    rf"|(?:(?-i:\b[A-Z]{{3,4}}A)(?<!visa) ?|\bu\.?s\.?c\.? ?|{_SECTION})1?\d{{3}})"
    r"(?:[a-z]{1,2}\d?)?(?:[-.]\d{1,3}[a-z]?)?\b(?![- ]?\d\d|-\w)(?-i: [A-H]\b(?!'))?",
    re.IGNORECASE,
)
_SECTION_NUMBER = re.compile(r"\d(?<![\d,$/].)\d{2,3}(?!\d|[-,]\d{3})")
_PLAIN_WORDS = re.compile(r"(?:[A-Za-z' -]|[,.?](?!\S))*")
# Between spans of equal length, any other kind is more specific than these.
_GENERALITY = {"date": 1, "identifier": 2}


def propose_spans(question: Question, notices: Notices, today: date) -> list[Span]:
    """Return the longest of overlapping proposals, in order, and consume the redacted tokens."""
    ignored = _list_ignored_ranges(question.text)
    values = _find_values(question, ignored, today)
    masked = [
        span
        for span in mark_redactions(question, notices, values)
        if not any(start <= span.start < end for start, end in ignored)
    ]
    for start, end in ignored + [(span.start, span.end) for span in values + masked]:
        question.consume_range(start, end)  # No name continues into a value.
    for token in question.tokens:
        token.is_consumed |= token.is_secret
    spans = _add_names_and_phrases(question, masked, values)
    for token in question.tokens:
        token.is_consumed = token.is_restricted or token.is_secret or token.is_signature
    return spans


def _add_names_and_phrases(
    question: Question, masked: list[Span], values: list[Span]
) -> list[Span]:
    names, phrases, quoted_names = set(find_names(question)), [], {}
    for phrase in find_phrases(question):  # A quoted name or identifier keeps its variants.
        inner = [span for span in (*values, *names) if phrase.start < span.start < phrase.end]
        if len(inner) != 1 or inner[0].values[0].count(" ") != phrase.values[0].count(" "):
            phrases.append(phrase)
        elif inner[0] in names:
            quoted_names[inner[0]] = phrase.confidence
    spans = _remove_overlaps(question, masked, [*values, *phrases, *names])
    mark_signatures(question)
    assign_roles(question, [span for span in spans if span.kind not in (*DATE_KINDS, "amount")])
    grade_names(question, [span for span in spans if span in names and not span.confidence])
    for span, confidence in quoted_names.items():
        if span.confidence <= confidence:
            span.kind, span.confidence, span.cue = "phrase", confidence, NO_CUE
    return spans


def _list_ignored_ranges(text: str) -> list[tuple[int, int]]:
    ranges = [match.span() for match in _SERIES.finditer(text)]
    for number in _SECTION_NUMBER.finditer(text):
        matches = _CITATION.finditer(text, max(0, number.start() - 24), number.end() + 16)
        ranges += [match.span() for match in matches if match.start() <= number.start()]
    return ranges


def _find_values(question: Question, ignored: list[tuple[int, int]], today: date) -> list[Span]:
    """Return the identifiers and dates outside the `ignored` ranges, in order."""
    text, values = question.text, []
    if question.keys & {"dot", *NUMBER_WORDS} or not _PLAIN_WORDS.fullmatch(text):
        from fedanswer.member.text.values import find_values  # Its patterns compile slowly.

        for start, end in ignored:
            text = text[:start] + ";" * (end - start) + text[end:]
        values = find_values(text)
    spans = [*find_identifiers(question, values), *find_dates(question, values, today)]
    return sorted(spans, key=lambda span: span.start)


def _remove_overlaps(question: Question, masked: list[Span], others: list[Span]) -> list[Span]:
    others.sort(key=lambda span: (span.start - span.end, _GENERALITY.get(span.kind, 0)))
    occupied, spans = bytearray(len(question.text)), []
    for span in masked + others:
        if occupied.find(1, span.start, span.end) < 0:
            span.tokens = span.tokens or question.get_span_tokens(span)
            if span.tokens and not any(token.is_secret for token in span.tokens):
                occupied[span.start : span.end] = b"\1" * (span.end - span.start)
                spans.append(span)
    return sorted(spans, key=lambda span: span.start)

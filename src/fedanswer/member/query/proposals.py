"""Runs the recognizers on a question, and gives each span its cues and confidence."""

import re
from datetime import date
from typing import cast

from fedanswer.common.protocol.query import Part, PartKind
from fedanswer.member.query.dates import find_dates
from fedanswer.member.query.identifiers import find_identifiers
from fedanswer.member.query.names import MAX_REFERENCE_WORDS, find_names, find_phrases
from fedanswer.member.query.qualifiers import NARROWING_KINDS
from fedanswer.member.query.roles import assign_cues
from fedanswer.member.query.scoring import grade_names
from fedanswer.member.query.spans import NO_CUE, Confidence, Span
from fedanswer.member.query.tokens import Question
from fedanswer.member.query.vocabulary import WORDS
from fedanswer.member.query.withholding import mark_redactions
from fedanswer.member.text.scanning import scan_text
from fedanswer.member.text.values import list_values

# The numbers of a pasted table or of a cited law identify nobody.
_BOILERPLATE = re.compile(
    r"(?i)(?=[\dusf\u00a7])(?<![\w$@#-])(?:\d\d?(?: \d\d?\b){34,}|(?:\d\d? ?(?:c\.? ?f\.? ?r"
    r"|u\.? ?s\.? ?c(?:ode|s|a)?)[ .,\u00a7$]{0,4}(?:part |section )?\d{1,4}"
    r"|(?:(?:u\.?s\.? ?c(?:ode)?|sec(?:tion)?s?|fcra|fdcpa)\.? |\u00a7 ?)1?\d{3})"
    r"(?:[a-z]{1,2}\d?)?(?:[-.]\d{1,3}[a-z]?)?\b(?![- ]?\d\d|[-@.]\w)(?-i: [A-H]\b(?!'))?)"
)
_CODE_LABELS = WORDS["label"] - {"code"} | {"invoice", "order", "serial"}
# Between spans of equal length, any other kind is more specific than these.
_GENERALITY = {"date": 1, "identifier": 2}


def propose_spans(question: Question, today: date | None) -> list[Span]:
    """Return the longest of overlapping proposals, in order, and consume the redacted tokens."""
    scan = scan_text(question.text)
    for match in _BOILERPLATE.finditer(question.text) if question.has_digit else ():
        span = question.create_span(*match.span(), "identifier")
        if not (span.value.isalnum() and span.get_key_before() in _CODE_LABELS):  # "plate 7USC123"
            question.consume_range(*match.span())
    if " + " in (text := question.text):  # "Ann Lee + 555-0188" has no country code.
        text = re.sub(r"(?<=\w) \+ ", " ; ", text)
    scanned = list_values(scan if text == question.text else scan_text(text))
    values = [*find_identifiers(question, scanned), *find_dates(question, scanned, today)]
    values += mark_redactions(question, values, scan)
    values = [span for span in values if span.tokens and not span.tokens[0].is_consumed]
    for span in values:
        question.consume_range(span.start, span.end)  # No name continues into a value.
    names = set(find_names(question))
    phrases, quoted_names = _separate_quoted_names(question, values, names)
    spans = _remove_overlaps(question, [*values, *phrases, *names])
    assign_cues(question, [span for span in spans if span.kind not in ("date", "amount")])
    grade_names(question, spans, names)
    for span in spans:
        if span.confidence <= quoted_names.get(span, -1):
            span.kind, span.confidence, span.cue = "phrase", quoted_names[span], NO_CUE
    for token in question.tokens:
        token.is_consumed = token.is_restricted or token.is_secret or token.is_signature
    return spans


def _separate_quoted_names(
    question: Question, values: list[Span], names: set[Span]
) -> tuple[list[Span], dict[Span, Confidence]]:
    """A quoted name keeps its variants, and a quoted message is searched by its subjects."""
    phrases, quoted_names = [], {}
    for phrase in find_phrases(question):
        inner = [span for span in (*values, *names) if phrase.start < span.start < phrase.end]
        words = [token for token in phrase.tokens if "honorific" not in token.tags]
        whole = next((span for span in inner if span.tokens == words), None)
        is_message = len(words) > MAX_REFERENCE_WORDS - (phrase.confidence < Confidence.CERTAIN)
        is_message |= " " not in phrase.value  # "tel:+1-415-555-0134"
        has_name = any(s.is_name and s.tokens[1:] and not s.value.islower() for s in inner)
        has_value = any(s.confidence == Confidence.CERTAIN and s.kind != "date" for s in inner)
        is_message |= has_value and phrase.confidence == Confidence.TENTATIVE
        if whole and whole in names:
            quoted_names[whole] = phrase.confidence
        elif not (whole or (is_message and (has_name or has_value))):
            phrases.append(phrase)
            if phrase.confidence < Confidence.CERTAIN:  # A record can quote it in other words.
                phrase.partial_reading = _list_quoted_subjects(inner, names)
    return phrases, quoted_names


def _list_quoted_subjects(spans: list[Span], names: set[Span]) -> list[Part]:
    """Return the persons and the identifying values among the `spans` of a quotation."""
    values = [s for s in spans if s.confidence == Confidence.CERTAIN and s not in names]
    values = [span for span in values if span.kind not in (*NARROWING_KINDS, "date", "amount")]
    persons = [s for s in spans if s in names and s.is_person and not s.value.islower()]
    persons.sort(key=lambda span: span.start)
    return [Part(cast(PartKind, span.kind), span.value) for span in values[:1] or persons[:1]]


def _remove_overlaps(question: Question, proposals: list[Span]) -> list[Span]:
    proposals.sort(key=lambda s: (not s.is_masked, s.start - s.end, _GENERALITY.get(s.kind, 0)))
    occupied, spans = bytearray(len(question.text)), []
    for span in proposals:
        if occupied.find(1, span.start, span.end) < 0 and not any(t.is_secret for t in span.tokens):
            occupied[span.start : span.end] = b"\1" * (span.end - span.start)
            spans.append(span)
    return sorted(spans, key=lambda span: span.start)

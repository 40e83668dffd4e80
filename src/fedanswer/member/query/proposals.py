"""Runs the disclosure rules and the recognizers on a question."""

import re
from bisect import bisect
from collections.abc import Sequence
from dataclasses import replace
from datetime import date
from typing import cast

from fedanswer.common.protocol.query import MASKED_KINDS
from fedanswer.member.disclosure import find_redactions
from fedanswer.member.query import vocabulary
from fedanswer.member.query.citations import list_citation_tokens
from fedanswer.member.query.dates import find_dates
from fedanswer.member.query.identifiers import find_identifiers, find_phrases
from fedanswer.member.query.names import find_names
from fedanswer.member.query.notices import Notices, Reason
from fedanswer.member.query.spans import Confidence, Span, SpanKind
from fedanswer.member.query.tokens import Question
from fedanswer.member.text.lexicon import NUMBER_WORDS

MIN_MASKED_LENGTH = 5
CERTAIN_LOG_ODDS = 3

_TECHNICAL_FREQUENCY = 1e-5
_TAX_LABELS = frozenset(["ssn", "social", "ein", "tin", "itin"])
_WHOLE_KINDS = ("identifier", "phone", "account")
# More small numbers than any identifier has groups are a pasted table.
_SERIES = re.compile(r"\b\d\d?(?: \d\d?\b){34,}+")
_GROUPED_NUMBER = re.compile(r"\d{3,4}(?:[- ]\d{3,4}){2,}")
_LONG_NUMBER = re.compile(r"\d{5}|\d{3}\W\d{4}")
_PLAIN_WORDS = re.compile(r"(?:[A-Za-z'-]++[,.?]?(?: |$))++")
# Between spans of equal length, any other kind is more specific than these.
_GENERALITY = {"date": 1, "identifier": 2}


def _list_redactions(question: Question) -> Sequence[tuple[int, int, str, bool]]:
    """Return the redactions to apply, and mark the sentences that are withheld only in doubt.

    Such a sentence gives no pattern terms, but its subjects are sent. It is not withheld if it is
    the request, or a list of search terms, and does not speak for the asker's institution.
    """
    redactions = find_redactions(question.text)
    if not any(each.is_withheld for each in redactions):
        return redactions
    certain = {each[:2] for each in find_redactions(question.text, max_prior=-CERTAIN_LOG_ODDS)}
    applied = []
    for redaction in redactions:
        if redaction[:2] not in certain and (tokens := question.get_tokens(*redaction[:2])):
            is_request = tokens[-1].is_request or (
                len(question.sentences) == 1 and not _is_statement(question)
            )
            if is_request and not any(token.word.key in ("we", "our", "us") for token in tokens):
                continue
            for token in tokens:
                token.is_doubtful = True
        applied.append(redaction)
    return applied


def _is_statement(question: Question) -> bool:
    """Return whether a lone sentence reads as a case note, and not as search terms or a claim."""
    is_sentence = question.text.endswith(".") or not question.keys.isdisjoint(
        vocabulary.AUXILIARIES
    )
    technical_count = sum(
        0 < token.word.frequencies.word < _TECHNICAL_FREQUENCY for token in question.tokens
    )
    return is_sentence and not (question.is_general and technical_count > 1)


def mark_redactions(question: Question, notices: Notices, identifiers: list[Span]) -> list[Span]:
    """Mark the restricted and secret tokens, and return the searchable masked values.

    A mask that covers only part of one of `identifiers`, such as nine digits of a telephone number,
    makes all of it a masked value. A secret's mask does so only for one group of a long number.
    """
    spans, starts = [], [each.start for each in identifiers]
    tables = [match.span() for match in _SERIES.finditer(question.text)]
    for start, end, rule, is_withheld in _list_redactions(question):
        if not is_withheld and any(first <= start < last for first, last in tables):
            for token in question.get_tokens(start, end):  # A checksum holds by chance there.
                token.is_secret = True
            continue
        outer = None if is_withheld or not starts else identifiers[bisect(starts, start) - 1]
        if (
            outer
            and outer.start <= start < end <= outer.end
            and outer.end - outer.start > end - start
            and (rule in MASKED_KINDS or _GROUPED_NUMBER.fullmatch(outer.values[0]))
        ):
            spans.append(replace(outer, is_masked=True))
        elif rule in MASKED_KINDS and end - start >= MIN_MASKED_LENGTH:
            span = Span(start, end, "identifier", (question.text[start:end],), is_masked=True)
            # Without a label it can equally be an account number.
            if not vocabulary.MASKED_LABELS.isdisjoint(question.list_keys_before(span, 4)):
                span.kind = cast(SpanKind, rule)
            elif len(items := [s for s in identifiers if start <= s.start < s.end <= end]) > 1:
                # "4839-2017, 5501-2881" is likelier to be two accounts than one card.
                spans += [replace(item, is_masked=True) for item in items]
                continue
            spans.append(span)
        else:
            for token in question.get_tokens(start, end):
                token.is_restricted |= is_withheld
                token.is_secret |= not is_withheld
            mask_reason = Reason.PARTIAL_VALUE if rule in MASKED_KINDS else Reason.SECRET
            notices.add_notice(start, end, Reason.RESTRICTED if is_withheld else mask_reason)
    return spans


def propose_spans(question: Question, notices: Notices, today: date) -> list[Span]:
    """Return the longest of overlapping proposals, in order, and consume the redacted tokens."""
    is_plain = question.keys.isdisjoint(NUMBER_WORDS) and _PLAIN_WORDS.fullmatch(question.text)
    values = []
    if not is_plain or "dot" in question.keys:
        from fedanswer.member.text.values import find_values  # Its patterns compile slowly.

        values = find_values(_SERIES.sub(lambda match: ";" * len(match[0]), question.text))
    cited = list_citation_tokens(question)
    proposals = [
        span
        for span in find_identifiers(question, values)
        if cited.isdisjoint(question.get_span_tokens(span)) or _LONG_NUMBER.search(span.values[0])
    ]
    proposals += find_dates(question, values, today)
    whole = [s for s in proposals if s.kind in _WHOLE_KINDS and s.confidence == Confidence.CERTAIN]
    masked = mark_redactions(question, notices, whole)
    for span in proposals:
        if span.kind == "last_four" and _TAX_LABELS.intersection(
            question.list_keys_before(span, 4)
        ):
            question.get_span_tokens(span)[-1].is_secret = True
            notices.add_notice(span.start, span.end, Reason.PARTIAL_VALUE)
    redacted = [token for token in question.tokens if token.is_restricted or token.is_secret]
    covered = [token for span in proposals + masked for token in question.get_span_tokens(span)]
    covered += cited
    for token in covered + [token for token in redacted if token.is_secret]:
        token.is_consumed = True  # No name continues into a value.
    proposals += find_names(question)
    for token in covered + redacted:
        token.is_consumed = token.is_restricted or token.is_secret
    # A quoted name or identifier keeps its variants, so it is not a phrase.
    certain = {
        (span.values[0].rstrip("."),)
        for span in proposals
        if span.confidence == Confidence.CERTAIN
        or (span.kind != "name" and not span.values[0].isalpha())
    }
    proposals += [
        span
        for span in find_phrases(question)
        if span.values not in certain
        and (" " in span.values[0] or not any(span.start < v.start < span.end for v in values))
    ]
    proposals.sort(key=lambda span: (span.start - span.end, _GENERALITY.get(span.kind, 0)))
    occupied, spans = bytearray(len(question.text)), []
    for span in masked + proposals:
        tokens = question.get_span_tokens(span)
        is_free = occupied.find(1, span.start, span.end) < 0
        if is_free and tokens and not any(token.is_secret for token in tokens):
            occupied[span.start : span.end] = b"\1" * (span.end - span.start)
            spans.append(span)
    return sorted(spans, key=lambda span: span.start)

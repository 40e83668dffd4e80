"""Applies the disclosure rules to a question."""

import re
from bisect import bisect
from dataclasses import replace
from typing import cast

from fedanswer.common.protocol.query import MASKED_KINDS
from fedanswer.member.disclosure import find_redactions
from fedanswer.member.disclosure.concepts import TOPICS
from fedanswer.member.disclosure.pipeline import Span as Redaction
from fedanswer.member.disclosure.sentences import extract_features
from fedanswer.member.disclosure.shapes import canonicalize_value, is_issued_card
from fedanswer.member.labels.phrases import get_label_words
from fedanswer.member.query.spans import Confidence, Reason, Span, SpanKind
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.query.vocabulary import OFFENDERS, WORDS
from fedanswer.member.text.scanning import Scan

MIN_MASKED_LENGTH = 5
CERTAIN_LOG_ODDS = 3
MIN_DESCRIPTION_WORDS, MAX_DESCRIPTION_WORDS = 3, 64
MAX_TOPIC_NAME_WORDS = 3
MIN_RECORD_BARS = 3

_TAX_LABELS = get_label_words("tax_id")
_MASKED_LABELS = get_label_words("card", "tax_id", "identity_document")
_WHOLE_KINDS = ("identifier", "phone", "account")
_FILING_NUMBER = re.compile(r"(?i)(?: (?:number|no\.?|id))?[ #]+\d[\w/-]*")
_HOST = re.compile(r"[@.][a-z]{2}")  # "fincen-refund.example" is a scammer's.
_CARD_FIELD = re.compile(r"[A-Za-z|:/]")
_GROUPED_NUMBER = re.compile(r"\d{3,4}(?:[- ]\d{3,4}){2,}")


def _list_redactions(question: Question, scan: Scan | None) -> list[Redaction]:
    """Return the redactions to apply, and mark the sentences that are withheld only on suspicion.

    Such a sentence gives no pattern terms, but its subjects are sent. It is not withheld if it is
    the request, or a list of search terms, and does not speak for the asker's institution.
    """
    redactions = find_redactions(question.text, scan=scan)
    if not any(each.is_withheld for each in redactions):
        return redactions
    certain = {each[:2] for each in find_redactions(question.text, max_prior=-CERTAIN_LOG_ODDS)}
    # "A scammer claims that a SAR was filed" is no statement about the asker's own filings.
    is_scheme = any(t.word.noun in OFFENDERS or t.key == "fake" for t in question.tokens[:3])
    tokens = [token for token in question.tokens if not (is_scheme and token.text == "SAR")]
    has_party = len(tokens) > MAX_DESCRIPTION_WORDS or any(map(_may_identify, tokens))
    applied: list[Redaction] = []
    for redaction in redactions:
        tokens = question.get_tokens(*redaction[:2]) if redaction.is_withheld else []
        is_certain = redaction[:2] in certain or not tokens
        is_statement = not tokens or _is_statement(question, tokens)
        if not (is_certain or is_statement):
            continue
        for token in tokens:
            token.is_suspected = not is_certain
        for token in _list_topic_names(question, tokens) if has_party else ():
            token.is_secret = token.is_consumed = True
        is_own_case = is_certain and is_statement and not (is_scheme and redaction.start == 0)
        words = [] if has_party or is_own_case else _list_topic_words(tokens)
        applied += [Redaction(w.start, w.end, redaction.rule, True) for w in words] or [redaction]
    return applied


def _may_identify(token: Token) -> bool:
    if token.word.word_class == "number":
        return len(token.key) > 3 and not token.gap.endswith("$")
    is_marked = token.index > 0 and token.text.istitle() and not token.word.is_financial
    return is_marked or token.word.word_class == "name" or token.gap[-1:] in ("@", ".", "$")


def _list_topic_names(question: Question, tokens: list[Token]) -> list[Token]:
    """Return the terms such as "SAR 2026-114", which must not be sent as or within a subject."""
    indexes: set[int] = set()
    for length in range(1, MAX_TOPIC_NAME_WORDS + 1):
        for start in range(len(tokens) - length + 1):
            stop = start + length
            text = question.text[tokens[start].start : tokens[stop - 1].end]
            if indexes.isdisjoint(range(start, stop)) and extract_features(text)[0] & TOPICS:
                indexes.update(range(start, stop))
    names = [tokens[i] for i in indexes if not _HOST.match(question.text, tokens[i].end)]
    numbers = filter(None, [_FILING_NUMBER.match(question.text, token.end) for token in names])
    return names + [token for match in numbers for token in question.get_tokens(*match.span())]


def _list_topic_words(tokens: list[Token]) -> list[Token]:
    """Return the words without which a described pattern is on no restricted topic.

    A question that names nobody discloses nobody's case, so its other words can be searched.
    """
    allowed, words, content_count = "", [], 0
    for token in tokens:
        extended = f"{allowed} {token.text}".lstrip()
        if find_redactions(extended):
            words.append(token)
        else:
            allowed, content_count = extended, content_count + token.word.is_content
    return words if content_count >= MIN_DESCRIPTION_WORDS else []


def _is_statement(question: Question, tokens: list[Token]) -> bool:
    """Return whether a sentence reads as a case note, and not as a request or search terms."""
    is_sentence = question.text.endswith(".") or question.keys & WORDS["auxiliary"]
    is_note = bool(is_sentence or question.sentences[1:]) and not tokens[-1].is_request
    return is_note or any(token.key in ("we", "our", "us") for token in tokens)


def mark_redactions(question: Question, values: list[Span], scan: Scan | None = None) -> list[Span]:
    """Mark the restricted and secret tokens, and return the searchable masked values."""
    spans, values = [], sorted(values, key=lambda span: span.start)
    for redaction in _list_redactions(question, scan):
        start, end, rule, is_withheld, _ = redaction
        if not is_withheld and (masked := _list_masked_values(question, values, redaction)):
            spans += masked
            # Even if another span displaces it, a masked value is no pattern term.
            digits = [t for t in question.get_tokens(start, end) if not t.key.isalpha()]
            question.private_terms.update(term for token in digits for term in token.word.terms)
            continue
        for token in question.get_tokens(start, end):
            token.is_restricted |= is_withheld
            token.is_secret |= not is_withheld
            token.is_consumed |= token.is_secret
        mask_reason = Reason.PARTIAL_VALUE if rule in MASKED_KINDS else Reason.SECRET
        question.add_notice(start, end, Reason.RESTRICTED if is_withheld else mask_reason)
    for span in values:
        if span.kind == "last_four" and _TAX_LABELS.intersection(span.list_keys_before(4)):
            span.tokens[-1].is_secret = True
            question.add_notice(span.start, span.end, Reason.PARTIAL_VALUE)
    return spans


def _list_masked_values(question: Question, values: list[Span], mask: Redaction) -> list[Span]:
    """Return the searchable values that `mask` stands for.

    A mask that covers only part of a value, such as nine digits of a telephone number, makes all of
    it a masked value. A secret's mask does so only for one group of a long number.
    """
    start, end, rule, _, is_searchable = mask
    index = bisect(values, end - 1, key=lambda span: span.start)
    wholes = [span for span in values[max(0, index - 8) : index] if start < span.end]
    wholes = [s for s in wholes if s.kind in _WHOLE_KINDS and s.confidence == Confidence.CERTAIN]
    if rule != "card" and any(span.value.count("|") >= MIN_RECORD_BARS for span in wholes):
        return []  # It is the cardholder's, in "card|expiry|code|SSN".
    if rule == "card" and is_issued_card(canonicalize_value(question.text[start:end])):
        # A record has a valid card under its own digits, whatever letters or fields adjoin it.
        wholes = [span for span in wholes if not _CARD_FIELD.search(span.value)]
    for outer in wholes:
        is_enclosing = outer.start <= start and end <= outer.end
        is_longer = len(outer.value) > end - start
        is_partial = is_longer and (rule in MASKED_KINDS or _GROUPED_NUMBER.fullmatch(outer.value))
        if is_enclosing and (is_partial or is_searchable):
            return [replace(outer, is_masked=True)]
    if rule not in MASKED_KINDS or end - start < MIN_MASKED_LENGTH:
        return []
    span = replace(question.create_span(start, end, "identifier"), is_masked=True)
    # Without a label it can equally be an account number.
    if _MASKED_LABELS.intersection(span.list_keys_before(4)):
        span.kind = cast(SpanKind, rule)
    elif len(wholes) > 1:  # "4839-2017, 5501-2881" is likelier to be two accounts than one card.
        return [replace(each, is_masked=True) for each in wholes]
    return [span]

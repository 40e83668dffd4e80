"""Decides which spans are likely subjects, and whether the pattern is searched beside them."""

import re
from itertools import pairwise

from fedanswer.member.query.conditions import is_referent
from fedanswer.member.query.patterns import list_content_tokens
from fedanswer.member.query.qualifiers import NARROWING_KINDS
from fedanswer.member.query.spans import STATED_WEIGHT, Confidence, Role, Span
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.query.vocabulary import WORDS

# Among more content words than this, a round amount or a price is part of a description.
MAX_AMOUNT_CONTEXT = 2
MAX_LOOKUP_WORDS = 4  # More content words around a code may be a statement about something else.

_LIST_SEPARATOR = re.compile(r"(?i)\W*(?:\b(?:or|and|aka|vs)\b\W*)+|\s*[,;/|\n][\W\d]*")
_AFFILIATE = re.compile(r",? (?:or|and) (?:its|his|her) \w+,? ")  # "X or its owner Y"


def list_locations(question: Question, spans: list[Span]) -> list[Span]:
    """Return the towns, banks and employers: "Ann Lee from Reno". One may be all that is asked."""
    locations = []
    for span in spans:
        weight, role, position = span.cue
        is_object = span.tokens[0].is_request and (
            position not in ("form", "home") or not spans[1:]
        )
        is_name = span.is_name and (span.confidence or span.noun)
        if is_name and role is Role.SETTING and weight > STATED_WEIGHT and not is_object:
            locations.append(span)
    if not locations or locations != spans:
        return locations
    covered = {token for span in locations for token in span.tokens}
    return [] if covered.issuperset(list_content_tokens(question.sentences)) else locations


def list_likely_spans(question: Question, spans: list[Span]) -> list[Span]:
    """Return the likely `spans`, and the tentative ones that their context supports."""
    tentative = [span for span in spans if span.confidence == Confidence.TENTATIVE]
    likely = [span for span in spans if span.confidence > Confidence.TENTATIVE]
    if tentative and not question.is_narrative and all(s.kind in NARROWING_KINDS for s in likely):
        likely += _select_topics(question, tentative)
    pairs = [pair for pair in pairwise(spans) if _is_list(question, *pair)]
    for first, second in pairs + [pair[::-1] for pair in reversed(pairs)]:
        if second.confidence:
            second.confidence = max(first.confidence, second.confidence)
    return [span for span in spans if span.confidence >= Confidence.LIKELY or span in likely]


def _select_topics(question: Question, spans: list[Span]) -> list[Span]:
    """Return those of the tentative `spans` that a question without a subject is about."""
    covered = {token for span in spans for token in span.tokens}
    context = [token for token in list_content_tokens(question.sentences) if token not in covered]
    for span in (span for span in spans if span.kind == "amount"):
        span.confidence = _grade_amount(span, context)
    is_keyword_list = any(question.text[a.end : b.start] == " " for a, b in pairwise(spans))
    if is_keyword_list or any(token.word.is_content for token in context):
        return []
    for span in spans:  # The score of a name has already weighed the rest of the question.
        span.confidence = span.confidence if span.is_name else Confidence.CERTAIN
    return spans


def _grade_amount(span: Span, context: list[Token]) -> Confidence:
    digits = re.sub(r"\D", "", span.value).rstrip("0")
    is_round = len(digits) < 4 or digits.endswith(("99", "95"))
    is_modifier = any(token in context for token in span.after[:1])
    is_exact = WORDS["approximating"].isdisjoint(span.list_keys_before(1))
    if is_exact and len(context) + is_modifier <= MAX_AMOUNT_CONTEXT * (1 if is_round else 4):
        return Confidence.CERTAIN
    return Confidence.TENTATIVE if is_round or len(digits) < 5 else Confidence.LIKELY


def _is_list(question: Question, first: Span, second: Span) -> bool:
    """Return whether two adjacent spans are items of one list: "Price or account 123"."""
    between = question.get_tokens(first.end, second.start)
    if any(token.word.is_content and not token.text.isdigit() for token in between):
        return bool(_AFFILIATE.fullmatch(question.text, first.end, second.start))
    label_start = next((t.start for t in between if t.word.word_class == "request"), second.start)
    gap = question.text[first.end : label_start]
    is_count = any(span.value.isdigit() and len(span.value) < 5 for span in (first, second))
    if is_count or "amount" in (first.kind, second.kind) or question.is_narrative:
        return gap.strip(" ,") == "or"
    return bool(_LIST_SEPARATOR.fullmatch(gap))


def _list_references(question: Question) -> list[Token]:
    """Return the request's words that refer back: "him", and "company" in "this company"."""
    references, is_definite = [], False
    for token in question.request:
        key = token.key
        if (
            is_referent(token)
            and not token.is_consumed
            and (is_definite or "pronoun" in token.tags)
        ):
            references.append(token)
        elif token.word.word_class == "grammar" and key not in ("or", "and", "of"):
            is_definite = False
        is_definite |= "definite" in token.tags
    return references


def is_subject_requested(question: Question) -> bool:
    """Return whether the request refers only to parties: "Has anyone seen this account?"."""
    if question.request_keys & WORDS["scheme"] or not (references := _list_references(question)):
        return False
    content = list_content_tokens([question.get_sentence(references[0])])
    has_content = any(token.is_request and token not in references for token in content)
    return not has_content or not question.request_keys.isdisjoint(WORDS["personal"])


def _is_general_statement(question: Question, selected: list[Span], content: list[Token]) -> bool:
    """Return whether a sentence is like "Coating A-7696621 slows the corrosion of steel pipes."."""
    if question.request or question.sentences[1:] or not question.text.endswith("."):
        return False
    names_thing = all(s.kind == "identifier" and {*s.before[:1]} & {*content} for s in selected)
    words = [token.word for token in question.tokens]
    is_case = any(w.is_financial or w.noun or w.tags & {"offense", "pronoun"} for w in words)
    return names_thing and len(content) > MAX_LOOKUP_WORDS and not is_case


def is_pattern_requested(question: Question, selected: list[Span], content: list[Token]) -> bool:
    """Return whether members that match only the pattern are listed beside the holders."""
    if all(span.confidence < Confidence.CERTAIN for span in selected):
        return True
    is_in_request = any(span.tokens[0].is_request for span in selected)
    if question.request_keys & WORDS["scheme"]:
        return not is_in_request or "similar" in question.request_keys
    is_description = question.is_narrative or (not question.request and len(content) >= 8)
    is_description |= _is_general_statement(question, selected, content)
    return is_description and not (is_in_request or is_subject_requested(question))

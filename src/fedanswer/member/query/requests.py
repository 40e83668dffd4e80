"""Reads what a question's request refers back to: its parties, or its pattern."""

from fedanswer.member.query import vocabulary
from fedanswer.member.query.patterns import list_content_tokens
from fedanswer.member.query.spans import Confidence, Span
from fedanswer.member.query.tokens import Question

MIN_DESCRIPTION_WORDS = 8

_SUBJECT_REFERENCES = vocabulary.SUBJECT_NOUNS | vocabulary.PERSONAL_PRONOUNS | {"customer"}


def is_subject_requested(question: Question) -> bool:
    """Return whether the request refers only to parties: "Has anyone seen this account?"."""
    keys = question.request_keys
    if keys.isdisjoint(_SUBJECT_REFERENCES) or not keys.isdisjoint(vocabulary.PATTERN_NOUNS):
        return False
    has_content = any(token.is_request for token in list_content_tokens(question))
    return not has_content or not keys.isdisjoint(vocabulary.GENDERS)


def is_pattern_requested(question: Question, selected: list[Span]) -> bool:
    """Return whether members that match only the pattern are listed beside the holders."""
    if all(span.confidence < Confidence.CERTAIN for span in selected):
        return True
    is_in_request = any(question.get_span_tokens(span)[0].is_request for span in selected)
    if not question.request_keys.isdisjoint(vocabulary.PATTERN_NOUNS):
        return not is_in_request or "similar" in question.request_keys
    # Every word of a general statement describes, since none is a label or a request's frame.
    words = question.tokens if question.is_general else list_content_tokens(question)
    is_description = question.is_narrative or (
        not question.request_keys and len(words) >= MIN_DESCRIPTION_WORDS
    )
    return is_description and not (is_in_request or is_subject_requested(question))

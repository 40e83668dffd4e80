"""The one place that decides what text can leave a member (docs/disclosure.md)."""

from fedanswer.member.disclosure.normalization import normalize_text
from fedanswer.member.disclosure.pipeline import (
    Disclosed,
    MaskedValue,
    Redaction,
    disclose_document,
    disclose_documents,
    disclose_text,
    find_redactions,
)
from fedanswer.member.disclosure.rules import DEFAULT_RULES, DisclosureRules
from fedanswer.member.disclosure.sentences import split_sentences

__all__ = [
    "DEFAULT_RULES",
    "Disclosed",
    "DisclosureRules",
    "MaskedValue",
    "Redaction",
    "disclose_document",
    "disclose_documents",
    "disclose_text",
    "find_redactions",
    "normalize_text",
    "split_sentences",
]

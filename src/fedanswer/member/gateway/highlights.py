"""The spans of an excerpt that a query searched for, and those that can be asked about next."""

from itertools import groupby
from typing import Literal

import msgspec

from fedanswer.common.protocol.query import NAME_KINDS, PartKind, Query
from fedanswer.member.labels.boundaries import ALPHANUMERIC_RUN
from fedanswer.member.text.parts import list_phrases
from fedanswer.member.text.terms import hash_word
from fedanswer.member.text.values import find_values
from fedanswer.member.text.words import split_words

Span = tuple[int, int]
Role = Literal["text", "pattern", "identifier", "subject"]

MIN_IDENTIFIER_DIGITS = 6

_PART_KINDS: dict[str, PartKind] = {
    "account": "account",
    "address": "address",
    "email": "identifier",
    "handle": "identifier",
    "identifier": "identifier",
    "ip": "identifier",
    "phone": "phone",
    "url": "identifier",
}


class Segment(msgspec.Struct, frozen=True):
    """A run of an excerpt. An "identifier" was not searched, and is a query part of `kind`."""

    text: str
    role: Role
    kind: PartKind | None


def find_highlights(excerpt: str, query: Query) -> list[Span]:
    """Return the ordered, disjoint spans of `excerpt` that hold a subject or the pattern."""
    return _find_spans(excerpt, _list_subject_terms(query) | _list_pattern_terms(query))


def split_excerpt(excerpt: str, query: Query, spellings: list[str]) -> list[Segment]:
    """Return the segments that form `excerpt`. `spellings` are the member's forms of the names."""
    labels: list[tuple[Role, PartKind | None]] = [("text", None)] * len(excerpt)

    def label_span(start: int, end: int, role: Role, kind: PartKind | None = None) -> None:
        labels[start:end] = [(role, kind)] * (end - start)

    for span in _find_spans(excerpt, _list_pattern_terms(query)):
        label_span(*span, "pattern")
    spelling_terms = set(map(hash_word, split_words(" ".join(spellings))))
    for span in _find_spans(excerpt, _list_subject_terms(query) | spelling_terms):
        label_span(*span, "subject")
    for value in find_values(excerpt):
        digit_count = sum(map(str.isdigit, excerpt[value.start : value.end]))
        is_specific = value.kind != "identifier" or digit_count >= MIN_IDENTIFIER_DIGITS
        is_searched = all(role == "subject" for role, _ in labels[value.start : value.end])
        if value.kind in _PART_KINDS and is_specific and not is_searched:
            label_span(value.start, value.end, "identifier", _PART_KINDS[value.kind])
    return [
        Segment("".join(excerpt[index] for index in indexes), *label)
        for label, indexes in groupby(range(len(excerpt)), labels.__getitem__)
    ]


def _list_pattern_terms(query: Query) -> set[int]:
    """Words that only rank a subject's records are not why a record matched."""
    return set() if query.is_ranking_only else set(map(hash_word, query.pattern.split()))


def _list_subject_terms(query: Query) -> set[int]:
    terms: set[int] = set()
    for part in (part for subject in query.subjects for part in subject.list_parts()):
        if part.kind in NAME_KINDS:
            terms.update(map(hash_word, split_words(part.value)))
        else:
            terms.update(*list_phrases(part))
    return terms


def _find_spans(excerpt: str, terms: set[int]) -> list[Span]:
    found = [
        word.span() for word in ALPHANUMERIC_RUN.finditer(excerpt) if hash_word(word[0]) in terms
    ]
    found += [
        (value.start, value.end)
        for value in find_values(excerpt)
        if not terms.isdisjoint(value.terms)
    ]
    spans: list[Span] = []
    for start, end in sorted(found):
        if spans and not excerpt[spans[-1][1] : start].strip():
            spans[-1] = spans[-1][0], max(end, spans[-1][1])
        else:
            spans.append((start, end))
    return spans

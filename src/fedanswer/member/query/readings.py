"""Searches both readings of an ambiguous request, and grades the looser one as possible.

"X with Y" asks for both, but is often meant as either. Choosing one reading would give either a
false all-clear or a false match.
"""

import re
from dataclasses import replace
from enum import IntEnum
from itertools import pairwise
from typing import NamedTuple

from fedanswer.common.protocol.query import NAME_KINDS
from fedanswer.member.query.conjunctions import MAX_RELATED_SUBJECTS
from fedanswer.member.query.spans import Confidence, Span
from fedanswer.member.query.tokens import Question

_RELATING_WORDS = frozenset(["with", "w", "to", "by", "where", "who", "whose", "that", "using"])
_LISTING = re.compile(r"[,;(]|\b(?:and|or|as|vs|aka|dba)\b", re.IGNORECASE)


class Reading(NamedTuple):
    """A conjunction, and whether it is only a part of what is asked."""

    spans: list[Span]
    is_partial: bool


class _Link(IntEnum):
    LISTED = 0  # "X or Y": either matches.
    RELATED = 1  # "X with Y": an identifier matches alone, and a name does not.
    JOINED = 2  # "X + Y": only both match.


def list_readings(question: Question, groups: list[list[Span]]) -> list[Reading]:
    """Return the readings of the conjunctions in `groups`."""
    spans = [span for group in groups for span in group]
    is_short = not question.is_narrative and 1 < len(groups) <= MAX_RELATED_SUBJECTS
    links = [_find_link(question, *pair) for pair in pairwise(groups) if is_short]
    link = min(links, default=_Link.LISTED)
    readings = []
    for group in groups:
        head = group[0]
        is_word, is_partial = head.values[0].isalpha(), head.confidence < Confidence.LIKELY
        if is_short and len(group) == 1:
            other_confidence = max(span.confidence for span in spans if span is not head)
            if link is _Link.RELATED and (is_word or head.kind in NAME_KINDS):
                is_partial = head.confidence <= other_confidence
            else:  # A doubtful word beside a sure subject is often its label or its bank.
                is_partial = is_word and head.confidence < other_confidence
        readings.append(Reading(group, is_partial or link is _Link.JOINED))
    if link and all(reading.is_partial for reading in readings):
        readings.insert(0, Reading(spans, is_partial=False))
    return readings + [
        Reading([replace(head, kind=part.kind, values=(part.value,)), *rest], is_partial=True)
        for head, *rest in groups
        if (part := head.partial_reading)
    ]


def _find_link(question: Question, first: list[Span], second: list[Span]) -> _Link:
    start, end = max(span.end for span in first), second[0].start
    gap, sentence = question.text[start:end], question.get_sentence(first[0].start)
    if gap == " + " or (gap.startswith(" AND ") and not question.text.isupper()):
        return _Link.JOINED
    is_requested = len(question.sentences) == 1 or question.get_span_tokens(first[0])[0].is_request
    if not is_requested or sentence[-1].end < end or _LISTING.search(gap):
        return _Link.LISTED
    keys = {token.word.key for token in question.get_tokens(start, end)}
    # After "at" or "on", one word is likelier to be a bank or a payment system.
    is_located = keys & {"at", "on"} and not second[0].values[0].isalpha()
    if not (keys & _RELATING_WORDS or is_located):
        return _Link.LISTED
    return _Link.JOINED if "only" in question.keys else _Link.RELATED

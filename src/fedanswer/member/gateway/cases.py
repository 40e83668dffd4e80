"""A case's answers, with the subjects that differ only in spelling identified."""

import re

import msgspec

from fedanswer.common.protocol.answer import Answer
from fedanswer.common.protocol.query import NAME_KINDS, Part, Subject
from fedanswer.member.disclosure import normalize_text
from fedanswer.member.text.values import find_values
from fedanswer.member.text.words import split_words

_WHOLE_KINDS = ("identifier", "account", "phone", "card", "tax_id", "identity_document")


class CaseOverview(msgspec.Struct, frozen=True):
    """`subject_ids` has one number for each subject of each answer. Equal subjects share one."""

    answers: list[Answer]
    subject_ids: dict[str, list[int]]


def create_overview(answers: list[Answer]) -> CaseOverview:
    ids: dict[object, int] = {}
    overview = CaseOverview(answers, {})
    for answer in answers:
        keys = map(_normalize_subject, answer.query.subjects if answer.query else ())
        overview.subject_ids[answer.id] = [ids.setdefault(key, len(ids)) for key in keys]
    return overview


def _normalize_subject(subject: Subject) -> object:
    groups = subject.list_parts(), subject.list_exclusions()
    return tuple(frozenset(map(_normalize_part, parts)) for parts in groups)


def _normalize_part(part: Part) -> tuple[str, ...]:
    text = normalize_text(part.value)
    if part.kind in NAME_KINDS:
        return "name", *sorted(split_words(text))
    values = find_values(text) if part.kind in _WHOLE_KINDS else []
    if [(value.start, value.end) for value in values] != [(0, len(text))]:
        return part.kind, *split_words(text)
    # A search ignores leading zeros and North America's country code.
    return "identifier", re.sub(r"^(?:\+1(?=\d{10}$)|0+(?=\d+$))", "", values[0].readings[0])

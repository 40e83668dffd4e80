"""Gives a form's field the role that its section's heading states: "Victim information"."""

import re

from fedanswer.member.query.possessors import has_harmed_customer
from fedanswer.member.query.spans import NO_CUE, Cue, Role, Span
from fedanswer.member.query.tokens import Question
from fedanswer.member.query.vocabulary import get_cue

MAX_SECTION_LENGTH = 400

_HEADING = re.compile(
    r"(?i)(?P<noun>[a-z]+)(?:'s)?(?P<title>(?: contact)? (?:info|information|details):?|:)?"
)
_HEADING_NOUNS = {"details", "info", "information", "instructions", "bank", "institution"}
_LABEL = re.compile(
    r"(?i)(?:(?:full|first|last|home|cell|work|mobile|mailing|member) )?(?:name|dob|date of birth"
    r"|age|address|city|state|zip|phone|cell|mobile|e-?mail|account|acct|ssn|user ?name|user id)"
    r"(?: (?:number|address|no\.?|#))?: ?"
)
_NAME = r"[A-Z][\w.'-]*(?: [A-Z][\w.'-]*){1,3}"
_VALUE = r"(?:\S+@\S+|[(+]?\d[\w ,.()/#+-]{4,60})"
_FIRST_LINE = re.compile(rf"{_NAME}(?: {_VALUE}){{0,2}}|{_VALUE}")
_LATER_LINE = re.compile(_VALUE)


def find_section_cue(question: Question, span: Span) -> Cue:
    """Return the cue of the section of `span`. A customer's or relative's may be a suspect's."""
    cue = _find_heading_cue(question.text, span)
    is_unharmed = cue.role is Role.CUSTOMER and not has_harmed_customer(question)
    return NO_CUE if is_unharmed or cue.role is Role.BYSTANDER else cue


def _find_heading_cue(text: str, span: Span) -> Cue:
    """Return the cue of the heading above `span`, if only one party's fields are between them."""
    start, end = max(0, span.start - MAX_SECTION_LENGTH), text.find("\n", span.end)
    *lines, opening = text[start : span.start].split("\n")
    if opening and not (_LABEL.fullmatch(opening) or _FIRST_LINE.fullmatch(opening.strip())):
        return NO_CUE
    fields = [opening + text[span.start : len(text) if end < 0 else end][:MAX_SECTION_LENGTH]]
    for line in reversed(lines[bool(start) :]):
        if (heading := _HEADING.fullmatch(line)) and not _LABEL.fullmatch(line):
            is_section = _is_section(fields[::-1], bool(heading["title"]))
            return get_cue("noun", heading["noun"].lower()) if is_section else NO_CUE
        fields.append(line)
    return NO_CUE


def is_heading(text: str, span: Span) -> bool:
    """Return whether the name `span` only opens another section, as "Receiving Bank" does."""
    is_line = text.endswith("\n", 0, span.start) and text.startswith("\n", span.end)
    return is_line and span.tokens[-1].key in _HEADING_NOUNS


def _is_section(lines: list[str], has_title: bool) -> bool:
    """Return whether `lines` are distinct fields. Below a bare noun, values are a list's items."""
    labels = [match[0].lower() for match in map(_LABEL.match, lines) if match]
    return len(labels) == len(set(labels)) and all(
        _LABEL.match(line)
        or (has_title and (_LATER_LINE if index else _FIRST_LINE).fullmatch(line))
        for index, line in enumerate(lines)
    )

"""Finds the names whose parts are in separate fields or replies, which no mention would span.

The whole name is written after its last part: `Last Name: Marchetti [Lena M Marchetti]`.
"""

import re
from bisect import bisect_left
from collections.abc import Iterator
from typing import NamedTuple

from fedanswer.member.disclosure.shapes import Mask
from fedanswer.member.disclosure.views import Edit
from fedanswer.member.labels.boundaries import LETTER_RUN, LETTER_WORD
from fedanswer.member.text.layout import NAME_FIELD_CUE
from fedanswer.member.text.lexicon import FUNCTION_WORDS, parse_words
from fedanswer.member.text.qualifiers import list_party_words
from fedanswer.member.text.scanning import Scan

MAX_FIELD_DISTANCE = 160
MAX_OWNER_LENGTH = 48

_SURNAME_LABELS = (
    "last n",
    "last_n",
    "lastn",
    "surname",
    "lname",
    "family n",
    "family_n",
    "familyn",
)
_NOUN = r"[ _]?(?:names?|nm|nme)"
_LABEL = re.compile(
    r"(?:(?<![A-Za-z])|(?<=[a-z])(?=[A-Z]))"
    rf"(?i:(?P<given>(?:first|given|fore){_NOUN}|fname)|(?P<surname>(?:last|family|sur){_NOUN}|lname)"
    rf"|(?P<middle>middle(?:{_NOUN}|[ _]?init(?:ial)?)?|mname|m\.?i\.?))(?P<index>[ _]?\d)?"
    r"(?:\\*[\"']? ?[:=>] ?\\*[\"']?|(?:,? please)?\?\s(?:[\w ]{1,24}: )?"
    r"(?i:(?:sure|yes|yeah|ok|okay|um|uh|it's|it is)[,.]? )*)"
)
# Further words count only up to a delimiter, since they may otherwise be the next field's label.
_VALUE = re.compile(
    rf"(?:{LETTER_WORD.pattern}(?: {LETTER_WORD.pattern}){{0,3}}(?=[.,;|<\"'\\\n]| \[|\s*\Z)"
    rf"|{LETTER_WORD.pattern})(?![\w:=/@]|[.'-]\w)"
)
# All the words before a label say whose it is, except those of a plain request.
_OWNER = re.compile(r"[A-Za-z' _]*\Z")
_REQUEST_WORDS = parse_words("what is s your and the can could may i have get please now ok okay")
_EMPTY_VALUES = parse_words("null none nil na nmi nmn unknown no yes sure um uh okay ok sorry")
# A mention spans these labels by itself.
_JOINED_GAP = re.compile(
    r"(?i)(?:[\W_]+(?:(?:first|last|sur|fore)?names?|first|last|given|family))+\W{1,5}"
)
_FIELD_SEPARATOR = re.compile(r"[:=]")


class _Part(NamedTuple):
    kind: str
    owner: str
    start: int
    end: int


def list_name_insertions(scan: Scan, masks: list[Mask]) -> Iterator[Edit]:
    """Yield the whole name of each given name and surname outside the ordered `masks`."""
    text = scan.text
    if not (scan.cues & NAME_FIELD_CUE and any(map(text.lower().__contains__, _SURNAME_LABELS))):
        return
    for parts in _group_parts(text, list(_find_parts(text))):
        ordered = [parts[kind] for kind in ("given", "middle", "surname") if kind in parts]
        first, *_, last = sorted(ordered, key=lambda part: part.start)
        is_joined = len(parts) == 2 and _JOINED_GAP.fullmatch(text, first.end, last.start)
        insertion = f" [{' '.join(text[part.start : part.end] for part in ordered)}]"
        is_masked = any(_is_masked(part, masks) for part in ordered)
        if not (is_joined or is_masked or text.startswith(insertion, last.end)):
            yield Edit(last.end, last.end, insertion)


def _find_parts(text: str) -> Iterator[_Part]:
    labels, end = list(_LABEL.finditer(text)), 0
    for label, following in zip(labels, [*labels[1:], None], strict=False):
        before = _OWNER.findall(text, max(end, label.start() - MAX_OWNER_LENGTH), label.start())[0]
        owner = " ".join(w for w in LETTER_RUN.findall(before.lower()) if w not in _REQUEST_WORDS)
        value = _VALUE.match(text, label.end(), following.start() if following else len(text))
        words = value[0].split() if value else []
        is_prose = len(words) > 1 and not FUNCTION_WORDS.isdisjoint(words)
        if value and not is_prose and value[0].lower() not in _EMPTY_VALUES:
            kind = next(filter(label.group, ("given", "middle", "surname")))
            end = value.end() - (len(words[-1]) + 1) * bool(
                words[1:] and list_party_words(words[-1])
            )
            yield _Part(kind, owner + (label["index"] or "")[-1:], value.start(), end)


def _group_parts(text: str, parts: list[_Part]) -> Iterator[dict[str, _Part]]:
    """Yield, by kind, each run of one owner's `parts` that has a given name and a surname."""
    groups: list[dict[str, _Part]] = []
    for previous, part, following in zip([None, *parts], parts, [*parts[1:], None], strict=False):
        is_near = previous and part.start - previous.end <= MAX_FIELD_DISTANCE
        # A lone part must not take one of the next person's.
        if previous and following and not _is_adjacent(text, previous, part):
            is_near = is_near and not (
                following.kind == previous.kind and _is_adjacent(text, part, following)
            )
        if not (previous and is_near and previous.owner == part.owner) or part.kind in groups[-1]:
            groups.append({})
        groups[-1][part.kind] = part
    return (group for group in groups if group.keys() >= {"given", "surname"})


def _is_adjacent(text: str, first: _Part, second: _Part) -> bool:
    """Return whether no other field is between two parts."""
    end = min(second.start, first.end + MAX_FIELD_DISTANCE)
    return len(_FIELD_SEPARATOR.findall(text, first.end, end)) <= 1


def _is_masked(part: _Part, masks: list[Mask]) -> bool:
    index = bisect_left(masks, part.end, key=lambda mask: mask.start)
    return index > 0 and masks[index - 1].end > part.start

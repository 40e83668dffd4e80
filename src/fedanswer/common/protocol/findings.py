"""The stored form of an answer's text, matches and citations.

All wording is in the record. `expand_findings` only substitutes, and its rules are part of format
version 1, so a client release cannot change what a saved answer says.
"""

import re
from collections.abc import Sequence

import msgspec

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.answer import Citation, Match

FINDINGS_VERSION = 1
MAX_EXCERPTS = 10
MAX_EXCERPT_BYTES = 704
MAX_LABELS = 64
MEAN_LABEL_BYTES = 48
REFERENCE_BYTES = 12
MAX_PROSE_BYTES = 768

_EXCERPT_LINE_BYTES = 40
_IDENTIFIER_LINE_BYTES = 40
_CONTROL_CHARACTERS = re.compile("[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069]+")
_PRINTABLE_ASCII = bytes(range(32, 127))
_CITATION_MARKER = re.compile(r"\[(\d+)\]")

Segment = str | int | list[int]


class Findings(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What the silos' replies established. Silos are roster indexes.

    The text is the concatenation of `segments`. An integer segment indexes the sequence of all silo
    names, then `excerpts`, then `identifier_labels`, then each identifier's list of holders.
    A list segment holds citation numbers, and expands to `bank-a [1][3], bank-b [2]`.
    Citation n is entry n - 1 of `citation_silos` and of the fixed-width `references`.
    `excerpts` maps citation numbers to quoted text. Holders are little-endian bitmaps of silos.
    Cited silos outside `full_match_silos` match only partially, unless it is None.
    """

    version: int
    segments: list[Segment]
    citation_silos: list[int]
    references: bytes
    excerpts: dict[int, str]
    identifier_labels: list[str]
    identifier_holders: list[bytes]
    full_match_silos: list[int] | None = None

    def __repr__(self) -> str:
        return "Findings(...)"


def get_label_budget(term_capacity: int) -> int:
    """Return the number of UTF-8 bytes that all identifier labels of one question share."""
    return min(term_capacity, MAX_LABELS) * MEAN_LABEL_BYTES


def get_findings_size_limit(silo_names: Sequence[str], top_k: int, term_capacity: int) -> int:
    """Return an upper bound on the msgpack size of `Findings`, from public values only.

    Naming a silo as missing takes fewer bytes than one citation of it. A question that has
    `full_match_silos` has no identifiers.
    """
    silo_count = len(silo_names)
    citation_count = silo_count * top_k
    label_count = min(term_capacity, MAX_LABELS)
    index_bytes = len(msgspec.msgpack.encode(silo_count - 1))
    number_bytes = len(msgspec.msgpack.encode(citation_count))
    identifier_bytes = label_count * (silo_count // 8 + _IDENTIFIER_LINE_BYTES)
    identifier_bytes += get_label_budget(term_capacity)
    return (
        MAX_PROSE_BYTES
        + min(citation_count, MAX_EXCERPTS) * (MAX_EXCERPT_BYTES + _EXCERPT_LINE_BYTES)
        # The text lists a citation once with its member, and at most once with an excerpt.
        + citation_count * (REFERENCE_BYTES + index_bytes + 2 * number_bytes)
        + max(identifier_bytes, silo_count * index_bytes)
    )


def expand_findings(
    findings: Findings, silo_names: Sequence[str], contacts: Sequence[str]
) -> tuple[str, list[Match], list[Citation]]:
    """Return the text, the matches and the citations. `contacts` is parallel to `silo_names`."""
    if findings.version != FINDINGS_VERSION:
        raise ProtocolError(
            "unsupported_version",
            f"findings version={findings.version} differs from supported={FINDINGS_VERSION}",
        )
    references = findings.references.hex(" ", REFERENCE_BYTES).split()
    numbers = range(1, len(references) + 1)
    cited_names = [silo_names[silo] for silo in findings.citation_silos]
    citations = list(
        map(Citation, numbers, cited_names, references, map(findings.excerpts.get, numbers))
    )
    matches: dict[int, Match] = {}
    full_silos = findings.full_match_silos
    for number, silo in enumerate(findings.citation_silos, 1):
        if silo in matches:
            matches[silo].citations.append(number)
        else:
            is_partial = full_silos is not None and silo not in full_silos
            matches[silo] = Match(silo_names[silo], [number], contacts[silo], [], is_partial)
    substitutions = [
        *silo_names,
        *map(_escape_excerpt, findings.excerpts.values()),
        *findings.identifier_labels,
    ]
    for label, bitmap in zip(findings.identifier_labels, findings.identifier_holders, strict=True):
        holders = [
            match for silo, match in sorted(matches.items()) if bitmap[silo >> 3] >> (silo & 7) & 1
        ]
        substitutions.append(", ".join([match.silo for match in holders]))
        for match in holders:
            match.identifiers.append(label)
    parts = []
    for segment in findings.segments:
        if isinstance(segment, list):
            parts.append(_format_sources(segment, cited_names))
        else:
            parts.append(substitutions[segment] if isinstance(segment, int) else segment)
    return "".join(parts), list(matches.values()), citations


def _format_sources(citation_numbers: list[int], cited_names: list[str]) -> str:
    if len(citation_numbers) == 1:
        return f"{cited_names[citation_numbers[0] - 1]} {citation_numbers}"
    sources: dict[str, str] = {}
    for number in citation_numbers:
        name = cited_names[number - 1]
        sources[name] = f"{sources[name]}[{number}]" if name in sources else f"{name} [{number}]"
    return ", ".join(sources.values())


def _escape_excerpt(excerpt: str) -> str:
    """Return `excerpt` in a form that cannot forge a line or a citation marker of the text."""
    if excerpt.encode().translate(None, _PRINTABLE_ASCII):  # Faster than `isprintable`.
        excerpt = _CONTROL_CHARACTERS.sub(" ", excerpt)
    return _CITATION_MARKER.sub(r"(\1)", excerpt) if "[" in excerpt else excerpt

"""The stored form of an answer's text, matches and citations.

All wording is in the record. `expand_findings` only substitutes, and its rules are part of format
version 1, so a client release cannot change what a saved answer says.
"""

import re
from collections.abc import Sequence

import msgspec

from fedanswer.errors import ProtocolError
from fedanswer.protocol.answer import Citation, Match

FINDINGS_VERSION = 1
MAX_EXCERPTS = 10
MAX_EXCERPT_BYTES = 704
MAX_LABELS = 64
MEAN_LABEL_BYTES = 48
REFERENCE_BYTES = 12
MAX_PROSE_BYTES = 1024

_CONTROL_CHARACTERS = re.compile("[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069]+")
_CITATION_MARKER = re.compile(r"\[(\d+)\]")


class Findings(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What the silos' replies established. Silos are roster indexes.

    The text is the concatenation of `segments`. An integer segment indexes the sequence of all silo
    names, then `excerpts`, then `identifier_labels`, then each identifier's list of holders.
    Citation n is entry n - 1 of `citation_silos` and of the fixed-width `references`.
    `excerpts` maps citation numbers to quoted text.
    """

    version: int
    segments: list[str | int]
    citation_silos: list[int]
    references: bytes
    excerpts: dict[int, str]
    identifier_labels: list[str]
    identifier_holders: list[list[int]]

    def __repr__(self) -> str:
        return "Findings(...)"


def get_label_budget(term_capacity: int) -> int:
    """Return the number of UTF-8 bytes that all identifier labels of one question share."""
    return min(term_capacity, MAX_LABELS) * MEAN_LABEL_BYTES


def get_findings_size_limit(silo_names: Sequence[str], top_k: int, term_capacity: int) -> int:
    """Return an upper bound on the msgpack size of `Findings`, from public values only."""
    silo_count = len(silo_names)
    citation_count = silo_count * top_k
    label_count = min(term_capacity, MAX_LABELS)
    index_bytes = len(msgspec.msgpack.encode(silo_count - 1))
    marker_bytes = len(f"[{citation_count}]")
    return (
        MAX_PROSE_BYTES
        + min(citation_count, MAX_EXCERPTS) * (MAX_EXCERPT_BYTES + 64)
        + citation_count * (REFERENCE_BYTES + index_bytes + marker_bytes)
        + silo_count * (index_bytes + 5)
        + label_count * (silo_count * index_bytes + 32)
        + get_label_budget(term_capacity)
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
    matches = {
        silo: Match(silo_names[silo], [], contacts[silo], [])
        for silo in dict.fromkeys(findings.citation_silos)
    }
    for number, silo in enumerate(findings.citation_silos, 1):
        matches[silo].citations.append(number)
    substitutions = [
        *silo_names,
        *map(_escape_excerpt, findings.excerpts.values()),
        *findings.identifier_labels,
    ]
    for label, holders in zip(findings.identifier_labels, findings.identifier_holders, strict=True):
        substitutions.append(", ".join([silo_names[silo] for silo in holders]))
        for silo in holders:
            matches[silo].identifiers.append(label)
    text = "".join(
        [substitutions[part] if isinstance(part, int) else part for part in findings.segments]
    )
    return text, list(matches.values()), citations


def _escape_excerpt(excerpt: str) -> str:
    """Return `excerpt` in a form that cannot forge a line or a citation marker of the text."""
    if not excerpt.isprintable():
        excerpt = _CONTROL_CHARACTERS.sub(" ", excerpt)
    return _CITATION_MARKER.sub(r"(\1)", excerpt) if "[" in excerpt else excerpt

"""The answerer interface, and the deterministic extractive answerer."""

from collections.abc import Iterable, Sequence
from typing import Protocol

import msgspec

Segments = list[str | int]


class Quotation(msgspec.Struct, gc=False):
    """An excerpt of `citation_numbers[0]`. The other citations are its near-duplicates."""

    text: str
    citation_numbers: list[int]

    def __repr__(self) -> str:
        return "Quotation(...)"


class Evidence(msgspec.Struct, frozen=True, gc=False):
    """Everything that an answer may state. Silos are roster indexes; citations are best first."""

    silo_names: Sequence[str]
    asker_silo: int
    question: str
    missed_silos: list[int]
    excluded_silos: list[int]
    citation_silos: list[int]
    has_partial_matches: bool
    quotations: list[Quotation]
    identifier_labels: list[str]
    identifier_holders: list[list[int]]

    def get_quotation_segment(self, index: int) -> int:
        """Return the segment that expands to the text of `quotations[index]`."""
        return len(self.silo_names) + index

    def get_label_segment(self, index: int) -> int:
        """Return the segment that expands to `identifier_labels[index]`."""
        return len(self.silo_names) + len(self.quotations) + index

    def get_holders_segment(self, index: int) -> int:
        """Return the segment that expands to the names of `identifier_holders[index]`."""
        return self.get_label_segment(index) + len(self.identifier_labels)

    def __repr__(self) -> str:
        return "Evidence(...)"


class Answerer(Protocol):
    """Words an answer. It cannot change the matches or the citations."""

    def write_text(self, evidence: Evidence) -> Segments:
        """Return `Findings.segments`, in which a silo's roster index expands to its name.

        The findings must stay within `get_findings_size_limit`.
        """


class ExtractiveAnswerer:
    """States who matches, who is missing and who holds each identifier, then quotes excerpts."""

    def write_text(self, evidence: Evidence) -> Segments:
        markers = _group_markers(evidence, range(1, len(evidence.citation_silos) + 1))
        own_markers = markers.pop(evidence.asker_silo, "")
        segments: Segments = [_write_headline(evidence, len(markers))]
        segments += _write_own_status(evidence, own_markers)
        if evidence.has_partial_matches:
            segments.append(" These are the closest records, and some hold only part of the query.")
        segments += _write_silo_list("\nMissing from this answer: ", evidence.missed_silos)
        segments += _write_silo_list("\nExcluded from this search: ", evidence.excluded_silos)
        if markers:
            segments += ["\n\nOther members, best match first: ", *_write_sources(markers), "."]
        return segments + _write_identifiers(evidence) + _write_quotations(evidence)


def _write_headline(evidence: Evidence, match_count: int) -> str:
    absent_silos = evidence.missed_silos + evidence.excluded_silos
    if match_count:
        subject = "other member has" if match_count == 1 else "other members have"
        headline = f"{match_count} {subject} matching records."
    elif absent_silos:
        headline = "No match was found at the other members that were searched."
    else:
        headline = "No other member has matching records."
    if not absent_silos:
        return headline
    return (
        f"{headline} This answer is incomplete: {len(absent_silos)} of {len(evidence.silo_names)} "
        f"members {'was' if len(absent_silos) == 1 else 'were'} not searched "
        "and may have matching records."
    )


def _write_own_status(evidence: Evidence, markers: str) -> Segments:
    silo = evidence.asker_silo
    if markers:
        status = f"has matching records {markers}"
    elif silo in evidence.missed_silos or silo in evidence.excluded_silos:
        status = "was not searched"
    else:
        status = "did not match"
    return [" Your own silo, ", silo, f", {status}."]


def _write_silo_list(heading: str, silos: list[int]) -> Segments:
    if not silos:
        return []
    segments: Segments = [", "] * (2 * len(silos))
    segments[0], segments[1::2] = heading, silos
    return [*segments, "."]


def _write_identifiers(evidence: Evidence) -> Segments:
    segments: Segments = ["\n\nIdentifiers:"] if evidence.identifier_labels else []
    for index, holders in enumerate(evidence.identifier_holders):
        segments += ["\n- ", evidence.get_label_segment(index)]
        if holders:
            segments += [": held by ", evidence.get_holders_segment(index)]
        else:
            segments.append(": at no searched member")
    if segments and set(evidence.citation_silos).difference(*evidence.identifier_holders):
        segments.append("\nMembers that hold none of these match the described pattern only.")
    return segments


def _write_quotations(evidence: Evidence) -> Segments:
    segments: Segments = ["\n\nExcerpts:"] if evidence.quotations else []
    for index, quotation in enumerate(evidence.quotations):
        number, *duplicate_numbers = quotation.citation_numbers
        silo = evidence.citation_silos[number - 1]
        segments += ["\n- ", silo, f' [{number}]: "', evidence.get_quotation_segment(index), '"']
        if duplicate_numbers:
            sources = _write_sources(_group_markers(evidence, duplicate_numbers))
            segments += [" Similar at ", *sources, "."]
    return segments


def _group_markers(evidence: Evidence, citation_numbers: Iterable[int]) -> dict[int, str]:
    """Return each silo's citation markers, such as `[1][4]`, in order of first appearance."""
    markers: dict[int, str] = {}
    silos = evidence.citation_silos
    for number in citation_numbers:
        silo = silos[number - 1]
        markers[silo] = f"{markers.get(silo, '')}[{number}]"
    return markers


def _write_sources(markers: dict[int, str]) -> Segments:
    segments: Segments = [""] * (2 * len(markers))
    segments[::2] = markers
    segments[1::2] = [f" {silo_markers}, " for silo_markers in markers.values()]
    segments[-1] = str(segments[-1]).removesuffix(", ")
    return segments

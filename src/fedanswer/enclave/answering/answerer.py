"""The answerer interface, and the deterministic extractive answerer."""

from collections.abc import Sequence
from functools import reduce
from operator import or_
from typing import Protocol

import msgspec

from fedanswer.common.protocol.findings import Segment

Segments = list[Segment]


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
    full_match_silos: set[int] | None  # The other cited silos match partially. None means all.
    quotations: list[Quotation]
    identifier_labels: list[str]
    identifier_holders: list[bytes]  # Little-endian bitmaps of silos.

    @property
    def match_count(self) -> int:
        """The number of matching members, the asker included."""
        return len(set(self.citation_silos))

    def get_quotation_segment(self, index: int) -> int:
        """Return the segment that expands to the text of `quotations[index]`."""
        return len(self.silo_names) + index

    def get_label_segment(self, index: int) -> int:
        """Return the segment that expands to `identifier_labels[index]`."""
        return len(self.silo_names) + len(self.quotations) + index

    def get_holders_segment(self, index: int) -> int:
        """Return the segment that expands to the names of the holders of identifier `index`."""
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
        own_numbers: list[int] = []
        other_numbers: list[int] = []
        partial_numbers: list[int] = []
        asker_silo, full_silos = evidence.asker_silo, evidence.full_match_silos
        for number, silo in enumerate(evidence.citation_silos, 1):
            if silo == asker_silo:
                own_numbers.append(number)
            elif full_silos is None or silo in full_silos:
                other_numbers.append(number)
            else:
                partial_numbers.append(number)
        other_count = evidence.match_count - bool(own_numbers)
        full_count = other_count if full_silos is None else len(full_silos - {asker_silo})
        segments = [
            _write_headline(evidence, full_count, other_count - full_count),
            *_write_own_status(evidence, own_numbers),
        ]
        segments += _write_silo_list("\nMissing from this answer: ", evidence.missed_silos)
        segments += _write_silo_list("\nExcluded from this search: ", evidence.excluded_silos)
        if other_numbers:
            segments += ["\n\nOther members, best match first: ", other_numbers, "."]
        if partial_numbers:
            segments += ["\n\nPartial matches, closest first: ", partial_numbers, "."]
        return segments + _write_identifiers(evidence) + _write_quotations(evidence)


def _write_headline(evidence: Evidence, full_count: int, partial_count: int) -> str:
    absent_silos = evidence.missed_silos + evidence.excluded_silos
    if full_count:
        headline = f"{_write_subject(full_count)} matching records."
    elif partial_count:
        headline = "No full match was found at the other members that were searched."
    elif absent_silos:
        headline = "No match was found at the other members that were searched."
    else:
        headline = "No other member has matching records."
    if partial_count:
        headline += (
            f" {_write_subject(partial_count)} only partial matches, "
            "which lack some of the words and may be unrelated."
        )
    if not absent_silos:
        return headline
    return (
        f"{headline} This answer is incomplete: {len(absent_silos)} of {len(evidence.silo_names)} "
        f"members {'was' if len(absent_silos) == 1 else 'were'} not searched "
        "and may have matching records."
    )


def _write_subject(member_count: int) -> str:
    return "1 other member has" if member_count == 1 else f"{member_count} other members have"


def _write_own_status(evidence: Evidence, citation_numbers: list[int]) -> Segments:
    silo, full_silos = evidence.asker_silo, evidence.full_match_silos
    if citation_numbers:
        is_full = full_silos is None or silo in full_silos
        description = "matching records" if is_full else "only partial matches"
        return [f" Your own silo has {description}: ", citation_numbers, "."]
    is_absent = silo in evidence.missed_silos or silo in evidence.excluded_silos
    return [" Your own silo was not searched." if is_absent else " Your own silo did not match."]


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
        if any(holders):
            segments += [": held by ", evidence.get_holders_segment(index)]
        else:
            segments.append(": at no searched member")
    all_holders = reduce(or_, map(int.from_bytes, evidence.identifier_holders), 0)
    if segments and evidence.match_count > all_holders.bit_count():
        segments.append("\nMembers that hold none of these match the described pattern only.")
    return segments


def _write_quotations(evidence: Evidence) -> Segments:
    segments: Segments = ["\n\nExcerpts:"] if evidence.quotations else []
    for index, quotation in enumerate(evidence.quotations):
        number, *duplicate_numbers = quotation.citation_numbers
        segments += ["\n- ", [number], ': "', evidence.get_quotation_segment(index), '"']
        if duplicate_numbers:
            segments += [" Similar at ", duplicate_numbers, "."]
    return segments

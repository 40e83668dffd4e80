"""What recognizers propose, and the resolver decides on."""

from dataclasses import dataclass
from enum import IntEnum
from typing import Literal

from fedanswer.common.protocol.query import Part, PartKind

# A "period" bounds the records' dates, and a "date" only dates an event.
SpanKind = PartKind | Literal["period", "date"]


class Confidence(IntEnum):
    """The evidence that a span names a subject."""

    DESCRIPTIVE = 0  # A brand, agency, location or scheme: its words belong to the pattern.
    TENTATIVE = 1  # A subject if nothing else is asked, or if it is listed beside a subject.
    LIKELY = 2  # A subject, but the question's pattern is searched too.
    CERTAIN = 3


@dataclass(slots=True, eq=False)
class Span:
    """A range of the question's text. Several `values` are alternatives."""

    start: int
    end: int
    kind: SpanKind
    values: tuple[str, ...]
    confidence: Confidence = Confidence.CERTAIN
    is_masked: bool = False
    partial_reading: Part | None = None  # A part of the value, whose holders are possible matches.

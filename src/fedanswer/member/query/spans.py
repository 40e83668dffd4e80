"""What recognizers propose, and the later stages decide on."""

from __future__ import annotations

from dataclasses import dataclass, field
from enum import IntEnum
from typing import TYPE_CHECKING, Literal, NamedTuple

from fedanswer.common.protocol.query import NAME_KINDS, Part, PartKind

if TYPE_CHECKING:
    from fedanswer.member.query.tokens import Token

# A "period" bounds the records' dates, and a "date" only dates an event.
SpanKind = PartKind | Literal["period", "date"]

DATE_KINDS = ("period", "date")
STATED_WEIGHT = 3  # A lighter cue only suggests its role.


class Confidence(IntEnum):
    """The evidence that a span identifies someone."""

    DESCRIPTIVE = 0  # A brand, agency, location or scheme: its words belong to the pattern.
    TENTATIVE = 1  # A subject if nothing else is asked, or if it is listed beside a subject.
    LIKELY = 2  # A subject, but the question's pattern is searched too.
    CERTAIN = 3


class Role(IntEnum):
    """Whose a name or identifier is. Of two roles with equal weights, the later one holds."""

    UNSTATED = 0
    PARTY = 1  # A suspect or counterparty.
    SETTING = 2
    BYSTANDER = 3
    CUSTOMER = 4
    VICTIM = 5
    STAFF = 6


class Cue(NamedTuple):
    """Evidence for a role."""

    weight: float
    role: Role


NO_CUE = Cue(0, Role.UNSTATED)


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
    tokens: list[Token] = field(default_factory=list)
    cue: Cue = NO_CUE
    noun: str = ""  # What the text calls it, or its list: "payee".
    owner: Span | None = None  # The span of which this one is an attribute or an alias.
    is_alias: bool = False  # It is one of several names of a party.

    @property
    def is_name(self) -> bool:
        return self.kind in NAME_KINDS

    @property
    def keys(self) -> frozenset[str]:
        return frozenset([token.word.key for token in self.tokens])

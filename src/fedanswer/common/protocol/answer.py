"""The answer that clients see."""

from enum import IntEnum
from typing import Literal

import msgspec

DeadlineRule = Literal["all_replied", "responsive_replied", "grace_period", "maximum"]


class Outcome(IntEnum):
    """What one silo did with one query. The audit record holds the lower-case name."""

    TIMEOUT = 0
    CONTRIBUTED = 1
    EXCLUDED = 2
    DISCONNECTED = 3
    MALFORMED_REPLY = 4
    SUPERSEDED = 5
    SUSPENDED = 6
    # A silo may report CONTRIBUTED and the following.
    LIMIT_EXCEEDED = 7
    RECOVERING = 8
    PAUSED = 9
    OVERLOADED = 10
    TRUNCATED = 11
    FAILED = 12
    UNSUPPORTED_FILTER = 13
    EXPIRED = 14
    LIMIT_BELOW_MINIMUM = 15
    QUOTA_FORFEITED = 16
    POLICY_MISMATCH = 17
    ANALYZER_MISMATCH = 18


class Citation(msgspec.Struct, frozen=True, gc=False):
    """One document of one member. Only that member can resolve `reference`."""

    number: int
    silo: str
    reference: str
    excerpt: str | None = None


class Match(msgspec.Struct, frozen=True, gc=False):
    """A member with matching records, and the question's identifiers that it holds.

    If `is_partial`, its records are only the closest to a search, and may be unrelated.
    """

    silo: str
    citations: list[int]
    contact: str
    identifiers: list[str]
    is_partial: bool = False


class Audit(msgspec.Struct, frozen=True):
    """Who asked, why, under which policy and code, and what each silo did."""

    member: str
    investigator: str
    purpose: str
    case_reference: str
    asked_at: str
    since: str | None
    until: str | None
    service_id: str
    policy_version: int
    measurement: str
    quorum: int
    deadline_rule: DeadlineRule
    outcomes: dict[str, str]


class Answer(msgspec.Struct, dict=True):
    """A saved answer. `contributed`, `missed_deadline` and `excluded` partition the roster."""

    id: str
    question: str
    text: str
    matches: list[Match]
    citations: list[Citation]
    contributed: list[str]
    missed_deadline: list[str]
    excluded: list[str]
    audit: Audit

    def to_json(self) -> bytes:
        """Return the canonical JSON, which is the same for every fetch of `id`."""
        return msgspec.json.encode(self)

    def __repr__(self) -> str:
        return f"Answer(id={self.id!r})"

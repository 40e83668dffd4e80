"""The typed query: what the asker sees and corrects, and what the enclave validates."""

import re
import unicodedata
from collections.abc import Sequence
from datetime import date
from typing import Literal, NoReturn

import msgspec
from msgspec import UNSET, UnsetType

from fedanswer.common.errors import RefusalError

MAX_SUBJECTS = 64
MAX_SUBJECT_PARTS = 8
MAX_PART_LENGTH = 512
# Bounds the time that a silo takes to read a query: the UTF-8 of all values after compatibility
# characters are expanded, plus PART_OVERHEAD_BYTES for each.
MAX_VALUE_BYTES, PART_OVERHEAD_BYTES = 36_000, 32
MAX_PATTERN_TERMS = 32
MAX_TERM_LENGTH = 64
MAX_QUESTION_LENGTH = 30_000
MAX_NOTICES = 3000
MAX_NOTICE_LENGTH = 4 * MAX_QUESTION_LENGTH  # Of the texts of all notices together.
MAX_PAGE = 10
MAX_TIMESTAMP_S = 2**32 - 1

PartKind = Literal[
    # Matched with variants, and graded by spelling and rarity. "name" is either of the other two.
    "name",
    "person",
    "organization",
    # Qualifiers. A birth date is YYYY-MM-DD or YYYY.
    "birth_date",
    "routing_number",
    # Matched whole. "identifier" has no label, so its shape decides how it is read: a number,
    # telephone, IBAN, e-mail address, URL, IP address, wallet or other code.
    "identifier",
    "account",
    "phone",
    "address",
    "amount",
    # Masked values. Each lookup is charged to the lookup budget.
    "card",
    "tax_id",
    "identity_document",
    "card_last_four",
    # Matched in part. "last_four" is of an unmasked number, and "ip_range" is in CIDR notation.
    "last_four",
    "prefix",
    "ip_range",
    "phrase",
]

NAME_KINDS = frozenset({"name", "person", "organization"})
QUALIFIER_KINDS = frozenset({"birth_date", "routing_number"})
MASKED_KINDS = frozenset({"card", "tax_id", "identity_document", "card_last_four"})


class Part(msgspec.Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    """One condition on a record. `value` is as typed; each silo normalizes it."""

    kind: PartKind
    value: str

    @property
    def label(self) -> str:
        """The value as an answer shows it. A masked kind keeps only its last four characters."""
        if self.kind not in MASKED_KINDS:
            return self.value
        return re.sub(r"\w", "*", self.value[:-4]) + self.value[-4:]


class Subject(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A conjunction within one record.

    A record must hold every part that is not a qualifier, and no exclusion. A qualifier never
    matches alone: a conflicting one is no match, and an absent one neither helps nor excludes.
    A string among `identifiers` or `exclusions` stands for `Part("identifier", string)`.
    If `is_partial`, it is only a part of what is asked, so its holders are possible matches.
    """

    name: str | None = None
    name_kind: Literal["name", "person", "organization"] = "name"
    birth_date: date | None = None
    identifiers: Sequence[str | Part] = []
    exclusions: Sequence[str | Part] = []
    is_partial: bool = False

    def list_parts(self) -> list[Part]:
        """Return the name, the birth date and the identifiers, in that order."""
        parts = [] if self.name is None else [Part(self.name_kind, self.name)]
        if self.birth_date:
            parts.append(Part("birth_date", self.birth_date.isoformat()))
        return parts + _convert_parts(self.identifiers)

    def list_exclusions(self) -> list[Part]:
        return _convert_parts(self.exclusions)

    @property
    def label(self) -> str:
        """The subject's entry in `Match.identifiers`."""
        parts = self.list_parts()
        return " and ".join(part.label for part in parts if part.kind not in QUALIFIER_KINDS)


class NotSearched(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """Text of the question that is not searched, and a sentence that gives the reason.

    The asker selects a withheld party by adding `subject` to `Query.subjects`. If `silos` is not
    empty, only those members did not search it.
    """

    text: str
    reason: str
    subject: Subject | None = None
    silos: Sequence[str] = []


class Query(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Subjects, which are alternatives; an optional pattern; and inclusive bounds on dates.

    The SDK reduces `pattern` to at most MAX_PATTERN_TERMS distinct words, separated by spaces and
    in the question's order. `negated_terms` are those of them that the question denies. If
    `is_ranking_only`, the pattern only orders the subjects' records and chooses their excerpts.
    Silos receive neither `question` nor `not_searched`.

    `cues` are words of the pattern's typology. Unless `searches_masked_values` is false, accounts
    and telephones are also looked up among values that are masked only for their shape.
    `imported_since` is a Unix time: records that a silo imported before it are not searched.
    An UNSET field is absent from an answer's JSON.
    """

    subjects: Sequence[Subject] = []
    pattern: str = ""
    negated_terms: Sequence[str] = []
    is_ranking_only: bool = False
    since: date | None = None
    until: date | None = None
    not_searched: Sequence[NotSearched] = []
    question: str = ""
    cues: Sequence[str] | UnsetType = UNSET
    searches_masked_values: bool | UnsetType = UNSET
    imported_since: int | UnsetType = UNSET


def _convert_parts(values: Sequence[str | Part]) -> list[Part]:
    return [Part("identifier", value) if isinstance(value, str) else value for value in values]


def _refuse_query(message: str, code: str = "invalid_question") -> NoReturn:
    raise RefusalError(code, message)


def validate_sizes(query: Query) -> None:
    """Raise RefusalError if the text that accompanies `query` is beyond the limits."""
    if len(query.question) > MAX_QUESTION_LENGTH:
        message = f"The question has more than {MAX_QUESTION_LENGTH} characters"
        _refuse_query(message, "question_too_long")
    notices = query.not_searched
    if len(notices) > MAX_NOTICES or sum(len(each.text) for each in notices) > MAX_NOTICE_LENGTH:
        limits = f"{MAX_NOTICES} items or {MAX_NOTICE_LENGTH} characters"
        _refuse_query(f"not_searched has more than {limits}", "question_too_long")
    if len(query.negated_terms) > MAX_PATTERN_TERMS:
        _refuse_query(f"negated_terms has more than {MAX_PATTERN_TERMS} items")


def validate_query(query: Query) -> None:
    """Raise RefusalError unless `query` is searchable and within the limits."""
    validate_sizes(query)
    terms = query.pattern.split()
    words = [*terms, *(query.cues or ())]
    if len(query.subjects) > MAX_SUBJECTS:
        message = f"The query has {len(query.subjects)} subjects; the limit is {MAX_SUBJECTS}"
        _refuse_query(message, "too_many_identifiers")
    if not query.subjects and (query.is_ranking_only or not terms):
        _refuse_query("The query has no subject and no pattern to search")
    if len(words) > min(MAX_PATTERN_TERMS, len(set(words))):
        _refuse_query(f"The pattern must be at most {MAX_PATTERN_TERMS} distinct words, with cues")
    if query.cues and (not terms or " ".join(words).split() != words):
        _refuse_query("cues needs a pattern, and each of its items must be one word")
    if not 0 <= (query.imported_since or 0) <= MAX_TIMESTAMP_S:
        _refuse_query(f"imported_since={query.imported_since} is not 0 to {MAX_TIMESTAMP_S}")
    if max(map(len, words), default=0) > MAX_TERM_LENGTH:
        _refuse_query(f"A word of the pattern has more than {MAX_TERM_LENGTH} characters")
    if not set(query.negated_terms).issubset(terms):
        _refuse_query("negated_terms holds a word that is not in the pattern")
    if query.since and query.until and query.since > query.until:
        _refuse_query(f"The first date, {query.since}, is after the last date, {query.until}")
    size = 0
    for number, subject in enumerate(query.subjects, 1):
        parts, exclusions = subject.list_parts(), subject.list_exclusions()
        if all(part.kind in QUALIFIER_KINDS for part in parts):
            _refuse_query(f"Subject {number} needs a name or an identifier besides its qualifiers")
        if max(len(parts), len(exclusions)) > MAX_SUBJECT_PARTS:
            _refuse_query(f"Subject {number} has more than {MAX_SUBJECT_PARTS} parts or exclusions")
        values = [part.value for part in parts + exclusions]
        if not all(map(str.strip, values)) or max(map(len, values)) > MAX_PART_LENGTH:
            _refuse_query(f"A value of subject {number} is not 1 to {MAX_PART_LENGTH} characters")
        expanded = unicodedata.normalize("NFKC", "".join(values))
        size += len(expanded.encode(errors="replace")) + PART_OVERHEAD_BYTES * len(values)
        if size > MAX_VALUE_BYTES:
            message = f"The values of subjects 1 to {number} have more than {MAX_VALUE_BYTES} bytes"
            _refuse_query(message, "too_many_identifiers")

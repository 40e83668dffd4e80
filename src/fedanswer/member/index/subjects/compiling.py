"""Translates a subject into the conditions of a program (`kernels.programs`)."""

import re
from array import array
from collections.abc import Iterable
from enum import Enum, auto
from functools import cached_property, lru_cache
from typing import NamedTuple

from fedanswer.common.protocol.plans import SubjectPlan
from fedanswer.common.protocol.query import NAME_KINDS, QUALIFIER_KINDS, Part
from fedanswer.member.index.kernels.programs import (
    CONDITION_HEADER_SIZE,
    COST_UNIT,
    ENTRY_COUNT,
    PROGRAM_HEADER_SIZE,
    REJECTION_COST,
)
from fedanswer.member.index.subjects.candidates import CandidateList
from fedanswer.member.index.subjects.qualifiers import list_near_dates
from fedanswer.member.names.alignment import Name
from fedanswer.member.names.parsing import has_exact_script, parse_name
from fedanswer.member.names.people import PersonName
from fedanswer.member.names.probes import NameProbe, create_probe
from fedanswer.member.text.parts import (
    QUALIFIER_MARKERS,
    Phrase,
    TextCheck,
    get_text_check,
    hash_date,
    list_phrases,
)

# Of a record whose terms suggest a conflicting qualifier or an exclusion. Its text decides.
CONFLICT_COST = 8 * COST_UNIT
CACHED_NAME_COUNT, CACHED_OTHER_SUBJECT_COUNT = 2048, 512  # A name takes about 30 KB.

_NUMBER = re.compile(r"(\w*\d\w*)(?:-\w+)*")


class Role(Enum):
    """What a condition's presence in a record means."""

    REQUIRED = auto()
    EXCLUDED = auto()
    QUALIFIER = auto()
    MARKER = auto()  # The record has some qualifier of this kind.
    HINT = auto()  # It only selects or orders candidates.


class Condition(NamedTuple):
    """`part_bit` is the part's bit in a reply. A `name` or a `check` must confirm a hit."""

    role: Role
    part: Part
    part_bit: int = 0
    name: Name | None = None
    check: TextCheck | None = None


class CompiledSubject:
    """A subject's conditions, numbered as the kernel's hits number them.

    `cached_candidates` are from earlier searches, by order, capacity and whether they are a sample.
    """

    def __init__(self, plan: SubjectPlan) -> None:
        self.conditions: list[Condition] = []
        self.cached_candidates: dict[tuple[int, int, bool], CandidateList] = {}
        self._content = array("Q")
        qualifiers: dict[str, list[Condition]] = {}
        for index, part in enumerate(plan.parts):
            if part.kind in QUALIFIER_KINDS:
                condition = Condition(Role.QUALIFIER, part, 1 << index)
                qualifiers.setdefault(part.kind, []).append(condition)
            else:
                self._add_part(Role.REQUIRED, part, 1 << index)
        self.has_name = any(condition.name for condition in self.conditions)
        # Relatives share a surname, and only the asked birth date tells them apart.
        self.needs_qualifier = "birth_date" in qualifiers and all(
            item.name and len(item.name.core) == 1 for item in self.conditions
        )
        for alternatives in qualifiers.values():
            self._add_qualifiers(alternatives)
        for part in plan.exclusions:
            self._add_part(Role.EXCLUDED, part, 0)
        self.reads_text = bool(qualifiers) or any(c.name or c.check for c in self.conditions)

    def encode_program(self, capacity: int, order: int, max_work: int, sample_size: int) -> bytes:
        """Return the program that asks for the `capacity` best candidates in `order`."""
        size = PROGRAM_HEADER_SIZE + len(self._content)
        header = array("Q", (size, capacity, order, max_work, len(self.conditions), sample_size))
        return (header + self._content).tobytes()

    @cached_property
    def bare_name_share(self) -> float:
        """The share of people with the asked name, if it is the only required part, or else 0."""
        name, *others = [item.name for item in self.conditions if item.role is Role.REQUIRED]
        return name.estimate_exact_share() if isinstance(name, PersonName) and not others else 0

    def _add_part(self, role: Role, part: Part, part_bit: int) -> None:
        name = parse_name(part) if part.kind in NAME_KINDS else None
        probe = create_probe(name) if name else None
        if name and probe:
            condition = Condition(role, part, part_bit, name)
            # Ordinary words in lower case have no name terms.
            phrases = list_phrases(Part("phrase", name.text)) if probe.needs_phrase else []
            phrases = [phrase for phrase in phrases if len(phrase) >= min(len(name.core), 2)]
            if role is Role.REQUIRED and (number := _NUMBER.search(part.value)):
                # A number has no name term, but is often the rarest word.
                number_phrases = [
                    phrase
                    for form in set(number.group(0, 1))
                    for phrase in list_phrases(Part("phrase", form))
                ]
                if number_phrases:
                    self._add_condition(
                        Condition(Role.HINT, part), number_phrases, 0, REJECTION_COST
                    )
        elif part.kind in NAME_KINDS and has_exact_script(part.value):
            joined = "".join(part.value.split())
            condition = Condition(
                role, part, part_bit, None, lambda text: joined in text.replace(" ", "")
            )
            forms = {part.value, *(f"{joined[:size]} {joined[size:]}" for size in range(4))}
            phrases = [phrase for form in forms for phrase in list_phrases(Part("phrase", form))]
        else:
            searched = Part("phrase", part.value) if part.kind in NAME_KINDS else part
            condition = Condition(role, part, part_bit, None, get_text_check(searched))
            phrases = list_phrases(searched)
        if role is Role.REQUIRED:
            self._add_condition(condition, phrases, 0, REJECTION_COST, probe=probe)
        else:
            found_cost = CONFLICT_COST if condition.name or condition.check else REJECTION_COST
            self._add_condition(condition, phrases, found_cost, 0, probe=probe)

    def _add_qualifiers(self, alternatives: list[Condition]) -> None:
        """Order records by an equal, a near, an absent and then a conflicting qualifier."""
        waivers, part = (1 << len(alternatives)) - 1 << len(self.conditions), alternatives[0].part
        for condition in alternatives:
            self._add_condition(condition, list_phrases(condition.part), 0, 0)
        near_phrases = [
            (hash_date(value),)
            for condition in alternatives
            for value in list_near_dates(condition.part.value)
        ]
        near_bit = 1 << len(self.conditions)
        self._add_condition(
            Condition(Role.HINT, part), near_phrases, COST_UNIT, 2 * COST_UNIT, waivers
        )
        marker = [(QUALIFIER_MARKERS[part.kind],)]
        self._add_condition(
            Condition(Role.MARKER, part), marker, CONFLICT_COST, 0, waivers | near_bit
        )

    def _add_condition(
        self,
        condition: Condition,
        phrases: Iterable[Phrase],
        found_cost: int,
        absent_cost: int,
        waivers: int = 0,
        probe: NameProbe | None = None,
    ) -> None:
        terms = [term for phrase in phrases for term in (*phrase, 0)]
        probe_header = (
            (len(probe.terms), *probe.word_fields)
            if probe
            else (0,) * (CONDITION_HEADER_SIZE - ENTRY_COUNT)
        )
        size = CONDITION_HEADER_SIZE + 2 * probe_header[0] + len(terms)
        self._content.extend((size, found_cost, absent_cost, waivers, *probe_header))
        if probe:
            self._content += probe.terms + probe.flags
        self._content.extend(terms)
        self.conditions.append(condition)


_compile_name = lru_cache(CACHED_NAME_COUNT)(CompiledSubject)
_compile_other_subject = lru_cache(CACHED_OTHER_SUBJECT_COUNT)(CompiledSubject)


def compile_subject(plan: SubjectPlan) -> CompiledSubject:
    """Return the cached subject of `plan`. Only a bare name evicts another, as those recur."""
    is_bare_name = len(plan.parts) == 1 and plan.parts[0].kind in NAME_KINDS
    return _compile_name(plan) if is_bare_name else _compile_other_subject(plan)

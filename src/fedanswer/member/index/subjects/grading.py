"""Confirms a candidate on its text, and grades it by spelling and rarity."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from fedanswer.common.protocol.grades import Grade, Reason
from fedanswer.member.index.subjects.candidates import Mentions
from fedanswer.member.index.subjects.compiling import CompiledSubject, Condition, Role
from fedanswer.member.index.subjects.qualifiers import (
    list_near_dates,
    list_own_birth_dates,
    list_own_routing_numbers,
)
from fedanswer.member.names.alignment import Mention, Name
from fedanswer.member.names.people import PersonName
from fedanswer.member.names.variants import LOOSE

# Expected numbers of unrelated people or accounts, in all silos, that match at least as well.
MAX_MATCH_NAMESAKES = 1
MAX_QUOTED_NAMESAKES = 10

_BIRTH_DATE_SHARE, _BIRTH_YEAR_SHARE = 1 / 23_000, 1 / 63
# The share of people that a part fits by chance. Any other kind is unique.
_CHANCE_SHARES = {
    **dict.fromkeys(("last_four", "card_last_four", "prefix"), 1e-4),
    **dict.fromkeys(("amount", "ip_range"), 1e-3),
    **dict.fromkeys(("phrase", "routing_number"), 1e-2),
}
_LAST_FOUR_KINDS = ("last_four", "card_last_four")
_PARTIAL_KINDS = (*_LAST_FOUR_KINDS, "prefix", "ip_range")
_ACCOUNT_KINDS = ("identifier", "account", "last_four")
# A loose spelling is a match only if the other parts fit at most this share of people.
_MAX_CORROBORATING_SHARE = 1e-4
_QUALIFIER_CONTEXT_BYTES = 200


class Hit(NamedTuple):
    """A row of HIT_DTYPE."""

    condition: int
    cost: int
    score: int
    start: int
    stop: int
    passage: int


class Evidence(NamedTuple):
    """How a record matches a subject. `hits` has the best hit of each part that was found."""

    grade: int
    reasons: int
    parts: int
    spelling_cost: int
    spelling: str
    hits: list[Hit]


class RecordText:
    """A record's disclosed text. `read_text` returns it and its offset, and runs on first use."""

    def __init__(self, read_text: Callable[[], tuple[memoryview, int]], mentions: Mentions) -> None:
        self._read_text, self._mentions = read_text, mentions
        self._content: tuple[memoryview, int] | None = None

    def decode_hit(self, hit: Hit, margin: int = 0) -> str:
        """Return the sentences of `hit`, with `margin` further bytes on each side."""
        text, offset = self._content = self._content or self._read_text()
        start, stop = max(hit.start - margin - offset, 0), hit.stop + margin - offset
        return str(text[start:stop], "utf-8", "ignore")

    def find_mention(self, name: Name, hit: Hit) -> tuple[Mention, str] | None:
        """Return the best mention of `name` in the sentences of `hit`, and its spelling."""
        if (key := (hit.condition, hit.start, hit.stop)) not in self._mentions:
            sentences = self.decode_hit(hit)
            best = min(name.find_mentions(sentences), default=None)
            self._mentions[key] = best and (
                best,
                " ".join(sentences[best.start : best.end].split()),
            )
        return self._mentions[key]


def grade_record(
    subject: CompiledSubject, hits: Sequence[Hit], text: RecordText, population: int
) -> Evidence | None:
    """Return the evidence in a candidate's `hits`, or None if the record does not match."""
    if len(hits) > 1:
        hits = sorted(hits, key=lambda hit: (hit.cost, -hit.score, hit.start))
    evidence_hits: list[Hit] = []
    reasons = parts = spelling_cost = 0
    spelling, name_share, other_share, is_person, is_ambiguous = "", 1.0, 1.0, False, False
    for number, condition in enumerate(subject.conditions):
        own_hits, kind = [hit for hit in hits if hit.condition == number], condition.part.kind
        if evidence_hits and not condition.name:
            own_hits.sort(key=lambda hit: abs(hit.start - evidence_hits[0].start))
        if condition.role is Role.EXCLUDED and _is_excluded(condition, own_hits, text):
            return None
        if condition.role is Role.MARKER:
            if not (result := _compare_qualifiers(subject, kind, hits, own_hits, text)):
                return None
            other_share, parts, reasons = (
                other_share * result[0],
                parts | result[1],
                reasons | result[2],
            )
            evidence_hits += own_hits[: result[0] < 1]
        if condition.role is not Role.REQUIRED:
            continue
        parts |= condition.part_bit
        if condition.name:
            if not (found := _find_mention(condition.name, own_hits, text)):
                return None
            mention, hit, found_spelling = found
            spelling, spelling_cost = spelling or found_spelling, max(spelling_cost, mention.cost)
            name_share, reasons = name_share * mention.share, reasons | mention.reasons
            is_person, is_ambiguous = is_person or isinstance(condition.name, PersonName), True
            evidence_hits.append(hit)
        elif checked_hit := _find_checked_hit(condition, own_hits, text):
            other_share *= _CHANCE_SHARES.get(kind, 0)
            if kind in _PARTIAL_KINDS:
                reasons |= Reason.PARTIAL_IDENTIFIER.value
                is_ambiguous |= kind in _LAST_FOUR_KINDS
            evidence_hits.append(checked_hit)
        else:
            return None

    namesake_count = population * name_share * other_share * is_ambiguous
    is_match = spelling_cost < LOOSE or other_share <= _MAX_CORROBORATING_SHARE
    if subject.needs_qualifier and other_share == 1:
        reasons, is_match = reasons | Reason.INCOMPLETE_NAME.value, False
    if namesake_count > MAX_MATCH_NAMESAKES:
        reasons, is_match = reasons | Reason.NAMESAKES_EXPECTED.value, False
    if namesake_count > MAX_QUOTED_NAMESAKES and is_person:
        reasons |= Reason.COMMON_NAME.value
    grade = (
        Grade.MATCH if is_match and not reasons & Reason.NEAR_BIRTH_DATE.value else Grade.POSSIBLE
    )
    return Evidence(grade, reasons, parts, spelling_cost, spelling, evidence_hits)


def _find_checked_hit(condition: Condition, hits: list[Hit], text: RecordText) -> Hit | None:
    for hit in hits:
        if not condition.check or condition.check(text.decode_hit(hit)):
            return hit
    return None


def _find_mention(name: Name, hits: list[Hit], text: RecordText) -> tuple[Mention, Hit, str] | None:
    """Return the best mention among `hits`, its hit and its spelling."""
    best = None
    for hit in {(hit.start, hit.stop): hit for hit in hits}.values():
        found = text.find_mention(name, hit)
        if found and (not best or found[0].cost < best[0].cost):
            best = found[0], hit, found[1]
            if found[0].cost <= hit.cost:
                break
    return best


def _is_excluded(condition: Condition, hits: list[Hit], text: RecordText) -> bool:
    """A name excludes only in its own spelling, since a variant may be the subject itself."""
    if not condition.name:
        return bool(_find_checked_hit(condition, hits, text))
    found = _find_mention(condition.name, hits, text)
    return bool(found and found[0].cost < LOOSE and not found[0].reasons & Reason.VARIANT_SPELLING)


def _compare_qualifiers(
    subject: CompiledSubject, kind: str, hits: Sequence[Hit], markers: list[Hit], text: RecordText
) -> tuple[float, int, int] | None:
    """Return the chance share, parts and reasons for one `kind`, or None for a conflict."""
    readings: set[str] = set()
    first_start = min(
        hit.start for hit in hits if subject.conditions[hit.condition].role is Role.REQUIRED
    )
    for marker in markers:
        context = text.decode_hit(marker, _QUALIFIER_CONTEXT_BYTES)
        readings.update(_list_own_values(subject, kind, context, first_start < marker.start))
    results = []
    for number, (role, part, part_bit, *_) in enumerate(subject.conditions):
        if role is not Role.QUALIFIER or part.kind != kind:
            continue
        if kind == "routing_number":
            digits = "".join(filter(str.isdigit, part.value)).zfill(9)
            is_unlabelled = not markers and any(hit.condition == number for hit in hits)
            if digits in readings or is_unlabelled:
                results.append((_CHANCE_SHARES[kind], part_bit, 0))
        elif any(reading.startswith(part.value) for reading in readings):
            is_year = len(part.value) == 4
            results.append((_BIRTH_YEAR_SHARE if is_year else _BIRTH_DATE_SHARE, part_bit, 0))
        elif part.value[:4] in readings:
            results.append((_BIRTH_YEAR_SHARE, 0, 0))
        elif readings.intersection(near_dates := list_near_dates(part.value)):
            results.append((_BIRTH_DATE_SHARE * len(near_dates), 0, Reason.NEAR_BIRTH_DATE.value))
    return min(results, default=None if readings else (1.0, 0, 0))


def _list_own_values(
    subject: CompiledSubject, kind: str, context: str, follows_subject: bool
) -> list[str]:
    required = [condition for condition in subject.conditions if condition.role is Role.REQUIRED]
    if kind == "routing_number":
        accounts = [part.value for _, part, *_ in required if part.kind in _ACCOUNT_KINDS]
        return list_own_routing_numbers(context, accounts)
    names = [condition.name for condition in required if condition.name]
    mentions = [(item.start, item.end) for name in names for item in name.find_mentions(context)]
    return list_own_birth_dates(
        context, mentions if names else [(-1, len(context))], follows_subject
    )

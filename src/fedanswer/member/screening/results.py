"""The rows of a screening's result, and their table."""

import io
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

import msgspec

from fedanswer.common.protocol.answer import Answer, Match, SubjectMatch
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.query import NotSearched, Subject
from fedanswer.member.answers.findings import OUTDATED_RECORDS
from fedanswer.member.spreadsheets import create_csv_writer

# The `reasons` of a "not_searched" row, besides the sentences of `Answer.not_searched`.
MISSED = "missed"
EXCLUDED = "excluded"


class Notice(NamedTuple):
    """Why a cell or row is not searched as written. An "ignored" one hides no subject."""

    status: Literal["rejected", "ignored"]
    reason: str


class ScreeningRow(msgspec.Struct, frozen=True, kw_only=True):
    """A member that holds a subject, the members that did not search it, or an unread cell."""

    subject: str = ""
    silo: str = ""
    reference: str = ""
    status: Literal["match", "possible", "not_searched", "rejected", "ignored"]
    row: int = 0
    month: str | None = None
    record_count: int | None = None
    spelling: str | None = None
    reasons: Sequence[str] = ()
    contact: str = ""
    not_searched: Sequence[str] = ()
    answer_id: str = ""
    sheet: int | None = None


@dataclass(slots=True)
class SubjectResult:
    """What is known of one distinct subject. Each member's first reply counts."""

    subject: Subject
    answer_id: str = ""
    missed_silos: Sequence[str] = ()
    excluded_silos: Sequence[str] = ()
    hits: dict[str, ScreeningRow] = field(default_factory=dict)
    omissions: list[tuple[str, Sequence[str]]] = field(default_factory=list)  # Reasons and silos.

    def lacks_silo(self, silo: str) -> bool:
        return not self.answer_id or silo in self.missed_silos or silo in self.excluded_silos

    def list_rows(self) -> list[ScreeningRow]:
        absences = (MISSED, self.missed_silos), (EXCLUDED, self.excluded_silos), *self.omissions
        return [self.hits[silo] for silo in sorted(self.hits)] + [
            ScreeningRow(
                subject=self.subject.label,
                status="not_searched",
                reasons=[reason],
                not_searched=silos,
                answer_id=self.answer_id,
            )
            for reason, silos in absences
            if silos
        ]


def record_answer(results: dict[bytes, SubjectResult], answer: Answer) -> None:
    """Add `answer` to the results of those of its subjects that are in `results`."""
    subjects = answer.query.subjects if answer.query else ()
    group = [results.get(encode_message(subject)) for subject in subjects]
    for match in answer.matches:
        for held in match.subjects or ():
            if result := group[held.subject]:
                # In answers of record format 2, only a later one may have the reference.
                earlier = result.hits.get(match.silo)
                if result.lacks_silo(match.silo) or (earlier and not earlier.reference):
                    result.hits[match.silo] = _create_hit(answer, match, held)
    omissions: defaultdict[str, list[NotSearched]] = defaultdict(list)
    for item in answer.not_searched or ():
        omissions[item.text].append(item)
    for result in filter(None, group):
        for item in omissions[result.subject.label] + omissions[OUTDATED_RECORDS]:
            silos = item.silos or answer.contributed
            silos = list(filter(result.lacks_silo, silos)) if result.answer_id else silos
            result.omissions.append((item.reason, silos))
        result.missed_silos, result.excluded_silos = (
            list(filter(result.lacks_silo, answer.missed_deadline)),
            list(filter(result.lacks_silo, answer.excluded)),
        )
        result.answer_id = answer.id


def _create_hit(answer: Answer, match: Match, held: SubjectMatch) -> ScreeningRow:
    citation = answer.citations[held.citations[0] - 1] if held.citations else None
    return ScreeningRow(
        subject=held.label,
        silo=match.silo,
        reference=citation.reference if citation else held.reference or "",
        status="possible" if held.is_partial else "match",
        month=(citation.month or None) if citation else None,
        record_count=held.record_count,
        spelling=held.spelling,
        reasons=held.reasons,
        contact=match.contact,
        answer_id=answer.id,
    )


def format_table(rows: Iterable[ScreeningRow], encoding: str = "utf-8") -> bytes:
    """Return `rows` as CSV in which no spreadsheet evaluates a cell."""
    write_row = create_csv_writer(file := io.StringIO(), ScreeningRow.__struct_fields__)
    for row in rows:
        values = msgspec.structs.astuple(row)
        write_row("; ".join(each) if isinstance(each, list | tuple) else each for each in values)
    return file.getvalue().encode(encoding)

"""Asks for many subjects in groups, and then again for each hit that has no reference yet."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, MutableMapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import TYPE_CHECKING

from msgspec.structs import replace

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.answer import Answer
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.query import MAX_SUBJECTS, Query, Subject
from fedanswer.common.protocol.requests import DEFAULT_PURPOSE
from fedanswer.member.answers.findings import OUTDATED_RECORDS
from fedanswer.member.screening.results import ScreeningRow
from fedanswer.member.screening.subject_list import ListedSubject

if TYPE_CHECKING:
    from fedanswer.member.client.asynchronous import AsyncClient

# A name costs a silo about as much as this many identifiers, and a costly query delays its batch.
NAME_COST = 4
CONCURRENT_QUERY_COUNT = 2
# Each round asks again for the subjects that lack a reference, at most this many of any one silo.
SUBJECTS_PER_SILO_BY_ROUND = (MAX_SUBJECTS, 3, 1, 0)
MAX_HITS_PER_QUERY = 150
RETRY_DELAYS_S = (0.5, 2, 8)


@dataclass
class _Result:
    """What is known of one distinct subject."""

    subject: Subject
    hits: dict[str, ScreeningRow] = field(default_factory=dict)
    unsearched_silos: set[str] | None = None
    answer_id: str = ""

    @property
    def is_complete(self) -> bool:
        return bool(self.answer_id) and all(hit.reference for hit in self.hits.values())


@dataclass
class Screening:
    """One run over a list. The options are those of `ask`, and every limit applies as usual.

    `answer_ids` receives the ID of each answer, under a key that holds no text of the list. To
    resume, pass it again with the same list: saved answers are fetched and not charged again.
    `report_progress` receives the numbers of finished subjects and of all subjects.
    """

    client: "AsyncClient"
    investigator: str | None = None
    purpose: str = DEFAULT_PURPOSE
    case_reference: str = ""
    exclude_silos: Sequence[str] = ()
    answer_ids: MutableMapping[str, str] = field(default_factory=dict)
    report_progress: Callable[[int, int], object] = lambda finished_count, total_count: None

    async def screen_subjects(self, items: Sequence[ListedSubject]) -> list[ScreeningRow]:
        """Return the result's rows in the list's order, or raise the first lasting refusal."""
        by_key = {
            encode_message(each.subject): _Result(each.subject) for each in items if each.subject
        }
        results, finished_count = list(by_key.values()), 0

        async def ask_groups(groups: Iterable[tuple[int, list[_Result]]], limit: int) -> None:
            nonlocal finished_count
            for number, group in groups:
                answer = await self._get_answer(
                    f"{limit}/{number}", [each.subject for each in group]
                )
                _record_answer(group, answer)
                finished_count += sum(each.is_complete for each in group)
                self.report_progress(finished_count, len(results))

        for limit in SUBJECTS_PER_SILO_BY_ROUND:
            groups = enumerate(_group_results([r for r in results if not r.is_complete], limit))
            try:
                async with asyncio.TaskGroup() as tasks:
                    for _ in range(CONCURRENT_QUERY_COUNT):
                        tasks.create_task(ask_groups(groups, limit))
            except ExceptionGroup as failures:
                raise failures.exceptions[0] from None
        return [row for item in items for row in _list_rows(item, by_key)]

    async def _get_answer(self, key: str, subjects: list[Subject]) -> Answer:
        if answer_id := self.answer_ids.get(key):
            fetch = partial(self.client.fetch, answer_id, investigator=self.investigator)
            answer = await _retry_request(fetch)
            if answer.query and encode_message(answer.query.subjects) == encode_message(subjects):
                return answer
        ask = partial(
            self.client.ask,
            Query(subjects=subjects),
            investigator=self.investigator,
            purpose=self.purpose,
            case_reference=self.case_reference,
            exclude_silos=self.exclude_silos,
            wait_for_all=True,
        )
        answer = await _retry_request(ask)
        self.answer_ids[key] = answer.id
        return answer


async def _retry_request(send_request: Callable[[], Awaitable[Answer]]) -> Answer:
    for delay_s in RETRY_DELAYS_S:
        try:
            return await send_request()
        except RefusalError as error:
            if error.code not in ("overloaded", "unavailable"):
                raise
        await asyncio.sleep(delay_s)
    return await send_request()


def _group_results(results: list[_Result], subjects_per_silo: int) -> list[list[_Result]]:
    """Return consecutive groups whose known hits fit in the silos' replies and in one answer."""
    groups: list[list[_Result]] = []
    hit_counts: Counter[str] = Counter()
    total_cost = MAX_SUBJECTS
    for result in results:
        cost = NAME_COST if result.subject.name else 1
        hit_counts.update(result.hits.keys())
        if (
            (total_cost := total_cost + cost) > MAX_SUBJECTS
            or max(hit_counts.values(), default=0) > subjects_per_silo
            or hit_counts.total() > MAX_HITS_PER_QUERY
        ):
            groups.append([])
            hit_counts, total_cost = Counter(result.hits.keys()), cost
        groups[-1].append(result)
    return groups


def _record_answer(group: list[_Result], answer: Answer) -> None:
    for result in group:
        label = result.subject.label
        declining_silos = [
            each.silos
            for each in answer.not_searched or ()
            if each.text in (label, OUTDATED_RECORDS)
        ]
        silos = {*answer.missed_deadline, *answer.excluded}.union(*declining_silos)
        previous = result.unsearched_silos
        result.unsearched_silos = silos if previous is None else silos & previous
        result.answer_id = answer.id
    for match in answer.matches:
        for each in match.subjects or ():
            hits = group[each.subject].hits
            citation = answer.citations[each.citations[0] - 1] if each.citations else None
            if citation or match.silo not in hits:
                hits[match.silo] = ScreeningRow(
                    subject=each.label,
                    silo=match.silo,
                    reference=citation.reference if citation else "",
                    status="possible" if each.is_partial else "match",
                    month=(citation.month or None) if citation else None,
                    record_count=each.record_count,
                    spelling=each.spelling,
                    reasons=each.reasons,
                    contact=match.contact,
                    answer_id=answer.id,
                )


def _list_rows(item: ListedSubject, results: dict[bytes, _Result]) -> Iterable[ScreeningRow]:
    if item.subject is None:
        yield ScreeningRow(status="rejected", row=item.row_number, reasons=[item.error])
        return
    result = results[encode_message(item.subject)]
    yield from (replace(result.hits[silo], row=item.row_number) for silo in sorted(result.hits))
    if result.unsearched_silos:
        yield ScreeningRow(
            subject=item.subject.label,
            status="not_searched",
            row=item.row_number,
            not_searched=sorted(result.unsearched_silos),
            answer_id=result.answer_id,
        )

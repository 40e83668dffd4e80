"""Watches: an answer's subjects are asked again daily, and only what is new is reported.

A watch stores answer IDs. Its subjects, and what was already seen, are read from those answers.
"""

import asyncio
import sqlite3
import time
from collections import defaultdict
from collections.abc import Sequence
from datetime import UTC, date, datetime, timedelta

import msgspec

from fedanswer.common.errors import FedanswerError
from fedanswer.common.logs import log_error
from fedanswer.common.protocol.answer import Answer
from fedanswer.member.client.asynchronous import AsyncClient
from fedanswer.member.gateway.database import Database
from fedanswer.member.gateway.history import History, SequenceNumber
from fedanswer.member.gateway.responses import FieldError
from fedanswer.member.gateway.sessions import Person, create_person

CHECK_INTERVAL_S = 24 * 3600
RETRY_INTERVAL_S = 3600
POLL_INTERVAL_S = 60
MAX_WATCH_DAYS = 366
MAX_WATCHES_PER_PERSON = 100


class WatchRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`until` is the last day, in UTC, on which the subjects are asked."""

    answer_id: str
    until: date


class ReadMarker(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The `sequence` of the newest update that the person has read."""

    sequence: SequenceNumber


class Change(msgspec.Struct, frozen=True):
    """What is new at one member.

    `citations` numbers the records that no earlier answer cited. `subjects` indexes the subjects
    that the member holds for the first time, at a better grade or in more records.
    """

    silo: str
    is_new_member: bool
    citations: list[int]
    subjects: list[int]


class WatchUpdate(msgspec.Struct, frozen=True):
    sequence: int
    answer: Answer
    changes: list[Change]


class Watch(msgspec.Struct, frozen=True):
    """`updates` are the unread ones. `error_code` is set if the last attempt to check failed.

    `checked_at` and `missed_silos` describe the last check that succeeded.
    """

    answer: Answer
    until: date
    checked_at: str
    missed_silos: list[str]
    error_code: str | None
    updates: list[WatchUpdate]


def list_changes(answer: Answer, earlier_answers: Sequence[Answer]) -> list[Change]:
    matches = [match for earlier in earlier_answers for match in earlier.matches]
    references = {each.reference for earlier in earlier_answers for each in earlier.citations}
    changes = []
    for match in answer.matches:
        seen = [each for old in matches if old.silo == match.silo for each in old.subjects or ()]
        subjects = [
            held.subject
            for held in match.subjects or ()
            if not any(
                old.subject == held.subject
                and old.is_partial <= held.is_partial
                and (old.record_count or 1) >= (held.record_count or 1)
                for old in seen
            )
        ]
        citations = [
            number
            for number in match.citations
            if answer.citations[number - 1].reference not in references
        ]
        if subjects or citations:
            changes.append(Change(match.silo, not seen, citations, subjects))
    return changes


class Watches:
    def __init__(self, database: Database, history: History, client: AsyncClient) -> None:
        self._database = database
        self._history = history
        self._client = client
        self._check_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def set_watch(self, person: Person, request: WatchRequest) -> Watch:
        """Watch the subjects of one of the person's answers, or change the watch's last day."""
        today = datetime.now(UTC).date()
        if not today <= request.until <= today + timedelta(MAX_WATCH_DAYS):
            raise FieldError("until", f"Choose a day within the next {MAX_WATCH_DAYS} days.")
        answer = await self._history.fetch_own_answer(person, request.answer_id)
        if not (answer.query and answer.query.subjects and answer.page == 1):
            message = "Only the first page of an answer with subjects can be watched."
            raise FieldError("answer_id", message)
        if len({answer.id, *await self._list_watch_ids(person)}) > MAX_WATCHES_PER_PERSON:
            message = f"The limit is {MAX_WATCHES_PER_PERSON} watches. Remove one first."
            raise FieldError("answer_id", message)
        await self._database.execute_statement(
            "INSERT INTO watches VALUES (?1, ?2, ?3, ?4, ?1, NULL) "
            "ON CONFLICT (answer_id) DO UPDATE SET until = ?3",
            answer.id,
            person.investigator,
            request.until.isoformat(),
            datetime.fromisoformat(answer.audit.asked_at).timestamp() + CHECK_INTERVAL_S,
        )
        return await self._fetch_watch(person, answer.id)

    async def list_watches(self, person: Person) -> list[Watch]:
        """List the person's watches with their unread updates, newest watch first."""
        watch_ids = await self._list_watch_ids(person)
        return [await self._fetch_watch(person, watch_id) for watch_id in watch_ids]

    async def check_watch(self, person: Person, answer_id: str) -> Watch:
        """Ask a watch's subjects now. Limits are charged as for any question."""
        await self._read_row(person, answer_id)
        await self._run_check(person, answer_id)
        return await self._fetch_watch(person, answer_id)

    async def mark_updates_read(self, person: Person, marker: ReadMarker, answer_id: str) -> Watch:
        """Mark a watch's updates as read, up to and including `sequence`."""
        await self._read_row(person, answer_id)
        await self._database.execute_statement(
            "UPDATE watch_updates SET is_read = 1 WHERE watch_id = ? AND sequence <= ?",
            answer_id,
            marker.sequence,
        )
        return await self._fetch_watch(person, answer_id)

    async def delete_watch(self, person: Person, answer_id: str) -> None:
        """End a watch. Its answers stay in the history."""
        await self._read_row(person, answer_id)
        await self._database.execute_statement("DELETE FROM watches WHERE answer_id = ?", answer_id)

    async def run_schedule(self) -> None:
        """Check the watches that are due, one at a time, until cancelled."""
        while True:
            try:
                # The retry time is saved first, so that a crash loop cannot use up a daily limit.
                rows = await self._database.execute_statement(
                    "UPDATE watches SET next_check_at_s = ?1 + ?2 WHERE answer_id = (SELECT "
                    "answer_id FROM watches WHERE next_check_at_s <= ?1 AND until >= date('now') "
                    "ORDER BY next_check_at_s) RETURNING investigator, answer_id",
                    time.time(),
                    RETRY_INTERVAL_S,
                )
            except sqlite3.Error as error:
                log_error("watch_schedule_failed", error)
                rows = []
            for investigator, answer_id in rows:
                try:
                    await self._run_check(create_person(investigator), answer_id)
                except Exception as error:
                    log_error("watch_check_failed", error)
            if not rows:
                await asyncio.sleep(POLL_INTERVAL_S)

    async def _run_check(self, person: Person, watch_id: str) -> None:
        try:
            async with self._check_locks[person.investigator]:
                answer = await self._ask_again(person, watch_id)
        except FedanswerError as error:
            await self._database.execute_statement(
                "UPDATE watches SET error_code = ? WHERE answer_id = ?", error.code, watch_id
            )
            raise
        await self._database.execute_statement(
            "UPDATE watches SET next_check_at_s = ?, last_answer_id = ?, error_code = NULL "
            "WHERE answer_id = ?",
            time.time() + CHECK_INTERVAL_S,
            answer.id,
            watch_id,
        )

    async def _ask_again(self, person: Person, watch_id: str) -> Answer:
        """Ask for the subjects without a last date, and record the answer if it has changes."""
        first = await self._history.fetch_answer(person, watch_id)
        update_ids = await self._database.select_column(
            "SELECT answer_id FROM watch_updates WHERE watch_id = ?", watch_id
        )
        earlier_answers = [first, *await self._history.fetch_answers(person, update_ids)]
        assert first.query
        answer = await self._client.ask(
            # Without a pattern to rank by, each member releases its newest records.
            msgspec.structs.replace(first.query, pattern="", negated_terms=[], until=None),
            investigator=person.investigator,
            purpose=first.audit.purpose,
            case_reference=first.audit.case_reference,
            exclude_silos=first.excluded,
            wait_for_all=True,
        )
        if list_changes(answer, earlier_answers):
            await self._history.add_answer(answer)
            await self._database.execute_statement(
                "INSERT INTO watch_updates SELECT NULL, answer_id, ?, 0 FROM watches "
                "WHERE answer_id = ?",
                answer.id,
                watch_id,
            )
        return answer

    async def _fetch_watch(self, person: Person, watch_id: str) -> Watch:
        until, last_answer_id, error_code = await self._read_row(person, watch_id)
        first, last = await asyncio.gather(
            self._history.fetch_answer(person, watch_id),
            self._history.fetch_answer(person, last_answer_id),
        )
        return Watch(
            answer=first,
            until=date.fromisoformat(until),
            checked_at=last.audit.asked_at,
            missed_silos=last.missed_deadline + last.excluded,
            error_code=error_code,
            updates=await self._fetch_unread_updates(person, first),
        )

    async def _fetch_unread_updates(self, person: Person, first: Answer) -> list[WatchUpdate]:
        rows = await self._database.execute_statement(
            "SELECT answer_id, sequence, is_read FROM watch_updates WHERE watch_id = ? "
            "ORDER BY sequence",
            first.id,
        )
        unread = {answer_id: sequence for answer_id, sequence, is_read in rows if not is_read}
        if not unread:
            return []
        answers = [first, *await self._history.fetch_answers(person, [row[0] for row in rows])]
        return [
            WatchUpdate(unread[answer.id], answer, list_changes(answer, answers[:index]))
            for index, answer in enumerate(answers)
            if answer.id in unread
        ]

    async def _list_watch_ids(self, person: Person) -> list[str]:
        return await self._database.select_column(
            "SELECT answer_id FROM watches WHERE investigator = ? ORDER BY rowid DESC",
            person.investigator,
        )

    async def _read_row(self, person: Person, watch_id: str) -> tuple[str, str, str | None]:
        """Raise FedanswerError unless `person` owns the watch."""
        rows: list[tuple[str, str, str | None]] = await self._database.execute_statement(
            "SELECT until, last_answer_id, error_code FROM watches "
            "WHERE answer_id = ? AND investigator = ?",
            watch_id,
            person.investigator,
        )
        if not rows:
            raise FedanswerError("not_found", "You have no watch of this answer.")
        return rows[0]

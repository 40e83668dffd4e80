"""Watches: an answer's subjects are asked again daily, and only what is new is reported.

A watch stores answer IDs and times. Its subjects, and what was already seen, are read from those
answers. Its queries depend on when each member last replied, and never on what any member holds.
"""

import asyncio
import sqlite3
import time
from collections import defaultdict
from collections.abc import Iterable
from datetime import UTC, date, datetime, timedelta
from functools import partial
from typing import NamedTuple

import msgspec

from fedanswer.common.errors import FedanswerError, RefusalError, is_answer_unreadable
from fedanswer.common.logs import log_error
from fedanswer.common.protocol.answer import Answer
from fedanswer.common.protocol.query import NotSearched
from fedanswer.member.answers.notices import OUTDATED_RECORDS, RECENT_RECORDS, TRUNCATED_RECORDS
from fedanswer.member.client.asynchronous import AsyncClient
from fedanswer.member.gateway.database import Database
from fedanswer.member.gateway.history import History, SequenceNumber, ignore_not_found
from fedanswer.member.gateway.responses import FieldError
from fedanswer.member.gateway.sessions import Person, create_person
from fedanswer.member.gateway.watch_changes import (
    Change,
    ChangeTracker,
    Cursor,
    Scope,
    create_cursor,
    create_first_cursors,
    get_asked_at_s,
    list_deferred_silos,
    list_lasting_gaps,
    summarize_totals,
)

CHECK_INTERVAL_S = 24 * 3600
RETRY_INTERVAL_S = 3600
POLL_INTERVAL_S = 60
MAX_WATCH_DAYS = 366
MAX_WATCHES_PER_PERSON = 100

UNREADABLE_CODE = "answer_unreadable"

_UNREADABLE_GAP = NotSearched(
    "some earlier arrivals", "A check left them out, and no store can supply its answer."
)
_NO_CURSOR = Cursor(0, 0)
_decode_cursors = msgspec.json.Decoder(dict[str, Cursor]).decode


class WatchRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`until` is the last day, in UTC, on which the subjects are asked.

    A new watch asks all members but `exclude_silos`. Without that field, a watch keeps its own.
    """

    answer_id: str
    until: date
    exclude_silos: list[str] | None = None


class ReadMarker(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The `sequence` of the newest update that the person has read."""

    sequence: SequenceNumber


class WatchUpdate(msgspec.Struct, frozen=True):
    sequence: int
    answer: Answer
    changes: list[Change]


class Watch(msgspec.Struct, frozen=True, omit_defaults=True):
    """`updates` are the unread ones. `error_code` is set if the last attempt to check failed.

    `checked_at`, `missed_silos`, `stale_silos` and `not_searched` describe the last successful
    check. A later one reports what arrived at a missed member, unless it is in `excluded_silos`.
    `not_searched` keeps the omissions of earlier checks that no later one makes up for. It also
    has the parts of the question that no check sends. While it `awaits_first_check`, these fields
    describe `answer`. `case_reference` is set if `answer` was put in a case after it was saved.
    `unreadable_updates` has the `sequence` of each unread update that no store can supply. If that
    is so for the last check, `error_code` is "answer_unreadable" until the next one. A watch
    whose `answer` is unreadable has only that code, `answer_id` and `until`, and cannot be checked.
    """

    answer: Answer | None
    until: date
    checked_at: str
    missed_silos: list[str]
    error_code: str | None
    updates: list[WatchUpdate]
    not_searched: list[NotSearched] = []
    excluded_silos: list[str] = []
    stale_silos: list[str] = []
    awaits_first_check: bool = False
    case_reference: str | None = None
    unreadable_updates: list[int] = []
    answer_id: str | None = None


class _Row(NamedTuple):
    until: str
    last_answer_id: str
    error_code: str | None
    cursors: str | None
    excluded_silos: str | None
    totals_answer_id: str | None

    def list_excluded_silos(self, first: Answer) -> list[str]:
        if self.excluded_silos is None:
            return first.excluded
        return msgspec.json.decode(self.excluded_silos, type=list[str])


def _list_omissions(items: Iterable[NotSearched]) -> set[tuple[str, str, str]]:
    """Return the omissions that may hide an arrival. Outdated and overdue records arrive later.

    An arrival that did not fit is a change with `has_more`.
    """
    ignored_texts = OUTDATED_RECORDS, RECENT_RECORDS, TRUNCATED_RECORDS
    items = [item for item in items if item.text not in ignored_texts]
    return {(item.text, item.reason, silo) for item in items for silo in item.silos}


async def _wait_for_next_second() -> None:
    """Arrival times are whole seconds, so this separates earlier imports from later ones."""
    await asyncio.sleep(1 - time.time() % 1)


class Watches:
    def __init__(self, database: Database, history: History, client: AsyncClient) -> None:
        self._database = database
        self._history = history
        self._client = client
        self._check_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        # A disk that takes no check's result takes no `error_code` either.
        self._unsaved_ids: set[str] = set()
        self._is_schedule_failing = False

    async def set_watch(self, person: Person, request: WatchRequest) -> Watch:
        """Watch the subjects of one of the person's answers, or change the watch's last day."""
        today = datetime.now(UTC).date()
        if not today <= request.until <= today + timedelta(MAX_WATCH_DAYS):
            raise FieldError("until", f"Choose a day within the next {MAX_WATCH_DAYS} days.")
        answer = await self._history.fetch_own_answer(person, request.answer_id)
        if not (answer.query and answer.query.subjects and answer.page == 1):
            message = "Only the first page of an answer with subjects can be watched."
            raise FieldError("answer_id", message)
        watch_ids = await self._list_watch_ids(person)
        if len(watch_ids) >= MAX_WATCHES_PER_PERSON:  # Those of a former service do not count.
            answers, watch_ids = await self._history.fetch_answers(person, watch_ids)
            watch_ids += [each.id for each in answers]
        if len({answer.id, *watch_ids}) > MAX_WATCHES_PER_PERSON:
            message = f"The limit is {MAX_WATCHES_PER_PERSON} watches. Remove one first."
            raise FieldError("answer_id", message)
        silos = request.exclude_silos
        if silos and (unknown := set(silos).difference(self._client.policy.member_names)):
            raise FieldError("exclude_silos", f"{min(unknown)!r} is no member.", "unknown_silo")
        await self._database.execute_statement(
            "INSERT INTO watches VALUES (?1, ?2, ?3, ?4, ?1, NULL, NULL, coalesce(?5, '[]'), NULL) "
            "ON CONFLICT (answer_id) "
            "DO UPDATE SET until = ?3, excluded_silos = coalesce(?5, excluded_silos)",
            answer.id,
            person.investigator,
            request.until.isoformat(),
            get_asked_at_s(answer) + CHECK_INTERVAL_S,
            None if silos is None else msgspec.json.encode(silos).decode(),
        )
        if int(time.time()) == get_asked_at_s(answer):
            await _wait_for_next_second()
        return await self._fetch_watch(person, answer.id)

    async def list_watches(self, person: Person) -> list[Watch]:
        """List the person's watches with their unread updates, newest watch first."""
        watches: list[Watch | None] = []
        for watch_id in await self._list_watch_ids(person):
            try:
                watches.append(await ignore_not_found(self._fetch_watch(person, watch_id)))
            except RefusalError as error:
                if not is_answer_unreadable(error):
                    raise
                until = date.fromisoformat((await self._read_row(person, watch_id)).until)
                watches.append(Watch(None, until, "", [], UNREADABLE_CODE, [], answer_id=watch_id))
        return list(filter(None, watches))

    async def check_watch(self, person: Person, answer_id: str) -> Watch:
        """Ask a watch's subjects now. Limits are charged as for any question."""
        await self._read_row(person, answer_id)
        await _wait_for_next_second()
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
                self._is_schedule_failing = False
            except sqlite3.Error as error:
                log_error("watch_schedule_failed", error)
                rows, self._is_schedule_failing = [], True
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
                await self._history.check_other_ids(person)
                await self._check_members(person, watch_id)
            self._unsaved_ids.discard(watch_id)
        except sqlite3.Error:
            self._unsaved_ids.add(watch_id)
            raise
        except Exception as error:
            self._unsaved_ids.add(watch_id)
            code = error.code if isinstance(error, FedanswerError) else "internal_error"
            await self._database.execute_statement(
                "UPDATE watches SET error_code = ? WHERE answer_id = ?", code, watch_id
            )
            self._unsaved_ids.discard(watch_id)
            raise

    async def _check_members(self, person: Person, watch_id: str) -> None:
        """Ask from the newest cursor, and then from each older one whose members are back."""
        row = await self._read_row(person, watch_id)
        first, previous = await self._fetch_first_and_last(person, watch_id, row)
        tracker = ChangeTracker(first)
        await self._replay_updates(person, watch_id, tracker)
        ask_subjects = partial(self._ask_subjects, person, first, row.list_excluded_silos(first))
        # Checks up to 0.3.0 kept the filter `since`.
        if previous.id == row.last_answer_id and previous.query and previous.query.since:
            cursors = create_first_cursors(first)
        else:
            cursors = _decode_cursors(row.cursors or "{}") or create_first_cursors(first, previous)
        newest = max(cursors.values(), default=_NO_CURSOR)
        latest = await ask_subjects(newest.since_s)
        if not row.cursors and latest.audit.measurement != previous.audit.measurement:
            # What arrived before the upgrade may have no arrival time, and counts do not compare.
            cursors = {}
        silos_by_cursor: dict[Cursor, list[str]] = {newest: []}
        for silo in latest.contributed:
            silos_by_cursor.setdefault(cursors.setdefault(silo, _NO_CURSOR), []).append(silo)
        known_omissions = _list_omissions(previous.not_searched or ())
        recorded_gaps = _list_omissions(await self._fetch_lasting_gaps(person, watch_id))

        async def add_update(answer: Answer, scope: Scope) -> None:
            omissions = _list_omissions(answer.not_searched or ()) - known_omissions
            known_omissions.update(omissions)
            gaps = _list_omissions(list_lasting_gaps(answer, scope)) - recorded_gaps
            recorded_gaps.update(gaps)
            is_news = bool(tracker.add_answer(answer, scope) or omissions)
            if is_news or gaps:
                await self._history.add_derived_answer(first, answer, watch_id=watch_id)
                await self._database.execute_statement(
                    "INSERT INTO watch_updates SELECT NULL, answer_id, ?, ?, ?, ? FROM watches "
                    "WHERE answer_id = ?",
                    answer.id,
                    not is_news,
                    msgspec.json.encode(scope).decode(),
                    bool(gaps),
                    watch_id,
                )

        for cursor, silos in silos_by_cursor.items():
            answer = latest if cursor == newest else await ask_subjects(cursor.since_s)
            silos = [silo for silo in silos if silo in answer.contributed]
            await add_update(answer, Scope(silos, has_overlap=False))
            deferred_silos = list_deferred_silos(answer)
            if silos and cursor.overlap_since_s < cursor.since_s:
                answer = await ask_subjects(cursor.overlap_since_s)
                silos = [silo for silo in silos if silo in answer.contributed]
                await add_update(answer, Scope(silos, has_overlap=True))
                deferred_silos |= list_deferred_silos(answer)
            cursors |= dict.fromkeys(set(silos) - deferred_silos, create_cursor(latest))
        if (await self._history.read_case_reference(first)).strip():
            # Edits and retractions make a sum of arrivals differ from a member's count.
            await self._save_totals(person, first, row, await ask_subjects(0))
        # Saved after the updates: a crash in between repeats the check, and loses nothing.
        await self._database.execute_statement(
            "UPDATE watches SET next_check_at_s = ?, last_answer_id = ?, cursors = ?, "
            "error_code = NULL WHERE answer_id = ?",
            time.time() + CHECK_INTERVAL_S,
            latest.id,
            msgspec.json.encode(cursors).decode(),
            watch_id,
        )

    async def _save_totals(self, person: Person, first: Answer, row: _Row, totals: Answer) -> None:
        """Add the unfiltered answer `totals` to the case, in place of an equal former one."""
        await self._history.add_derived_answer(first, totals, is_listed=False, watch_id=first.id)
        await self._database.execute_statement(
            "UPDATE watches SET totals_answer_id = ? WHERE answer_id = ?", totals.id, first.id
        )
        previous_ids = [row.totals_answer_id] if row.totals_answer_id else []
        for previous in (await self._history.fetch_answers(person, previous_ids)).answers:
            reference = await self._history.read_case_reference(previous)
            is_same_case = reference == await self._history.read_case_reference(totals)
            if is_same_case and summarize_totals(previous) == summarize_totals(totals):
                await self._history.discard_answer(person, previous)

    async def _ask_subjects(
        self, person: Person, first: Answer, excluded_silos: list[str], imported_since: int
    ) -> Answer:
        """Ask without dates, and without a pattern, so that members release their newest."""
        assert first.query
        query = msgspec.structs.replace(
            first.query,
            pattern="",
            negated_terms=[],
            cues=msgspec.UNSET,
            since=None,
            until=None,
            imported_since=imported_since,
        )
        self._database.require_capacity()
        return await self._client.ask(
            query,
            investigator=person.investigator,
            purpose=first.audit.purpose,
            case_reference=await self._history.read_case_reference(first),
            exclude_silos=[
                silo for silo in excluded_silos if silo in self._client.policy.member_names
            ],
            wait_for_all=True,
            is_bulk=True,
        )

    async def _fetch_lasting_gaps(self, person: Person, watch_id: str) -> list[NotSearched]:
        scopes = dict(
            await self._database.execute_statement(
                "SELECT answer_id, scope FROM watch_updates WHERE watch_id = ? AND has_lasting_gap",
                watch_id,
            )
        )
        answers, unreadable_ids = await self._history.fetch_answers(person, list(scopes))
        return [_UNREADABLE_GAP] * bool(unreadable_ids) + [
            item
            for answer in answers
            for item in list_lasting_gaps(
                answer, msgspec.json.decode(scopes[answer.id], type=Scope)
            )
        ]

    async def _fetch_first_and_last(
        self, person: Person, watch_id: str, row: _Row
    ) -> tuple[Answer, Answer]:
        """The first answer also stands for a last one that is unreadable."""
        first, fetched = await asyncio.gather(
            self._history.fetch_answer(person, watch_id),
            self._history.fetch_answers(person, [row.last_answer_id]),
        )
        return first, next(iter(fetched.answers), first)

    async def _fetch_watch(self, person: Person, watch_id: str) -> Watch:
        row = await self._read_row(person, watch_id)
        first, last = await self._fetch_first_and_last(person, watch_id, row)
        missed_silos = last.missed_deadline + last.excluded
        checked_at, is_readable = last.audit.asked_at, last.id == row.last_answer_id
        if row.cursors:
            cursors, current = _decode_cursors(row.cursors), create_cursor(last)
            if not is_readable:
                current = max(cursors.values(), default=current)
                checked_at = datetime.fromtimestamp(current.since_s, UTC).isoformat()
            missed_silos = [silo for silo in last.audit.outcomes if cursors.get(silo) != current]
        unread = await self._database.select_column(
            "SELECT sequence FROM watch_updates WHERE watch_id = ? AND NOT is_read", watch_id
        )
        updates = (
            await self._replay_updates(person, watch_id, ChangeTracker(first)) if unread else []
        )
        omissions = list(last.not_searched or ())
        gaps = await self._fetch_lasting_gaps(person, watch_id)
        is_unsaved = self._is_schedule_failing or watch_id in self._unsaved_ids
        error_code = row.error_code or (None if is_readable else UNREADABLE_CODE)
        return Watch(
            answer=first,
            until=date.fromisoformat(row.until),
            checked_at=checked_at,
            missed_silos=missed_silos,
            error_code="storage_failed" if is_unsaved else error_code,
            updates=[update for update in updates if update.sequence in unread],
            not_searched=omissions + [item for item in gaps if item not in omissions],
            excluded_silos=row.list_excluded_silos(first),
            stale_silos=last.stale_silos or [],
            awaits_first_check=row.last_answer_id == first.id,
            case_reference=await self._history.find_added_case(first),
            unreadable_updates=sorted(set(unread) - {update.sequence for update in updates}),
        )

    async def _replay_updates(
        self, person: Person, watch_id: str, tracker: ChangeTracker
    ) -> list[WatchUpdate]:
        """Add every update of a watch to `tracker`, and return them."""
        rows = await self._database.execute_statement(
            "SELECT answer_id, sequence, scope FROM watch_updates WHERE watch_id = ? "
            "ORDER BY sequence",
            watch_id,
        )
        rows_by_id, updates = {row[0]: row for row in rows}, []
        for answer in (await self._history.fetch_answers(person, list(rows_by_id))).answers:
            _, sequence, scope = rows_by_id[answer.id]
            changes = tracker.add_answer(answer, scope and msgspec.json.decode(scope, type=Scope))
            updates.append(WatchUpdate(sequence, answer, changes))
        return updates

    async def _list_watch_ids(self, person: Person) -> list[str]:
        return await self._database.select_column(
            "SELECT answer_id FROM watches WHERE investigator = ? ORDER BY rowid DESC",
            person.investigator,
        )

    async def _read_row(self, person: Person, watch_id: str) -> _Row:
        """Raise FedanswerError unless `person` owns the watch."""
        rows = await self._database.execute_statement(
            "SELECT until, last_answer_id, error_code, cursors, excluded_silos, totals_answer_id "
            "FROM watches WHERE answer_id = ? AND investigator = ?",
            watch_id,
            person.investigator,
        )
        if not rows:
            raise FedanswerError("not_found", "You have no watch of this answer.")
        return _Row(*rows[0])

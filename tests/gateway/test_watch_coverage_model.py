"""Watches with filters, exclusions, omissions, amendments, retractions and an upgrade."""

import asyncio
import sqlite3
from contextlib import closing
from datetime import UTC, date, datetime, timedelta
from itertools import count
from random import Random
from types import SimpleNamespace

import pytest

from fedanswer import Query, RefusalError, Subject
from fedanswer.member.gateway import watches as watches_module
from fedanswer.member.gateway.database import Database
from fedanswer.member.gateway.history import History
from fedanswer.member.gateway.sessions import create_person
from fedanswer.member.gateway.watches import ReadMarker, Watches, WatchRequest
from tests.gateway.watch_simulation import CLOCK_OFFSETS_S, Record, SimulatedClient

PERSON = create_person("alice")
SILOS = list(CLOCK_OFFSETS_S)
SUBJECTS = [Subject(identifiers=["5501288170"]), Subject(identifiers=["483920174"])]
WORK_LIMIT = "Too many records resemble it. Add a birth date, an identifier or dates."
LOOKUPS_USED = (
    "Numbers that are masked for their shape were not compared with it, because the query "
    "omits them or half of the daily lookups are used."
)
MIDDLE_DAY = date(2026, 7, 1)


@pytest.fixture
def client(monkeypatch):
    async def wait_for_next_second():
        simulation.time_s = int(simulation.time_s) + 1

    simulation = SimulatedClient()
    monkeypatch.setattr(watches_module, "_wait_for_next_second", wait_for_next_second)
    monkeypatch.setattr(watches_module, "time", SimpleNamespace(time=lambda: simulation.time_s))
    return simulation


@pytest.fixture
def database(tmp_path):
    with closing(Database(tmp_path, bytes(32))) as open_database:
        yield open_database


@pytest.fixture
def watches(database, client):
    return Watches(database, History(database, client), client)


def create_request(answer, **fields):
    return WatchRequest(answer.id, datetime.now(UTC).date() + timedelta(2), **fields)


@pytest.mark.parametrize("seed", range(60))
async def test_each_new_finding_is_reported_or_marked_as_not_searched(client, watches, seed):
    def change_records(silo, has_arrival_times=True):
        """Return the references and subjects that are new at `silo`."""
        records = client.records[silo]
        arrival_s = int(client.time_s + CLOCK_OFFSETS_S[silo]) * has_arrival_times
        references = [f"record-{next(serials)}" for _ in range(random.choice([0, 0, 1, 1, 5]))]
        for reference in references:
            day = MIDDLE_DAY + timedelta(random.randint(-99, 99))
            records[reference] = Record(arrival_s, day, set())
        if records and random.random() < 0.4:
            references.append(random.choice(list(records)))  # It is amended.
        findings = set()
        for reference in references:
            record, subject = records[reference], random.randrange(len(SUBJECTS))
            findings |= set() if subject in record.subjects else {(reference, subject)}
            if record.subjects and record.first_arrival_s is None:
                record.first_arrival_s = record.arrival_s
            if record.subjects:
                edited.add(reference)
            record.arrival_s, record.subjects = arrival_s, record.subjects | {subject}
        return findings

    def draw_faults():
        client.missed_silos = random.sample(SILOS, random.choice([0, 0, 1]))
        silos = random.sample(SILOS, random.choice([0, 0, 1, 3]))
        client.omissions = dict.fromkeys(silos, random.choice([WORK_LIMIT, *[LOOKUPS_USED] * 4]))

    random, serials, edited = Random(seed), count(), set()
    has_upgrade = random.random() < 0.3
    for silo in SILOS * 3:
        change_records(silo, not has_upgrade)
    client.time_s += 3600
    draw_faults()
    dates = random.choice([{}, {"since": MIDDLE_DAY}, {"until": MIDDLE_DAY}])
    excluded = random.sample(SILOS, random.choice([0, 1]))
    first = await client.ask(Query(subjects=SUBJECTS, **dates), exclude_silos=excluded)
    never_asked = excluded if random.random() < 0.3 else []
    fields = {"exclude_silos": never_asked} if never_asked else {}
    await watches.set_watch(PERSON, create_request(first, **fields))
    unreported, lost_silos = {silo: set() for silo in SILOS}, set()
    edited -= {each.reference for each in first.citations}
    shown = {(each.reference, subject) for each in first.citations for subject in each.subjects}
    for check_index in range(8):
        client.time_s += 43_200
        for silo, records in client.records.items():
            unreported[silo] |= change_records(silo, not (has_upgrade and check_index == 0))
            if records and random.random() < 0.3:
                del records[random.choice(list(records))]
            unreported[silo] = {each for each in unreported[silo] if each[0] in records}
        client.time_s += 43_200
        client.measurement = "second" if has_upgrade else "first"
        draw_faults()
        watch = await watches.check_watch(PERSON, first.id)
        for update in watch.updates:
            for change in update.changes:
                numbers = change.citations + change.edited_citations
                for citation in (update.answer.citations[number - 1] for number in numbers):
                    is_shown = any(reference == citation.reference for reference, _ in shown)
                    is_edited = citation.is_edited or is_shown
                    assert is_edited == (citation.number in change.edited_citations)
                    findings = {(citation.reference, subject) for subject in citation.subjects}
                    assert findings - shown or (citation.is_edited and citation.reference in edited)
                    edited.discard(citation.reference)  # An edit justifies only one report.
                    shown |= findings
                unreported[change.silo] -= unreported[change.silo] if change.has_more else shown
            marker = ReadMarker(update.sequence)
            watch = await watches.mark_updates_read(PERSON, marker, first.id)
        absent_silos = {*client.missed_silos, *never_asked}
        lost_silos |= {
            s for s, each in client.omissions.items() if each == WORK_LIMIT
        } - absent_silos
        marked_silos = {
            *watch.missed_silos,
            *(s for item in watch.not_searched for s in item.silos),
        }
        assert marked_silos == absent_silos | lost_silos | client.omissions.keys()
        assert {silo for silo in SILOS if unreported[silo]} <= marked_silos


async def test_schedule_checks_daily_and_an_hour_after_a_failure(client, watches, monkeypatch):
    async def advance_clock(delay_s):
        client.time_s += delay_s
        if client.time_s > start_s + 3.5 * 86_400:
            raise asyncio.CancelledError

    async def ask_or_refuse(query, **options):
        hours.append(hour := round((client.time_s - start_s) / 3600))
        if hour == 48:
            raise RefusalError("quorum_not_met", "Too few members replied")
        return await ask(query, **options)

    start_s, hours, ask = client.time_s, [], client.ask
    await watches.set_watch(PERSON, create_request(await ask(Query(subjects=SUBJECTS))))
    client.ask = ask_or_refuse
    client.records["exact"]["new"] = Record(int(start_s) + 50_000, MIDDLE_DAY, {0})
    fake_asyncio = SimpleNamespace(**vars(asyncio) | {"sleep": advance_clock})
    monkeypatch.setattr(watches_module, "asyncio", fake_asyncio)
    with pytest.raises(asyncio.CancelledError):
        await watches.run_schedule()
    [watch] = await watches.list_watches(PERSON)
    assert (hours, len(watch.updates)) == ([24, 24, 48, 49, 49, 73, 73], 1)


async def test_check_that_cannot_be_saved_has_an_error_code(client, watches, database):
    first = await client.ask(Query(subjects=SUBJECTS))
    await watches.set_watch(PERSON, create_request(first))
    await database.execute_statement("PRAGMA query_only = ON")
    with pytest.raises(sqlite3.Error):
        await watches.check_watch(PERSON, first.id)
    assert [each.error_code for each in await watches.list_watches(PERSON)] == ["storage_failed"]
    await database.execute_statement("PRAGMA query_only = OFF")
    assert (await watches.check_watch(PERSON, first.id)).error_code is None


async def test_request_id_is_remembered_while_the_disk_is_full(client, database):
    history, answer = History(database, client), await client.ask(Query(subjects=SUBJECTS))
    await database.execute_statement("PRAGMA query_only = ON")
    await history.add_answer(answer, "digest")
    assert await history.find_answer(PERSON, "digest") == answer


async def test_unexpected_error_of_a_check_is_no_all_clear(client, watches):
    first = await client.ask(Query(subjects=SUBJECTS))
    await watches.set_watch(PERSON, create_request(first))
    client.ask = None
    with pytest.raises(TypeError):
        await watches.check_watch(PERSON, first.id)
    assert [each.error_code for each in await watches.list_watches(PERSON)] == ["internal_error"]


async def test_stale_member_is_listed_only_while_it_is_stale(client, watches):
    first = await client.ask(Query(subjects=SUBJECTS))
    await watches.set_watch(PERSON, create_request(first))
    for stale_silos in (["slow"], []):
        client.stale_silos = stale_silos
        watch = await watches.check_watch(PERSON, first.id)
        assert watch.stale_silos == [silo for each in watch.not_searched for silo in each.silos]
        assert (watch.stale_silos, watch.updates) == (stale_silos, [])

"""Watches against simulated members with skewed clocks, outages and retractions."""

from contextlib import closing
from datetime import UTC, date, datetime, timedelta
from itertools import count
from random import Random

import pytest

from fedanswer import Query, Subject
from fedanswer.member.gateway import watches as watches_module
from fedanswer.member.gateway.database import Database
from fedanswer.member.gateway.history import History
from fedanswer.member.gateway.sessions import create_person
from fedanswer.member.gateway.watches import ReadMarker, Watches, WatchRequest
from tests.gateway.watch_simulation import CLOCK_OFFSETS_S, Record, SimulatedClient

PERSON = create_person("alice")


@pytest.mark.parametrize("seed", range(20))
async def test_each_arrival_is_reported_once_or_announced(tmp_path, monkeypatch, seed):
    async def wait_for_next_second():
        client.time_s = int(client.time_s) + 1

    def draw_day():
        return date.min + timedelta(int(random.random() * 3_000_000))

    def import_records(silo, record_count):
        references = {f"record-{next(serials)}" for _ in range(record_count)}
        arrival_s = int(client.time_s + CLOCK_OFFSETS_S[silo])
        client.records[silo] |= {
            each: Record(arrival_s, draw_day(), {0}) for each in sorted(references)
        }
        return references

    monkeypatch.setattr(watches_module, "_wait_for_next_second", wait_for_next_second)
    random, serials, client = Random(seed), count(), SimulatedClient()
    unreported = {silo: set() for silo in CLOCK_OFFSETS_S}
    announced = {silo: set() for silo in CLOCK_OFFSETS_S}
    for silo in CLOCK_OFFSETS_S:
        import_records(silo, random.choice([0, 2, 5, 12]))
    client.time_s += 3600
    first = await client.ask(Query(subjects=[Subject(identifiers=["5501288170"])]))
    # For a minute after an answer that could not show all, a slow clock's arrivals count as those.
    is_truncated = len(client.records["slow"]) > 3
    with closing(Database(tmp_path, bytes(32))) as database:
        watches = Watches(database, History(database, client), client)
        await watches.set_watch(PERSON, WatchRequest(first.id, datetime.now(UTC).date()))
        for _ in range(10):
            for delay_s in (5, random.choice([130, 86_400])):
                client.time_s += delay_s
                for silo in CLOCK_OFFSETS_S:
                    references = import_records(silo, random.choice([0, 0, 0, 1, 1, 5]))
                    is_covered = silo == "slow" and delay_s == 5 and is_truncated
                    (announced if is_covered else unreported)[silo] |= references
            for silo, records in client.records.items():
                if records and random.random() < 0.3:
                    del records[reference := random.choice(list(records))]
                    unreported[silo].discard(reference)
            client.missed_silos = random.sample(list(CLOCK_OFFSETS_S), random.choice([0, 0, 1]))
            watch = await watches.check_watch(PERSON, first.id)
            is_truncated &= "slow" in client.missed_silos
            for update in watch.updates:
                for change in update.changes:
                    silo, citations = change.silo, update.answer.citations
                    shown = {citations[number - 1].reference for number in change.citations}
                    assert shown <= unreported[silo] | (
                        set() if silo == "exact" else announced[silo]
                    )
                    unreported[silo] -= shown
                    announced[silo] -= shown
                    if change.has_more:
                        assert unreported[silo] or silo != "exact"
                        announced[silo] |= unreported[silo]
                        unreported[silo].clear()
                        is_truncated |= silo == "slow"
                await watches.mark_updates_read(PERSON, ReadMarker(update.sequence), first.id)
            assert watch.missed_silos == client.missed_silos
            assert {silo for silo in unreported if unreported[silo]} <= {*client.missed_silos}

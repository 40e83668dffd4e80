"""Cases, shares, watches and screenings with concurrent moves, a full disk and lost answers."""

import asyncio
import errno
import os
import threading
from contextlib import closing
from datetime import UTC, date, datetime, timedelta
from itertools import count
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedanswer import Query, RefusalError, Subject
from fedanswer.member.gateway import history as history_module
from fedanswer.member.gateway import screenings as screenings_module
from fedanswer.member.gateway import watches as watches_module
from fedanswer.member.gateway import write_journal
from fedanswer.member.gateway.database import Database
from fedanswer.member.gateway.history import CaseAssignment, History, HistoryQuery, HistorySearch
from fedanswer.member.gateway.people import People
from fedanswer.member.gateway.questions import Ask, Questions
from fedanswer.member.gateway.screenings import ResumeRequest, ScreeningRequest, Screenings
from fedanswer.member.gateway.sessions import create_person
from fedanswer.member.gateway.shares import ShareRequest, Shares
from fedanswer.member.gateway.watches import ReadMarker, Watches, WatchRequest
from tests.gateway.watch_simulation import CLOCK_OFFSETS_S, Record, SimulatedClient
from tests.support import expect_error, wait_until

ALICE, BOB = map(create_person, ["alice", "bob"])
QUERY = Query(subjects=[Subject(identifiers=["5501288170"])])
LIST = ScreeningRequest(file_name="list.csv", content=b"account\n5501288170\n5501288171")


class Gateway:
    """The gateway's services on one database, which `restart` opens again."""

    def __init__(self, directory):
        self._directory, self.client = directory, SimulatedClient()
        self._open(bytes(32))

    def _open(self, seed):
        self.database = Database(self._directory, seed)
        self.history, self.people = History(self.database, self.client), People(self.database)
        self.shares = Shares(self.database, self.history, self.people)
        self.watches = Watches(self.database, self.history, self.client)
        self.screenings = Screenings(self.database, self.history, self.client)

    async def restart(self, seed=bytes(32)):
        await self.screenings.close()
        self.close()
        self._open(seed)

    def close(self):
        self.database.close()

    async def set_disk_full(self, is_full):
        await self.database.execute_statement(f"PRAGMA query_only = {is_full}")

    async def ask_question(self, case_reference="FR-1", request_digest=None):
        self.client.time_s += 1
        answer = await self.client.ask(QUERY, case_reference=case_reference)
        await self.history.add_answer(answer, request_digest)
        return answer.id

    async def add_watch(self):
        answer_id, until = await self.ask_question(), datetime.now(UTC).date() + timedelta(2)
        await self.watches.set_watch(ALICE, WatchRequest(answer_id, until))
        return answer_id

    async def check_watch(self, watch_id, arrival=None):
        self.client.time_s += 3600
        if arrival:
            self.client.records["exact"][arrival] = Record(int(self.client.time_s), date.max, {0})
        self.client.time_s += 3600
        return await self.watches.check_watch(ALICE, watch_id)

    async def share_case(self, answer_id):
        await self.people.record_person(BOB)
        await self.shares.add_share(ALICE, ShareRequest("bob", "case"), answer_id)

    async def move_answer(self, answer_id, case_reference):
        await self.history.set_case(ALICE, CaseAssignment(case_reference), answer_id)

    async def list_case_ids(self, answer_id):
        answers, unreadable_ids = await self.history.fetch_case(ALICE, answer_id)
        return {answer.id for answer in answers}, unreadable_ids

    async def list_shared_ids(self):
        page = await self.history.search_history(BOB, HistorySearch())
        return {answer.id for answer in page.answers}

    async def run_screening(self, request=LIST):
        return await wait_for_screening(await self.screenings.start_screening(ALICE, request))


async def wait_for_screening(status):
    await asyncio.to_thread(wait_until, lambda: status.state != "running")
    return status


@pytest.fixture
async def gateway(tmp_path, monkeypatch):
    monkeypatch.setattr(history_module, "derive_record_key", lambda *_: bytes(32))
    monkeypatch.setattr(watches_module, "_wait_for_next_second", lambda: asyncio.sleep(0))
    with closing(Gateway(tmp_path)) as services:
        yield services
        await services.screenings.close()


@pytest.mark.parametrize("seed", range(10))
async def test_share_stays_with_its_case_during_concurrent_moves(gateway, seed):
    random = Random(seed)
    answer_ids = [await gateway.ask_question("shared") for _ in range(5)]
    await gateway.ask_question("private")
    await gateway.share_case(random.choice(answer_ids))
    remaining_id, *moved_ids = random.sample(answer_ids, len(answer_ids))
    await asyncio.gather(*(gateway.move_answer(each, "private") for each in moved_ids))
    assert await gateway.list_shared_ids() == {remaining_id}


async def test_share_does_not_follow_an_answer_that_moves_while_it_is_added(gateway):
    async def move_after_read(answer):
        gateway.history.read_case_reference = read_case_reference
        reference = await read_case_reference(answer)
        await gateway.move_answer(answer.id, "private")
        return reference

    answer_id, _ = await gateway.ask_question("shared"), await gateway.ask_question("private")
    read_case_reference = gateway.history.read_case_reference
    gateway.history.read_case_reference = move_after_read
    with expect_error("conflict"):
        await gateway.share_case(answer_id)
    assert await gateway.list_shared_ids() == set()


async def test_check_after_a_new_profile_keeps_the_share_of_its_case(gateway):
    await gateway.check_watch(watch_id := await gateway.add_watch())
    await gateway.share_case((await gateway.history.fetch_case(ALICE, watch_id)).answers[0].id)
    await gateway.restart(b"n" * 32)
    await gateway.check_watch(watch_id)
    assert watch_id in await gateway.list_shared_ids()


_SLOW_CLOCK = pytest.mark.xfail(strict=True, reason="The edit's time precedes the first answer")


@pytest.mark.parametrize(
    ("silo", "check_count", "delay_s"),
    [
        *((silo, count, 120) for silo in CLOCK_OFFSETS_S for count in (0, 1)),
        ("slow", 1, 5),
        pytest.param("slow", 0, 5, marks=_SLOW_CLOCK),
    ],
)
async def test_edit_of_a_shown_record_is_reported_once(gateway, silo, check_count, delay_s):
    client = gateway.client
    client.records[silo]["shown"] = record = Record(int(client.time_s) - 3600, date.max, {0})
    watch_id = await gateway.add_watch()
    for _ in range(check_count):
        await gateway.check_watch(watch_id)
    record.first_arrival_s = record.arrival_s
    record.arrival_s = int(client.time_s) + delay_s + CLOCK_OFFSETS_S[silo]
    await gateway.check_watch(watch_id)
    updates = (await gateway.check_watch(watch_id)).updates
    assert [change.edited_citations for each in updates for change in each.changes] == [[1]]


async def test_watch_takes_its_checks_to_its_new_case(gateway):
    other_id, watch_id = await gateway.ask_question(), await gateway.add_watch()
    for arrival in ("first", "second"):
        await gateway.check_watch(watch_id, arrival)
    expected_ids = (await gateway.list_case_ids(watch_id))[0] - {other_id}
    await gateway.move_answer(watch_id, "FR-2")
    assert len(expected_ids) == 5
    assert await gateway.list_case_ids(watch_id) == (expected_ids, [])
    assert await gateway.list_case_ids(other_id) == ({other_id}, [])


@pytest.mark.parametrize("case_reference", ["FR-2", ""])
@pytest.mark.parametrize("question_index", range(3))
async def test_watch_that_moves_during_a_check_leaves_no_answer_in_its_former_case(
    gateway, question_index, case_reference
):
    async def move_during_question(*arguments, **options):
        answer = await ask(*arguments, **options)
        if next(question_indexes) == question_index:
            await gateway.move_answer(watch_id, case_reference)
        return answer

    other_id, watch_id = await gateway.ask_question(), await gateway.add_watch()
    await gateway.share_case(other_id)
    await gateway.check_watch(watch_id)
    ask, question_indexes = gateway.client.ask, count()
    gateway.client.ask = move_during_question
    [update] = (await gateway.check_watch(watch_id, "arrival")).updates
    assert next(question_indexes) > question_index
    assert await gateway.list_case_ids(other_id) == ({other_id}, [])
    assert await gateway.list_shared_ids() == {other_id}
    assert await gateway.history.read_case_reference(update.answer) == case_reference


async def test_request_from_a_replaced_check_follows_its_watch(gateway):
    await gateway.check_watch(watch_id := await gateway.add_watch())
    [totals_id] = (await gateway.list_case_ids(watch_id))[0] - {watch_id}
    await gateway.check_watch(watch_id)
    assert await gateway.history.find_current_cases(ALICE, {(totals_id, "FR-1")}) == {}
    await gateway.move_answer(watch_id, "FR-2")
    cases = await gateway.history.find_current_cases(ALICE, {(totals_id, "FR-1")})
    assert cases == {(totals_id, "FR-1"): "FR-2"}
    assert await gateway.history.list_discarded_ids([watch_id]) == [totals_id]


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_answer_joins_its_case_once_the_disk_has_space(gateway, is_restarted):
    first_id = await gateway.ask_question()
    await gateway.set_disk_full(True)
    answer_id = await gateway.ask_question(request_digest="digest")
    with expect_error("storage_failed"):
        await gateway.list_case_ids(first_id)
    with expect_error("storage_failed"):
        await gateway.history.list_history(ALICE, HistoryQuery())
    await gateway.set_disk_full(False)
    if is_restarted:
        await gateway.restart()
    assert await gateway.list_case_ids(first_id) == ({first_id, answer_id}, [])
    assert (await gateway.history.find_answer(ALICE, "digest")).id == answer_id


async def test_answer_joins_its_case_after_a_stop_on_a_full_disk(gateway):
    first_id = await gateway.ask_question()
    await gateway.set_disk_full(True)
    answer_ids = {await gateway.ask_question(request_digest=digest) for digest in "ab"}
    await gateway.restart(b"n" * 32)
    assert await gateway.list_case_ids(first_id) == ({first_id, *answer_ids}, [])
    assert (await gateway.history.find_answer(ALICE, "a")).id in answer_ids


async def test_full_disk_refuses_questions_before_it_would_lose_their_entries(gateway, monkeypatch):
    def write_within_file(descriptor, content, offset):
        if offset + len(content) > os.fstat(descriptor).st_size:
            raise OSError(errno.ENOSPC, "No space left on device")
        return write_bytes(descriptor, content, offset)

    async def ask_question():
        client = SimpleNamespace(ask=lambda question, **each: gateway.client.ask(question, **each))
        questions = Questions(gateway.database, gateway.history, client)
        return (await questions.ask_question(ALICE, Ask(QUERY, case_reference="FR-1"))).id

    monkeypatch.setattr(write_journal, "RESERVED_BYTES", 2**14)
    write_bytes = os.pwrite
    os.ftruncate(gateway.database._journal._descriptor, write_journal.RESERVED_BYTES)
    monkeypatch.setattr(os, "pwrite", write_within_file)
    answer_ids = [await ask_question()]
    await gateway.set_disk_full(True)
    with expect_error("storage_failed"):
        for _ in range(200):
            answer_ids.append(await ask_question())
    assert len(gateway.client.answers) == len(answer_ids) > 20
    await gateway.restart()
    answer_ids.append(await ask_question())
    assert await gateway.list_case_ids(answer_ids[0]) == (set(answer_ids), [])


async def test_screening_stops_on_a_full_disk_and_resumes_uncharged(gateway):
    async def ask_on_full_disk(query, **options):
        await gateway.set_disk_full(True)
        return await ask(query, **options)

    ask, gateway.client.ask = gateway.client.ask, ask_on_full_disk
    status = await gateway.run_screening()
    assert (status.state, status.error.code) == ("stopped", "storage_failed")
    await gateway.set_disk_full(False)
    await gateway.restart()
    assert not (await gateway.screenings.get_screening(ALICE, status.id)).has_finished
    status = await gateway.run_screening(replace(LIST, screening_id=status.id))
    assert (status.state, len(gateway.client.answers)) == ("finished", 1)
    await gateway.restart()
    assert (await gateway.screenings.get_screening(ALICE, status.id)).has_finished


async def test_lost_answer_is_named_until_it_returns(gateway, monkeypatch):
    monkeypatch.setattr(history_module, "REINDEX_INTERVAL_S", 0)
    first_id, lost_id = await gateway.ask_question(), await gateway.ask_question()
    gateway.client.lost_ids.add(lost_id)
    for seed in (bytes(32), b"n" * 32):
        await gateway.restart(seed)
        page = await gateway.history.search_history(ALICE, HistorySearch())
        assert ([each.id for each in page.answers], page.unreadable_ids) == ([first_id], [lost_id])
        assert await gateway.list_case_ids(first_id) == ({first_id}, [lost_id])
    gateway.client.lost_ids.clear()
    assert await gateway.list_case_ids(first_id) == ({first_id, lost_id}, [])


async def test_share_of_a_lost_answer_stays_with_its_case_after_new_profiles(gateway):
    moved_id, kept_id, lost_id = [await gateway.ask_question() for _ in range(3)]
    await gateway.ask_question("private")
    await gateway.share_case(lost_id)
    gateway.client.lost_ids.add(lost_id)
    for seeds in ([b"a"], [b"b", b"c"]):
        for seed in seeds:
            await gateway.restart(seed * 32)
        assert len(await gateway.shares.list_case_shares(ALICE, kept_id)) == 1
        await gateway.move_answer(moved_id, "private")
        assert await gateway.list_shared_ids() == {kept_id}
        assert await gateway.list_case_ids(kept_id) == ({kept_id}, [lost_id])
        assert (await gateway.list_case_ids(moved_id))[1] == []


async def test_share_of_a_lost_answer_does_not_follow_one_that_returns_and_moves(
    gateway, monkeypatch
):
    moved_id, lost_id = await gateway.ask_question(), await gateway.ask_question()
    await gateway.share_case(lost_id)
    gateway.client.lost_ids = {moved_id, lost_id}
    monkeypatch.setattr(history_module, "REINDEX_INTERVAL_S", 3600)
    await gateway.restart(b"n" * 32)
    assert await gateway.list_shared_ids() == set()
    gateway.client.lost_ids = {lost_id}
    await gateway.move_answer(moved_id, "private")
    await gateway.restart(b"n" * 32)
    assert await gateway.list_shared_ids() == set()


async def test_outage_is_no_loss(gateway):
    watch_id = await gateway.add_watch()
    gateway.client.fetch_error = RefusalError("unavailable", "No aggregator responded in time")
    with expect_error("unavailable"):
        await gateway.history.search_history(ALICE, HistorySearch())
    with expect_error("unavailable"):
        await gateway.watches.list_watches(ALICE)
    gateway.client.fetch_error = None
    assert (await gateway.check_watch(watch_id)).error_code is None


async def test_watch_names_what_was_lost_and_checks_again(gateway):
    watch_id, lost_watch_id = await gateway.add_watch(), await gateway.add_watch()
    earlier = await gateway.check_watch(watch_id, "first")
    [update] = earlier.updates
    gateway.client.lost_ids = gateway.client.answers.keys() - {watch_id}
    lost, watch = await gateway.watches.list_watches(ALICE)
    assert (lost.answer_id, lost.error_code) == (lost_watch_id, "answer_unreadable")
    assert (watch.error_code, watch.unreadable_updates) == ("answer_unreadable", [update.sequence])
    assert (watch.checked_at, watch.missed_silos) == (earlier.checked_at, [])
    await gateway.watches.mark_updates_read(ALICE, ReadMarker(update.sequence), watch_id)
    watch = await gateway.check_watch(watch_id, "second")
    assert (watch.error_code, watch.unreadable_updates) == (None, [])
    assert [each.reference for each in watch.updates[0].answer.citations] == ["second"]


async def test_screening_asks_the_subjects_of_a_lost_answer_again(gateway):
    status = await gateway.run_screening()
    gateway.client.lost_ids = set(gateway.client.answers)
    assert await gateway.screenings.list_screenings(ALICE) == [status]
    status = await gateway.run_screening(replace(LIST, screening_id=status.id))
    assert (status.state, len(gateway.client.answers)) == ("finished", 2)


async def test_screening_continues_after_its_excluded_member_has_left(gateway):
    gateway.client.missed_silos = ["slow"]
    status = await gateway.run_screening(replace(LIST, exclude_silos=["fast"]))
    del gateway.client.records["fast"]
    gateway.client.missed_silos, gateway.client.policy_version = [], 2
    await gateway.screenings.repeat_missed(ALICE, ResumeRequest(), status.id)
    await wait_for_screening(status)
    assert (status.state, status.missed_count) == ("finished", 0)
    status = await gateway.run_screening(replace(LIST, exclude_silos=["misspelled"]))
    assert status.error.code == "unknown_silo"


async def test_member_that_joins_during_a_screening_has_missed_the_earlier_subjects(gateway):
    async def ask_and_add_member(query, **options):
        answer = await ask(query, **options)
        gateway.client.records["new"], gateway.client.policy_version = {}, 2
        return answer

    ask, gateway.client.ask = gateway.client.ask, ask_and_add_member
    content = "\n".join(["account", *map(str, range(9100000000, 9100000070))]).encode()
    status = await gateway.run_screening(replace(LIST, content=content))
    assert (status.missed_count, status.missed_silos) == (64, ["new"])
    await gateway.screenings.repeat_missed(ALICE, ResumeRequest(), status.id)
    assert (await wait_for_screening(status)).missed_count == 0


async def test_long_list_delays_no_other_person(gateway, monkeypatch):
    def read_slowly(content, options):
        if options.file_name == "long.csv":
            is_read.wait()
        return read_list(content, options)

    is_read, read_list = threading.Event(), screenings_module._read_list
    monkeypatch.setattr(screenings_module, "_read_list", read_slowly)
    request = replace(LIST, file_name="long.csv")
    slow_preview = asyncio.create_task(gateway.screenings.preview_list(ALICE, request))
    try:
        await asyncio.sleep(0)
        preview = await asyncio.wait_for(gateway.screenings.preview_list(BOB, LIST), 60)
        assert preview.subject_count == 2
    finally:
        is_read.set()
        await slow_preview

"""The release path over a real collection and release log, with the network replaced."""

import asyncio
import errno
import math
import threading
import time
from contextlib import closing
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.reply_records import decode_reply
from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.fanout import REPLY_HEADER, FanoutKind
from fedanswer.common.protocol.replies import ReplyTable
from fedanswer.member.silo.record_log import RecordLog
from fedanswer.member.silo.release import calls, releasing
from fedanswer.member.silo.release.batch_queue import BatchQueue
from fedanswer.member.silo.release.budgets import Budgets
from fedanswer.member.silo.release.gate import Gate
from fedanswer.member.silo.release.inline_budget import InlineBudget
from fedanswer.member.silo.release.log import read_releases
from fedanswer.member.silo.release.releasing import WORKER_THREAD_COUNT, Recipient, Releaser
from tests.consortium import MEASUREMENT, MemoryConsortium
from tests.index.support import create_plan, get_document_ids, open_collection
from tests.silo.batches import ALICE, create_batch, receive_batch
from tests.support import wait_until

HIT, MISS = "4155550134", "2125550199"
MAX_QUEUED_BATCHES = 4
NOW_S = 1_800_000_000.0  # Fixed, so that no test crosses midnight.


class Harness:
    """Stands in for the link to an aggregator."""

    queued_bytes = 0

    def __init__(self, collection, log, log_directory):
        self.is_open, self.roots = True, {}
        self.collection = collection
        self.log = log
        self.consortium = MemoryConsortium()
        self.gate = Gate(self.consortium.chain, 10**6, time.monotonic())
        self.gate.is_recovering = False
        self.releaser = Releaser(
            collection,
            log,
            self.gate,
            InlineBudget(is_enabled=False),
            MAX_QUEUED_BATCHES,
            lambda: self._commits_top_ups and self.commit_top_up(),
        )
        self._log_directory = log_directory
        self._pending, self.sent_kinds = {}, []
        self.set_limit(10**6)

    def set_limit(self, limit, commits_top_ups=False):
        self._commits_top_ups = commits_top_ups
        limits = {"investigator_limit": limit, "member_limit": 10**9}
        self.releaser.quota = Budgets(
            b"boot", [], chain=self.consortium.chain, now_s=NOW_S, **limits
        )
        self.commit_top_up()

    def commit_top_up(self):
        if top_up := self.releaser.quota.create_top_up():
            self.releaser.quota.commit_top_up(top_up)
            self.releaser.resume_reserved_jobs()

    def submit_batch(self, batch):
        batch, search = receive_batch(replace(batch, batch_id=len(self._pending)))
        future = asyncio.get_running_loop().create_future()
        self._pending[batch.batch_id] = future, search.plans
        self.releaser.handle_batch(Recipient(self, MEASUREMENT), self.roots, batch, search)
        return future

    def ask(self, *questions, **fields):
        return self.submit_batch(create_batch(*questions, **fields))

    def send(self, kind, payload):
        self.sent_kinds.append(kind)
        if kind != FanoutKind.REPLY:
            return
        future, plans = self._pending[REPLY_HEADER.unpack_from(payload)[0]]
        cell_size = ReplyTable(plans.size_classes, plans.top_k, np.ones(1, bool)).get_size(
            0, len(plans.plans)
        )
        assert len(payload) == REPLY_HEADER.size + cell_size
        future.set_result(decode_reply(plans, payload[REPLY_HEADER.size :]))

    def get_usage(self):
        return self.releaser.quota.get_usage(NOW_S)

    def read_releases(self):
        return list(read_releases(self._log_directory, -math.inf, math.inf))


class BlockedMethod:
    """Holds the first `call_count` calls of a method after they have computed their results."""

    def __init__(self, owner, name, call_count=1):
        self._method = getattr(owner, name)
        self._slots = threading.Semaphore(call_count)
        self._entered = threading.Semaphore(0)
        self.released = threading.Event()
        setattr(owner, name, self)

    def __call__(self, *arguments):
        result = self._method(*arguments)
        if self._slots.acquire(blocking=False):
            self._entered.release()
            self.released.wait(60)
        return result

    async def wait_for_call(self):
        assert await asyncio.to_thread(self._entered.acquire, timeout=60)


@pytest.fixture
async def harness(tmp_path, monkeypatch):
    log_directory = tmp_path / "releases"
    with (
        open_collection(tmp_path / "documents") as collection,
        closing(RecordLog(log_directory)) as log,
    ):
        collection.add_documents([Document(str(n), f"Call {n} came from {HIT}.") for n in range(4)])
        monkeypatch.setattr(time, "time", lambda: NOW_S)
        harness = Harness(collection, log, log_directory)
        yield harness
        await harness.releaser.close()


@pytest.fixture
def is_behind(monkeypatch):
    monkeypatch.setattr(releasing, "BACKLOG_INTERVAL_S", math.inf)


def assert_is_blank(reply, outcome):
    assert set(reply["outcomes"].tolist()) == {outcome}
    assert not reply["texts"].any()
    assert not reply["subject_grades"].any()


async def test_real_passages_are_charged_and_logged_before_the_reply(harness):
    reply = await harness.ask(HIT, MISS, purposes=["case 7", "case 8"])
    assert reply["outcomes"].tolist() == [Outcome.CONTRIBUTED] * 2
    assert harness.get_usage() == {ALICE: 3}
    hit, miss = harness.read_releases()
    assert hit.references == [row.tobytes().hex() for row in reply["references"][0]]
    assert (hit.investigator, hit.purpose, hit.measurement) == ("alice", "case 7", MEASUREMENT)
    assert (miss.purpose, miss.references) == ("case 8", [])


@pytest.mark.parametrize("text", ["Zoë", "x" * 31, "x" * 32, "é" * 200])
async def test_askers_and_purposes_of_any_encoding_are_charged_and_logged(harness, text):
    askers = [f"bank-1/{text}{index}" for index in range(17)]
    await harness.ask(*[HIT] * 17, askers=askers, purposes=[text] * 17)
    assert harness.get_usage() == dict.fromkeys(askers, 3)
    releases = [(f"{r.member}/{r.investigator}", r.purpose) for r in harness.read_releases()]
    assert releases == [(asker, text) for asker in askers]


async def test_query_that_loses_the_race_for_the_limit_reveals_nothing(harness):
    replies = []
    for question in (HIT, MISS):
        harness.set_limit(5)
        pending = harness.ask(HIT, question, HIT, askers=[ALICE, ALICE, "bank-1/bob"])
        await asyncio.to_thread(wait_until, lambda: harness.releaser.quota.is_top_up_due)
        await asyncio.sleep(0.05)
        assert not pending.done()
        harness.commit_top_up()
        replies.append(await pending)
    expected = [Outcome.CONTRIBUTED, Outcome.LIMIT_EXCEEDED, Outcome.CONTRIBUTED]
    assert replies[0]["outcomes"].tolist() == expected
    assert replies[0] == replies[1]


async def test_retraction_during_the_search_is_applied_at_release(harness):
    retracted_ids = get_document_ids(harness.collection, await harness.ask(HIT))
    search = BlockedMethod(harness.collection, "run_search")
    pending = harness.ask(HIT)
    await search.wait_for_call()
    harness.collection.retract_documents(retracted_ids)
    await harness.releaser.wait_for_releases()
    search.released.set()
    assert get_document_ids(harness.collection, await pending) == [*set("0123") - {*retracted_ids}]
    assert harness.get_usage() == {ALICE: 4}


async def test_acknowledgment_waits_for_a_reply_that_passed_its_last_check(harness):
    append = BlockedMethod(harness.log, "append_records")
    pending = harness.ask(HIT)
    await append.wait_for_call()
    asyncio.get_running_loop().call_later(0.05, append.released.set)
    await harness.releaser.wait_for_releases()
    assert pending.done()


async def test_pause_stops_a_search_in_progress_from_releasing(harness):
    search = BlockedMethod(harness.collection, "run_search")
    pending = harness.ask(HIT)
    await search.wait_for_call()
    harness.gate.is_paused = True
    search.released.set()
    assert_is_blank(await pending, Outcome.PAUSED)
    assert_is_blank(await harness.ask(HIT), Outcome.PAUSED)
    assert harness.get_usage() == {}


@pytest.mark.parametrize("method_name", ["run_search", "append_records"])
@pytest.mark.parametrize("change", [{"is_suspended": True}, {"signing_key": bytes(32)}, {}])
async def test_new_policy_stops_a_batch_in_progress_only_if_it_revokes_an_asker(
    harness, method_name, change
):
    method = BlockedMethod(
        harness.collection if method_name == "run_search" else harness.log, method_name
    )
    pending, chain = harness.ask(HIT), harness.consortium.chain
    await method.wait_for_call()
    members = [replace(m, **change) if m.name == "bank-1" else m for m in chain.current.members]
    chain.extend([harness.consortium.sign_successor(overrides={"members": tuple(members)})])
    harness.gate.handle_policy_change(time.monotonic())
    method.released.set()
    for reply in (await pending, await harness.ask(HIT)):
        if change:
            assert_is_blank(reply, Outcome.POLICY_MISMATCH)
    assert harness.get_usage() == ({} if change else {ALICE: 6})


async def test_burst_without_hits_reserves_one_block(harness):
    harness.set_limit(60)
    harness.ask(*[MISS] * 20, timeout_s=0.5)
    top_up = await asyncio.to_thread(wait_until, harness.releaser.quota.create_top_up)
    assert top_up.entries[0].accounts[ALICE].reserved_count == 3


async def test_reply_whose_top_up_never_commits_expires_and_costs_nothing(harness):
    harness.set_limit(60)
    assert_is_blank(await harness.ask(HIT, HIT, timeout_s=0.2), Outcome.EXPIRED)
    assert harness.get_usage() == {}
    assert not harness.read_releases()


@pytest.mark.parametrize("limit", [60, 10**6])
async def test_only_a_reply_that_waits_for_its_top_up_is_deferred(harness, limit):
    harness.set_limit(limit, commits_top_ups=True)
    await harness.ask(HIT, HIT)
    assert harness.sent_kinds.count(FanoutKind.DEFERRAL) == (limit == 60)


async def test_acknowledgment_waits_for_a_reply_that_waits_for_its_top_up(harness):
    harness.set_limit(60)
    pending = harness.ask(HIT, HIT)
    await asyncio.to_thread(wait_until, lambda: harness.releaser.quota.is_top_up_due)
    asyncio.get_running_loop().call_later(0.05, harness.commit_top_up)
    await harness.releaser.wait_for_releases()
    assert pending.result()["kinds"].all()


async def test_truncated_failed_and_expired_searches_differ_and_cost_nothing(harness):
    search = harness.collection.run_search
    harness.collection.run_search = lambda plans, _: search(plans, 0)
    assert_is_blank(await harness.ask(HIT), Outcome.TRUNCATED)
    harness.collection.run_search = mock.Mock(side_effect=ValueError)
    assert_is_blank(await harness.ask(HIT), Outcome.FAILED)
    assert_is_blank(await harness.ask(HIT, timeout_s=0), Outcome.EXPIRED)
    assert_is_blank(await harness.ask(HIT, timestamp_s=NOW_S - 61), Outcome.EXPIRED)
    assert harness.get_usage() == {}


async def test_guess_past_the_lookup_limit_reveals_nothing_and_is_logged(harness):
    harness.collection.add_documents([Document("ssn", "Her SSN is 536-22-8174.")])
    consortium = harness.consortium
    consortium.chain.extend([consortium.sign_successor(overrides={"investigator_lookup_limit": 2})])
    right, wrong = "SSN 536-22-8174", "SSN 536-22-8175"
    pending = harness.ask(right, wrong)
    await asyncio.sleep(0.05)
    assert not pending.done()
    harness.commit_top_up()
    assert (await pending)["kinds"].any(axis=1).tolist() == [True, False]
    replies = [await harness.ask(question) for question in (right, wrong)]
    assert_is_blank(replies[0], Outcome.LOOKUP_LIMIT_EXCEEDED)
    assert replies[0] == replies[1]
    assert harness.read_releases()[-1].outcome == "lookup_limit_exceeded"
    assert (await harness.ask(HIT))["kinds"].all()


async def test_retraction_during_the_search_removes_an_uncited_and_an_excluded_record(harness):
    accounts = [f"48392017{number}" for number in range(5)]
    harness.collection.add_documents([Document(a, f"Account {a} is closed.") for a in accounts])
    subjects = [f"account:{account}" for account in accounts]
    plans = [create_plan(subjects=subjects[:4]), create_plan(subjects=[f"{subjects[4]} & -closed"])]
    for plan in plans:
        first = await harness.ask(MISS, plans=[plan])
        [release] = harness.read_releases()[-1:]
        [uncited] = set(release.findings) - set(release.references)
        search = BlockedMethod(harness.collection, "run_search")
        pending = harness.ask(MISS, plans=[plan])
        await search.wait_for_call()
        collection = harness.collection
        collection.retract_documents(collection.resolve_references([bytes.fromhex(uncited)]))
        search.released.set()
        assert np.count_nonzero((await pending)["subject_grades"]) == np.count_nonzero(
            first["kinds"]
        )
        assert set(harness.read_releases()[-1].findings) == set(release.references)


async def test_repeats_of_a_call_are_logged_and_waived_three_times(harness):
    batch = create_batch(f"{HIT} or SSN 536-22-8174")
    replies = [await harness.submit_batch(batch) for _ in range(5)]
    assert all(reply == replies[0] for reply in replies)
    assert [item.is_waived for item in harness.read_releases()] == [False, True, True, True, False]
    assert harness.get_usage() == {ALICE: 6}
    assert harness.releaser.quota.get_lookup_usage(NOW_S) == {ALICE: 2}


@pytest.mark.usefixtures("is_behind")
@pytest.mark.parametrize("order", ["sequential", "reversed", "one batch", "backlog"])
async def test_repeat_is_not_refused_for_its_own_charge(harness, order):
    harness.set_limit(3, commits_top_ups=True)
    batch = create_batch(HIT)
    if order == "sequential":
        replies = [await harness.submit_batch(batch) for _ in range(2)]
    elif order == "backlog":
        harness.releaser._inline_budget.admit_work = lambda *_: True
        replies = await asyncio.gather(*(harness.submit_batch(batch) for _ in range(3)))
    elif order == "reversed":
        search = BlockedMethod(harness.collection, "run_search")
        first = harness.submit_batch(batch)
        await search.wait_for_call()
        replies = [await harness.submit_batch(batch)]
        search.released.set()
        replies.append(await first)
    else:
        replies = [await harness.ask(HIT, HIT, call_ids=batch.call_ids * 2)]
    assert all(reply["kinds"].all() for reply in replies)
    assert harness.get_usage() == {ALICE: 3}
    assert_is_blank(await harness.ask(HIT), Outcome.LIMIT_EXCEEDED)


@pytest.mark.parametrize("change", ["plan", "asker", "text", "document", "time", "refund"])
async def test_repeat_that_differs_from_its_charge_is_charged(harness, monkeypatch, change):
    batch = create_batch(HIT)
    if change == "refund":
        with mock.patch("os.pwrite", side_effect=OSError(errno.ENOSPC, "No space")):
            assert_is_blank(await harness.submit_batch(batch), Outcome.FAILED)
        await harness.ask(HIT)
    else:
        cited_id = get_document_ids(harness.collection, await harness.submit_batch(batch))[0]
    match change:
        case "plan":
            batch = create_batch(f"phone {HIT}", call_ids=batch.call_ids)
        case "asker":
            batch = replace(batch, askers=["bank-1/bob"])
        case "text":
            harness.collection.add_documents([Document(n, f"{HIT} called again.") for n in "0123"])
        case "document":
            harness.collection.retract_documents([cited_id])
        case "time":
            monkeypatch.setattr(calls, "WAIVER_INTERVAL_S", 0)
    assert (await harness.submit_batch(batch))["kinds"].all()
    assert sum(harness.get_usage().values()) == 6


async def test_charge_that_a_sent_repeat_relies_on_is_not_refunded(harness):
    append, batch = BlockedMethod(harness.log, "append_records"), create_batch(HIT)
    first = harness.submit_batch(batch)
    await append.wait_for_call()
    assert (await harness.submit_batch(batch))["kinds"].all()
    harness.gate.is_authorized = lambda *_: False
    append.released.set()
    assert_is_blank(await first, Outcome.POLICY_MISMATCH)
    assert harness.get_usage() == {ALICE: 3}


async def test_query_is_refused_for_its_worst_case_whatever_it_finds(harness):
    harness.set_limit(5, commits_top_ups=True)
    replies = [await harness.ask(f"{number} or 3125550177") for number in (HIT, MISS)]
    assert_is_blank(replies[0], Outcome.LIMIT_EXCEEDED)
    assert replies[0] == replies[1]


async def test_full_disk_releases_nothing_and_needs_no_restart(harness):
    with mock.patch("os.pwrite", side_effect=OSError(errno.ENOSPC, "No space")):
        assert_is_blank(await harness.ask(HIT), Outcome.FAILED)
    assert harness.get_usage() == {}
    assert (await harness.ask(HIT))["kinds"].all()
    assert len(harness.read_releases()) == 1


async def test_cheap_batch_is_logged_and_answered_at_once_by_an_idle_silo(harness):
    harness.releaser._inline_budget.admit_work = lambda *_: True
    reply = harness.ask(HIT).result()
    assert reply["kinds"].all()
    assert len(harness.read_releases()) == 1
    assert (harness.sent_kinds, harness.get_usage()) == ([FanoutKind.REPLY], {ALICE: 3})
    counts = harness.releaser.durations.count_durations()
    assert [stage for stage in counts if sum(counts[stage]) != 1] == ["arrival", "reservation"]


@pytest.mark.usefixtures("is_behind")
async def test_backlog_shares_one_log_write_on_the_event_loop(harness):
    harness.releaser._inline_budget.admit_work = lambda *_: True
    with mock.patch.object(harness.log, "append_records", wraps=harness.log.append_records) as spy:
        replies = await asyncio.gather(*(harness.ask(HIT) for _ in range(MAX_QUEUED_BATCHES)))
    assert all(reply["kinds"].all() for reply in replies)
    assert spy.call_count == 1
    assert len(harness.read_releases()) == MAX_QUEUED_BATCHES
    assert harness.get_usage() == {ALICE: 3 * MAX_QUEUED_BATCHES}


@pytest.mark.usefixtures("is_behind")
async def test_batch_that_expired_in_the_network_is_not_searched(harness):
    harness.releaser._inline_budget.admit_work = lambda *_: True
    with mock.patch.object(
        harness.collection, "run_search", wraps=harness.collection.run_search
    ) as spy:
        pending = [
            harness.ask(HIT, timestamp_s=NOW_S - age_s, timeout_s=40) for age_s in (50, 5, 0)
        ]
        expired, *replies = await asyncio.gather(*pending)
    assert_is_blank(expired, Outcome.EXPIRED)
    assert all(reply["kinds"].all() for reply in replies)
    assert (spy.call_count, harness.get_usage()) == (2, {ALICE: 6})


@pytest.mark.usefixtures("is_behind")
async def test_backlog_moves_to_threads_even_if_the_inline_budget_returns_meanwhile(harness):
    harness.releaser._inline_queue = BatchQueue(MAX_QUEUED_BATCHES, max_group_work=0)
    verdicts = iter([True, True, True, False])
    harness.releaser._inline_budget.admit_work = lambda *_: next(verdicts, True)
    replies = await asyncio.gather(*(harness.ask(HIT) for _ in range(3)))
    assert all(reply["kinds"].all() for reply in replies)


@pytest.mark.parametrize("major_fault_count", [0, 1])
async def test_slow_search_counts_against_the_event_loop_only_if_it_read_the_disk(
    harness, major_fault_count
):
    search, clock = harness.collection.run_search, mock.Mock(return_value=time.monotonic())

    def run_slow_search(*arguments):
        search(*arguments)
        clock.return_value += 10

    harness.collection.run_search = run_slow_search
    with (
        mock.patch.object(releasing, "time", mock.Mock(wraps=time, monotonic=clock)),
        mock.patch("resource.getrusage", return_value=mock.Mock(ru_majflt=major_fault_count)),
    ):
        await harness.ask(HIT)
    assert (harness.releaser._inline_budget.last_duration_s > 9) == bool(major_fault_count)


@pytest.mark.usefixtures("is_behind")
async def test_failed_write_of_a_group_releases_and_costs_nothing(harness):
    harness.releaser._inline_budget.admit_work = lambda *_: True
    with mock.patch("os.pwrite", side_effect=OSError(errno.ENOSPC, "No space")):
        for reply in await asyncio.gather(harness.ask(HIT), harness.ask(HIT)):
            assert_is_blank(reply, Outcome.FAILED)
    assert harness.get_usage() == {}


@pytest.mark.usefixtures("is_behind")
async def test_failed_search_does_not_fail_its_group(harness):
    harness.releaser._inline_budget.admit_work = lambda *_: True
    search = harness.collection.run_search
    harness.collection.run_search = mock.Mock(wraps=search, side_effect=[ValueError, mock.DEFAULT])
    failed, reply = await asyncio.gather(harness.ask(HIT), harness.ask(HIT))
    assert_is_blank(failed, Outcome.FAILED)
    assert reply["kinds"].all()
    assert harness.get_usage() == {ALICE: 3}


async def test_costly_batch_delays_no_other(harness):
    search = BlockedMethod(harness.collection, "run_search")
    costly = harness.ask(HIT)
    await search.wait_for_call()
    assert (await harness.ask(HIT))["kinds"].all()
    assert not costly.done()
    search.released.set()


async def test_full_queue_sheds_its_oldest_batches(harness):
    search = BlockedMethod(harness.collection, "run_search", WORKER_THREAD_COUNT)
    for _ in range(WORKER_THREAD_COUNT):
        harness.ask(MISS)
        await search.wait_for_call()
    queued = [harness.ask(HIT) for _ in range(MAX_QUEUED_BATCHES + 10)]
    for reply in await asyncio.gather(*queued[:10]):
        assert_is_blank(reply, Outcome.OVERLOADED)
    search.released.set()
    await asyncio.gather(*queued)
    assert harness.get_usage() == {ALICE: 3 * MAX_QUEUED_BATCHES}


@pytest.mark.parametrize(("has_expired_batch", "expected_order"), [(False, [0, 1]), (True, [1, 0])])
async def test_backlog_is_served_oldest_first_until_a_batch_expires(
    harness, has_expired_batch, expected_order
):
    searches, replies, order = [], [], []
    for _ in range(WORKER_THREAD_COUNT):
        searches.append(BlockedMethod(harness.collection, "run_search"))
        replies.append(harness.ask(MISS))
        await searches[-1].wait_for_call()
    if has_expired_batch:
        replies.append(harness.ask(MISS, timeout_s=0.01))
        await asyncio.sleep(0.02)
    for index in range(2):
        harness.ask(HIT).add_done_callback(lambda _, index=index: order.append(index))
    searches[0].released.set()
    await asyncio.to_thread(wait_until, lambda: len(order) == 2)
    for search in searches:
        search.released.set()
    await asyncio.gather(*replies)
    assert order == expected_order


async def test_blocked_members_query_is_not_searched(harness):
    run_search, activity = harness.collection.run_search, []

    def record_activity(search, deadline):
        activity.extend(search.get_field("is_active").tolist())
        run_search(search, deadline)

    harness.collection.run_search = record_activity
    harness.gate.blocked_members = frozenset([ALICE.partition("/")[0]])
    reply = await harness.ask(HIT)
    assert (activity, reply["outcomes"].tolist()) == ([0], [Outcome.BLOCKED])


async def test_blocked_asker_is_not_refused_for_a_spent_limit(harness):
    harness.set_limit(5, commits_top_ups=True)
    await harness.ask(HIT)
    assert_is_blank(await harness.ask(HIT), Outcome.LIMIT_EXCEEDED)
    harness.gate.blocked_members = {ALICE.partition("/")[0]}
    assert_is_blank(await harness.ask(HIT), Outcome.BLOCKED)


async def test_unexpected_exception_on_a_worker_fails_the_batch_and_blocks_no_retraction(harness):
    with mock.patch.object(harness.releaser, "_release_replies", side_effect=KeyError):
        assert_is_blank(await asyncio.wait_for(harness.ask(HIT), 30), Outcome.FAILED)
    assert isinstance(harness.releaser.last_error, KeyError)
    await asyncio.wait_for(harness.releaser.wait_for_releases(), 30)
    assert harness.get_usage() == {}
    assert (await harness.ask(HIT))["kinds"].all()

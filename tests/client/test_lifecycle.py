"""Every call returns or raises: after a fork, on another event loop, at a close or an interrupt."""

import asyncio
import multiprocessing
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from types import SimpleNamespace
from unittest import mock

import pytest

from fedanswer import AsyncClient, Client, Query, RefusalError, Subject
from fedanswer.cli import audit
from fedanswer.member.client import fetching, window
from fedanswer.member.client.calls import TIMED_OUT
from fedanswer.member.client.fetching import FetchQueue
from tests.support import expect_error

QUESTION = "Who has seen account 4471902238?"


@pytest.fixture(scope="module")
def profile_file(start_module_cluster):
    corpus = {"bank-a": [{"id": "1", "text": "Account 4471902238 received three wires."}]}
    cluster = start_module_cluster(corpus, replica_count=1, coordinator_count=1)
    return cluster.get_profile_path("bank-a")


@pytest.mark.filterwarnings("ignore:This process.*multi-threaded")
@pytest.mark.parametrize("is_used", [False, True])
def test_client_from_before_a_fork_works_in_both_processes(profile_file, is_used):
    with Client.from_profile(profile_file) as client:
        for _ in range(is_used):
            client.ask(QUESTION, investigator="alice")
        child = multiprocessing.get_context("fork").Process(
            target=client.ask, args=[QUESTION], kwargs={"investigator": "alice"}, daemon=True
        )
        child.start()
        child.join(60)
        assert child.exitcode == 0
        assert client.ask(QUESTION, investigator="alice").matches


@pytest.mark.parametrize(
    ("question", "options", "expected_code"),
    [
        ("Ann Lee " * 4000, {}, "question_too_long"),
        (Query(subjects=[Subject(name="Ann Lee")] * 65), {}, "too_many_identifiers"),
        ("Ann Lee", {"exclude_silos": list(map(str, range(3001)))}, "invalid_request"),
        ("Ann Lee", {"excerpt_silos": list(map(str, range(3001)))}, "invalid_request"),
    ],
    ids=["text", "subjects", "exclude_silos", "excerpt_silos"],
)
async def test_oversized_call_does_not_wait_for_a_busy_parser(
    profile_file, monkeypatch, question, options, expected_code
):
    monkeypatch.setattr(window, "MAX_PREPARING_COST", 0)
    monkeypatch.setattr(window, "LIGHT_COST", 0)
    async with AsyncClient.from_profile(profile_file) as client:
        with expect_error(expected_code):
            await client.ask(question, investigator="alice", **options)


def test_async_client_works_on_a_second_event_loop(profile_file):
    client = AsyncClient.from_profile(profile_file)
    for _ in range(2):
        call = asyncio.wait_for(client.ask(QUESTION, investigator="alice"), 60)
        assert asyncio.run(call).matches
    asyncio.run(client.close())


def create_stalled_client(events):
    async def screen_forever():
        events.started.set()
        try:
            await asyncio.Event().wait()
        finally:
            await asyncio.sleep(0.05)
            events.ended.set()

    return Client(mock.Mock(screen=screen_forever, close=mock.AsyncMock()))


@pytest.fixture
def events():
    return SimpleNamespace(started=threading.Event(), ended=threading.Event())


def test_close_ends_calls_in_progress_and_refuses_later_ones(events):
    client = create_stalled_client(events)
    executor = ThreadPoolExecutor(1)
    call = executor.submit(client.screen)
    events.started.wait()
    client.close()
    for get_result in (lambda: call.result(60), client.screen):
        with expect_error("unavailable"):
            get_result()


def test_interrupted_call_has_ended_when_the_interrupt_is_raised(events):
    def interrupt_call():
        events.started.wait()
        signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)

    with create_stalled_client(events) as client:
        previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
        try:
            with pytest.raises(KeyboardInterrupt):
                threading.Timer(0.2, interrupt_call).start()
                client.screen()
        finally:
            signal.signal(signal.SIGINT, previous_handler)
        assert events.ended.is_set()


@pytest.mark.parametrize(("code", "expected_count"), [("overloaded", 4), ("unavailable", 1)])
async def test_fetch_is_repeated_only_for_a_lack_of_capacity(monkeypatch, code, expected_count):
    monkeypatch.setattr(fetching, "MAX_RETRY_DELAY_S", 0)
    send_request = mock.AsyncMock(side_effect=[*[RefusalError(code, "")] * 3, "answer"])
    await asyncio.gather(FetchQueue().run_fetch(send_request), return_exceptions=True)
    assert send_request.call_count == expected_count


@pytest.mark.parametrize(
    ("message", "expected_count"), [(TIMED_OUT.message, 4), ("No store can supply it", 1)]
)
async def test_fetch_that_the_stores_refuse_is_not_repeated_while_others_succeed(
    monkeypatch, message, expected_count
):
    queue, errors = FetchQueue(), [RefusalError("unavailable", message)] * 3
    monkeypatch.setattr(fetching, "MAX_RETRY_DELAY_S", 0)
    monkeypatch.setattr(fetching, "time", SimpleNamespace(monotonic=count().__next__))

    async def fail_after_another_fetch():
        await queue.run_fetch(mock.AsyncMock())
        if errors:
            raise errors.pop()

    send_request = mock.AsyncMock(side_effect=fail_after_another_fetch)
    await asyncio.gather(queue.run_fetch(send_request), return_exceptions=True)
    assert send_request.call_count == expected_count


async def test_audit_prints_every_answer_that_it_can_fetch(monkeypatch, capsysbinary):
    async def fetch_answer(answer_id, investigator):
        if answer_id == "3":
            raise RefusalError("unavailable", "No store can supply it")
        return SimpleNamespace(to_json=answer_id.encode)

    client = mock.AsyncMock(fetch=fetch_answer)
    client.__aenter__.return_value, client.__aexit__.return_value = client, None
    client.list_answers.return_value = [SimpleNamespace(id=str(index)) for index in range(40)]
    monkeypatch.setattr(audit, "create_client", lambda options: client)
    with pytest.raises(RefusalError, match=r"lacks the answers \['3'\]"):
        await audit._print_listing(mock.Mock(json=True))
    assert len(capsysbinary.readouterr().out.split()) == 39


def test_receipt_ignores_the_callers_changes_of_an_answer(profile_file):
    with Client.from_profile(profile_file) as client:
        answer = client.ask(QUESTION, investigator="alice")
        expected_receipt = client.encode_receipt(answer)
        answer.matches.clear()
        assert client.encode_receipt(answer) == expected_receipt

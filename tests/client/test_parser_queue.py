"""Long questions that wait for the parser's thread, on a clock that each parse advances."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from fedanswer.common.errors import RefusalError
from fedanswer.member.client import parser_queue
from fedanswer.member.client.calls import Call
from fedanswer.member.client.window import DEADLINE_S


class Harness:
    def __init__(self, monkeypatch):
        self.now_s, self.tasks, self.parses = 0.0, [], []
        self.queue = parser_queue.ParserQueue()
        monkeypatch.setattr(parser_queue, "time", SimpleNamespace(monotonic=lambda: self.now_s))
        monkeypatch.setattr(asyncio, "to_thread", self.wait_for_parse)

    async def wait_for_parse(self, parse):
        self.parses.append(finished := asyncio.Event())
        await finished.wait()
        return parse()

    async def run_call(self, investigator, parse):
        """Return the outcome, and the time by which the call ends at the latest."""
        call, called_at_s = Call(investigator, cost=16), self.now_s
        try:
            await self.queue.run_parser(call, parse)
        except RefusalError as error:
            return error.code, self.now_s - called_at_s
        return "parsed", self.now_s - called_at_s + DEADLINE_S - call.spent_s

    async def add_calls(self, count, investigator="alice", parse=object):
        self.tasks += [
            asyncio.create_task(self.run_call(investigator, parse)) for _ in range(count)
        ]
        await asyncio.sleep(0)

    async def finish_parse(self, duration_s):
        assert len(self.parses) == 1
        self.now_s += duration_s
        self.parses.pop().set()
        for _ in range(3):
            await asyncio.sleep(0)

    async def finish_calls(self, duration_s):
        while self.parses:
            await self.finish_parse(duration_s)
        assert all(task.done() for task in self.tasks)
        return [task.result() for task in self.tasks if not task.cancelled()]


@pytest.fixture
def harness(monkeypatch):
    return Harness(monkeypatch)


@pytest.mark.parametrize("count", [1, 10, 64, 65, 66, 67, 100, 1000])
@pytest.mark.parametrize("duration_s", [0.025, 1])
async def test_any_number_of_simultaneous_questions_waits(harness, count, duration_s):
    await harness.add_calls(count)
    results = await harness.finish_calls(duration_s)
    assert [outcome for outcome, _ in results] == ["parsed"] * count


@pytest.mark.parametrize("count", [30, 300])
async def test_fixed_set_of_callers_is_never_refused(harness, count):
    await harness.add_calls(count)
    for _ in range(1000):
        await harness.finish_parse(0.1)
        await harness.add_calls(1)
    assert {outcome for outcome, _ in await harness.finish_calls(0.1)} == {"parsed"}


async def test_growing_backlog_is_shed_in_time_and_spares_another_investigator(harness):
    for _ in range(800):
        await harness.add_calls(4)
        await harness.finish_parse(0.025)
    await harness.add_calls(1, "bob")
    results = await harness.finish_calls(0.025)
    assert Counter(outcome for outcome, _ in results)["parsed"] > 800
    assert results[-1][0] == "parsed"
    assert max(duration_s for _, duration_s in results) < 3


async def test_cancelled_or_invalid_questions_free_the_thread(harness):
    def refuse_question():
        raise RefusalError("invalid_request", "")

    await harness.add_calls(3)
    await harness.add_calls(1, parse=refuse_question)
    await harness.add_calls(1)
    harness.parses.clear()
    for task in harness.tasks[:2]:
        task.cancel()
    await asyncio.wait(harness.tasks[:2])
    await asyncio.sleep(0)
    results = await harness.finish_calls(0.1)
    assert [outcome for outcome, _ in results] == ["parsed", "invalid_request", "parsed"]

import asyncio
import itertools
from types import SimpleNamespace

import pytest

from fedanswer.member.client import window


@pytest.fixture
def send_request(monkeypatch):
    """Every reading of the clock advances it by a second, so any queue is a standing one."""
    clock = itertools.chain([0] * (2 * window.SLOT_COUNT), itertools.count())
    monkeypatch.setattr(window, "time", SimpleNamespace(monotonic=clock.__next__))
    request_window = window.RequestWindow()

    async def send_request():
        call = object()
        try:
            await request_window.start_call(call)
            await asyncio.sleep(0)
        finally:
            request_window.finish_call(call)
        return "answered"

    return send_request


async def test_fixed_set_of_callers_is_never_refused(send_request):
    async def send_three():
        return [await send_request() for _ in range(3)]

    assert await asyncio.gather(*(send_three() for _ in range(3000))) == [["answered"] * 3] * 3000


async def test_growing_standing_queue_is_refused(send_request):
    async def send_one_then_two():
        await send_request()
        return await asyncio.gather(send_request(), send_request(), return_exceptions=True)

    results = await asyncio.gather(*(send_one_then_two() for _ in range(3000)))
    outcomes = {getattr(result, "code", result) for pair in results for result in pair}
    assert outcomes == {"answered", "overloaded"}

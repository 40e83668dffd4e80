import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.requests import OVERLOADED, Refusal
from fedanswer.member.client import dispatcher, rotation, router


@pytest.fixture
async def request_router(monkeypatch):
    async def list_aggregators(self, url):
        await self._update_routes(url, ["paused", "one", "two"])

    monkeypatch.setattr(router.Router, "_poll_directory", list_aggregators)
    profile = SimpleNamespace(coordinators=["first", "second"], https_proxy=None)
    request_router = router.Router(profile, None)
    yield request_router
    await request_router.close()


def run_call(request_router, send_attempt):
    return request_router.run_call(dispatcher.Call("alice"), send_attempt)


def set_progress(routes, is_progressing):
    for each in routes:
        each.health = replace(each.health, is_progressing=is_progressing)


@pytest.mark.parametrize("paused_coordinator", ["first", "second"])
@pytest.mark.parametrize("turn", range(6))
async def test_request_survives_a_paused_coordinator_and_a_paused_replica(
    request_router, monkeypatch, paused_coordinator, turn
):
    async def send_attempt(chosen, attempt):
        if chosen.coordinator == paused_coordinator or chosen.aggregator == "paused":
            chosen.silent_ticks = rotation.SUSPECT_TICKS
            await asyncio.Event().wait()
        return "answer", "evidence"

    monkeypatch.setattr(rotation.Rotation, "get_turn", lambda self, now_s: turn)
    assert await run_call(request_router, send_attempt) == ("answer", "evidence")


async def test_refused_request_does_not_poll_unhealthy_aggregators(request_router):
    attempted_routes = []

    async def send_attempt(chosen, attempt):
        attempted_routes.append(chosen)
        set_progress(request_router._rotation.routes, False)
        return Refusal("unavailable", "", is_retryable=True)

    with pytest.raises(RefusalError):
        await run_call(request_router, send_attempt)
    assert 3 <= len(attempted_routes) <= 6


@pytest.mark.parametrize(
    ("is_progressing", "expected_code"), [(False, "quorum_not_met"), (True, "overloaded")]
)
async def test_only_a_healthy_aggregators_overload_replaces_a_quorum_refusal(
    request_router, is_progressing, expected_code
):
    refusals = [Refusal("quorum_not_met", "", is_retryable=True)]

    async def send_attempt(chosen, attempt):
        set_progress(request_router._rotation.routes, is_progressing)
        return refusals.pop() if refusals else OVERLOADED

    with pytest.raises(RefusalError) as error:
        await run_call(request_router, send_attempt)
    assert error.value.code == expected_code


async def test_refused_request_is_retried_when_an_aggregator_recovers(request_router, monkeypatch):
    attempted_routes = []

    async def send_attempt(chosen, attempt):
        attempted_routes.append(chosen)
        if len(attempted_routes) > 3:
            return "answer", "evidence"
        set_progress(request_router._rotation.routes, False)
        asyncio.get_running_loop().call_soon(set_progress, [chosen], True)
        return Refusal("unavailable", "", is_retryable=True)

    monkeypatch.setattr(dispatcher, "DEADLINE_S", 30)
    monkeypatch.setattr(dispatcher, "UNHEALTHY_RETRY_DELAY_S", 60)
    assert await run_call(request_router, send_attempt) == ("answer", "evidence")


@pytest.mark.parametrize("local_code", ["quorum_not_met", "request_expired"])
@pytest.mark.parametrize("position", range(3))
async def test_local_refusal_does_not_end_the_wait_for_unavailable_aggregators(
    request_router, local_code, position
):
    codes = ["unavailable", "unavailable"]
    codes.insert(position, local_code)

    async def send_attempt(chosen, attempt):
        return Refusal(codes.pop(), "", is_retryable=True) if codes else ("answer", "evidence")

    assert await run_call(request_router, send_attempt) == ("answer", "evidence")


async def test_refusal_by_every_aggregator_is_final(request_router):
    aggregators = []

    async def send_attempt(chosen, attempt):
        aggregators.append(chosen.aggregator)
        return Refusal("quorum_not_met", "", is_retryable=True)

    with pytest.raises(RefusalError) as error:
        await run_call(request_router, send_attempt)
    assert error.value.code == "quorum_not_met"
    assert sorted(aggregators) == ["one", "paused", "two"]


async def test_aggregator_below_the_quorum_is_asked_once(request_router):
    aggregators = []

    async def send_attempt(chosen, attempt):
        aggregators.append(chosen.aggregator)
        code = "unavailable" if chosen.aggregator == "paused" else "quorum_not_met"
        return Refusal(code, "", is_retryable=True)

    with pytest.raises(RefusalError) as error:
        await run_call(request_router, send_attempt)
    assert error.value.code == "quorum_not_met"
    assert (aggregators.count("one"), aggregators.count("two")) == (1, 1)
    assert aggregators.count("paused") > 1


async def test_delisted_aggregator_is_closed(request_router, monkeypatch):
    closed = []

    async def record_close(route):
        closed.append(route.aggregator)

    monkeypatch.setattr(router.Route, "close", record_close)
    await request_router._has_directory.wait()
    await request_router._update_routes("first", ["one", "two"])
    assert not closed
    await request_router._update_routes("second", ["one"])
    assert closed == ["paused", "paused"]
    assert {route.aggregator for route in request_router._rotation.routes} == {"one", "two"}

import asyncio
from types import SimpleNamespace

import pytest

from fedanswer.client import route, router


@pytest.mark.parametrize("paused_coordinator", ["first", "second"])
@pytest.mark.parametrize("choice_index", [0, -1])
async def test_request_survives_a_paused_coordinator_and_a_paused_replica(
    monkeypatch, paused_coordinator, choice_index
):
    async def list_aggregators(self, url):
        self._update_routes(url, ["paused", "one", "two"])

    async def send_attempt(chosen, timeout_s):
        if chosen.coordinator == paused_coordinator or chosen.aggregator == "paused":
            chosen._silent_ticks = route.SUSPECT_TICKS
            await asyncio.Event().wait()
        return "answer", "evidence"

    monkeypatch.setattr(router.Router, "_poll_directory", list_aggregators)
    monkeypatch.setattr(router.random, "choice", lambda routes: routes[choice_index])
    profile = SimpleNamespace(coordinators=["first", "second"], https_proxy=None)
    request_router = router.Router(profile, None)
    try:
        assert await request_router.run_request(send_attempt) == ("answer", "evidence")
    finally:
        await request_router.close()

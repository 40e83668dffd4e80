"""A silo whose release log is too slow for any answer cannot serve."""

import math
import time
from contextlib import closing
from functools import partial
from types import SimpleNamespace
from unittest import mock

import pytest

from fedanswer.member.silo.admin import status
from fedanswer.member.silo.service import Silo
from fedanswer.member.silo.standby import copied_log
from fedanswer.member.silo.standby.handover import MACHINE_CAUSES
from tests.index.support import open_collection
from tests.silo.test_releasing import HIT, NOW_S, BlockedMethod, Harness


@pytest.fixture
def clock(monkeypatch):
    """The log's virtual clock, on which each append takes `append_s`."""
    clock = SimpleNamespace(now_s=0, append_s=0)
    clock.monotonic = lambda: clock.now_s
    monkeypatch.setattr(copied_log, "time", clock)
    monkeypatch.setattr(copied_log, "CLOSE_TIMEOUT_S", 0)
    return clock


@pytest.fixture
def log(tmp_path, clock):
    with closing(copied_log.CopiedLog(tmp_path / "log", mock.Mock())) as log:
        log._wait_for_copy = lambda: setattr(clock, "now_s", clock.now_s + clock.append_s)
        yield log


@pytest.fixture
async def harness(tmp_path, log, monkeypatch):
    monkeypatch.setattr(time, "time", lambda: NOW_S)
    with open_collection(tmp_path / "documents") as collection:
        yield (harness := Harness(collection, log, log.directory))
        await harness.releaser.close()


def find_cause(harness):
    harness.gate.lease_end_s = math.inf
    silo = mock.Mock(gate=harness.gate, release_log=harness.log, releaser=harness.releaser)
    silo.aggregators.get_clock_difference_s.return_value = 0
    silo.bookkeeper.top_up_error = ""
    return getattr(status._find_serving_blocker(silo), "cause", "")


async def test_consecutive_slow_writes_block_the_silo_until_a_probe_is_fast(harness, log, clock):
    causes = []
    for append_s in (3, 3, 1.9, 3, 3, 3):
        clock.append_s = append_s
        await harness.ask(HIT)
        causes.append(find_cause(harness))
    assert causes == ["", "", "", "", "", "disk"]
    assert "disk" in MACHINE_CAUSES
    for append_s, expected_cause in [(3, "disk"), (0, "")]:
        clock.append_s = append_s
        await Silo._maintain_release_log(SimpleNamespace(release_log=log))
        assert find_cause(harness) == expected_cause


def test_one_stall_of_many_appends_counts_once(log, clock):
    def end_stall(append_count):
        log._wait_for_copy = partial(end_stall, append_count - 1)
        if append_count:
            log.append_records([])
        clock.now_s = 60

    end_stall(8)
    assert log.slow_append_count == 1


async def test_write_that_hangs_blocks_the_silo(harness, log):
    write = BlockedMethod(log, "append_records")
    pending = harness.ask(HIT)
    try:
        await write.wait_for_call()
        [job] = harness.releaser._jobs
        job.deadline_s = time.monotonic() - status.MAX_SEARCH_DELAY_S - 1
        assert find_cause(harness) == "disk"
    finally:
        write.released.set()
    await pending
    assert find_cause(harness) == ""

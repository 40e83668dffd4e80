"""What a silo sends to the stores, and what it keeps on its disk instead."""

import time
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.protocol.boot import Boot
from fedanswer.member.silo.ledger.entries import LedgerState, Reservation
from fedanswer.member.silo.ledger.files import create_codec
from fedanswer.member.silo.release import bookkeeping
from fedanswer.member.silo.release_chain import ChainedLog
from tests.consortium import MemoryConsortium

pytestmark = pytest.mark.usefixtures("same_utc_day")

LIMIT, BLOCK, ACCOUNT_LIMIT = 2000, 100, 10
NAMES = [f"bank-1/{index}" for index in range(3 * ACCOUNT_LIMIT)]


class Ledger:
    def __init__(self):
        self.codec, self.appends = create_codec(PrivateKeys.generate()), []
        self.session = SimpleNamespace(was_disk_current=True)

    async def append_entries(self, entries, timeout_s=0):
        self.appends.append(entries)

    def list_reservations(self):
        return LedgerState(e for entries in self.appends for e in entries).get_entries(Reservation)


@pytest.fixture
def start_boot(tmp_path, monkeypatch):
    chain, ledger, keepers = MemoryConsortium().chain, Ledger(), []
    total_limit = ACCOUNT_LIMIT * len(chain.current.members)
    monkeypatch.setattr(bookkeeping, "MAX_REPLICATED_ACCOUNTS", total_limit)

    async def open_bookkeeper(disk="first"):
        directory = tmp_path / disk
        config = Mock(
            ledger_directory=directory / "ledger",
            release_log_directory=directory / "releases",
            daily_limit=LIMIT,
            get_member_limit=lambda: 10**9,
        )
        log = ChainedLog(config.release_log_directory)
        keepers.append(keeper := bookkeeping.Bookkeeper(config, chain, ledger, log))
        keeper.open_budgets(Boot(len(keepers), bytes([len(keepers)])), ledger.list_reservations())
        await keeper.append_top_up()
        return keeper, ledger

    yield open_bookkeeper
    for keeper in keepers:
        keeper.close()


async def charge_passages(keeper, names):
    quota = keeper.budgets._passages
    admission = quota.admit_batch(time.time(), names, np.full(len(names), 3))
    assert not quota.charge_batch(admission, np.full(len(names), 2))
    assert quota.is_reserved(admission)
    await keeper._run_upkeep(3)


async def test_names_beyond_the_limit_survive_a_crash_without_the_stores(start_boot):
    keeper, ledger = await start_boot()
    for start in range(0, len(NAMES), ACCOUNT_LIMIT):
        await charge_passages(keeper, NAMES[start : start + ACCOUNT_LIMIT])
    assert len(ledger.appends) == 2
    for disk, expected_names in ("second", NAMES[:ACCOUNT_LIMIT]), ("first", NAMES):
        successor, _ = await start_boot(disk)
        usage = successor.budgets.get_usage(time.time())
        assert usage.keys() == set(expected_names)
        assert min(usage.values()) >= BLOCK


@pytest.mark.parametrize(
    ("name_count", "disk", "expected_count"),
    [(5, "first", 2), (5, "second", 2), (30, "first", 2), (30, "second", BLOCK)],
)
async def test_clean_stop_frees_many_accounts_only_on_its_disk(
    start_boot, name_count, disk, expected_count
):
    keeper, ledger = await start_boot()
    await charge_passages(keeper, NAMES[:5])
    await charge_passages(keeper, NAMES[5:name_count] or ["bank-1/other"])
    await keeper.append_final_counts(1)
    assert all(len(entry.accounts) <= ACCOUNT_LIMIT for entry in ledger.list_reservations())
    successor, _ = await start_boot(disk)
    assert successor.budgets.get_usage(time.time())[NAMES[0]] == expected_count


@pytest.mark.parametrize("is_roster_large", [False, True])
@pytest.mark.parametrize("was_disk_current", [False, True])
async def test_large_roster_asks_aggregators_for_names_only_after_a_lost_disk(
    start_boot, monkeypatch, is_roster_large, was_disk_current
):
    monkeypatch.setattr(bookkeeping, "MAX_UNSTRETCHED_MEMBERS", 1 if is_roster_large else 600)
    assert not (await start_boot())[0].needs_askers()
    keeper, ledger = await start_boot()
    ledger.session.was_disk_current = was_disk_current
    assert keeper.needs_askers() == (not (is_roster_large and was_disk_current))

"""One member's ledger writes cannot fill a store's disk."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fedanswer.common.network.session import VerifiedMember
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.replication import messages
from fedanswer.enclave.store import service, write_quota
from tests.replication.test_replica import ScriptedGroup

DISK_BYTES, ENTRY_BYTES = 2**26, 2**18


class Store:
    """A service whose disk of DISK_BYTES holds only the accepted entries."""

    def __init__(self, monkeypatch, directory):
        self.used_bytes, self.now_s = 0, 0
        monkeypatch.setattr(service, "shutil", SimpleNamespace(disk_usage=self.get_disk_usage))
        monkeypatch.setattr(service, "time", SimpleNamespace(monotonic=lambda: self.now_s))
        self.service = service.StoreService(ScriptedGroup(3).replicas[0], directory, None)

    def get_disk_usage(self, _):
        return SimpleNamespace(used=self.used_bytes, free=DISK_BYTES - self.used_bytes)

    def append_entry(self, member):
        """Return whether the store queued the entry."""
        self.service._send_heartbeats()
        link = Mock(peer=VerifiedMember(member, b""), queued_bytes=0)
        request = messages.AppendLedger(0, 0, [(bytes(32), bytes(ENTRY_BYTES))], Boot(1, b""))
        payload = messages.encode_store_message(request)
        self.service.handle_message(link, messages.STORE_MESSAGE_KIND, payload)
        is_queued = bool(self.service._queue.pop_batch())
        assert link.send.called != is_queued
        self.used_bytes += ENTRY_BYTES * is_queued
        return is_queued


@pytest.fixture
def store(monkeypatch, tmp_path):
    monkeypatch.setattr(write_quota, "MIN_QUOTA_BYTES", 4 * ENTRY_BYTES)
    return Store(monkeypatch, tmp_path)


async def test_member_takes_half_of_the_free_space_in_a_day(store):
    assert sum(store.append_entry("bank-a") for _ in range(256)) == 128
    assert store.append_entry("bank-b")
    assert store.service.get_status().waiting_for.endswith("bank-a to write less")
    store.now_s += write_quota.WINDOW_S
    assert store.append_entry("bank-a")
    assert "bank-a" not in store.service.get_status().waiting_for


async def test_nearly_full_disk_takes_the_minimum_quota(store):
    store.used_bytes = DISK_BYTES - 4 * ENTRY_BYTES
    assert sum(store.append_entry("bank-a") for _ in range(8)) == 4

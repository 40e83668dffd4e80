"""Store processes and StoreClient on real sockets and disks."""

import asyncio
import os
import resource
import shutil
import signal
import time
from contextlib import suppress

import pytest

from fedanswer.common.errors import ProtocolError, RefusalError, VerificationError
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.replication import messages
from fedanswer.common.replication.operations import FencedError
from fedanswer.common.replication.streams import MAX_PAYLOAD_BYTES
from tests.enclave.store.store_group import StoreGroup

TIMEOUT_S = 60
LEDGER_KEY = b"ledger key"


@pytest.fixture
async def group(tmp_path):
    async with StoreGroup(tmp_path, 3) as started_group:
        yield started_group


async def save_records(client, record_count, timeout_s=TIMEOUT_S):
    payloads = [os.urandom(20_000) for _ in range(record_count)]
    locators = await client.append_records(payloads, timeout_s)
    return dict(zip(locators, payloads, strict=True))


async def assert_store_holds(group, index, expected_records):
    reader = group.connect_client(indexes=[index])
    for locator, expected_payload in expected_records.items():
        assert await reader.read_record(locator, b"", TIMEOUT_S) == expected_payload


async def read_fences(aggregator):
    await aggregator.run_operation(
        aggregator.writer.create_fence_read(), time.monotonic() + TIMEOUT_S
    )
    return aggregator.writer.fences


async def read_ledger(group, member):
    ledger = await group.connect_client(member).open_ledger(LEDGER_KEY)
    return list(ledger.values())


@pytest.mark.parametrize("slot_count", [3, 5])
async def test_each_minority_wiped_or_rolled_back_under_load_loses_nothing(tmp_path, slot_count):
    async with StoreGroup(tmp_path, slot_count) as group:
        aggregator, silo = group.connect_client(), group.connect_client("bank-a")
        await silo.open_ledger(LEDGER_KEY)
        saved, expected_entries = await save_records(aggregator, 150), []
        for index in range(slot_count):
            shutil.copytree(group.get_directory(index), tmp_path / f"backup-{index}")

        async def write_forever():
            while True:
                saved.update(await save_records(aggregator, 2))
                await silo.append_ledger([entry := os.urandom(64)], TIMEOUT_S)
                expected_entries.append(entry)
                await asyncio.sleep(0.02)

        writer = asyncio.create_task(write_forever())
        for first in range(slot_count):
            minority = [(first + offset) % slot_count for offset in range(slot_count // 2)]
            saved_before_fault = dict(saved)
            for index in minority:
                group.kill_store(index)
                shutil.rmtree(group.get_directory(index))
                if index % 2:
                    shutil.copytree(tmp_path / f"backup-{index}", group.get_directory(index))
            await group.start_all()
            await assert_store_holds(group, first, saved_before_fault)
        writer.cancel()
        with suppress(asyncio.CancelledError):
            await writer
        assert expected_entries
        assert (await read_ledger(group, "bank-a"))[: len(expected_entries)] == expected_entries


@pytest.mark.parametrize("slot_count", [1, 3])
async def test_cold_start_keeps_records_and_fences(tmp_path, slot_count):
    async with StoreGroup(tmp_path, slot_count) as group:
        saved = await save_records(group.connect_client(), 5)
        old_silo = group.connect_client("bank-a")
        await old_silo.open_ledger(LEDGER_KEY)
        await group.connect_client("bank-a").open_ledger(LEDGER_KEY)
        group.kill_all()
        if slot_count > 1:
            shutil.rmtree(group.get_directory(0))
        await group.start_all()
        await assert_store_holds(group, 0, saved)
        with pytest.raises(FencedError):
            await old_silo.append_ledger([b"late"], TIMEOUT_S)


async def test_recovering_store_serves_reads_but_does_not_vote(group):
    client = group.connect_client(indexes=[0, 1])
    saved = await save_records(client, 1)
    group.kill_store(2)
    group.kill_store(0)
    group.start_store(0)
    await group.wait_for_status(  # The status also reports a host's nearly full disk.
        0, lambda s: str(s.waiting_for).split(" and more disk")[0] == "catch-up from replica-2"
    )
    await assert_store_holds(group, 0, saved)
    with pytest.raises(RefusalError) as refusal:
        await save_records(client, 1, timeout_s=1)
    assert refusal.value.code == "unavailable"
    await group.start_all()
    await assert_store_holds(group, 0, await save_records(client, 1))


@pytest.mark.parametrize("slot_count", [3, 5])
async def test_original_of_a_clone_recovers_again_before_it_votes(tmp_path, slot_count):
    async with StoreGroup(tmp_path, slot_count) as group:
        clone, half = slot_count, slot_count // 2
        os.kill(group.pids[0], signal.SIGSTOP)
        shutil.copytree(group.get_directory(0), group.get_directory(clone))
        group.start_store(clone, slot=0)
        await group.wait_for_status(clone)
        # The two majorities share slot 0 but no process.
        silo = group.connect_client("bank-a", [clone, *range(1, half + 1)])
        await silo.open_ledger(LEDGER_KEY)
        await silo.append_ledger([b"retraction"], TIMEOUT_S)
        group.kill_store(clone)
        os.kill(group.pids[0], signal.SIGCONT)
        standby = group.connect_client("bank-a", [0, *range(half + 1, slot_count)])
        assert list((await standby.open_ledger(LEDGER_KEY)).values()) == [b"retraction"]


async def test_standby_fences_predecessor_and_aggregators_learn_of_it(group):
    first, second = group.connect_client("bank-a"), group.connect_client("bank-a")
    aggregator = group.connect_client()
    await first.open_ledger(LEDGER_KEY)
    first_boot, stream = first.writer.boot, first.writer.stream
    await first.append_ledger([b"one", b"two"], TIMEOUT_S)
    assert await read_fences(aggregator) == {"bank-a": first_boot}
    ledger = await second.open_ledger(LEDGER_KEY)
    assert second.writer.boot > first_boot
    assert ledger == {(stream, 0): b"one", (stream, 1): b"two"}
    with pytest.raises(FencedError):
        await first.append_ledger([b"three"], TIMEOUT_S)
    assert (await read_fences(aggregator))["bank-a"] == second.writer.boot
    assert await read_ledger(group, "bank-b") == []
    with pytest.raises(VerificationError, match="another key_file"):
        await group.connect_client("bank-a").open_ledger(b"another key")


async def test_ledger_of_many_pages_is_replayed_until_a_checkpoint_replaces_it(group):
    silo = group.connect_client("bank-a")
    await silo.open_ledger(LEDGER_KEY)
    payloads = [b"%d" % index for index in range(10_000)] + [bytes(MAX_PAYLOAD_BYTES)] * 6
    await silo.append_ledger(payloads, TIMEOUT_S)
    silo = group.connect_client("bank-a")
    assert list((await silo.open_ledger(LEDGER_KEY)).values()) == payloads
    await silo.append_ledger([b"state"], TIMEOUT_S)
    await asyncio.gather(
        silo.run_operation(silo.writer.create_checkpoint_marker(0), time.monotonic() + TIMEOUT_S),
        silo.append_ledger([b"concurrent"], TIMEOUT_S),
    )
    assert await read_ledger(group, "bank-a") == [b"state", b"concurrent"]


async def test_background_repair_restores_missed_and_corrupt_records(group):
    saved = await save_records(group.connect_client(indexes=[1, 2]), 10)
    await group.wait_for_status(0, lambda status: status.metrics["written_records_total"] == 10)
    locator, payload = next(iter(saved.items()))
    (segment,) = group.get_directory(0).glob("*.log.v1")
    with segment.open("r+b") as file:
        file.seek(file.read().index(payload))
        file.write(bytes(100))
    assert await group.connect_client().read_record(locator, b"", TIMEOUT_S) == payload
    with suppress(RefusalError):  # The read that finds the corruption starts the repair.
        await assert_store_holds(group, 0, {locator: payload})
    await group.wait_for_status(0, lambda status: status.metrics["written_records_total"] == 11)
    await assert_store_holds(group, 0, saved)


async def test_full_disks_refuse_appends_serve_reads_and_recover_without_restart(group):
    client = group.connect_client(indexes=[0, 1])
    saved = await save_records(client, 3)
    original_limit = resource.getrlimit(resource.RLIMIT_FSIZE)
    for pid in group.pids.values():
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (70_000, original_limit[1]))
    with pytest.raises(RefusalError, match="disk_failed"):
        await save_records(client, 3)
    await assert_store_holds(group, 0, saved)
    for pid in group.pids.values():
        resource.prlimit(pid, resource.RLIMIT_FSIZE, original_limit)
    saved |= await save_records(client, 3)
    group.kill_all()
    await group.start_all()
    await assert_store_holds(group, 2, saved)


async def test_store_restarts_while_a_peer_has_a_full_disk(group):
    saved = await save_records(group.connect_client(), 3)
    await group.wait_for_status(1, lambda status: status.metrics["written_records_total"] == 3)
    resource.prlimit(group.pids[1], resource.RLIMIT_FSIZE, (16_384, resource.RLIM_INFINITY))
    saved |= await save_records(group.connect_client(), 1)
    await group.wait_for_status(1, lambda status: not status.is_writable)
    group.kill_store(0)
    group.start_store(0)
    await group.wait_for_status(0, lambda status: status.state == "ready" and status.is_writable)
    await assert_store_holds(group, 0, saved | await save_records(group.connect_client(), 1))


async def test_invalid_calls_fail_without_affecting_later_ones(group):
    client = group.connect_client()
    with pytest.raises(ProtocolError, match="MAX_PAYLOAD_BYTES"):
        await client.append_records([bytes(MAX_PAYLOAD_BYTES + 1)])
    with pytest.raises(ProtocolError, match="must open its ledger"):
        await group.connect_client("bank-a").append_ledger([b"entry"])
    ((locator, payload),) = (await save_records(client, 1)).items()
    for arguments in [(locator, bytes(16)), (bytes(len(locator)), b""), (b"", b"")]:
        with pytest.raises(RefusalError) as refusal:
            await client.read_record(*arguments, TIMEOUT_S)
        assert refusal.value.code == "unavailable"
    assert await client.read_record(locator, b"", TIMEOUT_S) == payload


class AnnouncingHandler:
    """Announces an incarnation, as only a store may."""

    def __init__(self):
        self.events = asyncio.Queue()

    def handle_open(self, link):
        request = messages.ListChanges(0, (Boot(99, b"key"),) * 3, messages.Cursor())
        link.send(messages.STORE_MESSAGE_KIND, messages.encode_store_message(request))

    def handle_message(self, link, kind, payload):
        if kind != messages.HEARTBEAT_KIND:
            self.events.put_nowait("reply")

    def handle_close(self, link):
        self.events.put_nowait("close")


async def test_aggregator_and_member_cannot_act_as_a_store(group):
    for member in (None, "bank-a"):
        handler = AnnouncingHandler()
        group.create_network(member).dial(group.addresses[1], "store", handler)
        assert await asyncio.wait_for(handler.events.get(), TIMEOUT_S) == "close"
    assert (await group.wait_for_status(1)).metrics["incarnations_total"] == 1

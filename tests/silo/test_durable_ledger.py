"""The ledger on real files, with three stores in this process."""

import asyncio
import itertools
import os
import random
import shutil
from collections import deque
from contextlib import asynccontextmanager, closing
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.errors import FedanswerError, RefusalError
from fedanswer.common.protocol.document import Document
from fedanswer.common.replication.messages import encode_store_message
from fedanswer.common.replication.writer import Writer
from fedanswer.member.ingest.ledger_writer import ImportJournal
from fedanswer.member.silo.controls import PAUSE, Controls
from fedanswer.member.silo.ledger import durable as durable_ledger
from fedanswer.member.silo.ledger.durable import DurableLedger
from fedanswer.member.silo.ledger.entries import AccountRecord, Reservation, Retraction
from fedanswer.member.silo.ledger.files import create_codec
from fedanswer.member.silo.ledger.retraction_groups import RetractionGroups
from fedanswer.member.silo.record_log import RecordLog
from fedanswer.member.silo.trust import TrustDirectory
from tests.consortium import MemoryConsortium
from tests.index.support import open_collection
from tests.index.test_disk_errors import inject_error
from tests.replication.test_replica import MEMBER, ScriptedGroup
from tests.silo.damage import damage_file

KEYS = PrivateKeys(bytes(32))
TOP_UPS = [Reservation(b"", 1, 5, 5, {"a/x": AccountRecord(n, n, n + 5)}) for n in range(2000)]


class Stores(ScriptedGroup):
    def __init__(self):
        self.is_available = True
        self.transferred_bytes = 0
        super().__init__(3)

    def wipe_all(self):
        for slot in self.slots:
            self.wipe_store(slot)
        for slot in [*self.slots] * 2:
            self.synchronize_store(slot)

    def _call_store(self, slot, sender, request):
        reply = super()._call_store(slot, sender, request)
        self.transferred_bytes += sum(len(encode_store_message(m)) for m in (request, reply))
        return reply


class StoreConnection:
    def __init__(self, stores):
        self.writer = Writer(3, os.urandom(8), MEMBER.member)
        self.request_ids = set()
        self._stores = stores

    async def run_operation(self, operation, deadline_s):
        self.request_ids.add(operation.request.request_id)
        await asyncio.sleep(0)
        for _ in range(3 * self._stores.is_available):
            self._stores.deliver_operation(self.writer, MEMBER, operation, self._stores.slots)
        operation.fail_as_unavailable()
        if operation.error:
            raise operation.error


@pytest.fixture
def stores():
    return Stores()


@pytest.fixture
def boot_ledger(tmp_path, stores, monkeypatch):
    """Yields a ledger that has recovered, or that has found itself incomplete."""
    monkeypatch.setattr(durable_ledger, "RECOVERY_RETRY_DELAY_S", 0.05)

    @asynccontextmanager
    async def boot(disk="first", keys=KEYS):
        trust = TrustDirectory(tmp_path / "trust")
        with closing(
            DurableLedger(tmp_path / disk, trust, keys, StoreConnection(stores))
        ) as ledger:
            recovery = asyncio.create_task(ledger.recover_state())
            while not (recovery.done() or ledger.incomplete_cause):
                await asyncio.wait([recovery], timeout=0.01)
            if recovery.done():
                recovery.result()
            yield ledger
            recovery.cancel()

    return boot


@pytest.fixture
def read_retractions(boot_ledger):
    async def read(*arguments):
        async with boot_ledger(*arguments) as ledger:
            if ledger.incomplete_cause:
                return ledger.incomplete_cause
            document_ids = set(ledger.session.state.retracted_ids)
            async for payloads in ledger.read_segments(ledger.session.state.segments.values()):
                for payload in payloads.values():
                    document_ids.update(ledger.codec.decode_entry(payload).document_ids)
            return document_ids

    return read


async def retract_documents(ledger, *id_counts):
    entries = [Retraction(tuple(os.urandom(18).hex() for _ in range(n))) for n in id_counts]
    await ledger.append_entries(entries)
    return {document_id for entry in entries for document_id in entry.document_ids}


async def test_each_copy_repairs_the_other(boot_ledger, read_retractions, stores):
    async with boot_ledger() as ledger:
        expected = await retract_documents(ledger, 10_000) | {"CASE-SECRET"}
        stores.is_available = False
        with pytest.raises(RefusalError):
            await ledger.append_entries([Retraction(("CASE-SECRET",))], timeout_s=0.1)
    stores.is_available = True
    assert await read_retractions("first") == expected
    assert await read_retractions("second") == expected
    stores.wipe_all()
    assert await read_retractions("second") == expected
    assert await read_retractions("third") == expected
    assert b"CASE-SECRET" not in b"".join(stores.logs[0].frames)


async def test_checkpoint_drops_superseded_top_ups_and_keeps_concurrent_appends(
    boot_ledger, read_retractions, stores
):
    async with boot_ledger() as ledger:
        await ledger.append_entries(TOP_UPS)
        checkpoint, expected = asyncio.create_task(ledger.maintain_copies()), set()
        for _ in range(50):
            expected |= await retract_documents(ledger, 1)
        await checkpoint
    stores.transferred_bytes = 0
    assert await read_retractions("empty") == expected
    assert stores.transferred_bytes < 100_000
    stores.wipe_all()
    async with boot_ledger() as ledger:
        assert ledger.session.state.get_entries(Reservation) == TOP_UPS[-1:]
        assert ledger.session.state.retracted_ids == expected


@pytest.mark.parametrize("fault", [None, "failed write", "damaged files"])
async def test_checkpoint_keeps_entries_that_have_left_memory(
    boot_ledger, read_retractions, tmp_path, fault
):
    async with boot_ledger() as ledger:
        error = OSError if fault == "failed write" else None
        with (
            mock.patch("os.pwrite", side_effect=error or os.pwrite),
            mock.patch("os.fsync", side_effect=error),
        ):
            entry = Retraction(tuple(map(str, range(30_000))))
            with mock.patch.object(ledger.files, "write_mark"):
                await ledger.append_entries([entry, Retraction(("early",))])
        expected = await retract_documents(ledger, *[1] * 2000) | {"early", *entry.document_ids}
        for path in (tmp_path / "first").rglob("*.*") if fault == "damaged files" else ():
            path.write_bytes(b"")
        await ledger.maintain_copies()
        assert ledger.session.checkpoint_count == 2
        assert "0" not in ledger.session.state.retracted_ids
    assert await read_retractions("empty") == expected


async def test_history_is_transferred_only_to_a_silo_that_lacks_it_and_only_once(
    boot_ledger, read_retractions, stores, tmp_path
):
    async with boot_ledger() as ledger:
        expected = await retract_documents(ledger, 101_000)
        await ledger.append_entries(TOP_UPS)
        stores.transferred_bytes = 0
        await ledger.maintain_copies()
        assert ledger.session.checkpoint_count == 2
    assert await read_retractions() == expected
    assert stores.transferred_bytes < 400_000  # The history has 3.8 MB.
    stores.transferred_bytes = 0

    lost_paths = list((tmp_path / "first").glob("*.segment"))[::2]
    lost_bytes = sum(path.stat().st_size for path in lost_paths)
    for path in lost_paths:
        path.unlink()
    assert await read_retractions() == expected
    assert lost_bytes < stores.transferred_bytes < lost_bytes + 400_000


@pytest.mark.parametrize("disk", ["empty", "old"])
async def test_rollback_of_both_copies_is_refused_until_accepted(
    boot_ledger, stores, tmp_path, disk
):
    async with boot_ledger() as ledger:
        shutil.copytree(tmp_path / "first", tmp_path / "old")
        await retract_documents(ledger, 1)
        stores.wipe_all()
        await retract_documents(ledger, 1)  # The stores have the last record, and not the first.
    async with boot_ledger(disk) as ledger:
        assert "high-water mark" in ledger.incomplete_cause
        assert not ledger.recovered.is_set()
        ledger.session.is_loss_accepted = True
        await retract_documents(ledger, 1)
    async with boot_ledger("standby") as ledger:
        assert ledger.recovered.is_set()


@pytest.mark.parametrize("is_superseded", [True, False])
async def test_unconfirmed_counts_apply_only_if_no_later_boot_has_served(
    boot_ledger, stores, is_superseded
):
    final_counts = Reservation(b"", 1, 5, 5, {"a/x": AccountRecord(9, 2, 2)}, 1)
    async with boot_ledger() as ledger:
        await ledger.append_entries([TOP_UPS[1]])
        stores.is_available = False
        with pytest.raises(RefusalError):
            await ledger.append_entries([final_counts], timeout_s=0.01)
        while len(await asyncio.to_thread(ledger.files.read_log)) < 3:
            await asyncio.sleep(0.01)
    stores.is_available = True
    for disk in ["standby"] * is_superseded + ["first"]:
        async with boot_ledger(disk) as ledger:
            expected = TOP_UPS[1] if is_superseded else final_counts
            assert ledger.session.state.get_entries(Reservation) == [expected]


async def test_running_silo_refills_emptied_stores(boot_ledger, read_retractions, stores):
    async with boot_ledger() as ledger:
        expected = await retract_documents(ledger, 1, 10_000)
        stores.wipe_all()
        await ledger.maintain_copies()
    assert await read_retractions("empty") == expected


async def test_unreadable_ledger_is_never_taken_for_an_empty_one(boot_ledger, read_retractions):
    async with boot_ledger() as ledger:
        expected = await retract_documents(ledger, 1)
    assert await read_retractions("second", KEYS.generate_successor()) == expected
    async with boot_ledger("third", other_keys := PrivateKeys.generate()) as ledger:
        assert "another key_file" in ledger.incomplete_cause
        ledger.session.is_loss_accepted = True
        expected = await retract_documents(ledger, 1)
    assert await read_retractions("fourth", other_keys) == expected


async def test_entries_that_only_a_log_of_version_0_1_holds_are_uploaded(
    read_retractions, tmp_path
):
    with closing(RecordLog(tmp_path / "first")) as log:
        log.append_records([create_codec(KEYS).encode_entry(Retraction(("1", "2")))])
    assert await read_retractions("first") == await read_retractions("empty") == {"1", "2"}
    assert not list((tmp_path / "first").glob("*.records"))


@pytest.mark.parametrize("are_stores_empty", [False, True])
@pytest.mark.parametrize("seed", range(100))
async def test_damaged_ledger_file_is_repaired_or_named(
    boot_ledger, read_retractions, stores, tmp_path, seed, are_stores_empty
):
    async with boot_ledger() as ledger:
        expected = await retract_documents(ledger, 1, 3600, 1, 1)
    generator = random.Random(seed)
    pattern = generator.choice(["*.segment", "*.records"])
    damage_file(next((tmp_path / "first").rglob(pattern)), generator)
    if are_stores_empty:
        stores.wipe_all()
        assert "data_directory" in await read_retractions()
    else:
        assert await read_retractions() == expected
        stores.wipe_all()
        assert await read_retractions() == expected


@pytest.mark.parametrize("name", ["controls.json", "ledger-mark.json", "policy.json"])
def test_damaged_trust_file_is_named(tmp_path, name):
    trust = TrustDirectory(tmp_path)
    trust.write_chain(chain := MemoryConsortium().chain)
    trust.write_mark((b"stream", 1234))
    with trust.edit_controls() as controls:
        controls.change_control(PAUSE, True)
        controls.change_control("a" * 96, True)

    def read_files():
        return trust.read_mark(), trust.read_controls(), trust.read_chain(chain.service_id).digests

    expected, content = read_files(), (tmp_path / name).read_bytes()
    for seed in range(300):
        (tmp_path / name).write_bytes(content)
        damage_file(tmp_path / name, random.Random(seed))
        try:
            assert read_files() == expected
        except FedanswerError as error:
            assert name in error.message


def test_controls_open_after_a_later_release_adds_a_field(tmp_path, monkeypatch):
    class LaterControls(Controls):
        retention_days: int = 30

    trust = TrustDirectory(tmp_path)
    revocations = {KEYS.sign_bytes("revocation", bytes([index])) for index in range(20)}
    trust.add_revocations(revocations)
    with trust.edit_controls() as controls:
        controls.change_control(PAUSE, True)
    monkeypatch.setattr("fedanswer.member.silo.trust.Controls", LaterControls)
    with trust.edit_controls() as controls:
        assert (controls.is_paused, controls.retention_days) == (True, 30)
        assert controls.revocations == revocations
        controls.retention_days = 7
    assert trust.read_controls().retention_days == 7


async def test_boot_knows_whether_its_disk_had_the_latest_records(boot_ledger):
    results = []
    for disk in ("first", "first", "second", "second", "first"):
        async with boot_ledger(disk) as ledger:
            results.append(ledger.session.was_disk_current)
            await retract_documents(ledger, 1)
    assert results == [True, True, False, True, False]


async def test_boots_with_equal_appends_checkpoint_at_different_times(boot_ledger):
    append_counts, urandom = set(), random.Random(0).randbytes
    for _ in range(4):
        with mock.patch("os.urandom", urandom):
            async with boot_ledger() as ledger:
                append_count = 0
                while ledger.session.checkpoint_count == 1:
                    await ledger.append_entries(TOP_UPS[:30])
                    await ledger.maintain_copies()
                    append_count += 1
        append_counts.add(append_count)
    assert len(append_counts) > 1


@pytest.mark.parametrize("has_effect", [False, True])
async def test_one_disk_error_undoes_no_confirmed_entry(
    boot_ledger, read_retractions, monkeypatch, has_effect
):
    """The errors reach the log, a segment, a checkpoint and the high-water mark."""
    disk_calls = [
        *((os, name) for name in ("pwrite", "fsync", "fdatasync")),
        *((Path, name) for name in ("replace", "unlink")),
    ]
    confirmed_ids = set()
    for call_number in itertools.count():
        async with boot_ledger() as ledger:
            with monkeypatch.context() as patch:
                counter = inject_error(patch, call_number, has_effect, disk_calls)
                for id_count in (1, 3000, 1):
                    entry = Retraction(
                        tuple(
                            f"{call_number}-{len(confirmed_ids)}-{n:030}" for n in range(id_count)
                        )
                    )
                    try:
                        await ledger.append_entries([entry])
                        await ledger._run_steps(ledger.session.write_checkpoint())
                    except RefusalError:
                        await ledger.append_entries([entry])
                    confirmed_ids.update(entry.document_ids)
        assert await read_retractions() == confirmed_ids, call_number
        if next(counter) <= call_number:
            break
    assert call_number > 10
    assert await read_retractions("empty") == confirmed_ids


async def test_appends_continue_while_no_thread_can_start(boot_ledger):
    async with boot_ledger() as ledger:
        with mock.patch("threading.Thread.start", side_effect=RuntimeError) as start_thread:
            entries = [Retraction((f"CASE-{index}",)) for index in range(200)]
            await asyncio.gather(*(ledger.append_entries([entry]) for entry in entries))
        assert start_thread.called and len(ledger.session.state.retracted_ids) == len(entries)


async def test_unexpected_error_of_an_append_fails_the_ledger(boot_ledger):
    async with boot_ledger() as ledger:
        failure = asyncio.create_task(ledger.wait_for_failure())
        await ledger.append_entries([Retraction(("CASE-1",))])
        assert not failure.done()
        with (
            mock.patch.object(ledger.files, "append_log", side_effect=MemoryError),
            pytest.raises(MemoryError),
        ):
            await ledger.append_entries([Retraction(("CASE-2",))])
        with pytest.raises(FedanswerError, match="restart the silo"):
            await failure


async def test_retraction_that_the_ledger_has_not_queued_keeps_its_text(
    boot_ledger, tmp_path, monkeypatch
):
    """A repeat needs the text, or the ledger would never get the key that blocks its copies."""
    with open_collection(tmp_path / "collection") as collection:
        collection.add_documents([Document("CASE-1", "The mule called.")])
        expected_items = collection.expand_retraction(["CASE-1"]).items
        async with boot_ledger() as ledger:
            groups = RetractionGroups(ledger, collection, pytest.fail)
            with monkeypatch.context() as patch, pytest.raises(RefusalError):
                patch.setattr(durable_ledger, "MAX_PENDING_APPENDS", 0)
                await groups.retract_documents(["CASE-1"])
            assert await groups.retract_documents(["CASE-1"]) == []
            assert set(ledger.session.state.retracted_ids) >= set(expected_items)


@pytest.mark.parametrize("next_step", ["takeover", "repeat", "no repeat"])
async def test_retraction_that_times_out_keeps_its_text_until_the_stores_have_its_keys(
    boot_ledger, read_retractions, stores, tmp_path, next_step
):
    with open_collection(tmp_path / "collection") as collection:
        collection.add_documents([Document("CASE-1", "The mule called.")])
        expected_items = collection.expand_retraction(["CASE-1"]).items
        async with boot_ledger() as ledger:
            groups, stores.is_available = RetractionGroups(ledger, collection, pytest.fail), False
            append_entries = partial(ledger.append_entries, timeout_s=0.001)
            with mock.patch.object(ledger, "append_entries", append_entries):
                for _ in range(3):
                    with pytest.raises(RefusalError, match="repeat the command"):
                        await groups.retract_documents(["CASE-1"])
            assert collection.find_retracted(["CASE-1"]) == []
            assert len(ledger._appends) == len(groups._delayed_commits) == 1
            if next_step != "takeover":
                stores.is_available = True
                if next_step == "repeat":
                    assert await groups.retract_documents(["CASE-1"]) == []
                await groups.wait_for_delayed_commits()
        await groups.wait_for_delayed_commits()
        if next_step == "takeover":
            stores.is_available = True
            async with boot_ledger("standby") as ledger:
                groups = RetractionGroups(ledger, collection, pytest.fail)
                assert await groups.retract_documents(["CASE-1"]) == []
        assert collection.find_retracted(["CASE-1"]) == ["CASE-1"]
    assert await read_retractions("empty") >= set(expected_items)


async def fail_appends(ledger, entries):
    for entry in entries:
        with pytest.raises(RefusalError):
            await ledger.append_entries([entry], timeout_s=0.001)


async def test_repeated_append_adds_no_work_during_an_outage(boot_ledger, stores):
    async with boot_ledger() as ledger:
        stores.is_available, start = False, ledger._store.writer.next_index
        await fail_appends(ledger, [Retraction(("CASE-1",))] * 5)
        assert len(ledger._appends) == 1
        stores.is_available = True
        await ledger.append_entries([Retraction(("CASE-1",))])
        assert ledger._store.writer.next_index == start + 1


async def test_repeated_append_also_waits_for_the_entries_since_its_first_attempt(
    boot_ledger, stores
):
    async with boot_ledger() as ledger:
        stores.is_available = False
        await fail_appends(ledger, [Retraction(("CASE-1",)), Retraction(("CASE-2",))])
        run_operation, end = ledger._store.run_operation, ledger._store.writer.next_index

        async def lose_last_record(operation, deadline_s):
            if operation.request.first_index == end - 1:
                raise RefusalError("unavailable", "")
            await run_operation(operation, deadline_s)

        ledger._store.run_operation, stores.is_available = lose_last_record, True
        first_append = next(iter(ledger._appends))
        repeat = asyncio.create_task(ledger.append_entries([Retraction(("CASE-1",))]))
        await first_append
        assert not (await asyncio.wait([repeat], timeout=0.05))[0]
        ledger._store.run_operation = run_operation
        await repeat


@pytest.mark.parametrize("has_crashed", [False, True])
async def test_outage_leaves_one_request_in_flight_and_loses_no_append(
    boot_ledger, read_retractions, stores, has_crashed
):
    entries = [Retraction((f"CASE-{index}",)) for index in range(20)]
    async with boot_ledger() as ledger:
        stores.is_available = False
        ledger._store.request_ids.clear()
        await fail_appends(ledger, entries)
        while len(ledger.files.read_log()) <= len(entries):
            await asyncio.sleep(0.001)
        assert len(ledger._store.request_ids) == 1
        if not has_crashed:
            stores.is_available = True
            await ledger.append_entries([])
    stores.is_available = True
    retracted_ids = await read_retractions("first" if has_crashed else "empty")
    assert retracted_ids == {entry.document_ids[0] for entry in entries}


def test_refused_operation_is_retried_ever_less_often(tmp_path, stores):
    trust = TrustDirectory(tmp_path / "trust")
    with closing(DurableLedger(tmp_path, trust, KEYS, StoreConnection(stores))) as ledger:
        steps, delays_s = ledger.session.maintain_ledger(), []
        for _ in range(12):
            next(steps)
            delays_s.append(steps.throw(RefusalError("unavailable", "")))
    assert delays_s == pytest.approx([0.2 * count for count in (*range(1, 11), 10, 10)])


async def test_import_journal_repeats_the_same_group_while_imports_continue():
    tracker = SimpleNamespace(pending_entries=deque(), entry_count=0)
    ledger = mock.AsyncMock(**{"append_entries.side_effect": RefusalError("unavailable", "")})
    journal = ImportJournal(tracker, ledger)
    for index in range(3):
        tracker.pending_entries.append(index)
        tracker.entry_count += 1
        with pytest.raises(RefusalError):
            await journal.append_pending_entries()
    ledger.append_entries.side_effect = None
    await journal.append_pending_entries()
    groups = [call.args[0][0].entries for call in ledger.append_entries.call_args_list]
    assert groups == [(0,)] * 4 + [(1, 2)]

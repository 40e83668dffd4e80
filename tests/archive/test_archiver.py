"""Three archivers on real files and a real proxy, in one process, with failing archives."""

import asyncio
import errno
import os
import re
import shutil
import threading
from contextlib import ExitStack, asynccontextmanager, closing, nullcontext
from pathlib import Path
from random import Random
from unittest.mock import patch

import pytest
from aiohttp import test_utils

from fedanswer.common.protocol.boot import Boot
from fedanswer.common.protocol.encoding import compute_digest
from fedanswer.common.protocol.launch import ArchiveSettings
from fedanswer.common.replication.messages import Checkpoint, LedgerHead, ReadAnswer
from fedanswer.common.replication.streams import (
    FIRST_HEAD_INDEX,
    Record,
    encode_locator,
    get_answer_stream,
    get_ledger_stream,
)
from fedanswer.enclave.store import archiver
from fedanswer.operator.archive.backends import DirectoryBackend
from fedanswer.operator.archive.identity import IDENTITY_NAME, initialize_archives
from fedanswer.operator.archive.proxy import ArchiveProxy
from fedanswer.operator.archive.segments import Archive
from tests.archive.faults import EXPECTED_CAUSES, alias_second
from tests.damage import damage_file, list_nonempty_files
from tests.enclave.store.file_group import SLOTS, FileGroup

BOOT = Boot(1, b"silo")


def create_records(stream, indexes):
    return [
        Record(stream, index, bytes(32), Random(stream + b"%d" % index).randbytes(100 + index % 50))
        for index in indexes
    ]


ANSWERS = [
    *create_records(get_answer_stream(b"first"), [*range(20), *range(25, 30)]),
    *create_records(get_answer_stream(b"second"), range(15)),
]
LEDGER_SEGMENTS = create_records(get_ledger_stream("bank-a", BOOT), range(3))
HEAD = create_records(LEDGER_SEGMENTS[0].stream, range(FIRST_HEAD_INDEX, FIRST_HEAD_INDEX + 6))
SUPERSEDED_ENTRIES, LIVE_ENTRIES = HEAD[:4], LEDGER_SEGMENTS + HEAD[4:]


class ArchivingGroup(FileGroup):
    def __init__(self, directory, backends, proxy_address):
        super().__init__(directory)
        self.backends = backends
        self._settings = ArchiveSettings(proxy_address, after_s=0, max_log_bytes=100_000)

    def write_all_records(self):
        for replica in self.replicas.values():
            replica.storage.merge_head("bank-a", LedgerHead(BOOT, Checkpoint(HEAD[4].key)))
        self.write_records(LEDGER_SEGMENTS + HEAD + ANSWERS)

    def create_archiver(self, slot):
        return archiver.Archiver(self.replicas[slot], self.logs[slot], self._settings)

    async def archive_files(self, slot, exchanges_messages=True):
        """Restart `slot`, which seals its log files, and archive those."""
        numbers = sorted(int(path.name[:10]) for path in self.directories[slot].glob("0*.log.v1"))
        self.restart_store(slot)
        self.synchronize_stores()
        for number in numbers:
            task = asyncio.create_task(self.create_archiver(slot).archive_file(number))
            while exchanges_messages and not task.done():
                self.exchange_messages()
                await asyncio.wait([task], timeout=0.01)
            await task

    async def assert_nothing_is_lost(self, slot):
        storage, reader = self.replicas[slot].storage, self.create_archiver(slot)
        assert [storage.read_record(entry.key) for entry in LIVE_ENTRIES] == LIVE_ENTRIES
        assert storage.get_head("bank-a").fence == BOOT
        for answer in ANSWERS:
            if storage.read_record(answer.key) != answer:
                request = ReadAnswer(0, encode_locator(*answer.key), compute_digest(answer.payload))
                assert await reader.read_payloads(request) == [answer.payload]

    def count_on_disk(self, slot, records):
        content = b"".join(path.read_bytes() for path in self.directories[slot].iterdir())
        return sum(record.payload in content for record in records)


@asynccontextmanager
async def open_group(directory):
    locations = [str(directory / name) for name in ("first", "second")]
    initialize_archives(locations, locations, "service")
    backends = [DirectoryBackend(Path(location)) for location in locations]
    proxy = ArchiveProxy(list(map(Archive, range(2), locations, backends)), "service", 2**30)
    async with test_utils.TestServer(proxy.create_application("token")) as server:
        address = f"{server.host}:{server.port}/token"
        with closing(ArchivingGroup(directory, backends, address)) as group:
            yield group


@pytest.fixture(autouse=True)
def reduce_limits(monkeypatch):
    monkeypatch.setattr(archiver, "MAX_TAKEOVER_DELAY_S", 0)
    monkeypatch.setattr(archiver, "POLL_INTERVAL_S", 0.01)
    monkeypatch.setattr("fedanswer.operator.archive.segments.CHUNK_BYTES", 1000)


@pytest.fixture
async def group(tmp_path):
    async with open_group(tmp_path) as opened_group:
        opened_group.write_all_records()
        yield opened_group


async def test_only_live_ledger_entries_and_manifests_stay_or_reach_a_replacement(group, tmp_path):
    await group.archive_files(0)
    segment_files = list_nonempty_files(tmp_path / "first")
    shutil.rmtree(group.directories[2])
    group.directories[2].mkdir()
    group.restart_store(2)
    await group.archive_files(1)
    await group.archive_files(2)
    assert list_nonempty_files(tmp_path / "first") == segment_files
    for slot in SLOTS:
        assert group.count_on_disk(slot, ANSWERS + SUPERSEDED_ENTRIES) == 0
        if slot == 0:
            (group.directories[slot] / "snapshot.v2").unlink()
        group.restart_store(slot)
        await group.assert_nothing_is_lost(slot)
        group.synchronize_stores()
        assert group.replicas[slot].counters["corrupt_records_total"] == 0


async def test_crash_at_each_write_of_archiving_loses_nothing(tmp_path):
    (directory := tmp_path / "original").mkdir()
    crash_directories, lock = [], threading.RLock()

    def copy_files_before(function):
        def copy_and_call(*arguments, **options):
            with lock:
                crash_directory = tmp_path / f"crash-{len(crash_directories)}"
                ignore = shutil.ignore_patterns(".*")
                crash_directories.append(shutil.copytree(directory, crash_directory, ignore=ignore))
                return function(*arguments, **options)

        return copy_and_call

    async with open_group(directory) as group:
        group.write_all_records()
        with (
            patch.object(os, "pwrite", copy_files_before(os.pwrite)),
            patch.object(Path, "replace", copy_files_before(Path.replace)),
            patch.object(Path, "unlink", copy_files_before(Path.unlink)),
        ):
            await group.archive_files(0)
    assert len(crash_directories) >= 20
    for crash_directory in crash_directories:
        for slot in (1, 2):  # No peer can make up for a loss.
            shutil.rmtree(crash_directory / f"store-{slot}")
        async with open_group(crash_directory) as group:
            await group.assert_nothing_is_lost(0)
            await group.archive_files(0)
            assert group.count_on_disk(0, ANSWERS) == 0
            await group.assert_nothing_is_lost(0)


@pytest.mark.parametrize("is_uploaded", [False, True])
@pytest.mark.parametrize("fault", ["down", "full", "discarding", "corrupting"])
async def test_store_deletes_nothing_until_it_has_read_both_copies(
    group, tmp_path, fault, is_uploaded
):
    if is_uploaded:
        await group.archive_files(0)
        for path in tmp_path.glob("second/*/*.answers.v1"):
            path.unlink()
    backend = group.backends[1]
    write_object, backend.pin_location = backend.write_object, lambda: nullcontext(backend)
    method_name, side_effect = {
        "down": ("read_object", ConnectionRefusedError()),
        "full": ("write_object", OSError(errno.ENOSPC, "full")),
        "discarding": ("write_object", None),
        "corrupting": ("write_object", lambda name, content: write_object(name, content[::-1])),
    }[fault]
    with patch.object(backend, method_name, side_effect=side_effect):
        with pytest.raises(archiver.ProxyError):
            await group.archive_files(1)
        await group.assert_nothing_is_lost(0)
    assert group.count_on_disk(1, ANSWERS) == len(ANSWERS)
    await group.archive_files(1)
    assert group.count_on_disk(1, ANSWERS) == 0
    shutil.rmtree(tmp_path / "first")
    await group.assert_nothing_is_lost(1)


@pytest.mark.parametrize(("apply_fault", "expected_cause"), EXPECTED_CAUSES.items())
async def test_store_writes_and_deletes_nothing_without_both_identities(
    group, tmp_path, apply_fault, expected_cause
):
    with apply_fault(tmp_path / "first", tmp_path / "second"):
        with pytest.raises(archiver.ProxyError, match=re.escape(expected_cause)):
            await group.archive_files(0)
        assert not list(tmp_path.rglob("*.answers.v1"))
    assert group.count_on_disk(0, ANSWERS) == len(ANSWERS)


async def test_one_copy_that_is_read_through_an_alias_does_not_count_twice(group, tmp_path):
    upload_segment = archiver.Archiver._upload_segment

    def upload_and_alias(*arguments):
        digest = upload_segment(*arguments)
        faults.enter_context(alias_second(tmp_path / "first", tmp_path / "second"))
        return digest

    with (
        ExitStack() as faults,
        patch.object(archiver.Archiver, "_upload_segment", upload_and_alias),
        pytest.raises(archiver.ProxyError, match="alias"),
    ):
        await group.archive_files(0)
    assert group.count_on_disk(0, ANSWERS) == len(ANSWERS)


async def test_archive_without_an_identity_is_adopted_only_with_its_segments(group, tmp_path):
    """Release 0.2.0 wrote no identity, and may have left some segments below a mount point."""
    await group.archive_files(0)
    for name in ("first", "second"):
        (tmp_path / name / IDENTITY_NAME).unlink()
    segment_file, *other_files = tmp_path.glob("second/*/*.answers.v1")
    assert other_files
    moved_file = segment_file.rename(tmp_path / "moved")
    with pytest.raises(archiver.ProxyError, match=r"^archives\[1\] has no identity"):
        await group.archive_files(1)
    moved_file.rename(segment_file)
    await group.archive_files(1)
    assert group.count_on_disk(1, ANSWERS) == 0


async def test_records_of_a_missing_log_file_are_copied_again_and_archived(group):
    min(group.directories[0].glob("0*.log.v1")).unlink()
    await group.create_archiver(0).archive_file(group.logs[0].find_expired(3600, 2**30))
    group.synchronize_stores()
    assert group.count_on_disk(0, ANSWERS + LIVE_ENTRIES) == len(ANSWERS + LIVE_ENTRIES)
    assert group.logs[0].find_expired(3600, 2**30) is None
    await group.archive_files(0)
    await group.assert_nothing_is_lost(0)


async def test_store_deletes_nothing_until_a_majority_has_the_manifest(group):
    task = asyncio.create_task(group.archive_files(0, exchanges_messages=False))
    while not group.replicas[0].storage.manifests.digests:
        await asyncio.sleep(0.01)
    await asyncio.wait([task], timeout=1)
    assert group.count_on_disk(0, ANSWERS) == len(ANSWERS)
    while not task.done():
        group.exchange_messages()
        await asyncio.sleep(0.01)
    assert group.count_on_disk(0, ANSWERS) == 0


async def test_archive_that_never_replies_does_not_block_reads(group):
    await group.archive_files(0)
    released = threading.Event()
    with patch.object(group.backends[0], "read_object", lambda *_: released.wait() and b""):
        try:
            await group.assert_nothing_is_lost(0)
        finally:
            released.set()


async def test_scrub_repairs_either_archive_and_names_a_segment_that_both_lack(group, tmp_path):
    await group.archive_files(0)
    scrubber = group.create_archiver(2)
    task = asyncio.create_task(scrubber.scrub_forever())
    for seed, name in enumerate(["first", "second"] * 2):
        contents = {path: path.read_bytes() for path in tmp_path.glob(f"{name}/*/*.answers.v1")}
        for path in contents:
            damage_file(path, Random(seed))
        await group.assert_nothing_is_lost(0)
        while any(path.read_bytes() != content for path, content in contents.items()):
            await asyncio.sleep(0.05)
    for each in list(tmp_path.rglob(path.name)):
        each.unlink()
    while not scrubber.damaged_digests:
        await asyncio.sleep(0.05)
    assert [f"{digest.hex()}.answers.v1" for digest in scrubber.damaged_digests] == [path.name]
    task.cancel()


async def wait_for_condition(predicate):
    async with asyncio.timeout(60):
        while not predicate():
            await asyncio.sleep(0.01)


async def test_copy_whose_read_fails_is_rewritten(group, tmp_path):
    await group.archive_files(0)
    backend, unreadable_path = group.backends[0], min(tmp_path.glob("first/*/*.answers.v1"))
    inode, read_object = unreadable_path.stat().st_ino, backend.read_object

    def read_with_checksum(name, byte_range):
        if name.endswith(unreadable_path.name) and unreadable_path.stat().st_ino == inode:
            raise OSError(errno.EIO, "Input/output error")
        return read_object(name, byte_range)

    with patch.object(backend, "read_object", read_with_checksum):
        task = asyncio.create_task(group.create_archiver(2).scrub_forever())
        await wait_for_condition(lambda: unreadable_path.stat().st_ino != inode)
        task.cancel()


async def test_emptied_archive_is_reported_until_it_is_refilled(group, tmp_path):
    await group.archive_files(0)
    store, segment_count = group.create_archiver(2), len(list(tmp_path.glob("first/*/*.v1")))
    await store._check_identities()
    shutil.rmtree(tmp_path / "second")
    locations = [str(tmp_path / name) for name in ("first", "second")]
    initialize_archives(locations, locations, "service")
    await store._check_identities()
    assert "refill" in store.describe_wait()
    task = asyncio.create_task(store.refill_forever())
    await wait_for_condition(lambda: not store.describe_wait())
    task.cancel()
    assert len(list(tmp_path.glob("second/*/*.v1"))) == segment_count > 1

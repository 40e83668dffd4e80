"""Storage on real files that are torn, corrupt or unwritable."""

import errno
import os
import tempfile
from contextlib import closing, contextmanager
from pathlib import Path
from unittest.mock import patch

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.protocol.encoding import compute_digest
from fedanswer.common.replication.messages import LedgerHead
from fedanswer.common.replication.streams import Record
from fedanswer.enclave.store import file_log
from fedanswer.enclave.store.file_log import SNAPSHOT_NAME, FileLog
from fedanswer.enclave.store.storage import Storage
from tests.damage import flip_bit

RECORDS = [
    Record(stream, index, bytes(32), compute_digest(b"%s %d" % (stream, index)) * 4)
    for index in [*range(240, 270), 2**16, 2**39]
    for stream in (b"first", b"second")
]


@contextmanager
def open_storage(directory, slot_count=3):
    with closing(FileLog(directory, segment_bytes=6000)) as log:
        yield Storage(log, slot_count, snapshot_interval_bytes=120_000)


def write_records(directory, records):
    with open_storage(directory) as storage:
        for start in range(0, len(records), 8):
            storage.write_snapshot_if_due()
            storage.commit_records(records[start : start + 8])


def read_records(directory, records):
    with open_storage(directory) as storage:
        return [storage.read_record(record.key) for record in records]


def list_suspects(storage):
    return {key for _, keys in storage.find_suspect_records() for key in keys}


@pytest.mark.parametrize("step_bytes", [20, 500, 2**19])
def test_verification_suspects_only_the_damaged_record(tmp_path, monkeypatch, step_bytes):
    monkeypatch.setattr(file_log, "_SCAN_STEP_BYTES", step_bytes)
    write_records(tmp_path, RECORDS)
    with open_storage(tmp_path) as storage:
        assert not list_suspects(storage)
    path = min(tmp_path.iterdir())
    flip_bit(path, path.read_bytes().index(RECORDS[3].payload))
    with open_storage(tmp_path) as storage:
        assert list_suspects(storage) == {RECORDS[3].key}


@pytest.mark.parametrize("is_aligned", [True, False])
def test_verification_suspects_records_that_a_misdirected_write_replaced(tmp_path, is_aligned):
    """The block that replaces them has intact frames, of other records."""
    write_records(tmp_path, RECORDS)
    content = bytearray((path := min(tmp_path.iterdir())).read_bytes())
    source, target = (content.index(RECORDS[index].payload) for index in (0, 8))
    target += 0 if is_aligned else 7
    content[target : target + 1024] = content[source : source + 1024]
    path.write_bytes(content)
    intact = read_records(tmp_path, RECORDS)
    unreadable = {record.key for record in RECORDS if record not in intact}
    assert len(unreadable) > 3
    with open_storage(tmp_path) as storage:
        assert list_suspects(storage) == unreadable


@pytest.mark.parametrize("has_snapshot", [True, False])
def test_records_fences_and_vector_survive_reopening(tmp_path, has_snapshot):
    boot = Boot(7, b"key")
    with open_storage(tmp_path) as storage:
        storage.merge_head("bank-a", LedgerHead(boot))
        storage.merge_vector((boot,) * 3)
        storage.commit_records([])
    write_records(tmp_path, RECORDS)
    if not has_snapshot:
        (tmp_path / SNAPSHOT_NAME).unlink()
    assert read_records(tmp_path, RECORDS) == RECORDS
    with open_storage(tmp_path) as storage:
        assert (storage.get_head("bank-a").fence, storage.vector) == (boot, (boot,) * 3)
    with pytest.raises(ProtocolError, match="3 slots"), open_storage(tmp_path, slot_count=5):
        pass


def test_replay_length_does_not_depend_on_the_record_count(tmp_path):
    write_records(tmp_path, [Record(b"stream", index, bytes(32), b"") for index in range(1000)])
    with closing(FileLog(tmp_path)) as log:
        assert sum(len(body) for _, body in log.replay_frames()) < 1000


@settings(deadline=None, max_examples=60)
@given(st.data())
def test_damaged_files_yield_no_wrong_record_and_accept_repair(choices):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        write_records(directory, RECORDS)
        paths = st.sampled_from(sorted(directory.iterdir()))
        for path in choices.draw(st.lists(paths, min_size=1, max_size=4)):
            with path.open("r+b") as file:
                file.seek(choices.draw(st.integers(0, path.stat().st_size)))
                file.write(choices.draw(st.binary(max_size=64) | st.just(bytes(512))))
                if choices.draw(st.booleans()):
                    file.truncate()
        intact = set(read_records(directory, RECORDS)) - {None}
        assert intact <= set(RECORDS)
        with open_storage(directory) as storage:
            unreadable = {r.key for r in RECORDS if r.key in storage.committed and r not in intact}
            assert unreadable <= list_suspects(storage)
        write_records(directory, [record for record in RECORDS if record not in intact])
        assert read_records(directory, RECORDS) == RECORDS


def test_replay_skips_a_corrupt_frame_and_the_frame_imitated_by_its_payload(tmp_path):
    write_records(tmp_path, RECORDS[:1])
    (segment,) = tmp_path.iterdir()
    container = Record(b"container", 0, bytes(32), segment.read_bytes())
    segment.unlink()
    write_records(tmp_path, [container, RECORDS[1]])
    (segment,) = tmp_path.iterdir()
    segment.write_bytes(bytes(20) + segment.read_bytes()[20:])
    assert read_records(tmp_path, [container, *RECORDS[:2]]) == [None, None, RECORDS[1]]


@pytest.mark.parametrize("function_name", ["pwrite", "fdatasync"])
def test_failed_commit_and_snapshot_can_be_repeated(tmp_path, function_name):
    with open_storage(tmp_path) as storage:
        storage.commit_records(RECORDS[:40])
        with patch.object(os, function_name, side_effect=OSError(errno.ENOSPC, "full")):
            with pytest.raises(OSError):
                storage.commit_records(RECORDS[40:])
            with pytest.raises(OSError):
                storage.write_snapshot_if_due()
        assert RECORDS[40].key not in storage.inventory
        storage.commit_records(reversed(RECORDS[40:]))
        storage.write_snapshot_if_due()
    assert read_records(tmp_path, RECORDS) == RECORDS


def test_transient_read_error_loses_no_record(tmp_path):
    write_records(tmp_path, RECORDS[:40])
    with open_storage(tmp_path) as storage:
        storage.commit_records(RECORDS[40:])
        with patch.object(os, "pread", side_effect=OSError(errno.EIO, "transient")):
            assert not any(storage.read_record(record.key) for record in RECORDS)
            with pytest.raises(OSError):
                storage.write_snapshot_if_due()
        assert RECORDS[0].key not in storage.inventory
        storage.write_snapshot_if_due()
        assert storage.read_record(RECORDS[0].key) == RECORDS[0]
        assert RECORDS[0].key in storage.inventory
    assert read_records(tmp_path, RECORDS) == RECORDS


def test_restart_after_a_failed_sync_does_not_trust_the_page_cache(tmp_path):
    write_records(tmp_path, RECORDS[:1])
    with open_storage(tmp_path) as storage:
        failure = OSError(errno.EIO, "The pages are now clean, but not on the disk")
        with patch.object(os, "fdatasync", side_effect=failure), pytest.raises(OSError):
            storage.commit_records(RECORDS[1:2])
    unsynced_file = max(tmp_path.iterdir())

    def evict_pages(descriptor, _offset, _length, advice):
        is_unsynced = os.path.samestat(os.fstat(descriptor), unsynced_file.stat())
        if advice == os.POSIX_FADV_DONTNEED and is_unsynced:
            unsynced_file.write_bytes(bytes(unsynced_file.stat().st_size))

    with patch.object(os, "posix_fadvise", evict_pages), open_storage(tmp_path) as storage:
        assert [record.key in storage.inventory for record in RECORDS[:2]] == [True, False]


@pytest.mark.parametrize("records", [[], RECORDS], ids=["log", "snapshot"])
def test_volume_of_another_service_is_refused(tmp_path, records):
    with open_storage(tmp_path) as storage:
        storage.bind_service("first")
        storage.merge_vector((Boot(1, b"key"),) * 3)
        storage.commit_records([])
    write_records(tmp_path, records)
    with open_storage(tmp_path) as storage:
        with pytest.raises(ProtocolError, match="service_id=first"):
            storage.bind_service("second")
        storage.bind_service("first")


def test_commit_to_a_deleted_segment_fails(tmp_path):
    with open_storage(tmp_path) as storage:
        storage.commit_records(RECORDS[:1])
        next(tmp_path.iterdir()).unlink()
        with pytest.raises(FileNotFoundError):
            storage.commit_records(RECORDS[1:])


@pytest.mark.parametrize("step_count", range(1, 4))
def test_records_survive_a_crash_between_the_steps_of_a_snapshot(tmp_path, step_count):
    streams, records = [b"first", b"second", b"third"], []
    with patch(f"{Storage.__module__}.TREE_UPDATES_PER_STEP", 1), open_storage(tmp_path) as storage:
        for indexes in [range(300), *([300 + step] for step in range(step_count))]:
            storage.write_snapshot_if_due()
            batch = [Record(name, index, bytes(32), b"") for name in streams for index in indexes]
            storage.commit_records(batch)
            records += batch
    assert (tmp_path / SNAPSHOT_NAME).exists() == (step_count == len(streams))
    assert read_records(tmp_path, records) == records


def test_commit_after_a_deleted_segment_goes_to_a_new_one(tmp_path):
    with open_storage(tmp_path) as storage:
        storage.commit_records(RECORDS[:1])
        next(tmp_path.iterdir()).unlink()
        with pytest.raises(FileNotFoundError):
            storage.commit_records(RECORDS[1:])
        storage.commit_records(RECORDS[1:])
        assert storage.read_record(RECORDS[0].key) is None
    assert read_records(tmp_path, RECORDS) == [None, *RECORDS[1:]]

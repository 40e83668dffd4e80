"""The release log's second copy, without a cluster and then in one."""

import asyncio
import math
import shutil
import threading
import time
from contextlib import ExitStack, closing
from types import SimpleNamespace
from unittest import mock

import pytest

from fedanswer import Client, Part, Query, SiloAdmin, Subject
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.symmetric import RecordCipher
from fedanswer.common.protocol.answer import Outcome
from fedanswer.member.silo import process
from fedanswer.member.silo.record_log import list_log_files
from fedanswer.member.silo.release.log import read_releases
from fedanswer.member.silo.release_chain import ChainedLog
from fedanswer.member.silo.standby import copied_log, copy_directory
from fedanswer.member.silo.standby.copied_log import CopiedLog
from fedanswer.member.silo.standby.copy_directory import CopyDirectory, PartWriter
from tests.index.support import open_collection
from tests.silo.test_release_chain import encode_record, write_log
from tests.silo.test_releasing import HIT, NOW_S, Harness
from tests.support import expect_error, run_command, wait_until

ACCOUNTS = [f"55012-8817{number}" for number in range(6)]
KEYS = PrivateKeys.generate()


@pytest.fixture
def copy(tmp_path):
    return CopyDirectory(tmp_path / "copy", KEYS)


@pytest.fixture(params=[False, True], ids=["threaded", "inline"])
def open_log(request, tmp_path, copy, monkeypatch):
    required_directories = [tmp_path] if request.param else []
    monkeypatch.setattr(copied_log, "POLL_INTERVAL_S", 0.01)
    monkeypatch.setattr(copied_log, "RESUME_DELAY_S", 0.05)
    monkeypatch.setattr(copied_log, "REPORT_DELAY_S", 0)
    with ExitStack() as stack:

        def open_log():
            log = CopiedLog(tmp_path / "log", copy, required_directories)
            stack.enter_context(closing(log))
            log.start_copying()
            return log

        yield open_log


def count_releases(directory, anchors=(), copy=None):
    return len(list(read_releases(directory, 0, math.inf, anchors, copy=copy)))


def count_copied(copy):
    parts = copy.list_parts()
    return sum(len(dict(copy.read_records(name, paths))) for name, paths in parts.items())


def test_append_returns_once_the_encrypted_copy_has_it(tmp_path, open_log, copy, monkeypatch):
    monkeypatch.setattr(copied_log, "COPY_TIMEOUT_S", 60)
    log = open_log()
    for count in range(1, 21):
        log.append_records([encode_record(count, "a purpose")])
        assert count_releases(tmp_path / "empty", log.get_anchors(), copy) == count
    assert not any(b"a purpose" in path.read_bytes() for path in copy.directory.iterdir())


def test_append_that_the_copy_lacks_is_reported_at_once(open_log, monkeypatch):
    monkeypatch.setattr(copied_log, "COPY_TIMEOUT_S", 60)
    log, reported_anchors = open_log(), []
    log.handle_uncopied_record = lambda: reported_anchors.extend(log.get_anchors())
    log.append_records([encode_record(1)])
    assert not reported_anchors
    monkeypatch.setattr(PartWriter, "copy_records", mock.Mock(side_effect=OSError))
    log.append_records([encode_record(2)])
    assert [anchor.record_count for anchor in reported_anchors] == [2]


def test_no_two_records_of_a_copy_share_a_subkey_and_nonce():
    key = bytes(32)
    ciphers = RecordCipher(key, "log"), RecordCipher(key, "log")
    records = [cipher.encrypt(b"one plaintext") for cipher in ciphers * 2]
    assert len({record[-16:] for record in records}) == 4
    assert {RecordCipher.decrypt(key, "log", each) for each in records} == {b"one plaintext"}
    for record in (b"", records[0][:-1], records[0][:12] + records[2][12:]):
        with expect_error("invalid_ciphertext"):
            RecordCipher.decrypt(key, "log", record)


def test_copy_is_checked_against_the_anchors_and_the_key(tmp_path, open_log, copy):
    log = open_log()
    log.append_records([encode_record(1)])
    wait_until(lambda: count_copied(copy) == 1)
    shutil.copytree(copy.directory, tmp_path / "stale")
    foreign_copy = CopyDirectory(copy.directory, PrivateKeys.generate())
    with expect_error("corrupt_release_log"):
        count_releases(tmp_path / "empty", log.get_anchors(), foreign_copy)
    log.append_records([encode_record(2)])
    log.close()
    copy = CopyDirectory(tmp_path / "stale", KEYS)
    with expect_error("corrupt_release_log") as error:
        count_releases(tmp_path / "empty", log.get_anchors(), copy)
    assert "has 1 of record_count=2" in error.value.message


@pytest.mark.parametrize("open_log", [True], indirect=True)
def test_append_writes_the_copy_itself_until_a_write_is_slow(open_log, copy, monkeypatch):
    threads, copy_records = [], PartWriter.copy_records

    def record_thread(*arguments):
        threads.append(threading.current_thread())
        copy_records(*arguments)

    monkeypatch.setattr(PartWriter, "copy_records", record_thread)
    monkeypatch.setattr(copied_log, "POLL_INTERVAL_S", 3600)
    monkeypatch.setattr(copied_log, "RESUME_DELAY_S", 3600)
    monkeypatch.setattr(copied_log, "COPY_TIMEOUT_S", 0)
    copy.directory.mkdir()
    log = open_log()
    wait_until(lambda: log._is_inline and log._reconciler.is_caught_up)
    for number in range(2):
        log.append_records([encode_record(number)])
    wait_until(lambda: count_copied(copy) == 2)
    assert [each is threading.current_thread() for each in threads] == [True, False]


@pytest.mark.parametrize("open_log", [False], indirect=True)
def test_appends_pass_a_blocked_copy_which_then_catches_up(open_log, copy, monkeypatch):
    resumed, copy_records = threading.Event(), PartWriter.copy_records
    monkeypatch.setattr(copied_log, "MAX_QUEUED_RECORDS", 5)
    monkeypatch.setattr(
        PartWriter, "copy_records", lambda *arguments: resumed.wait() and copy_records(*arguments)
    )
    log = open_log()
    log.append_records([encode_record(0)])
    monkeypatch.setattr(copied_log, "COPY_TIMEOUT_S", 3600)  # No later append may wait.
    for number in range(1, 20):
        log.append_records([encode_record(number)])
    assert "takes over" in log.describe_copy_problem()
    resumed.set()
    wait_until(lambda: not log.describe_copy_problem())
    assert count_copied(copy) == 20


@pytest.mark.parametrize("fault", ["replaced", "full"])
def test_failed_copy_is_reported_and_catches_up(open_log, copy, monkeypatch, fault):
    log = open_log()
    log.append_records([encode_record(0)])
    wait_until(lambda: count_copied(copy) == 1 and not log.describe_copy_problem())
    with monkeypatch.context() as patch:
        if fault == "full":
            patch.setattr(copy_directory, "MIN_FREE_BYTES", 2**70)
        else:
            patch.setattr(copy, "directory", copy.directory.with_name("file"))
            copy.directory.touch()
            shutil.rmtree(copy.directory.with_name("copy"))
        wait_until(lambda: log.describe_copy_problem().startswith("failed"))
        log.append_records([encode_record(1)])
    log.append_records([encode_record(2)])
    wait_until(lambda: count_copied(copy) == 3 and not log.describe_copy_problem())


def test_part_that_is_deleted_between_two_polls_is_copied_again(tmp_path, copy):
    with closing(log := CopiedLog(tmp_path / "log", copy)):
        log._reconciler.run_step()
        threading.Thread(target=log._send_forever).start()
        log.append_records([encode_record(0)])
        wait_until(lambda: count_copied(copy) == 1)
        next(copy.directory.iterdir()).unlink()
        log.append_records([encode_record(1)])
        wait_until(lambda: not log._reconciler.is_caught_up)
        log._reconciler.run_step()
        assert count_copied(copy) == 2


@pytest.mark.parametrize(("total_mib", "expected_count"), [(100, 5), (10, 9)])
def test_catch_up_leaves_free_space(
    tmp_path, open_log, copy, monkeypatch, total_mib, expected_count
):
    """Of 9.5 MiB that are free, a copy takes half, or leaves a tenth of the volume."""

    def get_disk_usage(_):
        free_mib = 9.5 - len(copy.list_parts())
        return SimpleNamespace(total=total_mib * 2**20, free=free_mib * 2**20)

    monkeypatch.setattr(copy_directory, "MIN_FREE_BYTES", 0)
    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    for timestamp_s in range(12):
        write_log(tmp_path / "log", [timestamp_s], "x" * 3 * 2**18)  # With its zeros, 1 MiB.
    log = open_log()
    wait_until(lambda: "MiB are free" in log.describe_copy_problem())
    assert count_copied(copy) == expected_count


def test_earlier_files_are_copied_and_a_damaged_part_is_replaced(tmp_path, open_log, copy):
    for timestamps_s in ([1, 2], [3], [4]):
        write_log(tmp_path / "log", timestamps_s)
    with closing(open_log()):
        wait_until(lambda: count_copied(copy) == 4)
    path = min(copy.directory.iterdir())
    path.write_bytes(path.read_bytes()[:30])
    assert count_copied(copy) == 2
    open_log()
    wait_until(lambda: count_copied(copy) == 4)


def test_lost_files_are_restored_and_archived_ones_are_not(tmp_path, open_log, copy):
    directory = tmp_path / "log"
    archived, _ = write_log(directory, [1])
    with closing(ChainedLog(directory)) as log:
        log.append_records([encode_record(2)])
        backup = (truncated := list_log_files(directory)[-1]).read_bytes()
        log.append_records([encode_record(3)])
    lost, anchors = write_log(directory, [4])
    anchors |= log.get_anchors()
    with closing(open_log()):
        wait_until(lambda: count_copied(copy) == 4)
    archived.unlink()
    lost.unlink()
    truncated.write_bytes(backup)
    log = open_log()
    wait_until(lambda: count_releases(directory) == 3 and not log.describe_copy_problem())
    assert count_releases(directory, anchors) == 3
    assert list_log_files(directory) == [truncated, lost]


@pytest.mark.parametrize("fault", ["failed", "hung"])
async def test_release_that_a_failed_copy_lacks_follows_its_anchor(
    tmp_path, copy, monkeypatch, fault
):
    stored_anchors, has_stores, is_ended = [], asyncio.Event(), threading.Event()

    async def append_entries(entries):
        await has_stores.wait()
        stored_anchors.extend(entries)

    def fail_copy(*_):
        if fault == "hung":
            is_ended.wait()
        raise OSError

    monkeypatch.setattr(time, "time", lambda: NOW_S)
    monkeypatch.setattr(PartWriter, "copy_records", fail_copy)
    with (
        open_collection(tmp_path / "documents") as collection,
        closing(CopiedLog(tmp_path / "log", copy)) as log,
        ExitStack() as stack,
    ):
        stack.callback(is_ended.set)
        log.start_copying()
        wait_until(lambda: log._reconciler._scrub_at_s > 0)  # Its first step finds no file.
        harness, ledger = Harness(collection, log, log.directory), mock.Mock()
        ledger.append_entries = append_entries
        silo = SimpleNamespace(release_log=log, ledger=ledger, releaser=harness.releaser)
        stack.callback(asyncio.create_task(process._anchor_uncopied_releases(silo)).cancel)
        await asyncio.sleep(0)
        pending = harness.ask(HIT)
        await asyncio.to_thread(wait_until, lambda: pending.done() or harness.sent_kinds[1:])
        assert not pending.done()
        has_stores.set()
        assert (await pending)["outcomes"].tolist() == [Outcome.CONTRIBUTED]
        has_stores.clear()  # The first anchor covers the whole failure.
        assert (await harness.ask(HIT))["outcomes"].tolist() == [Outcome.CONTRIBUTED]
        await harness.releaser.close()
    assert len(harness.read_releases()) == 2
    with expect_error("corrupt_release_log"):
        count_releases(tmp_path / "empty", stored_anchors, copy)


def test_each_new_failure_of_the_copy_needs_its_own_anchor(open_log, copy, monkeypatch):
    monkeypatch.setattr(copied_log, "COPY_TIMEOUT_S", 60)
    log = open_log()
    for count in (1, 2):
        with monkeypatch.context() as patch:
            patch.setattr(PartWriter, "copy_records", mock.Mock(side_effect=OSError))
            failure_count = log.failure_count
            log.append_records([encode_record(count)])
            assert log.failure_count > failure_count
        wait_until(lambda: log._is_in_sync and not log.describe_copy_problem())
        assert count_copied(copy) == count


def test_failure_counts_although_a_step_of_the_reconciler_clears_its_error(
    tmp_path, copy, monkeypatch
):
    monkeypatch.setattr(PartWriter, "copy_records", mock.Mock(side_effect=OSError))
    with closing(CopiedLog(tmp_path / "log", copy)) as log:
        log._wait_for_copy = lambda: (log._send_queue(), log._errors.pop("send"))
        log.append_records([encode_record(1)])
        assert log.failure_count == 1


def test_empty_append_does_not_use_the_anchor_of_a_failure(tmp_path, copy, monkeypatch):
    with closing(CopiedLog(tmp_path / "log", copy)) as log:
        monkeypatch.setattr(log, "_wait_for_copy", mock.Mock())
        monkeypatch.setattr(copied_log, "CLOSE_TIMEOUT_S", 0)
        log._record_error("space", OSError())
        log.append_records([])
        assert log.failure_count == 0
        log.append_records([encode_record(1)])
        assert log.failure_count == 1


@pytest.mark.xfail(strict=True, reason="Only the first release of a failure waits for an anchor")
def test_loss_of_the_disk_while_the_copy_lags_is_reported(tmp_path, copy, monkeypatch):
    monkeypatch.setattr(copied_log, "COPY_TIMEOUT_S", 0)
    monkeypatch.setattr(copied_log, "CLOSE_TIMEOUT_S", 0)
    copy.directory.mkdir()
    stored_anchors = []
    with closing(CopiedLog(tmp_path / "log", copy)) as log:
        log.handle_uncopied_record = lambda: stored_anchors.extend(log.get_anchors())
        log.append_records([encode_record(1)])
        log._send_queue()
        log.append_records([encode_record(2)])
        with expect_error("corrupt_release_log"):
            count_releases(tmp_path / "empty", stored_anchors, copy)


def test_report_and_finding_references_survive_the_loss_of_the_disk(start_cluster, tmp_path):
    documents = [{"id": each, "text": f"Account {each} got a wire."} for each in ACCOUNTS]
    cluster = start_cluster({"alder": documents}, replica_count=1, coordinator_count=1)
    config = SiloAdmin.from_config(path := cluster.get_silo_config_path("alder")).config

    def run_silo_command(*arguments, exit_code=0):
        result = run_command("silo", *arguments, "--config", path)
        assert result.returncode == exit_code, result
        return result.stdout

    run_silo_command("backup", tmp_path / "backup")
    query = Query(subjects=[Subject(identifiers=[Part("account", each)]) for each in ACCOUNTS])
    with Client.from_profile(cluster.get_profile_path("alder")) as client:
        [match] = client.ask(query, investigator="recipient").matches
    uncited = next(item for item in match.subjects if not item.citations)
    expected_report = run_silo_command("export-log", "--document", uncited.reference)
    assert "recipient" in expected_report
    cluster.kill_node("alder")
    shutil.rmtree(config.data_directory)
    run_silo_command("restore", tmp_path / "backup")
    cluster.start_node("alder")
    assert run_silo_command("export-log", "--document", uncited.reference) == expected_report
    wait_until(lambda: count_releases(config.release_log_directory) == 1)
    assert run_silo_command("resolve", uncited.reference).strip() == ACCOUNTS[uncited.subject]

    assert "no copy on a second disk" in run_silo_command("doctor")
    config.release_log_directory.rename(tmp_path / "archive")
    assert run_silo_command("resolve", uncited.reference).strip() == ACCOUNTS[uncited.subject]
    cluster.stop_node("alder")
    shutil.rmtree(config.get_release_copy_directory())
    config.get_release_copy_directory().touch()
    cluster.start_node("alder")
    assert "no current second copy" in run_silo_command("doctor", exit_code=1)
    assert "fedanswer_silo_release_copy_behind 1" in run_silo_command("metrics")

"""One failed write, sync or removal undoes no acknowledged operation, and keeps no deleted text."""

import errno
import itertools
import os
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import Document
from fedanswer.member.index import segment
from fedanswer.member.storage import merging, retractions
from fedanswer.member.storage.building import SegmentBuilder
from fedanswer.member.storage.catalog import Catalog
from tests.index.support import find_ids, open_collection
from tests.silo.machines import Machine, Stores
from tests.support import expect_error

DISK_CALLS = [
    *((os, name) for name in ("fsync", "fdatasync")),
    *((Path, name) for name in ("touch", "write_bytes", "replace", "unlink")),
    (segment, "_write_paced"),
    *((Catalog, name) for name in ("write_commit", "rewrite_file")),
]
EXPORT = [Document(name, f"Record {name} is old.") for name in "abcd"]
OPERATIONS = [
    ("import_documents", "fix", [Document("a", "Record a is new."), Document("e", "Record e.")]),
    ("retract_documents", ["b"]),
    ("compact",),
    ("retract_documents", ["c", *map(str, range(300))]),
    ("import_documents", "later", [Document("b", "Record b is new."), Document("d", "New d.")]),
]
EXPECTED_TEXTS = {"a": "Record a is new.", "d": "New d.", "e": "Record e."}


@pytest.fixture(autouse=True)
def disable_background_merges(monkeypatch):
    monkeypatch.setattr(merging, "IDLE_DELAY_S", 600)
    monkeypatch.setattr(merging, "MAX_DELETED_FRACTION", 1)


def inject_error(patch, call_number, has_effect, disk_calls):
    """Make one of `disk_calls` fail, after its effect if `has_effect`. Return their counter."""
    counter = itertools.count()

    def wrap_function(function, error):
        def call_or_fail(*arguments, **options):
            if next(counter) == call_number:
                if has_effect:
                    function(*arguments, **options)
                raise error
            return function(*arguments, **options)

        return call_or_fail

    for owner, name in disk_calls:
        error = sqlite3.OperationalError() if owner is Catalog else OSError(errno.EIO, "I/O error")
        patch.setattr(owner, name, wrap_function(getattr(owner, name), error))
    return counter


def run_operation(machine, name, *arguments):
    getattr(machine.collection if name == "compact" else machine, name)(*arguments)


def read_all_files(directory):
    return b"".join(path.read_bytes() for path in directory.rglob("*") if path.is_file())


@pytest.mark.parametrize("retry", ["at_once", "after_a_restart", "after_the_others"])
@pytest.mark.parametrize("has_effect", [False, True])
def test_one_disk_error_undoes_no_acknowledged_operation(tmp_path, monkeypatch, retry, has_effect):
    monkeypatch.setattr(retractions, "MIN_SYNCED_RUN_BYTES", 1000)
    failed_names, disk_calls = set(), DISK_CALLS
    if has_effect and retry != "after_a_restart":
        # SQLite's next transaction overwrites one whose sync failed, so only a restart can see it.
        disk_calls = [call for call in DISK_CALLS if call != (Catalog, "write_commit")]
    for call_number in itertools.count():
        machine, failed = Machine(tmp_path / str(call_number), Stores()), []
        machine.start_silo()
        machine.import_documents("export", EXPORT)
        with monkeypatch.context() as patch:
            counter = inject_error(patch, call_number, has_effect, disk_calls)
            for operation in OPERATIONS:
                try:
                    run_operation(machine, *operation)
                except FedanswerError as error:
                    assert error.code == "storage_failed"
                    failed_names.add(operation[0])
                    if retry == "after_a_restart":
                        machine.start_silo()
                    if retry == "after_the_others":
                        failed.append(operation)
                    else:
                        run_operation(machine, *operation)
        for operation in (*failed, ("compact",)):
            run_operation(machine, *operation)
        assert b"is old" not in read_all_files(machine.directory), call_number
        for step in (lambda: None, machine.start_silo):
            step()
            assert machine.imports.is_complete
            assert {n: item.text for n, item in machine.read_documents().items()} == EXPECTED_TEXTS
            assert machine.collection.add_documents(EXPORT[1:3]).retracted_count == 2
        machine.replace_disk()
        assert set(machine.list_missing_sources()) == {"fix", "later"}
        machine.stop_silo()
        if next(counter) <= call_number:
            break
    assert failed_names == {operation[0] for operation in OPERATIONS}


def test_compaction_removes_the_file_of_a_worker_that_died(tmp_path, monkeypatch):
    build_segment = SegmentBuilder.build_segment

    def build_and_fail(*arguments):
        build_segment(*arguments)
        raise FedanswerError("import_failed", "An import worker process died.")

    with open_collection(tmp_path) as collection:
        with monkeypatch.context() as patch, expect_error("import_failed"):
            patch.setattr(SegmentBuilder, "build_segment", build_and_fail)
            collection.add_documents(EXPORT)
        collection.add_documents(EXPORT)
        collection.retract_documents(["a"])
        collection.compact()
        assert b"Record a" not in read_all_files(tmp_path)


def test_compaction_keeps_the_file_of_a_running_import(tmp_path, monkeypatch):
    build_segment, compactions = SegmentBuilder.build_segment, []

    def build_and_compact(*arguments):
        name = build_segment(*arguments)
        compactions.append(executor.submit(collection.compact))
        with suppress(TimeoutError):
            compactions[0].result(0.3)
        return name

    with open_collection(tmp_path) as collection, ThreadPoolExecutor(1) as executor:
        monkeypatch.setattr(SegmentBuilder, "build_segment", build_and_compact)
        collection.add_documents(EXPORT)
        compactions[0].result()
    with open_collection(tmp_path) as collection:
        assert len(find_ids(collection, "record")) == len(EXPORT)

import errno
import multiprocessing
import os
import subprocess
import sys
import time

import msgspec
import pytest

from fedanswer.common.protocol.document import Document
from fedanswer.member.index.segment import Segment
from fedanswer.member.index.types import ImportBatch, ImportCounts
from fedanswer.member.storage import building, importing, merging, workers
from fedanswer.member.storage.building import SegmentBuilder
from fedanswer.member.text.terms import hash_word
from tests.index import support
from tests.index.support import (
    create_plan,
    create_word,
    find_ids,
    get_text,
    open_collection,
    search_plans,
)
from tests.support import expect_error, wait_until


@pytest.fixture
def collection(tmp_path):
    with open_collection(tmp_path) as collection:
        yield collection


def read_all_files(directory):
    return b"".join(path.read_bytes() for path in directory.rglob("*") if path.is_file())


def run_once_after(monkeypatch, method_name, action):
    """Run `action` between a `SegmentBuilder` method and the commit of its segment."""
    method = getattr(SegmentBuilder, method_name)

    def run_method_and_action(*arguments):
        monkeypatch.setattr(SegmentBuilder, method_name, method)
        name = method(*arguments)
        action()
        return name

    monkeypatch.setattr(SegmentBuilder, method_name, run_method_and_action)


def test_upsert_replaces_by_id_and_survives_reopening(tmp_path):
    with open_collection(tmp_path) as collection:
        collection.add_documents([Document("1", "Falcon."), Document("2", "Heron.")], b"first")
        texts = [("1", "Otter."), ("2", "Heron."), ("3", "Falcon."), ("3", "Zebra.")]
        counts = collection.add_documents([Document(*row) for row in texts], b"second")
        assert counts == ImportCounts(added_count=1, updated_count=2, unchanged_count=1)
        assert collection.add_documents([], b"empty") == ImportCounts()
    with open_collection(tmp_path) as collection:
        assert collection.get_import_tokens() == {b"first", b"second", b"empty"}
        assert find_ids(collection, "falcon") == []
        assert sorted(find_ids(collection, "otter heron zebra")) == ["1", "2", "3"]


def test_retraction_is_exact_permanent_and_resolvable(tmp_path):
    documents = [Document(name, "Mule.") for name in ("CASE-001", "CASE-0011", "FUTURE")]
    with open_collection(tmp_path) as collection:
        collection.add_documents(documents[:2])
        assert collection.retract_documents(["CASE-001", "FUTURE", "CASE-001"]) == ["FUTURE"]
        assert find_ids(collection, "mule") == ["CASE-0011"]
    with open_collection(tmp_path) as collection:
        assert collection.retract_documents(["CASE-001", "FUTURE"]) == ["FUTURE"]
        assert collection.add_documents(documents) == ImportCounts(0, 0, 1, retracted_count=2)
        assert find_ids(collection, "mule") == ["CASE-0011"]
        collection.compact()
        references = [collection.get_reference("CASE-001"), collection.get_reference("NONE"), b"x"]
        assert collection.resolve_references(references) == ["CASE-001", None, None]


def test_compaction_removes_retracted_and_replaced_text_and_terms(tmp_path):
    canaries = [b"Falcon", b"Heron", hash_word("falcon").to_bytes(8, "little")]
    with open_collection(tmp_path) as collection:
        others = [Document(f"other{index}", "Wire.") for index in range(20)]
        collection.add_documents([Document("1", "Falcon."), Document("2", "Heron."), *others])
        assert all(canary in read_all_files(tmp_path) for canary in canaries)
        collection.retract_documents(["1"])
        collection.add_documents([Document("2", "Otter.")])
        collection.compact()
        assert not any(canary in read_all_files(tmp_path) for canary in canaries)
        assert find_ids(collection, "otter") == ["2"]


def test_background_compaction_removes_an_old_deletion(collection, monkeypatch):
    monkeypatch.setattr(merging, "MAX_DELETION_AGE_S", 0)
    collection.add_documents([Document(str(index), "Wire.") for index in range(100)])
    collection.retract_documents(["0"])
    wait_until(lambda: collection.passage_count == 99, timeout_s=60)


def test_retraction_during_import_wins(tmp_path, monkeypatch):
    with open_collection(tmp_path) as collection:
        run_once_after(monkeypatch, "build_segment", lambda: collection.retract_documents(["1"]))
        counts = collection.add_documents([Document("1", "Mule."), Document("2", "Mule.")])
        assert counts == ImportCounts(added_count=1, retracted_count=1)
    with open_collection(tmp_path) as collection:
        assert find_ids(collection, "mule") == ["2"]


@pytest.mark.parametrize(
    ("method_name", "operation"),
    [("merge_segments", "compact"), ("build_segment", "rebuild_index")],
)
def test_writes_during_a_rewrite_are_kept(tmp_path, monkeypatch, method_name, operation):
    def write_documents():
        collection.retract_documents(["2"])
        collection.add_documents([Document("3", "Wire.")])

    monkeypatch.setattr(merging, "IDLE_DELAY_S", 600)
    with open_collection(tmp_path) as collection:
        collection.add_documents([Document(name, "Mule.") for name in "0123456"])
        collection.retract_documents(["0"])
        run_once_after(monkeypatch, method_name, write_documents)
        getattr(collection, operation)()
    with open_collection(tmp_path) as collection:
        assert sorted(find_ids(collection, "mule")) == ["1", "4", "5", "6"]
        assert find_ids(collection, "wire") == ["3"]


def test_parallel_batches_commit_in_order(collection):
    original = [Document("1", "Falcon.")]
    collection.add_documents(original)
    changed = msgspec.msgpack.encode([Document("1", "Heron."), Document("2", "Heron.")])
    batches = [ImportBatch(changed), ImportBatch(original), ImportBatch([Document("2", "Otter.")])]
    counts = list(collection.import_batches(batches, process_count=2))
    assert counts == [ImportCounts(1, 1), ImportCounts(0, 1), ImportCounts(0, 1)]
    assert find_ids(collection, "heron") == []
    assert sorted(find_ids(collection, "falcon otter")) == ["1", "2"]


def test_compressed_text_survives_merges_and_rebuilds(collection, monkeypatch):
    monkeypatch.setattr(workers, "MAX_IMPORT_SEGMENT_BYTES", 50_000)
    texts = [
        f"Café {create_word(index)}. " + "Routine paperwork done. " * (index % 7)
        for index in range(1500)
    ]
    documents = [Document(str(index), text) for index, text in enumerate(texts)]
    collection.add_documents(documents[:300])
    for module in importing, merging:
        monkeypatch.setattr(module, "COMPRESSION_THRESHOLD_BYTES", 0)
    collection.add_documents(documents[300:])
    collection.retract_documents(["1", "700"])
    indexes = range(0, 1500, 13)
    plans = [create_plan(create_word(index)) for index in indexes]
    for operation in collection.compact, collection.rebuild_index:
        operation()
        reply = search_plans(collection, plans)
        assert [get_text(reply, row) for row in range(len(plans))] == [
            texts[index].strip() for index in indexes
        ]


def test_text_is_read_from_a_block_larger_than_the_workspace(collection, monkeypatch):
    monkeypatch.setattr(importing, "COMPRESSION_THRESHOLD_BYTES", -1)
    documents = [
        Document("1", "Heron."),
        Document("2", "Falcon. " + "Routine work done. " * 40_000),
    ]
    collection.add_documents([*documents, Document("3", "Otter.")])
    plans = [create_plan(word) for word in ("heron", "falcon", "otter")]
    reply = search_plans(collection, plans)
    assert [get_text(reply, row)[:15] for row in range(3)] == [
        "Heron.",
        "Falcon. Routine",
        "Otter.",
    ]


def test_block_that_is_corrupted_while_open_never_gives_altered_text(tmp_path, monkeypatch):
    monkeypatch.setattr(importing, "COMPRESSION_THRESHOLD_BYTES", -1)
    with open_collection(tmp_path) as collection:
        collection.add_documents([Document("1", "Heron paid 4100.")])
        [path] = tmp_path.glob("segments/*")
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), b"9", path.read_bytes().index(b"4100."))
        with expect_error("corrupt_segment"):
            search_plans(collection, [create_plan("heron")])


def corrupt_column(directory, name):
    [path] = directory.glob("segments/*")
    columns, content = Segment(path).columns, bytearray(path.read_bytes())
    content[getattr(columns, name).ctypes.data - columns[0].ctypes.data + 3] ^= 0x40
    path.write_bytes(content)


def test_corrupt_index_is_rebuilt_and_corrupt_documents_are_refused(tmp_path):
    with open_collection(tmp_path) as collection:
        collection.add_documents([Document("1", "Mule cash.")])
    for name in ("postings", "passage_documents", "forward", "totals"):
        corrupt_column(tmp_path, name)
        with open_collection(tmp_path) as collection:
            assert find_ids(collection, "mule") == ["1"]
    corrupt_column(tmp_path, "records")
    with expect_error("corrupt_segment"):
        open_collection(tmp_path)
    for size in (100, 5, 0):
        os.truncate(next(tmp_path.glob("segments/*")), size)
        with expect_error("corrupt_segment"):
            open_collection(tmp_path)


def test_full_disk_fails_the_import_and_leaves_no_file(collection, tmp_path, monkeypatch):
    def fail_sync(_descriptor):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    with monkeypatch.context() as patch, expect_error("storage_failed"):
        patch.setattr(os, "fsync", fail_sync)
        collection.add_documents([Document("1", "Mule.")], b"token")
    assert not list(tmp_path.glob("segments/*")) and not collection.get_import_tokens()
    assert collection.add_documents([Document("1", "Mule.")]).added_count == 1


@pytest.mark.parametrize("invalid", [Document("", "Mule."), Document("2", "\ud800")])
def test_invalid_document_fails_its_whole_batch(collection, invalid):
    with expect_error("invalid_document"):
        collection.add_documents([Document("1", "Mule."), invalid])
    assert collection.passage_count == 0


def test_second_open_and_another_key_are_refused(tmp_path, monkeypatch):
    with open_collection(tmp_path), expect_error("storage_failed"):
        open_collection(tmp_path)
    monkeypatch.setattr(support, "REFERENCE_KEY", bytes(32))
    with expect_error("reference_key_mismatch"):
        open_collection(tmp_path)


def test_segments_without_a_catalog_are_refused_and_kept(tmp_path):
    with open_collection(tmp_path) as collection:
        collection.add_documents([Document("1", "Mule.")])
    (tmp_path / "catalog.sqlite").unlink()
    with expect_error("missing_catalog"):
        open_collection(tmp_path)
    assert b"Mule." in read_all_files(tmp_path)


def test_worker_with_another_analyzer_version_is_refused(collection, monkeypatch):
    monkeypatch.setattr(building, "ANALYZER_VERSION", 0)
    with expect_error("import_failed"):
        list(collection.import_batches([ImportBatch([Document("1", "Mule.")])], 1))
    assert collection.passage_count == 0


def test_backup_holds_one_commit(tmp_path):
    with open_collection(tmp_path / "data") as collection:
        collection.add_documents([Document("1", "Mule."), Document("2", "Mule.")], b"token")
        collection.retract_documents(["1"])
        collection.write_backup(tmp_path / "backup")
        collection.add_documents([Document("3", "Mule.")], b"later")
        with expect_error("directory_not_empty"):
            collection.write_backup(tmp_path / "backup")
    with open_collection(tmp_path / "backup") as collection:
        assert find_ids(collection, "mule") == ["2"]
        assert collection.get_import_tokens() == {b"token"}


WRITER_PROGRAM = """
import itertools, pathlib, sys
from fedanswer.common.protocol.document import Document
from tests.index.support import open_collection

collection = open_collection(pathlib.Path(sys.argv[1]))
for step in itertools.count(len(collection.get_import_tokens())):
    documents = [Document(f"{step}-{index}", "Mule.") for index in range(10)]
    collection.add_documents([*documents, Document("shared", f"Wire {step}.")], b"%d" % step)
    collection.retract_documents([f"{step}-0"])
    print(step, flush=True)
    collection.compact()
"""


def test_killed_writer_loses_no_acknowledged_write(tmp_path, pytestconfig):
    acknowledged_steps = []
    for delay_s in (0.0, 0.013, 0.04):
        command = [sys.executable, "-c", WRITER_PROGRAM, tmp_path]
        with subprocess.Popen(command, stdout=subprocess.PIPE, cwd=pytestconfig.rootpath) as writer:
            lines = [writer.stdout.readline() for _ in range(3)]
            time.sleep(delay_s)
            writer.kill()
            acknowledged_steps += map(int, [*lines, *writer.stdout])
    with open_collection(tmp_path) as collection:
        steps = [int(token) for token in collection.get_import_tokens()]
        assert set(acknowledged_steps) <= set(steps)
        statistics = collection.get_statistics()
        assert statistics.document_count + statistics.retracted_count == 10 * len(steps) + 1
        retracted = [Document(f"{step}-0", "Mule.") for step in acknowledged_steps]
        assert collection.add_documents(retracted).retracted_count == len(retracted)
        assert find_ids(collection, "wire") == ["shared"]
        collection.compact()
        assert len(list(tmp_path.glob("segments/*"))) == 1


def test_dead_worker_fails_one_import_and_is_replaced(collection):
    def generate_batches():
        other_children = set(multiprocessing.active_children())
        yield ImportBatch([Document("1", "Mule.")])
        while not (children := set(multiprocessing.active_children()) - other_children):
            time.sleep(0.001)
        children.pop().kill()
        yield ImportBatch([Document("2", "Mule.")], b"second")

    with expect_error("import_failed"):
        list(collection.import_batches(generate_batches(), 1))
    assert collection.get_import_tokens() == set()
    list(collection.import_batches([ImportBatch([Document("2", "Wire.")])], 1))
    assert find_ids(collection, "wire") == ["2"]

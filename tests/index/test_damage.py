"""A damaged collection gives exactly the results of the intact one, or an error that names it."""

import mmap
import os
import shutil
from collections import Counter
from contextlib import ExitStack, contextmanager, nullcontext
from random import Random

import pytest

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import Document
from fedanswer.member.index import memory
from fedanswer.member.index.segment import Segment
from fedanswer.member.storage import importing, merging, scrubbing
from fedanswer.member.storage.collection import Collection
from tests.damage import damage_file, flip_bit, list_nonempty_files
from tests.index.support import (
    create_plan,
    create_word,
    find_ids,
    get_document_ids,
    get_text,
    open_collection,
    search_plans,
)
from tests.support import expect_error, wait_until

IMPORTS = {
    b"first": [
        Document(f"D{index}", f"{create_word(index)} received 1,500 dollars.") for index in range(8)
    ],
    b"second": [
        Document(f"D{index}", f"{create_word(index)} was cleared.") for index in range(7, 16)
    ],
}
RETRACTED_IDS = ["D12"]
PLANS = [create_plan(create_word(index)) for index in range(16)]
DAMAGE_CODES = {
    *("corrupt_segment", "corrupt_catalog", "missing_catalog"),
    *("reference_key_mismatch", "unsupported_version"),
}


@pytest.fixture(autouse=True)
def disable_background_merges(monkeypatch):
    monkeypatch.setattr(merging, "IDLE_DELAY_S", 600)


@pytest.fixture(params=[False, True], ids=["in_memory", "mapped"])
def is_mapped(request, monkeypatch):
    for module in (importing, merging) if request.param else ():
        monkeypatch.setattr(module, "COMPRESSION_THRESHOLD_BYTES", -1)
    return request.param


def fill_collection(collection):
    for token, documents in IMPORTS.items():
        collection.add_documents(documents, token)
    collection.retract_documents(RETRACTED_IDS)


def assert_expected_results(collection):
    reply = search_plans(collection, PLANS)
    texts = {item.id: item.text for documents in IMPORTS.values() for item in documents}
    assert [
        (get_document_ids(collection, reply, index), get_text(reply, index))
        for index in range(len(PLANS))
    ] == [([], "") if name in RETRACTED_IDS else ([name], text) for name, text in texts.items()]


def reopen_collection(directory):
    """Open `directory` and compare it with the ledger as a silo does. Return the outcome."""
    try:
        collection = open_collection(directory)
    except FedanswerError as error:
        assert error.code in DAMAGE_CODES and str(directory) in error.message
        return "named"
    with collection:
        collection.replay_retractions(RETRACTED_IDS, [])
        if collection.get_import_tokens() < set(IMPORTS):
            return "missing_import"
        assert collection.get_import_tokens() == set(IMPORTS)
        assert_expected_results(collection)
    return "intact"


def test_damage_to_a_closed_or_crashed_collection_is_repaired_or_named(tmp_path, is_mapped):
    with open_collection(tmp_path / "closed") as collection:
        fill_collection(collection)
        shutil.copytree(tmp_path / "closed", tmp_path / "crashed")
    outcomes = Counter()
    for seed in range(200):
        random = Random(seed)
        original = tmp_path / random.choice(["closed", "crashed"])
        directory = shutil.copytree(original, tmp_path / f"seed-{seed}")
        damage_file(path := random.choice(list_nonempty_files(directory)), random)
        outcomes[path.suffix, reopen_collection(directory)] += 1
    assert {suffix for suffix, _ in outcomes} == {".segment", ".sqlite", ".sqlite-wal", ".run"}
    assert outcomes[".segment", "intact"] and outcomes[".segment", "named"]


def test_damage_to_an_open_collection_is_never_quoted_merged_or_backed_up(tmp_path, is_mapped):
    outcomes = Counter()
    for seed in range(60):
        random, directory = Random(seed), tmp_path / f"seed-{seed}"
        with open_collection(directory / "data") as collection:
            fill_collection(collection)
            paths = [path for path in list_nonempty_files(directory) if path.suffix != ".run"]
            damage_file(path := random.choice(paths), random)
            is_repairable = not (is_mapped and path.suffix == ".segment")
            steps = [
                (assert_expected_results, collection),
                (collection.write_backup, directory / "backup"),
                (random.choice([collection.compact, collection.scrub_files]),),
            ]
            for function, *arguments in random.sample(steps, len(steps)):
                with nullcontext() if is_repairable else expect_error("corrupt_segment"):
                    function(*arguments)
        outcomes[path.suffix, outcome := reopen_collection(directory / "data")] += 1
        if is_repairable:
            assert outcome == reopen_collection(directory / "backup") == "intact", path
        else:
            assert not (directory / "backup").exists()
    assert {suffix for suffix, _ in outcomes} == {".segment", ".sqlite", ".sqlite-wal"}


def flip_column_bit(path, name, offset=0):
    """Change a column as a decaying disk would, which leaves the modification time."""
    columns, status = Segment(path).columns, path.stat()
    flip_bit(path, getattr(columns, name).ctypes.data - columns[0].ctypes.data + offset)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


@pytest.mark.parametrize("is_mapped", [True], indirect=True)
@pytest.mark.parametrize("operation", ["compact", "rebuild_index", "write_backup", "scrub_files"])
def test_decay_of_a_mapped_segment_fails_its_copy_or_scrub(tmp_path, is_mapped, operation):
    with open_collection(tmp_path / "data") as collection:
        fill_collection(collection)
        flip_column_bit(next(tmp_path.glob("data/segments/*")), "term_hashes")
        with expect_error("corrupt_segment"):
            getattr(collection, operation)(*[tmp_path / "backup"] * (operation == "write_backup"))
        assert collection.is_damaged
    assert reopen_collection(tmp_path / "data") == "intact"


def test_modified_file_of_a_small_collection_is_restored_in_the_background(tmp_path, monkeypatch):
    monkeypatch.setattr(scrubbing, "POLL_INTERVAL_S", 0.01)
    with open_collection(tmp_path) as collection:
        fill_collection(collection)
        expected_content = (path := next(tmp_path.glob("segments/*"))).read_bytes()
        os.truncate(path, 0)
        wait_until(lambda: path.read_bytes() == expected_content)


def test_altered_deletion_never_restores_a_replaced_document(tmp_path):
    with open_collection(tmp_path) as collection:
        collection.add_documents(IMPORTS[b"first"])
        (segment,) = tmp_path.glob("segments/*")
        collection.add_documents(IMPORTS[b"second"])
    path, name = tmp_path / "catalog.sqlite", segment.stem.encode()
    flip_bit(path, path.read_bytes().index(name + (7).to_bytes(4, "little")) + len(name))
    with expect_error("corrupt_catalog"):
        open_collection(tmp_path)


def test_lost_deletion_is_repeated_although_the_index_is_corrupt(tmp_path):
    with open_collection(tmp_path) as collection:
        collection.add_documents(IMPORTS[b"first"])
    old_catalog = (tmp_path / "catalog.sqlite").read_bytes()
    with open_collection(tmp_path) as collection:
        collection.retract_documents(["D2"])
    (tmp_path / "catalog.sqlite").write_bytes(old_catalog)
    (path,) = tmp_path.glob("segments/*")
    slots = Segment(path).columns.reference_slots
    flip_column_bit(path, "reference_slots", slots.tolist().index(2) * slots.itemsize)
    with open_collection(tmp_path) as collection:
        assert find_ids(collection, f"{create_word(2)} {create_word(3)}") == ["D3"]


@pytest.mark.parametrize("is_scrubbed", [False, True], ids=["closed", "scrubbed"])
@pytest.mark.parametrize("pattern", ["segments/*", "segments", "catalog.sqlite", "*-wal", "cat*"])
def test_deleted_files_are_written_again(tmp_path, is_mapped, pattern, is_scrubbed):
    directory = tmp_path / "data"
    with open_collection(directory) as collection:
        fill_collection(collection)
        for path in list(directory.glob(pattern)):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        needs_restart = is_mapped and pattern.startswith("segments")
        if is_scrubbed:
            collection.scrub_files()
            assert collection.is_damaged == needs_restart
            assert reopen_collection(shutil.copytree(directory, tmp_path / "crashed")) == "intact"
        if is_scrubbed and not needs_restart:
            collection.retract_documents(["other"])
            collection.compact()
    assert reopen_collection(directory) == "intact"


def decay_column(path, name, index, value):
    """Change an element of a mapped column without an event or a new modification time."""
    columns, status = Segment(path).columns, path.stat()
    column = getattr(columns, name)
    with path.open("r+b") as file:
        file.seek(column.ctypes.data - columns[0].ctypes.data + index * column.itemsize)
        file.write(column.dtype.type(value).tobytes())
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


@pytest.mark.parametrize("is_mapped", [True], indirect=True)
def test_decayed_text_offset_quotes_no_unmasked_byte(tmp_path, is_mapped, monkeypatch):
    monkeypatch.setattr(Segment, "load_index", lambda segment: None)  # The column stays mapped.
    with open_collection(tmp_path) as collection:
        collection.add_documents([Document("1", "The mule has card 4111 1111 1111 1111.")])
        for text_offset in range(4, 30):
            decay_column(next(tmp_path.glob("segments/*")), "forward", 0, text_offset)
            with expect_error("corrupt_segment"):
                search_plans(collection, [create_plan("mule")])


@pytest.mark.parametrize("step", ["import", "merge", "start"])
@pytest.mark.parametrize("is_mapped", [True], indirect=True)
def test_decayed_term_never_hides_its_holder(tmp_path, is_mapped, monkeypatch, step):
    monkeypatch.setattr(memory, "_list_limits", lambda: [(64 << 30, 32 << 30)])
    with open_decayed_collection(tmp_path, step) as collection:
        assert find_ids(collection, "mule") == ["1"]


def evict_index(collection):
    """Discard the paged index, as Linux does when memory is short."""
    for view in collection.store.snapshot.views:
        view.segment.paged_memory.content.base.obj.madvise(mmap.MADV_DONTNEED)


@pytest.mark.parametrize("is_mapped", [True], indirect=True)
def test_index_that_exceeds_memory_is_imported_merged_and_served(tmp_path, is_mapped, monkeypatch):
    monkeypatch.setattr(memory, "_list_limits", lambda: [(8 << 30, 0)])
    for step in (fill_collection, Collection.compact, Collection.scrub_files):
        with open_collection(tmp_path) as collection:
            evict_index(collection)
            step(collection)
            evict_index(collection)
            assert_expected_results(collection)


@pytest.mark.parametrize("step", ["import", "merge", "start"])
@pytest.mark.parametrize("is_mapped", [True], indirect=True)
def test_decayed_term_hides_no_holder_of_an_index_that_exceeds_memory(
    tmp_path, is_mapped, monkeypatch, step
):
    monkeypatch.setattr(memory, "_list_limits", lambda: [(8 << 30, 0)])
    with open_decayed_collection(tmp_path, step) as collection:
        evict_index(collection)
        with expect_error("corrupt_segment"):
            find_ids(collection, "mule")
        assert collection.is_damaged
    with open_collection(tmp_path) as collection:
        collection.rebuild_index()
        assert find_ids(collection, "mule") == ["1"]


@pytest.mark.parametrize("is_mapped", [True], indirect=True)
def test_index_without_memory_or_paging_is_refused_and_nothing_is_lost(
    tmp_path, is_mapped, monkeypatch
):
    monkeypatch.setattr("fedanswer.member.index.segment.is_paging_available", lambda: False)
    with monkeypatch.context() as patch:
        with open_collection(tmp_path) as collection:
            fill_collection(collection)
            patch.setattr(memory, "_list_limits", lambda: [(8 << 30, 256 << 20)])
            with expect_error("insufficient_memory"):
                collection.add_documents([Document("D0", "Mule.")])
            with expect_error("insufficient_memory"):
                collection.compact()
            assert_expected_results(collection)
            assert len(list(tmp_path.glob("segments/*"))) == len(IMPORTS)
        with expect_error("insufficient_memory"):
            open_collection(tmp_path)
    assert reopen_collection(tmp_path) == "intact"


@contextmanager
def open_decayed_collection(directory, step):
    with ExitStack() as stack:
        collection = stack.enter_context(open_collection(directory))
        collection.add_documents([Document("1", "Mule.")])
        if step == "merge":
            collection.rebuild_index()
        elif step == "start":
            stack.close()
            collection = stack.enter_context(open_collection(directory))
        decay_column(next(directory.glob("segments/*")), "term_hashes", 0, 1)
        yield collection


def test_limit_of_a_control_group_bounds_private_memory(tmp_path, monkeypatch):
    for directory, name in (
        (tmp_path, "memory.max"),
        (tmp_path / "memory", "memory.limit_in_bytes"),
    ):
        directory.mkdir(exist_ok=True)
        (directory / name).write_text(f"{100 << 20}\n")
        (directory / "memory.stat").write_text(f"anon {30 << 20}\ntotal_rss {30 << 20}\n")
    monkeypatch.setattr(memory, "_CGROUP_ROOT", tmp_path)
    assert (100 << 20, 70 << 20) in memory._list_limits()
    assert not memory.has_spare_memory(21 << 20)
    memory.check_available_memory(60 << 20)
    with expect_error("insufficient_memory"):
        memory.check_available_memory(65 << 20)

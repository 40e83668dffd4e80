import errno
import os
import random
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.document import Document
from fedanswer.member.storage.retractions import WAS_STORED, RetractionSet
from tests.index.support import find_ids, open_collection
from tests.silo.damage import damage_file
from tests.support import expect_error

COMMIT_SIZES = (3000, 600, 100, 0, 1)


def write_commits(directory, value_count=2**32):
    """Return a set, and the references of each token. A low `value_count` repeats prefixes."""
    references = np.random.default_rng(0).integers(value_count, size=(sum(COMMIT_SIZES), 3))
    references[:, 2] = np.arange(len(references))
    parts = np.split(references.astype("<u4"), np.cumsum(COMMIT_SIZES)[:-1])
    commits, retractions = (
        {bytes([i]): part for i, part in enumerate(parts)},
        RetractionSet(directory),
    )
    for token, part in commits.items():
        document_ids = [f"Cas n° {suffix}" for suffix in part[:, 2]]
        retractions.add_retractions(part, document_ids, np.full(len(part), WAS_STORED), [token])
    return retractions, commits


@pytest.mark.parametrize("value_count", [10, 2**32])
def test_lookups_are_exact_after_merges_and_a_restart(tmp_path, value_count):
    _, commits = write_commits(tmp_path, value_count)
    retractions, references = RetractionSet(tmp_path), np.concatenate(list(commits.values()))
    queried = np.concatenate([references, references + np.array([0, 0, 10_000], "<u4")])
    expected_indexes = list(range(len(references)))
    assert np.flatnonzero(retractions.find_blocked(queried)).tolist() == expected_indexes
    assert retractions.find_retracted_indexes(queried).tolist() == expected_indexes
    assert set(retractions.find_ids(queried)) == {f"Cas n° {index}" for index in expected_indexes}
    assert retractions.get_tokens() == set(commits)


def test_damage_loses_no_retraction_without_its_token(tmp_path):
    _, commits = write_commits(tmp_path / "intact")
    for seed in range(200):
        directory = shutil.copytree(tmp_path / "intact", tmp_path / "damaged")
        generator = random.Random(seed)
        damage_file(generator.choice(sorted(directory.iterdir())), generator)
        retractions = RetractionSet(directory)
        assert retractions.get_tokens() < set(commits)
        for token in retractions.get_tokens():
            assert retractions.find_blocked(commits[token]).all()
        shutil.rmtree(directory)


def test_bit_flip_in_an_open_set_unblocks_no_import(tmp_path):
    retractions, commits = write_commits(tmp_path)
    references, generator = np.concatenate(list(commits.values())), random.Random(0)
    path, error_count = min(tmp_path.iterdir()), 0
    content = np.memmap(path, np.uint8)
    for _ in range(200):
        offset, mask = generator.randrange(len(content)), 1 << generator.randrange(8)
        content[offset] ^= mask
        try:
            assert retractions.find_blocked(references).all()
        except ProtocolError as error:
            error_count += path.name in error.message
        content[offset] ^= mask
    assert error_count


def test_document_whose_deletion_the_catalog_lost_is_deleted_again(tmp_path):
    directory = tmp_path / "current"
    with open_collection(directory) as collection:
        collection.add_documents([Document(str(index), "A mule.") for index in range(100)])
    shutil.copytree(directory, tmp_path / "old", ignore=shutil.ignore_patterns("retractions"))
    with open_collection(directory) as collection:
        collection.retract_documents(["1"])
    shutil.copytree(tmp_path / "old", directory, dirs_exist_ok=True)
    with open_collection(directory) as collection:
        assert collection.get_statistics().document_count == 99


def test_commits_during_merges_are_kept(tmp_path, monkeypatch):
    monkeypatch.setattr("fedanswer.member.storage.retractions.MAX_COMMIT_MERGE_BYTES", 20_000)
    retractions = RetractionSet(tmp_path)
    commits = np.random.default_rng(0).integers(2**32, size=(300, 100, 3), dtype=np.uint32)
    with ThreadPoolExecutor(2) as executor:
        merges = []
        for references in commits:
            retractions.add_retractions(references, ["ID"] * 100, np.full(100, WAS_STORED))
            merges.append(executor.submit(retractions.merge_runs))
    assert not any(merge.exception() for merge in merges)
    assert len(list(tmp_path.iterdir())) < 10
    for each in (retractions, RetractionSet(tmp_path)):
        assert len(each) == each.find_blocked(commits.reshape(-1, 3)).sum() == 30_000


@pytest.mark.parametrize("is_write_visible", [False, True])
@pytest.mark.parametrize("fill", [b"\0", b"\xa5", b"\xde\xad\xbe\xef"])
def test_filled_block_unblocks_no_import(tmp_path, fill, is_write_visible):
    with open_collection(tmp_path) as collection:
        collection.retract_documents(["1"])
        [path] = tmp_path.glob("retractions/*")
        status = path.stat()
        with path.open("r+b") as file:
            file.write((fill * status.st_size)[: status.st_size])
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns + is_write_visible))
        with expect_error("corrupt_retractions"):
            collection.add_documents([Document("1", "A mule.")])
        assert collection.is_damaged


def test_truncated_run_fails_every_call_without_a_signal(tmp_path):
    with open_collection(tmp_path) as collection:
        collection.retract_documents(list(map(str, range(5000))))
        os.truncate(next(tmp_path.glob("retractions/*")), 100)
        for function, *arguments in (
            (collection.add_documents, [Document("new", "A mule.")]),
            (collection.retract_documents, ["4999"]),
            (collection.resolve_references, [collection.get_reference("4999")]),
            (collection.write_backup, tmp_path / "backup"),
            (collection.scrub_files,),
        ):
            with expect_error("corrupt_retractions"):
                function(*arguments)


def raise_disk_error(*_):
    raise OSError(errno.EIO, os.strerror(errno.EIO))


def test_failed_commit_does_not_hide_the_next_one_after_a_restart(tmp_path, monkeypatch):
    lists = [[f"{size}-{index}" for index in range(size)] for size in (12_000, 7000, 3000)]
    with open_collection(tmp_path) as collection:
        collection.retract_documents(lists[0])
        with monkeypatch.context() as patch, expect_error("storage_failed"):
            patch.setattr("fedanswer.common.config.sync_directory", raise_disk_error)
            collection.retract_documents(lists[1])
        collection.retract_documents(lists[2])
    with open_collection(tmp_path) as collection:
        assert collection.find_retracted(lists[2]) == lists[2]


@pytest.mark.parametrize("failing_file", ["catalog", "run"])
def test_retraction_whose_write_fails_hides_and_blocks_together(
    tmp_path, monkeypatch, failing_file
):
    target = {
        "catalog": "fedanswer.member.storage.catalog.Catalog.write_commit",
        "run": "pathlib.Path.write_bytes",
    }[failing_file]
    with open_collection(tmp_path) as collection:
        collection.add_documents([Document("1", "A mule.")])
        with monkeypatch.context() as patch, expect_error("storage_failed"):
            patch.setattr(target, raise_disk_error)
            collection.retract_documents(["1"])
        assert collection.add_documents([Document("1", "Not a mule.")]).retracted_count == 1
        assert find_ids(collection, "mule") == []

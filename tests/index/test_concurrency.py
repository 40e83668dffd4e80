import random
import threading
from concurrent.futures import ThreadPoolExecutor

from fedanswer.common.protocol.document import Document
from fedanswer.member.storage import merging
from tests.index.support import find_ids, open_collection

WRITERS = ("falcon", "heron", "otter", "zebra")
VERSIONS = ("cash", "wire")


def check_documents(collection, writer, expected_versions):
    for version in VERSIONS:
        expected_ids = [name for name, value in expected_versions.items() if value == version]
        found_ids = find_ids(collection, "", [f"{writer} {version}"], top_k=64)
        assert sorted(found_ids) == sorted(expected_ids)


def run_writer(collection, writer):
    """Write this writer's own documents, and check every search against a model of them."""
    generator, expected_versions = random.Random(writer), {}
    for _ in range(100):
        names = [f"{writer}-{index}" for index in generator.sample(range(60), 3)]
        if generator.random() < 0.25:
            collection.retract_documents(names[:1])
            expected_versions[names[0]] = "retracted"
        else:
            version = generator.choice(VERSIONS)
            collection.add_documents([Document(name, f"{writer} {version}.") for name in names])
            for name in names:
                if expected_versions.get(name) != "retracted":
                    expected_versions[name] = version
        check_documents(collection, writer, expected_versions)
    return expected_versions


def test_searches_see_exactly_the_acknowledged_writes_during_rewrites(tmp_path, monkeypatch, capfd):
    monkeypatch.setattr(merging, "MAX_UNMERGED_SEGMENTS", 1)
    monkeypatch.setattr(merging, "choose_merge", lambda sizes, _: [0, 1] if sizes[1:] else [])
    stopped = threading.Event()

    def rewrite_segments():
        while not stopped.wait(0.2):
            collection.compact()
            collection.rebuild_index()

    with open_collection(tmp_path) as collection, ThreadPoolExecutor(5) as executor:
        rewriter = executor.submit(rewrite_segments)
        try:
            models = list(executor.map(lambda writer: run_writer(collection, writer), WRITERS))
        finally:
            stopped.set()
        rewriter.result()
    assert "merge_failed" not in capfd.readouterr().err
    with open_collection(tmp_path) as collection:
        for writer, expected_versions in zip(WRITERS, models, strict=True):
            check_documents(collection, writer, expected_versions)

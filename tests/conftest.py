import json
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest


def pytest_addoption(parser):
    parser.addoption("--fail-on-skip", action="store_true", help="Fail if any test is skipped.")


def pytest_sessionfinish(session):
    reporter = session.config.pluginmanager.get_plugin("terminalreporter")
    if session.config.option.fail_on_skip and reporter and reporter.stats.get("skipped"):
        reporter.write_line("\nA test was skipped, and --fail-on-skip is set.", red=True)
        session.exitstatus = session.exitstatus or pytest.ExitCode.TESTS_FAILED


@pytest.fixture
def same_utc_day():
    """Wait past midnight if it is near, for tests of one day's counts in real processes."""
    if (remaining_s := -time.time() % 86_400) < 120:
        time.sleep(remaining_s + 1)


@pytest.fixture(scope="session")
def image_file(tmp_path_factory):
    """The enclave image of the code under test, built once."""
    from fedanswer.platform.builder import build_image

    path = tmp_path_factory.mktemp("image") / "enclave.zip"
    build_image(path)
    yield path
    path.unlink()


@pytest.fixture(scope="session")
def hub_word_table():
    """The table of the default word vectors. The test is skipped if they cannot be downloaded."""
    from fedanswer.common.errors import FedanswerError
    from fedanswer.member.vectors.model import HUB_DIGEST
    from fedanswer.member.vectors.table import load_word_table

    try:
        return load_word_table(HUB_DIGEST)
    except FedanswerError as error:
        pytest.skip(error.message)


@contextmanager
def open_cluster_factory(tmp_path_factory, image_file):
    from fedanswer.cluster.local import LocalCluster
    from fedanswer.cluster.settings import ClusterSettings

    def start_cluster(corpus, **settings):
        """Start a cluster on a corpus directory or on {silo name: [document, ...]}."""
        if not isinstance(corpus, Path):
            documents_by_silo, corpus = corpus, tmp_path_factory.mktemp("corpus")
            for silo, documents in documents_by_silo.items():
                lines = [json.dumps(document) + "\n" for document in documents]
                (corpus / f"{silo}.jsonl").write_text("".join(lines))
        cluster = clusters.enter_context(LocalCluster(tmp_path_factory.mktemp("cluster")))
        defaults = {"gateway": False, "sar": "excerpt"}  # Generated corpora have SARs.
        cluster.up(corpus, ClusterSettings(**defaults | settings), image_file)
        return cluster

    with ExitStack() as clusters:
        yield start_cluster


@pytest.fixture
def start_cluster(tmp_path_factory, image_file):
    with open_cluster_factory(tmp_path_factory, image_file) as factory:
        yield factory


@pytest.fixture(scope="module")
def start_module_cluster(tmp_path_factory, image_file):
    with open_cluster_factory(tmp_path_factory, image_file) as factory:
        yield factory

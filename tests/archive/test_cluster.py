"""A whole cluster that archives its answers."""

import shutil
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from fedanswer import Client
from fedanswer.cluster.local import LocalCluster
from tests.archive.auditors import open_auditor
from tests.support import expect_error, run_command, wait_until

QUESTION = "Who has seen account 483920175566?"
REPLICAS = ["replica-0", "replica-1", "replica-2"]


@pytest.fixture(params=["directory", "s3"])
def second_archive(request, tmp_path):
    """Return its location, and a function that makes it unreachable."""
    if request.param == "directory":
        return tmp_path / "second", lambda: break_directory(tmp_path / "second")
    bucket_url, process = request.getfixturevalue("bucket")
    return f"{bucket_url}/prefix", lambda: (process.kill(), process.wait())


def break_directory(directory):
    while not directory.is_file():  # A scrub may write to it meanwhile.
        with suppress(OSError):
            shutil.rmtree(directory)
            directory.touch()


def initialize_archive(cluster, location):
    config_file = cluster.directory / "nodes/replica-0/replica.toml"
    result = run_command("replica", "init-archive", "--config", config_file, location)
    assert result.returncode == 0, result.stderr


def wait_until_archived(cluster):
    paths = list(cluster.directory.glob("data/replica-*/0*.log.v1"))
    assert paths
    wait_until(lambda: not any(map(Path.exists, paths)))


def test_answers_survive_the_loss_of_either_archive_and_every_disk(
    tmp_path, image_file, second_archive
):
    first_archive, (second_location, break_second_archive) = tmp_path / "first", second_archive
    (corpus := tmp_path / "corpus").mkdir()
    for name in ("bank-a", "bank-b"):
        text = f"{name} traced the canary wires to account 483920175566."
        (corpus / f"{name}.jsonl").write_text(f'{{"id": "CASE-1", "text": "{text}"}}\n')
    with ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(tmp_path / "cluster"))
        result = run_command(
            *("cluster", "up", cluster.directory, "--corpus", corpus, "--image", image_file),
            *("--archive", "first", "--archive", second_location, "--archive-after-s", 1),
            *("--no-gateway", "--no-word-vectors"),
            cwd=tmp_path,
        )
        assert result.returncode == 0, result.stderr
        client = stack.enter_context(Client.from_profile(cluster.get_profile_path("bank-a")))
        auditor = stack.enter_context(open_auditor(cluster, "bank-a", tmp_path))
        answers = []

        def ask_and_fetch_all():
            answers.append(client.ask(QUESTION, investigator="alice"))
            assert [client.fetch(each.id, investigator="alice") for each in answers] == answers
            assert {each.id for each in answers} <= {each.id for each in auditor.list_answers()}

        ask_and_fetch_all()
        wait_until_archived(cluster)
        for node in [*REPLICAS, "bank-b"]:
            directory = Path(cluster.get_node(node).data_directory)
            cluster.kill_node(node)
            shutil.rmtree(directory if node in REPLICAS else directory / "ledger")
            cluster.start_node(node)
            ask_and_fetch_all()
        wait_until_archived(cluster)
        segment_files = list(first_archive.glob("*/*.answers.v1"))
        assert not any(b"canary" in path.read_bytes() for path in segment_files)

        break_directory(first_archive)
        ask_and_fetch_all()
        wait_until(lambda: "two working archives" in cluster.get_node("replica-0").waiting_for)
        first_archive.unlink()
        initialize_archive(cluster, first_archive)
        wait_until(lambda: all(map(Path.exists, segment_files)))
        wait_until(lambda: "archives" not in cluster.get_node("replica-0").waiting_for)

        break_second_archive()
        ask_and_fetch_all()
        break_directory(first_archive)
        with expect_error("unavailable"):
            client.fetch(answers[0].id, investigator="alice")
        with expect_error("unavailable"):
            auditor.list_answers()
        assert client.ask(QUESTION, investigator="alice").matches

"""Archives and their proxies fail while clients ask, and no answer is lost."""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import psutil

from fedanswer import Client
from tests.archive.auditors import open_auditor
from tests.archive.faults import EXPECTED_CAUSES
from tests.archive.test_cluster import QUESTION, REPLICAS, initialize_archive, wait_until_archived
from tests.support import wait_until

ASK_INTERVAL_S = 0.1


@contextmanager
def ask_continuously(client):
    """Yield the growing list of answers. Any refusal is raised on exit."""
    answers, stop = [], threading.Event()

    def ask_until_stopped():
        while not stop.wait(ASK_INTERVAL_S):
            answers.append(client.ask(QUESTION, investigator="alice"))

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(ask_until_stopped)
        try:
            yield answers
        finally:
            stop.set()
            future.result()


def wait_for_causes(cluster, is_expected):
    def list_causes():
        return [node.waiting_for for node in cluster.get_status().nodes if node.role == "replica"]

    wait_until(lambda: all(map(is_expected, list_causes())))


def kill_proxies(cluster):
    for name in REPLICAS:
        pid = int((cluster.directory / f"run/{name}.pid").read_text().split()[0])
        for proxy in psutil.Process(pid).children():
            proxy.kill()


def test_no_answer_is_lost_and_status_names_each_cause(start_cluster, tmp_path):
    archives = [tmp_path / "first", tmp_path / "second"]
    documents = [{"id": "CASE-1", "text": "Wires went to account 483920175566."}]
    cluster = start_cluster(
        {"bank-a": documents},
        archives=list(map(str, archives)),
        archive_after_s=0,
        daily_limit=10**6,
        word_vectors=False,
    )
    with Client.from_profile(cluster.get_profile_path("bank-a")) as client:
        with ask_continuously(client) as answers:
            for apply_fault, expected_cause in EXPECTED_CAUSES.items():
                with apply_fault(*archives):
                    kill_proxies(cluster)
                    wait_for_causes(cluster, lambda cause, text=expected_cause: text in cause)
                wait_until_archived(cluster)
            for archive in archives:
                segment_files = list(archive.glob("*/*.answers.v1"))
                shutil.rmtree(archive.rename(tmp_path / "emptied"))
                archive.mkdir()
                wait_for_causes(cluster, lambda cause: "init-archive" in cause)
                initialize_archive(cluster, archive)
                kill_proxies(cluster)
                wait_until(lambda paths=segment_files: all(map(Path.exists, paths)))
        wait_until_archived(cluster)
        wait_for_causes(cluster, lambda cause: "archive" not in cause)
        with ThreadPoolExecutor(4) as executor:
            ids = [answer.id for answer in answers]
            assert list(executor.map(partial(client.fetch, investigator="alice"), ids)) == answers
    with open_auditor(cluster, "bank-a", tmp_path) as auditor:
        assert set(ids) <= {each.id for each in auditor.list_answers()}

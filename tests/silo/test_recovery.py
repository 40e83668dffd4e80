"""Retractions and limits across crashes, old disks and takeovers of real silo processes."""

import asyncio
import itertools
import json
import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from fedanswer import AsyncClient, AsyncSiloAdmin, Client, RefusalError, SiloAdmin
from fedanswer.member.silo.admin.messages import MAX_BATCH_DOCUMENTS
from tests.support import COMMAND, expect_error, wait_until

DAILY_LIMIT = 180  # High enough that one query causes no top-up.
BLOCK = DAILY_LIMIT // 20
SILOS = ("rollback", "wipe", "limit", "standby", "racing")
PHONES = {silo: f"415555013{index}" for index, silo in enumerate(SILOS)}
DOCUMENT_IDS = ["CASE-2026-001", "CASE-2026-0011", "CASE-2026-002"]

investigators = (f"investigator-{index}" for index in itertools.count())


def create_documents(silo):
    return [{"id": id_, "text": f"The mule called from {PHONES[silo]}."} for id_ in DOCUMENT_IDS]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    corpus = {silo: create_documents(silo) for silo in SILOS}
    return start_module_cluster(corpus, quorum=1, daily_limit=DAILY_LIMIT, coordinator_count=1)


@pytest.fixture
def client(cluster):
    with Client.from_profile(cluster.get_profile_path("limit")) as client:
        yield client


def open_admin(cluster, silo):
    return SiloAdmin.from_config(cluster.get_silo_config_path(silo))


def find_cited_ids(client, admin):
    """Return the sorted IDs that the silo cites, or else the reason that it is missed."""
    answer = client.ask(PHONES[admin.member], investigator=next(investigators), wait_for_all=True)
    if admin.member in answer.missed_deadline:
        return answer.audit.outcomes[admin.member]
    return sorted(admin.resolve_references([item.reference for item in answer.citations]))


def test_retraction_survives_a_crash_and_an_old_disk(cluster, client, tmp_path):
    admin = open_admin(cluster, "rollback")
    shutil.copytree(admin.config.data_directory, tmp_path / "old")
    result = admin.retract_documents(["CASE-2026-001", "CASE-FUTURE"])
    cluster.kill_node("rollback")
    shutil.rmtree(admin.config.data_directory)
    shutil.copytree(tmp_path / "old", admin.config.data_directory)
    cluster.start_node("rollback")

    assert result.unknown_ids == ["CASE-FUTURE"]
    assert find_cited_ids(client, admin) == DOCUMENT_IDS[1:]
    export = [*create_documents("rollback"), {"id": "CASE-FUTURE", "text": PHONES["rollback"]}]
    assert admin.import_documents(export).retracted_count == 2
    assert find_cited_ids(client, admin) == DOCUMENT_IDS[1:]
    assert admin.resolve_references(result.references[:1]) == ["CASE-2026-001"]


def test_old_disk_is_missed_only_if_it_lacks_an_import_that_changed_a_document(cluster, tmp_path):
    admin, documents = open_admin(cluster, "rollback"), [{"id": "NOTE", "text": "First."}]

    def restore_old_disk():
        cluster.kill_node("rollback")
        shutil.rmtree(admin.config.collection_directory)
        shutil.copytree(tmp_path / "old", admin.config.collection_directory)
        cluster.start_node("rollback")

    admin.import_documents(documents)
    cluster.stop_node("rollback")
    shutil.copytree(admin.config.collection_directory, tmp_path / "old")
    cluster.start_node("rollback")
    assert admin.import_documents(documents).unchanged_count == 1
    restore_old_disk()
    assert admin.get_status().state == "ready"

    admin.import_documents([{"id": "NOTE", "text": "Second."}], source="update")
    restore_old_disk()
    assert [missing.source for missing in admin.accept_loss()] == ["update"]


def test_empty_disk_is_missed_until_each_import_is_repeated_or_accepted_as_lost(cluster, client):
    admin = open_admin(cluster, "wipe")
    admin.import_documents([{"id": "LOST", "text": "No copy exists."}], source="lost.csv")
    admin.retract_documents(DOCUMENT_IDS[:1])
    cluster.kill_node("wipe")
    shutil.rmtree(admin.config.data_directory)
    cluster.start_node("wipe")

    assert "wipe.jsonl" in cluster.get_node("wipe").waiting_for
    admin.import_documents(reversed(create_documents("wipe")))
    assert find_cited_ids(client, admin) == "recovering"
    assert [missing.source for missing in admin.accept_loss()] == ["lost.csv"]
    assert find_cited_ids(client, admin) == DOCUMENT_IDS[1:]
    cluster.kill_node("wipe")
    cluster.start_node("wipe")
    assert find_cited_ids(client, admin) == DOCUMENT_IDS[1:]


def test_list_retracts_an_id_that_a_recovery_awaits(cluster, tmp_path):
    admin, document_id = open_admin(cluster, "rollback"), "Roe, June 2026\u2013002"
    admin.write_backup(tmp_path / "old")
    admin.import_documents([{"id": document_id, "text": "Visit."}])
    cluster.kill_node("rollback")
    shutil.rmtree(admin.config.data_directory)
    shutil.copytree(tmp_path / "old", admin.config.data_directory)
    cluster.start_node("rollback")
    (path := tmp_path / "ids.txt").write_text(f"{document_id}\n")
    config = cluster.get_silo_config_path("rollback")
    subprocess.run(
        [*COMMAND, "silo", "retract", "--config", config, "--from-file", path], check=True
    )
    assert admin.import_documents([{"id": document_id, "text": "Visit."}]).retracted_count == 1


def test_retracted_text_stays_blocked_without_its_id_after_an_old_disk(cluster, tmp_path):
    """The second ID is retracted before the silo has its text."""
    admin, path = open_admin(cluster, "wipe"), tmp_path / "notes.jsonl"
    notes = [{"id": f"case-{'a1' * 12}-{n}", "text": f"Visit {n}."} for n in range(3)]
    path.write_text("".join(json.dumps(note) + "\n" for note in notes))
    admin.write_backup(tmp_path / "old")
    admin.import_documents(notes[:1])
    admin.retract_documents([note["id"] for note in notes[:2]])
    assert admin.import_files([path], report_rejection=pytest.fail)[:4] == (1, 0, 0, 2)
    cluster.kill_node("wipe")
    shutil.rmtree(admin.config.data_directory)
    shutil.copytree(tmp_path / "old", admin.config.data_directory)
    cluster.start_node("wipe")
    (table := tmp_path / "notes.csv").write_text("Notes\nVisit 0.\nVisit 1.\nVisit 3.\n")
    assert admin.import_files([table], report_rejection=pytest.fail)[:4] == (1, 0, 0, 2)


@pytest.mark.usefixtures("same_utc_day")
async def test_limit_holds_under_concurrency_across_a_clean_stop_and_a_wipe(cluster):
    async def count_passages(investigator, query_count):
        options = {"investigator": investigator, "wait_for_all": True}
        calls = [client.ask(PHONES["limit"], **options) for _ in range(query_count)]
        results = await asyncio.gather(*calls, return_exceptions=True)
        refusals = [item for item in results if isinstance(item, RefusalError)]
        assert all((r.code, r.silos) == ("release_limit_exceeded", ["limit"]) for r in refusals)
        return sum(len(item.citations) for item in results if item not in refusals)

    async with (
        AsyncClient.from_profile(cluster.get_profile_path("limit")) as client,
        AsyncSiloAdmin.from_config(cluster.get_silo_config_path("limit")) as admin,
    ):
        assert await count_passages("alice", 15) == 45
        await asyncio.to_thread(cluster.stop_node, "limit")
        with expect_error("silo_not_running"):
            await admin.get_usage()
        await asyncio.to_thread(cluster.start_node, "limit")
        assert await admin.get_usage() == {"limit/alice": 45}
        assert await count_passages("alice", 10) == 30

        await asyncio.to_thread(cluster.kill_node, "limit")
        shutil.rmtree(open_admin(cluster, "limit").config.data_directory)
        await asyncio.to_thread(cluster.start_node, "limit")
        await admin.import_documents(create_documents("limit"))
        assert 75 <= (await admin.get_usage())["limit/alice"] <= 75 + BLOCK
        assert DAILY_LIMIT - BLOCK <= 75 + await count_passages("alice", 50) <= DAILY_LIMIT
        assert await count_passages("bob", 1) == 3


def test_standby_fences_a_paused_predecessor(cluster, client, tmp_path):
    admin = open_admin(cluster, "standby")
    admin.write_backup(tmp_path / "copy")
    admin.retract_documents(DOCUMENT_IDS[:1])
    predecessor_pid = admin.get_status().pid
    os.kill(predecessor_pid, signal.SIGSTOP)
    command = [*COMMAND, "silo", "run"]
    command += ["--config", cluster.get_silo_config_path("standby")]
    assert "silo_running" in subprocess.run(command, capture_output=True, text=True).stderr

    with subprocess.Popen([*command, "--data-directory", tmp_path / "copy"]) as standby:
        try:
            wait_until(lambda: find_cited_ids(client, admin) == DOCUMENT_IDS[1:])
            admin.retract_documents(DOCUMENT_IDS[1:2])
            os.kill(predecessor_pid, signal.SIGCONT)
            assert find_cited_ids(client, admin) == DOCUMENT_IDS[2:]
            wait_until(lambda: cluster.get_node("standby").state == "stopped")
            assert admin.get_status().pid == standby.pid
        finally:
            standby.terminate()
    assert standby.returncode == 0
    cluster.start_node("standby")
    assert find_cited_ids(client, admin) == DOCUMENT_IDS[2:]


@pytest.mark.usefixtures("same_utc_day")
@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_usage_lists_investigators_first_seen_just_before_a_crash(cluster, client, is_disk_lost):
    """The names are in the release log and in the aggregators' memory, and either may be lost."""
    names = [f"newcomer-{is_disk_lost}-{index}" for index in range(40)]
    for name in names:
        assert client.ask(PHONES["racing"], investigator=name, wait_for_all=True).citations
    cluster.kill_node("racing")
    if is_disk_lost:
        config = open_admin(cluster, "racing").config
        shutil.rmtree(config.release_log_directory)
        shutil.rmtree(config.ledger_directory)
    else:
        for slot in range(cluster.topology.settings.replica_count):
            cluster.kill_node(f"replica-{slot}")
            cluster.start_node(f"replica-{slot}")
    cluster.start_node("racing")
    usage = open_admin(cluster, "racing").get_usage()
    assert all(usage[f"limit/{name}"] >= 3 for name in names)


@pytest.mark.usefixtures("same_utc_day")
def test_usage_lists_new_investigators_after_a_lost_disk_and_a_restart_of_each_replica(
    cluster, client
):
    names = [f"replicated-{index}" for index in range(40)]
    for name in names:
        assert client.ask(PHONES["racing"], investigator=name, wait_for_all=True).citations
    cluster.kill_node("racing")
    config = open_admin(cluster, "racing").config
    shutil.rmtree(config.release_log_directory)
    shutil.rmtree(config.ledger_directory)
    for slot in range(cluster.topology.settings.replica_count):
        cluster.kill_node(f"replica-{slot}")
        cluster.start_node(f"replica-{slot}")
    cluster.start_node("racing")
    admin = open_admin(cluster, "racing")
    wait_until(lambda: all(admin.get_usage().get(f"limit/{name}", 0) >= 3 for name in names))


def test_document_retracted_during_its_import_is_never_cited(cluster, client):
    admin = open_admin(cluster, "racing")
    long_document = {"id": "LONG", "text": f"Mule call from {PHONES['racing']}. " * 2000}
    fillers = [{"id": str(index), "text": "Routine."} for index in range(2 * MAX_BATCH_DOCUMENTS)]

    def retract_after_the_first_batches():
        yield from (long_document, *fillers)
        admin.retract_documents(["LONG", DOCUMENT_IDS[0]])

    admin.import_documents(retract_after_the_first_batches(), process_count=1)
    results = [find_cited_ids(client, admin)]
    cluster.kill_node("racing")
    with ThreadPoolExecutor(1) as executor:
        restart = executor.submit(cluster.start_node, "racing")
        wait_until(lambda: results.append(find_cited_ids(client, admin)) or restart.done())
        restart.result()
    counts = admin.import_documents([long_document, *fillers], process_count=1)

    assert (counts.retracted_count, counts.unchanged_count) == (1, len(fillers))
    assert all(item in (DOCUMENT_IDS[1:], "disconnected", "recovering") for item in results)
    assert results[0] == find_cited_ids(client, admin) == DOCUMENT_IDS[1:]

"""Sources on a running cluster: an idle stream, an overdue source, deletion, and a lost disk."""

import asyncio
import json
import os
import resource
import shutil
import time
from threading import Thread

import pytest

from fedanswer import AsyncSiloAdmin, Client, SiloAdmin
from tests.support import expect_error, wait_until


def create_note(number, **fields):
    return {"id": f"N{number}", "text": f"Account 582041773{number} received a wire.", **fields}


@pytest.fixture
def cluster(start_cluster):
    corpus = {name: [create_note(0)] for name in ("alder", "birch")}
    return start_cluster(corpus, coordinator_count=1, replica_count=1, word_vectors=False, quorum=1)


def ask_account(cluster, number):
    with Client.from_profile(cluster.get_profile_path("alder")) as client:
        return client.ask(f"account 582041773{number}", investigator="ann", wait_for_all=True)


def list_holders(cluster, number):
    return sorted(match.silo for match in ask_account(cluster, number).matches)


async def test_idle_generator_commits_what_it_has_delivered(cluster):
    async def generate_notes():
        yield create_note(1)
        yield create_note(0, is_restricted=True)
        await asyncio.to_thread(wait_until, lambda: list_holders(cluster, 0) == ["alder"])
        assert await asyncio.to_thread(list_holders, cluster, 1) == ["birch"]

    async with AsyncSiloAdmin.from_config(cluster.get_silo_config_path("birch")) as admin:
        assert (await admin.import_documents(generate_notes()))[:2] == (1, 1)
        with expect_error("invalid_document"):
            await admin.import_documents([{"id": "N1", "is_restricted": True}])
        assert await asyncio.to_thread(list_holders, cluster, 1) == []
        await admin.import_documents([create_note(3, id="N2")], source="exports")
        with expect_error("foreign_key"):
            await admin.import_documents([create_note(2)], source="calls")
        assert await asyncio.to_thread(list_holders, cluster, 3) == ["birch"]
        with expect_error("invalid_document"):
            await admin.import_documents(
                [{"id": "N7"}, create_note(2, is_restricted=True)], source="exports"
            )
        assert await asyncio.to_thread(list_holders, cluster, 3) == []


def test_possible_copy_is_withheld_after_a_retraction_on_a_full_disk(cluster, tmp_path):
    admin = SiloAdmin.from_config(cluster.get_silo_config_path("birch"))
    text = "Ngozi Okafor reported an unauthorized withdrawal."
    admin.import_documents([{"id": "A7", "text": text}])
    (path := tmp_path / "rows.csv").write_text(f"Notes,Account\n{text},5820417731\n")
    admin.import_files([path], source="rows", report_rejection=pytest.fail)
    assert list_holders(cluster, 1) == ["birch"]
    limits = resource.prlimit(pid := admin.get_status().pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    with expect_error("storage_failed", "unavailable"):
        admin.retract_documents(["A7"])
    resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
    assert admin.get_status().possible_copy_count == 1

    def is_silo_contributing():
        answer = ask_account(cluster, 1)
        assert not answer.matches
        return "birch" in answer.contributed

    wait_until(is_silo_contributing)


def test_renamed_file_stays_retracted_after_an_edit(cluster, tmp_path):
    admin = SiloAdmin.from_config(cluster.get_silo_config_path("birch"))
    (directory := tmp_path / "notes").mkdir()
    (path := directory / "a.txt").write_text(text := create_note(1)["text"])
    admin.import_files([directory], report_rejection=pytest.fail)
    admin.retract_documents(["a.txt"])
    path = path.rename(directory / "b.txt")
    for content in (text, f"{text} Closed."):
        path.write_text(content)
        assert admin.import_files([directory], report_rejection=pytest.fail).retracted_count == 1
    assert list_holders(cluster, 1) == []


def test_source_outlasts_its_disk_and_is_stale_while_it_is_overdue(cluster):
    admin = SiloAdmin.from_config(cluster.get_silo_config_path("birch"))
    notes = list(map(create_note, range(3)))
    admin.import_documents(notes, source="cases", mode="snapshot", expected_interval_s=0.01)
    with expect_error("foreign_key"):
        admin.import_documents(notes[:1], source="calls")
    assert admin.delete_documents(["N1", "N9"]) == ["N9"]
    assert (sorted(admin.list_documents("cases")), list_holders(cluster, 1)) == (["N0", "N2"], [])
    wait_until(lambda: list(ask_account(cluster, 2).stale_silos) == ["birch"])
    cluster.stop_node("birch")
    shutil.rmtree(admin.config.data_directory)
    cluster.start_node("birch")
    assert admin.get_status().state == "recovering"
    with expect_error("recovery_incomplete"):  # It may precede the only import.
        admin.import_documents(notes[:2], source="cases")
    assert admin.get_status().state == "recovering"
    admin.import_documents([*notes[:2], create_note(3)], source="cases", expected_interval_s=3600)
    wait_until(lambda: admin.get_status().state == "ready")
    answer = ask_account(cluster, 1)
    assert (len(answer.citations), list(answer.stale_silos), list_holders(cluster, 2)) == (
        1,
        [],
        [],
    )
    [status] = [item for item in admin.get_status().sources if item.name == "cases"]
    assert (status.mode, status.document_count, status.is_overdue) == ("snapshot", 3, False)
    assert status.updated_at_s <= time.time()


def test_status_names_an_old_snapshot_and_the_way_on(cluster):
    admin, notes = SiloAdmin.from_config(cluster.get_silo_config_path("birch")), [create_note(1)]
    for rows in notes, [*notes, create_note(2)]:
        admin.import_documents(rows, source="cases", mode="snapshot")
    cluster.stop_node("birch")
    shutil.rmtree(admin.config.data_directory)
    cluster.start_node("birch")
    admin.import_documents([create_note(0)])
    with expect_error("recovery_incomplete"):
        admin.import_documents(notes, source="cases")
    assert (status := admin.get_status()).state == "recovering"
    assert "['cases'] precede confirmed changes" in status.waiting_for
    assert "accept-loss" in status.waiting_for
    assert ask_account(cluster, 2).audit.outcomes["birch"] == "recovering"
    admin.import_documents([create_note(2), create_note(3)], source="cases")
    wait_until(lambda: admin.get_status().state == "ready")
    assert [list_holders(cluster, number) for number in (1, 2, 3)] == [[], ["birch"], ["birch"]]


def test_pipe_of_a_named_source_is_labelled_by_that_name(cluster, tmp_path):
    """A snapshot gives up the lost documents that 0.4.0 imported under its label."""
    admin = SiloAdmin.from_config(cluster.get_silo_config_path("birch"))
    os.mkfifo(path := tmp_path / "pipe")
    Thread(target=path.write_text, args=[json.dumps(create_note(1))], daemon=True).start()
    admin.import_files([path], source="calls", report_rejection=pytest.fail)
    cluster.stop_node("birch")
    shutil.rmtree(admin.config.data_directory)
    cluster.start_node("birch")
    assert admin.get_status().missing_imports[-1].source == "calls"

"""A recovery after an upgrade takes no version of an earlier release's file for a correction."""

import time
from contextlib import suppress
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import Document
from tests.index.support import find_ids
from tests.silo import test_upgrade_repetitions
from tests.silo.machines import Machine
from tests.silo.test_upgrade_repetitions import (
    JANUARY,
    LONG_AGO_S,
    index_documents,
    read_again,
    upgrade_silo,
)
from tests.support import expect_error

machine = test_upgrade_repetitions.machine

FEBRUARY = [replace(JANUARY[1], text="Account 72200001 got a wire.")]
MARCH = [replace(FEBRUARY[0], is_restricted=True), Document("C9", "Another record.")]


@pytest.fixture
def standby(machine, tmp_path):
    yield (standby := Machine(tmp_path / "standby", machine.stores))
    standby.stop_silo()


@pytest.mark.parametrize("is_copy", [False, True])
@pytest.mark.parametrize("has_backup", [False, True])
@pytest.mark.parametrize("recovery_count", [1, 2])
def test_replaced_version_is_no_correction(machine, tmp_path, recovery_count, has_backup, is_copy):
    files = {"january.csv": JANUARY[:3], "february.csv": FEBRUARY}
    upgrade_silo(machine, *((f"/{name}", rows) for name, rows in files.items()))
    machine.collection.write_backup(tmp_path / "backup")
    machine.import_documents("/march.csv", MARCH)
    options = {"modified_at_s": time.time() if is_copy else LONG_AGO_S}
    for number in range(recovery_count):
        machine.replace_disk(tmp_path / "backup" if has_backup else None)
        for name, rows in files.items():
            with suppress(FedanswerError):  # It names the rows that it has skipped.
                machine.import_documents(f"/archive/{number}/{name}", rows, **options)
        machine.import_documents("/march.csv", MARCH)
        assert machine.imports.is_complete
        assert machine.read_documents() == index_documents(JANUARY[:3], MARCH)


def test_row_that_the_earlier_release_skipped_is_no_correction(machine, tmp_path):
    upgrade_silo(machine, ("/january.csv", [JANUARY[0], JANUARY[2]]))
    machine.collection.write_backup(tmp_path / "backup")
    machine.import_documents("/march.csv", MARCH)
    machine.replace_disk(tmp_path / "backup")
    with expect_error("recovery_incomplete"):
        machine.import_documents("/january.csv", JANUARY[:3], modified_at_s=LONG_AGO_S)
    machine.import_documents("/march.csv", MARCH)
    assert machine.read_documents() == index_documents(JANUARY[:3], MARCH)


def test_new_export_corrects_a_document_from_after_the_upgrade(machine, tmp_path):
    upgrade_silo(machine, ("/january.csv", JANUARY[:3]))
    machine.collection.write_backup(tmp_path / "backup")
    machine.import_documents("/march.csv", MARCH)
    machine.replace_disk(tmp_path / "backup")
    rows = [MARCH[0], replace(MARCH[1], text="Corrected.")]
    machine.import_documents("/april.csv", rows, modified_at_s=time.time())
    assert machine.imports.is_complete
    assert machine.read_documents() == index_documents(JANUARY[:3], rows)


@pytest.mark.parametrize("is_legacy", [False, True])
def test_lost_version_arrives_again_at_each_return_of_its_disk(machine, standby, is_legacy):
    upgrade_silo(machine, ("/other.csv", JANUARY[:1]), *[("/lost.csv", FEBRUARY)] * is_legacy)
    if not is_legacy:
        machine.import_documents("/lost.csv", FEBRUARY)
    standby.start_silo()
    standby.accept_loss()
    for time_s in 3_000_000_000, 3_100_000_000:
        for restart_time_s in time_s, time_s + 100:
            with patch("time.time", return_value=restart_time_s):
                machine.start_silo()
        ids = [
            find_ids(machine.collection, "", ["account:72200001"], imported_since=since_s)
            for since_s in (time_s, time_s + 1)
        ]
        assert ids == [["C1"], []]
        standby.start_silo()
        standby.record_imports()  # A silo does so before it answers.


def test_repeated_file_keeps_a_version_that_has_arrived_again(machine, standby):
    upgrade_silo(machine, ("/january.csv", JANUARY[:3]), ("/february.csv", FEBRUARY))
    standby.start_silo()
    standby.accept_loss()
    machine.start_silo()
    rows = [JANUARY[0], *read_again(JANUARY[1:2])]
    machine.import_documents("/january.csv", rows, modified_at_s=LONG_AGO_S)
    assert machine.read_documents() == index_documents(JANUARY[:3], FEBRUARY)
    machine.import_documents("/february.csv", MARCH[:1], modified_at_s=LONG_AGO_S)
    assert machine.read_documents() == index_documents(JANUARY[:3], MARCH[:1])

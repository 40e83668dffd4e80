"""Importing an earlier release's file again, as an upgrade asks, reverts no later import."""

import os
import time
from unittest import mock

import pytest
from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.member.silo.admin.client import _find_last_modification
from fedanswer.member.silo.ledger import encode_entry
from tests.silo.machines import Machine, Stores, create_legacy_entry

JANUARY = [Document(f"C{n}", f"Account {71100000 + n} got a wire. It was Bo's.") for n in range(5)]
CORRECTIONS = [
    replace(JANUARY[1], text="Account 71100001 got a wire."),
    replace(JANUARY[2], is_restricted=True),
    replace(JANUARY[3], title="Later"),
]
MARKED = [replace(JANUARY[0], is_restricted=True), *JANUARY[1:]]  # As this release reads it.
EXPECTED = {item.id: item for item in MARKED + CORRECTIONS}
LONG_AGO_S = 1e9


@pytest.fixture
def machine(tmp_path):
    (machine := Machine(tmp_path / "collection", Stores())).start_silo()
    yield machine
    machine.stop_silo()


def upgrade_silo(machine, *imports, outdated=()):
    for number, (source, documents) in enumerate(imports, 1):
        with mock.patch("time.time", return_value=LONG_AGO_S + 10 * number):
            machine.collection.add_documents(documents, token := bytes([number]))
        machine.stores.payloads.append(encode_entry(create_legacy_entry(token, source, documents)))
    with mock.patch("time.time", return_value=LONG_AGO_S + 10 * len(imports)):
        machine.collection.add_documents(outdated)  # An upgrade keeps the arrival times.
    machine.start_silo()
    machine.record_imports()


@pytest.mark.parametrize(
    ("first", "later", "repeated"),
    [
        ("/january.csv", "/february.csv", "/january.csv"),
        ("/january.csv", "/february.csv", "/moved/january.csv"),
        ("/in", "/in", "/in/january.csv"),
        ("/january.csv, /fixes.csv", "/january.csv, /fixes.csv", "/january.csv"),
        ("/in/january.csv", "/february.csv", "/in"),
    ],
)
@pytest.mark.parametrize("is_corrected_after_upgrade", [False, True])
def test_first_repetition_keeps_later_versions(
    machine, tmp_path, first, later, repeated, is_corrected_after_upgrade
):
    upgrade_silo(
        machine, (first, JANUARY), *[(later, CORRECTIONS)] * (not is_corrected_after_upgrade)
    )
    if is_corrected_after_upgrade:
        machine.import_documents("/february.csv", CORRECTIONS)
    machine.collection.write_backup(tmp_path / "backup")
    machine.replace_disk(tmp_path / "backup")
    options = {"batch_size": 5, "modified_at_s": LONG_AGO_S}
    for is_dry_run in (True, False):
        counts = machine.import_documents(repeated, MARKED, is_dry_run=is_dry_run, **options)
        assert counts == [(0, 1, 4, 0)]
    assert machine.read_documents() == EXPECTED
    machine.start_silo()
    assert machine.import_documents(repeated, MARKED, **options) == [(0, 3, 2, 0)]


@pytest.mark.parametrize(
    ("source", "modified_at_s"),
    [("/january.csv", time.time() + 1e6), ("/undo.csv", LONG_AGO_S), ("/january.csv", None)],
    ids=["modified", "other_file", "pipe"],
)
def test_other_imports_replace_by_id(machine, source, modified_at_s):
    upgrade_silo(machine, ("/january.csv", JANUARY), ("/february.csv", CORRECTIONS))
    machine.import_documents(source, MARKED, modified_at_s=modified_at_s)
    assert machine.read_documents() == {item.id: item for item in MARKED}


def test_new_reading_replaces_the_versions_of_its_own_file(machine):
    upgrade_silo(machine, ("/january.csv", JANUARY[:3]))
    documents = [replace(item, text="Read anew.") for item in JANUARY[:3]]
    assert machine.import_documents("/january.csv", documents, modified_at_s=LONG_AGO_S) == [
        (0, 3, 0, 0)
    ]


@pytest.mark.parametrize("names", [["1", "2"], ["2", "1"], [""]], ids=str)
@pytest.mark.parametrize("is_directory", [False, True])
@pytest.mark.parametrize("text", [JANUARY[1].text, "Corrected."])
def test_outdated_document_gets_the_version_of_its_last_file(machine, names, is_directory, text):
    later = replace(JANUARY[1], text=text)
    files = {"1": JANUARY[1:], "2": [replace(later, is_restricted=True)]}
    files[""] = files["1"] + files["2"]
    upgrade_silo(
        machine,
        ("/in" if is_directory else "/in/1", JANUARY[1:]),
        ("/in" if is_directory else "/in/2", [later]),
        outdated=[replace(later, outdated_source="/in/2")],
    )
    for name in names:
        machine.import_documents(f"/in/{name}", files[name], modified_at_s=LONG_AGO_S)
        stored = machine.read_documents()[later.id]
        assert stored.outdated_source or stored.is_restricted
    assert stored == files["2"][0]


@pytest.mark.parametrize("first", ["/in", "/1/export.csv"])
def test_later_exports_with_an_old_name_are_no_repetitions(machine, first):
    upgrade_silo(machine, (first, JANUARY[:1]))
    machine.start_silo()
    for day, documents in enumerate([JANUARY, CORRECTIONS], 2):
        machine.import_documents(
            f"/in/{day}/export.csv", documents, modified_at_s=LONG_AGO_S + 100 * day
        )
    assert machine.read_documents() == {item.id: item for item in JANUARY + CORRECTIONS}


@pytest.mark.parametrize("new_count", [0, 9], ids=["small_later_batch", "large_later_batch"])
def test_new_reading_replaces_the_versions_of_its_own_large_batch(machine, new_count):
    later = [*(Document(str(n), "New.") for n in range(new_count)), CORRECTIONS[0]]
    upgrade_silo(machine, ("/january.csv", JANUARY), ("/february.csv", later))
    documents = [JANUARY[0], *(replace(item, text="Read anew.") for item in JANUARY[1:])]
    counts = machine.import_documents(
        "/january.csv", documents, batch_size=5, modified_at_s=LONG_AGO_S
    )
    assert (counts, machine.read_documents()["C1"]) == ([(0, 3, 2, 0)], CORRECTIONS[0])


def test_repetition_keeps_the_restricted_version_of_a_row_without_an_id(machine):
    row = Document(f"row-{'a1' * 12}", f"{JANUARY[0].text}\n\nOpen.")
    later = replace(row, text=f"{JANUARY[0].text}\n\nReferred.", is_restricted=True)
    upgrade_silo(machine, ("/january.csv", [row]), ("/february.csv", [later]))
    machine.import_documents(
        "/january.csv", [replace(row, id_column="1")], modified_at_s=LONG_AGO_S
    )
    assert machine.read_documents() == {row.id: later}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="An import has one modification time")
def test_directory_with_a_new_file_keeps_later_versions(machine, tmp_path):
    (directory := tmp_path / "in").mkdir()
    for name in ("january.csv", "march.csv"):
        (directory / name).touch()
    os.utime(directory / "january.csv", (LONG_AGO_S, LONG_AGO_S))
    upgrade_silo(machine, (str(directory), JANUARY), ("/fixes.csv", CORRECTIONS))
    modified_at_s = _find_last_modification([directory])
    machine.import_documents(str(directory), MARKED, modified_at_s=modified_at_s)
    assert machine.read_documents() == EXPECTED

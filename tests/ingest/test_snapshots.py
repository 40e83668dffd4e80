"""A snapshot deletes only what it proves absent, and applies whole or not at all."""

import os
from contextlib import nullcontext
from datetime import UTC, datetime
from functools import partial
from random import Random

import pytest
from msgspec.structs import replace

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import Deletion, Document
from fedanswer.common.protocol.sources import SourceSettings
from fedanswer.member.importers import RejectedRow
from fedanswer.member.importers.files import get_modification_time, list_files, read_files
from fedanswer.member.ingest import session
from fedanswer.member.silo.admin.messages import StartImport
from tests.importers.writers import create_zip, write_xlsx
from tests.support import expect_error

SNAPSHOT = {"source": "notes", "mode": "snapshot"}
FEED = {"source": "notes", "mode": "upsert"}


def create_row(name, version=b"", text="A wire.", **fields):
    return Document(name, text, identity="key", version=version, **fields)


def create_rows(row_count, text="A wire."):
    return [create_row(f"N{number}", text=text) for number in range(row_count)]


@pytest.mark.parametrize("content", [b"", b"\n \n", b"\xef\xbb\xbf"])
@pytest.mark.parametrize("name", ["a.csv", "a.tsv", "a.jsonl", "part-00001.csv"])
@pytest.mark.parametrize("is_snapshot", [False, True])
def test_snapshot_rejects_an_empty_file(tmp_path, content, name, is_snapshot):
    (tmp_path / name).write_bytes(content)
    (tmp_path / "header.csv").write_text("id,text\n")
    rows = list(read_files(list_files([tmp_path]), is_snapshot=is_snapshot))
    assert all(isinstance(row, RejectedRow) for row in rows)
    assert [row.code for row in rows] == ["empty_file"] * (is_snapshot and name.startswith("a"))


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.zip", create_zip({})),
        ("a.zip", create_zip({"notes/": b"", "_SUCCESS": b"", ".DS_Store": b"x"})),
        ("a.zip", create_zip({"b.zip": create_zip({}), "c.csv": b"id,text\n"})),
        ("a.mbox", b""),
        ("a.xlsx", write_xlsx([])),
    ],
    ids=["archive", "directories", "nested", "mailbox", "workbook"],
)
@pytest.mark.parametrize("is_snapshot", [False, True])
def test_snapshot_rejects_an_empty_container(tmp_path, name, content, is_snapshot):
    (tmp_path / name).write_bytes(content)
    (tmp_path / "header.xlsx").write_bytes(write_xlsx([["id", "text"]]))
    rows = read_files(list_files([tmp_path]), is_snapshot=is_snapshot)
    assert [row.code for row in rows] == ["empty_file"] * is_snapshot


@pytest.mark.parametrize("is_refused", [False, True])
def test_failed_snapshot_changes_nothing_but_restrictions(machine, is_refused):
    machine.import_documents("a", create_rows(200), batch_size=200, **FEED)
    machine.import_documents("b", [create_row("C1"), create_row("C2")])
    stored, state = machine.read_documents(), machine.imports.sources.get_state("notes")
    marked = [create_row(name, text="Edited.", is_restricted=True) for name in ("N1", "C2")]
    rows = [create_row("C1"), create_row("N0", b"N9"), Deletion("X", b"N9"), *marked]
    run = machine.run_import("c", rows, 5, **SNAPSHOT)
    if is_refused:
        with expect_error("too_many_deletions"):
            list(run)
    else:
        next(run)
        run.close()
    expected = stored | {row.id: replace(stored[row.id], is_restricted=True) for row in marked}
    assert machine.read_documents() == expected
    assert machine.imports.sources.get_state("notes") == state
    assert machine.import_documents("d", [create_row("X", b"N1")], source="notes").added_count == 1


@pytest.mark.parametrize("kind", [b"L", b"N", b"T"])
def test_record_of_a_feed_is_deleted_only_by_a_later_export(machine, kind):
    export = [create_row("N0", kind + b"1")]
    machine.import_documents("a", [*export, create_row("N1", kind + b"2")], **SNAPSHOT)
    machine.import_documents("b", [create_row(n, kind + b"3") for n in ("N2", "N3")], **FEED)
    for _ in range(2):
        machine.import_documents("a", export, **SNAPSHOT)
        assert machine.read_texts().keys() == {"N0", "N2", "N3"}
        assert sorted(machine.list_skipped_ids("newer_than_snapshot")) == ["N2", "N3"]
    machine.import_documents("a", [*export, create_row("N2", kind + b"3")], **SNAPSHOT)
    assert machine.read_texts().keys() == {"N0", "N2"}
    machine.start_silo()
    machine.import_documents("a", export, **SNAPSHOT)
    assert machine.read_texts().keys() == {"N0"}


def test_export_that_spared_a_record_does_not_give_it_up_after_a_lost_disk(machine):
    machine.import_documents("a", [create_row("N0", b"T1")], **SNAPSHOT)
    machine.import_documents("b", [create_row("N9", b"T9")], **FEED)
    export = [create_row(f"N{number}", b"T2") for number in range(3)]
    machine.import_documents("a", export, **SNAPSHOT)
    machine.replace_disk()
    with expect_error("recovery_incomplete"):
        machine.import_documents("a", export, **SNAPSHOT)
    assert machine.list_missing_sources() == ["b"]


@pytest.mark.parametrize(
    ("export_version", "feed_version", "is_kept"),
    [(b"N4", b"N1", True), (b"", b"L1", True), (b"T4", b"L1", True), (b"T4", b"T1", False)],
)
def test_file_from_before_a_feed_keeps_its_record(machine, export_version, feed_version, is_kept):
    machine.import_documents("a", export := [create_row("N0", export_version)], **SNAPSHOT)
    machine.import_documents("b", [create_row("N1", feed_version)], **FEED)
    machine.import_documents("a", export, exported_at_s=1, **SNAPSHOT)
    assert machine.read_texts().keys() == {"N0", *["N1"] * is_kept}
    assert machine.list_skipped_ids("newer_than_snapshot") == ["N1"] * is_kept
    machine.import_documents("a", export, exported_at_s=2**32, **SNAPSHOT)
    assert machine.read_texts().keys() == {"N0"}


def test_time_of_an_export_is_that_of_its_last_change(tmp_path):
    (path := tmp_path / "export/a/b/c.csv").parent.mkdir(parents=True)
    path.touch()
    entries = path, *path.parents[:3]
    for latest in entries:
        for each in entries:
            os.utime(each, (0, 2**31 - 1 if each == latest else 2**31 - 2))
        assert get_modification_time([tmp_path / "export"]) == 2**31 - 1
    assert get_modification_time([path]) == 2**31 - 2


@pytest.mark.parametrize("year", [1970, 1980, 2000, 2010])
def test_placeholder_time_of_an_archive_is_unknown(tmp_path, year):
    (path := tmp_path / "export.csv").touch()
    os.utime(path, (0, datetime(year, 1, 1, second=1, tzinfo=UTC).timestamp()))
    assert get_modification_time([path]) is None


@pytest.mark.xfail(strict=True, reason="A pipe has no time, and a row's own counter no order")
def test_record_of_a_feed_with_its_own_counter_survives_an_earlier_export(machine):
    machine.import_documents("a", export := [create_row("N0", b"N4")], **SNAPSHOT)
    machine.import_documents("b", [create_row("N1", b"N1")], **FEED)
    machine.import_documents("a", export, **SNAPSHOT)
    assert "N1" in machine.read_texts()


@pytest.mark.parametrize("difference", [{"text": "Other."}, {"is_restricted": True}, None])
def test_row_that_is_older_than_another_snapshot_fails_the_import(machine, difference):
    """Without a `difference`, the key was deleted and then created again."""
    machine.import_documents("a", [create_row("N0", b"N4"), create_row("N1", b"N1")], **SNAPSHOT)
    if not difference:
        machine.import_documents("a", [create_row("N1", b"N1")], **SNAPSHOT)
    row = create_row("N0", b"N1", **difference or {})
    with expect_error("stale_snapshot"):
        machine.import_documents("a", [row, create_row("N2", b"N1")], **SNAPSHOT)
    assert {"N1", "N2"} <= machine.read_texts().keys()
    machine.import_documents("a", [replace(row, version=b"", resets_version=True)], **SNAPSHOT)
    machine.import_documents("a", [row], **SNAPSHOT)
    assert machine.read_documents() == {"N0": replace(row, source="notes")}


def test_older_rows_of_the_same_input_or_of_a_feed_are_no_conflict(machine):
    """A feed's version counts as a snapshot's once one has had it."""
    rows = [create_row("N0", b"N2", "New."), create_row("N1", b"N1"), create_row("N0", b"N1")]
    machine.import_documents("a", rows, **SNAPSHOT)
    machine.import_documents("b", [create_row("N1", b"N3", "Edited.")], **FEED)
    for batch_size in (1, 3):
        counts = machine.import_documents("a", rows, batch_size=batch_size, **SNAPSHOT)
        assert counts.superseded_count == 2
    machine.import_documents("a", [rows[0], create_row("N1", b"N3", "Edited.")], **SNAPSHOT)
    with expect_error("stale_snapshot"):
        machine.import_documents("a", rows, **SNAPSHOT)


def test_snapshot_stops_waiting_for_another_once_its_client_is_gone(machine):
    def check_client():
        raise ConnectionAbortedError

    next(run := machine.run_import("a", create_rows(1), **SNAPSHOT))
    command = StartImport("b", "notes", SourceSettings(mode="snapshot"))
    waiting = session.ImportSession(machine.imports, command, print, check_client=check_client)
    with pytest.raises(ConnectionError), waiting:
        pass
    list(run)


@pytest.mark.parametrize("seed", range(3))
def test_dry_run_predicts_an_import_whose_keys_recur(machine, seed):
    def create_change(step):
        name, version = f"N{generator.randrange(5)}", b"N%d" % generator.randrange(step, step + 3)
        if generator.random() < 0.2:
            return Deletion(name, version)
        text, is_restricted = generator.choice(["One.", "Two."]), generator.random() < 0.2
        return create_row(name, version * (seed > 0), text, is_restricted=is_restricted)

    def run_import(**options):
        code = None
        try:
            machine.import_documents("a", changes, batch_size=2, source="notes", **options)
        except FedanswerError as error:
            code = error.code
        return code, machine.counts

    generator = Random(seed)
    for step in range(7):
        for mode in ("append", "upsert", "snapshot"):
            changes, stored = [create_change(step) for _ in range(9)], machine.read_documents()
            prediction = run_import(mode=mode, is_dry_run=True)
            assert machine.read_documents() == stored
            assert run_import(mode=mode) == prediction


@pytest.mark.parametrize(
    ("modes", "expected_mode"),
    [
        (["upsert"], "upsert"),
        (["append", None], "append"),
        ([None], None),
        (["snapshot", "upsert", None], "upsert"),
        (["snapshot", "upsert"], "snapshot"),
        (["snapshot", None], "snapshot"),
    ],
)
@pytest.mark.parametrize("loses_disk", [False, True])
def test_snapshot_leaves_the_mode_on_which_a_job_relies(machine, modes, expected_mode, loses_disk):
    for mode in modes:
        machine.import_documents("a", create_rows(3), source="notes", mode=mode)
    if loses_disk:
        machine.replace_disk()
    for _ in range(2):
        machine.import_documents("b", create_rows(3), **SNAPSHOT)
    assert machine.imports.sources.get_state("notes").settings.mode == expected_mode
    counts = machine.import_documents("a", create_rows(1), source="notes")
    assert counts.deleted_count == 2 * (expected_mode == "snapshot")


def test_source_that_required_a_mode_remembers_its_snapshot(machine, import_file):
    import_file("a.csv", format_export([1, 2]), source="notes")
    with expect_error("mode_required"):
        import_file("a.csv", format_export([1, 3]), source="notes")
    import_file("a.csv", format_export([1, 3]), **SNAPSHOT)
    assert len(import_file("a.csv", format_export([1, 4]), source="notes")) == 2


def format_export(numbers):
    return "Date,Notes\n" + "".join(f"2026-03-01,Alert {number}.\n" for number in numbers)


@pytest.mark.parametrize(
    ("exports", "needs_mode"),
    [
        ({"day-1": [1, 2, 3], "day-2": [1, 2, 4]}, True),
        ({"day-1": [1, 2], "day-2": [1, 2, 3], "day-3": [1, 2, 4]}, True),
        ({"b": [5, 6, 7], "a": [1, 2], "a/": [1, 3, 5]}, True),
        ({"day-1": [1, 2], "day-2": [1, 2, 3], "day-3": [1, 2, 3, 4]}, False),
        ({"day-1": [1, 2, 3], "day-2": [3, 4, 5]}, False),
        ({"day-1": [1, 2, 3], "day-2": [1, 2]}, False),
    ],
)
def test_export_without_a_key_that_replaces_a_row_needs_a_mode(
    machine, import_file, exports, needs_mode
):
    *earlier, last = (
        partial(import_file, f"{name.strip('/')}.csv", format_export(numbers))
        for name, numbers in exports.items()
    )
    texts = [run() for run in earlier][-1]
    with expect_error("mode_required") if needs_mode else nullcontext():
        last()
    assert machine.counts.withheld_count == needs_mode
    assert machine.read_texts() == texts or not needs_mode

"""A row that this release reads differently replaces its earlier reading, and no correction."""

import time
from datetime import UTC, datetime
from itertools import permutations

import pytest
from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.member.silo import earlier_readings, import_repetition
from fedanswer.member.silo.admin.file_spans import FileSpan
from tests.silo import test_upgrade_repetitions
from tests.silo.test_upgrade_repetitions import (
    LONG_AGO_S,
    import_files,
    index_documents,
    read_again,
    upgrade_silo,
)

machine = test_upgrade_repetitions.machine

ROWS = [Document(f"C{n}", f"Account {71100000 + n} got a wire.\n\nBo called.") for n in range(9)]
CHANGES = {
    "account": {"text": "Account 72200001 got a wire.\n\nBo called."},
    "addition": {"text": f"{ROWS[1].text}\n\nIt was cleared."},
    "removed_paragraph": {"text": "Account 71100001 got a wire."},
    "title": {"title": "Later"},
    "time": {"created_at": datetime(2026, 1, 2, tzinfo=UTC)},
    "type": {"type": "call_transcript"},
    "restriction": {"is_restricted": True},
}
PATHS = ["/in/1.csv", "/moved/in/1.csv", "/done/1.csv"]
SIZES = pytest.mark.parametrize("row_count", [2, 4], ids=["small_batch", "large_batch"])
TIMES = pytest.mark.parametrize("untimed_count", [0, 9], ids=["timed", "untimed"])


def append_comment(documents):
    return read_again(documents, "\n\nA comment.")


def import_file(machine, path, rows, **options):
    import_files(machine, path, {path: rows}, batch_size=9, **options)


@SIZES
@TIMES
@pytest.mark.parametrize("path", PATHS)
@pytest.mark.parametrize("history", ["emptied", "grown", "one_import"])
@pytest.mark.parametrize("is_directory", [False, True])
def test_correction_of_a_removed_file_is_kept(
    machine, is_directory, history, path, row_count, untimed_count
):
    imports, files = [], {}
    for name, change in CHANGES.items():
        if name == "removed_paragraph" and row_count == 4 and history != "emptied":
            continue  # See test_removed_end_of_a_text_in_a_large_batch_is_kept.
        rows = [replace(item, id=f"{name}-{item.id}") for item in ROWS[:row_count]]
        later, source = [replace(rows[1], **change)], f"/{name}/in"
        batches = {"emptied": [rows, later], "grown": [rows, rows + later]}
        imports += [(source, batch) for batch in batches.get(history, [rows + later])]
        files[f"/{name}{path}"] = append_comment(rows), later[0]
    upgrade_silo(machine, *imports, untimed_count=untimed_count * len(imports))
    for _ in range(2):
        for name, (rows, later) in files.items():
            source = name.rpartition("/")[0] if is_directory else name
            import_files(machine, source, {name: rows}, batch_size=9)
            assert machine.read_documents()[later.id] == later, name
            assert later.id in machine.kept_ids
        machine.start_silo()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The ledger lists neither version")
def test_removed_end_of_a_text_in_a_large_batch_is_kept(machine):
    later = replace(ROWS[1], **CHANGES["removed_paragraph"])
    upgrade_silo(machine, ("/in", [*ROWS[:4], later]))
    import_files(machine, "/in", {"/in/1.csv": append_comment(ROWS[:4])}, batch_size=9)
    assert machine.read_documents()[later.id] == later


@pytest.mark.parametrize("name", sorted(CHANGES.keys() - {"removed_paragraph"}))
def test_unchanged_file_of_a_large_batch_keeps_the_correction_of_a_removed_file(machine, name):
    later = [replace(ROWS[1], **CHANGES[name])]
    upgrade_silo(machine, ("/in", ROWS + later))
    import_files(machine, "/in", {"/in/1.csv": ROWS}, batch_size=9)
    assert machine.read_documents() == index_documents(ROWS, later)


@pytest.mark.parametrize("row_count", [2, 3, 4])
@pytest.mark.parametrize("directory", ["/in", "/moved/in", "/done"])
@pytest.mark.parametrize("is_emptied", [False, True])
def test_each_nightly_file_gets_its_new_reading(machine, is_emptied, directory, row_count):
    nights = [ROWS[:row_count], ROWS[row_count : 2 * row_count]]
    upgrade_silo(machine, ("/in", nights[0]), ("/in", nights[0] * (not is_emptied) + nights[1]))
    files = {f"{directory}/{n}.csv": append_comment(rows) for n, rows in enumerate(nights)}
    import_files(machine, directory, files, batch_size=9)
    assert (machine.read_documents(), machine.kept_ids) == (index_documents(*files.values()), [])


@TIMES
@pytest.mark.parametrize("path", PATHS)
@pytest.mark.parametrize(
    "change",
    [CHANGES[name] for name in CHANGES if name != "account"] + [{"text": "José got a wire."}],
    ids=str,
)
def test_only_import_of_a_directory_gets_any_reading(machine, change, path, untimed_count):
    stored = replace(ROWS[1], text="JosÃ© got a wire.") if "José" in str(change) else ROWS[1]
    upgrade_silo(machine, ("/in", [stored]), untimed_count=untimed_count)
    import_files(machine, path.rpartition("/")[0], {path: (rows := [replace(stored, **change)])})
    assert machine.read_documents() == index_documents(rows)


@TIMES
@pytest.mark.parametrize("path", PATHS)
def test_single_file_of_a_directory_gets_its_skipped_parts(machine, path, untimed_count):
    upgrade_silo(machine, ("/in", ROWS[:1]), ("/in", ROWS[:3]), untimed_count=untimed_count)
    import_file(machine, path, rows := append_comment(ROWS[1:3]))
    assert machine.read_documents() == index_documents(ROWS[:1], rows)


@TIMES
def test_full_batches_are_one_import(machine, monkeypatch, untimed_count):
    monkeypatch.setattr(earlier_readings, "MAX_BATCH_DOCUMENTS", 4)
    batches = [("/in", ROWS[start : start + 4]) for start in (0, 4, 8)]
    upgrade_silo(machine, *batches, untimed_count=untimed_count)
    import_files(machine, "/in", {"/in/1.csv": append_comment(ROWS)}, batch_size=9)
    assert machine.read_documents() == index_documents(append_comment(ROWS))


@SIZES
@pytest.mark.parametrize("path", PATHS)
@pytest.mark.parametrize("is_corrected_after_upgrade", [False, True])
def test_new_marking_restricts_a_corrected_row(
    machine, is_corrected_after_upgrade, path, row_count
):
    rows, later = ROWS[:row_count], [replace(ROWS[1], type="sar", **CHANGES["account"])]
    upgrade_silo(machine, ("/in", rows), ("/in", later))
    if is_corrected_after_upgrade and path.startswith("/done"):
        machine.import_documents("/fixes.csv", [replace(later[0], title="Today")])
    import_file(machine, path, [replace(item, is_restricted=True) for item in rows])
    assert all(item.is_restricted for item in machine.read_documents().values())


@SIZES
def test_renamed_file_keeps_later_versions(machine, row_count):
    rows, later = ROWS[:row_count], [replace(ROWS[1], **CHANGES["account"])]
    upgrade_silo(machine, ("/january.csv", rows), ("/fixes.csv", later))
    import_file(machine, "/january-done.csv", rows := rows[:1] + append_comment(rows[1:]))
    assert machine.read_documents() == index_documents(rows, later)


def test_archived_file_keeps_a_correction_from_after_the_upgrade(machine):
    upgrade_silo(machine, ("/in", ROWS[:3]))
    later = [replace(ROWS[1], **CHANGES["account"])]
    machine.import_documents("/fixes.csv", later, modified_at_s=time.time())
    for suffix in ("\n\nOne column.", "\n\nTwo columns."):
        import_file(machine, "/done/1.csv", rows := read_again(ROWS[:3], suffix))
        assert machine.read_documents() == index_documents(rows, later)
        machine.start_silo()


@pytest.mark.parametrize("max_origin_count", [0, 64])
@pytest.mark.parametrize("numbers", list(permutations(range(2))), ids=str)
def test_archived_files_in_any_order(machine, monkeypatch, numbers, max_origin_count):
    monkeypatch.setattr(import_repetition, "MAX_RECORDED_ORIGINS", max_origin_count)
    nights = ROWS[:3], [replace(ROWS[1], **CHANGES["account"])]
    upgrade_silo(machine, *(("/in", rows) for rows in nights))
    for number in numbers * 2:
        options = {"modified_at_s": LONG_AGO_S + 10 * number + 5}
        machine.import_documents(f"/done/{number}.csv", append_comment(nights[number]), **options)
        machine.start_silo()
    assert machine.read_documents() == index_documents(*map(append_comment, nights))


@pytest.mark.parametrize("untimed_count", [0, 1])
@pytest.mark.parametrize("age_s", [15, 1e10], ids=["before_upgrade", "after_upgrade"])
def test_pending_and_new_exports_replace_by_id(machine, age_s, untimed_count):
    imports = ("/in", ROWS[:2]), ("/in", ROWS[2:4]), ("/in", ROWS[4:6])
    upgrade_silo(machine, *imports, untimed_count=untimed_count)
    for number, change in enumerate(CHANGES.values()):
        rows, options = [replace(ROWS[1], **change)], {"modified_at_s": LONG_AGO_S + age_s + 10}
        machine.import_documents(f"/out/{number}.csv", rows, **options)
        assert machine.read_documents() == index_documents(ROWS[:6], rows)


def test_old_files_that_were_never_imported_replace_each_other_by_id(machine):
    upgrade_silo(machine, ("/in", ROWS[4:6]))
    for number, change in enumerate(CHANGES.values()):
        rows, options = [replace(ROWS[1], **change)], {"modified_at_s": LONG_AGO_S - number}
        machine.import_documents(f"/history/{number}.csv", rows, **options)
        assert machine.read_documents() == index_documents(ROWS[4:6], rows)
        machine.start_silo()


@pytest.mark.parametrize("directory", ["/in", "/done"])
@pytest.mark.parametrize("is_emptied", [False, True])
@pytest.mark.parametrize("row_count", [1, 3])
@pytest.mark.parametrize("name", sorted(CHANGES.keys() - {"account"}))
def test_file_time_identifies_the_first_import_of_a_nightly_file(
    machine, name, row_count, is_emptied, directory
):
    rows = [replace(ROWS[1], id=f"C{n}") for n in range(3 * row_count)]
    nights = [rows[n * row_count : (n + 1) * row_count] for n in range(3)]
    is_emptied |= row_count > 1  # A growing directory's batches would be large ones.
    upgrade_silo(machine, *(("/in", nights[n] if is_emptied else rows[: n + 1]) for n in range(3)))
    nights = [[replace(item, **CHANGES[name]) for item in night] for night in nights]
    documents = [item for night in nights for item in night]
    spans = [
        FileSpan(f"{directory}/{n}.csv", LONG_AGO_S + 10 * n + 5, 1)
        for n in range(3)
        for _ in range(row_count)
    ]
    machine.import_documents(directory, documents, spans=spans, batch_size=2)
    assert (machine.read_documents(), machine.kept_ids) == (index_documents(documents), [])


@pytest.mark.parametrize("path", PATHS)
@pytest.mark.parametrize("name", CHANGES)
def test_file_of_a_later_night_keeps_the_correction_of_a_removed_file(machine, name, path):
    later = [replace(ROWS[1], **CHANGES[name])]
    upgrade_silo(machine, ("/in", ROWS[4:6]), ("/in", ROWS[1:2]), ("/in", later))
    machine.import_documents(path, append_comment(ROWS[1:2]), modified_at_s=LONG_AGO_S + 15)
    assert machine.read_documents() == index_documents(ROWS[4:6], later)


def test_backlog_export_is_in_no_directory_that_was_imported_before_it(machine):
    upgrade_silo(machine, ("/calls", ROWS[4:6]), ("/january.csv", ROWS[:2]))
    rows = [replace(ROWS[1], **CHANGES["account"])]
    machine.import_documents("/february.csv", rows, modified_at_s=LONG_AGO_S + 15)
    assert machine.read_documents() == index_documents(ROWS[4:6], ROWS[:2], rows)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The ledger lists no later row")
def test_large_nightly_files_get_any_reading(machine):
    upgrade_silo(machine, ("/in", ROWS[:4]), ("/in", ROWS[:8]))
    rows = [replace(item, type="call_transcript") for item in ROWS[:8]]
    spans = [FileSpan(f"/in/{n // 4}.csv", LONG_AGO_S + 10 * (n // 4) + 5, 1) for n in range(8)]
    machine.import_documents("/in", rows, spans=spans, batch_size=9)
    assert machine.read_documents() == index_documents(rows)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The directory may have had the file")
def test_backlog_export_that_precedes_the_import_of_a_directory(machine):
    upgrade_silo(machine, ("/calls", ROWS[4:6]), ("/january.csv", ROWS[:2]))
    rows = [replace(ROWS[1], **CHANGES["account"])]
    machine.import_documents("/february.csv", rows, modified_at_s=LONG_AGO_S + 5)
    assert machine.read_documents()[rows[0].id] == rows[0]

"""Importing an earlier release's file again, as an upgrade asks, reverts no later import."""

import os
import time
from datetime import UTC, datetime
from itertools import islice
from random import Random
from unittest import mock

import pytest
from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.member.index.superseded import write_last_write_time
from fedanswer.member.silo.admin.file_spans import FileSpan
from fedanswer.member.silo.admin.messages import MAX_SOURCE_LENGTH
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


def upgrade_silo(machine, *imports, outdated=(), untimed_count=0):
    """The first `untimed_count` imports are those of a release before 0.3.0."""
    times = [(LONG_AGO_S + 10 * n) * (n > untimed_count) for n in range(len(imports) + 1)]
    for number, (source, documents) in enumerate(imports, 1):
        with mock.patch("time.time", return_value=times[number]):
            machine.collection.add_documents(documents, token := bytes([number]))
        machine.stores.payloads.append(encode_entry(create_legacy_entry(token, source, documents)))
    with mock.patch("time.time", return_value=times[-1]):
        machine.collection.add_documents(outdated)  # An upgrade keeps the arrival times.
    machine.start_silo()
    machine.record_imports()


def run_import(machine, source, files, new_paths=(), **options):
    rows = [(path, item) for path, documents in files.items() for item in documents]
    spans = [
        FileSpan(path, time.time() if path in new_paths else LONG_AGO_S, 1) for path, _ in rows
    ]
    return machine.run_import(source, [item for _, item in rows], spans=spans, **options)


def import_files(*arguments, **options):
    return list(run_import(*arguments, **options))


def read_again(documents, suffix=" Appended."):
    return [replace(item, text=item.text + suffix) for item in documents]


def index_documents(*groups):
    return {item.id: item for group in groups for item in group}


@pytest.mark.parametrize(
    ("first", "later", "repeated"),
    [
        ("/january.csv", "/february.csv", "/january.csv"),
        ("/january.csv", "/february.csv", "/moved/january.csv"),
        ("/in", "/in", "/in/january.csv"),
        ("/january.csv, /fixes.csv", "/january.csv, /fixes.csv", "/january.csv"),
        ("/in/january.csv", "/in/february.csv", "/moved/january.csv"),
        ("/1/export.csv", "/2/export.csv", "/archive/1/export.csv"),
        ("/january.csv", "import_documents", "/january.csv"),
    ],
)
@pytest.mark.parametrize("is_corrected_after_upgrade", [False, True])
def test_repetition_keeps_later_versions(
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
    assert machine.import_documents(repeated, MARKED, **options) == [(0, 0, 5, 0)]
    assert machine.kept_ids == ["C1", "C2", "C3"]
    machine.import_documents("/copy.csv", MARKED, modified_at_s=time.time())
    assert machine.read_documents() == {item.id: item for item in MARKED}


@pytest.mark.parametrize(
    ("source", "modified_at_s"),
    [("/january.csv", time.time() + 1e6), ("/undo.csv", LONG_AGO_S + 25), ("/january.csv", None)],
    ids=["modified", "other_file", "pipe"],
)
def test_other_imports_replace_by_id(machine, source, modified_at_s):
    imports = ("/january.csv", JANUARY), ("/february.csv", CORRECTIONS)
    upgrade_silo(machine, *imports, ("/march.csv", [replace(JANUARY[4], title="March")]))
    machine.import_documents(source, MARKED, modified_at_s=modified_at_s)
    assert machine.read_documents() == {item.id: item for item in MARKED}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It may be a renamed /january.csv")
def test_backlog_export_that_repeats_an_earlier_file_replaces_by_id(machine):
    upgrade_silo(machine, ("/january.csv", JANUARY), ("/february.csv", CORRECTIONS))
    machine.import_documents("/undo.csv", MARKED, modified_at_s=LONG_AGO_S)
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
    upgrade_silo(
        machine,
        ("/in" if is_directory else "/in/1", JANUARY[1:]),
        ("/in" if is_directory else "/in/2", [later]),
        outdated=[replace(later, outdated_source="/in/2")],
    )
    for name in names:
        selected = {f"/in/{n}": rows for n, rows in files.items() if name in (n, "")}
        import_files(machine, f"/in/{name}", selected)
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


@pytest.mark.parametrize("batch_size", [1, 9])
@pytest.mark.parametrize("first", ["/in", "/in/january.csv"])
@pytest.mark.parametrize("new_path", ["/in/april.csv", "/in/march.csv"])
def test_directory_with_a_new_file_keeps_later_versions(
    machine, tmp_path, first, new_path, batch_size
):
    upgrade_silo(machine, (first, JANUARY), ("/fixes.csv", CORRECTIONS))
    machine.collection.write_backup(tmp_path / "backup")
    new = [replace(JANUARY[n], text="Corrected today.") for n in (3, 4)]
    files = dict(sorted({"/in/january.csv": MARKED, new_path: new}.items()))
    for _ in range(2):
        import_files(machine, "/in", files, [new_path], batch_size=batch_size)
        assert machine.read_documents() == EXPECTED | index_documents(new)
    machine.replace_disk(tmp_path / "backup")
    assert machine.list_missing_sources() == ["/in"]
    import_files(machine, "/in", files, files, batch_size=batch_size)  # Copies from an archive.
    assert machine.imports.is_complete
    assert machine.read_documents() == EXPECTED | index_documents(new)


@pytest.mark.parametrize("untimed_count", [0, 7, 13, 14])
@pytest.mark.parametrize("row_count", [3, 5], ids=["small_batch", "large_batch"])
@pytest.mark.parametrize("suffix", ["", " Appended."], ids=["same_reading", "new_reading"])
def test_any_later_change_is_kept(machine, suffix, row_count, untimed_count):
    changes = [
        {"type": "call_transcript"},
        {"title": "Wire"},
        {"title": None},
        {"text": "A WIRE CAME. IT WAS BO'S."},
        {"text": "A wire came."},
        {"created_at": datetime(2026, 1, 2, tzinfo=UTC)},
        {"is_restricted": True},
    ]
    fields = {"text": "A wire came. It was Bo's.", "title": "Wire - tip from a teller"}
    files, fixes = {}, {}
    for number, change in enumerate(changes):
        rows = [Document(f"C{number}-{n}", **fields) for n in range(row_count)]
        files[f"/{number}.csv"], fixes[f"/fix-{number}.csv"] = rows, [replace(rows[1], **change)]
    imports = *files.items(), *fixes.items()
    upgrade_silo(machine, *imports, untimed_count=untimed_count)
    expected = index_documents(*(rows for _, rows in imports))
    for (path, rows), later in zip(files.items(), fixes.values(), strict=True):
        import_files(machine, path, {path: (rows := read_again(rows, suffix))}, batch_size=5)
        documents = machine.read_documents()
        assert documents[later[0].id] == later[0]
        assert later[0].id in machine.kept_ids
        # Without an arrival time, a row of a large batch may be from any later large batch.
        if row_count == 3 or not untimed_count or path == "/6.csv":
            expected |= index_documents(rows, later)
            assert [documents[item.id] for item in rows] == [expected[item.id] for item in rows]


@pytest.mark.parametrize("untimed_count", [0, 2])
def test_large_batches_keep_their_order(machine, untimed_count):
    later = [Document("C9", "Another record."), *CORRECTIONS]
    imports = ("/january.csv", JANUARY), ("/february.csv", later)
    upgrade_silo(machine, *imports, untimed_count=untimed_count)
    import_files(machine, "/january.csv", {"/january.csv": MARKED}, batch_size=5)
    assert machine.read_documents() == index_documents(MARKED, later)


@pytest.mark.parametrize("untimed_count", [0, 2])
def test_file_that_is_overwritten_after_the_upgrade_replaces_by_id(machine, untimed_count):
    imports = ("/january.csv", JANUARY), ("/fixes.csv", CORRECTIONS)
    upgrade_silo(machine, *imports, untimed_count=untimed_count)
    import_files(machine, "/january.csv", {"/january.csv": JANUARY}, ["/january.csv"])
    assert machine.read_documents() == index_documents(JANUARY)


def test_new_reading_replaces_a_whole_large_batch_that_has_no_arrival_time(machine):
    others = [Document(str(n), "Another record.") for n in range(5)]
    upgrade_silo(machine, ("/january.csv", JANUARY), ("/february.csv", others), untimed_count=2)
    import_files(machine, "/january.csv", {"/january.csv": read_again(JANUARY)}, batch_size=5)
    assert machine.read_documents() == index_documents(read_again(JANUARY), others)


def test_file_that_is_overwritten_before_the_upgrade_replaces_by_id(machine):
    other = [Document("C9", "Another record.")]
    upgrade_silo(machine, ("/nightly.csv", JANUARY), ("/fixes.csv", CORRECTIONS), ("/x", other))
    machine.import_documents("/nightly.csv", JANUARY, modified_at_s=LONG_AGO_S + 25)
    assert machine.read_documents() == index_documents(JANUARY, other)


def test_lifted_restriction_stays_lifted(machine):
    upgrade_silo(machine, ("/january.csv", MARKED[:3]), ("/lifted.csv", JANUARY[:1]))
    import_files(machine, "/january.csv", {"/january.csv": MARKED[:3]})
    assert machine.read_documents() == index_documents(JANUARY[:3])


def test_repetition_with_other_options_replaces_the_first_repetition(machine):
    upgrade_silo(machine, ("/january.csv", JANUARY), ("/fixes.csv", CORRECTIONS))
    for suffix in (" One column.", " Two columns."):
        import_files(machine, "/january.csv", {"/january.csv": read_again(JANUARY, suffix)})
        assert machine.read_documents() == index_documents(read_again(JANUARY, suffix), CORRECTIONS)
        machine.start_silo()


def test_concurrent_correction_is_kept(machine, monkeypatch):
    upgrade_silo(machine, ("/january.csv", JANUARY))
    stage_segments = (store := machine.collection._store).stage_segments

    def import_corrections():
        monkeypatch.undo()
        machine.import_documents("/fixes.csv", CORRECTIONS)
        return stage_segments()

    monkeypatch.setattr(store, "stage_segments", import_corrections)
    import_files(machine, "/january.csv", {"/january.csv": read_again(JANUARY)}, batch_size=5)
    assert machine.read_documents() == index_documents(read_again(JANUARY), CORRECTIONS)


@pytest.mark.parametrize("seed", range(int(os.environ.get("FEDANSWER_MODEL_SEED_COUNT", "20"))))
def test_repetitions_in_any_order_end_with_the_last_versions(machine, seed):
    """The earlier release skipped some rows and a part of others. Some repetitions crash."""
    random, files, imports = Random(seed), {}, []
    for number in range(4):
        names = random.sample(range(6), random.randint(1, 3))
        rows = [
            Document(f"C{n}", f"File {number}.", is_restricted=random.random() < 0.3) for n in names
        ]
        files[f"/in/{number}.csv"] = [
            read_again([d])[0] if random.random() < 0.5 else d for d in rows
        ]
        imports.append((f"/in/{number}.csv", rows[: random.randint(1, 4)]))
    if seed % 2:  # The files' names do not give their order.
        random.shuffle(imports)
    upgrade_silo(machine, *imports, untimed_count=random.randint(0, 4))
    corrections = {}
    for number in range(8):
        if random.random() < 0.2:
            correction = Document(f"C{random.randrange(6)}", f"Correction {number}.")
            machine.import_documents("/fixes.csv", [correction], modified_at_s=time.time())
            corrections[correction.id] = correction
        paths, before = random.sample(list(files), random.randint(1, 4)), machine.read_documents()
        selected = {path: files[path] for path in paths}
        run = run_import(machine, ", ".join(paths), selected, batch_size=random.randint(1, 5))
        list(islice(run, random.choice([1, 2, None])))
        run.close()
        machine.record_imports()
        machine.start_silo()
        ranks = [f"File {source[4]}." for source, _ in imports]
        for name, stored in machine.read_documents().items():
            if name in corrections:
                assert stored == corrections[name]
            elif name in before:
                assert ranks.index(stored.text[:7]) >= ranks.index(before[name].text[:7])
    import_files(machine, "/in", files, batch_size=random.randint(1, 5))
    last_versions = index_documents(*(files[source] for source, _ in imports))
    assert machine.read_documents() == last_versions | corrections


def test_crash_between_the_files_of_a_directory_is_repaired_by_the_next_import(machine):
    upgrade_silo(machine, ("/in", JANUARY[:3]), ("/in", CORRECTIONS[:2]))
    files = {"/in/1.csv": read_again(JANUARY[:3]), "/in/2.csv": CORRECTIONS[:2]}
    next(run := run_import(machine, "/in", files))
    run.close()
    machine.start_silo()
    import_files(machine, "/in", files)
    assert machine.read_documents() == index_documents(*files.values())


@pytest.mark.parametrize("unchanged_count", [1, 0])
def test_correction_of_a_removed_file_is_kept(machine, unchanged_count):
    upgrade_silo(machine, ("/in", JANUARY), ("/in", CORRECTIONS))
    rows = JANUARY[:unchanged_count] + read_again(JANUARY[unchanged_count:])
    for _ in range(2):
        import_files(machine, "/in", {"/in/january.csv": rows}, batch_size=5)
        assert machine.read_documents() == index_documents(rows, CORRECTIONS)


@pytest.mark.parametrize("batch_size", [1, 2, 9])
def test_each_file_of_a_directory_gets_its_new_reading(machine, batch_size):
    upgrade_silo(machine, ("/in", JANUARY), ("/in", CORRECTIONS))
    files = {
        f"/in/{number}.csv": [rows[0], *read_again(rows[1:])]
        for number, rows in enumerate([JANUARY, CORRECTIONS])
    }
    import_files(machine, "/in", files, batch_size=batch_size)
    assert machine.read_documents() == index_documents(*files.values())


def test_cut_off_command_does_not_reorder_the_files_that_others_name(machine):
    command = ", ".join(f"/in/call-{n}.txt" for n in range(99))[:MAX_SOURCE_LENGTH]
    imports = ("/in/notes.csv", JANUARY), ("/in/corrections.csv", CORRECTIONS)
    calls = [Document("K1", "The first call."), Document("K98", "The last call.")]
    upgrade_silo(machine, *imports, (command, calls))
    import_files(machine, "/in/notes.csv", {"/in/notes.csv": MARKED})
    files = {"/in/call-98.txt": [replace(calls[1], type="call_transcript")]}
    import_files(machine, *files, files)
    assert machine.read_documents() == EXPECTED | index_documents(calls, *files.values())


def test_recovered_versions_keep_the_rank_of_their_files(machine):
    files = {"/january.csv": JANUARY, "/fixes.csv": CORRECTIONS}
    upgrade_silo(machine, *files.items())
    machine.replace_disk()
    for path, rows in files.items():
        import_files(machine, path, {path: rows}, batch_size=5)
    machine.start_silo()
    import_files(machine, "/january.csv", {"/january.csv": read_again(MARKED)})
    assert machine.read_documents() == index_documents(read_again(MARKED), CORRECTIONS)


@pytest.mark.parametrize("change", [{"type": "call_transcript"}, {"text": "It was Bo's."}], ids=str)
@pytest.mark.parametrize("row_count", [2, 5])
def test_file_of_a_directory_may_narrow_its_own_rows(machine, change, row_count):
    sibling = [replace(JANUARY[1], text="Corrected.")]
    upgrade_silo(machine, ("/in", JANUARY[:row_count] + sibling))
    rows = [replace(item, **change) for item in JANUARY[:row_count]]
    import_files(machine, "/in/1.csv", {"/in/1.csv": rows}, batch_size=5)
    assert machine.read_documents() == index_documents(rows, sibling)


def test_export_that_follows_the_last_segment_without_arrival_times_is_new(machine):
    write_last_write_time(machine.directory, int(LONG_AGO_S))
    upgrade_silo(
        machine, ("/1/export.csv", JANUARY), ("/2/export.csv", CORRECTIONS), untimed_count=2
    )
    machine.import_documents("/1/export.csv", MARKED, modified_at_s=LONG_AGO_S)
    assert machine.read_documents() == EXPECTED
    machine.import_documents("/3/export.csv", JANUARY, modified_at_s=LONG_AGO_S + 5)
    assert machine.read_documents() == index_documents(JANUARY)


@pytest.mark.parametrize(
    ("source", "path", "rows"),
    [
        ("/export.csv", "/archive/1/export.csv", JANUARY[:3]),
        ("/export.csv", "/archive/1/export.csv", JANUARY[:1] + read_again(JANUARY[1:3])),
        ("/export.csv", "/export.csv", JANUARY[:3]),
        ("/inbox", "/done/1.csv", JANUARY[:3]),
    ],
    ids=["archived", "archived_new_reading", "moved_back", "unknown_name"],
)
def test_archived_file_keeps_the_versions_of_its_successor(machine, source, path, rows):
    upgrade_silo(machine, (source, JANUARY[:3]), (source, CORRECTIONS[:2]))
    import_files(machine, path, {path: rows})
    assert machine.read_documents() == index_documents(JANUARY[:3], CORRECTIONS[:2])


def test_unchanged_repetition_ends_no_accepted_loss(machine, tmp_path):
    upgrade_silo(machine, ("/january.csv", JANUARY))
    machine.collection.write_backup(tmp_path / "old")
    machine.import_documents("/fixes.csv", CORRECTIONS)
    machine.collection.write_backup(tmp_path / "new")
    machine.replace_disk(tmp_path / "old")
    machine.accept_loss()
    import_files(machine, "/january.csv", {"/january.csv": JANUARY})
    machine.replace_disk(tmp_path / "new")
    assert machine.list_missing_sources() == []


def test_new_reading_under_an_unknown_name_keeps_later_versions(machine):
    upgrade_silo(machine, ("/inbox", JANUARY[:3]), ("/inbox", CORRECTIONS[:2]))
    import_files(machine, "/done/1.csv", {"/done/1.csv": read_again(JANUARY[1:3])})
    assert machine.read_documents() == index_documents(JANUARY[:3], CORRECTIONS[:2])

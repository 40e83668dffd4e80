"""Old files that have left their paths end with the last version of each record."""

import time
from contextlib import suppress
from itertools import permutations

import pytest
from msgspec.structs import replace

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import Document
from fedanswer.member.silo import import_repetition
from tests.silo import test_upgrade_repetitions
from tests.silo.test_upgrade_repetitions import (
    LONG_AGO_S,
    import_files,
    index_documents,
    read_again,
    upgrade_silo,
)

machine = test_upgrade_repetitions.machine

# The source of each night's import, and the path of its file after the upgrade.
LAYOUTS = {
    "emptied": [("/inbox", f"/done/{n}.csv") for n in range(3)],
    "overwritten": [("/export.csv", f"/archive/{n}/export.csv") for n in range(3)],
    "renamed": [("/export.csv", f"/archive/export-{n}.csv") for n in range(3)],
    "mixed": [("/inbox", "/done/0.csv"), ("/fixes.csv", "/fixes.csv"), ("/inbox", "/done/2.csv")],
    "interleaved": [
        ("/export.csv", "/archive/0/export.csv"),
        ("/fixes.csv", "/fixes.csv"),
        ("/export.csv", "/archive/2/export.csv"),
    ],
}
ALL_LAYOUTS = pytest.mark.parametrize("layout", LAYOUTS)
SIZES = pytest.mark.parametrize("filler_count", [0, 3], ids=["small_batch", "large_batch"])


def create_nights(filler_count):
    """Each night changes C1's text. C2 is restricted and lifted. C3 returns to its first text."""
    return [
        [
            *(Document(f"F{night}-{n}", "A plain note.") for n in range(filler_count)),
            Document("C1", f"Account {71100000 + night} got a wire.", is_restricted=night == 2),
            Document("C2", f"Account {72200000 + night} got a wire.", is_restricted=night == 1),
            Document("C3", f"Account {73300000 + night % 2} got a wire."),
        ]
        for night in range(3)
    ]


def upgrade_with_nights(machine, layout, nights, **options):
    sources = (source for source, _ in LAYOUTS[layout])
    upgrade_silo(machine, *zip(sources, nights, strict=True), **options)


def import_nights(machine, layout, nights, numbers=range(3), interval_s=10, batch_size=9):
    for number in numbers:
        options = {"modified_at_s": LONG_AGO_S + interval_s * number + 5, "batch_size": batch_size}
        machine.import_documents(LAYOUTS[layout][number][1], nights[number], **options)
        machine.start_silo()


def accept_empty_disk(machine):
    machine.replace_disk()
    machine.accept_loss()


@ALL_LAYOUTS
@SIZES
@pytest.mark.parametrize("batch_size", [2, 9])
@pytest.mark.parametrize("suffix", ["", "\n\nA comment."], ids=["same_reading", "new_reading"])
def test_original_order_after_an_accepted_loss(machine, layout, filler_count, batch_size, suffix):
    upgrade_with_nights(machine, layout, nights := create_nights(filler_count))
    accept_empty_disk(machine)
    nights = [read_again(rows, suffix) for rows in nights]
    for numbers in (range(3), [0]):
        import_nights(machine, layout, nights, numbers, batch_size=batch_size)
        assert machine.read_documents() == index_documents(*nights)


@ALL_LAYOUTS
@pytest.mark.parametrize("numbers", list(permutations(range(3))), ids=str)
def test_listed_versions_in_any_order(machine, layout, numbers):
    upgrade_with_nights(machine, layout, nights := create_nights(0))
    accept_empty_disk(machine)
    import_nights(machine, layout, nights, numbers)
    assert machine.read_documents() == index_documents(*nights)


@ALL_LAYOUTS
@pytest.mark.parametrize("interval_s", [0, -10])
def test_ledger_order_precedes_modification_times(machine, monkeypatch, layout, interval_s):
    monkeypatch.setattr(import_repetition, "MAX_RECORDED_ORIGINS", 64 * (layout != "emptied"))
    upgrade_with_nights(machine, layout, nights := create_nights(0))
    accept_empty_disk(machine)
    import_nights(machine, layout, nights, [0, 1, 2, 1, 0], interval_s)
    assert machine.read_documents() == index_documents(*nights)


@ALL_LAYOUTS
@SIZES
def test_original_order_replaces_outdated_documents(machine, layout, filler_count):
    nights = create_nights(filler_count)
    outdated = [replace(item, outdated_source=LAYOUTS[layout][2][0]) for item in nights[2][-3:]]
    upgrade_with_nights(machine, layout, nights, outdated=outdated, untimed_count=3)
    import_nights(machine, layout, nights)
    assert machine.read_documents() == index_documents(*nights)


@ALL_LAYOUTS
@SIZES
def test_loss_that_precedes_the_first_boot(machine, layout, filler_count):
    upgrade_with_nights(machine, layout, nights := create_nights(filler_count))
    del machine.stores.payloads[len(nights) :]
    accept_empty_disk(machine)
    import_nights(machine, layout, nights)
    assert machine.read_documents() == index_documents(*nights)


@ALL_LAYOUTS
@SIZES
def test_new_export_after_an_accepted_loss_is_kept(machine, layout, filler_count):
    upgrade_with_nights(machine, layout, nights := create_nights(filler_count))
    accept_empty_disk(machine)
    import_nights(machine, layout, nights, [0])
    current = [replace(item, title="Today", is_restricted=True) for item in nights[0][-3:]]
    machine.import_documents("/current.csv", current, modified_at_s=time.time())
    import_nights(machine, layout, nights)
    assert machine.read_documents() == index_documents(*nights, current)


@pytest.mark.parametrize("layout", ["emptied", "overwritten"])
def test_older_file_keeps_the_new_reading_of_its_successor(machine, layout):
    upgrade_with_nights(machine, layout, nights := [rows[2:] for rows in create_nights(0)][::-1])
    nights = [read_again(rows, f"\n\nComment {n}.") for n, rows in enumerate(nights)]
    import_nights(machine, layout, nights, [2, 1, 0])
    assert machine.read_documents() == index_documents(*nights)


@pytest.mark.parametrize("path", ["/inbox/1.csv", "/done/1.csv"])
def test_copy_with_a_current_time_stores_a_skipped_row(machine, path):
    upgrade_with_nights(machine, "emptied", nights := create_nights(0))
    machine.import_documents(path, nights[1], modified_at_s=LONG_AGO_S + 15)
    assert machine.kept_ids == ["C1", "C2", "C3"]
    machine.import_documents(path, nights[1], modified_at_s=time.time())
    assert (machine.read_documents(), machine.kept_ids) == (index_documents(nights[1]), [])


@pytest.mark.parametrize("untimed_count", [0, 3])
@pytest.mark.parametrize("is_one_import", [False, True], ids=["joined_batches", "split_batch"])
def test_regrouped_large_files_keep_later_restrictions(machine, is_one_import, untimed_count):
    rows = [Document(f"C{n}", f"Account {71100000 + n} got a wire.") for n in range(8)]
    earlier, later = ([replace(rows[n], is_restricted=True)] for n in (1, 5))
    batches = [rows] if is_one_import else [rows[:4], rows[4:]]
    imports = *(("/inbox", batch) for batch in batches), ("/corrections.csv", earlier)
    upgrade_silo(machine, *imports, untimed_count=untimed_count)
    machine.import_documents("/today.csv", later, modified_at_s=time.time())
    files = {"/done/1.csv": rows[:4], "/done/2.csv": rows[4:]}
    import_files(machine, "/done", files, batch_size=4 if is_one_import else 8)
    assert machine.read_documents() == index_documents(rows, earlier, later)
    assert machine.kept_ids == ["C1", "C5"]


@SIZES
@pytest.mark.parametrize("layout", ["emptied", "overwritten"])
def test_original_order_lifts_the_restriction_of_an_older_file(machine, layout, filler_count):
    nights = create_nights(filler_count)
    upgrade_with_nights(machine, layout, nights)
    nights[0] = [replace(item, is_restricted=item.id in ("C1", "C2")) for item in nights[0]]
    import_nights(machine, layout, nights)
    assert machine.read_documents() == index_documents(*nights)


@SIZES
@pytest.mark.parametrize("is_lost", [False, True])
def test_correction_between_two_exports_of_one_path_is_kept(machine, is_lost, filler_count):
    nights = create_nights(filler_count)
    nights[2] = nights[2][:-2]
    upgrade_with_nights(machine, "interleaved", nights)
    if is_lost:
        accept_empty_disk(machine)
    for numbers in (range(3), [0]):
        import_nights(machine, "interleaved", nights, numbers)
        assert machine.read_documents() == index_documents(*nights)


def test_archived_file_keeps_a_lifted_restriction_after_an_accepted_loss(machine):
    upgrade_with_nights(machine, "overwritten", nights := create_nights(0))
    accept_empty_disk(machine)
    nights = [read_again(rows) for rows in nights]
    import_nights(machine, "overwritten", nights, [0, 1, 2, 1])
    assert machine.read_documents() == index_documents(*nights)


def test_renamed_file_keeps_a_restriction_from_after_the_upgrade(machine):
    upgrade_with_nights(machine, "renamed", nights := create_nights(0))
    later = [replace(nights[2][1], is_restricted=True)]
    machine.import_documents("/today.csv", later, modified_at_s=time.time())
    nights[2] = read_again(nights[2], "\n\nA comment.")
    import_nights(machine, "renamed", nights, [2])
    assert machine.read_documents()["C2"] == later[0]


def test_old_files_that_were_never_imported_lift_their_own_restriction(machine):
    upgrade_with_nights(machine, "renamed", create_nights(0))
    for number, is_restricted in enumerate([True, False, True, False]):
        row = Document("H1", f"Version {number}.", is_restricted=is_restricted)
        machine.import_documents(f"/history/{number}.csv", [row], modified_at_s=LONG_AGO_S - number)
        assert machine.read_documents()[row.id] == row


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The first file supplies the version")
def test_recovered_version_of_two_large_files_keeps_the_later_rank(machine):
    files = {f"/{n}.csv": rows for n, rows in enumerate(create_nights(3))}
    upgrade_silo(machine, *files.items())
    machine.replace_disk()
    for path in [*files, "/1.csv"]:
        with suppress(FedanswerError):
            import_files(machine, path, {path: files[path]}, batch_size=9)
        machine.start_silo()
    assert machine.read_documents() == index_documents(*files.values())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It may be a list of restrictions")
def test_older_file_under_an_unknown_name_keeps_a_lifted_restriction(machine):
    upgrade_with_nights(machine, "emptied", nights := create_nights(0))
    accept_empty_disk(machine)
    nights = [read_again(rows) for rows in nights]
    import_nights(machine, "emptied", nights, [0, 1, 2, 1])
    assert machine.read_documents() == index_documents(*nights)

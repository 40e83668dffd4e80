"""Qualifiers and inferred dates are searched, although they identify no record."""

from contextlib import closing
from datetime import date, timedelta
from itertools import permutations
from random import Random

import pytest
from msgspec.structs import replace

from fedanswer.member.importers import read_documents
from tests.answering.test_grades import ABSENT, LISTED, MATCH, list_wrong_grades
from tests.index.support import find_ids, open_collection
from tests.silo.machines import import_into

HEADER = "Customer Name,DOB,Address,City,State,Login IP,Alert Date,Notes\n"
ROWS = (
    "Fay Thornton,1974-03-14,46 Main St,Dayton,OH,3405803783,2026-01-14,Velocity rule hit.\n",
    "Fay Thornton,1991-07-22,46 Main St,Tampa,FL,3405803783,2026-06-14,Velocity rule hit.\n",
    "Fay Thornton,1968-11-30,46 Main St,Tampa,FL,3405803783,2026-03-14,Velocity rule hit.\n",
)


def check_grades(machine, *cases):
    silo = list(machine.read_documents().values())
    cases = [(question, "", grades) for question, grades in cases]
    assert list_wrong_grades(cases, [silo] * len(cases)) == []


@pytest.mark.parametrize("mode", ["append", "upsert"])
def test_row_of_release_0_5_0_gains_its_columns(machine, tmp_path, mode):
    """Neither an appended row nor a versioned one may be edited by this file."""
    (path := tmp_path / "alerts.csv").write_text(f"id,{HEADER}1,{ROWS[0]}")
    [row] = read_documents([path])
    assert [item.value for item in row.fields] == ["Fay Thornton", "46 Main St", "3405803783"]
    version = b"N\x01\x07" * (mode == "upsert")
    earlier = replace(row, qualifiers=(), inferred_date=None, version=version)
    machine.import_documents(str(path), [earlier], mode=mode)
    counts = machine.import_path(path, mode=mode)
    assert (counts.updated_count, counts.rejected_count) == (1, 0)
    check_grades(
        machine,
        ("Fay Thornton DOB 07/22/1991", ABSENT),
        ("IP 203.0.113.7 since January 2026", MATCH),
    )
    path.write_text(f"id,{HEADER}1,{ROWS[1]}")
    assert machine.import_path(path, mode=mode).rejected_count == 1


@pytest.mark.parametrize("mode", ["append", "snapshot"])
@pytest.mark.parametrize("rows", list(permutations(ROWS)))
def test_rows_with_one_derived_id_do_not_rule_each_other_out(machine, import_file, rows, mode):
    import_file("alerts.csv", HEADER + rows[0], mode=mode)
    check_grades(machine, ("Fay Thornton DOB 05/09/1955", ABSENT))
    import_file("alerts.csv", HEADER + "".join(rows), mode=mode)
    documents = machine.read_documents()
    import_file("alerts.csv", HEADER + "".join(reversed(rows)), mode=mode)
    assert machine.read_documents().keys() == documents.keys()
    assert [d.qualifiers for d in machine.read_documents().values()] == [
        d.qualifiers for d in documents.values()
    ]
    check_grades(
        machine,
        *((f"Fay Thornton DOB {row.split(',')[1]}", LISTED) for row in ROWS),
        ("46 Main St, Dayton, OH", LISTED),
        ("46 Main St, Tampa, FL", LISTED),
        ("Fay Thornton since June 2026", LISTED),
        ("IP 203.0.113.7", MATCH),
    )


@pytest.mark.parametrize("mode", [None, "append"])
@pytest.mark.parametrize("has_key", [False, True])
def test_file_that_release_0_5_0_imported_restores_a_lost_disk(machine, tmp_path, mode, has_key):
    (path := tmp_path / "alerts.csv").write_text(
        f"{'id,' * has_key}{HEADER}{'1,' * has_key}{ROWS[0]}"
    )
    rows = [replace(row, qualifiers=(), inferred_date=None) for row in read_documents([path])]
    machine.import_documents(str(path), rows, mode=mode)
    machine.replace_disk()
    assert machine.list_missing_sources()
    machine.import_path(path, mode=mode)
    assert not machine.list_missing_sources()
    machine.start_silo()
    assert not machine.list_missing_sources()
    check_grades(machine, ("Fay Thornton DOB 03/14/1974", MATCH))


@pytest.mark.parametrize("rows", list(permutations(ROWS)))
def test_rows_with_one_derived_id_restore_a_lost_disk_in_any_order(machine, import_file, rows):
    for index, row in enumerate(ROWS):
        import_file(f"{index}.csv", HEADER + row, mode="append")
    documents = machine.read_documents()
    machine.replace_disk()
    import_file("all.csv", HEADER + "".join(rows), mode="append")
    assert not machine.list_missing_sources()
    assert machine.read_documents() == documents


@pytest.mark.parametrize("day", ["1970-01-01 00:00:00", "01/01/1901", "19010101", "01-JAN-1970"])
def test_placeholder_rules_out_no_holder(machine, import_file, day):
    row = f"1,Fay Thornton,{day},46 Main St,0,Velocity rule hit."
    import_file("alerts.csv", f"id,Name,DOB,Address,Unit,Notes\n{row}\n")
    check_grades(machine, ("Fay Thornton DOB 03/14/1974", LISTED), ("46 Main St Apt 4", LISTED))


@pytest.mark.parametrize("rows", list(permutations(ROWS)))
def test_earlier_date_of_rows_with_one_derived_id(machine, import_file, rows):
    for index, row in enumerate(rows):
        import_file(f"{index}.csv", HEADER + row, mode="append")
    check_grades(
        machine,
        ("Fay Thornton before February 2026", LISTED),
        ("Fay Thornton in March 2026", LISTED),
        ("IP 203.0.113.7 in June 2026", MATCH),
        ("Fay Thornton in April 2026", ABSENT),
        ("Fay Thornton before 2026", ABSENT),
    )


def format_daily_rows(text, day_count):
    days = (date(2026, 1, 1) + timedelta(number) for number in range(day_count))
    return "Account,Alert Date,Notes\n" + "".join(f"48392011,{day},{text}\n" for day in days)


@pytest.mark.parametrize(("sentence_count", "expected_count"), [(1, 23), (2000, 1)])
def test_repetitions_of_a_row_are_bounded(machine, import_file, sentence_count, expected_count):
    import_file("a.csv", format_daily_rows("Velocity rule hit. " * sentence_count, 365))
    [document] = machine.read_documents().values()
    assert len(document.earlier_dates) == expected_count
    assert document.earlier_dates[-1] == date(2026, 1, 1)
    assert find_ids(machine.collection, "velocity") == [document.id]


@pytest.mark.xfail(strict=True, reason="A record keeps the first and last date of each month")
def test_date_between_two_others_of_its_month(machine, import_file):
    import_file("a.csv", format_daily_rows("Velocity rule hit.", 3))
    assert find_ids(machine.collection, "velocity", since=date(2026, 1, 2), until=date(2026, 1, 2))


def test_snapshot_corrects_a_row_without_a_key(machine, import_file):
    for row in ROWS[1], ROWS[0]:
        import_file("alerts.csv", HEADER + row, mode="snapshot")
    assert machine.counts.updated_count == 1
    check_grades(
        machine,
        ("Fay Thornton DOB 03/14/1974", MATCH),
        ("Fay Thornton DOB 07/22/1991", ABSENT),
        ("Fay Thornton since June 2026", ABSENT),
    )


@pytest.mark.parametrize("batch_size", [1, 2, 9])
def test_snapshot_of_rows_with_one_derived_id_equals_a_first_import(
    machine, import_file, tmp_path, batch_size
):
    def import_rows(rows, **options):
        import_file("alerts.csv", HEADER + "".join(rows), batch_size=batch_size, **options)
        return machine.counts

    random, options = Random(batch_size), {"source": "alerts", "mode": "snapshot"}
    edits = ("1974-03-14", ""), ("Dayton", ""), ("Fay", "Ida")
    all_rows = [*ROWS, *(ROWS[0].replace(*edit) for edit in edits)]
    backup = last_rows = None
    for number in range(20):
        rows = random.choices(all_rows, k=random.randint(1, 4))
        if backup and random.random() < 0.2:
            machine.replace_disk(backup)
            import_rows(last_rows, **options)
            assert machine.is_complete
        assert import_rows(rows, is_dry_run=True, **options) == import_rows(rows, **options)
        with closing(open_collection(tmp_path / f"expected{number}")) as collection:
            import_into(collection, read_documents([tmp_path / "alerts.csv"]))
            expected = collection.store.read_by_keys(collection.store.list_versions().keys)
            assert describe_rows(machine.read_documents().values()) == describe_rows(expected)
        counts, last_rows = import_rows(rows, **options), rows
        assert counts.unchanged_count == len(rows)
        if random.random() < 0.3:
            machine.write_backup(backup := tmp_path / f"backup{number}")


def describe_rows(documents):
    return {d.id: ({*d.qualifiers}, d.inferred_date, d.earlier_dates) for d in documents}

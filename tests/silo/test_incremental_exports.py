"""Exports without IDs that have only the new and changed rows, next to full ones."""

import csv

import pytest

from fedanswer.importers.files import list_files, read_files
from fedanswer.member.index.row_text import has_placeholder
from tests.silo.machines import Machine, Stores
from tests.support import run_command

LABEL, ACCOUNT = "Call logged", "Account 71100050"
EVENTS = [
    "bought gift cards for a fake officer",
    "deposited a check that was returned",
    "had the password reset from abroad",
    "asked to raise the daily limit",
]
CALLS = [f"June Roe, account 71100050, {event}." for event in EVENTS]
WIRES = [f"Account 7110005{number} got a wire." for number in range(4)]
PLACEHOLDER = "![Withheld]"
TIME = "2026-03-01 10:01:17"
LETTER = "Letter sent||Account 93300072 was closed."


@pytest.fixture
def machine(tmp_path):
    (machine := Machine(tmp_path / "collection", Stores())).start_silo()
    yield machine
    machine.stop_silo()


def list_searched(machine):
    documents = (d for d in machine.read_documents().values() if not d.is_restricted)
    return sorted("|".join(d.text.split("\n\n")[1:]) for d in documents if "Letter" not in d.text)


def write_table(path, rows, first=LABEL, date=""):
    """A row is `[!][FIRST||]DETAILS[|SUMMARY]`, where `!` marks it."""
    path.parent.mkdir(exist_ok=True)
    with path.open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["Restricted", "Notes", "Details", "Summary", *["Date"] * bool(date)])
        for row in rows:
            label, _, cells = row.removeprefix("!").rpartition("||")
            flag = "yes" if row.startswith("!") else "no"
            writer.writerow([flag, label or first, *cells.split("|"), ""][:4] + [date] * bool(date))


@pytest.fixture
def import_rows(machine, tmp_path):
    """Return a function that imports a table, or its directory, and returns the searched rows."""

    def write_and_import(name, rows, first=LABEL, batch_size=100, date=""):
        write_table(tmp_path / name, rows, first, date)
        source = name.partition("/")[0]
        documents = list(read_files(list_files([tmp_path / source])))
        machine.import_documents(source, documents, batch_size=batch_size)
        return list_searched(machine)

    return write_and_import


@pytest.mark.parametrize(
    ("first", "stored", "edited"),
    [
        (LABEL, f"{CALLS[0]}|Assigned to Okafor.", f"{CALLS[0]}|Closed."),
        (LABEL, f"{CALLS[0]} Open.", f"{CALLS[0]} Closed after a call to the branch."),
        (LABEL, "June Roe paid $500 for a car.", "June Roe paid $4,550 for a car."),
        ("A wire was disputed.", *WIRES[:2]),
        (LABEL, "Marisl phoned about gift cards.", "Marisol phoned about gift cards."),
        (ACCOUNT, f"She {EVENTS[0]}.|Assigned to Okafor.", f"She {EVENTS[0]}.|Closed."),
        (CALLS[0], "Assigned to Okafor for a second review.", "Closed after a call to the branch."),
    ],
)
def test_incremental_export_replaces_an_edited_row(machine, import_rows, first, stored, edited):
    import_rows("a.csv", [stored], first)
    assert import_rows("a.csv", [edited], first) == [edited]


@pytest.mark.parametrize("batch_size", [1, 100])
@pytest.mark.parametrize("rows", [CALLS, WIRES])
def test_full_export_corrects_the_only_row_of_a_hash(machine, import_rows, rows, batch_size):
    for row in rows[:2]:
        assert import_rows("a.csv", [LETTER, row], batch_size=batch_size) == [row]
    assert len(machine.guessed_ids) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its position is a guess")
def test_redaction_at_the_end_of_a_batch_withholds_no_row_of_the_next(import_rows):
    import_rows("a.csv", WIRES[:3])
    import_rows("b.csv", [WIRES[3], *WIRES[:3]])
    rows = [WIRES[3], PLACEHOLDER, *WIRES[1:3]]
    assert import_rows("c.csv", rows, batch_size=2) == WIRES[1:]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A shared name makes them versions")
def test_marked_row_of_a_directory_replaces_its_copy_in_an_earlier_batch(import_rows):
    for day, rows in enumerate([[CALLS[0], WIRES[1]], CALLS[1:2], [f"!{CALLS[0]}"]]):
        searched = import_rows(f"d/{day}.csv", rows, batch_size=2)
    assert searched == [WIRES[1], CALLS[1]]


@pytest.mark.parametrize(
    "rows",
    [
        [*WIRES[:2], PLACEHOLDER],
        ["!Letter sent||[Withheld]"],
        ["!Funds withheld pending review."],
        ["!The caller ordered checks."],
        [f"!{WIRES[2]}|[Withheld]"],
        ["![Transcript]|Marisol Quintero phoned about gift cards."],
    ],
)
def test_new_marked_row_withholds_and_names_no_other(machine, import_rows, rows):
    import_rows("a.csv", WIRES[:2])
    assert import_rows("b.csv", rows) == WIRES[:2]
    assert machine.guessed_ids == []


@pytest.mark.parametrize("text", ["Card was lost.\n\n-", "N/A", "Check withheld", "x" * 101])
def test_short_narrative_is_no_placeholder(text):
    assert not has_placeholder(text)


@pytest.mark.parametrize(
    "rows",
    [
        [CALLS[0], CALLS[2]],  # The second retracted row may be the one that is rewritten.
        [*CALLS[:2], f"{CALLS[0]}|Closed."],
        [*CALLS[:2], CALLS[0].replace("gift", "2 gift")],
        [*CALLS[:2], ""],
    ],
)
def test_file_with_a_retracted_row_adds_no_version_of_one(machine, import_rows, rows):
    import_rows("a.csv", CALLS[:2])
    machine.retract_documents(list(machine.read_documents()))
    assert import_rows("a.csv", rows) == []


def test_retraction_blocks_no_amount_of_a_template_that_other_rows_have(machine, import_rows):
    rows = [f"The caller paid ${number}00 for a car." for number in (5, 6, 7)]
    import_rows("a.csv", rows[:2])
    machine.retract_documents([min(machine.read_documents())])
    assert import_rows("b.csv", rows[2:]) == rows[1:]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It may be a corrected amount")
def test_incremental_export_under_one_name_keeps_a_row_with_another_amount(import_rows):
    rows = [f"Account 71100050 sent a wire of ${amount}." for amount in (500, 900)]
    import_rows("a.csv", rows[:1])
    assert import_rows("a.csv", rows[1:]) == rows


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It may be a rewritten row")
def test_new_marked_row_keeps_its_customers_other_call(import_rows):
    import_rows("a.csv", CALLS[:1])
    assert import_rows("b.csv", [f"!{CALLS[1]}"]) == CALLS[:1]


@pytest.mark.parametrize("name", ["a.csv", "b.csv"])
def test_stored_placeholder_withholds_no_row_that_leaves_its_export(machine, import_rows, name):
    import_rows("a.csv", [WIRES[0], PLACEHOLDER, *WIRES[1:3]])
    assert (import_rows(name, [PLACEHOLDER, *WIRES[1:]]), machine.guessed_ids) == (WIRES, [])


@pytest.mark.parametrize("date", ["2026-03-01T00:00:00-05:00", "2026-03-01 10:15"])
def test_lone_placeholder_with_a_round_time_withholds_no_row(import_rows, date):
    import_rows("north.csv", WIRES[:1], date=date)
    assert import_rows("south.csv", [PLACEHOLDER], date=date) == WIRES[:1]


@pytest.mark.parametrize("date", ["", "2026-03-01"])
@pytest.mark.parametrize("stored", [WIRES[:1], WIRES[:2]])
def test_placeholder_of_another_table_withholds_no_row(import_rows, stored, date):
    import_rows("north.csv", stored, date=date)
    import_rows("south.csv", [LETTER], date=date)
    assert import_rows("south.csv", [LETTER, PLACEHOLDER], date=date) == stored


def test_placeholder_beside_an_edited_row_withholds_no_other(import_rows):
    import_rows("a.csv", [f"{CALLS[0]}|Open.", WIRES[1]])
    rows = [f"{CALLS[0]}|Assigned to Okafor.", PLACEHOLDER]
    assert WIRES[1] in import_rows("b.csv", rows)


def test_placeholder_withholds_each_version_of_the_only_row_of_its_time(import_rows):
    for day, comment in enumerate(["Assigned to Okafor.", "Assigned to Lindqvist."]):
        import_rows(f"{day}.csv", [f"She {EVENTS[0]}.|{comment}"], date=TIME)
    assert import_rows("2.csv", [PLACEHOLDER], date=TIME) == []


def test_full_export_redacts_the_row_before_a_deleted_one(import_rows):
    import_rows("a.csv", WIRES)
    import_rows("a.csv", WIRES[:3])
    assert import_rows("a.csv", [*WIRES[:2], PLACEHOLDER]) == [*WIRES[:2], WIRES[3]]


@pytest.mark.parametrize("date", ["", "2026-03-01", TIME])
def test_marking_of_a_corrected_row_leaves_no_original(machine, import_rows, date):
    corrected = CALLS[0].replace("71100050", "71100091")
    for row in (CALLS[0], corrected):
        import_rows("a.csv", [row], date=date)
    assert import_rows("a.csv", [f"!{corrected}"], date=date) == []
    machine.replace_disk()
    assert import_rows("a.csv", [f"!{corrected}"], date=date) == []
    assert machine.imports.is_complete


@pytest.mark.parametrize("row", [f"Update: {CALLS[0]}", CALLS[0].replace("fake", "fake police")])
def test_follow_up_row_does_not_return_a_retracted_narrative(machine, import_rows, row):
    import_rows("a.csv", CALLS[:1])
    machine.retract_documents(list(machine.read_documents()))
    assert import_rows("a.csv", [CALLS[0], f"{row}|Closed."]) == []


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="It may repeat the retracted narrative"
)
def test_file_with_the_retracted_row_adds_its_customers_other_call(machine, import_rows):
    import_rows("a.csv", CALLS[:1])
    machine.retract_documents(list(machine.read_documents()))
    assert import_rows("a.csv", CALLS[:2]) == CALLS[1:2]


def test_failed_import_prints_the_notices_of_its_last_batch(start_cluster, tmp_path):
    corpus = {name: [{"id": "1", "text": "It was quiet."}] for name in ("alder", "birch", "cedar")}
    cluster = start_cluster(corpus, quorum=1, coordinator_count=1, replica_count=1)
    arguments = "silo", "import", "--config", cluster.get_silo_config_path("alder")
    write_table(tmp_path / "d/a.csv", CALLS[:1])
    assert run_command(*arguments, tmp_path / "d").returncode == 0
    write_table(tmp_path / "d/a.csv", CALLS[1:2])
    for name, text in zip("bc", WIRES, strict=False):
        (tmp_path / f"d/{name}.csv").write_text(f"Case ID,Notes\n7,{text}\n")
    result = run_command(*arguments, tmp_path / "d")
    assert (result.returncode, "duplicate_id" in result.stderr) == (1, True)
    assert "may be its earlier version" in result.stderr

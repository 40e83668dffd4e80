"""Exports without IDs that have only the new and changed rows, next to full ones."""

import csv

import pytest

from fedanswer.importers.files import list_files, read_files
from fedanswer.member.index.row_text import has_placeholder
from tests.silo.machines import Machine, Stores
from tests.support import expect_error, run_command

LABEL, ACCOUNT = "Call logged", "Account 71100050"
BOILERPLATE = "The monitoring system has raised this alert without any manual review."
EVENTS = [
    "bought gift cards for a fake officer",
    "deposited a check that was returned",
    "had the password reset from abroad",
    "asked to raise the daily limit",
]
CALLS = [f"June Roe, account 71100050, {event}." for event in EVENTS]
WIRES = [f"Account 7110005{number} got a wire." for number in range(4)]
PLACEHOLDER = "![Withheld]"
LETTER = "Letter sent||Account 93300072 was closed."


@pytest.fixture
def machine(tmp_path):
    (machine := Machine(tmp_path / "collection", Stores())).start_silo()
    yield machine
    machine.stop_silo()


def list_searched(machine):
    documents = (d for d in machine.read_documents().values() if not d.is_restricted)
    return sorted("|".join(d.text.split("\n\n")[1:]) for d in documents if "Letter" not in d.text)


def read_narratives(machine, ids):
    documents = machine.read_documents()
    return sorted(documents[name].text.split("\n\n")[1] for name in ids)


def write_table(path, rows, first=LABEL):
    """A row is `[!][FIRST||]DETAILS[|SUMMARY]`, where `!` marks it."""
    path.parent.mkdir(exist_ok=True)
    with path.open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["Restricted", "Notes", "Details", "Summary"])
        for row in rows:
            label, _, cells = row.removeprefix("!").rpartition("||")
            flag = "yes" if row.startswith("!") else "no"
            writer.writerow([flag, label or first, *cells.split("|"), ""][:4])


@pytest.fixture
def import_rows(machine, tmp_path):
    """Return a function that imports a table, or its directory, and returns the searched rows."""

    def write_and_import(name, rows, first=LABEL, batch_size=100, **options):
        write_table(tmp_path / name, rows, first)
        source = name.partition("/")[0]
        documents = list(read_files(list_files([tmp_path / source])))
        machine.import_documents(source, documents, batch_size=batch_size, **options)
        return list_searched(machine)

    return write_and_import


@pytest.mark.parametrize(
    ("first", "rows"),
    [
        (LABEL, CALLS),
        (LABEL, WIRES),
        (LABEL, [f"June Roe {event}.|Open." for event in EVENTS]),
        (LABEL, [f"The customer {event}.|{ACCOUNT}" for event in EVENTS]),
        (LABEL, [f"The caller paid $500 for a {noun}." for noun in ("car", "roof", "boat")]),
        (ACCOUNT, [f"The customer {event}." for event in EVENTS]),
        (BOILERPLATE, WIRES),
    ],
)
def test_incremental_exports_under_one_name_keep_every_row(machine, import_rows, first, rows):
    import_rows("a.csv", rows[:1], first)
    for is_dry_run in (True, False):
        import_rows("a.csv", rows[1:2], first, is_dry_run=is_dry_run)
        assert read_narratives(machine, machine.retained_ids) == [rows[0].partition("|")[0]]
    assert import_rows("a.csv", rows[2:], first) == sorted(rows)
    assert machine.guessed_ids == []


def test_export_that_overlaps_the_last_one_replaces_no_other_row(import_rows):
    rows = [CALLS[0], *WIRES[1:]]
    import_rows("a.csv", rows)
    assert import_rows("a.csv", [rows[-1], CALLS[1]]) == sorted([*rows, CALLS[1]])


def test_retraction_of_the_named_row_keeps_its_correction(machine, import_rows):
    for row in CALLS[:2]:
        import_rows("a.csv", [row])
    machine.retract_documents(machine.retained_ids)
    assert (import_rows("a.csv", CALLS[1:2]), machine.blocked_ids) == (CALLS[1:2], [])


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
    assert (import_rows("a.csv", [edited], first), machine.retained_ids) == ([edited], [])


@pytest.mark.parametrize("batch_size", [1, 100])
@pytest.mark.parametrize("rows", [CALLS, WIRES])
def test_full_export_corrects_the_only_row_of_a_hash(machine, import_rows, rows, batch_size):
    for row in rows[:2]:
        assert import_rows("a.csv", [LETTER, row], batch_size=batch_size) == [row]
    assert (len(machine.guessed_ids), machine.retained_ids) == (1, [])


def test_row_of_a_later_batch_is_not_named(machine, import_rows):
    import_rows("a.csv", CALLS[:1])
    assert import_rows("a.csv", CALLS[1::-1], batch_size=1) == sorted(CALLS[:2])
    assert machine.retained_ids == []


@pytest.mark.parametrize("names", [("a.csv", "a.csv"), ("a.csv", "b.csv"), ("d/a.csv", "d/b.csv")])
@pytest.mark.parametrize("placeholder", [PLACEHOLDER, "!REDACTED|Closed.", "!*****", "!"])
def test_ambiguous_redaction_fails_until_a_full_export(machine, import_rows, names, placeholder):
    import_rows(names[0], WIRES[:3])
    for is_dry_run in (True, False):
        with expect_error("unmatched_redaction"):
            import_rows(names[1], [placeholder], is_dry_run=is_dry_run)
        assert read_narratives(machine, machine.original_ids) == WIRES[:3]
    assert import_rows(names[1], [placeholder]) == WIRES[:3]
    assert read_narratives(machine, machine.original_ids) == WIRES[:3]
    assert import_rows("full.csv", [WIRES[0], placeholder, WIRES[2]]) == WIRES[:3:2]
    assert machine.original_ids == []


@pytest.mark.parametrize("name", ["a.csv", "b.csv"])
def test_redaction_replaces_the_only_row_of_its_hash(machine, import_rows, name):
    import_rows("a.csv", [LETTER, WIRES[0]])
    assert (import_rows(name, [PLACEHOLDER]), len(machine.guessed_ids)) == ([], 1)


@pytest.mark.parametrize("batch_size", [1, 2, 100])
@pytest.mark.parametrize("template", ["a.csv", "{}.csv", "d/{}.csv"])
def test_full_exports_withhold_the_rows_that_they_redact(
    machine, import_rows, template, batch_size
):
    for day, count in enumerate([0, 2, 2, 3]):
        rows = [*[PLACEHOLDER] * count, *WIRES[: 4 - count]]
        searched = import_rows(template.format(day), rows, batch_size=batch_size)
        assert (searched, machine.original_ids) == (WIRES[: 4 - count], [])


def test_redaction_at_the_end_of_a_batch_withholds_no_row_of_the_next(import_rows):
    import_rows("a.csv", WIRES[:3])
    import_rows("b.csv", [WIRES[3], *WIRES[:3]])
    rows = [WIRES[3], PLACEHOLDER, *WIRES[1:3]]
    assert import_rows("c.csv", rows, batch_size=2) == WIRES[1:]


def test_marked_row_of_a_directory_replaces_its_copy_in_an_earlier_batch(import_rows):
    for day, rows in enumerate([[CALLS[0], WIRES[1]], CALLS[1:2], [f"!{CALLS[0]}"]]):
        searched = import_rows(f"d/{day}.csv", rows, batch_size=2)
    assert searched == [WIRES[1], CALLS[1]]


@pytest.mark.parametrize("first", [LABEL, ACCOUNT])
def test_redaction_withholds_each_version_of_its_row(import_rows, first):
    for day, comment in enumerate(["Assigned to Okafor.", "Assigned to Lindqvist."]):
        import_rows(f"{day}.csv", [LETTER, f"She {EVENTS[0]}.|{comment}"], first)
    assert import_rows("2.csv", [LETTER, PLACEHOLDER], first) == []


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
@pytest.mark.parametrize("name", ["a.csv", "b.csv"])
def test_new_marked_row_withholds_and_names_no_other(machine, import_rows, name, rows):
    import_rows("a.csv", WIRES[:2])
    assert import_rows(name, rows) == WIRES[:2]
    assert machine.original_ids == machine.guessed_ids == []


@pytest.mark.parametrize("text", ["Card was lost.\n\n-", "N/A", "Check withheld", "x" * 101])
def test_short_narrative_is_no_placeholder(text):
    assert not has_placeholder(text)


@pytest.mark.parametrize("template", ["{}.csv", "d/{}.csv"])
@pytest.mark.parametrize(
    ("first", "rows"), [(LABEL, CALLS), (ACCOUNT, [f"She {event}." for event in EVENTS])]
)
def test_marked_row_with_new_comments_keeps_its_customers_other_calls(
    import_rows, template, first, rows
):
    for day, row in enumerate(rows[:3]):
        import_rows(template.format(day), [f"{row}|Open."], first)
    for day, comment in enumerate(["Referred to Okafor.", "Closed."], 3):
        searched = import_rows(template.format(day), [f"!{rows[0]}|{comment}"], first)
        assert searched == sorted(f"{row}|Open." for row in rows[1:3])


@pytest.mark.parametrize("rows", [CALLS, [f"The caller paid ${n}00 for a car." for n in (5, 7)]])
def test_file_with_the_retracted_row_adds_its_customers_other_call(machine, import_rows, rows):
    import_rows("a.csv", rows[:1])
    machine.retract_documents(list(machine.read_documents()))
    assert import_rows("b.csv", rows[1:2]) == []  # It may be the retracted row's edit.
    for comment in ("Open.", "Closed."):
        assert import_rows("a.csv", [f"{rows[1]}|{comment}", rows[0]]) == [f"{rows[1]}|{comment}"]
    machine.replace_disk()
    assert import_rows("a.csv", [f"{rows[1]}|Closed.", rows[0]]) == [f"{rows[1]}|Closed."]
    assert machine.imports.is_complete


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


def test_command_names_the_rows_that_stay_searchable(start_cluster, tmp_path):
    corpus = {name: [{"id": "1", "text": "It was quiet."}] for name in ("alder", "birch", "cedar")}
    cluster = start_cluster(corpus, quorum=1, coordinator_count=1, replica_count=1)
    arguments = "silo", "import", "--config", cluster.get_silo_config_path("alder")
    for row, exit_code, notice in [
        (CALLS[0], 0, ""),
        (CALLS[1], 0, "if the new row corrects it, retract this ID"),
        (PLACEHOLDER, 1, "may be the original of a marked row"),
    ]:
        write_table(tmp_path / "a.csv", [row])
        result = run_command(*arguments, tmp_path / "a.csv")
        assert (result.returncode, notice in result.stderr) == (exit_code, True), result.stderr
    assert "unmatched_redaction" in result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It may be a corrected amount")
def test_incremental_export_under_one_name_keeps_a_row_with_another_amount(import_rows):
    rows = [f"Account 71100050 sent a wire of ${amount}." for amount in (500, 900)]
    import_rows("a.csv", rows[:1])
    assert import_rows("a.csv", rows[1:]) == rows


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It may be a rewritten row")
def test_new_marked_row_keeps_its_customers_other_call(import_rows):
    import_rows("a.csv", CALLS[:1])
    assert import_rows("b.csv", [f"!{CALLS[1]}"]) == CALLS[:1]

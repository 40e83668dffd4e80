"""What an import does with rows without an ID that may be versions of each other."""

import csv

import pytest
from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.importers.files import list_files, read_files
from fedanswer.importers.identity import derive_id, derive_variant_id
from fedanswer.member.index.row_features import RowIndex
from fedanswer.member.silo.import_session import open_session
from tests.silo.machines import Machine, Stores

LABEL, BASE_ID = "Call logged", derive_id("row", "Call logged", None, None)
BOILERPLATE = "The monitoring system has raised this alert without any manual review."
WIRE, OTHER_WIRE = (f"Account 7110005{n} got a wire." for n in range(2))
CALL = "Marisol Quintero phoned about gift cards."
STANDARD = "The second line has looked at this record today, and it asks for nothing more."


@pytest.fixture
def machine(tmp_path):
    (machine := Machine(tmp_path / "collection", Stores())).start_silo()
    yield machine
    machine.stop_silo()


def read_table(path, rows, marked_rows=(), first=LABEL):
    with path.open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["Restricted", "Notes", "Details", "Summary"])
        for flag, group in (("no", rows), ("yes", marked_rows)):
            writer.writerows([flag, first, *row.split("|"), ""][:4] for row in group)
    return list(read_files(list_files([path])))


def list_searched(machine):
    documents = machine.read_documents().values()
    return sorted("|".join(d.text.split("\n\n")[1:]) for d in documents if not d.is_restricted)


@pytest.fixture
def import_rows(machine, tmp_path):
    """Return a function that imports a table, and returns the searched rows."""

    def write_and_import(name, *arguments, batch_size=100, **options):
        documents = read_table(tmp_path / name, *arguments, **options)
        machine.import_documents(name, documents, batch_size=batch_size)
        return list_searched(machine)

    return write_and_import


@pytest.mark.parametrize(
    ("stored", "marked"),
    [
        (WIRE, "Account [REDACTED] got a wire."),
        (WIRE, "Referred 7110-0050 to the legal team."),
        (WIRE, ""),
        (f"{CALL}|{STANDARD}", "Quintero is now a suspect."),
        ("Marisl phoned about gift cards.", "Marisol phoned about gift cards."),
        ("The caller paid $500 for a car.", "The caller paid $550 for a car.|Closed."),
        ("Under review by the team.", "Referred to our legal department."),
        (f"Ticket 5512345|{WIRE}", f"Ticket 5512399|{WIRE}"),
    ],
)
def test_marked_row_replaces_and_names_its_possible_version(machine, import_rows, stored, marked):
    import_rows("a.csv", [stored])
    assert (import_rows("b.csv", [], [marked]), machine.guessed_ids) == ([], [BASE_ID])


def test_marked_row_with_a_new_comment_replaces_its_version_without_a_notice(machine, import_rows):
    import_rows("a.csv", [f"{CALL}|Open."])
    assert (import_rows("b.csv", [], [f"{CALL}|{STANDARD}"]), machine.guessed_ids) == ([], [])


@pytest.mark.parametrize(
    ("stored", "marked"),
    [
        ([WIRE], OTHER_WIRE),
        ([WIRE], "The caller ordered checks."),
        ([WIRE], CALL),
        ([CALL], "Thaddeus Lindqvist phoned about gift cards."),
        ([f"{CALL}|{STANDARD}"], f"Thaddeus Lindqvist lost a card.|{STANDARD}"),
        ([f"{WIRE}|Call 800-555-0142."], f"{OTHER_WIRE}|Call 800-555-0142."),
        ([f"{WIRE}|Seen by Okafor."], f"{OTHER_WIRE}|Seen by Okafor."),
        (
            [f"The caller paid ${n}00 for a {x}." for n, x in enumerate(["boat", "car"], 1)],
            "The caller paid $700 for a ring.",
        ),
        (
            ["A member lost her card abroad.", "Someone asked for a new loan."],
            "The teller saw a forged check.",
        ),
    ],
)
def test_marked_row_keeps_distinct_rows_of_another_file(machine, import_rows, stored, marked):
    import_rows("a.csv", stored)
    assert (import_rows("b.csv", [], [marked]), machine.guessed_ids) == (stored, [])


@pytest.mark.parametrize("row_count", [0, 300])
def test_marking_withholds_all_versions_and_is_recovered(machine, import_rows, row_count):
    others = [f"Account {72200000 + n} was opened." for n in range(row_count)]
    import_rows("others.csv", others)
    for day, row in enumerate([f"{CALL}|Open.", f"{CALL}|{STANDARD}", "Quintero phoned again."]):
        import_rows(f"{day}.csv", [row])
    assert len(machine.read_documents()) == row_count + 3
    assert import_rows("marked.csv", [], [f"{CALL}|Closed."]) == others
    assert len(machine.guessed_ids) == 2  # The first has the same narrative.
    documents = machine.read_documents()
    machine.replace_disk()
    assert machine.list_missing_sources() == ["others.csv"] * bool(others) + ["marked.csv"]
    import_rows("marked.csv", [], [f"{CALL}|Closed."])
    import_rows("others.csv", others)
    assert (machine.read_documents(), machine.imports.is_complete) == (documents, True)


@pytest.mark.parametrize("name", ["a.csv", "b.csv"])
def test_marked_row_keeps_a_similar_row_of_a_later_batch(machine, import_rows, tmp_path, name):
    first, second = (f"Account 71100050|{text}" for text in (CALL, STANDARD))
    import_rows("a.csv", [first, second])
    documents = read_table(tmp_path / name, [second], [first])[::-1]
    for _ in range(2):
        machine.import_documents(name, documents, batch_size=1)
        assert (list_searched(machine), machine.guessed_ids) == ([second], [])


def test_dry_run_names_the_versions_that_it_would_withhold(machine, import_rows, tmp_path):
    for name, comment in (("a.csv", STANDARD), ("b.csv", "Closed.")):
        searched = import_rows(name, [f"{CALL}|{comment}"])
    documents = read_table(tmp_path / "c.csv", [], [f"{CALL}|Closed."])
    for is_dry_run in (True, False):
        machine.import_documents("c.csv", documents, is_dry_run=is_dry_run)
        assert (list_searched(machine), machine.guessed_ids) == (searched * is_dry_run, [BASE_ID])


def test_overwritten_file_names_only_a_replacement_that_may_lose_a_record(machine, import_rows):
    import_rows("a.csv", [f"{CALL}|Open.", f"{WIRE}|Open."])
    import_rows("a.csv", [f"{WIRE}|Assigned to Okafor.", f"{CALL}|{STANDARD}"])
    import_rows("a.csv", [f"{WIRE}|Closed.", f"{CALL}|Closed."])
    assert machine.guessed_ids == []
    import_rows("a.csv", [f"{CALL}|Closed.", OTHER_WIRE])
    assert machine.guessed_ids == [f"{BASE_ID}-2"]


@pytest.mark.parametrize(("comment", "is_named"), [("Open.", False), ("Paid to Okafor.", True)])
def test_comment_of_another_file_is_named_if_it_loses_a_name(
    machine, import_rows, comment, is_named
):
    import_rows("a.csv", [comment], first=WIRE)
    assert import_rows("b.csv", ["Closed."], first=WIRE) == ["Closed."]
    assert bool(machine.guessed_ids) == is_named


def test_many_marked_copies_are_compared_once(machine, import_rows, monkeypatch):
    import_rows("a.csv", [WIRE] * 200)
    calls, find_copies = [], RowIndex.find_copies
    monkeypatch.setattr(RowIndex, "find_copies", lambda *a: calls.append(a) or find_copies(*a))
    assert import_rows("b.csv", [], [WIRE] * 100) == []
    assert len(machine.guessed_ids) == 100
    assert len(calls) <= 2 * 100 + 1


def test_directory_stores_one_version_of_each_row(machine, tmp_path):
    (directory := tmp_path / "in").mkdir()
    for day, comment in enumerate(["Open.", "Closed.", "Closed. Seen."]):
        rows = [f"{text}|{comment}" for text in (WIRE, OTHER_WIRE)]
        read_table(directory / f"{day}.csv", rows)
        for batch_size in (100, 1):
            documents = list(read_files(list_files([directory])))
            machine.import_documents("in", documents, batch_size=batch_size)
            assert list_searched(machine) == rows


def test_row_under_a_variant_id_keeps_it(machine, import_rows):
    """Pre-releases of 0.4.0 gave such IDs."""
    variant_id = derive_variant_id(BASE_ID, "71100051")
    documents = [
        Document(BASE_ID, f"{LABEL}\n\n{WIRE}"),
        Document(variant_id, f"{LABEL}\n\n{OTHER_WIRE}"),
    ]
    machine.import_documents("a.csv", documents[:1])
    machine.import_documents("b.csv", [Document(variant_id, documents[1].text, has_own_id=True)])
    for _ in range(2):
        import_rows("b.csv", [OTHER_WIRE])
        import_rows("a.csv", [WIRE])
        assert {d.id: d.text for d in machine.read_documents().values()} == {
            d.id: d.text for d in documents
        }
        machine.replace_disk()


@pytest.mark.parametrize(
    ("first", "template"),
    [
        (BOILERPLATE, "Account 7110005{} got a wire."),
        (BOILERPLATE, "Zq{0}x phoned."),
        (LABEL, "Account 7110005{} got a wire.|Call 800-555-0142."),
        (LABEL, f"Account 7110005{{}} got a wire.|{STANDARD}"),
        (LABEL, "Account 7110005{} got a wire.|Seen by Okafor."),
    ],
)
def test_retraction_blocks_no_value_that_other_rows_share(machine, import_rows, first, template):
    rows = list(map(template.format, range(4)))
    import_rows("a.csv", rows[:3], first=first)
    machine.retract_documents([n for n, d in machine.read_documents().items() if n.endswith("-2")])
    for row in (rows[3], rows[1], f"Closed. {rows[1]}"):
        assert import_rows("b.csv", [row], first=first) == [rows[0], *rows[2:]]


@pytest.mark.parametrize(
    ("later", "is_blocked"),
    [
        ("Account 71100051 sent a Zelle payment.", False),
        ("Account 71100051 is Dmitri Lindqvist's.", False),
        ("Account 71100051 is Dmitri Okafor's.", True),
        ("Okafor has called.", True),
        ("Account 71100050 is closed.", True),
    ],
)
def test_retraction_blocks_no_other_account_for_one_shared_word(
    machine, import_rows, later, is_blocked
):
    import_rows("a.csv", ["Dmitri Okafor paid by Zelle from account 71100050."])
    machine.retract_documents([BASE_ID])
    assert import_rows("b.csv", [later]) == [later] * (not is_blocked)


def test_retraction_of_all_comments_blocks_their_narrative(machine, import_rows):
    rows = [f"Seen by {name} today." for name in ("Okafor", "Lindqvist", "Quintero")]
    import_rows("a.csv", rows[:2], first=CALL)
    machine.retract_documents(list(machine.read_documents()))
    assert import_rows("a.csv", rows, first=CALL) == []


def test_batches_in_parallel_give_the_ids_of_batches_in_sequence(machine, tmp_path):
    (directory := tmp_path / "in").mkdir()
    rows = [f"Account {72200000 + n} was opened." for n in range(90)]
    read_table(directory / "a.csv", rows[:60])
    read_table(directory / "b.csv", [f"{row}|Closed." for row in rows[:29:-1]], [rows[0]])
    documents = list(read_files(list_files([directory])))
    with open_session(machine.imports, "in") as session:
        parts = (documents[start : start + 20] for start in range(0, len(documents), 20))
        batches = (session.create_batch(encode_message(part), list) for part in parts)
        list(machine.collection.import_batches(batches, 2))
    stored = machine.read_documents()
    machine.stores = Stores()
    machine.replace_disk()
    machine.import_documents("in", documents, batch_size=20)
    assert (stored, len(stored)) == (machine.read_documents(), 90)


@pytest.mark.parametrize("name", ["a.csv", "b.csv"])
@pytest.mark.parametrize("new_row_index", [0, 3])
@pytest.mark.parametrize("text", ["Account ****0051 got a wire.", "[Withheld by compliance]", ""])
def test_redacted_row_replaces_the_row_that_its_export_lacks(
    machine, tmp_path, name, new_row_index, text
):
    rows = [f"Account 7110005{n} got a wire." for n in range(4)]
    machine.import_documents("a.csv", read_table(tmp_path / "a.csv", rows[:3]))
    later = [rows[0], text, rows[2]]
    later.insert(new_row_index, rows[3])
    documents = read_table(tmp_path / name, later)
    index = later.index(text)
    documents[index] = replace(documents[index], is_restricted=True)
    machine.import_documents(name, documents)
    assert (list_searched(machine), machine.guessed_ids) == ([rows[0], *rows[2:]], [f"{BASE_ID}-2"])


@pytest.mark.parametrize("name", ["a.csv", "b.csv"])
def test_marked_row_replaces_its_narrative_with_another_number_in_the_comment(import_rows, name):
    import_rows("a.csv", [f"{CALL}|Call back on 212-555-0142.", WIRE])
    assert import_rows(name, [OTHER_WIRE], [f"{CALL}|Referred, case 20260417."]) == [
        WIRE,
        OTHER_WIRE,
    ]


@pytest.mark.parametrize(
    ("first", "template", "lost_count"),
    [
        ("Call to the line 800-555-0199", "The wire went to account 7110005{number}.", 0),
        (LABEL, "Account 71100050: {text}", 1),
        ("Account 71100050", "{text}", 1),
        (BOILERPLATE, "{text}", 1),
    ],
)
def test_new_marked_row_replaces_at_most_one_row_of_a_file(
    import_rows, first, template, lost_count
):
    texts = (
        "gift cards were bought.",
        "a check was returned.",
        "the password was reset.",
        "referred.",
    )
    rows = [template.format(number=number, text=text) for number, text in enumerate(texts)]
    import_rows("monday.csv", rows[:3], first=first)
    for name in ("tuesday.csv", "tuesday.csv", "wednesday.csv"):
        assert len(import_rows(name, [], rows[3:], first=first)) == 3 - lost_count


def test_retracted_row_stays_blocked_beside_a_row_with_its_account(machine, import_rows):
    other = "Account 71100050 deposited a check.|Assigned to Okafor."
    import_rows("a.csv", [f"{WIRE}|Assigned to Marisol.", other])
    machine.retract_documents([BASE_ID])
    assert import_rows("a.csv", [f"{WIRE}|Closed.", other]) == [other]


def test_retraction_takes_no_versions_for_rows_with_boilerplate(machine, import_rows):
    for name in ("Marisol", "Okafor", "Lindqvist"):
        import_rows(f"{name}.csv", [f"Assigned to {name}."], first=STANDARD)
    machine.retract_documents([*machine.read_documents()][:1])
    searched = list_searched(machine)
    assert import_rows("later.csv", ["Closed by Quintero."], first=STANDARD) == searched


@pytest.mark.parametrize("first", [LABEL, BOILERPLATE])
def test_retracted_row_stays_blocked_when_an_export_masks_accounts(machine, import_rows, first):
    import_rows("a.csv", [WIRE, OTHER_WIRE], first=first)
    machine.retract_documents([n for n, d in machine.read_documents().items() if WIRE in d.text])
    assert import_rows("b.csv", [WIRE.replace("7110", "****")], first=first) == [OTHER_WIRE]


@pytest.mark.parametrize("is_marked", [False, True])
def test_withheld_copy_is_recovered_from_its_overwritten_file(machine, import_rows, is_marked):
    for name, analyst in (("a.csv", "Lindqvist"), ("b.csv", "Okafor")):
        import_rows(name, [row := f"{CALL}|Assigned to {analyst}."])
    import_rows("b.csv", [], [row])
    last = [[f"{CALL}|Closed."], []][:: -1 if is_marked else 1]
    searched = import_rows("b.csv", *last)
    machine.replace_disk()
    assert (import_rows("b.csv", *last), machine.imports.is_complete) == (searched, True)


def test_notes_under_one_account_column_are_all_kept(import_rows):
    import_rows("a.csv", ["She bought gift cards."], first="Account 71100050")
    assert len(import_rows("b.csv", ["The limit was raised."], first="Account 71100050")) == 2


@pytest.mark.parametrize("names", ["aaa", "abc"])
@pytest.mark.parametrize(
    "texts",
    [
        [f"wired money to {name}." for name in ("Okafor", "Lindqvist", "Quintero")],
        ["bought gift cards for a fake officer.", "deposited a check.", "was reset from abroad."],
    ],
)
def test_marking_keeps_other_calls_about_its_account(machine, import_rows, names, texts):
    rows = [f"Account 71100050 {text}" for text in texts]
    for name in dict.fromkeys(names):
        import_rows(
            f"{name}.csv", [row for row, each in zip(rows, names, strict=True) if each == name]
        )
    assert (import_rows("marked.csv", [], rows[:1]), machine.guessed_ids) == (sorted(rows[1:]), [])


def test_recovery_adds_no_sar_that_a_later_file_has_restricted(machine, import_rows, tmp_path):
    documents = [replace(d, type="sar") for d in read_table(tmp_path / "a.csv", [WIRE, CALL])]
    machine.import_documents("a.csv", documents)
    machine.import_documents("b.csv", [replace(documents[0], is_restricted=True)])
    machine.replace_disk()
    machine.import_documents("a.csv", documents)
    assert list_searched(machine) == [CALL]


def test_identical_rows_of_several_batches_are_all_stored(import_rows):
    import_rows("a.csv", [WIRE])
    assert import_rows("b.csv", [CALL] * 2, batch_size=1) == [WIRE, CALL, CALL]


def test_retracted_row_without_a_party_stays_blocked_with_another_amount(machine, import_rows):
    import_rows("a.csv", ["The caller paid $500 for a car."])
    machine.retract_documents([BASE_ID])
    assert import_rows("b.csv", ["The caller paid $550 for a car."]) == []


def test_retraction_blocks_no_row_for_a_standard_sentence_with_another_number(machine, import_rows):
    import_rows("a.csv", ["The caller bought a car from a fake dealer. We will call in 2 days."])
    machine.retract_documents([BASE_ID])
    row = "The caller lost a rental deposit to a forged listing. We will call in 10 days."
    assert import_rows("b.csv", [row]) == [row]


def test_marked_row_with_another_account_and_amount_replaces_no_row(import_rows):
    first, second = (
        "Account 71100050 sent $500 to a kiosk.",
        "Account 93300072 sent $90 to a kiosk.",
    )
    import_rows("a.csv", [CALL, first])
    assert first in import_rows("a.csv", [CALL, STANDARD], [second])


def test_marking_leaves_no_version_with_an_account_that_it_corrects(import_rows):
    import_rows("a.csv", [CALL, WIRE])
    assert import_rows("a.csv", [CALL, STANDARD], [OTHER_WIRE]) == [CALL, STANDARD]


@pytest.mark.parametrize("added_rows", [[], [CALL]])
def test_recovery_adds_no_original_of_equal_redactions(machine, tmp_path, added_rows):
    rows = [f"The wire went to account {71100050 + index}." for index in range(3)]
    exports = {}
    for day, marked_count in enumerate([0, 1, 1, 2]):
        path = tmp_path / f"{day}.csv"
        documents = read_table(path, rows[: 3 - marked_count], ["[Withheld]"] * marked_count)
        if day >= 2 and added_rows:  # The recovery then names a third export.
            documents += read_table(path, added_rows, first="Letter sent")
        exports[path.name] = documents
        machine.import_documents(path.name, documents, batch_size=100)
    searched = sorted(rows[:1] + added_rows)
    assert list_searched(machine) == searched
    machine.replace_disk()
    for name in machine.list_missing_sources():
        machine.import_documents(name, exports[name], batch_size=100)
        assert rows[1] not in list_searched(machine)
    assert (machine.imports.is_complete, list_searched(machine)) == (True, searched)


def test_redaction_in_a_later_batch_replaces_its_original(import_rows):
    import_rows("a.csv", [WIRE, OTHER_WIRE])
    assert import_rows("b.csv", [WIRE], ["[Withheld]"], batch_size=1) == [WIRE]


@pytest.mark.parametrize("marked_index", [0, 3])
def test_marking_of_a_stored_row_keeps_its_customers_other_calls(
    machine, import_rows, marked_index
):
    events = "had the password reset", "deposited a check", "raised the limit", "bought gift cards"
    rows = [f"June Roe, account 71100050, {event}.|Open." for event in events]
    for day, row in enumerate(rows):
        import_rows(f"{day}.csv", [row])
    marked_rows = [rows.pop(marked_index)]
    for name in ("marked.csv", "repeated.csv"):
        assert (import_rows(name, [], marked_rows), machine.guessed_ids) == (sorted(rows), [])


def test_marking_of_a_stored_row_withholds_a_similar_narrative(import_rows):
    rows = [f"June Roe, account 71100050, paid ${amount} for a used car." for amount in (500, 550)]
    import_rows("a.csv", rows[:1])
    assert import_rows("b.csv", rows[1:]) == rows
    assert import_rows("marked.csv", [], rows[1:]) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It may be a correction")
def test_incremental_export_under_one_name_replaces_no_other_row(import_rows):
    import_rows("a.csv", [WIRE])
    assert import_rows("a.csv", [CALL]) == sorted([WIRE, CALL])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing says which row it redacts")
def test_incremental_export_of_a_redacted_row_withholds_its_original(import_rows):
    import_rows("a.csv", [WIRE, OTHER_WIRE])
    assert WIRE not in import_rows("b.csv", [], ["[Withheld]"])

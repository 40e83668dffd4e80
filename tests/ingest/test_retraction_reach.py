"""A retraction holds for every copy of its record, before and after any import or recovery."""

from itertools import permutations
from random import Random

import pytest

from fedanswer.common.errors import FedanswerError
from fedanswer.member.storage.retraction_items import list_copy_references
from tests.ingest.copy_forms import remove_copy_keys
from tests.support import expect_error

SECRET, OTHER, NEW = (f"Account 7110005{number} received a wire." for number in range(3))
MESSAGE = "Subject: Wire\nMessage-ID: <7@b.example>\n\n{}\n"
COPIES = {
    "file": ("a.txt", SECRET),
    "respaced_file": ("b.txt", SECRET.upper().replace(" ", "\n")),
    "page": ("c.html", f"<p>{SECRET}"),
    "row": ("d.csv", f"Notes\n{SECRET}\n"),
    "row_with_field": ("e.csv", f"Notes,Account\n{SECRET},48392017\n"),
    "message": ("f.eml", MESSAGE.format(SECRET)),
}


def write_files(directory, files):
    for path in directory.rglob("*.*"):
        path.unlink()
    for name, content in files.items():
        (path := directory / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(content)
    return directory


@pytest.fixture
def import_snapshot(machine, tmp_path):
    def write_and_import(files, source="cases", **options):
        directory = write_files(tmp_path / (source or "default"), files)
        machine.import_path(directory, source=source, **{"mode": "snapshot"} | options)
        return machine.read_texts()

    return write_and_import


def list_secret_ids(machine):
    return sorted(name for name, text in machine.read_texts().items() if "71100050" in text)


def list_copies(machine, document_id, ids):
    references = list_copy_references(machine.collection.store, document_id, [])
    return [name for name in ids if machine.collection.get_reference(name).hex() in references]


@pytest.mark.parametrize("first", COPIES)
@pytest.mark.parametrize("is_deleted", [False, True])
def test_retraction_removes_exactly_the_copies_that_it_blocks(
    machine, import_snapshot, first, is_deleted
):
    def import_copies(names):
        for name in names:
            import_snapshot(dict([COPIES[name]]), name)

    import_copies([first])
    [first_id] = list_secret_ids(machine)
    machine.retract_documents([first_id])
    import_copies([name for name in COPIES if name != first])
    expected_texts = machine.read_texts()
    machine.stores.payloads.clear()
    machine.replace_disk()
    import_copies([first, *(name for name in COPIES if name != first)])
    ids = list_secret_ids(machine)
    machine.delete_documents([first_id] * is_deleted)
    copies = list_copies(machine, first_id, ids)
    machine.retract_documents([first_id])
    assert machine.read_texts() == expected_texts
    assert copies == list_copies(machine, first_id, ids) == sorted({*ids} - expected_texts.keys())
    assert len(copies) >= 5


@pytest.mark.parametrize("has_copy_key", [False, True])
def test_retraction_of_a_former_path_reaches_the_moved_file(machine, import_snapshot, has_copy_key):
    import_snapshot({"open/a.txt": SECRET, "b.txt": OTHER})
    import_snapshot({"closed/a.txt": SECRET, "b.txt": OTHER})
    if not has_copy_key:
        remove_copy_keys(machine, "open/a.txt")
    assert list_copies(machine, "open/a.txt", ["closed/a.txt", "b.txt"]) == ["closed/a.txt"]
    machine.retract_documents(["open/a.txt"])
    assert machine.read_texts() == {"b.txt": OTHER}


@pytest.mark.parametrize("index", range(3))
@pytest.mark.parametrize("is_recovering", [False, True])
def test_retraction_reaches_a_message_in_every_source(
    machine, import_snapshot, index, is_recovering
):
    def import_mailboxes():
        for source in "abc":
            import_snapshot({"1.eml": MESSAGE.format(f"{SECRET} Scanned by {source}.")}, source)

    import_mailboxes()
    ids = list_secret_ids(machine)
    assert list_copies(machine, ids[index], ids) == ids
    if is_recovering:
        machine.replace_disk()
    machine.retract_documents([ids[index]])
    if is_recovering:
        import_mailboxes()
    assert (machine.read_texts(), machine.imports.is_complete) == ({}, True)
    assert is_recovering or list_copies(machine, ids[index - 1], ids) == ids


@pytest.mark.parametrize(
    ("document_id", "text", "expected_ids"),
    [
        ("7@b.example", f"{SECRET} Scanned.", []),
        ("7@b.example", "Account 71100050 is closed.", []),
        ("2.eml", f"{SECRET} Scanned.", []),
        ("2.eml", "Account 71100050 is closed.", ["7@b.example"]),
    ],
)
def test_retraction_reaches_a_message_whose_id_recurred(
    machine, import_snapshot, document_id, text, expected_ids
):
    import_snapshot({"1.eml": MESSAGE.format(SECRET), "2.eml": MESSAGE.format(text)})
    machine.retract_documents([document_id])
    assert list_secret_ids(machine) == expected_ids


def test_retraction_spares_distinct_records_with_its_text(machine, import_file):
    import_file("a.csv", f"id,Notes\n1,{SECRET}\n2,{SECRET}\n", source="keyed")
    rows = f"Notes,Account,Date\n{OTHER},48392017,2026-03-01\n"
    rows += f"{OTHER},48392018,2026-03-01\n{OTHER},48392017,2026-03-02\n"
    import_file("b.csv", rows, source="keyless")
    row_id = min(name for name in machine.read_texts() if name.startswith("row-"))
    machine.retract_documents(["1", row_id])
    assert sorted(machine.read_texts().values()) == [SECRET, OTHER, OTHER]


@pytest.mark.parametrize("names", [["a.txt", "z.txt"], ["z.txt", "a.txt"], ["z.txt"]])
@pytest.mark.parametrize("mode", ["snapshot", None])
def test_retraction_during_a_recovery_reaches_the_copies_of_a_file(
    machine, import_snapshot, names, mode
):
    retracted_id = "a.txt" if len(names) == 1 else names[0]
    others = {f"m{number}.txt": f"{OTHER} {number}" for number in range(4)}
    import_snapshot(others | {"a.txt": SECRET, "z.txt": SECRET}, mode=mode)
    machine.replace_disk()
    machine.retract_documents([retracted_id])
    assert import_snapshot(others | dict.fromkeys(names, SECRET), mode=mode) == others
    assert machine.imports.is_complete


@pytest.mark.parametrize("loses_disk", [False, True])
def test_retracted_file_that_takes_another_ones_path_replaces_it_by_nothing(
    machine, import_snapshot, loses_disk
):
    import_snapshot({"1.txt": OTHER, "2.txt": SECRET})
    machine.retract_documents(["2.txt"])
    if loses_disk:
        machine.replace_disk()
    files = {"1.txt": SECRET, "3.txt": NEW}
    assert import_snapshot(files, confirms_new_rows=True) == {"3.txt": NEW}
    assert machine.imports.is_complete


@pytest.mark.parametrize("mode", ["snapshot", "upsert", None])
def test_edit_of_a_retracted_file_at_another_ones_path_waits(machine, import_snapshot, mode):
    import_snapshot({"1.txt": OTHER, "2.txt": SECRET}, mode=mode)
    machine.retract_documents(["2.txt"])
    assert import_snapshot({"1.txt": SECRET}, mode=mode) == {}
    with expect_error("confirmation_required"):
        import_snapshot({"1.txt": f"{SECRET} Closed."}, mode=mode)
    assert machine.read_texts() == {}


def test_blocked_row_marks_its_record(machine, import_file):
    machine.retract_documents(list(import_file("a.csv", f"Notes\n{SECRET}\n", source="calls")))
    import_file("b.csv", f"id,Notes,Restricted\n1,{OTHER},no\n", source="cases")
    assert import_file("b.csv", f"id,Notes,Restricted\n1,{SECRET},yes\n", source="cases") == {}
    assert machine.read_documents()["1"].text == OTHER


@pytest.mark.parametrize("sources", list(permutations("abc")))
@pytest.mark.parametrize("copy", ["message", "row"])
def test_recovery_keeps_the_id_of_each_sources_copy(machine, import_snapshot, sources, copy):
    def read_sources():
        return {name: item.source for name, item in machine.read_documents().items()}

    for source in "ab":
        import_snapshot(dict([COPIES[copy]]), source)
    payloads = machine.stores.payloads.copy()
    import_snapshot(dict([COPIES[copy]]), "c")
    expected_sources = read_sources()
    machine.stores.payloads = payloads
    machine.replace_disk()
    for source in sources:
        import_snapshot(dict([COPIES[copy]]), source)
    assert (read_sources(), machine.imports.is_complete) == (expected_sources, True)


class FileHistory:
    """Files are added, copied, moved, edited and retracted, and the disk is lost.

    `files` has the record number and the revision of each path. A member who is asked for a
    confirmation first removes the retracted records from the directory.
    """

    def __init__(self, machine, directory, seed):
        self.machine, self.directory, self.random = machine, directory, Random(seed)
        self.mode = self.random.choice(["snapshot", None])
        self.files, self.retracted_numbers, self.number = {}, set(), 0

    def change_files(self):
        self.number += 1
        free_paths = {f"{d}/{n}.txt" for d in "ab" for n in range(12)} - self.files.keys()
        # A plain import keeps the record of a vacated path, which a later file would edit.
        free_paths -= self.machine.read_texts().keys()
        free_paths -= set(self.machine.collection.find_retracted(list(free_paths)))
        target = self.random.choice(sorted(free_paths) or [f"c/{self.number}.txt"])
        action = self.random.choice(["add", "move", "move_and_edit", "edit", "copy"])
        if action == "add" or not self.files:
            self.files[target] = self.number, 0
            return
        number, revision = self.files[path := self.random.choice(sorted(self.files))]
        has_copy = sum(each[0] == number for each in self.files.values()) > 1
        may_edit = not has_copy and (self.mode or number in self.retracted_numbers)
        if "edit" in action and not may_edit:
            return
        if "move" in action:
            del self.files[path]
        self.files[path if action == "edit" else target] = number, revision + ("edit" in action)

    def import_files(self, confirms_new_rows=False):
        texts = {path: "Wire {} revision {}.".format(*each) for path, each in self.files.items()}
        options = {"mode": self.mode, "confirms_new_rows": confirms_new_rows}
        try:
            self.machine.import_path(write_files(self.directory, texts), source="cases", **options)
        except FedanswerError as error:
            assert (error.code, confirms_new_rows) == ("confirmation_required", False)
            self.check_retractions()
            self.files = {p: v for p, v in self.files.items() if v[0] not in self.retracted_numbers}
            return self.import_files(True)
        self.check_retractions()
        live = {p: texts[p] for p, v in self.files.items() if v[0] not in self.retracted_numbers}
        assert live.items() <= self.machine.read_texts().items()
        return None

    def check_retractions(self):
        numbers = {int(text.split()[1]) for text in self.machine.read_texts().values()}
        assert numbers.isdisjoint(self.retracted_numbers)

    def run_steps(self):
        for _ in range(25):
            self.change_files()
            self.import_files()
            texts = self.machine.read_texts()
            if loses_disk := self.mode and self.random.random() < 0.2:
                self.machine.replace_disk()
            if texts and self.random.random() < 0.25:
                path = self.random.choice(sorted(texts))
                self.machine.retract_documents([path])
                self.retracted_numbers.add(int(texts[path].split()[1]))
                self.check_retractions()
            if loses_disk:
                self.import_files()
                assert self.machine.imports.is_complete


@pytest.mark.parametrize("seed", range(6))
def test_no_history_of_files_quotes_a_retracted_record(machine, tmp_path, seed):
    (directory := tmp_path / "cases").mkdir()
    (history := FileHistory(machine, directory, seed)).run_steps()
    assert history.retracted_numbers


def test_copies_of_a_key_include_the_row_that_it_replaced(machine, import_file):
    [row_id] = import_file("a.csv", f"Notes\n{SECRET}\n")
    for text in (SECRET, OTHER):
        assert import_file("a.csv", f"id,Notes\n7,{text}\n") == {"7": text}
        assert list_copies(machine, "7", [row_id]) == [row_id]
    machine.retract_documents(["7"])
    assert list_copies(machine, "7", [row_id]) == [row_id]


@pytest.mark.parametrize("name", ["a/copy.txt", "z/copy.txt"])
def test_copy_of_a_privileged_file_is_restricted_and_recovered(machine, import_snapshot, name):
    files = {name: SECRET, "b.txt": OTHER, "c.txt": NEW, "d.txt": "Closed."}
    expected_texts = import_snapshot(files)
    del expected_texts[name]
    for _ in range(2):
        assert import_snapshot(files | {"privileged/memo.txt": SECRET}) == expected_texts
        assert machine.imports.is_complete
        machine.replace_disk()


def test_privileged_file_does_not_restrict_the_path_that_it_left(import_snapshot):
    import_snapshot({"a.txt": SECRET})
    assert import_snapshot({"a.txt": OTHER, "privileged/b.txt": SECRET}) == {"a.txt": OTHER}


@pytest.mark.parametrize("name", ["respaced_file", "page", "row", "row_with_field"])
def test_retraction_during_a_recovery_reaches_a_copy(machine, import_snapshot, name):
    files = dict([COPIES[name]]) | {"other.txt": OTHER}
    import_snapshot(files | {"a.txt": OTHER})
    import_snapshot(files | {"a.txt": SECRET})
    machine.replace_disk()
    machine.retract_documents(["a.txt"])
    assert (import_snapshot(files), machine.is_complete) == ({"other.txt": OTHER}, True)


@pytest.mark.xfail(strict=True, reason="The ledger has no digest of a row's words")
def test_retraction_of_a_row_during_a_recovery_reaches_a_copy(machine, import_snapshot):
    files = {"b.txt": SECRET, "other.txt": OTHER}
    import_snapshot(files | {"a.csv": f"id,text\nN7,{SECRET}\n"})
    machine.replace_disk()
    machine.retract_documents(["N7"])
    assert import_snapshot(files) == {"other.txt": OTHER}


def test_former_path_of_a_retracted_file_can_be_used_again(machine, import_snapshot):
    for name in ("a.txt", "b.txt"):
        import_snapshot({name: SECRET})
    machine.retract_documents(["b.txt"])
    assert list_copies(machine, "b.txt", ["a.txt"]) == ["a.txt"]
    assert import_snapshot({"a.txt": NEW, "b.txt": SECRET}) == {"a.txt": NEW}


@pytest.mark.parametrize("loses_disk", [False, True])
def test_live_file_is_not_retracted_by_passing_a_retracted_path(
    machine, import_snapshot, loses_disk
):
    import_snapshot({"1.txt": SECRET, "2.txt": OTHER})
    machine.retract_documents(["1.txt"])
    if loses_disk:
        machine.replace_disk()
    assert import_snapshot({"1.txt": OTHER, "2.txt": OTHER}) == {"2.txt": OTHER}
    for _ in range(2):
        assert import_snapshot({"1.txt": OTHER}) == {}
    assert import_snapshot({"3.txt": OTHER}, confirms_new_rows=True) == {"3.txt": OTHER}


def test_edit_at_a_retracted_path_stays_blocked_after_a_move(machine, import_snapshot):
    import_snapshot({"1.txt": SECRET})
    machine.retract_documents(["1.txt"])
    import_snapshot({"1.txt": f"{SECRET} Closed."})
    assert import_snapshot({"2.txt": f"{SECRET} Closed."}, mode="append") == {}


def test_retracted_file_delays_no_row_of_another_source(machine, import_file):
    machine.retract_documents(list(import_file("a.txt", SECRET)))
    options = {"source": "calls", "mode": "snapshot"}
    machine.retract_documents(list(import_file("b.csv", f"Notes\n{OTHER}\n", **options)))
    with expect_error("confirmation_required"):
        import_file("b.csv", f"Notes\n{NEW}\n", **options)
    assert list(import_file("b.csv", f"Notes\n{NEW}\n{OTHER}\n", **options).values()) == [NEW]


@pytest.mark.parametrize("batch_size", [1, 9])
@pytest.mark.parametrize("is_dry_run", [False, True])
def test_restricted_copy_counts_as_updated(machine, import_snapshot, batch_size, is_dry_run):
    files = import_snapshot({"a.txt": SECRET, "b.txt": SECRET})
    import_snapshot(
        files | {"Privileged/c.txt": SECRET}, batch_size=batch_size, is_dry_run=is_dry_run
    )
    assert machine.counts[:3] == (1, 2, 0)

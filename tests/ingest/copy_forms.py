"""The sources of the model test that have one record in several forms, with other columns."""

from itertools import count
from typing import NamedTuple

from msgspec.structs import replace

from fedanswer.member.compat.retraction_keys import encode_item
from fedanswer.member.storage.content_matching import list_content_keys
from tests.ingest.exports import Record, parse_record

FIRST_FORM_NUMBER = 9000  # The other sources' records have lower ones.
PHONE, OTHER_PHONE = "415-555-0134", "415-555-0199"


class Form(NamedTuple):
    """`key` is a template of the row's key, `file`, or empty for a row without one."""

    key: str
    phone: str = ""

    @property
    def is_keyed(self):
        return self.key not in ("", "file")


FORMS = {
    "file": Form("file"),
    "row": Form(""),
    "row_with_phone": Form("", PHONE),
    "row_with_other_phone": Form("", OTHER_PHONE),
    "key": Form("{}"),
    "padded_key": Form("000{}"),
    "decimal_key_with_phone": Form("{}.0", PHONE),
    "padded_key_with_phone": Form("0{}", PHONE),
    "padded_key_with_other_phone": Form("00{}", OTHER_PHONE),
    "other_key": Form("7{}"),
}


def is_copy(form, original):
    """Return whether the manual makes `form` a copy, or a possible one, of `original`."""
    if form.phone and original.phone and form.phone != original.phone:
        return False
    if not form.is_keyed:
        return True
    if original.is_keyed:
        return FORMS["other_key"] not in (form, original)
    return not original.key and form.phone == original.phone


def write_form(directory, name, number):
    """Return the path of a file that has record `number` in the form `name`."""
    form, text = FORMS[name], Record(number, number).text
    cells = {"id": form.key.format(number), "Notes": text, "Phone": form.phone}
    cells = {column: value for column, value in cells.items() if value}
    table = f"{','.join(cells)}\n{','.join(cells.values())}\n"
    path = directory / f"{name}{number}.{'txt' if form.key == 'file' else 'csv'}"
    path.write_text(text if form.key == "file" else table)
    return path


def remove_copy_keys(machine, document_id):
    """Make a tombstone what release 0.5.0 stored."""
    store = machine.collection.store
    [tombstone] = store.read_by_ids(store.snapshot, [document_id]).values()
    text = encode_item(list_content_keys(tombstone, store.get_reference))
    machine.collection.add_documents([replace(tombstone, text=text)])


class CopyFormHistory:
    """Each step imports a record and a second form of it, and retracts the first.

    The record may be deleted before or after the second form arrives, which changes nothing.
    `kept_forms` has the second forms that are other records, by number.
    """

    def __init__(self, machine, directory, random, counts):
        self.machine, self.random, self.counts = machine, random, counts
        self.directory, self.numbers = directory, count(FIRST_FORM_NUMBER)
        self.kept_forms = {}

    def list_ids(self, number):
        texts = self.machine.read_texts().items()
        return [name for name, text in texts if parse_record(text).number == number]

    def import_form(self, name, number):
        path = write_form(self.directory, name, number)
        self.machine.import_path(path, source=f"form-{name}", mode="append")
        assert self.machine.rejected_count == 0

    def run_step(self):
        if self.random.random() > 0.15:
            return
        original, name = self.random.sample(list(FORMS), 2)
        self.import_form(original, number := next(self.numbers))
        [original_id] = self.list_ids(number)
        steps = self.random.choice([["import"], ["import", "delete"], ["delete", "import"]])
        for step in steps:
            if step == "import":
                self.import_form(name, number)
            else:
                self.machine.delete_documents([original_id])
        ids = sorted({*self.list_ids(number)} - {original_id})
        self.machine.retract_documents([original_id])
        is_removed = is_copy(FORMS[name], FORMS[original])
        assert self.list_ids(number) == ids * (not is_removed), (original, name, steps)
        self.counts["copy form", (len(steps), is_removed)] += 1
        if is_removed:
            self.machine.retract_documents(ids)  # A possible copy would keep the silo stale.
        else:
            self.kept_forms[number] = name

    def recover_sources(self):
        sources = self.machine.list_missing_source_names()
        for number, name in self.kept_forms.items():
            if f"form-{name}" in sources:
                self.import_form(name, number)

    def check_documents(self):
        numbers = (parse_record(text).number for text in self.machine.read_texts().values())
        assert sorted(n for n in numbers if n >= FIRST_FORM_NUMBER) == sorted(self.kept_forms)

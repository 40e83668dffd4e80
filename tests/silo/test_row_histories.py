"""Seeded histories of a table without IDs, whose rows all share their first column and time.

Each record has a noun of its own, by which the model finds it in the silo.
"""

import csv
import os
import re
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import product
from random import Random

import pytest

from fedanswer.importers.files import list_files, read_files
from tests.silo.machines import Machine, Stores

SEED_COUNT = int(os.environ.get("FEDANSWER_MODEL_SEED_COUNT", "4"))
STEP_COUNT = 12
NOUNS = [
    "roof",
    "car",
    "boat",
    "piano",
    "horse",
    "tractor",
    "wedding",
    "puppy",
    "lottery",
    "visa",
    "loan",
    "camera",
    "truck",
    "ring",
    "house",
    "farm",
]
COMMENTS = ["Open.", "Closed.", "Sent on.", "The second line has looked at it, and wants no more."]
LABEL, BOILERPLATE = "Call logged", "The monitoring system has raised this alert on its own."
LAYOUTS = {
    "account": (LABEL, "Account {account} paid for a {noun}.", "{comment}"),
    "name": (LABEL, "{name} paid for a {noun}.", "{comment}"),
    "amount": (LABEL, "The caller paid ${amount} for a {noun}.", "{comment}"),
    "category": (LABEL, "Wire transfer", "{name} paid for a {noun}. {comment}"),
    "category_account": (LABEL, "Wire transfer", "{account} paid for a {noun}. {comment}"),
    "shared_account": (LABEL, "Account {shared_account}", "{name} paid for a {noun}. {comment}"),
    "hotline": (LABEL, "Account {account} paid for a {noun}.", "{comment} Call 800-555-0142."),
    "boilerplate": (BOILERPLATE, "Account {account} paid for a {noun}.", "{comment}"),
}
# Their distinct records may look like versions of each other.
AMBIGUOUS_LAYOUTS = ["amount", "shared_account", "boilerplate"]
# Each export overwrites one file, is a new file, or is added to a directory that is imported whole.
MODES = ["overwritten", "dated", "directory"]


@dataclass(eq=False)
class Record:
    number: int
    comment: str = COMMENTS[0]
    correction_count: int = 0
    marking: str = ""
    is_retracted: bool = False

    @property
    def noun(self):
        return NOUNS[self.number]

    def format_row(self, layout):
        values = {
            "account": 71100000 + self.number,
            "shared_account": 71100000 + self.number // 2,
            "amount": 500 + 20 * self.number + self.correction_count,
            "name": f"Zq{self.noun[::-1]}",
            "noun": self.noun,
            "comment": self.comment,
        }
        flags = ("yes" if self.marking == name else "no" for name in ("restricted", "sar"))
        return [*flags, *(cell.format(**values) for cell in layout)]


class History:
    def __init__(self, directory, layout, mode, seed):
        self.directory, self.layout, self.mode = directory, layout, mode
        self.random = Random(f"{layout} {mode} {seed}")
        self.machine = Machine(directory / "collection", Stores())
        self.batch_size = self.random.choice([3, 100])
        self.is_shuffled = self.random.random() < 0.5
        # A dated export may hold only the rows that have changed.
        self.is_incremental = mode != "overwritten" and self.random.random() < 0.4
        self.records, self.files, self.backups = [], {}, [None]
        self.named_nouns, self.counts = set(), Counter()
        self.has_blocked_template = False
        (directory / "in").mkdir()

    def run_steps(self):
        steps = [self.add_record, self.edit_records, self.mark_record] * 2
        steps += [self.retract_record, self.write_backup, self.recover_disk]
        self.machine.start_silo()
        try:
            self.records = list(map(Record, range(3)))
            self.import_records(self.records)
            for step in self.random.choices(steps, k=STEP_COUNT):
                print(step.__name__)
                self.counts[step.__name__] += 1
                step()
                self.check_documents()
        finally:
            self.machine.stop_silo()

    def find_ids(self, is_marked=False):
        ids = defaultdict(list)
        for document in self.machine.read_documents().values():
            if is_marked == (document.is_restricted or document.type == "sar"):
                ids[re.search(r"for a (\w+)", document.text)[1]].append(document.id)
        return ids

    def check_documents(self):
        searched = self.find_ids().keys()
        hidden = {each.noun for each in self.records if each.marking or each.is_retracted}
        assert not hidden & searched, "A marked or retracted record is searched"
        lost = {each.noun for each in self.records if not self.may_be_blocked(each)}
        lost -= hidden | searched
        assert lost <= self.named_nouns, "A record is lost, and the import has not named it"
        assert not lost or self.layout in AMBIGUOUS_LAYOUTS, "A record is lost"

    def may_be_blocked(self, record):
        """A retraction blocks, and an import names, the rows that have one of its values."""
        if self.layout == "shared_account":
            return any(r.is_retracted for r in self.records if r.number // 2 == record.number // 2)
        return self.has_blocked_template and self.layout in ("hotline", "boilerplate")

    def import_records(self, changed):
        records = changed if self.is_incremental else self.records
        records = self.random.sample(records, len(records)) if self.is_shuffled else records
        number = 0 if self.mode == "overwritten" else len(list(self.directory.glob("in/*")))
        with (path := self.directory / f"in/{number:02}.csv").open("w", newline="") as file:
            header = "Restricted", "SAR Filed", "Notes", "Details", "Summary"
            csv.writer(file).writerows(
                [header, *(r.format_row(LAYOUTS[self.layout]) for r in records)]
            )
        source = str(path.parent if self.mode == "directory" else path)
        self.files[source] = list(read_files(list_files([source])))
        print(path.read_text())
        self.import_source(source)
        self.check_documents()
        searched = self.find_ids().keys() - self.named_nouns
        self.import_source(source)
        assert self.find_ids().keys() - self.named_nouns <= searched, "A repetition has added a row"

    def import_source(self, source):
        before, documents = self.machine.read_documents(), self.files[source]
        self.machine.import_documents(source, documents, batch_size=self.batch_size)
        if self.machine.guessed_ids:
            named = [before[name] for name in self.machine.guessed_ids if name in before]
            is_unstored = self.mode == "directory"  # A later file may replace an earlier one's row.
            for document in named + documents * is_unstored:
                self.named_nouns.add(re.search(r"for a (\w+)", document.text)[1])

    def add_record(self):
        self.records.append(Record(len(self.records)))
        self.import_records(self.records[-1:])

    def edit_records(self):
        for record in (records := self.random.sample(self.records, 2)):
            record.comment = self.random.choice(COMMENTS)
            # Without its amount, nothing is left that tells a retracted row from a new one.
            record.correction_count += not record.is_retracted
        self.import_records(records)

    def mark_record(self):
        record = self.random.choice(self.records)
        record.marking = record.marking or self.random.choice(["restricted", "sar"])
        record.comment = self.random.choice([record.comment, *COMMENTS])
        self.import_records([record])

    def retract_record(self):
        if ids := self.find_ids().get((record := self.random.choice(self.records)).noun):
            self.machine.retract_documents(ids)
            record.is_retracted = True
            # Only other searched rows show that a value is a template's.
            self.has_blocked_template |= len(self.find_ids()) < 2

    def write_backup(self):
        self.backups.append(self.directory / f"backup-{len(self.backups)}")
        self.machine.collection.write_backup(self.backups[-1])

    def recover_disk(self):
        def read_versions():
            documents = self.machine.read_documents().values()
            return {each.id: (each.text, each.type, each.is_restricted) for each in documents}

        if self.mode == "overwritten" and any(map(self.may_be_blocked, self.records)):
            return  # The silo may have skipped an edit, and then awaits a version that no file has.
        versions = read_versions()
        self.machine.replace_disk(self.random.choice(self.backups))
        for source in self.machine.list_missing_sources():
            if source in self.machine.list_missing_sources():
                self.machine.import_documents(
                    source, self.files[source], batch_size=self.batch_size
                )
        assert self.machine.imports.is_complete, "Following `status` does not end"
        assert read_versions() == versions


@pytest.mark.parametrize("layout", LAYOUTS)
def test_marked_and_retracted_rows_leave_no_searchable_version(tmp_path, layout):
    counts = Counter()
    for mode, seed in product(MODES, range(SEED_COUNT)):
        print(f"{mode=} {seed=}")
        (directory := tmp_path / f"{mode}-{seed}").mkdir()
        history = History(directory, layout, mode, seed)
        history.run_steps()
        counts += history.counts
    assert len(counts) == 6  # Each step ran.

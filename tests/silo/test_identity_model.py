"""Seeded histories of exports, against the rules of journal/import-identity.md.

Each record has an account of its own, by which the model finds it in the silo.
"""

import csv
import gzip
import io
import json
import os
import re
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from itertools import count
from random import Random

import pytest

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import Document
from fedanswer.importers import ImportOptions, parse_column_map
from fedanswer.importers.files import list_files, read_files
from fedanswer.member.silo.admin.batching import get_legacy_form
from fedanswer.member.silo.ledger import encode_entry
from tests.importers.writers import create_zip
from tests.silo.machines import Machine, Stores, create_legacy_entry

SEED_COUNT = int(os.environ.get("FEDANSWER_MODEL_SEED_COUNT", "60"))
SEEDS_PER_TEST = 20
STEP_COUNT = 30
ACCOUNT = re.compile(r"711\d{5}")
NARRATIVES = ["Account {} got a wire.", "A caller paid {}.\n\nShe was told to say nothing."]
COMMENTS = ["", "Open.", "Closed.", "Reviewed by the second line, which asks for nothing more."]
# The columns of each series of exports. `label` is the same in every row.
LAYOUTS = [
    {"Notes": "narrative", "Comments": "comment"},
    {"Description": "narrative", "Comments": "comment"},
    {"Comments": "comment", "Description": "narrative"},
    {"Notes": "label", "Description": "narrative", "Summary": "comment"},
    {"Notes": "label", "Description": "narrative", "Summary": "comment"},
    {"Description": "label", "Details": "narrative"},
    {"ID": "number", "Notes": "narrative"},
    {"Note ID": "number", "Notes": "narrative", "Comments": "comment"},
    {"Call ID": "number", "Notes": "narrative", "Comments": "comment"},
]


@dataclass(eq=False)
class Record:
    account: str
    narrative: str
    number: int
    comment: str
    label: str = "Call logged"
    is_restricted: bool = False


@dataclass(eq=False)
class Series:
    name: str
    layout: dict[str, str]
    records: list[Record] = field(default_factory=list)

    @property
    def has_ids(self):
        return "number" in self.layout.values()

    @property
    def replaces_edits(self):
        """An edit of a column that the ID covers gives another document."""
        return "Notes" in self.layout


def encode_table(rows, container):
    if container == "jsonl":
        return "".join(json.dumps(row) + "\n" for row in rows).encode()
    dialect = "excel-tab" if container == "tsv" else "excel"
    writer = csv.DictWriter(text := io.StringIO(), rows[0], dialect=dialect)
    writer.writeheader()
    writer.writerows(rows)
    content = text.getvalue().encode("utf-16" if container == "tsv" else "utf-8")
    if container == "zip":
        return create_zip({"export.csv": content})
    return gzip.compress(content) if container == "csv.gz" else content


class History:
    def __init__(self, directory, seed, layouts=LAYOUTS):
        self.directory, self.random = directory, Random(seed)
        self.machine = Machine(directory / "collection", Stores())
        self.batch_size = self.random.choice([2, 100])
        layouts = self.random.sample(layouts, 3)
        self.series = [
            Series(f"series-{name}", layout) for name, layout in zip("abc", layouts, strict=True)
        ]
        self.accounts, self.files, self.counts = count(71100001), {}, Counter()
        self.searched, self.hidden, self.accounts_by_id = set(), set(), {}
        self.copied = set()  # The accounts that an edit has given a second document.
        self.backups = [None]
        self.machine.start_silo()
        self.is_upgraded = seed % 3 == 0

    def run_steps(self):
        weights = {
            self.add_records: 4,
            self.edit_comment: 3,
            self.restrict_record: 1,
            self.export_again: 3,
            self.export_elsewhere: 3,
            self.export_twice: 2,
            self.retract_record: 3,
            self.write_backup: 1,
            self.recover_disk: 2,
        }
        try:
            if self.is_upgraded:
                self.upgrade_silo()
            for step in self.random.choices(list(weights), list(weights.values()), k=STEP_COUNT):
                series = self.random.choice(self.series)
                if series.records or step == self.add_records:
                    self.counts[step.__name__] += 1
                    print(step.__name__, series.name, series.layout)
                    step(series)
                    self.check_documents()
        finally:
            self.machine.stop_silo()

    def find_ids(self):
        ids = defaultdict(list)
        for document in self.machine.read_documents().values():
            if not document.is_restricted:
                ids[ACCOUNT.search(document.text)[0]].append(document.id)
        return ids

    def check_documents(self):
        ids = self.find_ids()
        assert not self.hidden & ids.keys(), "A retracted or restricted record is searched"
        assert self.searched - self.hidden <= ids.keys(), "A record is lost"
        for account, names in ids.items():
            assert len(names) == 1 or account in self.copied, "A record is stored twice"
            for name in filter(lambda name: name.startswith("row-"), names):
                assert self.accounts_by_id.setdefault(name, account) == account, "An ID has moved"

    def create_records(self, series):
        for _ in range(self.random.randint(1, 3)):
            narrative = self.random.choice(NARRATIVES).format(account := next(self.accounts))
            number, comment = len(series.records), self.random.choice(COMMENTS)
            series.records.append(Record(str(account), narrative, number, comment))

    def read_export(self, series, records, name, dropped_field=None, split_index=0):
        rows = [
            {"Date": "2026-03-14", "Restricted": "yes" if record.is_restricted else "no"}
            | {c: getattr(record, f) for c, f in series.layout.items() if f != dropped_field}
            for record in records
        ]
        container = name.partition(".")[2]
        paths = [self.directory / f"first-{name}", path := self.directory / name]
        parts = {
            p: part
            for p, part in zip(paths, (rows[:split_index], rows[split_index:]), strict=True)
            if part
        }
        for each, part in parts.items():
            each.write_bytes(encode_table(part, container))
        lacks_ids = container == "jsonl" and not series.has_ids
        options = ImportOptions(column_map=parse_column_map(["id="] * lacks_ids))
        documents = list(read_files(list_files(parts), options))
        assert all(isinstance(each, Document) for each in documents)
        return str(path), documents

    def upgrade_silo(self):
        """An earlier release stored no ID column and no path, and replaced by ID."""
        for number, series in enumerate(self.series, 1):
            self.create_records(series)
            source, documents = self.read_export(series, series.records, f"{series.name}.csv")
            documents = list(map(get_legacy_form, documents))
            if self.machine.read_documents().keys() & {each.id for each in documents}:
                series.records.clear()
                continue
            self.machine.collection.add_documents(documents, token := bytes([number]))
            entry = create_legacy_entry(token, source, documents)
            self.machine.stores.payloads.append(encode_entry(entry))
            self.files[source] = self.read_export(series, series.records, f"{series.name}.csv")[1]
            self.searched |= {record.account for record in series.records}
        self.machine.start_silo()
        self.machine.record_imports()

    def run_import(self, source, documents, **options):
        """Return the summed counts, and the error's code."""
        counts, code = Counter(), None
        try:
            for each in self.machine.run_import(source, documents, self.batch_size, **options):
                counts.update(each._asdict())
        except FedanswerError as error:
            code = error.code
        return +counts, code

    def import_records(self, series, included=(), name=None, dropped_field=None, first=()):
        """Import some of the records in any order. The ledger's source names this very export."""
        random = self.random
        records = [r for r in series.records if r in included or random.random() < 0.7]
        records = [*first, *(random.sample(records, len(records)) or series.records)]
        path, documents = self.read_export(
            series, records, name or f"{series.name}.csv", dropped_field, len(first)
        )
        source, before = f"{path}, /export-{len(self.files)}", self.machine.read_documents()
        print([(each.id[-12:], each.text) for each in documents])
        self.files[source] = documents
        prediction = self.run_import(source, documents, is_dry_run=True)
        assert self.machine.read_documents() == before, "A dry run has stored something"
        counts, code = self.run_import(source, documents)
        assert code == prediction[1], "A dry run was wrong"
        if not first or len(documents) <= self.batch_size:  # It does not see its earlier batches.
            assert counts == prediction[0], "A dry run was wrong"
        after = self.machine.read_documents()
        assert self.run_import(source, documents)[1] == prediction[1]
        assert self.machine.read_documents() == after, "A repetition has changed something"
        self.counts[prediction[1]] += 1
        self.accept_correction(before, after, records)
        is_refused = False
        for record, document in zip(records, documents, strict=True):
            other = before.get(document.id) if series.has_ids else None
            if other and (account := ACCOUNT.search(other.text)[0]) != record.account:
                if "ID" not in series.layout:
                    is_refused = True
                    continue
                self.searched.discard(account)  # An explicit ID replaces any record.
            if series.has_ids and self.machine.collection.find_retracted([document.id]):
                continue
            (self.hidden if record.is_restricted else self.searched).add(record.account)
        assert prediction[1] == ("duplicate_id" if is_refused else None)

    def accept_correction(self, before, after, records):
        """One row that its own file has overwritten in place was corrected, whatever its text."""
        accounts = {record.account for record in records}
        names = [
            name
            for name in before.keys() & after.keys()
            if name.startswith("row-")
            and ACCOUNT.findall(before[name].text) != ACCOUNT.findall(after[name].text)
        ]
        assert len(names) <= 1, "An ID has moved"
        for name in names:
            assert before[name].id_column in ("", after[name].id_column), (
                "Another file's row is lost"
            )
            account = self.accounts_by_id.pop(name, None)
            assert account not in accounts or len(records) > self.batch_size, "An ID has moved"
            self.searched.discard(account)

    def add_records(self, series):
        self.create_records(series)
        self.import_records(series)

    def edit_comment(self, series):
        (record := self.random.choice(series.records)).comment = self.random.choice(COMMENTS)
        if not series.replaces_edits:
            self.copied.add(record.account)
        self.import_records(series, [record])

    def restrict_record(self, series):
        if (record := self.random.choice(series.records)).account not in self.copied:
            record.is_restricted = True
            if series.replaces_edits:
                record.comment = self.random.choice(COMMENTS)
            self.import_records(series, [record])

    def export_again(self, series):
        self.import_records(series)

    def export_elsewhere(self, series):
        """Another file is another record's, unless it has the same text."""
        container = self.random.choice(["csv", "tsv", "csv.gz", "zip", "jsonl"])
        dropped_field = self.random.choice([None, None, "comment"])
        if not series.has_ids:
            self.copied |= {record.account for record in series.records}
        self.import_records(series, (), f"copy-{len(self.files)}.{container}", dropped_field)

    def export_twice(self, series):
        """One command has two files, which share some of the records."""
        first = self.random.sample(series.records, self.random.randint(1, len(series.records)))
        self.import_records(series, first=first)

    def retract_record(self, series):
        if ids := self.find_ids().get(account := self.random.choice(series.records).account):
            self.machine.retract_documents(ids)
            self.hidden.add(account)

    def write_backup(self, series):
        self.backups.append(self.directory / f"backup-{len(self.backups)}")
        self.machine.collection.write_backup(self.backups[-1])

    def recover_disk(self, series):
        texts = {name: each.text for name, each in self.machine.read_documents().items()}
        self.machine.replace_disk(self.random.choice(self.backups))
        for source in self.machine.list_missing_sources():
            if source in self.machine.list_missing_sources():
                self.run_import(source, self.files[source])
        assert self.machine.imports.is_complete, "Following `status` does not end"
        assert {name: each.text for name, each in self.machine.read_documents().items()} == texts


@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, SEEDS_PER_TEST))
def test_records_keep_their_identity(tmp_path, first_seed):
    counts = Counter()
    for seed in range(first_seed, first_seed + SEEDS_PER_TEST):
        print(f"{seed=}")
        (directory := tmp_path / str(seed)).mkdir()
        history = History(directory, seed)
        history.run_steps()
        counts += history.counts
    # The drawn layouts of a range may never number two series alike, so one more history does.
    (directory := tmp_path / "colliding").mkdir()
    history = History(directory, first_seed, LAYOUTS[-3:])
    history.run_steps()
    counts += history.counts
    assert len(counts.keys() - {None, "duplicate_id"}) == 9  # Each step ran.
    assert counts[None]  # An import succeeded.
    assert counts["duplicate_id"]  # An import was refused.

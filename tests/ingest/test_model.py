"""Seeded histories of many sources, in this process and on a cluster. The silo equals the model."""

import os
from collections import Counter
from contextlib import contextmanager, suppress
from copy import deepcopy
from itertools import count, zip_longest
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import Deletion, Document, Restriction
from fedanswer.member.importers import fields
from fedanswer.member.importers.before_images import BeforeImages
from fedanswer.member.importers.identity import identify_by_content
from fedanswer.member.importers.source import Source
from fedanswer.member.ingest import (
    changes,
    keyless,
    planning,
    recovery,
    session,
    snapshot_age,
    tracker,
    upgrade_review,
    writing,
)
from fedanswer.member.storage import record_copies, retraction_items
from fedanswer.member.storage.distinct_rows import Match
from tests.index.support import find_ids
from tests.ingest.command_machine import CommandMachine
from tests.ingest.copy_forms import CopyFormHistory
from tests.ingest.exports import ExportHistory, Record, decode_number, parse_record
from tests.ingest.stock_rows import FIRST_NUMBER, StockRowHistory
from tests.silo.machines import Machine, Stores

SEED_COUNT = int(os.environ.get("FEDANSWER_MODEL_SEED_COUNT", "16"))
SEEDS_PER_TEST, STEP_COUNT = 8, 45
CLUSTER_SEED_COUNT = int(os.environ.get("FEDANSWER_MODEL_CLUSTER_SEED_COUNT", "1"))
CLUSTER_STEP_COUNT = int(os.environ.get("FEDANSWER_MODEL_CLUSTER_STEP_COUNT", "12"))
ALWAYS_DELETABLE_COUNT, MAX_DELETED_PERCENT = 1, 30
# `cases` has keys and versions, `notes` only keys, and the others neither.
MODES = {"cases": "upsert", "notes": "upsert", "calls": "snapshot", "alerts": "append"}


class CrashError(Exception):
    pass


class Model:
    """What the manual promises. `rows` has each ID's last change, and `held` the stored IDs."""

    def __init__(self):
        self.rows, self.held = {}, {name: set() for name in MODES}
        self.retracted_ids, self.unconfirmed_ids = set(), {name: set() for name in MODES}
        self.fed_ids, self.exported_version = set(), b""  # The latest one of any snapshot.

    def apply_change(self, source, change, is_snapshot):
        last = self.rows.get(change.id)
        if change.id in self.retracted_ids or (last and b"" < change.version < last.version):
            return
        if isinstance(change, Deletion):
            self.held[source].discard(change.id)
        elif isinstance(change, Restriction):
            last = last if isinstance(last, Document) else Document(change.id, "-")
            change = replace(last, is_restricted=True, version=change.version)
        else:
            if last and change.version and change.version == last.version:
                if isinstance(last, Deletion) and not is_snapshot:
                    return
                is_restricted = change.is_restricted or getattr(last, "is_restricted", False)
                change = replace(change, is_restricted=is_restricted)
            self.held[source].add(change.id)
        if change.version and (is_snapshot or not (last and last.version == change.version)):
            (self.fed_ids.discard if is_snapshot else self.fed_ids.add)(change.id)
        self.rows[change.id] = change

    def list_newer_ids(self, rows):
        """Return the records that a feed has supplied after an export of `rows`."""
        version = max([self.exported_version, *(row.version for row in rows)])
        ids = self.held["cases"] & self.fed_ids
        return {name for name in ids if b"" < version < self.rows[name].version}

    def is_conflict(self, row):
        last = self.rows.get(row.id)
        if not (last and b"" < row.version < last.version):
            return False
        if row.id in self.fed_ids | self.retracted_ids:
            return False
        is_held = row.id in self.held["cases"]
        return not is_held or (row.text, row.is_restricted) != (last.text, last.is_restricted)

    def apply_import(self, source, rows, mode, rejected_count, confirms_new_rows, max_percent):
        """Return the expected error code."""
        ids, held = {row.id for row in rows}, self.held[source]
        absent_ids = held - ids - self.list_newer_ids(rows) if mode == "snapshot" else set()
        has_conflict = mode == "snapshot" and any(map(self.is_conflict, rows))
        if len(absent_ids) > max(session.ALWAYS_DELETABLE_COUNT, len(held) * max_percent / 100):
            for row in rows:
                if row.is_restricted and row.id in held and not self.rows[row.id].is_restricted:
                    self.apply_change(source, row, True)
            return "too_many_deletions"
        new_ids = ids - held - self.retracted_ids
        is_withheld = mode == "snapshot" and bool(new_ids and self.unconfirmed_ids[source] - ids)
        is_withheld &= not confirms_new_rows
        for row in rows:
            if not (is_withheld and row.id in new_ids):
                self.apply_change(source, row, mode == "snapshot")
        if confirms_new_rows:
            self.unconfirmed_ids[source] &= ids
        if mode == "snapshot":
            self.exported_version = max([self.exported_version, *(row.version for row in rows)])
        if has_conflict:
            return "stale_snapshot"
        if not rejected_count:
            held -= absent_ids
        if is_withheld:
            return "confirmation_required"
        return "incomplete_snapshot" if absent_ids and rejected_count else None

    def read_texts(self):
        rows = (self.rows[name] for ids in self.held.values() for name in ids)
        return {row.id: row.text for row in rows if not row.is_restricted}


class History:
    """`tables` are the member's own systems, by record number, and `feeds` their unsent changes."""

    def __init__(self, machine, directory, seed):
        self.directory, self.random, self.model = directory, Random(seed), Model()
        self.machine = machine
        self.tables, self.feeds = ({name: kind() for name in MODES} for kind in (dict, list))
        self.numbers, self.retracted_numbers, self.counts = count(1), set(), Counter()
        self.backups, self.deliveries, self.files = [None], [], {}
        self.snapshots, self.deleted_ids, self.imported_versions = [], set(), []
        self.backup_numbers = count()
        random, numbers = Random(f"exports {seed}"), self.numbers
        self.exports = ExportHistory(machine, directory, random, numbers, self.retracted_numbers)
        self.exports.counts = self.counts
        self.stock_rows = StockRowHistory(machine, directory, Random(f"stock {seed}"), self.counts)
        self.copy_forms = CopyFormHistory(machine, directory, Random(f"forms {seed}"), self.counts)

    def store_earlier_releases(self):
        """A retraction of release 0.4.0 names no source, so it concerns all without a key."""
        retracted_id, record = self.exports.store_earlier_releases()
        self.stock_rows.store_earlier_release(record)
        for source in "calls", "alerts":
            self.model.unconfirmed_ids[source].add(retracted_id)
        if self.exports.random.random() < 0.5:
            self.machine.replace_disk()
            self.stock_rows.recover_sources()
        self.counts["upgrade", self.machine.is_complete] += 1

    def get_step_weights(self):
        return {
            self.import_feed: 5,
            self.import_snapshot: 4,
            self.import_truncated_snapshot: 3,
            self.import_snapshot_with_rejected_row: 1,
            self.repeat_delivery: 3,
            self.import_concurrently: 1,
            self.import_doubtful_rows: 2,
            self.import_foreign_rows: 1,
            self.replace_in_one_version: 1,
            self.delete_document: 1,
            self.retract_document: 2,
            self.crash_during_import: 1,
            self.crash_during_snapshot: 2,
            self.crash_during_deletion: 1,
            self.write_backup: 2,
            self.restore_backup: 2,
        }

    def run_steps(self, step_count):
        for export in self.exports.exports:
            self.exports.import_export(export)
        self.check_documents()
        weights = self.get_step_weights()
        for step in self.random.choices(list(weights), list(weights.values()), k=step_count):
            for _ in range(self.random.choice([0, 2, 6])):
                self.change_record()
            step()
            self.check_documents()
            self.exports.run_step()
            self.stock_rows.run_step()
            self.copy_forms.run_step()
            self.check_documents()

    def read_texts(self):
        """Return those of the sources of `MODES`."""
        texts, numbers = self.machine.read_texts().items(), self.exports.own_numbers
        texts = [(n, text) for n, text in texts if parse_record(text).number < FIRST_NUMBER]
        return {n: text for n, text in texts if parse_record(text).number not in numbers}

    def check_documents(self):
        assert self.machine.is_complete
        assert self.read_texts() == self.model.read_texts()
        self.check_index()
        self.check_retractions()
        self.exports.check_documents()
        self.stock_rows.check_documents()
        self.copy_forms.check_documents()

    def check_index(self):
        ids = find_ids(self.machine.collection, "wire", top_k=64)
        assert set(ids) <= self.machine.read_texts().keys()

    def copy_origins(self):
        """After a crash or a recovery, another kind of import may have supplied a version."""
        store = self.machine.collection.store
        records = store.read_by_keys(store.list_versions().keys)
        self.model.fed_ids = {item.id for item in records if item.provenance.is_from_feed}
        state = self.machine.imports.sources.get_state("cases")
        self.model.exported_version = max(state.snapshot_versions if state else (), default=b"")

    def check_retractions(self):
        self.exports.check_retractions()

    def change_record(self, source=None):
        """Add, edit, mark or delete a record. Only `cases` ever lifts a restriction."""
        random, revision = self.random, next(self.numbers)
        table = self.tables[source := source or random.choice(list(MODES))]
        is_new = source == "alerts" or len(table) < 3 or random.random() < 0.25
        number = revision if is_new else random.choice(sorted(table))
        version = b"N" + revision.to_bytes(4) if source == "cases" else b""
        if not is_new and random.random() < 0.15:
            self.feeds[source].append(Deletion(table.pop(number).id, version))
            return
        text = Record(number, revision).text
        is_restricted = random.random() < 0.25
        if not is_new:
            text = random.choice([text, table[number].text])
            is_restricted |= source != "cases" and table[number].is_restricted
        row = Document(f"{source}-{number}", text, is_restricted=is_restricted, version=version)
        table[number] = row = identify_by_content(row) if source in ("calls", "alerts") else row
        is_rejected = source == "cases" and is_restricted and random.random() < 0.5
        self.feeds[source].append(Restriction(row.id, version, True) if is_rejected else row)

    def start_import(self, source, rows, mode, rejected_count=0, confirms=False, percent=None):
        label, percent = f"/{source}-{next(self.numbers)}", percent or MAX_DELETED_PERCENT
        self.files[label] = source, rows, mode
        self.imported_versions += [(row.id, row.version or row) for row in rows]
        expected_code = self.model.apply_import(
            source, rows, mode, rejected_count, confirms, percent
        )
        options = {"rejected_count": rejected_count, "confirms_new_rows": confirms, "mode": mode}
        self.counts[source, mode, expected_code] += 1
        run = self.machine.run_import(
            label, rows, source=source, max_deleted_percent=percent, **options
        )
        return run, expected_code

    def run_import(self, *arguments, **options):
        run, expected_code = self.start_import(*arguments, **options)
        code = None
        try:
            list(run)
        except FedanswerError as error:
            code = error.code
        assert code == expected_code
        source, rows, mode = arguments[:3]
        if mode == "snapshot" and not code:
            self.snapshots.append((source, rows))
        return code

    def pop_feed(self, source):
        rows, self.feeds[source] = self.feeds[source], []
        if source == "cases":
            self.random.shuffle(rows)
            self.deliveries.append((rows, "upsert"))
        return rows

    def export_table(self, source):
        rows = self.random.sample(list(self.tables[source].values()), len(self.tables[source]))
        self.feeds[source].clear()
        if source == "cases":
            # No export proves these absent, so the feed must deliver their deletions.
            if ids := sorted(self.model.list_newer_ids(rows) - {row.id for row in rows}):
                version = self.create_version()
                self.run_import(source, [Deletion(name, version) for name in ids], "upsert")
            self.deliveries.append((rows, "snapshot"))
        return rows

    def import_feed(self):
        source = self.random.choice(["cases", "cases", "notes", "alerts"])
        self.run_import(source, self.pop_feed(source), MODES[source])

    def import_snapshot(self, source=None, percent=None):
        """If asked, the member removes the edits of retracted rows, and then confirms."""
        source = source or self.random.choice(["cases", "notes", "calls", "calls"])
        code = self.run_import(source, self.export_table(source), "snapshot", percent=percent)
        self.check_retractions()
        if code == "confirmation_required":
            assert self.machine.has_stale_source
            for number in self.retracted_numbers:
                self.tables[source].pop(number, None)
            self.run_import(source, self.export_table(source), "snapshot", 0, True, 100)
            assert self.machine.has_stale_source == self.stock_rows.has_withheld_rows

    def import_truncated_snapshot(self):
        rows = self.export_table(source := self.random.choice(["cases", "calls"]))
        rows = rows[: self.random.randint(1, len(rows) or 1)]
        if self.run_import(source, rows, "snapshot", self.random.randrange(2)) is None:
            self.check_documents()
        self.import_snapshot(source, 100)

    def import_snapshot_with_rejected_row(self):
        rows = self.export_table(source := self.random.choice(["cases", "notes"]))
        self.run_import(source, rows[1:], "snapshot", rejected_count=1)
        self.import_snapshot(source, 100)

    def repeat_delivery(self):
        if self.deliveries:
            self.run_import("cases", *self.random.choice(self.deliveries))

    def import_concurrently(self):
        rows = self.pop_feed("cases")
        imports = [("cases", rows[::2]), ("cases", rows[1::2]), ("notes", self.pop_feed("notes"))]
        list(zip_longest(*(self.start_import(*item, "upsert")[0] for item in imports)))

    def choose_case(self, is_restricted):
        """Return the number of a row of `cases` that the silo has, or None."""
        model = self.model
        numbers = [
            number
            for number, row in sorted(self.tables["cases"].items())
            if row.id in model.held["cases"] and row == model.rows[row.id]
            if row.is_restricted == is_restricted
        ]
        return self.random.choice(numbers) if numbers else None

    def create_version(self):
        return b"N" + next(self.numbers).to_bytes(4)

    def import_new_version(self, number, version):
        self.tables["cases"][number] = row = replace(self.tables["cases"][number], version=version)
        self.run_import("cases", [row], "upsert")

    def import_doubtful_rows(self):
        """None of them shows that a newer, complete row of its source is unmarked."""
        if (number := self.choose_case(is_restricted=True)) is None:
            return
        row = replace(self.tables["cases"][number], is_restricted=False)
        imports = [
            ("cases", row),
            ("cases", replace(row, version=b"")),
            ("cases", replace(row, version=self.create_version(), shown_causes="")),
            ("cases", replace(row, version=self.create_version(), keeps_text=True)),
            ("notes", replace(row, version=self.create_version())),
        ]
        for source, change in self.random.sample(imports, 3):
            self.machine.import_documents("/doubtful", [change], source=source, mode="upsert")
            self.check_documents()
        self.import_new_version(number, self.create_version())

    def import_foreign_rows(self):
        if (number := self.choose_case(is_restricted=False)) is None:
            return
        row, options = self.tables["cases"][number], {"source": "notes", "mode": "upsert"}
        other = replace(row, text=Record(0, 0).text, version=self.create_version())
        changes = [other, Deletion(row.id, other.version)]
        assert self.machine.import_documents("/foreign", changes, **options).rejected_count == 2
        self.check_documents()
        self.machine.import_documents("/foreign", [replace(other, is_restricted=True)], **options)
        assert row.id not in self.machine.read_texts()
        self.run_import("cases", [row], "upsert")

    def replace_in_one_version(self):
        if (number := self.choose_case(is_restricted=False)) is None:
            return
        row = replace(self.tables["cases"][number], version=self.create_version())
        changes = [row, Deletion(row.id, row.version), row]
        self.machine.import_documents("/replaced", changes, source="cases", mode="upsert")
        self.check_documents()
        self.import_new_version(number, row.version)

    def choose_document(self):
        source = self.random.choice([*MODES, "calls", "calls"])
        held = [(source, name) for name in sorted(self.model.held[source])]
        return self.random.choice(held) if held else (None, None)

    def delete_document(self):
        source, name = self.choose_document()
        if name:
            assert self.machine.delete_documents([name]) == []
            self.model.held[source].remove(name)
            self.deleted_ids.add(name)

    def retract_document(self):
        source, name = self.choose_document()
        if name:
            number = self.model.rows[name].text.split()[1]
            ids = {
                n for n in self.model.held[source] if self.model.rows[n].text.split()[1] == number
            }
            assert self.machine.retract_documents(sorted(ids)) == []
            self.retracted_numbers.add(decode_number(number))
            self.model.retracted_ids |= ids
            self.model.held[source] -= ids
            self.model.unconfirmed_ids[source] |= ids if source == "calls" else set()

    def crash_during_import(self):
        """The client repeats the import, which the ledger may have in part."""
        source = self.random.choice(["cases", "notes", "alerts"])
        rows, mode = self.pop_feed(source), MODES[source]
        next(run := self.machine.run_import("/crashed", rows, source=source, mode=mode), None)
        if self.random.random() < 0.5:
            self.machine.record_imports()
        run.close()
        self.machine.start_silo()
        assert self.machine.is_complete
        self.run_import(source, rows, mode)

    @contextmanager
    def crash_after_commit(self, commit_count):
        """Restart the silo after that many commits. The ledger may lack the last of them."""
        machine, commit_numbers = self.machine, count(1)
        commit_batch = machine.imports.commit_batch

        def commit_and_crash(*arguments):
            machine.record_imports()
            result = commit_batch(*arguments)
            if next(commit_numbers) < commit_count:
                return result
            if self.random.random() < 0.5:
                machine.record_imports()
            machine.record_imports = lambda: None
            self.counts["crash", commit_count] += 1
            raise CrashError

        machine.imports.commit_batch = commit_and_crash
        with suppress(CrashError, FedanswerError):
            yield
        vars(machine).pop("record_imports", None)
        machine.start_silo()
        assert machine.is_complete
        self.check_retractions()
        self.copy_origins()

    def crash_during_snapshot(self):
        source = self.random.choice(["cases", "notes", "calls"])
        options = {"source": source, "mode": "snapshot", "max_deleted_percent": 100}
        rows, model = self.export_table(source), deepcopy(self.model)
        model.apply_import(source, rows, "snapshot", 0, False, 100)
        marked_ids, texts = {row.id for row in rows if row.is_restricted}, self.read_texts()
        with self.crash_after_commit(self.random.randint(1, 4)):
            self.machine.import_documents("/crashed", rows, batch_size=1, **options)
        if self.model.held[source] and self.read_texts() != model.read_texts():
            assert {name for name, _ in self.read_texts().items() ^ texts.items()} <= marked_ids
            assert self.read_texts().keys() <= texts.keys()
        self.import_snapshot(source, 100)

    def crash_during_deletion(self):
        source, name = self.choose_document()
        if name:
            with self.crash_after_commit(1):
                self.machine.delete_documents([name])
            self.machine.record_imports()  # A silo does so before it answers.
            self.model.held[source].remove(name)
            self.deleted_ids.add(name)

    def write_backup(self):
        self.backups.append(self.directory / f"backup-{next(self.backup_numbers)}")
        self.machine.write_backup(self.backups[-1])

    def import_old_snapshots(self):
        """Each is an export that once was its source's confirmed state."""
        machine = self.machine
        for source, rows in self.random.sample(self.snapshots, min(len(self.snapshots), 3)):
            if machine.is_complete:
                return
            if self.deleted_ids & {row.id for row in rows}:
                continue  # The source may still have what `silo delete` removed.
            try:
                options = {"source": source, "mode": "snapshot", "max_deleted_percent": 100}
                machine.import_documents("/old", rows, **options)
            except FedanswerError as error:
                self.counts["old", error.code] += 1

    def is_export_refused(self, source):
        """A current export counts as old only if it mostly undoes confirmed changes."""
        rows, held = list(self.tables[source].values()), self.model.held[source]
        options = {"source": source, "mode": "snapshot", "max_deleted_percent": 100}
        try:
            self.machine.import_documents("/dry", rows, is_dry_run=True, **options)
        except FedanswerError as error:
            if "earlier state" not in str(error):
                return False
            rows = [row for row in rows if row.id not in self.model.retracted_ids]
            new_count = sum(
                (row.id, row.version or row) not in self.imported_versions for row in rows
            )
            changed_count = sum(
                row != self.model.rows.get(row.id) or row.id not in held for row in rows
            )
            assert 2 * new_count < changed_count + len(held - {row.id for row in rows})
            return True
        return False

    def restore_backup(self):
        """Repeat old feeds and some that `status` names, and then import current snapshots."""
        machine, texts = self.machine, self.machine.read_texts()
        machine.replace_disk(self.random.choice(self.backups))
        self.stock_rows.recover_sources()
        self.copy_forms.recover_sources()
        self.counts["restore", machine.is_complete] += 1
        for source, rows, mode in self.random.choices(
            list(self.files.values()) or [[None] * 3], k=4
        ):
            if source == "notes" and mode == "upsert" and not machine.is_complete:
                with suppress(FedanswerError):
                    machine.import_documents("/old", rows, source=source, mode=mode)
        labels = [name for name in machine.list_missing_sources() if name in self.files]
        for label in self.random.sample(labels, self.random.randint(0, len(labels))):
            source, rows, mode = self.files[label]
            if mode != "snapshot" and label in machine.list_missing_sources():
                with suppress(FedanswerError):
                    machine.import_documents(label, rows, source=source, mode=mode)
        self.import_old_snapshots()
        self.check_retractions()
        refused_exports = self.exports.recover_sources()
        sources = machine.list_missing_source_names() - {"default" for _ in refused_exports}
        assert sources <= MODES.keys()  # The ledger repeats `silo delete`.
        self.counts["recovered", not sources] += 1
        refused_sources = []
        for source in sorted(sources):
            if self.is_export_refused(source):
                refused_sources.append(source)
            else:
                self.import_snapshot(source, 100)
        if refused_sources or refused_exports:
            machine.accept_loss()
            self.backups = [None]  # One that has the lost versions keeps them.
        for source in refused_sources:
            self.import_snapshot(source, 100)
        for export in refused_exports:
            self.exports.import_export(export, mode="snapshot")
        if not (refused_sources or refused_exports):
            self.exports.check_ids(texts)
        self.copy_origins()
        self.deliveries.clear()  # A lost document that a snapshot lacks loses its version.


class ClusterHistory(History):
    """Its `machine` runs the commands, so a crash is a SIGKILL and a check asks questions."""

    def get_step_weights(self):
        weights = super().get_step_weights() | {self.restore_backup: 4, self.restart_silo: 1}
        del weights[self.crash_during_deletion], weights[self.crash_during_import]
        return weights

    def check_index(self):
        """The answers have supplied `read_texts`."""

    def copy_origins(self):
        """No command prints which import supplied a version, so a snapshot gives each a new one."""
        table, self.model.fed_ids = self.tables["cases"], set()
        self.change_record("cases")
        self.run_import("cases", self.feeds["cases"], "upsert")
        for number, row in table.items():
            table[number] = replace(row, version=self.create_version())
        self.import_snapshot("cases", 100)

    def restart_silo(self):
        self.machine.start_silo()

    @contextmanager
    def crash_after_commit(self, commit_count):
        """The import reads a pipe, and the silo is killed before that closes."""
        with self.machine.interrupt_imports():
            yield
        self.check_retractions()


@pytest.fixture
def small_limits(monkeypatch):
    monkeypatch.setattr(session, "ALWAYS_DELETABLE_COUNT", ALWAYS_DELETABLE_COUNT)
    monkeypatch.setattr("fedanswer.member.ingest.spool.MAX_BATCH_DOCUMENTS", 3)


def run_histories(directory, seeds):
    counts = Counter()
    for seed in seeds:
        print(f"{seed=}")
        (machine := Machine(directory / str(seed) / "silo", Stores())).start_silo()
        history = History(machine, directory / str(seed), seed)
        try:
            if seed % 2:
                history.store_earlier_releases()
            history.run_steps(STEP_COUNT)
        finally:
            machine.stop_silo()
        counts += history.counts
    return counts


@pytest.mark.usefixtures("small_limits")
@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, SEEDS_PER_TEST))
def test_ready_silo_equals_the_model(tmp_path, first_seed):
    counts = run_histories(tmp_path, range(first_seed, first_seed + SEEDS_PER_TEST))
    codes = {key[2] for key in counts if len(key) == 3}
    assert codes - {"stale_snapshot"} == {
        None,
        "too_many_deletions",
        "confirmation_required",
        "incomplete_snapshot",
    }
    assert counts["restore", False] and counts["crash", 1] and counts["crash", 3]
    assert counts["old", "recovery_incomplete"] and counts["export", "confirmation_required"]
    assert counts["retracted copies", 2] and counts["released", True]
    assert counts["copy form", (2, True)] and counts["copy form", (2, False)]


@pytest.mark.timeout(300 + 60 * CLUSTER_STEP_COUNT)
@pytest.mark.parametrize("seed", range(CLUSTER_SEED_COUNT))
def test_answers_of_a_cluster_equal_the_model(start_cluster, tmp_path, seed):
    history = ClusterHistory(CommandMachine(start_cluster, tmp_path), tmp_path, seed)
    history.run_steps(CLUSTER_STEP_COUNT)
    history.restore_backup()
    history.check_documents()


# Earlier ones take seconds to detect nothing.
FIRST_SEEDS = {"list_completing_items": 9, "write_transaction": 13}


def confirm_every_version(self, candidates, rules):
    is_recorded = np.ones(len(candidates.keys), np.bool_)
    return recovery.Selection(is_recorded, ~is_recorded, ~is_recorded)


def commit_in_batches(writer, spool, indexes):
    writer.write_batches(spool.read_changes([index]) for index in indexes)


def block_nothing(self):
    return {}


def classify_as_copies(documents, *arguments):
    return [Match.COPY] * len(documents)


def classify_as_copies_of_store(store, documents):
    return classify_as_copies(documents)


def group_nothing(store, snapshot, records):
    return [([item], set()) for item in records]


# Each is an owner, its attribute, and a replacement that undoes a rule.
MUTATIONS = [
    # Retracted content never becomes searchable.
    (planning.BlockCheck, "find_blocked", block_nothing),
    (tracker, "list_corrections", lambda *arguments: []),
    # A retraction and `export-log` reach every copy.
    (retraction_items, "split_copies", group_nothing),
    (record_copies, "read_deleted_keys", lambda tombstone: ([2], [])),
    (record_copies, "compute_key_digest", lambda document_id: 0),
    # They destroy no row that may be another record, and withhold it until a confirmation.
    (record_copies, "classify_matches", classify_as_copies),
    (upgrade_review, "classify_retracted", classify_as_copies_of_store),
    (changes, "withhold_record", lambda record: record),
    (tracker.ImportTracker, "withhold_copies", lambda self, new_ids=(): None),
    # A possible edit of a retracted record waits for confirmation.
    (keyless.KeylessReview, "count_vanished_rows", lambda self: 0),
    (keyless.KeylessReview, "_list_expected_files", lambda self: set()),
    (keyless.KeylessReview, "_is_below_root", lambda self, change: False),
    (writing, "list_completing_items", lambda *arguments: ([], set())),
    # Doubt lifts no restriction.
    (changes, "_lifts_cause", lambda *arguments: True),
    (changes, "is_cause_shown", lambda cause, row: True),
    (changes, "_restrict_record", lambda stored, change, rules: stored),
    # No current change is skipped silently.
    (changes, "compare_versions", lambda change, stored: None),
    (changes, "_find_rejection", lambda *arguments: None),
    (session.ImportSession, "_find_reinserted_rows", lambda self, changes: changes),
    (session.SnapshotOrder, "list_conflicts", lambda self: []),
    # A change affects only the record that it names.
    (changes, "_find_other_record", lambda *arguments: None),
    (changes, "_is_continued", lambda stored, row: True),
    # A change reaches the record that it names.
    (BeforeImages, "pop_deletions", lambda self: []),
    (fields, "parse_key", lambda cells, **options: "".join(cells)),
    # A snapshot deletes only what it proves absent, and a failed one changes only restrictions.
    (Source, "check_empty_file", lambda self: None),
    (session.SnapshotOrder, "is_newer", lambda self, record: False),
    (session.ImportSession, "_check_deleted_count", lambda self, count: None),
    (session, "write_transaction", commit_in_batches),
    # A recovered silo equals one that lost nothing.
    (recovery.Recovery, "select_versions", confirm_every_version),
    (snapshot_age, "precedes_last_state", lambda history, rows: False),
    (tracker.ImportTracker, "_compare_versions", lambda self, chain: None),
    (tracker.ImportTracker, "_restore_tombstones", lambda *arguments: None),
    (planning.Resolver, "_find_expected_id", lambda self, change, recovery: change.id),
    # A dry run predicts its import.
    (session.PredictedStore, "add_plan", lambda self, plan: None),
]


@pytest.mark.usefixtures("small_limits")
@pytest.mark.parametrize(
    ("owner", "name", "replacement"), MUTATIONS, ids=[name for _, name, _ in MUTATIONS]
)
def test_model_detects_a_removed_safeguard(tmp_path, monkeypatch, owner, name, replacement):
    monkeypatch.setattr(owner, name, replacement)
    with pytest.raises(AssertionError):
        run_histories(tmp_path, np.roll(range(SEED_COUNT), -FIRST_SEEDS.get(name, 0)).tolist())

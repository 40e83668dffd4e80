"""Seeded histories of two machines: a ready silo equals the model, and following `status` ends."""

import os
from collections import Counter, defaultdict
from random import Random

import pytest

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import Document
from fedanswer.member.silo import imports
from tests.silo.machines import BATCH_DOCUMENT_COUNT, Machine, Stores

SEED_COUNT = int(os.environ.get("FEDANSWER_MODEL_SEED_COUNT", "60"))
SEEDS_PER_TEST = 20
STEP_COUNT = 40
DOCUMENT_IDS = [f"CASE-{number}" for number in range(9)]
NIGHTLY_SOURCE = "/nightly"  # Each export overwrites this file.


class History:
    """`allowed` has each ID's last acknowledged text and later failed ones. None is no document."""

    def __init__(self, directory, seed):
        self.directory, self.random, self.stores = directory, Random(seed), Stores()
        self.machine, self.other = (Machine(directory / name, self.stores) for name in "ab")
        self.allowed = {document_id: {None} for document_id in DOCUMENT_IDS}
        self.texts = defaultdict(list)
        self.rows, self.files, self.retracted_ids = {}, {}, set()
        self.attempted, self.acknowledged = [], []
        self.backups, self.counts, self.named_sources = [None], Counter(), set()
        self.has_nightly_file, self.is_concurrent = seed % 2, False
        self.machine.start_silo()

    def run_steps(self):
        weights = {
            self.import_file: 8,
            self.import_concurrently: 2,
            self.fail_import: 3,
            self.retract_document: 1,
            self.write_backup: 2,
            self.restore_backup: 3,
            self.switch_machines: 3,
            self.restart_silo: 2,
            self.repeat_one_import: 4,
            self.follow_status: 2,
            self.accept_loss: 1,
            self.move_back_after_loss: 1,
        }
        try:
            for step in self.random.choices(list(weights), list(weights.values()), k=STEP_COUNT):
                self.counts[step.__name__, self.machine.imports.is_complete] += 1
                step()
                self.check_documents()
            for step in (self.follow_status, self.machine.replace_disk, self.follow_status):
                step()
                self.check_documents()
        finally:
            self.machine.stop_silo()

    def read_texts(self):
        texts = {name: item.text for name, item in self.machine.read_documents().items()}
        return dict.fromkeys(DOCUMENT_IDS) | texts

    def check_documents(self):
        self.named_sources.update(self.machine.list_missing_sources())
        assert self.machine.imports.is_complete != bool(self.machine.list_missing_sources())
        for name, text in self.read_texts().items() if self.machine.imports.is_complete else ():
            assert text in ({None} if name in self.retracted_ids else self.allowed[name]), name

    def create_file(self):
        """Return a correction or a full export, which may be unchanged, reordered or a revert."""
        random = self.random
        changed_ids = random.sample(DOCUMENT_IDS, random.choice([0, 1, 1, 2, 5]))
        for name in changed_ids:
            if not self.texts[name] or random.random() < 0.7:
                self.texts[name].append(f"Version {len(self.texts[name])}.")
                self.rows[name] = self.texts[name][-1]
            else:
                self.rows[name] = random.choice(self.texts[name])
        is_export = not changed_ids or random.random() < 0.5
        names = list(self.rows) if is_export else changed_ids
        if is_shuffled := random.random() < 0.3:
            random.shuffle(names)
        if len(names) > BATCH_DOCUMENT_COUNT:
            self.counts["batches", is_shuffled, bool(changed_ids)] += 1
        is_nightly = is_export and self.has_nightly_file and random.random() < 0.5
        source = NIGHTLY_SOURCE if is_nightly else f"/file-{len(self.files)}"
        self.files[source] = [Document(name, self.rows[name]) for name in names]
        return source

    def run_import(self, source, is_repetition=False):
        """Yield after each batch, and finally whether the import was acknowledged.

        A recovering silo may take an import for the repetition of a missing one with the same rows.
        """
        documents = self.files[source]
        is_recovering = not self.machine.imports.is_complete or source in self.named_sources
        missing_sources = self.machine.list_missing_sources()
        missing = [content for name, content in self.attempted if name in missing_sources]
        is_known = any(content[: len(documents)] == documents for content in missing)
        changes_nothing = is_repetition and documents in self.acknowledged
        self.attempted.append((source, documents))
        later_texts, committed_count = {}, 0  # By ID, what is allowed from its commit on.
        try:
            for counts in self.machine.run_import(source, documents):
                for item in documents[committed_count : committed_count + sum(counts)]:
                    if not changes_nothing:
                        self.allowed[item.id].add(item.text)
                        later_texts[item.id] = {item.text}
                committed_count += sum(counts)
                before = {name: set(self.allowed[name]) for name in later_texts}
                yield None
                for name, texts in later_texts.items():
                    if self.allowed[name] != before[name] or self.read_texts()[name] not in texts:
                        texts |= self.allowed[name] if self.is_concurrent else set()
        except FedanswerError as error:
            assert error.code == "unavailable" or (is_recovering and "accept-loss" in error.message)
            self.named_sources.discard(source)
            yield False
        else:
            self.named_sources.discard(source)  # Until now, another import of it was a first one.
            self.acknowledged += [] if is_known else [documents]
            self.allowed |= {} if is_known else later_texts
            yield True

    def import_file(self):
        list(self.run_import(self.create_file()))

    def import_concurrently(self):
        runs, self.is_concurrent = [self.run_import(self.create_file()) for _ in range(2)], True
        while runs:
            if next(run := self.random.choice(runs)) is not None:
                runs.remove(run)
        self.is_concurrent = False

    def fail_import(self):
        """The client disconnects, the stores confirm nothing, or the process is killed."""
        run = self.run_import(self.create_file())
        lost_share = self.random.choice([0.5, 1, 1])
        self.stores.is_lost = lambda: self.random.random() < lost_share
        for _ in range(self.random.randint(1, 5)):
            next(run, None)
        run.close()
        self.stores.is_lost = None
        self.random.choice([self.restart_silo, self.switch_machines, lambda: None])()

    def retract_document(self):
        self.retracted_ids.add(name := self.random.choice(DOCUMENT_IDS[:4]))
        self.machine.retract_documents([name])

    def write_backup(self):
        self.backups.append(self.directory / f"backup-{len(self.backups)}")
        self.machine.collection.write_backup(self.backups[-1])

    def restore_backup(self):
        self.machine.replace_disk(self.random.choice(self.backups))

    def switch_machines(self):
        self.machine.stop_silo()
        self.machine, self.other = self.other, self.machine
        step = self.random.choice([self.restart_silo, self.restart_silo, self.restore_backup])
        if step == self.restart_silo and self.machine.directory.exists():
            self.counts["move_back"] += 1
        step()

    def restart_silo(self):
        self.machine.start_silo()

    def repeat_one_import(self):
        if sources := self.machine.list_missing_sources():
            list(self.run_import(self.random.choice(sources), is_repetition=True))

    def follow_status(self):
        """One round is enough, unless the file has been overwritten. Then an import says so."""
        for source in self.machine.list_missing_sources():
            if source in self.machine.list_missing_sources():
                list(self.run_import(source, is_repetition=True))
                self.check_documents()
        if sources := self.machine.list_missing_sources():
            assert sources == [NIGHTLY_SOURCE]
            assert list(self.run_import(NIGHTLY_SOURCE, is_repetition=True))[-1] is False
            self.accept_loss()
        assert self.machine.imports.is_complete

    def accept_loss(self):
        """The disk's version is allowed from now on. If it is a failed import's, so is none."""
        if not self.machine.imports.is_complete:
            for name, text in self.read_texts().items():
                is_confirmed = any(Document(name, text) in rows for rows in self.acknowledged)
                self.allowed[name] |= {text} if is_confirmed else {text, None}
        self.machine.accept_loss()

    def move_back_after_loss(self):
        """The other machine accepts a loss. A disk that has the confirmed texts lacks none."""
        self.machine.record_imports()
        was_complete, texts = self.machine.imports.is_complete, self.read_texts()
        is_confirmed = all(self.allowed[name] == {texts[name]} for name in DOCUMENT_IDS)
        self.machine.stop_silo()
        self.machine, self.other = self.other, self.machine
        self.restore_backup()
        self.accept_loss()
        self.check_documents()
        self.machine.stop_silo()
        self.machine, self.other = self.other, self.machine
        self.restart_silo()
        if was_complete and is_confirmed:
            assert self.machine.imports.is_complete


@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, SEEDS_PER_TEST))
def test_ready_silo_has_the_last_acknowledged_versions(tmp_path, monkeypatch, first_seed):
    monkeypatch.setattr(imports, "MAX_ENTRY_PAIRS", 2)
    counts = Counter()
    for seed in range(first_seed, first_seed + SEEDS_PER_TEST):
        print(f"{seed=}")
        history = History(tmp_path / str(seed), seed)
        history.run_steps()
        counts += history.counts
    # Each step ran on a ready silo and on a recovering one. Imports of several batches were
    # changed and unchanged, in each order. A machine returned with its own disk.
    assert len(counts) == 2 * 12 + 4 + 1

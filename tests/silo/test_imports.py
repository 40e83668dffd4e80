import os
import random

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from fedanswer.common.protocol.document import Document
from fedanswer.member.silo.admin.batching import create_batches
from fedanswer.member.silo.admin.messages import MissingImport
from fedanswer.member.silo.imports import ImportTracker
from fedanswer.member.silo.ledger import LedgerState


def create_documents(start, stop, text="text"):
    return [Document(str(index), text) for index in range(start, stop)]


def record_import(tracker, documents, source="export", commit_token=lambda token: None):
    entries = []
    for batch in create_batches(documents):
        commit_token(token := os.urandom(16))
        entries += tracker.record_batch(token, source, batch.fingerprints, batch.id_digests)
    tracker.finish_import()
    return entries


def lose_imports(*imports):
    tracker = ImportTracker([], ())
    entries = [entry for items in imports for entry in record_import(tracker, items)]
    return entries, ImportTracker(entries, stored_tokens=(), boot_counter=1)


def test_small_import_is_replaced_by_its_documents_in_any_grouping():
    documents = create_documents(0, 10)
    _, tracker = lose_imports(documents, documents)
    record_import(tracker, documents[:0:-1] + create_documents(50, 60))
    record_import(tracker, create_documents(0, 1, "another version"), "update")
    assert tracker.get_missing_imports() == [MissingImport("export", 10)]
    record_import(tracker, documents[:1])
    assert tracker.get_missing_imports() == [MissingImport("update", 1)]
    record_import(tracker, create_documents(0, 1, "another version"))
    assert tracker.is_complete


def test_large_imports_are_replaced_by_their_concatenation_or_a_shuffled_batch():
    first, second, third = (create_documents(*r) for r in ((0, 7000), (7000, 20_000), (-3000, 0)))
    _, tracker = lose_imports(first, second, third)
    record_import(tracker, second + first + third[:-1])
    assert tracker.get_missing_imports() == [MissingImport("export", 3000)]
    record_import(tracker, random.Random(0).sample(third, len(third)))
    assert tracker.is_complete


def test_replacement_survives_a_restart_and_is_itself_required():
    lost, tracker = lose_imports(create_documents(0, 3))
    replacement = record_import(tracker, create_documents(0, 3), "second export")
    required = LedgerState(lost + replacement).get_required_imports()
    assert ImportTracker(required, {replacement[0].token}).is_complete
    assert ImportTracker(required, ()).get_missing_imports() == [MissingImport("export", 3)]


class ModelSilo:
    """A document store, a ledger and a tracker. `exports` holds each source's documents."""

    def __init__(self, exports):
        self.exports, self.ledger, self.boot_counter = exports, LedgerState(), 0
        self.lose_disk()
        for source in exports:
            self.import_sources([source])
        self.expected_texts = self.texts
        self.lose_disk()

    def lose_disk(self):
        self.texts, self.tokens = {}, set()
        self.restart_process()

    def restart_process(self):
        self.boot_counter += 1
        required = self.ledger.get_required_imports()
        self.tracker = ImportTracker(required, self.tokens, self.boot_counter)
        self.named_sources = {missing.source for missing in self.tracker.get_missing_imports()}

    def import_sources(self, sources):
        documents = [document for source in sources for document in self.exports[source]]
        self.texts = self.texts | {document.id: document.text for document in documents}
        for entry in record_import(self.tracker, documents, " ".join(sources), self.tokens.add):
            self.ledger.apply_entry(entry)

    def follow_status(self):
        """An import that was repeated too early is named again in a later round."""
        for _ in self.exports:
            for missing in self.tracker.get_missing_imports():
                self.import_sources([missing.source])


@pytest.mark.parametrize("document_count", [1, 3000, 13_000])
@pytest.mark.parametrize("commands", [[], [["april"], ["march"]], [["april", "march"]] * 2])
def test_lost_imports_in_the_wrong_order_reinstate_no_replaced_text(document_count, commands):
    silo = ModelSilo(
        {name: create_documents(0, document_count, name) for name in ("march", "april")}
    )
    for sources in commands:
        silo.import_sources(sources)
        assert not silo.tracker.is_complete
    for _ in range(2):
        silo.follow_status()
        assert silo.tracker.is_complete
        assert silo.texts == silo.expected_texts
        silo.lose_disk()


@settings(deadline=None, max_examples=500)
@example([{"1"}] * 3, ["bc", "restart", "a", "restart"])
@given(
    st.lists(st.sets(st.sampled_from("123"), min_size=1), min_size=3, max_size=3),
    st.lists(st.text("abc", min_size=1, max_size=3) | st.sampled_from(["restart", "lose"])),
)
def test_recovery_in_any_order_ends_only_with_the_current_texts(id_sets, steps):
    silo = ModelSilo(
        {
            name: [Document(i, name) for i in sorted(ids)]
            for name, ids in zip("abc", id_sets, strict=True)
        }
    )
    for step in steps:
        if step == "restart":
            silo.restart_process()
        elif step == "lose":
            silo.lose_disk()
        elif not silo.tracker.is_complete:
            # An old file that was never named as missing would be an ordinary update.
            silo.import_sources(step if set(step) <= silo.named_sources else "abc")
        assert silo.texts == silo.expected_texts or not silo.tracker.is_complete
    silo.follow_status()
    assert silo.tracker.is_complete
    assert silo.texts == silo.expected_texts


def test_ledger_is_not_current_while_it_lacks_a_committed_batch():
    assert not ImportTracker([], [b"committed before a crash"]).is_ledger_current(set())
    tracker = ImportTracker([], ())
    tracker.add_token(b"own")
    tracker.add_token(b"concurrent")
    assert not tracker.is_ledger_current({b"own"})
    tracker.confirm_tokens({b"concurrent"})
    assert tracker.is_ledger_current({b"own"})

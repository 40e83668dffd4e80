import os
import random

from fedanswer.common.protocol.document import Document
from fedanswer.member.silo.admin.batching import create_batches
from fedanswer.member.silo.admin.messages import MissingImport
from fedanswer.member.silo.imports import ImportTracker
from fedanswer.member.silo.ledger import LedgerState


def create_documents(start, stop, text="text"):
    return [Document(str(index), text) for index in range(start, stop)]


def record_import(tracker, documents, source="export"):
    entries = []
    for batch in create_batches(documents):
        entries += tracker.record_batch(os.urandom(16), source, batch.fingerprints)
    return entries


def lose_imports(*imports):
    entries = [entry for items in imports for entry in record_import(ImportTracker([], ()), items)]
    return entries, ImportTracker(entries, stored_tokens=())


def test_small_import_is_replaced_by_its_documents_in_any_grouping():
    documents = create_documents(0, 10)
    _, tracker = lose_imports(documents, documents)
    record_import(tracker, documents[:0:-1] + create_documents(50, 60))
    record_import(tracker, create_documents(0, 1, "an older version"))
    assert tracker.get_missing_imports() == [MissingImport("export", 10)]
    record_import(tracker, documents[:1])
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
    assert ImportTracker(required, ()).get_missing_imports() == [MissingImport("second export", 3)]


def test_ledger_is_not_current_while_it_lacks_a_committed_batch():
    assert not ImportTracker([], [b"committed before a crash"]).is_ledger_current(set())
    tracker = ImportTracker([], ())
    tracker.add_token(b"own")
    tracker.add_token(b"concurrent")
    assert not tracker.is_ledger_current({b"own"})
    tracker.confirm_tokens({b"concurrent"})
    assert tracker.is_ledger_current({b"own"})

"""A snapshot of many batches commits once, whatever else writes meanwhile."""

import errno
import gc
import weakref
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import count, islice
from random import Random
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import Deletion, Document, Field
from fedanswer.member.importers.identity import identify_by_content
from fedanswer.member.ingest import retraction_watch, session, spool, transaction
from fedanswer.member.ingest.writing import ImportWriter
from fedanswer.member.silo.admin.messages import Retract
from fedanswer.member.silo.admin.server import _RequestHandler
from fedanswer.member.storage import building, merging, staging
from tests.index.support import find_ids
from tests.ingest.test_snapshots import FEED, SNAPSHOT, create_row, create_rows
from tests.silo.machines import Machine, Stores
from tests.support import expect_error, wait_until

Transaction = transaction._Transaction


@pytest.fixture(autouse=True)
def small_batches(monkeypatch):
    monkeypatch.setattr(spool, "MAX_BATCH_DOCUMENTS", 2)


def call_before(monkeypatch, owner, name, callback):
    def call_both(*arguments):
        callback()
        return function(*arguments)

    function = getattr(owner, name)
    monkeypatch.setattr(owner, name, call_both)


def check_ledger(machine):
    """The disk has what the ledger expects, also if a boot compares every version."""
    documents = machine.read_documents()
    machine.collection.add_import_token(b"forces a comparison")
    machine.start_silo()
    assert machine.is_complete and not machine.imports.pending_entries
    assert machine.read_documents() == documents


def test_no_commit_of_a_snapshot_leaves_a_mixture(machine, monkeypatch):
    machine.import_documents("a", create_rows(20), **SNAPSHOT)
    states = [machine.read_texts()]
    for owner, name in (machine.imports, "commit_batch"), (Transaction, "_stage_plan"):
        call_before(monkeypatch, owner, name, lambda: states.append(machine.read_texts()))
    counts = machine.import_documents("a", rows := create_rows(25, "New.")[5:], **SNAPSHOT)
    assert (counts.added_count, counts.updated_count, counts.deleted_count) == (5, 15, 5)
    assert len(states) > 13 and all(state == states[0] for state in states)
    assert machine.read_texts() == {row.id: row.text for row in rows}
    check_ledger(machine)


def test_full_disk_leaves_no_change_and_no_file(machine, monkeypatch):
    def fail_after_five_files():
        if next(numbers) >= 5:
            raise OSError(errno.ENOSPC, "No space left on device")

    machine.import_documents("a", create_rows(20), batch_size=20, **SNAPSHOT)
    texts, numbers = machine.read_texts(), count()
    names = machine.collection.store.builder.list_segments()
    call_before(monkeypatch, building, "write_segment", fail_after_five_files)
    with expect_error("storage_failed"):
        machine.import_documents("a", create_rows(20, "New."), **SNAPSHOT)
    assert machine.read_texts() == texts
    assert machine.collection.store.builder.list_segments() == names
    check_ledger(machine)


def test_failed_snapshot_closes_its_segments(machine, monkeypatch, request):
    """A removed file occupies the disk until it is closed."""

    def take_or_fail(store, segments):
        if len(references) == 2:
            raise OSError(errno.ENOSPC, "No space left on device")
        references.extend(map(weakref.ref, segments))
        take_segments(store, segments)

    def scrub_and_check():
        machine.collection.scrub_files()
        return not any(reference() for reference in references)

    machine.import_documents("a", create_rows(20), batch_size=20, **SNAPSHOT)
    references, take_segments = [], staging.StagedStore.take_segments
    monkeypatch.setattr(staging.StagedStore, "take_segments", take_or_fail)
    gc.disable()
    request.addfinalizer(gc.enable)
    with suppress(FedanswerError):
        machine.import_documents("a", create_rows(20, "New."), **SNAPSHOT)
    assert len(references) == 2
    wait_until(scrub_and_check)


def test_ledger_with_a_part_of_the_entries_expects_none_of_them(machine, monkeypatch, tmp_path):
    machine.import_documents("a", create_rows(20), **SNAPSHOT)
    machine.write_backup(tmp_path / "backup")
    monkeypatch.setattr("fedanswer.member.ingest.tracker.MAX_ENTRY_PAIRS", 3)
    monkeypatch.setattr(machine, "record_imports", lambda: None)
    machine.import_documents("a", create_rows(20, "New."), **SNAPSHOT)
    entries = list(machine.imports.pending_entries)
    last_index = max(i for i, entry in enumerate(entries) if getattr(entry, "pairs", b""))
    machine.imports.pending_entries = type(machine.imports.pending_entries)(entries[:last_index])
    machine.imports.entry_count -= len(entries) - last_index
    Machine.record_imports(machine)
    for directory, expected_text in (None, "New."), (tmp_path / "backup", "A wire."):
        payloads = machine.stores.payloads.copy()
        machine.replace_disk(directory) if directory else machine.start_silo()
        assert machine.is_complete and set(machine.read_texts().values()) == {expected_text}
        assert machine.stores.payloads == payloads


def test_staged_segments_are_merged(machine, monkeypatch):
    def commit_and_count(views, *arguments):
        segment_counts.append(len(views))
        return commit_views(views, *arguments)

    machine.import_documents("a", create_rows(1), **SNAPSHOT)
    store, segment_counts = machine.collection.store, []
    commit_views = store.commit_views
    monkeypatch.setattr(store, "commit_views", commit_and_count)
    monkeypatch.setattr(merging, "MAX_UNMERGED_SEGMENTS", 4)
    machine.import_documents("a", create_rows(15, "Old.") + create_rows(15, "New."), **SNAPSHOT)
    assert segment_counts[0] <= 4
    assert (
        len(find_ids(machine.collection, "new", top_k=20)),
        find_ids(machine.collection, "old"),
    ) == (15, [])


def test_segment_of_another_analyzer_is_not_merged(machine, monkeypatch):
    def write_first_as_other(path, columns, fingerprint):
        write_segment(path, columns, fingerprint if next(numbers) else "other")

    machine.import_documents("a", create_rows(1), **SNAPSHOT)
    numbers, write_segment = count(), building.write_segment
    monkeypatch.setattr(building, "write_segment", write_first_as_other)
    monkeypatch.setattr(merging, "MAX_UNMERGED_SEGMENTS", 4)
    with expect_error("import_failed"):
        machine.import_documents("a", create_rows(30, "New."), **SNAPSHOT)


def test_feed_that_keeps_changing_its_records_waits_for_the_commit(machine, monkeypatch):
    def run_feed():
        rows = [create_row("N0", text=f"Feed {len(imports)}.")]
        is_blocked = machine.imports.commit_lock.locked()
        imports.append(executor.submit(feeder.import_documents, "b", rows, **FEED))
        if not is_blocked:
            imports[-1].result()

    machine.import_documents("a", create_rows(6), **SNAPSHOT)
    imports, feeder = [], Machine(None, None)
    feeder.imports, feeder.record_imports = machine.imports, lambda: None
    monkeypatch.setattr(machine, "record_imports", lambda: None)
    call_before(monkeypatch, Transaction, "_find_conflicts", run_feed)
    with ThreadPoolExecutor(1) as executor:
        assert machine.import_documents("a", create_rows(6, "New."), **SNAPSHOT).updated_count == 6
    assert len(imports) == transaction.MAX_CONCURRENT_ROUNDS + 2
    assert all(each.result().updated_count == 1 for each in imports)
    assert set(machine.read_texts().values()) == {"New.", f"Feed {len(imports) - 1}."}


@pytest.mark.parametrize("method_name", ["_stage_changes", "_resolve_conflicts"])
@pytest.mark.parametrize(("version", "is_kept"), [(b"L4", False), (b"L6", True), (b"N1", True)])
def test_absent_key_that_a_feed_inserts_meanwhile(
    machine, monkeypatch, method_name, version, is_kept
):
    def insert_row():
        if not next(numbers):
            feeder.import_documents("b", [create_row("N1", version, "Reopened.")], **FEED)

    machine.import_documents("a", [create_row("N0", b"L1"), create_row("N1", b"L1")], **SNAPSHOT)
    numbers, feeder = count(), Machine(None, None)
    feeder.imports, feeder.record_imports = machine.imports, lambda: None
    call_before(monkeypatch, Transaction, method_name, insert_row)
    counts = machine.import_documents("a", [create_row("N0", b"L5", "New.")], **SNAPSHOT)
    assert machine.read_texts() == {"N0": "New."} | ({"N1": "Reopened."} if is_kept else {})
    assert (counts.deleted_count, counts.superseded_count) == (not is_kept, is_kept)
    check_ledger(machine)


def test_job_that_keeps_retracting_its_records_waits_for_the_commit(machine, monkeypatch):
    def send_retraction():
        command = Retract([f"N{len(requests)}"])
        requests.append(executor.submit(handler._execute_command, command))
        if machine.imports.admits_retractions.is_set():
            requests[-1].result()

    def retract_documents(document_ids):
        assert machine.imports.admits_retractions.is_set()
        return machine.collection.retract_documents(document_ids)

    machine.import_documents("a", create_rows(20), **SNAPSHOT)
    silo = Mock(imports=machine.imports, collection=machine.collection)
    silo.retract_documents = retract_documents
    requests, handler = [], _RequestHandler(silo, None, None, None, None)
    handler._run_on_loop = lambda result: result
    call_before(monkeypatch, Transaction, "_combine_versions", send_retraction)
    with ThreadPoolExecutor(1) as executor:
        counts = machine.import_documents("a", create_rows(20, "New."), **SNAPSHOT)
    assert counts.retracted_count == transaction.MAX_PREEMPTED_COMMITS == len(requests) - 1
    assert not any(each.result().unknown_ids for each in requests)
    assert machine.read_texts() == {f"N{n}": "New." for n in range(len(requests), 20)}


def test_unrelated_retractions_cause_one_check_of_each_batch(machine, monkeypatch):
    def retract_other_record():
        machine.retract_documents([f"Other-{next(numbers)}"])

    machine.import_documents("a", create_rows(6), **SNAPSHOT)
    check, numbers = Mock(wraps=retraction_watch.BlockCheck), count()
    monkeypatch.setattr(retraction_watch, "BlockCheck", check)
    call_before(monkeypatch, Transaction, "_resolve_conflicts", retract_other_record)
    assert machine.import_documents("a", create_rows(6, "New."), **SNAPSHOT).updated_count == 6
    assert (next(numbers), check.call_count) == (3, 3)


def test_staged_edit_does_not_release_a_new_possible_copy(machine, monkeypatch):
    machine.import_documents("a", [create_row("N0", is_restricted=True)], **SNAPSHOT)
    withhold_copy, states = partial(machine.imports.withhold_copies, {"N0"}), []
    call_before(monkeypatch, Transaction, "_combine_versions", withhold_copy)
    call_before(
        monkeypatch, ImportWriter, "finish_commit", lambda: states.append(machine.read_texts())
    )
    machine.import_documents("a", [create_row("N0", text="New.")], **SNAPSHOT)
    assert states and not any(states)
    assert machine.read_documents()["N0"].text == "New."


def test_earlier_row_that_changes_meanwhile_is_still_replaced_by_its_key(machine, monkeypatch):
    def restrict_row():
        if not next(numbers):
            machine.collection.add_documents([replace(earlier_row, is_restricted=True)])

    machine.import_documents("a", create_rows(1), **SNAPSHOT)
    earlier_row, numbers = Document(f"row-{0:024}", "Earlier."), count()
    machine.collection.add_documents([earlier_row])
    call_before(monkeypatch, Transaction, "_resolve_conflicts", restrict_row)
    machine.import_documents("a", create_rows(2, "Earlier.")[1:], **SNAPSHOT)
    assert machine.read_documents().keys() == {"N1"}


def create_change(random, step):
    """A row without a key may have the text of another source's row, or of a stored key."""
    number, version = random.randrange(12), b"N%03d" % random.randrange(step, step + 3)
    is_restricted = step > 0 and random.random() < 0.2
    if random.random() < 0.4:
        text = random.choice(
            [f"Ann Lee disputed wire {number % 4}.", f"First {number}."][: step + 1]
        )
        fields = (Field("Account", "48392011"),) * (random.random() < 0.3)
        return identify_by_content(Document("-", text, is_restricted=is_restricted, fields=fields))
    if random.random() < 0.15:
        return Deletion(f"{number}", version)
    return create_row(
        f"{number}",
        version,
        f"Edit {random.randrange(3)} of {number}.",
        is_restricted=is_restricted,
    )


def create_keyless_rows(random, row_count):
    changes = (create_change(random, 0) for _ in count())
    return list(islice((item for item in changes if item.id.startswith("row-")), row_count))


def run_interleaving(directory, seed, monkeypatch, is_concurrent):
    """The other writes fall between the transaction's rounds, or else all precede it."""

    def run_writes(step):
        while writes and writes[0][0] <= step:
            _, rows, retracted_ids = writes.pop(0)
            feeder.import_documents("b", rows, **FEED)
            feeder.retract_documents(retracted_ids)

    random, machine = Random(seed), Machine(directory, Stores())
    machine.start_silo()
    legacy_rows = enumerate(create_keyless_rows(random, 4))
    machine.collection.add_documents([Document(f"row-{n:024}", d.text) for n, d in legacy_rows])
    machine.import_documents("c", create_keyless_rows(random, 4), source="other", mode="append")
    rows = [create_row(f"{n}", b"N000", f"First {n}.") for n in range(0, 16, 2)]
    machine.import_documents("a", rows, **SNAPSHOT)
    ids, writes = sorted(machine.read_documents()) + [f"{n}" for n in range(12)], []
    for step in range(4):
        rows = [
            create_change(random, 1) for _ in range(3 * (step < transaction.MAX_CONCURRENT_ROUNDS))
        ]
        rows = [row for row in rows if not row.id.startswith("row-")]
        writes.append((step, rows, random.sample(ids, random.randrange(3))))
    feeder, steps = Machine(None, machine.stores), count()
    feeder.imports, feeder.collection = machine.imports, machine.collection
    feeder.record_imports = lambda: None
    with monkeypatch.context() as patch:
        if is_concurrent:
            call_before(patch, Transaction, "_resolve_conflicts", lambda: run_writes(next(steps)))
            call_before(patch, Transaction, "_combine_versions", lambda: run_writes(next(steps)))
        else:
            patch.setattr(spool, "MAX_BATCH_DOCUMENTS", 1000)
            call_before(patch, session, "write_transaction", lambda: run_writes(3))
        rows = [create_change(random, 1) for _ in range(20)]
        options = {"max_deleted_percent": 100, "confirms_new_rows": True}
        patch.setattr(session.ImportSession, "_check_unadopted_rows", lambda self: None)
        counts = machine.import_documents("a", rows, batch_size=20, **options, **SNAPSHOT)
    assert not writes
    documents = machine.read_documents()
    check_ledger(machine)
    machine.stop_silo()
    return counts, documents


@pytest.mark.parametrize("seed", range(12))
def test_result_equals_one_batch_after_the_concurrent_writes(tmp_path, monkeypatch, seed):
    expected = run_interleaving(tmp_path / "serial", seed, monkeypatch, is_concurrent=False)
    assert (
        run_interleaving(tmp_path / "concurrent", seed, monkeypatch, is_concurrent=True) == expected
    )

"""What a Sender and a Replica exchange, without a socket or a cluster."""

import errno
import os
import random
import shutil
import stat
import tempfile
from contextlib import closing, contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from fedanswer.common.config import write_file
from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.protocol.proposals import Approval
from fedanswer.common.replication.streams import RecordKey
from fedanswer.member.silo.admin import issued_credentials
from fedanswer.member.silo.config import Disclosures
from fedanswer.member.silo.controls import PAUSE, Controls
from fedanswer.member.silo.ledger.controls import merge_controls
from fedanswer.member.silo.ledger.entries import LedgerState
from fedanswer.member.silo.ledger.tickets import create_owner_ticket
from fedanswer.member.silo.locks import ServingLock
from fedanswer.member.silo.record_log import RecordLog, list_log_files, locate_records
from fedanswer.member.silo.standby import approvals, client, file_stamps, messages
from fedanswer.member.silo.standby import sender as sender_module
from fedanswer.member.silo.standby.pair import Pair
from fedanswer.member.silo.standby.replica import Replica
from fedanswer.member.silo.standby.sender import Sender, Upload
from fedanswer.member.silo.standby.ticket_file import get_ticket_path
from fedanswer.member.silo.standby.trust_files import list_trust_digests
from fedanswer.member.silo.trust import TrustDirectory
from fedanswer.member.silo.upgrade import prepare_upgrade, upgrade_store
from fedanswer.member.storage.building import SegmentBuilder
from fedanswer.member.storage.catalog import CATALOG_NAME
from fedanswer.member.storage.merging import Merger
from tests.index.support import open_collection
from tests.silo.test_control_merging import synchronize_controls
from tests.silo.test_standby_replica import create_config
from tests.support import expect_error


class ReplicaChannel:
    """Stands for both channels. With `link_version` 7, it has no field that 0.5.0 lacks."""

    def __init__(self, replica, link_version):
        self.replica, self.link_version, self.sent_bytes = replica, link_version, 0
        self.connection = self.close = mock.Mock()

    def call_peer(self, message, result_type=None):
        self.sent_bytes += len(encoded := encode_message(message))
        match message := decode_message(encoded, messages.Opening | messages.Transfer):
            case messages.OpenSession():
                result = True
            case messages.OpenTransfer():
                result = self.replica.list_inventory()
                if self.link_version == 7:
                    result = {"files": result.files, "log_sizes": result.log_sizes}
            case messages.ReviewStandby():
                result = messages.Review(
                    "", self.replica.list_trust_differences(message.trust_digest)
                )
            case _:
                result = self.replica.apply_transfer(message)
        return decode_message(encode_message(result), result_type)


@pytest.fixture
def configs(tmp_path):
    configs = [create_config(tmp_path / name) for name in ("active", "standby")]
    configs[1].data_directory.mkdir(exist_ok=True)
    get_ticket_path(configs[1]).touch()
    return configs


def open_session(configs, store=None, link_version=8, minimum_link_version=0):
    channel = ReplicaChannel(Replica(configs[1]), link_version)
    chain = mock.Mock(signed_policies=[])
    chain.current.minimum_link_version = minimum_link_version
    with mock.patch.object(Sender, "_connect", return_value=channel):
        sender = Sender(configs[0], store, chain, b"")
    sender.copy_inventory()
    sender.copy_logs(lambda _: None)
    return sender, channel


def write_log_file(directory, payloads):
    with closing(RecordLog(directory)) as log:
        log.append_records(payloads)
    return list_log_files(directory)[-1]


def read_logs(config):
    paths = config.data_directory.rglob("*.records")
    return {path.name: list(locate_records(path.read_bytes())) for path in paths}


@pytest.mark.parametrize("seed", range(30))
def test_both_disks_get_each_record_that_is_intact_on_either(configs, seed):
    generator = random.Random(seed)
    for directory in (configs[0].release_log_directory, configs[0].thread_directory) * 2:
        write_log_file(directory, [generator.randbytes(50) + b"." for _ in range(6)])
    shutil.copytree(configs[0].data_directory, configs[1].data_directory, dirs_exist_ok=True)
    expected = read_logs(configs[0])
    for path in sorted(configs[0].data_directory.rglob("*.records")):
        paths = [c.data_directory / path.relative_to(configs[0].data_directory) for c in configs]
        generator.shuffle(paths)
        if generator.random() < 0.2:
            paths[0].unlink()
            continue
        contents = [bytearray(each.read_bytes()) for each in paths]
        for offset, payload in expected[path.name]:
            content, damage = generator.choice(contents), generator.choice(["bit", "hole", ""])
            if damage == "bit":
                content[offset + generator.randrange(len(payload))] ^= 1
            elif damage == "hole":
                content[offset : offset + 12 + len(payload)] = bytes(12 + len(payload))
        for each, content in zip(paths, contents, strict=True):
            each.write_bytes(content)
    open_session(configs)
    assert read_logs(configs[0]) == read_logs(configs[1]) == expected


@pytest.mark.parametrize("link_version", [7, 8])
def test_archived_release_files_do_not_return_but_older_ones_do(configs, link_version):
    older = write_log_file(configs[1].release_log_directory, [b"older"])
    archived, kept = (write_log_file(configs[0].release_log_directory, [b"a"]) for _ in range(2))
    open_session(configs, link_version=link_version)
    assert read_logs(configs[0]).keys() == {older.name, archived.name, kept.name}
    for path in (older, archived):
        (configs[0].release_log_directory / path.name).unlink()
    open_session(configs, link_version=link_version)
    assert read_logs(configs[0]).keys() == {kept.name}


@pytest.mark.parametrize(("link_version", "minimum"), [(7, 7), (7, 8), (8, 8)])
def test_standby_that_the_policy_excludes_is_not_in_sync(configs, link_version, minimum):
    sender, _ = open_session(configs, None, link_version, minimum)
    expected = "needs an upgrade, since the policy has minimum_link_version=8"
    assert sender.review_standby() == (expected if link_version < minimum else "")


def test_record_is_never_written_after_a_hole(configs):
    replica, name = Replica(configs[1]), "releases/1.records"
    replica.write_records(messages.WriteRecords(name, [(0, b"first")]))
    (configs[1].data_directory / name).unlink()
    with expect_error("storage_failed"):
        replica.write_records(messages.WriteRecords(name, [(17, b"second")]))
    with expect_error("storage_failed"):
        replica.check_files()


@pytest.mark.parametrize("seed", range(10))
def test_log_that_the_disk_alters_without_a_write_is_repaired(configs, monkeypatch, seed):
    monkeypatch.setattr(file_stamps, "read_stamp", lambda _: (1, 1, 1))
    monkeypatch.setattr(sender_module, "MAX_MESSAGE_BYTES", 100)
    generator = random.Random(seed)
    payloads = [generator.randbytes(50) + b"." for _ in range(6)]
    write_log_file(configs[0].thread_directory, payloads)
    sender, _ = open_session(configs)
    with closing(RecordLog(configs[0].release_log_directory)) as log:
        log.replicate_records = sender.send_records
        log.append_records(payloads)
        for path in configs[1].data_directory.rglob("*.records"):
            content = bytearray(path.read_bytes())
            content[generator.randrange(len(content))] ^= 1
            path.write_bytes(content)
        for _ in range(8):  # Each file has four ranges.
            sender.scrub_log_range()
    assert read_logs(configs[1]) == read_logs(configs[0])


def test_scrub_keeps_the_standbys_record_and_sends_a_damaged_file_once(configs):
    path = write_log_file(configs[0].release_log_directory, [b"first", bytes(range(256)) * 40])
    sender, channel = open_session(configs)
    expected, channel.sent_bytes = read_logs(configs[1]), 0
    path.write_bytes(path.read_bytes().replace(b"first", b"FIRST"))
    for _ in range(5):
        sender.scrub_log_range()
    assert read_logs(configs[1]) == expected
    assert 10_000 < channel.sent_bytes < 20_000


@pytest.mark.parametrize("link_version", [7, 8])
def test_commit_sends_only_the_changed_pages_of_the_catalog(configs, link_version):
    path = configs[1].collection_directory / CATALOG_NAME
    with open_collection(configs[0].collection_directory) as collection:
        for number in range(300):
            collection.add_import_token(number.to_bytes(2) * 400)
        sender, channel = open_session(configs, collection.store, link_version)
        sender.copy_state(None)
        for number in range(3):
            channel.sent_bytes = 0
            collection.add_documents([Document(str(number), "A wire.")], bytes([number]) * 9)
            sender.copy_state(None)
            assert (channel.sent_bytes < path.stat().st_size / 4) == (link_version == 8)
    expected = path.read_bytes()
    path.write_bytes(expected[:-1])
    with expect_error("storage_failed"):
        channel.replica.check_files()
    channel.replica.repair_catalog()
    with open_collection(configs[1].collection_directory) as collection:
        assert collection.get_statistics().document_count == 3
        assert len(collection.get_import_tokens()) == 303


@pytest.mark.parametrize("is_committed", [True, False])
def test_no_commit_waits_for_the_output_of_a_merge(configs, monkeypatch, is_committed):
    monkeypatch.setattr(sender_module, "MAX_MESSAGE_BYTES", 8192)
    monkeypatch.setattr(Merger, "_run_merges", lambda _: None)

    @contextmanager
    def upload_outputs(segments):
        sender.uploads.append(upload := Upload(segments[0].path, segments[0].content))
        while not upload.is_sent:
            sender.copy_upload_chunk()
            collection.add_import_token(upload.sent_size.to_bytes(4))
            sender.copy_state(None)
        try:
            if not is_committed:
                raise OSError
            yield
        finally:
            upload.has_ended = True

    with open_collection(configs[0].collection_directory) as collection:
        collection.add_documents([Document(str(n), f"Wire {n} was late.") for n in range(2000)])
        collection.retract_documents(["0"])
        sender, channel = open_session(configs, collection.store)
        sender.copy_state(None)
        collection.store.upload_outputs = upload_outputs
        with suppress(FedanswerError):
            collection.compact()
        channel.sent_bytes = 0
        sender.copy_state(None)
        assert channel.sent_bytes < collection.get_statistics().disk_bytes / 4
    names = [{path.name for path in c.collection_directory.glob("segments/*")} for c in configs]
    assert names[0] == names[1]
    assert not any(configs[1].data_directory.glob("incoming/*"))


def test_preparation_covers_every_segment_that_the_silo_could_not_search(configs):
    disclosure = Disclosures(sar="exclude", withhold_phrases=("Heron",))
    config = msgspec.structs.replace(configs[0], disclosure=disclosure)
    with open_collection(config.collection_directory) as collection:
        collection.add_documents([Document("1", "A wire."), Document("2", "Project Heron.")])
        collection.add_documents([Document("1", "A late wire.")])
        collection.compact()
        expected_times = list_arrival_times(collection)
    assert prepare_upgrade(config, 1).analyzed_count == 2
    options = {"excluded_types": disclosure.excluded_types, "rules": disclosure.rules}
    with (
        mock.patch.object(SegmentBuilder, "build_segment", side_effect=AssertionError),
        open_collection(
            config.collection_directory, upgrade_store=partial(upgrade_store, config), **options
        ) as collection,
    ):
        assert list_arrival_times(collection) == expected_times


def list_arrival_times(collection):
    segments = [view.segment for view in collection.store.snapshot.views]
    return sorted(
        pair for s in segments for pair in zip(s.arrival_times, s.inherited_times, strict=True)
    )


def test_trust_files_are_merged_and_the_store_loss_is_mirrored(configs):
    directories = [config.trust_directory for config in configs]
    contents = {2: "1", 3: "2", 5: "{"}, {3: "0", 4: "3", 5: "4"}  # By policy version.
    for directory, files in zip(directories, contents, strict=True):
        for version, content in files.items():
            (directory / f"approval-{version}.json").write_text(content)
    (directories[1] / "store-loss").touch()
    open_session(configs)[0].review_standby()
    for directory in directories:
        names = list_trust_digests(directory)
        assert [(directory / name).read_text() for name in names] == ["1", "2", "3", "4"]


def deny_access(monkeypatch, denied_path):
    """Root, which runs the tests, ignores file modes."""

    def guard(function):
        def call_guarded(*arguments, **options):
            if denied_path in (*arguments, options.get("dir")):
                raise PermissionError(errno.EACCES, "Permission denied")
            return function(*arguments, **options)

        return call_guarded

    monkeypatch.setattr(Path, "read_bytes", guard(Path.read_bytes))
    monkeypatch.setattr(tempfile, "mkstemp", guard(tempfile.mkstemp))


@pytest.mark.parametrize("source_index", range(2))
@pytest.mark.parametrize("is_readable", [False, True])
def test_trust_file_of_another_user_is_reported_and_ends_no_session(
    configs, monkeypatch, source_index, is_readable
):
    source, target = (configs[each].trust_directory for each in (source_index, 1 - source_index))
    for name in ("issued/ab.json", "revocations/001"):
        write_file(source / name, b"1")
    sender, _ = open_session(configs)
    with monkeypatch.context() as patch:
        deny_access(patch, target / "issued" if is_readable else source / "issued/ab.json")
        assert "must belong to the silo's user" in sender.review_standby()
    assert list(list_trust_digests(target)) == ["revocations/001"]
    assert not sender.review_standby()
    assert (target / "issued/ab.json").read_bytes() == b"1"


@pytest.mark.parametrize("index", range(2))
def test_unreadable_trust_file_that_both_machines_have_is_no_problem(configs, monkeypatch, index):
    for config in configs:
        write_file(config.trust_directory / "issued/ab.json", b"1")
    deny_access(monkeypatch, configs[index].trust_directory / "issued/ab.json")
    assert not open_session(configs)[0].review_standby()


@pytest.mark.parametrize("index", range(2))
def test_administrators_copy_of_a_trust_file_is_ignored(configs, index):
    write_file(configs[index].trust_directory / "approval-2 (copy).json", b"1")
    assert not open_session(configs)[0].review_standby()
    assert not list(configs[1 - index].trust_directory.glob("approval-*"))


@pytest.mark.skipif(os.geteuid() != 0, reason="Changing an owner needs root")
def test_record_of_a_profile_that_root_issues_is_accessible_to_the_silos_user(configs):
    os.chown(directory := configs[0].trust_directory, 1234, -1)
    with mock.patch.object(issued_credentials, "flush_pair_state"):
        credential = msgspec.defstruct("Credential", ["public_key"])(b"\xab")
        issued_credentials.record_credential(configs[0], credential)
    assert (directory / "issued").stat().st_uid == 1234
    assert (directory / "issued/ab.json").stat().st_mode & stat.S_IROTH


@pytest.mark.parametrize("fault", ["controls.json", "ledger-mark.json", "read_bytes", "stat"])
def test_failure_of_the_active_trust_directory_ends_no_session(configs, monkeypatch, fault):
    active, standby = (TrustDirectory(config.trust_directory) for config in configs)
    active.set_control(PAUSE, True)
    active.write_mark(mark := RecordKey(b"stream", 7))
    (directory := configs[0].trust_directory).joinpath("approval-2.json").write_text("1")
    sender, _ = open_session(configs, mock.Mock(**{"export_state.return_value": None}))
    sender.copy_state(None)
    sender.review_standby()
    if fault.endswith(".json"):
        (directory / fault).write_text("damaged")
    else:
        original = getattr(Path, fault)

        def call_failing(path, **options):
            if path.is_relative_to(directory):
                raise OSError(errno.EIO, "Input/output error")
            return original(path, **options)

        (directory / "approval-2.json").write_text("22")  # Its digest is not cached.
        monkeypatch.setattr(Path, fault, call_failing)
    sender.copy_state(None)
    assert not sender.review_standby()
    assert standby.read_controls().is_paused and standby.read_mark() == mark
    assert (configs[1].trust_directory / "approval-2.json").read_text() == "1"


def test_lock_of_its_own_ending_boot_does_not_stop_the_standbys_trust_updates(configs):
    with closing(ServingLock(configs[1].trust_directory)) as lock:
        lock.acquire()
        replica = Replica(configs[1])
    assert replica.list_trust_differences(b"another digest") is not None


@pytest.mark.parametrize("seed", range(100))
def test_standby_that_copies_the_controls_at_any_moment_takes_over_with_the_ledgers(seed):
    generator, state = random.Random(seed), LedgerState()
    active, standby = Controls(), Controls()

    def copy_controls():
        if generator.random() < 0.4:  # A process of link version 7 sends its pending changes.
            copied = generator.choice([active, active.copy_for_standby()])
            standby.follow_active(msgspec.msgpack.decode(encode_message(copied), type=Controls))

    for _ in range(10):
        active.change_control(generator.choice([PAUSE, "block/birch"]), generator.random() < 0.5)
        copy_controls()
        for entry in merge_controls(active, state, "bank-0"):
            state.apply_entry(entry)
        copy_controls()
        active.confirm_changes(dict(active.pending))
        copy_controls()
    synchronize_controls(standby, state)
    assert (standby.is_paused, standby.blocked_members) == (
        active.is_paused,
        active.blocked_members,
    )


def test_switch_over_waits_for_an_index_that_takes_hours(configs, monkeypatch):
    now_s, report_wait = 0, mock.Mock()
    config = replace(configs[0], replication_address="source", peer_address="target")
    roles = {"source": "active", "target": "passive"}

    def advance_time(_):
        nonlocal now_s
        now_s += 60

    def call_process(_, address, request, *__):
        problem = messages.PREPARING_PROBLEM if now_s < 7200 else ""
        if isinstance(request, messages.GetPairStatus):
            return messages.PairStatus(roles[address], problem)
        assert not problem
        roles.update(source="passive", target="active")
        return ""

    monkeypatch.setattr(client, "time", mock.Mock(monotonic=lambda: now_s, sleep=advance_time))
    monkeypatch.setattr(client, "_call_process", call_process)
    assert client.switch_over(config, report_wait=report_wait) == "target"
    report_wait.assert_called_once()


@pytest.mark.parametrize("role", ["active", "passive"])
def test_pair_of_link_version_7_signs_on_its_active_machine(configs, monkeypatch, role):
    def call_process(_, __, request, *___):
        if not isinstance(request, messages.GetPairStatus):
            raise FedanswerError("unavailable", "The request is unknown")
        return messages.PairStatus(role, "")

    monkeypatch.setattr(client, "_call_process", call_process)
    config = replace(configs[0], replication_address="own", peer_address="peer", service_id="0")
    request = messages.StoreApproval(3, Approval("birch", bytes(64), None), False)
    with nullcontext() if role == "active" else expect_error("unavailable"):
        approvals.record_approval(config, request)
    assert (config.trust_directory / request.file_name).exists() == (role == "active")


def test_former_active_process_discards_the_counts_that_its_peer_lacks(configs):
    directories = [each.ledger_directory / "accounts" / "1" for each in configs]
    write_log_file(directories[0], [b"confirmed"])
    write_log_file(directories[1], [b"superseded"])
    expected, pair = read_logs(configs[0]), mock.MagicMock(_config=configs[1], _session=None)
    pair._ticket, pair._is_forced = create_owner_ticket(b"1"), False
    with pytest.raises(ConnectionError):
        channel = mock.Mock(**{"receive_message.side_effect": ConnectionError})
        Pair._serve_session(pair, channel, messages.OpenSession(b"2", b""))
    open_session(configs)
    assert read_logs(configs[0]) == read_logs(configs[1]) == expected

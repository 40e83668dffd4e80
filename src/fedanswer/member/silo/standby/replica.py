"""The passive process's disk. It holds one commit of the active process's document store."""

import os
from contextlib import suppress
from pathlib import Path

from fedanswer.common.config import (
    PRIVATE_MODE,
    create_directory,
    read_json,
    sync_directory,
    write_json,
)
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.errors import FedanswerError, ProtocolError
from fedanswer.common.protocol.policy import SignedPolicy
from fedanswer.common.replication.streams import RecordKey
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.key_rotation import activate_next_keys
from fedanswer.member.silo.ledger.account_log import remove_old_days
from fedanswer.member.silo.ledger.files import SEGMENT_SUFFIX, LedgerReader
from fedanswer.member.silo.ledger.tickets import EMPTY_DISK_TICKET, create_owner_ticket
from fedanswer.member.silo.standby import messages
from fedanswer.member.silo.standby.loaded_segments import LoadedSegments
from fedanswer.member.silo.standby.log_files import (
    list_log_sizes,
    read_record_groups,
    write_records,
)
from fedanswer.member.silo.trust import TrustDirectory
from fedanswer.member.storage.building import SEGMENT_DIRECTORY_NAME
from fedanswer.member.storage.catalog import replace_catalog
from fedanswer.member.storage.retractions import RETRACTION_DIRECTORY_NAME, read_run_checksum


def _get_ticket_path(config: SiloConfig) -> Path:
    return config.data_directory / "ticket.json"


def read_ticket(config: SiloConfig) -> RecordKey:
    """A disk that has served without a peer has the ticket of its last boot."""
    if (path := _get_ticket_path(config)).exists():
        with suppress(FedanswerError):
            return read_json(path, RecordKey)
        return EMPTY_DISK_TICKET
    records = LedgerReader(
        config.ledger_directory, TrustDirectory(config.trust_directory)
    ).read_log()
    return create_owner_ticket(records[-1][0].stream) if records else EMPTY_DISK_TICKET


def has_ticket_file(config: SiloConfig) -> bool:
    """False once the disk of a boot in a pair was emptied, or cannot be read."""
    try:
        return _get_ticket_path(config).exists()
    except OSError:
        return False


def write_ticket(config: SiloConfig, ticket: RecordKey) -> None:
    write_json(_get_ticket_path(config), ticket)


def remove_ticket(config: SiloConfig) -> None:
    """Call this before a boot without a peer, after which the ticket would be outdated."""
    with suppress(OSError):
        _get_ticket_path(config).unlink()


class Replica:
    """Applies the transfers of one session. Methods block, and raise OSError or FedanswerError."""

    def __init__(self, config: SiloConfig, segments: LoadedSegments | None = None) -> None:
        self._segments = segments or LoadedSegments(config)
        self._config = config
        self._trust = TrustDirectory(config.trust_directory)
        self._segment_directory = config.collection_directory / SEGMENT_DIRECTORY_NAME
        self._run_directory = config.collection_directory / RETRACTION_DIRECTORY_NAME
        self._staging_directory = config.data_directory / "incoming"
        self._staged: dict[Path, Path] = {}  # By destination.
        self._files: dict[str, bytes] = {}  # Of the document store.

    def list_inventory(self) -> messages.Inventory:
        """Call this first. It verifies every segment, so that a damaged one is sent again."""
        self._segments.retain_segments(())
        load_segment = self._segments.load_segment
        for path in list(self._staging_directory.glob("*")):  # An interrupted catch-up resumes.
            destination = self._segment_directory / path.name.rpartition("+")[2]
            if path == self._get_staged_path(destination) and load_segment(path, destination.name):
                self._staged[destination] = path
            else:
                path.unlink()
        config, trust = self._config, self._trust
        stored_paths = set(self._segment_directory.glob("*")) - self._staged.keys()
        paths = {path: b"" for path in stored_paths if load_segment(path, path.name)}
        paths |= {path: read_run_checksum(path) for path in self._run_directory.glob("*.run")}
        self._files = {self._get_name(path): version for path, version in paths.items()}
        digests = LedgerReader(config.ledger_directory, trust).list_segments()
        names = (config.ledger_directory / f"{each.hex()}{SEGMENT_SUFFIX}" for each in digests)
        files = self._files | dict.fromkeys(map(self._get_name, [*names, *self._staged]), b"")
        return messages.Inventory(files, list_log_sizes(config))

    def apply_transfer(self, transfer: messages.Transfer) -> object:
        """Return the result that the class of `transfer` names."""
        directory = self._config.data_directory
        match transfer:
            case messages.WriteRecords(path, records):
                write_records(directory / path, records)
                if (log_directory := (directory / path).parent).name.isdecimal():
                    remove_old_days(log_directory.parent, int(log_directory.name))
            case messages.ReadRecords(path, offset):
                return next(read_record_groups(directory / path, offset), [])
            case messages.WriteChunk():
                self._write_chunk(transfer)
            case messages.Commit():
                self._commit_files(transfer.documents)
                self._commit_trust(transfer)
        return None

    def check_files(self) -> None:
        """Raise if the disk was emptied or a segment modified, so that the session starts again."""
        self._segments.check_files()
        for path in map(self._config.data_directory.joinpath, self._files):
            path.stat()
        _get_ticket_path(self._config).stat()

    def _get_name(self, path: Path) -> str:
        return str(path.relative_to(self._config.data_directory))

    def _get_staged_path(self, destination: Path) -> Path:
        return self._staging_directory / self._get_name(destination).replace("/", "+")

    def _write_chunk(self, chunk: messages.WriteChunk) -> None:
        create_directory(self._staging_directory, 0o700)
        destination = self._config.data_directory / chunk.path
        path = self._get_staged_path(destination)
        flags = os.O_WRONLY | os.O_CREAT | (0 if chunk.offset else os.O_TRUNC)
        with os.fdopen(os.open(path, flags, PRIVATE_MODE), "wb") as file:
            file.seek(chunk.offset)
            file.write(chunk.content)
            file.flush()
            os.fdatasync(file)  # One sync of a whole large file could exceed the peer's timeout.
        if chunk.is_last:
            is_segment = destination.parent == self._segment_directory
            if is_segment and not self._segments.load_segment(path, destination.name):
                raise ProtocolError("corrupt_segment", f"The peer sent a damaged {chunk.path}")
            self._staged[destination] = path

    def _commit_files(self, documents: messages.Documents | None) -> None:
        """Runs of two machines must never be mixed, and no catalog may name a missing segment."""
        directory = self._config.collection_directory
        if documents:
            create_directory(directory, 0o700)
            kept_names = {name for name, _ in self._files.items() & documents.files.items()}
            self._remove_files(self._run_directory, kept_names)
        for parent in (parents := {destination.parent for destination in self._staged}):
            create_directory(parent, 0o700)
        while self._staged:
            destination, path = self._staged.popitem()
            path.replace(destination)
        for parent in parents:
            sync_directory(parent)
        if documents:
            replace_catalog(directory, documents.catalog)
            self._remove_files(self._segment_directory, set(documents.files))
            self._files = documents.files
            self._segments.retain_segments({Path(name).name for name in documents.files})

    def _remove_files(self, directory: Path, kept_names: set[str]) -> None:
        for path in directory.glob("*"):
            if self._get_name(path) not in kept_names:
                path.unlink()

    def _commit_policies(self, policies: list[SignedPolicy]) -> None:
        """Verify only the new ones, and spare the takeover that work."""
        config = self._config
        keys = PrivateKeys.read(config.key_file)
        chain = self._trust.read_chain(config.get_service_id(), keys)
        if len(policies) > chain.version:
            chain.extend(policies)
            self._trust.write_chain(chain)
            self._trust.read_chain(config.get_service_id(), keys)
        keys = activate_next_keys(config, chain.current) or keys
        member = chain.current.members_by_name.get(config.member)
        if member and member.signing_key != keys.signing_key:  # No store would accept a takeover.
            message = f"Policy version={chain.version} does not list key_file={config.key_file}"
            raise FedanswerError("invalid_config", f"{message}; copy that of the active silo")

    def _commit_trust(self, commit: messages.Commit) -> None:
        trust = self._trust
        if commit.policies:
            self._commit_policies(commit.policies)
        if commit.controls:
            with trust.edit_controls() as controls:
                controls.restore_from(commit.controls)
        if commit.saved_ranges and commit.saved_ranges != trust.read_saved_ranges():
            trust.write_saved_ranges(commit.saved_ranges)
        if commit.mark:
            trust.write_mark(commit.mark)

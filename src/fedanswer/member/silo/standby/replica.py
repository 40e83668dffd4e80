"""The passive process's disk. It holds one commit of the active process's document store."""

import math
import os
import shutil
import time
from contextlib import suppress
from pathlib import Path

from fedanswer.common.config import (
    PRIVATE_MODE,
    create_directory,
    sync_directory,
)
from fedanswer.common.errors import ProtocolError
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.ledger.account_log import (
    ACCOUNT_DIRECTORY_NAME,
    list_old_days,
    remove_old_days,
)
from fedanswer.member.silo.ledger.files import SEGMENT_SUFFIX, LedgerReader
from fedanswer.member.silo.standby import messages
from fedanswer.member.silo.standby.file_stamps import (
    FileStamps,
    compute_file_digest,
    compute_range_digest,
)
from fedanswer.member.silo.standby.loaded_segments import LoadedSegments
from fedanswer.member.silo.standby.log_files import (
    list_log_sizes,
    read_record_groups,
    write_records,
)
from fedanswer.member.silo.standby.ticket_file import get_ticket_path
from fedanswer.member.silo.standby.trust_replica import TrustReplica
from fedanswer.member.silo.trust import TrustDirectory
from fedanswer.member.storage.building import SEGMENT_DIRECTORY_NAME
from fedanswer.member.storage.catalog import CATALOG_NAME, replace_catalog
from fedanswer.member.storage.retractions import RETRACTION_DIRECTORY_NAME, read_run_checksum

STAGING_DIRECTORY_NAME = "incoming"
CHECK_INTERVAL_S = 0.5


def remove_staged_files(config: SiloConfig) -> None:
    shutil.rmtree(config.data_directory / STAGING_DIRECTORY_NAME, ignore_errors=True)


def remove_account_logs(config: SiloConfig) -> None:
    """A superseded boot's last counts would change the usage at the next takeover.

    The active process sends the logs that its own budgets include.
    """
    shutil.rmtree(config.ledger_directory / ACCOUNT_DIRECTORY_NAME, ignore_errors=True)


class Replica:
    """Applies the transfers of one session. Methods block, and raise OSError or FedanswerError.

    One thread may call `write_records` while another calls the other methods.
    """

    def __init__(self, config: SiloConfig, segments: LoadedSegments | None = None) -> None:
        self._segments = segments or LoadedSegments(config)
        self._config = config
        self._trust = TrustReplica(config)
        self._stamps = FileStamps()
        self._checked_at_s = -math.inf
        self._catalog = bytearray()
        self._segment_directory = config.collection_directory / SEGMENT_DIRECTORY_NAME
        self._run_directory = config.collection_directory / RETRACTION_DIRECTORY_NAME
        self._staging_directory = config.data_directory / STAGING_DIRECTORY_NAME
        self._staged: dict[Path, Path] = {}  # By destination.
        self._uncommitted: set[Path] = set()  # Destinations that await a Commit that names them.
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
        config, trust = self._config, TrustDirectory(self._config.trust_directory)
        stored_paths = set(self._segment_directory.glob("*")) - self._staged.keys()
        paths = {path: b"" for path in stored_paths if load_segment(path, path.name)}
        paths |= {path: read_run_checksum(path) for path in self._run_directory.glob("*.run")}
        self._files = {self._get_name(path): version for path, version in paths.items()}
        ledger = LedgerReader(config.ledger_directory, trust)
        digests = (each for each in ledger.list_segments() if ledger.read_segments([each]))
        names = [config.ledger_directory / f"{each.hex()}{SEGMENT_SUFFIX}" for each in digests]
        self._stamps.track_files(names)
        files = self._files | dict.fromkeys(map(self._get_name, [*names, *self._staged]), b"")
        log_sizes, log_digests = list_log_sizes(config), {}
        for name in log_sizes:
            with self._stamps.track_file(path := config.data_directory / name):
                log_digests[name] = compute_file_digest(path)
        return messages.Inventory(files, log_sizes, log_digests, messages.DIGEST_LINK_VERSION)

    def write_records(self, transfer: messages.WriteRecords) -> None:
        with self._stamps.track_file(path := self._config.data_directory / transfer.path):
            write_records(path, transfer.records)
        if path.parent.name.isdecimal():
            directory, day = path.parents[1], int(path.parent.name)
            for day_directory in list_old_days(directory, day):
                for old_path in day_directory.glob("*"):
                    self._stamps.untrack_file(old_path)
            remove_old_days(directory, day)

    def list_trust_differences(self, peer_digest: bytes) -> dict[str, bytes] | None:
        return self._trust.list_differing_files(peer_digest)

    def apply_transfer(self, transfer: messages.Transfer) -> object:
        """Return the result that the class of `transfer` names."""
        directory = self._config.data_directory
        match transfer:
            case messages.WriteRecords():
                self.write_records(transfer)
            case messages.ReadRecords(path, offset):
                return next(read_record_groups(directory / path, offset), [])
            case messages.DigestRange(path, start, end):
                return compute_range_digest(directory / path, start, end)
            case messages.WriteChunk():
                self._write_chunk(transfer)
            case messages.Commit():
                self._discard_files(transfer.discarded_paths)
                self._commit_files(transfer.documents)
                self._trust.apply_commit(transfer)
            case messages.WriteTrustFile(path, content):
                return self._trust.write_file(path, content)
            case messages.ReadTrustFile(path):
                return (self._config.trust_directory / path).read_bytes()
        return None

    def check_files(self, is_complete: bool = True) -> None:
        """Raise if a file was modified or deleted, so that the session starts again.

        Unless `is_complete`, the logs are checked only each CHECK_INTERVAL_S.
        """
        self._segments.check_files()
        for path in map(self._config.data_directory.joinpath, self._files):
            path.stat()
        get_ticket_path(self._config).stat()
        if is_complete or time.monotonic() - self._checked_at_s >= CHECK_INTERVAL_S:
            self._stamps.check_files()
            self._checked_at_s = time.monotonic()

    def repair_catalog(self) -> None:
        """Write the catalog again if it differs from the last commit's. A boot fails without it."""
        directory = self._config.collection_directory
        with suppress(OSError):
            get_ticket_path(self._config).stat()  # An emptied disk stays empty.
            path = directory / CATALOG_NAME
            if self._catalog and not (path.exists() and path.read_bytes() == self._catalog):
                replace_catalog(directory, bytes(self._catalog))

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
            if chunk.is_uncommitted:
                self._uncommitted.add(destination)

    def _discard_files(self, names: list[str]) -> None:
        for destination in map(self._config.data_directory.joinpath, names):
            self._uncommitted.discard(destination)
            self._staged.pop(destination, None)
            self._get_staged_path(destination).unlink(missing_ok=True)

    def _commit_files(self, documents: messages.Documents | None) -> None:
        """Runs of two machines must never be mixed, and no catalog may name a missing segment."""
        directory = self._config.collection_directory
        if documents:
            create_directory(directory, 0o700)
            kept_names = {name for name, _ in self._files.items() & documents.files.items()}
            self._remove_files(self._run_directory, kept_names)
            self._uncommitted -= set(map(self._config.data_directory.joinpath, documents.files))
        destinations = self._staged.keys() - self._uncommitted
        for parent in (parents := {destination.parent for destination in destinations}):
            create_directory(parent, 0o700)
        for destination in destinations:
            self._staged.pop(destination).replace(destination)
            if destination.parent == self._config.ledger_directory:
                self._stamps.track_files([destination])
        for parent in parents:
            sync_directory(parent)
        if documents:
            self._write_catalog(documents)
            self._remove_files(self._segment_directory, set(documents.files))
            self._files = documents.files
            paths = map(self._config.data_directory.joinpath, self._files)
            self._stamps.track_files(p for p in paths if p.parent == self._run_directory)
        if self._catalog:
            kept_paths = *map(Path, self._files), *self._uncommitted
            self._segments.retain_segments({path.name for path in kept_paths})

    def _remove_files(self, directory: Path, kept_names: set[str]) -> None:
        for path in directory.glob("*"):
            if self._get_name(path) not in kept_names:
                self._stamps.untrack_file(path)
                path.unlink()

    def _write_catalog(self, documents: messages.Documents) -> None:
        if documents.catalog:
            self._catalog = bytearray(documents.catalog)
        for offset, page in sorted(documents.changed_pages.items()):
            self._catalog[offset : offset + len(page)] = page
        directory = self._config.collection_directory
        self._stamps.untrack_file(directory / CATALOG_NAME)
        with self._stamps.track_file(directory / CATALOG_NAME):
            replace_catalog(directory, bytes(self._catalog))

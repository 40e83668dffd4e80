"""The active process's side of one session: it sends what the passive one lacks."""

import errno
import secrets
import threading
from collections.abc import Callable
from contextlib import ExitStack, closing
from pathlib import Path

from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.replication.streams import RecordKey
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.ledger.files import SEGMENT_SUFFIX
from fedanswer.member.silo.record_log import LocatedRecord
from fedanswer.member.silo.standby import messages
from fedanswer.member.silo.standby.channel import Channel
from fedanswer.member.silo.standby.log_files import (
    MAX_MESSAGE_BYTES,
    get_record_end,
    list_log_sizes,
    read_record_groups,
    write_records,
)
from fedanswer.member.silo.trust import TrustDirectory
from fedanswer.member.storage.store import DocumentStore

REPLY_TIMEOUT_S = 1.0  # The longest that a failed standby delays a release.
TRANSFER_TIMEOUT_S = 15.0
INVENTORY_TIMEOUT_S = 3600.0  # The standby reads all its segments first.


class Sender:
    """One thread calls the `copy_` methods. Any may call the others.

    Methods block, and raise OSError or FedanswerError. The session has then failed.
    """

    def __init__(
        self, config: SiloConfig, store: DocumentStore, chain: PolicyChain, stream: bytes
    ) -> None:
        self._config, self._store, self._chain = config, store, chain
        self._trust = TrustDirectory(config.trust_directory)
        self._session_id = secrets.token_bytes(16)
        self.disconnected = threading.Event()
        self._log_lock = threading.Lock()
        self._live_logs: set[str] = set()  # The files whose every record `send_records` has seen.
        self._inventory = messages.Inventory({}, {})
        self._document_names: set[str] = set()
        self._store_version: object = None
        self._sent_values: dict[str, object] = {}
        with ExitStack() as stack:
            self._log, self._transfer = (
                stack.enter_context(closing(self._connect())) for _ in range(2)
            )
            if not self._log.call_peer(messages.OpenSession(stream, self._session_id), bool):
                raise ConnectionRefusedError(
                    errno.EBUSY, "It is not passive, or knows a later boot"
                )
            self._channels = stack.pop_all()

    def disconnect(self) -> None:
        self._log.disconnect()
        self._transfer.disconnect()
        self.disconnected.set()

    def close(self) -> None:
        self.disconnect()
        with self._log_lock:
            self._channels.close()

    def send_heartbeat(self) -> None:
        self._call_on_log_channel(None)

    def send_records(self, path: Path, records: list[LocatedRecord]) -> None:
        """Skip a file that began before this session, which `copy_logs` sends without a gap."""
        name = self._get_name(path)
        if not records[0][0]:
            self._live_logs.add(name)
        if name in self._live_logs:
            self._call_on_log_channel(messages.WriteRecords(name, records))

    def copy_inventory(self) -> None:
        self._transfer.connection.settimeout(INVENTORY_TIMEOUT_S)
        opening = messages.OpenTransfer(self._session_id)
        self._inventory = self._transfer.call_peer(opening, messages.Inventory)
        self._transfer.connection.settimeout(TRANSFER_TIMEOUT_S)

    def copy_logs(self, handle_restored_file: Callable[[Path], None]) -> None:
        """Give both disks each other's records. Every log must have started a new file first."""
        sizes, peer_sizes = list_log_sizes(self._config), self._inventory.log_sizes
        # A member archives its oldest release files, and those are not restored.
        prefix = f"{self._config.release_log_directory.name}/"
        first_name = min((name for name in sizes if name.startswith(prefix)), default="")
        for name in sorted((sizes.keys() | peer_sizes.keys()) - self._live_logs):
            path = self._config.data_directory / name
            size, peer_size = sizes.get(name, 0), peer_sizes.get(name, 0)
            if size > peer_size:
                for records in read_record_groups(path, peer_size):
                    self._transfer.call_peer(messages.WriteRecords(name, records))
            elif size < peer_size and name >= first_name:
                read = messages.ReadRecords
                while records := self._transfer.call_peer(read(name, size), list[LocatedRecord]):
                    write_records(path, records)
                    size = get_record_end(records[-1])
                handle_restored_file(path)

    def copy_ledger_segments(self) -> None:
        """They spare a takeover their download."""
        for path in self._config.ledger_directory.glob(f"*{SEGMENT_SUFFIX}"):
            if self._get_name(path) not in self._inventory.files:
                self._copy_file(path, b"", memoryview(path.read_bytes()))

    def copy_state(self, ticket: RecordKey | None) -> None:
        """Return once the peer has every commit before this call, and then `ticket`."""
        documents = None
        if state := self._store.export_state(self._store_version):
            files = {}
            for path, version, content in state.files:
                self._copy_file(path, version, content)
                files[self._get_name(path)] = version
            for name in self._document_names - files.keys():
                del self._inventory.files[name]
            documents = messages.Documents(state.catalog, files)
            if self._store_version is None:  # The peer deletes all other files of its store.
                prefix, known = self._config.collection_directory.name, self._inventory.files
                for name in [n for n in known.keys() - files.keys() if n.startswith(prefix)]:
                    del known[name]
            self._store_version, self._document_names = state.version, set(files)
        values = {
            "policies": list(self._chain.signed_policies),
            "controls": self._trust.read_controls(),
            "saved_ranges": self._trust.read_saved_ranges(),
            "mark": self._trust.read_mark(),
            "ticket": ticket,
        }
        changes = {k: v for k, v in values.items() if v != self._sent_values.get(k)}
        self._transfer.call_peer(messages.Commit(documents, **changes))  # type: ignore[arg-type]
        self._sent_values = values

    def _connect(self) -> Channel:
        return Channel.connect(self._config.peer_address or "", self._config, REPLY_TIMEOUT_S)

    def _get_name(self, path: Path) -> str:
        return str(path.absolute().relative_to(self._config.data_directory.absolute()))

    def _call_on_log_channel(self, message: object) -> None:
        with self._log_lock:
            try:
                self._log.call_peer(message)
            except BaseException:
                self.disconnect()  # A late result must not acknowledge the next call.
                raise

    def _copy_file(self, path: Path, version: bytes, content: memoryview) -> None:
        name = self._get_name(path)
        if self._inventory.files.get(name) != version:
            for start in range(0, len(content), MAX_MESSAGE_BYTES):
                end = start + MAX_MESSAGE_BYTES
                chunk = bytes(content[start:end])
                self._transfer.call_peer(
                    messages.WriteChunk(name, start, chunk, end >= len(content))
                )
            self._inventory.files[name] = version

"""The active process's side of one session: it sends what the passive one lacks."""

import errno
import secrets
import threading
from collections.abc import Callable, Container
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass
from pathlib import Path

from fedanswer.common.config import write_file
from fedanswer.common.errors import FedanswerError
from fedanswer.common.logs import log_error, log_event
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.replication.streams import RecordKey
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.ledger.files import SEGMENT_SUFFIX
from fedanswer.member.silo.record_log import LocatedRecord, list_log_files, locate_records
from fedanswer.member.silo.standby import messages
from fedanswer.member.silo.standby.channel import Channel
from fedanswer.member.silo.standby.copy_directory import CopyDirectory
from fedanswer.member.silo.standby.file_stamps import (
    compute_content_digest,
    compute_file_digest,
    compute_range_digest,
)
from fedanswer.member.silo.standby.log_files import (
    MAX_MESSAGE_BYTES,
    get_record_end,
    group_records,
    list_archived_names,
    list_log_sizes,
    read_record_groups,
    write_records,
)
from fedanswer.member.silo.standby.trust_files import (
    MIRRORED_NAME,
    UNREADABLE_DIGEST,
    combine_digests,
    is_malformed,
    list_trust_digests,
)
from fedanswer.member.silo.trust import TrustDirectory
from fedanswer.member.storage.store import DocumentStore

REPLY_TIMEOUT_S = 1.0  # The longest that a failed standby delays a release.
TRANSFER_TIMEOUT_S = 15.0
INVENTORY_TIMEOUT_S = 3600.0  # The standby reads all its segments and logs first.


def find_changed_pages(previous: bytes, current: bytes) -> dict[int, bytes]:
    """Return the pages of `current` that differ from `previous`, by offset."""
    size, pages = messages.CATALOG_PAGE_BYTES, memoryview(current)
    return {
        offset: current[offset : offset + size]
        for offset in range(0, len(current), size)
        if not previous.startswith(pages[offset : offset + size], offset)
    }


@dataclass(eq=False)
class Upload:
    """A merge's output, which is sent between the commits that precede its own."""

    path: Path
    content: memoryview
    sent_size: int = 0
    has_ended: bool = False  # The merge has committed it, or has failed.

    @property
    def is_sent(self) -> bool:
        return self.sent_size >= len(self.content)


class Sender:
    """One thread calls the `copy_` methods. Any may call the others.

    Methods block, and raise OSError or FedanswerError. The session has then failed. No failure of
    this machine's trust directory does that, because the standby needs its ticket to take over.
    """

    def __init__(
        self, config: SiloConfig, store: DocumentStore, chain: PolicyChain, stream: bytes
    ) -> None:
        self._config, self._store, self._chain = config, store, chain
        self._trust = TrustDirectory(config.trust_directory)
        self._session_id = secrets.token_bytes(16)
        self.disconnected = threading.Event()
        self._log_lock = threading.Lock()
        # The acknowledged size of each file whose every record `send_records` has seen.
        self._live_logs: dict[str, int] = {}
        self._unscrubbed_ranges: list[messages.DigestRange] = []
        self._scrubbed_differences: dict[tuple[str, int], tuple[bytes, bytes]] = {}
        self._inventory = messages.Inventory({}, {})
        self._document_names: set[str] = set()
        self._store_version: object = None
        self.uploads: list[Upload] = []  # Other threads may append.
        self._catalog = b""  # The last that was sent.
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
            self._live_logs[name] = 0
        if name in self._live_logs:
            self._call_on_log_channel(messages.WriteRecords(name, records))
            self._live_logs[name] = get_record_end(records[-1])

    def copy_inventory(self) -> None:
        self._transfer.connection.settimeout(INVENTORY_TIMEOUT_S)
        opening = messages.OpenTransfer(self._session_id)
        self._inventory = self._transfer.call_peer(opening, messages.Inventory)
        self._transfer.connection.settimeout(TRANSFER_TIMEOUT_S)

    def copy_logs(self, handle_restored_file: Callable[[Path], None]) -> None:
        """Give both disks each other's records. Every log must have started a new file first."""
        sizes, peer_sizes = list_log_sizes(self._config), self._inventory.log_sizes
        names = sizes.keys() | peer_sizes.keys()
        for name in sorted(names - list_archived_names(self._config, names) - set(self._live_logs)):
            path = self._config.data_directory / name
            size, peer_size = sizes.get(name, 0), peer_sizes.get(name, 0)
            equal_size = self._measure_equal_prefix(path, size, peer_size)
            if equal_size < peer_size and self._restore_records(path, equal_size):
                handle_restored_file(path)
            for records in read_record_groups(path, equal_size) if equal_size < size else ():
                self._transfer.call_peer(messages.WriteRecords(name, records))
        list_archived_names(self._config, set())  # It records the oldest of the restored files.

    def copy_lost_logs(self, copy: CopyDirectory, written_names: Container[str]) -> None:
        """Send what only `copy` may still have, once this machine's data directory is gone.

        This boot has written the release files `written_names`.
        """
        for name, parts in copy.list_parts().items():
            path = self._config.release_log_directory / name
            if name in written_names or self._get_name(path) not in self._inventory.log_sizes:
                self._send_content(path, copy.read_content(name, parts))
        for path in list_log_files(copy.directory / self._config.thread_directory.name):
            self._send_content(self._config.thread_directory / path.name, path.read_bytes())

    def review_standby(self) -> str:
        """Exchange the trust files that differ, and return why the standby could not serve."""
        if self._inventory.link_version < (minimum := self._chain.current.minimum_link_version):
            return f"needs an upgrade, since the policy has minimum_link_version={minimum}"
        if not self.has_digests:
            return ""
        digests = None
        with suppress(OSError):
            digests = list_trust_digests(self._config.trust_directory)
        review: messages.Review = self._transfer.call_peer(
            messages.ReviewStandby(combine_digests(digests or {})), messages.Review
        )
        if digests is None or (peer_digests := review.trust_digests) is None:
            return review.problem
        names = sorted({name for name, _ in digests.items() ^ peer_digests.items()})
        problems = [self._exchange_trust_file(name, peer_digests.get(name)) for name in names]
        return next(filter(None, (review.problem, *problems)), "")

    def scrub_log_range(self) -> None:
        """Compare the next range of the logs, and send its records again if the copies differ.

        A disk can alter a file without changing its stamp. A difference that sending has not
        changed is damage of this machine's copy.
        """
        if not self.has_digests:
            return None
        try:
            if not (request := self._pop_unscrubbed_range()):
                return None
            path, key = self._config.data_directory / request.path, (request.path, request.start)
            digest = compute_range_digest(path, request.start, request.end)
        except OSError as error:  # The standby needs its ticket most if this disk fails.
            return log_error("log_scrub_failed", error)
        peer_digest = self._transfer.call_peer(request, bytes)
        previous_digests = self._scrubbed_differences.pop(key, None)
        if digest != peer_digest:
            self._scrubbed_differences[key] = digest, peer_digest
            if previous_digests != (digest, peer_digest):
                log_event("log_copies_differ", file=request.path, offset=request.start)
                groups = []
                with suppress(OSError):
                    groups = list(read_record_groups(path, request.start))
                for records in groups:
                    if records[0][0] < request.end:
                        self._transfer.call_peer(messages.WriteRecords(request.path, records))
        return None

    def copy_ledger_segments(self) -> None:
        """They spare a takeover their download."""
        for path in self._config.ledger_directory.glob(f"*{SEGMENT_SUFFIX}"):
            if self._get_name(path) not in self._inventory.files:
                self._copy_file(path, b"", memoryview(path.read_bytes()))

    def copy_state(self, ticket: RecordKey | None) -> None:
        """Return once the peer has every commit before this call, and then `ticket`."""
        documents, ended_uploads = None, [upload for upload in self.uploads if upload.has_ended]
        if state := self._store.export_state(self._store_version):
            files = {}
            for path, version, content in state.files:
                self._copy_file(path, version, content)
                files[self._get_name(path)] = version
            for name in self._document_names - files.keys():
                del self._inventory.files[name]
            documents = messages.Documents(state.catalog, files)
            if self.has_digests and 0 < len(self._catalog) <= len(state.catalog):
                pages = find_changed_pages(self._catalog, state.catalog)
                documents = messages.Documents(b"", files, pages)
            self._catalog = state.catalog
            if self._store_version is None:  # The peer deletes all other files of its store.
                prefix, known = self._config.collection_directory.name, self._inventory.files
                for name in [n for n in known.keys() - files.keys() if n.startswith(prefix)]:
                    del known[name]
            self._store_version, self._document_names = state.version, set(files)
        discarded_names = {self._get_name(u.path) for u in ended_uploads} - self._document_names
        for upload in ended_uploads:
            self.uploads.remove(upload)
        for name in discarded_names:
            self._inventory.files.pop(name, None)
        values = self._sent_values | self._read_trust_values() | {"ticket": ticket}
        changes = {k: v for k, v in values.items() if v != self._sent_values.get(k)}
        changes["discarded_paths"] = sorted(discarded_names)
        self._transfer.call_peer(messages.Commit(documents, **changes))  # type: ignore[arg-type]
        self._sent_values = values

    def find_unsent_upload(self) -> Upload | None:
        return next((each for each in self.uploads if not (each.is_sent or each.has_ended)), None)

    def copy_upload_chunk(self) -> None:
        """An import waits for one such chunk at most."""
        if upload := self.find_unsent_upload():
            name = self._get_name(upload.path)
            end = self._copy_chunk(name, upload.content, upload.sent_size, is_uncommitted=True)
            if end >= len(upload.content):
                self._inventory.files[name] = b""
            upload.sent_size = end

    @property
    def has_digests(self) -> bool:
        return self._inventory.link_version >= messages.DIGEST_LINK_VERSION

    def _send_content(self, path: Path, content: bytes) -> None:
        for records in group_records(content):
            self._transfer.call_peer(messages.WriteRecords(self._get_name(path), records))

    def _pop_unscrubbed_range(self) -> messages.DigestRange | None:
        if not self._unscrubbed_ranges:
            for name, size in list_log_sizes(self._config).items():
                size = self._live_logs.get(name, size)
                self._unscrubbed_ranges += (
                    messages.DigestRange(name, start, min(start + MAX_MESSAGE_BYTES, size))
                    for start in range(0, size, MAX_MESSAGE_BYTES)
                )
        return self._unscrubbed_ranges.pop() if self._unscrubbed_ranges else None

    def _read_trust_values(self) -> dict[str, object]:
        """Return fields of a Commit, except those whose file is damaged or unreadable."""
        values: dict[str, object] = {
            "policies": list(self._chain.signed_policies),
            "saved_ranges": self._trust.read_saved_ranges(),
        }
        with suppress(OSError, FedanswerError):
            values["controls"] = self._trust.read_controls().copy_for_standby()
        with suppress(OSError, FedanswerError):
            values["mark"] = self._trust.read_mark()
        return values

    def _exchange_trust_file(self, name: str, peer_digest: bytes | None) -> str | None:
        """Return which file permission prevents it. That must not cost the standby its ticket."""
        path, call_peer = self._config.trust_directory / name, self._transfer.call_peer
        try:
            content = path.read_bytes() if path.exists() else None
        except PermissionError:
            is_copied = peer_digest is not None
            return None if is_copied else f"lacks {path}, which must belong to the silo's user"
        except OSError:
            return None
        is_lost = name != MIRRORED_NAME and (content is None or is_malformed(name, content))
        if not is_lost or peer_digest is None:
            return call_peer(messages.WriteTrustFile(name, content), str | None)  # type: ignore[no-any-return]
        if peer_digest == UNREADABLE_DIGEST:
            return f"cannot read its trust file {name}, which must belong to the silo's user"
        content = call_peer(messages.ReadTrustFile(name), bytes)
        try:
            write_file(path, content)
        except PermissionError:
            return f"has a file for {path.parent}, which must belong to the silo's user"
        except OSError as error:
            log_error("trust_file_not_restored", error)
        return None

    def _measure_equal_prefix(self, path: Path, size: int, peer_size: int) -> int:
        """Return a size up to which both copies of a log file are known to be equal."""
        if not (self.has_digests and size and peer_size):
            return min(size, peer_size)
        if size == peer_size:
            digest = compute_file_digest(path)
        else:
            digest = compute_content_digest(path.read_bytes()[:peer_size])
        return peer_size if digest == self._inventory.log_digests[self._get_name(path)] else 0

    def _restore_records(self, path: Path, offset: int) -> bool:
        """Write the peer's records after `offset` that `path` lacks. Return whether it had any."""
        name, has_restored = self._get_name(path), False
        offsets = {
            start for start, _ in locate_records(path.read_bytes() if path.exists() else b"")
        }
        read = messages.ReadRecords
        while records := self._transfer.call_peer(read(name, offset), list[LocatedRecord]):
            offset = get_record_end(records[-1])
            if missing_records := [record for record in records if record[0] not in offsets]:
                write_records(path, missing_records)
                has_restored = True
        return has_restored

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
                self._copy_chunk(name, content, start)
            self._inventory.files[name] = version

    def _copy_chunk(
        self, name: str, content: memoryview, start: int, is_uncommitted: bool = False
    ) -> int:
        """Return the offset of the next chunk."""
        end = start + MAX_MESSAGE_BYTES
        chunk, is_last = bytes(content[start:end]), end >= len(content)
        self._transfer.call_peer(messages.WriteChunk(name, start, chunk, is_last, is_uncommitted))
        return end
